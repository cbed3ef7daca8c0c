//! What a witness has said is in no log, and a reboot takes the only record. A lying leader shows another seal to witnesses
//! that have restarted.

use tidewater_chain::{Header, Window};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Command, Event, Message, Phase, Priority, Recipients, SealedHeader};

use super::{script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{MS, Micros, SECOND};

/// The honest all lose power `cut_after` the first of them is ready for the liar's window. The oracle hears each word.
fn speak_once(window: Window, cut_after: Micros) {
    let (honest, heal_at, slot) = (1..4, 7 * SECOND, window.first());
    let plan = |seed| Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        faults: honest.clone().map(|host| (5 * SECOND, Fault::Restart(host, None))).collect(),
        heal_at,
        ..Plan::calm(seed, vec![19, 27, 27, 27])
    };
    let leads =
        |plan: &Plan| [1, slot].map(|slot| Cluster::new(plan).chain.leader(slot) == 0) == [slot == 1, true];
    for (plan, reboot_percent) in
        (0..).map(plan).filter(leads).take(40).flat_map(|it| [(it.clone(), 0), (it, 100)])
    {
        let plan = Plan { reboot_percent, ..plan };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(if slot == 1 { 100 * MS } else { SECOND }), Ok(()));
        // The hellos of the launch must be over, for the liar takes one for a restart.
        while honest.clone().any(|host| status(&world, host).phase != Phase::Voting) {
            assert_eq!(world.run_until(world.now + MS), Ok(()));
        }
        let seals = [1, 2].map(|slices| {
            let header = Header { slot, slices, ..Header::GENESIS };
            Box::new(SealedHeader::new(header.id(&cluster.chain.id()), header, &*cluster.signer(0)))
        });
        let mut has_restarted = false;
        let show_seal = move |_, _: &_, event: &Event, out: &mut Vec<Command>| {
            let Event::Message { from, message } = event else { return };
            has_restarted |= matches!(message, Message::Hello(_));
            let messages = vec![Message::Seal(seals[usize::from(has_restarted)].clone())];
            out.push(Command::Send { to: Recipients::One(*from), priority: Priority::Urgent, messages });
        };
        let say_little = |_, _: &_, message| match message {
            Message::Witnessed(..) | Message::Words(..) | Message::Seal(_) => None,
            other => withhold(other, |_| false),
        };
        script(&mut world, 0, Box::new(say_little), Box::new(show_seal));
        while honest.clone().all(|host| status(&world, host).window < window) {
            assert_eq!(world.run_until(world.now + 1), Ok(()));
        }
        assert_eq!(world.run_until(world.now + cut_after), Ok(()));
        assert_eq!(honest.clone().try_for_each(|host| world.crash(host)), Ok(()));
        // So that they resume with no more than their logs tell them.
        world.network.weather.censored = Some(|_, it| matches!(it, Message::Votes(_)));
        assert_eq!(world.run_until(Micros::MAX), Ok(()), "seed {}", plan.seed);
    }
}

#[test]
fn witnesses_that_resume_from_their_logs_do_not_speak_again() {
    speak_once(Window(2), 30 * MS);
}

#[test]
fn nor_does_one_whose_log_lost_the_certificate_that_made_the_window_ready() {
    speak_once(Window(2), 0);
}

/// Nobody has voted yet, so it is like the chain's beginning.
#[test]
fn nor_does_one_that_restarts_in_the_first_window() {
    speak_once(Window(1), 300 * MS);
}
