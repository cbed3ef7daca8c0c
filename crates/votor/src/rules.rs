//! When to vote (Algorithms 1 and 2). Line numbers are those of white paper v1.1.
//!
//! The paper has the pool emit each event once, and stores it until it is of use. Here the rules read the pool
//! afresh whenever something in a window has changed. Every rule is idempotent, so the votes are the same, and no
//! order of arrival can make a validator miss an event.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{BlockId, Committee, Slot, Vote, Window, quorum};

use crate::pool::Pool;
use crate::votes::{SlotVotes, is_first_round};

/// How many blocks of a slot are remembered, besides those with real support.
const MAX_BLOCKS_PER_SLOT: usize = 16;

/// What the rules have decided.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Action {
    Cast(Vote),
    Fetch(BlockId),
}

/// Definition 18. `Voted`, `VotedNotar`, `ItsOver` and `BadWindow` all follow from the votes cast.
#[derive(Debug, Clone, Default)]
struct SlotState {
    cast: BTreeSet<Vote>,
    /// `pendingBlocks`: valid blocks in the order that they came, until we have voted.
    pending: Vec<BlockId>,
    parents: BTreeMap<BlockId, BlockId>,
    /// The valid blocks that are in our log.
    held: BTreeSet<BlockId>,
    fetched: BTreeSet<BlockId>,
    timed_out: bool,
}

impl SlotState {
    fn first_vote(&self) -> Option<Vote> {
        self.cast.iter().copied().find(|&vote| is_first_round(vote))
    }

    fn its_over(&self) -> bool {
        self.cast.iter().any(|vote| matches!(vote, Vote::Final(_)))
    }

    fn bad_window(&self) -> bool {
        self.cast
            .iter()
            .any(|vote| matches!(vote, Vote::Skip(_) | Vote::SkipFallback(_) | Vote::NotarFallback(_)))
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Rules {
    slots: BTreeMap<Slot, SlotState>,
    /// Votes up to this slot may have left the log, so it and all before it are closed.
    tip_slot: Slot,
    /// The first slot to vote in; none while we only observe.
    vote_from: Option<Slot>,
    actions: Vec<Action>,
}

impl Rules {
    pub(crate) fn new(tip_slot: Slot) -> Self {
        Self { slots: BTreeMap::new(), tip_slot, vote_from: None, actions: Vec::new() }
    }

    pub(crate) fn footprint(&self) -> usize {
        self.slots.len()
    }

    pub(crate) fn vote_from(&mut self, slot: Slot) {
        self.vote_from = Some(slot);
    }

    pub(crate) fn first_vote(&self, slot: Slot) -> Option<Vote> {
        self.slots.get(&slot)?.first_vote()
    }

    pub(crate) fn has_cast(&self, vote: Vote) -> bool {
        self.slots.get(&vote.slot()).is_some_and(|state| state.cast.contains(&vote))
    }

    pub(crate) fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub(crate) fn forget_below(&mut self, floor: Slot) {
        self.slots = self.slots.split_off(&floor);
    }

    /// Records a vote as cast, and says whether it is new.
    pub(crate) fn remember(&mut self, vote: Vote) -> bool {
        let state = self.slots.entry(vote.slot()).or_default();
        if is_first_round(vote) {
            state.pending.clear(); // Algorithm 2, lines 13 and 26
        }
        state.cast.insert(vote)
    }

    pub(crate) fn on_header(&mut self, pool: &Pool, block: BlockId, parent: BlockId) {
        let parents = &mut self.slots.entry(block.slot).or_default().parents;
        let contends =
            pool.votes.get(&block.slot).is_some_and(|votes| votes.contenders().any(|b| b == block));
        if contends || parents.len() < MAX_BLOCKS_PER_SLOT {
            parents.insert(block, parent);
        }
    }

    pub(crate) fn on_held(&mut self, pool: &Pool, block: BlockId, parent: BlockId) {
        self.on_header(pool, block, parent);
        let state = self.slots.entry(block.slot).or_default();
        state.held.extend(state.parents.contains_key(&block).then_some(block));
    }

    /// Algorithm 1, lines 4 and 5.
    pub(crate) fn on_block(&mut self, pool: &Pool, block: BlockId, parent: BlockId) {
        self.on_held(pool, block, parent);
        let state = self.slots.entry(block.slot).or_default();
        if state.held.contains(&block) && state.first_vote().is_none() && !state.pending.contains(&block) {
            state.pending.push(block);
        }
    }

    pub(crate) fn on_timeout(&mut self, slot: Slot) {
        self.slots.entry(slot).or_default().timed_out = true;
    }

    /// Applies the rules to every window that we know anything about.
    pub(crate) fn apply_everywhere(&mut self, committee: &Committee, pool: &Pool) {
        let mut windows: Vec<_> = self.slots.keys().map(|&slot| Window::of(slot)).collect();
        windows.dedup();
        for window in windows {
            self.apply(committee, pool, window);
        }
    }

    /// Casts every vote that is due in `window`. Where a good vote and a bad one are both due, the good one wins.
    pub(crate) fn apply(&mut self, committee: &Committee, pool: &Pool, window: Window) {
        // `checkPendingBlocks`: Algorithm 2, lines 27 to 29.
        for slot in window.slots() {
            self.try_notar(pool, slot);
            self.try_final(pool, slot);
        }
        // Algorithm 1, lines 7 to 9.
        let overdue = |slot| {
            let state = self.slots.get(&slot);
            slot > pool.finalized().slot && state.is_some_and(|s| s.timed_out && s.first_vote().is_none())
        };
        if window.slots().any(overdue) {
            self.try_skip_window(pool, window);
        }
        for slot in window.slots() {
            self.try_fall_back(committee, pool, slot);
        }
    }

    /// `tryNotar`: Algorithm 2, lines 6 to 16.
    fn try_notar(&mut self, pool: &Pool, slot: Slot) {
        let Some(state) = self.slots.get(&slot) else { return };
        let follows = |block: &BlockId| {
            let parent = state.parents[block];
            if Window::starts_at(slot) {
                // A final block's parent was ready for others, though we may never see the certificates.
                let is_final = pool.certificates(slot).and_then(|held| held.final_block()) == Some(*block);
                is_final || pool.parent_ready().is_ready(Window::of(slot), parent)
            } else {
                self.first_vote(slot - 1) == Some(Vote::Notar(parent))
            }
        };
        if let Some(block) = state.pending.iter().copied().find(follows) {
            self.cast(pool, Vote::Notar(block));
        }
    }

    /// `tryFinal`: Algorithm 2, lines 17 to 20.
    fn try_final(&mut self, pool: &Pool, slot: Slot) {
        if let Some(state) = self.slots.get(&slot)
            && let Some(block) = pool.certificates(slot).and_then(|held| held.notarized())
            && state.first_vote() == Some(Vote::Notar(block))
            && !state.bad_window()
        {
            self.cast(pool, Vote::Final(slot));
        }
    }

    /// `trySkipWindow`: Algorithm 2, lines 21 to 26. Slots that are already decided are left alone.
    pub(crate) fn try_skip_window(&mut self, pool: &Pool, window: Window) {
        for slot in window.slots() {
            if slot > pool.finalized().slot && self.first_vote(slot).is_none() {
                self.cast(pool, Vote::Skip(slot));
            }
        }
    }

    /// Definition 16: both events need our own first vote, and that it was for something else.
    fn try_fall_back(&mut self, committee: &Committee, pool: &Pool, slot: Slot) {
        let (Some(ours), Some(votes)) = (self.first_vote(slot), pool.votes.get(&slot)) else { return };
        if slot <= pool.finalized().slot || !self.may_vote(pool, slot) {
            return;
        }
        for block in votes.contenders().filter(|&block| ours != Vote::Notar(block) && !pool.is_passed(slot)) {
            if votes.safe_to_notar(committee, block)
                && self.has_certified_parent(pool, block)
                && self.will_last(committee, votes, block)
            {
                self.fall_back(pool, Vote::NotarFallback(block));
            }
        }
        if ours != Vote::Skip(slot) && votes.safe_to_skip(committee, slot) {
            self.fall_back(pool, Vote::SkipFallback(slot));
        }
    }

    /// Our addition to `SafeToNotar`, which lets 20% of the stake vouch for a block. Were they to die, no leader could
    /// build on it, and a skip certificate to go round it might need validators that can no longer vote in its slot.
    ///
    /// So we vote for a block that we lack only once 40% have. They hold it or lie, and that is more than may fail.
    fn will_last(&self, committee: &Committee, votes: &SlotVotes, block: BlockId) -> bool {
        let is_held = self.slots.get(&block.slot).is_some_and(|state| state.held.contains(&block));
        is_held || committee.reaches(votes.support(block), quorum::SOME_ALIVE)
    }

    /// Definition 16: in a window's later slots, `SafeToNotar` waits for the block and its parent's certificate.
    fn has_certified_parent(&mut self, pool: &Pool, block: BlockId) -> bool {
        if Window::starts_at(block.slot) {
            return true;
        }
        let state = self.slots.entry(block.slot).or_default();
        let parent = state.parents.get(&block);
        if parent.is_none() && state.fetched.insert(block) {
            self.actions.push(Action::Fetch(block));
        }
        parent.is_some_and(|&parent| pool.parent_ready().is_certified(parent))
    }

    /// The handlers of `SafeToNotar` and `SafeToSkip` in Algorithm 1. Both begin with `trySkipWindow`, a line that
    /// some copies of the paper have lost.
    fn fall_back(&mut self, pool: &Pool, vote: Vote) {
        self.try_skip_window(pool, Window::of(vote.slot()));
        if !self.slots.get(&vote.slot()).is_some_and(SlotState::its_over) {
            self.cast(pool, vote);
        }
    }

    fn may_vote(&self, pool: &Pool, slot: Slot) -> bool {
        slot > self.tip_slot && slot >= pool.vote_floor() && self.vote_from.is_some_and(|first| slot >= first)
    }

    fn cast(&mut self, pool: &Pool, vote: Vote) {
        if self.may_vote(pool, vote.slot()) && self.remember(vote) {
            self.actions.push(Action::Cast(vote));
        }
    }
}
