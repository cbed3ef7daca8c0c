use tidewater_chain::{Hash, Stake, Window};

use super::*;
use crate::policy::Timing;
use crate::testing::{Bench, view};

const SLOT: Duration = Duration::from_millis(400);

/// A slot's time passes, and a block that we lack is notarized in `slot`.
fn miss(bench: &mut Bench, slot: Slot) -> Lateness {
    bench.wait(SLOT);
    bench.trailing.on_notarized(&mut bench.cx, view!(bench), BlockId { slot, hash: Hash::ZERO });
    bench.cx.lateness
}

/// The same with one that we have applied.
fn keep_up(bench: &mut Bench, slot: Slot) -> Lateness {
    bench.cx.tip_slot = slot;
    miss(bench, slot)
}

/// The slots of the windows that others lead.
fn others_slots(bench: &Bench) -> impl Iterator<Item = Slot> + use<> {
    let (chain, me) = (bench.cx.chain.clone(), bench.cx.me);
    (1..).filter(move |&slot| chain.leader(slot) != me)
}

fn swamped(stakes: &[Stake]) -> Bench {
    let mut bench = Bench::new(stakes);
    bench.cx.effects.backlog().on_begun(Time::ZERO, None, 1);
    bench
}

#[test]
fn one_whose_workers_miss_three_blocks_trails_until_it_has_made_up_for_them() {
    let mut bench = swamped(&[1; 20]);
    let mut slots = others_slots(&bench);
    let late = [(); 3].map(|()| miss(&mut bench, slots.next().unwrap()));
    assert_eq!(late, [Lateness::Late, Lateness::Late, Lateness::Trailing]);
    slots.by_ref().take(50).for_each(|slot| _ = miss(&mut bench, slot));
    let on_time = slots.by_ref().position(|slot| keep_up(&mut bench, slot) != Lateness::Trailing);
    assert_eq!(on_time, Some(usize::from(MOST_STRIKES) - 1));
    assert_eq!(bench.cx.lateness, Lateness::Late, "its capacity would only bring back the small blocks");
    assert!(slots.take(20).any(|slot| keep_up(&mut bench, slot) == Lateness::OnTime));
}

#[test]
fn one_that_lacks_a_third_of_its_time_trails_after_one_late_block_and_not_without() {
    let mut bench = swamped(&[1; 20]);
    bench.cx.starvation.percent = 33.0;
    let mut slots = others_slots(&bench);
    assert!(slots.by_ref().take(9).all(|slot| keep_up(&mut bench, slot) == Lateness::OnTime));
    assert_eq!(miss(&mut bench, slots.next().unwrap()), Lateness::Trailing);
}

#[test]
fn one_that_the_certificates_wait_for_never_trails() {
    let mut bench = swamped(&[1; 20]);
    assert!(others_slots(&bench).take(50).all(|slot| keep_up(&mut bench, slot) == Lateness::OnTime));
}

#[test]
fn one_that_cannot_empty_its_inbox_trails_and_goes_on_doing_so_while_it_catches_up() {
    let mut bench = Bench::new(&[1; 20]);
    bench.cx.unread = SLOT;
    let mut slots = others_slots(&bench);
    slots.by_ref().take(3).for_each(|slot| _ = miss(&mut bench, slot));
    for slot in slots.take(20) {
        bench.wait(SLOT);
        bench.trailing.on_sat_out(bench.cx.now, BlockId { slot, hash: Hash::ZERO });
        bench.trailing.tick(&mut bench.cx, bench.consensus.votor(), false);
        assert!(bench.cx.is_trailing());
    }
}

#[test]
fn a_heap_of_certificates_counts_once() {
    let mut bench = swamped(&[1; 20]);
    bench.wait(SLOT);
    for slot in others_slots(&bench).take(10) {
        bench.trailing.on_notarized(&mut bench.cx, view!(bench), BlockId { slot, hash: Hash::ZERO });
    }
    assert_eq!(bench.cx.lateness, Lateness::Late);
}

#[test]
fn leaders_who_keep_their_blocks_from_us_make_us_trail_only_if_they_hold_a_fifth() {
    for (leaders, trails) in [(3, false), (4, true)] {
        let mut bench = Bench::new(&[1; 20]);
        let chain = bench.cx.chain.clone();
        let theirs = (0..).map(Window).filter(|it| (1..=leaders).contains(&chain.leader(it.first())));
        theirs.take(40).flat_map(Window::slots).for_each(|slot| _ = miss(&mut bench, slot));
        assert_eq!(bench.cx.is_trailing(), trails, "{leaders} leaders");
    }
}

#[test]
fn loss_explains_a_late_block_only_if_most_of_the_links_have_it() {
    for (lossy, trails) in [(10, false), (19, true)] {
        let mut bench = Bench::new(&[1; 20]);
        for slot in others_slots(&bench).take(3) {
            let links = Vec::from_iter((1..=lossy).map(|peer| Delivery { peer, arrived: 30, lost: 10 }));
            bench.trailing.on_links(&links);
            miss(&mut bench, slot);
        }
        assert_eq!(bench.cx.is_trailing(), trails, "{lossy} links");
    }
}

#[test]
fn a_congested_line_makes_no_block_count_as_late() {
    let mut bench = Bench::new(&[1; 20]);
    bench.cx.is_line_congested = true;
    for slot in others_slots(&bench).take(50) {
        bench.trailing.on_links(&Vec::from_iter((1..20).map(|peer| Delivery {
            peer,
            arrived: 30,
            lost: 10,
        })));
        assert_eq!(miss(&mut bench, slot), Lateness::OnTime);
    }
}

#[test]
fn our_reports_count_again_once_a_slot_waits_for_our_workers_and_a_stall_ends_all_trailing() {
    let mut bench = swamped(&[1; 20]);
    let mut slots = others_slots(&bench);
    miss(&mut bench, slots.next().unwrap());
    bench.wait(bench.cx.timing.overdue);
    bench.trailing.tick(&mut bench.cx, bench.consensus.votor(), false);
    assert_eq!(bench.cx.lateness, Lateness::OnTime);

    slots.take(9).for_each(|slot| _ = miss(&mut bench, slot));
    assert!(bench.cx.is_trailing());
    bench.wait(bench.cx.timing.stall);
    bench.trailing.tick(&mut bench.cx, bench.consensus.votor(), false);
    assert_eq!(bench.cx.lateness, Lateness::OnTime);
}

#[test]
fn every_block_counts_however_short_the_slot() {
    for slot_time in [100, 200, 400, 800].map(Duration::from_millis) {
        let mut bench = swamped(&[1; 20]);
        bench.cx.timing = Timing::new(slot_time);
        bench.wait(2 * SLOT);
        let slots = others_slots(&bench).take(20).enumerate();
        let trails = Vec::from_iter(slots.map(|(count, slot)| {
            bench.wait(slot_time);
            bench.cx.tip_slot = if count < 10 { 0 } else { slot };
            bench.trailing.on_notarized(&mut bench.cx, view!(bench), BlockId { slot, hash: Hash::ZERO });
            bench.cx.is_trailing()
        }));
        assert_eq!(trails, [&[false; 2][..], &[true; 12], &[false; 6]].concat(), "{slot_time:?}");
    }
}

#[test]
fn one_that_makes_every_block_stops_trailing() {
    let mut bench = swamped(&[1; 20]);
    others_slots(&bench).take(20).for_each(|slot| _ = miss(&mut bench, slot));
    assert!(bench.cx.is_trailing());
    let chain = bench.cx.chain.clone();
    let mut own_slots = (100..).filter(|&slot| chain.leader(slot) == 0).take(5);
    assert!(own_slots.any(|slot| keep_up(&mut bench, slot) != Lateness::Trailing));
}
