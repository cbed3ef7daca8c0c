//! What clients get from a validator whose disk hangs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use tidewater_api::FinalBlock;
use tidewater_chain::{Approval, ApprovalTally, Change, Parameter, Parameters, ValidatorKeys};
use tidewater_node::{Hooks, ValidatorKey, init};
use tidewater_validator::{Command, Event, Machine, Note, Time, Validator};

use crate::freshness::get_patiently;
use crate::harness::Cluster;

/// A validator that hears of no sync while the switch is on.
struct Unsynced(Validator, Arc<AtomicBool>);

impl Machine for Unsynced {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        if !(self.1.load(SeqCst) && matches!(event, Event::Synced(_))) {
            self.0.handle(now, event, out);
        }
    }

    fn deadline(&self) -> Time {
        self.0.deadline()
    }

    fn validator(&self) -> &Validator {
        &self.0
    }
}

async fn enact(cluster: &Cluster, changes: Vec<Change>) {
    let chain = &cluster.test.chain;
    let proposal = cluster.test.propose(changes);
    let approve = |id| Approval::new(&chain.id(), &proposal, &ValidatorKeys::from_seed(&[id; 32]));
    let approved =
        ApprovalTally::new(chain, &proposal, &Vec::from_iter((0..5).map(approve))).unwrap().approved;
    let body = serde_json::to_vec(&approved.unwrap()).unwrap();
    while cluster.send(1, "POST", "/v1/proposals", body.clone()).await.0.status() != 202 {
        cluster.wait_for(1, |status| status.healthy).await;
    }
}

#[tokio::test]
async fn one_whose_disk_hangs_at_a_boundary_stops_serving_and_passes_later_blocks_on() {
    let mut cluster = Cluster::with(5, Parameters { replay_window: 8, ..Parameters::default() });
    let hangs = Arc::<AtomicBool>::default();
    let switch = hangs.clone();
    let wrap = move |validator, _, _| Box::new(Unsynced(validator, switch)) as Box<dyn Machine>;
    cluster.start_with(0, Hooks { machine: Some(Box::new(wrap)), ..Hooks::default() });
    (1..5).for_each(|id| cluster.start(id));
    for id in 0..2 {
        cluster.wait_for(id, |status| status.healthy && status.height > 1).await;
    }
    hangs.store(true, SeqCst);
    enact(&cluster, vec![Change::Set(Parameter::Protocol(2))]).await;

    let later = cluster.wait_for(1, |status| status.epoch == 1).await.height + 1;
    let path = format!("/v1/blocks/{later}");
    let near = cluster.wait_for(1, |status| status.height > later + 12).await.finalized_slot;
    cluster.wait_for(0, |status| status.finalized_slot >= near).await;
    assert_eq!(get_patiently(&cluster, 0, &path).await.0.status(), 200, "it denies a final block");

    let far = cluster.wait_for(1, |status| status.height > later + 150).await.finalized_slot;
    let ours = cluster.wait_for(0, |status| status.finalized_slot >= far).await;
    assert!(ours.height < later && !ours.serving, "it serves at height {}, far behind", ours.height);
    let block: FinalBlock = get_patiently(&cluster, 0, &path).await.json();
    assert_eq!(block.proof.header.height, later);

    hangs.store(false, SeqCst);
    cluster.wait_for(0, |status| status.healthy && status.height > later + 150).await;
}

/// Stops the core thread of validator 0, as a page fault on a disk that hangs does, until the result is dropped.
async fn hang_a_core(cluster: &mut Cluster) -> Arc<AtomicBool> {
    let hangs = Arc::<AtomicBool>::default();
    let switch = Arc::downgrade(&hangs);
    let hang = move |_: &Note| {
        while switch.upgrade().is_some_and(|it| it.load(SeqCst)) {
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    cluster.start_with(0, Hooks { notes: Some(Box::new(hang)), ..Hooks::default() });
    (1..cluster.configs.len()).for_each(|id| cluster.start(id));
    cluster.wait_for(0, |status| status.healthy && status.height > 1).await;
    hangs.store(true, SeqCst);
    hangs
}

/// A known issue. It hears of no later block, and could not tell whose certificates still prove one.
#[tokio::test]
#[should_panic(expected = "it denies a final block")]
async fn one_whose_core_thread_hangs_passes_later_blocks_on() {
    let mut cluster = Cluster::new(4);
    let hangs = hang_a_core(&mut cluster).await;

    let later = cluster.wait_for(1, |status| status.healthy).await.height + 30;
    cluster.wait_for(1, |status| status.height >= later).await;
    let reply = get_patiently(&cluster, 0, &format!("/v1/blocks/{later}")).await;
    assert_eq!(reply.0.status(), 200, "it denies a final block");
    assert_eq!(reply.json::<FinalBlock>().proof.header.height, later);

    hangs.store(false, SeqCst);
    cluster.wait_for(0, |status| status.healthy && status.height > later).await;
}

#[tokio::test]
async fn one_whose_core_thread_hangs_through_a_change_passes_on_no_block_of_the_retired_keys() {
    let (thief, anchors) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let mut cluster = Cluster::with(5, Parameters { replay_window: 8, ..Parameters::default() });
    let _hangs = hang_a_core(&mut cluster).await;
    let mut changes = vec![Change::Set(Parameter::Protocol(2)), Change::SetStake { member: 1, stake: 10 }];
    changes.extend((2..5).map(|member| Change::SetStake { member, stake: 0 }));
    enact(&cluster, changes).await;
    let later = cluster.wait_for(1, |status| status.epoch == 1).await.height + 5;
    cluster.wait_for(1, |status| status.height >= later).await;
    let path = format!("/v1/blocks/{later}");
    let true_header = cluster.get(1, &path).await.json::<FinalBlock>().proof.header;

    // A thief begins the chain anew with the leavers' keys.
    (1..5).for_each(|id| cluster.stop(id));
    for id in 2..5 {
        let config = &mut cluster.configs[id];
        (config.key, config.data_dir) =
            (thief.path().join(format!("{id}.key")), thief.path().join(id.to_string()));
        ValidatorKey { seed: [id as u8; 32], anchors: anchors.path().join("anchors") }
            .write(&config.key)
            .unwrap();
        init(config, |_| {}).unwrap();
        cluster.start(id);
    }
    cluster.wait_for(2, |status| status.height > later).await;
    for _ in 0..2 {
        let reply = cluster.get(0, &path).await;
        let is_forged = reply.0.status() == 200 && reply.json::<FinalBlock>().proof.header != true_header;
        assert!(!is_forged, "it serves a forged block");
    }
}
