//! Fetches documents in parts. No part proves itself, so each copy comes whole from one peer, who answers for it.

use std::collections::BTreeMap;

use tidewater_chain::{MAX_PROPOSAL_BYTES, ValidatorId};

use super::{Document, EpochMessage};
use crate::context::Context;
use crate::{Message, Time};

const PART_BYTES: usize = 1_300;
const PARTS_PER_REQUEST: usize = 32;

/// So many peers are asked for one document at once, at most. One more is asked each time that a retry is due.
const SOURCES: usize = 3;

/// A peer is given up after so many requests in a row that have brought nothing.
const TRIES: u8 = 3;

/// The most parts of a document. A proof can have a header for each block of the longest activation delay.
fn most_parts(document: Document) -> usize {
    let proof = if matches!(document, Document::Proof(_)) { 3 << 20 } else { 0 };
    (MAX_PROPOSAL_BYTES + 2 * PART_BYTES + proof).div_ceil(PART_BYTES)
}

/// The answer to a request for the parts of `bytes` from one on.
pub(super) fn parts(document: Document, bytes: &[u8], from: u32) -> Vec<Message> {
    let parts = bytes.len().div_ceil(PART_BYTES) as u32;
    let wanted = (0..).zip(bytes.chunks(PART_BYTES)).skip(from as usize).take(PARTS_PER_REQUEST);
    let part =
        |(index, bytes): (_, &[u8])| EpochMessage::Part { document, index, parts, bytes: bytes.to_vec() };
    wanted.map(part).map(Message::Epoch).collect()
}

/// What has come from one peer.
struct Copy {
    parts: BTreeMap<u32, Vec<u8>>,
    /// The first that is lacking, and the first beyond the last request.
    next: u32,
    asked_to: u32,
    asked_at: Time,
    tries: u8,
}

impl Copy {
    fn ask(&mut self, cx: &mut Context, document: Document, peer: ValidatorId) {
        (self.asked_to, self.asked_at) = (self.next + PARTS_PER_REQUEST as u32, cx.now);
        self.tries += 1;
        cx.effects.send(peer, Message::Epoch(EpochMessage::Want { document, from: self.next }));
    }
}

#[derive(Default)]
pub(super) struct Downloads {
    copies: BTreeMap<(Document, ValidatorId), Copy>,
    /// When the last source was added, for each document that has any.
    begun_at: BTreeMap<Document, Time>,
}

impl Downloads {
    /// Whether `document` could do with another source.
    pub(super) fn lacks_source(&self, cx: &Context, document: Document) -> bool {
        self.begun_at.get(&document).is_none_or(|&at| cx.now >= at + cx.timing.retry)
            && self.copies.keys().filter(|(it, _)| *it == document).count() < SOURCES
    }

    pub(super) fn has_begun(&self, document: Document) -> bool {
        self.begun_at.contains_key(&document)
    }

    /// Asks `peer` for `document`, if that lacks a source. A peer has one offer of a proposal taken up at a time.
    pub(super) fn begin(&mut self, cx: &mut Context, document: Document, peer: ValidatorId) {
        let is_offer = |it: Document| matches!(it, Document::Proposal(_));
        let is_busy =
            |&(it, from): &(_, _)| from == peer && (it == document || (is_offer(it) && is_offer(document)));
        if peer != cx.me && self.lacks_source(cx, document) && !self.copies.keys().any(is_busy) {
            let mut copy = Copy { parts: BTreeMap::new(), next: 0, asked_to: 0, asked_at: cx.now, tries: 0 };
            copy.ask(cx, document, peer);
            self.copies.insert((document, peer), copy);
            self.begun_at.insert(document, cx.now);
        }
    }

    /// Takes a part, and returns the document's bytes if that completes them.
    pub(super) fn on_part(
        &mut self,
        cx: &mut Context,
        (document, from): (Document, ValidatorId),
        (index, parts): (u32, u32),
        bytes: Vec<u8>,
    ) -> Option<Vec<u8>> {
        let copy = self.copies.get_mut(&(document, from))?;
        (index < parts.min(copy.asked_to) && parts as usize <= most_parts(document)).then_some(())?;
        copy.parts.insert(index, bytes);
        while copy.parts.contains_key(&copy.next) {
            (copy.next, copy.tries) = (copy.next + 1, 0);
        }
        if copy.next >= parts {
            return Some(self.copies.remove(&(document, from))?.parts.into_values().flatten().collect());
        } else if copy.next == copy.asked_to {
            copy.ask(cx, document, from);
        }
        None
    }

    /// Asks again for what is overdue, and forgets what is not `wanted`. To be called on every tick.
    pub(super) fn tick(&mut self, cx: &mut Context, wanted: impl Fn(Document) -> bool) {
        let wait = cx.spaced(cx.timing.longest_round_trip);
        self.copies.retain(|&(document, peer), copy| {
            let is_overdue = cx.now >= copy.asked_at + wait;
            let is_kept = wanted(document) && !(is_overdue && copy.tries >= TRIES);
            if is_kept && is_overdue {
                copy.ask(cx, document, peer);
            }
            is_kept
        });
        let copies = &self.copies;
        self.begun_at
            .retain(|document, at| cx.now < *at + wait || copies.keys().any(|(it, _)| it == document));
    }
}
