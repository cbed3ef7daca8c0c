//! Measures how much more a set of links is losing than it usually does.
//!
//! Links are pooled by stake, since in a large committee each carries too little to be judged alone. Those that usually
//! lose most are left out, up to the stake that Byzantine peers can hold. Where honest links are lossy, such peers need not
//! be among those. So a second figure leaves out the links that are losing most just now, and no peer can raise that one
//! above what the honest links lose.

use std::time::Duration;

use tidewater_chain::{Committee, Delivery, ValidatorId, quorum};

use crate::Time;

/// Datagrams count for less as they age, with this time constant. It spans a slice or two.
const RECENT: Duration = Duration::from_millis(160);

/// With more links than this, that time constant grows in proportion, or each would have too few datagrams in it.
const BUSY_LINKS: f32 = 600.0;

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
}

impl Link {
    /// Its loss, and how far that counts, unless it has been silent. Its peer holds a `share` of the stake.
    fn loss(&self, share: f32) -> Option<(f32, f32)> {
        let count = self.arrived + self.lost;
        (count >= 0.01).then(|| (self.lost / (count + PRIOR_DATAGRAMS * share), count.min(1.0)))
    }
}

/// Shares of the recent datagrams that were lost, beyond twice the usual.
#[derive(Debug, Clone, Copy)]
pub(super) struct Reading {
    /// Without the links that usually lose most. It is the first to rise.
    pub(super) prompt: f64,
    /// Without those that are losing most. It misses a loss that has so far shown on few links.
    pub(super) widespread: f64,
}

/// A mean by stake, without the first fifth of the stake that it is given.
#[derive(Debug, Default)]
struct TrimmedMean {
    passed: f32,
    heard: f32,
    sum: f32,
}

impl TrimmedMean {
    fn add(&mut self, share: f32, evidence: f32, value: f32) {
        self.passed += share;
        let weight = (self.passed - quorum::SOME_HONEST as f32 / 100.0).clamp(0.0, share) * evidence;
        self.heard += weight;
        self.sum += weight * value;
    }

    fn get(&self) -> f32 {
        self.sum / self.heard.max(quorum::SOME_ALIVE as f32 / 100.0)
    }
}

#[derive(Debug, Default)]
pub(super) struct Gauge {
    links: Vec<Link>,
    /// The peers, by falling usual loss.
    worst_first: Vec<ValidatorId>,
    /// What [`Gauge::widespread_loss`] usually is.
    usual_widespread: f32,
    read_at: Time,
}

impl Gauge {
    pub(super) fn note(&mut self, Delivery { peer, arrived, lost }: Delivery) {
        while self.links.len() <= peer.into() {
            self.worst_first.push(self.links.len() as ValidatorId);
            self.links.push(Link::default());
        }
        let link = &mut self.links[usize::from(peer)];
        link.arrived += arrived as f32;
        // A gap can be of any size, and must not take long to age.
        link.lost += lost.min(arrived.max(1).saturating_mul(4)) as f32;
    }

    pub(super) fn read(&mut self, now: Time, committee: &Committee) -> Reading {
        let elapsed = now - std::mem::replace(&mut self.read_at, now);
        let recent = RECENT.as_secs_f32() * (committee.count() as f32 / BUSY_LINKS).max(1.0);
        let (kept, learned) =
            ((-elapsed.as_secs_f32() / recent).exp(), elapsed.div_duration_f32(USUAL).min(1.0));
        // Returns what `loss` is beyond twice the `usual`, and learns from it.
        let excess = |loss: f32, usual: &mut f32, evidence: f32| {
            let excess = loss - 2.0 * *usual;
            *usual += learned * evidence * (loss - *usual).min(STEEPEST_PULL);
            excess
        };
        let widespread = excess(self.widespread_loss(committee), &mut self.usual_widespread, 1.0);
        let mut prompt = TrimmedMean::default();
        for &peer in &self.worst_first {
            let (link, share) = (&mut self.links[usize::from(peer)], share_of(peer, committee));
            let (loss, evidence) = link.loss(share).unwrap_or_default();
            prompt.add(share, evidence, excess(loss, &mut link.usual_loss, evidence));
            if evidence > 0.0 {
                (link.arrived, link.lost) = (link.arrived * kept, link.lost * kept);
            }
        }
        let usual_loss = |peer: &ValidatorId| self.links[usize::from(*peer)].usual_loss;
        self.worst_first.sort_by(|one, other| usual_loss(other).total_cmp(&usual_loss(one)));
        Reading { prompt: prompt.get().max(0.0).into(), widespread: widespread.max(0.0).into() }
    }

    /// The mean loss, without the links that are losing most.
    fn widespread_loss(&self, committee: &Committee) -> f32 {
        let shares = (0..).map(|peer| share_of(peer, committee));
        let heard =
            self.links.iter().zip(shares).filter_map(|(link, share)| Some((link.loss(share)?, share)));
        let (mut links, mut mean) = (Vec::from_iter(heard), TrimmedMean::default());
        links.sort_by(|((one, _), _), ((other, _), _)| other.total_cmp(one));
        links.into_iter().for_each(|((loss, evidence), share)| mean.add(share, evidence, loss));
        mean.get()
    }
}

impl Reading {
    /// The prompt figure, as far as the other bears it out. That reads about half as much of a loss that is uneven.
    pub(super) fn confirmed(self) -> f64 {
        self.prompt.min(2.0 * self.widespread)
    }
}

fn share_of(peer: ValidatorId, committee: &Committee) -> f32 {
    committee.stake(peer) as f32 / committee.total() as f32
}
