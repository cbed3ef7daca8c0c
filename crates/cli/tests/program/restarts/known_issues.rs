//! What is still wrong. The README describes each.

use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::{Change, MAX_VALIDATORS, Member, Parameter};

use super::chain::Chain;
use crate::common::eventually;

#[test]
#[should_panic(expected = "it withholds a balance of any age")]
fn one_that_restarts_in_a_stall_gives_a_balance_of_any_age() {
    let mut chain = Chain::launched(2);
    chain.kill(0..2);
    chain.start(0..1);
    eventually("it has read its log", || chain.status(0)["height"].as_u64() >= Some(1));
    let path = format!("/v1/accounts/{}?min_height=0", chain.folder.ok("address shop.key"));
    assert!(!chain.get(0, &path).contains("catching_up"), "it withholds a balance of any age");
}

/// Promises D25 and D188 ask for this, and B4 for the opposite.
#[test]
#[should_panic(expected = "it gives a proof before it has caught up")]
fn one_that_has_lost_its_disk_gives_no_proof_until_it_has_caught_up() {
    let mut chain = Chain::launched(4);
    chain.kill(0..2);
    chain.each(0..1, "rm -r v#/data/*");
    chain.start(0..1);
    eventually("it has fetched a block", || chain.height(0) >= Some(1));
    assert_ne!(chain.status(0)["serving"], true);
    let mut answer = String::new();
    eventually("an answer or a refusal", || {
        answer = chain.get(0, "/v1/blocks/1");
        answer.contains("finality") || answer.contains("catching_up")
    });
    assert!(!answer.contains("finality"), "it gives a proof before it has caught up");
}

/// Release 0.2.0 let a validator take a follower's folder, and left its index there.
#[test]
#[should_panic(expected = "it takes its own folder for a follower's")]
fn a_folder_that_was_once_a_followers_is_its_validators_though_its_labels_were_lost_before_the_upgrade() {
    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    chain.each(0..1, "mkdir v#/data/statements && rm v#/data/*label");
    let mut run = chain.folder.spawn(&Chain::on(0, "run"), "run.log");
    eventually("it starts or ends", || {
        run.0.try_wait().unwrap().is_some() || chain.status(0)["links"].is_object()
    });
    let log = chain.folder.read("run.log");
    assert!(!log.contains("is a follower's"), "it takes its own folder for a follower's");
    assert!(run.0.try_wait().unwrap().is_none(), "{log}");
}

#[test]
#[should_panic(expected = "the very next proposal gives it away")]
fn a_leaver_keeps_its_index_while_it_hands_over() {
    let test = TestChain::new(&[1; MAX_VALIDATORS]);
    test.change(vec![Change::SetStake { member: 0, stake: 0 }, Change::Set(Parameter::Protocol(2))]);
    let next = test.change(vec![Change::Admit(Member { stake: 1, entry: entry(MAX_VALIDATORS as u16) })]);
    assert!(!next.committee.contains(0), "the very next proposal gives it away");
}
