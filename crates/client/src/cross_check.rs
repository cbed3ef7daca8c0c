//! Retired keys can certify any block of their own time. So a block that the latest committee has not certified is put to the
//! other nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_api::Code;
use tidewater_chain::{Epoch, FinalityProof, Header, Height};
use tokio::time::{Instant, sleep, timeout};

use crate::ancestry::Walk;
use crate::backoff::pause_after;
use crate::location::Location;
use crate::retries::may_pass;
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
    /// Whether it has said `busy`, and so is there.
    is_busy: bool,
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
    /// Unless the latest committee has certified the block, its `source` and the `others` that have it must outnumber those that
    /// prove another or are too busy to say. If only the busy stand in the way, hashes can settle it.
    pub async fn run(
        &self,
        source: &Endpoint,
        others: Vec<&Endpoint>,
        proof: &FinalityProof,
    ) -> Result<(), Fault> {
        let (chain, certified) = (self.epochs.chain(), proof.descendants.last().unwrap_or(&proof.header));
        if chain.committee(certified.slot).id() == chain.latest_epoch().committee.id() {
            return Ok(());
        }
        let mut verdict = self.vote(&others, proof.header).await;
        if verdict != Err(Fault::Unconfirmed) {
            return verdict;
        }
        // A long walk outlasts most busy spells.
        let later_vote = async {
            while verdict == Err(Fault::Unconfirmed) {
                sleep(self.timing.patience).await;
                verdict = self.vote(&others, proof.header).await;
            }
            verdict
        };
        tokio::select! {
            linked = self.link(source, proof.header, chain.latest_epoch()) => linked,
            verdict = later_vote => verdict,
        }
    }

    /// Has `source` show that the first block of the `present` committee descends from this `header`.
    async fn link(&self, source: &Endpoint, header: Header, present: &Epoch) -> Result<(), Fault> {
        let (chain, walks) = (self.epochs.chain(), self.stretches.walks_at(source));
        let is_theirs =
            |it: &&Epoch| it.first_height > header.height && it.committee.id() == present.committee.id();
        let top = chain.epochs().find(is_theirs).unwrap_or(present).first_height;
        let walk =
            Walk { node: source, verifier: self.verifier, silence: self.timing.request, pages: &walks.pages };
        let ancestor = walks.ancestry.lock().await.find(walk, header.height, top).await;
        let is_it = ancestor.map_err(|_| Fault::Unconfirmed)? == header.id(&chain.id());
        is_it.then_some(()).ok_or(Fault::Contradicted)
    }

    async fn vote(&self, others: &[&Endpoint], header: Header) -> Result<(), Fault> {
        let mut asked = FuturesUnordered::from_iter(others.iter().map(|node| self.agrees(node, header)));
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
        if let Some(reply) = self.known_outage(node, header.height) {
            return reply;
        }
        let question = || async {
            let told = proof_at(node, header.height, self.timing).await?;
            if told.header == header {
                return Ok(true);
            }
            Ok(self.whole_proof(node, header.height, told).await?.header == header)
        };
        let reply = keep_asking(self.wait, question).await;
        self.outages.note(node, &reply, self.timing);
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

    /// If there is one, the node is asked for the block at `height` in the background.
    fn known_outage(&self, node: &Endpoint, height: Height) -> Option<Reply<bool>> {
        let (mut outages, Self { timing, wait, .. }) = (self.outages.0.lock(), self);
        let outage = outages.get_mut(&node.location).filter(|it| it.until > Instant::now())?;
        if !outage.is_probed {
            *outage = Outage { until: Instant::now() + *wait + timing.patience, is_probed: true, ..*outage };
            tokio::spawn(self.outages.clone().probe(node.clone(), height, *timing, *wait));
        }
        Some(if outage.is_busy { Reply::Busy } else { Reply::Down })
    }
}

impl Outages {
    async fn probe(self, node: Endpoint, height: Height, timing: Timing, wait: Duration) {
        self.note(&node, &keep_asking(wait, || proof_at(&node, height, timing)).await, timing);
    }

    fn note<T>(&self, node: &Endpoint, reply: &Reply<T>, timing: Timing) {
        let (until, is_busy) = (Instant::now() + timing.patience, matches!(reply, Reply::Busy));
        match reply {
            Reply::Busy | Reply::Down => {
                self.0.lock().insert(node.location.clone(), Outage { until, is_probed: false, is_busy })
            }
            _ => self.0.lock().remove(&node.location),
        };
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
                Err(fault) if may_pass(&fault) => fault,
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
        self.checker().run(source, others, proof).await
    }
}
