//! How long receipts have lately taken, which tells when one is late.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;

const REMEMBERED: usize = 15;

/// The waits for a client's last few receipts.
#[derive(Debug, Default)]
pub(crate) struct UsualWait(Mutex<VecDeque<Duration>>);

impl UsualWait {
    pub(crate) fn note(&self, wait: Duration) {
        let mut waits = self.0.lock();
        waits.truncate(REMEMBERED - 1);
        waits.push_front(wait);
    }

    /// Half as long again as the median. A sound chain's slowest receipts take three quarters of `most`, so it is never less.
    pub(crate) fn patience(&self, most: Duration) -> Duration {
        let mut waits = Vec::from(self.0.lock().clone());
        waits.sort_unstable();
        waits.get(waits.len() / 2).map_or(most, |usual| (*usual * 3 / 2).clamp(most / 4 * 3, most))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_follows_the_median_of_the_last_waits_within_its_bounds() {
        let (usual, ms) = (UsualWait::default(), Duration::from_millis);
        let after = |count, wait| {
            (0..count).for_each(|_| usual.note(ms(wait)));
            usual.patience(ms(1200)).as_millis()
        };
        let patience = [after(0, 0), after(100, 400), after(7, 9000), after(1, 9000), after(8, 700)];
        assert_eq!(patience, [1200, 900, 900, 1200, 1050]);
    }
}
