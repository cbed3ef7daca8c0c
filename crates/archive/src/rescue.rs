//! Rescued blocks: whole blocks that are kept outside the log, because their volume has too few shares.
//!
//! An operator brings them from a follower, or we move them out of a log that needs the room. We code them and serve them like any
//! whole blocks, and they go by the same roll call. But peers may not know that old shares have rotted, so first every stripe is
//! gathered from them.

use std::collections::BTreeMap;
use std::io;

use crate::Volume;
use crate::context::Context;
use crate::library::Library;

/// The volumes of which any block is rescued, rising.
pub(crate) fn volumes<'a>(cx: &'a Context) -> impl Iterator<Item = Volume> + 'a {
    let from = |height| Some(cx.terms.volume_of(cx.disk.next_rescued(height)?));
    std::iter::successors(from(1), move |&volume| from(cx.terms.heights(volume).end() + 1))
}

/// Moves the blocks that our log has of `volume` out of it. Says whether all of them are now durable there.
pub(crate) fn move_out_of_log(cx: &mut Context, volume: Volume) -> io::Result<bool> {
    for height in cx.terms.heights(volume) {
        if cx.next_whole(height) == height
            && cx.disk.next_rescued(height) != Some(height)
            && !cx.disk.rescue(height)?
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// For each rescued volume, how many of its stripes have been gathered from the shares.
#[derive(Default)]
pub(crate) struct Trials(BTreeMap<Volume, u8>);

impl Trials {
    /// Calls the roll for the first few volumes of which we have made our share. Tries out those that are safe, one at a time,
    /// and gives up their blocks if they are still safe after that.
    pub(crate) fn release(&mut self, cx: &mut Context, library: &mut Library) -> io::Result<()> {
        let (lacking, surveyed) = (library.shelf.lacking(), library.shelf.surveyed());
        let coded = volumes(cx).take_while(|&it| it < surveyed).filter(|it| !lacking.contains(it));
        let mut is_free = true;
        for volume in Vec::from_iter(coded.take(cx.terms.volumes_ahead().max(1))) {
            let (word, covers) = library.shelf.word(cx, volume);
            if let Some(ours) = word.share
                && library.roll(cx, volume).is_safe(cx.terms, ours, covers)
                && let Some(catalogue) = library.catalogue(cx, volume)
            {
                let (gathered, stripes) =
                    (self.0.entry(volume).or_default(), catalogue.manifest.lengths().len());
                if usize::from(*gathered) == stripes {
                    cx.disk.release(cx.terms.heights(volume))?;
                    self.0.remove(&volume);
                } else if std::mem::take(&mut is_free) && library.stripe(cx, volume, *gathered).is_some() {
                    *gathered += 1;
                    if usize::from(*gathered) == stripes {
                        library.forget_roll(volume);
                    }
                }
            }
        }
        Ok(())
    }
}
