//! The lines of some honest validators turn slow. To the others 60% still answers pings promptly, for a liar makes up the
//! number. But it backs no honest leader's block, so the slow are needed, and timeouts must grow.

use std::sync::mpsc;

use tidewater_chain::Slot;
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Command, Message, Priority, Recipients, Tuning};

use super::{blind_oracle, longest_window, script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const SLOW: [HostId; 3] = [3, 4, 5];
const DOWN: HostId = 6;
const SLOW_FROM: Micros = 3 * SECOND;
const HEALS_AT: Micros = 150 * SECOND;

/// Of a thousand, 190 lie and 420 are near them. Each of the slow has `slow`, and the rest is down.
fn plan(seed: u64, slow: u64, tuning: Tuning) -> Plan {
    Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        doomed: vec![DOWN as _],
        faults: vec![(SECOND, Fault::Crash { host: DOWN, after_commands: 0 })],
        heal_at: HEALS_AT,
        transfers_per_s: 0,
        tuning,
        ..Plan::calm(seed, vec![190, 210, 210, slow, slow, slow, 390 - 3 * slow])
    }
}

/// Runs until the healing. Was an honest leader's block final in its last minute? A liar that `leads` backs its own blocks.
fn gets_honest_blocks(world: &mut World, cluster: &Cluster, leads: bool) -> bool {
    assert_eq!(world.run_until(SLOW_FROM), Ok(()));
    SLOW.into_iter().for_each(|host| world.network.detours[host] = 600 * MS);
    let chain = cluster.chain.clone();
    let lie = move |_, _: &_, message| {
        let backs = |slot: Slot| leads && chain.leader(slot) == 0;
        match &message {
            Message::Relay { .. } | Message::Piece(_) | Message::RepairedPiece(_) | Message::Block(_) => {
                leads.then_some(message)
            }
            Message::Witnessed(seal, _) | Message::Words(seal, _) => {
                backs(seal.header.slot).then_some(message)
            }
            Message::Votes(votes) if !votes.iter().any(|it| backs(it.vote.slot())) => Some(Message::Ready),
            _ => withhold(message, |vote| backs(vote.slot())),
        }
    };
    script(world, 0, Box::new(lie), Box::new(|_, _, _, _| {}));
    let tips = Vec::from_iter((1..=600).rev().map(|steps| {
        assert_eq!(world.run_until(HEALS_AT - steps * 100 * MS), Ok(()));
        status(world, 1).tip.slot
    }));
    tips.iter().any(|&slot| slot > tips[0] && cluster.chain.leader(slot) != 0)
}

/// After the healing it answers no ping, so that it seems slow itself.
#[test]
fn a_liar_neither_hides_a_slow_fifth_nor_feigns_one_after_the_heal() {
    let with_rounds = Tuning { longest_short_fan_out: 0, vote_collectors: 3, ..Tuning::default() };
    for (seed, slow, tuning) in
        [(0, 129, Tuning::default()), (1, 67, Tuning::default()), (2, 67, with_rounds)]
    {
        let plan = plan(seed, slow, tuning);
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert!(gets_honest_blocks(&mut world, &cluster, false), "the chain stands, in seed {seed}");
        blind_oracle(&mut world);
        let no_pongs = |_, _: &_, message| Some(message).filter(|it| !matches!(it, Message::Pong { .. }));
        script(&mut world, 0, Box::new(no_pongs), Box::new(|_, _, _, _| {}));
        let wait = longest_window(&mut world, &cluster, 0, 1);
        assert!(wait <= 2 * SECOND, "a liar held a slot for {wait} µs, in seed {seed}");
    }
}

fn assert_honest_blocks(seed: u64, slow: u64, leads: bool) {
    let plan = plan(seed, slow, Tuning::default());
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert!(gets_honest_blocks(&mut world, &cluster, leads), "no honest leader's block is final");
}

/// Pings show just what they would if the slow were the liars, and the network had healed.
#[test]
fn nor_does_it_hide_under_a_fifth_beside_a_fifth_that_is_down() {
    assert_honest_blocks(0, 64, false);
}

/// Each of them begins the ten seconds afresh, and shrinks the timeouts that have grown.
#[test]
fn a_liars_own_final_blocks_do_not_keep_timeouts_short() {
    (0..3).for_each(|seed| assert_honest_blocks(seed, 129, true));
}

#[test]
fn nor_do_they_where_it_hides_under_a_fifth() {
    assert_honest_blocks(1, 64, true);
}

/// The wait for words has grown by the healing. The liar then sends its blocks to all, and their seals to so few that the words
/// must be asked for, or to nobody. The oracle times each slot.
#[test]
fn a_liar_cannot_use_up_the_wait_for_words_after_the_heal() {
    for (seed, shown) in [(0, &[][..]), (2, &[1]), (3, &[1, 3])] {
        let plan = plan(seed, 64, Tuning::default());
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert!(gets_honest_blocks(&mut world, &cluster, true));
        let (seals, kept) = mpsc::channel();
        let keep_seals = move |_, _: &_, message: Message| match message.seal() {
            Some(&seal) => seals.send(seal).ok().and(None),
            None => withhold(message, |_| false),
        };
        let show = move |_, _: &_, _: &_, out: &mut Vec<Command>| {
            let messages = kept.try_iter().map(Box::new).map(Message::Seal).collect();
            out.push(Command::Send {
                to: Recipients::Many(shown.into()),
                priority: Priority::Urgent,
                messages,
            });
        };
        script(&mut world, 0, Box::new(keep_seals), Box::new(show));
        while world.now < HEALS_AT + 30 * SECOND {
            assert_eq!(world.run_until(HEALS_AT + 30 * SECOND), Ok(()), "in seed {seed}");
        }
    }
}
