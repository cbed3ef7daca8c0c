//! How soon the latest change can come into force, by the least notice that any node has ever given of it.
//! See journal/bugs/bug-264-retired-keys-forge.md.

use std::time::{Duration, Instant, SystemTime};

#[derive(Debug, Default)]
pub(crate) struct Announcements {
    /// The latest epoch, if only nodes have supplied it. A file may be of any age.
    pub(crate) fetched: Option<u64>,
    notice: Option<Notice>,
}

#[derive(Debug)]
struct Notice {
    epoch: u64,
    length: Duration,
    /// One clock can be set back, and the other stops while the machine sleeps.
    heard: (SystemTime, Instant),
}

impl Notice {
    fn left(&self) -> Duration {
        self.length.saturating_sub(self.heard.0.elapsed().unwrap_or_default().max(self.heard.1.elapsed()))
    }
}

impl Announcements {
    /// No later word puts an epoch off, for it may come from a node whose keys have retired since.
    pub(crate) fn note(&mut self, epoch: u64, length: Duration) {
        if self.notice.as_ref().is_none_or(|it| epoch > it.epoch || epoch == it.epoch && length < it.left()) {
            self.notice = Some(Notice { epoch, length, heard: (SystemTime::now(), Instant::now()) });
        }
    }

    pub(crate) fn is_pending(&self, epoch: u64) -> bool {
        self.fetched == Some(epoch)
            && self.notice.as_ref().is_some_and(|it| it.epoch == epoch && !it.left().is_zero())
    }
}
