//! Asks for memory before it is needed.
//!
//! An account among millions, or a link among 1,200, has left the processor's caches by its next use. Fetching it as it is
//! read takes longer than the work that is done on it.

/// Starts to load all of `value` into the cache, and does not wait.
#[cfg(target_arch = "x86_64")]
#[inline]
pub fn prefetch<T>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    const LINE_BYTES: usize = 64;

    let start = std::ptr::from_ref(value).cast::<i8>();
    // The count does not depend on where the value lies, so that no branch does.
    for line in 0..=size_of::<T>().saturating_sub(align_of::<T>()).div_ceil(LINE_BYTES) {
        let offset = (line * LINE_BYTES).min(size_of::<T>().saturating_sub(1));
        #[expect(unsafe_code, reason = "the standard library has no safe prefetch")]
        // SAFETY: every x86-64 processor has the instruction, and it neither faults nor changes memory at any address.
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset));
        }
    }
}

/// Does nothing on this processor.
#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch<T>(_: &T) {}
