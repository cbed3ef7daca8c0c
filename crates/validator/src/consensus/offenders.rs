//! Leaders that are heard, and whose windows keep failing all the same. Their turns are skipped ahead for a while.
//!
//! The schedule stays as it is, and a vote to skip is always safe. Each validator judges for itself, by the final chain,
//! so nearly all agree; those who do not follow the others' votes, as for any leader that is given up on.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{Header, Stake, ValidatorId, Window, quorum};

use crate::context::Context;
use crate::policy::consensus::{FREE_OFFENCES, MAX_DOUBLINGS};
use crate::{Counter, Note, Time};

#[derive(Debug, Clone, Copy, Default)]
struct Offender {
    offences: u32,
    /// From its last offence until then it is paused, and from then on its record ages.
    paused_until: Time,
}

#[derive(Debug, Default)]
pub(super) struct Offenders {
    /// The windows whose leaders we waited for in vain, until the final chain shows whether the fault was ours.
    suspected: BTreeSet<Window>,
    offenders: BTreeMap<ValidatorId, Offender>,
}

impl Offenders {
    pub(super) fn is_paused(&self, now: Time, leader: ValidatorId) -> bool {
        self.offenders.get(&leader).is_some_and(|it| now < it.paused_until)
    }

    /// We have waited for the leader of `window`, and given up.
    pub(super) fn on_timeout(&mut self, window: Window) {
        // In a long stall every window fails, and that says nothing of its leader.
        self.suspected.retain(|&earlier| earlier.plus(tidewater_votor::SKIP_AHEAD_WINDOWS + 1) >= window);
        self.suspected.insert(window);
    }

    /// Takes the next final block. One that `fell_back` stood only by the fallback votes, and cost a timeout too.
    pub(super) fn on_final(&mut self, cx: &mut Context, header: &Header, fell_back: bool) {
        self.offenders.retain(|_, it| cx.now < it.paused_until + cx.timing.offence_life);
        let is_decided = |window: &Window| window.last() <= header.slot;
        for window in Vec::from_iter(self.suspected.extract_if(.., is_decided)) {
            if header.parent.slot < window.last() && (window.last() < header.slot || fell_back) {
                self.punish(cx, cx.leader(window));
            }
        }
    }

    fn punish(&mut self, cx: &mut Context, leader: ValidatorId) {
        let paused = self.offenders.iter().filter(|&(&id, it)| id != leader && cx.now < it.paused_until);
        let stake: Stake = paused.map(|(&id, _)| id).chain([leader]).map(|id| cx.committee().stake(id)).sum();
        // More than liars can hold, and some of them are honest. Liars must not come to lead in their place.
        let may_pause = cx.tuning.pause_offenders && !cx.committee().reaches(stake, quorum::SOME_HONEST);
        let offender = self.offenders.entry(leader).or_default();
        (offender.offences, offender.paused_until) =
            (offender.offences + 1, offender.paused_until.max(cx.now));
        if let Some(doublings) = offender.offences.checked_sub(FREE_OFFENCES + 1).filter(|_| may_pause) {
            offender.paused_until = cx.now + cx.timing.first_pause * (1 << doublings.min(MAX_DOUBLINGS));
            cx.effects.count(Counter::LeadersPaused, 1);
            cx.effects.note(Note::Paused(leader));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_chain::BlockId;

    use super::*;
    use crate::testing::Bench;

    /// Plays so many windows of `leader`, each `skipped` or final in full.
    fn play(bench: &mut Bench, offenders: &mut Offenders, leader: ValidatorId, skipped: &[bool]) {
        let windows =
            Vec::from_iter((1..500).map(Window).filter(|&window| bench.cx.leader(window) == leader));
        for (&window, &is_skipped) in windows.iter().zip(skipped) {
            offenders.on_timeout(window);
            let parent = BlockId { slot: window.last() - 1, ..Header::GENESIS.parent };
            let slot = window.last() + u64::from(is_skipped);
            offenders.on_final(&mut bench.cx, &Header { slot, parent, ..Header::GENESIS }, false);
        }
    }

    fn minutes_paused(skipped: &[bool]) -> usize {
        let (mut bench, mut offenders) = (Bench::new(&[1; 10]), Offenders::default());
        play(&mut bench, &mut offenders, 3, skipped);
        (0..60).filter(|minute| offenders.is_paused(Time::ZERO + Duration::from_secs(60 * minute), 3)).count()
    }

    #[test]
    fn the_pause_begins_with_the_second_failure_and_stays_under_ten_minutes() {
        assert_eq!([1, 2, 3, 4, 9].map(|count| minutes_paused(&vec![true; count])), [0, 2, 4, 8, 8]);
        assert_eq!([minutes_paused(&[true, false, true]), minutes_paused(&[false; 9])], [2, 0]);
    }

    #[test]
    fn an_offence_is_forgotten_after_ten_minutes() {
        let (mut bench, mut offenders) = (Bench::new(&[1; 10]), Offenders::default());
        play(&mut bench, &mut offenders, 3, &[true]);
        bench.wait(Duration::from_secs(600));
        play(&mut bench, &mut offenders, 3, &[true]);
        assert!(!offenders.is_paused(bench.cx.now, 3));
    }

    #[test]
    fn under_a_fifth_of_the_stake_is_paused() {
        let (mut bench, mut offenders) = (Bench::new(&[1; 20]), Offenders::default());
        (0..10).for_each(|leader| play(&mut bench, &mut offenders, leader, &[true; 2]));
        assert_eq!((0..20).filter(|&leader| offenders.is_paused(Time::ZERO, leader)).count(), 3);
    }
}
