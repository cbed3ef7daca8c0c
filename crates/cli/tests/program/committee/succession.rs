//! A chain that loses over 40% of its stake for good.

use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use tidewater_chain::{AccountKey, Address, Payment, Reference};

use crate::chain::Chain;
use crate::common::eventually;

/// The last two are to be lost.
pub(super) const STAKES: [u64; 4] = [30, 25, 25, 20];
const BOTH: &str = "succeed 0.testament 1.testament";

impl Chain {
    pub(super) fn give_testaments(&mut self) {
        self.kill(2..4);
        self.kill(0..2);
        (0..2).for_each(|id| drop(self.folder.ok(&Self::on(id, &format!("testament {id}.testament")))));
    }

    /// Gives the succession's hash, once the survivors vote in its epoch.
    pub(super) fn succeed(&mut self) -> String {
        let hash = self.take_succession();
        self.start(0..2);
        self.votes_in(1, 0..2);
        hash
    }

    pub(super) fn take_succession(&self) -> String {
        let plans = [0, 1].map(|id| self.folder.json(&Self::on(id, BOTH)));
        assert_eq!((&plans[0], &plans[0]["removed"]), (&plans[1], &serde_json::json!(["v2", "v3"])));
        let hash = plans[0]["hash"].as_str().unwrap().to_owned();
        for id in [0, 1, 1] {
            assert_eq!(self.folder.json(&Self::on(id, &format!("{BOTH} --hash {hash}")))["taken"], true);
        }
        (0..2).for_each(|id| self.set(id, &format!("trusted_hash = '{hash}'")));
        hash
    }
}

#[test]
fn survivors_go_on_under_a_trusted_hash_with_the_old_blocks_and_receipts() {
    let mut chain = Chain::founded_forgetful(&STAKES, 1);
    let receipt = chain.pay_and_forget("old.json");
    let noted = chain.note();
    chain.give_testaments();
    chain.folder.fails(&Chain::on(0, "run"), &["has closed its epoch", "tidewater succeed"]);
    chain.folder.fails(&Chain::on(0, "succeed 0.testament"), &["30% of the stake", "over 40%"]);
    let other = chain.folder.chain_id();
    chain.folder.fails(&Chain::on(0, &format!("{BOTH} --hash {other}")), &["lead to the hash"]);
    assert!(chain.folder.ok(&Chain::on(0, BOTH)).contains("No succession can be safe"));
    let hash = chain.succeed();

    chain.folder.fails(&format!("epochs {}", chain.api()), &["succession", "trusted hash"]);
    chain.folder.trust(&hash);
    chain.pay(1, "new.json");
    chain.verifies(&["new.json"]);
    chain.renews("old.json");
    (0..2).for_each(|id| chain.keeps(id, &noted));

    let boundary = chain.status(0)["height"].as_f64().unwrap();
    eventually("both drop later blocks", || {
        (0..2).all(|id| chain.metric(id, "first_whole_height") > boundary)
    });
    (0..2).for_each(|id| chain.gives_back(id, &receipt));
    (boundary as u64 - 40..=boundary as u64)
        .for_each(|it| assert_eq!(chain.header(0, it), chain.header(1, it)));

    chain.kill(0..2);
    chain.start(0..2);
    chain.enroll(4, "v4");
    chain.set(4, &format!("trusted_hash = '{hash}'"));
    chain.votes_in(1, 0..2);
    chain.propose("--admit 4.json=20", [0, 1, 4]);
    chain.enact();
    chain.init(4..5);
    chain.start(4..5);
    chain.votes_in(2, [0, 1, 4]);
    chain.convicts_nobody([0, 1, 4]);
}

#[test]
fn a_survivor_that_was_behind_fetches_the_blocks_up_to_the_succession() {
    let mut chain = Chain::prepare_with(&STAKES, 0, "");
    chain.launch();
    chain.kill(1..2);
    chain.pay(0, "last.json");
    let noted = chain.note();
    chain.kill(2..4);
    chain.kill(0..1);
    (0..2).for_each(|id| drop(chain.folder.ok(&Chain::on(id, &format!("testament {id}.testament")))));
    let hash = chain.succeed();
    chain.keeps(1, &noted);
    chain.folder.trust(&hash);
    chain.renews("last.json");
}

#[test]
fn a_survivor_restores_blocks_of_both_epochs_from_a_node_and_from_cold_storage() {
    let mut chain = Chain::prepare_with(&STAKES, 0, "");
    chain.launch();
    chain.pay(0, "old.json");
    chain.give_testaments();
    let hash = chain.succeed();
    chain.folder.trust(&hash);
    let end = (chain.status(0)["height"].as_u64().unwrap() + 1).next_multiple_of(64);
    eventually("a file is full", || (0..2).all(|id| chain.status(id)["height"].as_u64() > Some(end)));
    chain.folder.ok(&format!("export-blocks cold --heights 1-{end} {}", chain.api()));
    chain.folder.ok("check-blocks cold");
    for source in [format!("--from 127.0.0.1:{}", chain.port(0)), "--from-folder cold".into()] {
        let said = chain.folder.json(&Chain::on(1, &format!("restore {source} --heights 1-{end}")));
        assert_eq!(said["restored_blocks"], end);
    }
}

#[test]
fn a_follower_asks_for_the_hash_and_goes_on_with_it() {
    let mut chain = Chain::prepare_with(&STAKES, 1, "");
    chain.launch();
    let follower = chain.follow(4, "");
    chain.pay(0, "old.json");
    chain.give_testaments();
    let hash = chain.succeed();
    drop(follower);
    let sources = format!("--sources 127.0.0.1:{},127.0.0.1:{}", chain.port(0), chain.port(1));
    let api = format!("--api 127.0.0.1:{}", chain.port(4));
    let follow = format!("follow {sources} --data-dir f4 {api}");
    let follower = chain.folder.spawn(&follow, "f4.log");
    eventually("its status names the cause", || {
        String::from_utf8_lossy(&chain.folder.run(&format!("status {api}")).stdout).contains("succession")
    });
    assert_eq!(chain.status(4)["healthy"], false);
    drop(follower);

    let height = chain.height(0);
    let _follower = chain.folder.spawn(&format!("{follow} --trusted-hash {hash}"), "f4.log");
    eventually("it follows", || chain.status(4)["healthy"] == true && chain.height(4) > height);
}

#[test]
fn balances_are_exported_from_a_stopped_folder_and_can_open_another_chain() {
    let mut chain = Chain::launched(1);
    let payee = chain.folder.account("payee.key");
    chain.folder.ok(&format!("transfer --key shop.key --to {payee} --amount 7 {}", chain.api()));
    chain.goes_on();
    chain.folder.fails(&Chain::on(0, "export early.csv"), &["in use"]);
    chain.kill(0..1);
    let said = chain.folder.json(&Chain::on(0, "export out.csv --proof proof.json"));
    assert_eq!((&said["accounts"], &said["supply"]), (&2.into(), &"500000".into()));
    let block: Value = serde_json::from_str(&chain.folder.read("proof.json")).unwrap();
    assert_eq!(block["proof"]["header"]["height"], said["height"]);
    assert!(chain.folder.ok("verify proof.json --kind block").contains(said["block"].as_str().unwrap()));
    let shop = chain.folder.ok("address shop.key");
    assert_eq!(chain.folder.read("out.csv"), format!("{},499993\n{},7\n", shop.trim(), payee.trim()));
    chain.folder.fails(&Chain::on(0, "export out.csv"), &["exists already"]);
    chain.folder.fails("export other.csv --data-dir nowhere", &["is no data folder"]);

    chain.each(0..1, "cp -a v0/data copy && mkdir heir");
    chain.folder.ok("export again.csv --data-dir copy");
    assert_eq!(chain.folder.read("again.csv"), chain.folder.read("out.csv"));
    chain.folder.ok("genesis --name heir --balances out.csv --out heir 0.json=1");
    chain.start(0..1);
    chain.needs_no_operator(0);
}

#[test]
fn a_validator_without_the_hash_says_that_it_waits_for_that() {
    let mut chain = Chain::prepare_with(&STAKES, 0, "");
    chain.launch();
    chain.give_testaments();
    let hash = chain.succeed();
    let asks = |chain: &Chain, id| {
        let said = chain.folder.run(&format!("status --api 127.0.0.1:{}", chain.port(id))).stdout;
        String::from_utf8_lossy(&said).contains("A peer tells of a succession")
    };
    // One of the lost comes back with its disk, and another without.
    chain.replace_machine(3);
    chain.start(2..4);
    eventually("both name the cause", || asks(&chain, 2) && asks(&chain, 3));
    assert!(!asks(&chain, 0));

    chain.kill(2..3);
    chain.set(2, &format!("trusted_hash = '{hash}'"));
    chain.start(2..3);
    eventually("it learns that it has left", || {
        matches!(chain.status(2)["membership"].as_str(), Some("leaving" | "retired" | "released"))
    });
    assert!(!asks(&chain, 2));
}

/// Moves each validator behind a relay at its address, which takes 90 ms. The survivors hear nothing while the flag is set.
fn put_far_apart(chain: &Chain) -> Arc<AtomicBool> {
    let (is_cut, behind) = (Arc::new(AtomicBool::new(false)), chain.port(4));
    let relays = Arc::new([0, 1, 2, 3].map(|id| UdpSocket::bind(("127.0.0.1", chain.port(id))).unwrap()));
    for id in chain.all() {
        chain.set(id, &format!("listen = '127.0.0.1:{}'", behind + id));
        let (sender, line) = mpsc::channel();
        let (relay, mut bytes) = (relays[usize::from(id)].try_clone().unwrap(), vec![0; 1 << 16]);
        thread::spawn(move || {
            while let Ok((length, from)) = relay.recv_from(&mut bytes) {
                let due = Instant::now() + Duration::from_millis(90);
                sender.send((due, from.port().wrapping_sub(behind), bytes[..length].to_vec())).unwrap();
            }
        });
        let (relays, is_cut) = (relays.clone(), is_cut.clone());
        thread::spawn(move || {
            for (due, from, bytes) in line {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                if let Some(relay) =
                    relays.get(usize::from(from)).filter(|_| id >= 2 || !is_cut.load(Relaxed))
                {
                    let _ = relay.send_to(&bytes, ("127.0.0.1", behind + id));
                }
            }
        });
    }
    is_cut
}

#[test]
fn a_block_that_only_the_lost_have_seen_to_be_final_outlasts_the_succession_and_two_more_kills() {
    let mut chain = Chain::prepare_with(&STAKES, 4, "--slot-ms 200");
    let is_cut = put_far_apart(&chain);
    chain.launch();
    eventually("a cut with the survivors' votes on their way", || {
        is_cut.store(false, Relaxed);
        chain.goes_on();
        thread::sleep(Duration::from_millis(rand::random_range(0..400)));
        is_cut.store(true, Relaxed);
        thread::sleep(Duration::from_secs(1));
        chain.height(0).zip(chain.height(1)).is_some_and(|(a, b)| chain.height(2) > Some(a.max(b)))
    });
    let height = chain.height(2).unwrap();
    let header = chain.header(2, height);
    chain.give_testaments();
    is_cut.store(false, Relaxed);
    let plan = chain.folder.json(&Chain::on(0, BOTH));
    assert!(plan["boundary_height"].as_u64() >= Some(height), "{plan} leaves out height {height}");

    chain.take_succession();
    for _ in 0..2 {
        chain.start(0..2);
        eventually("both are up", || (0..2).all(|id| chain.height(id).is_some()));
        chain.kill(0..2);
    }
    chain.start(0..2);
    chain.votes_in(1, 0..2);
    (0..2).for_each(|id| assert_eq!(chain.header(id, height), header));
}

#[test]
fn a_follower_asks_for_the_hash_though_one_of_its_sources_is_among_the_lost() {
    let mut chain = Chain::prepare_with(&STAKES, 1, "");
    chain.launch();
    chain.give_testaments();
    chain.succeed();
    let [survivor, lost, api] = [0, 2, 4].map(|id| format!("127.0.0.1:{}", chain.port(id)));
    let _follower = chain
        .folder
        .spawn(&format!("follow --sources {survivor},{lost} --data-dir f4 --api {api}"), "f4.log");
    eventually("it refuses the survivor", || chain.status(4)["sources"][0]["lies"].as_u64() > Some(0));
    chain.explains(4, &["succession", "--trusted-hash"]);
}

#[test]
fn an_export_that_fails_leaves_no_file_behind() {
    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    for (files, words) in
        [("no/out.csv --proof p.json", "cannot create"), ("p.json --proof p.json", "its own")]
    {
        chain.folder.fails(&Chain::on(0, &format!("export {files}")), &[words]);
        assert!(!chain.folder.path("p.json").exists());
    }
}

#[test]
fn a_huge_file_among_the_testaments_is_refused_unread() {
    let chain = Chain::prepare(1);
    std::fs::File::create(chain.folder.path("huge")).unwrap().set_len(65 << 20).unwrap();
    chain.folder.fails(&Chain::on(0, "succeed huge"), &["over 64 MB", "a testament"]);
}

#[test]
fn an_export_writes_nothing_to_its_folder_and_takes_a_damaged_one_only_when_told() {
    let mut chain = Chain::launched(1);
    chain.goes_on();
    chain.kill(0..1);
    chain.each(0..1, "truncate -s -2000 v#/data/log/*");
    chain.back_up(0..1);
    chain.folder.fails(&Chain::on(0, "export out.csv"), &["damaged", "--older-state"]);
    assert!(!chain.folder.path("out.csv").exists());
    assert!(chain.folder.json(&Chain::on(0, "export out.csv --older-state"))["damage"].is_string());
    chain.each(0..1, "diff -r v#/data copy#");
}

#[test]
fn an_export_lists_an_address_that_no_key_has_as_a_comment_which_genesis_passes_over() {
    let (mut chain, key) = (Chain::launched(1), AccountKey::from_seed(&[7; 32]));
    let (sender, receiver) = (key.address(), Address(std::array::from_fn(|it| if it == 0 { 2 } else { 0 })));
    chain.folder.ok(&format!("transfer --key shop.key --to {sender} --amount 7 {}", chain.api()));
    let expires = chain.height(0).unwrap() + 200;
    let payment = Payment { sender, receiver, amount: 7, reference: Reference([0; 16]), expires };
    // The program would refuse to send it.
    let body = serde_json::to_string(&key.sign(&chain.folder.chain_id(), payment)).unwrap();
    let head = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
    let mut stream = TcpStream::connect(("127.0.0.1", chain.port(0))).unwrap();
    write!(stream, "POST /v1/transfers HTTP/1.0\r\n{head}\r\n\r\n{body}").unwrap();
    eventually("it is paid", || chain.get(0, &format!("/v1/accounts/{receiver}")).contains("\"7\""));
    chain.goes_on();
    chain.kill(0..1);
    assert_eq!(chain.folder.json(&Chain::on(0, "export out.csv"))["keyless"], 1);
    chain.folder.ok("genesis --name heir --balances out.csv --out heir 0.json=1");
}

impl Chain {
    /// Stops all between the announcement of a change and its boundary.
    fn stall_in_a_change(&mut self) {
        self.propose("--stake v1=26", self.all());
        self.enact();
        let height = self.all().filter_map(|id| self.height(id)).max().unwrap();
        eventually("all have logged it", || self.all().all(|id| self.height(id) > Some(height + 2)));
        self.kill(self.all());
    }
}

#[test]
fn in_a_stall_during_a_change_no_epoch_is_closed_and_an_exports_proof_can_be_checked() {
    let mut chain = Chain::prepare_with(&STAKES, 0, "--replay-window 64");
    chain.launch();
    chain.propose("--stake v0=31", chain.all());
    chain.enact();
    chain.votes_in(1, chain.all());
    chain.stall_in_a_change();
    chain.folder.fails(&Chain::on(0, "testament 0.testament"), &["during a change", "nothing was closed"]);
    chain.folder.ok(&Chain::on(0, "export out.csv --proof proof.json"));
    chain.folder.ok("verify proof.json --kind block --epochs proof.json.epochs");
    chain.start(chain.all());
    chain.goes_on();
}

#[test]
fn an_export_replaces_the_epochs_that_an_earlier_one_left_behind_and_no_other_file() {
    let mut chain = Chain::prepare_with(&STAKES, 0, "--replay-window 64");
    chain.launch();
    chain.propose("--stake v0=31", chain.all());
    chain.enact();
    chain.votes_in(1, chain.all());
    chain.goes_on();
    chain.kill(chain.all());
    let export = Chain::on(0, "export out.csv --proof proof.json");
    for _ in 0..2 {
        chain.folder.ok(&export);
        chain.folder.ok("verify proof.json --kind block --epochs proof.json.epochs");
        chain.each(0..1, "rm out.csv proof.json");
    }
    std::fs::write(chain.folder.path("proof.json.epochs"), "notes").unwrap();
    chain.folder.fails(&export, &["proof.json.epochs"]);
    assert_eq!(chain.folder.read("proof.json.epochs"), "notes");
    assert!(!chain.folder.path("proof.json").exists());
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it refuses a succession")]
    fn survivors_take_over_a_chain_that_has_stopped_during_a_change() {
        let mut chain = Chain::prepare_with(&STAKES, 0, "");
        chain.launch();
        chain.stall_in_a_change();
        let steps = [(0, "testament 0.testament"), (1, "testament 1.testament"), (0, BOTH)];
        let passes = |(id, command)| chain.folder.run(&Chain::on(id, command)).status.success();
        assert!(steps.into_iter().all(passes), "it refuses a succession");
    }

    #[test]
    #[should_panic(expected = "below the least balance")]
    fn an_export_opens_a_chain_with_the_old_flags_though_its_fee_account_holds_little() {
        let fees = AccountKey::from_seed(&[7; 32]).address();
        let flags = format!("--fee 2 --max-fee 5 --fee-account {fees} --least-balance 100");
        let mut chain = Chain::prepare_with(&[1], 0, &flags);
        chain.launch();
        let payee = chain.folder.account("payee.key");
        chain.folder.ok(&format!("transfer --key shop.key --to {payee} --amount 700 {}", chain.api()));
        chain.goes_on();
        chain.kill(0..1);
        chain.folder.ok(&Chain::on(0, "export out.csv"));
        chain.folder.ok(&format!("genesis --name heir --balances out.csv --out heir {flags} 0.json=1"));
    }
}
