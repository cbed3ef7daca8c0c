//! A disk that is away during a start. This is a program of its own, for it stands in for the C library, and signals itself.

#![cfg(target_os = "linux")]

#[allow(dead_code, reason = "the store's tests use the rest")]
#[path = "../../store/tests/store/bad_sectors.rs"]
mod bad_sectors;
#[allow(dead_code, reason = "the cluster's tests use the rest")]
#[path = "cluster/harness.rs"]
mod harness;

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};
use tidewater_node::Hooks;
use tidewater_validator::{Note, Phase};

use crate::bad_sectors::{PAGE_BYTES, heal, spoil};
use crate::harness::Cluster;

#[tokio::test]
async fn a_validator_that_could_not_read_its_log_votes_once_it_can() {
    let mut cluster = Cluster::running(1).await;
    let config = cluster.configs[0].clone();
    let log = config.data_dir.join("log/00000000");
    cluster.wait_for(0, |_| log.metadata().unwrap().len() > 5 * PAGE_BYTES as u64).await;
    cluster.stop(0);
    spoil(&log, PAGE_BYTES);

    let (voting, votes) = mpsc::channel();
    let running = thread::spawn(move || {
        let mut starts = 0;
        tidewater_node::run(&config, || {
            starts += 1;
            let (dir, voting) = (config.data_dir.clone(), voting.clone());
            Ok(Hooks {
                // By then the start has given up on the page.
                machine: Some(Box::new(move |validator, _, _| {
                    heal(&dir);
                    Box::new(validator)
                })),
                notes: Some(Box::new(move |note| {
                    if matches!(note, Note::Phase(Phase::Voting)) {
                        let _ = voting.send(starts);
                    }
                })),
                ..Hooks::default()
            })
        })
    });
    let voted_in_start = votes.recv_timeout(Duration::from_secs(120));
    kill_process(getpid(), Signal::TERM).unwrap();
    running.join().unwrap().unwrap();
    // The signal may have cut the start off. That validator ends the process if its folder goes while it still runs.
    while votes.recv_timeout(Duration::from_secs(60)).is_ok() {}
    assert_eq!(voted_in_start, Ok(2), "it waits on a disk that is well");
}
