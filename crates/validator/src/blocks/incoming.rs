//! Executes a live block slice by slice as it arrives, so that little is left to do when its last slice does.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_chain::{
    Batch, Block, BlockId, Body, Hash, Header, MAX_BLOCK_TRANSFERS, PartId, Payment, SliceHeader, Slot,
    TransferId, Window, takes_transfers,
};
use tidewater_ledger::{Draft, Ledger, Rejection};
use tidewater_rotor::Contents;

use crate::effects::Effects;

/// A block in the making, on a parent whose state is known. The leader makes one as well as those who check it.
#[derive(Debug)]
pub(crate) struct Making {
    parent: Header,
    draft: Draft,
    body: Body,
    parts: Vec<PartId>,
    slices: u16,
}

/// A block that has been executed, and whose transfers have been written.
#[derive(Debug)]
pub(crate) struct Made {
    pub(crate) block: Arc<Block>,
    pub(crate) draft: Draft,
    pub(crate) parts: Vec<PartId>,
}

impl Making {
    pub(crate) fn new(parent: Header, draft: Draft) -> Self {
        Self { parent, draft, body: Body::default(), parts: Vec::new(), slices: 0 }
    }

    pub(crate) fn parent(&self) -> BlockId {
        self.draft.parent()
    }

    /// Executes one transfer, for a slice that is yet to be added.
    pub(crate) fn apply(
        &mut self,
        ledger: &Ledger,
        id: &TransferId,
        payment: &Payment,
    ) -> Result<(), Rejection> {
        ledger.apply(&mut self.draft, id, payment)
    }

    pub(crate) fn body(&self) -> &Body {
        &self.body
    }

    /// Adds a slice whose transfers are already in the draft.
    pub(crate) fn add_slice(&mut self, slot: Slot, batch: &Arc<Batch>, effects: &mut Effects) {
        self.body.extend(batch);
        self.parts.extend(effects.write_part(slot, batch));
        self.slices += 1;
    }

    pub(crate) fn seal(self, chain_id: &Hash, slot: Slot) -> Made {
        let block = Arc::new(Block::seal(chain_id, slot, &self.parent, self.slices, self.body));
        Made { block, draft: self.draft, parts: self.parts }
    }
}

#[derive(Debug, Default)]
enum State {
    /// For the first slice, or for its parent to be executed.
    #[default]
    Waiting,
    Executing(Box<Making>),
    /// Something since `start` is invalid. A switch of parent can still undo that.
    Failed,
    /// The leader equivocated, or broke the rules of switching.
    Condemned,
    Sealed,
}

/// One slot's slices, from the first that the leader still stands by.
#[derive(Debug, Default)]
pub(crate) struct Incoming {
    /// Slices not yet executed. `None` is one that turned out invalid.
    slices: BTreeMap<u8, Option<Contents>>,
    start: u8,
    next: u8,
    last: Option<u8>,
    rebuilding: usize,
    state: State,
}

impl Incoming {
    pub(crate) fn on_rebuilding(&mut self) {
        self.rebuilding += 1;
    }

    pub(crate) fn on_rebuilt(&mut self, header: &SliceHeader, contents: Option<Contents>) {
        self.rebuilding = self.rebuilding.saturating_sub(1);
        if matches!(self.state, State::Condemned | State::Sealed) {
            return;
        }
        if header.last {
            self.last = Some(header.index);
        }
        let start = contents.as_ref().map_or(0, |contents| contents.start);
        if start > self.start {
            // Algorithm 3: the parent changes only once, and only in a window's first slot.
            if self.start != 0 || !Window::starts_at(header.slot) || start > header.index {
                return self.condemn();
            }
            (self.start, self.next, self.state) = (start, start, State::Waiting);
            self.slices.retain(|&index, _| index >= start);
        }
        if header.index >= self.next {
            self.slices.insert(header.index, contents);
        }
    }

    pub(crate) fn condemn(&mut self) {
        if !matches!(self.state, State::Sealed) {
            self.state = State::Condemned;
            self.slices.clear();
        }
    }

    /// Whether no valid block can come of the slot.
    pub(crate) fn is_hopeless(&self, slot: Slot) -> bool {
        let may_switch = Window::starts_at(slot) && self.start == 0 && self.last.is_none();
        matches!(self.state, State::Condemned) || (matches!(self.state, State::Failed) && !may_switch)
    }

    /// The first slice that matters, while there is any point in repairing slices.
    pub(crate) fn repair_from(&self) -> Option<u8> {
        matches!(self.state, State::Waiting | State::Executing(_)).then_some(self.start)
    }

    /// The parent that the slices name, while a block may yet come of them.
    pub(crate) fn parent(&self) -> Option<BlockId> {
        match &self.state {
            State::Waiting => self.slices.values().flatten().next().map(|contents| contents.parent),
            State::Executing(making) => Some(making.draft.parent()),
            _ => None,
        }
    }

    /// Whether slices are waiting for our own workers.
    pub(crate) fn is_being_checked(&self) -> bool {
        self.rebuilding > 0 && self.repair_from().is_some()
    }

    /// Whether all slices are here, and only work or the parent is awaited.
    pub(crate) fn has_all_slices(&self) -> bool {
        let here = self.slices.len() + self.rebuilding;
        let complete =
            self.last.map_or(self.rebuilding > 0, |last| here + usize::from(self.next) > usize::from(last));
        self.repair_from().is_some() && complete
    }

    /// Executes the slices that are next in order, and returns the block if that completes it. `begin` starts a block
    /// on a parent, if the parent has been executed.
    pub(crate) fn advance(
        &mut self,
        (chain_id, slot): (&Hash, Slot),
        ledger: &Ledger,
        begin: impl Fn(BlockId) -> Option<Making>,
        effects: &mut Effects,
    ) -> Option<Made> {
        loop {
            if let (State::Waiting, Some(first)) = (&self.state, self.slices.get(&self.next)) {
                self.state = match first {
                    Some(first) if first.parent.slot < slot => {
                        State::Executing(Box::new(begin(first.parent)?))
                    }
                    _ => State::Failed,
                };
            }
            let State::Executing(making) = &mut self.state else { return None };
            // The leader may know a later final block than we do, so its transfers wait and are not refused.
            let is_filled =
                self.slices.get(&self.next)?.as_ref().is_some_and(|it| !it.batch.ids().is_empty());
            if is_filled && !takes_transfers(ledger.tip().slot, slot) {
                return None;
            }
            let contents = self.slices.remove(&self.next)?;
            let Some(contents) = contents.filter(|contents| execute(making, self.start, contents, ledger))
            else {
                self.state = State::Failed;
                return None;
            };
            making.add_slice(slot, &contents.batch, effects);
            if self.last == Some(self.next) {
                let State::Executing(making) = std::mem::replace(&mut self.state, State::Sealed) else {
                    return None;
                };
                return Some(making.seal(chain_id, slot));
            }
            self.next += 1;
        }
    }
}

/// Included means paid: a slice is valid only if every transfer in it succeeds.
fn execute(making: &mut Making, start: u8, contents: &Contents, ledger: &Ledger) -> bool {
    contents.start == start
        && contents.parent == making.draft.parent()
        && making.body.transfers().len() + contents.batch.transfers().len() <= MAX_BLOCK_TRANSFERS
        && ledger.apply_all(&mut making.draft, contents.batch.ids(), contents.batch.transfers()).is_ok()
}
