//! Telling one key, folder or vote from another's.

use std::time::Instant;

use rustix::process::Signal;

use crate::chain::Chain;
use crate::common::eventually;

#[test]
fn a_late_init_prints_the_hash_of_its_own_admission() {
    let chain = Chain::founded(&[9], 1, "");
    chain.enroll(1, "di");
    chain.propose("--admit 1.json=1", 0..2);
    let hash = chain.folder.json(&chain.enactment())["hash"].clone();
    chain.propose("--block-transfers 1000", 0..1);
    chain.enact();
    let printed = chain.folder.json(&Chain::on(1, "init"));
    assert_eq!((printed["epoch"].as_u64(), &printed["hash"]), (Some(1), &hash));
}

/// A chain whose replaced key has restarted, with its name `moved` to the port of machine `to`.
fn replaced_and_moved(to: u16) -> Chain {
    let mut chain = Chain::founded(&[9, 1], 2, "");
    chain.enroll(2, "v1");
    chain.propose("--replace v1=2.json", 0..3);
    chain.enact();
    chain.votes_in(1, 0..1);
    chain.kill(1..2);
    chain.set(1, &format!("moved = {{ v1 = '127.0.0.1:{}' }}", chain.port(to)));
    chain.start(1..2);
    eventually("it answers", || chain.status(1)["links"].is_object());
    chain
}

#[test]
fn a_validator_that_has_moved_stays_there_when_its_key_is_replaced() {
    let mut chain = Chain::founded(&[9, 1], 3, "");
    let config = chain.folder.read("v1/validator.toml");
    let restart = |chain: &mut Chain, name: &str, to| {
        chain.kill(1..2);
        std::fs::write(chain.folder.path("v1/validator.toml"), &config).unwrap();
        chain.set(1, &format!("moved = {{ {name} = '127.0.0.1:{}' }}", chain.port(to)));
        chain.start(1..2);
        eventually("it answers", || chain.status(1)["links"].is_object());
        chain.status(1)["links"]["addresses"][0].clone()
    };
    let [first, second] = [3, 4].map(|machine| format!("127.0.0.1:{}", chain.port(machine)));
    restart(&mut chain, "v1", 3);
    chain.enroll(2, "v1");
    chain.propose("--replace v1=2.json", 0..3);
    chain.enact();
    chain.votes_in(1, 0..1);
    assert_eq!(restart(&mut chain, "v1", 3), first, "it is back at its entry's address");
    assert_eq!(restart(&mut chain, "v1", 2), first, "the name is its successor's now");

    let genesis: serde_json::Value = serde_json::from_str(&chain.folder.read("genesis.json")).unwrap();
    assert_eq!(restart(&mut chain, &genesis["validators"][1]["entry"]["vote_key"].to_string(), 4), second);
}

#[test]
fn a_replaced_key_does_not_take_its_successors_address() {
    let chain = replaced_and_moved(2);
    assert_eq!(chain.status(1)["links"]["addresses"][0], format!("127.0.0.1:{}", chain.port(1)));
}

#[test]
fn a_node_that_was_paused_shows_no_new_vote_of_a_dead_validator() {
    let mut chain = Chain::founded(&[1, 1, 18], 0, "");
    chain.goes_on();
    chain.freeze(0);
    let height = chain.height(1).unwrap() + 3;
    eventually("the others vote", || chain.height(1) >= Some(height));
    chain.kill(1..2);
    let died = Instant::now();
    eventually("the chain goes on", || chain.height(2) >= Some(height + 3));
    chain.signal(0, Signal::CONT);
    eventually("it catches up", || chain.height(0) >= Some(height + 3));
    let dead_ms = died.elapsed().as_millis() as u64;
    let shown = chain.members(0)[1]["seen"]["last_vote_ms"].as_u64();
    assert!(shown.is_none_or(|ms| ms >= dead_ms), "it shows a vote after the death");
}

#[test]
fn old_certificates_show_a_restarted_node_no_vote_of_a_dead_validator() {
    let mut chain = Chain::founded(&[1, 1], 0, "");
    chain.kill(0..2);
    chain.start(0..1);
    eventually("it has read its log", || chain.status(0)["unanswered"].is_object());
    let said = chain.folder.run(&format!("--json validators {}", chain.api()));
    let table: serde_json::Value = serde_json::from_slice(&said.stdout).unwrap();
    assert_eq!((said.status.code(), table["members"][1]["id"].as_u64()), (Some(1), Some(1)));
    assert_eq!(table["members"][1]["seen"]["last_vote_ms"].as_u64(), None);
}

/// The label has only an index, which may have passed to this key.
#[test]
fn a_folder_with_no_log_does_not_keep_a_new_key_from_asking_its_sources() {
    let chain = Chain::prepare(1);
    chain.each(0..1, "rm v#/accounts.bin");
    chain.folder.fails(&Chain::on(0, "run"), &["accounts.bin"]);
    chain.enroll(1, "di");
    chain.each(1..2, "mv v0/data v#");
    let mut run = chain.folder.spawn(&Chain::on(1, "run"), "run.log");
    eventually("it asks", || {
        assert!(run.0.try_wait().unwrap().is_none(), "{}", chain.folder.read("run.log"));
        chain.folder.read("run.log").contains("Waiting until a proposal")
    });
}

#[test]
fn a_validator_refuses_a_followers_folder_and_leaves_it_as_it_is() {
    let chain = Chain::prepare(1);
    let (source, api) = (chain.port(0), chain.port(1));
    let follow = format!("follow --data-dir v0/data --api 127.0.0.1:{api} --sources 127.0.0.1:{source}");
    let follower = chain.folder.spawn(&follow, "follower.log");
    eventually("the follower has started", || chain.status(1).is_object());
    drop(follower);
    // Without its index, and as release 0.2.0 left it.
    for missing in ["statements", "follower"] {
        chain.each(0..1, &format!("mv v#/data/{missing} aside && cp -a v#/data before"));
        for command in ["init", "run"] {
            chain.folder.fails(&Chain::on(0, command), &["a follower's"]);
        }
        chain.each(0..1, &format!("diff -r before v#/data && rm -r before && mv aside v#/data/{missing}"));
    }
}

/// Release 0.2.0 let a validator take a follower's folder.
#[test]
fn a_folder_that_was_once_a_followers_stays_its_validators_without_its_labels() {
    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    for step in ["mkdir v#/data/statements && touch v#/data/follower", "rm v#/data/*label"] {
        chain.each(0..1, step);
        let mut run = chain.folder.spawn(&Chain::on(0, "run"), "run.log");
        eventually("it has its folder", || {
            assert!(run.0.try_wait().unwrap().is_none(), "{}", chain.folder.read("run.log"));
            chain.status(0)["links"].is_object()
        });
    }
}
