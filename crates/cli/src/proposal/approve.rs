//! Signing a proposal.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use tidewater_chain::{Approval, ValidatorKeys};
use tidewater_node::ValidatorKey;

use super::summary::Summary;
use crate::connection::Connection;
use crate::files;
use crate::output::{Output, note};

/// Say what a proposal changes, and sign it with a validator's key
///
/// Every member may approve, and so may every key that the proposal brings. An approval cannot be taken back before the proposal
/// expires. No node is asked unless the proposal is of an epoch that is not known here.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater approve proposal.json --key validator.key --out ana.approval")]
pub(crate) struct Approve {
    /// What `tidewater propose` printed
    proposal: PathBuf,
    /// The validator's key file
    #[arg(long, value_name = "FILE", default_value = "validator.key")]
    key: PathBuf,
    /// Where to write the approval, which holds no secret
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    // Off by default, so that nobody signs unread. Turn it on in a script that has checked the proposal. It has nothing to measure.
    // See journal/changing-the-committee.md.
    /// Sign without asking
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Approve {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let (client, proposal) = (self.connection.client()?, super::read(&self.proposal)?);
        let (chain, keys) = (client.chain(), ValidatorKeys::from_seed(&ValidatorKey::read(&self.key)?.seed));
        if chain.epochs().all(|epoch| epoch.hash != proposal.previous) {
            client.sync_epochs().await?;
        }
        let preview = super::preview(chain, &proposal)?;
        ensure!(
            [&*preview.present, &preview.coming]
                .iter()
                .any(|it| it.validator_with(&keys.vote_key()).is_some()),
            "the key in {} is no member's, and the proposal does not bring it, so its approval would not count",
            self.key.display()
        );
        let summary = Summary::new(chain, &proposal, &preview);
        if !(out.json && self.yes) {
            note(&summary.to_string());
        }
        if !self.yes {
            ask()?;
        }
        let approval = Approval::new(&chain.id(), &proposal, &keys);
        if files::read_json(&self.out, "an approval").ok() != Some(approval) {
            files::create_json(&self.out, &approval)?;
        }
        let file = self.out.display().to_string();
        let words = format!("Wrote {file}. Send it to whoever gathers the approvals for `tidewater enact`.");
        out.show(&words, &json!({ "file": file, "summary": summary }))
    }
}

pub(super) fn ask() -> Result<()> {
    ensure!(io::stdin().is_terminal(), "nothing was signed; if you agree, run this again with --yes");
    note("To sign this, type yes:");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim().eq_ignore_ascii_case("yes"), "nothing was signed");
    Ok(())
}
