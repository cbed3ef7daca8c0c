//! A key that is started while it runs on another machine.

use super::chain::Chain;
use crate::common::eventually;

/// As when the machine that a validator has left reboots, with its key and its unit still there.
#[test]
fn a_second_copy_of_a_key_exits_with_status_4_and_the_first_restarts_as_ever() {
    let mut chain = Chain::prepare(4);
    chain.copy_key(3);
    chain.launch();
    let mut copy = chain.folder.spawn(&Chain::on(4, "run"), "4.log");
    eventually("the second copy exits", || copy.0.try_wait().unwrap().is_some());
    let log = chain.folder.read("4.log");
    assert_eq!(copy.0.wait().unwrap().code(), Some(4), "{log}");
    assert!(log.contains("already running elsewhere") && !log.contains("Voting"), "{log}");
    chain.goes_on();
    chain.kill(3..4);
    chain.start(3..4);
    chain.goes_on();
}

#[test]
fn a_key_that_starts_on_another_machine_just_after_a_kill_is_no_second_copy() {
    let mut chain = Chain::prepare(4);
    chain.copy_key(3);
    chain.launch();
    chain.kill(3..4);
    chain.start(4..5);
    chain.goes_on();
}

/// No rule can do better. Neither hears of the other, so each reads and hears just what it would alone. Here the key has all the stake.
#[test]
#[should_panic(expected = "the copies have forked")]
fn two_copies_of_a_key_that_cannot_hear_each_other_fork_nothing() {
    let mut chain = Chain::prepare(1);
    chain.copy_key(0);
    chain.init(0..2);
    chain.start(0..1);
    let noted = chain.note();
    chain.start(1..2);
    assert!(chain.holds(1, &noted), "the copies have forked");
}
