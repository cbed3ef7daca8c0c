//! One file of cold storage: the chain's id, the block stream's frames of one volume, and a checksum.

use std::fs::File;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use tidewater_api::{FinalBlock, abridge};
use tidewater_chain::{Batch, Block, Body, Chain, FinalityProof, Hash, Header, Height, ProofError};

const MAGIC: &[u8] = b"tidewater/blocks";
const HASH_BYTES: usize = size_of::<Hash>();
/// Part of the format, whatever the size of the archive's volumes.
pub(super) const BLOCKS: Height = 64;

/// A volume's place in the chain, from 0.
pub(super) type Number = u64;

pub(super) fn number_of(height: Height) -> Number {
    height.saturating_sub(1) / BLOCKS
}

pub(super) fn heights(number: Number) -> RangeInclusive<Height> {
    number * BLOCKS + 1..=(number * BLOCKS).saturating_add(BLOCKS)
}

/// A file that is being put together, block by block.
pub(super) struct Draft(Vec<u8>);

impl Draft {
    pub(super) fn new(chain_id: &Hash) -> Self {
        Self([MAGIC, &chain_id.0].concat())
    }

    pub(super) fn push(&mut self, (block, mut proof): (Block, FinalityProof)) {
        // After a long stretch without finality, each proof lists the rest of the stretch. Once in a file is enough.
        if !proof.header.height.is_multiple_of(BLOCKS) {
            abridge(&mut proof, 0);
        }
        FinalBlock::write_frame(&proof, Some(block.body().transfers()), &mut self.0);
    }

    pub(super) fn finish(mut self) -> Vec<u8> {
        self.0.extend(Hash::of(&[&self.0]).0);
        self.0
    }
}

/// The blocks of a file that is whole. Each is the child of the one before, but no signature or transfer has been checked.
pub(super) struct Volume(Vec<FinalBlock>);

impl Volume {
    pub(super) fn read(path: &Path, number: Number, chain_id: &Hash) -> Result<Self> {
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        // Some other file may be of any size.
        file.by_ref().take((MAGIC.len() + HASH_BYTES) as u64).read_to_end(&mut bytes)?;
        ensure!(MAGIC.starts_with(&bytes) || bytes.starts_with(MAGIC), "this is not a file of blocks");
        file.read_to_end(&mut bytes)?;

        let (content, _) = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| Hash::of(&[content]).0 == **checksum)
            .context("its checksum is wrong: it is damaged or cut short")?;
        let (&id, mut frames) = content
            .strip_prefix(MAGIC)
            .and_then(<[u8]>::split_first_chunk)
            .context("this is not a file of blocks")?;
        ensure!(Hash(id) == *chain_id, "it holds blocks of another chain, {}", Hash(id));

        let mut blocks = Vec::<FinalBlock>::new();
        for height in heights(number) {
            // Not by `read_frame`, whose limit is for what a stranger streams. A long proof can pass that.
            let (_length, block) = <(u32, FinalBlock)>::deserialize(&mut frames)
                .ok()
                .with_context(|| format!("block {height} cannot be read: it needs a newer program"))?;
            let header = &block.proof.header;
            ensure!(header.height == height, "it has block {} in the place of {height}", header.height);
            ensure!(
                blocks.last().is_none_or(|last| header.is_child_of(&last.proof.header, chain_id)),
                "block {height} is not the child of the one before: it is forged"
            );
            blocks.push(block);
        }
        ensure!(frames.is_empty(), "something follows its last block");
        Ok(Self(blocks))
    }

    pub(super) fn first(&self) -> &Header {
        &self.0[0].proof.header
    }

    pub(super) fn last(&self) -> &Header {
        &self.0[BLOCKS as usize - 1].proof.header
    }

    fn blocks_from(&self, height: Height) -> &[FinalBlock] {
        &self.0[(height - self.first().height) as usize..]
    }

    /// A proof with no gap: the block's own, or else that of the next block that has one.
    pub(super) fn proof(&self, height: Height) -> FinalityProof {
        let blocks = self.blocks_from(height);
        let is_whole = |proof: &FinalityProof| {
            proof.certified().height.checked_sub(proof.header.height)
                == Some(proof.descendants.len() as Height)
        };
        let end = blocks.iter().position(|it| is_whole(&it.proof)).unwrap_or(0);
        let FinalityProof { descendants, finality, .. } = blocks[end].proof.clone();
        let descendants = blocks[1..=end].iter().map(|it| it.proof.header).chain(descendants).collect();
        FinalityProof { header: blocks[0].proof.header, descendants, finality }
    }

    pub(super) fn block(&self, height: Height) -> FinalBlock {
        FinalBlock { proof: self.proof(height), transfers: self.blocks_from(height)[0].transfers.clone() }
    }

    /// Checks a block's proof and transfers, and says whether that is enough. It is not if its signers have retired.
    pub(super) fn check(&self, height: Height, chain: &Chain) -> Result<bool> {
        let (FinalBlock { proof, transfers }, failure) =
            (self.block(height), || format!("block {height} is not proven"));
        let is_tied = match proof.verify(chain) {
            Err(ProofError::Untied) => false,
            verdict => verdict.map(|_| true).with_context(failure)?,
        };
        let body = Body::from(&Batch::new(&chain.id(), transfers.unwrap_or_default()));
        Block::join(&chain.id(), proof.header, body)
            .context("these are not its transfers")
            .with_context(failure)?;
        Ok(is_tied)
    }
}
