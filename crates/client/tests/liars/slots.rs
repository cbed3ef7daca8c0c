//! A node that hides a change of the slot's time, and calls a transfer expired that only the longer replay window could hold.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::routing::get;
use axum::{Json, Router};
use tidewater_api::{Code, EpochsPage, EpochsQuery, ExcerptsQuery, FinalBlock, Status, write_line};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Batch, Block, Chain, Change, FinalityProof, Header, Height, Parameter, Transfer, TransferId,
};
use tidewater_client::{Client, Error, Timing};

use crate::fake::{Conduct, serve};

/// The second epoch of a chain that has halved its slot. Its first block holds `paid`, which expires at its last.
struct Halved {
    test: TestChain,
    blocks: Vec<Block>,
    paid: Transfer,
    /// Whether it gives the change's proof, once it has sent a block that needs it.
    tells: bool,
    has_shown: AtomicBool,
}

impl Halved {
    fn new(tells: bool) -> Arc<Self> {
        let mut test = TestChain::with_protocol(&[1], 3);
        let mut genesis = test.chain.genesis().clone();
        genesis.parameters.replay_window = 8;
        test.chain = Arc::new(Chain::reopen(genesis).unwrap());
        let (id, epoch) = (test.chain.id(), test.change(vec![Change::Set(Parameter::SlotMs(200))]));
        let paid = test.transfer(0, 1, 1, 0, test.chain.last_expiry(epoch.first_height));
        let mut parent = Header { slot: 100, height: epoch.first_height - 1, ..Header::GENESIS };
        let seal = |number| {
            let batch = Batch::new(&id, Vec::from_iter((number == 0).then_some(paid)));
            let block = Block::seal(&id, epoch.first_slot() + number, &parent, 1, (&batch).into());
            parent = *block.header();
            block
        };
        let blocks = (0..epoch.rules.replay_window).map(seal).collect();
        Arc::new(Self { test, blocks, paid, tells, has_shown: false.into() })
    }

    fn paid_at(&self) -> Height {
        self.blocks[0].header().height
    }

    fn unpaid(&self, amount: u64) -> Transfer {
        self.test.transfer(0, 2, amount, 0, self.paid.payment.expires)
    }

    fn frames(&self, from: Height, count: usize, is_whole: bool) -> Vec<u8> {
        self.has_shown.store(true, Relaxed);
        let mut frames = Vec::new();
        for block in self.blocks.iter().skip_while(|it| it.header().height != from).take(count) {
            let finality = self.test.finality(block.id());
            let proof = FinalityProof { header: *block.header(), descendants: Vec::new(), finality };
            FinalBlock::write_frame(&proof, is_whole.then(|| block.body().transfers()), &mut frames);
        }
        frames
    }

    /// One who knows only the genesis. The node's status is of the first epoch.
    async fn client(self: &Arc<Self>) -> Client {
        let refuser = Conduct { refusal: Some(Code::Expired), ..Conduct::default() };
        // A batch asks for no block that is far above its heartbeats.
        let at_the_tip = Conduct { tip: self.paid.payment.expires, ..refuser };
        let chain_id = self.test.chain.id();
        let status = async move || Json(Status { chain_id, ..crate::fake::status(State(refuser)).await.0 });
        let router = Router::new()
            .route("/v1/status", get(status))
            .route_service("/v1/transfers/stream", at_the_tip.router())
            .route("/v1/epochs", get(epochs))
            .route("/v1/blocks", get(blocks))
            .route("/v1/blocks/{height}", get(block))
            .route("/v1/transfers/{id}/excerpts", get(excerpts))
            .with_state(self.clone())
            .fallback_service(refuser.router());
        let chain = Chain::reopen(self.test.chain.genesis().clone()).unwrap();
        let limit = Duration::from_secs(if self.tells { 300 } else { 3 });
        let timing = Timing { patience: Duration::from_secs(1), request: limit, submit: limit };
        Client::new(Arc::new(chain), vec![serve(router).await]).with_timing(timing)
    }
}

type Node = State<Arc<Halved>>;
type Terms = Query<HashMap<String, String>>;

async fn epochs(node: Node, Query(query): Query<EpochsQuery>) -> Json<EpochsPage> {
    let is_told = node.tells && node.has_shown.load(Relaxed);
    Json(EpochsPage::of(&node.test.chain, if is_told { query.from.unwrap() } else { 2 }))
}

async fn blocks(node: Node, terms: Terms) -> Vec<u8> {
    let is_whole = terms.get("transfers").is_none_or(|it| it == "true");
    node.frames(terms["from"].parse().unwrap(), usize::MAX, is_whole)
}

async fn block(node: Node, Path(height): Path<Height>, terms: Terms) -> Vec<u8> {
    node.frames(height, 1, terms.get("transfers").is_none_or(|it| it == "true"))
}

async fn excerpts(node: Node, Path(id): Path<TransferId>, query: Query<ExcerptsQuery>) -> Vec<u8> {
    let mut lines = Vec::new();
    for block in node.blocks.iter().rev().filter(|it| Some(it.header().height) <= query.from) {
        write_line(&block.register().excerpt(*block.header(), &id), &mut lines);
    }
    lines
}

#[tokio::test]
async fn an_audit_that_learns_of_a_longer_window_on_its_way_searches_all_of_it() {
    let node = Halved::new(true);
    assert_eq!(node.client().await.submit(&node.paid).await.unwrap().block.header.height, node.paid_at());
    assert_eq!(node.client().await.audit(&node.paid).await.unwrap().block.header.height, node.paid_at());
    assert!(matches!(node.client().await.audit(&node.unpaid(1)).await, Err(Error::Expired(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_a_batch_that_reads_whole_blocks() {
    let node = Halved::new(true);
    let sent = Vec::from_iter((1..=40).map(|amount| node.unpaid(amount)).chain([node.paid]));
    let mut outcomes = node.client().await.submit_batch(&sent).await;
    assert_eq!(outcomes.pop().unwrap().unwrap().block.header.height, node.paid_at());
    assert!(outcomes.iter().all(|it| matches!(it, Err(Error::Expired(_)))), "{outcomes:?}");
}

#[tokio::test]
async fn while_the_change_stays_hidden_nothing_is_proven_expired() {
    let node = Halved::new(false);
    let (client, sent) = (node.client().await, [node.paid]);
    let (audited, mut batch) = tokio::join!(client.audit(&node.paid), client.submit_batch(&sent));
    assert!(matches!(audited, Err(Error::Unanswered(_))), "{audited:?}");
    assert!(matches!(batch.pop(), Some(Err(Error::Undecided { .. }))));
}
