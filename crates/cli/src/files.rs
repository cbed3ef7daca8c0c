//! Reading and writing files, with errors that name them.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_chain::{Chain, Genesis};
use tidewater_node::files::{self, unreadable};
pub(crate) use tidewater_node::files::{decode, folder_of, replace, sync, through_links};

use crate::output::unparsed;

/// No entry, proposal, testament, transfer or new receipt comes near this.
const MAX_JSON_MB: u64 = 64;

/// The one file that a client trusts.
#[derive(clap::Args)]
pub(crate) struct GenesisFile {
    /// The chain's genesis file, against which everything is checked
    #[arg(long = "genesis", value_name = "FILE", env = "TIDEWATER_GENESIS", default_value = "genesis.json")]
    pub(crate) path: PathBuf,
}

pub(crate) fn read_chain(path: &Path) -> Result<Chain> {
    let json = files::read_genesis(path, "name it with --genesis")?;
    let chain = Genesis::from_json(json.as_bytes()).and_then(crate::checked::open);
    chain.map_err(unparsed).with_context(|| path.display().to_string())
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    files::read_text(path).map_err(|error| unreadable(error, path.display(), "check the path"))
}

pub(crate) fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).map_err(|error| unreadable(error, path.display(), "check the path"))
}

/// Reads the JSON of `what`, such as "a receipt".
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    ensure!(
        !path.metadata().is_ok_and(|it| it.len() > MAX_JSON_MB << 20),
        "{} is over {MAX_JSON_MB} MB, so it does not hold {what}; check the path",
        path.display()
    );
    serde_json::from_str(&read_text(path)?).map_err(unparsed).with_context(|| {
        format!("{} does not hold {what}; check the path, or get the file again", path.display())
    })
}

pub(crate) fn create_json(path: &Path, value: &impl Serialize) -> Result<()> {
    create(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Writes a new file that holds no secret, as [`files::create`] does.
pub(crate) fn create(path: &Path, bytes: &[u8]) -> Result<()> {
    create_with(path, |file| file.write_all(bytes))
}

/// The same, as [`files::create_with`] does.
pub(crate) fn create_with(path: &Path, write: impl Fn(&mut dyn Write) -> std::io::Result<()>) -> Result<()> {
    files::create_with(path, write, 0o666)
        .with_context(|| format!("cannot create {}; choose another path", path.display()))
}
