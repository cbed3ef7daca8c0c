//! Answers peers' calls and requests, within a budget.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_chain::ValidatorId;
use tidewater_rotor::{Budget, Time};

use crate::catalogue::read_stripe;
use crate::context::Context;
use crate::policy::{CHUNK_BYTES, LINGER, READ_COST_BYTES, REQUEST_COST_BYTES, REQUEST_WORDS, SERVE_RATE};
use crate::shelf::Shelf;
use crate::{Counter, Message, Output, Parcel, Volume};

/// Enough for several peers to be in the middle of a parcel, which then need not be read and checked again.
const CACHED_PARCELS: usize = 16;

pub(crate) struct Server {
    budget: Budget,
    /// The newest first, each with when it was read.
    cached: VecDeque<(Parcel, Time, Bytes)>,
}

impl Server {
    pub(crate) fn new(validators: usize) -> Self {
        Self { budget: Budget::new(validators, SERVE_RATE, SERVE_RATE), cached: VecDeque::new() }
    }

    pub(crate) fn sweep(&mut self, now: Time) {
        self.cached.retain(|(_, read_at, _)| now < *read_at + LINGER);
    }

    pub(crate) fn on_call(&mut self, cx: &mut Context, shelf: &mut Shelf, peer: ValidatorId, volume: Volume) {
        let cost = if shelf.is_cached(volume) { REQUEST_COST_BYTES } else { READ_COST_BYTES };
        if self.budget.spend(cx.now, peer, cost) {
            let word = shelf.word(cx, volume);
            cx.send(peer, Message::Word(volume, word));
        }
    }

    pub(crate) fn on_want(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
        peer: ValidatorId,
        (parcel, from, words): (Parcel, u16, &[u64]),
    ) {
        let is_allowed = self.budget.spend(cx.now, peer, REQUEST_COST_BYTES);
        let Some(bytes) = is_allowed.then(|| self.parcel(cx, shelf, peer, parcel)).flatten() else {
            cx.count(Counter::Refusals, usize::from(!is_allowed));
            return cx.send(peer, Message::Refused(parcel));
        };
        let first = usize::from(from) * 64;
        let asked =
            (0..64 * words.len().min(REQUEST_WORDS)).filter(|bit| words[bit / 64] >> (bit % 64) & 1 == 1);
        let (mut chunks, mut served) = (Vec::new(), 0);
        for index in asked.map(|bit| first + bit).take_while(|index| index * CHUNK_BYTES < bytes.len()) {
            let chunk = bytes.slice(index * CHUNK_BYTES..bytes.len().min((index + 1) * CHUNK_BYTES));
            served += chunk.len();
            chunks.push(Message::Chunk {
                parcel,
                total: bytes.len() as u32,
                index: index as u16,
                bytes: chunk,
            });
        }
        self.budget.charge(cx.now, peer, cx.cost(served));
        cx.count(Counter::BytesServed, served);
        cx.out.extend((served > 0).then_some(Output::Send(peer, chunks)));
    }

    /// A read is charged for too, or a liar would ask for one chunk of each cell.
    fn parcel(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
        peer: ValidatorId,
        parcel: Parcel,
    ) -> Option<Bytes> {
        if let Some((.., bytes)) = self.cached.iter().find(|(cached, ..)| *cached == parcel) {
            return Some(bytes.clone());
        }
        let bytes = match parcel {
            Parcel::Catalogue(volume) => shelf
                .share(cx, volume)
                .and_then(|it| borsh::to_vec(&it.label.catalogue.updated(cx.disk)).ok()),
            Parcel::Cell(volume, stripe) => shelf.cell(cx, volume, stripe),
            Parcel::Stripe(volume, stripe) => shelf
                .share(cx, volume)
                .and_then(|it| read_stripe(cx.disk, it.label.catalogue.manifest.headers_in(stripe)?)),
        };
        self.budget.charge(cx.now, peer, cx.cost(READ_COST_BYTES + bytes.as_ref().map_or(0, Vec::len) / 4));
        let bytes = Bytes::from(bytes?);
        self.cached.truncate(CACHED_PARCELS - 1);
        self.cached.push_front((parcel, cx.now, bytes.clone()));
        Some(bytes)
    }
}
