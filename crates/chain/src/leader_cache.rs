//! The leaders that were drawn lately. A draw takes a hash, and a validator asks for the same few at every event.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::{ValidatorId, Window};

const IDS: u64 = 1 << ValidatorId::BITS;

/// Each entry is a window's number times [`IDS`], plus its leader. It is one word, so threads need no lock.
#[derive(Debug, Default)]
pub(crate) struct LeaderCache([AtomicU64; 32]);

impl LeaderCache {
    pub(crate) fn get_or_draw(
        &self,
        window: Window,
        draw: impl FnOnce(Window) -> ValidatorId,
    ) -> ValidatorId {
        // Window 0 would match an empty entry, and one too large to fit could pass for another.
        let Some(key @ 1..) = window.0.checked_mul(IDS) else { return draw(window) };
        let entry = &self.0[window.0 as usize % self.0.len()];
        ValidatorId::try_from(entry.load(Ordering::Relaxed) ^ key).unwrap_or_else(|_| {
            let leader = draw(window);
            entry.store(key | u64::from(leader), Ordering::Relaxed);
            leader
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_that_share_an_entry_each_get_their_own_leader() {
        let cache = LeaderCache::default();
        let draws = [(0, 7), (32, 0), (64, ValidatorId::MAX), (32 + (1 << 48), 3), (1 << 48, 4)];
        for (window, leader) in draws.iter().flat_map(|&first| draws.map(|second| [first, second])).flatten()
        {
            assert_eq!(cache.get_or_draw(Window(window), |_| leader), leader, "window {window}");
        }
    }

    #[test]
    fn a_leader_is_drawn_once() {
        let cache = LeaderCache::default();
        assert_eq!([5, 6].map(|leader| cache.get_or_draw(Window(9), |_| leader)), [5, 5]);
    }
}
