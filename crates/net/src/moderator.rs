//! Takes a stream of datagrams in gulps, as a network card moderates its interrupts.
//!
//! Waking the receiving thread, and then the thread that it delivers to, costs several times what a vote does. A
//! committee's votes come in bursts, so a short pause turns hundreds of wake-ups into a few.

use std::time::Duration;

use crate::wire::GULP;

/// The pause grows with the committee, as the bursts do.
const PAUSE_PER_PEER: Duration = Duration::from_micros(5);
const MIN_PAUSE: Duration = Duration::from_micros(200);
const MAX_PAUSE: Duration = Duration::from_millis(2);

pub(crate) struct Moderator {
    pause: Duration,
    woken_at: Option<Duration>,
}

impl Moderator {
    pub(crate) fn new(peers: usize) -> Self {
        Self { pause: (PAUSE_PER_PEER * peers as u32).clamp(MIN_PAUSE, MAX_PAUSE), woken_at: None }
    }

    /// How long to leave the socket alone, after reading `datagrams` at `now`. A pause ends in a wake-up too, so it
    /// begins only if datagrams come fast enough for it to gather two, and the read has left none behind.
    pub(crate) fn pause_after(&mut self, now: Duration, datagrams: usize) -> Option<Duration> {
        let within = (self.pause * datagrams as u32 / 2).min(self.pause * 2);
        let in_burst = self.woken_at.replace(now).is_some_and(|before| now < before + within);
        (in_burst && datagrams < GULP).then_some(self.pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_burst_that_has_been_drained_is_paused_for() {
        let (mut moderator, ms) = (Moderator::new(200), Duration::from_millis);
        assert_eq!(moderator.pause_after(ms(10), 1), None);
        assert_eq!(moderator.pause_after(ms(10), 1), Some(ms(1)));
        assert_eq!(moderator.pause_after(ms(11), 3), Some(ms(1)));
        assert_eq!(moderator.pause_after(ms(12), GULP), None);
        assert_eq!(moderator.pause_after(ms(13), 1), None);
        assert_eq!(moderator.pause_after(ms(20), GULP - 1), None);
    }
}
