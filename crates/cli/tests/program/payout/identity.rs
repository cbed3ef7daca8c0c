//! A payout is known by its id, whatever becomes of its files, and counts only its own transfers.

use std::collections::HashMap;
use std::fs;
use std::process::Command;

use tidewater_chain::Hash;
use tidewater_chain::testing::account_key;

use super::without_id::Release;
use super::{AMOUNT, Rent, balance};
use crate::common::{Folder, Process, free_ports};

/// A chain, and a user who has paid two lines once. The machine then goes back to before that, with its journal and its home.
struct LostJournal {
    _devnet: Process,
    folder: Folder,
    api: String,
    id: String,
}

impl LostJournal {
    fn new() -> Self {
        let (folder, port, shop) = (Folder::new(), free_ports(2), account_key(101).address());
        folder.write("rent.csv", format!("{shop},{AMOUNT},May\n{shop},{AMOUNT},\n"));
        let (_devnet, api) = (folder.devnet(1, port).0, format!("127.0.0.1:{port}"));
        let mut lost = Self { _devnet, folder, api, id: String::new() };
        lost.take_new_id();
        assert_eq!(lost.pay("journal"), (0, 2));
        fs::rename(lost.folder.path("journal"), lost.folder.path("backup")).unwrap();
        fs::remove_dir_all(lost.folder.path("home")).unwrap();
        lost
    }

    fn unnamed(&self, journal: &str) -> String {
        format!("pay rent.csv --key alice.key --api {} --journal {journal}", self.api)
    }

    fn take_new_id(&mut self) {
        self.id = self.folder.new_id(&self.unnamed("new"));
    }

    fn pay(&self, journal: &str) -> (i32, u64) {
        self.run(&format!("{journal} --id {}", self.id))
    }

    /// The exit status, and how many lines the shop has been paid in all.
    fn run(&self, journal: &str) -> (i32, u64) {
        let Self { folder, api, .. } = self;
        let status =
            folder.command(&self.unnamed(journal)).env("HOME", folder.path("home")).output().unwrap().status;
        (status.code().unwrap(), balance(folder, account_key(101).address(), api) / AMOUNT)
    }
}

#[test]
fn a_payout_whose_journal_and_home_are_lost_pays_no_line_again() {
    let mut lost = LostJournal::new();
    assert_eq!(lost.pay("./journal/ --dry-run"), (0, 2));
    assert_eq!(lost.run("journal"), (2, 2));
    assert_eq!(lost.run("journal --restored yes"), (2, 2));
    assert!(!lost.folder.path("journal").exists());
    for journal in ["journal", "moved"] {
        assert_eq!(lost.pay(journal), (0, 2));
        assert_eq!(lost.folder.read(&format!("{journal}/results.csv")).matches(",paid,").count(), 2);
    }
    lost.take_new_id();
    assert_eq!(lost.pay("june"), (0, 4));
}

#[test]
fn a_lost_journal_pays_no_line_again_from_a_file_that_was_sorted_or_edited() {
    let (mut lost, shop) = (LostJournal::new(), account_key(101).address());
    for lines in [format!("{shop},{AMOUNT},\n{shop},{AMOUNT},May\n"), format!("{shop},{AMOUNT},May\n")] {
        lost.folder.write("rent.csv", lines);
        for options in ["", "--dry-run", "--restored yes"] {
            assert_eq!(lost.pay(&format!("journal {options}")), (3, 2));
        }
    }
    // The file itself was not at fault.
    lost.take_new_id();
    assert_eq!(lost.pay("june"), (0, 3));
}

#[test]
fn a_lost_journal_without_its_key_does_not_claim_that_nothing_was_sent() {
    let lost = LostJournal::new();
    fs::remove_file(lost.folder.path("alice.key")).unwrap();
    assert_eq!(lost.pay("journal"), (3, 2));
    assert_eq!(lost.run("journal"), (2, 2));
    assert_eq!(lost.run("new --dry-run"), (1, 2));
}

#[test]
fn last_months_journal_and_receipts_do_not_count_for_this_months_payout() {
    let mut lost = LostJournal::new();
    lost.take_new_id();
    for options in ["", "--dry-run", "--restored yes"] {
        assert_eq!(lost.pay(&format!("backup {options}")), (3, 2));
    }
    assert_eq!(lost.run("backup"), (3, 2));
    assert_eq!(lost.run("backup --dry-run"), (3, 2));
    assert_eq!(lost.pay("journal --restored yes"), (0, 4));
}

#[test]
fn the_command_that_is_printed_pays_once_however_often_it_runs() {
    let rent = Rent::new();
    let folder = &rent.chain.folder;
    let url = format!("http://shop:hunter2@{}", rent.api);
    let said = String::from_utf8(folder.run(&Rent::unnamed("j$1", &url)).stderr).unwrap();
    assert!(!said.contains("hunter2") && rent.paid() == 0, "{said}");
    for _ in 0..2 {
        let mut shell = Command::new("sh");
        shell.args(["-c", said.lines().last().unwrap()]).current_dir(folder.path(""));
        assert!(shell.env_clear().env("TIDEWATER_API", &url).output().unwrap().status.success(), "{said}");
        fs::remove_dir_all(folder.path("j$1")).unwrap();
        assert_eq!(rent.paid(), 1);
    }
}

#[test]
fn two_payouts_that_make_the_same_transfer_each_pay_their_own() {
    two_payouts_make_the_same_transfer("--restored no");
}

/// A known issue. The other's transfer cannot be told from a payment by hand.
#[test]
#[should_panic(expected = "--restored")]
fn two_payouts_that_make_the_same_transfer_go_on_unasked() {
    two_payouts_make_the_same_transfer("");
}

fn two_payouts_make_the_same_transfer(flags: &str) {
    let (rent, mut by_expiry) = (Rent::with_reference(), HashMap::new());
    let ids = loop {
        let id = rent.new_id(&rent.api);
        if let Some(other) = by_expiry.insert(id.split('-').nth(1).unwrap().to_owned(), id.clone()) {
            break [id, other];
        }
    };
    let folder = &rent.chain.folder;
    // The second time, each has lost its journal, and must find its own transfer beside the other's.
    let [first, second] = ["first", "second"].map(|turn| {
        let start = |id| {
            let command = Rent::unnamed(&format!("{turn}{id} --id {id} {flags}"), &rent.api);
            (folder.spawn(&command, &format!("{id}.log")), id)
        };
        for (mut run, id) in ids.each_ref().map(start) {
            assert!(run.0.wait().unwrap().success(), "{}", folder.read(&format!("{id}.log")));
        }
        assert_eq!(rent.paid(), 2);
        ids.each_ref()
            .map(|id| folder.read(&format!("{turn}{id}/results.csv")).rsplit(',').nth(3).unwrap().to_owned())
    });
    assert!(first[0] != first[1] && first == second, "{first:?} {second:?}");
}

/// Retired keys can prove any height to the dry run that makes an id.
#[test]
fn an_id_that_began_at_an_inflated_height_pays_no_line_twice() {
    let Release { rent, order, .. } = Release::with(256, &[None]);
    let (begun, nonce) = (rent.height() + 200, 7_u64);
    let (first_expiry, folder) = (begun + 20, &rent.chain.folder);
    let rest = borsh::to_vec(&(begun, first_expiry, nonce)).unwrap();
    let checksum = Hash::of(&[b"tidewater/payout id", &order, &rest]).to_string();
    rent.id.set(format!("{begun}-{first_expiry}-{nonce:016x}{}", &checksum[..16])).unwrap();
    rent.pay("j", 0, "");
    assert_eq!(rent.paid(), 1);
    // A run that has lost the journal finds that transfer in the blocks.
    rent.outlast_transfers();
    rent.pay_at(&rent.without_excerpts(), "lost", 0, "");
    assert_eq!(rent.paid(), 1, "{}", folder.read("log"));
}
