//! Ties the blocks that an operator brings to the chain that we have.
//!
//! A retired committee's certificates prove nothing, so such a block is taken only if we know its hash. Where our disk does not
//! tell that, the operator first shows us the headers above it, from the top down.

use std::collections::BTreeMap;

use tidewater_chain::{FinalityProof, Hash, Height, ProofError};

use crate::context::{Terms, held_hash};
use crate::label::Label;
use crate::shelf::Shelf;
use crate::{Disk, Volume};

/// So many volumes above a block are searched for a share of our own. Each has its volume's headers.
pub(crate) const NEAR_VOLUMES: Volume = 64;

/// Why a block from the operator is not taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Its proof fails, or is a retired committee's while nothing ties it.
    #[error(transparent)]
    Unproven(#[from] ProofError),
    /// Hashes tie another block to its height.
    #[error(
        "the chain has another block at height {0}, so retired keys have forged this one; use another source"
    )]
    Forged(Height),
}

/// The hashes that the operator's headers have shown, by height.
#[derive(Default)]
pub(crate) struct Ties(BTreeMap<Height, Hash>);

impl Ties {
    fn hash(&self, terms: &Terms, (disk, shelf): (&dyn Disk, &Shelf), height: Height) -> Option<Hash> {
        let shelved = |height| {
            let volume = Some(terms.volume_of(height)).filter(|&it| !shelf.is_forged(it))?;
            let label = Label::read(terms, disk, volume).ok()?;
            label.catalogue.manifest.headers.iter().find(|it| it.height == height).copied()
        };
        (self.0.get(&height).copied())
            .or_else(|| held_hash(&terms.chain.id(), disk, height))
            .or_else(|| shelved(height).map(|header| header.id(&terms.chain.id()).hash))
            .or_else(|| shelved(height + 1).map(|header| header.parent.hash))
    }

    /// The first block from `height` on that would pass as it is, if it is true.
    pub(crate) fn start(&self, terms: &Terms, (disk, shelf): (&dyn Disk, &Shelf), height: Height) -> Height {
        let (chain, volume) = (&terms.chain, terms.volume_of(height));
        let later = chain.epochs().skip(chain.epoch_at_height(height).number as usize);
        let signed = later.filter(|it| !chain.is_retired(it)).map(|it| it.first_height.max(height)).next();
        let shown = self.0.range(height..).next().map(|(&it, _)| it);
        let passes = signed.into_iter().chain(shown).min().unwrap_or(height);

        let shelved = (volume + 1..).take(NEAR_VOLUMES as usize).map(|it| *terms.heights(it).start());
        let left = disk.left_behind().into_iter().map(|it| it.start);
        let held = shelved.chain(left).chain(disk.next_rescued(height)).chain([disk.first()]);
        let mut parents = Vec::from_iter(held.map(|it| it.saturating_sub(1)).chain([height]));
        parents.retain(|it| (height..passes).contains(it));
        parents.sort_unstable();
        parents.into_iter().find(|&it| self.hash(terms, (disk, shelf), it).is_some()).unwrap_or(passes)
    }

    /// Lets the block of `proof` pass, and with it its parent.
    pub(crate) fn admit(
        &mut self,
        terms: &Terms,
        (disk, shelf): (&dyn Disk, &Shelf),
        proof: &FinalityProof,
    ) -> Result<(), Refusal> {
        let (height, signed) = (proof.header.height, proof.verify(&*terms.verifier));
        if signed.is_err_and(|it| it != ProofError::Untied) {
            signed?;
        }
        match self.hash(terms, (disk, shelf), height) {
            Some(hash) if hash != proof.header.id(&terms.chain.id()).hash => {
                return Err(Refusal::Forged(height));
            }
            Some(_) => {}
            None => _ = signed?,
        }
        if height > 1 && terms.is_retired(height - 1) {
            self.0.insert(height - 1, proof.header.parent.hash);
        }
        Ok(())
    }

    /// The operator has brought the block at `height`, and brings them in order.
    pub(crate) fn forget_below(&mut self, height: Height) {
        self.0 = self.0.split_off(&height);
    }
}
