//! Whole blocks, and the stream of them that has no gaps.

use std::time::Duration;

use tidewater_api::FinalBlock;
use tidewater_chain::{Batch, Block, Body, FinalityProof, Height, Receipt, Verifier};

use crate::reader::within;
use crate::{Client, Endpoint, Error, Fault, Frames};

/// The pause after every validator has failed.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A block that has been checked: it is final, and these are all its transfers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ProvenBlock {
    block: Block,
    proof: FinalityProof,
}

impl ProvenBlock {
    /// Checks that `answer` is the whole final block at `height`.
    pub fn check(answer: FinalBlock, height: Height, verifier: &dyn Verifier) -> Result<Self, Fault> {
        let FinalBlock { proof, transfers } = answer;
        check_proof(&proof, height, verifier)?;
        let chain_id = verifier.chain().id();
        let body = Body::from(&Batch::new(&chain_id, transfers.unwrap_or_default()));
        let block = Block::join(&chain_id, proof.header, body);
        Ok(Self { block: block.ok_or(Fault::Wrong("these are not the block's transfers"))?, proof })
    }

    /// The header, the transfers and their ids.
    pub fn block(&self) -> &Block {
        &self.block
    }

    /// Why it is final.
    pub fn proof(&self) -> &FinalityProof {
        &self.proof
    }

    /// The receipt of the transfer at `index`, if there is one.
    pub fn receipt(&self, index: usize) -> Option<Receipt> {
        let body = self.block.body();
        let transfer = *body.transfers().get(index)?;
        Some(Receipt {
            transfer,
            index: index as u32,
            path: body.tree().path(index),
            block: self.proof.clone(),
        })
    }
}

pub(crate) fn check_proof(
    proof: &FinalityProof,
    height: Height,
    verifier: &dyn Verifier,
) -> Result<(), Fault> {
    if proof.header.height != height {
        return Err(Fault::Wrong("the block is of another height"));
    }
    Ok(proof.verify(verifier).map(drop)?)
}

/// Final blocks, each once and in order. When a validator dies, falls silent or lies, the stream goes on from the
/// same height at another.
pub struct Blocks {
    client: Client,
    height: Height,
    /// The open stream from the validator at this place in the roster.
    source: Option<(usize, Frames)>,
}

impl Blocks {
    pub(crate) fn new(client: Client, from: Height) -> Self {
        Self { client, height: from.max(1), source: None }
    }

    /// Waits for the next block. Cancel safe.
    ///
    /// An error means that every validator has just been tried in vain, as when the chain has stalled. Nothing is
    /// lost: call this again.
    pub async fn next(&mut self) -> Result<ProvenBlock, Error> {
        let (roster, mut faults) = (self.client.roster.clone(), Vec::new());
        for (place, validator) in roster.in_turn() {
            match within(self.client.timing.request, self.next_from(place, validator)).await {
                Ok(block) => {
                    self.height += 1;
                    return Ok(block);
                }
                Err(fault) => faults.push((validator.to_string(), fault)),
            }
            self.source = None;
            roster.prefer(place + 1);
        }
        tokio::time::sleep(RETRY_PAUSE).await;
        Err(Error::Unanswered(faults))
    }

    async fn next_from(&mut self, place: usize, validator: &Endpoint) -> Result<ProvenBlock, Fault> {
        let silence = self.client.timing.patience * 2;
        let frames = match &mut self.source {
            Some((open, frames)) if *open == place => frames,
            source => {
                &mut source.insert((place, within(silence, validator.blocks(self.height, true)).await?)).1
            }
        };
        let block = frames.next(silence).await?.ok_or(Fault::Absent)?;
        ProvenBlock::check(block, self.height, &*self.client.verifier)
    }
}
