//! What is still wrong. The README describes each.

use super::anchors::{FILL_MEMORY, start_after, stopped_with_a_device};
use super::chain::Chain;
use super::moves::move_and_come_back;
use crate::common::eventually;

/// The six read and hear just what they would after a kill of all with three left dead, and must resume from that.
#[test]
#[should_panic(expected = "the chain has forked")]
fn keys_that_come_back_to_machines_which_kept_their_anchors_fork_nothing() {
    let (mut chain, noted) = move_and_come_back("mv {} kept#", "mv kept# {}");
    chain.start(0..6);
    chain.keeps(0, &noted);
}

/// The folder is emptied, the machine reboots with the device away, and the config names no anchor. Nothing that the
/// validator can read then says that it had one, so it is as in a move.
#[test]
#[should_panic(expected = "a log is trusted that may be old")]
fn a_device_vouches_for_no_copy_after_a_life_whose_config_did_not_name_it() {
    let (mut chain, [_memory, device]) = stopped_with_a_device();
    let (drive, usual) = (device.path().join("drive").display().to_string(), chain.folder.anchor(0));
    let reboot = format!("rm -f {}*", usual.display());
    chain.each(0..1, &format!("mv {drive} {drive}.unmounted && rm -r v#/data/* && {reboot}"));
    chain.each(0..1, "cp usual.toml v#/validator.toml");
    chain.start(0..1);
    chain.lack_logs(0..1);
    chain.kill(0..1);
    chain.each(0..1, &format!("rm -rf {drive} v#/data/* && mv {drive}.unmounted {drive} && {reboot}"));
    chain.each(0..1, "cp -a copy#/. v#/data && cp named.toml v#/validator.toml");
    chain.start(0..1);
    chain.await_operators(0..1);
}

/// As when there was never room for the turn. The test may be root, but an anchor is as useless if anyone may write it.
#[test]
#[should_panic(expected = "a key that has voted starts afresh")]
fn init_is_refused_to_another_user_where_there_is_no_turn() {
    let mut chain = Chain::launched(1);
    let anchor = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.each(0..1, &format!("rm -r v#/data {anchor}.turn-* && chmod 666 {anchor}"));
    assert!(!chain.folder.run(&Chain::on(0, "init")).status.success(), "a key that has voted starts afresh");
}

/// Neither hears of the other, so each reads and hears just what it would alone. Here the key has all the stake.
#[test]
#[should_panic(expected = "the chain has forked")]
fn two_copies_of_a_key_that_cannot_hear_each_other_fork_nothing() {
    let mut chain = Chain::prepare(1);
    let _memory = chain.copy_key(0);
    chain.init(0..2);
    chain.start(0..1);
    let noted = chain.note();
    chain.start(1..2);
    chain.keeps(1, &noted);
}

/// The note has no checksum and no spare, so it then names an anchor that is missing.
#[test]
#[should_panic(expected = "it waits for its operator")]
fn a_damaged_note_of_the_device_needs_no_operator() {
    let (mut chain, _places) = stopped_with_a_device();
    chain.each(0..1, "sed -i s/drive/drivd/ v#/data/anchored-at");
    chain.start(0..1);
    eventually("it votes", || {
        assert!(!chain.folder.read("0.log").contains("error: "), "it waits for its operator");
        chain.is_voting(0)
    });
}

/// Any user can fill it, and the first start after a reboot then finds no room for an anchor.
#[test]
#[should_panic(expected = "it waits for its operator")]
fn a_kill_needs_no_operator_though_a_stranger_has_filled_the_memory() {
    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    chain.reboot(0..1);
    if !start_after(&mut chain, 0, FILL_MEMORY) {
        // A folder that is gone has no room either.
        chain.set(0, "anchor = '/run/gone/by/reboot'");
        chain.start(0..1);
    }
    chain.await_operators(0..1);
    chain.confirm(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.start(0..1);
    chain.needs_no_operator(0);
}

/// A logout has cleared the turn away, and a stranger who had seen its name has made it again.
#[test]
#[should_panic(expected = "it waits for its operator")]
fn a_kill_needs_no_operator_though_a_stranger_has_put_back_a_turn() {
    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    // Only root can give a file away. For others the anchor goes, which costs the same.
    let anchor = chain.folder.anchor(0).display().to_string();
    chain.each(0..1, &format!("chown -h 4321 {anchor}.turn-* || rm {anchor}"));
    chain.start(0..1);
    chain.needs_no_operator(0);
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
