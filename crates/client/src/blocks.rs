//! Whole blocks, and the stream of them that has no gaps.

use std::pin::pin;

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use tidewater_api::FinalBlock;
use tidewater_chain::{Batch, Block, BlockId, Body, FinalityProof, Height, ProofError, Receipt, Verifier};

use crate::failover::Roster;
use crate::reader::within;
use crate::{Client, Endpoint, Error, Fault, Frames, Stretches};

/// A source may trail another validator by this many blocks. Honest validators differ by one or two.
const MAX_LAG_BLOCKS: Height = 3;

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
        transfers.iter().flatten().try_for_each(|it| verifier.chain().check_could_hold(&proof.header, it))?;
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

    /// The block and its proof.
    pub fn into_parts(self) -> (Block, FinalityProof) {
        (self.block, self.proof)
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

/// Checks that `proof` is that of the final block at `height`.
pub fn check_proof(proof: &FinalityProof, height: Height, verifier: &dyn Verifier) -> Result<(), Fault> {
    if proof.header.height != height {
        return Err(Fault::Wrong("the block is of another height"));
    }
    Ok(proof.verify(verifier).map(drop)?)
}

/// Final blocks, each once and the child of the one before. When a validator dies, lies, is slow over a block or trails another, the
/// stream goes on from the same height at another.
pub struct Blocks(BoxStream<'static, Result<ProvenBlock, Error>>);

impl Blocks {
    pub(crate) fn new(client: Client, from: Height) -> Self {
        let (roster, heights) = (client.roster.fork(), heights_in_turn(client.clone()));
        let follower = Follower { client, roster, height: from.max(1), parent: None, source: None, heights };
        // The stream owns the work in progress, which so outlives a cancelled call of `next`.
        Self(stream::unfold(follower, |mut it| async { Some((it.next().await, it)) }).boxed())
    }

    /// Waits for the next block. Cancel safe.
    ///
    /// An error means that every validator has just been tried in vain, as when the chain has stalled. Nothing is
    /// lost: call this again.
    pub async fn next(&mut self) -> Result<ProvenBlock, Error> {
        self.0.next().await.expect("the stream has no end")
    }
}

struct Follower {
    client: Client,
    /// Its own, so that a validator cannot get the stream back by answering some other question.
    roster: Roster,
    /// The height of the next block.
    height: Height,
    /// The block before it, which it must name. Retired keys can certify others.
    parent: Option<BlockId>,
    /// The open stream from the preferred validator.
    source: Option<Frames>,
    /// Pace alone cannot tell a source that holds blocks back from a chain that has no more. Another's height can.
    heights: BoxStream<'static, (usize, Height)>,
}

impl Follower {
    async fn next(&mut self) -> Result<ProvenBlock, Error> {
        let Self { client, roster, height, parent, source, heights } = self;
        let (wanted, mut ahead) = (*height, None);
        let answer = {
            let question = |validator| block_from(client, validator, source.take(), wanted, *parent);
            let mut answer = pin!(roster.ask_or_pause(&client.timing, question));
            loop {
                tokio::select! {
                    biased;
                    answer = &mut answer => break answer,
                    Some((place, reached)) = heights.next() => {
                        if reached.saturating_sub(wanted) >= MAX_LAG_BLOCKS {
                            ahead = Some(place);
                        }
                    }
                }
            }
        };
        let (block, frames) = answer.map_err(Error::Unanswered)?;
        match ahead {
            Some(place) if place != roster.preferred() => roster.prefer(place),
            _ => *source = Some(frames),
        }
        (*height, *parent) = (wanted + 1, Some(block.block.id()));
        Ok(block)
    }
}

/// The block at `height` and the stream that it came from, which is `open` or else a new one.
async fn block_from(
    client: &Client,
    validator: &Endpoint,
    open: Option<Frames>,
    height: Height,
    parent: Option<BlockId>,
) -> Result<(ProvenBlock, Frames), Fault> {
    let silence = client.timing.patience * 2;
    let mut frames = match open {
        Some(frames) => frames,
        None => within(silence, Stretches::blocks(validator, height, true)).await?,
    };
    let block = frames.next(silence).await?.ok_or(Fault::Absent)?;
    if parent.is_some_and(|parent| parent != block.proof.header.parent) {
        return Err(ProofError::BrokenChain.into());
    }
    Ok((client.check_block(validator, block, height).await?, frames))
}

/// The place and the proven height of one validator after another, round and round, with a pause before each.
fn heights_in_turn(client: Client) -> BoxStream<'static, (usize, Height)> {
    let validators: Vec<_> = client.roster.in_turn().map(|(place, it)| (place, it.clone())).collect();
    let look = move |(place, validator)| {
        let client = client.clone();
        async move {
            tokio::time::sleep(client.timing.patience).await;
            Some((place, within(client.timing.patience * 2, client.height_from(&validator)).await.ok()?))
        }
    };
    // The first in turn is the source to begin with.
    stream::iter(validators.into_iter().cycle().skip(1)).filter_map(look).boxed()
}
