//! A validator that two users of one machine run in turn, as when it is launched from a login and then becomes a service.

use std::os::unix::fs::chown;

use super::anchors::{OTHER_BOOT_ID, start_after, start_in, stopped_with_a_device};
use super::chain::Chain;
use crate::common::eventually;

/// The test stays one user, so the two swap their files in memory instead. Only root can.
fn change_user(chain: &Chain) {
    let files = format!("{}*", chain.folder.anchor(0).display());
    chain.each(0..1, &format!("for it in {files}; do chown -h $((4321 - $(stat -c %u $it))) $it; done"));
}

/// A life of the other user's, who cannot write to the first one's anchor. So that is put back as it was.
/// Then, after `meanwhile`, the first user starts on the folder that it left.
fn comes_back_after_another_user(meanwhile: &str) -> Option<Chain> {
    let mut chain = Chain::launched(1);
    let anchor = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.back_up(0..1);
    chain.each(0..1, &format!("cp {anchor} unwritten"));
    if chown(chain.folder.path("unwritten"), Some(4321), None).is_err() {
        eprintln!("skipped: this user cannot give a file away");
        return None;
    }
    change_user(&chain);
    chain.start(0..1);
    chain.await_operators(0..1);
    chain.confirm(0..1);
    for _ in 0..2 {
        chain.goes_on();
        chain.kill(0..1);
        chain.start(0..1);
        chain.needs_no_operator(0);
    }
    chain.kill(0..1);
    change_user(&chain);
    chain.each(0..1, &format!("cat unwritten > {anchor}"));
    chain.roll_back(0..1);
    chain.each(0..1, &meanwhile.replace("{}", &anchor));
    chain.start(0..1);
    Some(chain)
}

#[test]
fn an_anchor_vouches_for_no_copy_after_another_users_life() {
    let Some(mut chain) = comes_back_after_another_user("true") else { return };
    chain.await_operators(0..1);
    chain.confirm(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.start(0..1);
    chain.needs_no_operator(0);
}

/// The first is root, on the other's folder, and the other's anchor has been deleted as the guide says.
#[test]
fn even_if_that_user_owns_the_data_folder() {
    let meanwhile = "chown 4321 v#/data && find {}.* -type f -delete";
    let Some(chain) = comes_back_after_another_user(meanwhile) else { return };
    chain.await_operators(0..1);
}

fn can_give_files_away(chain: &Chain) -> bool {
    chain.each(0..1, "touch gift");
    let outcome = chown(chain.folder.path("gift"), Some(4321), None);
    outcome.inspect_err(|_| eprintln!("skipped: this user cannot give a file away")).is_ok()
}

/// Root lives on a new folder, with a config that names no anchor. The link to the device is `linker`'s, and the anchor is
/// the usual user's. Then the machine reboots, and all is put back.
fn comes_back_after_root_and_a_reboot(linker: u32, check: impl FnOnce(&Chain)) {
    let (mut chain, [_memory, device]) = stopped_with_a_device();
    if !can_give_files_away(&chain) {
        return;
    }
    let (anchor, usual) = (device.path().join("drive/anchor"), chain.folder.anchor(0));
    let (anchor, usual) = (anchor.display(), usual.display());
    chain.each(0..1, &format!("chown 4321 {anchor} && chown -h {linker} {usual}.for-*"));
    chain.each(0..1, "rm -r v#/data/* && cp usual.toml v#/validator.toml");
    chain.start(0..1);
    chain.lack_logs(0..1);
    chain.kill(0..1);
    chain.each(0..1, &format!("rm -r {usual}* v#/data/* && chown 0 {anchor}"));
    chain.each(0..1, "cp -a copy#/. v#/data && cp named.toml v#/validator.toml");
    chain.start(0..1);
    check(&chain);
}

#[test]
fn a_device_vouches_for_no_copy_after_a_life_as_root_and_a_reboot() {
    comes_back_after_root_and_a_reboot(4321, |chain| chain.await_operators(0..1));
}

#[test]
fn but_a_strangers_link_leads_root_to_nobody_elses_file() {
    comes_back_after_root_and_a_reboot(4322, |chain| chain.needs_no_operator(0));
}

#[test]
fn init_is_refused_to_root_where_the_usual_users_anchor_shows_a_vote() {
    let mut chain = Chain::launched(1);
    if !can_give_files_away(&chain) {
        return;
    }
    chain.kill(0..1);
    chain.each(0..1, "mv v#/data kept");
    change_user(&chain);
    chain.folder.fails(&Chain::on(0, "init"), &[&chain.folder.anchor(0).display().to_string()]);
    change_user(&chain);
    chain.each(0..1, "! test -e v#/data && mv kept v#/data");
    chain.start(0..1);
    chain.needs_no_operator(0);
}

/// Unless it is root, that user cannot read the anchor, nor tell it from a stranger's file. The test may be root, but an
/// anchor is as useless if anyone may write it.
#[test]
fn init_is_refused_to_another_user_of_a_key_that_has_voted() {
    let mut chain = Chain::launched(1);
    let anchor = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.each(0..1, &format!("rm -r v#/data && chmod 666 {anchor}"));
    assert!(!chain.folder.run(&Chain::on(0, "init")).status.success(), "a key that has voted starts afresh");
}

/// Anyone can make such a file, for a mark takes no key.
#[test]
fn but_not_even_to_root_on_a_strangers_word() {
    let mut chain = Chain::launched(1);
    if !can_give_files_away(&chain) {
        return;
    }
    chain.kill(0..1);
    chain.each(0..1, &format!("rm -rf v#/data {}.turn-*", chain.folder.anchor(0).display()));
    change_user(&chain);
    chain.launch();
}

/// As when an operator forgets `init`.
#[test]
fn nor_after_a_life_that_signed_nothing() {
    let mut chain = Chain::prepare(1);
    chain.start(0..1);
    chain.lack_logs(0..1);
    chain.kill(0..1);
    chain.each(0..1, "rm -r v#/data");
    chain.launch();
}

/// Starts the other user's life after `mounts`.
fn starts_as_another_user(mounts: &str) -> Option<Chain> {
    let mut chain = Chain::launched(1);
    chain.kill(0..1);
    if !can_give_files_away(&chain) {
        return None;
    }
    chain.back_up(0..1);
    change_user(&chain);
    start_in(&mut chain, 0, &["--mount"], mounts).then_some(chain)
}

#[test]
fn a_user_who_cannot_take_the_turn_does_not_start() {
    let Some(chain) = starts_as_another_user("mount --bind -o ro /dev/shm /dev/shm") else { return };
    eventually("it stops", || {
        assert!(chain.status(0).is_null(), "it runs, and leaves an anchor behind");
        chain.folder.read("0.log").contains("another user has run")
    });
}

#[test]
fn the_first_turn_is_taken_once_there_is_room() {
    let mut chain = Chain::prepare(1);
    chain.init(0..1);
    // The folder itself and the anchor take the other two.
    if start_after(&mut chain, 0, "mount -t tmpfs -o nr_inodes=3 none /dev/shm && touch /dev/shm/junk") {
        let memory = format!("/proc/{}/root/dev/shm", chain.running[&0].0.id());
        chain.await_operators(0..1);
        chain.confirm(0..1);
        chain.goes_on();
        chain.each(0..1, &format!("! ls {memory} | grep -q turn && rm {memory}/junk"));
        chain.goes_on();
        chain.each(0..1, &format!("ls {memory} | grep -q turn"));
    }
}

/// As in a container that has the host's memory.
#[test]
fn a_turn_is_known_under_another_boot_id() {
    if rustix::fs::statvfs("/dev/shm").unwrap().f_fsid == 0 {
        return eprintln!("skipped: this kernel gives memory no id");
    }
    let Some(mut chain) = starts_as_another_user(OTHER_BOOT_ID) else { return };
    chain.await_operators(0..1);
    chain.confirm(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.restore(0..1);
    change_user(&chain);
    chain.start(0..1);
    chain.await_operators(0..1);
}

/// The usual user's anchor would count for nothing at its next start. This one cannot be read, as if we were not root.
#[test]
fn another_users_init_takes_no_turn() {
    let chain = Chain::prepare(1);
    if !can_give_files_away(&chain) {
        return;
    }
    let anchor = chain.folder.anchor(0).display().to_string();
    chain.each(0..1, &format!("touch {anchor} && chown 4321 {anchor}"));
    chain.init(0..1);
    chain.each(0..1, &format!("! ls {anchor}.turn-*"));
}

#[test]
fn a_turn_is_taken_for_an_anchor_that_is_named_within_shared_memory() {
    let (mut chain, memory) = (Chain::prepare(1), tempfile::tempdir_in("/dev/shm").unwrap());
    if !can_give_files_away(&chain) {
        return;
    }
    chain.set(0, &format!("anchor = {:?}", memory.path().join("anchor")));
    chain.launch();
    chain.kill(0..1);
    chain.each(0..1, &format!("chown -h 4321 {}.turn-*", chain.folder.anchor(0).display()));
    chain.start(0..1);
    chain.await_operators(0..1);
}

/// The name is of the right form. Only root can give the link away.
#[test]
fn a_stranger_cannot_pass_for_such_a_user() {
    let mut chain = Chain::launched(1);
    let link = format!("{}.turn-7-{}", chain.folder.anchor(0).display(), "5e".repeat(32));
    chain.kill(0..1);
    chain.each(0..1, &format!("ln -s / {link} && (chown -h 4321 {link} 2> /dev/null || true)"));
    chain.start(0..1);
    chain.needs_no_operator(0);
}
