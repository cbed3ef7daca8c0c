//! Who has voted, and who has missed its slots. It is for operators to read, and decides nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_api::Seen;
use tidewater_chain::{Certificate, Chain, Header, MAX_VALIDATORS, Slot, ValidatorId};
use tidewater_net::Survey;

/// A longer run of skipped slots is a stall, and says nothing of its leaders.
const LONGEST_RUN_COUNTED: usize = 1024;

/// So many slots with no news may be our own pause or partition. What it has held up is read within so long after it.
const SILENT_SLOTS: u32 = 3;
const BACKLOG_TIME: Duration = Duration::from_secs(2);

/// Dates one kind of news. What comes just after a silence may be as old as that silence, and is dated so.
#[derive(Default)]
struct Dater {
    last_read: Option<Instant>,
    /// When each recent silence began and ended.
    silences: VecDeque<(Instant, Instant)>,
}

impl Dater {
    fn date(&mut self, now: Instant, slot_time: Duration) -> Instant {
        let least = slot_time * SILENT_SLOTS;
        if let Some(since) = self.last_read.replace(now).filter(|&it| now > it + least) {
            // No backlog is read in a second pause.
            self.silences.iter_mut().for_each(|(_, ended)| *ended += now - since - least);
            self.silences.push_back((since, now));
        }
        self.silences.retain(|&(_, ended)| now < ended + BACKLOG_TIME);
        self.silences.front().map_or(now, |&(since, _)| since)
    }
}

#[derive(Clone, Copy, Default)]
struct Record {
    voted_at: Option<Instant>,
    slots_led: u64,
    slots_missed: u64,
    /// Earlier slots were those of the index's former holder.
    since: Slot,
}

impl Record {
    fn on_vote(&mut self, at: Instant) {
        self.voted_at = self.voted_at.max(Some(at));
    }
}

#[derive(Default)]
struct Records {
    votes: Dater,
    certificates: Dater,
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
            records: Mutex::new(Records {
                by_index: vec![Record::default(); MAX_VALIDATORS],
                ..Records::default()
            }),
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
        for id in voters {
            let at = self.records.lock().votes.date(now, self.chain.beat());
            self.records()[usize::from(id)].on_vote(at);
        }
    }

    pub(super) fn on_own_vote(&self, me: ValidatorId) {
        self.records()[usize::from(me)].on_vote(Instant::now());
    }

    pub(super) fn on_certified(&self, certificate: &Certificate, now: Instant) {
        let (slot, at) =
            (certificate.claim.slot(), self.records.lock().certificates.date(now, self.chain.beat()));
        let (committee, mut records) = (self.chain.committee(slot), self.records());
        for id in certificate.parts().flat_map(|(_, sum)| committee.ids_of(&sum.signers)) {
            let record = &mut records[usize::from(id)];
            if slot >= record.since {
                record.on_vote(at);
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
            (id, Seen { address, link_version, last_vote_ms, slots_led, slots_missed, ..Seen::default() })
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

#[test]
fn what_a_silence_has_held_up_is_dated_before_it_and_later_votes_are_not() {
    let test = tidewater_chain::testing::TestChain::new(&[1; 3]);
    let (attendance, start) = (Attendance::new(test.chain.clone()), Instant::now());
    let at = |tenths| start + Duration::from_millis(100) * tenths;
    for tenths in [0, 270, 271] {
        attendance.on_votes([1], at(tenths));
        attendance.on_certified(&test.certificate(tidewater_chain::Claim::Skip(1), &[0, 2]), at(tenths));
    }
    (272..=290).for_each(|tenths| attendance.on_votes([0], at(tenths)));
    assert_eq!([0, 1, 2].map(|id| attendance.records()[id].voted_at), [290, 0, 0].map(|it| Some(at(it))));
}

#[test]
fn a_second_pause_does_not_make_the_backlog_of_the_first_new() {
    let (mut dater, start) = (Dater::default(), Instant::now());
    let dates = [0, 12, 15].map(|it| dater.date(start + Duration::from_secs(it), Duration::from_millis(400)));
    assert_eq!(dates, [start; 3]);
}
