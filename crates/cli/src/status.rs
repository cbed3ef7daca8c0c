//! Says in words whether a validator is healthy, and if not, why.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tidewater_api::{Phase, Status};
use tidewater_client::{Endpoint, Fault};

use crate::output::Output;

const TIMEOUT: Duration = Duration::from_secs(5);
const SILENT_SHOWN: usize = 20;

/// Say whether a validator is healthy, and if not, why. The exit status is 0 only if it is
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater status --api 127.0.0.1:8700")]
pub(crate) struct ShowStatus {
    /// The validator. Of a list, the first is asked
    #[arg(
        long,
        value_name = "URL",
        env = "TIDEWATER_API",
        value_delimiter = ',',
        default_value = "127.0.0.1:8700"
    )]
    api: Vec<Endpoint>,
}

impl ShowStatus {
    pub(crate) async fn run(self, out: Output) -> Result<ExitCode> {
        let validator = &self.api[0];
        let answer = tokio::time::timeout(TIMEOUT, validator.status()).await.unwrap_or(Err(Fault::TimedOut));
        let (healthy, findings) = match &answer {
            Ok(status) => (is_healthy(status), findings(status)),
            Err(fault) => (false, vec![format!("{validator} {fault}.")]),
        };
        let mut lines = vec![if healthy { "Healthy." } else { "NOT healthy." }.to_owned()];
        lines.extend(findings.iter().cloned());
        lines.extend(answer.as_ref().map(details));
        out.show(
            &lines.join("\n"),
            &json!({ "healthy": healthy, "findings": findings, "status": answer.ok() }),
        )?;
        Ok(if healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn is_healthy(status: &Status) -> bool {
    status.healthy && status.stall.is_none() && heard_percent(status) >= 60
}

fn heard_percent(status: &Status) -> u128 {
    u128::from(status.heard_stake) * 100 / u128::from(status.total_stake.max(1))
}

/// Whatever an operator should know, with what to do about it.
fn findings(status: &Status) -> Vec<String> {
    let (heard, mut findings) = (heard_percent(status), Vec::new());
    match status.phase {
        Phase::CatchingUp if status.finalized_slot > status.slot => findings.push(format!(
            "It is catching up, and is at slot {} of {}. It needs only time.",
            status.slot, status.finalized_slot
        )),
        Phase::CatchingUp => findings.push(
            "It is catching up: it waits for validators with over 60% of the stake to say how far the chain has come."
                .to_owned(),
        ),
        Phase::Observing => findings.push(
            "It serves clients but does not vote yet: after a start it sits out the slots that it may have voted in."
                .to_owned(),
        ),
        Phase::Voting => {}
    }
    if heard < 60 {
        findings.push(format!(
            "It hears from {heard}% of the stake, and a block needs 60%. Check that its UDP port is open both ways, \
             and that the silent validators are running."
        ));
    } else if heard < 80 {
        findings.push(format!("It hears from {heard}% of the stake. Under 80%, blocks take two rounds."));
    }
    if let Some(stall) = &status.stall {
        findings.push(format!(
            "The chain is stalled at slot {}. Final blocks are safe, and it resumes by itself when enough stake votes.",
            stall.slot
        ));
    } else if !status.healthy && status.phase != Phase::CatchingUp {
        findings.push(format!(
            "It is not keeping up: it is at slot {} of {}, and its last block came {} ms ago. Check its log, its \
             disk and its network.",
            status.slot, status.finalized_slot, status.since_final_ms
        ));
    }
    findings
}

fn details(status: &Status) -> String {
    let Status { validator, name, height, slot, since_final_ms, silent, pending, .. } = status;
    let shown: Vec<_> = silent.iter().take(SILENT_SHOWN).map(ToString::to_string).collect();
    let silent = match silent.len() {
        0 => "nobody".to_owned(),
        1..=SILENT_SHOWN => shown.join(", "),
        count => format!("{} and {} more", shown.join(", "), count - SILENT_SHOWN),
    };
    [
        format!("  validator  {validator} ({name:?})"),
        format!("  chain      {}", status.chain_id),
        format!("  final      height {height}, slot {slot}, {since_final_ms} ms ago"),
        format!("  hears      {}% of the stake", heard_percent(status)),
        format!("  silent     {silent}"),
        format!("  pending    {pending} transfers"),
    ]
    .join("\n")
}
