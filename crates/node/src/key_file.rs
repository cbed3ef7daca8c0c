//! Files that hold a secret seed: 64 hex digits, readable by their owner alone.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{getegid, getgroups};

use crate::files;

const OWNER_ONLY: u32 = 0o600;
const MAX_FILE_BYTES: u64 = 4096;

/// Reads a seed, and refuses a file that other users could have read.
pub fn read_seed(path: &Path) -> Result<[u8; 32]> {
    read_secret(path, |text| const_hex::decode_to_array(text.trim()).ok())
}

/// `parse` gives no reason, for that could quote part of the secret.
pub(crate) fn read_secret<T>(path: &Path, parse: impl FnOnce(&str) -> Option<T>) -> Result<T> {
    let name = path.display();
    let unreadable =
        |error| files::unreadable(error, format!("the key file {name}"), "check the path and who owns it");
    let file = File::open(path).map_err(unreadable)?;
    let access = file.metadata().map_err(unreadable)?;
    let text = files::decode(file.take(MAX_FILE_BYTES)).map_err(unreadable)?;
    let secret = parse(&text).ok_or_else(|| {
        anyhow!("{name} is not a key file, which holds 64 hex digits and nothing else; check the path")
    })?;
    ensure!(
        is_private(access.mode(), access.uid(), access.gid()),
        "other users can read or change the key file {name}; run `chmod 600 {name}`. A file of root's may instead have \
         mode 440 and one of your groups, as a Kubernetes Secret does with `defaultMode: 0400` and an `fsGroup`"
    );
    Ok(secret)
}

/// A mounted secret is root's and cannot be changed, so root hands it to the process through a group.
fn is_private(mode: u32, owner: u32, group: u32) -> bool {
    let is_ours = || getgroups().into_iter().flatten().chain([getegid()]).any(|it| it.as_raw() == group);
    mode & 0o077 == 0 || (mode & 0o777 == 0o440 && owner == 0 && is_ours())
}

/// Writes a seed durably, whole or not at all. It never replaces a file, for that could destroy a key.
pub fn write_seed(path: &Path, seed: &[u8; 32]) -> Result<()> {
    write_secret(path, &(const_hex::encode(seed) + "\n"))
}

pub(crate) fn write_secret(path: &Path, text: &str) -> Result<()> {
    files::create(path, text.as_bytes(), OWNER_ONLY)
        .with_context(|| format!("cannot create the key file {}; choose another path", path.display()))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_key_is_private_and_never_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("key");
        write_seed(&path, &[7; 32]).unwrap();
        assert!(write_seed(&path, &[8; 32]).is_err());
        assert_eq!(read_seed(&path).unwrap(), [7; 32]);

        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        assert!(read_seed(&path).unwrap_err().to_string().contains("chmod 600"));
    }

    #[test]
    fn a_group_may_read_a_key_only_as_a_mounted_secret() {
        let ours = getegid().as_raw();
        assert!(is_private(0o100_440, 0, ours));
        for (mode, owner, group) in
            [(0o440, 7, ours), (0o440, 0, 987_654), (0o460, 0, ours), (0o444, 0, ours)]
        {
            assert!(!is_private(mode, owner, group), "{mode:o} {owner}:{group}");
        }
    }
}
