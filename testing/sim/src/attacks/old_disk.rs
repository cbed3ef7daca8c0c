//! When a validator trusts its log, which may be old, and what the oracle then makes of it.

use tidewater_chain::{SignedVote, Stake, Vote, Window};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Message, Phase};

use super::{script, status};
use crate::cluster::Cluster;
use crate::disk::{Disk, Mishap};
use crate::faults::Fault;
use crate::network::Weather;
use crate::plan::{Blunder, Plan};
use crate::world::World;
use crate::{MS, Micros, SECOND};

fn censor(censored: fn(usize, &Message) -> bool) -> Fault {
    Fault::Weather(Weather { censored: Some(censored), ..Weather::default() })
}

fn is_of_a_block(message: &Message) -> bool {
    use Message::{Block, Piece, Relay, RepairedPiece};
    matches!(message, Relay { .. } | Piece(_) | RepairedPiece(_) | Block(_))
}

/// Gives validator 0, which is down, the disk that `init` made. Its machine has been down too, so it has no anchor, unless
/// the plan puts that back as well.
fn restore_first_disk(world: &mut World) {
    world.hosts[0].disk = Disk::new(&world.cluster.chain);
    world.hosts[0].disk.reboot();
}

const MISLED: Option<Blunder> = Some(Blunder::RolledBackAnchor);

/// Validator 0 votes to skip the first windows, and stops. The rest skip on, until they have dropped those votes. They
/// then stall, and it comes back with the disk and the anchor that `init` made. It learns of no early certificate, which would give it
/// away, and of no long run of skipped windows, so it finds itself ready in the first window.
#[test]
fn it_does_not_resume_where_its_peers_no_longer_keep_votes() {
    let (stall_at, back_at) = (40 * SECOND, 41 * SECOND);
    let stall = censor(|_, message| match message {
        Message::Certificate(certificate) => {
            certificate.claim.slot() < 40 || certificate.claim.slot() % 16 == 2
        }
        _ => matches!(message, Message::Votes(_)) || is_of_a_block(message),
    });
    let faults = vec![
        (0, censor(|_, message| is_of_a_block(message))),
        (3 * SECOND, Fault::Crash { host: 0, after_commands: 0 }),
        (stall_at, stall),
        (back_at, Fault::Restart(0, Some(Mishap::Old))),
    ];
    let plan = |seed| Plan {
        faults: faults.clone(),
        forgetful: vec![0],
        blunder: MISLED,
        heal_at: 50 * SECOND,
        ..Plan::calm(seed, vec![12, 19, 35, 34])
    };
    // As the first leader it would vote for its own block.
    let plan = (0..).map(plan).find(|plan| Cluster::new(plan).chain.leader(1) != 0).unwrap();
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(stall_at), Ok(()));
    let first_votes = |world: &World| world.hosts[0].disk.recover().votes.into_iter().map(|it| it.vote);
    assert!(first_votes(&world).any(|vote| vote == Vote::Skip(1)));
    restore_first_disk(&mut world);

    assert_eq!(world.run_until(plan.heal_at - SECOND), Ok(()));
    let ours = status(&world, 0);
    assert_eq!((ours.phase, ours.window), (Phase::Voting, Window::of(1)));
    assert_eq!(first_votes(&world).next(), None);
    assert_eq!(world.run_until(Micros::MAX), Ok(()));
}

/// The exact assumption. The first leader votes for its block, and nobody else sees either. All lose power, and it comes
/// back with the disk and the anchor that `init` made, so it makes another block. The witnesses have spoken for the first, so
/// it then votes to skip. It counts as Byzantine for this, but every other rule still binds it, and with 11% it breaks no promise.
#[test]
fn one_whose_lost_votes_nobody_holds_may_vote_twice_and_the_chain_stays_whole() {
    let heal_at = 2 * SECOND;
    let unheard = censor(|_, message| matches!(message, Message::Votes(_)) || is_of_a_block(message));
    let mut faults = vec![(0, unheard)];
    faults.extend((0..5).map(|host| (heal_at, Fault::Restart(host, (host == 0).then_some(Mishap::Old)))));
    let plan = |seed| Plan {
        faults: faults.clone(),
        forgetful: vec![0],
        blunder: MISLED,
        heal_at,
        transfers_per_s: 100,
        ..Plan::calm(seed, vec![11, 22, 22, 22, 23])
    };
    // Sometimes the others have skipped the slot before it votes at all.
    let mut twice = 0;
    for plan in (0..).map(plan).filter(|plan| Cluster::new(plan).chain.leader(1) == 0).take(12) {
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        // Its vote waits for the witnesses, who are as far away as the seed has put them.
        while world.now < heal_at && !world.oracle.paths.has("vote: notar") {
            assert_eq!(world.run_until(world.now + MS), Ok(()));
        }
        assert_eq!((0..5).try_for_each(|host| world.crash(host)), Ok(()));
        let lost = world.hosts[0].disk.recover().votes.into_iter().find_map(|signed| match signed.vote {
            Vote::Notar(block) => Some(block),
            _ => None,
        });
        restore_first_disk(&mut world);
        let lost = lost.expect("it voted");
        let conflicts = |it: &SignedVote| it.vote.conflicts_with(&Vote::Notar(lost));
        let has_voted_twice = |world: &World| world.hosts[0].disk.recover().votes.iter().any(conflicts);
        while !has_voted_twice(&world) && world.now < heal_at + 3 * SECOND {
            assert_eq!(world.run_until(world.now + 10 * MS), Ok(()));
        }
        twice += usize::from(has_voted_twice(&world));
        assert_eq!(world.run_until(Micros::MAX), Ok(()));
        assert_ne!(world.hosts[1].disk.finals()[0].block.id(), lost);
    }
    assert!(twice >= 6, "it voted twice in only {twice} runs");
}

/// The same, but validator 4 has the lost vote, and suffers these faults. Says whether validator 0 resumes without that vote,
/// and whether a peer shows its disk to be old.
fn with_one_holder(blunder: Option<Blunder>, faults_of_4: &[(Micros, Fault)]) -> (bool, bool) {
    let back_at = 2 * SECOND;
    let only_4 =
        censor(|to, message| (to != 4 && matches!(message, Message::Votes(_))) || is_of_a_block(message));
    let mut faults = vec![(0, only_4), (back_at, Fault::Weather(Weather::default()))];
    faults.extend_from_slice(faults_of_4);
    faults.extend((0..4).map(|host| (back_at, Fault::Restart(host, (host == 0).then_some(Mishap::Old)))));
    let is_wiped = faults_of_4.iter().any(|(_, fault)| matches!(fault, Fault::Restart(_, Some(_))));
    let plan = |seed| Plan {
        faults: faults.clone(),
        forgetful: if is_wiped { vec![0, 4] } else { vec![0] },
        blunder,
        heal_at: 6 * SECOND,
        ..Plan::calm(seed, vec![11, 23, 23, 23, 20])
    };
    let plan = (0..).map(plan).find(|plan| Cluster::new(plan).chain.leader(1) == 0).unwrap();
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    while !world.oracle.paths.has("vote: notar") {
        assert_eq!(world.run_until(world.now + MS), Ok(()));
    }
    assert_eq!((0..4).try_for_each(|host| world.crash(host)), Ok(()));
    restore_first_disk(&mut world);
    assert_eq!(world.run_until(Micros::MAX), Ok(()));
    let paths = &world.oracle.paths;
    (paths.has("old disk: trusted by a blunder, and excused"), paths.has("old_disk"))
}

#[test]
fn a_holder_of_a_lost_vote_shows_the_disk_to_be_old() {
    assert_eq!(with_one_holder(MISLED, &[]), (false, true));
}

#[test]
fn a_holder_that_has_lost_its_own_log_shows_the_vote_all_the_same() {
    let wiped = [Fault::Crash { host: 4, after_commands: 0 }, Fault::Restart(4, Some(Mishap::Empty))];
    assert_eq!(with_one_holder(MISLED, &wiped.map(|fault| (0, fault))), (false, true));
}

/// Validator 1 restarts. The others that answer hold under 60%, and the liar's votes keep the chain moving, so neither a fence
/// nor a stall comes. Returns its phase 2 s later, and 20 s later.
fn beside_a_mute_liar(stakes: &[Stake], mishap: Option<Mishap>) -> [Phase; 2] {
    let heal_at = 4 * SECOND;
    let faults =
        vec![(3 * SECOND, Fault::Crash { host: 1, after_commands: 0 }), (heal_at, Fault::Restart(1, mishap))];
    let plan = Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        faults,
        heal_at,
        ..Plan::calm(0, stakes.to_vec())
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(2 * SECOND), Ok(()));
    let mute = |_, _: &_, message| Some(message).filter(|it| !matches!(it, Message::Welcome(_)));
    script(&mut world, 0, Box::new(mute), Box::new(|_, _, _, _| ()));
    [2, 20].map(|seconds| {
        assert_eq!(world.run_until(heal_at + seconds * SECOND), Ok(()));
        status(&world, 1).phase
    })
}

#[test]
fn a_liar_that_votes_but_never_answers_cannot_keep_a_log_out() {
    assert_eq!(beside_a_mute_liar(&[19, 27, 27, 27], None), [Phase::Observing, Phase::Voting]);
}

#[test]
fn nor_can_it_have_a_missing_one_trusted() {
    assert!(!beside_a_mute_liar(&[19, 27, 27, 27], Some(Mishap::Empty)).contains(&Phase::Voting));
}

#[test]
fn an_old_disk_casts_no_second_vote_though_the_holder_of_the_first_is_frozen() {
    let frozen = [(1_500 * MS, Fault::Pause(4, 4 * SECOND))];
    assert!(!with_one_holder(None, &frozen).0);
    assert!(with_one_holder(MISLED, &frozen).0, "the control");
}

/// Promise 4. A fifth has crashed and the liar says nothing, so the chain needs validator 2. It is killed, and started
/// again on the very disk that it had.
#[test]
fn an_intact_disk_needs_no_operator_beside_a_crashed_fifth_and_a_silent_liar() {
    let back_at = 9 * SECOND;
    let crash = |at, host| (at, Fault::Crash { host, after_commands: 0 });
    let faults = vec![
        crash(3 * SECOND, 0),
        crash(3 * SECOND, 1),
        crash(8 * SECOND, 2),
        (back_at, Fault::Restart(2, None)),
    ];
    let waits = Vec::from_iter((0..12).map(|seed| {
        let plan = Plan {
            faults: faults.clone(),
            heal_at: 100 * SECOND,
            ..Plan::calm(seed, vec![19, 20, 2, 30, 29])
        };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(back_at - MS), Ok(()));
        let stalled_in = status(&world, 3).window;
        let reach =
            |world: &World| world.hosts[3].disk.recover().certificates.len() + world.oracle.height() as usize;
        let stalled = (stalled_in, reach(&world));
        while (status(&world, 3).window, reach(&world)) == stalled && world.now < back_at + 30 * SECOND {
            assert_eq!(world.run_until(world.now + 10 * MS), Ok(()));
        }
        ((world.now - back_at) / MS, world.oracle.paths.has("confirmed"))
    }));
    assert!(waits.iter().all(|&(ms, is_confirmed)| ms < 2_000 && !is_confirmed), "{waits:?}");
}
