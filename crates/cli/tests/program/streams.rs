//! Nodes whose stdout and stderr cannot be written.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use rustix::process::Signal;

use crate::common::{Folder, Process, eventually, free_ports, signal};

/// Both streams of the devnet, of a validator, of a follower and of a start that fails are `sink`.
fn outlive(sink: OwnedFd) {
    let (folder, port) = (Folder::new(), free_ports(1));
    let start = |arguments: &str| {
        let [stdout, stderr] = [(); 2].map(|()| sink.try_clone().unwrap());
        Process(folder.command(arguments).stdout(stdout).stderr(stderr).spawn().unwrap())
    };
    let ends_with = |mut process: Process, code| {
        eventually("it ends", || process.0.try_wait().unwrap().is_some());
        assert_eq!(process.0.wait().unwrap().code(), Some(code));
    };
    let serves_and_stops = |mut processes: Vec<Process>| {
        eventually("health", || {
            assert!(processes.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()), "one has died");
            // A devnet takes its anchors with it.
            folder.run("confirm --config validator-0/validator.toml");
            folder.path("first-receipt.json").exists()
                && folder.run(&format!("status --api 127.0.0.1:{}", port + 1)).status.success()
        });
        for process in processes {
            signal(process.0.id().into(), Signal::TERM);
            ends_with(process, 0);
        }
    };
    serves_and_stops(vec![start(&format!("devnet --dir . --validators 1 --api-port {port}"))]);
    serves_and_stops(vec![
        start("run --config validator-0/validator.toml"),
        start(&format!("follow --api 127.0.0.1:{} --sources 127.0.0.1:{port}", port + 1)),
    ]);
    ends_with(start("run --config missing.toml"), 1);
}

#[test]
fn nodes_outlive_a_reader_that_has_gone() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    outlive(writer.into());
}

#[test]
fn nodes_outlive_a_reader_that_is_stuck() {
    let (mut writer, _reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    outlive(writer.into());
}

#[test]
#[cfg(target_os = "linux")]
fn nodes_outlive_a_log_on_a_full_disk() {
    outlive(File::create("/dev/full").unwrap().into());
}
