//! A key that is on two machines, in turn or at once.

use rustix::process::Signal;

use super::chain::{Chain, Noted};
use crate::common::{Folder, eventually, free_ports};

/// All run for a while on other machines, and then go back to the folders that they left. `leave` and `come_back` are what
/// happens to the anchor at `{}` on the first machine.
fn move_and_come_back(leave: &str, come_back: &str) -> (Chain, Noted) {
    let mut chain = Chain::launched(9);
    let with_anchors = |chain: &Chain, line: &str| {
        let line = |id| line.replace("{}", chain.folder.anchor(id).to_str().unwrap());
        chain.all().for_each(|id| chain.each(id..id + 1, &line(id)));
    };
    chain.kill(0..9);
    chain.back_up(0..9);
    with_anchors(&chain, leave);
    chain.start(0..9);
    chain.await_operators(0..9);
    chain.confirm(0..6);
    let noted = chain.note();
    chain.kill(0..9);
    chain.roll_back(0..9);
    chain.reboot(0..9);
    with_anchors(&chain, come_back);
    (chain, noted)
}

/// A limit. The six read and hear just what they would after a kill of all with three left dead, and must resume from that.
#[test]
#[should_panic(expected = "the chain has forked")]
fn keys_that_come_back_to_machines_which_kept_their_anchors_fork_nothing() {
    let leave = "cd $(dirname {}) && mkdir kept# && mv {} .*-#.reached-* kept#";
    let come_back = "cd $(dirname {}) && rm -rf .*-#.reached-* && mv kept#/* kept#/.*.reached-* .";
    let (mut chain, noted) = move_and_come_back(leave, come_back);
    chain.start(0..6);
    chain.keeps(0, &noted);
}

#[test]
fn keys_that_come_back_stand_if_their_anchors_were_removed_as_they_left() {
    let (mut chain, _) = move_and_come_back("rm {}", "true");
    chain.start(0..6);
    chain.await_operators(0..6);
}

/// A backup by hard links keeps a file that is merely deleted. So the guide has it overwritten.
#[test]
fn keys_that_come_back_stand_if_their_shredded_anchors_are_put_back_from_hard_links() {
    let (mut chain, _) = move_and_come_back("ln {} {}-kept && shred -u {}", "mv {}-kept {}");
    chain.start(0..6);
    chain.await_operators(0..6);
}

#[test]
fn a_second_copy_of_a_key_does_not_start_on_the_same_machine() {
    let chain = Chain::launched(1);
    let at = format!("'127.0.0.1:{}'", chain.port(1));
    chain.folder.write("v0/copy.toml", format!("data_dir = 'other'\napi = {at}\nlisten = {at}"));
    chain.folder.fails("run --config v0/copy.toml", &["never run two validators with one key"]);
}

/// A standby takes over from a machine that hangs, and dies in its turn. The first wakes where the standby has voted.
#[test]
fn a_validator_stops_voting_when_it_sees_that_a_copy_has_voted_for_it() {
    let mut chain = Chain::prepare(5);
    chain.copy_key(4);
    chain.launch();
    chain.freeze(4);
    let first = chain.running.remove(&4).unwrap();
    chain.start(5..6);
    chain.goes_on();
    // Every certificate now needs the copy's vote.
    chain.kill(2..4);
    chain.goes_on();
    chain.kill(5..6);
    let reached = chain.status(0)["height"].as_u64().unwrap();
    chain.running.insert(4, first);
    chain.signal(4, Signal::CONT);
    eventually("it notices", || {
        let status = chain.status(4);
        assert!(status["height"].as_u64() < Some(reached + 8), "it votes on where the copy has voted");
        status["lacks_log"] == true && status["phase"] != "voting"
    });
}

#[test]
fn init_is_refused_after_a_reboot_and_the_loss_of_the_data_folder() {
    let mut chain = Chain::launched(1);
    assert!(chain.running.remove(&0).unwrap().stop(Signal::TERM));
    chain.reboot(0..1);
    chain.each(0..1, "rm -r v#/data");
    chain.folder.fails(&Chain::on(0, "init"), &["has voted on this chain"]);
}

#[test]
fn a_backup_that_is_copied_over_both_the_folder_and_the_anchor_does_not_resume() {
    let mut chain = Chain::launched(1);
    let anchors = chain.folder.anchors();
    chain.kill(0..1);
    chain.back_up(0..1);
    chain.each(0..1, &format!("cp -a {} anchors", anchors.display()));
    chain.start(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.restore(0..1);
    chain.each(0..1, &format!("cp -a anchors/. {}", anchors.display()));
    for _ in 0..2 {
        chain.start(0..1);
        chain.await_operators(0..1);
        chain.kill(0..1);
    }
}

/// Had all been confirmed there, the anchors that they left would fork the chain when they came back.
#[test]
fn a_folder_from_another_machine_is_confirmed_only_once_that_is_said_to_have_been_left() {
    let mut chain = Chain::prepare(1);
    chain.init(0..1);
    let elsewhere = "echo elsewhere > name && mount --bind name /proc/sys/kernel/hostname";
    if !super::anchors::start_after(&mut chain, elsewhere) {
        return;
    }
    chain.goes_on();
    chain.kill(0..1);
    chain.reboot(0..1);
    chain.start(0..1);
    chain.await_operators(0..1);
    for command in ["confirm", "confirm --left another"] {
        chain.folder.fails(&Chain::on(0, command), &["--left elsewhere"]);
    }
    chain.folder.ok(&Chain::on(0, "confirm --left elsewhere"));
    chain.goes_on();

    chain.kill(0..1);
    chain.reboot(0..1);
    chain.start(0..1);
    chain.await_operators(0..1);
    chain.confirm(0..1);
}

#[test]
fn a_devnet_goes_on_under_another_host_name() {
    let (folder, port) = (Folder::new(), free_ports(4));
    assert!(folder.devnet(1, port).0.stop(Signal::TERM));
    assert!(!folder.anchor(0).exists());
    folder.write("validator-0/data/machine", "elsewhere");
    let _devnet = folder.devnet(1, port);
    eventually("its log is trusted", || folder.read("validator-0/data/machine") != "elsewhere");
}

/// The package lets a validator write nowhere else beside its key.
#[test]
fn the_note_of_a_vote_goes_into_a_folder_for_it_beside_the_key() {
    let mut chain = Chain::prepare(1);
    chain.each(0..1, "mkdir v#/voted");
    chain.launch();
    assert!(chain.running.remove(&0).unwrap().stop(Signal::TERM));
    chain.replace_machine(0);
    chain.folder.fails(&Chain::on(0, "init"), &["has voted on this chain"]);
}
