//! Tells a leader which of its slices never left its own machine.
//!
//! A slice leaves in one burst, so a full queue on the leader's side loses most of it at once. No peer can repair that,
//! and the whole window would be skipped. So some thirty relays of each slice tell the leader that they have it, and a
//! slice that too few of them have had is dealt again.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_chain::{SliceHeader, Slot, ValidatorId};
use tidewater_rotor::CodedSlice;

use crate::Time;

/// How many echoes there are for each `needed` pieces that are sent.
const ECHOES_PER_NEEDED: usize = 16;

/// A slice is dealt again once this many echoes are overdue, if they are two fifths of those that should have come.
const LEAST_MISSING: usize = 5;

/// Bounds what lying relays, or a machine that is merely slow, can add to a block's upload.
const MAX_REPEATS_PER_SLOT: u8 = 8;

/// Whether the relay of these `pieces` of a slice is to tell the leader that it has them.
pub(crate) fn is_echoed(header: &SliceHeader, mut pieces: Range<usize>) -> bool {
    let stride = usize::from(header.needed).div_ceil(ECHOES_PER_NEEDED);
    pieces.any(|index| index.is_multiple_of(stride))
}

#[derive(Debug)]
struct Witness {
    relay: ValidatorId,
    due: Time,
    heard: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Echoes {
    slices: BTreeMap<(Slot, u8), (CodedSlice, Vec<Witness>)>,
    /// The slot of the latest repeat, and how many it has had.
    repeats: (Slot, u8),
}

impl Echoes {
    /// Waits for an echo of `coded` from each of these relays, by that time.
    pub(crate) fn expect(&mut self, coded: CodedSlice, relays: Vec<(ValidatorId, Time)>) {
        let SliceHeader { slot, index, .. } = coded.slice().header;
        let witnesses = relays.into_iter().map(|(relay, due)| Witness { relay, due, heard: false });
        self.slices.insert((slot, index), (coded, witnesses.collect()));
    }

    pub(crate) fn hear(&mut self, from: ValidatorId, slot: Slot, slice: u8) {
        if let Some((_, witnesses)) = self.slices.get_mut(&(slot, slice)) {
            witnesses
                .iter_mut()
                .filter(|witness| witness.relay == from)
                .for_each(|witness| witness.heard = true);
        }
    }

    /// The slices to deal again. Each is given up for lost at most once.
    pub(crate) fn take_lost(&mut self, now: Time) -> Vec<CodedSlice> {
        let lost = self.slices.extract_if(.., |_, (_, witnesses)| is_lost(now, witnesses));
        let repeats = &mut self.repeats;
        let affordable = lost.filter(|&((slot, _), _)| {
            *repeats = if slot > repeats.0 { (slot, 1) } else { (repeats.0, repeats.1.saturating_add(1)) };
            repeats.1 <= MAX_REPEATS_PER_SLOT
        });
        let lost = affordable.map(|(_, (coded, _))| coded).collect();
        self.slices.retain(|_, (_, witnesses)| witnesses.iter().any(|witness| now < witness.due));
        lost
    }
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
