//! The processor's instructions. The proof puts a model of them in this module's place.

#![expect(unsafe_code, reason = "an empty block of assembly")]

pub(super) use std::arch::x86_64::*;

/// Gives `sum` back, and runs no instruction. The compiler would otherwise put off a run of additions until it has all
/// their terms, which do not fit the registers.
#[inline]
#[target_feature(enable = "avx")]
pub(super) fn add_no_later(mut sum: __m256i) -> __m256i {
    // SAFETY: it does nothing.
    unsafe { std::arch::asm!("/* {} */", inout(ymm_reg) sum, options(nomem, nostack, preserves_flags)) };
    sum
}
