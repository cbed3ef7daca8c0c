//! File operations whose errors name the file.

use std::fs::{self, File, OpenOptions};
use std::io::{BufRead, BufReader, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn cannot(verb: &str, path: &Path) -> String {
    format!("cannot {verb} {}", path.display())
}

/// The whole of a text file.
pub fn read_text(path: &Path) -> Result<String> {
    tidewater_node::files::read_text(path).with_context(|| cannot("read", path))
}

/// The value in a JSON file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| cannot("make sense of", path))
}

/// The value in a TOML file.
pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| cannot("make sense of", path))
}

/// The lines of an NDJSON file, less any that a kill or a power cut has torn.
pub fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let lines = BufReader::new(open(path)?).split(b'\n').map_while(Result::ok);
    Ok(lines.filter_map(|line| serde_json::from_slice(&line).ok()).collect())
}

/// Makes or replaces a file.
pub fn write(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    fs::write(path, bytes).with_context(|| cannot("write", path))
}

/// Makes or replaces a JSON file, indented for a reader.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, serde_json::to_string_pretty(value)? + "\n")
}

/// Opens a file to read it.
pub fn open(path: &Path) -> Result<File> {
    File::open(path).with_context(|| cannot("open", path))
}

/// Opens a file to add to its end, and makes it if there is none.
pub fn append(path: &Path) -> Result<File> {
    OpenOptions::new().create(true).append(true).open(path).with_context(|| cannot("write", path))
}

/// Makes a file, or a folder with all that is in it, outlast a power cut.
pub fn sync(path: &Path) -> Result<()> {
    if path.is_dir() {
        list(path, "")?.iter().try_for_each(|path| sync(path))?;
    }
    open(path)?.sync_all().with_context(|| cannot("sync", path))
}

/// Makes a folder, and those above it.
pub fn create_dir(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| cannot("create", path))
}

/// Removes a file or a whole folder, if there is one.
pub fn remove(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome.with_context(|| cannot("remove", path)),
    }
}

/// What is in `dir` and has a name that ends with `suffix`, in order. A missing folder holds nothing.
pub fn list(dir: &Path, suffix: &str) -> Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.with_context(|| cannot("list", dir))?,
    };
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.to_string_lossy().ends_with(suffix));
    paths.sort();
    Ok(paths)
}
