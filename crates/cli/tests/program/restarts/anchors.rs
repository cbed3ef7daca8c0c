//! Anchors in other places than the usual, and trouble with their places.

use std::fs;
use std::process::{Command, Stdio};

use super::chain::Chain;
use crate::common::Process;

#[test]
fn one_beside_the_data_folder_is_refused() {
    let chain = Chain::prepare(1);
    chain.set(0, "anchor = 'anchor'");
    for command in ["init", "run"] {
        chain.folder.fails(&Chain::on(0, command), &["on the file system of the data folder"]);
    }
}

/// The only two file systems that a test can count on are its own folder's and memory, so the data goes in memory.
#[test]
fn one_on_a_device_of_its_own_needs_no_memory_and_tells_copies() {
    let (memory, device) =
        (tempfile::tempdir_in("/dev/shm"), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")));
    let (memory, device, mut chain) = (memory.unwrap(), device.unwrap(), Chain::prepare(3));
    let (data, device) = (memory.path().display(), device.path().display());
    chain.each(0..3, &format!("mkdir {data}/# && ln -s {data}/# v#/data"));
    chain.all().for_each(|id| chain.set(id, &format!("anchor = '{device}/{id}'")));
    chain.launch();
    chain.kill(0..3);
    chain.each(0..3, &format!("cp -a {data}/# copy#"));
    assert!(chain.all().all(|id| !chain.folder.anchor(id).exists()), "a reboot would take something");
    chain.start(0..3);
    chain.goes_on();
    chain.kill(0..3);
    chain.roll_back(0..3);
    chain.start(0..3);
    chain.lack_logs(0..3);
}

/// A snapshot takes the config back too.
#[test]
fn the_usual_one_does_not_outlast_a_change_to_another() {
    let (memory, mut chain) = (tempfile::tempdir_in("/dev/shm").unwrap(), Chain::launched(1));
    chain.kill(0..1);
    chain.back_up(0..1);
    chain.each(0..1, "cp v#/validator.toml usual.toml");
    chain.set(0, &format!("anchor = '{}/anchor'", memory.path().display()));
    chain.start(0..1);
    chain.await_operators(0..1);
    chain.confirm(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.roll_back(0..1);
    chain.each(0..1, "cp usual.toml v#/validator.toml");
    chain.start(0..1);
    chain.await_operators(0..1);
}

/// The last of five has been rebooted, and is down.
fn without_one() -> Chain {
    let mut chain = Chain::launched(5);
    chain.kill(4..5);
    chain.reboot(4..5);
    chain
}

#[track_caller]
fn votes_without_an_anchor(chain: &Chain) {
    chain.goes_on();
    assert!(chain.folder.read("4.log").contains("there can be no anchor"));
}

#[test]
fn a_validator_votes_though_its_folder_is_gone() {
    let mut chain = without_one();
    chain.set(4, "anchor = '/run/gone/by/reboot'");
    chain.start(4..5);
    votes_without_an_anchor(&chain);
}

#[test]
fn or_its_name_is_taken() {
    let mut chain = without_one();
    chain.each(4..5, &format!("mkfifo {}", chain.folder.anchor(4).display()));
    chain.start(4..5);
    votes_without_an_anchor(&chain);
}

#[test]
fn or_memory_is_full() {
    let in_full_memory = || {
        let fill = "mount -t tmpfs -o size=4k none /dev/shm && head -c 4096 /dev/zero > /dev/shm/junk";
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &format!("{fill} && exec \"$@\""), "-"]);
        command
    };
    if !in_full_memory().arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this user may not mount a file system of its own");
    }
    let (mut chain, mut command) = (without_one(), in_full_memory());
    command.args([env!("CARGO_BIN_EXE_tidewater"), "run"]).current_dir(chain.folder.path("v4"));
    command.stdout(Stdio::null()).stderr(fs::File::create(chain.folder.path("4.log")).unwrap());
    chain.running.insert(4, Process(command.spawn().unwrap()));
    votes_without_an_anchor(&chain);
}
