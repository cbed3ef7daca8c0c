//! Says `busy` without a look at the signatures: to a sender's flood, and to all that an overloaded machine has no room for.
//!
//! Only the machine's verdicts begin a refusal, and it sees only transfers that are well signed. So forgeries in a sender's name
//! neither use its room nor keep it refused. The machine also counts what uses up a ration. Lines that it has yet to judge may make
//! others wait for their turn, but never have them refused.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use tidewater_chain::Address;

/// So many transfers must be turned away for them to be a flood. One who only sends a few again, to learn what has
/// become of them, is given the machine's own answer.
const FLOOD: usize = 16;

/// The part of the time that it names, for which a sender's `busy` stands.
const STANDS_ONE_IN: u32 = 2;

/// In an overload the machine is asked for a ration so many times within the wait that it names. It holds back several times as
/// much as leaves it meanwhile, so it never runs dry.
const RATIONS_PER_WAIT: u32 = 8;

/// More senders than this are no few hot ones.
const MOST_SENDERS: usize = 1024;

/// What has been turned away since some moment.
#[derive(Clone, Copy)]
struct Spell {
    count: usize,
    until: Instant,
    retry_after: Duration,
}

impl Spell {
    fn extend(last: Option<Self>, now: Instant, retry_after: Duration) -> Self {
        let count = last.filter(|it| now < it.until).map_or(0, |it| it.count) + 1;
        Self { count, until: now + retry_after / STANDS_ONE_IN, retry_after }
    }
}

/// In an overload, no more lines are checked than the machine has room for.
struct Ration {
    left: usize,
    /// When a line was last refused for want of it.
    short_at: Instant,
    retry_after: Duration,
}

#[derive(Default)]
pub(super) struct Refusals {
    senders: HashMap<Address, Spell>,
    everybody: Option<Spell>,
    ration: Option<Ration>,
    /// The machine's last count of what uses up rations.
    used: u64,
    /// Merchants' transfers between their queue and their verdicts.
    pub(super) unjudged: usize,
}

impl Refusals {
    /// The machine has so far counted `used` transfers against rations.
    pub(super) fn count(&mut self, used: u64) {
        let more = used.saturating_sub(std::mem::replace(&mut self.used, used));
        self.ration.iter_mut().for_each(|it| it.left = it.left.saturating_sub(more as usize));
    }

    /// The machine has called these senders' transfers busy. If it is full, it names a `first_ration`.
    pub(super) fn note(
        &mut self,
        now: Instant,
        refused: &[(Address, Duration)],
        first_ration: Option<usize>,
    ) {
        self.senders.retain(|_, spell| now < spell.until);
        for &(sender, retry_after) in refused {
            if let Some(left) = first_ration
                && self.everybody.insert(Spell::extend(self.everybody, now, retry_after)).count >= FLOOD
            {
                self.ration.get_or_insert(Ration { left, short_at: now, retry_after });
            }
            let last = self.senders.get(&sender).copied();
            if last.is_some() || self.senders.len() < MOST_SENDERS {
                self.senders.insert(sender, Spell::extend(last, now, retry_after));
            }
        }
    }

    /// How long a ration lasts, while there is one.
    pub(super) fn ration_time(&self) -> Option<Duration> {
        self.ration.as_ref().map(|it| it.retry_after / RATIONS_PER_WAIT)
    }

    /// The machine has `room` for so many. The overload is over once those who were last refused have had time to come back.
    pub(super) fn renew(&mut self, now: Instant, room: usize) {
        self.ration.take_if(|it| now >= it.short_at + it.retry_after * 2);
        self.ration.iter_mut().for_each(|it| it.left = room);
    }

    /// How many merchants' transfers may leave their queue. None may while the unjudged could use up the ration, and all once it is.
    pub(super) fn allowance(&self) -> usize {
        let ration = self.ration.as_ref().filter(|it| it.left > 0);
        ration.map_or(usize::MAX, |it| it.left.saturating_sub(self.unjudged))
    }

    /// When to come back, if a transfer that names `sender` is to be turned away unchecked.
    pub(super) fn of(&mut self, now: Instant, sender: &Address) -> Option<Duration> {
        if let Some(spell) = self.senders.get(sender).filter(|it| it.count >= FLOOD && now < it.until) {
            return Some(spell.retry_after);
        }
        let ration = self.ration.as_mut().filter(|it| it.left == 0)?;
        ration.short_at = now;
        Some(ration.retry_after)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_millis(400);
    const HOT: Address = Address([1; 32]);
    const OTHER: Address = Address([2; 32]);

    #[test]
    fn only_the_sender_of_a_flood_is_refused_and_only_for_a_moment() {
        let (mut refusals, now) = (Refusals::default(), Instant::now());
        refusals.note(now, &[(HOT, SLOT); FLOOD - 1], None);
        assert_eq!(refusals.of(now, &HOT), None);
        refusals.note(now, &[(HOT, SLOT), (OTHER, SLOT)], None);
        assert_eq!([HOT, OTHER].map(|it| refusals.of(now, &it)), [Some(SLOT), None]);
        assert_eq!(refusals.of(now + SLOT / 2, &HOT), None);
    }

    #[test]
    fn a_full_machine_gets_only_what_it_has_room_for_until_that_is_enough_and_a_crowd_takes_bounded_memory() {
        let (mut refusals, now) = (Refusals::default(), Instant::now());
        let crowd = (0..4 * MOST_SENDERS as u32).map(tidewater_chain::testing::TestNumbering::address);
        refusals.note(now, &Vec::from_iter(crowd.map(|it| (it, SLOT))), Some(0));
        assert_eq!((refusals.of(now, &OTHER), refusals.senders.len()), (Some(SLOT), MOST_SENDERS));
        let passed = [(0, 30), (1, 0), (2, 500), (2, 40), (4, 10)].map(|(slots, room)| {
            let now = now + SLOT * slots;
            refusals.renew(now, room);
            let passes = |_: &u32| {
                let passes = refusals.of(now, &OTHER).is_none();
                refusals.count(refusals.used + u64::from(passes));
                passes
            };
            (0..100).filter(passes).count()
        });
        assert_eq!((passed, refusals.ration_time()), ([30, 0, 100, 40, 100], None));
    }

    #[test]
    fn lines_that_the_machine_does_not_count_have_nobody_refused_and_keep_no_ration_on() {
        let (mut refusals, now) = (Refusals::default(), Instant::now());
        refusals.note(now, &[(HOT, SLOT); FLOOD], Some(30));
        for (unjudged, allowance) in [(0, 30), (20, 10), (500, 0)] {
            refusals.unjudged = unjudged;
            refusals.note(now + SLOT, &[(HOT, SLOT); FLOOD], Some(30));
            assert_eq!((refusals.allowance(), refusals.of(now + SLOT, &OTHER)), (allowance, None));
        }
        refusals.renew(now + SLOT * 2, 30);
        assert_eq!((refusals.ration_time(), refusals.allowance()), (None, usize::MAX));
    }
}
