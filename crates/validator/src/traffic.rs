//! The two kinds of forwarded transfers, which never wait in one line: see `journal/hot-senders.md`.

use std::ops::{Index, IndexMut};

/// Whose transfers a [`Forward`](crate::Message::Forward) holds. Only their forwarder says so. By a lie it gains no more than
/// any client does by a flood.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Traffic {
    /// Those of senders who keep within a fair share of their forwarder's room.
    Ordinary,
    /// What senders have beyond that.
    Pile,
}

/// The datagrams of piles have the numbers from here on.
const FIRST_PILE_NUMBER: u32 = 0xff00_0000;

impl Traffic {
    pub(crate) const BOTH: [Self; 2] = [Self::Ordinary, Self::Pile];

    /// That of the datagram with this number.
    pub(crate) fn of(number: u32) -> Self {
        if number < FIRST_PILE_NUMBER { Self::Ordinary } else { Self::Pile }
    }

    /// The number of its `count`-th datagram.
    pub(crate) fn number(self, count: u32) -> u32 {
        match self {
            Self::Ordinary => count % FIRST_PILE_NUMBER,
            Self::Pile => count | FIRST_PILE_NUMBER,
        }
    }
}

impl<T> Index<Traffic> for [T; 2] {
    type Output = T;

    fn index(&self, traffic: Traffic) -> &T {
        &self[traffic as usize]
    }
}

impl<T> IndexMut<Traffic> for [T; 2] {
    fn index_mut(&mut self, traffic: Traffic) -> &mut T {
        &mut self[traffic as usize]
    }
}

#[test]
fn a_number_tells_its_traffic_however_far_the_count_has_gone() {
    for count in [0, FIRST_PILE_NUMBER - 1, FIRST_PILE_NUMBER, u32::MAX] {
        assert_eq!(Traffic::BOTH.map(|it| Traffic::of(it.number(count))), Traffic::BOTH);
    }
}
