//! Learns how far the chain has come, from each source's stream of proofs.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::Code;
use tidewater_client::{Fault, Stretches, check_proof, within};
use tidewater_node::serve::NEAR_TIP_SLOTS;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::{Source, SourceId, Sources};

/// However a source behaves, it is called no more often than this.
pub(super) const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn watch(sources: Arc<Sources>, id: SourceId) {
    let source = &sources.all[id];
    loop {
        let again = Instant::now() + RECONNECT_INTERVAL;
        if let Err(fault) = listen(&sources, source).await {
            source.on_lost(fault);
        }
        sleep_until(again).await;
    }
}

/// Ends without a fault when it is time to ask for the source's height again.
async fn listen(sources: &Sources, source: &Source) -> Result<(), Fault> {
    let patience = sources.timing.patience * 2;
    let status = within(patience, source.endpoint.status()).await?;
    if status.chain_id != sources.chain().id() {
        return Err(Fault::OtherChain(status.chain_id));
    }
    if !status.serving {
        return Err(Fault::Refused { code: Code::CatchingUp, retry_after: None });
    }
    // Not `healthy`, which a source can lose for reasons that say nothing of its chain.
    let is_moving = status.stall.is_none()
        && Duration::from_millis(status.since_final_ms) <= sources.chain().slot_time() * NEAR_TIP_SLOTS;
    // A height that is known to exist needs no proof: it says only whom to ask.
    let known = sources.frontier().height;
    if status.height <= known {
        source.on_height(status.height, is_moving);
    }
    let from = status.height.max(known).max(1);
    let mut proofs = within(patience, Stretches::blocks(&source.endpoint, from, false)).await?;
    for height in from..=u64::MAX {
        let proof = match within(patience, proofs.next(patience)).await {
            // The chain may stand still.
            Err(Fault::TimedOut) if height > status.height => break,
            answer => answer?.ok_or(Fault::Absent)?.proof,
        };
        let filled = sources.stretches.fill(&source.endpoint, &sources.verifier, height, proof);
        let proof = within(sources.timing.request, filled).await?;
        check_proof(&proof, height, &sources.verifier)?;
        if height > sources.frontier().height {
            sources.frontier.send_replace(proof.header);
        }
        source.on_height(height, is_moving || height > status.height);
        // A source that began far back could keep us checking old proofs for hours.
        if height + u64::from(NEAR_TIP_SLOTS) < sources.frontier().height {
            break;
        }
        yield_now().await;
    }
    Ok(())
}
