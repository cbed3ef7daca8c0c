//! What restricts a key beyond its votes is a pledge like them.

use std::fs;

use tidewater_chain::testing::validator_keys;
use tidewater_chain::{Hash, Intent, Record, Recovered, Restriction, Restrictions, Testament};
use tidewater_store::{Error, Opened};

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

    /// It has given and taken back a testament and an intent, passed a fence, and met a dispute as its last record.
    fn with_a_past() -> (Self, Restrictions) {
        let it = Self::new();
        let mut store = it.open();
        let testament = Testament::new(&it.0.test.chain, &validator_keys(0), None, &Recovered::default());
        let intent = |until| Intent { written_for: Hash::ZERO, until, changes: Vec::new() };
        for restriction in [
            Restriction::Testaments(vec![testament]),
            Restriction::Intents(vec![intent(7), intent(8)]),
            Restriction::Testaments(Vec::new()),
            Restriction::Intents(vec![intent(8)]),
        ] {
            store.log.restrict(restriction).unwrap();
        }
        (0..110).for_each(|_| append(&mut store, &[Record::Leading(4)]));
        append(&mut store, &[Record::Fence(4)]);
        (0..110).for_each(|_| append(&mut store, &[Record::Leading(8)]));
        store.log.restrict(Restriction::Dispute("why".into())).unwrap();
        let restrictions = store.log.restrictions().clone();
        drop(store);
        (it, restrictions)
    }

    /// Only a log that does not vouch may cost the intents, and they stay dropped. Says whether it vouches.
    fn keeps(&self, expected: &mut Restrictions, case: &str) -> bool {
        let store = self.open();
        let vouches = store.recovered.is_anchored && store.recovered.fence.is_some();
        if !vouches {
            expected.intents = Some(Vec::new());
        }
        assert_eq!(store.log.restrictions(), expected, "{case}");
        vouches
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

#[test]
fn a_flipped_bit_anywhere_in_the_log_neither_loses_nor_undoes_a_restriction() {
    let log = fs::read(Validator::with_a_past().0.0.segment()).unwrap();
    let heads = Vec::from_iter((0..log.len()).filter(|&at| log[at..].starts_with(b"\xf7TW\x01")));
    // The claims in each run are alike, so its ends stand for it.
    let places = [&heads[..7], &heads[113..119], &heads[heads.len() - 2..]].concat();
    let mut vouching = 0;
    for at in places.into_iter().flat_map(|head| [head + 8, head + 32]) {
        let (it, mut expected) = Validator::with_a_past();
        flip(&it.0.segment(), at);
        vouching += usize::from(it.keeps(&mut expected, &format!("damaged at {at}")));
        flip(&it.0.segment(), at);
        it.keeps(&mut expected, &format!("sound again at {at}"));
    }
    assert!(vouching >= 14, "the fence makes up for the damage before it");
}

#[test]
#[cfg(target_os = "linux")]
fn a_sector_of_the_log_that_fails_for_one_start_neither_loses_nor_undoes_a_restriction() {
    for at in (0..Validator::with_a_past().0.0.log_bytes()).step_by(crate::bad_sectors::PAGE_BYTES) {
        let (it, mut expected) = Validator::with_a_past();
        crate::bad_sectors::spoil(&it.0.segment(), at);
        it.keeps(&mut expected, &format!("unreadable at {at}"));
        crate::bad_sectors::heal(&it.0.path(""));
        it.keeps(&mut expected, &format!("readable again at {at}"));
    }
}

#[test]
fn a_log_that_is_cut_short_keeps_its_dispute_and_brings_no_testament_back() {
    for length in [0, 300, 5000] {
        let (it, mut expected) = Validator::with_a_past();
        fs::File::options().write(true).open(it.0.segment()).unwrap().set_len(length).unwrap();
        it.keeps(&mut expected, &format!("cut to {length}"));
    }
}

#[test]
fn a_spare_that_is_damaged_missing_or_old_is_mended_from_the_log() {
    for case in ["damaged", "missing", "old"] {
        let (it, mut expected) = Validator::with_a_past();
        let (spare, withdrawal) = (it.0.path("spare-restrictions"), Restriction::Intents(Vec::new()));
        let old = fs::read(&spare).unwrap();
        it.open().log.restrict(withdrawal.clone()).unwrap();
        expected.note(withdrawal);
        match case {
            "damaged" => flip(&spare, 9),
            "missing" => fs::remove_file(&spare).unwrap(),
            _ => fs::write(&spare, old).unwrap(),
        }
        assert!(it.keeps(&mut expected, case));
        fs::write(it.0.segment(), []).unwrap();
        it.keeps(&mut expected, case);
    }
}

#[test]
fn damage_to_both_the_log_and_the_spare_is_refused_until_either_is_sound() {
    let (it, mut expected) = Validator::with_a_past();
    let spare = it.0.path("spare-restrictions");
    let is_refused = || matches!(crate::anchor::open(&it.0, &it.1.owner(0)), Err(Error::RestrictionsLost(_)));
    flip(&it.0.segment(), 100);
    flip(&spare, 9);
    assert!(is_refused());
    fs::remove_file(spare).unwrap();
    assert!(is_refused());
    flip(&it.0.segment(), 100);
    assert!(it.keeps(&mut expected, "the log is sound again"));
}
