use tidewater_chain::{BlockId, Claim, Hash};

use super::*;
use crate::Command;
use crate::testing::Bench;

#[test]
fn liars_with_most_of_the_heads_get_only_their_stakes_share_of_the_gossip() {
    // Validators 1 to 19 hold 19%.
    let mut bench = Bench::new(&[&[1; 20][..], &[10; 8]].concat());
    let certificate = bench.test.certificate(Claim::Skip(1), &[0]);
    for _ in 0..200 {
        bench.consensus.on_certified(&mut bench.cx, &bench.peers, certificate.clone(), false);
    }
    let told = bench.commands().into_iter().flat_map(|command| match command {
        Command::Send { to: Recipients::Many(peers), .. } => peers.to_vec(),
        _ => Vec::new(),
    });
    let (liars, others): (Vec<_>, Vec<_>) = told.partition(|&peer| peer < 20);
    assert!(liars.len() * 3 < others.len(), "{} and {}", liars.len(), others.len());
}

#[test]
fn the_banned_are_not_drawn_until_their_term_is_over() {
    let Bench { mut cx, mut peers, .. } = Bench::new(&[1; 3]);
    peers.ban(&mut cx, 1);
    assert_eq!(peers.trusted().draw(&mut cx.rng, 3), [2]);
    peers.order(&mut cx);
    assert_eq!(peers.trusted().draw(&mut cx.rng, 3), [2]);
    cx.now += crate::policy::peers::BAN_TERM;
    peers.survey(&mut cx);
    peers.order(&mut cx);
    assert_eq!(peers.trusted().draw(&mut cx.rng, 3).len(), 2);
}

#[test]
fn a_peer_cannot_seem_nearer_than_it_is() {
    let (mut bench, round_trip) = (Bench::new(&[1; 3]), Duration::from_millis(200));
    // The clock in the stamp goes round on the way.
    bench.wait(Duration::from_millis(16_700));
    bench.peers.measure(&mut bench.cx, 1);
    let [Message::Ping(stamp)] = bench.sent()[..] else { panic!("one ping") };
    bench.wait(round_trip);
    let now = bench.cx.now;
    for guess in [now.since_start().as_micros() as u64, u64::MAX, stamp + 1, stamp + 70_000, stamp + 199_000]
    {
        bench.peers.on_pong(&bench.cx, 1, guess, false);
    }
    assert_eq!(bench.peers.presence().round_trip(1), None);
    bench.peers.hear(now, 1);
    assert!(!bench.peers.prompt(&bench.cx).contains(1));
    bench.peers.on_pong(&bench.cx, 1, stamp, false);
    assert!(bench.peers.prompt(&bench.cx).contains(1));
    assert_eq!(bench.peers.presence().round_trip(1), Some(round_trip));
}

#[test]
fn a_banned_peer_is_asked_for_no_block() {
    let mut bench = Bench::new(&[1; 4]);
    let claim = Claim::Notar(BlockId { slot: 1, hash: Hash([1; 32]) });
    bench.certify(claim);
    bench.blocks.executor.on_certified(&mut bench.cx, claim);
    (1..4).for_each(|peer| bench.peers.hear(bench.cx.now, peer));
    bench.commands();
    bench.peers.ban(&mut bench.cx, 2);
    assert!(matches!(bench.sent()[..], [Message::Pong { banned: true, .. }]), "it is not told");
    bench.blocks.fetch(&mut bench.cx, &bench.peers, &bench.consensus, |_| None);
    let asked = bench.commands().into_iter().filter_map(|command| match command {
        Command::Send { to: Recipients::One(peer), .. } => Some(peer),
        _ => None,
    });
    assert_eq!(Vec::from_iter(asked), [1, 3]);
}

#[test]
fn it_takes_more_than_the_liars_to_make_us_believe_in_a_ban_and_a_pardon_ends_it() {
    let Bench { mut cx, mut peers, .. } = Bench::new(&[80, 19, 1]);
    let pongs = [(1, true), (1, true), (2, true), (2, false)];
    let believed = pongs.map(|(peer, banned)| {
        peers.on_pong(&cx, peer, peers.stamps.make(cx.now), banned);
        peers.survey(&mut cx);
        peers.is_outcast()
    });
    assert_eq!(believed, [false, false, true, false]);
}

/// 61% answer, each after 300 ms, and one ping in fifty is lost. Our machine is busy, and ticks every 30 ms.
#[test]
fn among_1200_the_probes_show_a_heal_though_nearly_every_answer_is_needed() {
    let (Bench { mut cx, mut peers, .. }, mut on_the_way) = (Bench::new(&[1; 1_200]), Vec::new());
    for tick in 0..200 {
        cx.now += Duration::from_millis(30);
        peers.survey(&mut cx);
        peers.probe(&mut cx);
        let mut commands = Vec::new();
        cx.effects.drain_into(&mut commands);
        for command in commands {
            let Command::Send { to, messages, .. } = command else { continue };
            let [Message::Ping(stamp)] = messages[..] else { continue };
            let answering = to.as_slice().iter().filter(|&&peer| peer < 732 && !cx.rng.random_ratio(1, 50));
            on_the_way.extend(answering.map(|&peer| (tick + 10, peer, stamp)));
        }
        for (_, peer, stamp) in on_the_way.extract_if(.., |it| it.0 == tick) {
            peers.hear(cx.now, peer);
            peers.on_pong(&cx, peer, stamp, false);
        }
        let prompt = peers.prompt(&cx).iter().count();
        assert!(tick < 70 || prompt >= 720, "only {prompt} are prompt, on tick {tick}");
    }
}

/// Has each of `answering` return a ping after so long, and gives the queue that we then see, in milliseconds.
fn queue_after(
    bench: &mut Bench,
    answering: impl IntoIterator<Item = ValidatorId>,
    round_trip_ms: u64,
) -> u128 {
    let stamp = bench.peers.stamp(bench.cx.now);
    bench.wait(Duration::from_millis(round_trip_ms));
    answering.into_iter().for_each(|peer| bench.peers.on_pong(&bench.cx, peer, stamp, false));
    bench.peers.survey(&mut bench.cx);
    bench.cx.queue.as_millis()
}

/// A hundred validators of one stake, each measured at 100 ms.
fn measured() -> Bench {
    let mut bench = Bench::new(&[1; 100]);
    assert_eq!(queue_after(&mut bench, 1..100, 100), 0);
    bench
}

#[test]
fn liars_can_neither_feign_a_queue_nor_lengthen_one() {
    let mut bench = measured();
    assert_eq!(queue_after(&mut bench, (1..20).cycle().take(500), 5_000), 0);
    assert_eq!(queue_after(&mut bench, 20..40, 500), 0);
    assert_eq!(queue_after(&mut bench, 40..41, 500), 400);
    assert_eq!(queue_after(&mut bench, 1..20, 5_000), 400);
}

#[test]
fn a_queue_spaces_probes_out_until_four_pongs_are_on_time() {
    let mut bench = measured();
    let probes_in_a_second = |bench: &mut Bench| -> usize {
        for _ in 0..50 {
            bench.wait(bench.cx.timing.tick);
            bench.peers.probe(&mut bench.cx);
        }
        let count = |it| if let Command::Send { to, .. } = it { to.as_slice().len() } else { 0 };
        bench.commands().into_iter().map(count).sum()
    };
    assert_eq!(queue_after(&mut bench, 1..100, 5_000), 1_200);
    assert!((25..40).contains(&probes_in_a_second(&mut bench)));
    assert_eq!(queue_after(&mut bench, 1..4, 100), 1_200);
    assert_eq!(queue_after(&mut bench, 4..5, 100), 0);
    assert!(probes_in_a_second(&mut bench) > 490);
}

/// The waits are made for such a way, and would be too long with a queue on top.
#[test]
fn a_longer_route_within_the_longest_round_trip_is_no_queue() {
    assert_eq!(queue_after(&mut measured(), 1..100, 300), 0);
}

/// We hold 45%, and the two peers that are left hold too little to end the poll.
#[test]
fn the_late_pongs_of_peers_that_have_gone_keep_no_queue() {
    let mut bench = Bench::new(&[45, 8, 9, 9, 10, 9, 10]);
    assert_eq!(queue_after(&mut bench, 1..7, 100), 0);
    assert_eq!(queue_after(&mut bench, (1..7).chain(1..7), 800), 700);
    bench.wait(bench.cx.timing.remeasure);
    assert_eq!(queue_after(&mut bench, 1..3, 100), 0);
}

#[test]
fn pings_that_were_lost_in_a_partition_do_not_make_us_unheard_when_it_heals() {
    let mut bench = Bench::new(&[1; 4]);
    let is_unheard_after = |bench: &mut Bench, gap: Duration, times| {
        for _ in 0..times {
            (1..4).for_each(|peer| bench.peers.measure(&mut bench.cx, peer));
            bench.wait(gap);
            (1..4).for_each(|peer| bench.peers.hear(bench.cx.now, peer));
        }
        bench.peers.presence().are_we_unheard(&bench.committee)
    };
    assert!(!is_unheard_after(&mut bench, Duration::from_secs(12), 1));
    assert!(is_unheard_after(&mut bench, Duration::from_secs(1), 12));
}

/// The heal comes after a queue. Four liars repeat their late pongs after each honest one, until 19% has been on time.
#[test]
fn four_keys_of_a_hundred_cannot_hide_the_end_of_a_queue() {
    let mut bench = measured();
    let old = bench.peers.stamp(bench.cx.now);
    assert_eq!(queue_after(&mut bench, 1..100, 5_000), 1_200);
    let stamp = bench.peers.stamp(bench.cx.now);
    bench.wait(Duration::from_millis(100));
    for honest in 5..24 {
        bench.peers.on_pong(&bench.cx, honest, stamp, false);
        (1..5).for_each(|liar| bench.peers.on_pong(&bench.cx, liar, old, false));
    }
    bench.peers.survey(&mut bench.cx);
    assert_eq!(bench.cx.queue, Duration::ZERO, "four keys keep the queue");
}

#[test]
fn a_large_committee_sends_nothing_to_peers_that_answer_no_pings_unless_they_are_too_many() {
    let reached = |validators: u16, running: u16| {
        let Bench { mut cx, mut peers, .. } = Bench::new(&vec![1; validators.into()]);
        let mut commands = Vec::new();
        while cx.now < Time::from_millis(8_000) {
            cx.now += cx.timing.tick;
            peers.survey(&mut cx);
            peers.measure_in_turn(&mut cx);
            cx.effects.drain_into(&mut commands);
            for command in commands.drain(..) {
                let Command::Send { to, .. } = command else { continue };
                to.as_slice().iter().filter(|&&it| it < running).for_each(|&it| peers.on_contact(cx.now, it));
            }
        }
        let before = peers.reachable(&cx, peers.all()).count();
        peers.on_contact(cx.now, validators - 1);
        [before, peers.reachable(&cx, peers.all()).count()]
    };
    assert_eq!(reached(300, 240), [239, 240]);
    assert_eq!([reached(300, 170), reached(100, 80)], [[299; 2], [99; 2]]);
}

#[test]
fn new_keys_inherit_neither_the_ban_nor_the_distance_of_their_id() {
    let Bench { mut cx, mut peers, committee, .. } = Bench::new(&[1; 3]);
    let stamp = peers.stamp(cx.now);
    cx.now += Duration::from_millis(80);
    for peer in [1, 2] {
        peers.on_pong(&cx, peer, stamp, false);
        peers.ban(&mut cx, peer);
    }
    let fewer = Bench::new(&[1; 2]).committee;
    peers.reseat(&mut cx, &fewer, &fewer);
    peers.reseat(&mut cx, &committee, &committee);
    assert_eq!(
        [1, 2].map(|it| (peers.is_banned(it), peers.presence.is_measured(it))),
        [(true, true), (false, false)]
    );
}

#[test]
fn what_votes_wait_for_goes_first_to_the_nearest_quorum_that_is_up() {
    let Bench { mut cx, mut peers, .. } = Bench::new(&[1; 10]);
    let (start, stamp) = (cx.now, peers.stamp(cx.now));
    for (region, round_trip_ms) in [(1..4, 10), (4..7, 90), (7..9, 220), (9..10, 300)] {
        cx.now = start + Duration::from_millis(round_trip_ms);
        region.for_each(|peer| peers.on_pong(&cx, peer, stamp, false));
    }
    peers.order(&mut cx);
    assert_eq!(peers.quorum_first(), peers.all(), "a short fan-out goes to the farthest first");

    cx.tuning.longest_short_fan_out = 9;
    peers.order(&mut cx);
    assert_eq!(**peers.quorum_first(), [4, 5, 6, 1, 2, 3, 9, 7, 8]);
    assert_eq!(**peers.all(), [9, 7, 8, 4, 5, 6, 1, 2, 3]);

    [1, 4].into_iter().for_each(|dead| peers.measure(&mut cx, dead));
    cx.now += cx.timing.remeasure + cx.timing.stall;
    peers.order(&mut cx);
    assert_eq!(**peers.quorum_first(), [7, 8, 4, 5, 6, 1, 2, 3, 9]);
}
