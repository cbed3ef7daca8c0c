//! The record's two compressed files: the load, and the audit's blocks.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use crate::format::{Hash, Transfer};

/// No honest entry has a longer list or string, so a damaged length cannot exhaust memory.
const MAX_LENGTH: usize = 1 << 22;

/// One entry of a `*.transfers.zst`.
pub(crate) enum LoadEntry {
    Offered(Transfer),
    Sent { number: u32 },
    Proof { at_us: u64, validator: usize, json: Vec<u8> },
    Reply { number: u32, validator: usize, reply: Reply },
    Lost,
}

pub(crate) enum Reply {
    Final {
        proof_number: u32,
        index: u32,
        path: Vec<Hash>,
        verified: bool,
        other_signature: Option<[u8; 64]>,
    },
    Expired,
    Rejected {
        code: String,
    },
}

/// One entry of a `*.blocks.zst`.
pub(crate) struct BlockEntry {
    pub at_us: u64,
    pub validator: usize,
    pub height: u64,
    pub proof_json: Vec<u8>,
    pub transfers: Vec<Transfer>,
}

pub(crate) struct Entries(BufReader<zstd::Decoder<'static, BufReader<File>>>);

impl Entries {
    pub(crate) fn open(path: &Path) -> io::Result<Entries> {
        Ok(Entries(BufReader::with_capacity(1 << 18, zstd::Decoder::new(File::open(path)?)?)))
    }

    pub(crate) fn next_load(&mut self) -> io::Result<Option<LoadEntry>> {
        if self.0.fill_buf()?.is_empty() {
            return Ok(None);
        }
        Ok(Some(match self.array()? {
            [0] => {
                let _times_and_region = self.array::<17>()?;
                LoadEntry::Offered(Transfer(self.array()?))
            }
            [1] => {
                let number = self.u32()?;
                self.time_and_validator()?;
                LoadEntry::Sent { number }
            }
            [2] => {
                let (at_us, validator) = self.time_and_validator()?;
                LoadEntry::Proof { at_us, validator, json: self.bytes()? }
            }
            [tag @ 3..=5] => {
                let (number, (_, validator)) = (self.u32()?, self.time_and_validator()?);
                LoadEntry::Reply { number, validator, reply: self.reply(tag)? }
            }
            [6] => {
                self.time_and_validator()?;
                self.bytes()?;
                LoadEntry::Lost
            }
            [tag] => return Err(io::Error::other(format!("unknown tag {tag}"))),
        }))
    }

    fn reply(&mut self, tag: u8) -> io::Result<Reply> {
        Ok(match tag {
            3 => Reply::Final {
                proof_number: self.u32()?,
                index: self.u32()?,
                path: self.list()?,
                verified: self.array()? == [1],
                other_signature: (self.array()? == [1]).then(|| self.array()).transpose()?,
            },
            4 => Reply::Expired,
            _ => {
                let code = String::from_utf8_lossy(&self.bytes()?).into_owned();
                let _retry_after_ms = self.u32()?;
                Reply::Rejected { code }
            }
        })
    }

    pub(crate) fn next_block(&mut self) -> io::Result<Option<BlockEntry>> {
        if self.0.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let (at_us, validator) = self.time_and_validator()?;
        let height = u64::from_le_bytes(self.array()?);
        let proof_json = self.bytes()?;
        let transfers = self.list()?.into_iter().map(Transfer).collect();
        Ok(Some(BlockEntry { at_us, validator, height, proof_json, transfers }))
    }

    fn array<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.0.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    fn u32(&mut self) -> io::Result<u32> {
        self.array().map(u32::from_le_bytes)
    }

    fn time_and_validator(&mut self) -> io::Result<(u64, usize)> {
        Ok((u64::from_le_bytes(self.array()?), u16::from_le_bytes(self.array()?).into()))
    }

    fn list<const N: usize>(&mut self) -> io::Result<Vec<[u8; N]>> {
        let length = self.u32()? as usize;
        if length > MAX_LENGTH {
            return Err(io::Error::other(format!("a length of {length}")));
        }
        let mut items = vec![[0; N]; length];
        self.0.read_exact(items.as_flattened_mut())?;
        Ok(items)
    }

    fn bytes(&mut self) -> io::Result<Vec<u8>> {
        self.list::<1>().map(Vec::into_flattened)
    }
}
