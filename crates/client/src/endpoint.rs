//! One validator's API, route by route.

use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{ACCEPT, CONTENT_TYPE};
use hyper::{Request, Uri};
use serde::de::DeserializeOwned;
use tidewater_api::{
    Account, BINARY, Event, EvidenceList, FinalBlock, NDJSON, Position, Problem, SlotStatus, Statement,
    Status, StreamEvent, TransferStatus,
};
use tidewater_chain::{
    Address, BalanceProof, Excerpt, Height, Slot, SnapshotCertificate, Transfer, TransferId,
};

use crate::transport::{self, Outgoing, Pool};
use crate::{Fault, Frames, Lines, Submitter};

const JSON: &str = "application/json";

/// The longest answer that is not a stream: a full block as JSON, with room to spare.
const MAX_ANSWER_BYTES: usize = 16 << 20;

/// So many descendants come with an abridged receipt, which then needs no room at a busy server.
const FEW_IN_JSON: u32 = 128;

/// Text that is not the address of an API.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a validator's address; write it as HOST:PORT, http://HOST:PORT or https://HOST")]
pub struct BadUrl(String);

/// One validator's API, parsed from `HOST:PORT` or an `http` or `https` URL. Clones share connections.
///
/// It returns what the validator said, **unchecked**, and sets no deadlines. [`crate::Client`] does both.
#[derive(Debug, Clone)]
pub struct Endpoint {
    url: String,
    http: Pool,
    is_abridged: bool,
}

impl FromStr for Endpoint {
    type Err = BadUrl;

    fn from_str(text: &str) -> Result<Self, BadUrl> {
        let scheme = if text.contains("://") { "" } else { "http://" };
        let url = format!("{scheme}{}", text.trim_end_matches('/'));
        let uri = url.parse::<Uri>().ok().filter(|uri| uri.query().is_none());
        match uri.as_ref().and_then(Uri::scheme_str) {
            Some(scheme @ ("http" | "https")) => {
                Ok(Self { http: transport::pool(scheme == "https"), url, is_abridged: false })
            }
            _ => Err(BadUrl(text.to_owned())),
        }
    }
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.url)
    }
}

impl Endpoint {
    // Off by default, though `Client` turns it on. A proof of any length then gets through: 120,000 descendants were tried. It
    // is off because a proof with a gap does not verify by itself. Turn it on if you complete each one. See
    // journal/bug-31-long-stretch.md.
    /// The same validator, which leaves a gap in a long proof of a receipt or a slot. No answer is then too long, and
    /// [`crate::Client::complete`] gets the rest.
    pub fn abridged(self) -> Self {
        Self { is_abridged: true, ..self }
    }

    /// Any route that answers with JSON.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Fault> {
        parse(self.open(path, JSON).await?).await
    }

    /// How the validator is doing.
    pub async fn status(&self) -> Result<Status, Fault> {
        self.get("/v1/status").await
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
        collect(self.open(&format!("/v1/snapshots/{height}/{index}"), BINARY).await?).await
    }

    /// What has become of a transfer.
    pub async fn transfer(&self, id: &TransferId, expires: Option<Height>) -> Result<TransferStatus, Fault> {
        let query = expires.map_or_else(String::new, |expires| format!("?expires={expires}"));
        self.get(&self.with_proof(format!("/v1/transfers/{id}{query}"))).await
    }

    /// The pages that would list a transfer, in the registers of the blocks from height `from` down.
    pub async fn excerpts(
        &self,
        id: &TransferId,
        expires: Height,
        from: Height,
    ) -> Result<Lines<Excerpt>, Fault> {
        let path = format!("/v1/transfers/{id}/excerpts?expires={expires}&from={from}");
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
        let body = self.open(&path, BINARY).await?;
        let frame = FinalBlock::read_frame(&collect(body).await?).map_err(Fault::malformed)?;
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
        let mut json = Vec::new();
        tidewater_api::write_line(transfer, &mut json);
        let path = self.with_proof(format!("/v1/transfers?wait_ms={}", wait.as_millis()));
        let request = Request::post(format!("{}{path}", self.url));
        parse(self.send(request.header(CONTENT_TYPE, JSON), Full::from(json).boxed()).await?).await
    }

    /// Opens a full-duplex stream: transfers go in, and their outcomes come out as they happen.
    pub async fn submit_stream(&self) -> Result<(Submitter, Lines<StreamEvent>), Fault> {
        let (submitter, body) = Submitter::new();
        let request = Request::post(self.with_proof(format!("{}/v1/transfers/stream", self.url)));
        Ok((submitter, Lines::new(self.send(request.header(CONTENT_TYPE, NDJSON), body).await?)))
    }

    fn with_proof(&self, path: String) -> String {
        let separator = if path.contains('?') { '&' } else { '?' };
        if self.is_abridged { format!("{path}{separator}descendants={FEW_IN_JSON}") } else { path }
    }

    async fn open(&self, path: &str, accept: &str) -> Result<Incoming, Fault> {
        self.send(Request::get(format!("{}{path}", self.url)).header(ACCEPT, accept), Outgoing::default())
            .await
    }

    async fn send(&self, request: hyper::http::request::Builder, body: Outgoing) -> Result<Incoming, Fault> {
        let request = request.body(body).map_err(Fault::unreachable)?;
        let (head, body) = self.http.request(request).await.map_err(Fault::unreachable)?.into_parts();
        if head.status.is_success() {
            return Ok(body);
        }
        let problem = serde_json::from_slice::<Problem>(&collect(body).await?);
        Err(problem.map_or_else(|_| Fault::malformed(format_args!("HTTP {}", head.status)), Fault::from))
    }
}

async fn collect(body: Incoming) -> Result<Bytes, Fault> {
    let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await;
    Ok(body.map_err(|error| Fault::unreachable(&*error))?.to_bytes())
}

async fn parse<T: DeserializeOwned>(body: Incoming) -> Result<T, Fault> {
    serde_json::from_slice(&collect(body).await?).map_err(Fault::bad_json)
}
