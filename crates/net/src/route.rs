//! Where one peer's messages go, and when that changes.
//!
//! Anyone can forge a source address, and a validator can lie about its own. Two rules make that harmless.
//!
//! 1. Messages go only to an address that has *answered*: a probe that went there came back in an ack, with its ticket.
//!    Any other address gets hellos and probes. The published one is trusted for a moment, so that a start waits for nothing.
//! 2. An address is kept for as long as it answers, unless the peer itself names another. So nobody draws a link away
//!    by outrunning its datagrams, or by starting a copy of the peer.

use std::{
    mem,
    net::{IpAddr, SocketAddr},
    ops::Range,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Cause, Peer, mirror::Claims, packet::encode, timers::among};

/// An address is *lost* once it has been asked for this long, and has not answered.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long we send to an address and hear nothing from it, before we ask. It is drawn, so that not all are asked at once.
const SILENCE: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(4);
/// How long an address goes unanswered before the operator is told.
const TROUBLE_AFTER: Duration = Duration::from_secs(3);
/// How long a cause is remembered: for two of the rarest hellos.
const CAUSE_LIFETIME: Duration = Duration::from_secs(45);
/// Of the published addresses, so many are asked at once beside one that is lost.
const ALTERNATIVES_AT_ONCE: usize = 2;

/// Names the address that a probe was sent to. Only one who gets the probe can know the rest.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ticket {
    address: SocketAddr,
    proof: [u8; 8],
}

pub(crate) struct Route {
    address: Option<SocketAddr>,
    published: Vec<SocketAddr>,
    /// How often they have been tried. Each time begins with the next.
    searches: usize,
    is_pinned: bool,
    trust: Trust,
    /// At least [`PATIENCE`].
    patience: Duration,
    /// Since when `address` has been asked in vain.
    asked_at: Option<Duration>,
    /// Whether it was lost when it last answered.
    was_late: bool,
    /// Makes the tickets. It is drawn afresh for each round of asking, so that an old answer proves nothing.
    secret: [u8; 32],
    /// The last source of the peer's datagrams that was not `address`, and whether one has come since we probed there.
    stray: Option<SocketAddr>,
    is_stray_due: bool,
    /// Whether we have sent since we last heard from `address`, and when that will have been too long.
    has_sent: bool,
    silent_at: Option<Duration>,
    /// The machine from which the peer last spoke, and when.
    heard: Option<(IpAddr, Duration)>,
    cause: Option<(Cause, Duration)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    Trusted,
    Distrusted,
    Proven,
}

impl Route {
    pub(crate) fn new(peer: &Peer, validators: usize) -> Self {
        Self {
            address: peer.addresses.first().copied(),
            published: peer.addresses.clone(),
            searches: 0,
            is_pinned: peer.is_pinned,
            trust: Trust::Trusted,
            patience: among(validators, PATIENCE, 3),
            asked_at: None,
            was_late: false,
            secret: rand::random(),
            stray: None,
            is_stray_due: false,
            has_sent: false,
            silent_at: None,
            heard: None,
            cause: None,
        }
    }

    pub(crate) fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    pub(crate) fn is_at(&self, source: SocketAddr) -> bool {
        self.address == Some(source)
    }

    pub(crate) fn is_asking(&self) -> bool {
        self.asked_at.is_some()
    }

    pub(crate) fn is_lost(&self, now: Duration) -> bool {
        self.is_unanswered_for(self.patience, now)
    }

    /// Whether it is lost, or has yet to answer in time since it was.
    pub(crate) fn is_late(&self, now: Duration) -> bool {
        self.was_late || self.is_lost(now)
    }

    pub(crate) fn publish(&mut self, addresses: Vec<SocketAddr>) {
        self.address = self.address.or(addresses.first().copied());
        self.published = addresses;
    }

    /// Where a message goes, if anywhere.
    pub(crate) fn depart(&mut self) -> Option<SocketAddr> {
        self.has_sent = true;
        self.address.filter(|_| self.trust != Trust::Distrusted)
    }

    /// Takes the source of a datagram that is authentic and fresh. Returns whether it is a stray that we had not seen.
    pub(crate) fn arrive(&mut self, source: SocketAddr) -> bool {
        if self.is_at(source) {
            (self.has_sent, self.silent_at) = (false, None);
            return false;
        }
        self.is_stray_due = true;
        self.stray.replace(source) != Some(source)
    }

    /// Takes the source of a datagram that is authentic, though it may be a replay.
    pub(crate) fn hear(&mut self, now: Duration, source: SocketAddr) {
        self.heard = Some((source.ip(), now));
    }

    pub(crate) fn has_just_spoken(&self, now: Duration) -> bool {
        self.heard.is_some_and(|(_, at)| now < at + self.patience)
    }

    /// Whether there is known to be a machine at `address`: it answers, or the peer has just spoken from there.
    pub(crate) fn is_alive(&self, now: Duration, address: SocketAddr) -> bool {
        (self.is_at(address) && self.trust == Trust::Proven && !self.is_lost(now))
            || self.heard.is_some_and(|(machine, at)| machine == address.ip() && now < at + PATIENCE)
    }

    /// Lets time pass. Returns whether the address has been silent for so long that it should be asked.
    pub(crate) fn poll(&mut self, now: Duration) -> bool {
        if self.trust == Trust::Trusted && self.is_lost(now) {
            self.trust = Trust::Distrusted;
        }
        self.has_sent
            && now >= *self.silent_at.get_or_insert_with(|| now + rand::random_range(SILENCE))
            && !self.is_asking()
    }

    /// Whom to send a probe or a hello now: the address and, once it is lost, wherever else the peer may be.
    pub(crate) fn ask(&mut self, now: Duration) -> Vec<SocketAddr> {
        if !self.is_asking() {
            (self.asked_at, self.secret) = (Some(now), rand::random());
        }
        let mut addresses = Vec::from_iter(self.address);
        if self.is_lost(now) {
            let stray = self.stray.filter(|_| mem::take(&mut self.is_stray_due));
            let mut others = Vec::from_iter(self.published.iter().copied().filter(|&it| !self.is_at(it)));
            let first = self.searches.checked_rem(others.len()).unwrap_or(0);
            others.rotate_left(first);
            self.searches += 1;
            for address in others.into_iter().take(ALTERNATIVES_AT_ONCE).chain(stray) {
                addresses.extend(Some(address).filter(|it| !addresses.contains(it)));
            }
        }
        addresses
    }

    pub(crate) fn ticket(&self, address: SocketAddr) -> Ticket {
        let mut proof = [0; 8];
        blake3::Hasher::new_keyed(&self.secret).update(&encode(&address)).finalize_xof().fill(&mut proof);
        Ticket { address, proof }
    }

    /// Whether `ticket` came back from the present address.
    pub(crate) fn is_proven_by(&self, ticket: Ticket) -> bool {
        self.address.is_some_and(|address| ticket == self.ticket(address))
    }

    /// Whether the peer names addresses as its own, and not this one.
    pub(crate) fn is_disowned_by(&self, claims: Claims) -> bool {
        !self.is_pinned && claims != Claims::default() && !claims.contains(&self.address)
    }

    /// Takes an ack's ticket, and the addresses that the peer says are its own.
    pub(crate) fn on_answer(&mut self, now: Duration, ticket: Ticket, claims: Claims) -> Answer {
        let is_disowned = self.is_disowned_by(claims);
        let answer = if self.is_proven_by(ticket) {
            // Once a round, or two that disagree could probe each other without end.
            Answer::Stayed {
                instead: if is_disowned && self.is_asking() { claims } else { Claims::default() },
            }
        } else if ticket == self.ticket(ticket.address)
            && (self.is_lost(now) || is_disowned && claims.contains(&Some(ticket.address)))
        {
            self.stray = None;
            Answer::Moved
        } else {
            return Answer::Ignored;
        };
        if self.is_asking() {
            self.was_late = self.is_lost(now);
        }
        (self.address, self.trust) = (Some(ticket.address), Trust::Proven);
        (self.asked_at, self.cause) = (None, None);
        self.arrive(ticket.address);
        answer
    }

    pub(crate) fn blame(&mut self, now: Duration, cause: Cause) {
        self.cause = Some((cause, now));
    }

    pub(crate) fn trouble(&self, now: Duration) -> Option<Cause> {
        let known = self.cause.filter(|(_, at)| now < *at + CAUSE_LIFETIME).map(|(cause, _)| cause);
        let has_address = self.address.is_some() || !self.published.is_empty();
        let otherwise = if has_address { Cause::NoAnswer } else { Cause::NoAddress };
        self.is_unanswered_for(TROUBLE_AFTER, now).then_some(known.unwrap_or(otherwise))
    }

    fn is_unanswered_for(&self, time: Duration, now: Duration) -> bool {
        self.asked_at.is_some_and(|asked_at| now >= asked_at + time)
    }
}

/// What an ack has done to a route.
pub(crate) enum Answer {
    Ignored,
    /// The address answers, but those in `instead` should be probed.
    Stayed {
        instead: Claims,
    },
    Moved,
}

/// These play a peer that writes its own acks, which no honest endpoint can be made to do.
#[cfg(test)]
mod tests {
    use super::*;

    fn at(place: u8) -> SocketAddr {
        ([192, 0, 2, place], 1).into()
    }

    fn asked(is_pinned: bool) -> Route {
        let mut route = Route::new(&Peer { key: [0; 32], stake: 1, addresses: vec![at(1)], is_pinned }, 2);
        route.ask(Duration::ZERO);
        route
    }

    #[test]
    fn each_of_many_published_addresses_is_asked_in_turn_and_few_at_once() {
        let mut route = asked(false);
        route.publish(Vec::from_iter((1..=9).map(at)));
        let rounds = Vec::from_iter((0..8).map(|_| route.ask(PATIENCE)));
        assert!(rounds.iter().all(|round| round.len() == 3 && round[0] == at(1)), "{rounds:?}");
        // A peer's share of the table of neighbours may have room for only the first two.
        assert!(rounds.iter().map(|round| round[1]).eq((2..=9).map(at)));
    }

    #[test]
    fn a_lost_address_gives_way_only_to_a_ticket_of_this_round_for_that_very_address() {
        let mut route = asked(false);
        let stale = route.ticket(at(2));
        route.on_answer(Duration::ZERO, route.ticket(at(1)), Claims::default());
        route.ask(Duration::ZERO);
        for ticket in [stale, Ticket { address: at(2), ..route.ticket(at(3)) }] {
            route.on_answer(PATIENCE, ticket, [Some(at(2)), None]);
            assert!(route.is_at(at(1)));
        }
        route.on_answer(PATIENCE, route.ticket(at(2)), Claims::default());
        assert!(route.is_at(at(2)));
    }

    #[test]
    fn an_address_that_is_not_lost_gives_way_only_to_one_that_the_peer_names_instead() {
        let moves = |is_pinned, claims: [Option<u8>; 2]| {
            let mut route = asked(is_pinned);
            route.on_answer(PATIENCE / 2, route.ticket(at(2)), claims.map(|claim| claim.map(at)));
            route.is_at(at(2))
        };
        assert!(moves(false, [Some(2), None]) && !moves(true, [Some(2), None]));
        assert!([[None, None], [Some(3), None], [Some(2), Some(1)]].into_iter().all(|it| !moves(false, it)));
    }
}
