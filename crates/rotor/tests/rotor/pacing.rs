//! Old blocks fetched through queues: one on our own line, and one at each source.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{Block, Header, ValidatorId};
use tidewater_rotor::{BlockReply, BlockRequest, Fetched, Fetcher, Want};

use crate::fetching::{block, want};
use crate::fixture::{TEST, ms, rng};

const SOURCES: usize = 30;
const ROUND_TRIP_MS: f64 = 100.0;

/// What a datagram takes on our line, and at each source, in ms. Nothing is dropped, however long it waits.
struct Lines {
    ours: f64,
    of: fn(ValidatorId) -> f64,
    /// Other traffic that takes our line for this long, just after the headers have come.
    hiccup_ms: f64,
    /// By how much every way becomes longer at that time, for good.
    detour_ms: f64,
}

/// What machines do to datagrams. Ours does it however few they are.
#[derive(Debug, Default, Clone, Copy)]
struct Machine {
    /// The share of our requests that it drops.
    unsent: f64,
    /// In every 410 ms it drops all that arrives for so long.
    deaf_ms: u64,
    /// In every 500 ms it stands still for so long.
    paused_ms: u64,
    /// The fetcher is told of that.
    notices_pauses: bool,
    /// Each source's uplink drops what would wait longer.
    source_queue_ms: Option<f64>,
    /// It queues an answer's chunks as one packet, as with segmentation offload, and so drops all or none.
    offloads: bool,
    /// The share of the requests for segments that sources refuse.
    refused: f64,
}

#[derive(Debug, Default)]
struct Report {
    took_ms: u64,
    /// The datagrams sent to us, for each that the blocks need.
    waste: f64,
    /// The longest that a datagram waited for our line, once the first window had drained.
    queue_ms: f64,
}

fn fetch(lines: Lines, count: u64) -> Report {
    fetch_on(Machine::default(), SOURCES, lines, count)
}

fn fetch_on(machine: Machine, sources: usize, lines: Lines, count: u64) -> Report {
    let (mut luck, mut moods) = (rng(2), rng(3));
    let (chain_id, first) = (TEST.chain.id(), block(6_400));
    let in_slot = |slot| Block::seal(&chain_id, slot, &Header::GENESIS, 1, first.body().clone());
    let blocks = BTreeMap::from_iter((1..=count).map(in_slot).map(|block| (block.id(), block)));
    let bulk = |block| Want { is_bulk: true, sources: 1, ..want(block, sources) };
    let mut wants = Vec::from_iter(blocks.values().map(bulk));
    let (peers, mut fetcher, mut rng) = (Arc::clone(&wants[0].likely), Fetcher::new(chain_id), rng(1));
    let (mut report, mut our_free_at, mut free_at) = (Report::default(), 0.0_f64, [0.0_f64; SOURCES]);
    let [mut on_wire, mut queued]: [BTreeMap<u64, Vec<(ValidatorId, BlockReply)>>; 2] = Default::default();
    for now in 0..60_000 {
        our_free_at = our_free_at.max(now as f64) + if now == 150 { lines.hiccup_ms } else { 0.0 };
        for reply in on_wire.remove(&now).filter(|_| now % 410 >= machine.deaf_ms).unwrap_or_default() {
            our_free_at += lines.ours;
            report.queue_ms = report.queue_ms.max(if now > 3_500 { our_free_at - now as f64 } else { 0.0 });
            queued.entry(our_free_at as u64).or_default().push(reply);
        }
        if now % 500 < machine.paused_ms {
            continue;
        } else if now % 500 == machine.paused_ms && machine.notices_pauses {
            fetcher.on_paused(Duration::from_millis(machine.paused_ms));
        }
        let later = queued.split_off(&(now + 1));
        for (from, reply) in std::mem::replace(&mut queued, later).into_values().flatten() {
            if let Some(Fetched::Block(block, _)) = fetcher.on_reply(ms(now), from, reply) {
                wants.retain(|want| want.block != block.id());
            }
        }
        if wants.is_empty() {
            return Report { took_ms: now, ..report };
        }
        let requests =
            if now % 20 == 0 { fetcher.poll(ms(now), &wants, &peers, &mut rng) } else { Vec::new() };
        for (to, request) in requests.into_iter().filter(|_| !luck.random_bool(machine.unsent)) {
            fetcher.on_round_trip(to, Duration::from_millis(ROUND_TRIP_MS as u64));
            let replies = match request {
                BlockRequest::Segment { block, segment, .. } if moods.random_bool(machine.refused) => {
                    vec![BlockReply::Busy { block, segment }]
                }
                _ => request.answer(&blocks[&request.block()]),
            };
            let free_at = &mut free_at[usize::from(to)];
            let all_queued_at = free_at.max(now as f64) + replies.len() as f64 * (lines.of)(to);
            for reply in replies {
                let is_offloaded = machine.offloads && matches!(reply, BlockReply::Chunk { .. });
                let queued_at = if is_offloaded { all_queued_at } else { *free_at };
                if machine.source_queue_ms.is_some_and(|most| queued_at > now as f64 + most) {
                    continue;
                }
                *free_at = free_at.max(now as f64) + (lines.of)(to);
                report.waste += 1.0 / (count * 25 * 33) as f64;
                on_wire
                    .entry((*free_at + ROUND_TRIP_MS + if now > 150 { lines.detour_ms } else { 0.0 }) as u64)
                    .or_default()
                    .push((to, reply));
            }
        }
    }
    panic!("{} blocks are lacking after a minute: {report:?}", wants.len());
}

/// The line takes 8.3 s over the blocks.
#[test]
fn a_thin_line_is_kept_full_with_a_short_queue_and_few_copies() {
    let report = fetch(Lines { ours: 0.5, of: |_| 0.02, hiccup_ms: 0.0, detour_ms: 0.0 }, 20);
    assert!(report.took_ms < 10_000 && report.waste < 1.15 && report.queue_ms < 250.0, "{report:?}");
}

#[test]
fn answers_that_come_after_their_sources_were_given_up_still_count() {
    let report = fetch(Lines { ours: 0.5, of: |_| 0.02, hiccup_ms: 3_000.0, detour_ms: 0.0 }, 2);
    assert!(report.took_ms < 4_500 && report.waste < 1.3, "{report:?}");
}

#[test]
fn a_wide_line_brings_twenty_blocks_in_a_few_round_trips() {
    let report = fetch(Lines { ours: 0.01, of: |_| 0.02, hiccup_ms: 0.0, detour_ms: 0.0 }, 20);
    assert!(report.took_ms < 900 && report.waste < 1.02, "{report:?}");
}

/// That is 16 MB, which is what 40 s at 3,000 transfers a second leave. One round trip finds the sources.
#[test]
fn eight_sources_bring_a_backlog_of_sixteen_blocks_in_under_five_round_trips() {
    let lines = Lines { ours: 0.001, of: |_| 0.002, hiccup_ms: 0.0, detour_ms: 0.0 };
    let report = fetch_on(Machine::default(), 8, lines, 16);
    assert!(report.took_ms < 500 && report.waste < 1.02, "{report:?}");
}

/// Each of the slow would take 8 s over its block, and is never so late as to be given up.
#[test]
fn slow_sources_hold_up_neither_the_others_nor_their_own_blocks() {
    let report = fetch(
        Lines {
            ours: 0.01,
            of: |peer| if peer % 5 == 0 { 10.0 } else { 0.02 },
            hiccup_ms: 0.0,
            detour_ms: 0.0,
        },
        20,
    );
    assert!(report.took_ms < 2_500 && report.waste < 1.2, "{report:?}");
}

/// Without the standing delay left out, they take 26 s.
#[test]
fn a_way_that_has_become_longer_is_not_taken_for_a_queue_for_ever() {
    let report = fetch(Lines { ours: 0.01, of: |_| 0.02, hiccup_ms: 0.0, detour_ms: 300.0 }, 20);
    assert!(report.took_ms < 10_000, "{report:?}");
}

/// The hiccup ends the start. If every loss then shrinks the window by half of itself, they take over a minute.
#[test]
fn a_machine_that_drops_datagrams_at_any_pace_does_not_stay_at_the_least_window() {
    for (unsent, paused_ms, most_ms) in [(0.2, 0, 15_000), (0.3, 300, 25_000)] {
        let lines = Lines { ours: 0.05, of: |_| 0.02, hiccup_ms: 400.0, detour_ms: 0.0 };
        let report =
            fetch_on(Machine { unsent, deaf_ms: 80, paused_ms, ..Machine::default() }, SOURCES, lines, 20);
        assert!(report.took_ms < most_ms && report.waste < 1.5, "{report:?}");
    }
}

/// It runs for 100 ms at a time, in which the line brings all that a window of the start asks for.
#[test]
fn our_own_pauses_are_taken_neither_for_a_queue_nor_for_loss() {
    let lines = Lines { ours: 0.01, of: |_| 0.02, hiccup_ms: 0.0, detour_ms: 0.0 };
    let machine = Machine { paused_ms: 400, notices_pauses: true, ..Machine::default() };
    let report = fetch_on(machine, 8, lines, 60);
    assert!(report.took_ms < 4_000 && report.waste < 1.02, "{report:?}");
}

/// On uplinks of 3 Mbit/s. One alone would carry the block in 3 s.
fn fetch_through_queues_of(ms: f64, machine: Machine, sources: usize) -> Report {
    let lines = Lines { ours: 0.01, of: |_| 3.6, hiccup_ms: 0.0, detour_ms: 0.0 };
    fetch_on(Machine { source_queue_ms: Some(ms), ..machine }, sources, lines, 1)
}

#[test]
fn a_block_is_fetched_through_queues_that_hold_most_of_a_segment() {
    let report = fetch_through_queues_of(100.0, Machine::default(), 7);
    assert!(report.took_ms < 6_000, "{report:?}");
}

#[test]
fn a_block_is_fetched_through_queues_that_drop_most_of_a_segment() {
    for sources in [7, SOURCES] {
        let report = fetch_through_queues_of(10.0, Machine::default(), sources);
        assert!(report.took_ms < 30_000, "{sources} sources: {report:?}");
    }
}

#[test]
fn a_block_is_fetched_through_queues_that_drop_a_segment_whole() {
    for (queue_ms, sources, most_ms) in
        [(100.0, 1, 15_000), (100.0, 7, 7_000), (40.0, SOURCES, 12_000), (10.0, 7, 50_000)]
    {
        let report =
            fetch_through_queues_of(queue_ms, Machine { offloads: true, ..Machine::default() }, sources);
        assert!(report.took_ms < most_ms, "{sources} queues of {queue_ms} ms: {report:?}");
    }
}

#[test]
fn refusals_and_lost_requests_do_not_undo_what_has_come_through_short_queues() {
    for (refused, unsent) in [(0.1, 0.0), (0.0, 0.1)] {
        let machine = Machine { offloads: true, refused, unsent, ..Machine::default() };
        let report = fetch_through_queues_of(20.0, machine, 7);
        assert!(report.took_ms < 25_000, "{machine:?}: {report:?}");
    }
}
