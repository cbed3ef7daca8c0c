//! A follower and its clients, which begin with only the genesis, across changes of committee.

mod misled;
mod renewal;
mod retired_keys;
mod small_changes;

use std::sync::Arc;

use tidewater_api::Position;
use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::{Chain, Change, Member, Parameter, SlotOutcome};
use tidewater_client::{Client, Endpoint, Epochs, Error, Fault, MemoryError, Timing};
use tidewater_follower::Config;

use crate::fake::Conduct;
use crate::harness::{Stage, shop};

/// A chain whose epochs can be short.
fn founded() -> Stage {
    founded_on(2)
}

fn founded_on(protocol: u16) -> Stage {
    let test = TestChain::new(&[1; 5]);
    let mut genesis = test.chain.genesis().clone();
    (genesis.protocol, genesis.parameters.replay_window) = (protocol, 10);
    Stage::on(TestChain { chain: Chain::reopen(genesis).unwrap().into(), ..test }, 3)
}

/// Admits a member, and goes on into the new epoch.
fn admit(stage: &Stage, stake: u64) {
    let next = stage.world.test.chain.latest_epoch().committee.ids().count() as u16;
    let first_height = stage.world.reconfigure(Change::Admit(Member { stake, entry: entry(next) }));
    stage.grow(first_height + 3 - stage.world.height());
}

/// With a member of this stake, four of the five founders are under a fifth of the committee.
const OUTWEIGHS_FOUNDERS: u64 = 20;

/// Goes on into an epoch in which the founders' keys prove nothing.
fn retire(stage: &Stage) {
    admit(stage, OUTWEIGHS_FOUNDERS);
}

/// Has only announced it, a minute ago, and gives its first height.
fn announce_retirement(stage: &Stage) -> u64 {
    let leader_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 60_000;
    stage
        .world
        .reconfigure_at(Change::Admit(Member { stake: OUTWEIGHS_FOUNDERS, entry: entry(5) }), leader_ms)
}

fn fresh(stage: &Stage) -> Epochs {
    Epochs::new(stage.world.test.chain.at_genesis().into())
}

async fn client_of(epochs: &Arc<Epochs>, stage: &Stage, conduct: Conduct) -> Client {
    Client::with_epochs(epochs.clone(), vec![stage.world.serve(conduct).await])
}

fn fault<T: std::fmt::Debug>(outcome: Result<T, Error>) -> Fault {
    let Err(Error::Unanswered(mut faults)) = outcome else { panic!("it was answered: {outcome:?}") };
    faults.remove(0).1
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn it_follows_two_changes_and_keeps_them_across_a_restart() {
    let mut stage = founded();
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    let (mut pages, mut listed) = (stage.client().statements(shop(), Position::start_of(1)), Vec::new());
    admit(&stage, 7);
    admit(&stage, 9);
    stage.assert_true().await;
    while listed.len() < stage.truth().len() {
        listed.extend(pages.next().await.iter().flat_map(|page| &page.transfers).map(|it| it.transfer));
    }
    assert_eq!(listed, stage.truth());

    stage.follow(&[Conduct::Dead]).await;
    assert!(stage.client().block(stage.world.height()).await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn it_begins_at_a_later_committees_snapshot_and_not_at_the_founders_fork() {
    let (mut stage, fork) = (founded(), founded());
    admit(&stage, 7);
    fork.grow(stage.world.height() + 21);
    (stage.from_snapshot, stage.trusted_hash) = (true, Some(stage.world.test.chain.latest_epoch().hash));
    let mut config = stage.config(&[Conduct::Honest]).await;
    config.sources.insert(0, fork.world.serve(Conduct::Honest).await);
    stage.follower = Some(tidewater_follower::Follower::start(config).unwrap());
    stage.stop();

    stage.grow(2);
    stage.follow(&[Conduct::Lacking(stage.world.height() - 1)]).await;
    assert_eq!(stage.caught_up().await.epoch_hash, stage.trusted_hash);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_proven_rival_stops_a_reader_unless_its_trusted_hash_rules_that_out() {
    let (mut stage, fork) = (founded(), founded());
    admit(&stage, 7);
    admit(&fork, 8);
    let trusted = Some(stage.world.test.chain.latest_epoch().hash);

    let epochs = Arc::new(fresh(&stage));
    let honest = client_of(&epochs, &stage, Conduct::Honest).await;
    assert_eq!(honest.height().await, Ok(stage.world.height()));
    assert_eq!(fault(client_of(&epochs, &fork, Conduct::Honest).await.height().await), Fault::Rival(1));
    assert_eq!(fault(honest.proof(1).await), Fault::Rival(1));

    let epochs = Arc::new(fresh(&stage).trusting(trusted));
    for _before_and_after_it_knows_the_epoch in 0..2 {
        assert_eq!(fault(client_of(&epochs, &fork, Conduct::Honest).await.height().await), Fault::Untrusted);
        assert_eq!(
            client_of(&epochs, &stage, Conduct::Honest).await.height().await,
            Ok(stage.world.height())
        );
    }

    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    stage.stop();
    let mut config = stage.config(&[Conduct::Honest]).await;
    config.sources.push(fork.world.serve(Conduct::Honest).await);
    stage.follower = Some(tidewater_follower::Follower::start(config).unwrap());
    stage.status_when("it sees the rival", |it| it.sources[1].fault.is_some()).await;
    let error = format!("{:#}", stage.follower.take().unwrap().stop().unwrap_err());
    assert!(error.contains("two different changes to epoch 1") && error.contains("\"rival\""), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_client_that_remembers_an_epoch_takes_nothing_earlier_as_current() {
    let (stage, fork) = (founded(), founded());
    admit(&stage, 7);
    let (file, wanted) = (stage.path("kept"), stage.world.test.chain.latest_epoch().first_height);
    let remembering = || fresh(&stage).remembered_in(file.clone()).map(Arc::new);
    client_of(&remembering().unwrap(), &stage, Conduct::Honest).await.height().await.unwrap();

    // The founders go on as if nothing had been announced.
    fork.grow(wanted - 1 - fork.world.height());
    let client = client_of(&remembering().unwrap(), &fork, Conduct::Honest).await;
    assert!(client.height().await.is_err());
    let forgetful = client_of(&fresh(&stage).into(), &fork, Conduct::Honest).await;
    assert_eq!(forgetful.height().await, Ok(wanted - 1));
    fork.grow(1);
    assert!(matches!(fault(client.height().await), Fault::Forged(_)));

    let mut bytes = std::fs::read(&file).unwrap();
    bytes[60] ^= 1;
    std::fs::write(&file, &bytes).unwrap();
    assert!(matches!(remembering(), Err(MemoryError::Invalid(..))));
    assert_eq!(std::fs::read(&file).unwrap(), bytes);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn with_a_trusted_hash_it_passes_no_barrier_below_that_epoch() {
    let mut stage = founded();
    // The committee stays, or its blocks would need a tie that this source lacks.
    let first_height = stage.world.reconfigure(Change::Set(Parameter::BlockTransfers(1000)));
    stage.grow(first_height + 3 - stage.world.height());
    let epoch = stage.world.test.chain.latest_epoch().clone();
    stage.trusted_hash = Some(epoch.hash);
    stage.follow(&[Conduct::Stale(epoch.first_height - 1)]).await;
    stage.status_when("it has the old epoch", |it| it.height == epoch.first_height - 1).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(stage.endpoint().barrier().await.is_err() && stage.client().balance(&shop()).await.is_err());
}

#[tokio::test]
async fn a_snapshot_of_a_retired_committee_proves_no_current_balance() {
    let stage = founded();
    admit(&stage, 7);
    let wanted = stage.world.test.chain.latest_epoch().first_height;
    let client = client_of(&fresh(&stage).into(), &stage, Conduct::Emptying(wanted - 1)).await;
    let impatient = Timing { submit: std::time::Duration::ZERO, ..Timing::of(client.chain()) };
    let outcome = client.with_timing(impatient).proven_balance(&shop()).await;
    assert_eq!(fault(outcome), Fault::Behind { height: wanted - 1, wanted: stage.world.height() });
}

#[tokio::test]
async fn a_node_with_retired_keys_cannot_hide_their_retirement_from_a_client_that_has_other_nodes() {
    let (stage, fork) = (founded(), founded());
    admit(&stage, 7);
    fork.grow(stage.world.height());
    let forged = *fork.truth().last().unwrap();
    let (id, expires) = (forged.id(&stage.world.test.chain.id()), Some(forged.payment.expires));
    let [liar, honest] = [fork.world.serve(Conduct::Honest).await, stage.world.serve(Conduct::Honest).await];
    let believes =
        async |nodes| matches!(patient_client_of(&stage, nodes).receipt(&id, expires).await, Ok(Some(_)));
    assert!(believes(vec![liar.clone()]).await, "alone, nobody can tell");
    assert!(!believes(vec![liar, honest]).await);
}

/// A chain that has admitted a member, and a longer fork on which its founders go on as if it had not.
fn forked() -> (Stage, Stage) {
    let (stage, fork) = (founded(), founded());
    admit(&stage, 7);
    stage.grow(12);
    (0..stage.world.height() + 20).for_each(|_| fork.world.add(Vec::new()));
    (stage, fork)
}

/// A node of the fork, and a slower one of the chain.
async fn quick_liar((stage, fork): &(Stage, Stage)) -> Vec<Endpoint> {
    let slow = Conduct::Slow(std::time::Duration::from_millis(300));
    vec![fork.world.serve(Conduct::Honest).await, stage.world.serve(slow).await]
}

async fn patient_client(chains: &(Stage, Stage)) -> Client {
    patient_client_of(&chains.0, quick_liar(chains).await)
}

/// A client that knows only the genesis. However busy the machine, it waits for the slower node.
fn patient_client_of(stage: &Stage, nodes: Vec<Endpoint>) -> Client {
    let client = Client::with_epochs(fresh(stage).into(), nodes);
    let timing = Timing::of(client.chain());
    client.with_timing(Timing { patience: timing.request, ..timing })
}

#[tokio::test]
async fn retired_keys_prove_no_expiry_block_or_slot_to_a_client_that_has_other_nodes() {
    let chains = forked();
    let paid = *chains.0.truth().last().unwrap();
    chains.0.grow(9);
    assert_eq!(patient_client(&chains).await.audit(&paid).await.map(|it| it.transfer), Ok(paid));

    let height = chains.0.world.height();
    let block = patient_client(&chains).await.block(height).await.unwrap().unwrap();
    assert_eq!(*block.proof(), chains.0.world.block(height).unwrap().proof);
    let slot = patient_client(&chains).await.slot(height).await;
    assert!(!matches!(slot, Ok(Some((SlotOutcome::Final(_), _)))), "{slot:?}");
}

#[tokio::test]
async fn a_height_or_balance_of_retired_keys_is_dropped_when_a_slower_node_shows_the_change() {
    let chains = forked();
    let height = chains.0.world.height();
    assert_eq!(patient_client(&chains).await.height().await, Ok(height));
    assert!(patient_client(&chains).await.expiry().await.unwrap() < height + 10);
    let (_, proof) = patient_client(&chains).await.proven_balance(&shop()).await.unwrap();
    assert_eq!(proof.snapshot.height(), height);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn it_takes_no_snapshot_of_retired_keys_when_a_slower_source_shows_the_change() {
    let mut chains = forked();
    let (sources, stage) = (quick_liar(&chains).await, &mut chains.0);
    let config = Config { sources, from_snapshot: true, ..stage.config(&[]).await };
    stage.follower = Some(tidewater_follower::Follower::start(config).unwrap());
    assert_eq!(stage.status_when("it has begun", |_| true).await.height, stage.world.height());
}

#[tokio::test]
async fn a_rival_is_remembered_until_a_trusted_hash_rules_it_out() {
    let (stage, fork) = (founded(), founded());
    admit(&stage, 7);
    admit(&fork, 8);
    let start = |hash| fresh(&stage).trusting(hash).remembered_in(stage.path("kept")).map(Arc::new);
    client_of(&start(None).unwrap(), &fork, Conduct::Honest).await.height().await.unwrap();
    assert_eq!(
        fault(client_of(&start(None).unwrap(), &stage, Conduct::Honest).await.height().await),
        Fault::Rival(1)
    );
    assert!(start(None).is_err_and(|it| it.to_string().contains("kept.rival")), "the fork is believed again");

    std::fs::remove_file(stage.path("kept")).unwrap();
    for _before_and_after_it_knows_the_epoch in 0..2 {
        let trusting = start(Some(stage.world.test.chain.latest_epoch().hash)).unwrap();
        assert_eq!(
            client_of(&trusting, &stage, Conduct::Honest).await.height().await,
            Ok(stage.world.height())
        );
    }
}

#[tokio::test]
async fn the_quicker_of_two_rivals_gives_no_height_and_no_balance() {
    let chains = (founded(), founded());
    admit(&chains.0, 7);
    admit(&chains.1, 8);
    assert_eq!(fault(patient_client(&chains).await.height().await), Fault::Rival(1));
    assert_eq!(fault(patient_client(&chains).await.proven_balance(&shop()).await), Fault::Rival(1));
    assert_eq!(fault(patient_client(&chains).await.sync_epochs().await), Fault::Rival(1));
}

#[tokio::test]
async fn retired_keys_forge_no_receipt_or_expiry_of_their_own_time_for_a_client_that_has_other_nodes() {
    let (stage, fork) = (founded(), founded());
    retire(&stage);
    let paid = stage.world.block(5).unwrap().transfers.unwrap()[0];
    let unpaid = fork.world.test.transfer(0, 1, 999, 0, 9);
    fork.world.add(vec![unpaid]);
    (0..12).for_each(|_| fork.world.add(Vec::new()));
    let mut nodes = Vec::new();
    for world in [&fork.world, &stage.world, &stage.world] {
        nodes.push(world.serve(Conduct::Honest).await);
    }
    let client = || patient_client_of(&stage, nodes.clone());
    assert_eq!(client().receipt(&unpaid.id(&stage.world.test.chain.id()), Some(9)).await, Ok(None));
    assert_eq!(client().audit(&paid).await.map(|it| it.transfer), Ok(paid));
}

/// Its status and its epochs are first asked of a node that was cut off before the change, and all else of one that is not.
#[tokio::test]
async fn no_fee_is_quoted_by_the_epochs_of_a_node_that_is_far_behind() {
    let (stage, before) = (founded(), founded());
    admit(&stage, 7);
    let nodes = [before.world.serve(Conduct::Honest).await, stage.world.serve(Conduct::Honest).await];
    let seen = Arc::new(parking_lot::Mutex::new(std::collections::HashSet::new()));
    let pass_on = async move |uri: axum::http::Uri| {
        if let Some(height) = uri.path().strip_prefix("/v1/blocks/") {
            let (block, mut frame) = (nodes[1].block(height.parse().unwrap(), false).await, Vec::new());
            tidewater_api::FinalBlock::write_frame(&block.unwrap().proof, None, &mut frame);
            return frame;
        }
        let is_stale = uri.path() != "/v1/barrier" && seen.lock().insert(uri.clone());
        let answer = nodes[usize::from(!is_stale)].get::<serde_json::Value>(&uri.to_string()).await;
        answer.unwrap().to_string().into_bytes()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = patient_client_of(&stage, vec![listener.local_addr().unwrap().to_string().parse().unwrap()]);
    tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(pass_on)).await });
    client.fee().await.unwrap();
    assert_eq!(client.chain().latest_epoch().number, 1, "the quote misses a change that is final");
}

#[tokio::test]
async fn a_node_that_is_slower_than_the_clients_patience_still_shows_that_keys_have_retired() {
    let (stage, fork) = forked();
    let patience = std::time::Duration::from_secs(5);
    let slow = stage.world.serve(Conduct::Slow(patience + patience / 10)).await;
    let client =
        Client::with_epochs(fresh(&stage).into(), vec![fork.world.serve(Conduct::Honest).await, slow]);
    let client = client.with_timing(Timing { patience, request: patience * 8, submit: patience * 100 });
    let Err(Error::Unanswered(faults)) = client.proof(fork.world.height()).await else {
        panic!("it believes the fork")
    };
    assert!(faults.iter().any(|it| matches!(it.1, Fault::Forged(_))), "{faults:?}");
}

async fn with_an_empty_disk_in_a_stall() -> Stage {
    let mut stage = founded();
    admit(&stage, 7);
    let tip = stage.world.height();
    stage.follow(&[Conduct::Stalled]).await;
    assert!(!stage.status_when("it has the chain", |it| it.height == tip).await.serving);
    stage
}

#[tokio::test]
async fn a_client_learns_an_epoch_from_a_node_with_an_empty_disk() {
    let stage = with_an_empty_disk_in_a_stall().await;
    assert_eq!(fresh(&stage).learn(&stage.endpoint(), 1).await, Ok(true), "it needs the end of the list");
    assert!(fresh(&stage).learn(&stage.endpoint(), 2).await.is_err(), "it takes the list for whole");
    let ruled_out = fresh(&stage).trusting(Some(tidewater_chain::Hash::ZERO));
    assert!(ruled_out.learn(&stage.endpoint(), 1).await.is_err(), "it passes over its trusted hash");
}

#[tokio::test]
async fn a_node_that_is_behind_or_cut_off_makes_no_majority_with_retired_keys() {
    let (chains, before) = (forked(), founded());
    for conduct in [Conduct::Rebooted, Conduct::CutOff(before.world.height())] {
        let mut nodes = quick_liar(&chains).await;
        nodes.push(before.world.serve(conduct).await);
        let client = patient_client_of(&chains.0, nodes);
        let proof = client.proof(chains.1.world.height()).await;
        assert!(!matches!(proof, Ok(Some(_))), "it believes the fork");
        assert_eq!(client.chain().latest_epoch().number, 1);
    }
}

#[tokio::test]
async fn with_an_empty_disk_it_gives_the_epochs_of_its_blocks_and_never_says_that_they_are_all() {
    let stage = with_an_empty_disk_in_a_stall().await;
    assert!(stage.endpoint().epochs(1).await.unwrap().more);
    assert_eq!(stage.endpoint().epochs(2).await.unwrap_err().code(), Some(tidewater_api::Code::CatchingUp));
}
