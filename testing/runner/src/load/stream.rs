//! A merchant's duplex streams: transfers out, and receipts in to be checked.
//!
//! Moving bytes and checking receipts happen on different threads, so that a block's worth of receipts never holds
//! up a send.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_api::{
    Code, Inclusion, NDJSON, READS_BINARY_LINES, Rejection, ShortPaths, StreamEvent, transfer_lines,
};
use tidewater_chain::{Header, Height, Transfer, ValidatorId};
use tidewater_scenario::clock::{Micros, now_us};
use tidewater_scenario::profile::Region;
use tidewater_scenario::routes::Route;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::AbortHandle;

use super::Context;
use super::merchant::Merchant;
use super::receipts::{are_included, knows_epoch_of, parse};
use crate::http::Lines;

/// A stream's receipts refer to recent blocks, or to the one just before them.
const MAX_KEPT_PROOFS: usize = 1024;

/// So many receipts are verified together, at most.
const CHECKED_AT_ONCE: usize = 64;

/// One in this many transfers is remembered once final, for reads and probes.
const REMEMBER_ONE_IN: u32 = 16;

/// Bytes on their way, and when they arrive.
type InTransit = (Instant, Bytes);

/// A merchant and its streams.
pub(super) struct Shop {
    pub(super) merchant: Arc<Mutex<Merchant>>,
    region: Region,
    streams: BTreeMap<Route, Stream>,
}

struct Stream {
    lines: UnboundedSender<InTransit>,
    /// Whether the node has said that it reads binary lines.
    is_binary: Arc<AtomicBool>,
    delay: Duration,
    tasks: [AbortHandle; 2],
    failure: Arc<Mutex<Option<String>>>,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}

/// Where a stream's two tasks run.
pub(super) struct Runtimes {
    pub(super) network: Handle,
    pub(super) checking: Handle,
}

impl Shop {
    pub(super) fn new(context: &Context, number: usize) -> Self {
        let merchant = Arc::new(Mutex::new(Merchant::new(&context.plan, number)));
        Self { merchant, region: context.plan.merchants[number].region, streams: BTreeMap::new() }
    }

    /// Sends what is due, and opens and closes streams. If the merchant is busy, the next tick will do.
    pub(super) fn tick(&mut self, context: &Arc<Context>, runtimes: &Runtimes) {
        let shared = self.merchant.clone();
        let Some(mut merchant) = shared.try_lock_for(Duration::from_micros(100)) else { return };
        let now_us = now_us();
        let failed =
            self.streams.iter().find_map(|(route, stream)| Some((*route, stream.failure.lock().take()?)));
        let silent = || merchant.routes.silent(now_us).map(|route| (route, "no heartbeat".to_owned()));
        if let Some((route, reason)) = failed.or_else(silent) {
            self.streams.remove(&route);
            merchant.lost(route, reason, now_us);
        }
        for route in merchant.routes.open_wanted(now_us) {
            let stream = self.open(context, runtimes, route, merchant.routes.validator(route));
            self.streams.insert(route, stream);
        }
        merchant.tick(now_us);
        for (route, stream) in &self.streams {
            let outbox = &mut merchant.outboxes[*route];
            if !outbox.is_empty() {
                let lines = transfer_lines(outbox, stream.is_binary.load(Ordering::Relaxed));
                outbox.clear();
                // A stream that has just failed is noticed at the next tick, and its transfers are sent again.
                let _ = stream.lines.send((Instant::now() + stream.delay, lines.into()));
            }
        }
    }

    fn open(
        &self,
        context: &Arc<Context>,
        runtimes: &Runtimes,
        route: Route,
        validator: ValidatorId,
    ) -> Stream {
        let (plan, there) = (&context.plan, context.plan.region(validator));
        let far = plan.is_shaped() && there != self.region;
        let delay_ms = if far { plan.scenario.profile.one_way_ms(self.region, there) } else { 0.0 };
        let delay = Duration::from_secs_f64(delay_ms / 1000.0);
        let ((lines, outgoing), (chunks, incoming)) = (unbounded_channel(), unbounded_channel());
        let request = context
            .api
            .post(validator, "/v1/transfers/stream")
            .header("accept", tidewater_api::WITH_SHORT_PATHS);
        let is_binary = Arc::<AtomicBool>::default();
        let pump = runtimes.network.spawn(pump(request, outgoing, chunks, delay, is_binary.clone()));
        let (pump_handle, failure) = (pump.abort_handle(), Arc::<Mutex<_>>::default());
        let (context, merchant, failed) = (context.clone(), self.merchant.clone(), failure.clone());
        let reader = Reader {
            context,
            merchant,
            route,
            validator,
            proofs: BTreeMap::new(),
            height: 0,
            arrived_us: 0,
            unchecked: Vec::new(),
            paths: ShortPaths::default(),
        };
        let reader = runtimes.checking.spawn(async move {
            let ended = async { reader.read(incoming).await.map(|()| pump)?.await? };
            *failed.lock() =
                Some(ended.await.map_or_else(|error| format!("{error:#}"), |()| "ended".to_owned()));
        });
        Stream { lines, is_binary, delay, tasks: [pump_handle, reader.abort_handle()], failure }
    }
}

async fn arrival(queue: &mut UnboundedReceiver<InTransit>) -> Option<Bytes> {
    let (due, bytes) = queue.recv().await?;
    if due > Instant::now() {
        tokio::time::sleep_until(due.into()).await;
    }
    Some(bytes)
}

async fn pump(
    request: reqwest::RequestBuilder,
    outgoing: UnboundedReceiver<InTransit>,
    chunks: UnboundedSender<InTransit>,
    delay: Duration,
    is_binary: Arc<AtomicBool>,
) -> Result<()> {
    let body = futures_util::stream::unfold(outgoing, |mut outgoing| async {
        arrival(&mut outgoing).await.map(|lines| (Ok::<_, Infallible>(lines), outgoing))
    });
    let request = request.header("content-type", NDJSON).body(reqwest::Body::wrap_stream(body));
    let mut response = request.send().await?.error_for_status()?;
    is_binary.store(response.headers().contains_key(READS_BINARY_LINES), Ordering::Relaxed);
    while let Some(chunk) = response.chunk().await? {
        chunks.send((Instant::now() + delay, chunk))?;
    }
    Ok(())
}

/// Checks what one stream says.
struct Reader {
    context: Arc<Context>,
    merchant: Arc<Mutex<Merchant>>,
    route: Route,
    validator: ValidatorId,
    proofs: BTreeMap<Height, Proof>,
    height: Height,
    /// When the chunk came that is being read.
    arrived_us: Micros,
    /// Receipts of one block, which wait for the rest of the chunk that they came in.
    unchecked: Vec<Inclusion>,
    paths: ShortPaths,
}

struct Proof {
    number: u32,
    header: Header,
    verified: bool,
}

impl Reader {
    async fn read(mut self, mut incoming: UnboundedReceiver<InTransit>) -> Result<()> {
        let mut lines = Lines::default();
        while let Some(chunk) = arrival(&mut incoming).await {
            self.arrived_us = now_us();
            lines.feed(&chunk, |line| {
                let handled = parse(line).map(|event| self.handle(event));
                handled.inspect_err(|error| self.complain(&format!("a line that cannot be read: {error}")))?
            })?;
            self.settle()?;
            self.merchant.lock().routes.heard(self.route, now_us(), self.height);
            self.context.height.fetch_max(self.height, Ordering::Relaxed);
            // Let the other merchants' receipts through.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn handle(&mut self, mut event: StreamEvent) -> Result<()> {
        self.paths.restore(&mut event);
        let joins = |first: &Inclusion| matches!(&event, StreamEvent::Final(it) if it.height == first.height);
        if self.unchecked.len() == CHECKED_AT_ONCE || !self.unchecked.first().is_some_and(joins) {
            self.settle()?;
        }
        match event {
            StreamEvent::Heartbeat { height } => self.height = self.height.max(height),
            StreamEvent::Block { proof } => {
                let number = self.merchant.lock().proof(self.route, &proof, now_us());
                if !knows_epoch_of(&self.context.chain, &proof) {
                    let learning = self.context.learn_epochs(self.validator);
                    let answered = tokio::task::block_in_place(|| Handle::current().block_on(learning));
                    // One that has died since has told no lie. The checker judges the recorded proof.
                    ensure!(
                        answered || knows_epoch_of(&self.context.chain, &proof),
                        "no answer about its epoch"
                    );
                }
                let verified = self.context.proofs.verify(&self.context.chain, &proof);
                if verified
                    && proof.header.transfers as usize >= self.context.chain.block_limit(proof.header.slot)
                {
                    self.context.full_blocks.lock().insert(proof.header.height);
                }
                if self.proofs.len() >= MAX_KEPT_PROOFS {
                    self.proofs.pop_first();
                }
                self.proofs.insert(proof.header.height, Proof { number, header: proof.header, verified });
                self.height = self.height.max(if verified { proof.header.height } else { 0 });
            }
            StreamEvent::Final(receipt) => self.unchecked.push(receipt),
            StreamEvent::Expired { id } => self.merchant.lock().expired(self.route, id, now_us()),
            StreamEvent::Rejected(Rejection { id, code, retry_after_ms, .. })
            | StreamEvent::Undecided(Rejection { id, code, retry_after_ms, .. }) => {
                if let Some(id) = id {
                    self.merchant.lock().rejected(self.route, id, code, retry_after_ms, self.arrived_us);
                }
                match code {
                    Code::CatchingUp | Code::Banned => bail!("{code}"),
                    Code::Malformed
                    | Code::TooLarge
                    | Code::BadSignature
                    | Code::ZeroAmount
                    | Code::UnsafeReceiver => {
                        self.complain(&format!("{code} as its answer to a valid transfer"));
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Verifies and records the receipts that have been read. Each is timed from here.
    fn check_receipts(&mut self) -> Result<()> {
        let Some(height) = self.unchecked.first().map(|receipt| receipt.height) else { return Ok(()) };
        let (mut receipts, mut transfers) = (mem::take(&mut self.unchecked), Vec::new());
        let merchant = self.merchant.lock();
        receipts.retain(|receipt| {
            let found = merchant.find(&receipt.id);
            transfers.extend(found.map(|(_, sent)| Transfer {
                signature: receipt.signature.unwrap_or(sent.signature),
                ..sent
            }));
            found.is_some()
        });
        drop(merchant);
        if receipts.is_empty() {
            return Ok(());
        }
        let proof = self
            .proofs
            .get(&height)
            .with_context(|| format!("a receipt but no block for height {height}"))?;
        let verdicts = are_included(&proof.header, &transfers, &receipts);
        let (at_us, mut merchant, mut forged) = (now_us(), self.merchant.lock(), None);
        for (receipt, is_included) in receipts.into_iter().zip(verdicts) {
            let verified = proof.verified && is_included;
            match merchant.find(&receipt.id) {
                _ if !verified => forged = Some(receipt.id),
                Some((number, sent)) if number % REMEMBER_ONE_IN == 0 => self.context.remember(sent),
                _ => {}
            }
            merchant.receipt(self.route, receipt, proof.number, verified, at_us);
        }
        forged.map_or(Ok(()), |id| {
            bail!("a receipt that does not verify, for transfer {id} at height {height}")
        })
    }

    fn settle(&mut self) -> Result<()> {
        self.check_receipts().inspect_err(|error| self.complain(&error.to_string()))
    }

    fn complain(&self, what: &str) {
        self.context.complain(self.validator, what);
    }
}
