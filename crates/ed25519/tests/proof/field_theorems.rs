//! What is proven of the field code, for every input within its type's bounds, in every lane of both backends.

use std::array::from_fn;

use num_bigint::BigInt;

use crate::avx2::Avx2;
use crate::field::{self, Loose, Tight};
use crate::ifma::Ifma;
use crate::integer::{Int, in_every_case, two_to};
use crate::intrinsics::MAY_LOSE_BITS;
use crate::lanes::{Lanes, MAX_LANES, carry};
use crate::{Limits, Symbolic, TIGHT_INTEGERS};

const TIGHT: u128 = TIGHT_INTEGERS[1] as u128 + 1;

pub(crate) fn p() -> BigInt {
    two_to(255) - 19
}

fn any<V: Symbolic, const N: usize>(limit: u128) -> [V; N] {
    from_fn(|_| V::from_lanes(|_| Int::any_below(&limit.into())))
}

fn value<V: Symbolic>(limbs: [V; 5], lane: usize) -> Int {
    Int::from_digits(&limbs.map(|limb| limb.lane(lane)), 51)
}

fn without_losing_bits<T>(compute: impl FnOnce() -> T) -> T {
    MAY_LOSE_BITS.set(false);
    let result = compute();
    assert!(!MAY_LOSE_BITS.get(), "a lane may overflow, or a multiplier's input may be truncated");
    result
}

fn assert_limbs_below<V: Symbolic>(limbs: [V; 5], limit: u128) {
    for limb in limbs.iter().flat_map(|limb| (0..V::COUNT).map(|lane| limb.lane(lane))) {
        assert!(limb.is_below(&limit.into()), "a limb may be out of bounds: {:x?}", limb.bounds());
    }
}

/// Integers below `from` give integers below `to`, no bit is lost on the way, and the value is right modulo p.
fn prove_of_integers<V: Symbolic>(
    from: u128,
    to: u128,
    code: fn([V; 5], [V; 5]) -> [V; 5],
    right: fn(Int, Int) -> Int,
) {
    in_every_case(|| {
        let (a, b) = (any(from), any(from));
        let result = without_losing_bits(|| code(a, b));
        assert_limbs_below(result, to);
        for lane in 0..V::COUNT {
            let error = value(result, lane) - right(value(a, lane), value(b, lane));
            assert!(error.is_multiple_of(&p()), "the value may be wrong");
        }
    });
}

/// Any field element in the backend's own form.
fn any_element<V: Symbolic>(limits: Limits) -> [V; 5] {
    from_fn(|_| V::from_lanes(|_| V::FORM[0](Int::variable(limits.map(BigInt::from), None))))
}

/// The value of one in that form, whose limbs must be within the `limits`.
fn element<V: Symbolic>(limbs: [V; 5], lane: usize, limits: Limits) -> Int {
    let limbs = limbs.map(|limb| V::FORM[1](limb.lane(lane)));
    for [least, most] in limbs.map(Int::bounds) {
        let is_within = least >= limits[0].into() && most <= limits[1].into();
        assert!(is_within, "a limb may be out of bounds: {least:x} to {most:x}");
    }
    Int::from_digits(&limbs, 51)
}

/// As [`prove_of_integers`], for elements in the backend's own form.
fn prove<V: Symbolic>(
    from: Limits,
    to: Limits,
    code: fn([V; 5], [V; 5]) -> [V; 5],
    right: fn(Int, Int) -> Int,
) {
    in_every_case(|| {
        let (a, b) = (any_element(from), any_element(from));
        let result = without_losing_bits(|| code(a, b));
        for lane in 0..V::COUNT {
            let error = element(result, lane, to) - right(element(a, lane, from), element(b, lane, from));
            assert!(error.is_multiple_of(&p()), "the value may be wrong");
        }
    });
}

/// Makes each theorem a test of each backend, which it knows as `V`.
macro_rules! for_both_backends {
    ($($theorem:item)*) => {
        mod ifma {
            use super::*;
            type V = Ifma;
            $(#[test] $theorem)*
        }
        mod avx2 {
            use super::*;
            type V = Avx2;
            $(#[test] $theorem)*
        }
    };
}

for_both_backends! {
    fn multiplication_is_right() {
        prove::<V>(V::TIGHT, V::LOOSE, |a, b| Tight(a).times(Tight(b)).0, |a, b| a * b);
    }

    fn squaring_is_right() {
        prove::<V>(V::TIGHT, V::LOOSE, |a, _| Tight(a).square().0, |a, _| a * a);
    }

    fn addition_is_right() {
        prove::<V>(V::LOOSE, V::TIGHT, |a, b| Loose(a).plus(Loose(b)).0, |a, b| a + b);
    }

    fn subtraction_is_right() {
        prove::<V>(V::LOOSE, V::TIGHT, |a, b| Loose(a).minus(Loose(b)).0, |a, b| a - b);
    }

    fn carrying_makes_any_integers_tight() {
        prove_of_integers::<V>(1 << 64, TIGHT, |a, _| carry(a), |a, _| a);
    }

    fn tightening_is_right() {
        prove::<V>(V::LOOSE, V::TIGHT, |a, _| Loose(a).tight().0, |a, _| a);
    }

    fn an_element_keeps_its_value_on_its_way_from_and_to_integers() {
        in_every_case(|| {
            let (integers, limbs) = (any::<V, 5>(TIGHT), any_element::<V>(V::TIGHT));
            let (from, to) = without_losing_bits(|| (V::field_from_integers(integers), V::field_to_integers(limbs)));
            assert_limbs_below(to, TIGHT);
            for lane in 0..V::COUNT {
                assert!((element(from, lane, V::TIGHT) - value(integers, lane)).is_multiple_of(&p()));
                assert!((element(limbs, lane, V::TIGHT) - value(to, lane)).is_multiple_of(&p()));
            }
        });
    }

    fn tight_limbs_are_also_loose() {
        prove::<V>(V::TIGHT, V::LOOSE, |a, _| Tight(a).loose().0, |a, _| a);
    }

    fn full_reduction_gives_the_value_below_p() {
        for lane in 0..V::COUNT {
            let cases = in_every_case(|| {
                let a = any::<V, 5>(TIGHT);
                // Adding 19 digit by digit shows whether the value reaches p, and bounds it in either case.
                let (mut digits, mut carry) = (a.map(|limb| limb.lane(lane)), Int::constant(19));
                for digit in &mut digits[..4] {
                    (carry, *digit) = (*digit + carry).split(51);
                }
                let reaches_p;
                (reaches_p, digits[4]) = (digits[4] + carry).split_by_cases(51);
                let right = Int::from_digits(&digits, 51) - Int::constant(if reaches_p { 0 } else { 19 });
                assert_eq!(right, value(a, lane) - Int::constant(p() * u8::from(reaches_p)));
                assert!(right.is_below(&p()));

                let reduced = without_losing_bits(|| field::reduce(a));
                assert_limbs_below(reduced, 1 << 51);
                assert!(value(reduced, lane).equals_within(right, 255));
            });
            assert_eq!(cases, 2);
        }
    }

    /// Either all five reduced limbs are zero, or one of them is the first that is not.
    fn only_multiples_of_p_are_zero() {
        for zeros in 0..=5 {
            in_every_case(|| {
                let a = Tight(any_element::<V>(V::TIGHT));
                for (at, limb) in a.reduced().into_iter().enumerate().take(zeros + 1) {
                    for lane in 0..V::COUNT {
                        limb.lane(lane).assume(if at < zeros { [0, 0] } else { [1, u64::MAX] }.map(BigInt::from));
                    }
                }
                let answers = a.is_zero();
                for lane in 0..V::COUNT {
                    assert_eq!(answers.lane(lane).split(63).0, Int::constant(zeros == 5));
                }
            });
        }
    }

    fn oddness_is_that_of_the_value_below_p() {
        in_every_case(|| {
            let a = Tight(any_element::<V>(V::TIGHT));
            let (reduced, answers) = (a.reduced(), a.is_odd());
            for lane in 0..V::COUNT {
                assert!((value(reduced, lane) - answers.lane(lane).split(63).0).is_multiple_of(&2.into()));
            }
        });
    }

    fn loading_takes_exactly_the_low_255_bits() {
        in_every_case(|| {
            let bits = any::<V, 256>(2);
            let number = |bits: &[V], lane| Int::from_digits(&Vec::from_iter(bits.iter().map(|b| b.lane(lane))), 1);
            let loaded = Tight::from_words(from_fn(|at| V::from_lanes(|lane| number(&bits[64 * at..][..64], lane))));
            for lane in 0..V::COUNT {
                assert!((element(loaded.0, lane, V::TIGHT) - number(&bits[..255], lane)).is_multiple_of(&p()));
            }
        });
    }

    fn selection_follows_each_lanes_top_bit() {
        let cases = in_every_case(|| {
            let ([choice], yes, no) = (any::<V, 1>(1 << 64), any(TIGHT), any(TIGHT));
            let chosen = Tight::select(choice, Tight(yes), Tight(no)).0;
            for lane in 0..V::COUNT {
                let right = if choice.lane(lane).split_by_cases(63).0 { yes } else { no };
                assert_eq!(chosen.map(|limb| limb.lane(lane)), right.map(|limb| limb.lane(lane)));
            }
        });
        assert_eq!(cases, 1 << V::COUNT);
    }

    fn transposing_swaps_rows_and_columns() {
        in_every_case(|| {
            let rows = any::<V, MAX_LANES>(1 << 64);
            for (at, column) in V::transpose(rows)[..V::COUNT].iter().enumerate() {
                assert!((0..V::COUNT).all(|lane| column.lane(lane) == rows[lane].lane(at)));
            }
        });
    }

    fn constants_are_tight_and_solve_their_equations() {
        in_every_case(|| {
            let constants =
                [field::ZERO, field::ONE, field::HALF, field::D, field::TWICE_D, field::ROOT_OF_MINUS_ONE];
            let [zero, one, half, d, twice_d, i] = constants.map(|limbs| {
                let limbs = Tight::<V>::spread(limbs).0;
                assert_limbs_below(limbs, TIGHT);
                value(limbs, 0)
            });
            assert_eq!([zero, one], [0, 1].map(Int::constant));
            let curve = d * Int::constant(121_666) + Int::constant(121_665);
            for error in [half + half - one, curve, d + d - twice_d, i * i + one] {
                assert!(error.is_multiple_of(&p()));
            }
        });
    }

    #[should_panic(expected = "out of bounds")]
    fn no_proof_is_found_that_one_carry_reduces_fully() {
        prove_of_integers::<V>(1 << 60, 1 << 51, |a, _| carry(a), |a, _| a);
    }

    /// Random inputs would show this once in 2⁴³ tries.
    #[should_panic(expected = "the value may be wrong")]
    fn no_proof_is_found_when_a_rare_carry_is_dropped() {
        let masked = |a, _| carry(a).map(|limb: V| limb.and(V::splat((1 << 51) - 1)));
        prove_of_integers::<V>(1 << 60, TIGHT, masked, |a, _| a);
    }
}

#[test]
#[should_panic(expected = "input may be truncated")]
fn no_proof_is_found_for_factors_that_are_too_wide() {
    prove::<Ifma>([0, 1 << 54], [0, i64::MAX], |a, b| Tight(a).times(Tight(b)).0, |a, b| a * b);
}

#[test]
#[should_panic(expected = "a lane may overflow")]
fn no_proof_is_found_for_a_subtrahend_that_is_too_wide() {
    prove::<Ifma>([0, 1 << 61], Ifma::TIGHT, |a, b| Loose(a).minus(Loose(b)).0, |a, b| a - b);
}

/// Three products could then change their sum's exponent.
#[test]
#[should_panic(expected = "a product may be a fraction")]
fn no_proof_is_found_for_floats_that_are_a_quarter_too_wide() {
    prove::<Avx2>([-5 << 48, 5 << 48], Avx2::LOOSE, |a, b| Tight(a).times(Tight(b)).0, |a, b| a * b);
}
