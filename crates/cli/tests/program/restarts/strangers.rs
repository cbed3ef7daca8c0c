//! Other users of a validator's machine.

use std::io::{Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::{fs, thread};

use rustix::process::{Uid, geteuid};

use super::anchors::start_after;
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

/// Every start looks for the anchors of release 0.1.0 in shared memory, where `fusermount` lets any user mount over a file of
/// its own. Nobody else may look at such a mount, or with `allow_other` it never answers. Only root can act in another's name.
#[test]
fn a_strangers_mount_in_shared_memory_neither_stops_nor_hangs_a_start() {
    let mut chain = Chain::launched(1);
    let name = format!("/dev/shm/tidewater-{}", chain.folder.anchor(0).file_name().unwrap().display());
    let names = [format!("{name}.0"), name];
    for more in ["", ",allow_other"] {
        chain.running.clear();
        let options = format!("rootmode=100000,user_id={NOBODY},group_id={NOBODY}{more}");
        let mount = |fd: u8, at: &str| {
            format!("touch {at} && exec {fd}<> /dev/fuse && mount -ci -t fuse -o fd={fd},{options} none {at}")
        };
        if start_after(&mut chain, &format!("{} && {}", mount(3, &names[0]), mount(4, &names[1]))) {
            chain.needs_no_operator(0);
        }
        names.iter().for_each(|name| drop(fs::remove_file(name)));
    }
}
