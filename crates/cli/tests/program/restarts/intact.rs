//! Disks that have lost nothing.

use rustix::process::Signal;

use super::chain::Chain;
use crate::common::eventually;

#[test]
fn a_kill_of_all_needs_no_operator() {
    let mut chain = Chain::launched(5);
    for _ in 0..3 {
        chain.kill(0..5);
        chain.start(0..5);
        chain.goes_on();
    }
}

/// A kill can leave the log longer than the anchor and `synced` say. Whoever opens it then moves `synced` on.
#[test]
fn nor_does_it_after_a_follower_was_refused_on_the_folder() {
    let mut chain = Chain::launched(1);
    let anchor = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.each(0..1, &format!("cp v#/data/synced synced && cp {anchor} anchor"));
    chain.start(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.each(0..1, &format!("cat synced > v#/data/synced && cat anchor > {anchor}"));
    chain.each(0..1, &format!("rmdir {}/.*.reached-*", chain.folder.anchors().display()));
    let (api, source) = (chain.port(1), chain.port(0));
    let places = format!("--api 127.0.0.1:{api} --sources 127.0.0.1:{source}");
    let files = "--genesis genesis.json --accounts accounts.bin --data-dir v0/data";
    chain.folder.fails(&format!("follow {files} {places}"), &["a validator's"]);
    chain.start(0..1);
    chain.needs_no_operator(0);
}

#[test]
fn nor_does_it_with_one_that_stays_dead() {
    let mut chain = Chain::launched(5);
    chain.kill(0..5);
    chain.start(0..4);
    chain.goes_on();
}

#[test]
fn nor_with_a_third_that_stays_dead() {
    let mut chain = Chain::launched(3);
    chain.kill(0..3);
    chain.start(0..2);
    chain.goes_on();
}

#[test]
fn nor_on_copies_that_were_made_after_the_kill() {
    let mut chain = Chain::launched(5);
    chain.kill(0..5);
    chain.back_up(0..5);
    chain.restore(0..5);
    chain.start(0..5);
    chain.goes_on();
}

#[test]
fn after_a_reboot_of_all_three_fifths_are_confirmed() {
    let mut chain = Chain::launched(5);
    let noted = chain.note();
    chain.kill(0..5);
    chain.reboot(0..5);
    chain.start(0..5);
    chain.await_operators(0..5);
    chain.explains(0, &["no anchor", "tidewater confirm", "snapshot", "fork the chain"]);
    chain.confirm(0..3);
    chain.goes_on();
    chain.keeps(0, &noted);
}

#[test]
fn after_a_reboot_of_four_in_nine_one_is_confirmed() {
    let mut chain = Chain::launched(9);
    chain.kill(0..4);
    chain.reboot(0..4);
    chain.start(0..4);
    chain.await_operators(0..4);
    chain.confirm(0..1);
    chain.goes_on();
}

/// A log fresh from `init` looks just like a backup of one.
#[test]
fn a_reboot_between_init_and_the_launch_takes_operators_too() {
    let mut chain = Chain::prepare(5);
    chain.init(0..5);
    chain.reboot(0..5);
    chain.start(0..5);
    chain.await_operators(0..5);
    chain.confirm(0..4);
    chain.goes_on();
}

#[test]
fn a_chain_that_has_never_voted_is_launched_again() {
    let mut chain = Chain::prepare(5);
    chain.init(0..5);
    chain.start(0..2);
    eventually("too few answer", || chain.status(0)["unanswered"]["confirmed"] == true);
    chain.kill(0..2);
    chain.each(0..5, "rm -r v#/data");
    chain.launch();
}

#[test]
fn a_validator_runs_on_after_sighup() {
    let chain = Chain::launched(1);
    chain.signal(0, Signal::HUP);
    chain.goes_on();
}
