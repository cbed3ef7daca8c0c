//! The store's anchor: a note in memory of where the log ended when it was last synced. It is told of no mishap, and has
//! only the log to go by.

use tidewater_chain::SigningState;

/// So many of the last entries stand for the bytes that the real one hashes.
const TAIL_ENTRIES: usize = 8;

/// Stands for the bytes of one entry. No two that a disk has ever written have the same, and damage changes it.
pub(super) type Stamp = u64;

#[derive(Debug, Clone, PartialEq, Eq)]
struct Mark {
    end: usize,
    tail: Vec<Stamp>,
}

impl Mark {
    fn of(log: &[Stamp]) -> Self {
        Self { end: log.len(), tail: log[log.len().saturating_sub(TAIL_ENTRIES)..].to_vec() }
    }
}

/// What an anchor says of a log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Finding {
    Whole,
    Old,
    Unknown,
}

/// By default there is none.
#[derive(Debug, Default)]
pub(super) struct Anchor {
    mark: Option<Mark>,
    /// Whether the running process moves it.
    follows: bool,
    /// What is kept beside it.
    pub(super) signing: Option<SigningState>,
}

impl Anchor {
    /// One that was following `log`.
    pub(super) fn at(log: &[Stamp], signing: Option<SigningState>) -> Self {
        Self { mark: Some(Mark::of(log)), follows: false, signing }
    }

    /// At a start. It goes on following only a log that is whole.
    pub(super) fn judge(&mut self, log: &[Stamp]) -> Finding {
        let finding = match &self.mark {
            None => Finding::Unknown,
            Some(mark) if log.get(..mark.end).is_none_or(|log| Mark::of(log) != *mark) => Finding::Old,
            Some(mark) if mark.end == log.len() => Finding::Whole,
            // The log has gone on without it.
            Some(_) => Finding::Unknown,
        };
        self.follows = finding == Finding::Whole;
        self.signing.take_if(|_| finding != Finding::Whole);
        finding
    }

    /// It follows the log from the next sync on.
    pub(super) fn cast(&mut self) {
        self.follows = true;
    }

    pub(super) fn on_synced(&mut self, log: &[Stamp]) {
        if self.follows {
            self.mark = Some(Mark::of(log));
        }
    }
}
