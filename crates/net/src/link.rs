//! Everything we know about one peer, and every decision about its sessions.
//!
//! With no disk and no clock, a hello cannot be told from its replay. Three rules make that harmless.
//!
//! 1. A hello yields only an *offer*. The offer becomes a session when a datagram authenticates on it,
//!    which takes the live peer.
//! 2. While an offer is young, only a hello that echoes a fresh challenge may replace it. So replays
//!    can neither crowd out a real handshake nor make us repeat the curve arithmetic.
//! 3. Whenever we begin to send on a session we *doubt* it, and probe until the peer says that it holds
//!    it too. If it never does, we shake hands again. So no order of losses, delays and restarts leaves
//!    us sending on a dead session. A session that is not in doubt has no timer and never expires.
//!    We doubt it again when a datagram names a session that we do not hold: a copy of either end's key may
//!    have drawn the other end away.

use std::{mem, time::Duration};

use bytes::Bytes;

use crate::{
    Config, DropReason,
    handshake::{Initiation, NoiseMessage, Nonce, Pair},
    packet::{Kind, MAX_DATAGRAM_BYTES},
    session::Session,
    timers::{HandshakeBudget, Retry},
};

/// How long an offer is safe from hellos that may be replays (rule 2).
const OFFER_PROTECTION: Duration = Duration::from_secs(5);
/// How long probes go unanswered before we also shake hands again (rule 3).
const DOUBT_PATIENCE: Duration = Duration::from_secs(4);
/// The least time between the starts of two doubts that a stranger could have caused (rule 3).
const DOUBT_INTERVAL: Duration = Duration::from_secs(1);
/// How long we hold back our first hello after answering the peer's, for one handshake is enough.
const COURTESY: Duration = Duration::from_millis(150);

pub(crate) struct Link {
    pair: Pair,
    /// The session that we send on.
    current: Option<Box<Session>>,
    /// Kept for receiving: the peer may not have switched yet.
    previous: Option<Box<Session>>,
    doubt: Option<Doubt>,
    /// When the latest doubt began.
    doubted_at: Duration,
    initiation: Option<Box<Initiation>>,
    offer: Option<Offer>,
    /// The hello behind the latest offer.
    answered: Option<NoiseMessage>,
    /// Changes with every offer, so an echo of it is good once.
    challenge: Nonce,
    retry: Retry,
    budget: HandshakeBudget,
    handshakes: u64,
}

struct Offer {
    session: Box<Session>,
    welcome: NoiseMessage,
    made_at: Duration,
}

struct Doubt {
    /// An ack for an earlier probe than this says nothing about the present.
    first_counter: u64,
}

/// What a link needs from its endpoint to take one step.
pub(crate) struct Step<'a> {
    pub(crate) config: &'a Config,
    pub(crate) now: Duration,
    /// Takes the datagrams to send to the peer.
    pub(crate) send: &'a mut dyn FnMut(Vec<u8>),
}

impl Link {
    pub(crate) fn new(me: u16, peer: u16) -> Self {
        Self {
            pair: Pair::new(me, peer),
            current: None,
            previous: None,
            doubt: None,
            doubted_at: Duration::ZERO,
            initiation: None,
            offer: None,
            answered: None,
            challenge: rand::random(),
            retry: Retry::at(Duration::ZERO),
            budget: HandshakeBudget::default(),
            handshakes: 0,
        }
    }

    pub(crate) fn is_linked(&self) -> bool {
        self.current.is_some()
    }

    /// A settled link needs no timer.
    pub(crate) fn is_settled(&self) -> bool {
        self.is_linked() && self.doubt.is_none()
    }

    pub(crate) fn handshakes(&self) -> u64 {
        self.handshakes
    }

    pub(crate) fn seal(&mut self, message: &[u8], out: &mut Vec<u8>) -> Result<(), DropReason> {
        self.retry.hurry();
        self.current.as_mut().ok_or(DropReason::NoSession)?.seal(Kind::Data, message, out);
        Ok(())
    }

    /// Sends what is due. Returns whether that took curve arithmetic, so that the caller can pace it.
    pub(crate) fn poll(&mut self, step: &mut Step) -> bool {
        if self.is_settled() || !self.retry.is_due(step.now) {
            return false;
        }
        self.retry.tried(step.now);
        self.send_probe(step);
        let patient = self.doubt.is_some() && step.now < self.doubted_at + DOUBT_PATIENCE;
        let begin = !patient && self.initiation.is_none();
        if begin {
            self.initiation = self.pair.initiate(step.config);
        }
        self.send_hello(step);
        begin
    }

    pub(crate) fn receive(
        &mut self,
        step: &mut Step,
        kind: Kind,
        datagram: &[u8],
    ) -> Result<Option<Bytes>, DropReason> {
        match kind {
            Kind::Hello => self.on_hello(step, datagram).map(|()| None),
            Kind::Welcome => self.on_welcome(step, datagram).map(|()| None),
            Kind::Challenge => self.on_challenge(step, datagram).map(|()| None),
            Kind::Probe | Kind::Ack | Kind::Data => self.on_sealed(step, kind, datagram),
        }
    }

    fn on_hello(&mut self, step: &mut Step, datagram: &[u8]) -> Result<(), DropReason> {
        let body: [u8; size_of::<(NoiseMessage, Nonce)>()] = self.pair.unstamp(step.config, datagram, &[])?;
        let (hello, echo) = body.split_first_chunk().ok_or(DropReason::Malformed)?;
        if self.answered.as_ref() != Some(hello) {
            let protected =
                self.offer.as_ref().is_some_and(|offer| step.now < offer.made_at + OFFER_PROTECTION);
            if protected && echo != self.challenge {
                (step.send)(self.pair.stamp(step.config, Kind::Challenge, &self.challenge, hello));
                return Ok(());
            }
            self.make_offer(step, hello)?;
        }
        let offer = self.offer.as_ref().ok_or(DropReason::Replayed)?;
        (step.send)(self.pair.stamp(step.config, Kind::Welcome, &offer.welcome, hello));
        Ok(())
    }

    fn make_offer(&mut self, step: &Step, hello: &NoiseMessage) -> Result<(), DropReason> {
        if !self.budget.try_spend(step.now) {
            return Err(DropReason::HandshakeLimit);
        }
        let (session, welcome) = self.pair.respond(step.config, hello).ok_or(DropReason::Forged)?;
        if self.answered.is_none() && self.initiation.is_none() && !self.is_linked() {
            self.retry = Retry::at(step.now + COURTESY);
        }
        self.offer = Some(Offer { session, welcome, made_at: step.now });
        self.answered = Some(*hello);
        self.challenge = rand::random();
        Ok(())
    }

    fn on_challenge(&mut self, step: &mut Step, datagram: &[u8]) -> Result<(), DropReason> {
        let initiation = self.initiation.as_mut().ok_or(DropReason::Unsolicited)?;
        let nonce = self.pair.unstamp(step.config, datagram, &initiation.hello)?;
        if mem::replace(&mut initiation.nonce, nonce) == nonce {
            return Err(DropReason::Replayed);
        }
        self.send_hello(step);
        Ok(())
    }

    fn on_welcome(&mut self, step: &mut Step, datagram: &[u8]) -> Result<(), DropReason> {
        let initiation = self.initiation.as_ref().ok_or(DropReason::Unsolicited)?;
        let welcome = self.pair.unstamp(step.config, datagram, &initiation.hello)?;
        let initiation = self.initiation.take_if(|_| self.budget.try_spend(step.now));
        let initiation = initiation.ok_or(DropReason::HandshakeLimit)?;
        let session = self.pair.finish(initiation, &welcome).ok_or(DropReason::Forged)?;
        self.install(step, session);
        Ok(())
    }

    fn on_sealed(
        &mut self,
        step: &mut Step,
        kind: Kind,
        datagram: &[u8],
    ) -> Result<Option<Bytes>, DropReason> {
        let named = |session: &&mut Box<Session>| session.is_named_by(datagram);
        let offered = self.offer.as_mut().map(|offer| &mut offer.session);
        let Some(session) = self.current.iter_mut().chain(offered).chain(&mut self.previous).find(named)
        else {
            return Err(self.on_unknown_session(step));
        };
        let mut scratch = [0; MAX_DATAGRAM_BYTES];
        let opened = session.open(datagram, &mut scratch)?;
        if kind == Kind::Probe {
            send_sealed(step, session, Kind::Ack, &opened.counter.to_le_bytes());
        }
        if let Some(offer) = self.offer.take_if(|offer| offer.session.is_named_by(datagram)) {
            self.install(step, offer.session);
        }
        let on_current = self.current.as_ref().is_some_and(|session| session.is_named_by(datagram));
        match kind {
            // An allocation of its own: a message that is kept pins nothing else.
            Kind::Data => return Ok(Some(Bytes::copy_from_slice(opened.body))),
            Kind::Ack if on_current => self.on_ack(opened.body)?,
            Kind::Probe if !on_current => self.reconcile(step),
            _ => {}
        }
        Ok(None)
    }

    fn on_unknown_session(&mut self, step: &mut Step) -> DropReason {
        if self.is_settled() && step.now >= self.doubted_at + DOUBT_INTERVAL {
            self.begin_doubt(step);
            return DropReason::RivalSession;
        }
        // The peer still speaks to our earlier self, so it can be reached.
        self.retry.hurry();
        DropReason::UnknownSession
    }

    fn on_ack(&mut self, body: &[u8]) -> Result<(), DropReason> {
        let probe_counter = u64::from_le_bytes(body.try_into().map_err(|_| DropReason::Malformed)?);
        if self.doubt.take_if(|doubt| doubt.first_counter <= probe_counter).is_some() {
            self.initiation = None;
        }
        Ok(())
    }

    /// The peer sends on our previous session, as after a simultaneous open. The higher index gives way.
    fn reconcile(&mut self, step: &mut Step) {
        if !self.pair.we_lead() {
            mem::swap(&mut self.current, &mut self.previous);
        } else if self.doubt.is_some() {
            // The retry timer is probing already. Answering each probe with one could go on for ever.
            self.renew_doubt();
            return;
        }
        self.begin_doubt(step);
    }

    fn install(&mut self, step: &mut Step, session: Box<Session>) {
        self.previous = self.current.replace(session);
        self.initiation = None;
        self.handshakes += 1;
        self.begin_doubt(step);
    }

    fn begin_doubt(&mut self, step: &mut Step) {
        (self.doubt, self.doubted_at) = (Some(Doubt { first_counter: 0 }), step.now);
        self.renew_doubt();
        self.retry = Retry::at(step.now);
        self.retry.tried(step.now);
        self.send_probe(step);
    }

    fn renew_doubt(&mut self) {
        if let (Some(doubt), Some(session)) = (&mut self.doubt, &self.current) {
            doubt.first_counter = session.next_counter();
        }
    }

    fn send_probe(&mut self, step: &mut Step) {
        if let Some(session) = &mut self.current {
            send_sealed(step, session, Kind::Probe, &[]);
        }
    }

    fn send_hello(&mut self, step: &mut Step) {
        if let Some(initiation) = &self.initiation {
            let body = [&initiation.hello[..], &initiation.nonce].concat();
            (step.send)(self.pair.stamp(step.config, Kind::Hello, &body, &[]));
        }
    }
}

fn send_sealed(step: &mut Step, session: &mut Session, kind: Kind, body: &[u8]) {
    let mut datagram = Vec::new();
    session.seal(kind, body, &mut datagram);
    (step.send)(datagram);
}
