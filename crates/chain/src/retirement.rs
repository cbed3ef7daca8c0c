//! Whose signatures still prove a block. Keys that have left the committee may leak, and a few are enough to complete the honest
//! votes for a block that was skipped. So once any other committee has begun, the old one is *retired*, and its blocks count only
//! if hashes tie them to the present. It is *overturned* too if such keys could sign by themselves. See `docs/design/epochs.md`.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use crate::{Chain, Committee, Epoch, EpochNumber, Hash, quorum};

/// What a [`Chain`] knows of who has retired.
#[derive(Debug, Default)]
pub(crate) struct Retirement {
    begun: AtomicU32,
    presumed: AtomicU32,
    /// Whether its owner is told of each boundary, though it may execute no blocks.
    pub(crate) sees_boundaries: AtomicBool,
    /// By the ids of a past and a present committee. A verdict sorts a committee, and every receipt needs one.
    verdicts: Mutex<HashMap<[Hash; 2], bool>>,
}

impl Committee {
    /// Whether keys with a certificate's worth of this committee's stake may be in hostile hands, though under a fifth of the
    /// `present` committee is. Those are all keys that have left, and as many of the others as that fifth can hold.
    pub fn is_overturned_by(&self, present: &Self) -> bool {
        let stakes =
            HashMap::<_, _>::from_iter(present.entries().map(|(id, it)| (it.vote_key, present.stake(id))));
        let then_and_now = |(id, entry): (_, &crate::Entry)| {
            (u128::from(self.stake(id)), u128::from(stakes.get(&entry.vote_key).copied().unwrap_or(0)))
        };
        let (gone, mut staying): (Vec<_>, Vec<_>) =
            self.entries().map(then_and_now).partition(|it| it.1 == 0);
        staying.sort_by(|a, b| (b.0 * a.1).cmp(&(a.0 * b.1)));

        // Amounts are in hundredths of a unit. The last key is taken in part, which can only overstate the total.
        let share = |of: &Self, percent: u64| u128::from(of.total()) * u128::from(percent);
        let (mut budget, mut byzantine) = (share(present, quorum::SOME_HONEST), 0);
        for (then, now) in staying {
            let spent = budget.min(100 * now);
            byzantine += (then * spent).div_ceil(now);
            budget -= spent;
        }
        let gone: u128 = gone.iter().map(|it| 100 * it.0).sum();
        gone + byzantine.max(share(self, quorum::SOME_HONEST)) > share(self, quorum::CERTIFICATE)
    }
}

impl Chain {
    /// Records that `epoch` has begun, which means that its boundary block is final. It counts once the epoch is known.
    pub fn on_begun(&self, epoch: EpochNumber) {
        self.retirement.begun.fetch_max(epoch, Relaxed);
    }

    /// Has `epoch` count as begun until the next call. That is for a validator's trusted hash, which may be set too soon.
    pub fn presume_begun(&self, epoch: EpochNumber) {
        self.retirement.presumed.store(epoch, Relaxed);
    }

    /// The epoch by which it judges who has retired. Only a node sees boundaries pass. For anyone else each known change has taken
    /// effect, since no clock can show otherwise.
    pub(crate) fn taken_as_begun(&self) -> &Epoch {
        let is_node = self.executes_blocks() || self.retirement.sees_boundaries.load(Relaxed);
        if is_node { self.begun() } else { self.latest_epoch() }
    }

    /// The latest known epoch that is known or presumed to have begun.
    pub fn begun(&self) -> &Epoch {
        let (sure, presumed) =
            (self.surely_begun(), self.epoch(self.retirement.presumed.load(Relaxed).into()));
        presumed.filter(|it| it.number > sure.number).unwrap_or(sure)
    }

    /// The same without any presumption, and so fit to be remembered.
    pub fn surely_begun(&self) -> &Epoch {
        self.epoch(self.retirement.begun.load(Relaxed).into()).unwrap_or_else(|| self.latest_epoch())
    }

    /// A validator that has had no news for so long may have missed a whole change of committee.
    pub fn long_absence(&self) -> Duration {
        (self.slot_time() * self.activation_delay() as u32).max(Duration::from_secs(60))
    }

    /// Whether the certificates of the committee of `epoch` have ceased to prove a block.
    pub fn is_retired(&self, epoch: &Epoch) -> bool {
        self.is_retired_by(epoch, self.begun())
    }

    /// Whether they have once `present` has begun.
    pub fn is_retired_by(&self, epoch: &Epoch, present: &Epoch) -> bool {
        epoch.number < present.number && epoch.members_since != present.members_since
    }

    /// Whether they then need no honest vote, and so vouch neither for a date nor for a snapshot.
    pub fn is_overturned_by(&self, epoch: &Epoch, present: &Epoch) -> bool {
        if !self.is_retired_by(epoch, present) {
            return false;
        }
        let ids = [epoch.committee.id(), present.committee.id()];
        let mut verdicts = self.retirement.verdicts.lock().unwrap_or_else(PoisonError::into_inner);
        *verdicts.entry(ids).or_insert_with(|| epoch.committee.is_overturned_by(&present.committee))
    }
}
