//! Where a transfer's wait goes, from the traces of its block's leader and of the validator that answered it.

use std::collections::{BTreeMap, HashMap};

use rayon::prelude::*;
use serde::Serialize;
use tidewater_chain::{BlockId, Chain, Claim, Slot};
use tidewater_scenario::clock::Micros;

use super::latency::Traced;
use super::measure::Spans;
use crate::record::trace::Mark;

/// They end when the validator takes the transfer up, when it sends it, and when the leader has it; when the block closes,
/// arrives, is checked, is voted for and is final; and when the receipt is verified.
const STAGES: [&str; 9] = [
    "submitting",
    "holding",
    "forwarding",
    "waiting_for_close",
    "distribution",
    "checking",
    "syncing",
    "voting",
    "reply",
];

#[derive(Serialize)]
pub(super) struct Stage {
    pub(super) stage: &'static str,
    pub(super) mean_ms: Option<f64>,
    pub(super) p50_ms: Option<f64>,
    pub(super) p99_ms: Option<f64>,
    /// Its mean over the 1% of transfers whose whole wait was longest.
    pub(super) slowest_mean_ms: Option<f64>,
}

/// When things happened at one validator.
#[derive(Default)]
pub(super) struct Times {
    submitted: HashMap<u64, Micros>,
    forwarded: HashMap<u64, Micros>,
    queued: HashMap<u64, Micros>,
    pub(super) closed: HashMap<BlockId, Micros>,
    pub(super) rebuilt: HashMap<Slot, Micros>,
    pub(super) executed: HashMap<BlockId, Micros>,
    /// When it had all of a block, from its pieces or by its hash.
    pub(super) held: HashMap<BlockId, Micros>,
    pub(super) voted: HashMap<BlockId, Micros>,
    /// When certificates first made that slot or a later one final.
    finalized: BTreeMap<Slot, Micros>,
}

impl Times {
    pub(super) fn new(trace: &[(Micros, Mark)]) -> Self {
        let (mut times, mut halves) = (Self::default(), HashMap::<Slot, [bool; 2]>::new());
        for &(at_us, ref mark) in trace {
            match *mark {
                Mark::Submitted(ref tags) => note_first(&mut times.submitted, tags, at_us),
                Mark::Forwarded(ref tags) => note_first(&mut times.forwarded, tags, at_us),
                Mark::Queued(ref tags) => note_first(&mut times.queued, tags, at_us),
                Mark::Closed(block) => _ = times.closed.entry(block).or_insert(at_us),
                Mark::Rebuilt(slot) => _ = times.rebuilt.entry(slot).or_insert(at_us),
                Mark::Fetched(block) => _ = times.held.entry(block).or_insert(at_us),
                Mark::Executed(block) => {
                    times.held.entry(block).or_insert(at_us);
                    times.executed.entry(block).or_insert(at_us);
                }
                Mark::Voted(block) => _ = times.voted.entry(block).or_insert(at_us),
                Mark::Certified(claim) => {
                    let held = halves.entry(claim.slot()).or_default();
                    held[0] |= matches!(claim, Claim::FastFinal(_) | Claim::Notar(_));
                    held[1] |= matches!(claim, Claim::FastFinal(_) | Claim::Final(_));
                    if *held == [true; 2] && times.finalized.range(claim.slot()..).next().is_none() {
                        times.finalized.insert(claim.slot(), at_us);
                    }
                }
                Mark::Voting
                | Mark::Fenced(_)
                | Mark::Trailing(_)
                | Mark::Resigned(..)
                | Mark::GaveWay(_) => {}
            }
        }
        times
    }

    pub(super) fn final_at(&self, slot: Slot) -> Option<Micros> {
        self.finalized.range(slot..).next().map(|(_, at_us)| *at_us)
    }
}

fn note_first(times: &mut HashMap<u64, Micros>, tags: &[u64], at_us: Micros) {
    tags.iter().for_each(|tag| _ = times.entry(*tag).or_insert(at_us));
}

/// A stage that this validator went without, or that was overtaken by the next, took no time.
fn stages(transfer: &Traced, leader: &Times, home: &Times) -> Option<[Micros; STAGES.len()]> {
    let block = transfer.block;
    let executed = home.executed.get(&block).copied();
    // Another validator may have brought it to the leader first.
    let queued = *leader.queued.get(&transfer.tag)?;
    let ends = [
        home.submitted.get(&transfer.tag).map(|at_us| queued.min(*at_us)),
        home.forwarded.get(&transfer.tag).map(|at_us| queued.min(*at_us)),
        Some(queued),
        Some(*leader.closed.get(&block)?),
        home.rebuilt.get(&block.slot).copied().or(executed),
        executed,
        home.voted.get(&block).copied(),
        home.final_at(block.slot),
        Some(transfer.receipt_us),
    ];
    let mut reached = transfer.scheduled_us;
    Some(ends.map(|end| {
        let end = end.unwrap_or(reached).min(transfer.receipt_us).max(reached);
        end - std::mem::replace(&mut reached, end)
    }))
}

/// The split, and how many transfers it rests on.
pub(super) fn measure(chain: &Chain, times: &[Times], traced: &[Traced]) -> (Vec<Stage>, u64) {
    let split = |transfer: &Traced| {
        let leader = times.get(usize::from(chain.leader(transfer.block.slot)))?;
        stages(transfer, leader, times.get(usize::from(transfer.validator))?)
    };
    let mut waits: Vec<_> = traced.par_iter().filter_map(split).collect();
    waits.sort_unstable_by_key(|stages| stages.iter().sum::<Micros>());
    let slowest = &waits[waits.len() * 99 / 100..];
    let describe = |(place, stage): (usize, _)| {
        let column =
            |waits: &[[Micros; STAGES.len()]]| Spans::new(waits.iter().map(|stages| stages[place]).collect());
        let all = column(&waits);
        let (p50_ms, p99_ms) = (all.percentile_ms(50.0), all.percentile_ms(99.0));
        Stage { stage, mean_ms: all.mean_ms(), p50_ms, p99_ms, slowest_mean_ms: column(slowest).mean_ms() }
    };
    (STAGES.into_iter().enumerate().map(describe).collect(), waits.len() as u64)
}
