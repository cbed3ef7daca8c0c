//! Tells a leader which of its slices never left its own machine.
//!
//! A slice leaves in one burst, so a full queue on the leader's side loses most of it at once. No peer can repair that,
//! and the whole window would be skipped. So some thirty relays of each slice tell the leader that they have it, and a
//! slice that too few of them have had is dealt again.
//!
//! A slice that only waits in a queue must not be, or the queue would grow. So the wait follows how late echoes have been.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_chain::{SliceHeader, Slot, ValidatorId};
use tidewater_rotor::CodedSlice;

use crate::Time;
use crate::policy::leader::{LATENESS_SAMPLES, LEAST_MISSING, LONGEST_LATENESS, MAX_REPEATS_PER_SLOT};

/// A slot, a slice of it, and how often that slice had been dealt before.
type Dealing = (Slot, u8, u8);

#[derive(Debug)]
struct Witness {
    relay: ValidatorId,
    due: Time,
    heard: bool,
}

#[derive(Debug, Default)]
pub(super) struct Echoes {
    /// Each dealing of each slice: the slice, until it has been given up for lost, and its witnesses. Those of an
    /// earlier dealing are still listened for, since it is their lateness that shows a busy link.
    slices: BTreeMap<Dealing, (Option<CodedSlice>, Vec<Witness>)>,
    lateness: VecDeque<Duration>,
    /// The slot of the latest repeat, and how many it has had.
    repeats: (Slot, u8),
}

impl Echoes {
    /// Waits for an echo of `coded` from each of these relays, by that time.
    pub(super) fn expect(&mut self, coded: CodedSlice, relays: Vec<(ValidatorId, Time)>) {
        let SliceHeader { slot, index, .. } = coded.slice().header;
        let witnesses = relays.into_iter().map(|(relay, due)| Witness { relay, due, heard: false });
        let earlier = self.slices.range(dealings(slot, index)).next_back();
        let dealing = earlier.map_or(0, |(&(.., dealing), _)| dealing.saturating_add(1));
        self.slices.insert((slot, index, dealing), (Some(coded), witnesses.collect()));
    }

    pub(super) fn hear(&mut self, now: Time, from: ValidatorId, slot: Slot, slice: u8) {
        let witnesses =
            self.slices.range_mut(dealings(slot, slice)).flat_map(|(_, (_, witnesses))| witnesses);
        for witness in witnesses.filter(|witness| witness.relay == from && !witness.heard) {
            witness.heard = true;
            self.lateness.truncate(LATENESS_SAMPLES - 1);
            self.lateness.push_front(now.saturating_since(witness.due));
        }
    }

    /// How much longer to wait. It is nothing unless a third of the echoes are late, which is more than liars can make.
    fn slack(&self) -> Duration {
        let mut lateness = Vec::from(self.lateness.clone());
        lateness.sort_unstable();
        lateness.get(lateness.len() * 2 / 3).map_or(Duration::ZERO, |&late| late * 3)
    }

    /// The slices to deal again. Each is given up for lost once for each time that it was expected.
    pub(super) fn take_lost(&mut self, now: Time) -> Vec<CodedSlice> {
        let reckoned = now.saturating_sub(self.slack());
        let overdue = self.slices.iter_mut().filter(|(_, (_, witnesses))| is_lost(reckoned, witnesses));
        let lost = overdue.filter_map(|(&slice, (coded, _))| Some((slice, coded.take()?)));
        let repeats = &mut self.repeats;
        let affordable = lost.filter(|&((slot, ..), _)| {
            *repeats = if slot > repeats.0 { (slot, 1) } else { (repeats.0, repeats.1.saturating_add(1)) };
            repeats.1 <= MAX_REPEATS_PER_SLOT
        });
        let lost = affordable.map(|(_, coded)| coded).collect();
        self.slices.retain(|_, (_, witnesses)| {
            witnesses.iter().any(|it| !it.heard && now < it.due + LONGEST_LATENESS)
        });
        lost
    }
}

fn dealings(slot: Slot, slice: u8) -> RangeInclusive<Dealing> {
    (slot, slice, 0)..=(slot, slice, u8::MAX)
}

fn is_lost(now: Time, witnesses: &[Witness]) -> bool {
    let heard = witnesses.iter().filter(|witness| witness.heard).count();
    let missing = witnesses.iter().filter(|witness| !witness.heard && now >= witness.due).count();
    missing >= LEAST_MISSING && missing * 5 >= (heard + missing) * 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_echoes_lengthen_the_wait_unless_they_are_a_fifth() {
        let slack = |late: usize| {
            let lateness = (0..30).map(|index| Duration::from_millis(if index < late { 50 } else { 0 }));
            Echoes { lateness: lateness.collect(), ..Echoes::default() }.slack()
        };
        assert_eq!([slack(6), slack(15)], [Duration::ZERO, Duration::from_millis(150)]);
    }

    #[test]
    fn near_relays_decide_early_and_a_silent_fifth_decides_nothing() {
        let ms = Time::from_millis;
        let witnesses = |heard: fn(u16) -> bool| -> Vec<_> {
            let due = |relay| ms(if relay < 10 { 70 } else { 300 });
            (0..32).map(|relay| Witness { relay, due: due(relay), heard: heard(relay) }).collect()
        };
        assert!(!is_lost(ms(69), &witnesses(|_| false)));
        assert!(is_lost(ms(70), &witnesses(|relay| relay < 4)));
        assert!(!is_lost(ms(70), &witnesses(|relay| relay < 10)));
        assert!(is_lost(ms(300), &witnesses(|relay| relay < 16)));
        assert!(!is_lost(ms(300), &witnesses(|relay| relay % 5 != 0)));
    }
}
