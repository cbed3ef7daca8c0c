//! Blocks and slots, as the watched validators' events show them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_api::Event;
use tidewater_chain::{Chain, Claim, Header, Height, SLOTS_PER_EPOCH, Slot, Timeline, ValidatorId, epoch_of};
use tidewater_scenario::clock::{Micros, SECOND, to_ms};
use tidewater_scenario::fault::Fault;
use tidewater_scenario::plan::Plan;

use super::history::History;
use super::measure::{Spans, percent};
use crate::record::Happening;

const PROMISED_US: Micros = 2 * SECOND;

#[derive(Serialize)]
pub(super) struct Slots {
    pub(super) blocks: u64,
    pub(super) largest_block: u32,
    pub(super) block_interval_mean_ms: Option<f64>,
    pub(super) block_interval_max_ms: Option<f64>,
    pub(super) one_round_percent: Option<f64>,
    pub(super) slot_certified_max_ms: Option<f64>,
    pub(super) slot_final_max_ms: Option<f64>,
    /// The same if nobody is excused because it trails.
    pub(super) slot_final_max_with_trailing_ms: Option<f64>,
    pub(super) slots_timed: u64,
    pub(super) slot_final_over_2s: u64,
    pub(super) slot_final_over_2s_percent: Option<f64>,
    pub(super) finality_after_heal_ms: Option<f64>,
    /// The blocks that became final during the load, and when.
    #[serde(skip)]
    pub(super) finals: Vec<(Micros, Header)>,
}

/// A stream of a validator's events.
struct Watch {
    validator: ValidatorId,
    start_us: Micros,
    end_us: Micros,
    /// When each slot first had a certificate that lets the chain move on.
    certified: BTreeMap<Slot, Micros>,
    one_round: BTreeSet<Slot>,
    /// When each slot had a certificate that makes it final, given its notarization.
    finalized: BTreeMap<Slot, Micros>,
    finals: Vec<(Micros, Header)>,
}

pub(super) fn measure(plan: &Plan, chain: &Chain, history: &History) -> Slots {
    let mut watches = watches(history);
    let mut blocks = BTreeMap::<Height, (Micros, Header)>::new();
    for &(at_us, header) in watches.iter().flat_map(|watch| &watch.finals) {
        let first = blocks.entry(header.height).or_insert((at_us, header));
        first.0 = first.0.min(at_us);
    }
    let is_at_boundary = blocks.values().next_back().is_some_and(|(_, header)| chain.is_boundary(header));
    let timeline = &timeline(&watches, is_at_boundary);
    // Outcomes are timed as clients saw them. Only the certificates do not wait for a backlog to be fetched.
    let (excused, absences) = (history.excused(plan), |id| history.absences(id).cloned().collect());
    let [_, finalized] = slowest_views(timeline, (&excused, &absences), history, &watches);
    let outages = |id| history.outages.get(usize::from(id)).cloned().unwrap_or_default();
    let [_, with_trailing] = slowest_views(timeline, (&excused, &outages), history, &watches);
    let finality_after_heal_ms = after_heals(history, &watches).map(to_ms);
    let firsts: Vec<_> = blocks.values().copied().collect();
    for disturbed in history.disturbances() {
        watches.iter_mut().for_each(|watch| watch.allow_for_backlog(&disturbed, &firsts));
    }
    let largest_block = blocks.values().map(|(_, header)| header.transfers).max().unwrap_or(0);
    let blocks: Vec<_> = blocks.into_values().filter(|(at_us, _)| history.load.contains(at_us)).collect();
    let steps = || blocks.windows(2).filter(|pair| pair[0].1.height + 1 == pair[1].1.height);
    let intervals = Spans::new(steps().map(|pair| pair[1].0.saturating_sub(pair[0].0)).collect());
    let one_round =
        blocks.iter().filter(|(_, header)| watches.iter().any(|w| w.one_round.contains(&header.slot)));
    let [certified, _] = slowest_views(timeline, (&excused, &absences), history, &watches);
    let late = finalized.count() - finalized.count_within(PROMISED_US);
    Slots {
        blocks: blocks.len() as u64,
        largest_block,
        block_interval_mean_ms: intervals.mean_ms(),
        block_interval_max_ms: intervals.percentile_ms(100.0),
        one_round_percent: percent(one_round.count() as u64, blocks.len() as u64),
        slot_certified_max_ms: certified.percentile_ms(100.0),
        slot_final_max_ms: finalized.percentile_ms(100.0),
        slot_final_max_with_trailing_ms: with_trailing.percentile_ms(100.0),
        slots_timed: finalized.count(),
        slot_final_over_2s: late,
        slot_final_over_2s_percent: percent(late, finalized.count()),
        finality_after_heal_ms,
        finals: blocks,
    }
}

/// The slots that the chain passed through. The latest epoch has ended only if the last block `is_at_boundary`.
///
/// A restart of all can hide a boundary block from every stream, and an epoch with no end has ten billion slots. So an
/// epoch ends with its last block that was announced, or named as a parent. Slots hidden beyond that count as part of the
/// next one.
fn timeline(watches: &[Watch], is_at_boundary: bool) -> Timeline {
    let headers = watches.iter().flat_map(|watch| &watch.finals).map(|(_, header)| header);
    let slots = BTreeSet::from_iter(headers.flat_map(|header| [header.parent.slot, header.slot]));
    let ended = slots.last().map_or(0, |&slot| epoch_of(slot)) + u64::from(is_at_boundary);
    let end = |first: Slot| *slots.range(first..first + SLOTS_PER_EPOCH).next_back().unwrap_or(&first);
    Timeline::new(&Vec::from_iter((0..ended).map(|epoch| end(epoch * SLOTS_PER_EPOCH + 1))))
}

fn watches(history: &History) -> Vec<Watch> {
    let (mut open, mut ended) = (BTreeMap::new(), Vec::new());
    for line in &history.lines {
        let at_us = line.at_us;
        match line.happening {
            Happening::Watch { validator } => {
                ended.extend(open.insert(validator, Watch::new(validator, at_us)))
            }
            Happening::Unwatch { validator } => {
                ended.extend(open.remove(&validator).map(|watch| Watch { end_us: at_us, ..watch }));
            }
            // After a power cut the stream hangs open, and may do so until the validator is voting again.
            Happening::Fault(Fault::Kill { ref validators }) => {
                let killed = validators.iter().filter_map(|validator| open.remove(validator));
                ended.extend(killed.map(|watch| Watch { end_us: at_us, ..watch }));
            }
            Happening::Event { validator, ref event } => {
                if let (Some(watch), Ok(event)) = (open.get_mut(&validator), Event::deserialize(event)) {
                    watch.see(at_us, event);
                }
            }
            _ => {}
        }
    }
    // A chain that has stalled sends no events. Its watches lasted at least as long as the load.
    ended.extend(
        open.into_values().map(|watch| Watch { end_us: watch.end_us.max(history.load.end), ..watch }),
    );
    ended
}

impl Watch {
    fn new(validator: ValidatorId, start_us: Micros) -> Self {
        Self {
            validator,
            start_us,
            end_us: start_us,
            certified: BTreeMap::new(),
            one_round: BTreeSet::new(),
            finalized: BTreeMap::new(),
            finals: Vec::new(),
        }
    }

    fn see(&mut self, at_us: Micros, event: Event) {
        self.end_us = at_us;
        match event {
            Event::Certificate { certificate } => {
                if let Claim::FastFinal(block) = certificate.claim {
                    self.one_round.insert(block.slot);
                }
                if matches!(certificate.claim, Claim::FastFinal(_) | Claim::Final(_)) {
                    self.finalized.entry(certificate.claim.slot()).or_insert(at_us);
                }
                if !matches!(certificate.claim, Claim::Final(_)) {
                    self.certified.entry(certificate.claim.slot()).or_insert(at_us);
                }
            }
            Event::Final { header, .. } => self.finals.push((at_us, header)),
        }
    }

    /// One that the chain left behind while the network was `disturbed` has as long again, and two seconds, to fetch what it
    /// missed. Until it has, its blocks count from their certificates. `firsts` says when anyone first announced each.
    fn allow_for_backlog(&mut self, disturbed: &Range<Micros>, firsts: &[(Micros, Header)]) {
        let heal_us = disturbed.end;
        let behind = self.finals.partition_point(|(at_us, _)| *at_us <= heal_us);
        let Some((_, own)) = self.finals[..behind].last() else { return };
        let missed = firsts.iter().filter(|(at_us, header)| header.slot > own.slot && *at_us <= heal_us);
        let Some((first, last)) = missed.clone().next().zip(missed.clone().next_back()) else { return };
        let by_us = heal_us.saturating_add(last.0.saturating_sub(first.0.max(disturbed.start)) + PROMISED_US);
        for (at_us, header) in &mut self.finals[behind..] {
            let first_us = firsts.iter().find(|(_, it)| it.slot == header.slot).map_or(*at_us, |it| it.0);
            if *at_us > by_us || (first_us > heal_us && *at_us <= first_us + PROMISED_US / 2) {
                break;
            }
            let proofs = self.finalized.range(header.slot..);
            let proven =
                proofs.filter_map(|(slot, &final_us)| Some(final_us.max(*self.certified.get(slot)?)));
            *at_us = proven.fold(*at_us, Micros::min).max(heal_us);
        }
    }

    /// Carries on with a later stream of the same validator. What came between the two counts as having come with the
    /// next final block.
    fn append(&mut self, later: &Self) {
        let known = self.finals.last().map(|(_, header)| header.slot);
        self.finals.extend(later.finals.iter().filter(|(_, header)| Some(header.slot) > known));
        for (&slot, &at_us) in &later.certified {
            self.certified.entry(slot).or_insert(at_us);
        }
        self.end_us = self.end_us.max(later.end_us);
    }

    /// For each slot that began during the watch: its start, its certificate, and its irrevocable outcome. A slot
    /// starts when all earlier ones are certified. What had not come by the end of the watch counts as coming then.
    fn slots(&self, timeline: &Timeline) -> Vec<(Slot, Micros, [Micros; 2])> {
        let Some(&(mut start_us, first)) = self.finals.first() else { return Vec::new() };
        let mut slots = Vec::new();
        for slot in timeline.after(first.slot) {
            let deciding = self.finals.get(self.finals.partition_point(|(_, header)| header.slot < slot));
            let final_us = deciding.map(|(at_us, _)| *at_us);
            let certified_us = self.certified.get(&slot).copied().into_iter().chain(final_us).min();
            slots.push((slot, start_us, [certified_us, final_us].map(|time| time.unwrap_or(self.end_us))));
            let Some(certified_us) = certified_us else { break };
            start_us = start_us.max(certified_us);
        }
        slots
    }
}

/// One watch for each validator, over all its lives and until the load ended at least, so that a restart hides no slot.
fn joined(history: &History, watches: &[Watch]) -> impl Iterator<Item = Watch> {
    let mut joined = BTreeMap::new();
    for watch in watches {
        let blank = || Watch { end_us: history.load.end, ..Watch::new(watch.validator, watch.start_us) };
        joined.entry(watch.validator).or_insert_with(blank).append(watch);
    }
    joined.into_values()
}

/// When the promise applied to nobody, and when not to one validator.
type Excuses<'a> = (&'a [Range<Micros>], &'a dyn Fn(ValidatorId) -> Vec<Range<Micros>>);

/// Both readings of the two-second promise, each slot as the slowest watcher saw it.
fn slowest_views(
    timeline: &Timeline,
    (for_all, for_one): Excuses,
    history: &History,
    watches: &[Watch],
) -> [Spans; 2] {
    let mut slowest = [BTreeMap::<Slot, Micros>::new(), BTreeMap::new()];
    for watch in joined(history, watches) {
        let excused = [for_all, &for_one(watch.validator)].concat();
        for (slot, start_us, ends_us) in watch.slots(timeline) {
            for (slowest, end_us) in slowest.iter_mut().zip(ends_us) {
                if let Some(span) = unexcused(start_us.min(end_us)..end_us, &excused) {
                    slowest.entry(slot).and_modify(|longest| *longest = span.max(*longest)).or_insert(span);
                }
            }
        }
    }
    slowest.map(|spans| Spans::new(spans.into_values().collect()))
}

/// The longest stretch of `wait` in which the promise applied, if it did at all.
fn unexcused(wait: Range<Micros>, excused: &[Range<Micros>]) -> Option<Micros> {
    let starts = excused.iter().map(|span| span.end).filter(|end| wait.contains(end)).chain([wait.start]);
    let length = |start: Micros| {
        let next = excused.iter().map(|span| span.start).filter(|next| *next > start).min();
        next.unwrap_or(wait.end).min(wait.end) - start
    };
    starts.filter(|start| !excused.iter().any(|span| span.contains(start))).map(length).max()
}

/// The longest that a watcher waited, after a heal, for a block higher than any that was final before it.
fn after_heals(history: &History, watches: &[Watch]) -> Option<Micros> {
    let heals = history.faults().filter(|(_, fault)| **fault == Fault::Heal).map(|(at_us, _)| at_us);
    let waits = heals.flat_map(|heal_us| {
        let before = watches.iter().flat_map(|watch| &watch.finals).filter(|(at_us, _)| *at_us < heal_us);
        let height = before.map(|(_, header)| header.height).max().unwrap_or(0);
        watches.iter().filter(move |watch| (watch.start_us..watch.end_us).contains(&heal_us)).map(
            move |watch| {
                let next = watch.finals.iter().find(|(_, header)| header.height > height);
                next.map_or(watch.end_us, |(at_us, _)| *at_us) - heal_us
            },
        )
    });
    waits.max()
}

#[cfg(test)]
mod tests {
    use tidewater_chain::BlockId;

    use super::*;

    #[test]
    fn a_skipped_slot_is_certified_early_and_final_late_and_a_stall_still_counts() {
        let block = |at_us, slot| (at_us, Header { slot, ..Header::GENESIS });
        let certified = [(2, 50), (3, 400)].into();
        let watch = Watch { certified, finals: vec![block(100, 1), block(500, 3)], ..Watch::new(0, 9000) };
        assert_eq!(
            watch.slots(&Timeline::default()),
            [(2, 100, [50, 500]), (3, 100, [400, 500]), (4, 400, [9000, 9000])]
        );
    }

    #[test]
    fn the_slot_after_a_boundary_block_is_the_first_of_the_next_epoch() {
        let block = |at_us, slot| (at_us, Header { slot, ..Header::GENESIS });
        let first = SLOTS_PER_EPOCH + 1;
        let watch =
            Watch { finals: vec![block(100, 1), block(500, 2), block(900, first)], ..Watch::new(0, 1000) };
        let expected = [(2, 100, [500; 2]), (first, 500, [900; 2]), (first + 1, 900, [1000; 2])];
        assert_eq!(watch.slots(&Timeline::new(&[2])), expected);
    }

    #[test]
    fn an_epoch_ends_though_no_stream_announced_its_boundary_block() {
        let [second, third] = [1, 2].map(|epoch| epoch * SLOTS_PER_EPOCH + 1);
        let block = |&(parent, slot): &(Slot, Slot)| {
            let parent = BlockId { slot: parent, ..Header::GENESIS.parent };
            (0, Header { slot, parent, ..Header::GENESIS })
        };
        let walk = |announced: &[(Slot, Slot)], is_at_boundary| {
            let watch = Watch { finals: announced.iter().map(block).collect(), ..Watch::new(0, 0) };
            Vec::from_iter(timeline(&[watch], is_at_boundary).after(1).take(4))
        };
        assert_eq!(walk(&[(1, 2), (3, second)], false), [2, 3, second, second + 1]);
        assert_eq!(walk(&[(1, 2), (second, second + 1)], false), [2, second, second + 1, second + 2]);
        assert_eq!(walk(&[(1, 2), (third, third + 1)], false), [2, second, third, third + 1]);
        assert_eq!(walk(&[(1, 2)], true), [2, second, second + 1, second + 2]);
        assert_eq!(walk(&[(1, 2)], false), [2, 3, 4, 5]);
    }

    #[test]
    fn after_a_restart_of_all_the_clock_runs_from_when_enough_vote() {
        let watch = |start_ms: u64, finals: &[(u64, Slot)], certified: &[(Slot, u64)]| Watch {
            finals: finals
                .iter()
                .map(|&(ms, slot)| (ms * 1000, Header { slot, ..Header::GENESIS }))
                .collect(),
            certified: certified.iter().map(|&(slot, ms)| (slot, ms * 1000)).collect(),
            end_us: finals.last().map_or(start_ms, |(ms, _)| *ms) * 1000,
            ..Watch::new(0, start_ms * 1000)
        };
        // All are killed at 1 s. The watched one votes again from 4.9 s, and enough others from 5 s.
        let (down, excused) = (1_000_000..4_900_000, 1_000_000..5_000_000);
        let history = History {
            lines: Vec::new(),
            boundaries_us: Vec::new(),
            traces: Vec::new(),
            load: 0..8_000_000,
            outages: vec![vec![down]],
            spared: Vec::new(),
        };
        let longest_ms = |after: Option<Watch>| {
            let watches: Vec<_> = [watch(0, &[(400, 1), (800, 2)], &[])].into_iter().chain(after).collect();
            let absences = |id| history.absences(id).cloned().collect();
            slowest_views(
                &Timeline::default(),
                (std::slice::from_ref(&excused), &absences),
                &history,
                &watches,
            )
            .map(|spans| spans.percentile_ms(100.0))
        };
        let late = watch(4_500, &[(7_500, 4), (7_900, 5)], &[(3, 7_100)]);
        assert_eq!(longest_ms(Some(late)), [Some(2100.0), Some(2500.0)]);
        let again_and_then_late = watch(4_500, &[(5_100, 2), (7_600, 3)], &[]);
        assert_eq!(longest_ms(Some(again_and_then_late)), [Some(2600.0); 2]);
        assert_eq!(longest_ms(None), [Some(3000.0); 2], "its stream never opens again");
    }

    #[test]
    fn a_backlog_counts_from_its_certificates_only_if_it_is_worked_off_in_time() {
        let block = |seconds, slot| (seconds * SECOND, Header { slot, ..Header::GENESIS });
        let firsts = [block(1, 1), block(2, 2), block(5, 3)];
        for (announced, counted) in [(11, 7), (12, 12)] {
            let proof = BTreeMap::from([(3, 7 * SECOND)]);
            let finals = vec![block(1, 1), block(announced, 2), block(announced, 3)];
            let mut watch = Watch { certified: proof.clone(), finalized: proof, finals, ..Watch::new(0, 0) };
            watch.allow_for_backlog(&(SECOND..6 * SECOND), &firsts);
            assert_eq!(watch.finals[1..], [block(counted, 2), block(counted, 3)]);
        }
    }

    #[test]
    fn the_clock_runs_only_while_the_promise_applies() {
        let excused = [100..200, 150..300];
        assert_eq!(unexcused(0..50, &excused), Some(50));
        assert_eq!(unexcused(120..280, &excused), None);
        assert_eq!(unexcused(90..340, &excused), Some(40));
        assert_eq!(unexcused(0..340, &excused), Some(100));
    }
}
