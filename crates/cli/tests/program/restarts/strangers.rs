//! Other users of a validator's machine.

use std::io::{Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::{fs, thread};

use rustix::process::{Uid, geteuid};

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
