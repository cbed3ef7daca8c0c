//! Checking receipts and evidence offline.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_api::EvidenceList;
use tidewater_chain::{Chain, Evidence, Finality, Header, Payment, Receipt};
use time::UtcDateTime;
use time::format_description::well_known::Rfc3339;

use crate::files::{self, GenesisFile};
use crate::output::{Output, escaped};

/// Check a saved receipt, or evidence against a validator, offline
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater verify paid.json --genesis genesis.json\n  \
    curl -s 127.0.0.1:8700/v1/evidence > evidence.json && tidewater verify evidence.json")]
pub(crate) struct Verify {
    /// A receipt or a piece of evidence, bare or as the API sent it
    file: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
}

impl Verify {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let chain = files::read_chain(&self.genesis.path)?;
        let document: Value = files::read_json(&self.file, "a receipt or evidence")?;
        let verdict = if document.get("evidence").is_some() {
            EvidenceList::deserialize(&document).map(|list| check_evidence(&chain, &list.evidence))
        } else if document.get("votes").or(document.get("slices")).is_some() {
            Evidence::deserialize(&document).map(|evidence| check_evidence(&chain, &[evidence]))
        } else {
            let receipt = Receipt::deserialize(document.get("receipt").unwrap_or(&document));
            receipt.map(|receipt| check_receipt(&chain, &receipt))
        };
        let name = self.file.display();
        let (words, data) = verdict
            .map_err(escaped)
            .with_context(|| format!("{name} holds neither a receipt nor evidence; get the file again"))?
            .with_context(|| format!("{name} is NOT valid; do not rely on it"))?;
        out.show(&words, &data)
    }
}

fn check_receipt(chain: &Chain, receipt: &Receipt) -> Result<(String, Value)> {
    receipt.verify(chain)?;
    let (id, Header { height, time, .. }) = (receipt.transfer.id(&chain.id()), receipt.block.header);
    Ok((
        format!("Valid: this transfer has taken effect for good.\n{}", describe(chain, receipt)),
        json!({ "valid": true, "id": id, "payment": receipt.transfer.payment, "height": height, "unix_ms": time.unix_ms }),
    ))
}

fn check_evidence(chain: &Chain, evidence: &[Evidence]) -> Result<(String, Value)> {
    ensure!(!evidence.is_empty(), "the list of evidence is empty, so it proves nothing");
    let (mut lines, mut culprits) = (Vec::new(), Vec::new());
    for piece in evidence {
        let (validator, slot) = (piece.verify(chain)?, piece.slot());
        let name = &chain.genesis().validators[usize::from(validator)].entry.name;
        lines.push(format!("Valid: validator {validator} ({name:?}) contradicted itself in slot {slot}."));
        culprits.push(json!({ "validator": validator, "name": name, "slot": slot }));
    }
    Ok((lines.join("\n"), json!({ "valid": true, "culprits": culprits })))
}

/// The time of a receipt's block.
pub(crate) fn date(receipt: &Receipt) -> String {
    UtcDateTime::from(receipt.block.header.time.system_time()).format(&Rfc3339).unwrap_or_default()
}

/// What a checked receipt says, in words.
pub(crate) fn describe(chain: &Chain, receipt: &Receipt) -> String {
    let (Payment { sender, receiver, amount, reference, .. }, proof) =
        (receipt.transfer.payment, &receipt.block);
    let (rounds, certificate) = match &proof.finality {
        Finality::OneRound(certificate) => ("one round", certificate),
        Finality::TwoRounds { finalization, .. } => ("two rounds", finalization),
    };
    let committee = chain.committee(certificate.claim.slot());
    let stake = certificate.votes.as_ref().map_or(0, |votes| committee.stake_of(&votes.signers));
    let through = if proof.descendants.is_empty() { "" } else { ", through a later block" };
    [
        format!("  id         {}", receipt.transfer.id(&chain.id())),
        format!("  amount     {amount}"),
        format!("  from       {sender}"),
        format!("  to         {receiver}"),
        format!("  reference  {reference}"),
        format!(
            "  block      height {}, slot {}, place {}",
            proof.header.height, proof.header.slot, receipt.index
        ),
        format!("  time       {}", date(receipt)),
        format!(
            "  finality   {rounds}{through}, signed by {}% of the stake",
            stake * 100 / committee.total()
        ),
    ]
    .join("\n")
}
