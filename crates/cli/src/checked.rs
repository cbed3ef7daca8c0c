//! Remembers which genesis files have passed their proofs of possession, which take a pairing for each validator.
//!
//! A record is named by the chain id, which covers every byte that was checked. It counts only if it is the very file that this
//! user wrote: nobody else can write it, and it names its own inode. Anything else is checked again, and no failure to read or
//! write a record is an error. The rest of a record is the vote keys uncompressed, which need no trust.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use tidewater_chain::{Chain, Genesis, GenesisError, Hash};

use crate::output::spinner;

/// Like [`Chain::new`], and quick from the second time on.
pub(crate) fn open(genesis: Genesis) -> Result<Chain, GenesisError> {
    open_in(folder("XDG_CACHE_HOME", ".cache").as_deref(), genesis)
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
    if path.as_ref().is_some_and(|path| recall(path, &chain).is_ok()) {
        return Ok(chain);
    }
    let _spinner = spinner("Checking the genesis");
    if let Some(member) = chain.genesis().validators.par_iter().find_first(|it| !it.entry.is_signed()) {
        return Err(GenesisError::Possession(member.entry.name.clone()));
    }
    let _ = path.map(|path| remember(&path, &chain));
    Ok(chain)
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

fn recall(path: &Path, chain: &Chain) -> io::Result<()> {
    let (mut file, mut record) = (File::open(path)?, Vec::new());
    let stamp = stamp(&file, chain)?;
    file.read_to_end(&mut record)?;
    let keys = record.strip_prefix(&stamp.0).ok_or(io::ErrorKind::InvalidData)?;
    chain.genesis_committee().preload_keys(keys);
    Ok(())
}

fn remember(path: &Path, chain: &Chain) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(tidewater_node::files::folder_of(path))?;
    let _ = fs::remove_file(path);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(&[&stamp(&file, chain)?.0[..], &chain.genesis_committee().uncompressed_keys()].concat())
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

        remember(&record(here, &bad), &Chain::reopen(bad.clone()).unwrap()).unwrap();
        assert!(passes(here), "a true record is believed");
        fs::copy(record(here, &bad), record(elsewhere, &bad)).unwrap();
        assert!(!passes(elsewhere), "a copy");
        fs::set_permissions(record(here, &bad), fs::Permissions::from_mode(0o666)).unwrap();
        assert!(!passes(here), "one that others can write");
    }
}
