//! What a follower does on finding that retired keys have misled it. It sets its blocks aside, and follows the chain anew.
//!
//! The epochs stay, so that the same keys cannot do it again.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tidewater_chain::{Chain, Header, Verifier};

/// While this folder exists, the blocks are yet to be moved into it.
const DRAFT: &str = "misled.draft";

/// All that is made from blocks. A name that ends in a dash is followed by a number.
const OF_BLOCKS: [&str; 12] = [
    "log",
    "synced",
    "spare-synced",
    "heights",
    "outlines",
    "ids",
    "history",
    "checkpoints",
    "kept-checkpoints",
    "snapshot",
    "statements",
    "began-at-",
];

/// The follower must start again, for it has stored or fetched blocks that retired keys have forged.
#[derive(Debug)]
pub(crate) struct Misled;

impl std::fmt::Display for Misled {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(
            "retired keys have forged blocks, so the follower starts again without them; check what you have credited since \
             their committee ended, with `tidewater renew`",
        )
    }
}

impl std::error::Error for Misled {}

/// Whether `tip` is of a retired committee, and above that committee's last block.
pub(crate) fn is_beyond_its_epoch(chain: &Chain, tip: &Header) -> bool {
    let next = chain.epoch_after(tip.slot).filter(|it| it.succeeds().is_none());
    chain.check_not_retired(tip.slot).is_err() && next.is_some_and(|it| tip.height >= it.first_height)
}

/// Notes durably that the blocks in `dir` are not the chain's.
pub(crate) fn condemn(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir.join(DRAFT))?;
    File::open(dir)?.sync_all()
}

/// Moves condemned blocks into a folder of their own. A crash leaves the rest for the next start.
pub(crate) fn set_aside(dir: &Path) -> io::Result<()> {
    let draft = dir.join(DRAFT);
    if !draft.is_dir() {
        return Ok(());
    }
    for entry in fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()? {
        let name = entry.file_name();
        let is_it = |it: &&str| name == *it || (it.ends_with('-') && name.to_string_lossy().starts_with(it));
        if OF_BLOCKS.iter().any(is_it) {
            fs::rename(entry.path(), draft.join(&name))?;
        }
    }
    File::open(&draft)?.sync_all()?;
    File::open(dir)?.sync_all()?;
    let kept = (1..).map(|count| dir.join(format!("misled-{count}"))).find(|it| !it.exists());
    let kept = kept.expect("some number is free");
    fs::rename(draft, &kept)?;
    tracing::warn!(folder = %kept.display(), "the blocks that retired keys had forged are set aside; delete them once you have no use for the evidence");
    File::open(dir)?.sync_all()
}
