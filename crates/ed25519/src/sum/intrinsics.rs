//! The processor's instructions. The proof puts a model of them in this module's place.

#![expect(unsafe_code, reason = "an empty block of assembly")]

pub(super) use std::arch::x86_64::*;

/// Gives a `constant` back, and runs no instruction. The compiler would otherwise build it anew for each use.
#[inline]
#[target_feature(enable = "avx")]
pub(super) fn keep_at_hand(mut constant: __m256d) -> __m256d {
    // SAFETY: it does nothing.
    unsafe {
        std::arch::asm!("/* {} */", inout(ymm_reg) constant, options(pure, nomem, nostack, preserves_flags))
    };
    constant
}
