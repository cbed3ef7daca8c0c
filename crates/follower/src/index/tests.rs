use std::ops::Range;
use std::path::Path;

use fjall::AbstractTree;
use futures_util::FutureExt;
use tempfile::TempDir;
use tidewater_chain::testing::{TestChain, account_key};
use tidewater_chain::{Address, Batch, Hash, Header, Transfer};

use super::keys::{MAX_UNMERGED_TABLES, RUN_TRANSFERS};
use super::*;

fn open_in(dir: &TempDir, base: Height) -> Index {
    Index::open(dir.path().join("index"), Hash([1; 32]), base, Duration::ZERO).unwrap()
}

/// Account 1 is paid in every thousandth.
fn add(index: &Index, heights: impl Iterator<Item = Height>) {
    let test = TestChain::new(&[1]);
    let paid = [1, 2].map(|receiver| Batch::new(&test.chain.id(), vec![test.transfer(0, receiver, 1, 0, 9)]));
    for height in heights {
        let parent = Header { height: height - 1, ..Header::GENESIS };
        let body = (&paid[usize::from(height % 1000 > 0)]).into();
        index.add(&Block::seal(&test.chain.id(), height, &parent, 1, body)).unwrap();
    }
}

#[test]
fn a_search_crosses_eras_and_says_how_far_it_has_looked() {
    let dir = tempfile::tempdir().unwrap();
    let index = open_in(&dir, 0);
    add(&index, 1..=9500);
    let find = |heights, most| index.find(Fact::mentions(&account_key(1).address()), heights, most).unwrap();
    assert_eq!(
        find(3001..=20_000, 2),
        Mentions { heights: vec![4000, 5000], places: vec![vec![0..RUN_TRANSFERS]; 2], through: 5000 }
    );
    assert_eq!(
        find(8000..=20_000, 9),
        Mentions { heights: vec![8000, 9000], places: vec![vec![0..RUN_TRANSFERS]; 2], through: 9500 }
    );
    assert_eq!(find(8001..=8999, 9), Mentions { heights: vec![], places: vec![], through: 8999 });
}

/// Anyone can pay an address that differs from account 1's in one bit, for a receiver need not be a key.
#[test]
fn payments_to_an_address_that_is_nearly_another_do_not_fill_its_pages() {
    let (dir, test) = (tempfile::tempdir().unwrap(), TestChain::new(&[1]));
    let (index, victim) = (open_in(&dir, 0), account_key(1).address());
    for (height, byte) in (1..).zip(0..32) {
        let mut transfer = test.transfer(0, 1, 1, 0, 9);
        transfer.payment.receiver.0[byte] ^= 1;
        let (parent, batch) =
            (Header { height: height - 1, ..Header::GENESIS }, Batch::new(&test.chain.id(), vec![transfer]));
        index.add(&Block::seal(&test.chain.id(), height, &parent, 1, (&batch).into())).unwrap();
    }
    assert_eq!(
        index.find(Fact::mentions(&victim), 1..=32, 16).unwrap(),
        Mentions { heights: vec![], places: vec![], through: 32 }
    );
}

#[test]
fn the_index_of_another_chain_holds_none_of_our_blocks() {
    let dir = tempfile::tempdir().unwrap();
    add(&Index::open(dir.path().join("index"), Hash([2; 32]), 0, Duration::ZERO).unwrap(), 1..=9);
    assert_eq!(open_in(&dir, 0).height(), 0);
}

/// They had the kinds 0 and 1, and the start of the address itself.
#[test]
fn the_keys_of_an_older_build_hide_no_deposit() {
    let dir = tempfile::tempdir().unwrap();
    let old = open_in(&dir, 0);
    for height in 1..=2000 {
        let mut key = Fact::indexed(old.chain).key(height);
        key[4] = 0;
        old.with_keys(|keys| keys.keyspace.insert(key, [])).unwrap();
    }
    drop(old);
    let index = open_in(&dir, 0);
    add(&index, index.height() + 1..=2000);
    assert_eq!(
        index.find(Fact::mentions(&account_key(1).address()), 1..=2000, 3).unwrap().heights,
        [1000, 2000]
    );
}

#[test]
fn searches_for_clients_who_have_left_hold_up_no_other_read() {
    let dir = tempfile::tempdir().unwrap();
    let index = Arc::new(open_in(&dir, 0));
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(4).enable_all().build().unwrap();
    // No search ends while this is held.
    let _slow = index.keys.write();
    runtime.block_on(async {
        for _ in 0..100 {
            assert!(
                index
                    .clone()
                    .search(Fact::mentions(&account_key(1).address()), 1..=9999, 1)
                    .now_or_never()
                    .is_none()
            );
        }
        tokio::time::timeout(Duration::from_secs(30), spawn_blocking(|| ())).await.unwrap().unwrap();
    });
}

/// As when damage has taken the chain back to the genesis, or on to another snapshot and then back.
#[test]
fn keys_that_began_at_another_height_hide_no_deposit() {
    let dir = tempfile::tempdir().unwrap();
    let open = |base| open_in(&dir, base);
    let (base, tip) = (1500, 67 * ERA_BLOCKS);
    let deposits = |index: &Index| {
        add(index, index.height() + 1..=tip);
        index.find(Fact::mentions(&account_key(1).address()), index.base + 1..=tip, 2).unwrap().heights
    };
    assert_eq!(deposits(&open(base)), [2000, 3000]);
    assert_eq!(open(base).height(), tip);
    assert_eq!(deposits(&open(0)), [1000, 2000]);
    assert_eq!(deposits(&open(tip + 9)), [1000, 2000]);
    assert_eq!(open(tip + 9).height(), tip);
}

/// A quiet chain fills a journal in days, so the gap that one leaves can be old, and long or short.
#[test]
fn no_gap_hides_a_deposit() {
    let tip = 70 * ERA_BLOCKS;
    for gap in [1501..tip - 10, 2000..2001] {
        let dir = tempfile::tempdir().unwrap();
        add(&open_in(&dir, 0), (1..=tip).filter(|height| !gap.contains(height)));
        let index = open_in(&dir, 0);
        add(&index, index.height() + 1..=4000);
        assert_eq!(
            index.find(Fact::mentions(&account_key(1).address()), 1..=tip, 3).unwrap().heights,
            [1000, 2000, 3000]
        );
    }
}

/// Full blocks among new accounts, until the database has merged its first tables.
#[test]
fn a_damaged_table_that_a_merge_finds_stops_nothing() {
    let (dir, test) = (tempfile::tempdir().unwrap(), TestChain::new(&[1]));
    let model = test.transfer(0, 1, 1, 0, 9);
    let add_table = |index: &Index| {
        let (height, mut transfers) = (index.height() + 1, vec![model; 2_000]);
        for Transfer { payment, .. } in &mut transfers {
            (payment.sender, payment.receiver) = (Address(rand::random()), Address(rand::random()));
        }
        let parent = Header { height: height - 1, ..Header::GENESIS };
        let body = (&Batch::new(&test.chain.id(), transfers)).into();
        index.add(&Block::seal(&test.chain.id(), height, &parent, 1, body)).unwrap();
        // It fails once the merge has.
        let _ = index.with_keys(|keys| keys.keyspace.rotate_memtable());
    };
    let index = open_in(&dir, 0);
    (0..4).for_each(|_| add_table(&index));
    let tables = fs::read_dir(dir.path().join("index/keyspaces/1/tables")).unwrap();
    let table = tables.map(|it| it.unwrap().path()).min().unwrap();
    let mut bytes = fs::read(&table).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(table, bytes).unwrap();
    while index.height() < 3 * MAX_UNMERGED_TABLES as Height {
        add_table(&index);
    }
    assert!(index.aside().exists(), "no merge has met the damage");
}

#[test]
fn a_start_goes_back_to_the_first_block_that_is_missing() {
    let dir = tempfile::tempdir().unwrap();
    let open = || open_in(&dir, 0);
    add(&open(), (1..=9000).filter(|&height| height != ERA_BLOCKS));
    assert_eq!(open().height(), ERA_BLOCKS - 1);
    add(&open(), ERA_BLOCKS..=ERA_BLOCKS);
    assert_eq!(open().height(), 9000);
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn payee(number: u64) -> Address {
    Address(Hash::of(&[&number.to_le_bytes()]).0)
}

/// Adds the blocks up to `last`. Each pays the same `payees`.
fn add_crowded(index: &Index, last: Height, payees: u64) {
    let test = TestChain::new(&[1]);
    let mut transfers = vec![test.transfer(0, 1, 1, 0, 9); payees as usize];
    for (number, Transfer { payment, .. }) in (0..).zip(&mut transfers) {
        payment.receiver = payee(number);
    }
    let batch = Batch::new(&test.chain.id(), transfers);
    for height in index.height() + 1..=last {
        let parent = Header { height: height - 1, ..Header::GENESIS };
        index.add(&Block::seal(&test.chain.id(), height, &parent, 1, (&batch).into())).unwrap();
    }
}

/// Spreads the keys so far over many tables, as a merge of full blocks does.
fn merge_into_small_tables(index: &Index) {
    index.with_keys(|Keys { keyspace, .. }| {
        keyspace.rotate_memtable_and_wait().unwrap();
        keyspace.tree.major_compact(1, 0).unwrap();
    });
}

/// Does `damage` to each file that is `chosen`, once for each of the `cases`. Two starts must then have every deposit.
fn heals(chosen: impl Fn(&str) -> bool, cases: Range<usize>, damage: impl Fn(&mut Vec<u8>, usize)) {
    const PAYEES: u64 = 600;
    let dir = tempfile::tempdir().unwrap();
    let index = open_in(&dir, 0);
    add_crowded(&index, 3, PAYEES);
    merge_into_small_tables(&index);
    drop(index);
    // A journal that is full goes once its keys are in tables. Until then it would make up for them.
    let journals = files(dir.path()).into_iter().filter(|path| path.extension() == Some("jnl".as_ref()));
    journals.for_each(|path| fs::write(path, []).unwrap());
    let index = open_in(&dir, 0);
    assert_eq!(index.height(), 3);
    add_crowded(&index, 4, PAYEES);
    drop(index);
    // This cuts the journal to what it holds.
    drop(open_in(&dir, 0));
    let sound = Vec::from_iter(files(dir.path()).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    let victims = Vec::from_iter(sound.iter().filter(|(_, path)| chosen(path.to_str().unwrap())));
    assert!(!victims.is_empty(), "the database has other files now");
    for ((bytes, victim), case) in
        victims.into_iter().flat_map(|it| cases.clone().map(move |case| (it, case)))
    {
        fs::remove_dir_all(dir.path()).unwrap();
        for (bytes, path) in &sound {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
        }
        let mut bytes = bytes.clone();
        damage(&mut bytes, case);
        fs::write(victim, bytes).unwrap();
        for last in [5, 6] {
            let index = open_in(&dir, 0);
            add_crowded(&index, last, PAYEES);
            for number in 0..PAYEES {
                let found = index.find(Fact::mentions(&payee(number)), 1..=last, 9).unwrap().heights;
                assert_eq!(found, Vec::from_iter(1..=last), "{victim:?}, case {case}, payee {number}");
            }
        }
    }
}

/// The list gives each table 33 bytes, which begin with its number.
#[test]
fn one_wrong_bit_in_the_list_of_tables_hides_no_deposit() {
    heals(|path| path.contains("keyspaces/1/v"), 0..6, |list, table| list[22 + 33 * table] ^= 1);
}

/// Its eighth byte and those after it count the levels and the tables.
#[test]
fn nor_does_it_stop_every_start() {
    heals(|path| path.contains("keyspaces/1/v"), 8..11, |list, place| list[place] ^= 1);
}

#[test]
fn nor_does_one_in_the_journal() {
    heals(|path| path.ends_with(".jnl"), 12..13, |journal, place| journal[place] ^= 0x80);
}

#[test]
fn nor_does_any_file_that_is_emptied() {
    heals(|_| true, 0..1, |bytes, _| bytes.clear());
}

#[test]
fn a_large_index_leaves_descriptors_for_the_log() {
    let dir = tempfile::tempdir().unwrap();
    let index = open_in(&dir, 0);
    add_crowded(&index, 30, 6_000);
    merge_into_small_tables(&index);
    index.with_keys(Keys::read_latest).unwrap();
    assert!(files(dir.path()).len() > 512);
    let open = fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| it.unwrap().path().read_link().ok());
    let open = open.filter(|path| path.starts_with(dir.path())).count();
    assert!(open < 300, "{open} files are open");
}

#[test]
fn a_damaged_index_makes_way_when_the_disk_is_nearly_full() {
    let dir = tempfile::tempdir().unwrap();
    let mut index = open_in(&dir, 0);
    index.start_afresh().unwrap();
    for (least_room, is_kept) in [(0, true), (u64::MAX, false)] {
        index.least_room = least_room;
        add_crowded(&index, index.height() + 1, 1);
        assert_eq!(index.aside().exists(), is_kept);
    }
}
