//! Learns of epochs from other nodes' APIs. That is for a validator whose peers cannot tell it: one that is yet to be admitted, or
//! one that has slept until all whom it knew have gone. Each epoch is proven, so a source can only delay, unless it has
//! 60% of a past committee's keys.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tidewater_chain::{Chain, EpochError, EpochNumber, Hash, ProposalError, Slot, ValidatorId, VoteKey};
use tidewater_client::{Client, Endpoint, Epochs, Error, Fault, Timing, within};
use tidewater_validator::{Halt, rivalry};
use tokio::time::sleep;

use crate::Config;

/// The activation delay is at least twice as long.
const POLL_SLOTS: u32 = 8;

pub(crate) struct Sources {
    client: Client,
    epochs: Arc<Epochs>,
    nodes: Vec<Endpoint>,
    trusted: Option<Hash>,
    /// The latest epoch that was known at the start.
    settled: EpochNumber,
}

impl Sources {
    pub(crate) fn new(chain: &Arc<Chain>, config: &Config) -> Result<Self> {
        chain.outlive_rivals();
        let unreached = config.trusted_hash.filter(|&hash| chain.epochs().all(|it| it.hash != hash));
        let (epochs, nodes) = (Arc::new(Epochs::new(chain.clone()).trusting(unreached)), config.endpoints()?);
        let (trusted, settled) = (config.trusted_hash, chain.latest_epoch().number);
        Ok(Self {
            client: Client::with_epochs(epochs.clone(), nodes.clone()),
            epochs,
            nodes,
            trusted,
            settled,
        })
    }

    /// Blocks until an epoch has `key`, and gives its index. Tells `report` each new reason to wait.
    pub(crate) fn await_admission(&self, key: &VoteKey, report: impl Fn(&str)) -> Result<ValidatorId> {
        let (chain, mut reported) = (self.epochs.chain(), String::new());
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            loop {
                let fetched = self.client.sync_epochs().await;
                if let Some(me) = chain.validator_with(key) {
                    return Ok(me);
                }
                let reason = match fetched {
                    Ok(_) => {
                        format!("the chain's latest epoch, {}, does not have it", chain.latest_epoch().number)
                    }
                    Err(error) => error.to_string(),
                };
                if reason != reported {
                    report(&format!("Waiting until a proposal with this key is enacted: {reason}"));
                    reported = reason;
                }
                sleep(self.interval()).await;
            }
        })
    }

    /// Asks again and again for as long as the validator `is_lost`. Returns only if that must stop.
    pub(crate) async fn follow(&self, is_lost: impl AsyncFn() -> bool) -> Halt {
        let mut reported = String::new();
        loop {
            sleep(self.interval()).await;
            if is_lost().await
                && let Err(error) = self.client.sync_epochs().await
            {
                if let Some(halt) = self.halt_for(&error).await {
                    return halt;
                }
                if std::mem::replace(&mut reported, error.to_string()) != reported {
                    tracing::warn!(%error, "no source says which epoch is the latest");
                }
            }
        }
    }

    /// Asks again and again for as long as the validator `is_lost`, and otherwise now and then, for it may be healthy on a false
    /// chain. Returns only if that must stop.
    pub(crate) async fn watch(&self, is_lost: impl AsyncFn() -> bool, tip: impl Fn() -> Slot) -> Halt {
        let rounds =
            self.epochs.chain().activation_delay().div_ceil(self.epochs.chain().span(4 * POLL_SLOTS));
        let mut round = 0;
        loop {
            if (round == 0 || is_lost().await)
                && let Err(halt) = self.survey(tip()).await
            {
                return halt;
            }
            round = (round + 1) % rounds;
            sleep(self.interval()).await;
        }
    }

    /// Asks them all, and tells the chain what they prove. It fails on rivals of a change that the ledger's `tip` has not passed.
    pub(crate) async fn survey(&self, tip: Slot) -> Result<(), Halt> {
        if self.nodes.is_empty() {
            return Ok(());
        }
        let chain = self.epochs.chain();
        let settled = self.settled.max(chain.epoch_at(tip).number);
        let (theirs, begun) = survey((chain, settled), self.trusted, &self.nodes, Asking::Thorough).await;
        let rival = theirs.rival().map(|it| (it.change.epoch, it.change.hash(&chain.id())));
        if let Some(halt) = rival.and_then(|(number, hash)| rivalry(&theirs, number, hash)) {
            return Err(halt);
        }
        for epoch in theirs.epochs().skip(settled as usize + 1) {
            if chain.add_epoch(epoch.clone()).is_err() {
                return rivalry(chain, epoch.number, epoch.hash).map_or(Ok(()), Err);
            }
        }
        chain.on_begun(begun);
        Ok(())
    }

    /// Only the next change counts. Retired keys can prove a rival of a past one, and must not be able to stop us.
    async fn halt_for(&self, error: &Error) -> Option<Halt> {
        let Error::Unanswered(faults) = error else { return None };
        faults.iter().find(|(_, fault)| matches!(fault, Fault::NewProtocol(_)))?;
        let (chain, next) = (self.client.chain(), self.client.chain().latest_epoch().number + 1);
        let pages =
            join_all(self.nodes.iter().map(|it| within(Timing::of(chain).request, it.epochs(next)))).await;
        let proofs = pages.into_iter().filter_map(|page| page.ok()?.proofs.into_iter().next());
        let mut checked = proofs.filter(|it| it.change.epoch == next).map(|it| chain.check_change(it, chain));
        checked
            .any(|it| matches!(it, Err(EpochError::Proposal(ProposalError::NewProtocol(_)))))
            .then_some(Halt::NewProtocol(next))
    }

    fn interval(&self) -> Duration {
        self.epochs.chain().beat() * POLL_SLOTS
    }
}

/// How hard the sources are asked.
#[derive(Clone, Copy)]
pub(crate) enum Asking {
    /// As for a client's [lease](Client::lease).
    Thorough,
    /// Once, with a slot for the answer. That is enough only after an absence too short for a change to take effect in.
    Brief,
}

/// What the `nodes` prove to follow our `settled` epoch, and the latest epoch that any proves to have begun. It waits for each, for
/// any one can prove the rest to be behind. The chain is a new one, since ours must not take a change that another then contradicts.
pub(crate) async fn survey(
    (ours, settled): (&Chain, EpochNumber),
    trusted: Option<Hash>,
    nodes: &[Endpoint],
    asking: Asking,
) -> (Arc<Chain>, EpochNumber) {
    let theirs = Arc::new(ours.at_genesis());
    for epoch in ours.epochs().take(settled as usize + 1) {
        theirs.add_epoch(epoch.clone()).expect("our own epochs follow each other");
    }
    let unreached = trusted.filter(|&hash| theirs.epochs().all(|it| it.hash != hash));
    let epochs =
        Arc::new(Epochs::new(theirs.clone()).settled_on(unreached.unwrap_or(theirs.latest_epoch().hash)));
    match asking {
        _ if nodes.is_empty() => {}
        // A validator goes on without a lease, for after a restart of all its sources are down too. A rival is in the chain.
        Asking::Thorough => drop(Client::with_epochs(epochs.clone(), nodes.to_vec()).sync_epochs().await),
        Asking::Brief => drop(join_all(nodes.iter().map(|source| ask_once(&epochs, source))).await),
    }
    let announcer = theirs.latest_epoch().number.saturating_sub(1);
    (theirs, epochs.proven_begun().max(announcer))
}

async fn ask_once(epochs: &Epochs, source: &Endpoint) -> Result<(), Fault> {
    let chain = epochs.chain();
    let status = within(chain.slot_time(), source.status()).await?;
    if status.chain_id != chain.id() {
        return Err(Fault::OtherChain(status.chain_id));
    }
    // One that answers may have many changes to send.
    within(chain.slot_time() * 8, epochs.on_status(source, &status)).await
}

#[tokio::test]
async fn a_later_protocol_from_a_source_stops_a_validator_unless_retired_keys_prove_it() {
    use axum::routing::get;
    use tidewater_chain::{Change, PROTOCOL, Parameter};

    let test = tidewater_chain::testing::TestChain::new(&[1]);
    let set = |version| vec![Change::Set(Parameter::Protocol(version))];
    let mut approved = test.approve(test.propose(set(PROTOCOL)));
    approved.proposal.changes = set(PROTOCOL + 1);
    let page = serde_json::json!({ "proofs": [test.announce(approved, 1, 1)], "more": false }).to_string();
    let status = serde_json::json!({
        "chain_id": test.chain.id(), "version": "", "validator": 0, "phase": "voting", "serving": true, "healthy": true,
        "height": 0, "slot": 0, "finalized_slot": 0, "since_final_ms": 0, "heard_stake": 1, "total_stake": 1, "silent": [],
        "pending": 0, "name": "", "stall": null, "epoch": 2,
    });
    let router = axum::Router::new()
        .route("/v1/status", get(async move || status.to_string()))
        .route("/v1/epochs", get(async move || page));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = Config { sources: vec![listener.local_addr().unwrap().to_string()], ..Config::default() };
    tokio::spawn(async { axum::serve(listener, router).await });

    let sources = Sources::new(&test.chain, &config).unwrap();
    let halt = tokio::time::timeout(Duration::from_secs(120), sources.follow(async || true)).await;
    assert_eq!(halt, Ok(Halt::NewProtocol(1)));

    test.change(set(PROTOCOL));
    let error = sources.client.sync_epochs().await.unwrap_err();
    assert!(error.to_string().contains("upgrade this program"), "{error}");
    assert_eq!(sources.halt_for(&error).await, None);
}

#[cfg(test)]
mod tests;
