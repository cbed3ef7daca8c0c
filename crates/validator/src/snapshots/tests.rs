use std::sync::Weak;

use tidewater_chain::{Aggregate, Batch, Block, Body};

use super::*;
use crate::testing::Bench;

/// A validator whose first snapshot is certified. Every block has a payment.
struct Scene {
    bench: Bench,
    ledger: Ledger,
    snapshots: Snapshots,
    most_upkeep: usize,
    first: Weak<Image>,
}

impl Scene {
    fn new(most_upkeep: usize) -> Self {
        let bench = Bench::new(&[1; 5]);
        let ledger = Ledger::genesis(&bench.test.chain, bench.test.allocations.clone(), 0).unwrap();
        let (snapshots, first) = Default::default();
        let mut scene = Self { bench, ledger, snapshots, most_upkeep, first };
        let ours = scene.next_snapshot().unwrap();
        scene.certify(ours);
        scene.first = Arc::downgrade(&scene.snapshots.shelf()[0].image);
        scene
    }

    fn next_snapshot(&mut self) -> Option<Manifest> {
        self.go_on().map(|work| self.hash(work))
    }

    /// To the next height at which a snapshot is due. Returns the work, if that is begun.
    fn go_on(&mut self) -> Option<Work> {
        let Self { bench, ledger, snapshots, .. } = self;
        let chain = bench.test.chain.clone();
        for _ in 0..chain.snapshot_blocks() {
            let tip = *ledger.tip();
            let batch = Batch::new(&chain.id(), vec![bench.test.transfer(0, 1, 1, 0, tip.height + 1)]);
            ledger.finalize(&Block::seal(&chain.id(), tip.slot + 1, &tip, 1, Body::from(&batch))).unwrap();
            snapshots.on_tip_within(self.most_upkeep, &mut bench.cx, ledger);
        }
        bench.commands().into_iter().find_map(|command| match command {
            Command::Run(Job::Snapshot(work)) => Some(work),
            _ => None,
        })
    }

    fn hash(&mut self, work: Work) -> Manifest {
        let Done::Hashed(image) = work.run(&*self.bench.test.chain) else { panic!("it was to hash") };
        let manifest = image.manifest();
        assert!(self.snapshots.on_done(&mut self.bench.cx, Done::Hashed(image)).is_none());
        manifest
    }

    /// As if its signatures had been checked.
    fn certificate(&self, manifest: Manifest) -> Done {
        let signature = self.bench.cx.signer.attest(0, &manifest.root);
        let attested = Aggregate { signers: self.bench.committee.signers([0]), signature };
        Done::Certified(Box::new(SnapshotCertificate { manifest, attested }))
    }

    fn certify(&mut self, manifest: Manifest) {
        let done = self.certificate(manifest);
        assert!(self.snapshots.on_done(&mut self.bench.cx, done).is_none());
        self.bench.commands();
    }

    /// The others have certified the snapshot that is so many ahead of our ledger.
    fn certify_ahead(&mut self, snapshots: Height) {
        let tip = *self.ledger.tip();
        let header = Header { height: tip.height + snapshots * self.bench.cx.chain.snapshot_blocks(), ..tip };
        self.certify(Manifest { header, pages: 1, root: tip.root });
    }
}

/// After these `events`, the first snapshot is freed if it costs too much, and otherwise still served.
fn is_freed_only_past_the_limit(events: fn(&mut Scene)) {
    for (most_upkeep, is_kept) in [(0, false), (MAX_UPKEEP_BYTES, true)] {
        let mut scene = Scene::new(most_upkeep);
        events(&mut scene);
        assert_eq!(
            (scene.first.upgrade().is_some(), scene.snapshots.shelf().len()),
            (is_kept, is_kept.into())
        );
    }
}

#[test]
fn an_old_snapshot_is_freed_while_too_few_attest() {
    is_freed_only_past_the_limit(|scene| (0..2).for_each(|_| assert!(scene.next_snapshot().is_some())));
}

#[test]
fn an_old_snapshot_is_freed_while_the_ledger_catches_up() {
    is_freed_only_past_the_limit(|scene| {
        scene.certify_ahead(10);
        (0..2).for_each(|_| assert!(scene.next_snapshot().is_none()));
    });
}

#[test]
fn an_old_snapshot_is_freed_though_each_of_ours_is_overtaken() {
    is_freed_only_past_the_limit(|scene| {
        for _ in 0..2 {
            let slow = scene.go_on().unwrap();
            assert!(scene.go_on().is_none());
            scene.certify_ahead(0);
            scene.hash(slow);
        }
    });
}

#[test]
fn the_last_snapshot_is_served_beside_the_next_whatever_it_costs() {
    let mut scene = Scene::new(0);
    let next = scene.next_snapshot().unwrap();
    scene.certify(next);
    assert!(scene.first.upgrade().is_some() && scene.snapshots.shelf().len() == 2);
}

#[test]
fn a_snapshot_that_was_overtaken_is_what_the_next_is_made_from() {
    let mut scene = Scene::new(MAX_UPKEEP_BYTES);
    scene.snapshots = Snapshots::default();
    let slow = scene.go_on().unwrap();
    assert!(scene.go_on().is_none());
    scene.certify_ahead(0);
    let height = scene.hash(slow).header.height;
    assert!(matches!(scene.go_on(), Some(Work::Hash(_, Some(earlier), _)) if earlier.height() == height));
}

#[test]
fn a_wrong_ledger_is_found_out_by_a_certificate_that_comes_after_its_next_snapshot() {
    let mut scene = Scene::new(MAX_UPKEEP_BYTES);
    let ours = scene.next_snapshot().unwrap();
    scene.next_snapshot().unwrap();
    let done = scene.certificate(Manifest { root: tidewater_chain::Hash::ZERO, ..ours });
    assert!(matches!(scene.snapshots.on_done(&mut scene.bench.cx, done), Some(Output::Diverged(_))));
}

#[test]
fn a_wrong_ledger_is_found_out_though_its_hashing_is_overtaken() {
    let mut scene = Scene::new(MAX_UPKEEP_BYTES);
    let slow = scene.go_on().unwrap();
    scene.certify_ahead(0);
    scene.certify_ahead(1);
    let done = slow.run(&*scene.bench.test.chain);
    assert!(matches!(scene.snapshots.on_done(&mut scene.bench.cx, done), Some(Output::Diverged(_))));
}

#[test]
fn one_whose_snapshot_stayed_uncertified_asks_a_peer_for_its_latest_certificate() {
    let mut scene = Scene::new(MAX_UPKEEP_BYTES);
    let asks = |scene: &mut Scene| {
        scene.next_snapshot().unwrap();
        let Scene { bench, snapshots, .. } = scene;
        snapshots.tick(&mut bench.cx, crate::testing::view!(bench), false);
        bench.sent().iter().any(|it| matches!(it, crate::Message::Snapshot(Message::WantCertificate(_))))
    };
    assert_eq!([asks(&mut scene), asks(&mut scene)], [false, true]);
}
