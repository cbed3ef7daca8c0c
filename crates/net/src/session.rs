//! The keys and counters that one handshake yields.

use snow::{HandshakeState, StatelessTransportState};

use crate::{
    DropReason,
    halves::Halves,
    packet::{HEADER_BYTES, Kind, OVERHEAD_BYTES, PREFIX_BYTES},
    replay::ReplayWindow,
};

pub(crate) struct Session {
    /// The same at both ends. A stranger who cannot see the traffic cannot even make us try a decryption.
    id: [u8; 4],
    me: u16,
    /// The protocol version that the two ends agreed on.
    pub(crate) version: u16,
    keys: StatelessTransportState,
    next_counter: u64,
    window: ReplayWindow,
    /// The highest counter among the peer's probes and acks.
    last_report: u64,
    pub(crate) halves: Halves,
}

/// An authenticated datagram, seen for the first time.
pub(crate) struct Opened<'a> {
    pub(crate) counter: u64,
    pub(crate) body: &'a [u8],
}

impl Session {
    pub(crate) fn new(me: u16, finished: HandshakeState, version: u16) -> Option<Box<Self>> {
        let id = *finished.get_handshake_hash().first_chunk()?;
        let keys = finished.into_stateless_transport_mode().ok()?;
        Some(Box::new(Self {
            id,
            me,
            version,
            keys,
            next_counter: 0,
            window: ReplayWindow::new(),
            last_report: 0,
            halves: Halves::default(),
        }))
    }

    pub(crate) fn next_counter(&self) -> u64 {
        self.next_counter
    }

    pub(crate) fn is_named_by(&self, datagram: &[u8]) -> bool {
        datagram.get(PREFIX_BYTES..).is_some_and(|rest| rest.starts_with(&self.id))
    }

    /// Takes the counter of a probe or an ack, and says whether no later one has overtaken it.
    pub(crate) fn is_latest_report(&mut self, counter: u64) -> bool {
        self.last_report = self.last_report.max(counter);
        self.last_report == counter
    }

    /// Appends one datagram to `out`. The body is at most `MAX_MESSAGE_BYTES`.
    pub(crate) fn seal(&mut self, kind: Kind, body: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&kind.prefix(self.me));
        out.extend_from_slice(&self.id);
        out.extend_from_slice(&self.next_counter.to_le_bytes());
        out.resize(start + OVERHEAD_BYTES + body.len(), 0);
        let (header, sealed) = out[start..].split_at_mut(HEADER_BYTES);
        self.keys
            .write_message_with_additional_data(self.next_counter, header, body, sealed)
            .expect("the body is short, and a 64-bit counter outlasts the machine");
        self.next_counter += 1;
    }

    pub(crate) fn sealed(&mut self, kind: Kind, body: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::new();
        self.seal(kind, body, &mut datagram);
        datagram
    }

    pub(crate) fn open<'a>(&mut self, datagram: &[u8], out: &'a mut [u8]) -> Result<Opened<'a>, DropReason> {
        if datagram.len() < OVERHEAD_BYTES {
            return Err(DropReason::Malformed);
        }
        let (header, sealed) = datagram.split_at(HEADER_BYTES);
        let counter = u64::from_le_bytes(*header.last_chunk().ok_or(DropReason::Malformed)?);
        if !self.window.is_fresh(counter) {
            return Err(DropReason::Replayed);
        }
        let length = self
            .keys
            .read_message_with_additional_data(counter, header, sealed, out)
            .map_err(|_| DropReason::Forged)?;
        self.window.record(counter);
        Ok(Opened { counter, body: &out[..length] })
    }
}
