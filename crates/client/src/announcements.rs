//! What each node has said of the latest change, and so whether a reader has any sign that it has come into force.
//! See journal/bugs/bug-264-retired-keys-forge.md.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use crate::Endpoint;
use crate::location::Location;

#[derive(Debug, Default)]
pub(crate) struct Announcements {
    /// The latest epoch, if only nodes have supplied it. A file may be of any age.
    pub(crate) fetched: Option<u64>,
    reports: HashMap<Arc<Location>, Report>,
}

/// The latest epoch that one node has told of.
#[derive(Debug)]
struct Report {
    epoch: u64,
    /// It could not begin sooner. `None` if it had begun.
    notice: Option<Duration>,
    /// One clock can be set back, and the other stops while the machine sleeps.
    heard: (SystemTime, Instant),
}

impl Report {
    fn age(&self) -> Duration {
        self.heard.0.elapsed().unwrap_or_default().max(self.heard.1.elapsed())
    }
}

impl Announcements {
    /// A stale node behind the same URL cannot take an earlier report back.
    pub(crate) fn note(&mut self, node: &Endpoint, epoch: u64, notice: Option<Duration>) {
        let is_news = |it: &Report| epoch > it.epoch || epoch == it.epoch && it.notice.is_some();
        if self.reports.get(&node.location).is_none_or(is_news) {
            let heard = (SystemTime::now(), Instant::now());
            self.reports.insert(node.location.clone(), Report { epoch, notice, heard });
        }
    }

    pub(crate) fn on_fetched(&mut self, node: &Endpoint, epoch: u64) {
        self.fetched = Some(epoch);
        if self.reports.get(&node.location).is_none_or(|it| it.epoch < epoch) {
            self.note(node, epoch, Some(Duration::ZERO));
        }
    }

    /// Whether no node has said that `epoch` has begun, and none has given a notice that has run out. That of `source` does not
    /// count, for a forger could as well have hidden the change.
    pub(crate) fn is_pending(&self, epoch: u64, source: &Endpoint) -> bool {
        let agrees = |(node, report): (&Arc<Location>, &Report)| {
            let holds = |notice| *node == source.location || report.age() < notice;
            report.epoch < epoch || report.epoch == epoch && report.notice.is_some_and(holds)
        };
        self.fetched == Some(epoch) && self.reports.iter().all(agrees)
    }
}
