//! What the parts of one host's load share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::Value;
use tidewater_api::EpochsPage;
use tidewater_chain::{Chain, Height, Transfer, ValidatorId};
use tidewater_report::record::{Happening, Log, Purpose, Request};
use tidewater_scenario::clock::{Micros, now_us};
use tidewater_scenario::plan::Plan;

use super::receipts::Proofs;
use super::schedule::Population;
use crate::http::Api;

const MAX_REMEMBERED: usize = 1 << 14;
const MAX_COMPLAINTS: u64 = 100;
const PROBE_PATH: &str = "/v1/transfers?wait_ms=3000";
const PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Context {
    pub(super) plan: Arc<Plan>,
    pub(super) chain: Chain,
    pub(super) api: Api,
    pub(super) log: Log,
    pub(super) population: Population,
    pub(super) host: usize,
    /// Every host that offers load. The first also probes and audits.
    pub(super) load_hosts: Vec<usize>,
    pub(super) start_us: Micros,
    pub(super) end_us: Micros,
    /// The highest final height and slot heard of.
    pub(super) height: AtomicU64,
    pub(super) slot: AtomicU64,
    /// The validators that the plan restarts or admits, or that were seen coming back.
    pub(super) restarted: Mutex<BTreeSet<ValidatorId>>,
    pub(super) proofs: Proofs,
    /// Some transfers that have receipts, both old and new.
    pub(super) remembered: Mutex<Vec<Transfer>>,
    /// The heights of the full blocks that receipts were in.
    pub(super) full_blocks: Mutex<BTreeSet<Height>>,
    pub(super) complaints: AtomicU64,
}

impl Context {
    pub(super) fn remember(&self, transfer: Transfer) {
        let mut remembered = self.remembered.lock();
        if remembered.len() == MAX_REMEMBERED {
            let mut turn = 0..;
            remembered.retain(|_| turn.next().is_some_and(|turn: u32| turn.is_multiple_of(2)));
        }
        remembered.push(transfer);
    }

    /// A transfer that has a receipt: as often the newest as one at random.
    pub(super) fn recall(&self, rng: &mut impl Rng) -> Option<Transfer> {
        let remembered = self.remembered.lock();
        if rng.random() { remembered.last().copied() } else { remembered.choose(rng).copied() }
    }

    /// Where to ask after a transfer, however old.
    pub(super) fn path_of(&self, transfer: &Transfer) -> String {
        format!("/v1/transfers/{}?expires={}", transfer.id(&self.chain.id()), transfer.payment.last_height())
    }

    /// Records that `validator` sent something wrong, unless it is one of the liars.
    pub(super) fn complain(&self, validator: ValidatorId, what: &str) {
        if self.plan.is_honest(validator) && self.complaints.fetch_add(1, Ordering::Relaxed) < MAX_COMPLAINTS
        {
            self.log.note(Happening::Complaint { text: format!("validator {validator} sent {what}") });
        }
    }

    /// Asks a question, and records and returns the answer's status and body.
    pub(super) async fn ask(&self, purpose: Purpose, validator: ValidatorId, path: String) -> (u16, Value) {
        let (status, body) = self.exchange(purpose, validator, path, None).await;
        self.slot.fetch_max(body["finalized_slot"].as_u64().unwrap_or(0), Ordering::Relaxed);
        (status, body)
    }

    /// Fetches the changes that `validator` knows of and we do not, as a client does that meets a proof of a later epoch.
    /// Says whether it answered at all.
    pub(super) async fn learn_epochs(&self, validator: ValidatorId) -> bool {
        loop {
            let known = self.chain.epochs().count();
            let (status, body) =
                self.ask(Purpose::Sample, validator, format!("/v1/epochs?from={known}")).await;
            let Ok(EpochsPage { proofs, more }) = serde_json::from_value(body) else { return status != 0 };
            if let Err(why) = proofs.into_iter().try_for_each(|proof| self.chain.extend(proof).map(drop)) {
                self.complain(validator, &format!("a change that does not verify: {why}"));
                return true;
            }
            if !more || self.chain.epochs().count() == known {
                return true;
            }
        }
    }

    /// Whether a validator is in the committee of the latest block that was heard of. A follower counts as one that is.
    pub(super) fn is_in_office(&self, id: ValidatorId) -> bool {
        let epoch = self.chain.epoch_at_height(self.height.load(Ordering::Relaxed) + 1);
        epoch.committee.contains(id) || self.plan.followers().contains(&id)
    }

    /// Submits a probe, and records the answer.
    pub(super) async fn submit(&self, purpose: Purpose, validator: ValidatorId, transfer: Transfer) {
        self.exchange(purpose, validator, PROBE_PATH.to_owned(), Some(transfer)).await;
    }

    async fn exchange(
        &self,
        purpose: Purpose,
        validator: ValidatorId,
        path: String,
        transfer: Option<Transfer>,
    ) -> (u16, Value) {
        let request = match &transfer {
            Some(transfer) => self.api.post(validator, &path).json(transfer),
            None => self.api.get(validator, &path),
        };
        let unanswered = Request {
            sent_us: now_us(),
            purpose,
            validator,
            path,
            transfer,
            status: 0,
            body: "abandoned".into(),
        };
        let mut exchange = Exchange { log: &self.log, request: unanswered };
        let answer = async {
            let response = request.timeout(PATIENCE).send().await?;
            anyhow::Ok((response.status().as_u16(), response.text().await?))
        };
        let (status, text) = answer.await.unwrap_or_else(|error| (0, format!("{error:#}")));
        let body = serde_json::from_str(&text).unwrap_or(Value::String(text));
        (exchange.request.status, exchange.request.body) = (status, body.clone());
        (status, body)
    }
}

/// Records a request when it is dropped, so that one abandoned at the end of the run is in the record too.
struct Exchange<'a> {
    log: &'a Log,
    request: Request,
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        self.log.note(Happening::Request(Box::new(self.request.clone())));
    }
}
