//! A vote is on the disk before it leaves, and so is a final block before the attestation of its snapshot.
//!
//! Killing a process cannot show that, for the kernel keeps its writes. So
//! validators run under `strace`, and the order of their system calls is checked.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::process;

use tidewater_chain::{Parameters, Record};
use tidewater_node::Hooks;
use tidewater_validator::{Command, Event, Machine, Message, Time, Validator};

use crate::harness::Cluster;

const BLOCKS: u64 = 18;

/// Begins the write that shows in the trace that a vote is about to leave.
const MARK: &[u8] = b"leaving";

struct Marking {
    validator: Validator,
    nowhere: File,
    /// By height, the certificates of final blocks, which their records in the log have.
    finals: BTreeMap<u64, Vec<u8>>,
}

impl Machine for Marking {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        self.validator.handle(now, event, out);
        for command in out {
            if let Command::Write(Record::Final { block, finality: finality @ Some(_) }) = command {
                self.finals.insert(block.header().height, borsh::to_vec(finality).unwrap());
            }
            let Command::Send { messages, .. } = command else { continue };
            for message in messages {
                if let Message::Snapshot(tidewater_snapshot::Message::Attest(it)) = message
                    && let Some(record) = self.finals.get(&it.height)
                {
                    self.nowhere.write_all(&[MARK, record].concat()).unwrap();
                }
                let Message::Votes(votes) = message else { continue };
                for vote in votes {
                    self.nowhere.write_all(&[MARK, &vote.signature.0].concat()).unwrap();
                }
            }
        }
    }

    fn deadline(&self) -> Time {
        self.validator.deadline()
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}

#[tokio::test]
#[ignore = "`no_vote_leaves_before_its_sync` runs it under strace"]
async fn traced() {
    let mut cluster = Cluster::with(2, Parameters { replay_window: 8, ..Parameters::default() });
    for id in 0..2 {
        let nowhere = File::create("/dev/null").unwrap();
        let mark = |validator, _, _| {
            Box::new(Marking { validator, nowhere, finals: BTreeMap::new() }) as Box<dyn Machine>
        };
        cluster.start_with(id, Hooks { machine: Some(Box::new(mark)), ..Hooks::default() });
    }
    cluster.wait_for(0, |status| status.height >= BLOCKS).await;
}

/// One line for each call, in the order that they returned, with all bytes spelled `\xNN`.
fn trace() -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    let output = process::Command::new("strace")
        .args("-f -z -xx -s 4096 -e trace=write,pwrite64,fsync,fdatasync -o".split(' '))
        .args([file.path(), &std::env::current_exe().unwrap()])
        .args(["--ignored", "--exact", "durability::traced"])
        .output()
        .expect("this test needs strace: install it");
    assert!(output.status.success(), "{output:?}");
    fs::read_to_string(file.path()).unwrap()
}

#[test]
fn no_vote_leaves_before_its_sync() {
    let (trace, mark) = (trace(), MARK.iter().map(|byte| format!("\\x{byte:02x}")).collect::<String>());
    // What has been written: by file descriptor, until that is synced.
    let (mut unsynced, mut durable) = (BTreeMap::<&str, Vec<&str>>::new(), Vec::new());
    let mut votes = 0;
    for (call, arguments) in trace.lines().filter_map(|line| line.split_once('(')) {
        // A thread that exits meanwhile makes `strace` break the line: `fdatasync(31 <unfinished ...>`.
        let descriptor = arguments.split([',', ')', ' ']).next().unwrap();
        let bytes = arguments.split('"').nth(1).unwrap_or_default();
        if call.ends_with("sync") {
            durable.extend(unsynced.remove(descriptor).unwrap_or_default());
        } else if let Some(signature) = bytes.strip_prefix(&mark) {
            assert!(durable.iter().any(|bytes| bytes.contains(signature)), "signature {votes} left unsynced");
            votes += 1;
        } else {
            unsynced.entry(descriptor).or_default().push(bytes);
        }
    }
    assert!(votes >= BLOCKS, "the trace shows only {votes} votes");
}
