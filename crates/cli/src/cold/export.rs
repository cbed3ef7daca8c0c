//! Writing cold storage.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_api::Code;
use tidewater_chain::Height;
use tidewater_client::{Blocks, Client, ProvenBlock};

use super::folder::Folder;
use super::volume::{self, BLOCKS, Draft};
use crate::arguments::parse_heights;
use crate::connection::Connection;
use crate::output::{Output, counted, progress};
use crate::{epochs, files};

/// A block is asked for again for so long, and longer while a node is only busy.
const PATIENCE: Duration = Duration::from_secs(5);
const BUSY_PATIENCE: Duration = Duration::from_secs(60);
const AGAIN: &str = "move that file away, and run this again to fetch it anew";
const UNKNOWN_HEIGHT: &str =
    "the chain's height is unknown; name another node, or the last block with --heights";

/// Write the chain's blocks to a folder, for cold storage
///
/// Each file holds 64 blocks, all checked, and never changes. A run writes only the files that the folder lacks, so it is safe to
/// stop it, and to run it on a schedule. `tidewater restore --from-folder` gives the blocks back to a validator.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater export-blocks /mnt/cold --api https://follower.example")]
pub(crate) struct ExportBlocks {
    /// The folder to create or extend
    folder: PathBuf,
    /// Only the files that hold these blocks, as when earlier ones have been moved to tape
    #[arg(long, value_name = "FIRST[-[LAST]]", value_parser = parse_heights, default_value = "1-")]
    heights: RangeInclusive<Height>,
    #[command(flatten)]
    connection: Connection,
}

impl ExportBlocks {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let Connection { genesis, trust, api } = self.connection;
        let epochs = Arc::new(trust.online(&genesis)?);
        let client = Client::with_epochs(epochs.clone(), api.endpoints);
        let (first, last) = self.heights.into_inner();
        // In a stall, or cut off, no node shows how far the chain has come, but each still gives its blocks.
        let (tip, doubt) = match client.current_height().await {
            Ok(tip) => (tip, None),
            Err(_) if last < Height::MAX => (last.saturating_add(BLOCKS - 1), None),
            Err(error) => (client.height().await.context(UNKNOWN_HEIGHT)?, Some(error)),
        };
        let wanted = volume::number_of(first)..(volume::number_of(last) + 1).min(tip / BLOCKS);

        std::fs::create_dir_all(&self.folder)
            .and_then(|()| files::sync(&self.folder))
            .with_context(|| format!("cannot create {}", self.folder.display()))?;
        let folder = Folder::open(&self.folder, &epochs)?;
        let present = folder.numbers()?;
        present.last().map(|&number| folder.read(number).context(AGAIN)).transpose()?;
        let is_present = |number| present.binary_search(&number).is_ok();
        let had = present.iter().filter(|it| wanted.contains(it)).count() as u64;

        let bar = progress("Exporting blocks", (wanted.end.saturating_sub(wanted.start) - had) * BLOCKS);
        let (mut files, mut bytes, mut saved_epoch, mut stream) = (0, 0, None, None);
        let mut save_epochs = || {
            let latest = Some(client.chain().latest_epoch().number);
            if std::mem::replace(&mut saved_epoch, latest) == latest {
                return Ok(());
            }
            epochs::save(&epochs, &folder.epochs_file(), &trust.file(&genesis))
        };
        // Theirs may have been lost, or be behind.
        if !present.is_empty() {
            save_epochs()?;
        }
        for number in wanted.clone().filter(|&it| !is_present(it)) {
            let heights = volume::heights(number);
            let (mut blocks, mut parent) = match stream.take() {
                Some((blocks, last)) if !is_present(number - 1) => (blocks, last),
                _ => {
                    let before = number.checked_sub(1).filter(|&it| is_present(it));
                    let before = before.map(|it| folder.read(it).context(AGAIN)).transpose()?;
                    (client.blocks(*heights.start()), before.map(|it| *it.last()))
                }
            };
            let mut draft = Draft::new(&client.chain().id());
            for height in heights {
                let block = next(&mut blocks).await.with_context(|| {
                    format!("{} written, but no node gave block {height}", counted(files, "file"))
                })?;
                ensure!(
                    parent.is_none_or(|it| block.proof().header.is_child_of(&it, &client.chain().id())),
                    "block {height} does not follow the file before it; one of them is forged, so give --trusted-hash, \
                     and run `tidewater check-blocks`"
                );
                parent = Some(block.proof().header);
                draft.push(block.into_parts());
                bar.inc(1);
            }
            // First, so that no file is ever there without the epochs that prove it.
            save_epochs()?;
            let file = draft.finish();
            folder.write(number, &file)?;
            (files, bytes, stream) = (files + 1, bytes + file.len(), Some((blocks, parent)));
        }
        drop(bar);
        if let Some(error) = doubt {
            let written = counted(files, "file");
            return Err(error)
                .context(format!("{written} written, but later blocks may be missing: {UNKNOWN_HEIGHT}"));
        }

        let held = (!wanted.is_empty()).then(|| (wanted.start * BLOCKS + 1, wanted.end * BLOCKS));
        let words = match held {
            Some((first, last)) => format!(
                "Wrote {}. {} has blocks {first} to {last}.",
                counted(files, "file"),
                self.folder.display()
            ),
            None => format!("Wrote nothing: a file takes {BLOCKS} blocks, and the chain is at height {tip}."),
        };
        let (first, last) = held.unzip();
        out.show(
            &words,
            &json!({ "files": files, "bytes": bytes, "first_height": first, "last_height": last }),
        )
    }
}

async fn next(blocks: &mut Blocks) -> Result<ProvenBlock, tidewater_client::Error> {
    let began = Instant::now();
    loop {
        match blocks.next().await {
            Err(error)
                if began.elapsed() < if error.heard(Code::Busy) { BUSY_PATIENCE } else { PATIENCE } => {}
            outcome => return outcome,
        }
    }
}
