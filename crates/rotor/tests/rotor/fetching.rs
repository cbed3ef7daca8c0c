//! Fetching a block by its hash, from peers that are far, lossy, silent, slow or lying.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use tidewater_chain::{
    Batch, Block, Body, DEFAULT_BLOCK_LIMIT, Header, MAX_BLOCK_LIMIT, Transfer, ValidatorId,
};
use tidewater_rotor::{BlockReply, BlockRequest, Fetched, Fetcher, Urn, Want};

use crate::fixture::{SLOT, TEST, ms, rng};

#[derive(Debug, Clone, Copy, PartialEq)]
enum Peer {
    /// With this round trip in milliseconds. All the others are near, so that they are preferred.
    Honest(u64),
    Silent,
    /// Answers for the header, and nothing more.
    Teasing,
    /// Sends just over half of the chunks asked for, and never the last.
    Dripping,
    /// Says that it is too busy for any segment.
    Refusing,
    /// Changes a transfer in each segment.
    Lying,
}

impl Peer {
    fn answer(self, request: &BlockRequest, block: &Block) -> Vec<BlockReply> {
        let mut replies = request.answer(block);
        match (self, request, replies.last_mut()) {
            (Self::Silent, ..) | (Self::Teasing, BlockRequest::Segment { .. }, _) => replies.clear(),
            (Self::Refusing, &BlockRequest::Segment { block, segment, .. }, _) => {
                replies = vec![BlockReply::Busy { block, segment }];
            }
            (Self::Dripping, ..) => {
                let all = replies.len();
                replies.truncate(if all > 2 { (all.div_ceil(2) + 1).min(all - 1) } else { 1 })
            }
            (Self::Lying, _, Some(BlockReply::Chunk { transfers, .. })) => transfers[0].payment.amount ^= 1,
            _ => {}
        }
        replies
    }
}

pub(crate) fn block(transfers: usize) -> Block {
    let (chain_id, mut rng) = (TEST.chain.id(), rng(0));
    let batch = Batch::new(&chain_id, (0..transfers).map(|_| Transfer::from_bytes(&rng.random())).collect());
    Block::seal(&chain_id, SLOT, &Header::GENESIS, 1, Body::from(&batch))
}

pub(crate) fn want(block: &Block, peers: usize) -> Want {
    Want {
        assigned: Arc::default(),
        vouched: None,
        block: block.id(),
        body: true,
        is_bulk: false,
        sources: 8,
        candidates: 1,
        spare_segments: 0,
        likely: Arc::new((0..peers as ValidatorId).map(|peer| (peer, 1)).collect()),
    }
}

#[derive(Debug, Default)]
struct Report {
    took_ms: u64,
    /// How many chunks each peer was asked for.
    chunks: BTreeMap<ValidatorId, u32>,
    liars: Vec<ValidatorId>,
}

impl Report {
    fn chunks(&self) -> u32 {
        self.chunks.values().sum()
    }
}

fn fetch(block: &Block, peers: &[Peer], loss: f64, seed: u64) -> Report {
    fetch_as(want(block, peers.len()), block, peers, loss, seed)
}

/// Fetches `block`, polling every 20 ms and losing each datagram with the chance `loss`.
fn fetch_as(want: Want, block: &Block, peers: &[Peer], loss: f64, seed: u64) -> Report {
    let (mut fetcher, mut wants, mut rng) = (Fetcher::new(TEST.chain.id()), [want], rng(seed));
    let (mut report, mut in_flight) = (Report::default(), BTreeMap::<u64, Vec<_>>::new());
    for now in (0..20_000).step_by(20) {
        for (from, reply) in in_flight.remove(&now).unwrap_or_default() {
            match fetcher.on_reply(ms(now), from, reply) {
                Some(Fetched::Block(fetched, _)) => {
                    assert!(*fetched == *block);
                    return Report { took_ms: now, ..report };
                }
                Some(Fetched::Lie) => {
                    report.liars.push(from);
                    wants[0].likely = Arc::new(wants[0].likely.only(|peer| peer != from));
                }
                _ => {}
            }
        }
        for (to, request) in fetcher.poll(ms(now), &wants, &wants[0].likely, &mut rng) {
            assert!(!report.liars.contains(&to), "a liar is never asked again");
            if let BlockRequest::Segment { chunks, .. } = request {
                *report.chunks.entry(to).or_default() += chunks.count_ones();
            }
            let peer = peers[usize::from(to)];
            let round_trip = if let Peer::Honest(round_trip) = peer { round_trip } else { 20 };
            let replies = if rng.random_bool(loss) { Vec::new() } else { peer.answer(&request, block) };
            let arriving = replies.into_iter().filter(|_| !rng.random_bool(loss));
            in_flight.entry(now + round_trip).or_default().extend(arriving.map(|reply| (to, reply)));
        }
    }
    panic!("no block after 20 s: {report:?}");
}

#[test]
fn a_block_of_any_size_comes_in_two_round_trips_and_each_chunk_once() {
    for transfers in [0, 1, 8, 9, 255, 256, 257, 513, 1000, DEFAULT_BLOCK_LIMIT, MAX_BLOCK_LIMIT] {
        let report = fetch(&block(transfers), &[Peer::Honest(100); 12], 0.0, 1);
        assert!(report.took_ms <= 200, "{transfers} transfers: {report:?}");
        assert_eq!(report.chunks() as usize, transfers.div_ceil(8));
    }
}

#[test]
fn a_fetch_is_spread_over_its_sources() {
    let report = fetch(&block(16 * 256), &[Peer::Honest(100); 12], 0.0, 1);
    assert_eq!(report.chunks.into_values().collect::<Vec<_>>(), [64; 8]);
}

#[test]
fn a_lone_far_peer_is_not_taken_for_a_stalled_one() {
    for seed in 0..20 {
        let report = fetch(&block(256), &[Peer::Honest(320)], 0.0, seed);
        assert_eq!((report.took_ms, report.chunks()), (640, 32));
    }
}

#[test]
fn after_loss_little_more_than_what_is_missing_is_asked_for() {
    let block = block(32 * 256);
    let reports: Vec<_> = (0..10).map(|seed| fetch(&block, &[Peer::Honest(100); 12], 0.03, seed)).collect();
    assert!(reports.iter().all(|report| report.took_ms <= 1500), "{reports:?}");
    assert!(reports.iter().map(Report::chunks).sum::<u32>() <= 10 * 1024 * 110 / 100, "{reports:?}");
}

#[test]
fn a_few_sources_serve_a_full_block_in_one_round() {
    let peers = [&[Peer::Silent; 2][..], &[Peer::Honest(300); 4]].concat();
    assert_eq!(fetch(&block(DEFAULT_BLOCK_LIMIT), &peers, 0.0, 1).took_ms, 600);
}

#[test]
fn a_rare_loss_costs_little_more_than_a_round_trip() {
    let block = block(32 * 256);
    let reports: Vec<_> = (0..10).map(|seed| fetch(&block, &[Peer::Honest(100); 12], 0.001, seed)).collect();
    assert!(reports.iter().any(|report| report.took_ms > 200), "nothing was lost");
    assert!(reports.iter().all(|report| report.took_ms <= 360), "{reports:?}");
}

#[test]
fn a_fetch_survives_heavy_loss() {
    let block = block(1000);
    (0..10).for_each(|seed| drop(fetch(&block, &[Peer::Honest(100); 4], 0.2, seed)));
}

/// Three of fifteen peers misbehave, and are the nearest.
fn among_honest(bad: Peer) -> Vec<Report> {
    let (block, peers) = (block(16 * 256), [&[bad; 3][..], &[Peer::Honest(100); 12]].concat());
    let reports: Vec<_> = (0..10).map(|seed| fetch(&block, &peers, 0.0, seed)).collect();
    assert!(reports.iter().all(|report| report.took_ms <= 1000), "{reports:?}");
    reports
}

#[test]
fn a_fetch_survives_silent_peers() {
    among_honest(Peer::Silent);
    among_honest(Peer::Teasing);
}

#[test]
fn a_fetch_survives_dripping_peers() {
    among_honest(Peer::Dripping);
}

#[test]
fn near_liars_who_take_turns_cost_no_time_if_sources_may_race() {
    let peers = [&[Peer::Teasing; 3][..], &[Peer::Honest(240); 9]].concat();
    let took_ms = |block: &Block, spare_segments| {
        let want = Want { spare_segments, candidates: 6, ..want(block, peers.len()) };
        fetch_as(want, block, &peers, 0.0, 1).took_ms
    };
    let small = block(1);
    assert_eq!([took_ms(&small, 0), took_ms(&small, 192)], [920, 480]);
    assert_eq!(took_ms(&block(DEFAULT_BLOCK_LIMIT), 192), 480);
}

#[test]
fn a_race_costs_no_more_than_the_spare_segments() {
    let (block, peers) = (block(16 * 256), [Peer::Honest(100); 24]);
    let want = Want { spare_segments: 2, candidates: 6, ..want(&block, peers.len()) };
    assert_eq!(fetch_as(want, &block, &peers, 0.0, 1).chunks(), (16 + 2) * 32);
}

#[test]
fn a_busy_source_is_not_waited_for() {
    let (block, peers) = (block(16 * 256), [[Peer::Refusing; 4], [Peer::Honest(60); 4]].concat());
    assert!(fetch(&block, &peers, 0.0, 1).took_ms <= 160);
}

#[test]
fn near_peers_that_are_always_busy_cannot_hold_a_fetch() {
    let (block, peers) = (block(16 * 256), [&[Peer::Refusing; 12][..], &[Peer::Honest(200); 12]].concat());
    (0..10).for_each(|seed| assert!(fetch(&block, &peers, 0.0, seed).took_ms <= 1500));
}

#[test]
fn an_old_block_comes_from_those_it_is_assigned_to_unless_they_fail() {
    let block = block(16 * 256);
    let fetch_from = |assigned: Peer, seed| {
        let want = Want { is_bulk: true, sources: 1, ..want(&block, 40) };
        let want = Want { assigned: Arc::new(want.likely.only(|peer| peer < 8)), ..want };
        fetch_as(want, &block, &[&[assigned; 8][..], &[Peer::Honest(100); 32]].concat(), 0.0, seed)
    };
    for seed in 0..10 {
        assert!(fetch_from(Peer::Honest(100), seed).chunks.keys().all(|&peer| peer < 8));
        for liar in [Peer::Refusing, Peer::Dripping, Peer::Teasing] {
            let report = fetch_from(liar, seed);
            assert!(report.took_ms < 6_000, "{report:?}");
        }
    }
}

#[test]
fn the_nearest_likely_peers_are_always_asked_and_others_too() {
    let wants = [Want { candidates: 6, ..want(&block(8), 1000) }];
    let asked = Fetcher::new(TEST.chain.id()).poll(ms(0), &wants, &Urn::default(), &mut rng(0));
    assert_eq!(asked.iter().filter(|(peer, _)| *peer < 24).count(), 24);
    assert!((40..=48).contains(&asked.len()));
}

#[test]
fn liars_with_most_of_the_heads_are_asked_for_little_more_than_their_stakes_share() {
    // 190 liars hold 19%, and ten others the rest.
    let likely = Arc::new(Urn::from_iter((0..200).map(|peer| (peer, if peer < 190 { 1 } else { 81 }))));
    let old = |size| Want { sources: 1, likely: likely.clone(), ..want(&block(size), 0) };
    let wants = Vec::from_iter((1..=24).map(old));
    let ask = |seed| Fetcher::new(TEST.chain.id()).poll(ms(0), &wants, &likely, &mut rng(seed));
    let of_liars = (0..50).flat_map(ask).filter(|&(peer, _)| peer < 190).count();
    assert!(of_liars < 50 * 24 * 40 / 100, "{of_liars}");
}

#[test]
fn a_path_alone_earns_a_source_no_second_chance() {
    let peers = [Peer::Dripping, Peer::Dripping, Peer::Honest(100)];
    let report = fetch(&block(1), &peers, 0.0, 0);
    assert_eq!(report.chunks(), 3, "{report:?}");
}

#[test]
fn a_fetch_survives_lying_peers_and_names_only_them() {
    let liars: Vec<_> = among_honest(Peer::Lying).into_iter().flat_map(|report| report.liars).collect();
    assert!(!liars.is_empty() && liars.iter().all(|&liar| liar < 3));
}

#[test]
fn one_honest_peer_is_enough() {
    let bad = [Peer::Silent, Peer::Teasing, Peer::Dripping, Peer::Lying];
    let (block, peers) = (block(1000), [&bad[..], &bad, &[Peer::Honest(200)]].concat());
    (0..10).for_each(|seed| drop(fetch(&block, &peers, 0.0, seed)));
}

#[test]
fn what_was_not_asked_of_a_peer_is_ignored() {
    let (block, mut fetcher, mut rng) = (block(8), Fetcher::new(TEST.chain.id()), rng(0));
    let wants = [want(&block, 1)];
    for _ in ["header", "segment"] {
        let [(0, request)] = fetcher.poll(ms(0), &wants, &Urn::default(), &mut rng)[..] else {
            panic!("one request")
        };
        for reply in Peer::Lying.answer(&request, &block) {
            assert!(fetcher.on_reply(ms(0), 1, reply).is_none());
        }
        let other = BlockReply::Header(Header { slices: 2, ..*block.header() });
        assert!(fetcher.on_reply(ms(0), 0, other).is_none());
        let fetched =
            request.answer(&block).into_iter().filter_map(|reply| fetcher.on_reply(ms(0), 0, reply));
        assert!(matches!(fetched.last(), Some(Fetched::Header(_) | Fetched::Block(..))));
    }
}

#[test]
fn transfers_are_not_asked_for_while_only_the_header_is_wanted() {
    let (block, mut fetcher) = (block(8), Fetcher::new(TEST.chain.id()));
    let wants = [Want { body: false, ..want(&block, 1) }];
    fetcher.poll(ms(0), &wants, &Urn::default(), &mut rng(0));
    assert!(fetcher.on_reply(ms(20), 0, BlockReply::Header(*block.header())).is_some());
    assert!(fetcher.poll(ms(1000), &wants, &Urn::default(), &mut rng(0)).is_empty());
}
