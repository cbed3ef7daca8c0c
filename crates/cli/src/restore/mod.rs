//! Brings a running validator the blocks that its peers have lost.

mod sources;

use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use serde_json::json;
use tidewater_api::FinalBlock;
use tidewater_chain::{Chain, Height};
use tidewater_client::Endpoint;
use tidewater_node::{
    Config, awaited_block, cut_off_blocks, restore_block, restore_epoch, stored_height, tie_parent,
    tie_start, wanted_blocks,
};
use tokio::task::spawn_blocking;

use self::sources::{Sources, is_busy};
use crate::arguments::parse_heights;
use crate::connection::UrlParser;
use crate::output::{Output, spinner};
use crate::{files, trust};

/// So many blocks are fetched at once.
const AT_ONCE: usize = 4;
const HEADERS_AT_ONCE: usize = 16;
const PATIENCE: Duration = Duration::from_secs(10);
/// A source that is busy, or a validator that has no room, is asked again after this.
const PAUSE: Duration = Duration::from_secs(1);
/// A validator that has made no room in this long is given up on.
const ROOM_PATIENCE: Duration = Duration::from_secs(1800);

/// Give a running validator the old blocks that its peers can no longer rebuild
///
/// Run this if `tidewater status` says so, on the validator's machine, as its user or root. It fetches the blocks of which the
/// validator lacks its share, and those that damage has cut off from its chain. The validator checks each against its own chain, so
/// the source need not be trusted. The validator then serves them, and the other validators make their shares from it.
/// It is safe to stop this command, and to run it again.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater restore --from https://follower.example --config validator.toml"
)]
pub(crate) struct Restore {
    /// Followers, or any nodes that serve the blocks, separated by commas
    #[arg(long, value_name = "URL", value_delimiter = ',', value_parser = UrlParser)]
    #[arg(required_unless_present = "from_folder")]
    from: Vec<Endpoint>,
    /// A folder that `tidewater export-blocks` wrote. Any nodes are asked only for what it lacks
    #[arg(long, value_name = "FOLDER")]
    from_folder: Option<PathBuf>,
    /// Take the volumes that hold these blocks, even if this validator has its own share of them
    #[arg(long, value_name = "FIRST[-[LAST]]", value_parser = parse_heights)]
    heights: Option<RangeInclusive<Height>>,
    /// The validator's config file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_CONFIG", default_value = "validator.toml")]
    config: PathBuf,
}

impl Restore {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let Config { genesis, data_dir, .. } = Config::load(&self.config)?;
        let chain = files::read_chain(&genesis)?;
        add_successions(&chain, &data_dir)?;
        let sources = Sources::new(chain, self.from.clone(), self.from_folder.as_deref())?;
        let (mut next, last) = self.heights.clone().unwrap_or(1..=Height::MAX).into_inner();
        let spinner = spinner("Restoring blocks");
        let (mut restored, mut missed, mut first_failure) = (0, 0, None);
        // One that has not caught up may be waiting for the very block that a dead source cannot give.
        if awaited_block(&data_dir)?.is_some() {
            sources.require_one().await?;
            sources.epochs().await.iter().try_for_each(|proof| restore_epoch(&data_dir, proof))?;
        }
        let (rejoined, source_end) = restore_chain(&sources, &data_dir, out).await?;
        let with_source_end = |error: anyhow::Error| match &source_end {
            Some(failure) => anyhow!("{error:#}. Its next block has not come from the sources: {failure:#}"),
            None => error,
        };
        let (mut sources_left, mut given_up_at) = (Some(sources.clone()), None);
        let mut may_look_again = self.heights.is_none();
        while next <= last {
            let Some(volume) = self.next_wanted(&data_dir, next).await.map_err(with_source_end)? else {
                // It may have found damage meanwhile, among the volumes that we have passed.
                if next > 1 && first_failure.is_none() && std::mem::take(&mut may_look_again) {
                    next = 1;
                    continue;
                }
                break;
            };
            next = volume.end() + 1;
            let blocks = next - volume.start();
            spinner.set_message(format!("Restoring blocks from height {}", volume.start()));
            let Some(sources) = &sources_left else {
                missed += blocks;
                continue;
            };
            let (brought, failure) = self.restore_volume(sources, &data_dir, volume, out).await?;
            restored += brought;
            if let Some(failure) = failure {
                missed += blocks - brought;
                first_failure.get_or_insert(failure);
                if self.heights.is_none() && sources.are_nodes_hopeless() {
                    (sources_left, given_up_at) = (sources.clone().without_nodes(), Some(next));
                }
            }
        }
        drop(spinner);
        if let Some(failure) = first_failure {
            let unasked = given_up_at.map_or(String::new(), |height| {
                format!(
                    " No node was asked from height {height} on, for none had given anything in a long wait."
                )
            });
            bail!(
                "{restored} blocks are restored, but not {missed} more; run this again with a follower or a folder that has them, or \
                 with --heights to try every one.{unasked} The first failure: {failure:#}"
            );
        }
        if rejoined.contains(&next) {
            next = rejoined.end;
        }
        // No volume has ended around these yet. They are brought all the same, for the log's copies may be damaged.
        if self.heights.is_some() {
            // It may trail the node at which its operator saw the last height.
            if stored_height(&data_dir)? < last {
                tokio::time::sleep(PAUSE).await;
            }
            let tip = stored_height(&data_dir)?;
            let (brought, failure) =
                restore_blocks(&sources, &data_dir, &mut (next..=last.min(tip)), 1, out).await?;
            let beyond = (tip < last && last < Height::MAX)
                .then(|| anyhow!("the validator's chain ends at height {tip}"));
            (restored, next, first_failure) =
                (restored + brought, (next + brought).min(tip + 1), failure.or(beyond));
        }
        let (archived, restored) = (restored, restored + (rejoined.end - rejoined.start));
        if let Some(failure) = first_failure {
            bail!("{restored} blocks are restored, but not those from height {next} on: {failure:#}");
        }
        let words = match (archived, restored) {
            (_, 0) => {
                "This validator needs no block. If another's status asks for blocks, run this on that one."
                    .to_owned()
            }
            (0, _) => format!(
                "Restored {restored} blocks that damage had cut off. The other validators fetch them from this one."
            ),
            _ => format!(
                "Restored {restored} blocks. The validator serves them now, and all validators make their shares again from \
                 them. `tidewater status` says \"not whole\" at each until it has."
            ),
        };
        out.show(&words, &json!({ "restored_blocks": restored }))
    }

    /// The next volume to bring. The validator may need a moment to check its shares before it can say that there is none.
    async fn next_wanted(&self, data_dir: &Path, from: Height) -> Result<Option<RangeInclusive<Height>>> {
        let began = Instant::now();
        loop {
            match wanted_blocks(data_dir, from, self.heights.is_some()) {
                Err(_) if began.elapsed() < PATIENCE / 2 => tokio::time::sleep(PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// Gives how many it brought, and the sources' first failure.
    async fn restore_volume(
        &self,
        sources: &Sources,
        data_dir: &Path,
        mut heights: RangeInclusive<Height>,
        out: Output,
    ) -> Result<(u64, Option<anyhow::Error>)> {
        let (mut restored, mut first_failure) = (0, None);
        loop {
            // Each failure may take many seconds.
            let (brought, failure) = restore_blocks(sources, data_dir, &mut heights, AT_ONCE, out).await?;
            // A source that lacks some blocks is worth going on with, but no other.
            if failure.is_some() {
                sources.require_one().await?;
            }
            (restored, first_failure) = (restored + brought, first_failure.or(failure));
            if heights.is_empty() || self.heights.is_none() {
                return Ok((restored, first_failure));
            }
        }
    }
}

/// Gives `chain` the validator's epochs up to its last succession, which no source can prove.
fn add_successions(chain: &Chain, data_dir: &Path) -> Result<()> {
    let known = chain.at_genesis();
    // A damaged folder is no reason not to restore it. If a succession is missed, its first block says so.
    let _ = tidewater_store::read_epochs(data_dir, &known);
    trust::copy_successions(&known, chain)
}

/// The heights that have come, and why the sources did not give the next, if the validator awaited it.
type Brought = (Range<Height>, Option<anyhow::Error>);

/// Brings the blocks that damage has cut off from the validator's chain.
async fn restore_chain(sources: &Sources, data_dir: &Path, out: Output) -> Result<Brought> {
    let (mut heights, mut failure) = (0..0, None);
    if let Some(mut cut_off) = cut_off_blocks(data_dir)? {
        heights = *cut_off.start()..cut_off.end() + 1;
        (_, failure) = restore_blocks(sources, data_dir, &mut cut_off, 1, out).await?;
    }
    let (awaited, source_end) = restore_awaited(sources, data_dir, out).await?;
    heights = if heights.is_empty() { awaited } else { heights.start..heights.end.max(awaited.end) };
    if heights.is_empty() {
        return Ok((heights, source_end));
    }
    // Its own log may have the last few, if the source lacks them. And only once it has caught up does it know what else it lacks.
    let end = Instant::now() + PATIENCE;
    while Instant::now() < end
        && (cut_off_blocks(data_dir)?.is_some() || wanted_blocks(data_dir, 1, false).is_err())
    {
        tokio::time::sleep(PAUSE).await;
    }
    if let Some(left) = cut_off_blocks(data_dir)? {
        let cause = failure.unwrap_or_else(|| anyhow!("run this again"));
        return Err(cause.context(format!("the validator's chain still ends before height {}", left.start())));
    }
    Ok((heights, source_end))
}

/// Brings the blocks after the validator's last, until it has caught up or the sources have no more.
async fn restore_awaited(sources: &Sources, data_dir: &Path, out: Output) -> Result<Brought> {
    let Some(first) = awaited_block(data_dir)? else { return Ok((0..0, None)) };
    let mut next = first;
    // One that has got ahead of us has its blocks from peers.
    while awaited_block(data_dir)?.is_some_and(|it| it <= next) {
        if let (_, Some(failure)) = restore_blocks(sources, data_dir, &mut (next..=next), 1, out).await? {
            return Ok((first..next, Some(failure)));
        }
        next += 1;
    }
    Ok((first..next, None))
}

/// Stops after `most_failures` in a row, and leaves the `heights` that it has not tried. Gives how many it brought, and the
/// sources' first failure.
async fn restore_blocks(
    sources: &Sources,
    data_dir: &Path,
    heights: &mut RangeInclusive<Height>,
    most_failures: usize,
    out: Output,
) -> Result<(u64, Option<anyhow::Error>)> {
    let mut blocks = stream::iter(heights.clone()).map(|height| sources.block(height)).buffered(AT_ONCE);
    let (mut brought, mut failures, mut first_failure) = (0, 0, None);
    while failures < most_failures
        && let Some(block) = blocks.next().await
    {
        heights.next();
        let outcome = match block {
            Ok(block) => bring(sources, data_dir, block, out).await?,
            Err(failure) => Err(failure),
        };
        match outcome {
            Ok(()) => (brought, failures) = (brought + 1, 0),
            Err(failure) if is_busy(&failure) => {
                return Err(failure.context(
                    "a source has been busy for half a minute, and no other has the block; run this again",
                ));
            }
            Err(failure) => {
                failures += 1;
                first_failure.get_or_insert(failure);
            }
        }
    }
    Ok((brought, first_failure))
}

/// Hands over a block. If the validator has nothing that ties it yet, it is first shown the headers down from what it has. The inner
/// error is the sources'.
async fn bring(sources: &Sources, data_dir: &Path, block: FinalBlock, out: Output) -> Result<Result<()>> {
    let (height, block) = (block.proof.header.height, Arc::new(block));
    let offer = || {
        let (data_dir, block) = (data_dir.to_owned(), block.clone());
        spawn_blocking(move || hand_over(&data_dir, &block, out))
    };
    let Err(refusal) = offer().await? else { return Ok(Ok(())) };
    let Some(start) = tie_start(data_dir, height).ok().filter(|&it| it > height) else { return Err(refusal) };
    let mut proofs =
        stream::iter((height + 1..=start).rev()).map(|it| sources.proof(it)).buffered(HEADERS_AT_ONCE);
    while let Some(proof) = proofs.next().await {
        match proof {
            Ok(proof) => tie_parent(data_dir, &proof)?,
            Err(failure) => {
                return Ok(Err(failure.context(format!(
                    "the committee of block {height} has retired, so every header from there to height {start} must tie it to \
                     the validator's chain"
                ))));
            }
        }
    }
    offer().await?.map(Ok)
}

fn hand_over(data_dir: &Path, block: &FinalBlock, out: Output) -> Result<()> {
    let (began, mut has_told) = (Instant::now(), false);
    while !restore_block(data_dir, block)? {
        if !std::mem::replace(&mut has_told, true) {
            out.waiting("The validator has no room for more until its peers have made their shares of these. Waiting.");
        }
        ensure!(
            began.elapsed() < ROOM_PATIENCE,
            "the validator has had no room for half an hour, for too few peers have made their shares of the blocks so far; \
             see `tidewater status` at each, and run this again"
        );
        std::thread::sleep(PAUSE);
    }
    Ok(())
}
