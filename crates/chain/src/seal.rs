//! A leader's word for which block it made, and the witnesses who see to it that it gives only one.
//!
//! `docs/witnesses.md` has the argument, and the odds of a bad draw.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, Committee, Signature, Slot, Stake, ValidatorId, quorum};

/// How many seats a panel has, in a committee that is larger than that. Fewer would do, if more of them had to
/// agree. But with little over two thirds, a vote need seldom wait for the words of the farthest continents.
pub const WITNESS_SEATS: u64 = 320;

/// Liars hold fewer seats than this, and honest validators that run hold at least as many, in all but a bad draw.
const CREDIBLE_SEATS: u64 = 112;

/// Two blocks that each have this many seats share [`CREDIBLE_SEATS`].
const DECISIVE_SEATS: u64 = (WITNESS_SEATS + CREDIBLE_SEATS).div_ceil(2);

/// A block's id, signed by the leader of its slot. A correct leader signs one for a slot at most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Seal {
    /// The block.
    pub block: BlockId,
    /// The leader's signature over that and the chain's id.
    pub signature: Signature,
}

/// A slot's witnesses, each with its weight. They follow from the chain's id and the slot alone.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Panel {
    /// By rising id.
    weights: Vec<(ValidatorId, Stake)>,
    decisive: Stake,
    credible: Stake,
}

impl Panel {
    /// The panel of `slot`. A small committee sits whole, by stake.
    pub fn of(committee: &Committee, slot: Slot) -> Self {
        let percent_of = |total: Stake, percent: u64| (total * percent).div_ceil(100);
        if committee.size() as u64 <= WITNESS_SEATS {
            return Self {
                weights: committee.ids().map(|id| (id, committee.stake(id))).collect(),
                decisive: percent_of(committee.total(), quorum::CERTIFICATE),
                credible: percent_of(committee.total(), quorum::SOME_ALIVE),
            };
        }
        let seated: Vec<_> = (0..WITNESS_SEATS).map(|seat| committee.witness(slot, seat)).collect();
        Self {
            weights: seated.chunk_by(|a, b| a == b).map(|seats| (seats[0], seats.len() as Stake)).collect(),
            decisive: DECISIVE_SEATS,
            credible: CREDIBLE_SEATS,
        }
    }

    /// The witnesses.
    pub fn members(&self) -> impl Iterator<Item = ValidatorId> {
        self.weights.iter().map(|&(id, _)| id)
    }

    /// The weight of `validator`, which is 0 if it is no witness.
    pub fn weight(&self, validator: ValidatorId) -> Stake {
        self.weights.binary_search_by_key(&validator, |&(id, _)| id).map_or(0, |place| self.weights[place].1)
    }

    /// Whether no other block can have had as much `weight` behind it.
    pub fn is_decisive(&self, weight: Stake) -> bool {
        weight >= self.decisive
    }

    /// Whether `weight` includes honest witnesses, whose word has gone to all.
    pub fn is_credible(&self, weight: Stake) -> bool {
        weight >= self.credible
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hash;

    /// The chance of at least `least` successes in [`WITNESS_SEATS`] tries.
    fn binomial_tail(chance: f64, least: u64) -> f64 {
        let seats = WITNESS_SEATS as f64;
        let next = |term: &mut f64, k: u64| {
            let following = *term * (seats - k as f64) / (k + 1) as f64 * chance / (1.0 - chance);
            Some(std::mem::replace(term, following))
        };
        (0..=WITNESS_SEATS).scan((1.0 - chance).powf(seats), next).skip(least as usize).sum()
    }

    #[test]
    fn a_bad_draw_is_rarer_than_one_slot_in_a_billion() {
        let panel = Panel::of(&Committee::new(Hash::ZERO, std::iter::repeat_n(1, 1_200)), 1);
        assert_eq!((panel.decisive, panel.credible), (216, 112));
        let too_many_liars = binomial_tail(0.2, panel.credible.min(2 * panel.decisive - WITNESS_SEATS));
        let too_few_alive = binomial_tail(0.4, WITNESS_SEATS - panel.credible + 1);
        assert_eq!(format!("{too_many_liars:.1e} {too_few_alive:.1e}"), "2.9e-10 5.9e-20");
        assert!(too_many_liars + too_few_alive < 1e-9);
    }

    #[test]
    fn with_a_fifth_silent_nearly_every_block_is_still_decided() {
        let undecided = |silent| binomial_tail(silent, WITNESS_SEATS - DECISIVE_SEATS + 1);
        assert_eq!(format!("{:.1e} {:.3}", undecided(0.2), undecided(0.25)), "5.0e-8 0.001");
    }

    #[test]
    fn seats_follow_stake_and_change_with_the_slot() {
        let committee = Committee::new(Hash::ZERO, (0..1_200).map(|id| if id < 400 { 6 } else { 1 }));
        let panels: Vec<_> = (1..=50).map(|slot| Panel::of(&committee, slot)).collect();
        for panel in &panels {
            assert_eq!(committee.ids().map(|id| panel.weight(id)).sum::<Stake>(), WITNESS_SEATS);
            assert_eq!((0..400).map(|id| panel.weight(id)).sum::<Stake>(), WITNESS_SEATS * 3 / 4);
        }
        let of_every_other: Stake =
            panels.iter().flat_map(|it| (0..1_200).step_by(2).map(|id| it.weight(id))).sum();
        assert!(of_every_other.abs_diff(25 * WITNESS_SEATS) < 300 && panels[0] != panels[1]);
    }

    #[test]
    fn in_a_small_committee_three_fifths_decide() {
        let panel = Panel::of(&Committee::new(Hash::ZERO, [30, 70].into_iter()), 1);
        assert_eq!([59, 60].map(|weight| panel.is_decisive(weight)), [false, true]);
        assert_eq!([39, 40].map(|weight| panel.is_credible(weight)), [false, true]);
    }
}
