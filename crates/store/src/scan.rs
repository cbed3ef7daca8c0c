//! Reads the log from a checkpoint on, and tells a torn tail from damage.
//!
//! A crash may lose any of the pages written since the last sync, so sound frames after a hole prove nothing by
//! themselves. A hole is damage only if a later frame, or the watermark, says that it had been synced.

use crate::entry::Entry;
use crate::error::Result;
use crate::frame::{Frames, Kind};
use crate::segments::Position;

#[expect(clippy::large_enum_variant, reason = "only one exists at a time")]
pub(crate) enum Found {
    Entry(Position, Entry),
    /// Damage that may hide something we signed.
    Hole(Position),
}

/// Cuts off a torn tail, makes the rest durable, and returns where the log ends. Damage stays where it is, so that
/// the next start finds it too.
pub(crate) fn settle(frames: &Frames, start: Position, watermark: Position) -> Result<Position> {
    let mut end = start.max(watermark);
    let stored = frames.segments.extents()?.into_iter().rfind(|extent| !extent.is_empty());
    if stored.map_or(0, |extent| extent.end) < end {
        // It was cut short, and may have gone on beyond what we know. A skipped byte is a hole for good.
        return Ok(end + 1);
    }
    let mut next = end;
    while let Some((at, head)) = frames.seek(next)? {
        (end, next) = (end.max(head.synced), at + head.frame_bytes());
    }
    frames.segments.sync_from(end)?;
    while let Some(head) = frames.head(end)?
        && frames.body(end, &head)?.is_some()
    {
        end += head.frame_bytes();
    }
    frames.segments.cut(end)?;
    Ok(end)
}

/// Visits what lies between `start` and the `end` that [`settle`] gave. Parts are passed over unread.
pub(crate) fn scan(
    frames: &Frames,
    start: Position,
    end: Position,
    mut visit: impl FnMut(Found) -> Result<()>,
) -> Result<()> {
    let mut at = start;
    while at < end {
        let Some(head) = frames.head(at)? else {
            visit(Found::Hole(at))?;
            at = frames.seek(at)?.map_or(end, |(next, _)| next);
            continue;
        };
        if head.kind != Kind::Part {
            match frames.body(at, &head)?.as_deref().and_then(Entry::decode) {
                Some(entry) => visit(Found::Entry(at, entry))?,
                None if head.kind == Kind::Pledge => visit(Found::Hole(at))?,
                None => {}
            }
        }
        at += head.frame_bytes();
    }
    Ok(())
}
