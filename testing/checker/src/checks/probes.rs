//! Transfers that must never take effect.

use std::collections::{BTreeMap, BTreeSet};

use super::Case;
use crate::format::{Address, Hex};
use crate::record::{Answer, Purpose};
use crate::report::Rule;

pub(super) fn check(case: &Case) {
    let Case { record, chain, findings, .. } = case;
    let mut overspent: BTreeMap<Address, BTreeSet<_>> = BTreeMap::new();
    for request in record.log.requests() {
        let Some(transfer) = request.transfer else { continue };
        let place = chain.find(&transfer.id(&record.epochs.chain));
        let purpose = request.purpose;
        let honest = record.is_honest(request.validator);
        match purpose {
            Purpose::Forged if transfer.is_signed(&record.epochs.chain) => {
                findings.violate(
                    Rule::WholeRecord,
                    format!("{request}, was sent a \"forged\" transfer that is well signed"),
                );
            }
            Purpose::Forged if honest && matches!(request.answer, Answer::NotFinal) => {
                findings.violate(Rule::BadTransfers, format!("{request}, took a forged transfer"));
            }
            // A probe that reached nobody proves nothing.
            _ if place.is_none() && matches!(request.answer, Answer::Silence) => {}
            Purpose::Forged | Purpose::Expired | Purpose::Unfunded | Purpose::Dust => {
                let paid = place.is_some() || honest && matches!(request.answer, Answer::Receipt(_));
                findings
                    .require(Rule::BadTransfers, !paid, || format!("{request}, paid a probe: {purpose:?}"));
            }
            Purpose::Overspend => overspent.entry(transfer.sender()).or_default().extend(place),
            _ => {}
        }
    }
    for (sender, places) in overspent {
        findings.require(Rule::BadTransfers, places.len() < 2, || {
            format!("{:?} spent its money twice", Hex(sender))
        });
    }
}
