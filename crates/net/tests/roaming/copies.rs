//! When a validator takes its peers' word that its key runs elsewhere.

use super::*;

/// For each host, how many peers have told it of a copy.
fn told(world: &World) -> Vec<usize> {
    world.hosts.iter().map(|host| host.endpoint.survey(Duration::ZERO).met_copy.len()).collect()
}

#[test]
fn all_peers_tell_a_second_copy_of_the_first_and_none_tells_the_first() {
    for gate in [Gate::Open, Gate::Cone, Gate::Symmetric] {
        let mut world = World::linked();
        world.start(config(A), elsewhere(1), gate);
        world.run_ms(500);
        assert_eq!(told(&world), [0, 0, 0, 0, 0, 0, 5]);
    }
}

#[test]
fn a_second_copy_is_told_though_all_that_was_said_on_its_first_sessions_is_lost() {
    let mut world = World::linked();
    world.attacker =
        Box::new(|packets| packets.retain(|it| it.to != elsewhere(1) || it.datagram[0] <= CHALLENGE));
    world.start(config(A), elsewhere(1), Gate::Open);
    world.run_ms(10_000);
    world.attacker = Box::new(|_| {});
    world.run_ms(10_000);
    assert_eq!(told(&world)[SIZE], 5);
}

/// Datagrams are lost, and are late by any time, also from an earlier life. Some leave from a second address.
#[test]
fn no_quick_restart_move_or_nat_is_taken_for_a_second_copy() {
    for gate in [Gate::Open, Gate::Cone, Gate::Symmetric] {
        let (mut world, mut late) = (World::linked(), Vec::new());
        world.attacker = Box::new(move |packets| {
            packets.retain(|it| it.datagram[0] != DATA && rand::random_bool(0.9));
            late.extend(packets.extract_if(.., |_| rand::random_bool(0.2)));
            packets.extend(late.extract_if(.., |_| rand::random_bool(0.05)));
            let masked = packets.iter_mut().filter(|it| it.from == published(A) && rand::random_bool(0.5));
            masked.for_each(|packet| packet.from = elsewhere(66));
            packets
                .iter_mut()
                .filter(|it| it.to == elsewhere(66))
                .for_each(|packet| packet.to = published(A));
        });
        for round in 0..240 {
            let address = if rand::random() { published(A) } else { elsewhere(rand::random_range(1..4)) };
            if round % 3 == 2 {
                world.rebind(A, address)
            } else {
                world.restart(config(A), address, gate)
            }
            world.run_ms([50, 300, 1500, 6000][round % 4]);
            assert_eq!(told(&world), [0; SIZE]);
        }
    }
}

/// It has answered on the peer's session. What it sent on its own then arrives, late and from another address.
#[test]
fn a_validators_own_earlier_session_is_not_taken_for_a_second_copy() {
    let [a, b] = [A, B].map(|id| Endpoint::new(config(id)).unwrap());
    let pass = |to: &Endpoint, ms, from, sent: &[Outgoing]| {
        let mut answers = Outbox::new();
        for outgoing in sent.iter().filter(|it| usize::from(it.peer) <= B) {
            _ = to.receive(Duration::from_millis(ms), from, &outgoing.datagram, &mut answers);
        }
        answers
    };
    let [hellos_of_a, mut from_b] = [&a, &b].map(|endpoint| {
        let mut hellos = Outbox::new();
        endpoint.poll(Duration::ZERO, &mut hellos);
        hellos
    });
    let late = pass(&a, 0, published(B), &pass(&b, 0, elsewhere(1), &hellos_of_a));
    while !from_b.is_empty() {
        from_b = pass(&b, 200, published(A), &pass(&a, 200, published(B), &from_b));
    }
    let answers = pass(&b, 300, elsewhere(1), &late);
    assert!(answers.iter().any(|it| it.datagram[0] == TAKEN), "the peer does not suspect a copy");
    pass(&a, 300, published(B), &answers);
    assert_eq!(a.survey(Duration::ZERO).met_copy.len(), 0);
}
