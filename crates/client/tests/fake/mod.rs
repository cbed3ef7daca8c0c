//! A validator's API over a fixed, really signed chain, which tells whatever lie a test asks for.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Query, Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tidewater_api::{
    Account, BlockQuery, Code, EvidenceList, ExcerptsQuery, FinalBlock, Inclusion, Phase, Position, Problem,
    ProofQuery, Rejection, SlotStatus, Statement, StatementQuery, Status, StreamEvent, TransferStatus,
    abridge, write_line,
};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    AccountPage, Address, Aggregate, BalanceProof, Batch, Block, Claim, Evidence, Excerpt, Finality,
    FinalityProof, Hash, Header, Height, Listing, Manifest, Page, Receipt, Signer, SnapshotCertificate,
    Transfer, TransferId, Verifier, Vote, merkle,
};
use tidewater_client::{Client, Endpoint, Timing};
use tower_service::Service;

/// The chain's height. The block at height `h` is in slot `2h`, and holds [`paid`] `(h, 0..3)`.
pub(crate) const HEIGHT: Height = 6;

pub(crate) static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(&[1; 5]));

static BLOCKS: LazyLock<Vec<(Block, FinalityProof)>> = LazyLock::new(|| {
    let (chain_id, mut parent) = (CHAIN.chain.id(), Header::GENESIS);
    let seal = |height| {
        let batch = Batch::new(&chain_id, (0..3).map(|receiver| paid(height, receiver)).collect());
        let block = Block::seal(&chain_id, 2 * height, &parent, 1, (&batch).into());
        parent = *block.header();
        let finality = Finality::OneRound(CHAIN.certificate(Claim::FastFinal(block.id()), &[0, 1, 2, 3]));
        (block, FinalityProof { header: parent, descendants: Vec::new(), finality })
    };
    (1..=HEIGHT).map(seal).collect()
});

/// The transfer in the block at `height` that pays `height` to account `receiver`.
pub(crate) fn paid(height: Height, receiver: u64) -> Transfer {
    CHAIN.transfer(9, receiver, height, height.into(), HEIGHT)
}

/// The true receipt of `transfer`, if it is in the chain.
pub(crate) fn receipt_of(transfer: &Transfer) -> Option<Receipt> {
    BLOCKS.iter().find_map(|(block, proof)| {
        let index = block.body().transfers().iter().position(|included| included == transfer)?;
        let path = block.body().tree().path(index);
        Some(Receipt { transfer: *transfer, index: index as u32, path, block: proof.clone() })
    })
}

/// How a fake validator departs from the truth. The default does not.
#[derive(Clone, Copy)]
pub(crate) struct Conduct {
    /// Alters every receipt.
    pub(crate) receipt: fn(&mut Receipt),
    /// Alters every block.
    pub(crate) block: fn(&mut FinalBlock),
    /// Alters every page of a statement.
    pub(crate) page: fn(&mut Statement),
    /// Alters every excerpt.
    pub(crate) excerpt: fn(&mut Excerpt),
    /// Refuses every transfer so.
    pub(crate) refusal: Option<Code>,
    /// Sends the block at this height when asked for another.
    pub(crate) height: fn(Height) -> Height,
    /// Breaks off a stream after so many blocks.
    pub(crate) stream_length: usize,
    /// Takes this long over its status, and over each block of a stream, of which it sends a little all the while.
    pub(crate) delay: Duration,
    /// Takes this long over a receipt.
    pub(crate) receipt_delay: Duration,
    /// Never answers.
    pub(crate) paused: bool,
    /// What its status says of that.
    pub(crate) healthy: bool,
    /// Likewise.
    pub(crate) serving: bool,
    /// Keeps a stream of transfers or of blocks open, and sends only heartbeats.
    pub(crate) waits: bool,
    /// Its last block, for its status, its barrier, a balance, a single block and `min_height`.
    pub(crate) tip: Height,
    /// Gives the balance of so many blocks earlier.
    pub(crate) account_lag: Height,
    /// The height of its latest snapshot, or 0 for none.
    pub(crate) snapshot: fn() -> Height,
    /// Refuses a read barrier so.
    pub(crate) no_barrier: Option<Code>,
    /// Says that it serves another chain.
    pub(crate) foreign: bool,
    /// Its proxy answers in its place.
    pub(crate) dead: bool,
}

impl Default for Conduct {
    fn default() -> Self {
        let (refusal, stream_length) = (None, usize::MAX);
        Self {
            receipt: |_| {},
            block: |_| {},
            page: |_| {},
            excerpt: |_| {},
            refusal,
            height: |height| height,
            stream_length,
            delay: Duration::ZERO,
            receipt_delay: Duration::ZERO,
            paused: false,
            healthy: true,
            serving: true,
            waits: false,
            tip: HEIGHT,
            account_lag: 0,
            snapshot: || 1,
            no_barrier: None,
            foreign: false,
            dead: false,
        }
    }
}

/// The last proof in which a statement has left a gap. Its blocks are then served in place of the chain's.
type Stretch = Arc<Mutex<Option<FinalityProof>>>;

/// A client of fake validators, in this order.
pub(crate) async fn client(validators: &[Conduct]) -> Client {
    client_of(stream::iter(validators).then(|conduct| serve(conduct.router())).collect().await)
}

/// A client of one URL, at which these validators take turns, a request each.
pub(crate) async fn balanced(validators: &[Conduct]) -> Client {
    let (routers, turn) =
        (Vec::from_iter(validators.iter().map(|it| it.router())), Arc::new(AtomicUsize::new(0)));
    let pass_on =
        move |request: Request| routers[turn.fetch_add(1, Relaxed) % routers.len()].clone().call(request);
    let balancer = Router::new().fallback(move |request| pass_on(request).map(Result::unwrap));
    client_of(vec![serve(balancer).await])
}

/// The same with a connection each.
pub(crate) async fn balanced_by_connection(validators: &[Conduct]) -> Client {
    let nodes: Vec<_> = stream::iter(validators).then(|conduct| serve(conduct.router())).collect().await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string().parse().unwrap();
    tokio::spawn(async move {
        for node in nodes.iter().cycle() {
            let mut caller = listener.accept().await.unwrap().0;
            let mut node =
                tokio::net::TcpStream::connect(node.to_string().replace("http://", "")).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut node).await });
        }
    });
    client_of(vec![endpoint])
}

/// A client behind a proxy that ignores `no-store`. Asked for a URL again, it answers as the node did at height 1, if it could have.
pub(crate) async fn behind_a_cache() -> Client {
    let (then, now) = (Conduct { tip: 1, ..Conduct::default() }.router(), Conduct::default().router());
    let seen = Arc::new(Mutex::new(HashSet::new()));
    let pass_on = move |request: Request| {
        let url = request.uri().to_string();
        let node = if url.contains(&format!("min_height={HEIGHT}")) || seen.lock().insert(url) {
            &now
        } else {
            &then
        };
        node.clone().call(request).map(Result::unwrap)
    };
    client_of(vec![serve(Router::new().fallback(pass_on)).await])
}

/// A client whose one URL ends in `path`.
pub(crate) async fn at_path(path: &str) -> Client {
    client_of(vec![format!("{}{path}", serve(Conduct::default().router()).await).parse().unwrap()])
}

fn client_of(endpoints: Vec<Endpoint>) -> Client {
    let limit = Duration::from_secs(60);
    let timing = Timing { patience: Duration::from_secs(1), request: limit, submit: limit };
    Client::new(Arc::clone(&CHAIN.chain), endpoints).with_timing(timing)
}

pub(crate) async fn serve(router: Router) -> Endpoint {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string().parse().unwrap();
    tokio::spawn(async move { axum::serve(listener, router).await });
    endpoint
}

impl Conduct {
    pub(crate) fn router(self) -> Router {
        Router::new()
            .route("/v1/barrier", get(barrier))
            .route("/v1/accounts/{address}", get(account))
            .route("/v1/accounts/{address}/proof", get(balance_proof))
            .route("/v1/transfers/{id}", get(look_up))
            .route("/v1/status", get(status))
            .route("/v1/transfers", post(submit))
            .route("/v1/transfers/stream", post(submit_many))
            .route("/v1/transfers/{id}/excerpts", get(excerpts))
            .route("/v1/slots/{slot}", get(slot))
            .route("/v1/blocks/{height}", get(block))
            .route("/v1/blocks", get(blocks))
            .route("/v1/accounts/{address}/transfers", get(statement))
            .route("/v1/accounts/{address}/transfers/stream", get(statements))
            .route("/v1/evidence", get(evidence))
            .fallback(async || refuse(Code::NotFound))
            .layer(Extension(Stretch::default()))
            .layer(from_fn_with_state(self, admit))
            .with_state(self)
    }

    fn final_block(&self, height: Height) -> Option<FinalBlock> {
        let (block, proof) = BLOCKS.get((self.height)(height) as usize - 1)?;
        let mut answer =
            FinalBlock { proof: proof.clone(), transfers: Some(block.body().transfers().to_vec()) };
        (self.block)(&mut answer);
        Some(answer)
    }

    fn frame(&self, height: Height) -> Option<Vec<u8>> {
        let (FinalBlock { proof, transfers }, mut frame) = (self.final_block(height)?, Vec::new());
        FinalBlock::write_frame(&proof, transfers.as_deref(), &mut frame);
        Some(frame)
    }
}

fn refuse(code: Code) -> Response {
    (StatusCode::from_u16(code.status()).unwrap(), Json(Problem::from(code))).into_response()
}

async fn admit(
    State(conduct): State<Conduct>,
    Query(query): Query<HashMap<String, String>>,
    request: Request,
    next: Next,
) -> Response {
    if conduct.paused {
        std::future::pending().await
    } else if !request.headers().contains_key("user-agent") {
        StatusCode::FORBIDDEN.into_response()
    } else if conduct.dead {
        StatusCode::BAD_GATEWAY.into_response()
    } else if query.get("min_height").is_some_and(|it| it.parse::<Height>().unwrap() > conduct.tip) {
        refuse(Code::CatchingUp)
    } else {
        next.run(request).await
    }
}

async fn barrier(State(conduct): State<Conduct>) -> Response {
    let height = (conduct.height)(conduct.tip);
    conduct.no_barrier.map_or(Json(serde_json::json!({ "height": height })).into_response(), refuse)
}

async fn account(State(conduct): State<Conduct>, Path(address): Path<Address>) -> Json<Account> {
    let height = (conduct.height)(conduct.tip);
    Json(Account { address, balance: balance(address, height - conduct.account_lag), height, frozen: false })
}

fn paid_up_to(height: Height) -> impl Iterator<Item = &'static Transfer> {
    BLOCKS.iter().take(height as usize).flat_map(|(block, _)| block.body().transfers())
}

fn balance(address: Address, height: Height) -> u64 {
    paid_up_to(height).filter(|it| it.payment.receiver == address).map(|it| it.payment.amount).sum()
}

/// The snapshot has one page, with only this account.
async fn balance_proof(State(conduct): State<Conduct>, Path(address): Path<Address>) -> Response {
    let Some(place) = (conduct.snapshot)().checked_sub(1) else { return refuse(Code::NotFound) };
    let header = BLOCKS[place as usize].1.header;
    let accounts = vec![Listing { address, number: 0, balance: balance(address, header.height) }];
    let page = AccountPage { accounts, next: None };
    let manifest = Manifest { header, pages: 1, root: merkle::leaf(&Page::Accounts(page.clone()).encode()) };
    let signatures = [0, 1, 2]
        .map(|id| CHAIN.signer(id).attest(manifest.header.slot, &manifest.digest(&CHAIN.chain.id())));
    let attested = Aggregate {
        signers: CHAIN.chain.genesis_committee().signers(0..3),
        signature: CHAIN.chain.sum(&signatures).unwrap(),
    };
    Json(BalanceProof {
        page,
        index: 0,
        path: Vec::new(),
        snapshot: SnapshotCertificate { manifest, attested },
    })
    .into_response()
}

async fn look_up(State(conduct): State<Conduct>, Path(id): Path<TransferId>) -> Json<TransferStatus> {
    let receipt = paid_up_to(conduct.tip).find(|it| it.id(&CHAIN.chain.id()) == id).and_then(receipt_of);
    Json(
        receipt.map_or(TransferStatus::Unknown { id }, |it| TransferStatus::Final { id, receipt: it.into() }),
    )
}

pub(crate) async fn status(State(conduct): State<Conduct>) -> Json<Status> {
    tokio::time::sleep(conduct.delay).await;
    Json(Status {
        version: String::new(),
        chain_id: if conduct.foreign { Hash::ZERO } else { CHAIN.chain.id() },
        validator: Some(0),
        name: String::new(),
        phase: Phase::Voting,
        serving: conduct.serving,
        healthy: conduct.healthy,
        height: (conduct.height)(conduct.tip),
        slot: 2 * HEIGHT,
        unix_ms: 0,
        epoch: 0,
        epoch_hash: None,
        boundary_height: None,
        money: None,
        busiest_senders: Vec::new(),
        finalized_slot: 2 * HEIGHT,
        since_final_ms: 0,
        heard_stake: 5,
        total_stake: 5,
        silent: Vec::new(),
        banned: false,
        banned_by_stake: 0,
        hung_disk: false,
        full_disk: false,
        trailing: false,
        unheard: false,
        pending: 0,
        stall: None,
        lacks_history: false,
        resuming_stake: 0,
        intents: Vec::new(),
        lacks_log: false,
        lacks_trusted_epoch: false,
        told_of_succession: false,
        awaited_epoch: None,
        membership: None,
        handed_over_percent: None,
        dropping_waits_at_percent: None,
        unanswered: None,
        links: None,
        lacking: None,
        sources: Vec::new(),
    })
}

async fn submit(State(conduct): State<Conduct>, Json(transfer): Json<Transfer>) -> Response {
    let id = transfer.id(&CHAIN.chain.id());
    match (conduct.refusal, receipt_of(&transfer)) {
        (Some(code), _) => refuse(code),
        (None, Some(mut receipt)) => {
            tokio::time::sleep(conduct.receipt_delay).await;
            (conduct.receipt)(&mut receipt);
            Json(TransferStatus::Final { id, receipt: receipt.into() }).into_response()
        }
        (None, None) if transfer.payment.expires <= HEIGHT => refuse(Code::Expired),
        (None, None) => Json(TransferStatus::Pending { id }).into_response(),
    }
}

async fn submit_many(State(conduct): State<Conduct>, body: String) -> Body {
    let mut lines = Vec::new();
    write_line(&StreamEvent::Heartbeat { height: conduct.tip }, &mut lines);
    if conduct.waits {
        let beat = |line| tokio::time::sleep(Duration::from_millis(50)).map(|()| Ok::<_, Infallible>(line));
        return Body::from_stream(stream::repeat(lines).then(beat));
    }
    for (text, line) in body.lines().zip(1..) {
        let transfer: Transfer = serde_json::from_str(text).unwrap();
        let id = transfer.id(&CHAIN.chain.id());
        let event = match (conduct.refusal, receipt_of(&transfer)) {
            (Some(code), _) => {
                StreamEvent::Rejected(Rejection { line, code, id: None, retry_after_ms: None })
            }
            (None, Some(mut receipt)) => {
                (conduct.receipt)(&mut receipt);
                let Receipt { index, path, block, .. } = receipt;
                let height = block.header.height;
                write_line(&StreamEvent::Block { proof: block.into() }, &mut lines);
                StreamEvent::Final(Inclusion { id, height, index, path, signature: None })
            }
            (None, None) => StreamEvent::Expired { id },
        };
        write_line(&event, &mut lines);
    }
    lines.into()
}

async fn excerpts(
    State(conduct): State<Conduct>,
    Path(id): Path<TransferId>,
    Query(query): Query<ExcerptsQuery>,
) -> Vec<u8> {
    let mut lines = Vec::new();
    for height in (1..=query.from.unwrap()).rev().take(conduct.stream_length) {
        let (block, _) = &BLOCKS[height as usize - 1];
        let mut excerpt = block.register().excerpt(*block.header(), &id);
        (conduct.excerpt)(&mut excerpt);
        write_line(&excerpt, &mut lines);
    }
    lines
}

/// Calls every slot skipped, which only the proof can put right.
async fn slot(State(conduct): State<Conduct>, Path(slot): Path<u64>) -> Json<SlotStatus> {
    let skipped = |block: FinalBlock| SlotStatus::Skipped { slot, proof: block.proof };
    Json(conduct.final_block(slot.div_ceil(2)).map_or(SlotStatus::Undecided { slot }, skipped))
}

async fn block(
    State(conduct): State<Conduct>,
    Path(height): Path<Height>,
    Query(query): Query<BlockQuery>,
    Extension(stretch): Extension<Stretch>,
) -> Response {
    if let Some(mut proof) = stretch.lock().clone() {
        let below = (height - proof.header.height) as usize;
        proof.header = proof.descendants.drain(..below).next_back().unwrap_or(proof.header);
        abridge(&mut proof, query.descendants.unwrap());
        let mut frame = Vec::new();
        FinalBlock::write_frame(&proof, None, &mut frame);
        return frame.into_response();
    }
    conduct
        .frame(height)
        .filter(|_| height <= conduct.tip)
        .map_or_else(|| refuse(Code::NotFound), IntoResponse::into_response)
}

/// Sends the frames in small pieces, so that none arrives whole.
async fn blocks(State(conduct): State<Conduct>, Query(query): Query<HashMap<String, String>>) -> Body {
    if conduct.waits {
        return Body::from_stream(stream::pending::<Result<Vec<u8>, Infallible>>());
    }
    let frames = (query["from"].parse().unwrap()..).map_while(|height| conduct.frame(height));
    let bytes: Vec<u8> = frames.take(conduct.stream_length).flatten().collect();
    let pieces: Vec<_> = bytes.chunks(97).map(|piece| Ok::<_, Infallible>(piece.to_vec())).collect();
    let pause = conduct.delay * 97 / conduct.frame(1).map_or(1, |frame| frame.len() as u32);
    Body::from_stream(stream::iter(pieces).then(move |piece| tokio::time::sleep(pause).map(|()| piece)))
}

async fn statement(
    State(conduct): State<Conduct>,
    address: Path<Address>,
    query: Query<StatementQuery>,
    form: Query<ProofQuery>,
    stretch: Extension<Stretch>,
) -> Vec<u8> {
    statements(State(Conduct { stream_length: 1, ..conduct }), address, query, form, stretch).await
}

/// One page for each block, as a follower sends them.
async fn statements(
    State(conduct): State<Conduct>,
    Path(address): Path<Address>,
    Query(query): Query<StatementQuery>,
    Query(form): Query<ProofQuery>,
    Extension(stretch): Extension<Stretch>,
) -> Vec<u8> {
    let mut lines = Vec::new();
    for height in (query.from.unwrap().height..=HEIGHT).take(conduct.stream_length) {
        let all = (0..3).map(|receiver| paid((conduct.height)(height), receiver));
        let mut transfers: Vec<_> =
            all.filter(|it| it.payment.receiver == address).filter_map(|it| receipt_of(&it)).collect();
        transfers.iter_mut().for_each(conduct.receipt);
        for receipt in &mut transfers {
            let whole = receipt.block.clone();
            if form.abridge(&mut receipt.block) {
                *stretch.lock() = Some(whole);
            }
        }
        let mut page = Statement { transfers, next: Position::start_of(height + 1), more: height < HEIGHT };
        (conduct.page)(&mut page);
        write_line(&page, &mut lines);
    }
    lines
}

/// Validator 1 really voted both ways. A fake that moves heights moves the blame too.
async fn evidence(State(conduct): State<Conduct>) -> Json<EvidenceList> {
    let votes = [Vote::Skip(3), Vote::Final(3)].map(|vote| CHAIN.signer(1).sign_vote(vote));
    Json(EvidenceList { evidence: vec![Evidence::Votes { voter: (conduct.height)(1) as u16, votes }] })
}
