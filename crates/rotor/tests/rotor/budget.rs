//! How much repair is served, and to whom.

use std::time::Duration;

use tidewater_chain::ValidatorId;
use tidewater_rotor::Budget;

use crate::fixture::ms;

const ANSWER_BYTES: usize = 45_000;

/// For ten seconds the first `flooders` take all they can, and the last peer asks twice a second, right after them.
/// Returns the megabytes that each flooder got, and how many of the last peer's 20 requests were answered.
fn flood(peers: usize, flooders: ValidatorId) -> (Vec<f64>, usize) {
    let mut budget = Budget::new(peers, 24_000_000, 32_000_000);
    let mut serve =
        |now, peer, bytes| budget.allows(now, peer).then(|| budget.charge(now, peer, bytes)).is_some();
    let (mut served_mb, mut answered) = (vec![0.0; flooders.into()], 0);
    for tick in 1..=10_000 {
        for peer in 0..flooders {
            while serve(ms(tick), peer, ANSWER_BYTES) {
                served_mb[usize::from(peer)] += ANSWER_BYTES as f64 / 1e6;
            }
        }
        answered += usize::from(tick % 500 == 0 && serve(ms(tick), peers as ValidatorId - 1, 6_000));
    }
    (served_mb, answered)
}

#[test]
fn one_peer_gets_its_rate_and_no_more() {
    assert!((240.0..244.0).contains(&flood(16, 1).0[0]));
}

#[test]
fn all_peers_together_get_the_total_rate_and_no_more() {
    for flooders in [2, 15] {
        assert!((320.0..329.0).contains(&flood(16, flooders).0.iter().sum::<f64>()));
    }
}

#[test]
fn flooders_do_not_starve_a_modest_peer() {
    for (peers, flooders) in [(16, 3), (1200, 2), (1200, 240)] {
        let answered = flood(peers, flooders).1;
        assert!(answered >= 19, "{answered} of 20 answered with {flooders} of {peers} flooding");
    }
}

#[test]
fn idleness_saves_up_only_a_short_burst() {
    let (mut budget, now) = (Budget::new(4, 24_000_000, 32_000_000), ms(3_600_000));
    budget.charge(now, 0, 3_100_000);
    assert!(!budget.allows(now, 0) && budget.allows(now + Duration::from_millis(5), 0));
}
