//! Reads the folder that `docs/reference/record.md` describes.

mod answer;
mod binary;
mod log;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

pub(crate) use answer::{Answer, Balance, Position, Progress, Receipt, SlotStatus, Statement, Totals};
pub(crate) use binary::{BlockEntry, Entries, LoadEntry, Reply};
pub(crate) use log::{Action, Disk, Event, Line, Log, Purpose, Request};

use crate::format::Epochs;
use crate::report::{Findings, Rule};

/// How many the audit asks, unless it is to ask all.
const AUDITED_MAX: usize = 40;

#[derive(Deserialize)]
struct Run {
    validators: Vec<Validator>,
    #[serde(default)]
    followers: u16,
    #[serde(default)]
    audit_all: bool,
}

#[derive(Deserialize)]
struct Validator {
    stake: u64,
    lie: Option<serde_json::Value>,
}

pub(crate) struct Record {
    pub dir: PathBuf,
    pub epochs: Epochs,
    pub log: Log,
    pub load_files: Vec<PathBuf>,
    pub flood_files: Vec<PathBuf>,
    /// How many sets of keys validate at some time.
    pub validators: usize,
    /// The audit asks this many validators at most.
    pub audited_max: usize,
    /// For each validator, and then for each follower.
    honest: Vec<bool>,
}

impl Record {
    pub(crate) fn open(dir: &Path, findings: &Findings) -> Result<Record> {
        let read = |name| {
            std::fs::read(dir.join(name))
                .with_context(|| format!("{} is no record: it lacks {name}", dir.display()))
        };
        let run: Run = serde_json::from_slice(&read("run.json")?).context("run.json is damaged")?;
        let epochs = Epochs::from_genesis(&read("genesis.json")?).context("genesis.json is damaged")?;
        let (founders, stakes) =
            (epochs.committee(0), run.validators.iter().map(|validator| validator.stake));
        let same_stakes = !founders.contains(run.validators.len())
            && stakes.enumerate().all(|(id, stake)| stake == founders.stake(id));
        ensure!(
            same_stakes,
            "run.json and genesis.json list different validators: they are from different runs"
        );
        let validators = run.validators.iter().map(|validator| validator.lie.is_none());
        let honest: Vec<_> = validators.chain((0..run.followers).map(|_| true)).collect();
        let mut record = Record {
            dir: dir.to_owned(),
            log: Log::read(&files(dir, ".ndjson")?, honest.len(), findings)?,
            load_files: files(dir, ".transfers.zst")?,
            flood_files: files(dir, ".flood.zst")?,
            validators: run.validators.len(),
            audited_max: if run.audit_all { honest.len() } else { AUDITED_MAX },
            honest,
            epochs,
        };
        record.learn_epochs(findings);
        for file in &record.log.broken_tails {
            record.broken_tail(file, "its last line is cut short", findings);
        }
        Ok(record)
    }

    /// Takes in every change that anyone served. A liar's counts too, if it is proven.
    fn learn_epochs(&mut self, findings: &Findings) {
        let mut served = Vec::new();
        for request in self.log.requests() {
            if let Answer::Epochs { proofs, .. } = &request.answer {
                served.extend(proofs.iter().map(|proof| (proof, request)));
            }
        }
        served.sort_by_key(|(proof, _)| proof.epoch());
        findings.count(Rule::Epochs, served.len());
        for (proof, request) in served {
            if let Err(why) = self.epochs.extend(proof)
                && (self.honest[request.validator] || why.to_string() == "Rival")
            {
                findings.violate(
                    Rule::Epochs,
                    format!("{request}, gave a change to epoch {}: {why}", proof.epoch()),
                );
            }
        }
    }

    /// How many have an API: the validators, and after them the followers, which have no stake.
    pub(crate) fn nodes(&self) -> usize {
        self.honest.len()
    }

    pub(crate) fn is_honest(&self, validator: usize) -> bool {
        self.honest.get(validator) == Some(&true)
    }

    /// Whether a host that offered load lost power: it was killed, and never said that it had drained.
    pub(crate) fn lost_a_host(&self) -> bool {
        let killed = self.log.lines.iter().any(|(_, line)| matches!(line, Line::Fault(Action::Kill { .. })));
        killed && (1..self.log.load_starts_us.len()).contains(&self.log.drained_us.len())
    }

    /// A file may end in mid-entry only if its host lost power.
    pub(crate) fn broken_tail(&self, file: &Path, why: impl std::fmt::Display, findings: &Findings) {
        let what = format!("{} breaks off: {why}", file.display());
        if self.lost_a_host() {
            findings.note(Rule::WholeRecord, what);
        } else {
            findings.violate(Rule::WholeRecord, what);
        }
    }
}

/// The files in `dir` whose names end in `suffix`.
pub(crate) fn files(dir: &Path, suffix: &str) -> Result<Vec<PathBuf>> {
    let mut paths = std::fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.to_string_lossy().ends_with(suffix));
    paths.sort();
    Ok(paths)
}
