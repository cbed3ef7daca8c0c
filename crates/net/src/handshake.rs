//! Noise KK, behind a stamp that is cheap to check.
//!
//! A handshake costs a third of a millisecond of curve arithmetic. So each handshake datagram ends in a
//! stamp: a keyed hash that only the two validators can make. A stranger costs us one short hash.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use snow::{Builder, HandshakeState};

use crate::{
    Config, DropReason, Versions,
    packet::{Kind, PREFIX_BYTES, decode, encode},
    session::Session,
};

const PATTERN: &str = "Noise_KK_25519_AESGCM_SHA256";
const STAMP_CONTEXT: &str = "Tidewater link stamp, version 1";
const STAMP_BYTES: usize = 16;

/// Either Noise message: an ephemeral key, and the tag of an empty payload.
pub(crate) type NoiseMessage = [u8; 48];
/// What a responder asks to have echoed, as proof that a hello is new.
pub(crate) type Nonce = [u8; 16];

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub(crate) noise: NoiseMessage,
    pub(crate) echo: Nonce,
    /// Whom it is for, so that even a validator of another chain can say which hello it refuses.
    pub(crate) to: u16,
    pub(crate) versions: Versions,
}

impl Hello {
    /// Whom a datagram is for, if it has the shape of a hello.
    pub(crate) fn recipient(datagram: &[u8]) -> Option<u16> {
        let (hello, _): (Self, [u8; STAMP_BYTES]) = decode(datagram.get(PREFIX_BYTES..)?).ok()?;
        Some(hello.to)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Welcome {
    pub(crate) noise: NoiseMessage,
    pub(crate) versions: Versions,
}

/// Ourselves and one peer.
pub(crate) struct Pair {
    me: u16,
    pub(crate) peer: u16,
    /// The peer's link key.
    pub(crate) key: [u8; 32],
    /// Derived at first use, so that starting does not wait for a multiplication per peer.
    stamp_key: Option<[u8; 32]>,
}

/// A hello that awaits its welcome. It is sent again unchanged, so a retry costs no curve arithmetic.
pub(crate) struct Initiation {
    state: HandshakeState,
    pub(crate) hello: NoiseMessage,
    /// The last challenge; zero until there is one.
    pub(crate) nonce: Nonce,
}

impl Pair {
    pub(crate) fn new(me: u16, peer: u16, key: [u8; 32]) -> Self {
        Self { me, peer, key, stamp_key: None }
    }

    /// Whether our choice stands when the two ends send on different sessions.
    pub(crate) fn we_lead(&self) -> bool {
        self.me < self.peer
    }

    pub(crate) fn initiate(&self, config: &Config) -> Option<Box<Initiation>> {
        let mut state = self.noise(config).ok()?.build_initiator().ok()?;
        let hello = write(&mut state)?;
        Some(Box::new(Initiation { state, hello, nonce: Nonce::default() }))
    }

    pub(crate) fn respond(
        &self,
        config: &Config,
        hello: &NoiseMessage,
        version: u16,
    ) -> Option<(Box<Session>, NoiseMessage)> {
        let mut state = self.noise(config).ok()?.build_responder().ok()?;
        state.read_message(hello, &mut []).ok()?;
        let welcome = write(&mut state)?;
        Some((Session::new(self.me, state, version)?, welcome))
    }

    pub(crate) fn finish(
        &self,
        mut initiation: Box<Initiation>,
        welcome: &NoiseMessage,
        version: u16,
    ) -> Option<Box<Session>> {
        initiation.state.read_message(welcome, &mut []).ok()?;
        Session::new(self.me, initiation.state, version)
    }

    /// A whole handshake datagram. `answers` is the hello that it answers, if any: stamped, but not sent.
    pub(crate) fn stamp(
        &mut self,
        config: &Config,
        kind: Kind,
        body: &impl BorshSerialize,
        answers: &[u8],
    ) -> Vec<u8> {
        let mut datagram = [&kind.prefix(self.me)[..], &encode(body)].concat();
        let stamp = self.hash(config, self.peer, &datagram, answers);
        datagram.extend_from_slice(&stamp);
        datagram
    }

    /// The body of a handshake datagram, if the peer stamped it for us.
    pub(crate) fn unstamp<T: BorshDeserialize>(
        &mut self,
        config: &Config,
        datagram: &[u8],
        answers: &[u8],
    ) -> Result<T, DropReason> {
        let (stamped, stamp) = datagram.split_last_chunk::<STAMP_BYTES>().ok_or(DropReason::Malformed)?;
        let body = decode(stamped.get(PREFIX_BYTES..).ok_or(DropReason::Malformed)?)?;
        let expected = self.hash(config, self.me, stamped, answers);
        constant_time_eq::constant_time_eq_16(stamp, &expected).then_some(body).ok_or(DropReason::Forged)
    }

    /// The body of a welcome or a challenge. Its stamp covers the hello that it answers, so a late answer to an earlier hello
    /// cannot be told from a forged one.
    pub(crate) fn unstamp_answer<T: BorshDeserialize>(
        &mut self,
        config: &Config,
        datagram: &[u8],
        to: &Initiation,
    ) -> Result<T, DropReason> {
        let unstamped = self.unstamp(config, datagram, &to.hello);
        unstamped.map_err(|it| if it == DropReason::Forged { DropReason::Unsolicited } else { it })
    }

    fn hash(&mut self, config: &Config, to: u16, stamped: &[u8], answers: &[u8]) -> [u8; STAMP_BYTES] {
        let key = self.stamp_key.get_or_insert_with(|| {
            let shared = MontgomeryPoint(self.key).mul_clamped(config.secret);
            blake3::derive_key(STAMP_CONTEXT, &[shared.to_bytes(), config.prologue].concat())
        });
        let mut stamp = [0; STAMP_BYTES];
        let mut hasher = blake3::Hasher::new_keyed(key);
        hasher.update(&to.to_le_bytes()).update(stamped).update(answers).finalize_xof().fill(&mut stamp);
        stamp
    }

    fn noise<'a>(&'a self, config: &'a Config) -> Result<Builder<'a>, snow::Error> {
        Builder::new(PATTERN.parse()?)
            .local_private_key(&config.secret)?
            .remote_public_key(&self.key)?
            .prologue(&config.prologue)
    }
}

fn write(state: &mut HandshakeState) -> Option<NoiseMessage> {
    let mut message = [0; size_of::<NoiseMessage>()];
    state.write_message(&[], &mut message).ok().map(|_| message)
}
