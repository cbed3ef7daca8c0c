//! A leader's own queue drops a slice, once, on a healthy network. It must be dealt again or repaired, or the window is lost.

use tidewater_validator::{Message, Time};

use super::script;
use crate::SECOND;
use crate::cluster::Cluster;
use crate::oracle::Verdict;
use crate::plan::Plan;
use crate::world::World;

const SLOT: u64 = 18;

/// The first `passed` pieces of the burst get out, and no more.
fn play(seed: u64, validators: usize, mut passed: usize) -> Verdict {
    let plan = Plan::calm(seed, vec![1; validators]);
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    world.run_until(SECOND)?;
    let mut lost_at: Option<Time> = None;
    let drop_one_burst = move |now: Time, _: &_, message: Message| {
        let (Message::Relay { piece, .. } | Message::Piece(piece)) = &message else { return Some(message) };
        let is_lost = (piece.slice.header.slot, piece.slice.header.index) == (SLOT, 0)
            && now.saturating_since(*lost_at.get_or_insert(now)).as_millis() <= 30
            && passed.checked_sub(1).map(|left| passed = left).is_none();
        (!is_lost).then_some(message)
    };
    let leader = cluster.chain.leader(SLOT).into();
    script(&mut world, leader, Box::new(drop_one_burst), Box::new(|_, _, _, _| {}));
    while world.now < 12 * SECOND {
        world.run_until(12 * SECOND)?;
    }
    Ok(())
}

/// The sizes of committee and the seeds in which the oracle objects.
fn failures(passed: usize) -> Vec<(usize, u64)> {
    let cases = [3, 4, 5, 6, 16].into_iter().flat_map(|size| (0..20).map(move |seed| (size, seed)));
    cases.filter(|&(size, seed)| play(seed, size, passed).is_err()).collect()
}

#[test]
fn a_lost_slice_costs_no_window_however_few_the_relays() {
    assert_eq!(failures(0), []);
}

/// One relay echoes, so a small committee's leader cannot tell this from liars who keep their echoes back.
#[test]
fn nor_does_one_of_which_a_little_got_out() {
    assert_eq!(failures(1), []);
}
