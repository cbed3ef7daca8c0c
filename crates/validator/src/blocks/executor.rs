//! Checks and executes the blocks above the last final one, and keeps the ledger that they are executed on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_chain::{
    Batch, Block, BlockId, BlockKind, Claim, EpochChange, EpochRecord, Finality, Header, HistoryPeaks,
    PartId, Record, SliceHeader, Slot, Window,
};
use tidewater_ledger::{Ledger, OpeningError, Rejection, Restored};
use tidewater_rotor::Contents;
use tidewater_votor::Votor;

use super::Output;
use super::held::{Held, Validation};
use super::history::History;
use super::incoming::{Incoming, Made, OwnSlice};
use crate::context::Context;
use crate::job::Unchecked;
use crate::policy::blocks::{BEHIND_SLOTS, KEPT_SLOTS};
use crate::{Counter, Note, Source};

pub(crate) struct Executor {
    ledger: Ledger,
    /// It follows the ledger's tip.
    pub(crate) history: History,
    /// The resolver says in it which blocks it wants.
    pub(super) held: Held,
    incoming: BTreeMap<Slot, Incoming>,
    /// The records of the fetched blocks that are being checked. A restart takes the blocks in the log for checked.
    unlogged: BTreeMap<BlockId, Record>,
    outputs: VecDeque<Output>,
}

impl Executor {
    /// `logged` are the blocks above the ledger's tip that the log gave back. Their signatures are good.
    pub(super) fn new(cx: &mut Context, ledger: Ledger, logged: Vec<Arc<Block>>) -> Self {
        let (incoming, unlogged, outputs) = Default::default();
        let (held, history) = (Held::new(ledger.tip().slot), History::at(ledger.tip().height));
        let mut executor = Self { held, history, ledger, incoming, unlogged, outputs };
        for block in logged {
            executor.outputs.push_back(Output::Header { block: block.id(), parent: block.header().parent });
            executor.held.hold(block, Validation::Signed);
        }
        executor.execute_waiting(cx);
        executor
    }

    pub(super) fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub(super) fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(super) fn incoming(&self, slot: Slot) -> Option<&Incoming> {
        self.incoming.get(&slot)
    }

    pub(super) fn footprint(&self) -> usize {
        self.incoming.len() + self.held.footprint()
    }

    /// Whether we are so far behind finality that we stop serving, and only catch up.
    pub(super) fn is_behind(&self, cx: &Context, votor: &Votor) -> bool {
        self.trails_by_over(cx, cx.rules().span(BEHIND_SLOTS), votor)
    }

    /// Whether finality is over so many `slots` beyond all that we have executed of the chain. The tip would be no measure:
    /// when a long stretch becomes final at once, everybody's is far behind for a moment, and nobody lacks anything.
    pub(super) fn trails_by_over(&self, cx: &Context, slots: Slot, votor: &Votor) -> bool {
        let from = cx.chain.timeline().back(votor.finalized().slot, slots);
        cx.tip_slot < from && !self.held.has_executed_certified_from(from)
    }

    /// `window` is the one that is ready.
    pub(super) fn move_to(&mut self, cx: &Context, window: Window) {
        let kept_from = cx.chain.timeline().back(window.first(), cx.rules().span(KEPT_SLOTS));
        self.incoming.retain(|&slot, _| slot > cx.tip_slot && slot >= kept_from);
    }
}

/// Blocks that come in slices.
impl Executor {
    pub(super) fn on_rebuilding(&mut self, slot: Slot) {
        self.incoming.entry(slot).or_default().on_rebuilding();
    }

    pub(super) fn on_equivocation(&mut self, slot: Slot) {
        self.incoming.entry(slot).or_default().void();
    }

    /// There are no `contents` if the slice is miscoded or malformed.
    pub(crate) fn on_rebuilt(&mut self, cx: &mut Context, header: &SliceHeader, contents: Option<Contents>) {
        let Some(incoming) = self.incoming.get_mut(&header.slot) else { return };
        incoming.on_rebuilt(cx, header, contents);
        self.advance(cx, header.slot);
    }

    pub(crate) fn on_hashed(&mut self, cx: &mut Context, slot: Slot, index: u8, batch: Arc<Batch>) {
        let Some(incoming) = self.incoming.get_mut(&slot) else { return };
        self.outputs.push_back(Output::SliceSeen(slot, batch.clone()));
        if self.held.has_notarized(slot) {
            incoming.on_notarized(cx, slot);
        }
        incoming.on_hashed(cx, slot, index, batch);
        self.advance(cx, slot);
    }

    fn advance(&mut self, cx: &mut Context, slot: Slot) {
        if self.advance_incoming(cx, slot).is_some() {
            self.execute_waiting(cx);
        }
    }

    /// Takes a slice that we have cut, and returns the block if it is the last.
    pub(crate) fn on_own_slice(&mut self, cx: &mut Context, slice: OwnSlice) -> Option<Arc<Block>> {
        let slot = slice.slot;
        self.incoming.entry(slot).or_default().on_own(cx, slice);
        self.advance_incoming(cx, slot)
    }

    /// Returns the block, if one came of it.
    fn advance_incoming(&mut self, cx: &mut Context, slot: Slot) -> Option<Arc<Block>> {
        let incoming = self.incoming.get_mut(&slot)?;
        let made = incoming.advance(cx, slot, &self.ledger, &self.held);
        if let Some(header) = incoming.announcement() {
            self.held.announcements.require(&cx.chain, header);
        }
        let Made { block, draft, parts } = made?;
        cx.effects.write(Record::Block { header: *block.header(), parts });
        self.ledger.insert(draft, &block);
        self.on_executed(cx, &block);
        self.held.hold(block.clone(), Validation::Executed);
        Some(block)
    }
}

/// Blocks that come whole.
impl Executor {
    /// The header of a block that is wanted.
    pub(super) fn on_header(&mut self, block: BlockId, header: Header) {
        self.outputs.push_back(Output::Header { block, parent: header.parent });
        self.held.on_header(block, header);
    }

    /// Takes a block that has been fetched, and whose transfers have been written as these `parts`. One that is proven final
    /// needs no more checks.
    pub(super) fn on_fetched(&mut self, cx: &mut Context, block: Arc<Block>, parts: Vec<PartId>) {
        let (id, parent) = (block.id(), block.header().parent);
        let record = Record::Block { header: *block.header(), parts };
        if self.held.is_proven(id) {
            cx.effects.write(record);
            return self.held.hold(block, Validation::Final);
        }
        self.unlogged.insert(id, record);
        self.outputs.push_back(Output::Header { block: id, parent });
        let (all, may_be_halves) = (Unchecked::Block(block.clone()), cx.chain.rules(id.slot).allows_halves());
        let checks = match self.held.is_notarized(id) {
            true => 0,
            false => cx.effects.check_signatures(Source::Fetched(id), all, may_be_halves),
        };
        self.held.hold(block, Validation::Checking(checks));
        self.await_checks(cx, id, checks);
    }

    /// The fetched `block` waits for so many more checks.
    fn await_checks(&mut self, cx: &mut Context, block: BlockId, checks: usize) {
        self.held
            .set_standing(block, if checks == 0 { Validation::Signed } else { Validation::Checking(checks) });
        if checks == 0 {
            self.unlogged.remove(&block).into_iter().for_each(|record| cx.effects.write(record));
            self.execute_waiting(cx);
        }
    }

    fn on_executed(&mut self, cx: &mut Context, block: &Block) {
        cx.effects.note(Note::Executed(block.id()));
        self.held.announcements.on_executed(&cx.chain, block.id(), block.header());
        if self.has_unchecked_root(cx, block.header()) {
            self.held.announcements.unchecked_roots.insert(block.id());
        }
        self.outputs.push_back(Output::Executed { block: block.id(), parent: block.header().parent });
    }

    /// Executes all that was waiting for its parent, in the order of slots, so that parents come first.
    pub(crate) fn execute_waiting(&mut self, cx: &mut Context) {
        self.execute_held(cx);
        for slot in Vec::from_iter(self.incoming.keys().copied()) {
            self.advance_incoming(cx, slot);
            self.execute_held(cx);
        }
    }

    fn execute_held(&mut self, cx: &mut Context) {
        while let Some(block) = self.held.take_executable() {
            self.execute_whole(cx, &block);
        }
    }

    fn execute_whole(&mut self, cx: &mut Context, block: &Arc<Block>) {
        let (header, body) = (block.header(), block.body());
        let Some(mut draft) = self.ledger.begin(header.parent) else { return };
        let parent = self.held.executed_header(self.ledger.tip(), header.parent);
        let Some(is_allowed) =
            parent.map_or(Some(false), |it| self.held.announcements.allows(&cx.chain, &it, header))
        else {
            self.held.announcements.require(&cx.chain, header);
            return;
        };
        let follows = |parent| {
            draft.height() == header.height
                && header.time == cx.chain.time_after(&parent, header.slot, header.time.leader_ms)
        };
        let valid = is_allowed
            && header.parent.slot < header.slot
            && body.ids().len() <= cx.chain.block_limit(header.slot)
            && (header.kind() == BlockKind::Suffix || parent.is_some_and(follows))
            && self.ledger.apply_all(&mut draft, body.ids(), body.transfers(), []).is_ok();
        self.held.set_standing(block.id(), if valid { Validation::Executed } else { Validation::Invalid });
        if valid {
            self.ledger.insert(draft, block);
            self.outputs.push_back(Output::BlockSeen(block.clone()));
            self.on_executed(cx, block);
        }
    }
}

/// Around a boundary.
impl Executor {
    /// The peaks of history up to the executed block `last`, which need not be final.
    pub(crate) fn history_to(&self, mut last: BlockId) -> Option<HistoryPeaks> {
        let (tip, mut above) = (self.ledger.tip(), Vec::new());
        while last.slot > tip.slot {
            above.push(last.hash);
            last = self.held.header(last)?.parent;
        }
        let mut peaks = self.history.peaks_at(tip.height).filter(|_| last.slot == tip.slot)?;
        above.iter().rev().for_each(|hash| peaks.push(hash));
        Some(peaks)
    }

    /// Whether `header` announces a root of history that we cannot confirm to be that of its ancestors.
    fn has_unchecked_root(&self, cx: &Context, header: &Header) -> bool {
        let BlockKind::Reconfiguration(hash) = header.kind() else { return false };
        let root = self.held.announcements.change(&cx.chain, hash).and_then(|it| it.history);
        root.is_some() && root != self.history_to(header.parent).map(|it| it.root())
    }

    /// Takes a change whose approvals are good. It is logged before any vote for a block that announces it.
    pub(crate) fn on_change(&mut self, cx: &mut Context, change: Arc<EpochChange>) {
        if self.held.announcements.add(change.hash(&cx.chain.id()), change.clone()) {
            cx.effects.write(Record::Epoch(EpochRecord::Change(change)));
        }
        self.on_changes(cx);
    }

    /// Takes back one that is in the log.
    pub(crate) fn restore_change(&mut self, cx: &mut Context, change: Arc<EpochChange>) {
        self.held.announcements.add(change.hash(&cx.chain.id()), change);
        self.on_changes(cx);
    }

    /// Goes on with the blocks whose change is here by now.
    pub(crate) fn on_changes(&mut self, cx: &mut Context) {
        for block in self.held.announcements.take_ready(&cx.chain) {
            if let Some((_, Validation::Signed)) = self.held.get(block) {
                self.held.set_standing(block, Validation::Signed);
            }
        }
        self.execute_waiting(cx);
    }

    /// Says whether the change that a final block names is here, and has it fetched if not.
    pub(crate) fn require_change(&mut self, cx: &Context, header: &Header) -> bool {
        self.held.announcements.require(&cx.chain, header)
    }

    /// To be called on every tick, and whenever the ledger has a new tip.
    pub(crate) fn forget_changes(&mut self, cx: &Context) {
        let mut announcements = std::mem::take(&mut self.held.announcements);
        let is_wanted = |block: BlockId| {
            self.held.get(block).is_some() || self.incoming(block.slot).is_some_and(Incoming::is_open)
        };
        announcements.forget(&cx.chain, self.ledger.tip(), is_wanted);
        self.held.announcements = announcements;
    }

    /// `boundary` has ended its epoch. Until certificates prove it here, it counts as notarized and not as final.
    pub(crate) fn on_ended(&mut self, cx: &mut Context, boundary: BlockId) {
        self.held.on_ended(boundary);
        self.on_notarized(cx, boundary);
    }

    pub(super) fn repeat_executed(&mut self, from: Slot) {
        for block in Vec::from_iter(self.ledger.blocks().take_while(|it| it.slot >= from)).into_iter().rev() {
            let parent = self.held.header(block).filter(|_| self.held.is_executed(block)).map(|it| it.parent);
            self.outputs.extend(parent.map(|parent| Output::Executed { block, parent }));
        }
    }
}

/// What becomes of them.
impl Executor {
    /// Takes the outcome of one check of signatures.
    pub(crate) fn on_signatures(&mut self, cx: &mut Context, source: Source, are_good: bool) {
        match source {
            Source::Slices(slot) => {
                self.incoming.entry(slot).and_modify(|incoming| incoming.on_signatures(are_good));
                self.advance(cx, slot);
            }
            Source::Fetched(block) => match self.held.get(block) {
                Some((_, Validation::Checking(left))) if are_good => self.await_checks(cx, block, left - 1),
                Some((_, Validation::Checking(_))) => self.held.set_standing(block, Validation::Invalid),
                _ => {}
            },
        }
    }

    /// Takes what a certificate says. To be called for every one that the pool holds.
    pub(crate) fn on_certified(&mut self, cx: &mut Context, claim: Claim) {
        match claim {
            _ if cx.is_retired(claim.slot()) => {}
            Claim::FastFinal(block) | Claim::Notar(block) => self.on_notarized(cx, block),
            Claim::NotarFallback(block) => self.held.certify(block),
            Claim::Skip(_) | Claim::Final(_) => {}
        }
    }

    /// Others have checked its signatures, so it no longer waits for us to.
    fn on_notarized(&mut self, cx: &mut Context, block: BlockId) {
        self.held.notarize(block);
        if let Some((_, Validation::Checking(_))) = self.held.get(block) {
            cx.effects.spare_checks(Source::Fetched(block));
            self.await_checks(cx, block, 0);
        }
        self.incoming.entry(block.slot).and_modify(|incoming| incoming.on_notarized(cx, block.slot));
        self.advance(cx, block.slot);
    }

    /// Gives up the slices of slots that are skipped or have a block, and all needless checks. Those go before the checks of later
    /// slots, and a leader can leave a window's worth behind. A block that is wanted after all is fetched.
    pub(super) fn drop_needless(&mut self, cx: &mut Context, votor: &Votor) {
        let held = &self.held;
        for (&slot, incoming) in self.incoming.iter_mut().filter(|(slot, _)| !held.wants_any_in(**slot)) {
            if votor.is_skip_certified(slot) || held.in_slot(slot).next().is_some() {
                incoming.close();
            }
        }
        let is_needless = |source: &Source| match *source {
            Source::Slices(slot) => !self.incoming.get(&slot).is_some_and(Incoming::is_open),
            Source::Fetched(block) => !matches!(held.get(block), Some((_, Validation::Checking(_)))),
        };
        for source in cx.effects.backlog().sources().into_iter().filter(is_needless) {
            cx.effects.count(Counter::ChecksAbandoned, 1);
            cx.effects.cancel_checks(source);
        }
    }

    /// See [`Held::forget_untied`].
    pub(crate) fn forget_untied(&mut self, cx: &Context) -> Vec<(BlockId, Finality)> {
        self.held.forget_untied(|slot| cx.is_retired(slot))
    }

    /// Takes certificates that have passed the door.
    pub(crate) fn prove(&mut self, block: BlockId, finality: Finality) {
        self.held.prove(block, finality);
    }

    /// Makes `block` the ledger's tip, and forgets all up to it.
    pub(crate) fn finalize(&mut self, block: &Block) -> Result<(), Rejection> {
        self.ledger.finalize(block)?;
        self.history.on_final(block.id().hash);
        self.forget_up_to(block.id());
        Ok(())
    }

    fn forget_up_to(&mut self, tip: BlockId) {
        self.held.advance(tip);
        self.unlogged.retain(|it, _| it.slot > tip.slot);
    }

    /// Takes a ledger whose tip is final and above ours, and forgets all up to that.
    pub(crate) fn leap(&mut self, cx: &Context, restored: Restored) -> Result<(), OpeningError> {
        self.ledger.leap(restored)?;
        self.forget_up_to(self.ledger.tip().id(&cx.chain.id()));
        self.history = History::at(self.ledger.tip().height);
        Ok(())
    }

    /// Keeps `block` in place of the copy that we hold, for one is enough.
    pub(crate) fn share(&mut self, block: &Arc<Block>) {
        self.held.swap(block);
    }
}
