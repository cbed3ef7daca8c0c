//! How the index lies in its database.
//!
//! A key is an era, then the start of an address's hash, then a block of that era. With the era first, new keys all fall after the
//! old eras, which the database therefore never writes again. So a block costs as much after years as on the first day.

use std::fs;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fjall::compaction::Leveled;
use fjall::config::FilterPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use tidewater_chain::{Address, Block, Hash, Height, MAX_BLOCK_LIMIT};
use xxhash_rust::xxh3::xxh3_128;

/// About seven minutes. Longer eras cost more to write, and shorter ones more to search.
pub(super) const ERA_BLOCKS: Height = 1024;
/// Of its hash, for anyone can pay an address that begins like another, and so fill that one's pages with blocks of no concern.
const ADDRESS_BYTES: usize = 12;
const MEMTABLE_BYTES: u64 = 32 << 20;
const JOURNAL_BYTES: u64 = 128 << 20;
/// With the default of 4, merging writes half as much again.
const TABLES_PER_MERGE: u8 = 12;
/// Both are below what the database waits at, which is 20 and 4.
pub(super) const MAX_UNMERGED_TABLES: usize = 16;
const MAX_UNWRITTEN_TABLES: usize = 2;
/// Two eras of full blocks. Merges touch no older keys.
const MAX_KEYS_MERGED: usize = 100_000_000;
/// The server leaves 512 descriptors to all but its clients. The database's default is 900.
const MAX_OPEN_TABLES: usize = 256;
/// No index comes near so many writes, and the database aborts at twice that.
const MAX_WRITES: u64 = 1 << 62;

/// A key's value has a byte for each run of so many transfers that mentions the address. Release 0.1.0 left it empty.
pub(super) const RUN_TRANSFERS: u32 = 512;
const _: () = assert!(MAX_BLOCK_LIMIT <= RUN_TRANSFERS as usize * 256);

/// What a key says of its block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fact {
    /// All its keys are there. This names the chain, so that an index which another has left hides nothing.
    Indexed([u8; ADDRESS_BYTES]),
    Mentions([u8; ADDRESS_BYTES]),
    /// It may be dated before its parent. Release 0.1.0 wrote no such key, and on its chains no block is.
    LeapsBack,
}

impl Fact {
    pub(super) fn indexed(chain: Hash) -> Self {
        Self::Indexed(*chain.0.first_chunk().expect("a hash has 32 bytes"))
    }

    pub(crate) fn mentions(address: &Address) -> Self {
        Self::Mentions(*Hash::of(&[&address.0]).0.first_chunk().expect("a hash has 32 bytes"))
    }

    pub(super) fn key(self, height: Height) -> [u8; ADDRESS_BYTES + 7] {
        let mut key = [0; ADDRESS_BYTES + 7];
        key[..4].copy_from_slice(&((height / ERA_BLOCKS) as u32).to_be_bytes());
        // Older builds wrote the kinds 0 and 1, with no hash. So neither build takes the other's blocks for indexed.
        let (kind, address) = match self {
            Self::Indexed(chain) => (2, chain),
            Self::Mentions(address) => (3, address),
            Self::LeapsBack => (4, [0; ADDRESS_BYTES]),
        };
        key[4] = kind;
        key[5..][..ADDRESS_BYTES].copy_from_slice(&address);
        key[5 + ADDRESS_BYTES..].copy_from_slice(&((height % ERA_BLOCKS) as u16).to_be_bytes());
        key
    }
}

fn height_of(key: &[u8]) -> Height {
    let era = key.first_chunk().map_or(0, |era| u32::from_be_bytes(*era));
    Height::from(era) * ERA_BLOCKS + Height::from(key.last_chunk().map_or(0, |it| u16::from_be_bytes(*it)))
}

/// The database writes a checksum of each list of its tables, but never reads it. A list with one bit wrong can abort it, or
/// have it remove a table in silence, and with it some of the keys of blocks that still count as indexed.
///
/// The file `current` has the list's number in 8 bytes, and then the checksum in 16.
fn check_lists_of_tables(dir: &Path) -> fjall::Result<()> {
    let keyspaces = dir.join("keyspaces");
    if !keyspaces.try_exists()? {
        return Ok(());
    }
    for keyspace in fs::read_dir(keyspaces)? {
        let keyspace = keyspace?.path();
        let current = fs::read(keyspace.join("current"))?;
        let (number, rest) = current.split_first_chunk().ok_or(fjall::Error::Unrecoverable)?;
        let list = fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(*number))))?;
        if !rest.starts_with(&xxh3_128(&list).to_le_bytes()) {
            return Err(fjall::Error::Unrecoverable);
        }
    }
    Ok(())
}

pub(super) struct Keys {
    pub(super) keyspace: Keyspace,
    pub(super) database: Database,
    indexed: Fact,
}

impl Keys {
    pub(super) fn open(dir: &Path, chain: Hash) -> fjall::Result<Self> {
        check_lists_of_tables(dir)?;
        let builder = Database::builder(dir).worker_threads(2).max_journaling_size(JOURNAL_BYTES);
        let database = builder.max_cached_files(Some(MAX_OPEN_TABLES)).open()?;
        // No checksum covers this count in the journal.
        if database.seqno() > MAX_WRITES {
            return Err(fjall::Error::Unrecoverable);
        }
        // Filters serve only the search for one whole key.
        let options = || {
            KeyspaceCreateOptions::default()
                .filter_policy(FilterPolicy::disabled())
                .max_memtable_size(MEMTABLE_BYTES)
                .compaction_strategy(Arc::new(Leveled::default().with_l0_threshold(TABLES_PER_MERGE)))
        };
        Ok(Self {
            keyspace: database.keyspace("mentions", options)?,
            database,
            indexed: Fact::indexed(chain),
        })
    }

    /// After which height the index begins, and up to which it is complete from there. It begins no later than the log,
    /// which is after `base`: damage can take that on to another snapshot, and statements must not lose what lies before.
    pub(super) fn extent(&self, base: Height) -> fjall::Result<(Height, Height)> {
        let (Some(first), Some(last)) = (self.keyspace.first_key_value(), self.keyspace.last_key_value())
        else {
            return Ok((base, base));
        };
        let base = base.min(height_of(&first.key()?).saturating_sub(1));
        // A damaged journal loses blocks, and a later one may have days more. So a gap can be anywhere.
        let (mut complete, era) = (base, height_of(&last.key()?) / ERA_BLOCKS);
        for height in self.heights(self.indexed, base + 1..=((era + 1) * ERA_BLOCKS - 1).max(base + 1)) {
            if height? != complete + 1 {
                break;
            }
            complete += 1;
        }
        Ok((base, complete))
    }

    /// Reads all that a merge may.
    pub(super) fn read_latest(&self) -> fjall::Result<()> {
        self.keyspace.iter().rev().take(MAX_KEYS_MERGED).try_for_each(|it| it.key().map(drop))
    }

    /// The database would make a write wait for its threads too, but for ever if a full disk stops them meanwhile.
    fn wait_for_room(&self) -> fjall::Result<()> {
        while self.keyspace.l0_table_count() >= MAX_UNMERGED_TABLES
            || self.keyspace.sealed_memtable_count() >= MAX_UNWRITTEN_TABLES
        {
            // This fails once one of them has.
            self.database.persist(PersistMode::Buffer)?;
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    pub(super) fn add(&self, block: &Block, may_leap_back: bool) -> fjall::Result<()> {
        self.wait_for_room()?;
        let payments = block.body().transfers().iter().map(|transfer| &transfer.payment);
        let mentions = payments.zip(0..).flat_map(|(payment, place)| {
            [&payment.sender, &payment.receiver].map(|it| (Fact::mentions(it), (place / RUN_TRANSFERS) as u8))
        });
        let mut mentions = Vec::from_iter(mentions);
        mentions.sort_unstable();
        mentions.dedup();
        let (mut batch, height, mut runs) = (self.database.batch(), block.header().height, Vec::new());
        batch.insert(&self.keyspace, self.indexed.key(height), []);
        if may_leap_back {
            batch.insert(&self.keyspace, Fact::LeapsBack.key(height), []);
        }
        for same in mentions.chunk_by(|one, next| one.0 == next.0) {
            runs.splice(.., same.iter().map(|(_, run)| *run));
            batch.insert(&self.keyspace, same[0].0.key(height), &runs[..]);
        }
        batch.commit()
    }

    /// The blocks among `heights` of which `fact` holds, in order.
    pub(super) fn heights(
        &self,
        fact: Fact,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = fjall::Result<Height>> {
        self.entries(fact, heights).map(|entry| Ok(entry?.0))
    }

    /// The same, each with the places of its runs.
    pub(super) fn entries(
        &self,
        fact: Fact,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = fjall::Result<(Height, Vec<Range<u32>>)>> {
        let places = |&run: &u8| u32::from(run) * RUN_TRANSFERS..(u32::from(run) + 1) * RUN_TRANSFERS;
        let (first, last) = heights.into_inner();
        (first / ERA_BLOCKS..=last / ERA_BLOCKS).flat_map(move |era| {
            let (first, last) = (first.max(era * ERA_BLOCKS), last.min((era + 1) * ERA_BLOCKS - 1));
            self.keyspace.range(fact.key(first)..=fact.key(last)).map(move |it| {
                let (key, runs) = it.into_inner()?;
                Ok((height_of(&key), runs.iter().map(places).collect()))
            })
        })
    }
}
