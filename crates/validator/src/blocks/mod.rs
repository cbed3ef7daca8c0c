//! From pieces and fetched segments to executed blocks, in three parts.
//!
//! The [`Receiver`] relays pieces, and has slices rebuilt from them. The [`Executor`] makes blocks of the slices, and keeps
//! the ledger. The [`Resolver`] fetches the blocks that votes have named and no slices have brought, and hands them to it.

mod announcements;
mod early;
mod executor;
mod held;
mod history;
mod incoming;
mod receiver;
mod relay;
mod resolver;
#[cfg(test)]
mod tests;
mod wanted;

use std::sync::Arc;

use tidewater_chain::{Batch, Block, BlockId, Committee, Header, Slot, ValidatorId};
use tidewater_ledger::Ledger;
use tidewater_rotor::{BlockReply, Piece, Relays, Via};
use tidewater_votor::Votor;

pub(crate) use self::announcements::Successor;
pub(crate) use self::early::Arrival;
use self::executor::Executor;
use self::held::Held;
pub(crate) use self::history::HISTORY_REACH;
use self::incoming::Incoming;
pub(crate) use self::incoming::OwnSlice;
use self::receiver::{Finding, Receiver};
pub(crate) use self::relay::relay;
use self::resolver::Resolver;
use crate::Forged;
use crate::consensus::{Arriving, Consensus};
use crate::context::Context;
use crate::peers::Peers;
use crate::policy::blocks::{BEHIND_SLOTS, KEPT_SLOTS, RECENT_SLOTS};

/// What the other components need to know.
#[derive(Debug)]
pub(crate) enum Output {
    /// A live slice of this slot holds these transfers.
    SliceSeen(Slot, Arc<Batch>),
    /// A block that did not come in live slices holds its transfers.
    BlockSeen(Arc<Block>),
    /// The block's parent is known.
    Header { block: BlockId, parent: BlockId },
    /// The block is valid, and in the log with its ancestors.
    Executed { block: BlockId, parent: BlockId },
    /// The leader has signed slices of two blocks for this slot.
    Equivocation(Slot),
    /// This peer sent something forged.
    Forger(ValidatorId),
}

pub(crate) struct Blocks {
    pub(crate) receiver: Receiver,
    pub(crate) executor: Executor,
    pub(crate) resolver: Resolver,
    /// The last epoch's receiver, until its boundary block in this slot is here. Its certificates can overtake its pieces.
    previous: Option<(Slot, Receiver)>,
}

/// What concerns more than one part.
impl Blocks {
    /// `logged` are the blocks above the ledger's tip that the log gave back.
    pub(crate) fn new(
        cx: &mut Context,
        committee: &Committee,
        relays: &Relays,
        ledger: Ledger,
        logged: Vec<Arc<Block>>,
    ) -> Self {
        Self {
            receiver: Receiver::new(cx, committee, relays, cx.block_limit()),
            executor: Executor::new(cx, ledger, logged),
            resolver: Resolver::new(cx),
            previous: None,
        }
    }

    /// Turns to the pieces of the epoch that begins with `first_slot`, and says again which of its blocks are executed.
    pub(crate) fn begin_epoch(
        &mut self,
        cx: &mut Context,
        committee: &Committee,
        (boundary, first_slot): (Slot, Slot),
    ) {
        let receiver = Receiver::new(cx, committee, &cx.relays(committee), cx.chain.block_limit(first_slot));
        self.previous = Some((boundary, std::mem::replace(&mut self.receiver, receiver)));
        self.executor.repeat_executed(first_slot);
    }

    /// Whether we may be the first to vote for an executed block. If not it is valid all the same, and we follow others.
    pub(crate) fn is_admissible(&self, block: BlockId) -> bool {
        self.ledger().is_admissible(block) && !self.held().announcements.has_unchecked_root(block)
    }

    /// Whether `piece` is of the boundary block that is still awaited.
    pub(crate) fn is_late(&self, piece: &Piece) -> bool {
        self.previous.as_ref().is_some_and(|&(slot, _)| piece.may_be_of(slot))
    }

    pub(crate) fn on_late_piece(&mut self, cx: &mut Context, from: ValidatorId, piece: &Piece) {
        if let Some((slot, receiver)) = &mut self.previous {
            receiver.take(cx, from, &piece.clone().near(*slot), Via::Relay);
        }
    }

    pub(crate) fn poll(&mut self) -> Option<Output> {
        while let Some(finding) = self.receiver.poll().or_else(|| self.previous.as_mut()?.1.poll()) {
            match finding {
                Finding::Rebuilding(slot) => self.executor.on_rebuilding(slot),
                Finding::Equivocation(slot) => {
                    self.executor.on_equivocation(slot);
                    return Some(Output::Equivocation(slot));
                }
                Finding::Forger(peer) => return Some(Output::Forger(peer)),
            }
        }
        self.executor.poll()
    }

    /// To be called whenever a certificate or a final block may have moved the chain's head.
    pub(crate) fn follow_head(&mut self, cx: &Context, votor: &Votor) {
        // One who is closing a gap keeps the slices that come meanwhile, or it would have to fetch those blocks too.
        self.receiver.move_to(
            cx,
            votor.ready_window(),
            self.executor.trails_by_over(cx, cx.rules().span(KEPT_SLOTS), votor),
        );
        self.executor.move_to(cx, votor.ready_window());
        self.previous.take_if(|(slot, _)| *slot <= cx.tip_slot);
    }

    /// See [`Resolver::fetch`], and then [`Executor::drop_needless`], which goes by what that has found to be wanted.
    pub(crate) fn fetch(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        consensus: &Consensus,
        sealed: impl Fn(BlockId) -> Option<Header>,
    ) {
        let receiver = self.previous.as_ref().filter(|it| self.executor.held.in_slot(it.0).next().is_none());
        let receiver = receiver.map_or(&self.receiver, |it| &it.1);
        self.resolver.fetch(cx, (peers, consensus), (receiver, &mut self.executor), sealed);
        self.executor.drop_needless(cx, consensus.votor());
    }

    /// The final blocks whose turn it is to be fetched, each with its header if we have that.
    pub(crate) fn next_final_to_fetch(
        &mut self,
        cx: &Context,
    ) -> impl Iterator<Item = (BlockId, Option<Header>)> + use<> {
        let tip = *self.ledger().tip();
        let next = self.executor.held.next_to_fetch(cx.now, cx.chain.timeline(), &tip, true);
        next.into_iter().map(|(block, it)| (block, it.header))
    }

    /// See [`Resolver::on_reply`].
    pub(crate) fn on_reply(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        reply: BlockReply,
    ) -> Result<bool, Forged> {
        self.resolver.on_reply(cx, &mut self.executor, from, reply)
    }

    /// Asks for the pieces of slices that should have been whole by now. To be called on every tick.
    pub(crate) fn repair_pieces(&mut self, cx: &mut Context, peers: &Peers, consensus: &Consensus) {
        let window = consensus.votor().ready_window();
        let last = consensus.next_live_window(cx, peers, window).last();
        // A slice of which too little came has no entry in `incoming` yet.
        let lacking = ((cx.tip_slot + 1).max(window.first() - 1)..=last)
            .filter(|&slot| !consensus.is_doubtful(slot) && self.executor.held.in_slot(slot).next().is_none())
            .filter_map(|slot| {
                Some((slot, self.executor.incoming(slot).map_or(Some(0), Incoming::repair_from)?))
            });
        self.receiver.repair(cx, peers, lacking);
    }
}

/// Questions.
impl Blocks {
    pub(crate) fn ledger(&self) -> &Ledger {
        self.executor.ledger()
    }

    pub(crate) fn held(&self) -> &Held {
        &self.executor.held
    }

    pub(crate) fn footprint(&self) -> usize {
        self.receiver.assembler().footprint() + self.executor.footprint() + self.resolver.footprint()
    }

    /// See [`Executor::is_behind`]. What is executed in an epoch is of no use to clients until the log has the end of the one before.
    pub(crate) fn is_behind(&self, cx: &Context, votor: &Votor) -> bool {
        let is_held_up = !cx.effects.is_end_synced()
            && votor.finalized().slot >= votor.first_slot() + cx.rules().span(BEHIND_SLOTS);
        is_held_up || self.executor.is_behind(cx, votor)
    }

    /// Whether we have executed none of the latest final blocks.
    pub(crate) fn lacks_recent(&self, cx: &Context, votor: &Votor) -> bool {
        self.executor.trails_by_over(cx, RECENT_SLOTS, votor)
    }

    /// What the block of `slot` builds on, by the block or by its slices so far.
    pub(crate) fn parent_in(&self, slot: Slot) -> Option<BlockId> {
        let held = self.held().in_slot(slot).next().map(|block| block.header().parent);
        held.or_else(|| self.executor.incoming(slot)?.parent())
    }

    pub(crate) fn arriving(&self, slot: Slot) -> Arriving {
        Arriving {
            is_sealed: false,
            is_hopeless: self.executor.incoming(slot).is_some_and(Incoming::is_void),
            latest_slice: self.receiver.assembler().latest_slice(slot),
            are_words_overdue: false,
        }
    }
}
