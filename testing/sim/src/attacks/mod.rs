//! Aimed attacks, which drawn seeds find only now and then. Each test states a promise, and fails while its attack works.

mod backlog;
mod backup;
mod bans;
mod barriers;
mod boundary;
mod by_hand;
mod clocks;
mod comebacks;
mod crash_loop;
mod damaged_everywhere;
mod deaf;
mod divided_window;
mod empty_after_a_partition;
mod empty_disk;
mod endless_snapshot;
mod example_44;
mod failing_seeds;
mod false_history;
mod forged_in_the_log;
mod hasty_leavers;
mod hidden_parent;
mod junk_ahead;
mod known_issues;
mod large_snapshot;
mod late_outcome;
mod long_stretch;
mod losing_block;
mod lost_slice;
mod mute_liar;
mod old_disk;
mod pinned_cursor;
mod prompt_liar;
mod recovered_weight;
mod relapse;
mod retired_keys;
mod rolled_back;
mod saved_snapshot;
mod second_absence;
mod second_word;
mod skipping_ahead;
mod spent_heights;
mod starving;
mod stragglers;
mod stutter;
mod thin_archive;
mod unseen_heal;

use std::time::Duration;

use tidewater_chain::{ValidatorId, Vote};
use tidewater_validator::{Command, Event, Machine, Message, Status, Time, Tuning, Validator};

use super::cluster::Cluster;
use super::world::World;
use super::{HostId, Micros, SECOND};

/// Decides what becomes of each message that a liar's honest self would send.
type Filter = Box<dyn FnMut(Time, &Validator, Message) -> Option<Message> + Send>;
/// Says more on an event, before the liar's honest self sees it.
type Interject = Box<dyn FnMut(Time, &Validator, &Event, &mut Vec<Command>) + Send>;

struct Scripted {
    inner: Box<dyn Machine>,
    filter: Filter,
    interject: Interject,
}

impl Machine for Scripted {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        (self.interject)(now, self.inner.validator(), &event, out);
        let mut commands = Vec::new();
        self.inner.handle(now, event, &mut commands);
        for mut command in commands {
            if let Command::Send { messages, .. } = &mut command {
                let all = std::mem::take(messages).into_iter();
                *messages = all.filter_map(|it| (self.filter)(now, self.inner.validator(), it)).collect();
            }
            out.push(command);
        }
    }

    fn deadline(&self) -> Time {
        self.inner.deadline()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

/// Puts a running host under a script, until it next restarts.
fn script(world: &mut World, host: HostId, filter: Filter, interject: Interject) {
    let mut process = world.hosts[host].process.take().expect("the host is running");
    process.machine = Box::new(Scripted { inner: process.machine, filter, interject });
    world.hosts[host].process = Some(process);
}

/// What is left of `message` from a liar who shows no certificate, and only the votes that it `sends`.
fn withhold(message: Message, sends: impl Fn(Vote) -> bool) -> Option<Message> {
    match message {
        Message::Certificate(_) | Message::Finality(_) | Message::Welcome(_) | Message::Suspected(..) => None,
        Message::Suspect(slot, _) => sends(Vote::Skip(slot)).then_some(message),
        Message::Votes(mut votes) => {
            votes.retain(|signed| sends(signed.vote));
            Some(Message::Votes(votes))
        }
        other => Some(other),
    }
}

/// Takes the oracle's eyes off all hosts, so that a run can go on past its first complaint.
fn blind_oracle(world: &mut World) {
    for host in &mut world.hosts {
        host.honest = false;
        world.oracle.on_crash(host.id);
    }
}

fn status(world: &World, host: HostId) -> Status {
    let host = &world.hosts[host];
    host.validator().expect("the host is running").status(host.clock(world.now))
}

/// Runs for half a minute, and gives the longest that `observer` stays in one window of `leader`'s.
fn longest_window(world: &mut World, cluster: &Cluster, leader: ValidatorId, observer: HostId) -> Micros {
    let (start, step) = (world.now, SECOND / 10);
    let windows = Vec::from_iter((1..=300).map(|steps| {
        while world.now < start + steps * step {
            assert_eq!(world.run_until(start + steps * step), Ok(()));
        }
        status(world, observer).window
    }));
    let led = windows.chunk_by(|a, b| a == b).filter(|it| cluster.chain.leader(it[0].first()) == leader);
    led.map(|it| it.len() as Micros * step).max().unwrap_or(0)
}

/// Has timeouts grow as they do after ten minutes with nothing final, without the wait.
fn past_the_last_resort() -> Tuning {
    Tuning { last_resort: Duration::ZERO, ..Tuning::default() }
}
