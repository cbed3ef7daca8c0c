//! The instructions on floats that the AVX2 backend uses. Only floats that are integers are modelled.
//!
//! Rounding is to the nearest, which Rust requires of every thread. A tie may go either way.

#![expect(non_camel_case_types, reason = "the names are those of `std::arch`")]

use std::array::from_fn;

use num_bigint::BigInt;

use crate::integer::{Int, two_to};

/// Each lane's value, which is always one that a float can have.
#[derive(Clone, Copy)]
pub(crate) struct __m256d([Int; 4]);

/// The exponent's bits where the last place is worth one.
const UNIT_EXPONENT: u64 = 1023 + 52;

/// The logarithm of the last place's worth, in a float that is at least 2⁵² and has only one possible exponent.
fn last_place(float: Int) -> u64 {
    let [least, most] = float.bounds();
    assert!(least >= two_to(52) && least.bits() == most.bits(), "a float's exponent may vary");
    most.bits() - 53
}

fn round(exact: Int) -> Int {
    let exact = exact.tightened();
    let place = exact.bounds().iter().map(BigInt::bits).fold(53, u64::max) - 53;
    assert!(place < 900, "a float may be infinite");
    if exact.is_multiple_of(&two_to(place)) {
        return exact;
    }
    let place = last_place(exact);
    let half = two_to(place - 1);
    let to_even = |x: BigInt| (&x + &half - u8::from(!x.bit(place))) >> place;
    let [least, most] = exact.bounds();
    let places = [(least + &half - 1) >> place, (most + &half) >> place];
    let rounded = Int::variable(places, exact.example().map(to_even)) * Int::constant(two_to(place));
    (exact - rounded).assume([-half.clone(), half]).tightened();
    rounded
}

pub(crate) fn _mm256_castsi256_pd(words: [Int; 4]) -> __m256d {
    __m256d(words.map(|word| {
        let (exponent, fraction) = word.split(52);
        let exponent = exponent.value().expect("the exponent is not known, so an input may be truncated");
        let exponent = u64::try_from(exponent).unwrap();
        assert!((UNIT_EXPONENT..2047).contains(&exponent), "only positive integers are modelled");
        (fraction + Int::constant(two_to(52))) * Int::constant(two_to(exponent - UNIT_EXPONENT))
    }))
}

pub(crate) fn _mm256_castpd_si256(floats: __m256d) -> [Int; 4] {
    floats.0.map(|float| {
        let place = last_place(float);
        // The leading one, which is not stored, makes up the exponent.
        float.split(place).0 + Int::constant((UNIT_EXPONENT + place - 1) << 52)
    })
}

pub(crate) fn _mm256_sub_pd(a: __m256d, b: __m256d) -> __m256d {
    __m256d(from_fn(|lane| round(a.0[lane] - b.0[lane])))
}

pub(crate) fn _mm256_fmadd_pd(a: __m256d, b: __m256d, c: __m256d) -> __m256d {
    __m256d(from_fn(|lane| round(a.0[lane] * b.0[lane] + c.0[lane])))
}
