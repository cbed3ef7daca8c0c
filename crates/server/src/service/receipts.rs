//! Reading as little of a final block as a receipt needs.

use std::ops::Range;
use std::sync::Arc;

use tidewater_api::{Code, Problem};
use tidewater_chain::{Block, FinalityProof, Hash, Height, Transfer};
use tidewater_store::Section;

use super::Service;

/// Some or all of a final block's transfers, with their paths.
pub(crate) enum Proven {
    Block(Arc<Block>),
    Section(Section),
}

impl Proven {
    /// Their places in the block.
    pub(crate) fn places(&self) -> Range<u32> {
        match self {
            Self::Block(block) => 0..block.header().transfers,
            Self::Section(section) => section.places(),
        }
    }

    pub(crate) fn transfer(&self, place: u32) -> &Transfer {
        match self {
            Self::Block(block) => &block.body().transfers()[place as usize],
            Self::Section(section) => section.transfer(place),
        }
    }

    pub(crate) fn path(&self, place: u32) -> Vec<Hash> {
        match self {
            Self::Block(block) => block.body().tree().path(place as usize),
            Self::Section(section) => section.path(place),
        }
    }
}

impl Service {
    /// Transfers of the final block at `height`, among them the one at `place`, and the block's proof.
    pub(crate) async fn proven(
        &self,
        height: Height,
        place: u32,
    ) -> Result<(Proven, Arc<FinalityProof>), Problem> {
        if self.archive.cached(height).is_none() && height >= self.archive.first() {
            let turn = self.section_reads.enter().await?;
            let read = self.read_held(height, move |archive| {
                let _held = turn;
                let Some(section) = archive.section(height, place)? else { return Ok(None) };
                Ok(archive.proof(height)?.map(|proof| (Proven::Section(section), Arc::new(proof))))
            });
            if let Ok(Some((section, proof))) = read.await? {
                return Ok((section, self.renew_shared(proof).await));
            }
        }
        let (block, proof) = self.proven_block(height).await?;
        let is_there = place < block.header().transfers;
        is_there.then_some((Proven::Block(block), proof)).ok_or(Code::Unavailable.into())
    }

    /// A block in memory costs nothing, so a merchant who asks again for a fresh receipt waits behind no reader of old ones.
    pub(crate) async fn proven_block(
        &self,
        height: Height,
    ) -> Result<(Arc<Block>, Arc<FinalityProof>), Problem> {
        let (block, proof) = match self.archive.cached(height) {
            Some(block) => (block, self.proof(height).await?),
            None => self.read_block(height, async { Ok(|block, proof| (block, proof)) }).await?,
        };
        Ok((block, self.renew(proof).await.into()))
    }
}
