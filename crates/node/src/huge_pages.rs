//! Huge pages for the ledger.
//!
//! Accounts are read at random, so with small pages half of the wait for one is the search for its page. But a virtual machine
//! can be slow to supply a fresh huge page, so a validator asks for them only before it runs. See `journal/less-to-do.md`.

use std::ops::Range;

/// Runs `load`. The heap grows in huge pages meanwhile, if the system has them, and keeps those afterwards.
pub(crate) fn during<T>(load: impl FnOnce() -> T) -> T {
    allow(true);
    // The allocator has taken its first address space already.
    if let Some(heap) = mapping_of(std::ptr::from_ref(&*Box::new(0_u8)).addr()) {
        #[expect(unsafe_code, reason = "no safe call gives advice on memory that another has mapped")]
        // SAFETY: this advice changes neither what memory holds nor who may use it, at any address.
        unsafe {
            libc::madvise(std::ptr::without_provenance_mut(heap.start), heap.len(), libc::MADV_HUGEPAGE);
        }
    }
    let loaded = load();
    allow(false);
    loaded
}

fn allow(is_allowed: bool) {
    mimalloc::option_set_enabled(mimalloc::sys::mi_option_allow_thp, is_allowed);
    // It fails only on a kernel that has none.
    let _ = rustix::thread::disable_transparent_huge_pages(!is_allowed);
}

fn mapping_of(address: usize) -> Option<Range<usize>> {
    let range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    std::fs::read_to_string("/proc/self/maps")
        .ok()?
        .lines()
        .filter_map(range)
        .find(|it| it.contains(&address))
}

#[cfg(test)]
mod tests {
    use rustix::thread::transparent_huge_pages_are_disabled;

    use super::*;

    #[test]
    fn huge_pages_are_allowed_while_the_ledger_loads_and_never_afterwards() {
        assert_eq!(during(transparent_huge_pages_are_disabled), Ok(false));
        assert_eq!(transparent_huge_pages_are_disabled(), Ok(true));
    }

    #[test]
    fn the_mapping_that_holds_an_address_is_found() {
        let held = vec![1_u8; 1 << 20];
        let (start, mapping) = (held.as_ptr().addr(), mapping_of(held.as_ptr().addr()).unwrap());
        assert!(mapping.start <= start && start + held.len() <= mapping.end);
        assert_eq!(mapping_of(0), None);
    }
}
