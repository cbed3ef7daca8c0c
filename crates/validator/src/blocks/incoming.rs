//! Executes a live block slice by slice as it arrives, so that little is left to do when its last slice does.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_chain::{
    AccountNumber, Batch, Block, BlockId, Body, Hash, Header, Height, MAX_BLOCK_TRANSFERS, MAX_NUMBERING_AGE,
    PartId, Payment, SliceHeader, Slot, TransferId, Window, takes_transfers,
};
use tidewater_ledger::{Draft, Ledger, Rejection};
use tidewater_rotor::{Contents, Packed};

use crate::context::Context;
use crate::effects::Effects;
use crate::policy::blocks::CHECKED_AT_ONCE;
use crate::{Job, SlicePart};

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
    pub(crate) fn new(parent: Header, mut draft: Draft) -> Self {
        // Growing copies everything to fresh pages, and a block is seldom much larger than its parent.
        let expected = (parent.transfers as usize * 5 / 4).min(MAX_BLOCK_TRANSFERS);
        draft.reserve(expected);
        Self { parent, draft, body: Body::with_capacity(expected), parts: Vec::new(), slices: 0 }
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

    pub(crate) fn height(&self) -> Height {
        self.draft.height()
    }

    /// Adds a slice whose transfers are already in the draft.
    pub(crate) fn add_slice(&mut self, slot: Slot, batches: &[Arc<Batch>], effects: &mut Effects) {
        for batch in batches {
            self.body.extend(batch);
            self.parts.extend(effects.write_part(slot, batch));
        }
        self.slices += 1;
    }

    pub(crate) fn seal(self, chain_id: &Hash, slot: Slot) -> Made {
        let block = Arc::new(Block::seal(chain_id, slot, &self.parent, self.slices, self.body));
        Made { block, draft: self.draft, parts: self.parts }
    }
}

/// A slice on its way from its payload to the ledger.
#[derive(Debug)]
struct Slice {
    parent: BlockId,
    start: u8,
    /// The final height whose account numbers it uses, if any.
    numbering: Option<Height>,
    /// Those numbers, which spare the ledger its search for the accounts.
    numbers: Vec<Option<AccountNumber>>,
    /// Its transfers as they came, until the ledger has reached that height.
    packed: Option<Packed>,
    /// Then its parts, each once its signatures have been checked.
    parts: Vec<Option<Arc<Batch>>>,
}

impl Slice {
    fn is_checked(&self) -> bool {
        self.packed.is_none() && self.parts.iter().all(Option::is_some)
    }

    fn is_empty(&self) -> bool {
        self.packed.as_ref().map_or(self.parts.is_empty(), |packed| packed.count() == 0)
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
    slices: BTreeMap<u8, Option<Slice>>,
    start: u8,
    next: u8,
    last: Option<u8>,
    rebuilding: usize,
    /// How many transfers have been sent to be checked since `start`.
    resolved: usize,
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
            self.resolved = 0;
        }
        if header.index >= self.next {
            let slice = |Contents { parent, start, packed }| Slice {
                parent,
                start,
                numbering: packed.numbering(),
                numbers: packed.numbers().to_vec(),
                packed: Some(packed),
                parts: Vec::new(),
            };
            self.slices.insert(header.index, contents.map(slice));
        }
    }

    pub(crate) fn on_checked(&mut self, part: SlicePart, batch: Option<Arc<Batch>>) {
        let Some(place) = self.slices.get_mut(&part.slice) else { return };
        match (&mut *place, batch) {
            (Some(slice), Some(batch)) => slice.parts[part.index] = Some(batch),
            _ => *place = None,
        }
    }

    /// Looks up the account numbers of the slices whose numbering the ledger has, and has their signatures checked.
    fn resolve(&mut self, cx: &mut Context, slot: Slot, ledger: &Ledger) {
        for (&slice, place) in &mut self.slices {
            let Some(waiting) = place.as_mut().filter(|it| it.numbering <= Some(ledger.tip().height)) else {
                continue;
            };
            let Some(packed) = waiting.packed.take() else { continue };
            let numbering = waiting.numbering.and_then(|height| ledger.numbering(height));
            self.resolved += packed.count();
            // No valid block has more, and the next leader's slices would wait behind them.
            let fits = self.resolved <= MAX_BLOCK_TRANSFERS;
            let Some(transfers) = fits.then(|| packed.resolve(numbering.as_ref())).flatten() else {
                *place = None;
                continue;
            };
            for (index, transfers) in transfers.chunks(CHECKED_AT_ONCE).enumerate() {
                waiting.parts.push(None);
                cx.effects.run(Job::Check(SlicePart { slot, slice, index }, transfers.to_vec()));
            }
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
        cx: &mut Context,
        slot: Slot,
        ledger: &Ledger,
        begin: impl Fn(BlockId) -> Option<Making>,
    ) -> Option<Made> {
        self.repair_from()?;
        self.resolve(cx, slot, ledger);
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
            let must_wait =
                |it: &Slice| !it.is_checked() || !(it.is_empty() || takes_transfers(cx.tip_slot, slot));
            if self.slices.get(&self.next)?.as_ref().is_some_and(must_wait) {
                return None;
            }
            let slice = self.slices.remove(&self.next)?;
            let Some(batches) = slice.and_then(|slice| execute(making, self.start, slice, ledger)) else {
                self.state = State::Failed;
                return None;
            };
            making.add_slice(slot, &batches, &mut cx.effects);
            if self.last == Some(self.next) {
                let State::Executing(making) = std::mem::replace(&mut self.state, State::Sealed) else {
                    return None;
                };
                return Some(making.seal(&cx.chain.id(), slot));
            }
            self.next += 1;
        }
    }
}

/// Included means paid: a slice is valid only if every transfer in it succeeds. Returns its parts.
fn execute(making: &mut Making, start: u8, slice: Slice, ledger: &Ledger) -> Option<Vec<Arc<Batch>>> {
    let batches: Vec<_> = slice.parts.into_iter().flatten().collect();
    let transfers = making.body.ids().len() + batches.iter().map(|batch| batch.ids().len()).sum::<usize>();
    let mut numbers = slice.numbers.into_iter();
    let is_valid = slice.start == start
        && slice.parent == making.parent()
        // We may still know an older numbering, but others no longer would.
        && slice.numbering.is_none_or(|height| height + MAX_NUMBERING_AGE >= making.height())
        && transfers <= MAX_BLOCK_TRANSFERS
        && batches.iter().all(|it| ledger.apply_all(&mut making.draft, it.ids(), it.transfers(), &mut numbers).is_ok());
    is_valid.then_some(batches)
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestNumbering;
    use tidewater_rotor::Packer;

    use super::*;
    use crate::Command;
    use crate::testing::Bench;

    /// 9 MiB of slices, the most that the assembler takes for a slot. The first never comes, so none is executed.
    #[test]
    fn a_leader_cannot_have_more_checked_in_a_slot_than_two_blocks_hold() {
        let (mut bench, mut incoming) = (Bench::new(&[10; 10]), Incoming::default());
        let mut packer = Packer::new(0);
        while Contents::has_room(&packer, 128) {
            packer.push(&bench.test.transfer(0, 1, 1, 0, 9), None::<&TestNumbering>);
        }
        // Both accounts by number: sender 0, receiver 1, amount 1, the same expiry, then reference and signature.
        let each = [&[1u8, 2, 1, 0][..], &[0; 80]].concat();
        let count = (packer.bytes() / each.len()) as u32;
        let prefix = borsh::to_vec(&(bench.test.chain.genesis_block(), 0u8, 0u64, count)).unwrap();
        let contents = Contents::parse(&[prefix, each.repeat(count as usize)].concat()).unwrap();
        for index in 1..=((9 << 20) / (128 * tidewater_rotor::MAX_PIECE_BYTES)) as u8 {
            let header = SliceHeader {
                slot: 2,
                index,
                last: false,
                needed: 128,
                spare: 64,
                piece_bytes: 1214,
                root: Hash::ZERO,
            };
            incoming.on_rebuilt(&header, Some(contents.clone()));
            incoming.advance(&mut bench.cx, 2, bench.blocks.ledger(), |_| None);
        }
        let size = |it| if let Command::Run(Job::Check(_, transfers)) = it { transfers.len() } else { 0 };
        let checked: usize = bench.commands().into_iter().map(size).sum();
        assert!(checked <= 2 * MAX_BLOCK_TRANSFERS, "{checked} signatures");
    }
}
