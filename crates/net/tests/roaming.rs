//! Endpoints that move, sit behind NAT and differ in version, among attackers who copy, forge and relay datagrams.

mod common;
#[path = "roaming/copies.rs"]
mod copies;
#[path = "roaming/mtu.rs"]
mod mtu;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    net::SocketAddr,
    sync::mpsc,
    time::Duration,
};

use tidewater_net::{Cause, Config, Endpoint, Outbox, Outgoing, Versions};

/// Also the time that a datagram takes.
const STEP: Duration = Duration::from_millis(25);
const SIZE: usize = 6;
const ALL: [usize; SIZE] = [0, 1, 2, 3, 4, 5];
const A: usize = 0;
const B: usize = 1;
const LIAR: usize = 5;
const HELLO: u8 = 1;
const WELCOME: u8 = 2;
const CHALLENGE: u8 = 3;
const PROBE: u8 = 4;
const ACK: u8 = 5;
const DATA: u8 = 6;
const ERRAND: u8 = 8;
const INTRODUCTION: u8 = 9;
const TAKEN: u8 = 10;
const GAUGE: u8 = 11;

fn published(id: usize) -> SocketAddr {
    ([10, 0, 0, id as u8], 8600).into()
}

fn elsewhere(place: u8) -> SocketAddr {
    ([192, 0, 2, place], 7000).into()
}

fn config(id: usize) -> Config {
    common::config(id, &ALL.map(published))
}

fn speaking(id: usize, oldest: u16, newest: u16) -> Config {
    Config { versions: Versions { oldest, newest }, ..config(id) }
}

#[derive(Clone, Copy, PartialEq)]
enum Gate {
    Open,
    /// A NAT with one port for all, which lets in only those whom it has sent to.
    Cone,
    /// A NAT with a port for each.
    Symmetric,
}

struct Host {
    id: usize,
    endpoint: Endpoint,
    started: Duration,
    address: SocketAddr,
    gate: Gate,
    /// Whom it has sent to, and from where.
    mappings: BTreeMap<SocketAddr, SocketAddr>,
    heard: BTreeSet<usize>,
}

impl Host {
    fn emit(&mut self, Outgoing { to, datagram, .. }: Outgoing) -> Packet {
        let offset = if self.gate == Gate::Symmetric { self.mappings.len() as u16 } else { 0 };
        let fresh = SocketAddr::new(self.address.ip(), self.address.port() + offset);
        Packet { from: *self.mappings.entry(to).or_insert(fresh), to, datagram }
    }

    fn admits(&self, packet: &Packet) -> bool {
        match self.gate {
            Gate::Open => packet.to == self.address,
            Gate::Cone | Gate::Symmetric => self.mappings.get(&packet.from) == Some(&packet.to),
        }
    }
}

#[derive(Clone)]
struct Packet {
    from: SocketAddr,
    to: SocketAddr,
    datagram: Vec<u8>,
}

type Attacker = Box<dyn FnMut(&mut Vec<Packet>)>;

/// Each host sends every other a message in each step, as under load.
struct World {
    now: Duration,
    hosts: Vec<Host>,
    in_flight: Vec<Packet>,
    /// Sees what is about to arrive, and may change it.
    attacker: Attacker,
    /// What nobody took.
    strays: Vec<Packet>,
}

impl World {
    fn empty() -> Self {
        let (hosts, in_flight, strays) = Default::default();
        Self { now: Duration::ZERO, hosts, in_flight, attacker: Box::new(|_| {}), strays }
    }

    fn linked() -> Self {
        let mut world = Self::empty();
        ALL.into_iter().for_each(|id| world.start(config(id), published(id), Gate::Open));
        world.run_ms(2000);
        world
    }

    fn start(&mut self, config: Config, address: SocketAddr, gate: Gate) {
        let (id, endpoint) = (config.me.into(), Endpoint::new(config).unwrap());
        let (mappings, heard) = Default::default();
        self.hosts.push(Host { id, endpoint, started: self.now, address, gate, mappings, heard });
    }

    fn stop(&mut self, id: usize) {
        self.hosts.remove(self.hosts.iter().position(|host| host.id == id).unwrap());
    }

    fn restart(&mut self, config: Config, address: SocketAddr, gate: Gate) {
        self.stop(config.me.into());
        self.start(config, address, gate);
    }

    fn host(&mut self, id: usize) -> &mut Host {
        self.hosts.iter_mut().find(|host| host.id == id).unwrap()
    }

    /// Its NAT forgets everything, and takes another address.
    fn rebind(&mut self, id: usize, address: SocketAddr) {
        let host = self.host(id);
        (host.address, host.mappings) = (address, BTreeMap::new());
    }

    fn step(&mut self) {
        self.now += STEP;
        let mut arriving = mem::take(&mut self.in_flight);
        (self.attacker)(&mut arriving);
        for host in &mut self.hosts {
            let (now, mut outbox) = (self.now - host.started, Outbox::new());
            let admitted: Vec<_> = arriving.extract_if(.., |packet| host.admits(packet)).collect();
            for Packet { from, datagram, .. } in admitted {
                let message = host.endpoint.receive(now, from, &datagram, &mut outbox);
                host.heard.extend(message.ok().flatten().map(|(from, _)| usize::from(from)));
            }
            host.endpoint.poll(now, &mut outbox);
            for peer in 0..SIZE as u16 {
                let mut datagram = Vec::new();
                let sealed = host.endpoint.seal(peer, &[0; 200], &mut datagram);
                outbox.extend(sealed.map(|to| Outgoing { peer, to, datagram }));
            }
            self.in_flight.extend(outbox.into_iter().map(|outgoing| host.emit(outgoing)));
        }
        self.strays.extend(arriving);
    }

    fn run_ms(&mut self, ms: u128) {
        (0..ms / STEP.as_millis()).for_each(|_| self.step());
    }

    /// Takes a step, and lists who did not hear whom in it.
    fn deaf(&mut self) -> Vec<(usize, usize)> {
        self.hosts.iter_mut().for_each(|host| host.heard.clear());
        self.step();
        let pairs = self.hosts.iter().flat_map(|one| self.hosts.iter().map(move |other| (one, other.id)));
        pairs
            .filter(|(one, id)| one.id != *id && !one.heard.contains(id))
            .map(|(one, id)| (one.id, id))
            .collect()
    }

    /// Within `ms` everyone hears everyone, and from then on no message is lost.
    #[track_caller]
    fn mends_within_ms(&mut self, ms: u128) {
        let began = self.now;
        while let deaf @ [_, ..] = &self.deaf()[..] {
            assert!((self.now - began).as_millis() < ms, "{deaf:?}");
        }
        println!("{}: mended in {:?}", std::panic::Location::caller(), self.now - began);
        (0..400).for_each(|_| assert_eq!(self.deaf(), []));
    }

    fn causes(&mut self, id: usize) -> Vec<(usize, Cause)> {
        let (now, host) = (self.now, self.host(id));
        let troubles = host.endpoint.survey(now - host.started).troubles;
        troubles.into_iter().map(|trouble| (trouble.peer.into(), trouble.cause)).collect()
    }

    fn strays_to(&self, address: SocketAddr) -> impl Iterator<Item = &Packet> {
        self.strays.iter().filter(move |packet| packet.to == address)
    }
}

#[test]
fn a_validator_that_moves_is_followed_and_found_by_a_peer_that_restarts_later() {
    for gate in [Gate::Open, Gate::Cone, Gate::Symmetric] {
        let mut world = World::linked();
        world.restart(config(A), elsewhere(1), gate);
        world.mends_within_ms(2000);
        world.restart(config(B), published(B), Gate::Open);
        world.mends_within_ms(2000);
    }
}

#[test]
fn following_and_finding_need_no_introductions() {
    let mut world = World::empty();
    world.start(config(A), elsewhere(1), Gate::Symmetric);
    world.start(config(B), published(B), Gate::Open);
    world.mends_within_ms(2000);
    world.restart(config(B), published(B), Gate::Open);
    world.mends_within_ms(2000);
}

#[test]
fn two_that_move_at_once_are_introduced_even_behind_nat() {
    for gates in [[Gate::Open; 2], [Gate::Cone; 2], [Gate::Open, Gate::Symmetric]] {
        let mut world = World::linked();
        world.restart(config(A), elsewhere(1), gates[0]);
        world.restart(config(B), elsewhere(2), gates[1]);
        world.mends_within_ms(6000);
        world.restart(config(A), elsewhere(3), gates[0]);
        world.mends_within_ms(6000);
    }
}

#[test]
fn two_whose_nats_change_address_at_once_meet_again_with_no_handshake() {
    let mut world = World::linked();
    [A, B].into_iter().for_each(|id| world.restart(config(id), elsewhere(id as u8), Gate::Cone));
    world.mends_within_ms(6000);
    let handshakes = world.host(LIAR).endpoint.handshakes();
    [A, B].into_iter().for_each(|id| world.rebind(id, elsewhere(10 + id as u8)));
    world.mends_within_ms(8000);
    assert_eq!(world.host(LIAR).endpoint.handshakes(), handshakes);
}

#[test]
fn what_lost_peers_last_said_of_our_address_does_not_outvote_the_rest() {
    let mut world = World::linked();
    [2, 3, 4].into_iter().for_each(|id| world.restart(config(id), elsewhere(id as u8), Gate::Cone));
    world.mends_within_ms(6000);
    world.rebind(A, elsewhere(1));
    world.mends_within_ms(12_000);
}

#[test]
fn one_who_moves_in_the_midst_of_a_handshake_is_followed_on_the_session_before() {
    let mut world = World::empty();
    [A, B].into_iter().for_each(|id| world.start(config(id), published(id), Gate::Open));
    world.mends_within_ms(1000);
    let handshakes = world.host(B).endpoint.handshakes();
    world.attacker = Box::new(|packets| {
        packets.retain(|it| it.datagram[0] == if it.from == published(B) { HELLO } else { WELCOME });
    });
    while world.host(B).endpoint.handshakes() == handshakes {
        world.step();
    }
    world.in_flight.clear();
    world.rebind(A, elsewhere(1));
    world.attacker = Box::new(|_| {});
    world.mends_within_ms(2000);
}

#[test]
fn a_probe_that_comes_late_does_not_make_a_validator_forget_its_address() {
    let (mut world, (hold, held)) = (World::linked(), mpsc::channel());
    let mut late = BTreeSet::new();
    world.attacker = Box::new(move |packets| {
        let is_first =
            |it: &mut Packet| it.to == elsewhere(1) && it.datagram[0] == PROBE && late.insert(it.from);
        packets.extract_if(.., is_first).for_each(|packet| hold.send(packet).unwrap());
    });
    world.rebind(A, elsewhere(1));
    world.run_ms(3000);
    world.in_flight.extend(held.try_iter());
    world.mends_within_ms(0);
    assert_eq!(world.host(A).endpoint.survey(Duration::ZERO).own_addresses, [elsewhere(1)]);
}

#[test]
fn two_behind_symmetric_nats_cannot_meet_and_say_so() {
    let mut world = World::linked();
    [A, B].into_iter().for_each(|id| world.restart(config(id), elsewhere(id as u8), Gate::Symmetric));
    world.run_ms(10_000);
    assert_eq!((world.deaf(), world.causes(A)), (vec![(A, B), (B, A)], vec![(B, Cause::NoAnswer)]));
}

#[test]
fn a_name_that_resolves_anew_finds_a_peer_when_all_have_moved() {
    let mut world = World::empty();
    let mut nameless = config(A);
    nameless.peers[B].addresses.clear();
    world.start(nameless, elsewhere(1), Gate::Open);
    world.start(config(B), elsewhere(2), Gate::Open);
    world.run_ms(4000);
    assert!(world.causes(A).contains(&(B, Cause::NoAddress)));
    world.host(A).endpoint.publish(B as u16, vec![elsewhere(2)]);
    world.mends_within_ms(2000);
}

/// Sends a copy of each of A's datagrams to B from `mask`, ahead of the real one, and passes on all but the messages that come there.
fn outrun(mask: SocketAddr, a: SocketAddr) -> Attacker {
    Box::new(move |packets| {
        let copies = packets.iter().filter_map(|packet| match packet.clone() {
            it if (it.from, it.to) == (a, published(B)) => Some(Packet { from: mask, ..it }),
            it if it.to == mask && it.datagram[0] != DATA => Some(Packet { to: a, ..it }),
            _ => None,
        });
        packets.splice(..0, copies.collect::<Vec<_>>());
    })
}

#[test]
fn one_who_outruns_every_datagram_draws_no_link_away_even_across_restarts() {
    let (mut world, mask) = (World::linked(), elsewhere(66));
    world.attacker = outrun(mask, published(A));
    world.mends_within_ms(0);
    for id in [A, B] {
        world.restart(config(id), published(id), Gate::Open);
        world.mends_within_ms(2000);
    }
    assert!(world.strays_to(mask).all(|packet| packet.datagram[0] != DATA));
}

#[test]
fn one_who_captures_a_link_as_it_moves_loses_it_when_the_peer_names_its_address() {
    let (mut world, mask) = (World::linked(), elsewhere(66));
    world.attacker = outrun(mask, elsewhere(1));
    world.restart(config(A), elsewhere(1), Gate::Open);
    world.run_ms(10_000);
    world.mends_within_ms(0);
    assert!(world.strays_to(mask).any(|packet| packet.datagram[0] == DATA), "it had the link for a while");
}

#[test]
fn whoever_gets_the_old_address_cannot_hold_a_validator_that_announces_its_new_one() {
    let mut world = World::linked();
    world.attacker = Box::new(|packets| {
        let relayed = packets.iter_mut().filter(|it| it.to == published(A) && it.datagram[0] != DATA);
        relayed.for_each(|packet| packet.to = elsewhere(1));
    });
    let mut announcing = config(A);
    (announcing.peers[A].addresses, announcing.peers[A].is_pinned) = (vec![elsewhere(1)], true);
    world.restart(announcing, elsewhere(1), Gate::Open);
    world.mends_within_ms(2000);
}

#[test]
fn replays_from_a_victims_address_send_it_no_message_and_cost_the_link_nothing() {
    let (mut world, victim, mut recording) = (World::empty(), elsewhere(66), Vec::new());
    world.attacker = Box::new(move |packets| {
        recording.extend(packets.iter().filter(|it| it.datagram[0] != DATA && it.to != victim).cloned());
        packets.extend(recording.iter().take(300).map(|it| Packet { from: victim, ..it.clone() }));
    });
    ALL.into_iter().for_each(|id| world.start(config(id), published(id), Gate::Open));
    world.mends_within_ms(1000);
    world.restart(config(A), elsewhere(1), Gate::Open);
    world.mends_within_ms(3000);
    assert!(world.strays_to(victim).all(|packet| packet.datagram[0] != DATA));
}

/// It forges its source, names the victim as its own address, and has its published name resolve there.
#[test]
fn a_liar_cannot_steer_its_messages_to_a_victim() {
    let (mut world, victim) = (World::linked(), elsewhere(66));
    let naming_victim = |id| {
        let mut config = config(id);
        (config.peers[LIAR].addresses, config.peers[LIAR].is_pinned) = (vec![victim], true);
        config
    };
    world.restart(naming_victim(LIAR), published(LIAR), Gate::Open);
    world.mends_within_ms(1000);
    world.attacker = Box::new(move |packets| {
        packets.retain(|packet| packet.to != published(LIAR));
        packets.iter_mut().filter(|it| it.from == published(LIAR)).for_each(|packet| packet.from = victim);
    });
    world.run_ms(10_000);
    assert!(world.strays_to(victim).all(|packet| packet.datagram[0] != DATA));

    // It shakes hands honestly, and then sends only messages, so that A keeps the address that it started with.
    world.attacker = Box::new(|packets| {
        packets.retain(|it| (it.from, it.to) != (published(LIAR), published(A)) || it.datagram[0] != ACK);
    });
    world.restart(naming_victim(A), published(A), Gate::Open);
    world.run_ms(10_000);
    assert!(world.host(A).heard.contains(&LIAR));
    assert!(world.strays_to(victim).all(|packet| packet.datagram[0] != DATA));
}

/// A socket of both families sends to the second as it does to the first.
#[test]
fn a_liar_cannot_have_a_group_called_however_it_writes_the_address() {
    for group in ["224.0.0.1:7000", "[::ffff:224.0.0.1]:7000", "[ff02::1]:7000"] {
        let (mut world, mut lying, group) = (World::linked(), config(LIAR), group.parse().unwrap());
        (lying.peers[LIAR].addresses, lying.peers[LIAR].is_pinned) = (vec![group], true);
        world.restart(lying, published(LIAR), Gate::Open);
        world.mends_within_ms(1000);
        assert_eq!(world.strays_to(group).count(), 0, "datagrams went to {group}");
    }
}

#[test]
fn a_liar_cannot_make_a_go_between_flood_a_validator() {
    let mut world = World::linked();
    let (now, liar) = (world.now, world.hosts.remove(LIAR).endpoint);
    // Its clock runs fast, and it takes B for lost, so it seeks B a thousand times. All others answer it.
    let (mut passed_on, mut errands) = (0, 0);
    for its_now in (1..1000).map(|round| now + Duration::from_secs(30) * round) {
        let mut outbox = Outbox::new();
        _ = liar.seal(B as u16, b"vote", &mut Vec::new());
        liar.poll(its_now, &mut outbox);
        while let Some(Outgoing { peer, datagram, .. }) = outbox.pop() {
            let (peer, mut sent) = (usize::from(peer), Outbox::new());
            if peer != B {
                _ = world.host(peer).endpoint.receive(now, published(LIAR), &datagram, &mut sent);
            }
            errands += usize::from(datagram[0] == ERRAND);
            passed_on += sent.iter().filter(|it| it.to == published(B)).count();
            for answer in sent.iter().filter(|it| it.to == published(LIAR)) {
                _ = liar.receive(its_now, published(peer), &answer.datagram, &mut outbox);
            }
        }
    }
    assert!(errands > 900 && passed_on == 4, "one for each go-between, and not {passed_on} of {errands}");
}

#[test]
fn replayed_introductions_earn_few_calls_and_cannot_keep_a_new_one_out() {
    let (mut world, mut recording) = (World::linked(), Vec::new());
    world.attacker = Box::new(move |packets| {
        recording.extend(
            packets.iter().filter(|it| it.datagram[0] == INTRODUCTION).take(8 - recording.len()).cloned(),
        );
        let to_b = recording.iter().filter(|it| usize::from(it.datagram[1]) == A);
        packets.splice(..0, to_b.cycle().take(200).map(|it| Packet { to: elsewhere(2), ..it.clone() }));
    });
    world.restart(config(A), elsewhere(1), Gate::Open);
    world.restart(config(B), elsewhere(2), Gate::Open);
    world.mends_within_ms(6000);
    world.restart(config(A), elsewhere(3), Gate::Open);
    world.mends_within_ms(6000);
    world.strays.clear();
    world.run_ms(10_000);
    assert!(world.strays_to(elsewhere(1)).count() <= 40);
}

#[test]
fn a_validator_believes_its_own_address_only_of_a_fifth_of_the_stake() {
    let (mut world, mask) = (World::empty(), elsewhere(66));
    let mut lying = config(LIAR);
    (lying.peers[A].addresses, lying.peers[A].is_pinned) = (vec![mask], true);
    world.attacker = Box::new(move |packets| {
        packets.iter_mut().filter(|it| it.to == mask).for_each(|it| it.to = published(A))
    });
    world.start(config(A), published(A), Gate::Open);
    world.start(lying, published(LIAR), Gate::Open);
    world.mends_within_ms(1000);
    assert_eq!(world.host(A).endpoint.survey(Duration::ZERO).own_addresses, []);
    [1, 2].into_iter().for_each(|id| world.start(config(id), published(id), Gate::Open));
    world.mends_within_ms(1000);
    assert_eq!(world.host(A).endpoint.survey(Duration::ZERO).own_addresses, [published(A)]);
}

#[test]
fn a_copy_gets_nothing_while_the_original_answers_and_everything_once_it_stops() {
    for id in [A, LIAR] {
        let mut world = World::linked();
        world.start(config(id), elsewhere(1), Gate::Open);
        for round in 0..1200 {
            if round == 600 {
                world.restart(config(B), published(B), Gate::Open);
            }
            let deaf = world.deaf().into_iter().filter(|pair| round < 600 || (pair.0 != B && pair.1 != B));
            assert!(deaf.count() < SIZE, "only the copy is deaf");
            assert!(world.hosts.iter().all(|host| host.address != elsewhere(1) || host.heard.is_empty()));
        }
        world.stop(id);
        assert!(world.causes(id).iter().all(|(_, cause)| *cause == Cause::Rival));
        assert_eq!(world.causes(id).len(), SIZE - 1);
        world.mends_within_ms(4000);
    }
}

#[test]
fn a_validator_that_sends_from_another_address_than_it_listens_on_is_reached_where_it_listens() {
    let mut world = World::linked();
    world.attacker = Box::new(|packets| {
        packets.iter_mut().filter(|it| it.from == published(A)).for_each(|packet| packet.from = elsewhere(1));
        // A firewall lets in only the answers to a hello or a probe.
        let answers = packets
            .iter_mut()
            .filter(|it| it.to == elsewhere(1) && [WELCOME, CHALLENGE, ACK].contains(&it.datagram[0]));
        answers.for_each(|packet| packet.to = published(A));
    });
    world.mends_within_ms(0);
    for id in [A, B] {
        world.restart(config(id), published(id), Gate::Open);
        world.mends_within_ms(1000);
    }
}

#[test]
fn no_version_before_that_of_the_last_release_is_spoken() {
    assert!((1..=4).all(|version| Endpoint::new(speaking(A, version, version)).is_err()));
}

#[test]
fn a_link_uses_the_newest_version_that_both_speak_and_none_is_a_named_trouble() {
    let mut world = World::linked();
    world.restart(speaking(A, 5, 5), published(A), Gate::Open);
    world.mends_within_ms(1000);
    let versions = world.host(B).endpoint.survey(Duration::ZERO).versions;
    assert_eq!(versions, [(5, vec![0]), (Versions::BUILT.newest, vec![2, 3, 4, 5])].into());
    world.restart(speaking(B, 6, 6), published(B), Gate::Open);
    world.run_ms(8000);
    assert_eq!(world.deaf(), [(A, B), (B, A)]);
    for (id, other, version) in [(A, B, 6), (B, A, 5)] {
        let theirs = Versions { oldest: version, newest: version };
        assert_eq!(world.causes(id), [(other, Cause::WrongVersion(theirs))]);
    }
    assert!(
        Endpoint::new(speaking(A, 6, Versions::BUILT.newest + 1)).is_err()
            && Endpoint::new(speaking(A, 6, 5)).is_err()
    );
}

#[test]
fn another_genesis_another_key_and_no_answer_are_told_apart() {
    let mut world = World::linked();
    world.restart(Config { prologue: [8; 32], ..config(2) }, published(2), Gate::Open);
    [3, 4].into_iter().for_each(|id| world.stop(id));
    world.start(config(4), published(3), Gate::Open);
    world.stop(LIAR);
    world.run_ms(8000);
    let expected = [(2, Cause::WrongGenesis([8; 8])), (3, Cause::WrongKey), (LIAR, Cause::NoAnswer)];
    assert_eq!(world.causes(A), expected);
    assert!(world.causes(2).contains(&(A, Cause::WrongGenesis([7; 8]))));
}

#[test]
fn a_healed_partition_brings_few_handshakes() {
    let mut world = World::linked();
    let handshakes = |world: &World| world.hosts.iter().map(|host| host.endpoint.handshakes()).sum::<u64>();
    let before = handshakes(&world);
    world.attacker = Box::new(Vec::clear);
    world.run_ms(30_000);
    world.attacker = Box::new(|_| {});
    world.mends_within_ms(0);
    assert_eq!(handshakes(&world), before);
}

/// One validator of 1,200, with a fifth of the others down and messages for all.
#[test]
fn among_twelve_hundred_the_lost_cost_about_a_datagram_a_second_each() {
    const PEERS: u16 = 1200;
    let address = |id: u16| SocketAddr::from(([10, 0, 0, 1], 1 + id));
    let genesis = common::config(0, &Vec::from_iter((0..PEERS).map(address)));
    let spoke = |me: u16| {
        let (secret, peers) = (common::secret(me.into()), genesis.peers[..=me.into()].to_vec());
        Endpoint::new(Config { me, secret, peers, ..genesis }).unwrap()
    };
    let (hub, spokes) = (Endpoint::new(genesis.clone()).unwrap(), Vec::from_iter((0..PEERS).map(spoke)));
    let (mut sent, mut outbox) = ([0; 60], Outbox::new());
    for now in (0..2400).map(|step| STEP * step) {
        let is_up = |peer: u16| now.as_secs() < 10 || !peer.is_multiple_of(5);
        while hub.poll(now, &mut outbox) < STEP {}
        if now.subsec_millis() == 0 {
            (1..PEERS).for_each(|peer| _ = hub.seal(peer, b"vote", &mut Vec::new()));
        }
        while let Some(Outgoing { peer, datagram, .. }) = outbox.pop() {
            sent[now.as_secs() as usize] += 1;
            let mut answers = Outbox::new();
            if is_up(peer) {
                _ = spokes[usize::from(peer)].receive(now, address(0), &datagram, &mut answers);
            }
            for answer in answers.iter().filter(|answer| answer.peer == 0) {
                _ = hub.receive(now, address(peer), &answer.datagram, &mut outbox);
            }
        }
    }
    println!("datagrams in each second: {sent:?}");
    assert_eq!(sent[0], 5 * (PEERS - 1), "a hello, a probe, an ack, a gauge, and the answer to one");
    // Those who are up send no message either, which is the worst case: each is probed every 4 or 5 s.
    assert!(sent[40..].iter().sum::<u16>() / 20 < 600 && sent[1..].iter().all(|&second| second < 2200));
}

/// All its peers try it as often as it tries each of them. A machine that cannot keep up with that never links again.
#[test]
fn one_of_twelve_hundred_who_has_messages_for_all_and_no_answer_tries_few_in_a_second() {
    const PEERS: u16 = 1200;
    let addresses = Vec::from_iter((0..PEERS).map(|id| SocketAddr::from(([10, 0, 0, 1], 1 + id))));
    let (endpoint, mut outbox) = (Endpoint::new(common::config(0, &addresses)).unwrap(), Outbox::new());
    let mut sent = [0; 30];
    for now in (0..1200).map(|step| STEP * step) {
        (1..PEERS).for_each(|peer| _ = endpoint.seal(peer, b"vote", &mut Vec::new()));
        while endpoint.poll(now, &mut outbox) < STEP {}
        sent[now.as_secs() as usize] += mem::take(&mut outbox).len();
    }
    let [first, second] = [sent[0], sent[0] + sent[1]].map(|hellos| hellos / usize::from(PEERS - 1));
    assert_eq!([first, second], [1, 2], "a hello is repeated once within two seconds: {sent:?}");
    assert!((400..700).contains(&(sent[10..].iter().sum::<usize>() / 20)), "{sent:?}");
}

/// Each liar acks only after its address is lost, so it is sought again and again. They all come before the one who is down.
#[test]
fn liars_who_are_always_being_sought_do_not_keep_another_from_it() {
    const PEERS: u16 = 240;
    const DOWN: u16 = PEERS - 1;
    let address = |id: u16| SocketAddr::from(([10, 0, 0, 1], 1 + id));
    let genesis = common::config(0, &Vec::from_iter((0..PEERS).map(address)));
    let spoke = |me: u16| Endpoint::new(Config { me, secret: common::secret(me.into()), ..genesis.clone() });
    let hellos_to_the_lost = |liars: u16| {
        let endpoints = Vec::from_iter((0..PEERS).map(|me| spoke(me).unwrap()));
        let (mut hellos, mut outbox, mut held) = (0, Outbox::new(), Vec::new());
        for now in (0..1600).map(|step| STEP * step) {
            while endpoints[0].poll(now, &mut outbox) < STEP {}
            (1..PEERS).for_each(|peer| _ = endpoints[0].seal(peer, b"vote", &mut Vec::new()));
            for Outgoing { peer, datagram, .. } in mem::take(&mut outbox) {
                if peer == DOWN && now.as_secs() >= 10 {
                    hellos += usize::from(datagram[0] == HELLO);
                    continue;
                }
                let mut answers = Outbox::new();
                _ = endpoints[usize::from(peer)].receive(now, address(0), &datagram, &mut answers);
                let is_late = peer <= liars && now.as_secs() >= 2;
                let late = Duration::from_millis(if is_late { 1500 + 5 * u64::from(peer) } else { 0 });
                held.extend(answers.into_iter().filter(|it| it.peer == 0).map(|it| (now + late, peer, it)));
            }
            for (_, peer, answer) in held.extract_if(.., |(due, ..)| *due <= now) {
                _ = endpoints[0].receive(now, address(peer), &answer.datagram, &mut outbox);
            }
        }
        hellos
    };
    let hellos = [0, 200].map(hellos_to_the_lost);
    assert!(hellos.iter().all(|&hellos| hellos >= 4), "{hellos:?}");
}

/// As on starved machines: handshakes are repeated until they get through, and all else is lost.
#[test]
fn a_peer_that_is_starved_is_not_taken_to_have_found_a_copy() {
    let mut world = World::linked();
    world.attacker =
        Box::new(|packets| packets.retain(|it| [HELLO, WELCOME, CHALLENGE].contains(&it.datagram[0])));
    world.restart(config(A), published(A), Gate::Open);
    world.run_ms(30_000);
    assert!(world.causes(A).iter().all(|(_, cause)| *cause != Cause::Rival), "it blames a copy");
}
