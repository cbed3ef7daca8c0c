//! The APIs that a follower follows, and the ways in which they lie.

use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_api::FinalBlock;
use tidewater_chain::{Batch, Block, Body, FinalityProof, Hash, Header, Height};

use super::HostId;

/// A validator's API.
#[derive(Debug, Clone, Copy)]
pub(super) struct Source {
    pub(super) host: HostId,
    /// One with a trick knows all that is final, is always in reach, and passes no transfer on.
    pub(super) trick: Option<Trick>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Trick {
    /// It says that the chain has come only half as far.
    Stale,
    /// It proves each block through as many later ones as it can.
    Roundabout,
    /// Half of its answers are false.
    Forging,
}

impl Trick {
    pub(super) const ALL: [Self; 3] = [Self::Stale, Self::Roundabout, Self::Forging];
}

/// The final blocks, and all their proofs, from height 1.
#[derive(Clone, Copy)]
pub(super) struct Truth<'a> {
    pub(super) chain_id: Hash,
    pub(super) blocks: &'a [Arc<Block>],
    pub(super) proofs: &'a [Vec<FinalityProof>],
}

impl Truth<'_> {
    /// The height that one with this `trick` gives out as its own.
    pub(super) fn claim(self, trick: Trick, rng: &mut impl Rng) -> Height {
        let height = self.blocks.len() as Height;
        match trick {
            Trick::Stale => height / 2,
            Trick::Roundabout => height,
            Trick::Forging => height + rng.random_range(0..2),
        }
    }

    /// What one with this `trick` answers when it is asked for the block at `height`.
    pub(super) fn answer(
        self,
        trick: Option<Trick>,
        height: Height,
        rng: &mut impl Rng,
    ) -> Option<FinalBlock> {
        match (trick, self.block(height, rng)) {
            (Some(Trick::Forging), None) => self.made_up(height, rng),
            (Some(Trick::Forging), Some(block)) if rng.random() => self.forge(block, rng),
            (Some(Trick::Roundabout), Some(FinalBlock { proof, transfers })) => {
                let last = self.proofs.last()?.choose(rng)?;
                let later = self.blocks[height as usize..].iter().map(|block| *block.header());
                let descendants = later.chain(last.descendants.iter().copied()).collect();
                let proof = FinalityProof { descendants, finality: last.finality.clone(), ..proof };
                Some(FinalBlock { proof, transfers })
            }
            (_, block) => block,
        }
    }

    fn block(self, height: Height, rng: &mut impl Rng) -> Option<FinalBlock> {
        let place = height.checked_sub(1)? as usize;
        let proof = self.proofs.get(place)?.choose(rng)?.clone();
        Some(FinalBlock { proof, transfers: Some(self.blocks[place].body().transfers().to_vec()) })
    }

    fn forge(self, FinalBlock { proof, transfers }: FinalBlock, rng: &mut impl Rng) -> Option<FinalBlock> {
        let (height, mut transfers) = (proof.header.height, transfers?);
        match rng.random_range(0..4) {
            0 => return self.made_up(height, rng),
            1 => return self.block(rng.random_range(height - 1..=height + 1), rng),
            2 => transfers.reverse(),
            _ => drop(transfers.pop()),
        }
        Some(FinalBlock { proof, transfers: Some(transfers) })
    }

    /// An empty block that the ledger would take, with the certificates of another.
    fn made_up(self, height: Height, rng: &mut impl Rng) -> Option<FinalBlock> {
        let parent = self.block(height - 1, rng).map_or(Header::GENESIS, |parent| parent.proof.header);
        let body = Body::from(&Batch::default());
        let header = *Block::seal(&self.chain_id, parent.slot + 1, &parent, u16::MAX, body).header();
        let proof = FinalityProof { header, ..self.proofs.last()?.choose(rng)?.clone() };
        Some(FinalBlock { proof, transfers: Some(Vec::new()) })
    }
}
