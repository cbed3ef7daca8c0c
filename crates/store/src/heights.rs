//! The height index: a row of 192 bytes for each final block.
//!
//! It is synced only for a checkpoint. Rows above the checkpoint are written again from the log at each start, and others
//! when they are found to be lost.

use std::collections::VecDeque;
use std::fs::File;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_chain::{BlockId, Header, Height};

use crate::entry::Entry;
use crate::error::{Context, Result};
use crate::files::{open_or_create, release_start, write_over};
use crate::folder::{Folder, Label};
use crate::reads::Reads;
use crate::seal::{seal, unseal};
use crate::segments::Position;

const ROW_BYTES: usize = 192;
const KEPT_NAMES: usize = 512;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    pub(crate) header: Header,
    /// Where its `Block` entry is.
    pub(crate) block_at: Position,
    /// Where the `Final` or `Upgrade` entry with its own certificates is.
    pub(crate) finality_at: Option<Position>,
}

pub(crate) struct Heights {
    file: File,
    path: PathBuf,
    label: Label,
    reads: Reads,
    writing: Mutex<()>,
    /// Some of the blocks whose rows are lost, as the coded archive names them.
    names: Mutex<VecDeque<(Height, BlockId)>>,
    /// A block that nothing has named.
    pub(crate) nameless: Mutex<Option<Height>>,
}

impl Heights {
    pub(crate) fn open(folder: &Folder) -> Result<Self> {
        Self::with(folder, open_or_create)
    }

    /// The row at `height`, if that can be read without writing anything.
    pub(crate) fn peek(folder: &Folder, height: Height) -> Option<Row> {
        Self::with(folder, |it| File::open(it).context("open", it)).and_then(|it| it.row(height)).ok()?
    }

    fn with(folder: &Folder, open: fn(&Path) -> Result<File>) -> Result<Self> {
        let (path, label, reads) = (folder.dir.join("heights"), folder.label, folder.reads.clone());
        Ok(Self {
            file: open(&path)?,
            path,
            label,
            reads,
            writing: Mutex::new(()),
            names: Mutex::default(),
            nameless: Mutex::default(),
        })
    }

    /// The row, or `None` if it is damaged or cannot be read.
    pub(crate) fn row(&self, height: Height) -> Result<Option<Row>> {
        let read = || {
            let row = self.reads.read(&self.file, height * ROW_BYTES as u64, ROW_BYTES);
            let bytes = row.context("read", &self.path)?.if_read();
            Ok(bytes.and_then(|bytes| unseal(self.label.salt ^ height, &bytes)))
        };
        // A read can meet a write half way. Only the second try locks, so slow readers do not hold up the log.
        read()?.map_or_else(
            || {
                let _writing = self.writing.lock();
                read()
            },
            |row| Ok(Some(row)),
        )
    }

    /// The final block at `height`. If its row is damaged, its child still names it.
    pub(crate) fn id(&self, height: Height, tip: &Header) -> Result<Option<BlockId>> {
        Ok(match tip.height.checked_sub(height) {
            None => None,
            Some(0) => Some(tip.id(&self.label.chain_id)),
            Some(1) => Some(tip.parent),
            Some(_) => match self.row(height)? {
                Some(row) => Some(row.header.id(&self.label.chain_id)),
                None => self.row(height + 1)?.map(|child| child.header.parent).or_else(|| self.name(height)),
            },
        })
    }

    fn name(&self, height: Height) -> Option<BlockId> {
        let name = self.names.lock().iter().find(|it| it.0 == height).map(|it| it.1);
        if name.is_none() {
            self.nameless.lock().get_or_insert(height);
        }
        name
    }

    pub(crate) fn learn_names(&self, headers: &[Header]) {
        let mut names = self.names.lock();
        headers.iter().for_each(|header| names.push_front((header.height, header.id(&self.label.chain_id))));
        names.truncate(KEPT_NAMES);
    }

    pub(crate) fn is_child(&self, header: &Header, tip: &Header) -> bool {
        header.height == tip.height + 1 && header.parent == tip.id(&self.label.chain_id)
    }

    /// Takes in the entry at `at`, which may extend the chain that ends at `tip` or amend a row of it.
    pub(crate) fn note(&self, tip: &mut Header, at: Position, entry: &Entry) -> Result<()> {
        match entry {
            Entry::Final { header, block_at, finality } => {
                let finality_at = finality.as_ref().map(|_| at);
                if !self.is_child(header, tip) {
                    // It became final a second time, after damage had shortened the chain.
                    return self.amend(tip, header, *block_at, finality_at);
                }
                *tip = *header;
                self.write(&Row { header: *header, block_at: *block_at, finality_at })
            }
            Entry::Block { header, .. } => self.amend(tip, header, at, None),
            Entry::Upgrade { height, finality } if *height <= tip.height => match self.row(*height)? {
                Some(row) if finality.block() == Some(row.header.id(&self.label.chain_id)) => {
                    self.write(&Row { finality_at: Some(at), ..row })
                }
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }

    fn amend(
        &self,
        tip: &Header,
        header: &Header,
        block_at: Position,
        finality_at: Option<Position>,
    ) -> Result<()> {
        if self.id(header.height, tip)? != Some(header.id(&self.label.chain_id)) {
            return Ok(());
        }
        let finality_at = finality_at.or(self.row(header.height)?.and_then(|row| row.finality_at));
        self.write(&Row { header: *header, block_at, finality_at })
    }

    /// Gives the file system back the rows below `height`.
    pub(crate) fn release_below(&self, height: Height) {
        release_start(&self.file, height * ROW_BYTES as u64);
    }

    pub(crate) fn write(&self, row: &Row) -> Result<()> {
        let height = row.header.height;
        let bytes = seal(self.label.salt ^ height, row, ROW_BYTES);
        let _writing = self.writing.lock();
        write_over(&self.file, height * ROW_BYTES as u64, &bytes, &self.reads).context("write", &self.path)
    }

    pub(crate) fn sync(&self) -> Result<()> {
        self.file.sync_data().context("sync", &self.path)
    }
}
