//! Other users of a validator's machine.

use std::io::{Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::{fs, thread};

use rustix::process::{Uid, geteuid};

use super::anchors::start_in;
use super::chain::Chain;
use crate::common::eventually;

const NOBODY: u32 = 65534;

/// Looks up the validator's socket as anyone can, takes its name while the validator is down, and tells all who call that
/// their word is taken. It does so as another user, if this one may become another.
fn squatted() -> Chain {
    let mut chain = Chain::launched(1);
    let folder = fs::metadata(chain.folder.path("v0/data")).unwrap();
    let (start, mut name) = (format!("tidewater/{}/{}/", folder.dev(), folder.ino()), None);
    eventually("a socket", || {
        let sockets = String::from_utf8_lossy(&fs::read("/proc/net/unix").unwrap()).into_owned();
        let mut names = sockets.lines().filter_map(|line| Some(line.split_once('@')?.1));
        name = names.find(|name| format!("{name}/").starts_with(&start)).map(str::to_owned);
        name.is_some()
    });
    chain.kill(0..1);
    let take = move || {
        if geteuid().is_root() {
            rustix::thread::set_thread_uid(Uid::from_raw(NOBODY)).unwrap();
        }
        UnixListener::bind_addr(&SocketAddr::from_abstract_name(name.unwrap()).unwrap()).unwrap()
    };
    let listener = thread::spawn(take).join().unwrap();
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            let _ = caller.read(&mut [0; 64]).and_then(|_| caller.write_all(b"\"taken\""));
        }
    });
    chain
}

#[test]
fn none_can_keep_a_confirmation_from_the_validator() {
    let mut chain = squatted();
    chain.reboot(0..1);
    chain.start(0..1);
    chain.await_operators(0..1);
    chain.confirm(0..1);
    assert_ne!(chain.status(0)["unanswered"]["confirmed"], false, "another has answered");
    chain.goes_on();
}

#[test]
fn nor_answer_for_one_that_is_down() {
    if !geteuid().is_root() {
        return eprintln!("skipped: only root can play another user");
    }
    squatted().folder.fails(&Chain::on(0, "confirm"), &["no validator is running", "user 65534"]);
}

/// Its name is plain to see before a reboot, and free after it. Only root can give the file to another user, but it is as
/// useless if anyone may write it.
#[test]
fn nor_keep_an_anchor_from_it_by_taking_the_name() {
    let mut chain = Chain::launched(1);
    let name = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.reboot(0..1);
    chain.each(0..1, &format!("touch {name} && (chown {NOBODY} {name} 2> /dev/null || chmod 666 {name})"));
    chain.start(0..1);
    chain.await_operators(0..1);
    chain.confirm(0..1);
    for line in ["true".to_owned(), format!("rm {name}")] {
        chain.goes_on();
        chain.kill(0..1);
        chain.each(0..1, &line);
        chain.start(0..1);
        chain.needs_no_operator(0);
    }
}

/// Where `fs.protected_hardlinks` is 0, any user can give another's file a second name, as its owner does here.
#[test]
fn nor_hide_an_anchor_by_linking_to_it() {
    let (mut chain, links) = (Chain::launched(1), tempfile::tempdir_in("/dev/shm").unwrap());
    let (name, link) = (chain.folder.anchor(0).display().to_string(), links.path().join("link"));
    for line in [format!("ln {name} {}", link.display()), format!("ln {name} {name}.0")] {
        chain.kill(0..1);
        chain.each(0..1, &line);
        chain.start(0..1);
        chain.needs_no_operator(0);
    }
}

/// One that nothing has been written to is not known for ours while it has two names, and comes first by its name afterwards.
#[test]
fn nor_put_a_blank_one_in_its_place() {
    let mut chain = Chain::launched(1);
    let name = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.each(0..1, &format!("umask 077 && head -c 32 /dev/zero > {name}.0"));
    chain.start(0..1);
    chain.needs_no_operator(0);
}

/// `fusermount` lets any user mount over a file of its own, and nobody else may then even look at that. Only root can do so
/// in another's name.
#[test]
fn nor_stop_a_start_by_mounting_something_there() {
    let mut chain = Chain::launched(1);
    let name = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.reboot(0..1);
    let options = format!("fd=3,rootmode=100000,user_id={NOBODY},group_id={NOBODY}");
    let mount = |at: &str| format!("touch {at} && mount -i -t fuse -o {options} none {at} 3<> /dev/fuse");
    let mounts = format!("{} && {}", mount(&name), mount(&format!("{name}.0")));
    if start_in(&mut chain, 0, &["--mount"], &mounts) {
        eventually("it starts", || {
            assert!(!chain.folder.read("0.log").contains("error: "), "a stranger has stopped it");
            !chain.status(0).is_null()
        });
        assert!(chain.folder.read("0.log").contains("the anchor has another name"));
    }
}

/// With `user_allow_other`, all may look at such a mount. It can then pose as any file, or like these never answer.
#[test]
fn nor_hang_it_with_a_mount_that_is_open_to_all() {
    let mut chain = Chain::launched(1);
    let name = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.reboot(0..1);
    let options = format!("rootmode=100000,user_id={NOBODY},group_id={NOBODY},allow_other");
    let mount = |fd: u8, at: &str| {
        format!("touch {at} && exec {fd}<> /dev/fuse && mount -ci -t fuse -o fd={fd},{options} none {at}")
    };
    let mounts = format!("{} && {}", mount(3, &name), mount(4, &format!("{name}.0")));
    if start_in(&mut chain, 0, &["--mount"], &mounts) {
        eventually("it starts", || chain.folder.read("0.log").contains("the anchor has another name"));
        chain.await_operators(0..1);
    }
}
