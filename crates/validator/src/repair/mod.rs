//! Answers peers' requests for pieces, blocks, snapshots and old certificates, within a budget.
//!
//! Those who are catching up would take all of it, all at once, from machines that live blocks need. So they also have a
//! smaller budget of their own, which [`crate::flow`] sets.

mod library;

use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{Block, Header, Height, ValidatorId};
use tidewater_rotor::{BlockReply, BlockRequest, Budget, PieceRequest};
use tidewater_snapshot as snapshot;

use self::library::Library;
use crate::blocks::Blocks;
use crate::context::Context;
use crate::policy::blocks::ANCESTORS_SENT;
use crate::policy::repair::{OLD_SLOTS, READ_COST_BYTES, READ_TRANSFER_COST_BYTES, REQUEST_COST_BYTES};
use crate::snapshots::Snapshots;
use crate::{Answer, Command, Counter, Message, Query, Recipients, Time};

pub(crate) struct Repair {
    library: Library,
    budget: Budget,
    /// As large as `budget`, but each byte counts `1 / catch_up_share` times. One who is alone may have all of it.
    catch_up: Budget,
    catch_up_share: f64,
    /// What they have asked for since [`Self::take_demand`], whether or not they got it.
    asked_bytes: usize,
}

impl Repair {
    pub(crate) fn new(cx: &Context) -> Self {
        let [to_one, to_all] = [cx.tuning.repair_peer_mb_per_s, cx.tuning.repair_total_mb_per_s];
        let bytes = |mb: u32| u64::from(mb) * 1_000_000;
        let budget = |to_one| Budget::new(cx.committee().size(), bytes(to_one), bytes(to_all));
        Self {
            library: Library::default(),
            budget: budget(to_one),
            catch_up: budget(to_all),
            catch_up_share: 1.0,
            asked_bytes: 0,
        }
    }

    pub(crate) fn on_final(&mut self, block: Arc<Block>, has_certificates: bool) {
        self.library.on_final(block, has_certificates);
    }

    /// To be called on every tick.
    pub(crate) fn tick(&mut self, now: Time, catch_up_share: f64) {
        self.library.expire(now);
        self.catch_up_share = catch_up_share;
    }

    /// How long the whole budget would take over what those who are catching up have asked for since the last call.
    pub(crate) fn take_demand(&mut self, cx: &Context) -> Duration {
        let micros =
            std::mem::take(&mut self.asked_bytes) as u64 / u64::from(cx.tuning.repair_total_mb_per_s.max(1));
        Duration::from_micros(micros)
    }

    pub(crate) fn serve_pieces(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        peer: ValidatorId,
        it: &PieceRequest,
    ) {
        if self.may_serve(cx, peer) {
            let pieces = blocks.receiver.assembler().answer(it).into_iter();
            self.serve(cx, peer, pieces.map(|piece| Message::RepairedPiece(Box::new(piece))).collect());
        }
    }

    /// Returns what to tell a peer that is over its budget, if anything.
    pub(crate) fn serve_block(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        peer: ValidatorId,
        request: BlockRequest,
    ) -> Option<Message> {
        if !self.may_catch_up(cx, peer, request) || !self.may_serve(cx, peer) {
            let BlockRequest::Segment { block, segment, .. } = request else { return None };
            return Some(Message::Block(BlockReply::Busy { block, segment }));
        }
        let id = request.block();
        match blocks.held().unless_invalid(id).cloned().or_else(|| self.library.get(cx.now, id)) {
            Some(block) => self.serve_from(cx, blocks, &block, peer, &request),
            None if id.slot <= cx.tip_slot && self.library.wait(peer, request) => {
                self.load(cx, peer, Query::Block(id))
            }
            None => {}
        }
        None
    }

    /// A snapshot comes out of the same budget as old blocks. Returns what to tell a peer that is over it.
    pub(crate) fn serve_snapshot(
        &mut self,
        cx: &mut Context,
        snapshots: &Snapshots,
        peer: ValidatorId,
        request: snapshot::Request,
    ) -> Option<Message> {
        let image = snapshots.image(request.height)?;
        if !self.may_catch_up_by(cx, peer, request.most_bytes()) || !self.may_serve(cx, peer) {
            return Some(Message::Snapshot(snapshot::Message::Busy(request)));
        }
        let fragments = image.answer(request).into_iter().map(snapshot::Message::Fragment);
        self.serve(cx, peer, fragments.map(Message::Snapshot).collect());
        None
    }

    pub(crate) fn serve_proofs(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        peer: ValidatorId,
        from: Height,
    ) {
        if from <= blocks.ledger().tip().height && self.may_serve(cx, peer) {
            self.load(cx, peer, Query::Proofs { from, peer });
        }
    }

    pub(crate) fn on_loaded(&mut self, cx: &mut Context, blocks: &Blocks, query: Query, answer: Answer) {
        match (query, answer) {
            (Query::Block(id), Answer::Block(block)) if block.id() == id => {
                let waiting = self.library.on_loaded(cx.now, id, Some(block.clone()));
                if let Some(&(cause, _)) = waiting.first() {
                    self.budget.charge(cx.now, cause, block.body().ids().len() * READ_TRANSFER_COST_BYTES);
                }
                waiting
                    .iter()
                    .for_each(|(peer, request)| self.serve_from(cx, blocks, &block, *peer, request));
            }
            (Query::Block(id), _) => drop(self.library.on_loaded(cx.now, id, None)),
            (Query::Proofs { peer, .. }, Answer::Proofs(proofs)) => {
                self.serve(cx, peer, proofs.into_iter().map(|it| Message::Finality(Box::new(it))).collect());
            }
            (Query::Proofs { .. }, _) => {}
        }
    }

    /// Whether `request` is not for the transfers of an old block, or else within the budget for those.
    fn may_catch_up(&mut self, cx: &mut Context, peer: ValidatorId, request: BlockRequest) -> bool {
        let is_old = request.block().slot.saturating_add(OLD_SLOTS) <= cx.tip_slot;
        !is_old || self.may_catch_up_by(cx, peer, request.most_transfer_bytes())
    }

    fn may_catch_up_by(&mut self, cx: &mut Context, peer: ValidatorId, bytes: usize) -> bool {
        let cost = (bytes as f64 / self.catch_up_share) as usize;
        let allowed = cost == 0 || self.catch_up.spend(cx.now, peer, cost);
        self.asked_bytes += bytes;
        cx.effects.count(Counter::RepairsRefused, usize::from(!allowed));
        allowed
    }

    /// Whether to answer a request from `peer`, who is charged for it.
    fn may_serve(&mut self, cx: &mut Context, peer: ValidatorId) -> bool {
        let allowed = self.budget.spend(cx.now, peer, REQUEST_COST_BYTES);
        cx.effects.count(Counter::RepairsRefused, usize::from(!allowed));
        allowed
    }

    fn serve(&mut self, cx: &mut Context, peer: ValidatorId, messages: Vec<Message>) {
        let bytes = messages.iter().map(Message::size).sum();
        self.budget.charge(cx.now, peer, bytes);
        cx.effects.count(Counter::RepairBytes, bytes);
        cx.effects.send_all(Recipients::One(peer), messages);
    }

    fn serve_from(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        block: &Block,
        peer: ValidatorId,
        request: &BlockRequest,
    ) {
        let mut replies = request.answer(block);
        if let BlockRequest::Header(_) = request {
            // Otherwise a stretch that one certificate has settled would take a round trip for each block.
            let parent =
                |it: &Header| blocks.held().header(it.parent).or_else(|| self.library.ancestor(it.parent));
            let ancestors = Vec::from_iter(successors(parent(block.header()), parent).take(ANCESTORS_SENT));
            replies.extend((!ancestors.is_empty()).then_some(BlockReply::Ancestors(ancestors)));
        }
        self.serve(cx, peer, replies.into_iter().map(Message::Block).collect());
    }

    fn load(&mut self, cx: &mut Context, peer: ValidatorId, query: Query) {
        self.budget.charge(cx.now, peer, READ_COST_BYTES);
        cx.effects.push(Command::Load(query));
    }
}

#[cfg(test)]
mod tests;
