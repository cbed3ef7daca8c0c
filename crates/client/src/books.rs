//! Saves a certified snapshot in a file, which [`tidewater_chain::Books::read`] checks offline.

use std::io;
use std::path::{Path, PathBuf};

use tidewater_chain::{Books, Bundle, SnapshotCertificate};
use tokio::fs::{self, File};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;

use crate::{Client, Error};

/// So many wait for the disk.
const BUNDLES_WAITING: usize = 8;

/// Why no snapshot was saved. No file is left then.
#[derive(Debug, thiserror::Error)]
pub enum SaveError {
    /// The nodes did not give all of it.
    #[error("the snapshot did not come while the nodes kept it; try again, with more nodes or a faster link")]
    Unanswered(#[source] Error),
    /// The file exists, or cannot be written.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A file for a snapshot. It gets its name only once it is whole and durable, and never replaces another.
#[derive(Debug)]
pub struct BooksFile {
    path: PathBuf,
    draft: PathBuf,
    file: File,
}

impl BooksFile {
    /// Fails at once if `path` is taken or cannot be written, for the wait for a snapshot may be long.
    pub fn create(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = path.into();
        if path.symlink_metadata().is_ok() {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, "the file exists already"));
        }
        let draft = path.with_added_extension(format!("{:08x}.part", rand::random::<u32>()));
        Ok(Self { file: std::fs::File::create_new(&draft)?.into(), path, draft })
    }

    async fn finish(mut self) -> io::Result<()> {
        self.file.flush().await?;
        self.file.sync_all().await?;
        match fs::hard_link(&self.draft, &self.path).await {
            // Not every file system has links.
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists && !self.path.exists() => {
                fs::rename(&self.draft, &self.path).await?
            }
            linked => linked?,
        }
        let folder = self.path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
        File::open(folder).await?.sync_all().await
    }
}

impl Drop for BooksFile {
    fn drop(&mut self) {
        drop(std::fs::remove_file(&self.draft));
    }
}

impl Client {
    /// Fetches the snapshot of a `certificate` from [`Self::snapshot`] into `file`. `on_progress` is told how many of how many
    /// parts are there.
    pub async fn save_snapshot(
        &self,
        certificate: &SnapshotCertificate,
        mut file: BooksFile,
        mut on_progress: impl FnMut(u32, u32),
    ) -> Result<(), SaveError> {
        let (manifest, (sender, mut arrivals)) = (&certificate.manifest, mpsc::channel(BUNDLES_WAITING));
        let fetch = async { self.bundles(manifest, sender).await.map_err(SaveError::Unanswered) };
        let write = async {
            file.file.write_all(&Books::head(&self.chain().id(), certificate)).await?;
            let mut written = 0;
            while let Some((index, bundle)) = arrivals.recv().await {
                file.file.write_all(&Books::part(index, &bundle)).await?;
                written += 1;
                on_progress(written, Bundle::count(manifest));
            }
            Ok(())
        };
        tokio::try_join!(fetch, write)?;
        Ok(file.finish().await?)
    }
}
