//! Endpoints joined by an adversary that sees, loses, delays, alters and repeats every datagram.

mod common;

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use proptest::{prelude::*, sample::Index};
use tidewater_net::{Config, DropReason, Endpoint, MAX_DATAGRAM_BYTES, MAX_MESSAGE_BYTES, Outbox};

const A: u16 = 0;
const B: u16 = 1;
/// In genesis, and never reachable.
const C: u16 = 2;
const HELLO: u8 = 1;
const WELCOME: u8 = 2;
const REFUSAL: u8 = 7;
const ERRAND: u8 = 8;
const GAUGE: u8 = 11;
const GAUGED: u8 = 12;
/// Addresses play no part here: `roaming.rs` has those tests.
const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

/// Datagrams, each with whom it is for.
type Post = Vec<(u16, Vec<u8>)>;

fn config(me: u16) -> Config {
    common::config(me.into(), &[ADDRESS; 3])
}

struct World {
    endpoints: [Endpoint; 2],
    now: Duration,
    in_flight: Post,
    /// Everything that was ever sent to A or B.
    recording: Post,
}

impl World {
    fn new() -> Self {
        let endpoints = [A, B].map(|me| Endpoint::new(config(me)).unwrap());
        Self { endpoints, now: Duration::ZERO, in_flight: Vec::new(), recording: Vec::new() }
    }

    fn linked() -> Self {
        let mut world = Self::new();
        world.poll(A);
        world.settle();
        world
    }

    fn restart(&mut self, who: u16) {
        self.endpoints[usize::from(who)] = Endpoint::new(config(who)).unwrap();
        self.poll(who);
    }

    fn post_outbox(&mut self, outbox: Outbox) {
        self.post(outbox.into_iter().map(|it| (it.peer, it.datagram)).collect());
    }

    fn post(&mut self, mut outbox: Post) {
        // With only one go-between to be had, every errand is for C.
        outbox.retain(|(to, datagram)| *to != C && datagram.first() != Some(&ERRAND));
        self.recording.extend_from_slice(&outbox);
        self.in_flight.extend(outbox);
    }

    fn poll(&mut self, who: u16) {
        let mut outbox = Outbox::new();
        self.endpoints[usize::from(who)].poll(self.now, &mut outbox);
        self.post_outbox(outbox);
    }

    fn wait_ms(&mut self, ms: u64) {
        self.now += Duration::from_millis(ms);
        self.poll(A);
        self.poll(B);
    }

    fn receive(&mut self, to: u16, datagram: &[u8]) -> Result<Option<(u16, Vec<u8>)>, DropReason> {
        let mut outbox = Outbox::new();
        let outcome = self.endpoints[usize::from(to)].receive(self.now, ADDRESS, datagram, &mut outbox);
        self.post_outbox(outbox);
        outcome.map(|message| message.map(|(from, bytes)| (from, bytes.to_vec())))
    }

    /// Half a round trip.
    fn hop(&mut self) {
        for (to, datagram) in std::mem::take(&mut self.in_flight) {
            let _ = self.receive(to, &datagram);
        }
    }

    fn settle(&mut self) {
        (0..12).for_each(|_| self.hop());
        // A link that has just settled measures its path, which is one more round trip.
        let is_gauge = |(_, datagram): &(u16, Vec<u8>)| matches!(datagram.first(), Some(&(GAUGE | GAUGED)));
        assert!(self.in_flight.iter().all(is_gauge), "the link has not settled in twelve hops");
        (0..2).for_each(|_| self.hop());
        assert!(self.in_flight.is_empty(), "the two answer each other without end");
    }

    fn seal(&self, from: u16, message: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::new();
        let _ = self.endpoints[usize::from(from)].seal(1 - from, message, &mut datagram);
        datagram
    }

    fn reaches(&mut self, from: u16) -> bool {
        self.receive(1 - from, &self.seal(from, b"vote")) == Ok(Some((from, b"vote".to_vec())))
    }

    fn works(&mut self) -> bool {
        self.reaches(A) && self.reaches(B)
    }

    fn replay_all(&mut self) {
        for (to, datagram) in self.recording.clone() {
            assert!(!matches!(self.receive(to, &datagram), Ok(Some(_))));
        }
    }

    /// A linked pair, and the hellos of four of B's lives.
    fn with_old_hellos() -> (Self, Post) {
        let mut world = Self::linked();
        for _ in 0..4 {
            world.wait_ms(10_000);
            world.restart(B);
            world.settle();
        }
        let mut hellos = world.recording.clone();
        hellos.retain(|(to, datagram)| *to == A && datagram[0] == HELLO);
        (world, hellos)
    }
}

#[test]
fn datagrams_have_the_documented_shapes() {
    let world = World::linked();
    let shapes: Vec<_> = world.recording.iter().map(|(_, bytes)| (bytes[0], bytes[1], bytes.len())).collect();
    assert_eq!(shapes[..5], [(1, 0, 89), (2, 1, 71), (4, 0, 56), (5, 1, 71), (4, 1, 63)]);
    assert_eq!(shapes[5..], [(11, 0, 1451), (5, 0, 71), (12, 1, 33), (11, 1, 1451), (12, 0, 33)]);
    let longest = world.seal(B, &[0; MAX_MESSAGE_BYTES]);
    assert_eq!((&longest[..3], &longest[7..15]), (&[6, 1, 0][..], &4u64.to_le_bytes()[..]));
    assert_eq!((longest.len(), MAX_DATAGRAM_BYTES), (1451, 1451));
}

#[test]
fn reordered_messages_arrive_once() {
    let mut world = World::linked();
    let datagrams: Vec<_> = (0..4000u32).map(|number| world.seal(A, &number.to_le_bytes())).collect();
    for (number, datagram) in (0..4000u32).zip(&datagrams).rev() {
        assert_eq!(world.receive(B, datagram), Ok(Some((A, number.to_le_bytes().to_vec()))));
    }
    assert!(datagrams.iter().all(|datagram| world.receive(B, datagram) == Err(DropReason::Replayed)));
}

#[test]
fn a_flipped_bit_is_refused_and_does_not_censor_the_original() {
    let mut world = World::new();
    world.poll(A);
    let mut message = Some(b"vote");
    while let Some((to, datagram)) =
        world.in_flight.pop().or_else(|| Some((B, world.seal(A, message.take()?))))
    {
        for bit in 0..datagram.len() * 8 {
            let mut altered = datagram.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert!(world.receive(to, &altered).is_err(), "bit {bit} of kind {}", datagram[0]);
        }
        world.in_flight.retain(|(_, answer)| answer[0] != REFUSAL);
        assert!(world.receive(to, &datagram).is_ok());
    }
    assert!(world.works());
}

#[test]
fn a_reflected_datagram_is_refused_whoever_it_claims_to_be_from() {
    let mut world = World::linked();
    (0..10).for_each(|_| _ = world.seal(A, b"ahead of B's counter"));
    let data = (B, world.seal(A, b"vote"));
    for (to, mut datagram) in world.recording.clone().into_iter().chain([data]) {
        assert!(world.receive(1 - to, &datagram).is_err());
        datagram[1] = to as u8;
        assert!(world.receive(1 - to, &datagram).is_err());
    }
}

#[test]
fn a_wrong_key_or_chain_gets_only_a_refusal() {
    let mut impostor = Config { secret: common::secret(C.into()), ..config(B) };
    assert!(Endpoint::new(impostor.clone()).is_err());
    impostor.peers.swap(B.into(), C.into());
    for stranger in [impostor, Config { prologue: [8; 32], ..config(B) }] {
        let mut world = World::new();
        world.endpoints[1] = Endpoint::new(stranger).unwrap();
        world.wait_ms(0);
        assert_eq!(world.in_flight.len(), 2);
        for (to, hello) in std::mem::take(&mut world.in_flight) {
            assert_eq!(world.receive(to, &hello), Err(DropReason::Forged));
        }
        let answers = Vec::from_iter(world.in_flight.iter().map(|(_, answer)| (answer[0], answer.len())));
        assert_eq!(answers, [(REFUSAL, 31); 2]);
        world.hop();
        assert!(world.in_flight.is_empty() && world.endpoints.iter().all(|it| it.peers_linked() == 0));
    }
}

#[test]
fn a_restarted_validator_is_heard_after_one_round_trip_and_refuses_old_messages() {
    for who in [A, B] {
        let mut world = World::linked();
        let old = world.seal(1 - who, b"for the earlier life");
        world.restart(who);
        world.hop();
        world.hop();
        assert!(world.reaches(who) && world.reaches(1 - who));
        world.replay_all();
        assert_eq!(world.receive(who, &old), Err(DropReason::UnknownSession));
    }
}

#[test]
fn a_simultaneous_open_works_after_one_round_trip_and_ends_on_one_session() {
    let mut world = World::new();
    world.wait_ms(0);
    world.hop();
    world.hop();
    assert!(world.works());
    world.settle();
    assert_eq!(world.seal(A, b"")[3..7], world.seal(B, b"")[3..7]);
}

#[test]
fn a_session_is_silent_when_idle_and_outlasts_a_year_apart() {
    let mut world = World::linked();
    world.wait_ms(365 * 86_400_000);
    assert!(world.in_flight.is_empty() && world.works());
}

#[test]
fn hellos_back_off_to_a_second_unless_messages_wait() {
    for (busy, expected) in [(false, 60..=85), (true, 400..=410)] {
        let mut world = World::new();
        for _ in 0..6000 {
            world.wait_ms(10);
            busy.then(|| world.seal(A, b"vote"));
        }
        let hellos = world.in_flight.iter().filter(|(to, _)| *to == B).count();
        assert!(expected.contains(&hellos), "{hellos} hellos in a minute");
    }
}

#[test]
fn replayed_handshakes_leave_a_session_alone() {
    let (mut world, _) = World::with_old_hellos();
    let handshakes = world.endpoints.each_ref().map(Endpoint::handshakes);
    for _ in 0..3 {
        world.wait_ms(10_000);
        world.replay_all();
        world.settle();
        assert!(world.works());
    }
    assert_eq!(world.endpoints.each_ref().map(Endpoint::handshakes), handshakes);
}

#[test]
fn a_flood_of_replayed_hellos_costs_one_handshake_and_cannot_keep_the_real_one_out() {
    let (mut world, hellos) = World::with_old_hellos();
    let flood = |world: &mut World| {
        hellos.iter().cycle().take(100).for_each(|(to, hello)| _ = world.receive(*to, hello))
    };
    flood(&mut world);
    let mut welcomes: Vec<_> = world.in_flight.iter().filter(|(_, answer)| answer[0] == WELCOME).collect();
    welcomes.dedup();
    assert_eq!(welcomes.len(), 1);
    world.restart(B);
    for _ in 0..5 {
        flood(&mut world);
        world.hop();
    }
    assert!(world.works());
}

#[test]
fn a_validator_that_shakes_hands_without_end_is_limited() {
    let mut world = World::new();
    for _ in 0..30 {
        world.restart(B);
        world.settle();
    }
    assert_eq!(world.endpoints[0].handshakes(), 8);
    world.wait_ms(1000);
    world.settle();
    assert!(world.works());
}

/// After a copy's first life the peer still hears the original. After its second it holds neither end of that session.
#[test]
fn a_validator_hears_again_after_a_copy_of_its_key_has_run() {
    for (who, lives) in [(A, 1), (A, 2), (B, 1), (B, 2)] {
        let mut world = World::linked();
        world.wait_ms(10_000);
        let copy = Endpoint::new(config(who)).unwrap();
        let original = std::mem::replace(&mut world.endpoints[usize::from(who)], copy);
        for _ in 0..lives {
            world.restart(who);
            world.settle();
        }
        world.endpoints[usize::from(who)] = original;
        let mut refusals = Vec::new();
        for _ in 0..50 {
            refusals.extend(world.receive(who, &world.seal(1 - who, b"vote")).err());
            world.settle();
            world.wait_ms(100);
        }
        assert!(world.works(), "{who} after {lives}");
        assert_eq!(refusals[0], DropReason::RivalSession);
    }
}

#[test]
fn forged_sessions_cost_a_probe_a_second_and_displace_nothing() {
    let mut world = World::linked();
    let (mut forged, before) = (world.seal(B, b"vote"), world.recording.len());
    forged[3] ^= 1;
    for _ in 0..1000 {
        world.wait_ms(10);
        assert!(world.receive(A, &forged).is_err());
        world.settle();
    }
    assert_eq!(world.recording.len() - before, 2 * 10, "each probe has its ack");
    assert!(world.works() && world.endpoints[0].handshakes() == 1);
}

/// A refusal has no stamp, so whoever overhears a session's name can forge one. The link is far, and an ack comes only after
/// the probe has been repeated.
#[test]
fn forged_refusals_cost_a_handshake_only_every_five_seconds() {
    let mut world = World::linked();
    world.wait_ms(10_000);
    let before = world.recording.len();
    for _ in 0..200 {
        let overheard = world.seal(A, b"vote");
        _ = world.receive(A, &[&[REFUSAL, B as u8, 0], &overheard[3..11], &[0; 20]].concat());
        world.hop();
        world.wait_ms(150);
    }
    let hellos = world.recording[before..].iter().filter(|(_, datagram)| datagram[0] == HELLO);
    let begun = BTreeSet::from_iter(hellos.map(|(_, hello)| &hello[3..51])).len();
    assert!((1..=6).contains(&begun), "{begun} handshakes were begun in 30 s");
    world.settle();
    assert!(world.works());
}

#[derive(Clone, Debug)]
enum Mischief {
    Deliver(Index),
    Lose(Index),
    Replay(Index),
    Send(u16),
    Restart(u16),
    WaitMs(u64),
}

fn mischief() -> impl Strategy<Value = Mischief> {
    prop_oneof![
        12 => any::<Index>().prop_map(Mischief::Deliver),
        2 => any::<Index>().prop_map(Mischief::Lose),
        3 => any::<Index>().prop_map(Mischief::Replay),
        2 => (A..=B).prop_map(Mischief::Send),
        1 => (A..=B).prop_map(Mischief::Restart),
        2 => prop_oneof![0..200u64, 0..6000u64].prop_map(Mischief::WaitMs),
    ]
}

proptest! {
    #[test]
    fn after_any_mischief_the_link_heals_and_nothing_arrived_twice(plan in prop::collection::vec(mischief(), 0..150)) {
        let (mut world, mut delivered) = (World::new(), std::collections::HashSet::new());
        world.wait_ms(0);
        for (number, step) in plan.into_iter().enumerate() {
            let (flying, mut arrival) = (world.in_flight.len(), None);
            match step {
                Mischief::Deliver(which) if flying > 0 => arrival = Some(world.in_flight.remove(which.index(flying))),
                Mischief::Lose(which) if flying > 0 => _ = world.in_flight.remove(which.index(flying)),
                Mischief::Deliver(_) | Mischief::Lose(_) => {}
                Mischief::Replay(which) => arrival = Some(which.get(&world.recording).clone()),
                Mischief::Send(from) => world.post(vec![(1 - from, world.seal(from, &[from as u8, number as u8]))]),
                Mischief::Restart(who) => world.restart(who),
                Mischief::WaitMs(ms) => world.wait_ms(ms),
            }
            if let Some(Ok(Some((from, message)))) = arrival.map(|(to, datagram)| world.receive(to, &datagram)) {
                prop_assert!(message[0] == from as u8 && delivered.insert(message));
            }
        }
        for _ in 0..40 {
            world.settle();
            world.wait_ms(250);
        }
        prop_assert!(world.in_flight.is_empty(), "still retrying");
        prop_assert!(world.works());
    }

    #[test]
    fn arbitrary_datagrams_are_refused(
        splices in prop::collection::vec((any::<Index>(), 0..20usize, prop_oneof![0..90usize, 0..1600usize], any::<u8>()), 50),
    ) {
        let mut world = World::linked();
        world.restart(B);
        world.hop();
        let recording = world.recording.clone();
        for (which, kept, length, seed) in splices {
            let (to, real) = which.get(&recording);
            let mut datagram = vec![0; length];
            blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut datagram);
            let kept = kept.min(length);
            datagram[..kept].copy_from_slice(&real[..kept]);
            prop_assert!(world.receive(*to, &datagram).is_err());
        }
        world.settle();
        prop_assert!(world.works());
    }
}

#[test]
fn a_peer_links_once_it_is_added_and_no_longer_once_its_index_has_other_keys() {
    let (mut world, mut peers) = (World::new(), config(A).peers);
    world.endpoints[0] = Endpoint::new(Config { peers: peers[..1].to_vec(), ..config(A) }).unwrap();
    let mut works_after = |peers: &[_]| {
        world.endpoints[0].set_peers(peers).unwrap();
        world.wait_ms(5_000);
        world.settle();
        (world.reaches(B), world.endpoints[0].handshakes())
    };
    assert_eq!(works_after(&peers[..1]), (false, 0));
    let linked = works_after(&peers[..2]);
    assert!(linked.0);
    peers[1].stake = 7;
    assert_eq!(works_after(&peers), linked, "a change of stake costs no session");
    peers[1].key = tidewater_net::link_public_key(&common::secret(9));
    assert_eq!(works_after(&peers), (false, 0));
}

#[test]
fn a_retired_peer_is_left_alone_until_either_end_has_something_to_say() {
    let mut peers = config(A).peers;
    peers[1].stake = 0;
    for caller in [A, B] {
        let mut world = World::new();
        world.endpoints[0].set_peers(&peers).unwrap();
        let mut calls_within = |seconds| {
            for _ in 0..seconds {
                world.now += Duration::from_secs(1);
                world.poll(A);
            }
            std::mem::take(&mut world.in_flight).len()
        };
        calls_within(3);
        assert_eq!(calls_within(60), 0);
        assert!(world.endpoints[0].survey(world.now).troubles.iter().all(|it| it.peer != B));
        world.seal(caller, b"a share, please");
        world.poll(caller);
        world.settle();
        assert!(world.works(), "called by {caller}");
    }
}
