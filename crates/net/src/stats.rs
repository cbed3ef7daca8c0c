//! What was sent, received and dropped.

use crate::Priority;

/// Why a datagram or a message went no further.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropReason {
    /// Received: no datagram of ours has that shape.
    Malformed,
    /// Received from, or meant for, an index that is no peer's.
    UnknownPeer,
    /// Received on a session that we do not hold, as just after we restart.
    UnknownSession,
    /// Received on a session that we do not hold, long after the link was settled on another. Either a copy of one end's
    /// key has run elsewhere, or it is forged. At most one a second for each link counts here, and the rest as unknown.
    RivalSession,
    /// Received, and failed authentication.
    Forged,
    /// Received before, or too far behind to tell.
    Replayed,
    /// Received an answer to no hello of ours that is waiting. Mostly it is late.
    Unsolicited,
    /// Received from a peer that shakes hands, or sends errands, too often.
    HandshakeLimit,
    /// Received from a peer with which we share no protocol version.
    WrongVersion,
    /// Received on a new session from another address than the peer's, which may yet answer.
    Elsewhere,
    /// Not sent: longer than [`crate::MAX_MESSAGE_BYTES`], or than our interface's MTU.
    TooLong,
    /// Not sent: its priority's queue was full.
    QueueFull,
    /// Not sent: the link is not up.
    NoSession,
    /// Not sent: it was for an address on our own network that does not answer, and the send buffer is half full or the
    /// peer has named too many such addresses.
    SilentNeighbour,
    /// Not sent: the send buffer stays half full, and the peer answers late, so it is likely the one whose datagrams fill it.
    SlowPath,
    /// The operating system refused a send or a receive.
    SocketError,
}

impl DropReason {
    /// Every reason, with its name as a metric's label.
    const LABELS: [(Self, &'static str); 16] = [
        (Self::Malformed, "malformed"),
        (Self::UnknownPeer, "unknown_peer"),
        (Self::UnknownSession, "unknown_session"),
        (Self::RivalSession, "rival_session"),
        (Self::Forged, "forged"),
        (Self::Replayed, "replayed"),
        (Self::Unsolicited, "unsolicited"),
        (Self::HandshakeLimit, "handshake_limit"),
        (Self::WrongVersion, "wrong_version"),
        (Self::Elsewhere, "elsewhere"),
        (Self::TooLong, "too_long"),
        (Self::QueueFull, "queue_full"),
        (Self::NoSession, "no_session"),
        (Self::SilentNeighbour, "silent_neighbour"),
        (Self::SlowPath, "slow_path"),
        (Self::SocketError, "socket_error"),
    ];
}

/// An amount of traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// UDP datagrams.
    pub datagrams: u64,
    /// Their UDP payloads: our header and tag are counted, the IP and UDP headers are not.
    pub bytes: u64,
}

impl Traffic {
    pub(crate) fn add(&mut self, datagrams: usize, bytes: usize) {
        self.datagrams += datagrams as u64;
        self.bytes += bytes as u64;
    }
}

/// Counts since the network started.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Everything that arrived, valid or not.
    pub received: Traffic,
    /// What was sent to open, confirm and measure links.
    pub sent_handshake: Traffic,
    /// Handshakes completed, in either role.
    pub handshakes: u64,
    /// Peers that we hold a session with now. It does not say that they are alive.
    pub peers_linked: usize,
    pub(crate) sent: [Traffic; Priority::ALL.len()],
    dropped: [u64; DropReason::LABELS.len()],
}

impl Stats {
    /// The messages sent at one priority.
    pub fn sent(&self, priority: Priority) -> Traffic {
        self.sent[priority as usize]
    }

    /// How many datagrams were dropped for one reason.
    pub fn dropped(&self, reason: DropReason) -> u64 {
        self.dropped[reason as usize]
    }

    /// Every reason's label and count.
    pub fn drops(&self) -> impl Iterator<Item = (&'static str, u64)> {
        DropReason::LABELS.into_iter().map(|(reason, label)| (label, self.dropped(reason)))
    }

    pub(crate) fn count_drops(&mut self, reason: DropReason, datagrams: usize) {
        self.dropped[reason as usize] += datagrams as u64;
    }
}
