//! Whole blocks that are kept outside the log while their volume has too few shares, one to a file.
//!
//! They lie among the shares, and their checksums do not depend on the folder, so a copy of `shares/` takes them along. A file is
//! the size of its head in four bytes, the head with its checksum, and the transfers.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_chain::{Finality, Hash, Header, Height, MAX_BLOCK_LIMIT, TRANSFER_BYTES, Transfer};

use crate::entry::decode_transfers;
use crate::error::{Context, Result};
use crate::files::{PacedFile, if_present, list, remove, remove_drafts, sync_path};
use crate::reads::{PAGE_BYTES, read_once};
use crate::seal::{CHECKSUM_BYTES, checksum, encode, seal, unseal};
use crate::task::Closing;

const SIZE_BYTES: usize = size_of::<u32>();

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    header: Header,
    finality: Option<Finality>,
    /// Of the transfers.
    checksum: u64,
}

/// Reads and writes the files. One that is found damaged counts as missing from then on, so that it can be brought again.
#[derive(Debug)]
pub struct Rescued {
    dir: PathBuf,
    seed: u64,
    held: Mutex<Held>,
}

/// The room that each file takes, and that all do.
#[derive(Debug, Default)]
struct Held {
    sizes: BTreeMap<Height, u64>,
    bytes: u64,
}

impl Held {
    fn insert(&mut self, height: Height, length: u64) {
        let size = length.next_multiple_of(PAGE_BYTES);
        self.bytes = self.bytes + size - self.sizes.insert(height, size).unwrap_or(0);
    }

    fn remove(&mut self, height: Height) {
        self.bytes -= self.sizes.remove(&height).unwrap_or(0);
    }
}

impl Rescued {
    pub(crate) fn open(dir: PathBuf, chain_id: Hash) -> Result<Self> {
        let rescued = Self { dir, seed: checksum(0, &chain_id.0), held: Mutex::default() };
        if rescued.dir.exists() {
            remove_drafts(&rescued.dir)?;
            for height in list(&rescued.dir, |name| name.parse().ok().filter(|_| name.len() == 12))? {
                let length = rescued.path(height).metadata().map_or(0, |it| it.len());
                rescued.held.lock().insert(height, length);
            }
        }
        Ok(rescued)
    }

    fn path(&self, height: Height) -> PathBuf {
        self.dir.join(format!("{height:012}"))
    }

    /// The first that is held from `height` on.
    pub fn next(&self, height: Height) -> Option<Height> {
        self.held.lock().sizes.range(height..).next().map(|(&height, _)| height)
    }

    /// The room that all take.
    pub fn bytes(&self) -> u64 {
        self.held.lock().bytes
    }

    /// Keeps a final block, with its own certificates if it has any. It is durable once this returns.
    pub fn put(&self, header: Header, finality: Option<Finality>, transfers: &[Transfer]) -> Result<()> {
        if !self.dir.exists() {
            fs::create_dir(&self.dir).context("create", &self.dir)?;
            sync_path(&self.dir.join(".."))?;
        }
        let (height, seed) = (header.height, self.seed ^ header.height);
        let body = Transfer::bytes_of(transfers).to_vec();
        let head = Head { header, finality, checksum: checksum(seed, &body) };
        let head = seal(seed, &head, encode(&head).len() + CHECKSUM_BYTES);
        let bytes = [encode(&(head.len() as u32)), head, body].concat();
        let mut file = PacedFile::create(&self.dir, "block", Closing::begun())?;
        file.append(&bytes)?;
        file.finish(&self.path(height))?;
        self.held.lock().insert(height, bytes.len() as u64);
        Ok(())
    }

    /// A block's header and its own certificates.
    pub fn entry(&self, height: Height) -> Result<Option<(Header, Option<Finality>)>> {
        self.if_sound(height, || Ok(self.head(height)?.map(|(head, _)| (head.header, head.finality))))
    }

    /// A block's transfers.
    pub fn transfers(&self, height: Height) -> Result<Option<Vec<Transfer>>> {
        self.if_sound(height, || {
            let Some((head, end)) = self.head(height)? else { return Ok(None) };
            let body = self.read(height, end, head.header.transfers as usize * TRANSFER_BYTES)?;
            Ok((checksum(self.seed ^ height, &body) == head.checksum)
                .then(|| decode_transfers(&body).collect()))
        })
    }

    /// Gives up those at these `heights`.
    pub fn release(&self, heights: RangeInclusive<Height>) -> Result<()> {
        while let Some(height) = self.next(*heights.start()).filter(|it| heights.contains(it)) {
            remove(&self.path(height))?;
            self.held.lock().remove(height);
        }
        Ok(())
    }

    fn if_sound<T>(&self, height: Height, read: impl FnOnce() -> Result<Option<T>>) -> Result<Option<T>> {
        if self.next(height) != Some(height) {
            return Ok(None);
        }
        let found = read()?;
        if found.is_none() {
            tracing::warn!(height, "a rescued block is damaged; `tidewater restore` can bring it again");
            self.release(height..=height)?;
        }
        Ok(found)
    }

    /// With where it ends.
    fn head(&self, height: Height) -> Result<Option<(Head, usize)>> {
        let Ok(size) = u32::try_from_slice(&self.read(height, 0, SIZE_BYTES)?) else { return Ok(None) };
        let bytes = self.read(height, SIZE_BYTES, size as usize)?;
        Ok(unseal(self.seed ^ height, &bytes).map(|head| (head, SIZE_BYTES + bytes.len())))
    }

    fn read(&self, height: Height, offset: usize, length: usize) -> Result<Vec<u8>> {
        let (path, length) = (self.path(height), length.min(MAX_BLOCK_LIMIT * TRANSFER_BYTES));
        let bytes = File::open(&path).and_then(|file| read_once(&file, offset as u64, length)?.or_fail());
        Ok(if_present(bytes).context("read", &path)?.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;

    use super::*;

    #[test]
    fn the_largest_block_can_be_rescued() -> Result<()> {
        let (dir, test) = (tempfile::tempdir().unwrap(), TestChain::new(&[1]));
        let rescued = Rescued::open(dir.path().join("rescued"), test.chain.id())?;
        let transfers = vec![test.transfer(0, 1, 1, 0, 9); MAX_BLOCK_LIMIT];
        rescued.put(
            Header { height: 7, transfers: MAX_BLOCK_LIMIT as u32, ..Header::GENESIS },
            None,
            &transfers,
        )?;
        assert!(rescued.transfers(7)? == Some(transfers));
        Ok(())
    }

    #[test]
    fn a_rescued_block_outlasts_a_restart_and_no_damage_to_it_is_believed() -> Result<()> {
        let (dir, test) = (tempfile::tempdir().unwrap(), TestChain::new(&[1]));
        let open = || Rescued::open(dir.path().join("rescued"), test.chain.id());
        let (header, transfers) =
            (Header { height: 7, transfers: 1, ..Header::GENESIS }, [test.transfer(0, 1, 1, 0, 9)]);
        open()?.put(header, None, &transfers)?;
        let rescued = open()?;
        assert_eq!((rescued.next(1), rescued.next(8), rescued.bytes()), (Some(7), None, PAGE_BYTES));
        assert_eq!(
            (rescued.entry(7)?, rescued.transfers(7)?),
            (Some((header, None)), Some(transfers.to_vec()))
        );

        let sound = fs::read(rescued.path(7)).unwrap();
        for place in 0..sound.len() {
            let mut bytes = sound.clone();
            bytes[place] ^= 0x80;
            fs::write(rescued.path(7), bytes).unwrap();
            let rescued = open()?;
            assert_eq!((rescued.transfers(7)?, rescued.next(1), rescued.bytes()), (None, None, 0), "{place}");
        }
        Ok(())
    }
}
