//! Proofs of a balance, and joining from a snapshot.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewater_api::{Account, Code, Phase, TransferStatus};
use tidewater_chain::testing::account_key;
use tidewater_chain::{Address, BalanceProof, Height, Parameters, SnapshotCertificate};
use tidewater_node::Hooks;
use tidewater_snapshot::{Bundle, Certified, restore};
use tidewater_validator::{Command, Event, Machine, Message, Time, Validator};

use crate::harness::Cluster;

/// The balance that validator `id` proves, once it has a snapshot at `height` or above.
async fn proven(cluster: &Cluster, id: usize, address: Address, height: Height) -> u64 {
    for _ in 0..6_000 {
        let reply = cluster.get(id, &format!("/v1/accounts/{address}/proof")).await;
        let proof = reply.0.status().is_success().then(|| reply.json::<BalanceProof>());
        if let Some(proof) = proof.filter(|it| it.snapshot.height() >= height) {
            return proof.verify(&address, &*cluster.test.chain).unwrap();
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    panic!("no snapshot is certified");
}

#[tokio::test]
async fn a_validator_joins_from_a_snapshot_restarts_from_it_and_proves_balances() {
    let mut cluster = Cluster::with(5, Parameters { replay_window: 32, ..Parameters::default() });
    (0..5).for_each(|id| cluster.start(id));
    let height = cluster.wait_for(0, |status| status.healthy && status.height > 20).await.height;
    let transfer = cluster.test.transfer(0, 100, 700, 0, height + 32);
    assert!(cluster.submit(0, &transfer).await.0.status().is_success());
    let (paid, height) = (account_key(100).address(), cluster.wait_for(0, |_| true).await.height);
    assert_eq!(proven(&cluster, 0, paid, height).await, 700);
    assert_eq!(proven(&cluster, 0, account_key(101).address(), height).await, 0);

    // A chain of two intervals is half fetched before a certificate comes, and then there is rightly no leap.
    cluster.wait_for(0, |status| status.height > 150).await;
    cluster.stop(4);
    std::fs::remove_dir_all(&cluster.configs[4].data_dir).unwrap();
    for leaps in [1, 0] {
        cluster.start(4);
        let height =
            cluster.wait_for(4, |status| status.phase == Phase::Voting && status.serving).await.height;
        let metrics = cluster.get(4, "/metrics").await.0.into_body();
        let has_leapt = !String::from_utf8_lossy(&metrics).contains("snapshots_joined_total 0");
        assert_eq!(has_leapt, leaps > 0);
        assert_eq!(cluster.get(4, &format!("/v1/accounts/{paid}")).await.json::<Account>().balance, 700);
        assert_eq!(proven(&cluster, 4, paid, height).await, 700);
        cluster.stop(4);
    }
}

/// A validator that can be cut off. It fetches no block until it has leapt, so that it must.
struct Absentee {
    validator: Validator,
    is_cut_off: Arc<AtomicBool>,
    must_leap: bool,
}

impl Machine for Absentee {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        let is_cut_off = self.is_cut_off.load(Relaxed);
        self.must_leap |= is_cut_off;
        let is_lost = match &event {
            Event::Message { message: Message::Block(_), .. } | Event::Archived(..) => self.must_leap,
            Event::Message { .. } => is_cut_off,
            _ => false,
        };
        self.validator.handle(now, if is_lost { Event::Tick } else { event }, out);
        out.retain(|command| !(is_cut_off && matches!(command, Command::Send { .. })));
        self.must_leap &= !out.iter().any(|command| matches!(command, Command::Leap(_)));
    }

    fn deadline(&self) -> Time {
        self.validator.deadline()
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}

#[tokio::test]
async fn a_chain_that_has_restarted_gives_a_saved_snapshot_to_the_validator_that_it_waits_for() {
    let mut cluster = Cluster::with(5, Parameters { replay_window: 16, ..Parameters::default() });
    (0..4).for_each(|id| cluster.start(id));
    let (file, chain) = (cluster.configs[0].data_dir.join("snapshot"), cluster.test.chain.clone());
    let load = |bytes: &[u8], tip| Certified::load(bytes, &*chain, tip, 0).map(|it| it.image.height());
    let saved = |tip| load(&std::fs::read(&file).ok()?, tip);
    cluster.wait_for(0, |status| saved(status.height.saturating_sub(2)) >= Some(24)).await;
    (0..4).rev().for_each(|id| cluster.stop(id));

    let mut bytes = std::fs::read(&file).unwrap();
    assert_eq!((saved(23), load(&bytes[..bytes.len() - 1], Height::MAX)), (None, None));
    *bytes.last_mut().unwrap() ^= 1;
    assert_eq!(load(&bytes, Height::MAX), None);
    std::fs::write(cluster.configs[1].data_dir.join("snapshot"), bytes).unwrap();

    let wrap = |validator, _, _| {
        Box::new(Absentee { validator, is_cut_off: Arc::default(), must_leap: true }) as Box<dyn Machine>
    };
    cluster.start_with(4, Hooks { machine: Some(Box::new(wrap)), ..Hooks::default() });
    let height = saved(Height::MAX).unwrap();
    (0..2).for_each(|id| cluster.start(id));
    cluster.wait_for(4, |status| status.serving && status.height > height + 24).await;
}

#[tokio::test]
async fn a_leap_tells_waiting_clients_what_became_of_their_transfers() {
    let mut cluster = Cluster::with(5, Parameters { replay_window: 64, ..Parameters::default() });
    let switch = Arc::<AtomicBool>::default();
    let is_cut_off = switch.clone();
    let wrap =
        |validator, _, _| Box::new(Absentee { validator, is_cut_off, must_leap: false }) as Box<dyn Machine>;
    cluster.start_with(0, Hooks { machine: Some(Box::new(wrap)), ..Hooks::default() });
    (1..5).for_each(|id| cluster.start(id));
    let height = cluster.wait_for(0, |status| status.healthy && status.height > 1).await.height;
    switch.store(true, Relaxed);

    let [paid, lost] = [0, 1].map(|sender| cluster.test.transfer(sender, 100, 7, 0, height + 64));
    let (of_paid, of_lost, receipt) =
        tokio::join!(cluster.submit(0, &paid), cluster.submit(0, &lost), async {
            cluster.wait_for(0, |status| status.pending == 2).await;
            // One that trails by a single block would find that it expires too far ahead.
            cluster.wait_for(1, |status| status.serving && status.height >= height).await;
            let receipt = cluster.submit(1, &paid).await;
            cluster.wait_for(1, |status| status.height > 2 * height + 128).await;
            switch.store(false, Relaxed);
            receipt
        });
    assert_eq!(of_lost.code(), Code::Expired);

    cluster.wait_for(0, |status| status.healthy && status.height > height + 64).await;
    let headers = [receipt, of_paid, cluster.submit(0, &paid).await].map(|reply| match reply.json() {
        TransferStatus::Final { receipt, .. } => receipt.block.header,
        other => panic!("{other:?}"),
    });
    assert_eq!(headers, [headers[0]; 3]);
    assert_eq!(cluster.submit(0, &lost).await.code(), Code::Expired);
}

#[tokio::test]
async fn a_snapshot_comes_over_http_and_makes_the_same_ledger() {
    let mut cluster = Cluster::with(4, Parameters { replay_window: 32, ..Parameters::default() });
    (0..4).for_each(|id| cluster.start(id));
    let (address, chain) = (account_key(0).address(), cluster.test.chain.clone());
    let balance = proven(&cluster, 0, address, 1).await;
    // On a slow machine, a snapshot may be gone before its pages are asked for.
    let (manifest, bundle) = loop {
        let certificate = cluster.get(0, "/v1/snapshots/latest").await.json::<SnapshotCertificate>();
        certificate.verify(&*chain).unwrap();
        let path = |index| format!("/v1/snapshots/{}/{index}", certificate.height());
        assert_eq!(cluster.get(0, &path(1)).await.0.status(), 404);
        let reply = cluster.get(0, &path(0)).await.0;
        if reply.status().is_success()
            || cluster.get(0, "/v1/snapshots/latest").await.json::<SnapshotCertificate>() == certificate
        {
            break (certificate.manifest, reply.into_body());
        }
    };
    let pages = Bundle::open(&bundle, &manifest, 0).unwrap().pages;
    assert_eq!(restore(&chain, &manifest, pages, 0).unwrap().balance(&address), balance);
}
