//! Draws peers by stake. Liars hold under a fifth of the stake, but may be nearly all of the heads.

use rand::Rng;
use tidewater_chain::{Stake, ValidatorId};

/// The multiplier of Fibonacci hashing.
const GOLDEN_RATIO: ValidatorId = 40_503;

/// Some peers, in the order given, each with its stake.
#[derive(Debug, Clone, Default)]
pub struct Urn {
    peers: Vec<ValidatorId>,
    /// Running totals: the peer at `k` owns the points from `ends[k - 1]` up to `ends[k]`.
    ends: Vec<Stake>,
}

impl FromIterator<(ValidatorId, Stake)> for Urn {
    fn from_iter<I: IntoIterator<Item = (ValidatorId, Stake)>>(stakes: I) -> Self {
        let mut total = 0;
        let run_on = |(peer, stake)| {
            total += stake;
            (peer, total)
        };
        let (peers, ends) = stakes.into_iter().map(run_on).unzip();
        Self { peers, ends }
    }
}

impl Urn {
    /// Who is in it.
    pub fn peers(&self) -> &[ValidatorId] {
        &self.peers
    }

    /// Their stake together.
    pub fn total(&self) -> Stake {
        self.start(self.peers.len())
    }

    /// Those of them for whom `keep` holds.
    pub fn only(&self, keep: impl Fn(ValidatorId) -> bool) -> Self {
        (0..self.peers.len()).map(|place| self.entry(place)).filter(|&(peer, _)| keep(peer)).collect()
    }

    /// Cuts its stake into `count` equal parts. A peer may be in several, and a draw from a part that is itself drawn is by stake.
    /// All who have the same peers get the same parts, and neighbours in the committee are far apart.
    pub fn parts(&self, count: usize) -> Vec<Self> {
        let mut entries = Vec::from_iter((0..self.peers.len()).map(|place| self.entry(place)));
        entries.sort_unstable_by_key(|&(peer, _)| peer.wrapping_mul(GOLDEN_RATIO));
        let line = Self::from_iter(entries);
        let cut = |part: usize| (u128::from(line.total()) * part as u128 / count as u128) as Stake;
        let part = |part| {
            let (from, to) = (cut(part), cut(part + 1));
            let places = line.ends.partition_point(|&end| end <= from)..line.peers.len();
            let within =
                |place: usize| (line.peers[place], line.ends[place].min(to) - line.start(place).max(from));
            places.take_while(|&place| line.start(place) < to).map(within).collect()
        };
        (0..count).map(part).collect()
    }

    /// Up to `count` different peers, each drawn by stake from those that are left.
    pub fn draw(&self, rng: &mut impl Rng, count: usize) -> Vec<ValidatorId> {
        self.draws(rng).take(count).map(|(peer, _)| peer).collect()
    }

    /// Each draw costs a binary search, and a step for each earlier draw. None is ever repeated, so a peer with most of
    /// the stake makes it no slower.
    pub(crate) fn draws(&self, rng: &mut impl Rng) -> impl Iterator<Item = (ValidatorId, Stake)> {
        let (mut left, mut taken) = (self.total(), Vec::new());
        std::iter::from_fn(move || {
            let mut point = (left > 0).then(|| rng.random_range(0..left))?;
            let mut passed = 0;
            while let Some(&place) = taken.get(passed).filter(|&&place| self.start(place) <= point) {
                point += self.entry(place).1;
                passed += 1;
            }
            let place = self.ends.partition_point(|&end| end <= point);
            taken.insert(passed, place);
            left -= self.entry(place).1;
            Some(self.entry(place))
        })
    }

    fn start(&self, place: usize) -> Stake {
        place.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }

    fn entry(&self, place: usize) -> (ValidatorId, Stake) {
        (self.peers[place], self.ends[place] - self.start(place))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn parts_have_equal_stakes_which_add_up_to_each_peers_own_in_whatever_order_the_peers_come() {
        let stakes = Vec::from_iter((0..50).zip([700].into_iter().chain(1..50)));
        let parts = |stakes: &[_]| Urn::from_iter(stakes.iter().copied()).parts(7);
        let (mut sums, backwards) = (vec![0; 50], Vec::from_iter(stakes.iter().rev().copied()));
        for (part, other) in parts(&stakes).into_iter().zip(parts(&backwards)) {
            assert_eq!((part.total(), part.peers()), (275, other.peers()));
            (0..part.peers.len())
                .map(|it| part.entry(it))
                .for_each(|(peer, it)| sums[usize::from(peer)] += it);
        }
        assert_eq!(Vec::from_iter((0..).zip(sums)), stakes);
    }

    #[test]
    fn each_draw_is_by_stake_among_those_that_are_left() {
        let (urn, mut rng) = (Urn::from_iter([(0, 3), (1, 6), (2, 1)]), ChaCha8Rng::seed_from_u64(1));
        let mut counts = [[0_u32; 3]; 3];
        for _ in 0..10_000 {
            let [first, second, third] = urn.draw(&mut rng, 9)[..] else { panic!("all three") };
            assert!(first != second && first + second + third == 3);
            counts[usize::from(first)][usize::from(second)] += 1;
        }
        let expected = [[0, 2571, 429], [4500, 0, 1500], [333, 667, 0]];
        let mut pairs = counts.as_flattened().iter().zip(expected.as_flattened());
        assert!(pairs.all(|(count, &expected)| count.abs_diff(expected) < 120), "{counts:?}");
    }
}
