//! Files that hold a secret seed: 64 hex digits, readable by their owner alone.

use std::fs::{self, File, OpenOptions};
use std::io::{Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};

const OWNER_ONLY: u32 = 0o600;
const MAX_FILE_BYTES: u64 = 256;

/// Reads a seed, and refuses a file that other users could have read.
pub fn read_seed(path: &Path) -> Result<[u8; 32]> {
    let name = path.display();
    let unreadable = || format!("cannot read the key file {name}; check the path and who owns it");
    let file = File::open(path).with_context(unreadable)?;
    let mode = file.metadata().with_context(unreadable)?.permissions().mode();
    ensure!(mode & 0o077 == 0, "other users can read or change the key file {name}; run `chmod 600 {name}`");
    let mut text = Vec::new();
    file.take(MAX_FILE_BYTES).read_to_end(&mut text).with_context(unreadable)?;
    // The decoder's own message would quote part of the secret.
    const_hex::decode_to_array(text.trim_ascii())
        .map_err(|_| anyhow!("{name} is not a key file, which holds 64 hex digits; check the path"))
}

/// Writes a seed durably. It never replaces a file, for that could destroy a key.
pub fn write_seed(path: &Path, seed: &[u8; 32]) -> Result<()> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(OWNER_ONLY).open(path)?;
        let written = writeln!(file, "{}", const_hex::encode(seed)).and_then(|()| file.sync_all());
        // What is left would look like a key, and stand in the way of the next attempt.
        written.inspect_err(|_| drop(fs::remove_file(path)))?;
        // Its name must be durable too, before anyone pays to its address.
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
    };
    write().with_context(|| format!("cannot create the key file {}; choose another path", path.display()))
}

#[cfg(test)]
mod tests {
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
}
