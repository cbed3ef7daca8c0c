//! A validator that has lost its log must not take its fence from anyone who may have lost theirs, least of all itself.
//!
//! The liar holds 19%, and runs as twins on both sides of a partition. With it, the chain goes on among 60%. Some of
//! those then lose their disks, and come back on the other side, where 40% have been stalled all along.

use std::collections::BTreeMap;

use tidewater_chain::{Stake, ValidatorId, Window};
use tidewater_validator::{Command, Event, Message, Recipients};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use super::{script, status};
use crate::cluster::Cluster;
use crate::disk::{Disk, Mishap};
use crate::faults::Fault;
use crate::host::Input;
use crate::plan::Plan;
use crate::world::{Happening, World};
use crate::{HostId, SECOND};

/// The liar, two that go on and two that are stalled. The forgetful come after them, and the liar's twin is last.
const STAKES: [Stake; 5] = [19, 20, 19, 20, 20];
const GOES_ON: HostId = 1;
const STALLED: HostId = 3;

/// Each of the `forgetful` has a stake, and a mishap that befalls a copy of its disk from the day of `init`.
fn assert_one_chain(forgetful: &[(Stake, Mishap)]) {
    let stakes: Vec<_> = STAKES.into_iter().chain(forgetful.iter().map(|(stake, _)| *stake)).collect();
    let (movers, twin) = (STAKES.len()..stakes.len(), stakes.len());
    let sides = |left: u64| (0..=twin).map(|host| if left >> host & 1 == 1 { !left } else { left }).collect();
    let with_movers = movers.clone().fold(0b111, |left, host| left | 1 << host);
    let mut faults = vec![
        (3 * SECOND, Fault::Partition(sides(with_movers))),
        (40 * SECOND, Fault::Partition(sides(0b111))),
    ];
    for (host, &(_, mishap)) in movers.clone().zip(forgetful) {
        faults.push((40 * SECOND, Fault::Crash { host, after_commands: 0 }));
        faults.push((41 * SECOND, Fault::Restart(host, Some(mishap))));
    }
    let plan = Plan {
        byzantine: vec![0],
        forgetful: movers.clone().map(|host| host as ValidatorId).collect(),
        faults,
        heal_at: 1_000 * SECOND,
        ..Plan::calm(1, stakes)
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(40 * SECOND + SECOND / 2), Ok(()));
    movers.for_each(|host| world.hosts[host].disk = Disk::new(&cluster.chain));
    assert_eq!(world.run_until(45 * SECOND), Ok(()));

    show_the_true_chain_up_to_the_fence(&mut world, twin);
    let verdict = world.run_until(90 * SECOND);
    let chain = |host: HostId| world.hosts[host].disk.finals().iter().map(|it| it.block.id());
    let fork = chain(GOES_ON).zip(chain(STALLED)).find(|(ours, theirs)| ours != theirs);
    assert_eq!((verdict, fork), (Ok(()), None));
}

/// The `liar` takes the stalled side just past where a fence from its answers would stand, and no further.
fn show_the_true_chain_up_to_the_fence(world: &mut World, liar: HostId) {
    let fence = Window::of(status(world, STALLED).finalized_slot).plus(2 * SKIP_AHEAD_WINDOWS + 4).first();
    let finals = world.hosts[GOES_ON].disk.finals();
    let blocks: BTreeMap<_, _> = finals.iter().map(|it| (it.block.id(), it.block.clone())).collect();
    let mut beyond = finals.iter().filter(|it| it.block.id().slot >= Window::of(fence).last());
    let finality = beyond.find_map(|it| it.finality.clone()).expect("the other side went much further");
    let serve = move |_, _: &_, event: &Event, out: &mut Vec<Command>| {
        if let Event::Message { from, message: Message::WantBlock(request) } = event
            && let Some(block) = blocks.get(&request.block())
        {
            let messages: Vec<_> = request.answer(block).into_iter().map(Message::Block).collect();
            let (to, priority) = (Recipients::One(*from), messages[0].priority());
            out.push(Command::Send { to, priority, messages });
        }
    };
    script(world, liar, Box::new(|_, _, message| Some(message)), Box::new(serve));
    for certificate in finality.certificates() {
        let message = Message::Certificate(Box::new(certificate.clone()));
        let input = Input::Event(Box::new(Event::Message { from: 0, message }));
        world.agenda.add(world.now, Happening::Input(STALLED, None, input));
    }
}

#[test]
fn an_empty_disk_never_contradicts_its_earlier_self() {
    assert_one_chain(&[(2, Mishap::Empty)]);
}

#[test]
fn nor_does_a_damaged_one() {
    assert_one_chain(&[(2, Mishap::Damaged)]);
}

/// The stalled side's certificates have its signature, so it finds out.
#[test]
fn nor_does_one_that_is_shown_to_be_old() {
    assert_one_chain(&[(2, Mishap::Old)]);
}

#[test]
fn nor_does_an_empty_one_that_an_old_one_has_answered() {
    assert_one_chain(&[(1, Mishap::Empty), (1, Mishap::Old)]);
}
