//! Retired keys can certify any block of their own time. So a block that the latest committee has not certified is put to the
//! other nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_api::Code;
use tidewater_chain::{FinalityProof, Header, Height};
use tokio::time::{Instant, sleep, timeout};

use crate::backoff::pause_after;
use crate::location::Location;
use crate::{CachingVerifier, Client, Endpoint, Epochs, Fault, Stretches, Timing};

/// Puts a replaced committee's block to the nodes that did not send it.
pub struct CrossCheck<'a> {
    /// Learns the epochs of their proofs.
    pub epochs: &'a Epochs,
    /// Checks a proof of another block.
    pub verifier: &'a CachingVerifier,
    /// Fills a gap in that proof.
    pub stretches: &'a Stretches,
    /// When to repeat a request.
    pub timing: Timing,
    /// How long a node is asked before it counts as down.
    pub wait: Duration,
    /// Those of the stream that the block is part of, or else new ones.
    pub outages: Outages,
}

/// The nodes that one stream has waited for in vain, and that would hold up its every block. Each is still asked, and is waited
/// for again once it answers, or has not been asked for a while.
#[derive(Debug, Clone, Default)]
pub struct Outages(Arc<Mutex<HashMap<Arc<Location>, Outage>>>);

#[derive(Debug)]
struct Outage {
    until: Instant,
    is_probed: bool,
}

enum Reply<T> {
    Answer(T),
    /// It lacks the block, or lies.
    Abstention,
    /// It is there, and might object.
    Busy,
    Down,
}

impl CrossCheck<'_> {
    /// Unless the latest committee has certified the block, its source and the `others` that have it must outnumber those that
    /// prove another or are too busy to say.
    pub async fn run(&self, others: Vec<&Endpoint>, proof: &FinalityProof) -> Result<(), Fault> {
        let (chain, certified) = (self.epochs.chain(), proof.descendants.last().unwrap_or(&proof.header));
        if chain.committee(certified.slot).id() == chain.latest_epoch().committee.id() {
            return Ok(());
        }
        let mut asked =
            FuturesUnordered::from_iter(others.into_iter().map(|node| self.agrees(node, proof.header)));
        let (mut ayes, mut noes, mut busy) = (1, 0, 0);
        while ayes <= noes + busy + asked.len() {
            match asked.next().await.ok_or(if noes > 0 { Fault::Contradicted } else { Fault::Unconfirmed })? {
                Reply::Answer(true) => ayes += 1,
                Reply::Answer(false) => noes += 1,
                Reply::Busy => busy += 1,
                Reply::Abstention | Reply::Down => {}
            }
        }
        Ok(())
    }

    /// Whether `node` has this `header`, or else proves another at its height.
    async fn agrees(&self, node: &Endpoint, header: Header) -> Reply<bool> {
        if self.is_still_down(node, header.height) {
            return Reply::Down;
        }
        let question = || async {
            let told = proof_at(node, header.height, self.timing).await?;
            if told.header == header {
                return Ok(true);
            }
            Ok(self.whole_proof(node, header.height, told).await?.header == header)
        };
        let reply = keep_asking(self.wait, question).await;
        let mut outages = self.outages.0.lock();
        match reply {
            Reply::Down => drop(outages.insert(node.location.clone(), Outage::seen_now(self.timing))),
            _ => drop(outages.remove(&node.location)),
        }
        reply
    }

    /// The checked proof of the block at `height`, from the `abridged` one of `node` and from no other.
    pub(crate) async fn whole_proof(
        &self,
        node: &Endpoint,
        height: Height,
        abridged: FinalityProof,
    ) -> Result<FinalityProof, Fault> {
        self.epochs.cover(node, &abridged).await?;
        let whole = self.stretches.fill(node, self.verifier, height, abridged).await?;
        crate::check_proof(&whole, height, self.verifier).map(|()| whole)
    }

    /// If so, it is asked for the block at `height` in the background.
    fn is_still_down(&self, node: &Endpoint, height: Height) -> bool {
        let (mut outages, Self { timing, wait, .. }) = (self.outages.0.lock(), self);
        let Some(outage) = outages.get_mut(&node.location).filter(|it| it.until > Instant::now()) else {
            return false;
        };
        if !outage.is_probed {
            *outage = Outage { until: Instant::now() + *wait + timing.patience, is_probed: true };
            tokio::spawn(self.outages.clone().probe(node.clone(), height, *timing, *wait));
        }
        true
    }
}

impl Outages {
    async fn probe(self, node: Endpoint, height: Height, timing: Timing, wait: Duration) {
        match keep_asking(wait, || proof_at(&node, height, timing)).await {
            Reply::Down => self.0.lock().insert(node.location.clone(), Outage::seen_now(timing)),
            _ => self.0.lock().remove(&node.location),
        };
    }
}

impl Outage {
    fn seen_now(timing: Timing) -> Self {
        Self { until: Instant::now() + timing.patience, is_probed: false }
    }
}

/// Unchecked.
async fn proof_at(node: &Endpoint, height: Height, timing: Timing) -> Result<FinalityProof, Fault> {
    let question = |node: Endpoint| async move { Stretches::abridged(&node, height, false).await };
    Ok(timing.persist(|| node.find(height, question)).await?.proof)
}

/// Repeats a `question` after each failure that may pass, until the `wait` is over.
async fn keep_asking<T, F: Future<Output = Result<T, Fault>>>(
    wait: Duration,
    question: impl Fn() -> F,
) -> Reply<T> {
    let mut was_busy = false;
    let asking = async {
        loop {
            let fault = match question().await {
                Ok(answer) => return Reply::Answer(answer),
                Err(fault @ (Fault::Unreachable(_) | Fault::TimedOut)) => fault,
                Err(fault) if fault.code().is_some_and(Code::is_transient) => fault,
                Err(_) => return Reply::Abstention,
            };
            was_busy |= fault.code() == Some(Code::Busy);
            sleep(pause_after(&fault).min(wait / 3)).await;
        }
    };
    let reply = timeout(wait, asking).await;
    reply.unwrap_or(if was_busy { Reply::Busy } else { Reply::Down })
}

impl Client {
    /// How long the slow are given to contradict what the quick have proven, which retired keys may have signed.
    pub(crate) fn objection_wait(&self) -> Duration {
        if self.at_till { self.timing.patience } else { self.timing.objection_wait() }
    }

    /// The same client for one run of blocks, which waits only once for a node that stays down.
    pub(crate) fn for_stream(&self) -> Self {
        Self { outages: Some(self.outages.clone().unwrap_or_default()), ..self.clone() }
    }

    pub(crate) fn checker(&self) -> CrossCheck<'_> {
        CrossCheck {
            epochs: &self.epochs,
            verifier: &self.verifier,
            stretches: &self.roster.stretches,
            timing: self.timing,
            wait: self.objection_wait(),
            outages: self.outages.clone().unwrap_or_default(),
        }
    }

    pub(crate) async fn cross_check(&self, source: &Endpoint, proof: &FinalityProof) -> Result<(), Fault> {
        let others = self.roster.in_turn().map(|it| it.1).filter(|node| *node != source).collect();
        self.checker().run(others, proof).await
    }
}
