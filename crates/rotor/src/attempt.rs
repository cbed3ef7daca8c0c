//! One source's attempt to send us one segment, and how long it is given.

use std::time::Duration;

use tidewater_chain::{Batch, BlockId, Hash, Header, ValidatorId};

use crate::burst::Burst;
use crate::segment::Partial;
use crate::{BlockReply, BlockRequest, Time};

/// What a source is given for a segment, beyond its round trip.
const SEGMENT_SLACK: Duration = Duration::from_millis(200);

/// How long a source may let a request for bulk wait its turn. The asker gives it that much more.
pub const BULK_PATIENCE: Duration = Duration::from_millis(300);

/// How often, and with how much slack, a source is asked again for the few chunks that a segment lacks.
const MAX_CHASES: u8 = 2;
const CHASE_SLACK: Duration = Duration::from_millis(50);

/// A segment's chunks leave together. Once most have come, the rest are waited for only this long.
const CHUNK_SLACK: Duration = Duration::from_millis(20);

/// How an attempt has ended.
#[derive(Debug, PartialEq)]
pub(crate) enum Ending {
    Complete,
    Refused,
}

#[derive(Debug)]
pub(crate) struct Attempt {
    pub(crate) source: ValidatorId,
    /// When it was first asked, and when last after being given up.
    pub(crate) at: Time,
    pub(crate) asked_at: Time,
    /// How long the first reply took.
    pub(crate) answered_after: Option<Duration>,
    /// For how much of that time we were not running, or had given it up.
    pub(crate) unwatched: Duration,
    /// Whether a [`Pacer`](crate::Pacer) counts it. Otherwise a vote may be waiting for it.
    pub(crate) is_bulk: bool,
    partial: Partial,
    /// A bit for each chunk of the last request.
    asked: u32,
    /// The segment takes several requests, and one has been answered.
    is_continued: bool,
    round_trip: Duration,
    due: Time,
    chases: u8,
}

impl Attempt {
    pub(crate) fn new(now: Time, source: ValidatorId, header: &Header, segment: u16) -> Self {
        Self {
            source,
            at: now,
            asked_at: now,
            answered_after: None,
            unwatched: Duration::ZERO,
            is_bulk: false,
            partial: Partial::new(header, usize::from(segment)),
            asked: u32::MAX,
            is_continued: false,
            round_trip: Duration::ZERO,
            due: now,
            chases: 0,
        }
    }

    /// Begins to wait for what has not come.
    pub(crate) fn begin(&mut self, now: Time, round_trip: Duration, is_bulk: bool) {
        let slack = if is_bulk { SEGMENT_SLACK + BULK_PATIENCE } else { SEGMENT_SLACK };
        if self.answered_after.is_none() {
            self.unwatched = now - self.at;
        }
        (self.asked_at, self.round_trip, self.is_bulk) = (now, round_trip, is_bulk);
        (self.due, self.chases) = (now + round_trip + slack, 0);
    }

    /// The datagrams of the whole segment.
    pub(crate) fn datagrams(&self) -> usize {
        self.partial.chunks()
    }

    /// Those that have not come.
    pub(crate) fn missing(&self) -> usize {
        self.partial.missing().count_ones() as usize
    }

    /// The request for what has not come, or for a `burst` of it.
    pub(crate) fn request(
        &mut self,
        block: BlockId,
        segment: u16,
        burst: &Burst,
    ) -> (ValidatorId, BlockRequest) {
        self.asked = burst.first_of(self.partial.missing());
        (self.source, BlockRequest::Segment { block, segment, chunks: self.asked })
    }

    /// Whether all chunks that were asked for have come, and others are yet to be asked for.
    pub(crate) fn can_continue(&self) -> bool {
        let missing = self.partial.missing();
        missing != 0 && missing & self.asked == 0
    }

    /// Begins to wait for those others.
    pub(crate) fn go_on(&mut self, now: Time) {
        self.begin(now, self.round_trip, self.is_bulk);
        self.is_continued = true;
    }

    /// Takes a reply of the source, and says if that ends the attempt.
    pub(crate) fn on_reply(&mut self, now: Time, reply: BlockReply) -> Option<Ending> {
        match reply {
            BlockReply::Path { path, .. } => self.partial.set_path(path),
            BlockReply::Chunk { chunk, transfers, .. } => self.partial.set_chunk(chunk, transfers),
            // A late refusal is as bad as none.
            BlockReply::Busy { .. } if self.is_bulk || now <= self.at + self.round_trip + CHASE_SLACK => {
                return Some(Ending::Refused);
            }
            BlockReply::Busy { .. } | BlockReply::Header(_) | BlockReply::Ancestors(_) => return None,
        }
        self.answered_after.get_or_insert(now - self.at);
        // The round trip is over, however long the source made it seem.
        self.round_trip = self.round_trip.min(now - self.at);
        self.due = self.due.min(now + if self.is_mostly_here() { CHUNK_SLACK } else { SEGMENT_SLACK });
        self.partial.is_complete().then_some(Ending::Complete)
    }

    pub(crate) fn is_mostly_here(&self) -> bool {
        self.partial.is_mostly_here()
    }

    /// Only bulk is given the `grace`.
    pub(crate) fn is_late(&self, now: Time, grace: Duration) -> bool {
        now >= self.due + if self.is_bulk { grace } else { Duration::ZERO }
    }

    /// We have not run for `so_long`, and could take no reply. Bulk does not hold that against its source.
    pub(crate) fn on_paused(&mut self, so_long: Duration) {
        if self.is_bulk {
            self.due += so_long;
            self.unwatched += if self.answered_after.is_none() { so_long } else { Duration::ZERO };
        }
    }

    /// Waits only a moment longer.
    pub(crate) fn hurry(&mut self, now: Time) {
        self.due = self.due.min(now + CHASE_SLACK);
    }

    /// Gives the source another round trip if most of the segment came, or a whole burst, and says whether it did. A liar
    /// that drips can thus hold a segment for only three for each burst.
    pub(crate) fn renew(&mut self, now: Time) -> bool {
        let earned = self.chases < MAX_CHASES && (self.is_mostly_here() || self.is_continued);
        if earned {
            let slack = if self.is_bulk { CHASE_SLACK + BULK_PATIENCE } else { CHASE_SLACK };
            (self.due, self.chases) = (now + self.round_trip + slack, self.chases + 1);
        }
        earned
    }

    /// The transfers of a complete attempt, unless they are false.
    pub(crate) fn verify(self, chain_id: &Hash, header: &Header) -> Option<Batch> {
        self.partial.verify(chain_id, header)
    }
}
