//! The one entry to the code that is compiled for AVX-512.
//!
//! `ed25519-simd` is generic, so much of it is compiled in the crate that calls it. This is that crate.
//! `.cargo/rustc-wrapper` gives both the same target features; without it, this crate is empty.

#![cfg(all(target_arch = "x86_64", tidewater_avx512))]

pub use ed25519_simd::VerifyInput;
use ed25519_simd::Zip215Verifier;

/// Whether each signature is valid under ZIP-215, checked eight at a time.
///
/// # Safety
///
/// The processor must have AVX-512 F, BW, DQ and IFMA.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512ifma")]
pub fn verify_each(inputs: &[VerifyInput]) -> Vec<bool> {
    let mut verdicts = vec![false; inputs.len()];
    Zip215Verifier::new().verify_batch(inputs, &mut verdicts);
    verdicts
}
