//! The instructions on floats that the AVX2 backend uses. Only a constant factor may be a fraction.
//!
//! Rounding is to the nearest, which Rust requires of every thread. A tie may go either way.

#![expect(non_camel_case_types, reason = "the names are those of `std::arch`")]

use std::array::from_fn;

use num_bigint::{BigInt, ToBigInt};

use crate::integer::{Int, two_to};

/// Each lane's value, which is always one that a float can have, times two to the power of the second field.
#[derive(Clone, Copy)]
pub(crate) struct __m256d([Int; 4], u64);

impl __m256d {
    fn integers(self) -> [Int; 4] {
        assert_eq!(self.1, 0, "a fraction is modelled only as a second factor");
        self.0
    }
}

/// The exponent's bits where the last place is worth one.
const UNIT_EXPONENT: u64 = 1023 + 52;

/// The logarithm of the last place's worth, if the float is at least 2⁵² and has only one possible exponent.
fn last_place(float: Int) -> Option<u64> {
    let [least, most] = float.bounds();
    (least >= two_to(52) && least.bits() == most.bits()).then(|| most.bits() - 53)
}

fn nearest(x: BigInt) -> BigInt {
    match x.bits().saturating_sub(53) {
        0 => x,
        place => (&x + two_to(place - 1) - u8::from(!x.bit(place))) >> place << place,
    }
}

fn round(exact: Int) -> Int {
    let exact = exact.tightened();
    let coarsest = exact.bounds().iter().map(BigInt::bits).fold(53, u64::max) - 53;
    assert!(coarsest < 900, "a float may be infinite");
    if exact.is_multiple_of(&two_to(coarsest)) {
        return exact;
    }
    // If the exponent may vary, all that is known is that the result is an integer nearby.
    let (place, half) = (last_place(exact).unwrap_or(0), two_to(coarsest - 1));
    let [least, most] = exact.bounds();
    let places = [(least - &half + two_to(place) - 1) >> place, (most + &half) >> place];
    let example = exact.example().map(|it| nearest(it) >> place);
    let rounded = Int::variable(places, example) * Int::constant(two_to(place));
    for error in [exact - rounded, rounded - exact] {
        error.assume([-half.clone(), half.clone()]).tightened();
    }
    rounded
}

/// The float that has these bits.
pub(crate) fn value_of_bits(word: Int) -> Int {
    word.noted("float").unwrap_or_else(|| {
        let (exponent, fraction) = word.split(52);
        let exponent = exponent.value().expect("the exponent is not known, so an input may be truncated");
        let exponent = u64::try_from(exponent).unwrap();
        assert!((UNIT_EXPONENT..2047).contains(&exponent), "only positive integers are modelled");
        (fraction + Int::constant(two_to(52))) * Int::constant(two_to(exponent - UNIT_EXPONENT))
    })
}

/// If the exponent may vary, all that is known of them is that they give the same float back.
pub(crate) fn bits_of_value(float: Int) -> Int {
    let Some(place) = last_place(float) else {
        let example = float.example().map(|it| (i128::try_from(it).unwrap() as f64).to_bits().into());
        let word = Int::variable([BigInt::ZERO, u64::MAX.into()], example);
        word.note("float", float);
        return word;
    };
    // The leading one, which is not stored, makes up the exponent.
    float.split(place).0 + Int::constant((UNIT_EXPONENT + place - 1) << 52)
}

pub(crate) fn keep_at_hand(constant: __m256d) -> __m256d {
    constant
}

pub(crate) fn _mm256_set1_pd(value: f64) -> __m256d {
    let scaled = |bits: u64| value * f64::from_bits((1023 + bits) << 52);
    let bits = (0..64).find(|&bits| scaled(bits).fract() == 0.0).unwrap();
    __m256d([Int::constant(scaled(bits).to_bigint().unwrap()); 4], bits)
}

pub(crate) fn _mm256_castsi256_pd(words: [Int; 4]) -> __m256d {
    __m256d(words.map(value_of_bits), 0)
}

pub(crate) fn _mm256_castpd_si256(floats: __m256d) -> [Int; 4] {
    floats.integers().map(bits_of_value)
}

pub(crate) fn _mm256_add_pd(a: __m256d, b: __m256d) -> __m256d {
    __m256d(from_fn(|lane| round(a.integers()[lane] + b.integers()[lane])), 0)
}

pub(crate) fn _mm256_sub_pd(a: __m256d, b: __m256d) -> __m256d {
    __m256d(from_fn(|lane| round(a.integers()[lane] - b.integers()[lane])), 0)
}

pub(crate) fn _mm256_fmadd_pd(a: __m256d, __m256d(b, fraction_bits): __m256d, c: __m256d) -> __m256d {
    let lane = |lane: usize| {
        let (mut product, addend) = (a.integers()[lane] * b[lane], c.integers()[lane]);
        if fraction_bits > 0 {
            assert!(product.is_multiple_of(&two_to(fraction_bits)), "a product may be a fraction");
            product = product.split(fraction_bits).0;
        }
        // The same sum by way of this product's last, for a product that nearly cancels. That can only narrow its bounds.
        if let Some((earlier, sum)) = product.noted("addend").zip(product.noted("sum")) {
            assert_eq!((product + earlier - sum) + (sum + addend) - earlier, product + addend);
        }
        let sum = round(product + addend);
        product.note("addend", addend);
        product.note("sum", sum);
        sum
    };
    __m256d(from_fn(lane), 0)
}

pub(crate) fn _mm256_fnmadd_pd(a: __m256d, b: __m256d, c: __m256d) -> __m256d {
    __m256d(from_fn(|lane| round(c.integers()[lane] - a.integers()[lane] * b.integers()[lane])), 0)
}
