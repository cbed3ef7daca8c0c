//! The validator's sample of the history: volumes that it keeps whole after the log has dropped them.
//!
//! A file has one volume's [loose blocks](crate::loose_block), and then the offset of each in eight bytes. It is named after the
//! volume and its own size, so that a start need only list them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tidewater_chain::{Finality, Hash, Header, Height, Transfer};

use crate::error::{Context, Error, Result};
use crate::files::{PacedFile, list, remove, remove_drafts, sync_path};
use crate::loose_block::LooseBlock;
use crate::reads::PAGE_BYTES;
use crate::task::Closing;

const OFFSET_BYTES: u64 = size_of::<u64>() as u64;

struct Draft {
    file: PacedFile,
    next: Height,
    offsets: Vec<u8>,
    length: u64,
}

/// Reads and writes the files. A block that is found damaged counts as missing, and the rest of its volume stays.
pub struct Samples {
    dir: PathBuf,
    chain_id: Hash,
    volume_blocks: Height,
    /// By volume.
    lengths: BTreeMap<u64, u64>,
    bytes: u64,
    damaged: Mutex<BTreeSet<Height>>,
    draft: Option<Draft>,
}

impl Samples {
    pub(crate) fn open(dir: PathBuf, chain_id: Hash, volume_blocks: Height) -> Result<Self> {
        let mut lengths = BTreeMap::new();
        if dir.exists() {
            remove_drafts(&dir)?;
            lengths.extend(list(&dir, |name| {
                let (volume, length) = name.split_once('-').filter(|it| it.1.len() <= 12)?;
                volume.parse::<u64>().ok().zip(length.parse::<u64>().ok())
            })?);
        }
        let bytes = lengths.values().map(|it| it.next_multiple_of(PAGE_BYTES)).sum();
        Ok(Self { dir, chain_id, volume_blocks, lengths, bytes, damaged: Mutex::default(), draft: None })
    }

    fn path(&self, volume: u64, length: u64) -> PathBuf {
        self.dir.join(format!("{volume:09}-{length}"))
    }

    /// A block's volume, and its place there.
    fn place(&self, height: Height) -> (u64, u64) {
        let before = height.wrapping_sub(1);
        (before / self.volume_blocks, before % self.volume_blocks)
    }

    /// The volumes that it has.
    pub fn volumes(&self) -> Vec<u64> {
        self.lengths.keys().copied().collect()
    }

    /// The room that all take.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Whether it has this block, for all that it knows.
    pub fn has(&self, height: Height) -> bool {
        self.lengths.contains_key(&self.place(height).0) && !self.damaged.lock().contains(&height)
    }

    /// Takes a volume's blocks in order. The first begins afresh, and the last makes all durable.
    pub fn add(&mut self, header: Header, finality: Option<Finality>, transfers: &[Transfer]) -> Result<()> {
        let (volume, place) = self.place(header.height);
        if place == 0 {
            fs::create_dir_all(&self.dir).context("create", &self.dir)?;
            let file = PacedFile::create(&self.dir, "volume", Closing::begun())?;
            self.draft = Some(Draft { file, next: header.height, offsets: Vec::new(), length: 0 });
        }
        let draft = self.draft.take().filter(|it| it.next == header.height);
        let mut draft = draft.ok_or(Error::Misuse("a sample's blocks out of order"))?;
        let block = LooseBlock::encode(&self.chain_id, header, finality, transfers);
        draft.file.append(&block)?;
        draft.offsets.extend(draft.length.to_le_bytes());
        (draft.next, draft.length) = (draft.next + 1, draft.length + block.len() as u64);
        if place + 1 < self.volume_blocks {
            self.draft = Some(draft);
            return Ok(());
        }
        let length = draft.length + draft.offsets.len() as u64;
        self.remove(volume)?;
        draft.file.append(&draft.offsets)?;
        draft.file.finish(&self.path(volume, length))?;
        sync_path(&self.dir.join(".."))?;
        self.lengths.insert(volume, length);
        self.bytes += length.next_multiple_of(PAGE_BYTES);
        Ok(())
    }

    /// Gives up a volume.
    pub fn remove(&mut self, volume: u64) -> Result<()> {
        let Some(length) = self.lengths.remove(&volume) else { return Ok(()) };
        self.bytes -= length.next_multiple_of(PAGE_BYTES);
        self.damaged.lock().retain(|&height| self.place(height).0 != volume);
        remove(&self.path(volume, length))
    }

    /// A block's header and its own certificates.
    pub fn entry(&self, height: Height) -> Result<Option<(Header, Option<Finality>)>> {
        self.if_sound(height, LooseBlock::entry)
    }

    /// A block's transfers.
    pub fn transfers(&self, height: Height) -> Result<Option<Vec<Transfer>>> {
        self.if_sound(height, LooseBlock::transfers)
    }

    /// An offset needs no checksum, for no other block passes for this one.
    fn if_sound<T>(&self, height: Height, read: fn(&LooseBlock) -> Result<Option<T>>) -> Result<Option<T>> {
        let (volume, place) = self.place(height);
        let Some(&length) = self.lengths.get(&volume).filter(|_| self.has(height)) else { return Ok(None) };
        let file = LooseBlock { chain_id: self.chain_id, height, path: self.path(volume, length), offset: 0 };
        let listed_at = length.saturating_sub((self.volume_blocks - place) * OFFSET_BYTES);
        let found = match u64::try_from_slice(&file.read(listed_at as usize, OFFSET_BYTES as usize)?) {
            Ok(offset) if offset < length => read(&LooseBlock { offset, ..file })?,
            _ => None,
        };
        if found.is_none() {
            tracing::warn!(height, "an extra copy of an old block is damaged, and is no longer offered");
            self.damaged.lock().insert(height);
        }
        Ok(found)
    }
}

impl std::fmt::Debug for Samples {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Samples").field("dir", &self.dir).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;

    use super::*;

    #[test]
    fn a_sample_counts_only_once_it_is_complete_and_damage_costs_only_its_own_block() -> Result<()> {
        let (dir, test) = (tempfile::tempdir().unwrap(), TestChain::new(&[1]));
        let open = || Samples::open(dir.path().join("sample"), test.chain.id(), 2);
        let header = |height| Header { height, transfers: 1, ..Header::GENESIS };
        let transfers = |height: Height| vec![test.transfer(0, 1, height, 0, 9)];
        let mut samples = open()?;
        [3, 4, 5].into_iter().try_for_each(|it| samples.add(header(it), None, &transfers(it)))?;
        let mut samples = open()?;
        assert_eq!((samples.volumes(), samples.bytes()), (vec![1], PAGE_BYTES));
        assert_eq!([0, 2, 3, 4, 5].map(|it| samples.has(it)), [false, false, true, true, false]);
        assert_eq!(samples.entry(4)?, Some((header(4), None)));

        let path = samples.path(1, samples.lengths[&1]);
        let sound = fs::read(&path).unwrap();
        for place in 0..sound.len() {
            let mut bytes = sound.clone();
            bytes[place] ^= 0x80;
            fs::write(&path, bytes).unwrap();
            let samples = open()?;
            let found = [samples.transfers(3)?, samples.transfers(4)?];
            assert!([[Some(transfers(3)), None], [None, Some(transfers(4))]].contains(&found), "{place}");
            assert_eq!([samples.has(3), samples.has(4)], found.map(|it| it.is_some()));
        }
        samples.remove(1)?;
        assert_eq!((samples.bytes(), open()?.volumes()), (0, vec![]));
        Ok(())
    }
}
