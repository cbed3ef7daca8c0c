//! Closing the books.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_api::Code;
use tidewater_chain::{Bundle, Header, Height, SnapshotCertificate};
use tidewater_client::{BooksFile, Client, SaveError};
use tokio::signal::unix::{SignalKind, signal};

use crate::connection::Connection;
use crate::dates;
use crate::output::{Output, progress, quote, spinner};

/// So many snapshots are tried, if each is gone before its first part has come.
const ATTEMPTS: usize = 3;

/// Save a certified snapshot of all balances, which `verify` checks offline
///
/// It waits up to a minute for the next one, so the file reflects every earlier receipt. It takes 45 bytes an account, and up to
/// 110 MB more. A follower will do as the node.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater snapshot books.bin && tidewater verify books.bin --kind snapshot"
)]
pub(crate) struct SaveSnapshot {
    /// Where to save it. No file is replaced
    file: PathBuf,
    // Off by default. It spares the wait, and works while the chain stands still. It is off because the snapshot may be old. Turn
    // it on when you know the height that matters. See journal/closing-the-books.md.
    /// Take the latest snapshot at once, if it is of this height or later
    #[arg(long, value_name = "HEIGHT")]
    min_height: Option<Height>,
    #[command(flatten)]
    connection: Connection,
}

impl SaveSnapshot {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        // To drop the work removes the part that has been written.
        tokio::select! {
            outcome = self.save(out) => return outcome,
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        bail!("interrupted before the snapshot was saved; run this again")
    }

    async fn certificate(&self, client: &Client) -> Result<SnapshotCertificate> {
        let _waiting = spinner("Waiting for a certified snapshot");
        let certificate = match self.min_height {
            Some(least) => client.snapshot_since(least, None).await?,
            None => {
                client.snapshot().await.context("no current snapshot (--min-height 0 takes an old one)")?
            }
        };
        let height = certificate.manifest.header.height;
        ensure!(
            Some(height) >= self.min_height,
            "the latest snapshot is of height {height}; ask again in a minute"
        );
        Ok(certificate)
    }

    /// The nodes may drop a snapshot between its certificate and its first part. A later one then does as well.
    async fn fetch(&self, client: &Client) -> Result<SnapshotCertificate> {
        let (name, mut attempts) = (self.file.display(), 0);
        loop {
            let file = BooksFile::create(&self.file)
                .with_context(|| format!("cannot create {name}; choose another path"))?;
            let certificate = self.certificate(client).await?;
            let bar = progress("Fetching the snapshot", Bundle::count(&certificate.manifest).into());
            let saved =
                client.save_snapshot(&certificate, file, |parts, _| bar.set_position(parts.into())).await;
            attempts += 1;
            let is_gone = matches!(&saved, Err(SaveError::Unanswered(error)) if error.heard(Code::NotFound));
            if !is_gone || bar.position() > 0 || attempts == ATTEMPTS {
                return saved.map(|()| certificate).with_context(|| format!("{name} is not saved"));
            }
        }
    }

    async fn save(&self, out: Output) -> Result<()> {
        let (certificate, name) = (self.fetch(&self.connection.client()?).await?, self.file.display());
        let Header { height, time, .. } = certificate.manifest.header;
        let words = format!(
            "Saved {name}: all balances at height {height}, {}{}.\nCheck it with `tidewater verify {} --kind snapshot`.",
            dates::date(time.unix_ms),
            dates::doubt(&time),
            quote(&self.file)
        );
        let root = certificate.manifest.root;
        let data = json!({ "file": name.to_string(), "height": height, "unix_ms": time.unix_ms,
            "earliest_ms": time.bounds().start(), "latest_ms": time.bounds().end(), "root": root });
        out.show(&words, &data)
    }
}
