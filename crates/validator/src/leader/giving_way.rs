//! Whether a leader that turns out too slow should end its window early.
//!
//! What it leaves behind delays every client until later blocks have room for it, which takes several times as long. So it
//! closes its remaining blocks at once. No slot is skipped, and nobody waits for a timeout.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_chain::{Header, Slot, Window};

use super::reserve::without_reserve;
use crate::context::Context;
use crate::flow::Shape;
use crate::policy::leader::{COMPARED_BLOCKS, SLOW_PERCENT, UNLOADED_ONE_IN};
use crate::{Counter, Note, Time};

#[derive(Debug, Default)]
pub(super) struct GivingWay {
    /// The sizes of the other leaders' latest final blocks, since the last stall. Nobody is slow for leaving the reserve unused.
    others: VecDeque<usize>,
    final_at: Time,
    window: Option<Window>,
}

impl GivingWay {
    pub(super) fn on_final(&mut self, cx: &Context, header: &Header) {
        if cx.now >= std::mem::replace(&mut self.final_at, cx.now) + cx.timing.stall {
            self.others.clear();
        }
        if cx.chain.leader(header.slot) != cx.me {
            self.others.truncate(COMPARED_BLOCKS - 1);
            self.others.push_front(without_reserve(cx.rules(), header.transfers as usize));
        }
    }

    /// Our block of `slot` has closed on a backlog, after we had `tried` so many transfers while it was `open`.
    pub(super) fn on_backlog(
        &mut self,
        cx: &mut Context,
        slot: Slot,
        (tried, open): (usize, Duration),
        shape: Shape,
    ) {
        // After a skipped window a first block is open for only a moment.
        let tried =
            (tried as f64 * cx.timing.slot.div_duration_f64(open.max(cx.timing.tick)).max(1.0)) as usize;
        // Where all are as slow, a change of leader only wastes what has been checked.
        let Some(&best) = self.others.iter().max().filter(|_| cx.now < self.final_at + cx.timing.stall)
        else {
            return;
        };
        let theirs = match best {
            _ if best < tried / UNLOADED_ONE_IN => without_reserve(cx.rules(), shape.limit),
            _ if shape.is_own_limit => best,
            _ => best.min(shape.limit),
        };
        if tried * 100 < theirs * SLOW_PERCENT[usize::from(!Window::starts_at(slot))] {
            self.end(cx, Window::of(slot));
        }
    }

    /// Whether we are starved, and it shows. Many a starved leader gets by, and to change leaders in a hurry costs more than that.
    pub(super) fn is_failing(&self, cx: &Context, shape: Shape) -> bool {
        let is_throttled = self.others.iter().any(|theirs| shape.limit * 100 < theirs * SLOW_PERCENT[1]);
        cx.starvation.is_acute && (cx.unread >= cx.timing.behind || (shape.is_own_limit && is_throttled))
    }

    pub(super) fn end(&mut self, cx: &mut Context, window: Window) {
        if self.window.replace(window) != Some(window) {
            cx.effects.count(Counter::WindowsCutShort, 1);
            cx.effects.note(Note::GaveWay(window.first()));
        }
    }

    pub(super) fn ends(&self, window: Window) -> bool {
        self.window == Some(window)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rotor::Redundancy;

    use super::*;
    use crate::testing::Bench;

    /// `others` is the size of another leader's block that became final so many milliseconds ago.
    fn gives_way(others: Option<(u32, u64)>, tried: usize, limit: usize, is_own_limit: bool) -> bool {
        let (Bench { mut cx, .. }, mut it) = (Bench::new(&[1; 4]), GivingWay::default());
        let slot = (1..).find(|&slot| cx.chain.leader(slot) != cx.me).unwrap();
        if let Some((transfers, ago_ms)) = others {
            it.on_final(&cx, &Header { slot, transfers, ..Header::GENESIS });
            cx.now = Time::from_millis(ago_ms);
        }
        let shape = Shape { limit, is_own_limit, redundancy: Redundancy::LEAST, is_tight: false };
        it.on_backlog(&mut cx, Window(9).first() + 1, (tried, Duration::from_millis(400)), shape);
        it.ends(Window(9)) && !it.ends(Window(10))
    }

    #[test]
    fn a_leader_gives_way_if_it_is_far_slower_than_others_have_been() {
        let loaded = Some((19_000, 400));
        assert!(gives_way(loaded, 6_000, 24_000, false));
        assert!(gives_way(loaded, 6_000, 6_000, true), "its own limit is as slow");
        assert!(gives_way(Some((0, 400)), 6_000, 24_000, false), "others have had no load");
        assert!(!gives_way(loaded, 15_000, 24_000, false));
    }

    #[test]
    fn a_leader_is_not_slow_for_leaving_the_reserve_unused() {
        assert!(!gives_way(Some((32_000, 400)), 15_000, 32_000, false));
        assert!(!gives_way(Some((0, 400)), 15_000, 32_000, false));
    }

    #[test]
    fn a_first_block_is_not_small_for_having_been_open_only_a_moment() {
        let gives_way = [125, 400].map(|open_ms| {
            let Bench { mut cx, .. } = Bench::new(&[1; 4]);
            let mut it = GivingWay { others: [24_000].into(), ..GivingWay::default() };
            let shape =
                Shape { limit: 24_000, is_own_limit: false, redundancy: Redundancy::LEAST, is_tight: false };
            it.on_backlog(&mut cx, Window(9).first(), (6_900, Duration::from_millis(open_ms)), shape);
            it.ends(Window(9))
        });
        assert_eq!(gives_way, [false, true]);
    }

    #[test]
    fn a_starved_leader_is_failing_only_if_it_is_behind_or_has_throttled_itself() {
        let is_failing = |is_acute, unread_ms, limit, is_own_limit| {
            let (Bench { mut cx, .. }, it) =
                (Bench::new(&[1; 4]), GivingWay { others: [19_000].into(), ..GivingWay::default() });
            (cx.starvation.is_acute, cx.unread) = (is_acute, Duration::from_millis(unread_ms));
            it.is_failing(&cx, Shape { limit, is_own_limit, redundancy: Redundancy::LEAST, is_tight: false })
        };
        assert!(is_failing(true, 100, 24_000, false) && is_failing(true, 0, 6_000, true));
        assert!(!is_failing(true, 60, 15_000, true) && !is_failing(true, 0, 6_000, false));
        assert!(!is_failing(false, 900, 6_000, true), "any leader can be flooded");
    }

    #[test]
    fn a_leader_keeps_its_window_if_no_other_would_do_better() {
        assert!(!gives_way(Some((7_000, 400)), 6_000, 24_000, false), "all are as slow");
        assert!(!gives_way(Some((19_000, 400)), 6_000, 6_000, false), "all have that limit");
        assert!(!gives_way(Some((19_000, 3_000)), 250, 250, true), "all begin small after a stall");
        assert!(!gives_way(None, 1, 24_000, false), "it may be the only leader");
    }
}
