//! A long message as two datagrams, for a path that does not carry it whole.
//!
//! The two have consecutive counters and the same length, so that a run of them still leaves in one system call.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    DropReason, MAX_MESSAGE_BYTES,
    packet::{decode, encode},
};

/// The longest half. A message no longer than this is never split.
pub(crate) const MAX_HALF_BYTES: usize = half_bytes(MAX_MESSAGE_BYTES);
const _: () = assert!(MAX_MESSAGE_BYTES.is_multiple_of(2));

const LABEL_BYTES: usize = 2;
/// How many halves a session keeps while it waits for their partners. The oldest gives way.
const MAX_WAITING: usize = 128;

#[derive(BorshSerialize, BorshDeserialize)]
struct Label {
    is_second: bool,
    /// Both halves of a message of odd length have its middle byte.
    is_odd: bool,
}

/// The length of each half of a message, with its label.
pub(crate) const fn half_bytes(message_bytes: usize) -> usize {
    LABEL_BYTES + message_bytes.div_ceil(2)
}

/// The bodies of the two datagrams.
pub(crate) fn split(message: &[u8]) -> [Vec<u8>; 2] {
    let (length, is_odd) = (message.len().div_ceil(2), message.len() % 2 == 1);
    [(false, &message[..length]), (true, &message[message.len() - length..])]
        .map(|(is_second, half)| [&encode(&Label { is_second, is_odd }), half].concat())
}

/// Halves that wait for their partners, each with the counter that the partner will have.
#[derive(Default)]
pub(crate) struct Halves(VecDeque<(u64, Vec<u8>)>);

impl Halves {
    /// Takes the body of an authentic and fresh datagram. Returns the message, if that completes one.
    pub(crate) fn join(&mut self, counter: u64, body: &[u8]) -> Result<Option<Bytes>, DropReason> {
        if !(LABEL_BYTES + 1..=MAX_HALF_BYTES).contains(&body.len()) {
            return Err(DropReason::Malformed);
        }
        let (label, half) = body.split_at(LABEL_BYTES);
        let Label { is_second, is_odd } = decode(label)?;
        let place = self.0.iter().rposition(|(awaited, _)| *awaited == counter);
        let Some((_, partner)) = place.and_then(|place| self.0.remove(place)) else {
            if self.0.len() == MAX_WAITING {
                self.0.pop_front();
            }
            self.0.push_back((counter.wrapping_add_signed(if is_second { -1 } else { 1 }), half.to_vec()));
            return Ok(None);
        };
        let (first, second) = if is_second { (&partner[..], half) } else { (half, &partner[..]) };
        Ok(Some([first, &second[usize::from(is_odd)..]].concat().into()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    #[test]
    fn halves_of_every_length_are_joined_in_either_order() {
        for length in 1..=MAX_MESSAGE_BYTES {
            let message = Vec::from_iter((0..length).map(|it| (it % 251) as u8));
            let (bodies, mut halves) = (split(&message), Halves::default());
            assert_eq!(bodies[0].len(), bodies[1].len());
            for order in [[0, 1], [1, 0]] {
                let joined = order.map(|place| halves.join(7 + place as u64, &bodies[place]));
                assert_eq!(joined, [Ok(None), Ok(Some(message.clone().into()))]);
            }
        }
    }

    #[test]
    fn halves_whose_partners_are_lost_take_bounded_room_and_keep_out_no_message() {
        let ([first, second], mut halves) = (split(b"piece"), Halves::default());
        (0..1000).for_each(|number| assert_eq!(halves.join(2 * number, &first), Ok(None)));
        assert_eq!(halves.0.len(), MAX_WAITING);
        assert_eq!(halves.join(1999, &second), Ok(Some("piece".into())));
    }

    proptest! {
        #[test]
        fn a_hostile_peers_halves_make_no_message_too_long(
            sent in vec((-2i64..3, [0u8..3, 0u8..3], prop_oneof![0usize..5, 710usize..715]), 0..40),
        ) {
            let mut halves = Halves::default();
            for (counter, label, length) in sent {
                let mut body = label.to_vec();
                body.resize(length, 7);
                let joined = halves.join(counter.cast_unsigned(), &body).ok().flatten();
                prop_assert!(joined.is_none_or(|message| message.len() <= MAX_MESSAGE_BYTES));
            }
        }
    }
}
