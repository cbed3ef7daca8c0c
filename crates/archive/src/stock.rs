//! How far a validator is from holding all its shares.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_chain::{Chain, Height};

use crate::{Volume, volume_blocks};

/// What an archivist last found on its shelf. At first, that is nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stock {
    /// The volumes below this have been looked for.
    pub(crate) surveyed: Volume,
    /// How many of their shares are missing or damaged, and whether the last one's is.
    pub(crate) lacking: u64,
    pub(crate) is_last_lacking: bool,
    /// How many of those it has tried to make, in vain.
    pub(crate) stuck: u64,
    /// How many of the others have cells that are yet to be read, or may lack adopted shards.
    pub(crate) unchecked: u64,
    /// The bytes of history and the time that remaking a share has taken on average.
    pub(crate) cost: Option<(u64, Duration)>,
    pub(crate) handed_on: Option<u8>,
    pub(crate) held_up: Option<u8>,
    pub(crate) is_audit_ignored: bool,
    pub(crate) is_released: bool,
}

/// What a validator lacks to be whole.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shortfall {
    /// The shares that are missing, damaged, or yet to be looked for or checked.
    pub shares: u64,
    /// Those of them that it has tried to make, and for which its peers sent too little.
    pub stuck: u64,
    /// The history that it must fetch for them and the time that this will take, if they are like those remade so far.
    pub left: Option<(u64, Duration)>,
}

impl Stock {
    /// While the latest committee is not known to have taken the archive over, the percentage of its stake that has. That ends at 80.
    pub fn handed_on(&self) -> Option<u8> {
        self.handed_on
    }

    /// While old blocks should go and have long been unable to, the percentage of the stake that has shown its shares of the oldest.
    pub fn held_up(&self) -> Option<u8> {
        self.held_up
    }

    /// Whether a copy stays only because peers do not read their shares when asked.
    pub fn is_audit_ignored(&self) -> bool {
        self.is_audit_ignored
    }

    /// Whether a committee without this validator has taken the archive over, so that it may be switched off for good.
    pub fn is_released(&self) -> bool {
        self.is_released
    }

    /// What is lacking, if the log now holds the blocks at these heights `whole`. They are given afresh, so that a leap, or
    /// an archivist that is stuck, shows at once.
    pub fn shortfall(&self, chain: &Chain, whole: RangeInclusive<Height>) -> Option<Shortfall> {
        let blocks = volume_blocks(chain);
        let complete = whole.end() / blocks;
        let unseen = complete.saturating_sub(self.surveyed);
        // The volume that has just ended takes a moment to code.
        let is_fresh = (unseen > 0 || self.is_last_lacking)
            && whole.contains(&((complete * blocks + 1).saturating_sub(blocks)));
        let shares = self.lacking + unseen - u64::from(is_fresh);
        let left = self.cost.map(|(bytes, time)| (bytes * shares, time.mul_f64(shares as f64)));
        let shares = shares + self.unchecked;
        (shares > 0).then_some(Shortfall { shares, stuck: self.stuck, left })
    }
}
