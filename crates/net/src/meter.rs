//! Counts the datagrams that each link loses, from the gaps in its counter.
//!
//! A relay that withholds pieces leaves no gap, and a Byzantine peer can forge gaps only on its own link.

use std::mem;
use std::time::Duration;

use tidewater_chain::Delivery;

/// After so long a silence, a gap of more than so many datagrams is a partition's. A smaller one still counts, for most links
/// of a large committee are this quiet.
const SILENCE: Duration = Duration::from_millis(250);
const QUIET_GAP: u64 = 3;

#[derive(Debug, Default, Clone)]
struct Link {
    session: [u8; 4],
    next_counter: u64,
    heard_at: Option<Duration>,
    /// Since the last reading, and in the interval before it.
    young: Delivery,
    old: Delivery,
}

/// The loss on the links that lead to one validator.
#[derive(Debug)]
pub struct LossMeter(Vec<Link>);

impl LossMeter {
    /// For peers whose indexes are below `peers`.
    pub fn new(peers: usize) -> Self {
        Self(vec![Link::default(); peers])
    }

    /// Makes room for more indexes.
    pub(crate) fn grow(&mut self, peers: usize) {
        self.0.resize(peers, Link::default());
    }

    /// Notes an authentic datagram that has not been seen before.
    pub fn record(&mut self, now: Duration, peer: u16, session: [u8; 4], counter: u64) {
        let Some(link) = self.0.get_mut(usize::from(peer)) else { return };
        let is_same_session = mem::replace(&mut link.session, session) == session;
        link.young.arrived += 1;
        match (link.heard_at.replace(now).filter(|_| is_same_session), counter.checked_sub(link.next_counter))
        {
            (None, _) => {}
            (Some(heard_at), Some(gap)) => {
                if now < heard_at + SILENCE || gap <= QUIET_GAP {
                    link.young.lost = link.young.lost.saturating_add(gap.try_into().unwrap_or(u32::MAX));
                }
            }
            (Some(_), None) => {
                let overtaken = if link.old.lost > 0 { &mut link.old } else { &mut link.young };
                return overtaken.lost = overtaken.lost.saturating_sub(1);
            }
        }
        link.next_counter = counter.saturating_add(1);
    }

    /// What each link delivered between the last two readings. So a datagram that was only overtaken has had time to come.
    pub fn read(&mut self) -> Vec<Delivery> {
        let ripen = |(link, peer): (&mut Link, u16)| {
            let old = mem::replace(&mut link.old, mem::take(&mut link.young));
            (old.arrived > 0).then_some(Delivery { peer, ..old })
        };
        self.0.iter_mut().zip(0..).filter_map(ripen).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many are lost, of datagrams given as the millisecond, the session and the counter. It is read every 40 ms.
    fn lost(datagrams: &[(u64, u8, u64)]) -> u32 {
        let mut meter = LossMeter::new(2);
        let interval = |turn: u64| {
            for &(ms, session, counter) in datagrams.iter().filter(|it| it.0 / 40 == turn) {
                meter.record(Duration::from_millis(ms), 1, [session; 4], counter);
            }
            meter.read()
        };
        (0..30).flat_map(interval).map(|it| it.lost).sum()
    }

    #[test]
    fn a_gap_is_a_loss_unless_it_is_filled_in_time() {
        assert_eq!(lost(&[(0, 1, 0), (30, 1, 4)]), 3);
        assert_eq!(lost(&[(0, 1, 0), (30, 1, 4), (35, 1, 1), (65, 1, 2), (70, 1, 5)]), 1);
    }

    #[test]
    fn a_quiet_links_gap_is_a_loss_and_a_partition_or_a_new_session_is_none() {
        assert_eq!([3, 5_000].map(|counter| lost(&[(0, 1, 0), (900, 1, counter)])), [2, 0]);
        assert_eq!(lost(&[(0, 1, 700), (10, 2, 9_000), (20, 3, 0), (30, 3, 1)]), 0);
    }

    #[test]
    fn the_largest_counters_overflow_nothing() {
        assert_eq!(lost(&[(0, 1, 0), (1, 1, u64::MAX / 2), (2, 1, u64::MAX)]), u32::MAX);
    }
}
