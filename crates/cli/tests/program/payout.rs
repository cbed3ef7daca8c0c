//! `tidewater pay` pays each line once, whatever happens to it.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;

use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use tidewater_chain::testing::account_key;

use crate::common::{Folder, Process, free_ports};

/// More than one batch.
const LINES: u64 = 4_500;
const AMOUNT: u64 = 1_000;

fn balance(folder: &Folder, address: impl std::fmt::Display, api: &str) -> u64 {
    folder.json(&format!("balance {address} --api {api}"))["balance"].as_str().unwrap().parse().unwrap()
}

/// Starts a command for a user who has a state folder, with its stderr going to the file `log`.
fn spawn_at_home(folder: &Folder, arguments: &str) -> Process {
    let (mut command, log) = (folder.command(arguments), fs::File::create(folder.path("log")).unwrap());
    Process(command.env("HOME", folder.path("home")).stdout(Stdio::null()).stderr(log).spawn().unwrap())
}

#[test]
fn each_line_is_paid_once_through_kills_damage_and_changed_inputs() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let _devnet = folder.devnet(1, port);
    let (api, alice) = (format!("127.0.0.1:{port}"), folder.ok("address alice.key"));
    let [shop, other] = [101, 102].map(|key| account_key(key).address());
    let pay = format!("pay lines.csv --key alice.key --journal journal --api {api}");
    let before = balance(&folder, &alice, &api);

    for (lines, words) in [
        (format!("{shop},{AMOUNT}\n{shop},12.50"), "line 2: the amount"),
        (
            format!("{shop},{AMOUNT},A\n\n{shop},{AMOUNT},A"),
            "line 3 has the same address, amount and reference as line 1",
        ),
        (format!("{shop},{before}\n{other},{AMOUNT}"), &format!("add {AMOUNT}")),
        (format!("{shop},{AMOUNT}\n{alice},{AMOUNT}"), "line 2: this is the sender's own"),
    ] {
        folder.write("lines.csv", lines);
        folder.fails(&pay, &["nothing was sent", words]);
    }
    // All but one are identical.
    let lines = format!("{other},{AMOUNT},=1+1\n") + &format!("{shop},{AMOUNT}\n").repeat(LINES as usize - 1);
    folder.write("lines.csv", &lines);
    assert_eq!(folder.json(&format!("{pay} --dry-run"))["unpaid"], LINES);
    assert_eq!(balance(&folder, &alice, &api), before);

    // Each run is killed as soon as it has written one more step.
    let steps = || {
        fs::read_dir(folder.path("journal"))
            .unwrap()
            .flatten()
            .filter(|it| it.path().extension().is_some_and(|it| it == "step"))
            .count()
    };
    loop {
        let (had, mut run) = (steps(), spawn_at_home(&folder, &pay));
        assert!(had < 100, "two batches take a few steps, so the runs keep signing the same lines");
        while steps() == had && run.0.try_wait().unwrap().is_none() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        if let Some(status) = run.0.try_wait().unwrap() {
            assert!(status.success(), "{}", folder.read("log"));
            break;
        }
    }
    folder.write("lines.csv", format!("\u{feff}Address;Amount;Reference\r\n{}", lines.replace(',', ";")));
    assert_eq!(folder.json(&pay)["paid_before"], LINES);

    let results = folder.read("journal/results.csv");
    let first = Vec::from_iter(results.lines().nth(1).unwrap().split(','));
    assert_eq!(first[..5], ["2", &other.to_string(), "1000", "'=1+1", "paid"]);
    let receipts = folder.read(&format!("journal/{}", first[8]));
    folder.write("receipt.json", receipts.lines().nth(first[9].parse::<usize>().unwrap() - 1).unwrap());
    assert!(folder.ok("verify receipt.json").contains(&other.to_string()));

    folder.unfinished(&pay.replace("alice", "bob"), &["another account"]);
    let step = fs::read(folder.path("journal/000001.step")).unwrap();
    fs::write(folder.path("journal/000001.step"), &step[..step.len() - 1]).unwrap();
    folder.unfinished(&pay, &["000001.step", "damaged"]);
    fs::remove_file(folder.path("journal/000001.step")).unwrap();
    folder.unfinished(&pay, &["000001.step", "not known which lines are paid"]);
    folder.write("lines.csv", lines.replacen("1000", "1001", 1));
    folder.unfinished(&pay, &["other lines"]);
    fs::create_dir(folder.path("emptied")).unwrap();
    folder.write("emptied/results.csv", results);
    folder.unfinished(&pay.replace("--journal journal", "--journal emptied"), &["without its steps"]);
    assert_eq!(balance(&folder, shop, &api), (LINES - 1) * AMOUNT);
    assert_eq!(balance(&folder, &alice, &api), before - LINES * AMOUNT);

    // A second copy is kept out while the first waits for a node that says nothing.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let waiting =
        format!("pay lines.csv --key alice.key --journal second --api {}", silent.local_addr().unwrap());
    let _first = folder.spawn(&waiting, "log");
    let _connection = silent.accept().unwrap();
    folder.unfinished(&waiting, &["another `tidewater pay`"]);
}

#[test]
fn a_journal_that_is_restored_from_a_backup_pays_no_line_again() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let _devnet = folder.devnet(1, port);
    let (api, shop) = (format!("127.0.0.1:{port}"), account_key(101).address());
    let pay = |file, journal| format!("pay {file} --key alice.key --journal {journal} --api {api}");
    folder.write("rent.csv", format!("address,amount,reference\n{shop},{AMOUNT},0042\n{shop},{AMOUNT},\n"));
    // The same payment, made just before, is not this payout's.
    folder.ok(&pay("rent.csv", "earlier"));
    folder.ok(&pay("rent.csv", "journal"));
    let results = folder.read("journal/results.csv");
    let transfers =
        |results: &str| Vec::from_iter(results.lines().map(|row| String::from_iter(row.split(',').take(8))));

    let restore = |journal: &str| {
        fs::create_dir(folder.path(journal)).unwrap();
        fs::copy(folder.path("journal/000000.step"), folder.path(journal).join("000000.step")).unwrap();
    };
    restore("restored");
    let again = pay("rent.csv", "restored");
    folder.unfinished(&format!("{again} --dry-run"), &["no record of it"]);
    folder.unfinished(&again, &["--restored yes", "2 undecided and 0 unpaid"]);
    assert_eq!(folder.read("restored/results.csv").matches(",undecided,").count(), 2);
    folder.ok(&format!("{again} --restored yes"));
    assert_eq!(transfers(&folder.read("restored/results.csv")), transfers(&results));

    // A file that was sorted and saved in place does not strand its journal.
    folder.write("rent.csv", format!("{shop},{AMOUNT},\n{shop},{AMOUNT},0042\n"));
    folder.unfinished(&pay("rent.csv", "journal"), &["journal/begun-with.csv"]);
    assert_eq!(folder.json(&pay("journal/begun-with.csv", "journal"))["paid_before"], 2);
    folder.fails(&pay("journal/results.csv", "new"), &["nothing was sent", "its outcome is `paid`"]);
    assert_eq!(balance(&folder, shop, &api), 4 * AMOUNT);

    restore("meant-twice");
    folder.ok(&format!("{} --restored no", pay("journal/begun-with.csv", "meant-twice")));
    assert_eq!(balance(&folder, shop, &api), 6 * AMOUNT);
}

/// The address of a proxy to `api` that passes on no transfer, and a channel that tells when it has held one back.
fn withholding_proxy(api: String) -> (String, mpsc::Receiver<()>) {
    let (listener, (held, holds)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (mut node, held) = (TcpStream::connect(&api).unwrap(), held.clone());
            let (mut answers, mut back) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut answers, &mut back));
            thread::spawn(move || {
                let mut bytes = [0; 4096];
                while let Ok(count @ 1..) = client.read(&mut bytes) {
                    if bytes.starts_with(b"POST") {
                        let _ = held.send(());
                        return;
                    }
                    let _ = node.write_all(&bytes[..count]);
                }
            });
        }
    });
    (address, holds)
}

#[test]
fn a_restored_journal_waits_unasked_for_a_line_that_is_still_on_its_way() {
    let (folder, port, shop) = (Folder::new(), free_ports(2), account_key(101).address());
    let _devnet = folder.devnet(1, port);
    let api = format!("127.0.0.1:{port}");
    let pay =
        |api: &str| spawn_at_home(&folder, &format!("pay rent.csv --key alice.key --journal j --api {api}"));
    let transfer = |to, reference| {
        folder.ok(&format!(
            "transfer --key alice.key --to {to} --amount {AMOUNT} --reference {reference} --api {api}"
        ))
    };
    folder.write("rent.csv", format!("{shop},{AMOUNT},May\n"));
    let (proxy, holds) = withholding_proxy(api.clone());
    let mut first = pay(&proxy);
    holds.recv().unwrap();
    first.0.kill().unwrap();
    first.0.wait().unwrap();
    fs::remove_file(folder.path("j/000001.step")).unwrap();

    let mut second = pay(&api);
    // Each takes a block. The last stands for the transfer that was held back.
    for reference in ["a", "b", "c", "d"] {
        transfer(account_key(102).address(), reference);
    }
    transfer(shop, "May");
    assert_eq!(second.0.wait().unwrap().code(), Some(3), "{}", folder.read("log"));
    assert!(folder.read("log").contains("no record of it"));
    assert_eq!(balance(&folder, shop, &api), AMOUNT);
}

#[test]
fn a_restored_journal_signs_nothing_while_its_old_mark_cannot_be_replaced() {
    if rustix::process::geteuid().is_root() {
        // The programs that this thread starts then heed permissions.
        remove_capability_from_bounding_set(CapabilitySet::DAC_OVERRIDE).unwrap();
    }
    let (folder, port, shop) = (Folder::new(), free_ports(2), account_key(101).address());
    let _devnet = folder.devnet(1, port);
    let api = format!("127.0.0.1:{port}");
    let pay = |rest: &str| {
        spawn_at_home(&folder, &format!("pay rent.csv --key alice.key --journal j --api {rest}"))
    };
    folder.write("rent.csv", format!("{shop},{AMOUNT},May\n"));
    let (proxy, holds) = withholding_proxy(api.clone());
    let first = pay(&proxy);
    holds.recv().unwrap();
    drop(first);
    let step = folder.path("j/000001.step");
    fs::rename(&step, folder.path("backup")).unwrap();

    let marks = folder.path("home/.local/state/tidewater/last-signed");
    let set_mode = |mode| fs::set_permissions(&marks, fs::Permissions::from_mode(mode)).unwrap();
    for mode in [0o555, 0] {
        set_mode(mode);
        // The flag spares the test a search that would find nothing.
        let status = pay(&format!("{api} --restored no")).0.wait().unwrap();
        set_mode(0o755);
        assert_eq!(status.code(), Some(3), "{}", folder.read("log"));
        assert!(folder.read("log").contains(marks.to_str().unwrap()), "{}", folder.read("log"));
        // The next run would send a step that was written before its mark.
        assert!(!step.exists());
        assert_eq!(balance(&folder, shop, &api), 0);
    }

    fs::rename(folder.path("backup"), &step).unwrap();
    assert!(pay(&api).0.wait().unwrap().success(), "{}", folder.read("log"));
    assert_eq!(balance(&folder, shop, &api), AMOUNT);
}

/// A chain, and a user with a home who has paid two lines once. The journal is then put back as it was before: absent.
struct LostJournal {
    _devnet: Process,
    folder: Folder,
    api: String,
}

impl LostJournal {
    fn new() -> Self {
        let (folder, port, shop) = (Folder::new(), free_ports(2), account_key(101).address());
        folder.write("rent.csv", format!("{shop},{AMOUNT},May\n{shop},{AMOUNT},\n"));
        let lost = Self { _devnet: folder.devnet(1, port).0, folder, api: format!("127.0.0.1:{port}") };
        assert_eq!(lost.pay("journal"), (0, 2));
        lost.remove("journal");
        lost
    }

    fn remove(&self, name: &str) {
        fs::remove_dir_all(self.folder.path(name)).unwrap();
    }

    /// The exit status, and how many lines the shop has been paid in all.
    fn pay(&self, journal: &str) -> (i32, u64) {
        let Self { folder, api, .. } = self;
        let mut pay =
            folder.command(&format!("pay rent.csv --key alice.key --api {api} --journal {journal}"));
        let status = pay.env("HOME", folder.path("home")).output().unwrap().status;
        (status.code().unwrap(), balance(folder, account_key(101).address(), api) / AMOUNT)
    }
}

#[test]
fn a_journal_that_has_lost_every_step_pays_no_line_again() {
    let lost = LostJournal::new();
    assert_eq!(lost.pay("./journal/ --dry-run"), (3, 2));
    assert!(!lost.folder.path("journal").exists());
    assert_eq!(lost.pay("journal"), (3, 2));
    assert_eq!(lost.pay("journal --restored yes"), (0, 2));
    assert_eq!(lost.folder.read("journal/results.csv").matches(",paid,").count(), 2);
    lost.remove("journal");
    assert_eq!(lost.pay("journal --restored no"), (0, 4));
}

#[test]
fn a_journal_that_another_of_its_name_has_replaced_pays_nothing() {
    let lost = LostJournal::new();
    assert_eq!(lost.pay("journal --restored yes"), (0, 2));
    let first = lost.folder.path("journal/000000.step");
    let backup = fs::read(&first).unwrap();
    lost.remove("journal");
    assert_eq!(lost.pay("journal --restored no"), (0, 4));
    lost.remove("journal");
    fs::create_dir(lost.folder.path("journal")).unwrap();
    fs::write(&first, backup).unwrap();
    assert_eq!(lost.pay("journal --restored yes"), (3, 4));
}

#[test]
fn a_journal_that_signs_under_another_name_leaves_no_old_mark() {
    let lost = LostJournal::new();
    assert_eq!(lost.pay("journal --restored yes"), (0, 2));
    let marks = || {
        let files = fs::read_dir(lost.folder.path("home/.local/state/tidewater/last-signed")).unwrap();
        Vec::from_iter(files.map(|it| fs::read(it.unwrap().path()).unwrap()))
    };
    let old = marks().remove(0);
    fs::create_dir(lost.folder.path("moved")).unwrap();
    fs::rename(lost.folder.path("journal/000000.step"), lost.folder.path("moved/000000.step")).unwrap();
    assert_eq!(lost.pay("moved --restored no").0, 0);
    assert!(!marks().contains(&old));
}

/// A limit: every file and every block is as it would be for a second payout that is meant, from a new machine.
#[test]
fn a_payout_is_paid_again_if_its_journal_and_the_home_folder_both_go_back() {
    let lost = LostJournal::new();
    lost.remove("home");
    assert_eq!(lost.pay("journal --restored yes"), (3, 2));
    assert_eq!(lost.pay("journal"), (0, 4));
}
