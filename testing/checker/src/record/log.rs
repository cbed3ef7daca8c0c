//! The record's log: faults, events, reads, probes and the audit.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::Value;

use super::Answer;
use crate::format::{Certificate, Header, Hex, Transfer};
use crate::report::{Findings, Rule};

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum Line {
    Load {
        start_us: u64,
    },
    Drained,
    Audited {
        tip_height: u64,
    },
    Fault(Action),
    Join {
        validator: usize,
    },
    Exit {
        validator: usize,
        status: String,
    },
    Watch {
        validator: usize,
    },
    Unwatch {
        validator: usize,
    },
    Event {
        validator: usize,
        event: Box<Event>,
    },
    Request(Box<Request>),
    Stream {
        validator: usize,
        from_height: u64,
        heights: Vec<u64>,
        hashes: Vec<Hex<32>>,
    },
    Complaint {
        text: String,
    },
    #[serde(other)]
    Unknown,
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub(crate) enum Action {
    Kill { validators: Vec<usize> },
    Pause { validators: Vec<usize> },
    Resume { validators: Vec<usize> },
    Backup,
    Restart { validators: Vec<usize>, disk: Disk },
    Partition,
    Degrade,
    Heal,
    Slow,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Disk {
    Intact,
    Old,
    Empty,
    Damaged,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum Event {
    Certificate {
        certificate: Certificate,
    },
    Final {
        header: Header,
        hash: Hex<32>,
    },
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Purpose {
    Audit,
    Forged,
    Expired,
    Unfunded,
    Dust,
    Overspend,
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
#[serde(from = "RawRequest")]
pub(crate) struct Request {
    pub at_us: u64,
    pub sent_us: u64,
    pub purpose: Purpose,
    pub validator: usize,
    pub path: String,
    pub transfer: Option<Transfer>,
    pub answer: Answer,
}

#[derive(Deserialize)]
struct RawRequest {
    at_us: u64,
    sent_us: u64,
    purpose: Purpose,
    validator: usize,
    path: String,
    transfer: Option<Transfer>,
    status: u16,
    body: Value,
}

impl From<RawRequest> for Request {
    fn from(raw: RawRequest) -> Request {
        let RawRequest { at_us, sent_us, purpose, validator, path, transfer, status, body } = raw;
        Request {
            at_us,
            sent_us,
            purpose,
            validator,
            answer: Answer::read(&path, status, &body),
            path,
            transfer,
        }
    }
}

impl Request {
    /// The `X` of a path `{prefix}X`, without any query.
    pub(crate) fn subject(&self, prefix: &str) -> Option<&str> {
        self.path.strip_prefix(prefix)?.split('?').next()
    }
}

impl std::fmt::Display for Request {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "validator {}, asked {} at {}", self.validator, self.path, self.sent_us)
    }
}

impl Line {
    fn parse(text: &[u8], nodes: usize) -> Result<(u64, Line)> {
        let value: Value = serde_json::from_slice(text)?;
        let at_us = value["at_us"].as_u64().filter(|at_us| *at_us < 1 << 62).context("no at_us")?;
        let mut named = value["validators"].as_array().into_iter().flatten().chain([&value["validator"]]);
        ensure!(named.all(|id| id.as_u64().unwrap_or(0) < nodes as u64), "no such validator");
        Ok((at_us, Line::deserialize(&value)?))
    }
}

#[derive(Default)]
pub(crate) struct Log {
    /// Every line with its time, in order of time.
    pub lines: Vec<(u64, Line)>,
    pub load_starts_us: Vec<u64>,
    pub drained_us: Vec<u64>,
    pub audited_tip: Option<u64>,
    pub broken_tails: Vec<PathBuf>,
}

impl Log {
    pub(super) fn read(files: &[PathBuf], nodes: usize, findings: &Findings) -> Result<Log> {
        let mut log = Log::default();
        for file in files {
            let text = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
            let lines: Vec<&[u8]> = text.split_inclusive(|byte| *byte == b'\n').collect();
            let parsed: Vec<_> = lines.par_iter().map(|line| Line::parse(line, nodes)).collect();
            for ((result, line), number) in parsed.into_iter().zip(lines).zip(1..) {
                match result {
                    Ok(line) => log.lines.push(line),
                    Err(_) if !line.ends_with(b"\n") => log.broken_tails.push(file.clone()),
                    Err(why) => {
                        findings.violate(Rule::WholeRecord, format!("{}:{number}: {why}", file.display()))
                    }
                }
            }
        }
        log.lines.sort_by_key(|(at_us, _)| *at_us);
        for (at_us, line) in &log.lines {
            match line {
                Line::Load { start_us } => log.load_starts_us.push(*start_us),
                Line::Audited { tip_height } => log.audited_tip = Some(*tip_height),
                Line::Drained => log.drained_us.push(*at_us),
                _ => {}
            }
        }
        Ok(log)
    }

    pub(crate) fn requests(&self) -> impl Iterator<Item = &Request> {
        self.lines.iter().filter_map(|(_, line)| match line {
            Line::Request(request) => Some(&**request),
            _ => None,
        })
    }
}
