//! What is going to happen, in order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Things due at the same time come in the order in which they were added. Time may be in any unit.
pub(super) struct Agenda<T> {
    /// When, in which turn, and where in `items`.
    order: BinaryHeap<Reverse<(u64, u32, u32)>>,
    items: Vec<Option<T>>,
    vacant: Vec<u32>,
    turn: u32,
}

impl<T> Agenda<T> {
    pub(super) fn new() -> Self {
        Self { order: BinaryHeap::new(), items: Vec::new(), vacant: Vec::new(), turn: 0 }
    }

    pub(super) fn add(&mut self, at: u64, item: T) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() as u32 - 1
        });
        self.items[place as usize] = Some(item);
        self.turn += 1;
        self.order.push(Reverse((at, self.turn, place)));
    }

    /// Takes out the items that are `is_off`.
    pub(super) fn call_off(&mut self, is_off: impl Fn(&T) -> bool) {
        self.order.retain(|&Reverse((.., place))| {
            let stays = self.items[place as usize].take_if(|item| is_off(item)).is_none();
            self.vacant.extend((!stays).then_some(place));
            stays
        });
    }

    /// When the next item is due, or the end of time.
    pub(super) fn next_at(&self) -> u64 {
        self.order.peek().map_or(u64::MAX, |next| next.0.0)
    }

    /// The next item, if it is due by `limit`.
    pub(super) fn pop_by(&mut self, limit: u64) -> Option<(u64, T)> {
        let &Reverse((at, _, place)) = self.order.peek().filter(|next| next.0.0 <= limit)?;
        self.order.pop();
        self.vacant.push(place);
        Some((at, self.items[place as usize].take()?))
    }
}
