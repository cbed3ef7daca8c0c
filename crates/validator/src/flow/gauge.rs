//! Measures how much more a set of links is losing than it usually does.
//!
//! Links are pooled by stake, since in a large committee each carries too little to be judged alone. Those that usually
//! lose most are left out, up to the stake that Byzantine peers can hold. So such peers can feign loss only until that has
//! made them the worst.

use std::time::Duration;

use tidewater_chain::{Committee, Delivery, ValidatorId, quorum};

use crate::Time;

/// Datagrams count for less as they age, with this time constant. It spans a slice or two.
const RECENT: Duration = Duration::from_millis(160);

/// The same for a link's usual loss. A loss that smaller blocks do not cure becomes usual within seconds.
const USUAL: Duration = Duration::from_secs(10);

/// The most by which one reading pulls the usual loss up, or a second of congestion would hide the next.
const STEEPEST_PULL: f32 = 0.2;

/// All links together are credited with this many datagrams, so that a stray loss on an idle chain is no large share.
const PRIOR_DATAGRAMS: f32 = 32.0;

#[derive(Debug, Default, Clone, Copy)]
struct Link {
    arrived: f32,
    lost: f32,
    usual_loss: f32,
    /// The mean of the loss squared, in which a short heavy loss outweighs a steady light one.
    usual_square: f32,
}

#[derive(Debug, Default)]
pub(super) struct Gauge {
    links: Vec<Link>,
    /// The peers, by falling `usual_square`.
    worst_first: Vec<ValidatorId>,
    read_at: Time,
    presumed_loss: f32,
}

impl Gauge {
    /// A gauge that takes links to lose this much usually, until it has learned what they do.
    pub(super) fn presuming(presumed_loss: f32) -> Self {
        Self { presumed_loss, ..Self::default() }
    }

    /// Has new links start from what the median link of `other` usually loses, beyond what that presumed.
    pub(super) fn learn_from(&mut self, other: &Self) {
        let middle = other.worst_first.get(other.links.len() / 2).map(|&peer| other.links[usize::from(peer)]);
        self.presumed_loss = middle.map_or(0.0, |it| it.usual_loss - other.presumed_loss).max(0.0);
    }

    pub(super) fn note(&mut self, Delivery { peer, arrived, lost }: Delivery) {
        while self.links.len() <= peer.into() {
            self.worst_first.push(self.links.len() as ValidatorId);
            self.links.push(Link { usual_loss: self.presumed_loss, ..Link::default() });
        }
        let link = &mut self.links[usize::from(peer)];
        link.arrived += arrived as f32;
        // A gap can be of any size, and must not take long to age.
        link.lost += lost.min(arrived.max(1).saturating_mul(4)) as f32;
    }

    /// The share of recent datagrams that was lost, beyond twice the usual share.
    pub(super) fn read(&mut self, now: Time, committee: &Committee) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.read_at, now);
        let (kept, learned) =
            ((-elapsed.div_duration_f32(RECENT)).exp(), elapsed.div_duration_f32(USUAL).min(1.0));
        let [left_out, least_heard] = [quorum::SOME_HONEST, quorum::SOME_ALIVE].map(|it| it as f32 / 100.0);
        let (mut passed, mut heard, mut excess) = (0.0, 0.0, 0.0);
        for &peer in &self.worst_first {
            let (link, share) =
                (&mut self.links[usize::from(peer)], committee.stake(peer) as f32 / committee.total() as f32);
            let count = link.arrived + link.lost;
            passed += share;
            if count < 0.01 {
                continue;
            }
            let (loss, evidence) = (link.lost / (count + PRIOR_DATAGRAMS * share), count.min(1.0));
            let weight = (passed - left_out).clamp(0.0, share) * evidence;
            heard += weight;
            excess += weight * (loss - 2.0 * link.usual_loss);
            link.usual_loss += learned * evidence * (loss - link.usual_loss).min(STEEPEST_PULL);
            link.usual_square += learned * evidence * (loss * loss - link.usual_square);
            (link.arrived, link.lost) = (link.arrived * kept, link.lost * kept);
        }
        let rank = |peer: &ValidatorId| self.links[usize::from(*peer)].usual_square;
        self.worst_first.sort_by(|one, other| rank(other).total_cmp(&rank(one)));
        (excess / heard.max(least_heard)).max(0.0).into()
    }
}
