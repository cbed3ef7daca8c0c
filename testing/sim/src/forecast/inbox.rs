//! What waits for a thread on a busy machine, and is dropped once that is too much.

use std::collections::VecDeque;

use tidewater_validator::{Message, Priority};

use super::Nanos;

/// A queue in the kernel, which holds so many datagrams.
pub(super) struct Buffer {
    capacity: u64,
    held: u64,
    /// When each run leaves it, and its datagrams.
    runs: VecDeque<(Nanos, u64)>,
}

impl Buffer {
    pub(super) fn new(capacity: u64) -> Self {
        Self { capacity, held: 0, runs: VecDeque::new() }
    }

    pub(super) fn is_full(&mut self, now: Nanos) -> bool {
        while let Some(&(leaves_at, datagrams)) = self.runs.front()
            && leaves_at <= now
        {
            self.runs.pop_front();
            self.held -= datagrams;
        }
        self.held >= self.capacity
    }

    pub(super) fn hold(&mut self, datagrams: u64, until: Nanos) {
        self.runs.push_back((until, datagrams));
        self.held += datagrams;
    }
}

/// As in the node: urgent messages, live ones, forwards and bulk. Each class holds so many, and has so many handled in its turn.
const CLASSES: [(usize, usize); 4] = [(32_768, 256), (32_768, 128), (32_768, 256), (16_384, 32)];

/// The runs of datagrams that wait for the core thread.
pub(super) struct Inbox<T> {
    /// Each with its datagrams, and their sum.
    classes: [(VecDeque<(T, usize)>, usize); CLASSES.len()],
    /// Whose turn it is, and how many it has had.
    turn: (usize, usize),
    /// Since when pieces or forwards have waited without a break.
    pub(super) unread_since: Option<Nanos>,
}

impl<T> Inbox<T> {
    pub(super) fn new() -> Self {
        Self { classes: Default::default(), turn: (0, 0), unread_since: None }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.classes.iter().all(|(_, held)| *held == 0)
    }

    /// Says whether there was room for a `run` of so many `datagrams`, of this `class`.
    pub(super) fn push(&mut self, class: usize, datagrams: usize, run: T) -> bool {
        let (runs, held) = &mut self.classes[class];
        let has_room = *held < CLASSES[class].0;
        if has_room {
            runs.push_back((run, datagrams));
            *held += datagrams;
        }
        has_room
    }

    pub(super) fn note_unread(&mut self, now: Nanos) {
        self.unread_since =
            self.unread_since.or(Some(now)).filter(|_| self.classes[1].1 + self.classes[2].1 > 0);
    }

    pub(super) fn pop(&mut self) -> Option<T> {
        for _ in 0..=CLASSES.len() {
            let ((runs, held), (class, had)) = (&mut self.classes[self.turn.0], self.turn);
            if had < CLASSES[class].1
                && let Some((run, datagrams)) = runs.pop_front()
            {
                (*held, self.turn.1) = (*held - datagrams, had + datagrams);
                return Some(run);
            }
            self.turn = ((class + 1) % CLASSES.len(), 0);
        }
        None
    }
}

/// Its place in [`CLASSES`].
pub(super) fn class_of(message: &Message) -> usize {
    match (message.priority(), message) {
        (Priority::Urgent, _) => 0,
        (_, Message::Forward { .. }) => 2,
        (Priority::Live, _) => 1,
        (Priority::Bulk, _) => 3,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_class_drops_only_its_own_and_takes_turns_with_the_others() {
        let mut inbox = Inbox::new();
        assert_eq!((0..1000).filter(|_| inbox.push(1, 64, "pieces")).count(), 512);
        assert!(inbox.push(3, 1, "bulk"));
        assert_eq!([(); 4].map(|()| inbox.pop().unwrap()), ["pieces", "pieces", "bulk", "pieces"]);
    }

    #[test]
    fn a_buffer_is_full_until_its_oldest_run_has_left() {
        let mut buffer = Buffer::new(10);
        [(6, 100), (6, 200)].into_iter().for_each(|(datagrams, until)| buffer.hold(datagrams, until));
        assert_eq!([99, 100].map(|now| buffer.is_full(now)), [true, false]);
    }
}
