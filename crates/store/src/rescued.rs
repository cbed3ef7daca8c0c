//! [Loose blocks](crate::loose_block) that are kept while their volume has too few shares, one to a file.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use parking_lot::Mutex;
use tidewater_chain::{Finality, Hash, Header, Height, Transfer};

use crate::error::{Context, Result};
use crate::files::{PacedFile, list, remove, remove_drafts, sync_path};
use crate::loose_block::LooseBlock;
use crate::reads::PAGE_BYTES;
use crate::task::Closing;

/// Reads and writes the files. One that is found damaged counts as missing from then on, so that it can be brought again.
#[derive(Debug)]
pub struct Rescued {
    dir: PathBuf,
    chain_id: Hash,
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
        let rescued = Self { dir, chain_id, held: Mutex::default() };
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
        let (height, bytes) =
            (header.height, LooseBlock::encode(&self.chain_id, header, finality, transfers));
        let mut file = PacedFile::create(&self.dir, "block", Closing::begun())?;
        file.append(&bytes)?;
        file.finish(&self.path(height))?;
        self.held.lock().insert(height, bytes.len() as u64);
        Ok(())
    }

    /// A block's header and its own certificates.
    pub fn entry(&self, height: Height) -> Result<Option<(Header, Option<Finality>)>> {
        self.if_sound(height, LooseBlock::entry)
    }

    /// A block's transfers.
    pub fn transfers(&self, height: Height) -> Result<Option<Vec<Transfer>>> {
        self.if_sound(height, LooseBlock::transfers)
    }

    /// Gives up those at these `heights`.
    pub fn release(&self, heights: RangeInclusive<Height>) -> Result<()> {
        while let Some(height) = self.next(*heights.start()).filter(|it| heights.contains(it)) {
            remove(&self.path(height))?;
            self.held.lock().remove(height);
        }
        Ok(())
    }

    fn if_sound<T>(&self, height: Height, read: fn(&LooseBlock) -> Result<Option<T>>) -> Result<Option<T>> {
        if self.next(height) != Some(height) {
            return Ok(None);
        }
        let found =
            read(&LooseBlock { chain_id: self.chain_id, height, path: self.path(height), offset: 0 })?;
        if found.is_none() {
            tracing::warn!(height, "a rescued block is damaged; `tidewater restore` can bring it again");
            self.release(height..=height)?;
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::MAX_BLOCK_LIMIT;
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
