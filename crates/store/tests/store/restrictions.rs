//! What restricts a key beyond its votes is a pledge like them.

use std::fs;

use tidewater_chain::{Hash, Intent, Record, Restriction, Restrictions};
use tidewater_store::Opened;

use crate::world::{Memory, World, append, flip};

struct Validator(World, Memory);

impl Validator {
    fn new() -> Self {
        let it = Self(World::new(8, 1), Memory::new());
        let mut log = it.open().log;
        log.append(&Record::Fence(0)).and_then(|()| log.sync()).unwrap();
        drop(log);
        it
    }

    fn open(&self) -> Opened {
        crate::anchor::open(&self.0, &self.1.owner(0)).unwrap()
    }

    fn intents(&self) -> usize {
        self.open().log.restrictions().intents.iter().flatten().count()
    }
}

fn an_intent() -> Restriction {
    Restriction::Intents(vec![Intent { written_for: Hash::ZERO, until: 7, changes: Vec::new() }])
}

#[test]
fn restrictions_come_back_from_the_log_and_from_a_checkpoint() {
    let (it, mut expected) = (Validator::new(), Restrictions::default());
    let mut store = it.open();
    for restriction in [Restriction::Dispute("why".into()), Restriction::Testaments(Vec::new()), an_intent()]
    {
        store.log.restrict(restriction.clone()).unwrap();
        expected.note(restriction);
    }
    for height in [3, 6] {
        drop(store);
        store = it.open();
        assert_eq!((store.log.restrictions(), store.recovered.is_anchored), (&expected, true));
        it.0.advance(&mut store, height);
        store.log.checkpoint(store.ledger.snapshot());
    }
}

#[test]
fn a_withdrawal_that_is_damaged_before_a_fence_brings_no_intent_back() {
    let it = Validator::new();
    it.open().log.restrict(an_intent()).unwrap();
    let mut store = it.open();
    store.log.restrict(Restriction::Intents(Vec::new())).unwrap();
    let withdrawal = it.0.log_bytes() - 1;
    append(&mut store, &[Record::Fence(4)]);
    it.0.advance(&mut store, 8);
    // The anchor hashes the log's last page.
    (0..200).for_each(|_| append(&mut store, &[Record::Leading(8)]));
    store.log.sync().unwrap();
    drop(store);
    flip(&it.0.segment(), withdrawal);
    let recovered = it.open().recovered;
    assert_eq!((recovered.fence, recovered.is_anchored, it.intents()), (Some(4), true, 0));
}

#[test]
fn a_restriction_makes_no_anchor_vouch_and_intents_that_none_vouched_for_stay_dropped() {
    let it = Validator::new();
    it.open().log.restrict(an_intent()).unwrap();
    assert_eq!(it.intents(), 1);
    fs::remove_file(it.1.owner(0).anchor(it.0.test.chain.id())).unwrap();
    it.open().log.restrict(Restriction::Dispute("why".into())).unwrap();
    let mut store = it.open();
    assert!(!store.recovered.is_anchored);
    store.log.append(&Record::Fence(4)).and_then(|()| store.log.sync()).unwrap();
    drop(store);
    assert!(it.open().recovered.is_anchored);
    assert_eq!(it.intents(), 0);
}

#[test]
#[cfg(target_os = "linux")]
fn an_intent_that_a_start_could_not_read_stays_dropped_once_it_can_be_read() {
    let it = Validator::new();
    let mut store = it.open();
    store.log.restrict(an_intent()).unwrap();
    (0..300).for_each(|_| append(&mut store, &[Record::Leading(8)]));
    store.log.sync().unwrap();
    drop(store);
    crate::bad_sectors::spoil(&it.0.segment(), 0);
    let mut log = it.open().log;
    log.append(&Record::Fence(12)).and_then(|()| log.sync()).unwrap();
    drop(log);
    crate::bad_sectors::heal(&it.0.path(""));
    assert!(it.open().recovered.is_anchored);
    assert_eq!(it.intents(), 0);
}
