//! Decides Tidewater's promises from outside.
//!
//! The checker sees only a record of what clients sent and got back (`docs/reference/record.md`). It was written from the
//! documents, and shares no code with the system: it has its own parsers, Merkle trees, certificate rules, leader
//! schedule and ledger. `report.rs` lists the promises and says how each is decided.

mod chain;
mod checks;
mod format;
mod ledger;
mod record;
mod report;
mod timeline;
mod witness;

use std::path::Path;

pub use report::{Promise, Report, Verdict};

use crate::{
    chain::Chain, checks::Case, record::Record, report::Findings, timeline::Timeline, witness::Witness,
};

/// Checks the record in `dir` against every promise.
///
/// # Errors
///
/// When `run.json`, `genesis.json` or `accounts.bin` is missing, or they do not belong together. Anything else that
/// is missing or damaged is a violation in the report.
pub fn check(dir: &Path) -> anyhow::Result<Report> {
    let findings = &Findings::default();
    let record = &Record::open(dir, findings)?;
    let witness = &Witness::new(record, findings);
    let chain = &Chain::replay(record, witness, findings)?;
    checks::run(&Case { record, witness, chain, timeline: &Timeline::new(record), findings });
    Ok(findings.report(chain.fees_paid))
}
