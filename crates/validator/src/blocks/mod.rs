//! From pieces and fetched segments to executed blocks, and the ledger that they are executed on.

mod early;
mod fetching;
mod held;
mod incoming;
mod live;
mod relay;
#[cfg(test)]
mod tests;
mod wanted;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_chain::{
    Batch, Block, BlockId, Body, Claim, Finality, Header, Record, SliceHeader, Slot, ValidatorId, Window,
};
use tidewater_ledger::{Ledger, Rejection};
use tidewater_rotor::{BlockReply, CodedSlice, Contents, Fetched, Relays};
use tidewater_votor::Votor;

pub(crate) use self::early::Arrival;
use self::fetching::{Fetching, Missing};
use self::held::{Held, Standing};
pub(crate) use self::incoming::OwnSlice;
use self::incoming::{Incoming, Made};
use self::live::{Finding, Live};
pub(crate) use self::relay::relay;
use self::wanted::Wanted;
use crate::consensus::{Arriving, Consensus};
use crate::context::Context;
use crate::peers::Peers;
use crate::policy::blocks::{BEHIND_SLOTS, KEPT_SLOTS};
use crate::{Counter, Job, Note, SlicePart, Time};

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
    /// This peer sent something forged.
    Forger(ValidatorId),
}

pub(crate) struct Blocks {
    ledger: Ledger,
    held: Held,
    live: Live,
    incoming: BTreeMap<Slot, Incoming>,
    /// The window that is ready.
    window: Window,
    fetching: Fetching,
    outputs: VecDeque<Output>,
}

/// Live slices.
impl Blocks {
    /// `logged` are the blocks above the ledger's tip that the log gave back.
    pub(crate) fn new(cx: &mut Context, relays: &Relays, ledger: Ledger, logged: Vec<Arc<Block>>) -> Self {
        let mut blocks = Self {
            held: Held::new(ledger.tip().slot),
            ledger,
            live: Live::new(cx, relays),
            incoming: BTreeMap::new(),
            window: Window::default(),
            fetching: Fetching::new(cx),
            outputs: VecDeque::new(),
        };
        for block in logged {
            blocks.outputs.push_back(Output::Header { block: block.id(), parent: block.header().parent });
            blocks.held.hold(block, Standing::Signed);
        }
        blocks.execute_waiting(cx);
        blocks
    }

    pub(crate) fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// To be called whenever a certificate or a final block may have moved the chain's head.
    pub(crate) fn follow_head(&mut self, cx: &mut Context, votor: &Votor) {
        // One who is closing a gap keeps the slices that come meanwhile, or it would have to fetch those blocks too.
        let window = votor.ready_window();
        self.live.move_to(cx, window, votor.finalized().slot > cx.tip_slot + KEPT_SLOTS);
        self.incoming.retain(|&slot, _| slot > cx.tip_slot && slot + KEPT_SLOTS >= window.first());
        if std::mem::replace(&mut self.window, window) != window {
            self.execute_waiting(cx);
        }
    }

    pub(crate) fn on_arrival(&mut self, cx: &mut Context, peers: &Peers, consensus: &Consensus, it: Arrival) {
        self.live.on_arrival(cx, peers, consensus, it);
        self.take_findings(cx);
    }

    fn take_findings(&mut self, cx: &Context) {
        while let Some(finding) = self.live.poll() {
            match finding {
                Finding::Rebuilding(slot) => self.incoming.entry(slot).or_default().on_rebuilding(),
                Finding::Equivocation(slot) if slot > cx.tip_slot && cx.tuning.skip_on_equivocation => {
                    self.incoming.entry(slot).or_default().void();
                }
                Finding::Equivocation(_) => {}
                Finding::Forger(peer) => self.outputs.push_back(Output::Forger(peer)),
            }
        }
    }

    /// Some of the pieces that came before their slot began, to be handed in again now that it has.
    pub(crate) fn take_early(&mut self, cx: &Context, peers: &Peers, consensus: &Consensus) -> Vec<Arrival> {
        self.live.take_early(cx, peers, consensus)
    }

    /// Relays the pieces that have waited long enough for the rest of their run.
    pub(crate) fn flush_run(&mut self, cx: &mut Context, peers: &Peers, consensus: &Consensus) {
        self.live.flush_run(cx, peers, consensus);
    }

    /// Keeps a slice of ours, to serve repairs from.
    pub(crate) fn keep_slice(&mut self, now: Time, coded: CodedSlice) {
        self.live.keep(now, coded);
    }

    pub(crate) fn on_rebuilt(
        &mut self,
        cx: &mut Context,
        header: &SliceHeader,
        coded: Option<CodedSlice>,
        contents: Option<Contents>,
    ) {
        if let Some(coded) = coded {
            self.live.keep(cx.now, coded);
        }
        let Some(incoming) = self.incoming.get_mut(&header.slot) else { return };
        incoming.on_rebuilt(header, contents);
        self.advance(cx, header.slot);
    }

    /// Takes a part of a slice back from its check. There is no `batch` if a signature was bad.
    pub(crate) fn on_checked(&mut self, cx: &mut Context, part: SlicePart, batch: Option<Arc<Batch>>) {
        let Some(incoming) = self.incoming.get_mut(&part.slot) else { return };
        self.outputs.extend(batch.clone().map(|batch| Output::SliceSeen(part.slot, batch)));
        incoming.on_checked(part, batch);
        self.advance(cx, part.slot);
    }

    fn advance(&mut self, cx: &mut Context, slot: Slot) {
        if self.advance_incoming(cx, slot).is_some() {
            self.execute_waiting(cx);
        }
    }

    /// Asks for the pieces of slices that should have been whole by now. To be called on every tick.
    pub(crate) fn repair_pieces(&mut self, cx: &mut Context, peers: &Peers, consensus: &Consensus) {
        let window = consensus.votor().ready_window();
        let last = consensus.next_live_window(cx, peers, window).last();
        // A slice of which too little came has no entry in `incoming` yet.
        let lacking = ((cx.tip_slot + 1).max(window.first() - 1)..=last)
            .filter(|&slot| !consensus.is_doubtful(slot) && self.held.in_slot(slot).next().is_none())
            .filter_map(|slot| {
                Some((slot, self.incoming.get(&slot).map_or(Some(0), Incoming::repair_from)?))
            });
        self.live.repair(cx, peers, lacking);
    }
}

/// Executing.
impl Blocks {
    /// Takes a slice that we have cut, and returns the block if it is the last.
    pub(crate) fn on_own_slice(&mut self, cx: &mut Context, slice: OwnSlice) -> Option<Arc<Block>> {
        let slot = slice.slot;
        self.incoming.entry(slot).or_default().on_own(slice);
        self.advance_incoming(cx, slot)
    }

    /// Returns the block, if one came of it.
    fn advance_incoming(&mut self, cx: &mut Context, slot: Slot) -> Option<Arc<Block>> {
        let Self { incoming, ledger, held, window, .. } = self;
        let incoming = incoming.get_mut(&slot)?;
        // Workers take jobs as they come, so a leader that has started early could bury the end of the block before its own.
        if slot <= window.last() || held.in_slot(window.last()).next().is_some() {
            incoming.check(cx, slot, ledger);
        }
        let tip = *ledger.tip();
        let header = |block: BlockId| if block.slot == tip.slot { Some(tip) } else { held.header(block) };
        let Made { block, draft, parts } = incoming.advance(cx, slot, ledger, header)?;
        cx.effects.write(Record::Block { header: *block.header(), parts });
        self.ledger.insert(draft, &block);
        self.on_executed(cx, &block);
        self.held.hold(block.clone(), Standing::Executed);
        Some(block)
    }

    fn on_executed(&mut self, cx: &mut Context, block: &Block) {
        cx.effects.note(Note::Executed(block.id()));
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
        let valid = draft.height() == header.height
            && header.parent.slot < header.slot
            && self.ledger.apply_all(&mut draft, body.ids(), body.transfers(), []).is_ok();
        self.held.set_standing(block.id(), if valid { Standing::Executed } else { Standing::Invalid });
        if valid {
            self.ledger.insert(draft, block);
            self.outputs.push_back(Output::BlockSeen(block.clone()));
            self.on_executed(cx, block);
        }
    }

    /// Takes what a certificate says. To be called for every one that the pool holds.
    pub(crate) fn on_certified(&mut self, claim: Claim) {
        if let Claim::FastFinal(block) | Claim::Notar(block) | Claim::NotarFallback(block) = claim {
            self.held.certify(block);
        }
    }

    /// Takes verified certificates.
    pub(crate) fn prove(&mut self, block: BlockId, finality: Finality) {
        self.held.prove(block, finality);
    }

    /// Makes `block` the ledger's tip, and forgets all up to it.
    pub(crate) fn finalize(&mut self, block: &Block) -> Result<(), Rejection> {
        self.ledger.finalize(block)?;
        self.held.advance(block.id());
        Ok(())
    }

    /// Keeps `block` in place of the copy that we hold, for one is enough.
    pub(crate) fn share(&mut self, block: &Arc<Block>) {
        self.held.swap(block);
    }
}

/// Fetching.
impl Blocks {
    /// Asks for the blocks that are final, certified, or well supported by votes.
    ///
    /// A block is wanted before its certificate forms, for that needs the farthest voters and would waste 100 ms. A
    /// validator that is far behind wants the final chain alone. `sealed` gives the headers that seals have brought.
    pub(crate) fn fetch(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        consensus: &Consensus,
        sealed: impl Fn(BlockId) -> Option<Header>,
    ) {
        let votor = consensus.votor();
        if !self.held.has_certificates(votor.finalized())
            && let Some(finality) = votor.finality()
        {
            // It was dropped while there were too many proofs to keep.
            self.held.prove(votor.finalized(), finality);
        }
        self.held.forget_certified_up_to(votor.finalized().slot.saturating_sub(BEHIND_SLOTS));
        let mut named = votor.supported_blocks().collect();
        self.held.add_awaited_ancestors(&mut named);
        named.extend(consensus.long_awaited(cx));
        self.held.support_only(&named);
        let mut next = self.held.next_to_fetch(cx.now, self.ledger.tip(), self.is_behind(votor));
        for (block, wanted) in next.iter_mut().filter(|(_, wanted)| wanted.header.is_none()) {
            wanted.header = sealed(*block).inspect(|&header| self.on_header(*block, header));
        }
        let missing: Vec<_> =
            next.into_iter().map(|(block, wanted)| self.missing(cx, block, wanted)).collect();
        self.fetching.ask(cx, peers, consensus, &missing);
    }

    fn on_header(&mut self, block: BlockId, header: Header) {
        self.outputs.push_back(Output::Header { block, parent: header.parent });
        self.held.on_header(block, header);
    }

    fn missing(&self, cx: &Context, block: BlockId, wanted: Wanted) -> Missing {
        // Slices on another parent are another block's, and would wait for that parent in vain.
        let is_other = |parent| wanted.header.is_some_and(|header| header.parent != parent);
        let latest_piece_at = self.live.assembler().latest_piece_at(block.slot);
        let incoming = self.incoming.get(&block.slot);
        Missing {
            block,
            since: wanted.since.unwrap_or(cx.now),
            header: wanted.header,
            is_final: self.held.is_proven(block),
            is_streaming: latest_piece_at.is_some_and(|at| cx.now < at + cx.timing.retry),
            has_arrived: incoming
                .is_some_and(|it| it.has_arrived(cx, block.slot) && !it.parent().is_some_and(is_other)),
        }
    }

    pub(crate) fn on_damaged(&mut self, block: BlockId) {
        self.fetching.on_damaged(block);
    }

    /// Says whether there is now more to [fetch](Self::fetch).
    pub(crate) fn on_reply(&mut self, cx: &mut Context, from: ValidatorId, reply: BlockReply) -> bool {
        match self.fetching.on_reply(cx.now, from, reply) {
            None => {}
            Some(Fetched::Lie) => self.outputs.push_back(Output::Forger(from)),
            Some(Fetched::Block(block, batches)) => self.on_fetched(cx, block, batches),
            Some(Fetched::Header(header)) => return self.on_fetched_header(cx, header),
            Some(Fetched::Ancestors(headers)) => {
                return headers.into_iter().filter(|&header| self.on_fetched_header(cx, header)).count() > 0;
            }
        }
        false
    }

    /// Says whether it is that of a wanted block, and new. An empty block is all header.
    fn on_fetched_header(&mut self, cx: &mut Context, header: Header) -> bool {
        let block = header.id(&cx.chain.id());
        if !self.held.is_wanted(block) || self.held.header(block).is_some() {
            return false;
        }
        if let Some(empty) = Block::join(&cx.chain.id(), header, Body::default()) {
            self.on_fetched(cx, Arc::new(empty), Vec::new());
        } else {
            self.on_header(block, header);
        }
        true
    }

    fn on_fetched(&mut self, cx: &mut Context, block: Arc<Block>, batches: Vec<Arc<Batch>>) {
        let (id, header) = (block.id(), *block.header());
        if !self.fetching.on_mended(id) && (id.slot <= cx.tip_slot || self.held.get(id).is_some()) {
            return;
        }
        // It was asked for before its header was known.
        if !self.held.is_proven(id) && !self.held.has_room_for(&header) {
            return self.on_header(id, header);
        }
        cx.effects.count(Counter::BlocksFetched, 1);
        cx.effects.note(Note::Fetched(id));
        let parts = batches.iter().filter_map(|batch| cx.effects.write_part(id.slot, batch)).collect();
        cx.effects.write(Record::Block { header, parts });
        if id.slot <= cx.tip_slot {
            return;
        }
        if self.held.is_proven(id) {
            return self.held.hold(block, Standing::Final);
        }
        self.outputs.push_back(Output::Header { block: id, parent: header.parent });
        self.held.hold(block, Standing::Checking(batches.len() + 1));
        batches.into_iter().for_each(|batch| cx.effects.run(Job::Signatures(id, batch)));
        self.on_signatures(cx, id, true);
    }

    pub(crate) fn on_signatures(&mut self, cx: &mut Context, block: BlockId, good: bool) {
        let Some((_, Standing::Checking(left))) = self.held.get(block) else { return };
        let standing = match (good, left) {
            (false, _) => Standing::Invalid,
            (true, 1) => Standing::Signed,
            (true, _) => Standing::Checking(left - 1),
        };
        self.held.set_standing(block, standing);
        if standing == Standing::Signed {
            self.execute_waiting(cx);
        }
    }
}

/// Questions.
impl Blocks {
    pub(crate) fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(crate) fn held(&self) -> &Held {
        &self.held
    }

    pub(crate) fn live(&self) -> &Live {
        &self.live
    }

    pub(crate) fn footprint(&self) -> usize {
        self.live.assembler().footprint()
            + self.incoming.len()
            + self.fetching.footprint()
            + self.held.footprint()
    }

    /// Whether the ledger is so far behind finality that we stop serving, and only catch up.
    pub(crate) fn is_behind(&self, votor: &Votor) -> bool {
        votor.finalized().slot > self.ledger.tip().slot + BEHIND_SLOTS
    }

    /// What the block of `slot` builds on, by the block or by its slices so far.
    pub(crate) fn parent_in(&self, slot: Slot) -> Option<BlockId> {
        let held = self.held.in_slot(slot).next().map(|block| block.header().parent);
        held.or_else(|| self.incoming.get(&slot)?.parent())
    }

    pub(crate) fn arriving(&self, slot: Slot) -> Arriving {
        Arriving {
            is_hopeless: self.incoming.get(&slot).is_some_and(Incoming::is_void),
            latest_slice: self.live.assembler().latest_slice(slot),
        }
    }
}
