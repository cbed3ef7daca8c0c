//! Gets final blocks from peers with no disk at all, for a validator whose disk hangs or does not have them yet.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tidewater_chain::{Block, Finality, Header, Height, Transfer, ValidatorId};
use tidewater_rotor::Time;

use super::{Archivist, Setup};
use crate::context::Context;
use crate::layout::Era;
use crate::policy::BUSY_TICK;
use crate::{Disk, Message, Outlook, Output, Question, Volume};

/// An archivist that only asks. It runs beside the real one, which alone speaks for what the validator holds.
pub struct Borrower(Archivist);

impl Borrower {
    /// One with no question yet.
    pub fn new(setup: Setup) -> Self {
        Self(Archivist::new(setup))
    }

    /// Whether `message` may answer anything that it has sent.
    pub fn has_use_for(message: &Message) -> bool {
        use Message::{Chunk, Refused, Remnants, Word, WordIn};
        matches!(message, Word(..) | WordIn(..) | Remnants(..) | Chunk { .. } | Refused(_))
    }

    /// As [`Archivist::on_message`].
    pub fn on_message(&mut self, now: Time, (from, message): (ValidatorId, &Message), out: &mut Vec<Output>) {
        if Self::has_use_for(message) {
            self.0.on_message(now, &mut NoDisk, (from, message), out);
        }
    }

    /// As [`Archivist::ask`], for a block or a proof at any height.
    pub fn ask(&mut self, now: Time, question: (u64, Question), out: &mut Vec<Output>) {
        self.0.ask(now, question, out);
    }

    /// Works on its questions, and says when to do so again.
    pub fn turn(&mut self, now: Time, outlook: Outlook, out: &mut Vec<Output>) -> Time {
        let latest = self.0.terms.chain.latest_epoch().number;
        self.0.enter(Era { present: latest, latest, settled: 0 });
        let Archivist { terms, rng, parts, .. } = &mut self.0;
        let cx = &mut Context { terms, now, outlook, disk: &mut NoDisk, rng, out };
        parts.seats.turn(cx, &mut parts.library);
        parts.library.sweep(now);
        if parts.library.pump(cx, [None; 2]) || parts.seats.is_due() { now } else { now + BUSY_TICK }
    }
}

struct NoDisk;

impl Disk for NoDisk {
    fn first(&self) -> Height {
        1
    }

    fn base(&self) -> Height {
        0
    }

    fn left_behind(&self) -> Vec<Range<Height>> {
        Vec::new()
    }

    fn tip(&self) -> Height {
        0
    }

    fn has_room_from(&mut self, _: Height) -> bool {
        true
    }

    fn next_rescued(&self, _: Height) -> Option<Height> {
        None
    }

    fn rescue(&mut self, _: Height) -> io::Result<bool> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn release(&mut self, _: RangeInclusive<Height>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn header(&self, _: Height) -> Option<Header> {
        None
    }

    fn certificates(&self, _: Height) -> Option<Option<Finality>> {
        None
    }

    fn transfers(&self, _: Height) -> Option<Vec<Transfer>> {
        None
    }

    fn recent(&self, _: Height) -> Option<Arc<Block>> {
        None
    }

    fn size(&self, _: Volume) -> Option<u64> {
        Some(0)
    }

    fn read(&self, _: Volume, _: u64, _: usize) -> Option<Vec<u8>> {
        None
    }

    fn evict(&mut self, _: Volume) -> bool {
        true
    }

    fn append(&mut self, _: Volume, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn discard(&mut self, _: Volume) -> io::Result<()> {
        Ok(())
    }

    fn publish(&mut self, _: Volume) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
