//! Checking cold storage, offline.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde_json::json;
use tidewater_chain::{Chain, Epoch, Header, Height};
use tidewater_client::Epochs;

use super::folder::Folder;
use super::volume::{self, BLOCKS, Number, Volume};
use crate::arguments::parse_heights;
use crate::files::GenesisFile;
use crate::output::{Output, counted, list, progress};
use crate::trust::{self, Trust};

/// Check a folder that `tidewater export-blocks` wrote, offline
///
/// It checks every block's proof and transfers, and that no file is missing before the last. The exit status is 0 only if all is
/// sound.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater check-blocks /mnt/cold")]
pub(crate) struct CheckBlocks {
    /// The folder
    folder: PathBuf,
    /// Only the files that hold these blocks, all of which must be there
    #[arg(long, value_name = "FIRST[-[LAST]]", value_parser = parse_heights, default_value = "1-")]
    heights: RangeInclusive<Height>,
    #[command(flatten)]
    genesis: GenesisFile,
    #[command(flatten)]
    trust: Trust,
}

impl CheckBlocks {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let epochs = self.trust.online(&self.genesis)?;
        let folder = Folder::open(&self.folder, &epochs)?;
        ensure!(
            epochs.unreached().is_none(),
            "no known epoch has the trusted hash: {} is missing, behind or forged. Name a later one with --epochs",
            folder.epochs_file().display()
        );
        let (first, last) = check(&folder, epochs.chain(), self.heights)?.into_inner();
        require_own_epochs(&self.folder, epochs.chain(), last)?;
        let Epoch { number, hash, .. } = epochs.chain().latest_epoch();
        let words = format!(
            "Blocks {first} to {last} are whole, and proven as of epoch {number}, whose hash is {hash}.\n\
             Keys that have retired since could have forged them. To rule that out, give the present epoch's --trusted-hash."
        );
        out.show(
            &words,
            &json!({ "first_height": first, "last_height": last, "epoch": number, "epoch_hash": hash }),
        )
    }
}

/// `restore` has none of the epochs that this user has remembered or named, so the folder's own must reach its `last` block.
fn require_own_epochs(root: &Path, known: &Chain, last: Height) -> Result<()> {
    let own = Epochs::new(Arc::new(known.at_genesis()));
    trust::copy_successions(known, own.chain())?;
    let file = Folder::open(root, &own)?.epochs_file();
    let needed = known.epochs().filter(|it| it.first_height <= last).last().map_or(0, |it| it.number);
    ensure!(
        own.chain().latest_epoch().number >= needed,
        "{} is missing or lacks epoch {needed}, so `restore` would refuse that epoch's blocks; export again, or save that file \
         with `tidewater epochs --out`",
        file.display()
    );
    Ok(())
}

/// Gives the heights that it has checked, or all the faults.
pub(super) fn check(
    folder: &Folder,
    chain: &Chain,
    heights: RangeInclusive<Height>,
) -> Result<RangeInclusive<Height>> {
    let wanted = volume::number_of(*heights.start())..=volume::number_of(*heights.end());
    let present = folder.numbers()?;
    let chosen = Vec::from_iter(present.iter().copied().filter(|it| wanted.contains(it)));
    let last = *chosen.last().context("the folder has no file of those blocks; name the one that export-blocks was given, and not a part of it")?;
    let (start, end) = (wanted.start() * BLOCKS + 1, *volume::heights(last).end());

    let (bar, mut walk) = (progress("Checking blocks", chosen.len() as u64), Walk::new(start));
    for &number in &chosen {
        walk.step(folder, chain, number);
        bar.inc(1);
    }
    // Later files are read only if they must tie these to the present.
    for &number in present.iter().filter(|&&it| it > last) {
        if walk.untied.is_none() || walk.next != *volume::heights(number).start() {
            break;
        }
        walk.step(folder, chain, number);
    }
    if let Some(untied) = walk.untied.filter(|&it| it <= end) {
        let boundary = chain.latest_epoch().first_height.saturating_sub(1);
        walk.faults.push(match present.last().is_some_and(|&it| *volume::heights(it).end() <= boundary) {
            true => format!(
                "the blocks from height {untied} on are signed by keys that retire after height {boundary} at the latest, and \
                 the folder ends before that, so nothing proves them yet; export the later blocks once the chain has them"
            ),
            false => format!(
                "the blocks from height {untied} on are signed by keys that have since retired, and no later file ties them \
                 to the present, so they may be forged; export the later blocks"
            ),
        });
    }
    if *heights.end() < Height::MAX {
        walk.expect(end + 1, *heights.end());
    }
    let faults = counted(walk.faults.len() as u64, "fault");
    ensure!(walk.faults.is_empty(), "{faults}: {}", list(walk.faults.into_iter(), ""));
    Ok(start..=end)
}

/// A pass over the files from the first to the last.
struct Walk {
    /// The height at which the next file should begin.
    next: Height,
    /// The block before it, if its file was sound.
    parent: Option<Header>,
    /// Only retired keys speak for the blocks from here to `parent`.
    untied: Option<Height>,
    faults: Vec<String>,
}

impl Walk {
    fn new(next: Height) -> Self {
        Self { next, parent: None, untied: None, faults: Vec::new() }
    }

    fn expect(&mut self, first: Height, last: Height) {
        if first <= last {
            self.fail(format!("blocks {first} to {last} are missing"));
        }
    }

    fn fail(&mut self, fault: String) {
        self.faults.push(fault);
        (self.parent, self.untied) = (None, None);
    }

    fn step(&mut self, folder: &Folder, chain: &Chain, number: Number) {
        let heights = volume::heights(number);
        self.expect(self.next, heights.start() - 1);
        self.next = heights.end().saturating_add(1);
        let outcome = folder.read(number).and_then(|volume| {
            self.take(&volume, chain).with_context(|| folder.path(number).display().to_string())
        });
        if let Err(fault) = outcome {
            self.fail(format!("{fault:#}"));
        }
    }

    fn take(&mut self, volume: &Volume, chain: &Chain) -> Result<()> {
        let heights = volume.first().height..=volume.last().height;
        let verdicts: Vec<_> = heights.clone().into_par_iter().map(|it| volume.check(it, chain)).collect();
        for (height, verdict) in heights.zip(verdicts) {
            self.untied = if verdict? { None } else { self.untied.or(Some(height)) };
        }
        ensure!(
            self.parent.replace(*volume.last()).is_none_or(|it| volume.first().is_child_of(&it, &chain.id())),
            "it does not follow the file before, so one of the two is forged"
        );
        Ok(())
    }
}
