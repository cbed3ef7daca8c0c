//! What is still wrong. The README describes each.

use super::chain::Chain;
use crate::common::eventually;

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
