//! The tree of history gives each block's path, whatever the folder has lost or never had.

use std::fs;
use std::time::Duration;

use tidewater_chain::testing::{TestChain, history_proof};
use tidewater_chain::*;
use tidewater_store::{Archive, Filling, Opened, Vouched};

use crate::bad_sectors::spoil;
use crate::world::{World, append};

/// Beyond the boundary of the upgrade, and no power of two.
const BLOCKS: Height = 1_300;

/// The world's blocks, and a view of its chain in which a change has their root.
struct Case {
    world: World,
    chain: std::sync::Arc<Chain>,
    headers: Vec<Header>,
}

impl Case {
    fn new() -> Self {
        Self::of(BLOCKS)
    }

    fn of(blocks: Height) -> Self {
        let (world, test) = (World::new(blocks, 0), TestChain::new(&[1, 1]));
        let headers = Vec::from_iter((1..=blocks).map(|height| *world.block(height).header()));
        let upgrade = || vec![Change::Set(Parameter::Protocol(3))];
        let slot = test.change(upgrade()).first_slot();
        test.chain.extend(test.announce_over(test.approve(test.propose(upgrade())), slot, &headers)).unwrap();
        Self { world, chain: test.chain, headers }
    }

    fn path(&self, archive: &Archive, height: Height) -> Option<HistoryPath> {
        archive.history_path(&self.chain, height, self.world.block(height).id())
    }

    /// How many blocks have a path.
    fn provable(&self, archive: &Archive) -> Height {
        let is_proven = |&height: &Height| {
            self.path(archive, height).is_some_and(|it| it.verify(&self.chain, height).is_ok())
        };
        (1..=BLOCKS).filter(is_proven).count() as Height
    }

    /// A folder that has synced from a snapshot at the height `base`, and has had the blocks since.
    fn joined_at(&self, base: Height) -> Opened {
        let mut store = self.world.open();
        (1..=base).for_each(|height| store.ledger.finalize(self.world.block(height)).unwrap());
        store.log.leap(store.ledger.snapshot(), None).unwrap();
        self.world.advance(&mut store, BLOCKS);
        store
    }

    fn fill(&self, archive: &Archive, other: impl Fn(Header) -> Option<Header>) {
        let header = |height| other(self.headers[height as usize - 1]);
        while archive.fill_history(Duration::ZERO, header) == Filling::More {}
    }
}

#[test]
fn every_block_has_its_path_of_history_though_the_log_has_dropped_it() {
    let case = Case::new();
    let mut store = case.world.open();
    case.world.advance(&mut store, BLOCKS);
    store.log.drop_below(1_000).unwrap();
    assert_eq!(case.provable(&store.archive), BLOCKS);
    let expected = history_proof(&case.chain, &case.headers, 77).unwrap().finality;
    assert_eq!(case.path(&store.archive, 77).map(Finality::History), Some(expected));
    assert_eq!(store.archive.history_path(&case.chain, 77, case.world.block(78).id()), None);
    assert_eq!(
        [77, BLOCKS + 1].map(|it| store.archive.block_hash(it)),
        [Some(case.world.block(77).id().hash), None]
    );
    drop(store);
    assert_eq!(case.world.open().recovered.history, Some(case.world.peaks(BLOCKS)));
}

/// Release 0.3.0 wrote none.
#[test]
fn a_tree_of_history_that_is_missing_or_damaged_is_made_again_from_the_log() {
    let case = Case::new();
    case.world.checkpoint_at(BLOCKS);
    let whole = fs::read(case.world.path("history")).unwrap();
    let holed = [&whole[..8_192], &[0; 8_192], &whole[16_384..]].concat();
    for left in [&[], &whole[..30_000], &holed[..]] {
        fs::write(case.world.path("history"), left).unwrap();
        let store = case.world.open();
        // Only a look-up shows a hole beneath nodes that are sound.
        case.provable(&store.archive);
        case.fill(&store.archive, |_| None);
        assert_eq!(case.provable(&store.archive), BLOCKS);
        assert_eq!(store.archive.history_peaks(), Some(case.world.peaks(BLOCKS)));
    }
}

#[test]
fn one_look_up_has_a_long_hole_in_the_tree_of_history_mended() {
    let case = Case::of(2_048);
    case.world.checkpoint_at(2_048);
    let mut tree = fs::read(case.world.path("history")).unwrap();
    tree[8_192..8_192 + (128 << 10)].fill(0);
    fs::write(case.world.path("history"), tree).unwrap();
    let store = case.world.open();
    assert_eq!(case.path(&store.archive, 200), None);
    case.fill(&store.archive, |_| None);
    assert!(case.path(&store.archive, 200).is_some(), "the block that was asked for still has no path");
}

#[test]
fn after_a_snapshot_sync_the_peers_peaks_outlast_a_restart_and_prove_the_later_blocks() {
    let case = Case::new();
    let mut store = case.joined_at(700);
    assert_eq!((store.archive.history_peaks(), case.provable(&store.archive)), (None, 0));
    append(&mut store, &[Record::History(case.world.peaks(700))]);
    drop(store);
    let store = case.world.open();
    assert_eq!(store.recovered.history, Some(case.world.peaks(BLOCKS)));
    assert_eq!(case.provable(&store.archive), BLOCKS - 700);
}

#[test]
fn the_history_below_a_snapshot_is_filled_in_only_from_headers_that_lead_to_it() {
    let case = Case::new();
    let store = case.joined_at(700);
    let forged = |it: Header| Header { parent: BlockId { hash: Hash::ZERO, ..it.parent }, ..it };
    case.fill(&store.archive, |it| Some(if it.height == 300 { forged(it) } else { it }));
    assert_eq!([300, 299].map(|it| store.archive.block_hash(it).is_some()), [true, false]);
    assert_eq!(store.archive.history_peaks(), None);
    case.fill(&store.archive, Some);
    assert_eq!(case.provable(&store.archive), BLOCKS);
}

#[test]
fn one_path_from_another_node_proves_all_later_blocks_too() {
    let case = Case::new();
    let store = case.joined_at(700);
    let Finality::History(path) = history_proof(&case.chain, &case.headers, 701).unwrap().finality else {
        unreachable!()
    };
    store.archive.keep_history_path(&case.chain, 701, &path);
    assert_eq!(case.provable(&store.archive), BLOCKS - 700);
}

#[test]
fn a_bad_sector_under_the_tree_of_history_is_written_over() {
    let case = Case::new();
    case.world.checkpoint_at(BLOCKS);
    spoil(&case.world.path("history"), 8_192);
    let store = case.world.open();
    case.provable(&store.archive);
    case.fill(&store.archive, |_| None);
    assert_eq!(case.provable(&store.archive), BLOCKS);
}

/// A folder that had followed another chain up to the height `last` when it leapt to 700, and a view in which those keys have retired.
fn misled(case: &Case, forged: &World, last: Height) -> (Opened, std::sync::Arc<Chain>) {
    let mut store = forged.open();
    forged.advance(&mut store, last);
    let mut ledger = case.world.open().ledger;
    (1..=700).for_each(|height| ledger.finalize(case.world.block(height)).unwrap());
    store.log.leap(ledger.snapshot(), None).unwrap();
    let test = TestChain::new(&[1, 1]);
    test.change(vec![Change::SetStake { member: 0, stake: 0 }, Change::Set(Parameter::Protocol(2))]);
    test.chain.on_begun(1);
    (store, test.chain)
}

#[test]
fn blocks_from_before_a_leap_over_a_retirement_count_only_once_hashes_tie_them() {
    for (is_forged, last) in [(false, 300), (true, 300), (false, 699), (true, 699)] {
        let (case, before) = (Case::new(), World::new(last, u64::from(is_forged)));
        let (store, chain) = misled(&case, &before, last);
        let verdict = |archive: &Archive| archive.is_true(&chain, before.block(5).header());
        assert_eq!((verdict(&store.archive), store.archive.tied_hash(&chain, 5)), (None, None));
        drop(store);
        let store = before.open();
        // A start fills in what its own log shows.
        assert_eq!(verdict(&store.archive), (!is_forged && last == 699).then_some(true));
        case.fill(&store.archive, Some);
        assert_eq!(verdict(&store.archive), Some(!is_forged));
        assert_eq!(store.archive.history_peaks(), Some(case.world.peaks(700)));
    }
}

#[test]
fn true_peaks_take_the_place_of_forged_ones() {
    let (case, before) = (Case::new(), World::new(600, 1));
    let (mut store, _) = misled(&case, &before, 600);
    append(&mut store, &[Record::History(case.world.peaks(700))]);
    assert_eq!(store.archive.history_peaks(), Some(case.world.peaks(700)));
}

/// No header of the blocks 401 to 464 is to be had.
fn all_but_a_volume(header: Header) -> Option<Header> {
    Some(header).filter(|it| !(401..=464).contains(&it.height))
}

impl Case {
    fn fill_below(&self, archive: &Archive, vouched: Vouched) {
        let header = |height| all_but_a_volume(self.headers[height as usize - 1]);
        while archive.fill_history_below(vouched, Duration::ZERO, header) == Filling::More {}
    }

    fn vouched(&self, height: Height) -> Vouched {
        Vouched { height, hash: self.world.block(height).id().hash, base: 700 }
    }
}

#[test]
fn a_vouched_block_ties_those_below_a_lost_volume_and_no_others() {
    for is_forged in [false, true] {
        for last in [300, 399, 400, 420] {
            let (case, before) = (Case::new(), World::new(last, u64::from(is_forged)));
            let (store, chain) = misled(&case, &before, last);
            let verdict = |archive: &Archive, height| archive.is_true(&chain, before.block(height).header());
            case.fill(&store.archive, all_but_a_volume);
            assert_eq!(verdict(&store.archive, 5), None);
            case.fill_below(&store.archive, case.vouched(400));
            drop(store);
            let store = before.open();
            assert_eq!(verdict(&store.archive, 5), Some(!is_forged), "{is_forged} {last}");
            let tied = [400, 401, 420].map(|it| store.archive.tied_hash(&chain, it));
            assert_eq!(tied, [Some(case.vouched(400).hash), None, None], "{is_forged} {last}");
        }
    }
}

/// The word may have been that of retired keys.
#[test]
fn a_vouched_block_counts_only_until_the_next_leap() {
    let (case, before) = (Case::new(), World::new(300, 0));
    let (mut store, chain) = misled(&case, &before, 300);
    case.fill(&store.archive, all_but_a_volume);
    case.fill_below(&store.archive, case.vouched(400));
    assert!(store.archive.tied_hash(&chain, 5).is_some());
    let mut ledger = World::new(0, 0).open().ledger;
    (1..=900).for_each(|height| ledger.finalize(case.world.block(height)).unwrap());
    store.log.leap(ledger.snapshot(), None).unwrap();
    case.fill(&store.archive, all_but_a_volume);
    case.fill_below(&store.archive, case.vouched(400));
    assert_eq!(store.archive.tied_hash(&chain, 5), None);
    case.fill_below(&store.archive, Vouched { base: 900, ..case.vouched(400) });
    assert!(store.archive.tied_hash(&chain, 5).is_some());
}

#[test]
fn a_falsely_vouched_block_gives_way_to_headers_and_to_a_later_word() {
    for has_headers in [false, true] {
        let (case, before) = (Case::new(), World::new(400, 1));
        let (store, chain) = misled(&case, &before, 400);
        let verdict = || store.archive.is_true(&chain, before.block(5).header());
        case.fill(&store.archive, all_but_a_volume);
        case.fill_below(&store.archive, Vouched { hash: before.block(400).id().hash, ..case.vouched(400) });
        assert_eq!(verdict(), Some(true));
        match has_headers {
            true => case.fill(&store.archive, Some),
            false => case.fill_below(&store.archive, case.vouched(400)),
        }
        assert_eq!(verdict(), Some(false));
    }
}
