//! How an operator confirms to a running validator that its disk is no copy (`docs/restarts.md`).
//!
//! The word goes over a local socket that has a name but no file, so that no backup can hold it and no other machine can
//! reach it. It is taken only from the user that the validator runs as, or from root.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{self, SocketAddr};
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_validator::{Phase, Validator};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;

use crate::runtime::Handle;

/// So that no program confirms by merely connecting.
const WORD: &[u8] = b"this disk is no copy\n";
const PATIENCE: Duration = Duration::from_secs(5);

/// What a validator makes of its operator's word. It takes that only while it is waiting for it, so that no start script
/// can give it in advance.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Confirmation {
    /// It was waiting, and now trusts its log once over 60% of the stake has answered.
    Taken,
    /// It had been given it already.
    Repeated,
    /// It is not waiting for it, so far.
    NotAwaited,
    /// It votes.
    Needless,
}

/// Tells the validator that is running on the folder `data_dir` that this is no copy.
pub fn confirm(data_dir: &Path) -> Result<Confirmation> {
    let connected = address(data_dir).and_then(|address| net::UnixStream::connect_addr(&address));
    let mut stream =
        connected.with_context(|| format!("no validator is running on the folder {}", data_dir.display()))?;
    stream.set_read_timeout(Some(PATIENCE))?;
    let answer =
        io::Write::write_all(&mut stream, WORD).ok().and_then(|()| serde_json::from_reader(stream).ok());
    answer.context("the validator gave no answer; it listens only to the user that it runs as, and to root")
}

/// Named after the folder itself, for a path has many spellings.
fn address(data_dir: &Path) -> io::Result<SocketAddr> {
    let folder = fs::metadata(data_dir)?;
    SocketAddr::from_abstract_name(format!("tidewater/{}/{}", folder.dev(), folder.ino()))
}

/// Never returns. A validator that cannot be confirmed is still of use.
pub(crate) async fn serve(data_dir: &Path, node: &Handle) {
    if let Err(error) = listen(data_dir, node).await {
        tracing::warn!(%error, "`tidewater confirm` cannot reach this validator until it is restarted");
    }
    std::future::pending().await
}

async fn listen(data_dir: &Path, node: &Handle) -> io::Result<()> {
    let listener = net::UnixListener::bind_addr(&address(data_dir)?)?;
    listener.set_nonblocking(true)?;
    let listener = UnixListener::from_std(listener)?;
    loop {
        match listener.accept().await {
            // The caller learns of a failure by getting no answer.
            Ok((stream, _)) => drop(timeout(PATIENCE, answer(stream, node)).await),
            // Clients may have taken all the descriptors for a while.
            Err(_) => tokio::time::sleep(PATIENCE).await,
        }
    }
}

async fn answer(mut stream: UnixStream, node: &Handle) -> Result<()> {
    ensure!([0, rustix::process::geteuid().as_raw()].contains(&stream.peer_cred()?.uid()), "a stranger");
    let mut word = [0; WORD.len()];
    stream.read_exact(&mut word).await?;
    ensure!(word == WORD, "another word");
    let status = node.ask(Validator::status).await.ok().context("it is overloaded")?;
    let confirmation = match status.unanswered {
        Some(unanswered) if unanswered.is_confirmed => Confirmation::Repeated,
        Some(_) => {
            tracing::warn!(
                "the operator confirms that the disk is no copy, so its log is trusted on this start"
            );
            node.confirm();
            Confirmation::Taken
        }
        None if status.phase == Phase::Voting => Confirmation::Needless,
        None => Confirmation::NotAwaited,
    };
    Ok(stream.write_all(&serde_json::to_vec(&confirmation)?).await?)
}
