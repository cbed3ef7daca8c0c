//! The table that says what became of each line. It follows from the journal, and is never read back.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use tidewater_api::Code;
use tidewater_chain::Domain;

use super::journal::{State, receipts_name};
use super::{Run, is_paid};
use crate::table::reference_cell;

const COLUMNS: [&str; 10] = [
    "line",
    "address",
    "amount",
    "reference",
    "outcome",
    "reason",
    "id",
    "height",
    "receipt_file",
    "receipt_line",
];

/// Replaces the table at `path`.
pub(super) fn write(path: &Path, run: &Run) -> Result<()> {
    let (chain_id, journal, reasons) = (run.client.chain().id(), run.journal.borrow(), run.reasons.borrow());
    let free = if run.knows_unpaid.get() { "unpaid" } else { "undecided" };
    let draft = path.with_extension("draft");
    let write = || -> Result<()> {
        let mut table = csv::Writer::from_path(&draft)?;
        table.write_record(COLUMNS)?;
        for (place, (row, state)) in run.rows.iter().zip(journal.states()).enumerate() {
            let (outcome, expires, receipt) = match *state {
                State::Unsigned | State::Expired(_) => (free, None, Default::default()),
                State::Signed(expires) => ("undecided", Some(expires), Default::default()),
                State::Paid { expires, height, step, line } => {
                    ("paid", Some(expires), [height.to_string(), receipts_name(step), line.to_string()])
                }
            };
            let payment = expires.map(|expires| run.plan.payment(place, row, expires));
            let cells = [
                row.line.to_string(),
                row.payee().to_string(),
                row.amount.to_string(),
                row.reference.as_ref().map(reference_cell).unwrap_or_default(),
                outcome.to_owned(),
                reasons.get(&place).filter(|_| !is_paid(state)).map(Code::to_string).unwrap_or_default(),
                payment.map(|it| Domain::Transfer.hash(&chain_id, &it).to_string()).unwrap_or_default(),
            ];
            table.write_record(cells.iter().chain(&receipt))?;
        }
        table.into_inner()?.sync_all()?;
        Ok(fs::rename(&draft, path)?)
    };
    write()
        .inspect_err(|_| drop(fs::remove_file(&draft)))
        .with_context(|| format!("cannot write {}", path.display()))
}
