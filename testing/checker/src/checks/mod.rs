//! The checks, by what they look at.

mod audit;
mod dates;
mod epochs;
mod load;
mod outcomes;
mod probes;
mod reads;
mod timing;
mod votes;

use crate::chain::{Chain, Place};
use crate::format::{Hash, Header};
use crate::record::Record;
use crate::report::{Findings, Rule};
use crate::timeline::Timeline;
use crate::witness::Witness;

/// All that a check may consult.
#[derive(Clone, Copy)]
pub(crate) struct Case<'a> {
    pub record: &'a Record,
    pub timeline: &'a Timeline,
    pub chain: &'a Chain,
    pub witness: &'a Witness<'a>,
    pub findings: &'a Findings,
}

pub(crate) fn run(case: &Case) {
    // These show the witness every proof and certificate in the record.
    let replies = load::check(case);
    let sessions = timing::sessions(case);
    reads::check_answers(case);
    audit::check_restarted_blocks(case);
    probes::check(case);

    // These judge the whole of what it saw.
    reads::check_freshness(case);
    outcomes::check(case);
    epochs::check(case);
    dates::check(case);
    votes::check_evidence(case);
    votes::check_honest_votes(case);
    votes::check_one_round(case);
    timing::check(case, &sessions);
    load::check_answered(case, &replies);
    audit::check(case);
}

impl Case<'_> {
    /// A receipt that verified must name the place where the audited chain has the transfer.
    fn check_position(&self, validator: usize, header: &Header, index: u32, place: Option<Place>) {
        let Some(audited) = self.chain.headers.get(header.height as usize) else { return };
        let same = audited == header && place == Some(Place { height: header.height as u32, index });
        self.findings.require(Rule::NeverReordered, same, || {
            let now = place.map_or("nowhere".into(), |place| format!("at {place}"));
            let Header { height, slot, .. } = header;
            format!("validator {validator} proved place {index} of height {height} (slot {slot}); the chain has it {now}")
        });
    }

    /// "Expired" is right when the chain has reached the last height without the transfer.
    fn check_expired(&self, validator: usize, expires: u64, place: Option<Place>) {
        let tip = self.chain.tip();
        self.findings.require(Rule::Expired, place.is_none() && !self.chain.never_reached(expires), || match place {
            Some(place) => format!("validator {validator} called a transfer expired, and it is at {place}"),
            None => format!(
                "validator {validator} called a transfer expired at {expires}, and the chain ends at {tip}"
            ),
        });
    }
}

/// The hash that a path's last part spells.
fn parse_hash(text: &str) -> Option<Hash> {
    const_hex::decode_to_array(text).ok()
}
