//! Commands in a container: as its first process, or outside the network of the validator that they are for.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use rustix::process::Signal;

use crate::chain::Chain;
use crate::common::{Process, eventually, signal};

/// The program in the `namespaces` of its own, if this user may make them.
fn contained(chain: &Chain, namespaces: &str, arguments: &str) -> Option<Command> {
    let unshare = |program: &str| {
        let mut command = Command::new("unshare");
        command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
        command.args(namespaces.split(' ')).arg(program).current_dir(chain.folder.path(""));
        command
    };
    if !unshare("true").status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: this user may not make namespaces");
        return None;
    }
    let mut command = unshare(env!("CARGO_BIN_EXE_tidewater"));
    command.args(arguments.split(' ')).env_remove("HOME");
    Some(command)
}

/// Checks that either signal ends `command` as the first process, while it waits for a node's first answer.
fn ends_on_either_signal(command: &str) {
    let chain = Chain::prepare(1);
    let payee = chain.folder.account("payee");
    chain.folder.write("list.csv", &payee);
    chain.folder.write("lines.csv", format!("{payee},500"));
    for (with, status) in [(Signal::TERM, 143), (Signal::INT, 130)] {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let command = format!("{} --api {}", command.replace("PAYEE", &payee), silent.local_addr().unwrap());
        let Some(mut command) = contained(&chain, "--pid --fork --kill-child", &command) else { return };
        let mut container = Process(command.spawn().unwrap());
        silent.set_nonblocking(true).unwrap();
        let mut asked = None;
        eventually("it asks", || {
            asked = silent.accept().ok();
            asked.is_some()
        });
        let child = fs::read_to_string(format!("/proc/{0}/task/{0}/children", container.0.id())).unwrap();
        signal(child.trim().parse().unwrap(), with);
        eventually("it ends", || container.0.try_wait().unwrap().is_some());
        assert_eq!(container.0.wait().unwrap().code(), Some(status));
    }
}

#[test]
fn watch_ends_on_either_signal_as_the_first_process() {
    ends_on_either_signal("watch list.csv --from 1 --cursor cursor");
}

#[test]
fn a_command_that_has_yet_to_sign_ends_on_either_signal_as_the_first_process() {
    ends_on_either_signal("transfer --key shop.key --to PAYEE --amount 500");
    ends_on_either_signal("freeze PAYEE --key shop.key");
    ends_on_either_signal("pay lines.csv --key shop.key --journal j --dry-run");
}

#[test]
fn confirm_from_another_network_is_told_to_run_in_the_container() {
    let chain = Chain::launched(1);
    let Some(mut command) = contained(&chain, "--net", &Chain::on(0, "confirm")) else { return };
    let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(said.contains("must run in its container"), "{said}");
}
