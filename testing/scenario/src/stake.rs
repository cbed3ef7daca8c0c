//! Dealing out stake, and choosing validators by their share of it.

use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_chain::{Stake, ValidatorId};

use crate::profile::{Profile, Region};

/// The stake of every chain that the lab makes.
pub const TOTAL_STAKE: Stake = 1_000_000;

/// That percentage of [`TOTAL_STAKE`].
pub(crate) fn of_percent(percent: f64) -> Stake {
    (percent * TOTAL_STAKE as f64 / 100.0).round() as Stake
}

/// The inverse of [`of_percent`].
pub fn to_percent(stake: Stake) -> f64 {
    stake as f64 * 100.0 / TOTAL_STAKE as f64
}

/// Splits `total` exactly, in proportion to `weights`. Each part gets at least one, as far as `total` goes.
pub fn apportion(total: u64, weights: &[f64]) -> Vec<u64> {
    if total <= weights.len() as u64 {
        return (0..weights.len() as u64).map(|place| u64::from(place < total)).collect();
    }
    let sum: f64 = weights.iter().sum();
    let exact: Vec<f64> = weights.iter().map(|weight| total as f64 * weight / sum).collect();
    let mut parts: Vec<u64> = exact.iter().map(|exact| (*exact as u64).max(1)).collect();
    loop {
        let by_shortfall =
            |a: &usize, b: &usize| (exact[*a] - parts[*a] as f64).total_cmp(&(exact[*b] - parts[*b] as f64));
        let (places, dealt) = (0..parts.len(), parts.iter().sum::<u64>());
        if dealt < total
            && let Some(poorest) = places.clone().max_by(by_shortfall)
        {
            parts[poorest] += 1;
        } else if dealt > total
            && let Some(richest) = places.filter(|place| parts[*place] > 1).min_by(by_shortfall)
        {
            parts[richest] -= 1;
        } else {
            return parts;
        }
    }
}

/// Splits `stake` among `count` validators, the k-th in proportion to 1 / k^`exponent`.
pub fn zipf(stake: Stake, count: u64, exponent: f64) -> Vec<Stake> {
    apportion(stake, &(1..=count).map(|k| (k as f64).powf(-exponent)).collect::<Vec<_>>())
}

/// Spreads `count` validators and their `stake` over the regions. With fewer validators than regions, the first
/// regions share it all.
pub fn spread(profile: &Profile, count: u64, stake: Stake) -> Vec<(Region, Stake)> {
    let shares = &profile.share_percent[..profile.regions.len().min(count as usize)];
    let regions = apportion(count, shares).into_iter().zip(apportion(stake, shares)).enumerate();
    regions
        .flat_map(|(region, (count, stake))| {
            zipf(stake, count, profile.stake_zipf).into_iter().map(move |stake| (region, stake))
        })
        .collect()
}

/// The `candidates` whose stake comes as close to `limit` as is possible without passing it. `rng` breaks ties.
pub(crate) fn closest(
    mut candidates: Vec<(ValidatorId, Stake)>,
    limit: Stake,
    rng: &mut impl Rng,
) -> Vec<ValidatorId> {
    candidates.shuffle(rng);
    let limit = limit as usize;
    // For each sum that can be made, the first candidate that completed it.
    let mut completed_by: Vec<Option<(ValidatorId, usize)>> = vec![None; limit + 1];
    for (id, stake) in candidates.into_iter().map(|(id, stake)| (id, stake as usize)) {
        for sum in (stake..=limit).rev() {
            if completed_by[sum].is_none() && (sum == stake || completed_by[sum - stake].is_some()) {
                completed_by[sum] = Some((id, stake));
            }
        }
        if completed_by[limit].is_some() {
            break;
        }
    }
    let mut sum = completed_by.iter().rposition(Option::is_some).unwrap_or(0);
    let mut chosen = Vec::new();
    while let Some((id, stake)) = completed_by[sum].filter(|_| sum > 0) {
        chosen.push(id);
        sum -= stake;
    }
    chosen.sort_unstable();
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seed;

    fn five_continents() -> Profile {
        toml::from_str(include_str!("../../../profiles/five-continents.toml")).unwrap()
    }

    #[test]
    fn each_region_gets_exactly_its_share() {
        let profile = five_continents();
        for count in [5, 6, 16, 40, 1200] {
            let validators = spread(&profile, count, TOTAL_STAKE);
            assert_eq!(validators.len() as u64, count);
            assert!(validators.iter().all(|(_, stake)| *stake > 0));
            for (region, share) in profile.share_percent.iter().enumerate() {
                let stake: Stake = validators.iter().filter(|v| v.0 == region).map(|v| v.1).sum();
                assert_eq!(stake, of_percent(*share));
            }
        }
        assert_eq!(spread(&profile, 2, TOTAL_STAKE).iter().map(|v| v.1).sum::<Stake>(), TOTAL_STAKE);
    }

    #[test]
    fn no_subset_comes_closer() {
        let stakes: Vec<_> = spread(&five_continents(), 12, TOTAL_STAKE).iter().map(|v| v.1).collect();
        let sum =
            |mask: u32| (0..12).filter(|bit| mask >> bit & 1 == 1).map(|bit| stakes[bit]).sum::<Stake>();
        for limit in [0.0, 3.0, 19.0, 20.0, 30.0, 100.0].map(of_percent) {
            let chosen = closest((0..).zip(stakes.clone()).collect(), limit, &mut seed::rng(1, "test", 0));
            let best = (0..1 << 12).map(sum).filter(|sum| *sum <= limit).max();
            assert_eq!(Some(sum(chosen.iter().map(|id| 1 << id).sum())), best);
        }
    }
}
