//! `tidewater pay` pays each line once, whatever happens to it.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use tidewater_chain::Transfer;
use tidewater_chain::testing::account_key;

use crate::chain::Chain;
use crate::common::{Folder, Process, eventually, free_ports, signal};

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
            thread::sleep(Duration::from_millis(1));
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

/// A proxy that passes on no transfer, and calls each expired.
struct Withholder {
    address: String,
    /// The body of each request that it has held back.
    held: mpsc::Receiver<String>,
}

impl Withholder {
    fn before(api: &str) -> Self {
        let (listener, (hold, held)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        let (address, api) = (listener.local_addr().unwrap().to_string(), api.to_owned());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (node, hold) = (TcpStream::connect(&api).unwrap(), hold.clone());
                thread::spawn(move || Self::relay(client, node, hold));
            }
        });
        Self { address, held }
    }

    fn relay(mut client: TcpStream, mut node: TcpStream, hold: mpsc::Sender<String>) -> io::Result<()> {
        let (mut answers, mut back) = (node.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut answers, &mut back));
        let (mut bytes, mut post) = ([0; 4096], String::new());
        while let count @ 1.. = client.read(&mut bytes)? {
            if post.is_empty() && !bytes.starts_with(b"POST") {
                node.write_all(&bytes[..count])?;
                continue;
            }
            post += &String::from_utf8_lossy(&bytes[..count]);
            if let Some((_, body)) = post.split_once("\r\n\r\n").filter(|it| it.1.ends_with('\n')) {
                let _ = hold.send(body.to_owned());
                let problem = r#"{"type":"","title":"","status":422,"detail":"","code":"expired"}"#;
                let head = "HTTP/1.1 422 No\r\ncontent-type: application/problem+json";
                write!(client, "{head}\r\ncontent-length: {}\r\n\r\n{problem}", problem.len())?;
                post.clear();
            }
        }
        Ok(())
    }

    fn next(&self) -> String {
        self.held.recv_timeout(Duration::from_secs(300)).expect("a transfer should be sent")
    }
}

const WINDOW: u64 = 128;

/// A payout of one line with no reference, on a chain whose transfers soon expire.
struct Rent {
    chain: Chain,
    api: String,
}

impl Rent {
    fn new() -> Self {
        let mut chain = Chain::prepare_with(&[1], 0, &format!("--replay-window {WINDOW}"));
        chain.launch();
        chain.folder.write("rent.csv", format!("{},{AMOUNT}\n", account_key(101).address()));
        Self { api: format!("127.0.0.1:{}", chain.port(0)), chain }
    }

    fn command(journal: &str, api: &str) -> String {
        format!("pay rent.csv --key shop.key --timeout 600 --journal {journal} --api {api}")
    }

    /// Runs it to its end, for a user with a home.
    #[track_caller]
    fn pay(&self, journal: &str, status: i32, words: &str) {
        let ended = spawn_at_home(&self.chain.folder, &Self::command(journal, &self.api)).0.wait().unwrap();
        let log = self.chain.folder.read("log");
        assert!(ended.code() == Some(status) && log.contains(words), "{ended}, paid {}: {log}", self.paid());
    }

    /// Kills a run under the journal `j` once it has sent a transfer, and gives that transfer, which no node has seen.
    fn sign(&self) -> String {
        let proxy = Withholder::before(&self.api);
        let _run = spawn_at_home(&self.chain.folder, &Self::command("j", &proxy.address));
        proxy.next()
    }

    /// Gives the node a transfer, and waits for its outcome.
    fn deliver(&self, transfer: &str) {
        let (mut node, length) = (TcpStream::connect(&self.api).unwrap(), transfer.len());
        let head = "POST /v1/transfers/stream HTTP/1.0\r\ncontent-type: application/x-ndjson";
        write!(node, "{head}\r\ncontent-length: {length}\r\n\r\n{transfer}").unwrap();
        let answer = io::read_to_string(node).unwrap();
        assert!(answer.contains("final") || answer.contains("expired"), "{answer}");
    }

    fn shell(&self, line: &str) {
        self.chain.each(0..1, line);
    }

    fn height(&self) -> u64 {
        self.chain.height(0).unwrap()
    }

    /// Waits until no transfer that has been signed can take effect.
    fn outlast_transfers(&self) {
        let last = self.height() + WINDOW;
        eventually("a replay window passes", || self.height() > last);
    }

    /// How often the line is paid.
    fn paid(&self) -> u64 {
        balance(&self.chain.folder, account_key(101).address(), &self.api) / AMOUNT
    }
}

#[test]
fn a_restored_journal_pays_once_with_a_line_that_is_still_on_its_way() {
    let rent = Rent::new();
    let lost = rent.sign();
    rent.shell("rm j/000001.step");
    // A run that signed by the chain's height would now make another transfer.
    let later = rent.height() + 4;
    eventually("blocks are made", || rent.height() > later);
    let again = rent.sign();
    rent.deliver(&lost);
    rent.deliver(&again);
    rent.pay("j", 0, "");
    assert_eq!(rent.paid(), 1);
}

#[test]
fn a_restored_journal_pays_once_after_a_run_with_another_home() {
    let rent = Rent::new();
    let first = rent.sign();
    rent.shell("cp -a j backup");
    let proxy = Withholder::before(&rent.api);
    let homeless = rent.chain.folder.spawn(&Rent::command("j", &proxy.address), "log");
    let lost = std::iter::repeat_with(|| proxy.next()).find(|it| *it != first).unwrap();
    drop(homeless);
    rent.shell("rm -r j && mv backup j");
    rent.pay("j", 0, "");
    rent.deliver(&lost);
    assert_eq!(rent.paid(), 1);
}

#[test]
fn a_paused_run_does_not_pay_what_a_copy_of_its_journal_has_paid_meanwhile() {
    let rent = Rent::new();
    let (folder, proxy) = (&rent.chain.folder, Withholder::before(&rent.api));
    let mut paused = folder.spawn(&Rent::command("j", &proxy.address), "paused.log");
    proxy.next();
    signal(paused.0.id().into(), Signal::STOP);
    rent.shell("cp -a j copy");
    rent.outlast_transfers();
    rent.pay("copy", 0, "");
    rent.outlast_transfers();
    signal(paused.0.id().into(), Signal::CONT);
    eventually("the paused run ends", || {
        proxy.held.try_iter().for_each(|transfer| rent.deliver(&transfer));
        paused.0.try_wait().unwrap().is_some()
    });
    assert_eq!(rent.paid(), 1);
    assert_eq!(paused.0.wait().unwrap().code(), Some(3));
    assert!(folder.read("paused.log").contains("no record of it"), "{}", folder.read("paused.log"));
}

#[test]
fn a_restored_journal_calls_no_line_unpaid_that_may_still_be_paid() {
    let rent = Rent::new();
    let (folder, api) = (&rent.chain.folder, &rent.api);
    let lost: Transfer = serde_json::from_str(&rent.sign()).unwrap();
    rent.shell("rm j/000001.step");
    let other = account_key(102).address();
    folder.ok(&format!("transfer --key shop.key --to {other} --amount 500000 --api {api}"));
    rent.pay("j", 3, "0 undecided and 1 unpaid");
    assert!(rent.height() >= lost.payment.expires);
}

#[test]
fn a_journal_that_was_lost_before_it_signed_pays_nothing_after_its_successor_under_any_name() {
    let rent = Rent::new();
    rent.sign();
    // As a kill just after step 0 leaves them.
    rent.shell("rm -r j/000001.step home && mv j old");
    rent.pay("j", 0, "");
    rent.pay("old", 3, "another journal has begun");
    assert_eq!(rent.paid(), 1);
}

#[test]
fn a_journal_signs_nothing_while_an_old_copy_of_step_0_cannot_be_replaced() {
    if rustix::process::geteuid().is_root() {
        // The programs that this thread starts then heed permissions.
        remove_capability_from_bounding_set(CapabilitySet::DAC_OVERRIDE).unwrap();
    }
    let rent = Rent::new();
    rent.sign();
    rent.shell("rm -r j");
    let folder = &rent.chain.folder;
    let copies = fs::read_dir(folder.path("home/.local/state/tidewater/payouts")).unwrap();
    let copy = copies.last().unwrap().unwrap().path();
    let set_mode = |mode| fs::set_permissions(&copy, fs::Permissions::from_mode(mode)).unwrap();
    for mode in [0o555, 0] {
        set_mode(mode);
        rent.pay("j --restored no", 3, copy.to_str().unwrap());
        set_mode(0o755);
        assert!(!folder.path("j/000001.step").exists());
        assert_eq!(rent.paid(), 0);
    }
    rent.pay("j --restored no", 0, "");
    assert_eq!(rent.paid(), 1);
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

/// A limit: every file and every block is as it would be for a second payout that is meant, from a new machine.
#[test]
fn a_payout_is_paid_again_if_its_journal_and_the_home_folder_both_go_back() {
    let lost = LostJournal::new();
    lost.remove("home");
    assert_eq!(lost.pay("journal --restored yes"), (3, 2));
    assert_eq!(lost.pay("journal"), (0, 4));
}
