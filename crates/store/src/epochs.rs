//! The file of [`EpochRecord`]s. They must outlast every block, and are few, so they are not in the log.
//!
//! Each change replaces the whole file, durably, before any later record is written. So it is never behind the log. It is there
//! twice, and its checksum depends only on the chain, so another validator's copy will do if both are lost.

use std::fs;
use std::path::Path;

use tidewater_chain::{Chain, EpochRecord, Header};

use crate::error::{Context, Error, Result};
use crate::files::{PacedFile, if_present};
use crate::folder::{Folder, Label};
use crate::seal::{CHECKSUM_BYTES, encode, seal, unseal};
use crate::task::Closing;

const COPIES: [&str; 2] = ["epochs", "spare-epochs"];

fn seed(chain: &Chain) -> u64 {
    u64::from_le_bytes(*chain.id().0.first_chunk().expect("a hash has 32 bytes"))
}

/// Reads the records of the folder `dir`, and gives them to `chain`. A chain that has had no proposal has no file.
///
/// `None` if both copies are lost or damaged. A read that fails may work later, so that is an error.
fn read(dir: &Path, label: &Label, chain: &Chain) -> Result<Option<Vec<EpochRecord>>> {
    let copies = COPIES.map(|name| if_present(fs::read(dir.join(name))));
    let Some(sound) = copies.iter().flatten().flatten().find(|it| unseal::<()>(seed(chain), it).is_some())
    else {
        copies.into_iter().try_for_each(|copy| copy.map(drop)).context("read", &dir.join(COPIES[0]))?;
        return Ok((!label.has_epochs()).then(Vec::new));
    };
    let records =
        unseal::<Vec<_>>(seed(chain), sound).filter(|records| chain.restore_epochs(records).is_ok());
    records.map(Some).ok_or_else(|| Error::Epochs(dir.to_owned()))
}

/// Like [`read`], and mends one copy from the other. Without its epochs a log would have its validator vote on past a boundary,
/// so then the folder starts as an empty one.
pub(crate) fn restore(folder: &mut Folder, chain: &Chain) -> Result<Vec<EpochRecord>> {
    let Some(records) = read(&folder.dir, &folder.label, chain)? else {
        return folder.start_afresh().map(|()| Vec::new());
    };
    if !records.is_empty() {
        write(&folder.dir, chain, &records).and_then(|()| folder.note_epochs())?;
    }
    Ok(records)
}

/// Gives `chain` the epochs that the folder `dir` has of it. Unlike opening the folder, this changes nothing there.
pub fn read_epochs(dir: &Path, chain: &Chain) -> Result<()> {
    match crate::folder::peek(dir).filter(|label| label.chain_id == chain.id()) {
        Some(label) => read(dir, &label, chain).map(drop),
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
    if records.contains(record) {
        return Ok(());
    }
    crate::retention::add_epoch_record(chain, tip, records, record.clone());
    write(dir, chain, records)
}

pub(crate) fn write(dir: &Path, chain: &Chain, records: &[EpochRecord]) -> Result<()> {
    let bytes = seal(seed(chain), &records, encode(&records).len() + CHECKSUM_BYTES);
    for name in COPIES.into_iter().filter(|name| !fs::read(dir.join(name)).is_ok_and(|it| it == bytes)) {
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
    fn either_copy_gives_back_the_epochs_and_a_folder_that_has_lost_both_starts_as_an_empty_one() {
        let losses: [fn(&Path) -> std::io::Result<()>; 2] =
            [|it| std::fs::write(it, "damage"), |it| std::fs::remove_file(it)];
        for lose in losses {
            let (test, dir) = (TestChain::new(&[1]), tempfile::tempdir().unwrap());
            let (accounts, data) = (dir.path().join("accounts"), dir.path().join("data"));
            std::fs::write(&accounts, Vec::from_iter(test.allocations.iter().flat_map(encode))).unwrap();
            let proof = test.change(vec![Change::Set(Parameter::Protocol(2))]).proof.clone().unwrap();
            crate::init(&data, &test.chain.at_genesis()).unwrap();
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
            assert_eq!([known().unwrap(), known().unwrap()], [(0, 1, None); 2]);
            assert!(["log", "label"].iter().all(|it| data.join("unreadable-1").join(it).exists()));
        }
    }
}
