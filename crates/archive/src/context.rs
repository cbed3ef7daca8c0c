//! What every part of the archivist works with.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rand_chacha::ChaCha8Rng;
use tidewater_chain::{Chain, Committee, Finality, Header, Height, ValidatorId, Verifier};
use tidewater_rotor::Time;

use crate::policy::{CALLS_AHEAD, MAX_VOLUME_BLOCKS, MOST_VOLUMES_AHEAD, SWAMPED_COST};
use crate::{Code, Counter, Custody, Disk, Message, Outlook, Output};

/// Volume `v` holds the blocks from height `v * volume_blocks + 1` on.
pub type Volume = u64;

/// How many blocks make a volume of `chain`. With a quarter of the replay window, a transfer lies in one of five,
/// and every snapshot is of a volume's last block.
pub fn volume_blocks(chain: &Chain) -> Height {
    (chain.replay_window() / 4).clamp(1, MAX_VOLUME_BLOCKS)
}

/// What never changes.
pub(crate) struct Terms {
    pub(crate) chain: Arc<Chain>,
    /// Whose stake the volumes are coded for.
    pub(crate) committee: Arc<Committee>,
    pub(crate) verifier: Arc<dyn Verifier>,
    pub(crate) me: ValidatorId,
    pub(crate) code: Code,
    pub(crate) retained: Height,
}

impl Terms {
    pub(crate) fn committee(&self) -> &Committee {
        &self.committee
    }

    pub(crate) fn peers(&self) -> impl Iterator<Item = ValidatorId> {
        self.committee().ids().filter(|&id| id != self.me)
    }

    /// How many volumes may be sent for beyond the one in hand.
    pub(crate) fn volumes_ahead(&self) -> usize {
        (CALLS_AHEAD / self.committee().size()).min(MOST_VOLUMES_AHEAD)
    }

    /// The volume of a block above the genesis.
    pub(crate) fn volume_of(&self, height: Height) -> Volume {
        height.saturating_sub(1) / volume_blocks(&self.chain)
    }

    /// A peer may name any volume, so this saturates.
    pub(crate) fn heights(&self, volume: Volume) -> RangeInclusive<Height> {
        let blocks = volume_blocks(&self.chain);
        let before = volume.saturating_mul(blocks);
        before.saturating_add(1)..=before.saturating_add(blocks)
    }
}

/// For the length of one call.
pub(crate) struct Context<'a> {
    pub(crate) terms: &'a Terms,
    pub(crate) now: Time,
    pub(crate) outlook: Outlook,
    pub(crate) disk: &'a mut dyn Disk,
    pub(crate) rng: &'a mut ChaCha8Rng,
    pub(crate) out: &'a mut Vec<Output>,
}

impl Context<'_> {
    /// The first block from `height` on that we hold whole, or will.
    pub(crate) fn next_whole(&self, height: Height) -> Height {
        // In this order, or a leap in between would hide what it has left behind.
        let first = self.disk.first();
        let left = self.disk.left_behind().into_iter().find(|blocks| blocks.end > height);
        left.map_or(first, |blocks| blocks.start).max(height)
    }

    /// A block's header and its own certificates from our log, for one who can do without those that cannot be read.
    pub(crate) fn entry(&self, height: Height) -> Option<(Header, Option<Finality>)> {
        Some((self.disk.header(height)?, self.disk.certificates(height).flatten()))
    }

    /// The volume that the next final block belongs to. All before it are complete.
    pub(crate) fn open_volume(&self) -> Volume {
        self.terms.volume_of(self.disk.tip() + 1)
    }

    /// Whether all of a volume's blocks are held outside the log.
    pub(crate) fn is_rescued(&self, volume: Volume) -> bool {
        self.terms.heights(volume).all(|height| self.disk.next_rescued(height) == Some(height))
    }

    pub(crate) fn custody(&self, volume: Volume) -> Custody {
        let (first, last) = self.terms.heights(volume).into_inner();
        if first >= self.disk.first() {
            Custody::Whole
        } else if self.is_rescued(volume) {
            Custody::LeftBehind
        } else if first > self.disk.base() {
            Custody::Dropped
        } else if self.disk.left_behind().iter().any(|it| it.contains(&first) && it.contains(&last)) {
            Custody::LeftBehind
        } else {
            Custody::PassedOver
        }
    }

    pub(crate) fn send(&mut self, to: ValidatorId, message: Message) {
        self.out.push(Output::Send(to, vec![message]));
    }

    pub(crate) fn count(&mut self, counter: Counter, amount: usize) {
        self.out.push(Output::Count(counter, amount as u64));
    }

    /// What `bytes` on the wire count for. One who is behind has no live blocks to yield to.
    pub(crate) fn cost(&self, bytes: usize) -> usize {
        if self.outlook.is_swamped && !self.outlook.is_behind { bytes * SWAMPED_COST } else { bytes }
    }
}
