//! The record's binary files: Borsh entries, back to back, in one zstd stream.

use std::fs::File;
use std::io::{BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Hash, Height, Signature, Transfer, ValidatorId};
use tidewater_scenario::clock::Micros;
use tidewater_scenario::files;

/// How the name of a client's file ends.
pub const TRANSFERS_SUFFIX: &str = ".transfers.zst";

/// How the name of a file of a flood's transfers ends.
pub const FLOOD_SUFFIX: &str = ".flood.zst";

/// How the name of a file of blocks ends.
pub const BLOCKS_SUFFIX: &str = ".blocks.zst";

/// The fastest level. What there is to save is the hashes that neighbouring paths share, and it finds those.
const COMPRESSION_LEVEL: i32 = 1;

/// Something that a client did or was told.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "docs/reference/record.md has the table of entries and their fields")]
pub enum Entry {
    Offered {
        scheduled_us: Micros,
        at_us: Micros,
        region: u8,
        transfer: Transfer,
    },
    Sent {
        number: u32,
        at_us: Micros,
        validator: ValidatorId,
    },
    Proof {
        at_us: Micros,
        validator: ValidatorId,
        proof: String,
    },
    Final {
        number: u32,
        at_us: Micros,
        validator: ValidatorId,
        proof_number: u32,
        index: u32,
        path: Vec<Hash>,
        verified: bool,
        signature: Option<Signature>,
    },
    Expired {
        number: u32,
        at_us: Micros,
        validator: ValidatorId,
    },
    Rejected {
        number: u32,
        at_us: Micros,
        validator: ValidatorId,
        code: String,
        retry_after_ms: u32,
    },
    Lost {
        at_us: Micros,
        validator: ValidatorId,
        reason: String,
    },
}

/// A block as a validator returned it.
#[derive(Debug, Clone, BorshSerialize)]
pub struct BlockEntry {
    /// When.
    pub at_us: Micros,
    /// Who.
    pub validator: ValidatorId,
    /// The height asked for.
    pub height: Height,
    /// The JSON of its proof.
    pub proof: String,
    /// Its transfers.
    pub transfers: Vec<Transfer>,
}

/// A binary file being written.
pub struct EntryFile(zstd::Encoder<'static, File>);

impl EntryFile {
    /// Creates the file, which must be new: a chain's record is of one load.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path)
            .with_context(|| format!("cannot create {}; each load needs a new folder", path.display()))?;
        Ok(Self(zstd::Encoder::new(file, COMPRESSION_LEVEL)?))
    }

    /// Appends encoded entries.
    pub fn append(&mut self, entries: &[u8]) -> Result<()> {
        self.0.write_all(entries).and_then(|()| self.0.flush()).context("cannot write the record")
    }

    /// Appends a flood's transfers. They have no times or region.
    pub fn append_flood(&mut self, transfers: &[Transfer]) -> Result<()> {
        let mut entries = Vec::new();
        for &transfer in transfers {
            Entry::Offered { scheduled_us: 0, at_us: 0, region: 0, transfer }.serialize(&mut entries)?;
        }
        self.append(&entries)
    }

    /// Ends the stream.
    pub fn finish(self) -> Result<()> {
        self.0.finish().map(drop).context("cannot write the record")
    }
}

/// A client's entries, up to the end of its file or to where a power cut tore it.
pub fn read_entries(path: &Path) -> Result<impl Iterator<Item = Entry> + use<>> {
    let mut reader = BufReader::with_capacity(1 << 17, zstd::Decoder::new(files::open(path)?)?);
    Ok(std::iter::from_fn(move || Entry::deserialize_reader(&mut reader).ok()))
}
