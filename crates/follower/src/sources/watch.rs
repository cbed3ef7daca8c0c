//! Learns how far the chain has come, from each source's stream of proofs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_chain::{FinalityProof, Height, Verifier};
use tidewater_client::{Fault, Stretches, within};
use tidewater_server::NEAR_TIP_SLOTS;
use tokio::task::yield_now;
use tokio::time::sleep_until;

use super::{Source, SourceId, Sources};

/// However a source behaves, its stream is opened no more often than this.
pub(super) const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn watch(sources: Arc<Sources>, id: SourceId) {
    let source = &sources.all[id];
    loop {
        let again = Instant::now() + RECONNECT_INTERVAL;
        if let Err(fault) = listen(&sources, source).await {
            source.on_lost(fault);
        }
        sleep_until(again.into()).await;
    }
}

/// Ends without a fault when it is time to ask for the source's height again.
async fn listen(sources: &Sources, source: &Source) -> Result<(), Fault> {
    let patience = sources.timing.patience * 2;
    let status = within(patience, source.endpoint.status()).await?;
    if status.chain_id != sources.chain().id() {
        return Err(Fault::OtherChain(status.chain_id));
    }
    within(sources.timing.request, sources.epochs.on_status(&source.endpoint, &status)).await?;
    let known = sources.frontier().height;
    // It gives the final blocks that it holds, but cannot know yet whether there are later ones.
    if !status.serving {
        if status.height > known {
            let block = within(patience, Stretches::abridged(&source.endpoint, status.height, false)).await?;
            advance(sources, source, status.height, &block.proof).await?;
        }
        source.on_height(status.height, false);
        return Ok(());
    }
    // A height that is known to exist needs no proof: it says only whom to ask.
    if status.height <= known {
        source.on_height(status.height, status.healthy);
    }
    let from = status.height.max(known).max(1);
    let mut proofs = within(patience, Stretches::blocks(&source.endpoint, from, false)).await?;
    for height in from..=u64::MAX {
        let proof = match within(patience, proofs.next(patience)).await {
            // The chain may stand still.
            Err(Fault::TimedOut) if height > status.height => break,
            answer => answer?.ok_or(Fault::Absent)?.proof,
        };
        advance(sources, source, height, &proof).await?;
        source.on_height(height, status.healthy || height > status.height);
        // A source that began far back could keep us checking old proofs for hours.
        if height + sources.chain().span(NEAR_TIP_SLOTS) < sources.frontier().height {
            break;
        }
        yield_now().await;
    }
    Ok(())
}

/// Checks that the chain has come to `height`, and moves the frontier as far as `proof` shows.
async fn advance(
    sources: &Sources,
    source: &Source,
    height: Height,
    proof: &FinalityProof,
) -> Result<(), Fault> {
    within(sources.timing.request, sources.epochs.cover(&source.endpoint, proof)).await?;
    sources.await_lease(source).await?;
    let reached = Stretches::reached(proof, height, &sources.verifier)?;
    sources.survey.on_proof();
    sources.epochs.on_final(reached.height);
    if sources.verifier.check_not_retired(reached.slot).is_ok() {
        sources.chain().on_final(&reached);
    }
    if reached.height > sources.frontier().height {
        sources.frontier.send_replace(reached);
    }
    Ok(())
}
