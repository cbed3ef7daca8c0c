//! What is still wrong. The README describes each.

use super::chain::Chain;
use crate::common::eventually;

/// Neither hears of the other, so each reads and hears just what it would alone. Here the key has all the stake.
#[test]
#[should_panic(expected = "the chain has forked")]
fn two_copies_of_a_key_that_cannot_hear_each_other_fork_nothing() {
    let mut chain = Chain::prepare(1);
    chain.copy_key(0);
    chain.init(0..2);
    chain.start(0..1);
    let noted = chain.note();
    chain.start(1..2);
    chain.keeps(1, &noted);
}

/// It has fetched the block again, but cannot learn that it has caught up while half of the stake is down.
#[test]
#[should_panic(expected = "it withholds a final block that it holds")]
fn one_that_has_lost_its_disk_gives_the_blocks_that_it_has_fetched_in_a_stall() {
    let mut chain = Chain::launched(4);
    chain.kill(0..2);
    chain.each(0..1, "rm -r v#/data/*");
    chain.start(0..1);
    eventually("it has a block", || chain.status(0)["height"].as_u64() >= Some(1));
    let answer = chain.get(0, "/v1/blocks/1");
    assert!(!answer.contains("catching_up"), "it withholds a final block that it holds");
}
