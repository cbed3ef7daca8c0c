//! The file of [`EpochRecord`]s. They must outlast every block, and are few, so they are not in the log.
//!
//! Each change replaces the whole file, durably, before any later record is written. So it is never behind the log. It is there
//! twice, and its checksum depends only on the chain, so another validator's copy will do if both are lost.

use std::path::Path;

use tidewater_chain::{Chain, EpochRecord, Header};

use crate::error::{Error, Result};
use crate::files::{PacedFile, if_present};
use crate::seal::{CHECKSUM_BYTES, encode, seal, unseal};
use crate::task::Closing;

const COPIES: [&str; 2] = ["epochs", "spare-epochs"];

fn seed(chain: &Chain) -> u64 {
    u64::from_le_bytes(*chain.id().0.first_chunk().expect("a hash has 32 bytes"))
}

/// Reads the records of the folder `dir`, and gives them to `chain`. A chain that has had no proposal has no file.
pub(crate) fn restore(dir: &Path, chain: &Chain) -> Result<Vec<EpochRecord>> {
    let copies = COPIES.map(|name| if_present(std::fs::read(dir.join(name))));
    if copies.iter().all(|copy| matches!(copy, Ok(None))) {
        return Ok(Vec::new());
    }
    let mut sound =
        copies.into_iter().filter_map(|copy| unseal::<Vec<EpochRecord>>(seed(chain), &copy.ok()??));
    sound
        .next()
        .filter(|records| chain.restore_epochs(records).is_ok())
        .ok_or_else(|| Error::Epochs(dir.to_owned()))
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
    let bytes = seal(seed(chain), records, encode(records).len() + CHECKSUM_BYTES);
    for name in COPIES {
        let mut file = PacedFile::create(&dir.join(crate::folder::CHECKPOINTS), name, Closing::default())?;
        file.append(&bytes)?;
        file.finish(&dir.join(name))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Change, Parameter};

    use super::*;

    #[test]
    fn either_copy_gives_back_the_epochs_and_two_damaged_ones_are_an_error() {
        let (test, dir) = (TestChain::new(&[1]), tempfile::tempdir().unwrap());
        std::fs::create_dir(dir.path().join(crate::folder::CHECKPOINTS)).unwrap();
        let known = || {
            let chain = test.chain.at_genesis();
            restore(dir.path(), &chain).map(|_| chain.epochs().count()).ok()
        };
        assert_eq!(known(), Some(1));
        let proof = test.change(vec![Change::Set(Parameter::Protocol(2))]).proof.clone().unwrap();
        add(dir.path(), (&test.chain, &Header::GENESIS), &mut Vec::new(), &EpochRecord::Proof(proof))
            .unwrap();
        for (name, left) in COPIES.into_iter().zip([Some(2), None]) {
            assert_eq!(known(), Some(2));
            std::fs::write(dir.path().join(name), "damage").unwrap();
            assert_eq!(known(), left);
        }
    }
}
