//! Learns how far the chain has come, from each source's stream of proofs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_api::Status;
use tidewater_chain::{FinalityProof, Height, Slot};
use tidewater_client::{Fault, Stretches, within};
use tidewater_node::serve::NEAR_TIP_SLOTS;
use tokio::task::yield_now;
use tokio::time::{sleep, sleep_until};

use super::{Source, SourceId, Sources};
use crate::motion::since_moved;

/// However a source behaves, its stream is opened no more often than this.
pub(super) const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn watch(sources: Arc<Sources>, id: SourceId) {
    let (source, mut owed) = (&sources.all[id], None);
    loop {
        let again = Instant::now() + RECONNECT_INTERVAL;
        if let Err(fault) = listen(&sources, source, &mut owed).await {
            owed = None;
            source.on_lost(fault);
        }
        sleep_until(again.into()).await;
    }
}

/// Ends without a fault when it is time to ask for the source's height again.
///
/// `owed` is the last slot that it knew to be final when it began to see the chain move. Its word counts once it has come so far.
async fn listen(sources: &Sources, source: &Source, owed: &mut Option<Slot>) -> Result<(), Fault> {
    let patience = sources.timing.patience * 2;
    let (mut status, mut moved_at) = ask(sources, source).await?;
    // At a heal a validator is in touch a moment before it learns that it is behind, and one word may have a follower serve.
    if moved_at.is_some() && owed.is_none() {
        *owed = Some(status.finalized_slot);
        sleep(RECONNECT_INTERVAL).await;
        (status, moved_at) = ask(sources, source).await?;
    }
    *owed = moved_at.and(*owed);
    let moved_at = moved_at.filter(|_| owed.is_some_and(|slot| status.slot >= slot));
    if status.chain_id != sources.chain().id() {
        return Err(Fault::OtherChain(status.chain_id));
    }
    let known = sources.frontier().height;
    // It gives the final blocks that it holds, but cannot know yet whether there are later ones.
    if !status.serving {
        if status.height > known {
            let block = within(patience, Stretches::abridged(&source.endpoint, status.height, false)).await?;
            advance(sources, status.height, &block.proof)?;
        }
        source.on_height(status.height, None);
        return Ok(());
    }
    // A height that is known to exist needs no proof: it says only whom to ask.
    if status.height <= known {
        source.on_height(status.height, moved_at);
    }
    tokio::select! {
        ended = read_proofs(sources, source, (&status, moved_at), known) => ended,
        () = renew_word(sources, source), if moved_at.is_some() => Ok(()),
    }
}

/// A source's status, and when the chain moved by that, if it did lately.
async fn ask(sources: &Sources, source: &Source) -> Result<(Status, Option<Instant>), Fault> {
    // Counted from the question, a word can only age on its way.
    let asked = Instant::now();
    let status = within(sources.timing.patience * 2, source.endpoint.status()).await?;
    let moved_at = since_moved(&status, sources.chain()).and_then(|age| asked.checked_sub(age));
    Ok((status, moved_at))
}

/// A word is good for so many slots, and ages by this much at each follower.
fn renewal_interval(slot_time: Duration) -> Duration {
    RECONNECT_INTERVAL.min(slot_time * 5 / 4)
}

/// Ends when the source stands, or is far ahead of its stream. Either can happen with no break in its blocks.
async fn renew_word(sources: &Sources, source: &Source) {
    loop {
        sleep(renewal_interval(sources.chain().slot_time())).await;
        let Ok((status, moved_at)) = ask(sources, source).await else { continue };
        match moved_at {
            Some(at) if status.height <= sources.frontier().height + Height::from(NEAR_TIP_SLOTS) => {
                source.on_motion(at)
            }
            _ => return,
        }
    }
}

/// Follows the stream of a source that has just given its `status`, when the chain was `known` to have come so far.
async fn read_proofs(
    sources: &Sources,
    source: &Source,
    (status, moved_at): (&Status, Option<Instant>),
    known: Height,
) -> Result<(), Fault> {
    let patience = sources.timing.patience * 2;
    let from = status.height.max(known).max(1);
    let mut proofs = within(patience, Stretches::blocks(&source.endpoint, from, false)).await?;
    for height in from..=u64::MAX {
        let proof = match within(patience, proofs.next(patience)).await {
            // The chain may stand still.
            Err(Fault::TimedOut) if height > status.height => break,
            answer => answer?.ok_or(Fault::Absent)?.proof,
        };
        advance(sources, height, &proof)?;
        source.on_height(height, moved_at);
        // A stall may have ended, or this may be the first block of a long backlog. Only a new status can say which.
        let has_set_off = moved_at.is_none() && height > status.height;
        // A source that began far back could keep us checking old proofs for hours.
        if has_set_off || height + u64::from(NEAR_TIP_SLOTS) < sources.frontier().height {
            break;
        }
        yield_now().await;
    }
    Ok(())
}

/// Checks that the chain has come to `height`, and moves the frontier as far as `proof` shows.
fn advance(sources: &Sources, height: Height, proof: &FinalityProof) -> Result<(), Fault> {
    let reached = Stretches::reached(proof, height, &sources.verifier)?;
    if reached.height > sources.frontier().height {
        sources.frontier.send_replace(reached);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_outlasts_ten_followers_however_short_the_slots() {
        for slot_time in [50, 400, 2000].map(Duration::from_millis) {
            assert!(renewal_interval(slot_time) * 10 < slot_time * NEAR_TIP_SLOTS, "{slot_time:?}");
        }
    }
}
