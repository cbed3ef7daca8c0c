//! Plays the operators who change the committee, with the commands of the shipped program.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_chain::ValidatorId;
use tidewater_scenario::clock::{from_seconds, until};
use tidewater_scenario::files;
use tidewater_scenario::plan::{Change, GENESIS_FILE, Plan};
use tokio::process::Command;
use tokio::time::sleep;

use super::Context;
use crate::cluster::shipped_program;

const PROPOSAL_FILE: &str = "proposal.json";
const APPROVALS_DIR: &str = "approvals";
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Makes the plan's changes one after another. The first has been approved already. A command that fails, as it may
/// during a fault, is given again, and the report says if a change never took effect.
pub(super) async fn change_committee(context: Arc<Context>) {
    for (number, change) in context.plan.changes.iter().enumerate() {
        let office = Office::new(&context.plan, number);
        while number > 0 && !succeeded(office.gather_approvals().await).await {}
        sleep(until(context.start_us + from_seconds(change.at_s))).await;
        let mut is_enacted = false;
        for &validator in context.plan.advisers(number).iter().cycle() {
            match context.api.status(validator).await {
                Some(status) if status.epoch as usize > number => break,
                Some(status) if !is_enacted && status.boundary_height.is_none() => {
                    is_enacted = succeeded(office.enact().await).await
                }
                _ => sleep(RETRY_AFTER).await,
            }
        }
        eprintln!("epoch {} has begun", number + 1);
    }
}

async fn succeeded(outcome: Result<()>) -> bool {
    if let Err(error) = &outcome {
        eprintln!("{error:#}");
        sleep(4 * RETRY_AFTER).await;
    }
    outcome.is_ok()
}

/// The folder in which one change is proposed, approved and enacted.
pub(super) struct Office<'a> {
    plan: &'a Plan,
    /// Of the change, and of the epoch that it ends.
    number: usize,
    dir: PathBuf,
}

impl<'a> Office<'a> {
    pub(super) fn new(plan: &'a Plan, number: usize) -> Self {
        Self { plan, number, dir: plan.dir.join(format!("change-{number}")) }
    }

    /// Writes the proposal, and has every honest validator of both committees approve it.
    pub(super) async fn gather_approvals(&self) -> Result<()> {
        let (plan, began) = (self.plan, Instant::now());
        let Change { admitted, removed, replaced: [old, new], raised, ref stakes, .. } =
            plan.changes[self.number];
        files::remove(&self.dir)?;
        files::create_dir(&self.dir.join(APPROVALS_DIR))?;
        files::write(&self.dir.join(GENESIS_FILE), files::read_text(&plan.dir.join(GENESIS_FILE))?)?;
        for id in [admitted, new] {
            files::write_json(&self.dir.join(format!("{id}.json")), &plan.entry(id))?;
        }
        let mut changes = vec![
            format!("--admit={admitted}.json={}", stakes[usize::from(admitted)]),
            format!("--replace={}={new}.json", plan.name(old)),
            format!("--stake={}={}", plan.name(raised.0), raised.1),
            format!("--remove={}", plan.name(removed)),
        ];
        changes.extend(
            (plan.scenario.fee_step > 0).then(|| format!("--fee={}", plan.scenario.fee_in(self.number + 1))),
        );
        let [before, after] = [0, 1].map(|it| plan.scenario.slot_ms_in(self.number + it));
        changes.extend((after != before).then(|| format!("--slot-ms={after}")));
        files::write(
            &self.dir.join(PROPOSAL_FILE),
            self.command("propose", &Vec::from_iter(changes.iter().map(String::as_str))).await?,
        )?;
        let is_member =
            |id: &ValidatorId| plan.stake_in(self.number, *id) + plan.stake_in(self.number + 1, *id) > 0;
        let approvers = BTreeSet::from_iter(plan.ids().filter(|id| is_member(id) && plan.is_honest(*id)));
        let (count, at_once) = (approvers.len(), std::thread::available_parallelism()?.get().div_ceil(2));
        stream::iter(approvers).map(Ok).try_for_each_concurrent(at_once, |id| self.approve(id)).await?;
        eprintln!("{count} operators approved change {} in {:.1?}", self.number + 1, began.elapsed());
        Ok(())
    }

    async fn approve(&self, id: ValidatorId) -> Result<()> {
        let (key, out) = (format!("{id}.key"), format!("{APPROVALS_DIR}/{id}.json"));
        self.plan.write_key(id, &self.dir.join(&key), &self.dir)?;
        self.command("approve", &[PROPOSAL_FILE, "--key", &key, "--out", &out, "--yes"]).await.map(drop)
    }

    async fn enact(&self) -> Result<()> {
        let began = Instant::now();
        self.command("enact", &[PROPOSAL_FILE, APPROVALS_DIR]).await?;
        eprintln!("change {} was enacted in {:.1?}", self.number + 1, began.elapsed());
        Ok(())
    }

    /// What the command prints.
    async fn command(&self, name: &str, arguments: &[&str]) -> Result<Vec<u8>> {
        let urls = Vec::from_iter(self.plan.advisers(self.number).into_iter().map(|id| self.plan.url(id)));
        let mut command = Command::new(shipped_program()?);
        // Runs with one seed share a chain id, so none may remember the epochs of another.
        command.env("XDG_STATE_HOME", std::path::absolute(&self.dir)?);
        command.arg(name).args(arguments).args(["--genesis", GENESIS_FILE, "--api", &urls.join(",")]);
        let child = command
            .current_dir(&self.dir)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        // It would inherit the priority of the load's threads.
        let _ = rustix::process::setpriority_process(
            child.id().and_then(|id| rustix::process::Pid::from_raw(id as i32)),
            0,
        );
        let output = child.wait_with_output().await?;
        ensure!(
            output.status.success(),
            "`tidewater {name}` failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(output.stdout)
    }
}
