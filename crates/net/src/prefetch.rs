//! Asks for memory before it is needed.
//!
//! Among 1,200 validators a link is used a few times a second, so its state and keys have left the processor's caches by
//! its next datagram. Fetching them as they are read takes longer than the encryption does.

/// Starts to load all of `value` into the cache, and does not wait.
#[cfg(target_arch = "x86_64")]
pub(crate) fn prefetch<T>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    const LINE_BYTES: usize = 64;

    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..start.addr() % LINE_BYTES + size_of::<T>()).step_by(LINE_BYTES) {
        #[expect(unsafe_code, reason = "the standard library has no safe prefetch")]
        // SAFETY: every x86-64 processor has the instruction, and it neither faults nor changes memory at any address.
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset));
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn prefetch<T>(_: &T) {}
