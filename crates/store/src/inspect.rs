//! Reads the last final state of a stopped folder, and writes nothing to it. It may be the last copy of a dead chain.
//!
//! A start mends what it can, and takes damage for a shorter chain, for peers have the rest. This says what it could not reach.

use std::collections::BTreeMap;
use std::path::Path;

use tidewater_chain::{BlockId, Chain, EpochRecord, Finality, FinalityProof, Header, Height};
use tidewater_ledger::Ledger;
use tidewater_snapshot::Certified;

use crate::checkpoint::{Checkpoint, Checkpoints};
use crate::entry::Entry;
use crate::error::Result;
use crate::folder::{Folder, LOG};
use crate::frame::{Frames, Kind, Watermark};
use crate::heights::Heights;
use crate::reader::read_ahead;
use crate::recovery::genesis_ledger;
use crate::segments::{Position, Segments};
use crate::{Limits, SnapshotFile, epochs};

/// The last final state that a folder can give.
#[derive(Debug)]
pub struct Inspected {
    /// That state.
    pub ledger: Ledger,
    /// Its block's certificates, if the folder has them.
    pub proof: Option<FinalityProof>,
    /// Why the folder's last final block may be a later one.
    pub damage: Option<Damage>,
}

/// What keeps a folder from giving the state after its last final block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    /// It has been at this height.
    #[error(
        "it had reached height {0}, but a block or checkpoint on the way is damaged, missing or unreadable"
    )]
    Unreached(Height),
    /// It may have been further.
    #[error("the end of its log is damaged, missing or unreadable, and may have had later blocks")]
    End,
}

/// Reads the folder `dir`, which may be read-only, and gives `chain` its epochs. `seed` should be secret.
pub fn inspect(
    dir: &Path,
    chain: &Chain,
    accounts_file: &Path,
    seed: u64,
    limits: Limits,
) -> Result<Inspected> {
    let folder = Folder::visit(dir, chain.id(), limits.patience)?;
    let segments =
        Segments { dir: dir.join(LOG), segment_bytes: limits.segment_bytes, reads: folder.reads.clone() };
    let (frames, mut known) = (Frames { segments, salt: folder.label.salt }, epochs::read(dir, chain)?);
    let genesis = || genesis_ledger(chain, accounts_file, seed);

    let checkpoints = Checkpoints::of(&folder);
    let heights = if checkpoints.exist() { checkpoints.newest_first()? } else { Vec::new() };
    let mut base = None;
    for &height in &heights {
        if let Some(Checkpoint { tip, end, opened, balances, recent, tail, .. }) = checkpoints.read(height)? {
            epochs::merge(dir, chain, &mut known, tail.history.epochs)?;
            let restored = genesis()?.restore(tip, &opened, &balances, &recent).ok();
            base = restored
                .filter(|_| epochs::accounts_for(chain, &tip))
                .map(|it| (it.with_freezes(tail.frozen), end));
        }
        if base.is_some() {
            break;
        }
    }
    let (mut ledger, start) = base.map_or_else(|| genesis().map(|it| (it, 0)), Ok)?;

    let mut log = Stretch::default();
    if frames.segments.dir.exists() {
        log.read(&frames, start, Watermark::peek(&folder)?, |record| {
            epochs::merge(dir, chain, &mut known, [record])
        })?;
    }
    log.execute(chain, &frames, &mut ledger)?;
    let mut reached = log.reached.max(heights.first().copied().unwrap_or(0));
    let is_whole =
        |ledger: &Ledger, reached| ledger.tip().height >= reached && !log.may_hide_child_of(ledger.tip());
    if !is_whole(&ledger, reached)
        && let Ok(Some(file)) = (SnapshotFile { dir: dir.to_owned() }).open()
        && let Some((saved, _)) = Certified::load_ledger(file, chain, Height::MAX, seed)
        && saved.tip().height > ledger.tip().height
    {
        ledger = saved;
        reached = reached.max(ledger.tip().height);
        log.execute(chain, &frames, &mut ledger)?;
    }

    let header = *ledger.tip();
    let damage = match header.height < reached {
        true => Some(Damage::Unreached(reached)),
        false => log.may_hide_child_of(&header).then_some(Damage::End),
    };
    let finality = match log.certificates.remove(&header.height) {
        Some(finality) => Some(finality),
        None => Heights::peek(&folder, header.height)
            .map_or(Ok(None), |row| frames.finality(&row, &chain.id()))?,
    };
    let finality = finality.filter(|it| it.block() == Some(header.id(&chain.id())));
    let proof = finality.map(|finality| FinalityProof { header, descendants: Vec::new(), finality });
    Ok(Inspected { ledger, proof, damage })
}

/// What the log has, from a checkpoint on.
#[derive(Default)]
struct Stretch {
    /// Each final block, with where it was first called so.
    finals: BTreeMap<Height, (Header, Position)>,
    /// Where each copy of a block may be.
    copies: BTreeMap<Height, Vec<Position>>,
    certificates: BTreeMap<Height, Finality>,
    /// The greatest height that it calls final.
    reached: Height,
    /// The last damage that may hide such a record.
    last_hole: Option<Position>,
    /// The log reaches as far as it was synced.
    is_there: bool,
}

impl Stretch {
    /// As at a start, a hole is a torn tail unless the `watermark` or a later frame says that it had been synced.
    fn read(
        &mut self,
        frames: &Frames,
        start: Position,
        watermark: Position,
        mut on_epoch: impl FnMut(EpochRecord) -> Result<()>,
    ) -> Result<()> {
        let stored = frames.segments.extents()?.into_iter().rfind(|it| !it.is_empty()).map_or(0, |it| it.end);
        let (mut synced, mut next) = (watermark.max(start), watermark.max(start));
        while let Some((at, head)) = frames.seek(next)? {
            (next, synced) = (at + head.frame_bytes(), synced.max(head.synced));
        }
        self.is_there = stored > 0 && stored >= synced;

        let mut at = start;
        while at < stored {
            let failures = frames.segments.reads.failures();
            let head = frames.head(at)?;
            // Only a fact can call a block final. In the tail anything may be torn.
            let body = head.filter(|it| it.kind == Kind::Fact || at >= synced).map(|it| frames.body(at, &it));
            let body = body.transpose()?;
            if head.is_none() || body == Some(None) {
                if at >= synced && frames.segments.reads.failures() == failures {
                    break;
                }
                self.last_hole = Some(at);
            }
            match body
                .flatten()
                .filter(|_| head.is_some_and(|it| it.kind == Kind::Fact))
                .as_deref()
                .and_then(Entry::decode)
            {
                Some(Entry::Epoch(record)) => on_epoch(record)?,
                Some(entry) => self.note(at, entry),
                None => {}
            }
            at = match head {
                Some(head) => at + head.frame_bytes(),
                None => frames.seek(at)?.map_or(stored, |(next, _)| next),
            };
        }
        Ok(())
    }

    fn note(&mut self, at: Position, entry: Entry) {
        let (height, finality) = match entry {
            Entry::Block { header, .. } => return self.copies.entry(header.height).or_default().push(at),
            Entry::Final { header, block_at, finality } => {
                self.copies.entry(header.height).or_default().push(block_at);
                self.finals.entry(header.height).or_insert((header, at));
                (header.height, finality)
            }
            Entry::Upgrade { height, finality } => (height, Some(finality)),
            Entry::DroppedBelow(height) => (height, None),
            _ => return,
        };
        self.reached = self.reached.max(height);
        self.certificates.extend(finality.map(|it| (height, it)));
    }

    /// Applies final blocks to `ledger` for as long as it can.
    fn execute(&self, chain: &Chain, frames: &Frames, ledger: &mut Ledger) -> Result<()> {
        let read = |height| -> Result<_> {
            // A block whose own record is damaged is still named by its child.
            let own = self.finals.get(&height).map(|(it, _)| it.id(&chain.id()));
            let id: Option<BlockId> = own.or(self.finals.get(&(height + 1)).map(|(it, _)| it.parent));
            for &at in self.copies.get(&height).into_iter().flatten().rev() {
                if let Some(block) = frames.block_at(at, &chain.id())?.filter(|it| Some(it.id()) == id) {
                    return Ok(Some(block));
                }
            }
            Ok(None)
        };
        let applied = read_ahead(ledger.tip().height + 1..=self.reached, read, |block| {
            Ok(block?
                .is_some_and(|it| epochs::accounts_for(chain, it.header()) && ledger.finalize(&it).is_ok()))
        });
        applied.map(drop)
    }

    /// Blocks are called final in order, so only what follows the record of the `tip` can hide that of its child.
    fn may_hide_child_of(&self, tip: &Header) -> bool {
        !self.is_there || self.last_hole > self.finals.get(&tip.height).map(|(_, at)| *at)
    }
}
