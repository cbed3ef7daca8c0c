//! The file that says how far payments have been delivered. It may be behind, which repeats payments, but is never ahead.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewater_api::Position;
use tidewater_chain::{Hash, UnixMs};
use tidewater_lock::Locked;

use crate::files;

#[derive(Serialize, Deserialize)]
struct Saved {
    chain_id: Hash,
    next: Position,
}

pub(super) struct Cursor {
    path: PathBuf,
    chain_id: Hash,
    _lock: Locked,
}

impl Cursor {
    /// Keeps other runs out, and gives the position that was saved, if any.
    pub(super) fn open(path: &Path, chain_id: Hash) -> Result<(Self, Option<Position>)> {
        let unusable = || format!("cannot use {} as a cursor", path.display());
        let path = &files::through_links(path).with_context(unusable)?;
        let lock = File::create(path.with_added_extension("lock")).with_context(unusable)?;
        let _lock = match Locked::try_new(lock) {
            Err(TryLockError::WouldBlock) => bail!("another `tidewater watch` is using {}", path.display()),
            locked => locked.with_context(unusable)?,
        };
        let exists = path.try_exists().with_context(unusable)?;
        let saved = exists.then(|| files::read_json::<Saved>(path, "a cursor")).transpose()?;
        ensure!(
            saved.as_ref().is_none_or(|it| it.chain_id == chain_id),
            "{} is the cursor of another chain; check --genesis",
            path.display()
        );
        Ok((Self { path: path.to_owned(), chain_id, _lock }, saved.map(|it| it.next)))
    }

    /// When the first run with this cursor was started, which may be `now`. That is kept until there is a position to save.
    pub(super) fn first_start(&self, now: UnixMs) -> Result<UnixMs> {
        let path = self.start_path();
        if path.exists() {
            return files::read_json(&path, "the time of a start");
        }
        files::replace(&path, now.to_string().as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(now)
    }

    /// Comes once a position is saved.
    pub(super) fn forget_start(&self) -> Result<()> {
        let path = self.start_path();
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("cannot remove {}", path.display())),
        }
    }

    fn start_path(&self) -> PathBuf {
        self.path.with_added_extension("started")
    }

    pub(super) fn save(&self, next: Position) -> Result<()> {
        let replace = || -> io::Result<()> {
            let draft = self.path.with_added_extension("new");
            let mut file = File::create(&draft)?;
            file.write_all(
                format!("{}\n", serde_json::json!(Saved { chain_id: self.chain_id, next })).as_bytes(),
            )?;
            file.sync_all()?;
            fs::rename(draft, &self.path)?;
            files::sync(&self.path)
        };
        replace().with_context(|| format!("cannot save the cursor {}", self.path.display()))
    }
}
