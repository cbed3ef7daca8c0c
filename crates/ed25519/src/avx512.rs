//! Eight signatures at a time. Each has a lane and a verdict of its own, so forgeries cost nothing extra.

use std::sync::atomic::Ordering;

use tidewater_ed25519_avx512::VerifyInput;

use crate::signed::Signed;

/// Proof that this processor has every feature that `.cargo/rustc-wrapper` turns on, and that we may use them.
pub(crate) struct Processor(());

impl Processor {
    pub(crate) fn detect() -> Option<Self> {
        let capable = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        (capable && !crate::PORTABLE_ONLY.load(Ordering::Relaxed)).then_some(Self(()))
    }

    #[expect(unsafe_code, reason = "calls code compiled for AVX-512")]
    pub(crate) fn verify_each(self, batch: &[Signed]) -> Vec<bool> {
        let inputs: Vec<_> = batch
            .iter()
            .map(|signed| VerifyInput {
                public_key: *signed.key,
                signature: *signed.signature,
                message: signed.message,
            })
            .collect();
        // SAFETY: only `detect` makes a `Processor`, and it found the features.
        unsafe { tidewater_ed25519_avx512::verify_each(&inputs) }
    }
}
