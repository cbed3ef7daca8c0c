//! Finds an instruction set at run time, and compiles code for it without any flag to the compiler.

#![expect(unsafe_code, reason = "calls functions that have target features")]

use std::sync::OnceLock;

use super::avx2::Avx2;
use super::ifma::Ifma;
use super::lanes::Lanes;
use super::point::Stored;

pub(super) trait Instructions: Lanes {
    /// The library is faster for fewer signatures than this. See `journal/signature-sum.md`.
    const MIN_BATCH_LEN: usize;

    fn is_present() -> bool;
    /// Where the multiples of the base point are kept, in this one's form of limbs.
    fn base_table() -> &'static OnceLock<Vec<Stored>>;
    /// Runs `work` in a function that may use these instructions. It is fast only if marked `#[inline(always)]`.
    fn run<T>(work: impl FnOnce() -> T) -> T;
}

/// One on the stack has the compiler align it. Otherwise the vectors that it spills there may each lie in two lines.
#[repr(align(64))]
struct CacheLine(#[expect(dead_code, reason = "only its place matters")] [u8; 64]);

macro_rules! instructions {
    ($lanes:ty, min_batch_len = $min:literal, features = [$($feature:tt),*]) => {
        impl Instructions for $lanes {
            const MIN_BATCH_LEN: usize = $min;

            fn is_present() -> bool {
                $(is_x86_feature_detected!($feature))&&*
            }

            fn base_table() -> &'static OnceLock<Vec<Stored>> {
                static TABLE: OnceLock<Vec<Stored>> = OnceLock::new();
                &TABLE
            }

            fn run<T>(work: impl FnOnce() -> T) -> T {
                $(#[target_feature(enable = $feature)])*
                fn with_features<T>(work: impl FnOnce() -> T) -> T {
                    std::hint::black_box(&mut CacheLine([0; 64]));
                    work()
                }
                assert!(Self::is_present());
                // SAFETY: the processor has just been asked for these very features.
                unsafe { with_features(work) }
            }
        }
    };
}

instructions!(Ifma, min_batch_len = 2, features = ["avx512f", "avx512dq", "avx512ifma"]);
instructions!(Avx2, min_batch_len = 4, features = ["avx2", "fma"]);
