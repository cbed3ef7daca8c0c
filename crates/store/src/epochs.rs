//! What a folder knows of epochs.
//!
//! Each [`EpochRecord`] is in the log and in every later checkpoint, as a vote is, so what vouches for the log vouches for them.
//! They are also in a file of their own, which outlasts damage to the log and can be read without opening it. That is there
//! twice, and its checksum depends only on the chain, so another validator's copy will do if both are lost.
//!
//! A restore can leave any of these older than the others, so a start takes all that any of them has.

use std::fs;
use std::path::Path;

use tidewater_chain::{BlockKind, Chain, EpochRecord, Header, Height, epoch_of};

use crate::error::{Context, Error, Result, unless_damaged};
use crate::files::{PacedFile, if_present};
use crate::folder::Folder;
use crate::reader::Reader;
use crate::retention::add_epoch_record;
use crate::seal::{CHECKSUM_BYTES, encode, seal, unseal};
use crate::task::Closing;

const COPIES: [&str; 2] = ["epochs", "spare-epochs"];

fn seed(chain: &Chain) -> u64 {
    u64::from_le_bytes(*chain.id().0.first_chunk().expect("a hash has 32 bytes"))
}

/// Reads the records of the folder `dir`, and gives them to `chain`. A chain that has had no proposal has no file.
///
/// There are none if both copies are lost or damaged. A read that fails may work later, so that is an error.
pub(crate) fn read(dir: &Path, chain: &Chain) -> Result<Vec<EpochRecord>> {
    let copies = COPIES.map(|name| if_present(fs::read(dir.join(name))));
    let is_sound = |bytes: &&Vec<u8>| unseal::<()>(seed(chain), bytes).is_some();
    let mut records = None;
    for sound in copies.iter().flatten().flatten().filter(is_sound) {
        let copy: Vec<_> = unseal(seed(chain), sound).ok_or_else(|| Error::Epochs(dir.to_owned()))?;
        merge(dir, chain, records.get_or_insert_default(), copy)?;
    }
    if records.is_none() {
        copies.into_iter().try_for_each(|copy| copy.map(drop)).context("read", &dir.join(COPIES[0]))?;
    }
    Ok(records.unwrap_or_default())
}

/// Gives `records` and `chain` what they lack of those `found` elsewhere in the folder `dir`.
pub(crate) fn merge(
    dir: &Path,
    chain: &Chain,
    records: &mut Vec<EpochRecord>,
    found: impl IntoIterator<Item = EpochRecord>,
) -> Result<()> {
    for record in found {
        let proven = EpochRecord::latest_proven(records);
        let is_new = match &record {
            EpochRecord::Change(change) => change.epoch > proven && !records.contains(&record),
            EpochRecord::Proof(proof) => proof.change.epoch == proven + 1,
            EpochRecord::End(end) => {
                let is_as_late = |it: &_| matches!(it, EpochRecord::End(it) if it.epoch() >= end.epoch());
                end.epoch() < proven.into() && !records.iter().any(is_as_late)
            }
        };
        if is_new {
            chain.restore_epochs(std::slice::from_ref(&record)).map_err(|_| Error::Epochs(dir.to_owned()))?;
            add_epoch_record(chain, &Header::GENESIS, records, record);
        }
    }
    Ok(())
}

/// Brings both copies up to the `records` that a start has found. One that cannot be read may have more, and stays.
pub(crate) fn mend(folder: &mut Folder, chain: &Chain, records: &[EpochRecord]) -> Result<()> {
    if records.is_empty() {
        return Ok(());
    }
    let readable = COPIES.into_iter().filter(|name| if_present(fs::read(folder.dir.join(name))).is_ok());
    write_copies(&folder.dir, readable, chain, records)?;
    folder.note_epochs()
}

/// Whether `chain` knows the epoch of this final block, and the change that it announces. A ledger must take no other, for its
/// validator would then vote on past the boundary.
pub(crate) fn accounts_for(chain: &Chain, header: &Header) -> bool {
    let announces = matches!(header.kind(), BlockKind::Reconfiguration(_));
    chain.epoch(epoch_of(header.slot) + u64::from(announces)).is_some()
}

/// Whether a block up to the height `unchecked` could have announced an end to the epoch of `tip` that `chain` does not know.
pub(crate) fn may_lack_change(chain: &Chain, tip: &Header, unchecked: Height) -> bool {
    chain.epoch_after(tip.slot).is_none()
        && unchecked >= chain.epoch_at(tip.slot).first_height.max(1)
        && chain.rules(tip.slot).boundary_height_after(unchecked) >= tip.height
}

/// Looks for such a change below a checkpoint at `tip`, down to the `base` of its last leap. Gives the height up to which blocks are
/// still `unchecked`, or `None` if the checkpoint lies beyond a change that is not known.
pub(crate) fn check_below(
    (chain, reader): (&Chain, &Reader),
    (tip, base): (&Header, Height),
    mut unchecked: Height,
) -> Result<Option<Height>> {
    while may_lack_change(chain, tip, unchecked) {
        let row = if unchecked > base {
            unless_damaged(reader.row(unchecked))?
        } else {
            reader.heights.row(unchecked)?
        };
        match row {
            Some(row) if accounts_for(chain, &row.header) => unchecked -= 1,
            Some(_) => return Ok(None),
            None => return Ok(chain.knows_epoch_of(reader.tip().slot).then_some(unchecked)),
        }
    }
    Ok(accounts_for(chain, tip).then_some(0))
}

/// Gives `chain` the epochs that the folder `dir` has of it. Unlike opening the folder, this changes nothing there.
pub fn read_epochs(dir: &Path, chain: &Chain) -> Result<()> {
    match crate::folder::peek(dir).filter(|label| label.chain_id == chain.id()) {
        Some(_) => read(dir, chain).map(drop),
        None => Ok(()),
    }
}

/// Adds `record` to those of `dir`, and drops those that are not needed beyond the final `tip`.
pub(crate) fn add(
    dir: &Path,
    (chain, tip): (&Chain, &Header),
    records: &mut Vec<EpochRecord>,
    record: &EpochRecord,
) -> Result<()> {
    add_epoch_record(chain, tip, records, record.clone());
    write(dir, chain, records)
}

pub(crate) fn write(dir: &Path, chain: &Chain, records: &[EpochRecord]) -> Result<()> {
    write_copies(dir, COPIES.into_iter(), chain, records)
}

fn write_copies(
    dir: &Path,
    names: impl Iterator<Item = &'static str>,
    chain: &Chain,
    records: &[EpochRecord],
) -> Result<()> {
    let bytes = seal(seed(chain), &records, encode(&records).len() + CHECKSUM_BYTES);
    for name in names.filter(|name| !fs::read(dir.join(name)).is_ok_and(|it| it == bytes)) {
        let mut file = PacedFile::create(&dir.join(crate::folder::CHECKPOINTS), name, Closing::default())?;
        file.append(&bytes)?;
        file.finish(&dir.join(name))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Change, Parameter, Record};

    use super::*;

    #[test]
    fn either_copy_gives_back_the_epochs_and_so_does_the_log() {
        let losses: [fn(&Path) -> std::io::Result<()>; 2] =
            [|it| std::fs::write(it, "damage"), |it| std::fs::remove_file(it)];
        for lose in losses {
            let (test, dir) = (TestChain::new(&[1]), tempfile::tempdir().unwrap());
            let (accounts, data) = (dir.path().join("accounts"), dir.path().join("data"));
            std::fs::write(&accounts, Vec::from_iter(test.allocations.iter().flat_map(encode))).unwrap();
            let proof = test.change(vec![Change::Set(Parameter::Protocol(2))]).proof.clone().unwrap();
            // Only the files have the epochs that `init` is given.
            crate::init(&data, &test.chain).unwrap();
            let mut log = crate::open(&data, test.chain.clone(), &accounts, 0).unwrap().log;
            log.append(&Record::Epoch(EpochRecord::Proof(proof))).unwrap();
            drop(log);
            let known = || {
                let chain = std::sync::Arc::new(test.chain.at_genesis());
                let opened = crate::open(&data, chain.clone(), &accounts, 0);
                opened.map(|it| (it.recovered.epochs.len(), chain.epochs().count(), it.recovered.fence))
            };
            for name in COPIES {
                lose(&data.join(name)).unwrap();
                assert_eq!(known().unwrap(), (1, 2, Some(0)));
            }
            COPIES.into_iter().for_each(|name| lose(&data.join(name)).unwrap());
            assert_eq!([known().unwrap(), known().unwrap()], [(1, 2, Some(0)); 2]);
        }
    }
}
