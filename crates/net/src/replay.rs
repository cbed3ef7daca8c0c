//! The sliding window that lets each counter through once (RFC 6479).

const WORDS: u64 = 64;
/// A datagram overtaken by this many on its own link is refused. One word is kept for sliding.
pub(crate) const WINDOW: u64 = (WORDS - 1) * 64;

pub(crate) struct ReplayWindow {
    highest: u64,
    seen: [u64; WORDS as usize],
}

impl ReplayWindow {
    pub(crate) fn new() -> Self {
        Self { highest: 0, seen: [0; WORDS as usize] }
    }

    pub(crate) fn is_fresh(&self, counter: u64) -> bool {
        counter > self.highest
            || (self.highest - counter < WINDOW && self.seen[slot(counter / 64)] & bit(counter) == 0)
    }

    /// Call only for a fresh counter that has authenticated, or a forgery would censor the real datagram.
    pub(crate) fn record(&mut self, counter: u64) {
        for word in (self.highest / 64 + 1..=counter / 64).take(WORDS as usize) {
            self.seen[slot(word)] = 0;
        }
        self.highest = self.highest.max(counter);
        self.seen[slot(counter / 64)] |= bit(counter);
    }
}

fn slot(word: u64) -> usize {
    (word % WORDS) as usize
}

fn bit(counter: u64) -> u64 {
    1 << (counter % 64)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_set(
            start in prop_oneof![Just(0), Just(u64::MAX - 20_000)],
            steps in prop::collection::vec(prop_oneof![-70..70i64, -4100..-4000i64, -5000..9000i64], 1..400),
        ) {
            let (mut window, mut seen) = (ReplayWindow::new(), BTreeSet::new());
            for step in steps {
                let highest = seen.last().copied();
                let counter = highest.unwrap_or(start).saturating_add_signed(step);
                let fresh = highest.unwrap_or(0).saturating_sub(counter) < WINDOW && seen.insert(counter);
                prop_assert_eq!(window.is_fresh(counter), fresh);
                if fresh {
                    window.record(counter);
                }
            }
        }
    }
}
