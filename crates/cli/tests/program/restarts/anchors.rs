//! Anchors in other places than the usual, and trouble with their places.

use std::fs;
use std::process::{Command, Stdio};

use tempfile::TempDir;

use super::chain::Chain;
use crate::common::{Process, eventually};

pub(super) const OTHER_BOOT_ID: &str =
    "echo other > boot && mount --bind boot /proc/sys/kernel/random/boot_id";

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

/// A snapshot takes the config back too. `start` begins the life with the other anchor, and says whether it could.
fn changes_from_the_usual_one_and_back(start: impl FnOnce(&mut Chain) -> bool) {
    let (memory, mut chain) = (tempfile::tempdir_in("/dev/shm").unwrap(), Chain::launched(1));
    chain.kill(0..1);
    chain.back_up(0..1);
    chain.each(0..1, "cp v#/validator.toml usual.toml");
    chain.set(0, &format!("anchor = '{}/anchor'", memory.path().display()));
    if !start(&mut chain) {
        return;
    }
    chain.await_operators(0..1);
    chain.confirm(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.roll_back(0..1);
    chain.each(0..1, "cp usual.toml v#/validator.toml");
    chain.start(0..1);
    chain.await_operators(0..1);
}

#[test]
fn the_usual_one_does_not_outlast_a_change_to_another() {
    changes_from_the_usual_one_and_back(|chain| {
        chain.start(0..1);
        true
    });
}

/// As in a container that has the host's memory. That life cannot read the usual anchor's mark.
#[test]
fn nor_a_change_that_is_made_under_another_boot_id() {
    changes_from_the_usual_one_and_back(|chain| start_after(chain, 0, OTHER_BOOT_ID));
}

/// That life then takes the usual one for a stranger's. It has the one that is named, or else a spare.
#[test]
fn not_even_if_the_usual_one_has_a_second_name() {
    for config in ["true", "cp usual.toml v#/validator.toml"] {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        changes_from_the_usual_one_and_back(|chain| {
            let (anchor, second) = (chain.folder.anchor(0), memory.path().join("second"));
            fs::hard_link(anchor, second).unwrap();
            chain.each(0..1, config);
            start_after(chain, 0, OTHER_BOOT_ID)
        });
    }
}

/// One validator, stopped and backed up, whose anchor is on a device. The config that names none is `usual.toml`.
pub(super) fn stopped_with_a_device() -> (Chain, [TempDir; 2]) {
    let (memory, device) =
        (tempfile::tempdir_in("/dev/shm"), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")));
    let (memory, device, mut chain) = (memory.unwrap(), device.unwrap(), Chain::prepare(1));
    let (data, mounted) = (memory.path().display(), device.path().display());
    chain.each(
        0..1,
        &format!("ln -s {data} v#/data && mkdir {mounted}/drive && cp v#/validator.toml usual.toml"),
    );
    chain.set(0, &format!("anchor = '{mounted}/drive/anchor'"));
    chain.launch();
    chain.kill(0..1);
    chain.each(0..1, "cp -a v#/data/. copy# && cp v#/validator.toml named.toml");
    (chain, [memory, device])
}

/// It goes on without its anchor, on a true word. Then a snapshot takes it back to where it left that, which is there again.
fn goes_on_and_is_rolled_back(chain: &mut Chain, come_back: &str) {
    chain.start(0..1);
    chain.await_operators(0..1);
    chain.confirm(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.roll_back(0..1);
    chain.each(0..1, come_back);
    chain.start(0..1);
}

#[test]
fn nor_does_one_on_a_device_that_the_config_no_longer_names() {
    let (mut chain, _places) = stopped_with_a_device();
    chain.each(0..1, "cp usual.toml v#/validator.toml");
    goes_on_and_is_rolled_back(&mut chain, "cp named.toml v#/validator.toml");
    chain.await_operators(0..1);
}

/// The folder's note of the device goes with all else.
#[test]
fn not_even_if_the_folder_was_emptied_too() {
    let (mut chain, _places) = stopped_with_a_device();
    chain.each(0..1, "cp usual.toml v#/validator.toml && rm -r v#/data/*");
    chain.start(0..1);
    chain.lack_logs(0..1);
    chain.kill(0..1);
    chain.each(0..1, "rm -r v#/data/* && cp -a copy#/. v#/data && cp named.toml v#/validator.toml");
    chain.start(0..1);
    chain.await_operators(0..1);
}

#[test]
fn nor_if_the_config_named_another_folder_and_another_anchor() {
    let ((mut chain, _places), memory) = (stopped_with_a_device(), tempfile::tempdir_in("/dev/shm").unwrap());
    chain.each(0..1, &format!("ln -s {} v#/other", memory.path().display()));
    chain.each(0..1, "sed 's/^data_dir.*/data_dir = \"other\"/' usual.toml > v#/validator.toml");
    chain.set(0, &format!("anchor = {:?}", memory.path().join("anchor")));
    chain.start(0..1);
    chain.lack_logs(0..1);
    chain.kill(0..1);
    chain.each(0..1, "test -d v#/other/log && cp named.toml v#/validator.toml");
    chain.start(0..1);
    chain.await_operators(0..1);
}

#[test]
fn even_if_the_first_was_named_within_shared_memory() {
    let (mut chain, memory) = (Chain::prepare(1), tempfile::tempdir_in("/dev/shm").unwrap());
    chain.each(0..1, "sed 's/^data_dir.*/data_dir = \"other\"/' v#/validator.toml > other.toml");
    chain.set(0, &format!("anchor = {:?}", memory.path().join("anchor")));
    chain.launch();
    chain.kill(0..1);
    chain.each(0..1, "cp v#/validator.toml named.toml && cp other.toml v#/validator.toml");
    chain.start(0..1);
    chain.lack_logs(0..1);
    chain.kill(0..1);
    chain.each(0..1, "test -d v#/other/log && cp named.toml v#/validator.toml");
    chain.start(0..1);
    chain.await_operators(0..1);
}

/// As with `sudo` on a new folder. The links in memory are that user's too, and so say nothing.
#[test]
fn nor_does_it_start_beside_a_named_anchor_that_is_another_users() {
    let (chain, [_memory, device]) = stopped_with_a_device();
    if std::os::unix::fs::chown(device.path().join("drive/anchor"), Some(4321), None).is_err() {
        return eprintln!("skipped: this user cannot give a file away");
    }
    chain.each(0..1, &format!("rm -r v#/data/* {}.*", chain.folder.anchor(0).display()));
    chain.folder.fails(&Chain::on(0, "init"), &["is another's"]);
    // Now any stranger could have put it there.
    chain.each(0..1, &format!("chmod 1777 {}/drive", device.path().display()));
    chain.init(0..1);
}

/// As when a SAN drops both. It would vote with no anchor, and the one on the device would then vouch for the old folder.
#[test]
fn nor_does_it_start_on_an_emptied_folder_while_the_device_is_away() {
    let (chain, [_memory, device]) = stopped_with_a_device();
    let drive = device.path().join("drive");
    chain.each(0..1, &format!("mv {0} {0}.unmounted && rm -r v#/data/*", drive.display()));
    chain.folder.fails(&Chain::on(0, "init"), &["mount its device", "/dev/shm/"]);
    chain.folder.fails(&Chain::on(0, "run"), &["mount its device", "/dev/shm/"]);
}

/// That takes the link, so only the config is left to say where the anchor is. The folder may also be from before its note.
#[test]
fn not_even_after_a_reboot() {
    let (chain, [_memory, device]) = stopped_with_a_device();
    let (drive, usual) = (device.path().join("drive"), chain.folder.anchor(0));
    chain.each(0..1, &format!("mv {0} {0}.unmounted && rm {1}.for-*", drive.display(), usual.display()));
    for loss in ["rm v#/data/anchored-at", "rm -r v#/data/*"] {
        chain.each(0..1, loss);
        chain.folder.fails(&Chain::on(0, "init"), &["mount its device"]);
        chain.folder.fails(&Chain::on(0, "run"), &["mount its device"]);
    }
}

/// After a reboot only the folder's note leads to the anchor that shows a vote, and a start replaces that note.
#[test]
fn init_is_refused_however_often_once_the_config_no_longer_names_the_device() {
    for runs_first in [false, true] {
        let (mut chain, _places) = stopped_with_a_device();
        chain.each(0..1, &format!("rm -r {}.* v#/data/log v#/data/synced", chain.folder.anchor(0).display()));
        chain.each(0..1, "cp usual.toml v#/validator.toml");
        if runs_first {
            chain.start(0..1);
            chain.lack_logs(0..1);
            chain.kill(0..1);
        }
        (0..2).for_each(|_| chain.folder.fails(&Chain::on(0, "init"), &["has voted"]));
    }
}

#[test]
fn an_init_that_is_refused_costs_no_anchor_its_word() {
    let (mut chain, _places) = stopped_with_a_device();
    chain.each(0..1, "rm -r v#/data/* && cp usual.toml v#/validator.toml");
    chain.folder.fails(&Chain::on(0, "init"), &["has voted"]);
    chain.each(0..1, "! ls v#/data/ | grep . && cp -a copy#/. v#/data && cp named.toml v#/validator.toml");
    chain.start(0..1);
    chain.needs_no_operator(0);
}

/// Root's would keep the usual user out.
#[test]
fn nor_does_it_make_an_anchor_for_a_folder_that_has_a_log() {
    let chain = Chain::prepare(1);
    chain.init(0..1);
    chain.reboot(0..1);
    chain.folder.fails(&Chain::on(0, "init"), &["already"]);
    assert!(!chain.folder.anchor(0).exists(), "it has made an anchor");
}

/// It would make a second anchor there, which the device would hide when it came back.
#[test]
fn nor_on_the_bare_mount_point() {
    let (mut chain, [_memory, device]) = stopped_with_a_device();
    let (drive, usual) = (device.path().join("drive"), chain.folder.anchor(0));
    chain.each(0..1, &format!("mv {0} {0}.unmounted && mkdir {0}", drive.display()));
    chain.each(0..1, &format!("rm -r v#/data/* {}*", usual.display()));
    chain.start(0..1);
    is_refused(&chain, "mount its device");
}

/// A start would go on without it, for a reboot may empty the one folder and a stranger may take a name in the other.
#[test]
fn a_device_is_refused_where_it_would_not_be_missed() {
    let (mut chain, [_memory, device]) = stopped_with_a_device();
    let drive = device.path().join("drive").display().to_string();
    chain.each(0..1, &format!("chmod 1777 {drive}"));
    chain.start(0..1);
    is_refused(&chain, "would not be missed");
    chain.each(0..1, &format!("chmod 700 {drive} && cp usual.toml v#/validator.toml"));
    chain.set(0, "anchor = '/run/anchor'");
    if start_after(&mut chain, 0, &format!("mount --bind {drive} /run")) {
        is_refused(&chain, "would not be missed");
    }
}

#[track_caller]
fn is_refused(chain: &Chain, words: &str) {
    eventually("it stops", || {
        assert!(chain.status(0).is_null(), "it runs, and may leave its anchor behind");
        chain.folder.read("0.log").contains(words)
    });
}

/// As when a device has failed and is still mounted. The refusal names the link, which is how an operator gives it up.
#[test]
fn nor_while_its_anchor_is_listed_and_cannot_be_opened() {
    let (mut chain, [_memory, device]) = stopped_with_a_device();
    let anchor = device.path().join("drive/anchor").display().to_string();
    chain.each(0..1, &format!("cp usual.toml v#/validator.toml && rm -r v#/data/* && chmod 000 {anchor}"));
    // Root can open any file, unless it is mounted read-only.
    if fs::File::open(&anchor).is_err() {
        chain.start(0..1);
    } else if !start_after(&mut chain, 0, &format!("mount --bind -o ro {anchor} {anchor}")) {
        return;
    }
    eventually("it stops", || {
        assert!(chain.status(0).is_null(), "it runs, and leaves its anchor behind");
        chain.folder.read("0.log").contains("error: ")
    });
    assert!(chain.folder.read("0.log").contains("delete /dev/shm/"), "the link is not named");
}

/// The link from that time would let it start without the device.
#[test]
fn nor_if_the_same_path_was_in_memory_before() {
    let (mut chain, [_memory, device]) = stopped_with_a_device();
    let (drive, usual) = (device.path().join("drive"), chain.folder.anchor(0));
    let as_in_memory = "do mv $link ${link%-device}-1f-2; done";
    chain.each(0..1, &format!("for link in {}.for-*; {as_in_memory}", usual.display()));
    chain.start(0..1);
    eventually("it starts", || !chain.status(0).is_null());
    chain.kill(0..1);
    chain.each(0..1, &format!("mv {0} {0}.unmounted && rm -r v#/data/*", drive.display()));
    chain.each(0..1, "cp usual.toml v#/validator.toml");
    chain.folder.fails(&Chain::on(0, "init"), &["mount its device", "/dev/shm/"]);
}

/// As with `sudo` on a new folder. The test is root throughout, so the anchor is made another's for that life.
#[test]
fn nor_does_the_usual_one_outlast_a_life_as_root() {
    let mut chain = Chain::launched(1);
    let anchor = chain.folder.anchor(0);
    chain.kill(0..1);
    chain.back_up(0..1);
    if std::os::unix::fs::chown(&anchor, Some(4321), None).is_err() {
        return eprintln!("skipped: this user cannot give a file away");
    }
    goes_on_and_is_rolled_back(&mut chain, &format!("chown 0 {0} && chown 4321 {0}.*", anchor.display()));
    chain.await_operators(0..1);
}

#[test]
fn nor_one_that_the_config_named_in_memory() {
    let (mut chain, memory) = (Chain::prepare(1), tempfile::tempdir_in("/dev/shm").unwrap());
    chain.each(0..1, "cp v#/validator.toml usual.toml");
    chain.set(0, &format!("anchor = {:?}", memory.path().join("anchor")));
    chain.launch();
    chain.kill(0..1);
    chain.back_up(0..1);
    chain.each(0..1, "cp v#/validator.toml named.toml && cp usual.toml v#/validator.toml");
    goes_on_and_is_rolled_back(&mut chain, "cp named.toml v#/validator.toml");
    chain.await_operators(0..1);
}

/// Meanwhile the anchor has the usual name again, or another ending.
#[test]
fn nor_a_spare_that_could_not_be_had_for_a_start() {
    for meanwhile in ["rmdir", "test -d"] {
        let mut chain = Chain::prepare(1);
        let name = chain.folder.anchor(0).display().to_string();
        chain.each(0..1, &format!("mkdir {name}"));
        chain.launch();
        chain.kill(0..1);
        chain.back_up(0..1);
        chain
            .each(0..1, &format!("mv {name}.[0-9a-f]* {name}.0 && chmod g+w {name}.0 && {meanwhile} {name}"));
        goes_on_and_is_rolled_back(
            &mut chain,
            &format!("chmod g-w {name}.0; rmdir {name} 2> /dev/null; true"),
        );
        chain.await_operators(0..1);
    }
}

/// It is itself unchanged, and only seems to be nobody's for one start.
#[test]
fn nor_one_that_could_not_be_had_for_a_start() {
    let mut chain = Chain::launched(1);
    let anchor = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.back_up(0..1);
    chain.each(0..1, &format!("chmod g+w {anchor}"));
    goes_on_and_is_rolled_back(&mut chain, &format!("chmod g-w {anchor}"));
    chain.lack_logs(0..1);
}

/// Without its device the anchor's folder is missing, or is a bare mount point.
#[test]
fn a_validator_does_not_go_on_without_the_device_of_its_anchor_unless_that_is_given_up() {
    let (mut chain, [_memory, device]) = stopped_with_a_device();
    let on_device =
        |chain: &Chain, line: &str| chain.each(0..1, &format!("cd {} && {line}", device.path().display()));
    for line in ["mv drive unmounted", "mkdir drive"] {
        on_device(&chain, line);
        chain.start(0..1);
        eventually("it stops", || {
            assert!(chain.status(0).is_null(), "it runs, and leaves its anchor behind");
            chain.folder.read("0.log").contains("mount its device")
        });
        chain.kill(0..1);
    }
    on_device(&chain, "rmdir drive && mv unmounted drive");
    chain.start(0..1);
    chain.goes_on();
    chain.kill(0..1);
    on_device(&chain, "rm drive/anchor");
    chain.each(0..1, "rm v#/data/anchored-at");
    // So far it could be a backup from before the folder had that note.
    chain.folder.fails(&Chain::on(0, "init"), &["mount its device", "/dev/shm/"]);
    chain.each(0..1, &format!("rm {}.for-*", chain.folder.anchor(0).display()));
    on_device(&chain, "install -m 600 /dev/null drive/anchor");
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
fn also_under_the_old_name_of_run() {
    let chain = Chain::prepare(1);
    chain.set(0, "anchor = '/var/run/gone/by/reboot'");
    chain.init(0..1);
}

#[test]
fn or_its_name_is_taken() {
    let mut chain = without_one();
    chain.each(4..5, &format!("mkfifo {}", chain.folder.anchor(4).display()));
    chain.start(4..5);
    chain.goes_on();
    assert!(chain.folder.read("4.log").contains("the anchor has another name"));
}

pub(super) const FILL_MEMORY: &str =
    "mount -t tmpfs -o size=4k none /dev/shm && head -c 4096 /dev/zero > /dev/shm/junk";

/// Starts a validator with mounts of its own, if this user may make them.
pub(super) fn start_after(chain: &mut Chain, id: u16, mounts: &str) -> bool {
    start_in(chain, id, &["--map-root-user", "--mount"], mounts)
}

pub(super) fn start_in(chain: &mut Chain, id: u16, namespaces: &[&str], mounts: &str) -> bool {
    let unshare = |line: &str| {
        let mut command = Command::new("unshare");
        command.args(namespaces).args(["sh", "-c", &format!("{mounts} && exec {line}")]);
        command.arg(env!("CARGO_BIN_EXE_tidewater")).current_dir(chain.folder.path(&format!("v{id}")));
        command
    };
    if !unshare("true").status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: this user may not mount a file system of its own");
        return false;
    }
    let log = fs::File::create(chain.folder.path(&format!("{id}.log"))).unwrap();
    let process = Process(unshare("\"$0\" run").stdout(Stdio::null()).stderr(log).spawn().unwrap());
    chain.running.insert(id, process);
    true
}

#[test]
fn or_memory_is_full() {
    let mut chain = without_one();
    if start_after(&mut chain, 4, FILL_MEMORY) {
        votes_without_an_anchor(&chain);
    }
}

/// Each start has mounts of its own, so the anchor is copied out of this one's.
#[test]
fn memory_that_was_full_at_the_start_takes_the_anchor_once_it_has_room() {
    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    chain.reboot(0..1);
    if start_after(&mut chain, 0, FILL_MEMORY) {
        let (root, name) = (format!("/proc/{}/root", chain.running[&0].0.id()), chain.folder.anchor(0));
        chain.await_operators(0..1);
        chain.confirm(0..1);
        chain.goes_on();
        chain.each(0..1, &format!("rm {root}/dev/shm/junk"));
        chain.goes_on();
        chain.freeze(0);
        chain.each(0..1, &format!("cp -p {root}{0} {0}", name.display()));
        chain.kill(0..1);
        chain.start(0..1);
        chain.needs_no_operator(0);
    }
}

/// A file in an overlay passes for one on another device than its folder, as one in a subvolume of btrfs does.
#[test]
fn one_beside_the_data_folder_is_refused_whatever_device_it_claims() {
    let mut chain = Chain::prepare(1);
    chain.each(0..1, "mkdir v#/lower v#/upper v#/both v#/mnt && ln -s both v#/data");
    chain.set(0, "anchor = 'mnt/anchor'");
    let mounts = [
        "for it in lower upper mnt; do mount -t tmpfs -o mode=700 none $it; done && mkdir upper/files upper/work",
        "mount -t overlay -o lowerdir=lower,upperdir=upper/files,workdir=upper/work,xino=off none both",
        "touch both/beside mnt/anchor && chmod 600 both/beside && mount --bind both/beside mnt/anchor",
    ];
    if start_after(&mut chain, 0, &mounts.join(" && ")) {
        is_refused_as_beside_the_data(&chain);
    }
}

#[track_caller]
fn is_refused_as_beside_the_data(chain: &Chain) {
    eventually("a refusal", || {
        assert!(chain.status(0).is_null(), "one backup can hold both");
        chain.folder.read("0.log").contains("on the file system of the data folder")
    });
}

/// As a container does with a volume that is a single file.
#[test]
fn one_beside_the_data_folder_is_refused_wherever_it_is_mounted() {
    let mut chain = Chain::prepare(1);
    chain.each(0..1, "mkdir v#/mnt && touch v#/beside && chmod 600 v#/beside");
    chain.set(0, "anchor = 'mnt/anchor'");
    if start_after(
        &mut chain,
        0,
        "mount -t tmpfs none mnt && touch mnt/anchor && mount --bind beside mnt/anchor",
    ) {
        is_refused_as_beside_the_data(&chain);
    }
}
