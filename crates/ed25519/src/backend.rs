//! Chooses the code that checks a batch. Our own arithmetic may only accept: a library judges all the rest.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::arithmetic::Arithmetic;
use crate::portable;
use crate::signed::{Signed, verify};

static PORTABLE_ONLY: AtomicBool = AtomicBool::new(false);

/// Keeps this process from running our own curve arithmetic from now on. No verdict changes.
pub fn use_only_portable() {
    PORTABLE_ONLY.store(true, Ordering::Relaxed);
}

/// False if the environment has `TIDEWATER_NO_AVX512=1`.
///
/// That switch lets one machine measure what a processor with only AVX2 would pay. It is off by default because
/// signatures then take about three times as long, so turn it on only to measure. See `journal/signature-sum.md`.
pub fn avx512_allowed() -> bool {
    static ALLOWED: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("TIDEWATER_NO_AVX512").is_none_or(|value| value != "1"));
    *ALLOWED
}

/// Code that checks batches. All give the same verdicts, and one that the processor lacks acts as `Portable`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    /// Our own arithmetic in eight lanes.
    Avx512Ifma,
    /// Our own arithmetic in four lanes.
    Avx2,
    /// `curve25519-dalek`, on any processor.
    Portable,
}

impl Backend {
    /// Those that this processor can run, the fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let own = [Self::Avx512Ifma, Self::Avx2].into_iter();
        own.filter(|backend| backend.arithmetic().is_some()).chain([Self::Portable])
    }

    pub(crate) fn in_use() -> Self {
        let fastest = Self::available().find(|&backend| backend != Self::Avx512Ifma || avx512_allowed());
        fastest.filter(|_| !PORTABLE_ONLY.load(Ordering::Relaxed)).unwrap_or(Self::Portable)
    }

    /// For logs and reports.
    pub fn name(self) -> &'static str {
        match self {
            Self::Avx512Ifma => "avx512-ifma",
            Self::Avx2 => "avx2",
            Self::Portable => "portable",
        }
    }

    /// What [`verify`] says of each signature, in order.
    pub fn verify_each(self, batch: &[Signed]) -> Vec<bool> {
        let Some(doubtful) = self.doubtful(batch) else { return portable::verify_each(batch) };
        let mut verdicts = vec![true; batch.len()];
        doubtful.into_iter().for_each(|index| verdicts[index] = verify(&batch[index]));
        verdicts
    }

    /// Whether [`verify`] accepts every signature.
    pub fn verify_all(self, batch: &[Signed]) -> bool {
        let Some(doubtful) = self.doubtful(batch) else { return portable::verify_all(batch) };
        doubtful.into_iter().all(|index| verify(&batch[index]))
    }

    /// What our one sum says with no library behind it, at any length. For tests.
    pub fn sum_accepts(self, batch: &[Signed]) -> Option<bool> {
        Some(self.arithmetic()?.sum_accepts(batch))
    }

    /// What our search for forgeries says with no library behind it, at any length. For tests.
    pub fn groups_accept(self, batch: &[Signed]) -> Option<Vec<bool>> {
        Some(self.arithmetic()?.groups_accept(batch))
    }

    /// The signatures that [`verify`] must judge; all others are valid. `None` if the portable code should run.
    fn doubtful(self, batch: &[Signed]) -> Option<Vec<usize>> {
        // Every kind of batch has a fixed cost that one signature does not repay.
        if batch.len() <= 1 {
            return Some((0..batch.len()).collect());
        }
        self.arithmetic().filter(|own| batch.len() >= own.min_batch_len()).map(|own| own.doubtful(batch))
    }

    pub(crate) fn arithmetic(self) -> Option<&'static dyn Arithmetic> {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx512Ifma => crate::sum::with_ifma(),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => crate::sum::with_avx2(),
            _ => None,
        }
    }
}
