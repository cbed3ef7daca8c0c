//! Rescued blocks: whole blocks that are kept outside the log, because their volume has too few shares.
//!
//! An operator brings them from a follower, or we move them out of a log that needs the room. We code them and serve them like any
//! whole blocks, and they go by the same rule.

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

/// Calls the roll for the first few volumes of which we have made our share, and gives up the blocks of one that is replaced.
pub(crate) fn release(cx: &mut Context, library: &mut Library) -> io::Result<()> {
    let (lacking, surveyed) = (library.shelf.lacking(), library.shelf.surveyed());
    let coded = volumes(cx).take_while(|&it| it < surveyed).filter(|it| !lacking.contains(it));
    let coded = Vec::from_iter(coded.take(cx.terms.volumes_ahead().max(1)));
    library.find_replaced(cx, coded).map_or(Ok(()), |volume| cx.disk.release(cx.terms.heights(volume)))
}
