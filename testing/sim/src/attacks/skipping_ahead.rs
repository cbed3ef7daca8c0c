//! All are up, and 32% vote to skip an honest leader's coming window: the liars, and some who have not heard it. The rest
//! can notarize its blocks. But they hear of each other only by the collectors' certificates, which leave out the farthest.

use tidewater_chain::{ValidatorId, Vote, Window};
use tidewater_validator::{Command, Message, Priority, Recipients};

use super::{blind_oracle, script, status, withhold};
use crate::cluster::Cluster;
use crate::plan::Plan;
use crate::world::World;
use crate::{MS, SECOND};

const VALIDATORS: ValidatorId = 22;
const SKIPPERS: ValidatorId = 7;
const WINDOW: Window = Window(4);

/// How many blocks of that window become final, unless a skipper leads it.
fn blocks_kept(seed: u64) -> Option<usize> {
    let mut plan = Plan { diameter: 150 * MS, ..Plan::calm(seed, vec![1; VALIDATORS.into()]) };
    plan.tuning.vote_collectors = 6;
    let cluster = Cluster::new(&plan);
    (cluster.chain.leader(WINDOW.first()) >= SKIPPERS).then_some(())?;
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(SECOND), Ok(()));
    blind_oracle(&mut world);
    for id in 0..SKIPPERS {
        let skip = |slot| cluster.signer(id).sign_vote(Vote::Skip(slot));
        let mut skips = Some(vec![Message::Votes(WINDOW.slots().map(skip).collect())]);
        script(
            &mut world,
            id.into(),
            Box::new(|_, _, message| match message {
                Message::Votes(_) => withhold(message, |vote| Window::of(vote.slot()) != WINDOW),
                other => Some(other),
            }),
            Box::new(move |now, validator, _, out| {
                if let Some(messages) = skips.take_if(|_| validator.status(now).window.plus(1) >= WINDOW) {
                    let to = Recipients::Many((SKIPPERS..VALIDATORS).collect());
                    out.push(Command::Send { to, priority: Priority::Urgent, messages });
                }
            }),
        );
    }
    while status(&world, SKIPPERS.into()).tip.slot < WINDOW.last() {
        assert_eq!(world.run_until(world.now + 100 * MS), Ok(()), "seed {seed}");
    }
    let finals = world.hosts[usize::from(SKIPPERS)].disk.finals();
    Some(finals.iter().filter(|it| Window::of(it.block.header().slot) == WINDOW).count())
}

#[test]
fn a_window_that_can_be_notarized_is_not_given_up_under_collectors() {
    assert_eq!(Vec::from_iter((0..).filter_map(blocks_kept).take(6)), [4; 6]);
}

/// Syncs take 900 ms and every word is needed. Two witnesses are late to skip an absent leader's window, and their words in
/// the next must wait for that vote's sync alone. Any change of timing moves this seed, so the witnesses have a unit test too.
#[test]
fn witnesses_on_slow_disks_who_skip_ahead_late_cost_no_honest_leader_its_window() {
    let plan = Plan { allows_for_disks: true, ..Plan::draw_for_protocol_1(96_000_875) };
    assert_eq!(crate::play(&plan, false).0, Ok(()));
}
