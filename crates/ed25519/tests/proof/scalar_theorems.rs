//! What is proven of the arithmetic modulo the group's order. Each pattern of carries is a case of its own.

use std::array::from_fn;

use num_bigint::BigInt;

use crate::integer::{Int, in_every_case, two_to};
use crate::scalar;

/// From RFC 8032.
pub(crate) fn order() -> BigInt {
    two_to(252) + 27_742_317_777_372_353_535_851_937_790_883_648_493_u128
}

fn any<const N: usize>() -> [Int; N] {
    from_fn(|_| Int::any_below(&two_to(64)))
}

fn words<const N: usize>(number: &BigInt) -> [Int; N] {
    from_fn(|at| Int::constant((number >> (64 * at)) % two_to(64)))
}

fn value(words: &[Int]) -> Int {
    Int::from_digits(words, 64)
}

#[test]
fn subtraction_is_right() {
    let cases = in_every_case(|| {
        let (a, b) = (any(), any());
        let (difference, borrow) = scalar::subtract(a, b);
        assert_eq!(value(&difference) - Int::constant(two_to(256) * u8::from(borrow)), value(&a) - value(&b));
    });
    assert_eq!(cases, 16);
}

/// The number less the order, with its sign known.
fn excess(number: [Int; 4]) -> Int {
    let (difference, borrow) = scalar::subtract(number, words(&order()));
    let excess = value(&difference) - Int::constant(two_to(256) * u8::from(borrow));
    assert_eq!(excess, value(&number) - Int::constant(order()));
    excess
}

#[test]
fn exactly_the_numbers_below_the_order_are_reduced() {
    in_every_case(|| {
        let number = any();
        let [least, most] = excess(number).bounds();
        assert!(if scalar::is_reduced(number) { most < BigInt::ZERO } else { least >= BigInt::ZERO });
    });
}

#[test]
fn negation_takes_any_number_up_to_the_order_from_it() {
    in_every_case(|| {
        let number = any();
        let (negated, right) = (value(&scalar::negate(number)), Int::constant(order()) - value(&number));
        // The second can hold only where `right` is negative, for a number above the order.
        assert!(negated.is_below(&two_to(256)));
        assert!(negated == right || negated == right + Int::constant(two_to(256)));
    });
}

/// A factor's top two bits are clear, and the bias that is added to it begins with the bits 10.
#[test]
fn addition_is_right_for_a_quarter_and_three_quarters_of_the_range() {
    fn prove<const N: usize>() {
        let cases = in_every_case(|| {
            let (a, b) = (any::<N>(), any());
            a[N - 1].assume([BigInt::ZERO, two_to(62) - 1]);
            b[N - 1].assume([BigInt::ZERO, 3 * two_to(62) - 1]);
            assert_eq!(value(&scalar::add(a, b)), value(&a) + value(&b));
        });
        assert_eq!(cases, 1 << (N - 1));
    }
    prove::<2>();
    prove::<4>();
    prove::<8>();
}

#[test]
fn multiplication_by_a_weight_is_right() {
    in_every_case(|| {
        let (weight, number) = (any::<2>(), any::<4>());
        let product: [Int; 8] = scalar::multiply(weight, number);
        assert_eq!(value(&product), value(&weight) * value(&number));
    });
}

#[test]
fn any_512_bits_reduce_to_their_remainder() {
    in_every_case(|| {
        let number @ [a, b, c, d, e, f, g, h] = any();
        let reduced = scalar::reduce(number);

        // Barrett's estimate serves only to name a quotient. What it leaves is a sum of three small terms.
        let estimate: [Int; 10] = scalar::multiply([d, e, f, g, h], words::<5>(&(two_to(512) / order())));
        let left = value(&number) - value(&estimate[5..]) * Int::constant(order());
        let scaled = value(&number[..3]) * Int::constant(two_to(320))
            + value(&number[3..]) * Int::constant(two_to(512) % order())
            + value(&estimate[..5]) * Int::constant(order());
        assert_eq!(scaled.split(320).0, left);
        assert!(left.is_below(&(2 * order())), "the quotient is at most one short");

        let quotient: [Int; 4] = from_fn(|at| estimate[5 + at]);
        let in_words = scalar::subtract([a, b, c, d], scalar::multiply(quotient, words::<4>(&order()))).0;
        assert!(value(&in_words).equals_within(left, 256));
        let excess = excess(in_words);
        let remainder =
            if excess.bounds()[1] < BigInt::ZERO { excess + Int::constant(order()) } else { excess };
        assert!(remainder.is_below(&order()));
        assert_eq!(value(&reduced), remainder);
    });
}
