//! Paths on which long datagrams vanish, with no word from any router.

use tidewater_net::MAX_MESSAGE_BYTES;

use super::*;

/// All that A sends passes a hop with this MTU, over IPv6.
fn hop(mtu: usize) -> Attacker {
    Box::new(move |packets| packets.retain(|it| it.from != published(A) || 48 + it.datagram.len() <= mtu))
}

/// Sends B a longest message of A's. Says in how many datagrams it arrived, if it did.
fn send_long(world: &mut World) -> Option<usize> {
    let (message, mut run, sender) = ([7; MAX_MESSAGE_BYTES], Vec::new(), &world.host(A).endpoint);
    let is_split = sender.needs_halves(B as u16, message.len());
    let seal = if is_split { Endpoint::seal_halves } else { Endpoint::seal };
    let (to, count) = (seal(sender, B as u16, &message, &mut run).ok()?, 1 + usize::from(is_split));
    let packet = |datagram: &[u8]| Packet { from: published(A), to, datagram: datagram.to_vec() };
    let mut packets: Vec<_> = run.chunks(run.len() / count).map(packet).collect();
    (world.attacker)(&mut packets);
    let (now, receiver) = (world.now, &world.host(B).endpoint);
    let receive = |it: &Packet| receiver.receive(now, it.from, &it.datagram, &mut Outbox::new()).unwrap();
    packets.iter().find_map(receive).filter(|(_, arrived)| arrived[..] == message).map(|_| count)
}

/// What comes of such a message in each step.
fn under_load(world: &mut World, seconds: u128) -> Vec<Option<usize>> {
    let step = |_| {
        world.step();
        send_long(world)
    };
    (0..seconds * 1000 / STEP.as_millis()).map(step).collect()
}

/// Whether A names its path to B as small, and as too small.
fn verdict(world: &mut World) -> [bool; 2] {
    let survey = world.host(A).endpoint.survey(Duration::ZERO);
    [survey.small_mtu, survey.too_small_mtu].map(|peers| peers.contains(&(B as u16)))
}

#[test]
fn a_path_with_a_small_mtu_loses_no_message_from_a_links_start_on() {
    for (mtu, datagrams) in [(1280, 2), (1498, 2), (1500, 1)] {
        let mut world = World::linked();
        world.attacker = hop(mtu);
        world.restart(config(A), published(A), Gate::Open);
        world.run_ms(100);
        let arrived = under_load(&mut world, 30);
        assert!(!arrived.contains(&None) && arrived[4..].iter().all(|it| *it == Some(datagrams)), "{mtu}");
        assert_eq!(verdict(&mut world), [datagrams == 2, false]);
    }
}

#[test]
fn a_path_whose_mtu_shrinks_and_grows_is_followed_and_named() {
    let mut world = World::linked();
    for (mtu, arrived) in [(1280, Some(2)), (576, None), (1280, Some(2)), (1500, Some(1)), (576, None)] {
        world.attacker = hop(mtu);
        assert_eq!(under_load(&mut world, 10).pop(), Some(arrived), "{mtu}");
        assert_eq!(verdict(&mut world), [arrived == Some(2), arrived.is_none()], "{mtu}");
    }
    world.attacker = hop(1500);
    world.run_ms(6000);
    assert_eq!(verdict(&mut world), [false; 2], "an idle path stays blamed");
}

#[test]
fn a_partition_is_not_taken_for_a_small_mtu() {
    let mut world = World::linked();
    world.attacker = Box::new(Vec::clear);
    under_load(&mut world, 30);
    world.attacker = hop(1500);
    assert!(under_load(&mut world, 10).iter().all(|it| *it == Some(1)));
}

#[test]
fn a_path_that_fits_costs_one_gauge_in_five_seconds_and_none_without_long_messages() {
    let (mut world, (count, counted)) = (World::linked(), mpsc::channel());
    world.attacker = Box::new(move |packets| {
        count.send(packets.iter().filter(|it| it.datagram[0] == GAUGE).count()).unwrap()
    });
    under_load(&mut world, 60);
    assert_eq!(counted.try_iter().sum::<usize>(), 12);
}
