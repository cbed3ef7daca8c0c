//! Reading and writing files, with errors that name them.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_chain::Chain;

use crate::output::{escaped, spinner};

/// The one file that a client trusts.
#[derive(clap::Args)]
pub(crate) struct GenesisFile {
    /// The chain's genesis file, against which everything is checked
    #[arg(long = "genesis", value_name = "FILE", env = "TIDEWATER_GENESIS", default_value = "genesis.json")]
    pub(crate) path: PathBuf,
}

pub(crate) fn read_chain(path: &Path) -> Result<Chain> {
    let json = fs::read(path).with_context(|| {
        format!("cannot read the genesis file {}; name it with --genesis", path.display())
    })?;
    let _spinner = spinner("Checking the genesis");
    Chain::from_json(&json).map_err(escaped).with_context(|| path.display().to_string())
}

/// Reads the JSON of `what`, such as "a receipt".
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let name = path.display();
    let file = File::open(path).with_context(|| format!("cannot read {name}; check the path"))?;
    serde_json::from_reader(BufReader::new(file))
        .map_err(escaped)
        .with_context(|| format!("{name} does not hold {what}; check the path, or get the file again"))
}

pub(crate) fn create_json(path: &Path, value: &impl Serialize) -> Result<()> {
    create(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Writes a new file durably. It never replaces one, which might be somebody's only proof of payment. And it appears only
/// once it is whole, for a part of it would stand in the way of the next attempt.
pub(crate) fn create(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = |path: &Path| {
        let mut file = File::create_new(path)?;
        file.write_all(bytes).and_then(|()| file.sync_all())
    };
    let draft = folder_of(path).join(format!(".draft-{:016x}", rand::random::<u64>()));
    // Some file systems have no links. If the name is taken, the second way fails too.
    let created = write(&draft).and_then(|()| fs::hard_link(&draft, path).or_else(|_| write(path)));
    let _ = fs::remove_file(draft);
    created
        .and_then(|()| File::open(folder_of(path))?.sync_all())
        .with_context(|| format!("cannot create {}; choose another path", path.display()))
}

/// Makes durable a file that somebody else has written, and its name.
pub(crate) fn sync(path: &Path) -> io::Result<()> {
    [path, folder_of(path)].into_iter().try_for_each(|it| File::open(it)?.sync_all())
}

pub(crate) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A kill or a full disk would leave what a reader can see meanwhile.
    #[test]
    fn a_new_file_appears_whole_or_not_at_all() {
        let (dir, bytes) = (tempfile::tempdir().unwrap(), vec![7; 8 << 20]);
        for path in (0..8).map(|name| dir.path().join(name.to_string())) {
            std::thread::scope(|scope| {
                let writer = scope.spawn(|| create(&path, &bytes).unwrap());
                while !writer.is_finished() {
                    assert!(path.metadata().ok().is_none_or(|it| it.len() == bytes.len() as u64));
                }
            });
            create(&path, b"another").unwrap_err();
            assert!(fs::read(&path).unwrap() == bytes);
        }
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 8);
    }

    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "only a C function can stand in for a C function")]
    mod without_hard_links {
        use std::cell::Cell;
        use std::ffi::{c_char, c_int};

        use super::*;

        thread_local!(static HAS_LINKS: Cell<bool> = const { Cell::new(true) });

        /// Refuses as FAT does.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn linkat(
            old_dir: c_int,
            old: *const c_char,
            new_dir: c_int,
            new: *const c_char,
            flags: c_int,
        ) -> c_int {
            if !HAS_LINKS.get() {
                // SAFETY: every thread has an `errno` of its own.
                unsafe { *libc::__errno_location() = libc::EPERM };
                return -1;
            }
            // SAFETY: the caller's arguments go on as they came.
            unsafe { libc::syscall(libc::SYS_linkat, old_dir, old, new_dir, new, flags) as c_int }
        }

        #[test]
        fn a_file_is_still_created_and_never_replaced() {
            HAS_LINKS.set(false);
            let dir = tempfile::tempdir().unwrap();
            let path = dir.path().join("receipt");
            create(&path, b"first").unwrap();
            create(&path, b"another").unwrap_err();
            fs::hard_link(&path, dir.path().join("link")).unwrap_err();
            assert_eq!(fs::read(&path).unwrap(), b"first");
            assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
        }
    }
}
