//! Remembers which genesis files have passed their proofs of possession, which take a pairing for each validator.
//!
//! A record is named by the chain id, which covers every byte that was checked. It counts only if it is the very file that this
//! user wrote: nobody else can write it, and it names its own inode. Anything else is checked again, and no failure to read or
//! write a record is an error. The rest of a record is the vote keys uncompressed, which need no trust.
//!
//! A second record does the same for the chain's changes of committee, so that a command takes no longer as the chain ages.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tidewater_chain::{Chain, CheckedChanges, Genesis, GenesisError, Hash};

use crate::output::spinner;

/// Like [`Chain::new`], and quick from the second time on.
pub(crate) fn open(genesis: Genesis) -> Result<Chain, GenesisError> {
    open_in(cache_folder().as_deref(), genesis)
}

/// Runs `read`, which gives `chain` epochs, with the changes that earlier runs have checked. Then it remembers those that are new.
pub(crate) fn with_changes<E>(
    chain: &Chain,
    read: impl FnOnce(&mut CheckedChanges) -> Result<(), E>,
) -> Result<(), E> {
    with_changes_in(cache_folder().as_deref(), chain, read)
}

fn cache_folder() -> Option<PathBuf> {
    folder("XDG_CACHE_HOME", ".cache")
}

/// This program's folder under that which `variable` names, or else under `in_home`.
pub(crate) fn folder(variable: &str, in_home: &str) -> Option<PathBuf> {
    let named = |name| std::env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
    Some(named(variable).or_else(|| Some(named("HOME")?.join(in_home)))?.join("tidewater"))
}

/// Where this program keeps what it must remember between runs.
pub(crate) fn state_folder() -> Option<PathBuf> {
    folder("XDG_STATE_HOME", ".local/state")
}

fn open_in(folder: Option<&Path>, genesis: Genesis) -> Result<Chain, GenesisError> {
    let chain = Chain::reopen(genesis)?;
    let path = folder.map(|folder| folder.join(chain.id().to_string()));
    if let Some(keys) = path.as_ref().and_then(|path| recall(path, &chain).ok()) {
        chain.genesis_committee().preload_keys(&keys);
        return Ok(chain);
    }
    let _spinner = spinner("Checking the genesis");
    if let Some(member) = chain.genesis().validators.par_iter().find_first(|it| !it.entry.is_signed()) {
        return Err(GenesisError::Possession(member.entry.name.clone()));
    }
    let _ = path.map(|path| remember(&path, &chain, &chain.genesis_committee().uncompressed_keys()));
    Ok(chain)
}

/// The second record.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Changes {
    checked: CheckedChanges,
    /// The id of the committee whose `keys` these are.
    committee: Option<Hash>,
    keys: Vec<u8>,
}

fn with_changes_in<E>(
    folder: Option<&Path>,
    chain: &Chain,
    read: impl FnOnce(&mut CheckedChanges) -> Result<(), E>,
) -> Result<(), E> {
    let path = folder.map(|folder| folder.join(format!("{}.changes", chain.id())));
    let record = path.as_ref().and_then(|path| borsh::from_slice(&recall(path, chain).ok()?).ok());
    let before: Changes = record.unwrap_or_default();
    let mut checked = before.checked.clone();
    read(&mut checked)?;
    let latest = chain.latest_epoch();
    if let Some(path) = path.filter(|_| latest.number > 0) {
        latest.committee.preload_keys(&before.keys);
        let committee = Some(latest.committee.id());
        if checked != before.checked || committee != before.committee {
            let record = Changes { checked, committee, keys: latest.committee.uncompressed_keys() };
            let _ = borsh::to_vec(&record).and_then(|bytes| remember(&path, chain, &bytes));
        }
    }
    Ok(())
}

/// What a record in `file` must begin with.
fn stamp(file: &File, chain: &Chain) -> io::Result<Hash> {
    let metadata = file.metadata()?;
    if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let identity = format!("{} {:?}", metadata.ino(), metadata.created().ok());
    Ok(Hash::of(&[b"tidewater/checked genesis", &chain.id().0, identity.as_bytes()]))
}

fn recall(path: &Path, chain: &Chain) -> io::Result<Vec<u8>> {
    let (mut file, mut record) = (File::open(path)?, Vec::new());
    let stamp = stamp(&file, chain)?;
    file.read_to_end(&mut record)?;
    Ok(record.strip_prefix(&stamp.0).ok_or(io::ErrorKind::InvalidData)?.to_vec())
}

fn remember(path: &Path, chain: &Chain, rest: &[u8]) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(tidewater_node::files::folder_of(path))?;
    let _ = fs::remove_file(path);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(&[&stamp(&file, chain)?.0[..], rest].concat())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tidewater_chain::testing::TestChain;

    use super::*;

    #[test]
    fn only_the_record_that_this_user_wrote_spares_a_genesis_its_checks() {
        let (here, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let good = TestChain::new(&[1; 3]).chain.genesis().clone();
        let mut bad = good.clone();
        bad.validators[1].entry.proof = bad.validators[0].entry.proof;
        let record = |folder: &Path, genesis: &Genesis| folder.join(genesis.chain_id().to_string());
        let passes = |folder: &Path| open_in(Some(folder), bad.clone()).is_ok();
        let (here, elsewhere) = (here.path(), elsewhere.path());

        assert!(!passes(here) && !passes(here), "a failure is not remembered as a pass");
        open_in(Some(here), good.clone()).unwrap();
        fs::rename(record(here, &good), record(here, &bad)).unwrap();
        assert!(!passes(here), "another chain's record");

        remember(&record(here, &bad), &Chain::reopen(bad.clone()).unwrap(), &[]).unwrap();
        assert!(passes(here), "a true record is believed");
        fs::copy(record(here, &bad), record(elsewhere, &bad)).unwrap();
        assert!(!passes(elsewhere), "a copy");
        fs::set_permissions(record(here, &bad), fs::Permissions::from_mode(0o666)).unwrap();
        assert!(!passes(here), "one that others can write");
    }

    #[test]
    fn a_change_is_spared_only_if_its_very_bytes_have_been_checked_here() {
        let (here, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let test = TestChain::with_protocol(&[1; 3], 2);
        let hash = test.change(vec![tidewater_chain::Change::SetStake { member: 0, stake: 2 }]).hash;
        let (good, mut forged) = (test.chain.epochs_file(), test.chain.epochs_file());
        *forged.iter_mut().nth_back(20).unwrap() ^= 1;
        // It gives the verdict, and whether any change had been checked before.
        let read = |folder: &Path, file: &[u8], trusted| {
            let (chain, mut is_remembered) = (test.chain.at_genesis(), false);
            let outcome = with_changes_in(Some(folder), &chain, |checked| {
                is_remembered = *checked != CheckedChanges::default();
                chain.read_epochs_sparing(file, trusted, checked)
            });
            (outcome.is_ok(), is_remembered)
        };
        let (here, elsewhere) = (here.path(), elsewhere.path());

        assert_eq!(read(here, &forged, Some(hash)), (true, false));
        assert_eq!(read(here, &forged, None), (false, false), "a trusted hash is not remembered as a check");
        assert_eq!(read(here, &good, None), (true, false), "nor is a failure");
        assert_eq!(read(here, &good, None), (true, true));
        assert_eq!(read(here, &forged, None), (false, true), "the same change with other signatures");
        let name = format!("{}.changes", test.chain.id());
        fs::copy(here.join(&name), elsewhere.join(&name)).unwrap();
        assert_eq!(read(elsewhere, &good, None), (true, false), "a copy");
    }
}
