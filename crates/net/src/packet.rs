//! What all datagrams share: a kind, then the index of the validator that claims to have sent it.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::MAX_MESSAGE_BYTES;

use crate::DropReason;

/// The longest UDP payload.
pub const MAX_DATAGRAM_BYTES: usize = MAX_MESSAGE_BYTES + OVERHEAD_BYTES;
// It fits an MTU of 1,500 with the headers of IPv6 and UDP.
const _: () = assert!(40 + 8 + MAX_DATAGRAM_BYTES <= 1500);

pub(crate) const PREFIX_BYTES: usize = 3;
/// The prefix, a session id and a counter.
pub(crate) const HEADER_BYTES: usize = PREFIX_BYTES + 4 + 8;
pub(crate) const TAG_BYTES: usize = 16;
pub(crate) const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The first Noise message.
    Hello = 1,
    /// The second Noise message.
    Welcome = 2,
    /// "That hello may be a replay: say it again with this nonce."
    Challenge = 3,
    /// "I send on this session: do you hold it?"
    Probe = 4,
    /// The answer to a probe.
    Ack = 5,
    /// A message.
    Data = 6,
    /// "I cannot take that hello", or "I do not hold that session".
    Refusal = 7,
    /// "Pass this introduction on."
    Errand = 8,
    /// Where a validator is, for one that cannot reach it.
    Introduction = 9,
    /// "I keep my link with another who has your key, and still answers."
    Taken = 10,
    /// "Does a datagram of this length get through?"
    Gauge = 11,
    /// "One of that length has."
    Gauged = 12,
    /// Half of a message.
    Half = 13,
}

impl Kind {
    pub(crate) fn prefix(self, from: u16) -> [u8; PREFIX_BYTES] {
        let [low, high] = from.to_le_bytes();
        [self as u8, low, high]
    }
}

pub(crate) fn encode(body: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(body).expect("writing to memory cannot fail")
}

pub(crate) fn decode<T: BorshDeserialize>(body: &[u8]) -> Result<T, DropReason> {
    borsh::from_slice(body).map_err(|_| DropReason::Malformed)
}

/// The sender, the session and the counter of a datagram that has them.
pub(crate) fn parse_header(datagram: &[u8]) -> Option<(u16, [u8; 4], u64)> {
    use Kind::*;
    let (Probe | Ack | Data | Errand | Taken | Gauge | Gauged | Half, from) = parse_prefix(datagram)? else {
        return None;
    };
    let (session, rest) = datagram[PREFIX_BYTES..].split_first_chunk()?;
    Some((from, *session, u64::from_le_bytes(*rest.first_chunk()?)))
}

/// The kind and the claimed sender. Nothing is authenticated yet.
pub(crate) fn parse_prefix(datagram: &[u8]) -> Option<(Kind, u16)> {
    use Kind::*;
    let &[kind, low, high] = datagram.first_chunk()?;
    let kind = *[
        Hello,
        Welcome,
        Challenge,
        Probe,
        Ack,
        Data,
        Refusal,
        Errand,
        Introduction,
        Taken,
        Gauge,
        Gauged,
        Half,
    ]
    .get(usize::from(kind).checked_sub(1)?)?;
    (datagram.len() <= MAX_DATAGRAM_BYTES).then_some((kind, u16::from_le_bytes([low, high])))
}
