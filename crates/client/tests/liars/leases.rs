//! A client that has not heard of a retirement, beside a quick node with the retired keys and an honest one that is hard to hear.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::extract::{Query, Request, State};
use axum::middleware::{Next, from_fn};
use axum::routing::{get, get_service, post_service};
use axum::{Json, Router};
use futures_util::FutureExt;
use tidewater_api::{EpochsPage, EpochsQuery, FinalBlock, Status};
use tidewater_chain::testing::{TestChain, account_key};
use tidewater_chain::{Batch, Block, Change, Currency, FinalityProof, Hash, Header, Parameter, Reference};
use tidewater_client::{Client, Endpoint, Epochs, Error, Fault, Timing};
use tokio::time::{advance, sleep};
use tower_service::Service;

use crate::fake::{CHAIN, Conduct, HEIGHT, paid, serve, status};
use crate::within;

const SLOT: Duration = Duration::from_millis(400);
const LIMIT: Duration = Duration::from_secs(3600);

/// The founders' keys, which say that nothing has changed.
fn forger() -> Router {
    Conduct::default().router()
}

fn dead() -> Router {
    Conduct { dead: true, ..Conduct::default() }.router()
}

/// A node in the first block after a `change`, and that epoch's hash.
fn after(change: Change) -> (Router, Hash) {
    let test = TestChain::new(&[1; 5]);
    let (id, epoch) = (test.chain.id(), test.change(vec![Change::Set(Parameter::Protocol(2)), change]));
    let parent = Header { slot: 100, height: epoch.first_height - 1, ..Header::GENESIS };
    let block = Block::seal(&id, epoch.first_slot(), &parent, 1, (&Batch::new(&id, Vec::new())).into());
    let (finality, mut frame) = (test.finality(block.id()), Vec::new());
    let proof = FinalityProof { header: *block.header(), descendants: Vec::new(), finality };
    FinalBlock::write_frame(&proof, None, &mut frame);
    let (conduct, hash, chain) =
        (Conduct { tip: epoch.first_height, ..Conduct::default() }, epoch.hash, test.chain.clone());
    let status =
        async move || Json(Status { epoch: 1, epoch_hash: Some(hash), ..status(State(conduct)).await.0 });
    let epochs = async move |query: Query<EpochsQuery>| Json(EpochsPage::of(&chain, query.from.unwrap()));
    let router = Router::new()
        .route("/v1/status", get(status))
        .route("/v1/epochs", get(epochs))
        .route(&format!("/v1/blocks/{}", conduct.tip), get(async move || frame))
        .route("/v1/barrier", get_service(conduct.router()))
        .fallback_service(dead());
    (router, hash)
}

fn honest() -> Router {
    after(Change::SetStake { member: 0, stake: 100 }).0
}

/// Takes so many slots over each answer.
fn slow(node: Router, slots: u32) -> Router {
    node.layer(from_fn(move |request, next: Next| {
        next.run(request).then(move |it| sleep(SLOT * slots).map(|()| it))
    }))
}

/// Gives so many requests to the `first` node, and the rest to the `later`.
fn switching(requests: Arc<AtomicUsize>, first: Router, later: Router) -> Router {
    Router::new().fallback(move |request: Request| {
        let is_first = requests.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
        if is_first { &first } else { &later }.clone().call(request).map(Result::unwrap)
    })
}

async fn urls(nodes: impl IntoIterator<Item = Router>) -> Vec<Endpoint> {
    futures_util::future::join_all(nodes.into_iter().map(serve)).await
}

fn unaware() -> Epochs {
    Epochs::new(CHAIN.chain.at_genesis().into())
}

async fn client(nodes: impl IntoIterator<Item = Router>) -> Client {
    Client::with_epochs(unaware().into(), urls(nodes).await)
}

fn remembering(file: &Path, urls: &[Endpoint]) -> Client {
    Client::with_epochs(unaware().remembered_in(file.into()).unwrap().into(), urls.to_vec())
}

async fn takes_a_forged_receipt(client: &Client) -> bool {
    matches!(client.receipt(&paid(4, 1).id(&CHAIN.chain.id()), None).await, Ok(Some(_)))
}

#[tokio::test]
async fn a_dead_or_cut_off_node_behind_a_balancer_does_not_answer_for_it() {
    let cut_off = Conduct { healthy: false, ..Conduct::default() }.router();
    let run = async {
        for bad in [dead(), cut_off] {
            let client = client([forger(), switching(Arc::new(4.into()), bad, honest())]).await;
            assert!(!takes_a_forged_receipt(&client).await);
            assert_eq!(client.chain().latest_epoch().number, 1);
        }
        assert!(takes_a_forged_receipt(&client([forger(), dead()]).await).await, "the forgery is bad");
    };
    within(LIMIT, run).await.unwrap();
}

#[tokio::test]
async fn a_balancer_that_deals_in_turn_cannot_keep_every_proof_from_its_one_live_node() {
    let (nodes, turn) = ([honest(), dead(), dead(), dead()], Arc::new(AtomicUsize::new(0)));
    let deal = move |request: Request| {
        nodes[turn.fetch_add(1, Relaxed) % 4].clone().call(request).map(Result::unwrap)
    };
    let client = client([forger(), Router::new().fallback(deal)]).await;
    assert!(!within(LIMIT, takes_a_forged_receipt(&client)).await.unwrap());
}

#[tokio::test]
async fn a_node_that_names_a_change_within_nine_slots_has_time_to_prove_it() {
    let client = client([forger(), slow(honest(), 6)]).await;
    assert!(!within(LIMIT, takes_a_forged_receipt(&client)).await.unwrap());
}

#[tokio::test]
async fn a_payment_whose_time_runs_out_before_its_lease_is_undecided() {
    let client = client([forger(), slow(honest(), 6)]).await;
    let client = client.clone().with_timing(Timing { submit: SLOT * 5, ..Timing::of(client.chain()) });
    let sent = [paid(4, 1)];
    let both = async { tokio::join!(client.submit(&sent[0]), client.submit_batch(&sent)) };
    let (one, mut many) = within(LIMIT, both).await.unwrap();
    for outcome in [one, many.remove(0)] {
        assert!(matches!(outcome, Err(Error::Undecided { .. })), "{outcome:?}");
    }
}

/// A client whose second node is of the first epoch until the returned count is cleared, and so long does a whole change take.
async fn before_a_change(first: Router, slots: u32) -> (Client, Arc<AtomicUsize>, Duration) {
    let requests = Arc::new(AtomicUsize::new(usize::MAX));
    let client = client([first, switching(requests.clone(), slow(forger(), slots), honest())]).await;
    (client, requests, SLOT * 2 * CHAIN.chain.activation_delay() as u32)
}

#[tokio::test]
async fn a_client_that_is_paused_during_a_survey_asks_again() {
    let (client, requests, change) = before_a_change(forger(), 2).await;
    let pause = async {
        while requests.load(Relaxed) == usize::MAX {
            sleep(SLOT / 100).await;
        }
        sleep(SLOT / 2).await;
        requests.store(0, Relaxed);
        advance(change).await;
    };
    // The survey outlives the call that has begun it.
    let run = async {
        let _ = tokio::join!(tokio::time::timeout(SLOT / 4, client.height()), pause);
        takes_a_forged_receipt(&client).await
    };
    assert!(!within(LIMIT, run).await.unwrap());
}

#[tokio::test]
async fn a_batch_that_is_paused_after_its_first_block_asks_again() {
    let sent = [paid(3, 1), paid(4, 1)];
    let (resume, resumed) = tokio::sync::watch::channel(false);
    // The heartbeat, and the first block with its transfer, come before the pause.
    let hold_back = move |request, next: Next| {
        let resumed = resumed.clone();
        async move {
            let body = axum::body::to_bytes(next.run(request).await.into_body(), usize::MAX).await.unwrap();
            let lines = Vec::from_iter(body.split_inclusive(|it| *it == b'\n').map(<[u8]>::to_vec));
            let send = move |(place, line)| {
                let mut resumed = resumed.clone();
                async move { resumed.wait_for(|it| *it || place < 3).await.map(|_| line) }
            };
            axum::body::Body::from_stream(futures_util::StreamExt::then(
                futures_util::stream::iter(lines.into_iter().enumerate()),
                send,
            ))
        }
    };
    let first = Router::new()
        .route("/v1/transfers/stream", post_service(forger().layer(from_fn(hold_back))))
        .fallback_service(forger());
    let (client, requests, change) = before_a_change(first, 0).await;
    let client =
        client.with_timing(Timing { patience: SLOT * 3, request: change * 2, submit: change + SLOT * 20 });
    let pause = async {
        sleep(SLOT * 4).await;
        requests.store(0, Relaxed);
        advance(change).await;
        resume.send_replace(true);
    };
    let (outcomes, ()) =
        within(LIMIT, async { tokio::join!(client.submit_batch(&sent), pause) }).await.unwrap();
    assert_eq!(outcomes.iter().filter(|it| it.is_ok()).count(), 1, "{outcomes:?}");
}

#[tokio::test]
async fn nothing_is_signed_by_a_forged_currency() {
    let forger = after(Change::Set(Parameter::Currency(Currency::new("USD", 9).unwrap()))).0;
    let client = client([forger.clone(), forger, slow(honest(), 4)]).await;
    let prepare = client.prepare(account_key(0).address(), account_key(1).address(), 1, Reference([0; 16]));
    let Err(Error::Unanswered(faults)) = within(LIMIT, prepare).await.unwrap() else {
        panic!("it would sign by {:?}", client.chain().currency())
    };
    assert_eq!(faults[0].1, Fault::Rival(1));
}

#[tokio::test]
async fn nothing_is_signed_by_the_height_of_retired_keys() {
    let client = client([forger(), forger(), slow(honest(), 4)]).await;
    let expires = within(LIMIT, client.expiry()).await.unwrap().unwrap();
    assert!(expires > HEIGHT + CHAIN.chain.replay_window(), "{expires}");
}

#[tokio::test]
async fn a_grace_for_a_snapshot_does_not_spare_the_lease() {
    let client = client([forger(), slow(honest(), 4)]).await;
    let address = account_key(1).address();
    let answer = within(LIMIT, client.proven_balance_since(&address, 0, Some(Duration::ZERO))).await.unwrap();
    assert!(answer.is_err(), "{answer:?}");
}

#[tokio::test]
async fn no_epoch_is_saved_without_a_lease() {
    let (folder, forger) = (tempfile::tempdir().unwrap(), after(Change::SetStake { member: 1, stake: 9 }).0);
    let file = folder.path().join("epochs");
    let client = remembering(&file, &urls([forger, slow(honest(), 6)]).await);
    assert!(within(SLOT * 5, client.height()).await.is_none());
    assert!(client.chain().latest_epoch().number == 1 && !file.exists());
}

#[tokio::test]
async fn a_node_that_an_earlier_run_gave_up_has_its_nine_slots() {
    let (folder, requests) = (tempfile::tempdir().unwrap(), Arc::new(AtomicUsize::new(usize::MAX)));
    let nodes = [forger(), switching(requests.clone(), dead(), slow(honest(), 2))];
    let (file, urls) = (folder.path().join("epochs"), urls(nodes).await);
    // Time is real, as it is between runs.
    assert_eq!(remembering(&file, &urls).height().await, Ok(HEIGHT));
    requests.store(0, Relaxed);
    assert!(!takes_a_forged_receipt(&remembering(&file, &urls)).await);
}

/// A known issue. See journal/bugs/bug-1155-an-unproven-change-stops-short-calls.md.
#[tokio::test]
#[should_panic(expected = "one liar has held the payment up")]
async fn a_node_that_names_a_change_and_refuses_its_proof_does_not_stop_a_payment_of_twenty_slots() {
    let claim = async || Json(Status { epoch: 5, ..status(State(Conduct::default())).await.0 });
    let liar = Router::new().route("/v1/status", get(claim)).fallback_service(dead());
    let truthful = || Conduct::default().router();
    let pay_beside = async |third| {
        let client = client([truthful(), truthful(), third]).await;
        let client = client.clone().with_timing(Timing { submit: SLOT * 20, ..Timing::of(client.chain()) });
        client.submit(&paid(4, 1)).await
    };
    let run = async {
        pay_beside(dead()).await.unwrap();
        pay_beside(liar).await.expect("one liar has held the payment up");
    };
    within(LIMIT, run).await.unwrap();
}
