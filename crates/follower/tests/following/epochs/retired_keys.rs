//! Retired keys forge blocks of their own epoch, while the honest nodes fail, or are not asked at all.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, UNIX_EPOCH};

use tidewater_api::{Position, Status};
use tidewater_chain::{ProofError, Receipt, Transfer};
use tidewater_client::{Client, Endpoint, Epochs, Error, Fault, Timing};
use tidewater_follower::{Config, Follower};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::{announce_retirement, fault, forked, founded, founded_on, fresh, patient_client_of, retire};
use crate::fake::Conduct;
use crate::harness::{Stage, eventually, shop};

/// A chain with a new committee, the founders' fork of its first epoch, and a transfer that only the fork holds.
fn replayed() -> (Stage, Stage, Transfer) {
    let (stage, fork) = (founded(), founded());
    retire(&stage);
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

/// Has read of the change in a file. Nothing has told it that the boundary has passed.
pub(super) fn from_file(stage: &Stage) -> Epochs {
    let epochs = fresh(stage);
    epochs.read(&stage.world.test.chain.epochs_file()).unwrap();
    epochs
}

pub(super) fn informed(stage: &Stage, nodes: Vec<Endpoint>, patience_ms: u64) -> Client {
    let (patience, long) = (Duration::from_millis(patience_ms), Duration::from_secs(120));
    Client::with_epochs(from_file(stage).into(), nodes).with_timing(Timing {
        patience,
        request: long,
        submit: long,
    })
}

pub(super) async fn look_up(client: &Client, transfer: &Transfer) -> Result<Option<Receipt>, Error> {
    client.receipt(&transfer.id(&client.chain().id()), None).await
}

#[tokio::test]
async fn a_client_that_knows_of_the_retirement_believes_no_forger_though_it_hears_nobody_else() {
    let (stage, fork, unpaid) = replayed();
    let forger = vec![fork.world.serve(Conduct::Frank).await];
    let unaware = Client::with_epochs(fresh(&stage).into(), forger.clone());
    assert!(matches!(look_up(&unaware, &unpaid).await, Ok(Some(_))), "the forgery is bad");

    let remembering = || fresh(&stage).remembered_in(stage.path("kept")).unwrap();
    let honest = vec![stage.world.serve(Conduct::Honest).await];
    Client::with_epochs(remembering().into(), honest).height().await.unwrap();
    let trusting = from_file(&stage).trusting(Some(stage.world.test.chain.latest_epoch().hash));
    let expired = fork.world.test.transfer(0, 1, 7, 7, 4);
    for epochs in [from_file(&stage), remembering(), trusting] {
        let client = Client::with_epochs(epochs.into(), forger.clone());
        assert_eq!(fault(look_up(&client, &unpaid).await), Fault::Untied);
        assert_eq!(fault(client.audit(&expired).await), Fault::Untied);
        assert_eq!(fault(client.block(4).await), Fault::Untied);
        assert_eq!(fault(client.blocks(4).next().await), Fault::Untied);
        assert_eq!(fault(client.slot(4).await), Fault::Untied);
        assert_eq!(fault(client.proven_balance_since(&shop(), 0, None).await), Fault::Untied);
    }
}

#[tokio::test]
async fn honest_nodes_that_stay_busy_or_down_do_not_leave_the_word_to_a_forger() {
    let (stage, fork, unpaid) = replayed();
    for status in [429, 502] {
        let client = informed(&stage, beside_refusers(&stage, &fork, status, usize::MAX).await, 100);
        assert!(matches!(look_up(&client, &unpaid).await, Err(Error::Unanswered(_))), "after HTTP {status}");
    }
}

#[tokio::test]
async fn a_node_that_has_failed_for_a_moment_then_says_that_a_forged_transfer_is_unknown() {
    let (stage, fork, unpaid) = replayed();
    for status in [429, 502] {
        let client = informed(&stage, beside_refusers(&stage, &fork, status, 5).await, 30_000);
        let answer = eventually("an answer", async || look_up(&client, &unpaid).await.ok()).await;
        assert_eq!(answer, None, "after HTTP {status}");
    }
}

#[tokio::test]
async fn a_node_that_is_busy_for_a_moment_still_shows_that_keys_have_retired() {
    let (stage, fork) = forked();
    let client = patient_client_of(&stage, beside_refusers(&stage, &fork, 429, 2).await);
    assert_eq!(fault(client.proof(fork.world.height()).await), ProofError::WrongEpoch.into());
}

/// An honest node beside dead ones looks the same.
#[tokio::test]
#[should_panic(expected = "it believes the forger")]
async fn retired_keys_forge_no_receipt_for_a_client_that_has_never_heard_of_their_retirement() {
    let (stage, fork, unpaid) = replayed();
    let client =
        Client::with_epochs(fresh(&stage).into(), beside_refusers(&stage, &fork, 502, usize::MAX).await);
    assert!(!matches!(look_up(&client, &unpaid).await, Ok(Some(_))), "it believes the forger");
}

async fn beside_a_busy_node(stage: &Stage) -> Vec<Endpoint> {
    vec![stage.world.serve(Conduct::Honest).await, refusing(stage, 429, Arc::new(usize::MAX.into())).await]
}

/// The first blocks lie several pages of headers below the change.
fn long_ago(protocol: u16) -> Stage {
    let stage = founded_on(protocol);
    (0..520).for_each(|_| stage.world.add(Vec::new()));
    retire(&stage);
    stage
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn one_busy_node_of_two_does_not_withhold_a_block_of_a_retired_committee() {
    for protocol in [2, 3] {
        let mut stage = long_ago(protocol);
        let nodes = beside_a_busy_node(&stage).await;
        let first = stage.world.block(1).map(|it| it.proof);
        assert_eq!(informed(&stage, nodes.clone(), 100).proof(1).await, Ok(first));
        let config = Config { sources: nodes, ..stage.config(&[]).await };
        stage.follower = Some(Follower::start(config).unwrap());
        stage.status_when("it has the chain", |it| it.height == stage.world.height()).await;
    }
}

#[tokio::test]
async fn a_stream_of_a_retired_committees_blocks_fetches_each_page_of_headers_twice_at_most() {
    let stage = long_ago(2);
    let mut blocks = informed(&stage, vec![stage.world.serve(Conduct::Honest).await], 30_000).blocks(1);
    for height in 1..=stage.world.height() {
        assert_eq!(*blocks.next().await.unwrap().proof(), stage.world.block(height).unwrap().proof);
    }
    assert!(stage.world.streams_asked.load(SeqCst) <= 1 + 2 * 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_from_the_genesis_gives_statements_and_watches_of_a_retired_committees_time() {
    for protocol in [2, 3] {
        let mut stage = founded_on(protocol);
        retire(&stage);
        stage.follow(&[Conduct::Honest, Conduct::Dead]).await;
        stage.status_when("it has the chain", |it| it.height == stage.world.height()).await;
        stage.follow(&[Conduct::Honest]).await;
        stage.assert_true().await;
        let list = tidewater_api::Watchlist::new(vec![shop()]).unwrap();
        let (mut pages, mut listed) = (stage.client().watch(list.into(), Position::start_of(1)), Vec::new());
        while listed.len() < stage.truth().len() {
            listed.extend(pages.next().await.unwrap().transfers.iter().map(|it| it.transfer));
        }
        assert_eq!(listed, stage.truth());
    }
}

#[tokio::test]
async fn a_node_that_lacks_the_first_blocks_of_a_page_of_headers_still_ties_the_later_ones() {
    let stage = founded();
    retire(&stage);
    let client = informed(&stage, vec![stage.world.serve(Conduct::Lacking(5)).await], 30_000);
    assert_eq!(client.proof(6).await, Ok(stage.world.block(6).map(|it| it.proof)));
}

#[tokio::test]
async fn a_forger_that_passes_every_true_header_on_cannot_tie_its_block_to_them() {
    for protocol in [2, 3] {
        let (stage, fork) = (founded_on(protocol), founded_on(protocol));
        stage.grow(2);
        retire(&stage);
        fork.world.add(Vec::new());
        let (node, mut forged) =
            (stage.world.serve(Conduct::Honest).await, fork.world.block(4).unwrap().proof);
        let verdict = informed(&stage, vec![node.clone()], 3_000).complete(&node, &mut forged).await;
        assert_eq!(verdict.err(), Some(ProofError::NotInHistory.into()));
    }
}

#[tokio::test]
async fn payments_go_on_between_a_retirements_announcement_and_its_boundary() {
    let stage = founded();
    announce_retirement(&stage);
    stage.grow(2);
    let (paid, honest) = (*stage.truth().last().unwrap(), || stage.world.serve(Conduct::Honest));
    let told_by_node = |nodes| Client::with_epochs(fresh(&stage).into(), nodes);
    for nodes in
        [vec![honest().await], beside_a_busy_node(&stage).await, vec![honest().await, honest().await]]
    {
        let client = told_by_node(nodes);
        client.sync_epochs().await.unwrap();
        assert_eq!(client.chain().latest_epoch().number, 1);
        assert_eq!(client.height().await, Ok(stage.world.height()));
        assert_eq!(look_up(&client, &paid).await.unwrap().map(|it| it.transfer), Some(paid));
    }
}

#[tokio::test]
async fn a_reader_whose_blocks_are_checked_again_goes_on_through_a_stall_before_the_boundary() {
    let stage = founded();
    announce_retirement(&stage);
    let node = vec![stage.world.serve(Conduct::Frank).await];
    assert_eq!(fault(informed(&stage, node.clone(), 100).proof(2).await), Fault::Untied);
    let client = Client::with_epochs(from_file(&stage).with_endless_grace().into(), node);
    assert_eq!(client.proof(2).await, Ok(stage.world.block(2).map(|it| it.proof)));
}

#[tokio::test]
async fn a_balance_since_a_height_waits_for_news_of_a_retirement_from_the_slower_of_two_nodes() {
    let (stage, fork, _) = replayed();
    let patience = Duration::from_secs(3);
    let slow = stage.world.serve(Conduct::Slow(patience + patience / 10)).await;
    let client =
        Client::with_epochs(fresh(&stage).into(), vec![fork.world.serve(Conduct::Honest).await, slow]);
    let client = client.with_timing(Timing { patience, request: patience * 8, submit: patience * 100 });
    let height = client.proven_balance_since(&shop(), 2, None).await.map(|it| it.1.snapshot.height());
    assert_eq!(height, Ok(stage.world.height()));
}

/// The founders replay the true announcement, and then go their own way.
#[tokio::test]
async fn a_forger_that_hides_only_the_boundary_is_not_believed_even_by_a_majority() {
    let (stage, fork) = (founded(), founded());
    retire(&stage);
    announce_retirement(&fork);
    let unpaid = fork.world.test.transfer(0, 1, 999, 0, 9);
    fork.world.add(vec![unpaid]);
    let forger = || fork.world.serve(Conduct::Frank);
    assert_eq!(fault(look_up(&informed(&stage, vec![forger().await], 100), &unpaid).await), Fault::Untied);

    for slow in [Conduct::Slow, Conduct::Remote] {
        let slow = stage.world.serve(slow(Duration::from_millis(300))).await;
        let client = patient_client_of(&stage, vec![forger().await, forger().await, slow]);
        assert_eq!(look_up(&client, &unpaid).await, Ok(None));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_goes_on_between_a_retirements_announcement_and_its_boundary() {
    let mut stage = founded();
    stage.follow(&[Conduct::Honest]).await;
    let first_height = announce_retirement(&stage);
    stage.grow(2);
    stage.caught_up().await;
    stage.grow(first_height + 1 - stage.world.height());
    stage.assert_true().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_that_was_down_across_a_retirement_takes_no_block_from_quicker_forgers() {
    let (mut stage, fork) = (founded(), founded());
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    stage.stop();
    retire(&stage);
    (0..stage.world.height() + 20).for_each(|_| fork.world.add(Vec::new()));
    let mut config = stage.config(&[Conduct::Slow(Duration::from_millis(300))]).await;
    for _ in 0..2 {
        config.sources.insert(0, fork.world.serve(Conduct::Honest).await);
    }
    stage.follower = Some(Follower::start(config).unwrap());
    stage.status_when("it goes on", |it| it.height > 3).await;
    assert_eq!(stage.endpoint().block(4, false).await.unwrap().proof, stage.world.block(4).unwrap().proof);
    stage.status_when("it has the chain", |it| it.height == stage.world.height()).await;
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_takes_no_snapshot_of_retired_keys_though_the_honest_sources_fail_at_first() {
    for status in [429, 502] {
        let (mut stage, fork) = forked();
        let sources = beside_refusers(&stage, &fork, status, 4).await;
        let config = Config { sources, from_snapshot: true, ..stage.config(&[]).await };
        stage.follower = Some(Follower::start(config).unwrap());
        let height = stage.status_when("it has begun", |_| true).await.height;
        assert_eq!(height, stage.world.height(), "after HTTP {status}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_takes_no_block_while_no_source_answers_its_survey() {
    let ((mut stage, fork, _), refusals) = (replayed(), Arc::new(AtomicUsize::new(usize::MAX)));
    let sources =
        vec![fork.world.serve(Conduct::Evasive).await, refusing(&stage, 502, refusals.clone()).await];
    stage.follower = Some(Follower::start(Config { sources, ..stage.config(&[]).await }).unwrap());
    let is_decided = |it: &Status| it.height > 0 || fork.world.statuses_asked.load(SeqCst) > 12;
    assert_eq!(stage.status_when("its survey fails", is_decided).await.height, 0);
    refusals.store(0, SeqCst);
    stage.status_when("it has the chain", |it| it.height == stage.world.height()).await;
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_stores_no_block_of_retired_keys_that_is_no_ancestor_of_a_later_committees() {
    let (mut stage, _, _) = replayed();
    let forger = Conduct::Altering(|world, block| {
        let parent = world.block(block.proof.header.height - 1).map(|it| it.proof.header);
        if let Some(parent) = parent.filter(|it| it.height == 1) {
            *block = world.seal(&parent, Vec::new(), &[0, 1, 2, 3]);
        } else if block.proof.header.height > 2 {
            block.transfers = None;
        }
    });
    stage.follow(&[forger]).await;
    let is_caught = |fault: &String| fault.contains("not in the chain's history");
    let is_decided = |it: &Status| it.height > 1 || it.sources[0].fault.iter().any(is_caught);
    assert!(stage.status_when("the forged block is judged", is_decided).await.height <= 1);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
}

#[tokio::test]
async fn a_client_with_one_node_pays_through_a_retirement_that_another_client_of_its_chain_has_fetched() {
    let (stage, chain) = (founded(), Arc::new(founded().world.test.chain.at_genesis()));
    let first_height = announce_retirement(&stage);
    let node = vec![stage.world.serve(Conduct::Honest).await];
    let [first, second] = [(); 2].map(|()| Client::new(chain.clone(), node.clone()));
    first.sync_epochs().await.unwrap();
    let announced = stage.world.block(4).unwrap().proof;
    assert_eq!(second.proof(4).await, Ok(Some(announced.clone())));

    stage.grow(first_height + 3 - stage.world.height());
    first.height().await.unwrap();
    let third = Client::new(chain, node);
    assert_eq!(announced.verify(&**third.verifier()), Err(ProofError::Untied));
}

/// Stops a follower with one source between the announcement and the boundary, at a block of this `age`.
async fn restarted_before_the_boundary(age: Duration) -> Stage {
    let mut stage = founded();
    announce_retirement(&stage);
    let world = stage.world.clone();
    let mut block = world.seal(&world.block(world.height()).unwrap().proof.header, Vec::new(), &[0]);
    let header = &mut block.proof.header;
    header.time.unix_ms = (UNIX_EPOCH.elapsed().unwrap() - age).as_millis() as u64;
    block.proof.finality = world.test.finality(header.id(&world.test.chain.id()));
    world.blocks.send_modify(|blocks| blocks.push(block));
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    stage.stop();
    stage.grow(2);
    stage.follow(&[Conduct::Frank]).await;
    stage
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_with_one_source_goes_on_after_a_restart_before_a_retirements_boundary() {
    let stage = restarted_before_the_boundary(Duration::ZERO).await;
    stage.status_when("it has the chain", |it| it.height == stage.world.height()).await;
}

/// Its source looks just like retired keys that replay that time.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_that_was_down_until_the_boundary_was_due_takes_no_untied_block() {
    let stage = restarted_before_the_boundary(Duration::from_secs(3600)).await;
    let is_decided =
        |it: &Status| it.height > 5 || it.sources[0].fault.iter().any(|it| it.contains("retire"));
    assert_eq!(stage.status_when("the next block is judged", is_decided).await.height, 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_whose_source_gives_paths_for_certificates_restarts_and_serves_true_receipts() {
    let mut stage = founded_on(3);
    retire(&stage);
    let by_path = Conduct::Altering(|world, block| {
        if let Some(proof) = world.proof_by_path(block.proof.header.height) {
            block.proof = proof;
        }
    });
    stage.follow(&[by_path]).await;
    stage.status_when("it has the chain", |it| it.height == stage.world.height()).await;
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
}

/// Two nodes replay the announcement, and say that it is fresh. The reader has only the `stage`'s file besides.
async fn look_up_at_replayers(stage: &Stage) -> Result<Option<Receipt>, Error> {
    let fork = founded();
    announce_retirement(&fork);
    let unpaid = fork.world.test.transfer(0, 1, 999, 0, 9);
    fork.world.add(vec![unpaid]);
    let forgers = vec![fork.world.serve(Conduct::Frank).await, fork.world.serve(Conduct::Frank).await];
    look_up(&informed(stage, forgers, 30_000), &unpaid).await
}

#[tokio::test]
async fn no_majority_of_nodes_makes_a_retirement_pending_that_was_announced_long_ago() {
    let stage = founded();
    retire(&stage);
    let Err(Error::Unanswered(faults)) = look_up_at_replayers(&stage).await else {
        panic!("it believes the forgers")
    };
    assert!(faults.iter().all(|it| it.1 == Fault::Untied), "{faults:?}");
}

#[tokio::test]
async fn no_majority_of_nodes_makes_a_retirement_pending_on_the_day_of_its_announcement() {
    let stage = founded();
    stage.grow(announce_retirement(&stage));
    assert!(!matches!(look_up_at_replayers(&stage).await, Ok(Some(_))), "it believes the forgers");
}

#[tokio::test]
async fn a_node_that_says_the_boundary_has_passed_stops_a_forger_though_it_gives_no_block() {
    let (stage, fork) = (founded(), founded());
    retire(&stage);
    announce_retirement(&fork);
    let unpaid = fork.world.test.transfer(0, 1, 999, 0, 9);
    fork.world.add(vec![unpaid]);
    let (forger, honest) =
        (fork.world.serve(Conduct::Frank).await, stage.world.serve(Conduct::Lacking(u64::MAX)).await);
    let answer = look_up(&patient_client_of(&stage, vec![forger, honest]), &unpaid).await;
    assert!(!matches!(answer, Ok(Some(_))), "it believes the forger");
}

#[tokio::test]
async fn one_node_of_three_that_says_the_boundary_has_passed_does_not_stop_payments() {
    let (stage, ahead) = (founded(), founded());
    announce_retirement(&stage);
    stage.grow(2);
    retire(&ahead);
    let (paid, honest) = (*stage.truth().last().unwrap(), || stage.world.serve(Conduct::Honest));
    let liar = ahead.world.serve(Conduct::Lacking(u64::MAX)).await;
    let client = patient_client_of(&stage, vec![honest().await, honest().await, liar]);
    for _ in 0..2 {
        assert_eq!(look_up(&client, &paid).await.unwrap().map(|it| it.transfer), Some(paid));
        client.sync_epochs().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "timed, so run it on an idle machine"]
async fn a_client_as_shipped_heeds_honest_nodes_that_answer_within_nine_slots() {
    let (stage, fork, unpaid) = replayed();
    let far = || stage.world.serve(Conduct::Slow(Duration::from_millis(1500)));
    let nodes = vec![fork.world.serve(Conduct::Honest).await, far().await, far().await];
    assert_eq!(look_up(&Client::with_epochs(fresh(&stage).into(), nodes), &unpaid).await, Ok(None));
}

#[tokio::test]
async fn a_quick_majority_of_forgers_hides_no_retirement_from_a_client_that_has_a_slower_honest_node() {
    let (stage, fork, unpaid) = replayed();
    let (forger, patience) = (|| fork.world.serve(Conduct::Honest), Duration::from_secs(30));
    let nodes = vec![forger().await, forger().await, stage.world.serve(Conduct::Slow(2 * patience)).await];
    let timing = Timing { patience, request: patience * 8, submit: patience * 100 };
    let client = Client::with_epochs(fresh(&stage).into(), nodes).with_timing(timing);
    assert!(!matches!(look_up(&client, &unpaid).await, Ok(Some(_))), "it believes the forgers");
}

/// Two nodes of the `fork`, and an honest one that outlasts the client's patience.
async fn outnumbered(stage: &Stage, fork: &Stage) -> Client {
    let (forger, patience) = (|| fork.world.serve(Conduct::Honest), Duration::from_secs(5));
    let slow = stage.world.serve(Conduct::Slow(patience + patience / 10)).await;
    let timing = Timing { patience, request: patience * 8, submit: patience * 100 };
    Client::with_epochs(fresh(stage).into(), vec![forger().await, forger().await, slow]).with_timing(timing)
}

#[tokio::test]
async fn a_till_neither_signs_by_a_majority_of_forgers_nor_takes_a_receipt_from_them() {
    let (stage, fork, unpaid) = replayed();
    let till = outnumbered(&stage, &fork).await.at_till();
    till.expiry().await.unwrap();
    assert_eq!(till.chain().latest_epoch().number, 1, "signing has not waited for the slow node");
    assert_eq!(look_up(&till, &unpaid).await, Ok(None));
}

#[tokio::test]
async fn a_quick_majority_of_forgers_gives_no_height_balance_or_renewal() {
    let (stage, fork) = forked();
    let (client, truth) = (|| outnumbered(&stage, &fork), stage.world.height());
    let forged = [fork.world.block(fork.world.height()).unwrap().proof];
    let (height, balance, renewal) = tokio::join!(
        async { client().await.height().await },
        async { client().await.proven_balance(&shop()).await.map(|it| it.1.snapshot.height()) },
        async { client().await.renew_proofs(&forged).await },
    );
    let verdicts = (height, balance.is_ok_and(|it| it != truth), renewal.is_ok());
    assert_eq!(verdicts, (Ok(truth), false, false));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_survey_of_a_followers_sources_outlasts_the_impatient_reader_that_began_it() {
    let mut stage = Stage::new(20);
    stage.from_snapshot = true;
    stage.follow(&[Conduct::Honest]).await;
    stage.grow(1);
    stage.caught_up().await;
    stage.follow(&[Conduct::Rebooted, Conduct::Rebooted, Conduct::Dead]).await;
    // No proof comes meanwhile, so the next takes a survey, which waits for the dead source.
    tokio::time::sleep(Duration::from_secs(18)).await;
    let follower = stage.endpoint();
    let ask =
        async || tokio::time::timeout(Duration::from_secs(2), follower.block(3, false)).await.ok()?.ok();
    crate::harness::eventually("an old block is given", ask).await;
}
