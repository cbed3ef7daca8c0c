//! Who has voted, and who has missed its slots. It is for operators to read, and decides nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_api::Seen;
use tidewater_chain::{Certificate, Chain, Header, MAX_VALIDATORS, Slot, ValidatorId};
use tidewater_net::Survey;

/// A longer run of skipped slots is a stall, and says nothing of its leaders.
const LONGEST_RUN_COUNTED: usize = 1024;

#[derive(Clone, Copy, Default)]
struct Record {
    voted_at: Option<Instant>,
    slots_led: u64,
    slots_missed: u64,
    /// Earlier slots were those of the index's former holder.
    since: Slot,
}

struct Records {
    by_index: Vec<Record>,
    /// The latest epoch whose new keys have had their records cleared.
    epoch: usize,
}

pub(super) struct Attendance {
    chain: Arc<Chain>,
    records: Mutex<Records>,
}

impl Attendance {
    pub(super) fn new(chain: Arc<Chain>) -> Self {
        Self {
            chain,
            records: Mutex::new(Records { by_index: vec![Record::default(); MAX_VALIDATORS], epoch: 0 }),
        }
    }

    /// Each is that of its index's latest holder.
    fn records(&self) -> MappedMutexGuard<'_, Vec<Record>> {
        let mut records = self.records.lock();
        if records.epoch < self.chain.latest_epoch().number as usize {
            for (before, next) in self.chain.epochs().zip(self.chain.epochs().skip(1)).skip(records.epoch) {
                for id in next.committee.ids().filter(|&id| !before.committee.contains(id)) {
                    records.by_index[usize::from(id)] =
                        Record { since: next.first_slot(), ..Record::default() };
                }
                records.epoch += 1;
            }
        }
        MutexGuard::map(records, |it| &mut it.by_index)
    }

    /// A certificate has only the first votes to come, so one that is far away is known by those that it sends here.
    pub(super) fn on_votes(&self, voters: impl IntoIterator<Item = ValidatorId>, now: Instant) {
        let mut records = self.records();
        voters.into_iter().for_each(|id| records[usize::from(id)].voted_at = Some(now));
    }

    pub(super) fn on_certified(&self, certificate: &Certificate) {
        let (slot, now) = (certificate.claim.slot(), Instant::now());
        let (committee, mut records) = (self.chain.committee(slot), self.records());
        for id in certificate.parts().flat_map(|(_, sum)| committee.ids_of(&sum.signers)) {
            let record = &mut records[usize::from(id)];
            if slot >= record.since {
                record.voted_at = Some(now);
            }
        }
    }

    pub(super) fn on_final(&self, header: &Header) {
        let mut records = self.records();
        for slot in header.skipped_slots().take(LONGEST_RUN_COUNTED).chain([header.slot]) {
            let record = &mut records[usize::from(self.chain.leader(slot))];
            if slot >= record.since {
                record.slots_led += 1;
                record.slots_missed += u64::from(slot != header.slot);
            }
        }
    }

    pub(super) fn seen(&self, me: ValidatorId, survey: Survey) -> BTreeMap<ValidatorId, Seen> {
        let (records, mut addresses) = (self.records().clone(), survey.answering);
        addresses.extend(survey.own_addresses.first().map(|&address| (me, address)));
        let versions =
            survey.versions.iter().flat_map(|(&version, ids)| ids.iter().map(move |&id| (id, version)));
        let versions = BTreeMap::from_iter(versions.chain([(me, survey.spoken.newest)]));
        let describe = |(id, Record { voted_at, slots_led, slots_missed, .. })| {
            let (address, link_version) =
                (addresses.get(&id).map(ToString::to_string), versions.get(&id).copied());
            let last_vote_ms = voted_at.map(|at| at.elapsed().as_millis() as u64);
            (id, Seen { address, link_version, last_vote_ms, slots_led, slots_missed })
        };
        (0..).zip(records).map(describe).collect()
    }
}

#[test]
fn a_new_key_does_not_inherit_what_was_seen_under_its_index() {
    use tidewater_chain::testing::{TestChain, entry};
    use tidewater_chain::{Change, Member, Parameter};

    let test = TestChain::new(&[1]);
    let attendance = Attendance::new(test.chain.clone());
    attendance.on_votes([0, 1], Instant::now());
    test.change(vec![
        Change::Admit(Member { stake: 1, entry: entry(1) }),
        Change::Set(Parameter::Protocol(2)),
    ]);
    let have_voted = || [0, 1].map(|id| attendance.records()[id].voted_at.is_some());
    assert_eq!(have_voted(), [true, false]);
    attendance.on_votes([1], Instant::now());
    assert_eq!(have_voted(), [true, true]);
}
