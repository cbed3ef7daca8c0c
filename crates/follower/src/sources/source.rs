//! What we know of one source.

use std::time::{Duration, Instant};

use futures_util::stream::{self, Stream};
use parking_lot::Mutex;
use tidewater_api::SourceStatus;
use tidewater_chain::Height;
use tidewater_client::{Endpoint, Fault};
use tokio::sync::watch;

/// A source's last time counts half as much with each of these, so that one which was slow gets another chance.
const HALF_LIFE: Duration = Duration::from_secs(30);
/// A failure counts as having taken this much longer.
const PENALTY: Duration = Duration::from_secs(2);
/// Differences below this are noise.
const LEAST_TIME: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Contact {
    Untried,
    Lost,
    /// It has come to `height`, and perhaps sees the chain move.
    At {
        height: Height,
        is_moving: bool,
    },
}

struct Record {
    /// How long its last block took, and when that was.
    took: Duration,
    at: Instant,
    /// How many blocks it is being asked for.
    asked: u32,
    blocks: u64,
    lies: u64,
    /// When a validator last saw the chain move, by its word, unless it stood when it was last heard.
    moved_at: Option<Instant>,
    fault: Option<Fault>,
}

impl Record {
    fn expected(&self) -> Duration {
        self.took.mul_f64(0.5f64.powf(self.at.elapsed().div_duration_f64(HALF_LIFE))).max(LEAST_TIME)
    }
}

pub(super) struct Source {
    pub(super) endpoint: Endpoint,
    contact: watch::Sender<Contact>,
    record: Mutex<Record>,
}

impl Source {
    pub(super) fn new(endpoint: Endpoint) -> Self {
        let record = Record {
            took: Duration::ZERO,
            at: Instant::now(),
            asked: 0,
            blocks: 0,
            lies: 0,
            moved_at: None,
            fault: None,
        };
        Self {
            endpoint: endpoint.abridged(),
            contact: watch::Sender::new(Contact::Untried),
            record: record.into(),
        }
    }

    /// How far it has come, if we are in contact.
    pub(super) fn height(&self) -> Option<Height> {
        if let Contact::At { height, .. } = *self.contact.borrow() { Some(height) } else { None }
    }

    /// It has come to a `height` that is proven. Unless it stands, it has said when the chain `moved_at`.
    pub(super) fn on_height(&self, height: Height, moved_at: Option<Instant>) {
        match moved_at {
            Some(at) => self.on_motion(at),
            None => self.record.lock().moved_at = None,
        }
        if self.contact.send_replace(Contact::At { height, is_moving: moved_at.is_some() }) == Contact::Lost {
            self.record.lock().fault = None;
        }
    }

    pub(super) fn on_motion(&self, at: Instant) {
        let mut record = self.record.lock();
        record.moved_at = record.moved_at.max(Some(at));
    }

    pub(super) fn on_lost(&self, fault: Fault) {
        self.contact.send_replace(Contact::Lost);
        self.blame(fault);
    }

    /// Counts a lie, and logs a fault unless it is of the same kind as the last.
    pub(super) fn blame(&self, fault: Fault) {
        let mut record = self.record.lock();
        record.lies += u64::from(matches!(fault, Fault::Forged(_) | Fault::Wrong(_)));
        if record.fault.as_ref().map(std::mem::discriminant) != Some(std::mem::discriminant(&fault)) {
            tracing::warn!(source = %self.endpoint, "this source {fault}");
        }
        record.fault = Some(fault);
    }

    /// The contact, once it has answered or failed for the first time, and then whenever that may have changed.
    pub(super) fn contacts(&self) -> impl Stream<Item = Contact> + use<> {
        let mut contact = self.contact.subscribe();
        if *contact.borrow() != Contact::Untried {
            contact.mark_changed();
        }
        stream::unfold(contact, async |mut contact| {
            contact.changed().await.ok()?;
            let latest = *contact.borrow_and_update();
            Some((latest, contact))
        })
    }

    /// Waits until it has the block at `height`, or stands still below it, or contact is lost. Says whether it has the block.
    pub(super) async fn comes_to(&self, height: Height) -> bool {
        let has_it = |contact: &Contact| matches!(*contact, Contact::At { height: at, .. } if at >= height);
        let is_decided = |contact: &Contact| {
            has_it(contact) || matches!(contact, Contact::Lost | Contact::At { is_moving: false, .. })
        };
        self.contact.subscribe().wait_for(is_decided).await.is_ok_and(|contact| has_it(&contact))
    }

    /// The lower, the sooner it is asked.
    pub(super) fn rank(&self) -> (bool, Duration) {
        let record = self.record.lock();
        (self.height().is_none(), record.expected() * (record.asked + 1))
    }

    /// Begins to time a request for a block.
    pub(super) fn time(&self) -> Stopwatch<'_> {
        self.record.lock().asked += 1;
        Stopwatch { source: self, began: Instant::now(), succeeded: None }
    }

    pub(super) fn describe(&self) -> SourceStatus {
        let record = self.record.lock();
        SourceStatus {
            url: self.endpoint.to_string(),
            height: self.height(),
            standing: self.height().is_some() && record.moved_at.is_none(),
            since_moved_ms: record.moved_at.map(|at| at.elapsed().as_millis() as u64),
            blocks: record.blocks,
            lies: record.lies,
            fault: record.fault.as_ref().map(Fault::to_string),
        }
    }
}

/// Dropping it records the time, also of a request that is given up because another source was quicker.
pub(super) struct Stopwatch<'a> {
    source: &'a Source,
    began: Instant,
    succeeded: Option<bool>,
}

impl Stopwatch<'_> {
    pub(super) fn stop(mut self, succeeded: bool) {
        self.succeeded = Some(succeeded);
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let (mut record, elapsed) = (self.source.record.lock(), self.began.elapsed());
        record.took = match self.succeeded {
            Some(true) => elapsed,
            Some(false) => elapsed + PENALTY,
            None => elapsed.max(record.expected()),
        };
        if self.succeeded == Some(true) {
            (record.blocks, record.fault) = (record.blocks + 1, None);
        }
        (record.at, record.asked) = (Instant::now(), record.asked - 1);
    }
}
