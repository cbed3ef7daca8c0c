//! After an overload, blocks start from the size that the chain carried, or well below the one that failed, and grow with care.
//!
//! A line that drops without queueing shows nothing to pings, and no machine is behind. All that shows is that leaders
//! lose their windows. When smaller blocks have ended that, the backlog would bring it on again, for as long as it lasts.
//!
//! Lost pieces play no part. Liars can lose as many as a step too far does, and would hold blocks down with them.

use std::collections::{BTreeSet, VecDeque};

use tidewater_chain::{Committee, Header, Height, ValidatorId};

use crate::policy::flow::{
    CEILING_BLOCKS, CEILING_GROWTH, CEILING_HEADROOM, FAILED_SHARE, FOLLOWED_PERCENT, GROWTH, LEAST_CAPACITY,
    LOST_WINDOWS, RELAPSE_RETREAT, SLACK_BLOCKS, USUAL_BLOCKS,
};

/// The windows that lost an unusually large block, for as long as they outnumber those that were kept since the first.
#[derive(Debug, Default)]
struct Streak {
    excess: u32,
    leaders: BTreeSet<ValidatorId>,
    /// The most transfers that one of their skipped blocks was seen to hold.
    failed: usize,
}

impl Streak {
    /// Liars lose their own windows as they please. So it takes more stake than they hold, or more turns than they get.
    fn is_beyond_liars(&self, committee: &Committee) -> bool {
        let stake = self.leaders.iter().map(|&leader| committee.stake(leader)).sum();
        self.excess >= *LOST_WINDOWS.end()
            || (self.excess >= *LOST_WINDOWS.start() && committee.reaches(stake, FOLLOWED_PERCENT))
    }
}

#[derive(Debug)]
pub(super) struct Ceiling {
    limit: f64,
    /// For how many more blocks the last overload is remembered.
    blocks_left: u32,
    /// How many blocks in a row have used under half of the limit.
    slack_blocks: u32,
    /// There is none from an overload until a window is kept, for what was sent before the limit fell is still failing.
    streak: Option<Streak>,
    /// The last final block that we have looked at.
    height: Height,
    /// The sizes of the latest final blocks that paid anything.
    latest: VecDeque<u32>,
}

impl Ceiling {
    pub(super) fn new(tip: &Header, block_limit: usize) -> Self {
        let full = block_limit as f64;
        let (streak, latest) = (Some(Streak::default()), VecDeque::new());
        let mut new = Self { limit: full, blocks_left: 0, slack_blocks: 0, streak, height: 0, latest };
        new.look(tip, block_limit);
        new
    }

    pub(super) fn on_window_kept(&mut self) {
        let streak = self.streak.get_or_insert_default();
        streak.excess = streak.excess.saturating_sub(1);
        if streak.excess == 0 {
            *streak = Streak::default();
        }
    }

    /// A partition explains the windows that were lost, and no size would have saved them.
    pub(super) fn on_cut(&mut self) {
        if let Some(streak) = &mut self.streak {
            *streak = Streak::default();
        }
    }

    /// The window lost a block of `failed` transfers or more, while our own machine could keep up with `host_capacity`.
    pub(super) fn on_window_lost(
        &mut self,
        committee: &Committee,
        leader: ValidatorId,
        failed: usize,
        host_capacity: f64,
    ) {
        let usual = self.usual();
        // Crashes, cuts and liars cost windows whatever their size. While a ceiling holds, it is the usual block that
        // can be too large, and a skipped one is seen only in part: it may well look smaller than the least limit.
        let harmless =
            if self.blocks_left > 0 { usual.min(self.limit / 2.0) } else { usual.max(LEAST_CAPACITY.into()) };
        if failed as f64 <= harmless {
            return;
        }
        let Some(streak) = &mut self.streak else { return };
        streak.excess += 1;
        streak.leaders.insert(leader);
        streak.failed = streak.failed.max(failed);
        // A chain that has yet to pay anything is only being launched.
        if !streak.is_beyond_liars(committee) || self.latest.is_empty() {
            return;
        }
        // The usual size says little of a chain that had room to spare. Only a liar's block is over the limit.
        let guess = (usual * CEILING_HEADROOM).max((streak.failed as f64).min(self.limit) * FAILED_SHARE);
        let below_failed = if self.blocks_left > 0 { self.limit * RELAPSE_RETREAT } else { self.limit };
        let limit = guess.min(below_failed).max(LEAST_CAPACITY.into());
        self.streak = None;
        // Otherwise the machines explain the loss, and their figures show when it is over.
        if limit < host_capacity {
            (self.limit, self.blocks_left, self.slack_blocks) = (limit, CEILING_BLOCKS, 0);
        }
    }

    /// To be called once a slot.
    pub(super) fn look(&mut self, tip: &Header, block_limit: usize) {
        if std::mem::replace(&mut self.height, tip.height) == tip.height {
            return;
        }
        let growth = if self.blocks_left > 0 { CEILING_GROWTH } else { GROWTH };
        self.limit = (self.limit * growth).min(block_limit as f64);
        // Then the backlog is gone, or something else holds blocks down. A load that comes later is another matter.
        self.slack_blocks =
            if f64::from(tip.transfers) < self.limit / 2.0 { self.slack_blocks.saturating_add(1) } else { 0 };
        self.blocks_left =
            if self.slack_blocks >= SLACK_BLOCKS { 0 } else { self.blocks_left.saturating_sub(1) };
        if tip.transfers > 0 {
            self.latest.truncate(USUAL_BLOCKS - 1);
            self.latest.push_front(tip.transfers);
        }
    }

    pub(super) fn limit(&self) -> f64 {
        self.limit
    }

    /// The median, which neither liars' blocks move nor the few large ones that got through as the overload began.
    fn usual(&self) -> f64 {
        let mut sizes = Vec::from(self.latest.clone());
        sizes.sort_unstable();
        sizes.get(sizes.len() / 2).copied().unwrap_or(0).into()
    }
}
