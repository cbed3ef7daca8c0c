//! The record's log: faults, certificate events, reads and probes, one JSON object a line.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_chain::{Hash, Height, Transfer, ValidatorId};
use tidewater_scenario::clock::{Micros, now_us};
use tidewater_scenario::fault::Fault;
use tidewater_scenario::files;

/// How a log's name ends.
pub const LOG_SUFFIX: &str = ".ndjson";

/// A line of the log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Line {
    /// When.
    pub at_us: Micros,
    /// What.
    #[serde(flatten)]
    pub happening: Happening,
}

/// What a line says.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(missing_docs, reason = "docs/reference/record.md describes each type and its fields")]
pub enum Happening {
    Load { start_us: Micros, end_us: Micros },
    Drained,
    Audited { tip_height: Height },
    Stream { validator: ValidatorId, from_height: Height, heights: Vec<Height>, hashes: Vec<Hash> },
    Archived { sent_us: Micros, validator: ValidatorId, height: Height, transfers: Option<u32> },
    Fault(Fault),
    Join { validator: ValidatorId },
    Release { validator: ValidatorId },
    Exit { validator: ValidatorId, status: String },
    Watch { validator: ValidatorId },
    Event { validator: ValidatorId, event: Value },
    Unwatch { validator: ValidatorId },
    Request(Box<Request>),
    Complaint { text: String },
}

/// An HTTP request and its answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Request {
    /// When it was sent.
    pub sent_us: Micros,
    /// Why.
    pub purpose: Purpose,
    /// To whom.
    pub validator: ValidatorId,
    /// What was asked.
    pub path: String,
    /// What was posted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transfer: Option<Transfer>,
    /// The answer's status, or 0 if none came.
    pub status: u16,
    /// The answer.
    pub body: Value,
}

/// Why a request was made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "docs/reference/record.md has the table of purposes")]
pub enum Purpose {
    Sample,
    Restart,
    Audit,
    Forged,
    Expired,
    Unfunded,
    Dust,
    Overspend,
    Duplicate,
}

/// Appends lines to a log from any thread. Each is written at once, so a kill loses none.
pub struct Log {
    file: Mutex<File>,
    failure: Mutex<Option<std::io::Error>>,
}

impl Log {
    /// Opens the log `name` in `dir`, keeping what it holds.
    pub fn open(dir: &Path, name: &str) -> Result<Self> {
        files::create_dir(dir)?;
        let path = dir.join(format!("{name}{LOG_SUFFIX}"));
        let file = files::append(&path)?;
        // A power cut may have torn the last line, and readers forgive that only at the end of a file.
        let whole = memchr::memrchr(b'\n', &fs::read(&path)?).map_or(0, |end| end + 1);
        file.set_len(whole as u64)?;
        Ok(Self { file: Mutex::new(file), failure: Mutex::default() })
    }

    /// Records that this is happening now.
    pub fn note(&self, happening: Happening) {
        self.write(&Line { at_us: now_us(), happening });
    }

    /// Records a line.
    pub fn write(&self, line: &Line) {
        let mut bytes = Vec::new();
        tidewater_api::write_line(line, &mut bytes);
        if let Err(error) = self.file.lock().write_all(&bytes) {
            self.failure.lock().get_or_insert(error);
        }
    }

    /// Fails if any line could not be written.
    pub fn check(&self) -> Result<()> {
        self.failure.lock().take().map_or(Ok(()), Err).context("the record has lost lines; is the disk full?")
    }
}
