//! When the validators finished each phase of a block, and how the last of them differ from the rest.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::Serialize;
use tidewater_chain::ValidatorId;
use tidewater_scenario::clock::{Micros, to_ms};
use tidewater_scenario::plan::Plan;
use tidewater_scenario::stake;

use super::cost::{Cost, total};
use super::machines::Conditions;
use super::measure::{NEVER, Spans};
use super::summary::figure;

/// A validator has all of the block, has executed it, has sent its synced vote, and knows it to be final.
const PHASES: [&str; 4] = ["held", "checked", "voted", "final"];

/// When one validator ended each phase of one block, from the block's close.
pub(super) type Ends = [Micros; PHASES.len()];

/// A phase that a validator went without, or that the next overtook, ends with the next.
pub(super) fn ends(closed_us: Micros, marks: [Option<Micros>; PHASES.len()]) -> Ends {
    let mut ends = marks.map(|at_us| at_us.map_or(NEVER, |at_us| at_us.saturating_sub(closed_us)));
    // Certificates can come before the block, but nothing is final at a validator until that has executed it.
    ends[3] = ends[3].max(ends[1]);
    (0..PHASES.len() - 1).rev().for_each(|phase| ends[phase] = ends[phase].min(ends[phase + 1]));
    ends
}

#[derive(Serialize)]
pub(super) struct Phases {
    phases: Vec<Phase>,
    /// Nine tenths of the validators, and the tenth whose blocks were final latest, each against its own region.
    first_nine_tenths: Group,
    last_tenth: Group,
}

/// When half of the validators, nine tenths and all had ended it.
#[derive(Serialize)]
struct Phase {
    phase: &'static str,
    /// Each is the median over the blocks.
    typical_ms: [Option<f64>; 3],
    /// Each is the worst over the blocks.
    worst_ms: [Option<f64>; 3],
}

/// Means over some validators.
#[derive(Serialize)]
struct Group {
    /// How long each phase lasted, in the validator's median block.
    phase_ms: [Option<f64>; PHASES.len()],
    stake_percent: Option<f64>,
    cores: Option<f64>,
    /// Threads that could have run, and had no core.
    queued_threads: Option<f64>,
    sync_ms: Option<f64>,
    machine_busy_percent: Option<f64>,
    machine_stolen_percent: Option<f64>,
    machine_drops_per_s: Option<f64>,
}

/// `blocks` has each block's ends at each validator that counts for it, and `machines` is by host.
pub(super) fn measure(
    plan: &Plan,
    blocks: &[Vec<(ValidatorId, Ends)>],
    cost: &Cost,
    machines: &[Option<Conditions>],
) -> Phases {
    let mut by_validator = BTreeMap::<ValidatorId, Vec<Ends>>::new();
    blocks.iter().flatten().for_each(|&(id, ends)| by_validator.entry(id).or_default().push(ends));
    let usual = |(id, all): (ValidatorId, Vec<Ends>)| {
        (id, std::array::from_fn(|phase| rank(all.iter().map(|ends| ends[phase]), 50)))
    };
    let mut validators: Vec<(ValidatorId, Ends)> = by_validator.into_iter().map(usual).collect();
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    validators.iter().for_each(|(id, ends)| regions.entry(plan.region(*id)).or_default().push(ends[3]));
    let regions: BTreeMap<_, _> =
        regions.into_iter().map(|(region, ends)| (region, rank(ends, 50))).collect();
    validators.sort_by_key(|(id, ends)| i128::from(ends[3]) - i128::from(regions[&plan.region(*id)]));
    let (first, last) = validators.split_at(validators.len() * 9 / 10);
    let [first_nine_tenths, last_tenth] = [first, last].map(|members| group(plan, members, cost, machines));
    Phases {
        phases: (0..PHASES.len()).map(|place| phase(place, blocks)).collect(),
        first_nine_tenths,
        last_tenth,
    }
}

/// By nearest rank.
fn rank(spans: impl IntoIterator<Item = Micros>, percent: usize) -> Micros {
    let mut spans = Vec::from_iter(spans);
    spans.sort_unstable();
    spans.get((spans.len() * percent).div_ceil(100).max(1) - 1).copied().unwrap_or(NEVER)
}

fn phase(place: usize, blocks: &[Vec<(ValidatorId, Ends)>]) -> Phase {
    let over_blocks = [50, 90, 100].map(|percent| {
        Spans::new(
            blocks.iter().map(|block| rank(block.iter().map(|(_, ends)| ends[place]), percent)).collect(),
        )
    });
    let at = |percent| over_blocks.each_ref().map(|spans| spans.percentile_ms(percent));
    Phase { phase: PHASES[place], typical_ms: at(50.0), worst_ms: at(100.0) }
}

fn group(
    plan: &Plan,
    members: &[(ValidatorId, Ends)],
    cost: &Cost,
    machines: &[Option<Conditions>],
) -> Group {
    let mean = |value: &dyn Fn(ValidatorId, &Ends) -> Option<f64>| {
        let values: Vec<_> = members.iter().filter_map(|(id, ends)| value(*id, ends)).collect();
        Some(values.iter().sum::<f64>() / values.len() as f64).filter(|mean| mean.is_finite())
    };
    let spender = |id| cost.by_validator.iter().find(|spender| spender.validator == id);
    let machine = |id| machines[plan.placement[usize::from(id)]];
    let sync_ms = |id| {
        let counted = |name| Some(total(&spender(id)?.counters, name));
        Some(1000.0 * counted("sync_seconds_sum")? / counted("sync_seconds_count")?)
            .filter(|ms| ms.is_finite())
    };
    Group {
        phase_ms: std::array::from_fn(|phase| {
            let began = |ends: &Ends| phase.checked_sub(1).map_or(0, |before| ends[before]);
            mean(&|_, ends| (ends[phase] != NEVER).then(|| to_ms(ends[phase] - began(ends))))
        }),
        stake_percent: mean(&|id, _| Some(stake::to_percent(plan.stake_of([id])))),
        cores: mean(&|id, _| Some(spender(id)?.cores)),
        queued_threads: mean(&|id, _| spender(id).map(|spender| spender.queued_s / spender.seconds)),
        sync_ms: mean(&|id, _| sync_ms(id)),
        machine_busy_percent: mean(&|id, _| Some(machine(id)?.busy_percent)),
        machine_stolen_percent: mean(&|id, _| Some(machine(id)?.stolen_percent)),
        machine_drops_per_s: mean(&|id, _| Some(machine(id)?.drops_per_s)),
    }
}

fn slashed(times: &[Option<f64>]) -> String {
    Vec::from_iter(times.iter().map(|ms| figure(*ms, 0))).join("/")
}

impl Display for Phases {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let phases = self.phases.iter().map(|it| format!("{} {}", it.phase, slashed(&it.typical_ms)));
        let phases = Vec::from_iter(phases).join(", ");
        writeln!(f, "phases   {phases} (ms from a typical block's close, half/nine tenths/all)")?;
        writeln!(f, "first    {}", self.first_nine_tenths)?;
        write!(f, "last     {}", self.last_tenth)
    }
}

impl Display for Group {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [cores, queued] = [self.cores, self.queued_threads].map(|it| figure(it, 2));
        let [sync, busy, stolen, drops] =
            [self.sync_ms, self.machine_busy_percent, self.machine_stolen_percent, self.machine_drops_per_s]
                .map(|it| figure(it, 0));
        write!(f, "phases of {} ms; {cores} cores, {queued} threads without one, ", slashed(&self.phase_ms))?;
        write!(f, "syncs of {sync} ms; machines {busy}% busy, {stolen}% stolen, {drops} drops a second")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phase_that_was_left_out_takes_no_time_and_finality_waits_for_the_block() {
        assert_eq!(ends(100, [110, 120, 130, 140].map(Some)), [10, 20, 30, 40]);
        assert_eq!(ends(100, [None, Some(150), None, Some(140)]), [50; 4]);
        assert_eq!(ends(100, [Some(110), None, None, Some(140)]), [10, NEVER, NEVER, NEVER]);
    }

    #[test]
    fn one_slow_validator_is_the_tail_and_one_slow_block_is_the_worst() {
        let block = |delay: Micros| Vec::from_iter((0..10).map(|id| (id, [(u64::from(id) + 1) * delay; 4])));
        let mut blocks = [1000, 1000, 5000].map(block);
        blocks[2][9].1 = [NEVER; 4];
        let measured = phase(0, &blocks);
        assert_eq!(measured.typical_ms, [Some(5.0), Some(9.0), Some(10.0)]);
        assert_eq!(measured.worst_ms, [Some(25.0), Some(45.0), None]);
    }
}
