//! Summing a proposal's approvals, and seeing it onto the chain.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use serde_json::json;
use tidewater_api::Code;
use tidewater_chain::{
    Approval, ApprovalTally, ApprovedProposal, Chain, Committee, Epoch, Preview, Proposal, ProposalError,
    Signers, quorum,
};
use tidewater_client::{Client, Error, Timing, within};
use tokio::time::{Instant, sleep};

use crate::connection::Connection;
use crate::files;
use crate::output::{Output, percent, spinner};

/// An approval has about 500 bytes. A folder may hold anything else too.
const MAX_APPROVAL_BYTES: u64 = 16 << 10;

/// Sum a proposal's approvals, hand it to validators, and wait until it is final
///
/// It needs the approval of 60% of the present stake, and of 60% of the stake as it will be. It needs no key, and is safe to
/// repeat. The change takes effect about four replay windows later: seven minutes by default.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewater enact proposal.json approvals/ --dry-run\n  tidewater enact proposal.json approvals/"
)]
pub(crate) struct Enact {
    /// What `tidewater propose` printed
    proposal: PathBuf,
    /// What `tidewater approve` wrote: files, or folders of them. One that does not count is named, and left out
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
    // Off by default. Turn it on to see whose approvals are missing. It has nothing to measure. See journal/changing-the-committee.md.
    /// Make every check, and enact nothing
    #[arg(long)]
    dry_run: bool,
    // Off by default, for a new committee of which over 40% never runs stops the chain for good. Turn it on if you know that those
    // who have not approved will run. It has nothing to measure. See journal/changing-the-committee.md.
    /// Go ahead although under 80% of the coming stake has approved, or is known to be upgraded, or a leaver would lose its
    /// index, or validators lack the history that protocol 3 needs
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Enact {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let (client, proposal) = (self.connection.client()?, super::read(&self.proposal)?);
        let chain = client.chain();
        client.sync_epochs().await?;
        if super::enacted(chain, &proposal).is_none() {
            super::check_open(chain, &proposal)?;
            let (approved, preview, standing) = self.tally(chain, &proposal, out)?;
            ensure!(client.height().await? < proposal.expires, ProposalError::Expired(proposal.expires));
            if !self.force {
                super::upgraded::check(chain, &preview, &self.connection.api.endpoints).await?;
                super::indexes::check(chain, &preview, &self.connection.api.endpoints).await?;
            }
            super::history::check(chain, &preview, &self.connection.api.endpoints, self.force, out).await?;
            if self.dry_run {
                return out
                    .show(&format!("{standing}\nIt can be enacted."), &json!({ "approved": approved }));
            }
            out.waiting(&standing);
            await_earlier_change(&client, out).await?;
            self.see_through(&client, &approved).await?;
        }
        let epoch = super::enacted(chain, &proposal)
            .context("another proposal was enacted first; write a new one")?;
        report(&client, epoch, out).await
    }

    /// Also says in words who has approved.
    fn tally(
        &self,
        chain: &Chain,
        proposal: &Proposal,
        out: Output,
    ) -> Result<(ApprovedProposal, Preview, String)> {
        let (paths, approvals): (Vec<_>, Vec<_>) = read_approvals(&self.approvals, out)?.into_iter().unzip();
        let tally = ApprovalTally::new(chain, proposal, &approvals)?;
        super::check_labels(proposal, &tally.preview)?;
        let (Preview { present, coming, .. }, hash) = (&tally.preview, proposal.hash(&chain.id()));
        for (path, Approval { proposal, vote_key, .. }) in
            tally.refused.iter().map(|&it| (&paths[it], &approvals[it]))
        {
            let reason = match present.validator_with(vote_key).or(coming.validator_with(vote_key)) {
                _ if *proposal != hash => "it approves another proposal",
                None => "its key is no member's",
                Some(_) => "its signature is wrong",
            };
            out.waiting(&format!("{path:?} is left out: {reason}."));
        }
        let standing =
            [standing("present", present, &tally.present), standing("coming", coming, &tally.coming)]
                .join("\n");
        let approved = tally.approved.map_err(|error| anyhow::anyhow!("{error}\n{standing}"))?;
        ensure!(
            self.force || coming.reaches(coming.stake_of(&tally.coming), quorum::ONE_ROUND),
            "under 80% of the coming stake has approved. If over 40% of it does not run, the chain stops, and nothing can \
             undo the change. Gather more approvals, or give --force\n{standing}"
        );
        Ok((approved, tally.preview, standing))
    }

    /// Returns once the proposal's epoch has a successor. Validators keep a proposal only in memory, so it is posted until then.
    async fn see_through(&self, client: &Client, approved: &ApprovedProposal) -> Result<()> {
        let _spinner = spinner("Waiting for a leader to announce it");
        let (chain, proposal, endpoints) =
            (client.chain(), &approved.proposal, &self.connection.api.endpoints);
        let Timing { patience, request, submit } = Timing::of(chain);
        let deadline = Instant::now() + submit;
        loop {
            let posted = join_all(endpoints.iter().map(|it| within(request, it.propose(approved)))).await;
            let faults =
                endpoints.iter().zip(posted).filter_map(|(to, it)| Some((to.to_string(), it.err()?)));
            let faults = Vec::from_iter(faults);
            ensure!(
                faults.iter().filter(|(_, fault)| fault.code() == Some(Code::NotFound)).count()
                    < endpoints.len(),
                "a follower takes no proposal; name a validator with --api"
            );
            sleep(patience).await;
            if client.sync_epochs().await.is_ok() && super::successor(chain, proposal).is_some() {
                return Ok(());
            }
            let refusals =
                faults.iter().filter(|(_, fault)| fault.code().is_some_and(|it| !it.is_transient()));
            if refusals.count() == endpoints.len() || Instant::now() >= deadline {
                let why = match faults.len() == endpoints.len() {
                    true => Error::Unanswered(faults).to_string(),
                    false => "No leader announces it while the chain is stalled, or while too much of the stake lacks \
                              its protocol or the history of blocks"
                        .into(),
                };
                bail!(
                    "the proposal is not known to be final, and may yet be up to height {}; run this again\n{why}",
                    proposal.expires
                );
            }
        }
    }
}

/// An epoch announces one change, so the next must wait for its boundary.
async fn await_earlier_change(client: &Client, out: Output) -> Result<()> {
    let first_height = client.chain().latest_epoch().first_height;
    if first_height == 0 {
        return Ok(());
    }
    let Timing { patience, request, submit } = Timing::of(client.chain());
    let (mut height, mut rose_at) = (client.height().await?, Instant::now());
    if height < first_height {
        out.waiting(&format!("Waiting for an earlier change to take effect, at height {first_height}."));
    }
    while height < first_height {
        sleep(patience).await;
        let answer = client.height().await;
        // A validator that leaves with that change gives its last height shortly before the boundary.
        let is_near =
            client.chain().epoch_at_height(first_height - 1).rules.time_of(first_height - height) <= request;
        let limit = if is_near { request * 2 } else { submit };
        match answer {
            Ok(now) if now > height => (height, rose_at) = (now, Instant::now()),
            _ => ensure!(
                rose_at.elapsed() < limit,
                "nothing was enacted, for no node has shown a height above {height} in {}. If the validator that you ask \
                 leaves with the earlier change, name one that stays with --api. If the chain has stalled, run this again{}",
                crate::output::time(limit),
                answer.err().map(|error| format!("\n{error}")).unwrap_or_default()
            ),
        }
    }
    Ok(())
}

fn read_approvals(given: &[PathBuf], out: Output) -> Result<Vec<(PathBuf, Approval)>> {
    let read = |path: &Path| {
        ensure!(
            path.metadata().is_ok_and(|it| it.is_file() && it.len() <= MAX_APPROVAL_BYTES),
            "it is no approval"
        );
        files::read_json(path, "an approval")
            .map_err(|error| anyhow::anyhow!("it is no approval ({})", error.root_cause()))
    };
    let mut approvals = Vec::new();
    for path in given {
        let list = || match path.metadata()?.is_dir() {
            true => fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect(),
            false => std::io::Result::Ok(vec![path.clone()]),
        };
        for path in list().with_context(|| format!("cannot read {}; check the path", path.display()))? {
            match read(&path) {
                Ok(approval) => approvals.push((path, approval)),
                Err(reason) => out.waiting(&format!("{path:?} is left out: {reason}.")),
            }
        }
    }
    Ok(approvals)
}

fn standing(which: &str, committee: &Committee, signers: &Signers) -> String {
    format!(
        "Of the {which} stake, {} has approved. Missing: {}.",
        percent(committee.stake_of(signers), committee.total()),
        super::names(committee, committee.by_member().filter(|&id| !committee.is_among(id, signers)))
    )
}

async fn report(
    client: &Client,
    &Epoch { number, hash, first_height, ref committee, .. }: &Epoch,
    out: Output,
) -> Result<()> {
    let boundary_height = first_height - 1;
    let when = match client.height().await.map(|height| boundary_height.saturating_sub(height)) {
        Ok(0) => ", which the chain has reached".to_owned(),
        Ok(blocks) => format!(
            ", in about {}",
            crate::output::time(
                client
                    .chain()
                    .epoch_at_height(first_height - 1)
                    .rules
                    .time_of(blocks)
                    .max(Duration::from_secs(1))
            )
        ),
        Err(_) => String::new(),
    };
    let mut words =
        format!("Enacted. Epoch {number} begins after height {boundary_height}{when}.\nIts hash is {hash}");
    if client.chain().epoch_at_height(boundary_height).committee.ids().ne(committee.ids()) {
        words += "\nNew keys should be running by then. Old ones must run until `tidewater status` says that they may stop.";
    }
    out.show(&words, &json!({ "epoch": number, "hash": hash, "boundary_height": boundary_height }))
}
