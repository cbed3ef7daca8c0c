//! Checkpoints: the balances at one height, and all else that a restart needs from the log before it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Address, EpochRecord, Header, Height, Reached, Restrictions, Slot};
use tidewater_ledger::{RecentNumbers, Snapshot, SpentBlock};
use xxhash_rust::xxh3::Xxh3;

use crate::error::{Context, Result};
use crate::files::{PacedFile, if_present, list, remove, sync_path};
use crate::folder::{CHECKPOINTS, Folder};
use crate::live::Live;
use crate::reads::{AllRead, Reads};
use crate::seal::{encode, unseal};
use crate::segments::Position;
use crate::task::Closing;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub(crate) tip: Header,
    /// Where the log ended.
    pub(crate) end: Position,
    pub(crate) live: Live,
    pub(crate) recent: RecentNumbers,
    /// The part of the replay window that a leap has passed over. The log has the rest.
    pub(crate) spent: Vec<SpentBlock>,
    pub(crate) opened: Vec<Address>,
    pub(crate) balances: Vec<u64>,
    #[borsh(deserialize_with = "Tail::read")]
    pub(crate) tail: Tail,
}

/// What later releases have added at a checkpoint's end.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Tail {
    pub(crate) history: History,
    pub(crate) frozen: Vec<(Address, Height)>,
    pub(crate) restrictions: Restrictions,
}

impl Tail {
    /// The checkpoints of releases up to 0.2.0 end before it.
    fn read(reader: &mut impl Read) -> io::Result<Self> {
        let mut rest = Vec::new();
        match reader.read_to_end(&mut rest)? {
            0 => Ok(Self {
                history: History { unchecked: Height::MAX, ..History::default() },
                frozen: Vec::new(),
                restrictions: Restrictions::default(),
            }),
            // One that ends before the lasting fence, the frozen accounts or the restrictions has none.
            _ => Self::deserialize_reader(&mut rest.chain(&[0; 8][..])),
        }
    }
}

/// What the blocks up to some height have shown of epochs.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    pub(crate) epochs: Vec<EpochRecord>,
    /// A block up to this height may have announced a change that is not among them.
    pub(crate) unchecked: Height,
    pub(crate) reached: Reached,
    pub(crate) lasting_fence: Option<Slot>,
}

impl History {
    /// Only the latest end is kept among the epochs, so the others are remembered here.
    pub(crate) fn note_end(&mut self, record: &EpochRecord) {
        if let EpochRecord::End(end) = record {
            self.reached.note(&end.boundary);
        }
    }

    pub(crate) fn on_changes_known(&mut self, height: Height) {
        if self.unchecked <= height {
            self.unchecked = 0;
        }
    }
}

#[derive(Clone)]
pub(crate) struct Checkpoints {
    dir: PathBuf,
    salt: u64,
    reads: Reads,
}

impl Checkpoints {
    pub(crate) fn of(folder: &Folder) -> Self {
        Self { dir: folder.dir.join(CHECKPOINTS), salt: folder.label.salt, reads: folder.reads.clone() }
    }

    fn path(&self, height: Height) -> PathBuf {
        self.dir.join(format!("{height:012}"))
    }

    pub(crate) fn exist(&self) -> bool {
        self.dir.exists()
    }

    pub(crate) fn newest_first(&self) -> Result<Vec<Height>> {
        let heights = list(&self.dir, |name| name.parse().ok().filter(|_| name.len() == 12))?;
        Ok(heights.into_iter().rev().collect())
    }

    /// The checkpoint, or `None` if it is damaged or cannot be read.
    pub(crate) fn read(&self, height: Height) -> Result<Option<Checkpoint>> {
        let path = self.path(height);
        let whole = File::open(&path).and_then(|it| self.reads.read(&it, 0, it.metadata()?.len() as usize));
        let bytes = whole.context("read", &path)?.if_read();
        Ok(bytes.and_then(|bytes| unseal(self.salt ^ height, &bytes)).map(|mut it: Checkpoint| {
            it.live.restrictions = std::mem::take(&mut it.tail.restrictions);
            it
        }))
    }

    fn kept_dir(&self) -> PathBuf {
        self.dir.with_file_name("kept-checkpoints")
    }

    /// Gives each a second name, under which no later one replaces or removes it.
    pub(crate) fn keep(&self) -> Result<()> {
        let kept = Self { dir: self.kept_dir(), ..self.clone() };
        fs::create_dir_all(&kept.dir).context("create", &kept.dir)?;
        for height in self.newest_first()? {
            match fs::hard_link(self.path(height), kept.path(height)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                other => other.context("link", &kept.path(height))?,
            }
        }
        sync_path(&kept.dir).and_then(|()| sync_path(&kept.dir.join("..")))
    }

    /// Those that have been kept, if any start has had reason to. There may have been none.
    pub(crate) fn kept(&self) -> Result<Option<Self>> {
        let dir = self.kept_dir();
        Ok(dir.try_exists().context("read", &dir)?.then(|| Self { dir, ..self.clone() }))
    }

    pub(crate) fn release_kept(&self) -> Result<()> {
        if_present(fs::remove_dir_all(self.kept_dir())).map(drop).context("remove", &self.kept_dir())
    }

    /// Removes one from which no start can succeed.
    pub(crate) fn discard(&self, height: Height, _: AllRead) -> Result<()> {
        self.remove(height)
    }

    fn remove(&self, height: Height) -> Result<()> {
        remove(&self.path(height))
    }

    pub(crate) fn remove_below(&self, height: Height) -> Result<()> {
        self.newest_first()?.into_iter().filter(|&old| old < height).try_for_each(|old| self.remove(old))
    }

    /// Writes a [`Checkpoint`] piece by piece, so as never to hold it whole.
    pub(crate) fn write(
        &self,
        snapshot: Snapshot,
        end: Position,
        (live, history): (&Live, &History),
        closing: Closing,
    ) -> Result<()> {
        let replay_window = snapshot.replay_window();
        let spent =
            Vec::from_iter(snapshot.spent().iter().take_while(|it| it.height <= live.leaps.base).cloned());
        let (tip, (opened, balances, recent)) = (*snapshot.tip(), snapshot.read());
        let mut file = PacedFile::create(&self.dir, "checkpoint", closing)?;
        let mut hasher = Xxh3::with_seed(self.salt ^ tip.height);
        let mut put = |bytes: &[u8]| {
            hasher.update(bytes);
            file.append(bytes)
        };
        put(&encode(&(tip, end, live, recent, spent.len() as u32)))?;
        spent.iter().try_for_each(|block| put(&encode(block)))?;
        put(&encode(&(snapshot.read().0.count() as u32)))?;
        opened.into_iter().try_for_each(|address| put(&address.0))?;
        put(&encode(&snapshot.numbers()))?;
        let mut balances = balances.map(u64::to_le_bytes).peekable();
        while balances.peek().is_some() {
            put(Vec::from_iter(balances.by_ref().take(1 << 12)).as_flattened())?;
        }
        put(&encode(history))?;
        let frozen = snapshot.freezes().list();
        if !frozen.is_empty() || live.restrictions != Restrictions::default() {
            put(&encode(&(frozen, &live.restrictions)))?;
        }
        file.append(&hasher.digest().to_le_bytes())?;
        file.finish(&self.path(tip.height))?;
        self.prune(tip.height, replay_window)
    }

    /// A checkpoint needs the blocks of its replay window, so one that needs none of the newest's is kept too.
    fn prune(&self, newest: Height, replay_window: Height) -> Result<()> {
        let old = self.newest_first()?.into_iter().filter(|height| height + replay_window <= newest);
        old.skip(1).try_for_each(|height| self.remove(height))
    }
}
