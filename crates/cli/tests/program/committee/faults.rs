//! Kills, reboots and lost disks around a change.

use std::ops::Range;
use std::time::Duration;

use rustix::process::Signal;

use crate::chain::Chain;
use crate::common::eventually;

/// Admits a third validator that the chain then needs, and kills the `victims` that are running at each step.
fn change_with_kills(victims: Range<u16>) {
    let mut chain = Chain::founded(&[1, 1], 1, "");
    let restart = |chain: &mut Chain| {
        let victims = victims.start..victims.end.min(chain.running.len() as u16);
        chain.kill(victims.clone());
        chain.start(victims);
    };
    chain.enroll(2, "v2");
    chain.propose("--admit 2.json=2", 0..3);
    let noted = chain.note();
    let mut enact = chain.folder.spawn(&chain.enactment(), "enact.log");
    eventually("it is being posted", || chain.folder.read("enact.log").contains("has approved"));
    restart(&mut chain);
    eventually("the change is final", || chain.status(0)["boundary_height"].is_u64());
    restart(&mut chain);
    assert!(enact.0.wait().unwrap().success(), "{}", chain.folder.read("enact.log"));
    eventually("both listen again", || (0..2).all(|id| chain.height(id).is_some()));
    let boundary = chain.enact();
    chain.init(2..3);
    chain.start(2..3);
    for height in [boundary - 24, boundary - 1, boundary, boundary + 1] {
        eventually("the next step", || chain.height(0) >= Some(height));
        restart(&mut chain);
    }
    chain.votes_in(1, 0..3);
    let later = chain.note();
    (0..2).for_each(|id| chain.keeps(id, &noted));
    (0..3).for_each(|id| chain.keeps(id, &later));
    chain.convicts_nobody(0..3);
}

#[test]
fn a_change_survives_a_kill_of_one_at_each_step() {
    change_with_kills(1..2);
}

#[test]
fn a_change_survives_a_kill_of_all_at_each_step() {
    change_with_kills(0..3);
}

/// Three founders, whose backups know nothing of the fourth.
fn grown() -> Chain {
    let mut chain = Chain::founded(&[1, 1, 1], 1, "");
    chain.back_up(0..3);
    chain.enroll(3, "v3");
    chain.propose("--admit 3.json=1", 0..4);
    chain.enact();
    chain.init(3..4);
    chain.start(3..4);
    chain.votes_in(1, 0..4);
    chain
}

#[test]
fn after_a_change_an_old_backup_damaged_epochs_and_a_newcomers_empty_disk_each_rejoin_at_a_fence() {
    let mut chain = grown();
    chain.kill(1..2);
    chain.restore(1..2);
    chain.start(1..2);
    chain.votes_in(1, 0..4);
    chain.kill(2..3);
    chain.each(2..3, "echo damage | tee v#/data/epochs v#/data/log/* > v#/data/spare-epochs");
    chain.start(2..3);
    chain.votes_in(1, 0..4);
    chain.kill(3..4);
    chain.each(3..4, "rm -r v#/data");
    chain.folder.fails(&Chain::on(3, "init"), &["has voted on this chain"]);
    chain.start(3..4);
    chain.votes_in(1, 0..4);
    for log in ["1.log", "2.log", "3.log"].map(|name| chain.folder.read(name)) {
        assert!(log.contains("passed a fence") && !log.contains("resumed from its log"), "{log}");
    }
    chain.convicts_nobody(0..4);
}

#[test]
fn after_a_change_a_reboot_of_all_waits_for_confirmations_and_backups_of_all_stand() {
    let mut chain = grown();
    let noted = chain.note();
    chain.kill(0..4);
    chain.reboot(0..4);
    chain.start(0..4);
    chain.await_operators(0..4);
    chain.confirm(1..4);
    chain.votes_in(1, 0..4);
    chain.keeps(3, &noted);

    // By their backups, the founders are the whole committee.
    chain.kill(0..4);
    chain.restore(0..3);
    chain.start(0..3);
    chain.lack_logs(0..3);
}

#[test]
fn a_member_that_slept_until_all_its_peers_had_gone_finds_the_new_ones_through_its_sources() {
    let mut chain = Chain::founded(&[9, 1], 1, "");
    chain.kill(1..2);
    chain.enroll(2, "v0");
    chain.propose("--replace v0=2.json", [0, 2]);
    chain.enact();
    chain.init(2..3);
    chain.start(2..3);
    chain.votes_in(1, [2]);
    chain.kill(0..1);
    chain.set(1, &format!("sources = ['127.0.0.1:{}']", chain.port(2)));
    chain.start(1..2);
    chain.votes_in(1, 1..3);
}

/// Their fences lie beyond the boundary. The two who make blocks run in turn until the others have their answers.
#[test]
fn an_epoch_begins_though_it_needs_those_who_have_just_lost_a_disk_or_a_machine_or_been_restored() {
    let mut chain = Chain::founded(&[9_000, 9_000, 6, 6, 6], 0, "");
    chain.back_up(2..3);
    chain.propose("--stake v0=1 --stake v1=1", 0..5);
    let _enact = chain.folder.spawn(&chain.enactment(), "enact.log");
    eventually("the change is final", || chain.status(0)["boundary_height"].is_u64());
    let boundary = chain.status(0)["boundary_height"].as_u64().unwrap();
    eventually("the last windows", || chain.height(0) >= Some(boundary - 22));
    chain.freeze(1);
    chain.kill(2..5);
    chain.restore(2..3);
    chain.each(3..4, "rm -r v#/data");
    chain.replace_machine(4);
    chain.start(2..5);
    chain.lack_logs(2..5);
    let mut frozen = 1;
    eventually("all have their answers", || {
        chain.freeze(1 - frozen);
        chain.signal(frozen, Signal::CONT);
        frozen = 1 - frozen;
        std::thread::sleep(Duration::from_secs(1));
        (2..5).all(|id| chain.status(id)["phase"] == "observing")
    });
    chain.signal(frozen, Signal::CONT);
    chain.votes_in(1, 0..5);
    chain.convicts_nobody(0..5);
}
