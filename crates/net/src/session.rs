//! The keys and counters that one handshake yields.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use snow::HandshakeState;
use tidewater_chain::prefetch;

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
    /// Noise's two transport keys. `snow` would keep each in a box of its own, which cannot be prefetched.
    sealing: LessSafeKey,
    opening: LessSafeKey,
    next_counter: u64,
    window: ReplayWindow,
    /// The highest counter among the peer's probes and acks.
    last_report: u64,
    pub(crate) halves: Halves,
}

#[derive(Clone, Copy)]
pub(crate) enum Way {
    In,
    Out,
}

/// An authenticated datagram, seen for the first time.
pub(crate) struct Opened<'a> {
    pub(crate) counter: u64,
    pub(crate) body: &'a [u8],
}

impl Session {
    pub(crate) fn new(me: u16, mut finished: HandshakeState, version: u16) -> Option<Box<Self>> {
        let id = *finished.get_handshake_hash().first_chunk()?;
        let (first, second) =
            finished.is_handshake_finished().then(|| finished.dangerously_get_raw_split())?;
        let keys = if finished.is_initiator() { [first, second] } else { [second, first] };
        let [sealing, opening] =
            keys.map(|key| UnboundKey::new(&AES_256_GCM, &key).ok().map(LessSafeKey::new));
        Some(Box::new(Self {
            id,
            me,
            version,
            sealing: sealing?,
            opening: opening?,
            next_counter: 0,
            window: ReplayWindow::new(),
            last_report: 0,
            halves: Halves::default(),
        }))
    }

    /// Prefetches what a datagram that goes this `way` reads.
    pub(crate) fn prefetch(&self, way: Way) {
        prefetch(&self.id);
        match way {
            Way::Out => {
                prefetch(&self.next_counter);
                prefetch(&self.sealing);
            }
            Way::In => {
                prefetch(&self.window);
                prefetch(&self.opening);
            }
        }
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
        out.extend_from_slice(body);
        let (header, sealed) = out[start..].split_at_mut(HEADER_BYTES);
        let tag =
            self.sealing.seal_in_place_separate_tag(nonce(self.next_counter), Aad::from(header), sealed);
        out.extend_from_slice(tag.expect("the body is short").as_ref());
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
        let out = out.get_mut(..sealed.len()).ok_or(DropReason::Malformed)?;
        out.copy_from_slice(sealed);
        let body = self
            .opening
            .open_in_place(nonce(counter), Aad::from(header), out)
            .map_err(|_| DropReason::Forged)?;
        self.window.record(counter);
        Ok(Opened { counter, body })
    }
}

/// As Noise makes it for AES-GCM.
fn nonce(counter: u64) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_DATAGRAM_BYTES;

    /// The initiator's end and the responder's. Transport does not depend on the pattern, so it is the simplest.
    fn shake_hands() -> [HandshakeState; 2] {
        let builder = || snow::Builder::new("Noise_NN_25519_AESGCM_SHA256".parse().unwrap());
        let mut ends = [builder().build_initiator().unwrap(), builder().build_responder().unwrap()];
        for writer in [0, 1] {
            let mut message = [0; 64];
            let length = ends[writer].write_message(&[], &mut message).unwrap();
            ends[1 - writer].read_message(&message[..length], &mut []).unwrap();
        }
        ends
    }

    #[test]
    fn either_end_exchanges_datagrams_with_the_noise_librarys_own_transport() {
        for turn in [0, 1] {
            let mut ends = shake_hands();
            ends.rotate_left(turn);
            let [ours, theirs] = ends;
            let mut ours = Session::new(3, ours, 3).unwrap();
            let theirs = theirs.into_stateless_transport_mode().unwrap();
            for (counter, body) in [(0, &[][..]), (1, b"vote"), (0x0102_0304_0506, &[7; 1420])] {
                ours.next_counter = counter;
                let (mut datagram, mut out) = (ours.sealed(Kind::Data, body), [0; MAX_DATAGRAM_BYTES]);
                let (header, sealed) = datagram.split_at_mut(HEADER_BYTES);
                let length =
                    theirs.read_message_with_additional_data(counter, header, sealed, &mut out).unwrap();
                assert_eq!(&out[..length], body);
                theirs.write_message_with_additional_data(counter, header, body, sealed).unwrap();
                assert_eq!(ours.open(&datagram, &mut out).unwrap().body, body);
            }
        }
    }
}
