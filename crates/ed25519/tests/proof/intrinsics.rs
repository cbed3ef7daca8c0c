//! The instructions that the backends use, on unknown integers. They have the names of `std::arch::x86_64`.
//!
//! Each is exact, wrapping included, or says less than is true, or panics on operands that it does not model.

#![expect(non_camel_case_types, reason = "the names are those of `std::arch`")]
#![expect(unsafe_code, reason = "loads and stores take pointers")]

use std::array::from_fn;
use std::cell::Cell;

use num_bigint::BigInt;

pub(crate) use crate::floats::*;
use crate::integer::{Int, two_to};

pub(crate) type __m256i = [Int; 4];
pub(crate) type __m512i = [Int; 8];

thread_local! {
    /// Set when a sum, a left shift or a multiplier's input may lose bits that depend on the input.
    pub(crate) static MAY_LOSE_BITS: Cell<bool> = const { Cell::new(false) };
}

fn truncate(number: Int, bits: u64) -> Int {
    let (lost, kept) = number.split(bits);
    MAY_LOSE_BITS.set(MAY_LOSE_BITS.get() || lost.value().is_none());
    kept
}

fn known(word: Int) -> u64 {
    word.value().expect("this operand is modelled only as a constant").try_into().unwrap()
}

fn each<const N: usize>(a: [Int; N], b: [Int; N], operation: impl Fn(Int, Int) -> Int) -> [Int; N] {
    from_fn(|lane| operation(a[lane], b[lane]))
}

/// A result of which only this is known: it is at least `least`, and no longer than the longer operand.
fn bitwise(a: Int, b: Int, least: BigInt, operation: fn(BigInt, BigInt) -> BigInt) -> Int {
    let bits = a.bounds()[1].bits().max(b.bounds()[1].bits());
    Int::variable([least, two_to(bits) - 1], a.example().zip(b.example()).map(|(a, b)| operation(a, b)))
}

pub(crate) fn set1<const N: usize>(word: i64) -> [Int; N] {
    [Int::constant(word as u64); N]
}

pub(crate) unsafe fn load<const N: usize>(words: *const [u64; N]) -> [Int; N] {
    // SAFETY: the caller promises the same as for the instruction.
    unsafe { words.read_unaligned() }.map(Int::constant)
}

pub(crate) unsafe fn store<const N: usize>(words: *mut [u64; N], a: [Int; N]) {
    // SAFETY: the caller promises the same as for the instruction.
    unsafe { words.write_unaligned(a.map(known)) }
}

pub(crate) fn add<const N: usize>(a: [Int; N], b: [Int; N]) -> [Int; N] {
    each(a, b, |a, b| truncate(a + b, 64))
}

pub(crate) fn sub<const N: usize>(a: [Int; N], b: [Int; N]) -> [Int; N] {
    each(a, b, |a, b| truncate(a - b, 64))
}

pub(crate) fn and<const N: usize>(a: [Int; N], b: [Int; N]) -> [Int; N] {
    each(a, b, |a, b| match b.value() {
        Some(mask) if mask == two_to(mask.bits()) - 1 => a.split(mask.bits()).1,
        _ => bitwise(a, b, BigInt::ZERO, |a, b| a & b),
    })
}

pub(crate) fn or<const N: usize>(a: [Int; N], b: [Int; N]) -> [Int; N] {
    each(a, b, |a, b| {
        let ([least_a, most_a], [least_b, _]) = (a.bounds(), b.bounds());
        let share_no_bit = b.is_multiple_of(&two_to(most_a.bits()));
        if share_no_bit { truncate(a + b, 64) } else { bitwise(a, b, least_a.max(least_b), |a, b| a | b) }
    })
}

pub(crate) fn xor<const N: usize>(a: [Int; N], b: [Int; N]) -> [Int; N] {
    each(a, b, |a, b| bitwise(a, b, BigInt::ZERO, |a, b| a ^ b))
}

pub(crate) fn sllv<const N: usize>(a: [Int; N], bits: [Int; N]) -> [Int; N] {
    each(a, bits, |a, bits| {
        let bits = known(bits).min(64);
        truncate(a, 64 - bits) * Int::constant(two_to(bits))
    })
}

pub(crate) fn srlv<const N: usize>(a: [Int; N], bits: [Int; N]) -> [Int; N] {
    each(a, bits, |a, bits| a.split(known(bits).min(64)).0)
}

pub(crate) fn unpacklo<const N: usize>(a: [Int; N], b: [Int; N]) -> [Int; N] {
    from_fn(|lane| [a, b][lane % 2][lane & !1])
}

pub(crate) fn unpackhi<const N: usize>(a: [Int; N], b: [Int; N]) -> [Int; N] {
    from_fn(|lane| [a, b][lane % 2][lane | 1])
}

#[rustfmt::skip]
pub(crate) use self::{
    set1 as _mm256_set1_epi64x, set1 as _mm512_set1_epi64,
    load as _mm256_loadu_si256, load as _mm512_loadu_si512,
    store as _mm256_storeu_si256, store as _mm512_storeu_si512,
    add as _mm256_add_epi64, add as _mm512_add_epi64,
    sub as _mm256_sub_epi64, sub as _mm512_sub_epi64,
    and as _mm256_and_si256, and as _mm512_and_si512,
    or as _mm256_or_si256, or as _mm512_or_epi64,
    xor as _mm256_xor_si256, xor as _mm512_xor_si512,
    sllv as _mm256_sllv_epi64, sllv as _mm512_sllv_epi64,
    srlv as _mm256_srlv_epi64, srlv as _mm512_srlv_epi64,
    unpacklo as _mm256_unpacklo_epi64, unpacklo as _mm512_unpacklo_epi64,
    unpackhi as _mm256_unpackhi_epi64, unpackhi as _mm512_unpackhi_epi64,
};

pub(crate) fn _mm256_mul_epu32(a: __m256i, b: __m256i) -> __m256i {
    each(a, b, |a, b| truncate(a, 32) * truncate(b, 32))
}

pub(crate) fn _mm256_cmpgt_epi64(zero: __m256i, b: __m256i) -> __m256i {
    assert_eq!(zero.map(known), [0; 4], "only a test of the sign is modelled");
    b.map(|b| Int::constant(if b.split_by_cases(63).0 { u64::MAX } else { 0 }))
}

pub(crate) fn _mm256_blendv_epi8(a: __m256i, b: __m256i, mask: __m256i) -> __m256i {
    from_fn(|lane| match known(mask[lane]) {
        0 => a[lane],
        u64::MAX => b[lane],
        _ => panic!("only a choice of whole lanes is modelled"),
    })
}

pub(crate) fn _mm256_permute2x128_si256<const CHOICE: usize>(a: __m256i, b: __m256i) -> __m256i {
    from_fn(|lane| [a, b].as_flattened()[2 * (CHOICE >> (lane / 2 * 4) & 15) + lane % 2])
}

pub(crate) fn _mm512_mullo_epi64(a: __m512i, b: __m512i) -> __m512i {
    each(a, b, |a, b| truncate(a * b, 64))
}

pub(crate) fn _mm512_madd52lo_epu64(sum: __m512i, a: __m512i, b: __m512i) -> __m512i {
    add(sum, each(a, b, |a, b| (truncate(a, 52) * truncate(b, 52)).split(52).1))
}

pub(crate) fn _mm512_madd52hi_epu64(sum: __m512i, a: __m512i, b: __m512i) -> __m512i {
    add(sum, each(a, b, |a, b| (truncate(a, 52) * truncate(b, 52)).split(52).0))
}

pub(crate) fn _mm512_movepi64_mask(a: __m512i) -> u8 {
    a.iter().rfold(0, |mask, a| mask << 1 | u8::from(a.split_by_cases(63).0))
}

pub(crate) fn _mm512_mask_blend_epi64(mask: u8, a: __m512i, b: __m512i) -> __m512i {
    from_fn(|lane| [a, b][usize::from(mask >> lane & 1)][lane])
}

pub(crate) fn _mm512_shuffle_i64x2<const CHOICE: usize>(a: __m512i, b: __m512i) -> __m512i {
    from_fn(|lane| [a, b][lane / 4][2 * (CHOICE >> (lane / 2 * 2) & 3) + lane % 2])
}
