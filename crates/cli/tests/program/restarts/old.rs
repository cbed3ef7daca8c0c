//! Disks that lack votes. Where all do, the only right outcome is that the chain stands.

use std::fs;

use rustix::process::Signal;

use super::chain::Chain;
use crate::common::eventually;

/// All have been killed, some blocks after their backups were made.
fn killed() -> Chain {
    let mut chain = Chain::launched(5);
    chain.back_up(0..5);
    chain.note();
    chain.kill(0..5);
    chain
}

#[test]
fn one_copy_among_intact_disks_votes_again_at_its_fence() {
    let mut chain = killed();
    chain.restore(4..5);
    chain.start(0..5);
    chain.goes_on();
    assert!(!chain.folder.read("4.log").contains("resumed from its log"));
    let has_alert = |id| !chain.get(id, "/metrics").contains("\ntidewater_old_disk_total 0");
    assert_eq!([0, 4].map(has_alert), [false, true]);
}

#[test]
fn so_does_one_empty_disk() {
    let mut chain = killed();
    chain.each(4..5, "rm -r v#/data");
    chain.start(0..5);
    chain.goes_on();
    assert!(!chain.folder.read("4.log").contains("resumed from its log"));
}

#[test]
fn empty_disks_stand() {
    let mut chain = killed();
    chain.each(0..5, "rm -r v#/data");
    chain.start(0..5);
    chain.lack_logs(0..5);
}

#[test]
fn init_refuses_a_key_that_has_voted() {
    let chain = killed();
    chain.each(0..5, "rm -r v#/data");
    chain.all().for_each(|id| chain.folder.fails(&Chain::on(id, "init"), &["has voted on this chain"]));
}

#[test]
fn copies_stand() {
    let mut chain = killed();
    chain.restore(0..5);
    chain.start(0..5);
    chain.lack_logs(0..5);
    chain.explains(0, &["an old copy", "moves without it"]);
}

#[test]
fn copies_stand_after_a_reboot() {
    let mut chain = killed();
    chain.restore(0..5);
    chain.reboot(0..5);
    chain.start(0..5);
    chain.await_operators(0..5);
}

#[test]
fn folders_that_were_overwritten_stand_after_a_reboot() {
    let mut chain = killed();
    chain.each(0..5, "cp -a copy#/. v#/data");
    chain.reboot(0..5);
    chain.start(0..5);
    chain.await_operators(0..5);
}

#[test]
fn snapshots_stand() {
    let mut chain = killed();
    chain.roll_back(0..5);
    chain.start(0..5);
    chain.lack_logs(0..5);
}

#[test]
fn snapshots_stand_after_a_reboot() {
    let mut chain = killed();
    chain.roll_back(0..5);
    chain.reboot(0..5);
    chain.start(0..5);
    chain.await_operators(0..5);
}

#[test]
fn snapshots_that_were_found_out_cannot_be_confirmed_after_a_reboot() {
    let mut chain = killed();
    chain.roll_back(0..5);
    chain.start(0..5);
    chain.lack_logs(0..5);
    chain.kill(0..5);
    chain.reboot(0..5);
    chain.start(0..5);
    chain.lack_logs(0..5);
}

#[test]
fn nor_can_copies_that_were_swapped_in_under_running_validators() {
    let mut chain = Chain::launched(5);
    chain.back_up(0..5);
    chain.note();
    chain.all().for_each(|id| chain.freeze(id));
    chain.each(0..5, "mv v#/data gone# && cp -a copy# v#/data");
    let marks =
        |chain: &Chain| Vec::from_iter(chain.all().map(|id| fs::read(chain.folder.anchor(id)).unwrap()));
    let before = marks(&chain);
    chain.all().for_each(|id| chain.signal(id, Signal::CONT));
    eventually("a sync since", || marks(&chain) != before);
    chain.kill(0..5);
    chain.start(0..5);
    chain.lack_logs(0..5);
}

#[test]
fn the_very_folders_can_still_be_put_back() {
    let mut chain = killed();
    chain.each(0..5, "mv v#/data very# && cp -a copy# v#/data");
    chain.start(0..5);
    chain.lack_logs(0..5);
    chain.kill(0..5);
    chain.each(0..5, "rm -r v#/data && mv very# v#/data");
    chain.start(0..5);
    chain.goes_on();
}

#[test]
fn a_neighbours_folder_is_refused() {
    let chain = killed();
    chain.each(0..1, "rm -r v#/data && cp -a v1/data v#/data");
    let mut process = chain.folder.spawn(&Chain::on(0, "run"), "0.log");
    eventually("an end, or a start", || {
        process.0.try_wait().unwrap().is_some() || !chain.status(0).is_null()
    });
    assert!(
        chain.folder.read("0.log").contains("is that of validator 1"),
        "it takes another's votes for its own"
    );
}
