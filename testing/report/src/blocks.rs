//! How each final block spread and was voted on, from the validators' own traces.

use std::fmt::{self, Display, Formatter};

use rayon::prelude::*;
use serde::Serialize;
use tidewater_chain::{Chain, Header, Slot, ValidatorId};
use tidewater_scenario::clock::{Micros, to_seconds};
use tidewater_scenario::plan::Plan;

use super::history::History;
use super::measure::Spans;
use super::phases::{self, Ends};
use super::split::Times;
use super::summary::figure;

#[derive(Serialize)]
pub(super) struct Spread {
    /// The longest that an honest validator went without an honest leader's block, and without a liar's.
    honest_block_held_max_ms: Option<f64>,
    liars_block_held_max_ms: Option<f64>,
    /// The median of `voting_p50_ms` over the first third of the blocks, and over the last.
    voting_early_ms: Option<f64>,
    voting_late_ms: Option<f64>,
    pub(super) by_block: Vec<Journey>,
}

/// One final block, at the honest validators that were voting and connected from its close until they held it.
#[derive(Serialize)]
pub(super) struct Journey {
    slot: Slot,
    pub(super) closed_s: f64,
    transfers: u32,
    honest: bool,
    /// From its close. One that never held it before the run ended has waited for ever.
    pub(super) held_p50_ms: Option<f64>,
    held_p99_ms: Option<f64>,
    pub(super) held_max_ms: Option<f64>,
    /// From a validator's own vote until the block was final there.
    pub(super) voting_p50_ms: Option<f64>,
    #[serde(skip)]
    pub(super) ends: Vec<(ValidatorId, Ends)>,
}

pub(super) fn measure(
    plan: &Plan,
    chain: &Chain,
    history: &History,
    times: &[Times],
    finals: &[(Micros, Header)],
) -> Spread {
    let journey = |(_, header): &(Micros, Header)| {
        let (block, leader) = (header.id(&chain.id()), chain.leader(header.slot));
        let closed_us = *times[usize::from(leader)].closed.get(&block)?;
        let (mut held, mut voting, mut all_ends) = (Vec::new(), Vec::new(), Vec::new());
        for (id, times) in plan.ids().zip(times).filter(|(id, _)| plan.is_honest(*id)) {
            let held_us = times.held.get(&block).copied();
            let during = closed_us..held_us.unwrap_or(Micros::MAX - 1);
            if history.was_up(id, &during) && !history.was_cut_off(plan, id, &during) {
                held.push(held_us.map_or(Micros::MAX, |at_us| at_us.saturating_sub(closed_us)));
                let [executed, voted] = [&times.executed, &times.voted].map(|it| it.get(&block).copied());
                let arrived = times.rebuilt.get(&block.slot).copied().or(held_us);
                all_ends.push((
                    id,
                    phases::ends(closed_us, [arrived, executed, voted, times.final_at(block.slot)]),
                ));
                let ends = times.voted.get(&block).zip(times.final_at(block.slot));
                voting.extend(ends.map(|(voted_us, final_us)| final_us.saturating_sub(*voted_us)));
            }
        }
        let held = Some(Spans::new(held)).filter(|held| held.count() > 0)?;
        Some(Journey {
            slot: header.slot,
            closed_s: to_seconds(closed_us.checked_sub(history.load.start)?),
            transfers: header.transfers,
            honest: plan.is_honest(leader),
            held_p50_ms: held.percentile_ms(50.0),
            held_p99_ms: held.percentile_ms(99.0),
            held_max_ms: held.percentile_ms(100.0),
            voting_p50_ms: Spans::new(voting).percentile_ms(50.0),
            ends: all_ends,
        })
    };
    let by_block: Vec<_> = finals.par_iter().filter_map(journey).collect();
    let held_max_ms = |honest| {
        let blocks = by_block.iter().filter(|block| block.honest == honest);
        blocks.map(|block| block.held_max_ms.unwrap_or(f64::INFINITY)).reduce(f64::max)
    };
    let third = by_block.len() / 3;
    Spread {
        honest_block_held_max_ms: held_max_ms(true),
        liars_block_held_max_ms: held_max_ms(false),
        voting_early_ms: median_voting_ms(&by_block[..third]),
        voting_late_ms: median_voting_ms(&by_block[by_block.len() - third..]),
        by_block,
    }
}

fn median_voting_ms(blocks: &[Journey]) -> Option<f64> {
    let mut times: Vec<_> = blocks.iter().filter_map(|block| block.voting_p50_ms).collect();
    times.sort_by(f64::total_cmp);
    times.get(times.len() / 2).copied()
}

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [honest, early, late] =
            [self.honest_block_held_max_ms, self.voting_early_ms, self.voting_late_ms]
                .map(|ms| figure(ms, 0));
        let liars = self.liars_block_held_max_ms.map(|ms| format!(", and a liar's within {ms:.0} ms"));
        write!(f, "all held an honest block within {honest} ms{}; ", liars.unwrap_or_default())?;
        write!(f, "vote to final {early} ms early in the run, and {late} ms late")
    }
}
