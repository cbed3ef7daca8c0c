//! The data folder's note of the machine whose anchor last followed its log.
//!
//! On any other machine, that anchor may still be there, and would vouch for the folder that was left beside it.

use std::fs;
use std::path::Path;

use tidewater_chain::Hash;

use crate::error::{Context, Result};
use crate::files::{PacedFile, if_present};
use crate::task::Closing;

const NOTE: &str = "machine";

/// This machine's name, and on a second line a hash of its id. Unnamed machines may share the one, and clones the other.
fn this_machine() -> Vec<u8> {
    let [name, id] =
        ["/proc/sys/kernel/hostname", "/etc/machine-id"].map(|it| fs::read(it).unwrap_or_default());
    format!("{}\n{}\n", name.trim_ascii().escape_ascii(), Hash::of(&[b"tidewater/machine", &id])).into_bytes()
}

pub(super) fn note(dir: &Path) -> Result<()> {
    let (path, ours) = (dir.join(NOTE), this_machine());
    if fs::read(&path).is_ok_and(|noted| noted == ours) {
        return Ok(());
    }
    let mut file = PacedFile::create(dir, NOTE, Closing::default())?;
    file.append(&ours)?;
    file.finish(&path)
}

/// The name of the machine from which the data folder `dir` has come, unless it has since been trusted on this one.
pub fn former_machine(dir: &Path) -> Result<Option<String>> {
    let path = dir.join(NOTE);
    let other = if_present(fs::read(&path)).context("read", &path)?.filter(|noted| *noted != this_machine());
    Ok(other.map(|noted| {
        let name = noted
            .into_iter()
            .map(char::from)
            .take_while(|&it| it.is_ascii_alphanumeric() || ".-_".contains(it));
        Some(String::from_iter(name)).filter(|name| !name.is_empty()).unwrap_or_else(|| "unnamed".into())
    }))
}
