//! An anchor that goes from under its validator, and one on a device.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use tempfile::TempDir;

use super::chain::Chain;
use crate::common::{Process, eventually};

/// Gives the key of a chain of one a second config, `v0/copy.toml`, with a folder and ports of its own.
fn configure_a_copy(chain: &Chain) {
    let at = format!("'127.0.0.1:{}'", chain.port(1));
    chain.folder.write("v0/copy.toml", format!("data_dir = 'other'\napi = {at}\nlisten = {at}"));
}

/// As logind does to a user's files in shared memory, at the last logout.
#[test]
fn a_validator_whose_anchor_is_cleared_away_still_keeps_out_a_copy_and_resumes_after_a_kill() {
    let mut chain = Chain::launched(1);
    fs::rename(chain.folder.anchors(), chain.folder.memory("gone")).unwrap();
    fs::remove_dir_all(chain.folder.memory("gone")).unwrap();
    chain.goes_on();
    configure_a_copy(&chain);
    for command in ["init", "run"] {
        chain.folder.fails(&format!("{command} --config v0/copy.toml"), &["never run two validators"]);
    }
    chain.kill(0..1);
    chain.folder.fails("init --config v0/copy.toml", &["has voted"]);
    chain.start(0..1);
    chain.needs_no_operator(0);
}

#[test]
fn a_validator_that_signs_nothing_makes_its_anchor_again_too() {
    let mut chain = Chain::prepare(2);
    chain.init(0..1);
    chain.start(0..1);
    eventually("it starts", || !chain.status(0).is_null());
    chain.folder.lose_anchor(0);
    eventually("a new anchor", || chain.folder.anchor(0).exists());
}

#[test]
fn a_validator_stops_if_a_copy_has_taken_its_anchor_while_it_was_frozen() {
    let mut chain = Chain::launched(1);
    chain.freeze(0);
    chain.folder.lose_anchor(0);
    configure_a_copy(&chain);
    let _copy = chain.folder.spawn("run --config v0/copy.toml", "copy.log");
    eventually("the copy starts", || !chain.status(1).is_null());
    chain.signal(0, Signal::CONT);
    is_refused(&mut chain, "never run two validators");
}

#[track_caller]
pub(super) fn is_refused(chain: &mut Chain, words: &str) {
    let mut process = chain.running.remove(&0).unwrap();
    eventually("it stops", || process.0.try_wait().unwrap().is_some());
    assert!(chain.folder.read("0.log").contains(words), "{}", chain.folder.read("0.log"));
}

#[track_caller]
fn does_not_start(chain: &mut Chain, words: &str) {
    chain.start(0..1);
    eventually("a refusal", || {
        let log = chain.folder.read("0.log");
        assert!(chain.status(0).is_null(), "it runs, and may leave its anchor behind");
        log.contains("error: ")
    });
    is_refused(chain, words);
}

const TURN_ON: &str = "sed -i 's/^anchor_on_device.*/anchor_on_device = true/' v#/validator.toml";
const TURN_OFF: &str = "sed -i 's/^anchor_on_device.*/anchor_on_device = false/' v#/validator.toml";
const OTHER_BOOT_ID: &str = "echo other > boot && mount --bind boot /proc/sys/kernel/random/boot_id";
const RESTORE: &str = "rm -r v#/data/* && cp -a copy#/. v#/data";
const LINK: &str = "ln -s $(realpath mnt)/drive run/tidewater";

/// One validator, stopped and backed up, whose anchor is on the device `mnt/drive`. `run` stands for `/run`.
///
/// The only two file systems that a test can count on are the build's and memory, so the data goes in memory.
fn stopped_with_a_device() -> (Chain, TempDir) {
    let (device, mut chain) = (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), Chain::prepare(1));
    let [mounted, memory] = [device.path(), &chain.folder.memory("")].map(|it| it.display().to_string());
    chain.each(0..1, &format!("ln -s {mounted} mnt && ln -s {memory} run && ln -s {memory}data v#/data"));
    chain.each(0..1, &format!("mkdir -m 700 mnt/drive run/data && {LINK} && {TURN_ON}"));
    chain.launch();
    chain.kill(0..1);
    chain.each(0..1, "cp -a v#/data/. copy#");
    (chain, device)
}

/// Starts a chain of one after `mounts` of its own, if this user may make them.
pub(super) fn start_after(chain: &mut Chain, mounts: &str) -> bool {
    let unshare = |line: &str| {
        let mut command = Command::new("unshare");
        command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
        command.args(["--mount", "sh", "-c", &format!("{mounts} && exec {line}")]);
        command.arg(env!("CARGO_BIN_EXE_tidewater")).current_dir(chain.folder.path("v0"));
        command
    };
    if !unshare("true").status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: this user may not mount a file system of its own");
        return false;
    }
    let log = fs::File::create(chain.folder.path("0.log")).unwrap();
    let process = Process(unshare("\"$0\" run").stdout(Stdio::null()).stderr(log).spawn().unwrap());
    chain.running.insert(0, process);
    true
}

#[test]
fn an_anchor_on_a_device_outlasts_a_reboot_and_tells_copies() {
    let (mut chain, _device) = stopped_with_a_device();
    if !start_after(&mut chain, OTHER_BOOT_ID) {
        chain.start(0..1);
    }
    chain.needs_no_operator(0);
    chain.goes_on();
    chain.kill(0..1);
    chain.roll_back(0..1);
    chain.start(0..1);
    chain.lack_logs(0..1);
}

/// The volumes move whole, so no anchor and no log stays behind to which the key could return.
#[test]
fn a_standby_that_takes_over_the_volumes_of_data_and_anchor_votes_with_no_operator() {
    let (mut chain, _device) = stopped_with_a_device();
    let other_name = "echo standby > name && mount --bind name /proc/sys/kernel/hostname";
    if start_after(&mut chain, &format!("{OTHER_BOOT_ID} && {other_name}")) {
        chain.needs_no_operator(0);
        chain.goes_on();
        eventually("it has another name", || chain.folder.read("v0/data/machine").starts_with("standby"));
    }
}

#[test]
fn an_anchor_in_memory_vouches_for_nothing_under_another_boot_id_but_still_refuses_init() {
    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    if start_after(&mut chain, OTHER_BOOT_ID) {
        goes_on_when_confirmed(&mut chain);
        chain.each(0..1, "rm -r v#/data");
        chain.folder.fails(&Chain::on(0, "init"), &["has voted"]);
    }
}

#[track_caller]
fn goes_on_when_confirmed(chain: &mut Chain) {
    chain.await_operators(0..1);
    chain.confirm(0..1);
    chain.goes_on();
    chain.kill(0..1);
}

/// One validator, stopped, whose anchor is beside its data on a disk that has a serial number of our choice.
fn on_one_disk() -> (Chain, TempDir, impl Fn(&str) -> String) {
    let (disk, chain) = (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), Chain::prepare(1));
    let [at, anchors] = [disk.path(), &chain.folder.anchors()].map(|it| it.display().to_string());
    chain.each(0..1, &format!("mkdir -m 700 {at}/data {at}/anchors && ln -s {at}/data v#/data"));
    chain.init(0..1);
    chain.each(
        0..1,
        &format!("cp -a {anchors}/. {at}/anchors && rm -r {anchors} && ln -s {at}/anchors {anchors}"),
    );
    chain.each(0..1, "sed -i 's/^disk_is_never.*/disk_is_never_rolled_back = true/' v#/validator.toml");
    let with_serial = move |serial: &str| {
        let device = format!("/sys/dev/block/$(stat -c %Hd:%Ld {at})");
        format!("mount -t tmpfs none /sys/dev && mkdir -p {device} && echo {serial} > {device}/wwid")
    };
    (chain, disk, with_serial)
}

#[test]
fn an_anchor_on_a_disk_that_is_never_rolled_back_outlasts_a_power_cut_but_not_a_move_to_another_disk() {
    let (mut chain, _disk, with_serial) = on_one_disk();
    if !start_after(&mut chain, &with_serial("")) {
        return;
    }
    is_refused(&mut chain, "shows no serial number");
    start_after(&mut chain, &with_serial("first"));
    goes_on_when_confirmed(&mut chain);

    start_after(&mut chain, &format!("{OTHER_BOOT_ID} && {}", with_serial("first")));
    chain.needs_no_operator(0);
    chain.goes_on();
    assert_eq!(chain.status(0)["resuming_stake"], 1);
    chain.kill(0..1);
    start_after(&mut chain, &with_serial("second"));
    chain.await_operators(0..1);
}

#[test]
fn each_validator_shows_how_much_stake_would_resume_after_a_power_cut() {
    let (device, mut chain) =
        (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), Chain::prepare_with(&[3, 1], 0, ""));
    let [mounted, memory] = [device.path(), &chain.folder.memory("")].map(|it| it.display().to_string());
    chain.each(
        0..1,
        &format!("ln -s {mounted} mnt && ln -s {memory} run && mkdir -m 700 mnt/drive && {LINK}"),
    );
    chain.each(0..2, &format!("mkdir run/data# && ln -s {memory}data# v#/data"));
    chain.each(1..2, TURN_ON);
    chain.launch();
    eventually("both know", || chain.all().all(|id| chain.status(id)["resuming_stake"] == 1));
    chain.kill(1..2);
    chain.each(1..2, TURN_OFF);
    chain.start(1..2);
    eventually("the other forgets", || chain.status(0)["resuming_stake"] == 0);
}

/// A backup of all the machine's files takes in the device's too.
#[test]
fn a_copy_of_an_anchor_on_a_device_vouches_for_nothing() {
    let (mut chain, _device) = stopped_with_a_device();
    chain.each(0..1, "cd mnt && mv drive before && cp -a before drive");
    chain.start(0..1);
    chain.await_operators(0..1);
}

/// A snapshot of the machine takes the link and the setting back with the data folder.
#[test]
fn a_device_vouches_for_no_copy_after_a_run_without_its_link_and_its_setting() {
    let (mut chain, _device) = stopped_with_a_device();
    chain.each(0..1, &format!("rm run/tidewater && {TURN_OFF}"));
    chain.start(0..1);
    goes_on_when_confirmed(&mut chain);
    chain.each(0..1, &format!("{RESTORE} && rm -r run/tidewater && {LINK} && {TURN_ON}"));
    chain.start(0..1);
    chain.await_operators(0..1);
}

#[test]
fn a_device_that_is_away_is_given_up_only_by_deleting_the_note_of_it() {
    let (mut chain, _device) = stopped_with_a_device();
    chain.each(0..1, &format!("mv mnt/drive mnt/unmounted && rm run/tidewater && {TURN_OFF}"));
    // The second is the note of a container, whose volume was mounted in the place of the link.
    for line in
        ["true".to_owned(), format!("printf {} > v#/data/anchored-at", chain.folder.anchor(0).display())]
    {
        chain.each(0..1, &line);
        does_not_start(&mut chain, "data/anchored-at");
    }
    chain.each(0..1, "rm v#/data/anchored-at");
    chain.start(0..1);
    chain.await_operators(0..1);
}

#[test]
fn a_damaged_note_of_the_device_needs_no_operator() {
    let (mut chain, _device) = stopped_with_a_device();
    chain.each(0..1, "printf '/dam\\0aged' > v#/data/anchored-at");
    chain.start(0..1);
    eventually("it starts", || {
        assert!(!chain.folder.read("0.log").contains("error: "), "it waits for its operator");
        !chain.status(0).is_null()
    });
    chain.needs_no_operator(0);
}

#[test]
fn a_validator_does_not_start_while_there_is_no_room_for_its_anchor() {
    let mut chain = Chain::prepare(1);
    chain.init(0..1);
    let folder = chain.folder.anchors().display().to_string();
    let fill = format!("mount -t tmpfs -o size=4k,mode=700 none {folder} && echo > {folder}/junk");
    if start_after(&mut chain, &fill) {
        is_refused(&mut chain, "No space left");
    }
}

/// Without its device the folder is missing, or is a bare mount point.
#[test]
fn a_missing_device_stops_the_start_whatever_the_config_and_the_data_folder_say() {
    let (mut chain, _device) = stopped_with_a_device();
    chain.each(0..1, "rm -r v#/data/*");
    for line in ["mv mnt/drive mnt/unmounted", "mkdir -m 700 mnt/drive"] {
        chain.each(0..1, line);
        for setting in [TURN_OFF, TURN_ON] {
            chain.each(0..1, setting);
            does_not_start(&mut chain, "mount its device");
        }
    }
    chain.each(0..1, &format!("rmdir mnt/drive && mv mnt/unmounted mnt/drive && {RESTORE}"));
    chain.start(0..1);
    chain.needs_no_operator(0);
}

/// The first is a device that has failed, and is still mounted.
#[test]
fn a_device_that_is_read_only_or_in_memory_stops_the_start() {
    let (mut chain, _device) = stopped_with_a_device();
    for (mount, words) in
        [("--bind -o ro ../mnt/drive", "Read-only"), ("-t tmpfs -o mode=700 none", "does not lead to one")]
    {
        if start_after(&mut chain, &format!("mount {mount} ../mnt/drive")) {
            is_refused(&mut chain, words);
        }
    }
}

/// A reboot has taken a link that was made by hand, and the package may have made a plain folder in its place.
#[test]
fn a_missing_link_to_the_device_stops_the_start() {
    let (mut chain, _device) = stopped_with_a_device();
    for line in ["rm run/tidewater", "mkdir -m 700 run/tidewater"] {
        chain.each(0..1, line);
        does_not_start(&mut chain, "link it to a folder");
    }
}

#[test]
fn a_device_vouches_for_no_copy_after_a_run_whose_config_did_not_ask_for_it() {
    let (mut chain, _device) = stopped_with_a_device();
    chain.each(0..1, TURN_OFF);
    chain.start(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.roll_back(0..1);
    chain.each(0..1, TURN_ON);
    chain.start(0..1);
    chain.lack_logs(0..1);
}

/// A snapshot can be rolled back with no reboot.
#[test]
fn a_link_to_the_file_system_of_the_data_folder_is_refused_whatever_the_config_says() {
    let chain = Chain::prepare(1);
    let anchors = chain.folder.anchors();
    chain.each(0..1, &format!("mkdir -m 700 beside && ln -s $PWD/beside {}", anchors.display()));
    for (setting, command) in [TURN_ON, TURN_OFF].into_iter().flat_map(|it| [(it, "init"), (it, "run")]) {
        chain.each(0..1, setting);
        chain.folder.fails(&Chain::on(0, command), &["on the file system of the data folder"]);
    }
}

/// A folder in the place of the socket's note fails its write, as a full disk does.
#[test]
fn a_validator_that_could_not_write_at_its_start_can_be_confirmed_once_it_can() {
    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    chain.reboot(0..1);
    chain.each(0..1, "rm v#/data/operator && mkdir v#/data/operator");
    chain.start(0..1);
    eventually("a warning", || chain.folder.read("0.log").contains("cannot reach this validator"));
    chain.each(0..1, "rmdir v#/data/operator");
    eventually("it listens", || {
        fs::read(chain.folder.path("v0/data/operator")).is_ok_and(|it| !it.is_empty())
    });
    goes_on_when_confirmed(&mut chain);
}

/// An anchor is named by the index alone.
#[test]
fn a_new_key_can_init_on_the_machine_of_its_indexes_former_holder() {
    use tidewater_chain::Hash;
    use tidewater_store::Owner;

    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    chain.each(0..1, "rm -rf v#/data v#/.tidewater-*");
    chain.folder.fails(&Chain::on(0, "init"), &["has voted"]);
    let rules = tidewater_chain::Chain::from_json(chain.folder.read("genesis.json").as_bytes()).unwrap();
    let heir = Owner { secret: Hash::of(&[b"another key"]), ..Owner::new(0, chain.folder.anchors()) };
    tidewater_store::init_as(Some(&heir), chain.folder.path("heir"), &rules).unwrap();
}
