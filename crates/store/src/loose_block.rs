//! A whole block outside the log: the size of its head in four bytes, the head with its checksum, and the transfers.
//!
//! The checksums do not depend on the folder, so a copy of `shares/` takes such blocks along.

use std::fs::File;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Finality, Hash, Header, Height, MAX_BLOCK_LIMIT, TRANSFER_BYTES, Transfer};

use crate::entry::decode_transfers;
use crate::error::{Context, Result};
use crate::files::if_present;
use crate::reads::read_once;
use crate::seal::{CHECKSUM_BYTES, checksum, encode, seal, unseal};

const SIZE_BYTES: usize = size_of::<u32>();

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    header: Header,
    finality: Option<Finality>,
    /// Of the transfers.
    checksum: u64,
}

fn seed(chain_id: &Hash, height: Height) -> u64 {
    checksum(0, &chain_id.0) ^ height
}

/// Where one should be. Reading it gives `None` if it is missing or damaged.
pub(crate) struct LooseBlock {
    pub(crate) chain_id: Hash,
    pub(crate) height: Height,
    pub(crate) path: PathBuf,
    pub(crate) offset: u64,
}

impl LooseBlock {
    pub(crate) fn encode(
        chain_id: &Hash,
        header: Header,
        finality: Option<Finality>,
        transfers: &[Transfer],
    ) -> Vec<u8> {
        let (seed, body) = (seed(chain_id, header.height), Transfer::bytes_of(transfers));
        let head = Head { header, finality, checksum: checksum(seed, body) };
        let head = seal(seed, &head, encode(&head).len() + CHECKSUM_BYTES);
        [&encode(&(head.len() as u32)), &head, body].concat()
    }

    /// Its header and its own certificates.
    pub(crate) fn entry(&self) -> Result<Option<(Header, Option<Finality>)>> {
        Ok(self.head()?.map(|(head, _)| (head.header, head.finality)))
    }

    pub(crate) fn transfers(&self) -> Result<Option<Vec<Transfer>>> {
        let Some((head, end)) = self.head()? else { return Ok(None) };
        let body = self.read(end, head.header.transfers as usize * TRANSFER_BYTES)?;
        let is_sound = checksum(seed(&self.chain_id, self.height), &body) == head.checksum;
        Ok(is_sound.then(|| decode_transfers(&body).collect()))
    }

    /// With where it ends.
    fn head(&self) -> Result<Option<(Head, usize)>> {
        let Ok(size) = u32::try_from_slice(&self.read(0, SIZE_BYTES)?) else { return Ok(None) };
        let bytes = self.read(SIZE_BYTES, size as usize)?;
        Ok(unseal(seed(&self.chain_id, self.height), &bytes).map(|head| (head, SIZE_BYTES + bytes.len())))
    }

    /// So many bytes, `skip` after its offset, or fewer if the file lacks them.
    pub(crate) fn read(&self, skip: usize, length: usize) -> Result<Vec<u8>> {
        let (offset, length) = (self.offset + skip as u64, length.min(MAX_BLOCK_LIMIT * TRANSFER_BYTES));
        let bytes = File::open(&self.path).and_then(|file| read_once(&file, offset, length)?.or_fail());
        Ok(if_present(bytes).context("read", &self.path)?.unwrap_or_default())
    }
}
