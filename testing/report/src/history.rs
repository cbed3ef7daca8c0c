//! The run as its logs tell it: when the load ran, what went wrong, and who was down when.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::Deserialize;
use tidewater_api::EpochsPage;
use tidewater_chain::{Chain, ValidatorId};
use tidewater_scenario::clock::{Micros, SECOND, to_seconds};
use tidewater_scenario::fault::Fault;
use tidewater_scenario::files;
use tidewater_scenario::plan::Plan;
use tidewater_scenario::stake::TOTAL_STAKE;

use crate::record::trace::{self, Mark};
use crate::record::{Happening, INSIDE_DIR, LOG_SUFFIX, Line};

pub(super) struct History {
    /// The logs' lines in order of time, without the requests.
    pub(super) lines: Vec<Line>,
    /// Each validator's trace.
    pub(super) traces: Vec<Vec<(Micros, Mark)>>,
    pub(super) load: Range<Micros>,
    /// For each validator, when it was dead, paused, back but not yet voting, or outside the committee.
    pub(super) outages: Vec<Vec<Range<Micros>>>,
    /// For each, when it trailed while those who did, and those who were down, were at most a fifth. That excuses nobody else.
    pub(super) spared: Vec<Vec<Range<Micros>>>,
    /// When each boundary block was first seen to be final.
    pub(super) boundaries_us: Vec<Micros>,
}

impl History {
    /// It also teaches `chain` the changes that are in the record.
    pub(super) fn read(plan: &Plan, chain: &Chain, dir: &Path) -> Result<Self> {
        let logs = files::list(dir, LOG_SUFFIX)?.into_par_iter().map(|path| files::read_lines::<Line>(&path));
        let mut lines: Vec<_> = logs.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect();
        learn_epochs(chain, &lines);
        lines.retain(|line| !matches!(line.happening, Happening::Request(_)));
        lines.sort_by_key(|line| line.at_us);
        let load = lines.iter().find_map(|line| match line.happening {
            Happening::Load { start_us, end_us } => Some(start_us..end_us),
            _ => None,
        });
        let load = load.with_context(|| format!("{} holds no record of a load", dir.display()))?;
        // What befalls a host after the run is no fault of it.
        let drained = lines.iter().rfind(|line| matches!(line.happening, Happening::Drained));
        let over_us = drained.map_or(Micros::MAX, |line| line.at_us);
        lines.retain(|line| line.at_us <= over_us || !matches!(line.happening, Happening::Fault(_)));
        let traces = plan.ids().into_par_iter().map(|id| trace::read(&dir.join(INSIDE_DIR), id));
        let reached_us = |height| {
            let reaches = |line: &&Line| matches!(&line.happening, Happening::Event { event, .. } if event["header"]["height"].as_u64() >= Some(height));
            Some(lines.iter().find(reaches)?.at_us)
        };
        let boundaries_us =
            chain.epochs().skip(1).map_while(|epoch| reached_us(epoch.first_height - 1)).collect();
        let (traces, outages, spared) = (traces.collect::<Result<_>>()?, Vec::new(), Vec::new());
        let mut history = Self { lines, boundaries_us, traces, load, outages, spared };
        history.outages = plan
            .ids()
            .into_par_iter()
            .map(|id| [history.find_outages(id), history.out_of_office(plan, id)].concat())
            .collect();
        let trailed: Vec<_> = plan.ids().into_par_iter().map(|id| history.trailed(id)).collect();
        let stake =
            |id, at_us| if plan.is_honest(id) { plan.stake_in(history.epoch_at(at_us), id) } else { 0 };
        history.spared = while_few(&trailed, &history.outages, stake);
        Ok(history)
    }

    pub(super) fn faults(&self) -> impl Iterator<Item = (Micros, &Fault)> {
        self.lines.iter().filter_map(|line| match &line.happening {
            Happening::Fault(fault) => Some((line.at_us, fault)),
            _ => None,
        })
    }

    /// The faults since the load began, for a chart. One that many hosts each did their part of is one mark.
    pub(super) fn fault_marks(&self) -> Vec<(f64, Fault)> {
        let mut merged: Vec<(Micros, Fault)> = Vec::new();
        for (at_us, fault) in self.faults().filter(|(at_us, _)| *at_us >= self.load.start) {
            let mut recent = merged.iter_mut().filter(|(first_us, _)| at_us < first_us + SECOND / 2);
            if !recent.any(|(_, earlier)| earlier.absorb(fault)) {
                merged.push((at_us, fault.clone()));
            }
        }
        merged.into_iter().map(|(at_us, fault)| (to_seconds(at_us - self.load.start), fault)).collect()
    }

    fn epoch_at(&self, at_us: Micros) -> usize {
        self.boundaries_us.partition_point(|boundary_us| *boundary_us <= at_us)
    }

    fn out_of_office(&self, plan: &Plan, id: ValidatorId) -> Vec<Range<Micros>> {
        let starts_us = [0].iter().chain(&self.boundaries_us);
        spans(starts_us.enumerate().map(|(epoch, &at_us)| (at_us, plan.stake_in(epoch, id) == 0)))
    }

    /// When the validator said that it trailed.
    pub(super) fn trailed(&self, id: ValidatorId) -> Vec<Range<Micros>> {
        let restarts =
            self.faults().filter(|(_, it)| matches!(it, Fault::Restart { .. }) && it.victims().contains(&id));
        let said = self.traces[usize::from(id)].iter().filter_map(|(at_us, mark)| {
            if let Mark::Trailing(it) = mark { Some((*at_us, *it)) } else { None }
        });
        spans(BTreeSet::from_iter(said.chain(restarts.map(|(at_us, _)| (at_us, false)))))
    }

    fn find_outages(&self, id: ValidatorId) -> Vec<Range<Micros>> {
        // For each change: whether the validator goes or is back, if either, and whether it now stands still.
        let change = |line: &Line| match &line.happening {
            Happening::Exit { validator, .. } if *validator == id => Some((line.at_us, Some(true), false)),
            Happening::Fault(fault) if fault.victims().contains(&id) => match fault {
                Fault::Kill { .. } | Fault::Restart { .. } => Some((line.at_us, Some(true), false)),
                Fault::Pause { .. } => Some((line.at_us, None, true)),
                Fault::Resume { .. } => Some((line.at_us, None, false)),
                _ => None,
            },
            _ => None,
        };
        let mut changes: Vec<_> = self.lines.iter().filter_map(change).collect();
        let voting = self.traces[usize::from(id)].iter().filter(|(_, mark)| matches!(mark, Mark::Voting));
        changes.extend(voting.map(|(at_us, _)| (*at_us, Some(false), false)));
        changes.sort_unstable();
        let mut gone = false;
        spans(changes.into_iter().map(|(at_us, goes, paused)| {
            gone = goes.unwrap_or(gone);
            (at_us, gone || paused)
        }))
    }

    /// The longest from an honest validator's last restart in an outage until it voted. `None` if one never did.
    pub(super) fn rejoin_max_s(&self, plan: &Plan) -> Option<f64> {
        let mut longest_us = 0;
        for id in plan.ids().filter(|id| plan.is_honest(*id)) {
            let is_restart =
                |fault: &Fault| matches!(fault, Fault::Restart { .. }) && fault.victims().contains(&id);
            let restarts =
                Vec::from_iter(self.faults().filter(|(_, it)| is_restart(it)).map(|(at_us, _)| at_us));
            for outage in self.find_outages(id) {
                let is_member = |at_us| plan.stake_in(self.epoch_at(at_us), id) > 0;
                let last = restarts
                    .iter()
                    .rfind(|&&at_us| outage.contains(&at_us) && is_member(at_us) && is_member(outage.end));
                longest_us = longest_us.max(last.map_or(0, |at_us| outage.end - at_us));
            }
        }
        (longest_us < Micros::MAX / 2).then(|| to_seconds(longest_us))
    }

    /// When the two-second promise does not apply: a fifth of the stake lies, more than a fifth is down, or the
    /// network is not whole.
    pub(super) fn excused(&self, plan: &Plan) -> Vec<Range<Micros>> {
        if plan.stake_of(plan.ids().filter(|id| !plan.is_honest(*id))) * 5 >= TOTAL_STAKE {
            return spans([(0, true)]);
        }
        let moments = BTreeSet::from_iter(
            self.outages.iter().flatten().flat_map(|it| [it.start, it.end]).chain(self.boundaries_us.clone()),
        );
        let mut excused = spans(moments.into_iter().map(|at_us| {
            let is_down = |id| self.outages[usize::from(id)].iter().any(|it| it.contains(&at_us));
            let down = plan.ids().filter(|&id| plan.is_honest(id) && is_down(id));
            (at_us, down.map(|id| plan.stake_in(self.epoch_at(at_us), id)).sum::<u64>() * 5 > TOTAL_STAKE)
        }));
        excused.extend(self.disturbances());
        excused
    }

    /// When the network was not whole.
    pub(super) fn disturbances(&self) -> Vec<Range<Micros>> {
        let links = self.faults().filter(|(_, fault)| fault.is_about_links());
        spans(links.map(|(at_us, fault)| (at_us, *fault != Fault::Heal)))
    }

    /// Whether a partition kept the validator from 60% of the stake at any time in `during`.
    pub(super) fn was_cut_off(&self, plan: &Plan, id: ValidatorId, during: &Range<Micros>) -> bool {
        let epoch = self.epoch_at(during.start);
        let is_small = |side: &Vec<ValidatorId>| {
            side.iter().map(|id| plan.stake_in(epoch, *id)).sum::<u64>() * 5 < TOTAL_STAKE * 3
        };
        let state = |(at_us, fault): (_, &Fault)| match fault {
            Fault::Partition { sides, .. } => {
                Some((at_us, sides.iter().any(|side| side.contains(&id) && is_small(side))))
            }
            Fault::Heal => Some((at_us, false)),
            _ => None,
        };
        spans(self.faults().filter_map(state))
            .iter()
            .any(|cut| cut.start <= during.end && during.start < cut.end)
    }

    /// When the validator owed nothing in time.
    pub(super) fn absences(&self, id: ValidatorId) -> impl Iterator<Item = &Range<Micros>> {
        [&self.outages, &self.spared].into_iter().filter_map(move |all| all.get(usize::from(id))).flatten()
    }

    /// Whether the validator was running, voting and keeping up throughout.
    pub(super) fn was_up(&self, id: ValidatorId, during: &Range<Micros>) -> bool {
        self.absences(id).all(|outage| outage.end <= during.start || during.end < outage.start)
    }
}

/// The parts of the times when each has `trailed` in which no more than a fifth of the `stake` did that, or was `down`.
fn while_few(
    trailed: &[Vec<Range<Micros>>],
    down: &[Vec<Range<Micros>>],
    stake: impl Fn(ValidatorId, Micros) -> u64,
) -> Vec<Vec<Range<Micros>>> {
    let holds = |own: &[Range<Micros>], at_us| own.iter().any(|it| it.contains(&at_us));
    let moments = BTreeSet::from_iter(trailed.iter().chain(down).flatten().flat_map(|it| [it.start, it.end]));
    let are_few = Vec::from_iter(moments.into_iter().map(|at_us| {
        let all = (0..).zip(trailed.iter().zip(down));
        let absent = all.filter(|(_, (trailed, down))| holds(trailed, at_us) || holds(down, at_us));
        (at_us, absent.map(|(id, _)| stake(id, at_us)).sum::<u64>() * 5 <= TOTAL_STAKE)
    }));
    trailed
        .iter()
        .map(|own| spans(are_few.iter().map(|&(at_us, few)| (at_us, few && holds(own, at_us)))))
        .collect()
}

/// A change that does not verify is left to the checker.
fn learn_epochs(chain: &Chain, lines: &[Line]) {
    let pages = lines.iter().filter_map(|line| match &line.happening {
        Happening::Request(request) if request.path.starts_with("/v1/epochs") => {
            EpochsPage::deserialize(&request.body).ok()
        }
        _ => None,
    });
    let mut proofs = Vec::from_iter(pages.flat_map(|page| page.proofs));
    proofs.sort_by_key(|proof| proof.change.epoch);
    proofs.into_iter().for_each(|proof| _ = chain.extend(proof));
}

/// The stretches in which something holds, from the times at which it is said to or not to.
fn spans(states: impl IntoIterator<Item = (Micros, bool)>) -> Vec<Range<Micros>> {
    let (mut spans, mut since) = (Vec::new(), None);
    for (at_us, holds) in states {
        match holds {
            true => since = since.or(Some(at_us)),
            false => spans.extend(since.take().map(|since| since..at_us)),
        }
    }
    spans.extend(since.map(|since| since..Micros::MAX));
    spans
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_is_spared_while_over_a_fifth_trails_or_is_down() {
        let (trailed, up) = ([10..50, 20..30].map(|span| vec![span]), [vec![], vec![]]);
        assert_eq!(while_few(&trailed, &up, |_, _| TOTAL_STAKE / 10), trailed);
        assert_eq!(while_few(&trailed, &up, |_, _| TOTAL_STAKE / 8), [vec![10..20, 30..50], vec![]]);
        let down = [vec![], vec![0..15, 40..45]];
        assert_eq!(
            while_few(&trailed, &down, |_, _| TOTAL_STAKE / 8),
            [vec![15..20, 30..40, 45..50], vec![]]
        );
    }
}
