//! Each kind of change.

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidewater_node::ValidatorKey;
use tidewater_store::{Limits, Owner, has_empty_log, open_as};

use crate::chain::Chain;
use crate::common::eventually;

fn column(members: &[Value], name: &str) -> Value {
    members.iter().map(|member| member[name].clone()).collect()
}

#[test]
fn a_newcomer_that_waits_in_init_joins_from_an_empty_disk_and_its_votes_count() {
    let mut chain = Chain::founded(&[1, 1], 1, "");
    chain.pay(0, "before.json");
    chain.enroll(2, "di");
    let mut init = chain.folder.spawn(&Chain::on(2, "init"), "init.log");
    eventually("it says why it waits", || chain.folder.read("init.log").contains("Waiting until a proposal"));
    chain.propose("--admit 2.json=2", 0..3);
    let boundary = chain.enact();
    assert!(init.0.wait().unwrap().success());
    chain.start(2..3);
    chain.votes_in(1, 0..3);
    assert_eq!(chain.enact(), boundary, "to enact it again changes nothing");
    assert_eq!(chain.metric(0, "total_stake"), 4.);
    eventually("its row", || column(&chain.members(0), "name") == json!(["v0", "v1", "di"]));
    eventually("its votes are seen", || chain.members(0)[2]["seen"]["last_vote_ms"].is_u64());

    // It no longer needs its source, and the chain needs it.
    chain.kill(0..1);
    chain.kill(2..3);
    chain.start(2..3);
    chain.votes_in(1, 1..3);
    chain.pay(2, "after.json");
    chain.verifies(&["after.json"]);
    chain.renews("before.json");
}

#[test]
fn a_needed_newcomer_that_ran_before_init_is_told_by_init_how_to_join() {
    let mut chain = Chain::founded(&[1], 1, "");
    chain.enroll(1, "di");
    chain.propose("--admit 1.json=2", 0..2);
    let boundary = chain.enact();
    // From here on the chain stands, so the newcomer cannot vote without `init`.
    eventually("the boundary", || chain.height(0) >= Some(boundary));
    chain.start(1..2);
    let data = chain.folder.path("v1/data");
    eventually("it has a log", || chain.height(1) >= Some(1) && !has_empty_log(&data));
    chain.kill(1..2);
    chain.folder.fails(&Chain::on(1, "init"), &["delete that folder, and run `init` again"]);
    chain.each(1..2, "rm -r v#/data");
    chain.init(1..2);
    chain.start(1..2);
    chain.votes_in(1, 0..2);
}

#[test]
fn a_chain_of_one_becomes_seven_although_the_newcomers_start_after_the_boundary() {
    let mut chain = Chain::founded(&[1], 6, "");
    (1..7).for_each(|id| chain.enroll(id, &format!("v{id}")));
    chain.propose("--admit 1.json=1 2.json=1 3.json=1 4.json=1 5.json=1 6.json=1", 0..7);
    let (began, boundary) = (Instant::now(), chain.enact());
    eventually("the boundary", || chain.height(0) >= Some(boundary));
    let since_final = Duration::from_millis(chain.status(0)["since_final_ms"].as_u64().unwrap());
    assert!(since_final <= began.elapsed(), "the new epoch has forgotten that the chain was moving");
    assert_eq!(chain.height(0), Some(boundary), "the founder has gone on alone");
    chain.init(1..7);
    chain.start(1..7);
    chain.votes_in(1, 0..7);
    chain.kill(0..1);
    chain.pay(6, "after.json");
    chain.verifies(&["after.json"]);

    // On a new machine the founder takes itself for the whole committee.
    chain.replace_machine(0);
    chain.start(0..1);
    chain.lack_logs(0..1);
    chain.votes_in(1, 1..7);
    chain.lack_logs(0..1);
    chain.explains(0, &["`sources`"]);
    chain.kill(0..1);
    chain.set(0, &format!("sources = ['127.0.0.1:{}']", chain.port(1)));
    chain.start(0..1);
    chain.votes_in(1, 0..7);
}

/// Puts evidence against `voter` into the log of validator 0, which is stopped.
fn record_a_double_vote(chain: &Chain, voter: u16) {
    use tidewater_chain::{Evidence, KeySigner, Record, Signer, ValidatorKeys, Vote};
    let folder = &chain.folder;
    let rules = Arc::new(tidewater_chain::Chain::from_json(folder.read("genesis.json").as_bytes()).unwrap());
    let seed = ValidatorKey::read(&folder.path(&format!("v{voter}/validator.key"))).unwrap().seed;
    let signer = KeySigner::new(rules.clone(), ValidatorKeys::from_seed(&seed));
    let votes = [Vote::Skip(1), Vote::Final(1)].map(|vote| signer.sign_vote(vote));
    let (owner, accounts) = (Owner::new(0, folder.anchors()), folder.path("accounts.bin"));
    let mut log =
        open_as(Some(&owner), folder.path("v0/data"), rules, &accounts, 1, Limits::default()).unwrap().log;
    log.append(&Record::Evidence(Evidence::Votes { voter, votes })).and_then(|()| log.sync()).unwrap();
}

#[test]
fn a_key_is_replaced_while_a_thief_runs_it_and_can_then_do_nothing() {
    let mut chain = Chain::founded(&[3, 3, 1], 2, "");
    let (thief, owner) = (3, 4);
    chain.copy_key(2);
    chain.kill(0..3);
    record_a_double_vote(&chain, 2);
    chain.start(0..2);
    chain.start(thief..thief + 1);
    chain.goes_on();
    let elsewhere = format!("127.0.0.1:{}", chain.port(thief));
    eventually("the thief's address shows", || chain.members(0)[2]["seen"]["address"] == *elsewhere);

    assert_eq!(column(&chain.members(0), "evidence"), json!([0, 0, 1]));
    chain.enroll(owner, "v2");
    chain.propose("--replace v2=4.json", [0, 1, owner]);
    chain.enact();
    chain.init(owner..owner + 1);
    chain.start(owner..owner + 1);
    chain.votes_in(1, [0, 1, owner]);
    eventually("the new index", || column(&chain.members(0), "id") == json!([0, 1, 3]));
    assert_eq!(column(&chain.members(0), "member"), json!([0, 1, 2]));
    assert_eq!(column(&chain.members(0), "evidence"), json!([0, 0, 0]), "the new keys are blamed");
    eventually("the thief is told", || chain.metric(thief, "retired") == 1.);
    assert_eq!(chain.status(thief)["serving"], false);

    chain.propose("--stake v2=9", []);
    let theft =
        format!("approve proposal.json --key v3/validator.key --out stolen.json --yes {}", chain.api());
    chain.folder.fails(&theft, &["is no member's"]);
    chain.folder.fails(&format!("propose --admit 2.json=1 {}", chain.api()), &["is or was in use"]);
    chain.pay(owner, "after.json");
    chain.verifies(&["after.json"]);
    chain.convicts_nobody([1, owner]);
}

#[test]
fn removing_a_silent_21_percent_brings_back_the_fast_path_and_the_dropping_of_blocks() {
    let mut chain = Chain::founded_forgetful(&[40, 39, 21], 0);
    chain.kill(2..3);
    eventually("its missed slots show", || chain.members(0)[2]["seen"]["slots_missed"].as_u64() >= Some(4));
    chain.propose("--remove v2", 0..2);
    let boundary = chain.enact();
    chain.votes_in(1, 0..2);
    let took_one_round =
        |height| chain.get(0, &format!("/v1/blocks/{height}?transfers=false")).contains("one_round");
    eventually("a block of before", || {
        chain.get(0, &format!("/v1/blocks/{}?transfers=false", boundary - 20)).contains("two_rounds")
    });
    eventually("a block of one round", || chain.height(0).is_some_and(took_one_round));
    eventually("blocks are dropped", || chain.metric(0, "first_whole_height") > boundary as f64);
    assert_eq!(chain.status(0)["silent"], json!([]));
    eventually("it is no longer missed", || chain.status(0)["links"]["unreachable"] == json!([]));
}

/// While a vote waits a slot for its sync, a validator's capacity does not grow beyond the 250 that it has. So all is in memory.
#[test]
fn a_raised_block_limit_holds_from_the_boundary_on() {
    let chain = Chain::founded_in_memory(&[1, 1], "--block-transfers 250");
    let payee = tidewater_chain::testing::account_key(1).address();
    let mut payrolls = 0..;
    let mut fullest_block = || {
        let (from, file) = (chain.height(0).unwrap(), format!("payroll{}.csv", payrolls.next().unwrap()));
        chain
            .folder
            .write(&file, String::from_iter((0..600).map(|line| format!("{payee},1,{from}-{line}\n"))));
        let journal = chain.folder.memory(&format!("{file}.journal"));
        let output = chain.folder.run(&chain.folder.with_id(&format!(
            "pay {file} --key shop.key --journal {} {}",
            journal.display(),
            chain.api()
        )));
        eprintln!("{file}: {output:?}");
        let headers = (from..=chain.height(0).unwrap()).map(|height| chain.header(0, height));
        headers.map(|it| (it["transfers"].as_u64().unwrap(), it["height"].as_u64().unwrap())).max().unwrap()
    };
    assert!((1..=250).contains(&fullest_block().0));
    chain.propose("--block-transfers 2000", 0..2);
    let boundary = chain.enact();
    eventually("a fuller block", || {
        let (transfers, height) = fullest_block();
        assert!(transfers <= 250 || height > boundary, "{transfers} at height {height}");
        transfers > 250
    });
}

#[test]
fn a_chain_of_protocol_1_moves_to_protocol_2_with_its_first_change_and_keeps_its_id() {
    let chain = Chain::founded(&[1, 1], 0, "--protocol 1");
    chain.pay(0, "before.json");
    chain.propose("--stake v1=2", 0..2);
    assert!(chain.folder.read("proposal.json").contains(r#""protocol": 2"#));
    chain.enact();
    chain.votes_in(1, 0..2);
    assert_eq!(chain.status(0)["chain_id"], chain.folder.chain_id().to_string());
    chain.pay(1, "after.json");
    chain.verifies(&["after.json"]);
    chain.renews("before.json");
}

#[test]
fn a_running_chain_moves_to_protocol_3_only_when_asked_and_keeps_its_receipts() {
    for first in [1, 2] {
        let chain = Chain::founded(&[1, 1], 0, &format!("--protocol {first}"));
        chain.pay(0, "before.json");
        chain.propose("--stake v1=2", 0..2);
        assert!(!chain.folder.read("proposal.json").contains(r#""protocol": 3"#));
        chain.propose("--protocol 3", 0..2);
        chain.enact();
        chain.votes_in(1, 0..2);
        chain.pay(1, "after.json");
        chain.verifies(&["before.json", "after.json"]);
        chain.propose("--stake v1=2", 0..2);
        chain.enact();
        chain.votes_in(2, 0..2);
    }
}

#[test]
fn a_second_proposal_waits_for_the_boundary_of_the_first() {
    let chain = Chain::founded(&[1], 0, "");
    chain.propose("--stake v0=2", [0]);
    let first = chain.enact();
    chain.propose("--stake v0=3", [0]);
    assert!(chain.enact() > first);
    chain.votes_in(2, [0]);
    assert_eq!(chain.status(0)["total_stake"], 3);
}

#[test]
fn the_status_names_a_newcomer_that_cannot_be_reached() {
    // With the default replay window, it stays a newcomer for over a minute.
    let mut chain = Chain::prepare_with(&[3, 1], 1, "");
    chain.launch();
    chain.enroll(2, "di");
    chain.propose("--admit 2.json=1", 0..3);
    chain.enact();
    let status = || String::from_utf8(chain.folder.run(&format!("status {}", chain.api())).stdout).unwrap();
    eventually("its number", || status().contains("cannot reach validator 2 (which is joining"));
}

#[test]
fn restore_brings_a_change_that_the_validator_does_not_know_and_the_blocks_after_it() {
    let mut chain = Chain::founded(&[1, 1], 1, "");
    let [second, follower] = [1, 2].map(|id| format!("127.0.0.1:{}", chain.port(id)));
    let _follower =
        chain.folder.spawn(&format!("follow --api {follower} --sources {second}"), "follower.log");
    eventually("it follows", || chain.height(2) > Some(0));
    chain.propose("--stake v0=2", 0..2);
    let boundary = chain.enact();
    eventually("it has crossed", || chain.height(2) > Some(boundary + 4));
    chain.kill(0..2);
    chain.replace_machine(0);
    chain.start(0..1);
    eventually("it answers", || chain.height(0).is_some());

    // With its peer down it cannot catch up.
    chain.folder.fails(&Chain::on(0, &format!("restore --from {follower}")), &["once it has caught up"]);
    assert!(chain.height(0) > Some(boundary));
}
