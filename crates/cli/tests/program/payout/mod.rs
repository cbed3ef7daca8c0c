//! `tidewater pay` pays each line once, whatever happens to it.

mod by_hand;
mod changed_rules;
mod checks;
mod files;
mod freshness;
mod identity;
mod known_issues;
mod mishaps;
mod progress;
mod stale_nodes;
mod without_id;

use std::cell::OnceCell;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};
use tidewater_chain::Transfer;
use tidewater_chain::testing::account_key;

use crate::chain::Chain;
use crate::common::{Folder, Process, eventually, free_ports, signal};

/// More than one batch.
const LINES: u64 = 4_500;
const AMOUNT: u64 = 1_000;

pub(crate) fn balance(folder: &Folder, address: impl std::fmt::Display, api: &str) -> u64 {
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
    assert!(!folder.path("journal").exists());
    let (unnamed, pay) = (&pay, folder.with_id(&pay));
    fs::create_dir(folder.path("journal")).unwrap();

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
    folder.unfinished(unnamed, &["other lines"]);
    folder.write("lines.csv", &lines);
    fs::create_dir(folder.path("emptied")).unwrap();
    folder.write("emptied/results.csv", results);
    folder.unfinished(&pay.replace("--journal journal", "--journal emptied"), &["without its steps"]);
    folder.ok(&pay.replace("--journal journal", "--journal rebuilt"));
    assert_eq!(balance(&folder, shop, &api), (LINES - 1) * AMOUNT);
    assert_eq!(balance(&folder, &alice, &api), before - LINES * AMOUNT);

    // A second copy is kept out while the first waits for a node that says nothing of its transfers.
    let silent = proxy(&api, |request| {
        if request.starts_with("POST") || request.contains("transfers=true") || request.contains("/excerpts")
        {
            thread::sleep(Duration::from_secs(600));
        }
        None
    });
    let waiting = pay.replace("--journal journal", "--journal second").replace(&api, &silent);
    let _first = folder.spawn(&waiting, "log");
    eventually("the first has begun", || folder.path("second/000000.step").exists());
    folder.unfinished(&waiting, &["another `tidewater pay`"]);
}

#[test]
fn a_journal_that_is_restored_from_a_backup_pays_no_line_again() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let _devnet = folder.devnet(1, port);
    let (api, shop) = (format!("127.0.0.1:{port}"), account_key(101).address());
    let unnamed = |file, journal| format!("pay {file} --key alice.key --journal {journal} --api {api}");
    folder.write("rent.csv", format!("address,amount,reference\n{shop},{AMOUNT},0042\n{shop},{AMOUNT},\n"));
    // The same payment, made just before, is not this payout's.
    folder.ok(&folder.with_id(&unnamed("rent.csv", "earlier")));
    let id = folder.new_id(&unnamed("rent.csv", "journal"));
    let pay = |file, journal| format!("{} --id {id}", unnamed(file, journal));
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
    let counts = folder.json(&format!("{again} --dry-run"));
    assert_eq!([&counts["paid"], &counts["would_pay"]], [2, 0]);
    assert_eq!(fs::read_dir(folder.path("restored")).unwrap().count(), 1);
    folder.ok(&again);
    assert_eq!(transfers(&folder.read("restored/results.csv")), transfers(&results));

    // A file that was sorted and saved in place does not strand its journal.
    folder.write("rent.csv", format!("{shop},{AMOUNT},\n{shop},{AMOUNT},0042\n"));
    folder.unfinished(&pay("rent.csv", "journal"), &["journal/begun-with.csv"]);
    assert_eq!(folder.json(&pay("journal/begun-with.csv", "journal"))["paid_before"], 2);
    folder.fails(&unnamed("journal/results.csv", "new"), &["nothing was sent", "its outcome is `paid`"]);
    assert_eq!(balance(&folder, shop, &api), 4 * AMOUNT);

    folder.ok(&folder.with_id(&unnamed("journal/begun-with.csv", "meant-twice")));
    assert_eq!(balance(&folder, shop, &api), 6 * AMOUNT);
}

/// A status and a body.
type Answer = (u16, String);

pub(crate) fn problem(status: u16, code: &str) -> Option<Answer> {
    Some((status, format!(r#"{{"type":"","title":"","status":{status},"detail":"","code":"{code}"}}"#)))
}

/// Starts a proxy that passes on each request for which `answer` has none, and gives its address.
pub(crate) fn proxy(api: &str, answer: impl Fn(&str) -> Option<Answer> + Send + Sync + 'static) -> String {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let (address, api) = (listener.local_addr().unwrap().to_string(), api.to_owned());
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (node, answer) = (TcpStream::connect(&api).unwrap(), answer.clone());
            thread::spawn(move || relay(client, node, &*answer));
        }
    });
    address
}

fn relay(
    mut client: TcpStream,
    mut node: TcpStream,
    answer: impl Fn(&str) -> Option<Answer>,
) -> io::Result<()> {
    let (mut answers, mut back) = (node.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut answers, &mut back).and_then(|_| back.shutdown(Shutdown::Both)));
    let (mut bytes, mut request) = ([0; 4096], Vec::new());
    while let count @ 1.. = client.read(&mut bytes)? {
        request.extend_from_slice(&bytes[..count]);
        let text = String::from_utf8_lossy(&request);
        // A batch may be binary, so only its length tells where it ends.
        let is_whole = |(head, body): (&str, &str)| match head
            .lines()
            .find_map(|it| it.strip_prefix("content-length: ")?.parse::<usize>().ok())
        {
            Some(length) => request.len() >= head.len() + 4 + length,
            None => head.starts_with("GET") || body.ends_with('\n'),
        };
        if text.split_once("\r\n\r\n").is_some_and(is_whole) {
            match answer(&text) {
                None => node.write_all(&request)?,
                Some((status, body)) => {
                    let head = format!("HTTP/1.1 {status} Mock\r\ncontent-type: application/problem+json");
                    write!(client, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len())?;
                }
            }
            request.clear();
        }
    }
    Ok(())
}

fn body_of(message: &str) -> String {
    message.split_once("\r\n\r\n").unwrap().1.to_owned()
}

pub(crate) fn get(api: &str, path: &str) -> String {
    let mut node = TcpStream::connect(api).unwrap();
    node.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    body_of(&io::read_to_string(node).unwrap())
}

fn status(api: &str) -> String {
    get(api, "/v1/status")
}

fn height_at(api: &str) -> u64 {
    serde_json::from_str::<tidewater_api::Status>(&status(api)).unwrap().height
}

/// A proxy that passes on no transfer, and calls each expired.
struct Withholder {
    address: String,
    /// The body of each request that it has held back.
    held: mpsc::Receiver<String>,
}

impl Withholder {
    fn before(api: &str) -> Self {
        let (hold, held) = mpsc::channel();
        let address = proxy(api, move |request| {
            let _ = hold.send(body_of(request.strip_prefix("POST")?));
            problem(422, "expired")
        });
        Self { address, held }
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
    window: u64,
    /// It is made for the first run.
    id: OnceCell<String>,
}

impl Rent {
    fn new() -> Self {
        Self::with(WINDOW, "")
    }

    fn with(window: u64, options: &str) -> Self {
        let mut chain = Chain::prepare_with(&[1], 0, &format!("--replay-window {window} {options}"));
        chain.launch();
        chain.folder.write("rent.csv", format!("{},{AMOUNT}\n", account_key(101).address()));
        Self { api: format!("127.0.0.1:{}", chain.port(0)), chain, window, id: OnceCell::new() }
    }

    /// The chain takes two such lines with one last height for one transfer.
    fn with_reference() -> Self {
        let rent = Self::new();
        rent.chain.folder.write("rent.csv", format!("{},{AMOUNT},rent\n", account_key(101).address()));
        rent
    }

    fn unnamed(journal: &str, api: &str) -> String {
        format!("pay rent.csv --key shop.key --timeout 600 --journal {journal} --api {api}")
    }

    fn new_id(&self, api: &str) -> String {
        self.chain.folder.new_id(&Self::unnamed("new", api))
    }

    fn command(&self, journal: &str, api: &str) -> String {
        format!("{} --id {}", Self::unnamed(journal, api), self.id.get_or_init(|| self.new_id(api)))
    }

    /// Runs it to its end, for a user with a home.
    #[track_caller]
    fn pay(&self, journal: &str, status: i32, words: &str) {
        self.pay_at(&self.api, journal, status, words);
    }

    #[track_caller]
    fn pay_at(&self, api: &str, journal: &str, status: i32, words: &str) {
        let ended = spawn_at_home(&self.chain.folder, &self.command(journal, api)).0.wait().unwrap();
        let log = self.chain.folder.read("log");
        assert!(ended.code() == Some(status) && log.contains(words), "{ended}, paid {}: {log}", self.paid());
    }

    /// Kills a run under the journal `j` once it has sent a transfer, and gives that transfer, which no node has seen.
    fn sign(&self) -> String {
        let proxy = Withholder::before(&self.api);
        let _run = spawn_at_home(&self.chain.folder, &self.command("j", &proxy.address));
        proxy.next()
    }

    /// Gives the node a transfer, and says whether it has taken effect.
    fn deliver(&self, transfer: &str) -> bool {
        let (mut node, length) = (TcpStream::connect(&self.api).unwrap(), transfer.len());
        let head = "POST /v1/transfers/stream HTTP/1.0\r\ncontent-type: application/x-ndjson";
        write!(node, "{head}\r\ncontent-length: {length}\r\n\r\n{transfer}").unwrap();
        let answer = io::read_to_string(node).unwrap();
        assert!(answer.contains("final") || answer.contains("expired"), "{answer}");
        answer.contains("final")
    }

    /// Spends all but so much of the sender's balance.
    fn leave(&self, left: u64) {
        let (folder, api, other) = (&self.chain.folder, &self.api, account_key(102).address());
        let amount = balance(folder, folder.ok("address shop.key"), api) - left;
        folder.ok(&format!("transfer --key shop.key --to {other} --amount {amount} --api {api}"));
    }

    /// That of the line, in the results of the journal `j`.
    fn outcome(&self) -> String {
        self.chain.folder.read("j/results.csv").lines().nth(1).unwrap().split(',').nth(4).unwrap().to_owned()
    }

    /// A proxy that gives current balances, but shows the height of this moment for ever, and no barrier beside that. So does a
    /// node that is cut off, beside one that falls silent after each balance.
    fn stale_proxy(&self) -> String {
        let (old, follows_status) = (status(&self.api), Mutex::new(false));
        let follows_barrier = AtomicBool::new(false);
        // Once that block is old, its proof stays the same.
        let later = self.height() + 4;
        eventually("blocks are made", || self.height() > later);
        proxy(&self.api, move |request| {
            let mut follows_status = follows_status.lock().unwrap();
            // A slow request for a barrier is repeated, and must fare as the first did.
            if request.contains("/v1/barrier") {
                follows_barrier.store(*follows_status, Ordering::SeqCst);
                return problem(404, "not_found").filter(|_| !*follows_status);
            }
            *follows_status = request.contains("/v1/status");
            // Between its barrier and a balance, the client asks for pending changes.
            let is_for_balance = follows_barrier.fetch_and(*follows_status, Ordering::SeqCst);
            (*follows_status && !is_for_balance).then(|| (200, old.clone()))
        })
    }

    /// A proxy that gives no proof of an expiry, so that a payout must search whole blocks.
    fn without_excerpts(&self) -> String {
        proxy(&self.api, |request| problem(404, "not_found").filter(|_| request.contains("/excerpts")))
    }

    /// A proxy that takes over a period to open each stream of whole blocks.
    fn slow_proxy(&self, before: &str) -> String {
        let (api, delay) = (self.api.clone(), self.window * 3 / 2);
        proxy(before, move |request| {
            if request.contains("transfers=true") {
                let due = height_at(&api) + delay;
                eventually("a period passes", || height_at(&api) > due);
            }
            None
        })
    }

    /// A proxy that changes the height in each status and barrier.
    fn false_height_proxy(&self, lie: impl Fn(u64) -> u64 + Send + Sync + 'static) -> String {
        let api = self.api.clone();
        proxy(&self.api, move |request| {
            let path = request
                .split(' ')
                .nth(1)
                .filter(|it| it.starts_with("/v1/status") || it.starts_with("/v1/barrier"))?;
            let mut answer: serde_json::Value = serde_json::from_str(&get(&api, path)).unwrap();
            answer["height"] = lie(answer["height"].as_u64()?).into();
            Some((200, answer.to_string()))
        })
    }

    fn write_lines(&self, count: usize) {
        self.chain
            .folder
            .write("rent.csv", format!("{},{AMOUNT}\n", account_key(101).address()).repeat(count));
    }

    fn shell(&self, line: &str) {
        self.chain.each(0..1, line);
    }

    /// A run that was killed late has written more than one other.
    fn keep_only_step_0(&self) {
        self.shell("find j -name '*.step' ! -name 000000.step -delete");
    }

    fn height(&self) -> u64 {
        self.chain.height(0).unwrap()
    }

    /// Waits until no transfer that has been signed can take effect.
    fn outlast_transfers(&self) {
        let last = self.height() + self.window;
        eventually("a replay window passes", || self.height() > last);
    }

    /// How often the line is paid.
    fn paid(&self) -> u64 {
        balance(&self.chain.folder, account_key(101).address(), &self.api) / AMOUNT
    }
}

#[test]
fn a_restored_journal_pays_once_with_a_line_that_is_still_on_its_way() {
    eventually("the lost transfer arrives before it expires", || {
        let rent = Rent::new();
        let lost = rent.sign();
        rent.keep_only_step_0();
        // A run that signed by the chain's height would now make another transfer.
        let later = rent.height() + 4;
        eventually("blocks are made", || rent.height() > later);
        let again = rent.sign();
        let was_in_time = rent.deliver(&lost);
        rent.deliver(&again);
        rent.pay("j", 0, "");
        assert_eq!(rent.paid(), 1);
        was_in_time
    });
}

#[test]
fn a_restored_journal_pays_once_after_a_run_with_another_home() {
    let rent = Rent::new();
    let first = rent.sign();
    rent.shell("cp -a j backup");
    let proxy = Withholder::before(&rent.api);
    let homeless = rent.chain.folder.spawn(&rent.command("j", &proxy.address), "log");
    let lost = std::iter::repeat_with(|| proxy.next()).find(|it| *it != first).unwrap();
    drop(homeless);
    rent.shell("rm -r j && mv backup j");
    rent.pay("j", 0, "");
    rent.deliver(&lost);
    assert_eq!(rent.paid(), 1);
}

/// A first run is paused while a copy of its journal pays, in a later period, and leaves so much.
fn pause_beside_a_copy(left: u64) {
    let rent = Rent::new();
    rent.leave(AMOUNT + left);
    let (folder, proxy) = (&rent.chain.folder, Withholder::before(&rent.api));
    let (mut command, log) = (folder.command(&rent.command("j", &proxy.address)), folder.path("paused.log"));
    // If the tests' own group is orphaned, as when their shell ends, a stopped process in it gets SIGHUP.
    command.process_group(0).stdout(Stdio::null()).stderr(fs::File::create(log).unwrap());
    let mut paused = Process(command.spawn().unwrap());
    proxy.next();
    signal(paused.0.id().into(), Signal::STOP);
    waitid(WaitId::Pid(Pid::from_child(&paused.0)), WaitIdOptions::STOPPED).unwrap();
    rent.shell("cp -a j copy");
    rent.outlast_transfers();
    rent.pay("copy", 0, "");
    rent.outlast_transfers();
    signal(paused.0.id().into(), Signal::CONT);
    eventually("the paused run ends", || {
        for transfer in proxy.held.try_iter() {
            rent.deliver(&transfer);
        }
        paused.0.try_wait().unwrap().is_some()
    });
    assert_eq!(rent.paid(), 1);
    let (ended, log) = (paused.0.wait().unwrap(), folder.read("paused.log"));
    assert!(ended.success(), "{ended}: {log}");
    assert_eq!(rent.outcome(), "paid");
}

#[test]
fn a_paused_run_does_not_pay_what_a_copy_of_its_journal_has_paid_meanwhile() {
    pause_beside_a_copy(100 * AMOUNT);
}

#[test]
fn a_paused_run_calls_no_line_unpaid_on_which_a_copy_has_spent_the_funds() {
    pause_beside_a_copy(0);
}

#[test]
fn a_restored_journal_calls_no_line_unpaid_that_may_still_be_paid() {
    eventually("a run lacks funds while the lost transfer lives", || {
        let rent = Rent::new();
        let (folder, command) = (&rent.chain.folder, rent.command("j", &rent.api));
        let lost: Transfer = serde_json::from_str(&rent.sign()).unwrap();
        rent.keep_only_step_0();
        let counts = folder.json(&format!("{command} --dry-run"));
        assert_eq!([&counts["undecided"], &counts["unpaid"], &counts["would_pay"]], [1, 0, 1]);
        rent.leave(0);
        let mut run = spawn_at_home(folder, &command);
        eventually("the run finds no funds", || folder.read("log").contains("holds 0"));
        let was_alive = rent.height() < lost.payment.expires;
        assert_eq!(run.0.wait().unwrap().code(), Some(3), "{}", folder.read("log"));
        assert!(rent.height() >= lost.payment.expires);
        assert!(folder.read("log").contains("0 undecided and 1 unpaid"), "{}", folder.read("log"));
        was_alive
    });
}

#[test]
fn a_line_that_validators_always_decline_ends_unpaid() {
    let rent = Rent::with(2 * WINDOW, "--max-accounts 2 --least-balance 100");
    rent.sign();
    // This takes the last account, after the payout's checks.
    rent.leave(10 * AMOUNT);
    rent.pay("j", 3, "too_many_accounts");
    assert!(rent.chain.folder.read("j/results.csv").contains(",unpaid,too_many_accounts,"));
    assert_eq!(rent.paid(), 0);
}

#[test]
fn a_line_whose_decline_passes_is_paid_by_the_same_run() {
    let rent = Rent::new();
    let posts = std::sync::atomic::AtomicUsize::new(0);
    // The client itself tries twice.
    let declining = proxy(&rent.api, move |request| {
        let declines = request.starts_with("POST") && posts.fetch_add(1, Ordering::Relaxed) < 2;
        let line = r#"{"type":"rejected","line":1,"code":"insufficient_funds"}"#;
        declines.then(|| (200, format!("{line}\n")))
    });
    rent.pay_at(&declining, "j", 0, "Sending it again");
    assert!(rent.chain.folder.read("j/results.csv").contains(",paid,,"));
    assert_eq!(rent.paid(), 1);
}

#[test]
fn a_dry_run_counts_the_lines_that_are_signed() {
    let rent = Rent::new();
    rent.sign();
    let counts = rent.chain.folder.json(&format!("{} --dry-run", rent.command("j", &rent.api)));
    assert_eq!([&counts["signed"], &counts["would_pay"]], [1, 0]);
    assert_eq!(counts["signed_total"], AMOUNT.to_string());
}

#[test]
fn an_old_height_does_not_end_a_search_early() {
    let rent = Rent::new();
    rent.leave(AMOUNT);
    let stale = rent.stale_proxy();
    rent.sign();
    rent.shell("mkdir backup && cp j/000000.step backup");
    rent.outlast_transfers();
    rent.pay("j", 0, "");
    rent.shell("rm -r j && mv backup j");
    rent.pay_at(&stale, "j", 0, "");
    assert_eq!((&*rent.outcome(), rent.paid()), ("paid", 1));
}

#[test]
fn an_old_height_does_not_give_a_payout_the_receipt_of_an_earlier_one() {
    let mut rent = Rent::with_reference();
    let stale = rent.stale_proxy();
    // A node is asked for a barrier only beside a block of over two seconds.
    let later = rent.height() + 30;
    eventually("blocks are made", || rent.height() > later);
    rent.pay_at(&stale, "january", 0, "");
    rent.id.take();
    rent.pay_at(&stale, "february", 0, "");
    assert_eq!(rent.paid(), 2);
}

#[test]
fn a_node_that_plays_an_old_period_again_has_no_paid_line_called_unpaid() {
    let rent = Rent::with(32, "");
    rent.leave(AMOUNT);
    let end = serde_json::from_str::<Transfer>(&rent.sign()).unwrap().payment.expires;
    rent.outlast_transfers();
    rent.pay("j", 0, "");
    rent.shell("rm -r j/receipts");
    rent.keep_only_step_0();
    // It has a true proof of everything that it says, but for the barrier, which it can sign. So only the date gives it away.
    let liar = rent.signing(&rent.false_height_proxy(move |_| end), move |_| end);
    let mut run = spawn_at_home(&rent.chain.folder, &rent.command("j", &liar));
    let ended = (run.0.wait().unwrap().code(), rent.outcome());
    assert!(matches!((ended.0, &*ended.1), (Some(0), "paid") | (Some(3), "undecided")), "{ended:?}");
    assert!(rent.chain.folder.read("log").contains("holds 0"), "the run should have believed the old height");
    assert_eq!(rent.paid(), 1);
}

#[test]
fn a_node_that_lags_by_just_over_the_margin_has_no_line_called_unpaid() {
    let rent = Rent::new();
    let end = serde_json::from_str::<Transfer>(&rent.sign()).unwrap().payment.expires;
    rent.keep_only_step_0();
    rent.leave(0);
    // It shows the period's end only once a copy could have signed for the next, and shows no later height.
    let api = rent.api.clone();
    let liar = rent.false_height_proxy(move |height| {
        eventually("the margin passes", || height < end || height_at(&api) > end + 9);
        height.min(end)
    });
    // It can sign the barrier, so only the date gives it away. The run's first challenge comes just before its wait for that block.
    let (api, is_waiting) = (rent.api.clone(), AtomicBool::new(false));
    let liar = proxy(&rent.signing(&liar, move |height| height.min(end)), move |request| {
        if is_waiting.fetch_or(request.contains("/v1/barrier/"), Ordering::SeqCst)
            && request.contains("transfers=true")
        {
            eventually("the margin passes", || height_at(&api) > end + 9);
        }
        None
    });
    rent.pay_at(&liar, "j", 3, "holds 0");
    assert!(rent.outcome() != "unpaid" || rent.height() >= end + rent.window);
}

#[test]
fn a_search_goes_on_from_where_a_killed_run_has_come() {
    let rent = Rent::new();
    rent.sign();
    rent.keep_only_step_0();
    rent.leave(0);
    // For lack of funds it searches each block of the period, as it comes.
    let (folder, start) = (&rent.chain.folder, rent.height());
    let run = spawn_at_home(folder, &rent.command("j", &rent.api));
    eventually("the search is saved", || folder.path("j/000001.step").exists());
    drop(run);
    let (tell, asked) = mpsc::channel();
    let watched = proxy(&rent.api, move |request| {
        let from = request.split_once("from=").filter(|_| request.contains("transfers=true"))?.1;
        let _ = tell.send(from.split(['&', ' ']).next()?.parse::<u64>().unwrap());
        None
    });
    let _run = spawn_at_home(folder, &rent.command("j", &watched));
    let begun: u64 = rent.id.get().unwrap().split('-').next().unwrap().parse().unwrap();
    let from = asked.recv_timeout(Duration::from_secs(120)).unwrap();
    assert!(from > begun + 1, "it reads from {from} again, and the first run began at {start}");
}

#[test]
fn a_search_waits_out_a_stall_but_not_a_block_that_is_gone() {
    let rent = Rent::new();
    rent.sign();
    rent.keep_only_step_0();
    rent.outlast_transfers();
    let pruned = proxy(&rent.without_excerpts(), |it| {
        problem(404, "not_found").filter(|_| it.contains("transfers=true"))
    });
    rent.pay_at(&pruned, "j", 3, "Name a follower");
    let searches = Mutex::new(0);
    let stalled = proxy(&rent.without_excerpts(), move |request| {
        let mut searches = searches.lock().unwrap();
        *searches += usize::from(request.contains("transfers=true"));
        problem(404, "not_found").filter(|_| (1..20).contains(&*searches))
    });
    rent.pay_at(&stalled, "j", 0, "");
    assert_eq!(rent.paid(), 1);
}

#[test]
fn a_search_that_the_chain_outruns_stops_and_says_so() {
    let rent = Rent::with(8, "");
    rent.sign();
    rent.keep_only_step_0();
    rent.outlast_transfers();
    let slow = rent.slow_proxy(&rent.without_excerpts());
    rent.pay_at(&slow, "j", 3, "more slowly than the chain");
    assert_eq!(rent.outcome(), "undecided");
}
