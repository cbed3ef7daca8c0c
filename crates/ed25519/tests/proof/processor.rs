//! Tests what the proof trusts, on this processor's real instructions. A backend that it lacks is skipped.

#![expect(unsafe_code, reason = "calls the instructions themselves")]

use std::array::from_fn;
use std::mem::transmute_copy;

use num_bigint::BigInt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::field::{Loose, Tight};
use self::lanes::{Lanes, MAX_LANES};
use crate::field_theorems::p;
use crate::integer::{Int, in_every_case, two_to};
use crate::scalar::Word;
use crate::scalar_theorems::order;
use crate::{Limits, Symbolic};

crate::shipped_modules!();
crate::shipped_modules!(intrinsics "../../src/sum/intrinsics.rs");

fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

fn has_ifma() -> bool {
    is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq")
}

/// Mostly close to a power of two, where carries are.
fn edgy_word(rng: &mut StdRng) -> u64 {
    let ones = u64::MAX >> [0, 1, 12, 13, 32, 38, rng.random_range(0..64)][rng.random_range(0..7)];
    [ones, ones.wrapping_add(rng.random_range(0..40)).wrapping_sub(20), ones & rng.random::<u64>(), 0]
        [rng.random_range(0..4)]
}

/// A variable with random bounds, and an example within them.
fn edgy_variable(rng: &mut StdRng) -> Int {
    let mut words: [_; 3] = from_fn(|_| edgy_word(rng));
    words.sort_unstable();
    Int::variable([words[0].into(), words[2].into()], Some(words[1].into()))
}

/// What the model says that the word is, which must lie within what it says of the bounds.
fn predicted(word: Int) -> u64 {
    let (example, [least, most]) = (word.example().unwrap(), word.bounds());
    assert!(least <= example && example <= most, "{example:x} is not from {least:x} to {most:x}");
    assert!(word.is_below(&two_to(64)), "{least:x} to {most:x} is no word");
    example.try_into().unwrap()
}

/// Runs random programs of the listed steps on the model and on the processor. Each result feeds later steps.
macro_rules! assert_model_matches {
    ($vector:ident, |$a:ident, $b:ident, $c:ident, $n:ident| $steps:tt) => {
        assert_model_matches(
            assert_model_matches!(@steps crate::intrinsics, $vector, $a $b $c $n $steps),
            assert_model_matches!(@steps intrinsics, $vector, $a $b $c $n $steps),
        )
    };
    (@steps $module:path, $vector:ident, $a:ident $b:ident $c:ident $n:ident [$($step:expr,)*]) => {{
        use $module::{*};
        #[allow(unused_variables, unused_unsafe)]
        let steps: &[Step<$vector>] = &[$((stringify!($step), |[$a, $b, $c], $n| {
            // SAFETY: the test has asked the processor, and every pointer is to a whole vector.
            unsafe { $step }
        })),*];
        steps
    }};
}

type Step<V> = (&'static str, fn([V; 3], i64) -> V);

fn assert_model_matches<const N: usize, V>(model: &[Step<[Int; N]>], real: &[Step<V>]) {
    assert_eq!(size_of::<V>(), 8 * N);
    let rng = &mut StdRng::seed_from_u64(0);
    for _ in 0..1500 {
        in_every_case(|| {
            let mut vectors = Vec::from_iter((0..2).map(|_| from_fn(|_| edgy_variable(rng))));
            for _ in 0..4 {
                let (at, n) = (rng.random_range(0..model.len()), rng.random_range(0..=65));
                let operands = from_fn(|_| vectors[rng.random_range(0..vectors.len())]);
                let (result, words) = (model[at].1(operands, n), operands.map(|it| it.map(predicted)));
                // SAFETY: a vector is `N` plain words.
                let right: [u64; N] = unsafe { transmute_copy(&real[at].1(transmute_copy(&words), n)) };
                assert_eq!(result.map(predicted), right, "{} of {words:x?} and {n}", real[at].0);
                vectors.push(result);
            }
        });
    }
}

#[test]
fn the_model_of_avx2_matches_the_processor() {
    if has_avx2() {
        assert_model_matches!(__m256i, |a, b, c, n| [
            _mm256_add_epi64(a, b),
            _mm256_sub_epi64(a, b),
            _mm256_mul_epu32(a, b),
            _mm256_and_si256(a, b),
            _mm256_and_si256(a, _mm256_set1_epi64x(!(-1 << (n % 64)))),
            _mm256_or_si256(a, b),
            _mm256_or_si256(a, _mm256_sllv_epi64(b, _mm256_set1_epi64x(n))),
            _mm256_xor_si256(a, b),
            _mm256_sllv_epi64(a, _mm256_set1_epi64x(n)),
            _mm256_srlv_epi64(a, _mm256_set1_epi64x(n)),
            {
                // Every use of floats: halves of a product, a carry, and a sum that is rounded to an unknown place.
                let [radix, nineteen] = [(1_u64 << 51) as f64, 19.0];
                let [a, b] = [a, b].map(|it| {
                    let bits = _mm256_and_si256(it, _mm256_set1_epi64x((1 << 51) - 1));
                    let float = _mm256_castsi256_pd(_mm256_or_si256(bits, _mm256_set1_epi64x(1075 << 52)));
                    _mm256_sub_pd(float, _mm256_set1_pd(2.5 * radix))
                });
                let bias = _mm256_set1_pd(3.0 * radix * radix);
                let minus_high = match n % 2 {
                    0 => _mm256_sub_pd(bias, _mm256_fmadd_pd(a, b, bias)),
                    _ => _mm256_sub_pd(_mm256_fnmadd_pd(a, b, bias), bias),
                };
                let carried = _mm256_fmadd_pd(minus_high, _mm256_set1_pd(-1.0 / radix), _mm256_add_pd(a, b));
                let rounded = _mm256_fmadd_pd(carried, _mm256_set1_pd(nineteen), a);
                _mm256_castpd_si256([_mm256_fmadd_pd(a, b, minus_high), carried, rounded][n as usize % 3])
            },
            _mm256_cmpgt_epi64(_mm256_set1_epi64x(0), a),
            _mm256_blendv_epi8(a, b, _mm256_cmpgt_epi64(_mm256_set1_epi64x(0), c)),
            _mm256_unpacklo_epi64(a, b),
            _mm256_unpackhi_epi64(a, b),
            _mm256_permute2x128_si256::<0x20>(a, b),
            _mm256_permute2x128_si256::<0x31>(a, b),
            {
                let mut words = [1, 2, 3, n, 5];
                let loaded: __m256i = _mm256_loadu_si256(words.as_ptr().cast());
                _mm256_storeu_si256(words[1..].as_mut_ptr().cast(), loaded);
                _mm256_loadu_si256(words.as_ptr().cast())
            },
        ]);
    }
}

#[test]
fn the_model_of_avx512_matches_the_processor() {
    if has_ifma() {
        assert_model_matches!(__m512i, |a, b, c, n| [
            _mm512_add_epi64(a, b),
            _mm512_sub_epi64(a, b),
            _mm512_mullo_epi64(a, b),
            _mm512_madd52lo_epu64(a, b, c),
            _mm512_madd52hi_epu64(a, b, c),
            _mm512_and_si512(a, b),
            _mm512_and_si512(a, _mm512_set1_epi64(!(-1 << (n % 64)))),
            _mm512_or_epi64(a, b),
            _mm512_or_epi64(a, _mm512_sllv_epi64(b, _mm512_set1_epi64(n))),
            _mm512_xor_si512(a, b),
            _mm512_sllv_epi64(a, _mm512_set1_epi64(n)),
            _mm512_srlv_epi64(a, _mm512_set1_epi64(n)),
            _mm512_mask_blend_epi64(_mm512_movepi64_mask(c), a, b),
            _mm512_unpacklo_epi64(a, b),
            _mm512_unpackhi_epi64(a, b),
            _mm512_shuffle_i64x2::<0x88>(a, b),
            _mm512_shuffle_i64x2::<0xdd>(a, b),
            {
                let mut words = [1, 2, 3, 4, 5, 6, 7, n, 9];
                let loaded: __m512i = _mm512_loadu_si512(words.as_ptr().cast());
                _mm512_storeu_si512(words[1..].as_mut_ptr().cast(), loaded);
                _mm512_loadu_si512(words.as_ptr().cast())
            },
        ]);
    }
}

#[test]
fn the_model_of_a_word_matches_u64() {
    let rng = &mut StdRng::seed_from_u64(1);
    for _ in 0..3000 {
        in_every_case(|| {
            let (unknown @ [a, b, c, d], carry) = (from_fn(|_| edgy_variable(rng)), rng.random());
            let [w, x, y, z] = unknown.map(predicted);
            let (sum, difference) = (a.carrying_add(b, carry), a.borrowing_sub(b, carry));
            let (low, high) = a.carrying_mul_add(b, c, d);
            assert_eq!((predicted(sum.0), sum.1), w.carrying_add(x, carry));
            assert_eq!((predicted(difference.0), difference.1), w.borrowing_sub(x, carry));
            assert_eq!((predicted(low), predicted(high)), w.carrying_mul_add(x, y, z));
        });
    }
}

fn number(digits: &[u64], bits: u64) -> BigInt {
    digits.iter().rfold(BigInt::ZERO, |high, digit| (high << bits) + digit)
}

/// Each lane is near a multiple of p, or has its limbs at the limits, or near powers of two.
fn edgy_limbs(rng: &mut StdRng, [least, most]: Limits) -> [[i64; 5]; MAX_LANES] {
    let ones = (1 << 51) - 1;
    from_fn(|_| match rng.random_range(0..5) {
        0 => [ones - rng.random_range(16..21), ones, ones, ones, ones].map(|limb| limb * (most / ones)),
        1 => [most; 5],
        2 => from_fn(|_| [least, most][rng.random_range(0..2)]),
        _ => from_fn(|_| {
            edgy_word(rng).min(most as u64) as i64 * if least < 0 && rng.random() { -1 } else { 1 }
        }),
    })
}

/// A limb is the `word` for its value, and `limb` is the inverse of that.
fn assert_field_matches_big_integers<V: Lanes, Model: Symbolic>(word: fn(i64) -> u64, limb: fn(u64) -> i64) {
    let (rng, p) = (&mut StdRng::seed_from_u64(2), &p());
    assert_eq!(V::SMALL_LIMBS, [0, 1, 2].map(word));
    for round in 0..3000 {
        let [a, b, c, d] = [Model::TIGHT, Model::TIGHT, Model::LOOSE, Model::LOOSE].map(|limits| {
            let lanes = edgy_limbs(rng, limits);
            from_fn(|at| V::load(&lanes.map(|limbs| word(limbs[at]))))
        });
        let (a, b, c, d, lane) = (Tight(a), Tight(b), Loose(c), Loose(d), round % V::COUNT);
        let exact = |limbs: [V; 5]| number(&limbs.map(|limb| limb.words()[lane]), 51);
        let value = |limbs: [V; 5]| -> BigInt {
            (limbs.iter().rfold(BigInt::ZERO, |high, it| (high << 51) + limb(it.words()[lane])) + p) % p
        };
        assert_eq!(value(a.times(b).0), value(a.0) * value(b.0) % p);
        assert_eq!(value(a.square().0), value(a.0).pow(2) % p);
        assert_eq!(value(c.plus(d).0), (value(c.0) + value(d.0)) % p);
        assert_eq!(value(c.minus(d).0), (value(c.0) + p - value(d.0)) % p);
        assert_eq!(exact(c.tight().reduced()), value(c.0));
        assert_eq!(exact(a.reduced()), value(a.0));
        assert_eq!(a.is_zero().words()[lane] >> 63 == 1, value(a.0) == BigInt::ZERO);
        assert_eq!(a.is_odd().words()[lane] >> 63 == 1, value(a.0).bit(0));
        if round < 100 {
            let bases = from_fn(|chain| [a, b][chain % 2]);
            for (power, base) in field::root_powers(bases).into_iter().zip(bases) {
                assert_eq!(value(power.0), value(base.0).modpow(&((p - 5) / 8), p));
            }
        }
    }
}

#[test]
fn field_elements_at_their_limits_match_big_integers() {
    if has_avx2() {
        assert_field_matches_big_integers::<avx2::Avx2, crate::avx2::Avx2>(
            |limb| (limb as f64).to_bits(),
            |word| f64::from_bits(word) as i64,
        );
    }
    if has_ifma() {
        assert_field_matches_big_integers::<ifma::Ifma, crate::ifma::Ifma>(
            i64::cast_unsigned,
            u64::cast_signed,
        );
    }
}

#[test]
fn scalars_at_their_limits_match_big_integers() {
    let (rng, order) = (&mut StdRng::seed_from_u64(3), &order());
    for _ in 0..20_000 {
        let mut wide: BigInt =
            number(&from_fn::<_, 8, _>(|_| edgy_word(rng)), 64) >> [0, 258][rng.random_range(0..2)];
        if rng.random() && wide > *order {
            wide = &wide - &wide % order + rng.random_range(-1..=1);
        }
        let words @ [a, b, c, d, e, f, ..]: [u64; 8] =
            from_fn(|at| wide.iter_u64_digits().nth(at).unwrap_or(0));
        let (reduced, low) = (scalar::reduce(words), number(&words[..4], 64));
        assert_eq!(number(&reduced, 64), &wide % order);
        assert_eq!(number(&scalar::negate(reduced), 64), order - &wide % order);
        assert_eq!(scalar::is_reduced([a, b, c, d]), low < *order);
        let product: [u64; 8] = scalar::multiply([e, f], [a, b, c, d]);
        assert_eq!(number(&product, 64), number(&[e, f], 64) * low);
        assert_eq!(number(&scalar::add(product, product), 64), 2 * number(&product, 64));
    }
}
