//! Who has voted, and who has missed its slots. It is for operators to read, and decides nothing.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_api::Seen;
use tidewater_chain::{Certificate, Chain, Header, MAX_VALIDATORS, ValidatorId};
use tidewater_net::Survey;

/// A longer run of skipped slots is a stall, and says nothing of its leaders.
const LONGEST_RUN_COUNTED: usize = 1024;

#[derive(Clone, Copy, Default)]
struct Record {
    voted_at: Option<Instant>,
    slots_led: u64,
    slots_missed: u64,
}

/// By validator index.
pub(super) struct Attendance(Mutex<Vec<Record>>);

impl Attendance {
    pub(super) fn new() -> Self {
        Self(Mutex::new(vec![Record::default(); MAX_VALIDATORS]))
    }

    /// A certificate has only the first votes to come, so one that is far away is known by those that it sends here.
    pub(super) fn on_votes(&self, voters: impl IntoIterator<Item = ValidatorId>, now: Instant) {
        let mut records = self.0.lock();
        voters.into_iter().for_each(|id| records[usize::from(id)].voted_at = Some(now));
    }

    pub(super) fn on_certified(&self, chain: &Chain, certificate: &Certificate) {
        let committee = chain.committee(certificate.claim.slot());
        self.on_votes(
            certificate.parts().flat_map(|(_, sum)| committee.ids_of(&sum.signers)),
            Instant::now(),
        );
    }

    pub(super) fn on_final(&self, chain: &Chain, header: &Header) {
        let mut records = self.0.lock();
        for slot in header.skipped_slots().take(LONGEST_RUN_COUNTED).chain([header.slot]) {
            let record = &mut records[usize::from(chain.leader(slot))];
            record.slots_led += 1;
            record.slots_missed += u64::from(slot != header.slot);
        }
    }

    pub(super) fn seen(&self, me: ValidatorId, survey: Survey) -> BTreeMap<ValidatorId, Seen> {
        let (records, mut addresses) = (self.0.lock().clone(), survey.answering);
        addresses.extend(survey.own_addresses.first().map(|&address| (me, address)));
        let versions =
            survey.versions.iter().flat_map(|(&version, ids)| ids.iter().map(move |&id| (id, version)));
        let versions = BTreeMap::from_iter(versions.chain([(me, survey.spoken.newest)]));
        let describe = |(id, Record { voted_at, slots_led, slots_missed })| {
            let (address, link_version) =
                (addresses.get(&id).map(ToString::to_string), versions.get(&id).copied());
            let last_vote_ms = voted_at.map(|at| at.elapsed().as_millis() as u64);
            (id, Seen { address, link_version, last_vote_ms, slots_led, slots_missed })
        };
        (0..).zip(records).map(describe).collect()
    }
}
