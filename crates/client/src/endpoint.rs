//! One validator's API, route by route.

use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::Method;
use hyper::body::Incoming;
use hyper::header::{ACCEPT, CONTENT_TYPE};
use hyper::http::request::Builder;
use serde::de::DeserializeOwned;
use tidewater_api::{
    Account, BINARY, Barrier, EpochsPage, Event, EvidenceList, FinalBlock, Leaps, NDJSON, Position, Problem,
    READS_BINARY_LINES, SlotStatus, Statement, Status, StreamEvent, TransferStatus, WITH_SHORT_PATHS,
    WITH_UNDECIDED, WatchPage, Watchlist, WatchlistSummary, transfer_lines,
};
use tidewater_chain::{
    Address, BalanceProof, EpochNumber, Excerpt, Hash, Height, Slot, SnapshotCertificate, Transfer,
    TransferId, last_height_in,
};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};

use crate::epochs_page::UnreadPage;
use crate::limits::{HANDOVERS, LONG_POLLS, RequestLimits, route_of};
use crate::location::Location;
use crate::transport::{Link, Outgoing, Pool};
use crate::{BadUrl, Fault, Frames, Lines, Submitter, within};

const JSON: &str = "application/json";

/// The longest answer that is not a stream: the largest block as JSON, with room to spare.
const MAX_ANSWER_BYTES: usize = 512 * tidewater_chain::MAX_BLOCK_LIMIT;

/// So many descendants come with an abridged receipt, which then needs no room at a busy server.
const FEW_IN_JSON: u32 = 128;

/// One validator's API, parsed from `HOST:PORT` or an `http` or `https` URL. Clones share connections.
///
/// It returns what the validator said, **unchecked**, and sets no deadlines. [`crate::Client`] does both.
///
/// A `USER:PASSWORD@` in the URL is sent as HTTP Basic credentials. Neither that nor the URL's path is ever displayed.
#[derive(Debug, Clone)]
pub struct Endpoint {
    pub(crate) location: Arc<Location>,
    http: Pool,
    limits: Option<Arc<RequestLimits>>,
    is_abridged: bool,
    min_height: Option<Height>,
    silence: Option<Duration>,
    received: Arc<AtomicUsize>,
    /// Whether its last stream of transfers said that it reads binary lines.
    reads_binary: Arc<AtomicBool>,
}

impl FromStr for Endpoint {
    type Err = BadUrl;

    fn from_str(text: &str) -> Result<Self, BadUrl> {
        let location = Arc::<Location>::new(text.parse()?);
        Ok(Self {
            http: Pool::new(location.is_tls()),
            location,
            limits: None,
            is_abridged: false,
            min_height: None,
            silence: None,
            received: Arc::default(),
            reads_binary: Arc::default(),
        })
    }
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.location.fmt(f)
    }
}

/// Compares whole URLs. Two that differ may be displayed alike.
impl PartialEq for Endpoint {
    fn eq(&self, other: &Self) -> bool {
        self.location == other.location
    }
}

impl Endpoint {
    // Off by default, though `Client` turns it on. A proof of any length then gets through: 120,000 descendants were tried. It
    // is off because a proof with a gap does not verify by itself. Turn it on if you complete each one. See
    // journal/bugs/bug-31-long-stretch.md.
    /// The same validator, which leaves a gap in a long proof of a receipt or a slot. No answer is then too long, and
    /// [`crate::Client::complete`] gets the rest.
    pub fn abridged(self) -> Self {
        Self { is_abridged: true, ..self }
    }

    /// The same validator, asked with `min_height`: it waits a moment for that height, or else says `catching_up`. Only balances,
    /// statements, a single submission, and look-ups of a transfer, a slot or a block take that. With 0 it answers however old its last block is.
    pub fn since(self, min_height: Height) -> Self {
        Self { min_height: Some(min_height), ..self }
    }

    /// The same validator, whose blocks and bundles time out once no byte of them has come for so long. On a thin line they
    /// take as long as they need. So can a liar's, so others must be asked meanwhile.
    pub fn until_silent_for(&self, silence: Duration) -> Self {
        Self { silence: Some(silence), ..self.clone() }
    }

    /// The same validator, where the bytes of [such downloads](Self::until_silent_for) are added to `received` as they come.
    pub fn counting(self, received: Arc<AtomicUsize>) -> Self {
        Self { received, ..self }
    }

    /// The same validator, over connections of its own.
    pub fn unshared(&self) -> Self {
        Self { http: Pool::new(self.location.is_tls()), ..self.clone() }
    }

    /// The same URL over a new connection, which may lead to another node.
    pub(crate) fn reconnected(&self) -> Self {
        Self { http: self.http.reconnected(self.location.is_tls()), ..self.clone() }
    }

    /// The same validator as one of a client's `urls`, with its share of the requests that may be open at once.
    pub(crate) fn limited(self, urls: usize) -> Self {
        Self { limits: Some(RequestLimits::among(urls).into()), ..self }
    }

    /// Waits until one more request to `route` may be open. Keep the result until that has ended.
    pub(crate) async fn turn(&self, route: &str) -> Option<OwnedSemaphorePermit> {
        self.limits.as_ref()?.take(route).await
    }

    /// Whether its URL has a part that is not displayed.
    pub fn has_secret(&self) -> bool {
        self.location.has_secret()
    }

    /// Any route that answers with JSON.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Fault> {
        let _turn = self.turn(route_of(path)).await;
        parse(self.open(path, JSON).await?).await
    }

    /// How the validator is doing.
    pub async fn status(&self) -> Result<Status, Fault> {
        self.status_leaving_if(|status| !status.serving).await
    }

    /// The same. If it shows a dead end, the next request may go to another node.
    pub(crate) async fn status_leaving_if(
        &self,
        is_dead_end: impl Fn(&Status) -> bool,
    ) -> Result<Status, Fault> {
        let _turn = self.turn("status").await;
        let request = self.location.request(Method::GET, "/v1/status").header(ACCEPT, JSON);
        parse_leaving_if(self.exchange(request, Outgoing::default()).await?, is_dead_end).await
    }

    /// Passes a read barrier: no block that was final before the call is above the answer, and the node has come so far.
    pub async fn barrier(&self) -> Result<Barrier, Fault> {
        self.get(&format!("/v1/barrier?nonce={}", rand::random::<u64>())).await
    }

    /// A page of the epoch changes, from that to epoch `from` on.
    pub async fn epochs(&self, from: EpochNumber) -> Result<EpochsPage, Fault> {
        self.get::<UnreadPage>(&format!("/v1/epochs?from={from}")).await?.read()
    }

    /// The proof of the block at `height` by the root of history in a later change.
    pub async fn history(&self, height: Height) -> Result<tidewater_chain::FinalityProof, Fault> {
        self.get(&format!("/v1/history/{height}")).await
    }

    /// An account's balance.
    pub async fn account(&self, address: &Address) -> Result<Account, Fault> {
        self.get(&format!("/v1/accounts/{address}")).await
    }

    /// A page of an account's transfers. Only a follower has them.
    pub async fn statement(&self, address: &Address, from: Position) -> Result<Statement, Fault> {
        self.get(&self.with_proof(format!("/v1/accounts/{address}/transfers?from={from}")))
            .await
            .map_err(Fault::of_statement)
    }

    /// One such page after another, without end.
    pub async fn statements(&self, address: &Address, from: Position) -> Result<Lines<Statement>, Fault> {
        let path = self.with_proof(format!("/v1/accounts/{address}/transfers/stream?from={from}"));
        self.open(&path, NDJSON).await.map(Lines::new).map_err(Fault::of_statement)
    }

    /// Where blocks' time may have leapt back, from height `from` on. Only a follower knows.
    pub async fn leaps(&self, from: Height) -> Result<Leaps, Fault> {
        self.get(&format!("/v1/leaps?from={from}")).await.map_err(Fault::of_statement)
    }

    /// Gives a follower a set of addresses to watch.
    pub async fn add_watchlist(&self, list: &Watchlist) -> Result<WatchlistSummary, Fault> {
        let request = self.location.request(Method::POST, "/v1/watchlists").header(CONTENT_TYPE, BINARY);
        parse(self.send(request, Full::from(list.to_bytes()).boxed()).await?).await
    }

    /// The pages of a watchlist that the follower holds, without end.
    pub async fn watch(&self, id: &Hash, from: Position) -> Result<Lines<WatchPage>, Fault> {
        let path = self.with_proof(format!("/v1/watchlists/{id}/transfers/stream?from={from}"));
        self.open(&path, NDJSON).await.map(Lines::new)
    }

    /// The proof of an account's balance in the latest snapshot.
    pub async fn balance_proof(&self, address: &Address) -> Result<BalanceProof, Fault> {
        self.get(&format!("/v1/accounts/{address}/proof")).await
    }

    /// The certificate of the latest snapshot that the validator can serve.
    pub async fn snapshot(&self) -> Result<SnapshotCertificate, Fault> {
        self.get("/v1/snapshots/latest").await
    }

    /// The bytes of one bundle of the snapshot at `height`.
    pub async fn bundle(&self, height: Height, index: u32) -> Result<Bytes, Fault> {
        self.download(&format!("/v1/snapshots/{height}/{index}")).await
    }

    /// What has become of a transfer.
    pub async fn transfer(&self, id: &TransferId, expires: Option<Height>) -> Result<TransferStatus, Fault> {
        let query = expires.map_or_else(String::new, |it| format!("?expires={}", last_height_in(it)));
        self.get(&self.with_proof(format!("/v1/transfers/{id}{query}"))).await
    }

    /// The pages that would list a transfer, in the registers of the blocks from height `from` down.
    pub async fn excerpts(
        &self,
        id: &TransferId,
        expires: Height,
        from: Height,
    ) -> Result<Lines<Excerpt>, Fault> {
        let path = format!("/v1/transfers/{id}/excerpts?expires={}&from={from}", last_height_in(expires));
        self.open(&path, NDJSON).await.map(Lines::new)
    }

    /// What has become of a slot.
    pub async fn slot(&self, slot: Slot) -> Result<SlotStatus, Fault> {
        self.get(&self.with_proof(format!("/v1/slots/{slot}"))).await
    }

    /// The evidence that the validator has kept.
    pub async fn evidence(&self) -> Result<EvidenceList, Fault> {
        self.get("/v1/evidence").await
    }

    /// A final block, with or without its transfers. [`crate::Stretches`] also gets one whose proof is too long for this.
    pub async fn block(&self, height: Height, transfers: bool) -> Result<FinalBlock, Fault> {
        self.abridged_block(height, transfers, u32::MAX).await
    }

    pub(crate) async fn abridged_block(
        &self,
        height: Height,
        transfers: bool,
        descendants: u32,
    ) -> Result<FinalBlock, Fault> {
        let path = format!("/v1/blocks/{height}?descendants={descendants}&transfers={transfers}");
        let frame = FinalBlock::read_frame(&self.download(&path).await?).map_err(Fault::malformed)?;
        frame.map(|(block, _)| block).ok_or_else(|| Fault::malformed("the block was cut short"))
    }

    /// Every final block from height `from` on.
    pub async fn blocks(&self, from: Height, transfers: bool) -> Result<Frames, Fault> {
        self.abridged_blocks(from, transfers, u32::MAX).await
    }

    pub(crate) async fn abridged_blocks(
        &self,
        from: Height,
        transfers: bool,
        descendants: u32,
    ) -> Result<Frames, Fault> {
        let path = format!("/v1/blocks?from={from}&descendants={descendants}&transfers={transfers}");
        self.open(&path, BINARY).await.map(Frames::new)
    }

    /// Certificates and final blocks as the validator sees them.
    pub async fn events(&self) -> Result<Lines<Event>, Fault> {
        self.open("/v1/events", NDJSON).await.map(Lines::new)
    }

    /// Submits one transfer, and lets the validator wait up to `wait` for its receipt.
    pub async fn submit(&self, transfer: &Transfer, wait: Duration) -> Result<TransferStatus, Fault> {
        let began = Instant::now();
        // Only the wait for a receipt queues behind blocks. The transfer goes ahead, or it could expire here.
        if self.limits.as_ref().is_some_and(|it| it.is_full(LONG_POLLS)) {
            let _turn = self.turn(HANDOVERS).await;
            match self.post_transfer(transfer, Duration::ZERO).await? {
                TransferStatus::Pending { .. } => {}
                outcome => return Ok(outcome),
            }
        }
        let _turn = self.turn(LONG_POLLS).await;
        // Time in the queue counts, so all that are ahead of this one have ended their waits within `wait`.
        let queued = Duration::from_millis(began.elapsed().as_millis() as u64);
        self.post_transfer(transfer, wait.saturating_sub(queued)).await
    }

    async fn post_transfer(&self, transfer: &Transfer, wait: Duration) -> Result<TransferStatus, Fault> {
        let mut json = Vec::new();
        tidewater_api::write_line(transfer, &mut json);
        let path = self.with_proof(format!("/v1/transfers?wait_ms={}", wait.as_millis()));
        let request = self.location.request(Method::POST, &self.with_min_height(&path));
        let answer = self.exchange(request.header(CONTENT_TYPE, JSON), Full::from(json).boxed()).await?;
        parse_leaving_if(answer, |it| matches!(it, TransferStatus::Pending { .. }) && !wait.is_zero()).await
    }

    /// Hands the validator an approved proposal.
    pub async fn propose(
        &self,
        approved: &tidewater_chain::ApprovedProposal,
    ) -> Result<tidewater_api::ProposalTaken, Fault> {
        let mut json = Vec::new();
        tidewater_api::write_line(approved, &mut json);
        let request = self.location.request(Method::POST, "/v1/proposals");
        parse(self.send(request.header(CONTENT_TYPE, JSON), Full::from(json).boxed()).await?).await
    }

    /// Opens a full-duplex stream: transfers go in, and their outcomes come out as they happen.
    pub async fn submit_stream(&self) -> Result<(Submitter, Lines<StreamEvent>), Fault> {
        let (mut submitter, body) = Submitter::new();
        let (answers, _, reads_binary) = self.submit_lines(body, NDJSON, WITH_UNDECIDED).await?;
        submitter.is_binary = reads_binary;
        Ok((submitter, answers))
    }

    /// Submits `transfers` in one finite request, which passes a proxy that holds back a stream. The answer ends once each has
    /// its outcome.
    pub async fn submit_batch(&self, transfers: &[Transfer]) -> Result<Lines<StreamEvent>, Fault> {
        Ok(self.post_batch(transfers, WITH_UNDECIDED).await?.0)
    }

    /// The same, with paths that [`tidewater_api::ShortPaths`] must restore.
    pub(crate) async fn open_batch(
        &self,
        transfers: &[Transfer],
    ) -> Result<(Lines<StreamEvent>, Link), Fault> {
        self.post_batch(transfers, WITH_SHORT_PATHS).await
    }

    async fn post_batch(
        &self,
        transfers: &[Transfer],
        accept: &str,
    ) -> Result<(Lines<StreamEvent>, Link), Fault> {
        let mut is_binary = self.reads_binary.load(Relaxed);
        loop {
            let (body, form) =
                (Full::from(transfer_lines(transfers, is_binary)), if is_binary { BINARY } else { NDJSON });
            // A proxy may refuse that form, and another node may answer at the same URL.
            let answer = self.submit_lines(body.boxed(), form, accept).await;
            self.reads_binary.store(matches!(answer, Ok((.., true))), Relaxed);
            let (answers, link, reads_binary) = answer?;
            if reads_binary || !std::mem::take(&mut is_binary) {
                return Ok((answers, link));
            }
        }
    }

    /// Also says whether the node reads binary lines.
    async fn submit_lines(
        &self,
        body: Outgoing,
        form: &str,
        accept: &str,
    ) -> Result<(Lines<StreamEvent>, Link, bool), Fault> {
        let request = self.location.request(Method::POST, &self.with_proof("/v1/transfers/stream".into()));
        let (response, link) =
            self.respond(request.header(CONTENT_TYPE, form).header(ACCEPT, accept), body).await?;
        let reads_binary = response.headers().contains_key(READS_BINARY_LINES);
        Ok((Lines::new(response.into_body()), link, reads_binary))
    }

    fn with_min_height(&self, path: &str) -> String {
        self.min_height.map_or_else(|| path.to_owned(), |least| with_parameter(path, "min_height", least))
    }

    fn with_proof(&self, path: String) -> String {
        if self.is_abridged { with_parameter(&path, "descendants", FEW_IN_JSON.into()) } else { path }
    }

    async fn download(&self, path: &str) -> Result<Bytes, Fault> {
        let _turn = self.turn(route_of(path)).await;
        let opening = self.open(path, BINARY);
        let Some(silence) = self.silence else { return collect(opening.await?).await };
        let (mut body, mut bytes) =
            (Limited::new(within(silence, opening).await?, MAX_ANSWER_BYTES), Vec::new());
        while let Some(frame) = timeout(silence, body.frame()).await.map_err(|_| Fault::TimedOut)? {
            let frame = frame.map_err(|error| Fault::unreachable(&*error))?;
            let data = frame.into_data().unwrap_or_default();
            self.received.fetch_add(data.len(), Relaxed);
            bytes.extend_from_slice(&data);
        }
        Ok(bytes.into())
    }

    async fn open(&self, path: &str, accept: &str) -> Result<Incoming, Fault> {
        let path = &self.with_min_height(path);
        self.send(self.location.request(Method::GET, path).header(ACCEPT, accept), Outgoing::default()).await
    }

    async fn send(&self, request: Builder, body: Outgoing) -> Result<Incoming, Fault> {
        Ok(self.exchange(request, body).await?.0)
    }

    async fn exchange(&self, request: Builder, body: Outgoing) -> Result<(Incoming, Link), Fault> {
        let (response, link) = self.respond(request, body).await?;
        Ok((response.into_body(), link))
    }

    async fn respond(
        &self,
        request: Builder,
        body: Outgoing,
    ) -> Result<(hyper::Response<Incoming>, Link), Fault> {
        let request = request.body(body).map_err(Fault::unreachable)?;
        let (response, link) = self.http.send(request).await?;
        if response.status().is_success() {
            return Ok((response, link));
        }
        let (head, body) = response.into_parts();
        let problem = serde_json::from_slice::<Problem>(&collect(body).await?);
        Err(problem.map_or_else(|_| Fault::of_proxy(head.status), Fault::from))
    }
}

fn with_parameter(path: &str, name: &str, value: u64) -> String {
    format!("{path}{}{name}={value}", if path.contains('?') { '&' } else { '?' })
}

async fn collect(body: Incoming) -> Result<Bytes, Fault> {
    let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await;
    Ok(body.map_err(|error| Fault::unreachable(&*error))?.to_bytes())
}

async fn parse<T: DeserializeOwned>(body: Incoming) -> Result<T, Fault> {
    serde_json::from_slice(&collect(body).await?).map_err(Fault::bad_json)
}

async fn parse_leaving_if<T: DeserializeOwned>(
    (body, mut link): (Incoming, Link),
    is_dead_end: impl Fn(&T) -> bool,
) -> Result<T, Fault> {
    let answer = parse(body).await?;
    if is_dead_end(&answer) {
        link.abandon();
    }
    Ok(answer)
}
