//! Says `busy` to a flood without a look at its signatures, for a moment after the machine has said so.
//!
//! Only the machine's verdicts begin a refusal, and it sees only transfers that are well signed. So forgeries in a sender's name
//! neither use its room nor keep it refused.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use tidewater_chain::Address;

/// So many of a sender's transfers must be turned away for it to be a flood. One that only sends a few again, to learn what has
/// become of them, is given the machine's own answer.
const FLOOD: usize = 16;

/// The part of the time that it names, for which a `busy` stands. The machine holds back several times as much work, so it never
/// runs dry meanwhile.
const STANDS_ONE_IN: u32 = 2;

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

#[derive(Default)]
pub(super) struct Refusals {
    senders: HashMap<Address, Spell>,
    everybody: Option<Spell>,
}

impl Refusals {
    /// The machine has called these senders' transfers busy. If it `is_full`, it would say so to any sender.
    pub(super) fn note(&mut self, now: Instant, refused: &[(Address, Duration)], is_full: bool) {
        self.senders.retain(|_, spell| now < spell.until);
        for &(sender, retry_after) in refused {
            if is_full {
                self.everybody = Some(Spell::extend(self.everybody, now, retry_after));
            }
            let last = self.senders.get(&sender).copied();
            if last.is_some() || self.senders.len() < MOST_SENDERS {
                self.senders.insert(sender, Spell::extend(last, now, retry_after));
            }
        }
    }

    /// When to come back, if a transfer that names `sender` is to be turned away unchecked.
    pub(super) fn of(&self, now: Instant, sender: &Address) -> Option<Duration> {
        let mut spells = self.everybody.iter().chain(self.senders.get(sender));
        spells.find(|it| it.count >= FLOOD && now < it.until).map(|it| it.retry_after)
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
        refusals.note(now, &[(HOT, SLOT); FLOOD - 1], false);
        assert_eq!(refusals.of(now, &HOT), None);
        refusals.note(now, &[(HOT, SLOT), (OTHER, SLOT)], false);
        assert_eq!([HOT, OTHER].map(|it| refusals.of(now, &it)), [Some(SLOT), None]);
        assert_eq!(refusals.of(now + SLOT / 2, &HOT), None);
    }

    #[test]
    fn a_full_machine_has_everybody_refused_and_a_crowd_takes_bounded_memory() {
        let (mut refusals, now) = (Refusals::default(), Instant::now());
        let crowd = (0..4 * MOST_SENDERS as u32).map(tidewater_chain::testing::TestNumbering::address);
        refusals.note(now, &Vec::from_iter(crowd.map(|it| (it, SLOT))), true);
        assert_eq!(
            [0, 3, 4].map(|at| refusals.of(now + SLOT * at / 8, &OTHER)),
            [Some(SLOT), Some(SLOT), None]
        );
        assert_eq!(refusals.senders.len(), MOST_SENDERS);
    }
}
