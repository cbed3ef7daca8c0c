//! Brings a running validator the old blocks that its peers have lost.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use serde_json::json;
use tidewater_api::Code;
use tidewater_chain::Height;
use tidewater_client::{Client, Endpoint, ProvenBlock, within};
use tidewater_node::{Config, restore_block, wanted_blocks};
use tokio::task::spawn_blocking;

use crate::connection::UrlParser;
use crate::files;
use crate::output::{Output, spinner};

/// So many blocks are fetched at once.
const AT_ONCE: usize = 4;
const PATIENCE: Duration = Duration::from_secs(10);
/// A source that is busy, or a validator that has no room, is asked again after this. The source is so many times.
const PAUSE: Duration = Duration::from_secs(1);
const BUSY_RETRIES: u32 = 30;

/// Give a running validator the old blocks that its peers can no longer rebuild
///
/// Run this if `tidewater status` says so, on the validator's machine, as its user or root. It fetches the blocks of which the
/// validator lacks its share, and checks each against the genesis, so the source need not be trusted. The validator then serves
/// them, and the other validators make their shares from it. It is safe to stop this command, and to run it again.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater restore --from https://follower.example --config validator.toml"
)]
pub(crate) struct Restore {
    /// Followers, or any nodes that serve the blocks, separated by commas
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true, value_parser = UrlParser)]
    from: Vec<Endpoint>,
    /// Take the volumes that hold these blocks, even if this validator has its own share of them
    #[arg(long, value_name = "FIRST[-LAST]", value_parser = parse_heights)]
    heights: Option<RangeInclusive<Height>>,
    /// The validator's config file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_CONFIG", default_value = "validator.toml")]
    config: PathBuf,
}

fn parse_heights(text: &str) -> Result<RangeInclusive<Height>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first, last) = (first.trim().parse()?, last.trim().parse()?);
    ensure!((1..=last).contains(&first), "the first height must be from 1 to the last");
    Ok(first..=last)
}

impl Restore {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let Config { genesis, data_dir, .. } = Config::load(&self.config)?;
        let client = Client::new(Arc::new(files::read_chain(&genesis)?), self.from.clone());
        let (mut next, last) = self.heights.clone().unwrap_or(1..=Height::MAX).into_inner();
        let (mut restored, mut missed, mut first_failure) = (0, 0, None);
        let spinner = spinner("Restoring blocks");
        while next <= last
            && let Some(volume) = wanted_blocks(&data_dir, next, self.heights.is_some())?
        {
            next = volume.end() + 1;
            let blocks = next - volume.start();
            spinner.set_message(format!("Restoring blocks from height {}", volume.start()));
            match restore_volume(&client, &data_dir, volume, out).await? {
                Ok(()) => restored += blocks,
                Err(failure) => {
                    // A source that keeps only the later blocks is worth going on with, but no other.
                    self.require_a_source(&client).await?;
                    missed += blocks;
                    first_failure.get_or_insert(failure);
                }
            }
        }
        drop(spinner);
        if let Some(failure) = first_failure {
            bail!(
                "{restored} blocks are restored, but not the volumes of {missed} more; run this again with a follower that has \
                 kept them. The first failure: {failure:#}"
            );
        }
        let words = match (restored, self.heights) {
            (0, Some(_)) => bail!("the validator has not archived any of those heights yet"),
            (0, None) => {
                "This validator needs no block. If another's status asks for blocks, run this on that one."
                    .to_owned()
            }
            _ => format!(
                "Restored {restored} blocks. The validator serves them now, and all validators make their shares again from \
                 them. `tidewater status` says \"not whole\" at each until it has."
            ),
        };
        out.show(&words, &json!({ "restored_blocks": restored }))
    }

    /// Fails unless some source answers, and is of this chain.
    async fn require_a_source(&self, client: &Client) -> Result<()> {
        let mut faults = Vec::new();
        for source in &self.from {
            faults.push(match within(PATIENCE, source.status()).await {
                Ok(status) if status.chain_id == client.chain().id() => return Ok(()),
                Ok(_) => format!("{source} is a node of another chain"),
                Err(fault) => format!("{source} {fault}"),
            });
        }
        bail!("no source can be used: {}", faults.join("; "))
    }
}

/// The outer error is the validator's, and the inner one the sources'.
async fn restore_volume(
    client: &Client,
    data_dir: &Path,
    volume: RangeInclusive<Height>,
    out: Output,
) -> Result<Result<()>> {
    let mut blocks = stream::iter(volume).map(|height| fetch(client, height)).buffered(AT_ONCE);
    while let Some(block) = blocks.next().await {
        let (block, data_dir) = match block {
            Ok(block) => (block, data_dir.to_owned()),
            Err(failure) => return Ok(Err(failure)),
        };
        spawn_blocking(move || hand_over(&data_dir, &block, out)).await??;
    }
    Ok(Ok(()))
}

async fn fetch(client: &Client, height: Height) -> Result<ProvenBlock> {
    let client = client.clone();
    // A task, so that it does not time out while the validator has no room for an earlier block.
    let answer = tokio::spawn(async move {
        let mut answer = client.block(height).await;
        for _ in 0..BUSY_RETRIES {
            if !answer.as_ref().is_err_and(|error| error.heard(Code::Busy)) {
                break;
            }
            tokio::time::sleep(PAUSE).await;
            answer = client.block(height).await;
        }
        answer
    });
    answer
        .await?
        .with_context(|| format!("block {height}"))?
        .ok_or_else(|| anyhow!("no source has reached block {height}"))
}

fn hand_over(data_dir: &Path, block: &ProvenBlock, out: Output) -> Result<()> {
    let mut has_told = false;
    while !restore_block(data_dir, block.block(), block.proof())? {
        if !std::mem::replace(&mut has_told, true) {
            out.waiting("The validator has no room for more until its peers have made their shares of these. Waiting.");
        }
        std::thread::sleep(PAUSE);
    }
    Ok(())
}
