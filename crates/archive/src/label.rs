//! The end of a volume's file.
//!
//! A file is the cells of each stripe in turn, in the order of their shares, then a [`Label`], its hash, and its length in four bytes.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Domain, EpochNumber, Hash, ValidatorId};

use crate::catalogue::{Catalogue, Part, Parts};
use crate::context::{Context, Terms};
use crate::policy::MAX_CATALOGUE_BYTES;
use crate::{Disk, ShareId, Volume};

/// More than the leaves and the path of any share take.
const MAX_PART_BYTES: usize = 10_000;
const FOOT_BYTES: usize = size_of::<Hash>() + size_of::<u32>();

/// Why a label or a cell is of no use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// There is no file.
    Missing,
    Damaged,
    /// The disk may be out only for a moment, so this says nothing of the bytes.
    Unread,
    /// A retired committee's blocks are in it, which no hashes tie to the present yet.
    Untied,
}

/// All of a file but its cells.
///
/// It is stored as the catalogue and the first share's part. Unless that is the writer's own and only share, and no change of
/// committee was known, there follow the epoch, that share's id, and the other parts.
#[derive(Debug)]
pub(crate) struct Label {
    pub(crate) catalogue: Arc<Catalogue>,
    /// There is at least one.
    pub(crate) parts: Parts,
    /// The latest that the writer knew of.
    pub(crate) epoch: EpochNumber,
}

/// Binds a label to its chain, its validator and its volume, so that a file in the wrong place is a damaged one.
fn checksum(terms: &Terms, writer: ValidatorId, volume: Volume, label: &[u8]) -> Hash {
    Domain::Volume.hash(&terms.chain.id(), &(writer, volume, label))
}

impl Label {
    /// Adds it to the draft of `volume`.
    pub(crate) fn append(&self, cx: &mut Context, volume: Volume) -> io::Result<()> {
        let mut others = self.parts.clone();
        let (share, first) = others.pop_first().expect("a file has a share");
        let mut label = borsh::to_vec(&(&self.catalogue, first))?;
        if self.epoch > 0 || share != cx.terms.me || !others.is_empty() {
            (self.epoch, share, others).serialize(&mut label)?;
        }
        let (hash, length) = (checksum(cx.terms, cx.terms.me, volume, &label), label.len() as u32);
        cx.disk.append(volume, &[&label[..], &hash.0, &length.to_le_bytes()].concat())
    }

    /// The file may have been written under any of our member's keys.
    pub(crate) fn read_as_written(terms: &Terms, disk: &dyn Disk, volume: Volume) -> Result<Self, Flaw> {
        let size = Some(disk.size(volume).ok_or(Flaw::Unread)?).filter(|&it| it > 0).ok_or(Flaw::Missing)?;
        let end = size.checked_sub(FOOT_BYTES as u64).ok_or(Flaw::Damaged)?;
        let foot = disk.read(volume, end, FOOT_BYTES).ok_or(Flaw::Unread)?;
        let (hash, length) = <(Hash, u32)>::try_from_slice(&foot).map_err(|_| Flaw::Damaged)?;
        let most = 2 * MAX_CATALOGUE_BYTES + terms.layout(volume).code.shares() * MAX_PART_BYTES;
        let start = end.checked_sub(length.into()).filter(|_| length as usize <= most);
        let label = disk.read(volume, start.ok_or(Flaw::Damaged)?, length as usize).ok_or(Flaw::Unread)?;
        let writer = terms.own_ids.iter().find(|&&id| checksum(terms, id, volume, &label) == hash);
        writer.and_then(|&writer| Self::decode(&label, writer).ok()).ok_or(Flaw::Damaged)
    }

    /// The same, but one whose blocks are not the chain's counts as damaged.
    pub(crate) fn read(terms: &Terms, disk: &dyn Disk, volume: Volume) -> Result<Self, Flaw> {
        let label = Self::read_as_written(terms, disk, volume)?;
        let manifest = &label.catalogue.manifest;
        let is_true = disk.is_true(manifest.headers.last().ok_or(Flaw::Damaged)?).ok_or(Flaw::Untied)?;
        // One that was coded across a leap may begin with other blocks than it ends with.
        let is_chain = || !terms.has_retirement() || manifest.last_hash(terms, volume).is_some();
        (is_true && is_chain()).then_some(label).ok_or(Flaw::Damaged)
    }

    /// The hash of the block before its volume.
    pub(crate) fn parent_hash(&self) -> Option<Hash> {
        self.catalogue.manifest.headers.first().map(|header| header.parent.hash)
    }

    /// The labels of `volume` and of those before it, for as long as their headers lead to the block with the `last` hash.
    pub(crate) fn run_to(
        terms: &Terms,
        disk: &dyn Disk,
        volume: Volume,
        last: Hash,
    ) -> impl Iterator<Item = (Volume, Self)> {
        (0..=volume).rev().scan(Some(last), move |last, volume| {
            let label = Self::read(terms, disk, volume).ok()?;
            (label.catalogue.manifest.last_hash(terms, volume)? == (*last)?).then_some(())?;
            *last = label.parent_hash();
            Some((volume, label))
        })
    }

    pub(crate) fn decode(mut bytes: &[u8], writer: ValidatorId) -> io::Result<Self> {
        let (catalogue, first) = <(Arc<Catalogue>, Part)>::deserialize(&mut bytes)?;
        let (epoch, share, mut parts): (EpochNumber, ShareId, Parts) =
            if bytes.is_empty() { (0, writer, Parts::new()) } else { borsh::from_slice(bytes)? };
        parts.insert(share, first);
        Ok(Self { catalogue, parts, epoch })
    }
}
