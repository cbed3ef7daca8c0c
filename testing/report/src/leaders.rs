//! Who led each window, on which host, and when it trailed or yielded. Beside `machines.json` that tells why a window was lost.

use serde::Serialize;
use tidewater_chain::{Chain, Header, Slot, ValidatorId, Window};
use tidewater_scenario::clock::{Micros, to_seconds};
use tidewater_scenario::plan::Plan;

use super::history::History;
use crate::record::trace::Mark;

/// One window. Times are in seconds from the start of the load.
#[derive(Serialize)]
pub(super) struct Led {
    first_slot: Slot,
    leader: ValidatorId,
    host: String,
    /// When the last block before it became final.
    second: f64,
    /// How many of its slots have a final block.
    blocks: usize,
    #[serde(flatten)]
    conduct: Conduct,
}

#[derive(Debug, PartialEq, Serialize)]
struct Conduct {
    resigned_s: Option<f64>,
    gave_way_s: Option<f64>,
    /// Each time in the run that the leader trailed, from and until.
    trailed_s: Vec<(f64, Option<f64>)>,
}

/// `finals` are the final blocks in order, each with the time that it was first seen.
pub(super) fn measure(
    plan: &Plan,
    chain: &Chain,
    history: &History,
    finals: &[(Micros, Header)],
) -> Vec<Led> {
    let pairs = finals.windows(2).filter(|pair| pair[0].1.height + 1 == pair[1].1.height);
    let slots = Vec::from_iter(pairs.flat_map(|pair| {
        let [(since_us, _), (_, child)] = [pair[0], pair[1]];
        child.skipped_slots().chain([child.slot]).map(move |slot| (slot, since_us, slot == child.slot))
    }));
    let describe = |slots: &[(Slot, Micros, bool)]| {
        let (slot, since_us, _) = slots[0];
        let (window, leader) = (Window::of(slot), chain.leader(slot));
        Led {
            first_slot: window.first(),
            leader,
            host: plan.hosts[plan.placement[usize::from(leader)]].address.clone(),
            second: second(history, since_us),
            blocks: slots.iter().filter(|&&(_, _, has_block)| has_block).count(),
            conduct: conduct(history, leader, window),
        }
    };
    slots.chunk_by(|a, b| Window::of(a.0) == Window::of(b.0)).map(describe).collect()
}

fn second(history: &History, at_us: Micros) -> f64 {
    to_seconds(at_us.saturating_sub(history.load.start))
        - to_seconds(history.load.start.saturating_sub(at_us))
}

fn conduct(history: &History, leader: ValidatorId, window: Window) -> Conduct {
    let said = |is_it: &dyn Fn(&Mark) -> bool| {
        let found = history.traces[usize::from(leader)].iter().find(|(_, mark)| is_it(mark));
        found.map(|&(at_us, _)| second(history, at_us))
    };
    let trailed = history.trailed(leader).into_iter().map(|span| {
        (second(history, span.start), (span.end != Micros::MAX).then(|| second(history, span.end)))
    });
    Conduct {
        resigned_s: said(&|mark| matches!(mark, Mark::Resigned(slot, _) if Window::of(*slot) == window)),
        gave_way_s: said(&|mark| matches!(mark, Mark::GaveWay(slot) if Window::of(*slot) == window)),
        trailed_s: trailed.collect(),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_scenario::clock::SECOND;

    use super::*;

    #[test]
    fn a_leaders_times_count_from_the_load_and_belong_to_their_window() {
        let [first, second] = [2, 3].map(Window);
        let trace = [
            (1, Mark::Trailing(true)),
            (3, Mark::Resigned(first.first(), false)),
            (4, Mark::Trailing(false)),
            (6, Mark::GaveWay(second.first())),
            (7, Mark::Trailing(true)),
        ];
        let history = History {
            lines: Vec::new(),
            boundaries_us: Vec::new(),
            traces: vec![trace.map(|(at_s, mark)| (at_s * SECOND, mark)).into()],
            load: 2 * SECOND..9 * SECOND,
            outages: Vec::new(),
            spared: Vec::new(),
        };
        let trailed_s = vec![(-1.0, Some(2.0)), (5.0, None)];
        let resigned = Conduct { resigned_s: Some(1.0), gave_way_s: None, trailed_s: trailed_s.clone() };
        assert_eq!(conduct(&history, 0, first), resigned);
        assert_eq!(
            conduct(&history, 0, second),
            Conduct { resigned_s: None, gave_way_s: Some(4.0), trailed_s }
        );
    }
}
