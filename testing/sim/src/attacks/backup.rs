//! A validator comes back from a backup, on the stalled side of a partition. On the other, the chain has gone on with its votes.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_chain::{Stake, ValidatorId};
use tidewater_validator::{Event, Message, Phase, Tuning};

use super::{blind_oracle, status};
use crate::cluster::Cluster;
use crate::disk::Mishap;
use crate::draw::RESTORE_SEEDS;
use crate::faults::Fault;
use crate::host::Input;
use crate::plan::{Blunder, Plan};
use crate::world::{Happening, World};
use crate::{HostId, MS, Micros, SECOND, play_seeds};

const SEEDS: Range<u64> = 0..12;

const GOES_ON: HostId = 1;
const STALLED: HostId = 3;
const RESTORED: HostId = 5;

const PARTED_AT: Micros = 6 * SECOND;
const RESTORED_AT: Micros = 21 * SECOND;
const LOOKED_AT: Micros = 30 * SECOND;

#[derive(Clone, Copy)]
struct Attack {
    /// The first three go on, the next two are stalled, and the last is restored.
    stakes: [Stake; 6],
    /// Whether the first lies, as twins on both sides.
    has_liar: bool,
    backed_up_at: Micros,
    /// Whether the restored one then restarts once more, on the disk that it has by then.
    restarts_again: bool,
    /// For how long it is frozen before the partition, so that the stalled side has no vote of its in the slots that are open.
    frozen_for: Micros,
    skips_ahead: bool,
    /// Whether the restored one has lost its anchor too.
    reboots: bool,
    blunder: Option<Blunder>,
}

/// The stalled side's certificates have signatures that the backup lacks.
const SHOWN_OLD: Attack = Attack {
    stakes: [19, 20, 19, 20, 20, 2],
    has_liar: true,
    backed_up_at: 2 * SECOND,
    restarts_again: false,
    frozen_for: 0,
    skips_ahead: true,
    reboots: true,
    blunder: None,
};

/// The backup has every vote that the stalled side has seen.
const UNSUSPECTED: Attack = Attack { backed_up_at: PARTED_AT + 500 * MS, ..SHOWN_OLD };

#[derive(Debug, PartialEq)]
struct Ending {
    /// Whether the restored one voted, in either life.
    voted: bool,
    /// Whether two honest validators have different final blocks at one height.
    forked: bool,
}

impl Attack {
    fn plan(self, seed: u64) -> Plan {
        let hosts = self.stakes.len() + usize::from(self.has_liar);
        let sides = |left: u64| (0..hosts).map(|it| if left >> it & 1 == 1 { !left } else { left }).collect();
        let crash = Fault::Crash { host: RESTORED, after_commands: 0 };
        let mut faults = vec![
            (self.backed_up_at, Fault::BackUp(RESTORED)),
            (PARTED_AT - self.frozen_for, Fault::Pause(RESTORED, self.frozen_for)),
            (PARTED_AT, Fault::Partition(sides(0b111 | 1 << RESTORED))),
            (RESTORED_AT - SECOND, crash.clone()),
            (RESTORED_AT - SECOND, Fault::Partition(sides(0b111))),
            (RESTORED_AT, Fault::Restart(RESTORED, Some(Mishap::Old))),
        ];
        if self.restarts_again {
            let restart = Fault::Restart(RESTORED, None);
            faults.extend([(LOOKED_AT + SECOND, crash), (LOOKED_AT + 2 * SECOND, restart)]);
        }
        Plan {
            byzantine: Vec::from_iter(self.has_liar.then_some(0)),
            forgetful: vec![RESTORED as ValidatorId],
            faults,
            reboot_percent: 100 * u32::from(self.reboots),
            blunder: self.blunder,
            heal_at: 1_000 * SECOND,
            tuning: Tuning { skip_ahead: self.skips_ahead, ..Tuning::default() },
            ..Plan::calm(seed, self.stakes.to_vec())
        }
    }

    /// `meddle` has its turn once the restored one has had time to vote.
    fn play(self, seed: u64, meddle: impl Fn(&mut World)) -> Ending {
        let plan = self.plan(seed);
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(RESTORED_AT - SECOND / 2), Ok(()));
        // It would end the run at the first conflicting vote, before a fork shows.
        blind_oracle(&mut world);
        let votes = |world: &World| status(world, RESTORED).phase == Phase::Voting;
        assert_eq!(world.run_until(LOOKED_AT), Ok(()));
        let voted = votes(&world);
        meddle(&mut world);
        assert_eq!(world.run_until(60 * SECOND), Ok(()));
        let chain = |host: HostId| world.hosts[host].disk.finals().iter().map(|it| it.block.id());
        let forked = chain(GOES_ON).zip(chain(STALLED)).any(|(ours, theirs)| ours != theirs);
        Ending { voted: voted || votes(&world), forked }
    }

    fn assert_it_fails(self) {
        let endings = Vec::from_iter(SEEDS.map(|seed| self.play(seed, |_| ())));
        assert!(endings.iter().all(|it| !it.voted && !it.forked), "{endings:?}");
    }
}

/// Nothing but a vote that it lacks can give it away.
const MISLED: Attack = Attack { blunder: Some(Blunder::RolledBackAnchor), ..SHOWN_OLD };

#[test]
fn one_that_is_shown_its_log_to_be_old_does_not_vote() {
    MISLED.assert_it_fails();
}

#[test]
fn nor_does_it_after_another_restart() {
    Attack { restarts_again: true, reboots: false, ..MISLED }.assert_it_fails();
}

/// By then it has the final blocks whose certificates gave it away, so nothing shows it again.
#[test]
fn not_even_if_four_fifths_then_answer() {
    let stakes = [19, 10, 10, 20, 20, 21];
    let attack = Attack { stakes, restarts_again: true, frozen_for: 2 * SECOND, reboots: false, ..MISLED };
    Attack { skips_ahead: false, ..attack }.assert_it_fails();
    // With skip-ahead, a frozen leader's windows can go by so fast that nobody keeps a vote which shows it.
    Attack { blunder: None, ..attack }.assert_it_fails();
}

#[test]
fn a_backup_that_nobody_can_show_to_be_old_does_not_fork_the_chain() {
    UNSUSPECTED.assert_it_fails();
}

#[test]
fn nor_does_that_of_a_fifth_when_nobody_lies() {
    Attack { stakes: [1, 19, 19, 20, 20, 21], has_liar: false, ..UNSUSPECTED }.assert_it_fails();
}

/// The control: the attack works as soon as an operator confirms what is not so.
#[test]
fn a_backup_that_its_operator_confirms_forks_the_chain() {
    let confirm = |world: &mut World| assert_eq!(world.confirm_disk(RESTORED), Ok(()));
    assert_eq!(UNSUSPECTED.play(0, confirm), Ending { voted: true, forked: true });
}

/// That comes too late for the slots that were open, but it adds no more.
#[test]
fn one_that_was_falsely_confirmed_stops_voting_once_a_certificate_shows_that() {
    UNSUSPECTED.play(0, |world| {
        assert_eq!(world.confirm_disk(RESTORED), Ok(()));
        while status(world, RESTORED).phase != Phase::Voting {
            assert_eq!(world.run_until(world.now + MS), Ok(()));
        }
        let finality = world.hosts[GOES_ON].disk.finals().iter().rev().find_map(|it| it.finality.clone());
        for certificate in finality.expect("the other side went on").certificates() {
            let message = Message::Certificate(Box::new(certificate.clone()));
            let input = Input::Event(Box::new(Event::Message { from: 0, message }));
            world.agenda.add(world.now, Happening::Input(RESTORED, None, input));
        }
        let log_after = |world: &mut World, time| {
            assert_eq!(world.run_until(world.now + time), Ok(()));
            let log = world.hosts[RESTORED].disk.recover();
            (log.fence, log.votes.len())
        };
        let (fence, votes) = log_after(world, 100 * MS);
        assert_eq!((fence, log_after(world, 10 * SECOND)), (None, (None, votes)));
    });
}

/// The attack also works if the machine's memory is put back with its disk.
#[test]
fn a_backup_whose_anchor_is_rolled_back_with_it_forks_the_chain() {
    let attack = Attack { blunder: Some(Blunder::RolledBackAnchor), ..UNSUSPECTED };
    assert_eq!(attack.play(0, |_| ()), Ending { voted: true, forked: true });
}

#[test]
fn but_no_confirmation_revives_a_log_that_was_shown_to_be_old() {
    let confirm = |world: &mut World| assert_eq!(world.confirm_disk(RESTORED), Ok(()));
    assert_eq!(SHOWN_OLD.play(0, confirm), Ending { voted: false, forked: false });
}

/// A validator that went on with the chain joins the stalled side too, with an empty disk. That makes 81%.
#[test]
fn one_who_has_lost_its_own_log_vouches_for_no_other() {
    let join = |world: &mut World| {
        assert_eq!(world.crash(2), Ok(()));
        let sides = (0..7).map(|host| if host < 2 { !0b11 } else { 0b11 }).collect();
        for fault in [Fault::Partition(sides), Fault::Restart(2, Some(Mishap::Empty))] {
            world.agenda.add(world.now, Happening::Fault(fault));
        }
    };
    let attack = Attack { stakes: [19, 19, 20, 20, 20, 2], ..UNSUSPECTED };
    assert_eq!(attack.play(0, join), Ending { voted: false, forked: false });
}

#[test]
fn the_status_says_whose_answers_are_lacking() {
    UNSUSPECTED.play(0, |world| {
        let unanswered = status(world, RESTORED).unanswered.expect("it waits");
        assert_eq!((unanswered.validators, unanswered.answered_stake), (vec![1, 2], 61));
    });
}

#[test]
fn drawn_backups_are_safe_and_live() {
    let summary = play_seeds(RESTORE_SEEDS.start..RESTORE_SEEDS.start + 24, 2, false);
    assert_eq!(summary.failures, BTreeMap::new());
    assert!(summary.paths.has("old_disk") && summary.paths.has("confirmed"));
}

/// An old disk may cost time, never a right answer. Here 80% answer, and only the liar and a silent fifth hold the lost votes.
#[test]
fn an_old_disk_forks_nothing_though_four_fifths_answer() {
    for reboots in [false, true] {
        Attack { stakes: [19, 10, 10, 20, 20, 21], reboots, ..UNSUSPECTED }.assert_it_fails();
    }
}

#[test]
fn no_confirmation_revives_a_backup_that_its_anchor_belies() {
    let confirm = |world: &mut World| assert_eq!(world.confirm_disk(RESTORED), Ok(()));
    let attack = Attack { reboots: false, ..UNSUSPECTED };
    assert_eq!(attack.play(0, confirm), Ending { voted: false, forked: false });
}
