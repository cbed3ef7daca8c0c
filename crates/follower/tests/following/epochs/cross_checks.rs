//! Retired keys forge blocks of their own epoch, while the honest nodes fail for a time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tidewater_api::Status;
use tidewater_chain::testing::entry;
use tidewater_chain::{Change, Member, ProofError, Receipt, Transfer};
use tidewater_client::{Client, Endpoint, Error, Fault, Timing};
use tidewater_follower::{Config, Follower};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::{admit, forked, founded, fresh, patient_client_of};
use crate::fake::Conduct;
use crate::harness::Stage;

/// A chain with a new committee, the founders' fork of its first epoch, and a transfer that only the fork holds.
fn replayed() -> (Stage, Stage, Transfer) {
    let (stage, fork) = (founded(), founded());
    admit(&stage, 7);
    let unpaid = fork.world.test.transfer(0, 1, 999, 0, 9);
    fork.world.add(vec![unpaid]);
    (stage, fork, unpaid)
}

/// An honest node, whose proxy answers with `status` until the `refusals` are used up.
async fn refusing(stage: &Stage, status: u16, refusals: Arc<AtomicUsize>) -> Endpoint {
    let node = stage.world.serve(Conduct::Honest).await.to_string().replace("http:", "").replace('/', "");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string().parse().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(pass_on(client, TcpStream::connect(&node).await.unwrap(), status, refusals.clone()));
        }
    });
    endpoint
}

async fn pass_on(
    mut client: TcpStream,
    mut node: TcpStream,
    status: u16,
    refusals: Arc<AtomicUsize>,
) -> Option<()> {
    let refusal = format!("HTTP/1.1 {status} No\r\ncontent-length: 0\r\n\r\n");
    loop {
        let (mut request, mut answer) = (Vec::with_capacity(4096), Vec::with_capacity(4096));
        tokio::select! {
            read = client.read_buf(&mut request) => read.ok()?.checked_sub(1)?,
            read = node.read_buf(&mut answer) => read.ok()?.checked_sub(1)?,
        };
        if !request.is_empty() && refusals.load(SeqCst) > 0 {
            refusals.store(refusals.load(SeqCst).saturating_sub(1), SeqCst);
            (request, answer) = (Vec::new(), refusal.clone().into());
        }
        node.write_all(&request).await.and(client.write_all(&answer).await).ok()?;
    }
}

/// The forger, and two honest nodes that each refuse their first requests.
async fn beside_refusers(stage: &Stage, fork: &Stage, status: u16, refusals: usize) -> Vec<Endpoint> {
    let honest = || refusing(stage, status, Arc::new(refusals.into()));
    vec![fork.world.serve(Conduct::Honest).await, honest().await, honest().await]
}

/// A client that knows of the change.
fn informed(stage: &Stage, nodes: Vec<Endpoint>, patience_ms: u64) -> Client {
    let (patience, long) = (Duration::from_millis(patience_ms), Duration::from_secs(120));
    Client::new(stage.world.test.chain.clone(), nodes).with_timing(Timing {
        patience,
        request: long,
        submit: long,
    })
}

async fn look_up(client: &Client, transfer: &Transfer) -> Result<Option<Receipt>, Error> {
    client.receipt(&transfer.id(&client.chain().id()), None).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "timed, so run it on an idle machine"]
async fn a_client_as_shipped_heeds_honest_nodes_that_answer_within_nine_slots() {
    let (stage, fork, unpaid) = replayed();
    let far = || stage.world.serve(Conduct::Remote(Duration::from_millis(1500)));
    let nodes = vec![fork.world.serve(Conduct::Honest).await, far().await, far().await];
    let client = |nodes| Client::new(stage.world.test.chain.clone(), nodes);
    assert!(
        matches!(look_up(&client(nodes[..1].to_vec()), &unpaid).await, Ok(Some(_))),
        "the forgery is bad"
    );
    assert_eq!(look_up(&client(nodes), &unpaid).await, Ok(None));
}

#[tokio::test]
async fn a_node_that_fails_for_a_moment_still_contradicts_a_forged_receipt() {
    let (stage, fork, unpaid) = replayed();
    for status in [429, 502] {
        let client = informed(&stage, beside_refusers(&stage, &fork, status, 5).await, 30_000);
        assert_eq!(look_up(&client, &unpaid).await, Ok(None), "after HTTP {status}");
    }
}

#[tokio::test]
async fn nodes_that_stay_busy_do_not_leave_the_word_to_a_forger() {
    let (stage, fork, unpaid) = replayed();
    let client = informed(&stage, beside_refusers(&stage, &fork, 429, usize::MAX).await, 3_000);
    assert!(matches!(look_up(&client, &unpaid).await, Err(Error::Unanswered(_))));
}

#[tokio::test]
async fn a_node_that_is_busy_for_a_moment_still_shows_that_keys_have_retired() {
    let (stage, fork) = forked();
    let client = patient_client_of(&stage, beside_refusers(&stage, &fork, 429, 2).await);
    assert_eq!(super::fault(client.proof(fork.world.height()).await), ProofError::WrongEpoch.into());
}

#[tokio::test]
async fn a_node_that_was_silent_once_is_asked_about_the_next_receipt() {
    let (stage, _, _) = replayed();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    silent.set_nonblocking(true).unwrap();
    let other = silent.local_addr().unwrap().to_string().parse().unwrap();
    let source = stage.world.serve(Conduct::Honest).await;
    let client = informed(&stage, vec![source.clone(), other], 1_000);
    for height in [1, 2] {
        client.complete(&source, &mut stage.world.block(height).unwrap().proof).await.unwrap();
        assert!(silent.incoming().map_while(Result::ok).count() > 0, "it is not asked about block {height}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_dead_source_holds_a_follower_of_old_blocks_up_only_once() {
    let mut stage = founded();
    (0..240).for_each(|_| stage.world.add(Vec::new()));
    admit(&stage, 7);
    let began = std::time::Instant::now();
    stage.follow(&[Conduct::Honest, Conduct::Dead]).await;
    stage.status_when("it has the chain", |it| it.height == stage.world.height()).await;
    assert!(
        began.elapsed() < Timing::of(&stage.world.test.chain).objection_wait() * 30,
        "each run has waited for it"
    );
}

async fn beside_a_busy_node(stage: &Stage, conduct: Conduct) -> Vec<Endpoint> {
    vec![stage.world.serve(conduct).await, refusing(stage, 429, Arc::new(usize::MAX.into())).await]
}

/// The first blocks lie several pages of headers below the change.
fn long_ago() -> Stage {
    let stage = founded();
    (0..520).for_each(|_| stage.world.add(Vec::new()));
    admit(&stage, 7);
    stage
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn one_busy_node_of_two_does_not_withhold_a_block_of_an_earlier_committee() {
    let mut stage = long_ago();
    let nodes = beside_a_busy_node(&stage, Conduct::Honest).await;
    assert_eq!(
        informed(&stage, nodes.clone(), 1_000).proof(1).await,
        Ok(stage.world.block(1).map(|it| it.proof))
    );
    let config = Config { sources: nodes, ..stage.config(&[]).await };
    stage.follower = Some(Follower::start(config).unwrap());
    stage.status_when("it has the chain", |it| it.height == stage.world.height()).await;
}

#[tokio::test]
async fn a_forger_beside_a_busy_node_cannot_tie_its_block_to_the_true_chain() {
    let (stage, fork, _) = replayed();
    // It can pass every true header on.
    let nodes = beside_a_busy_node(&stage, Conduct::Honest).await;
    let mut forged = fork.world.block(fork.world.height()).unwrap().proof;
    assert_eq!(
        informed(&stage, nodes.clone(), 3_000).complete(&nodes[0], &mut forged).await,
        Err(Fault::Contradicted)
    );
}

/// Retired keys that replay the time of the announcement look the same, and can give it any date.
#[tokio::test]
#[should_panic(expected = "the busy node withholds it")]
async fn one_busy_node_of_two_does_not_withhold_a_block_while_a_change_is_announced() {
    let stage = founded();
    stage.world.reconfigure(Change::Admit(Member { stake: 1, entry: entry(5) }));
    let nodes = beside_a_busy_node(&stage, Conduct::Honest).await;
    let mut proof = stage.world.block(4).unwrap().proof;
    let verdict = informed(&stage, nodes.clone(), 3_000).complete(&nodes[0], &mut proof).await;
    assert_ne!(verdict, Err(Fault::Unconfirmed), "the busy node withholds it");
    assert_eq!(verdict, Ok(()));
}

/// An honest node beside dead ones looks the same.
#[tokio::test]
#[should_panic(expected = "it believes the forger")]
async fn retired_keys_forge_no_receipt_for_a_client_whose_honest_nodes_are_down() {
    let (stage, fork, unpaid) = replayed();
    let nodes = beside_refusers(&stage, &fork, 502, usize::MAX).await;
    let clients = [informed(&stage, nodes.clone(), 100), Client::with_epochs(fresh(&stage).into(), nodes)];
    let answers = [look_up(&clients[0], &unpaid).await, look_up(&clients[1], &unpaid).await];
    assert!(!matches!(answers, [Ok(Some(_)), Ok(Some(_))]), "it believes the forger");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_stores_no_block_of_retired_keys_that_its_other_sources_contradict() {
    let (mut stage, _, _) = replayed();
    let forger = Conduct::Altering(|world, block| {
        let parent = world.block(block.proof.header.height - 1).map(|it| it.proof.header);
        if let Some(parent) = parent.filter(|it| it.height == 1) {
            *block = world.seal(&parent, Vec::new(), &[0, 1, 2, 3]);
        } else if block.proof.header.height > 2 {
            block.transfers = None;
        }
    });
    stage.follow(&[forger, Conduct::Withholding(0), Conduct::Withholding(0)]).await;
    let is_caught = |fault: &String| fault.contains("contradict");
    let is_decided = |it: &Status| it.height > 1 || it.sources[0].fault.iter().any(is_caught);
    assert!(stage.status_when("the forged block is judged", is_decided).await.height <= 1);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
}
