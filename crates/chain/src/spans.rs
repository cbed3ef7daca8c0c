//! What is counted in blocks, and keeps its length in time when the slot's time changes. See `docs/design/epochs.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::genesis::SNAPSHOT_INTERVALS;
use crate::{
    Chain, DEFAULT_BLOCK_LIMIT, DEFAULT_REPLAY_WINDOW, Height, MAX_BLOCK_LIMIT, MIN_BLOCK_LIMIT,
    MoneySchedule, Parameters, REPLAY_WINDOWS, Rules,
};

/// The slot's time for which every count of blocks or slots is stated.
pub const DEFAULT_SLOT_MS: u32 = 400;

/// The slot's times that any chain may have.
pub const SLOT_TIMES_MS: RangeInclusive<u32> = 50..=60_000;

/// A proposal may make the slot so many times as long as the genesis's, or as short. The archive's volumes never change, and so
/// stay within a replay window.
const MOST_SLOT_FACTOR: u32 = 4;

/// The most blocks in a volume of the archive. Its catalogue then fits its limit in any committee.
pub const MAX_VOLUME_BLOCKS: Height = 64;

/// What the genesis says of a chain's spans.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Launch {
    slot_ms: u32,
    replay_window: Height,
    /// A block's worth of time, in the spans that are stated for the default slot. It is less than that slot only where the
    /// genesis has both a shorter slot and a shorter replay window in time, so that a chain for tests has short spans.
    beat_ms: u32,
}

impl Launch {
    pub(crate) fn new(&Parameters { slot_ms, replay_window, .. }: &Parameters, keeps_spans: bool) -> Self {
        let by_window = replay_window.saturating_mul(slot_ms.into()) / DEFAULT_REPLAY_WINDOW;
        let wanted = if keeps_spans { by_window.min(DEFAULT_SLOT_MS.into()) as u32 } else { 0 };
        Self { slot_ms, replay_window, beat_ms: wanted.max(slot_ms) }
    }

    /// The blocks of `slot_ms` that last as long as the genesis's replay window.
    pub(crate) fn replay_window(&self, slot_ms: u32) -> Height {
        self.replay_window * u64::from(self.slot_ms) / u64::from(slot_ms)
    }
}

impl Parameters {
    /// The defaults for a slot of `slot_ms`. With a short one, the replay window lasts as long as it does by default, and blocks
    /// hold as many transfers in a second.
    pub fn with_slot(slot_ms: u32) -> Self {
        let short = slot_ms.clamp(*SLOT_TIMES_MS.start(), DEFAULT_SLOT_MS);
        Self {
            slot_ms,
            replay_window: (DEFAULT_REPLAY_WINDOW * u64::from(DEFAULT_SLOT_MS)).div_ceil(short.into()),
            block_transfers: DEFAULT_BLOCK_LIMIT as u32 * short / DEFAULT_SLOT_MS,
            ..Self::default()
        }
    }
}

impl Rules {
    /// The slot's times that a proposal may set on this chain: those near the genesis's, with which the replay window is in range.
    pub fn slot_times_ms(&self) -> RangeInclusive<u32> {
        let Launch { slot_ms, replay_window, .. } = self.launch;
        let window_ms = replay_window * u64::from(slot_ms);
        let shortest = window_ms.div_ceil(*REPLAY_WINDOWS.end()) as u32;
        let longest = (window_ms / REPLAY_WINDOWS.start()) as u32;
        shortest.max(slot_ms.div_ceil(MOST_SLOT_FACTOR)).max(*SLOT_TIMES_MS.start())
            ..=longest.min(slot_ms * MOST_SLOT_FACTOR).min(*SLOT_TIMES_MS.end())
    }

    /// The block limit that carries as many transfers in a second with a slot of `slot_ms`, or the nearest that is allowed.
    pub fn block_transfers_at(&self, slot_ms: u32) -> u32 {
        let scaled = (u64::from(self.block_transfers) * u64::from(slot_ms)).div_ceil(self.slot_ms.into());
        scaled.clamp(MIN_BLOCK_LIMIT as u64, MAX_BLOCK_LIMIT as u64) as u32
    }

    /// What stands for a slot in a wait that a shorter slot must not shorten: usually 400 ms, and never less than the slot.
    pub fn beat(&self) -> Duration {
        Duration::from_millis(self.launch.beat_ms.max(self.slot_ms).into())
    }

    /// The slots that last as long as so many `beats`.
    pub fn span(&self, beats: Height) -> Height {
        beats.saturating_mul(self.launch.beat_ms.max(self.slot_ms).into()) / u64::from(self.slot_ms)
    }

    /// How many blocks make a volume of the archive, in every epoch: a quarter of the genesis's replay window, within bounds.
    pub fn volume_blocks(&self) -> Height {
        (self.launch.replay_window / 4).clamp(1, MAX_VOLUME_BLOCKS)
    }

    /// Validators certify a snapshot at every height that is a multiple of this: half the replay window, within bounds, and in
    /// whole volumes.
    pub fn snapshot_blocks(&self) -> Height {
        let (volume, wanted) =
            (self.volume_blocks(), (self.replay_window / 4 * 2).min(self.span(*SNAPSHOT_INTERVALS.end())));
        (wanted / volume * volume).max(SNAPSHOT_INTERVALS.start().next_multiple_of(volume))
    }
}

/// Which blocks may hold a transfer. Once one may, every later one may, until it expires. So a change of the replay window never
/// makes a pending transfer too early, and the blocks that a proof of expiry covers have no gap.
impl MoneySchedule {
    /// The highest `expires` of a transfer in the block at `height`. When the window shrinks, this stands still until the new one
    /// has caught up with it.
    pub fn last_expiry(&self, height: Height) -> Height {
        let reach =
            |(heights, window): (RangeInclusive<Height>, Height)| heights.end().saturating_add(window - 1);
        self.windows_near(height).map(reach).max().expect("every height has an epoch")
    }

    /// How many blocks could hold a transfer whose last height is `expires`, if the chain had no beginning.
    pub fn window_of(&self, expires: Height) -> Height {
        let count = |(heights, window): (RangeInclusive<Height>, Height)| match *heights.start() {
            _ if expires - heights.end() >= window => 0,
            0 => window,
            first => window.min(expires - first + 1),
        };
        self.windows_near(expires).map(count).max().expect("every height has an epoch")
    }

    /// How many blocks up to `tip` a node keeps that is set to retain so many `beats`. A shorter slot does not shorten them. They
    /// are never fewer than that number, and hold as many replay windows as they did, up to the two that a follower needs.
    pub fn retained(&self, beats: Height, tip: Height) -> Height {
        let launch = self.rules_at(0).launch;
        let (mut left_ms, mut blocks) = (beats.saturating_mul(launch.beat_ms.into()), 0);
        for (heights, rules) in self.stretches_down_from(tip) {
            let most = if *heights.start() == 0 { Height::MAX } else { heights.end() - heights.start() + 1 };
            let kept = left_ms.div_ceil(rules.slot_ms.into()).min(most);
            left_ms = left_ms.saturating_sub(kept.saturating_mul(rules.slot_ms.into()));
            blocks = kept.saturating_add(blocks);
        }
        blocks.max(beats).max((beats / launch.replay_window).min(2) * self.window_of(tip))
    }

    /// The heights up to `height` of each epoch whose replay window may reach so far, with that window.
    fn windows_near(&self, height: Height) -> impl Iterator<Item = (RangeInclusive<Height>, Height)> {
        self.stretches_down_from(height)
            .take_while(move |(heights, _)| height - heights.end() < *REPLAY_WINDOWS.end())
            .map(|(heights, rules)| (heights, rules.replay_window))
    }
}

/// Spans that may cross a boundary. Each is as far as is known.
impl Chain {
    /// What the block at `height` obeys.
    pub fn rules_at(&self, height: Height) -> &Rules {
        &self.epoch_at_height(height).rules
    }

    /// The rules of the epoch that is under way. They are for waits and estimates, and judge no block.
    pub fn present_rules(&self) -> &Rules {
        let before_latest = self.latest_epoch().number.saturating_sub(1);
        &self.epoch(self.begun().number.max(before_latest).into()).expect("both are known").rules
    }

    /// [`MoneySchedule::last_expiry`].
    pub fn last_expiry(&self, height: Height) -> Height {
        self.epochs.money.last_expiry(height)
    }

    /// [`MoneySchedule::window_of`]. With a tip for `expires`, it is how many blocks a restart reads.
    pub fn window_of(&self, expires: Height) -> Height {
        self.epochs.money.window_of(expires)
    }

    /// The height of the lowest block that could hold a transfer whose last height is `expires`. Whoever can check a block at that
    /// last height knows enough, for a new replay window comes with a new committee id.
    pub fn first_height_for(&self, expires: Height) -> Height {
        expires.saturating_sub(self.window_of(expires)) + 1
    }

    /// The most blocks that can follow the one at `height` within `time`.
    pub fn blocks_in(&self, mut height: Height, mut time: Duration) -> Height {
        let from = height;
        loop {
            let epoch = self.epoch_at_height(height.saturating_add(1));
            let (slots, next) = (epoch.rules.slots_in(time), self.epoch(u64::from(epoch.number) + 1));
            match next.map(|it| it.first_height - 1 - height).filter(|&left| left < slots) {
                Some(left) => (height, time) = (height + left, time - epoch.rules.time_of(left)),
                None => return slots.saturating_add(height - from),
            }
        }
    }

    /// The least time that the blocks above `from` take, up to the one at `to`.
    pub fn time_between(&self, from: Height, to: Height) -> Duration {
        let stretches =
            self.epochs.money.stretches_down_from(to).take_while(|(heights, _)| *heights.end() > from);
        stretches
            .map(|(heights, rules)| {
                rules.time_of(heights.end() - from.max(heights.start().saturating_sub(1)))
            })
            .fold(Duration::ZERO, Duration::saturating_add)
    }

    /// [`MoneySchedule::retained`].
    pub fn retained(&self, beats: Height, tip: Height) -> Height {
        self.epochs.money.retained(beats, tip)
    }
}
