//! A whole committee is switched off before its release, while the next change already waits for its own newcomers.

use std::ops::Range;

use tidewater_archive::{Answer, Question};
use tidewater_chain::Height;
use tidewater_validator::{EpochMessage, Message};

use crate::archiver::Errand;
use crate::cluster::Cluster;
use crate::host::Input;
use crate::oracle::{Stop, Verdict};
use crate::plan::Plan;
use crate::succession::Step::{Admit, SetStake};
use crate::succession::{Moment, Succession};
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const FOUNDERS: Range<HostId> = 0..4;
const SECOND_COMMITTEE: Range<HostId> = 4..8;

/// Two turnovers. Each committee starts so late that it begins from a snapshot.
fn plan() -> Plan {
    let turnover = |first| Vec::from_iter((first..first + 4).flat_map(|id| [SetStake(id, 0), Admit(1)]));
    let calm = Succession::calm(vec![1; 4], vec![turnover(0), turnover(4)]);
    let succession = Succession { lateness: 15 * SECOND, leavers_stop: true, ..calm };
    Plan { heal_at: SECOND, ..Plan::changing(0, succession, 4) }
}

fn run_for(world: &mut World, length: Micros) {
    assert_eq!(world.run_until(world.now + length), Ok(()));
}

/// Runs until the founders, who could hand over no share, have been off for four seconds. Gives a block that only they have.
fn lose_a_block(world: &mut World) -> Height {
    run_for(world, 2 * SECOND);
    world.network.weather.censored = Some(|_, it| matches!(it, Message::Archive(_)));
    while !world.operators.passed.contains(&(1, Moment::Begun)) {
        run_for(world, 1);
    }
    world.network.weather.censored = None;
    run_for(world, 4 * SECOND);
    let is_lost = |height: &Height| {
        let mut disks = world.hosts[FOUNDERS.end..].iter().map(|host| &host.disk);
        disks.all(|it| it.whole_or_left(*height).is_none() && !it.shelf.files.contains_key(&(height - 1)))
    };
    let headers = world.oracle.blocks().iter().map(|it| it.header());
    headers.filter(|it| it.transfers > 0).map(|it| it.height).find(is_lost).expect("a block is lost")
}

/// The second committee restarts too, which ends the questions that it took up while the founders were off.
fn bring_back_the_founders(world: &mut World) {
    world.operators.stopped.clear();
    SECOND_COMMITTEE.for_each(|host| assert_eq!(world.crash(host), Ok(())));
    FOUNDERS.chain(SECOND_COMMITTEE).for_each(|host| assert_eq!(world.restart(host, None), Ok(())));
    run_for(world, SECOND);
}

/// What the oracle would make of `unavailable` from a member of the second committee.
fn judge(world: &mut World, height: Height) -> Verdict {
    world.oracle.on_recalled(world.now, 4, Question::Block(height), &Answer::Unavailable)
}

#[test]
fn a_block_may_be_unavailable_between_two_changes_only_while_all_who_have_it_are_off() {
    let plan = plan();
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    let height = lose_a_block(&mut world);
    assert!(world.hosts[SECOND_COMMITTEE.end..].iter().all(|host| host.process.is_none()));
    assert_eq!(judge(&mut world, height), Ok(()));
    bring_back_the_founders(&mut world);
    assert!(matches!(judge(&mut world, height), Err(Stop::Violation("archived answers", _))));
}

#[test]
fn blocks_that_left_with_a_whole_committee_come_back_when_it_is_switched_on_again() {
    let plan = plan();
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    let height = lose_a_block(&mut world);
    bring_back_the_founders(&mut world);
    for host in SECOND_COMMITTEE {
        let question = Input::Archive(Box::new(Errand::Ask(Question::Block(height))));
        assert_eq!(world.deliver(host, question), Ok(()));
    }
    run_for(&mut world, 10 * SECOND);
    for host in &world.hosts[SECOND_COMMITTEE] {
        assert!(host.disk.shelf.has_sound(height - 1) && world.oracle.archives.has_answered(host.id));
    }
}

#[test]
fn a_run_does_not_end_before_a_wholly_new_last_committee_has_begun() {
    let plan = plan();
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(Micros::MAX), Ok(()));
    assert!(!world.awaits_an_epoch(), "it ends at {} ms", world.now / MS);
}

/// Under protocol 3, whether the second committee can announce a change, once the founders are off and have handed over no share.
fn keeps_its_history(loses_peaks: bool) -> bool {
    let plan = Plan { protocol: 3, upgrades_to: 3, ..plan() };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_for(&mut world, 2 * SECOND);
    world.network.weather.censored = Some(match loses_peaks {
        true => |_, it| matches!(it, Message::Archive(_) | Message::Epoch(EpochMessage::Peaks(_))),
        false => |_, it| matches!(it, Message::Archive(_)),
    });
    while !world.operators.passed.contains(&(1, Moment::Begun)) {
        run_for(&mut world, 1);
    }
    world.network.weather.censored = None;
    run_for(&mut world, 4 * SECOND);
    world.hosts[SECOND_COMMITTEE]
        .iter()
        .all(|it| !it.process.as_ref().unwrap().machine.validator().lacks_history())
}

#[test]
fn a_committee_that_all_begins_from_a_snapshot_gets_the_peaks_of_history_from_the_leavers() {
    assert!(keeps_its_history(false));
}

#[test]
#[should_panic(expected = "no change can be announced")]
fn leavers_that_stop_before_they_have_given_the_peaks_hold_up_no_change() {
    assert!(keeps_its_history(true), "no change can be announced");
}
