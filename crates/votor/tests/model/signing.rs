//! A witness's one word for each slot, across kills, power cuts and runs of release 0.1.0, in a model with one slot to a window.
//!
//! The witness resumes at every start, so its log is taken to be whole. A lying leader shows it either of two blocks at any time.

use std::collections::BTreeSet;

const WINDOWS: usize = 3;

type Seals = [Option<bool>; WINDOWS];

/// What is beside the anchor.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    from: usize,
    seals: Seals,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Process {
    is_old_release: bool,
    /// The first window that it may speak in. It rises as blocks become final, which no sync has to cover.
    from: usize,
    seen: Seals,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    process: Option<Process>,
    /// The synced reach ends just before this window.
    reach: usize,
    record: Option<Record>,
    /// What the kernel has last written back, if the record is on a device.
    written_back: Option<Record>,
    has_old_mark: bool,
    /// What it has said, in any of its lives.
    said: Seals,
}

/// Each leaves out one part of the rule.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    SpeaksBeforeRecording,
    SpeaksBeyondReach,
    BelievedAfterReboot,
    BelievedAfterOldRelease,
    ForgetsWithoutRaisingFrom,
}

fn starts(state: State, flaw: Option<Flaw>) -> [State; 2] {
    let record = state.record.filter(|_| !state.has_old_mark || flaw == Some(Flaw::BelievedAfterOldRelease));
    let unrecorded = Record { from: state.reach, seals: Seals::default() };
    let process =
        |is_old_release, Record { from, seals }| Some(Process { is_old_release, from, seen: seals });
    [
        State { process: process(false, record.unwrap_or(unrecorded)), record, has_old_mark: false, ..state },
        State { process: process(true, unrecorded), has_old_mark: true, ..state },
    ]
}

fn with_seal(state: State, mut process: Process, window: usize, seal: Option<bool>) -> State {
    process.seen[window] = seal;
    State { process: Some(process), ..state }
}

/// There are none if the witness can now give a second word.
fn successors(state: State, flaw: Option<Flaw>) -> Option<Vec<State>> {
    let after_reboot = state.written_back.filter(|_| flaw == Some(Flaw::BelievedAfterReboot));
    let mut next = vec![
        State { process: None, ..state },
        State { process: None, record: after_reboot, ..state },
        State { written_back: state.record, ..state },
    ];
    let Some(process) = state.process else { return Some([&next[..], &starts(state, flaw)].concat()) };
    next.push(State { reach: WINDOWS.min(state.reach + 1), ..state });
    if !process.is_old_release {
        let from = if flaw == Some(Flaw::ForgetsWithoutRaisingFrom) { 0 } else { process.from };
        let from = from.max(state.record.map_or(process.from, |it| it.from));
        next.push(State { record: Some(Record { from, seals: process.seen }), ..state });
    }
    for window in process.from..WINDOWS {
        if window == process.from {
            next.push(with_seal(state, Process { from: window + 1, ..process }, window, None));
        }
        let Some(block) = process.seen[window] else {
            next.extend([false, true].map(|block| with_seal(state, process, window, Some(block))));
            continue;
        };
        let is_recorded = state.record.is_some_and(|it| it.seals[window] == Some(block));
        if (is_recorded || process.is_old_release || flaw == Some(Flaw::SpeaksBeforeRecording))
            && (window < state.reach || flaw == Some(Flaw::SpeaksBeyondReach))
        {
            let mut spoken = state;
            if *spoken.said[window].get_or_insert(block) != block {
                return None;
            }
            next.push(spoken);
        }
    }
    Some(next)
}

fn speaks_once(flaw: Option<Flaw>) -> bool {
    let after_init = State { record: Some(Record::default()), ..State::default() };
    let (mut seen, mut stack) = (BTreeSet::from([after_init]), vec![after_init]);
    while let Some(state) = stack.pop() {
        let Some(next) = successors(state, flaw) else { return false };
        stack.extend(next.into_iter().filter(|&it| seen.insert(it)));
    }
    println!("{} states", seen.len());
    assert!(seen.iter().any(|it| it.said.iter().all(Option::is_some)), "it never speaks");
    true
}

#[test]
fn a_witness_speaks_once_across_kills_power_cuts_and_downgrades() {
    assert!(speaks_once(None));
}

#[test]
fn a_witness_speaks_twice_without_any_one_part_of_the_rule() {
    use Flaw::*;
    for flaw in [
        SpeaksBeforeRecording,
        SpeaksBeyondReach,
        BelievedAfterReboot,
        BelievedAfterOldRelease,
        ForgetsWithoutRaisingFrom,
    ] {
        assert!(!speaks_once(Some(flaw)), "{flaw:?}");
    }
}
