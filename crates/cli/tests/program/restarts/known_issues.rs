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

#[test]
#[should_panic(expected = "the very next proposal gives it away")]
fn a_leaver_keeps_its_index_while_it_hands_over() {
    let test = TestChain::new(&[1; MAX_VALIDATORS]);
    test.change(vec![Change::SetStake { member: 0, stake: 0 }, Change::Set(Parameter::Protocol(2))]);
    let next = test.change(vec![Change::Admit(Member { stake: 1, entry: entry(MAX_VALIDATORS as u16) })]);
    assert!(!next.committee.contains(0), "the very next proposal gives it away");
}
