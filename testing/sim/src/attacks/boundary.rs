//! Changes of committee, each with one thing going wrong at the boundary.

use std::collections::BTreeMap;

use tidewater_chain::{
    BlockKind, Claim, Payment, Reference, SLOTS_PER_EPOCH, SLOTS_PER_WINDOW, SignedVote, Signer, Vote,
    epoch_of,
};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Command, Event, Machine, Message, Phase, Time, Validator};

use crate::cluster::Cluster;
use crate::crypto::StandInSigner;
use crate::disk::Mishap;
use crate::faults::Fault;
use crate::network::Weather;
use crate::plan::Plan;
use crate::succession::Step::{Admit, BlockLimit, ReplaceKeys, SetStake};
use crate::succession::{Moment, Succession};
use crate::world::World;
use crate::{MS, Micros, SECOND, play};

const MOMENTS: [Moment; 5] = [Moment::Announced, Moment::Known, Moment::Near, Moment::Ended, Moment::Begun];

/// Five founders admit one, remove one and replace the keys of a third.
fn usual() -> Succession {
    Succession::calm(vec![1; 5], vec![vec![Admit(1), SetStake(0, 0), ReplaceKeys(1)]])
}

fn turnover() -> Succession {
    let steps = (0..4).flat_map(|id| [SetStake(id, 0), Admit(1)]);
    Succession { leavers_stop: true, ..Succession::calm(vec![1; 4], vec![steps.collect()]) }
}

/// Plays `plan` to its end, which is in its last epoch, and requires that it has taken `path`.
fn passes(plan: &Plan, path: &str) {
    let (verdict, summary) = play(plan, false);
    assert_eq!(verdict, Ok(()), "seed {}", plan.seed);
    assert!(summary.paths.to_string().contains(path), "seed {} never reaches \"{path}\"", plan.seed);
}

fn outage(
    hosts: std::ops::Range<usize>,
    moment: Moment,
    after_commands: u32,
    mishap: Option<Mishap>,
) -> Vec<(u32, Moment, Micros, Fault)> {
    let faults = hosts.flat_map(|host| {
        [(0, Fault::Crash { host, after_commands }), (SECOND, Fault::Restart(host, mishap))]
    });
    faults.map(|(after, fault)| (1, moment, after, fault)).collect()
}

/// The longest that any transfer waits, of those that a member of both committees takes every 50 ms, and the boundary's slot.
fn slowest_transfer(plan: &Plan) -> (Micros, u64) {
    let cluster = Cluster::new(plan);
    let (mut world, mut waiting, mut slowest) = (World::new(plan, &cluster, false), BTreeMap::new(), 0);
    for step in 300..plan.heal_at / (10 * MS) {
        assert_eq!(world.run_until(step * 10 * MS), Ok(()));
        if step % 5 == 0 {
            let (sender, receiver, reference) =
                (cluster.address(0), cluster.address(1), Reference(u128::from(step).to_le_bytes()));
            let payment =
                Payment { sender, receiver, amount: 1, reference, expires: world.oracle.height() + 5 };
            waiting.insert(reference, world.now);
            world.hand_in(2 + step as usize % 3, vec![cluster.sign(0, payment)]).unwrap();
        }
        for transfer in world.oracle.blocks().iter().rev().take(4).flat_map(|it| it.body().transfers()) {
            waiting.remove(&transfer.payment.reference);
        }
        slowest = waiting.values().map(|at| world.now - at).fold(slowest, Micros::max);
    }
    let headers = Vec::from_iter(world.oracle.blocks().iter().map(|it| *it.header()));
    let [announced] = Vec::from_iter(headers.iter().filter(|it| it.kind() != BlockKind::Ordinary))[..] else {
        panic!("{headers:?}")
    };
    assert!(matches!(announced.kind(), BlockKind::Reconfiguration(_)));
    let boundary = headers.iter().rfind(|it| epoch_of(it.slot) == 0).unwrap();
    assert_eq!(boundary.height, announced.height.next_multiple_of(4) + 32);
    assert!(headers.last().unwrap().height > boundary.height + 4);
    (slowest, boundary.slot)
}

#[test]
fn no_transfer_waits_long_at_a_calm_boundary() {
    for seed in 0..4 {
        let (slowest, slot) = slowest_transfer(&Plan {
            transfers_per_s: 0,
            heal_at: 36 * SECOND,
            ..Plan::changing(seed, usual(), 8)
        });
        println!(
            "seed {seed}: {} ms, with the boundary in slot {} of its window",
            slowest / MS,
            slot % SLOTS_PER_WINDOW
        );
        assert!(slowest <= 1_300 * MS, "seed {seed}: {} ms", slowest / MS);
    }
}

#[test]
fn a_raised_block_limit_gives_fuller_blocks_from_the_boundary_on() {
    let succession = Succession::calm(vec![1; 2], vec![vec![BlockLimit(250)], vec![BlockLimit(2000)]]);
    let plan = Plan { transfers_per_s: 0, ..Plan::changing(0, succession, 8) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    for burst in 1..plan.heal_at / (4 * SECOND) {
        assert_eq!(world.run_until(burst * 4 * SECOND), Ok(()));
        let (sender, receiver, expires) = (cluster.address(0), cluster.address(1), world.oracle.height() + 6);
        let pay = |line| {
            let reference = Reference(u128::from(burst * 1000 + line).to_le_bytes());
            cluster.sign(0, Payment { sender, receiver, amount: 1, reference, expires })
        };
        world.hand_in(0, (0..600).map(pay).collect()).unwrap();
    }
    let fullest = |epoch| {
        let headers = world.oracle.blocks().iter().map(|it| it.header());
        headers.filter(|it| epoch_of(it.slot) == epoch).map(|it| it.transfers).max()
    };
    assert_eq!([1, 2].map(fullest), [Some(250), Some(600)]);
}

#[test]
fn a_committee_that_shares_nobody_goes_on_when_all_founders_stop_at_its_first_block() {
    (0..2).for_each(|seed| passes(&Plan::changing(seed, turnover(), 4), "ended by its boundary block"));
}

#[test]
fn newcomers_who_start_after_the_boundary_revive_a_chain_that_needs_them() {
    let succession =
        Succession { lateness: 12 * SECOND, ..Succession::calm(vec![1], vec![vec![Admit(1); 3]]) };
    passes(&Plan::changing(0, succession, 4), "resumed_from_log");
}

#[test]
fn a_boundary_that_only_a_suffix_block_has_made_final_is_committed_after_a_restart_of_all() {
    for (seed, stifled) in [(0, 1), (1, 12)] {
        let succession = Succession { stifled, ambushes: outage(0..7, Moment::Ended, 6, None), ..usual() };
        passes(&Plan::changing(seed, succession, 4), "ended by a suffix block");
    }
}

#[test]
fn an_activation_delay_with_no_final_block_gives_newcomers_no_warning_and_only_costs_time() {
    passes(
        &Plan::changing(0, Succession { stifled: 1_000, ..turnover() }, 4),
        "a change is proven by a suffix block",
    );
}

#[test]
fn a_power_cut_of_all_at_each_moment_loses_neither_the_change_nor_the_end() {
    for (seed, moment) in (0..).zip(MOMENTS) {
        let succession = Succession { ambushes: outage(0..7, moment, 3 * seed as u32, None), ..usual() };
        passes(&Plan::changing(seed, succession, 4), "epoch: ended");
    }
}

#[test]
fn one_that_loses_its_disk_after_voting_in_the_new_epoch_takes_a_fence_there() {
    let succession = Succession { ambushes: outage(2..3, Moment::Begun, 0, Some(Mishap::Empty)), ..usual() };
    passes(&Plan { forgetful: vec![2], ..Plan::changing(0, succession, 4) }, "fenced");
}

#[test]
fn a_member_that_sleeps_through_three_epochs_fetches_their_proofs_from_its_peers() {
    let succession =
        Succession::calm(vec![1; 5], vec![vec![ReplaceKeys(0)], vec![ReplaceKeys(1)], vec![Admit(1)]]);
    let mut plan = Plan { is_join: true, most_spare_blocks: Some(0), ..Plan::changing(0, succession, 4) };
    plan.faults = vec![
        (SECOND, Fault::Crash { host: 4, after_commands: 0 }),
        (plan.heal_at - 1, Fault::Restart(4, None)),
    ];
    passes(&plan, "snapshot: ");
}

/// Nothing but a suffix block is final, so every ledger is a whole activation delay behind the boundary. The newcomers are late, so
/// two fifths of the stake are missing at first.
#[test]
fn leaders_do_not_give_up_their_windows_for_a_lag_that_only_their_blocks_can_end() {
    let succession = Succession { stifled: 1_000, lateness: 15 * SECOND, ..usual() };
    let plan = |seed| Plan::changing(seed, succession.clone(), 16);
    for plan in (0..2).map(plan) {
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(Micros::MAX), Ok(()));
        let first = world.oracle.blocks().iter().find(|it| epoch_of(it.id().slot) == 1).unwrap();
        assert!(first.header().skipped_slots().count() < 64, "{:?}", first.header());
    }
}

/// The second change needs late newcomers, and all members restart at its boundary. They have leapt, and the founders were switched
/// off before their release, so no peer has the first blocks.
fn restart_before_newcomers() -> Succession {
    let changes = [turnover().changes, vec![vec![Admit(2), Admit(2)]]].concat();
    let ambushes = outage(4..8, Moment::Ended, 0, None)
        .into_iter()
        .map(|(_, moment, after, it)| (2, moment, after + SECOND, it));
    let (ambushes, lateness) = (ambushes.collect(), 15 * SECOND);
    Succession { ambushes, lateness, leavers_stop: true, ..Succession::calm(vec![1; 4], changes) }
}

fn for_a_minute(succession: Succession) -> Plan {
    Plan { heal_at: 60 * SECOND, ..Plan::changing(0, succession, 4) }
}

#[test]
fn a_chain_that_waits_at_a_boundary_for_its_newcomers_certifies_that_snapshot_again_after_a_restart_of_all() {
    passes(&for_a_minute(restart_before_newcomers()), "snapshot: joined from nothing");
}

/// After an end by a suffix block no ledger is at the boundary block, so no snapshot is taken again. No share is handed over
/// before the healing.
fn passes_without_a_snapshot(succession: Succession) {
    let weather = Weather { censored: Some(|_, it| matches!(it, Message::Archive(_))), ..Weather::default() };
    let plan = for_a_minute(Succession { stifled: 1, ..succession });
    passes(&Plan { faults: vec![(0, Fault::Weather(weather))], ..plan }, "ended by a suffix block");
}

#[test]
fn needed_newcomers_join_though_snapshots_and_old_blocks_are_lost() {
    passes_without_a_snapshot(restart_before_newcomers());
}

#[test]
fn seeds_in_which_needed_newcomers_found_no_snapshot_pass() {
    for seed in [3_000_585, 3_402_799, 3_403_794, 3_873_397] {
        passes(&Plan::draw(seed), "epoch: ended");
    }
}

#[test]
fn needed_newcomers_join_without_a_snapshot_if_leavers_stay_until_their_release() {
    passes_without_a_snapshot(Succession {
        leavers_stop: false,
        released_stop: true,
        ..restart_before_newcomers()
    });
}

/// Runs until the way to epoch 1 has come to `moment`.
fn run_to(world: &mut World, moment: Moment) {
    while !world.operators.passed.contains(&(1, moment)) {
        assert_eq!(world.run_until(world.now + 1), Ok(()));
    }
}

fn first_of_epoch_1(world: &World) -> tidewater_chain::Header {
    *world.oracle.blocks().iter().find(|it| epoch_of(it.id().slot) == 1).unwrap().header()
}

#[test]
fn the_third_committee_rebuilds_the_founders_blocks_after_all_before_it_were_released() {
    let again = (4..8).flat_map(|id| [SetStake(id, 0), Admit(id.into())]).chain([Admit(2)]).collect();
    let succession = Succession {
        released_stop: true,
        ..Succession::calm(vec![1; 4], [turnover().changes, vec![again]].concat())
    };
    let plan = Plan { most_spare_blocks: Some(0), ..Plan::changing(0, succession, 4) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(plan.heal_at), Ok(()));
    assert!(world.hosts[..8].iter().all(|host| host.process.is_none()));
    assert_eq!(world.run_until(Micros::MAX), Ok(()));
    assert!(world.oracle.paths.has("archive: an old transfer found"));
}

/// The oracle holds every slot to two seconds, on both sides of the boundary.
#[test]
fn a_boundary_is_quick_in_each_slot_of_a_window() {
    let mut places = std::collections::BTreeSet::new();
    let is_each_seen = (0..40).any(|seed| {
        let calm = Plan::changing(seed, Succession::calm(vec![1; 6], vec![vec![ReplaceKeys(1)]]), 4);
        let plan = Plan { byzantine: vec![5], lie: Some(Lie::WithholdBlocks), heal_at: SECOND, ..calm };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        run_to(&mut world, Moment::Begun);
        assert_eq!(world.run_until(world.now + SECOND), Ok(()));
        places.insert(first_of_epoch_1(&world).parent.slot % SLOTS_PER_WINDOW);
        places.len() == SLOTS_PER_WINDOW as usize
    });
    assert!(is_each_seen, "{places:?}");
}

#[test]
fn an_epoch_begins_though_its_first_three_leaders_are_dead() {
    let plan = Plan::changing(0, Succession::calm(vec![1; 9], vec![vec![Admit(1)]]), 4);
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_to(&mut world, Moment::Near);
    for window in 0..3 {
        world.crash(cluster.chain.leader(SLOTS_PER_EPOCH + 1 + window * SLOTS_PER_WINDOW).into()).unwrap();
    }
    assert_eq!(world.run_until(Micros::MAX), Ok(()));
    assert!(first_of_epoch_1(&world).skipped_slots().count() >= 12);
}

/// Which of the rivals each leader holds is drawn, so it goes on until two differ. Every run on the way must pass too.
#[test]
fn of_two_changes_that_are_announced_on_two_branches_one_takes_effect() {
    let has_had_rivals = (0..16).any(|seed| {
        let succession = Succession { has_rivals: true, ..usual() };
        let plan = Plan { heal_at: 30 * SECOND, ..Plan::changing(seed, succession, 4) };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        run_to(&mut world, Moment::Announced);
        // Its leader has logged the block, and sends it only when the others have given up on it.
        let leader = cluster.chain.leader(super::status(&world, 2).window.first());
        world.pause(leader.into(), world.now + 4 * SECOND);
        assert_eq!(world.run_until(Micros::MAX), Ok(()), "seed {seed}");
        world.oracle.paths.has("epoch: rival changes are announced")
    });
    assert!(has_had_rivals);
}

/// Needed newcomers lack blocks that only the founders of two epochs ago hold, and a restart of all has lost every snapshot.
#[test]
fn newcomers_are_fed_by_the_archives_of_founders_who_have_left() {
    passes(&Plan::draw(3_000_254), "archive: a block for the validator");
}

/// Nothing is final from the announcement to the end, and the next epoch needs a validator that rebooted meanwhile.
#[test]
fn a_rebooted_validator_needs_no_operator_after_the_boundary_of_a_change_that_was_never_final() {
    let (verdict, summary) = play(&Plan::draw(3_304_139), false);
    assert_eq!((verdict, summary.paths.to_string().contains("confirmed")), (Ok(()), false));
}

#[test]
fn one_that_restarts_as_an_epoch_begins_has_the_boundary_block_before_it_votes() {
    passes(&Plan::draw(3_717_802), "resumed_from_log");
}

/// It crosses the first boundary, sleeps through two more, and leaps into the activation delay of a change that needs it.
#[test]
fn a_sleeper_keeps_its_log_across_the_boundaries_that_it_leaps_over() {
    for restarts_again in [false, true] {
        let changes = vec![Vec::new(), Vec::new(), Vec::new(), vec![SetStake(4, 3)]];
        let mut ambushes = vec![
            (1, Moment::Begun, SECOND, Fault::Crash { host: 4, after_commands: 0 }),
            (4, Moment::Known, 0, Fault::Restart(4, None)),
        ];
        let again = outage(4..5, Moment::Ended, 0, None).into_iter().filter(|_| restarts_again);
        ambushes.extend(again.map(|(_, moment, after, it)| (4, moment, after, it)));
        let succession = Succession { ambushes, ..Succession::calm(vec![1; 5], changes) };
        let plan = Plan { is_join: true, most_spare_blocks: Some(0), ..Plan::changing(0, succession, 16) };
        passes(&plan, "snapshot: ");
    }
}

/// Messages are lost and late from just before the boundary. That seldom leaves a certified block behind, so it takes some tries.
#[test]
fn a_certified_boundary_block_that_loses_to_another_begins_no_epoch() {
    let has_lost = (0..60).any(|seed| {
        let storm = Weather {
            loss_percent: 30,
            slow_links_percent: 50,
            longest_delay: 1_500 * MS,
            ..Weather::default()
        };
        let ambushes = [(0, storm), (8 * SECOND, Weather::default())];
        let ambushes = ambushes.map(|(after, it)| (1, Moment::Near, after, Fault::Weather(it))).into();
        let (verdict, summary) =
            play(&Plan::changing(seed, Succession { ambushes, stifled: 1, ..usual() }, 4), false);
        assert_eq!(verdict, Ok(()), "seed {seed}");
        summary.paths.has("epoch: a certified boundary block loses to another")
    });
    assert!(has_lost);
}

#[test]
fn lies_about_epochs_neither_stop_a_change_nor_get_an_honest_validator_blamed() {
    for (seed, lie) in (0..).zip([Lie::FalseEpoch, Lie::FalseEpoch, Lie::FalseEpoch, Lie::Mangle]) {
        let succession = Succession::calm(vec![1; 6], vec![vec![Admit(1)], vec![ReplaceKeys(0)]]);
        let plan = Plan {
            byzantine: vec![5],
            lie: Some(lie),
            heal_at: SECOND,
            ..Plan::changing(seed, succession, 4)
        };
        passes(&plan, "epoch: ended");
    }
}

/// With collectors, most validators are heard only through certificates, and those leave out the slowest fifth: here validator 0.
#[test]
fn an_epochs_first_leaders_are_not_taken_for_absent_when_votes_go_to_collectors() {
    let censored = |_, message: &Message| {
        let is_late =
            |it: &SignedVote| epoch_of(it.vote.slot()) == 0 && StandInSigner(0).sign_vote(it.vote) == *it;
        matches!(message, Message::Votes(votes) if votes.iter().any(is_late))
    };
    let faults = vec![(0, Fault::Weather(Weather { censored: Some(censored), ..Weather::default() }))];
    for seed in 0..6 {
        let succession = Succession::calm(vec![1, 20, 20, 20, 20, 20], vec![vec![SetStake(0, 30)]]);
        let mut plan = Plan { faults: faults.clone(), ..Plan::changing(seed, succession, 4) };
        plan.tuning.vote_collectors = 1;
        let (verdict, summary) = play(&plan, false);
        assert_eq!((verdict, summary.paths.has("certificate: skip")), (Ok(()), false), "seed {seed}");
    }
}

/// A quarter is away, so blocks take two rounds, and only validator 4 gets the final votes for the boundary block.
#[test]
fn nobody_crosses_on_its_own_final_vote_and_the_only_holder_of_the_end_may_die() {
    let succession = Succession::calm(vec![25, 20, 20, 20, 15], vec![Vec::new()]);
    let mut plan = Plan { doomed: vec![4], heal_at: 30 * SECOND, ..Plan::changing(0, succession, 4) };
    plan.faults = vec![(plan.heal_at, Fault::Restart(0, None))];
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_to(&mut world, Moment::Near);
    world.crash(0).unwrap();
    world.network.weather.censored = Some(|to, message| match message {
        Message::Votes(votes) => to != 4 && votes.iter().any(|it| matches!(it.vote, Vote::Final(_))),
        Message::Certificate(it) => matches!(it.claim, Claim::Final(_)),
        other => matches!(other, Message::Finality(_) | Message::Epoch(_)),
    });
    run_to(&mut world, Moment::Ended);
    assert_eq!(world.run_until(world.now + 2 * SECOND), Ok(()));
    let epoch_at = |host: usize| epoch_of(world.hosts[host].validator().unwrap().first_slot());
    assert_eq!([1, 2, 3, 4].map(epoch_at), [0, 0, 0, 1]);
    world.crash(4).unwrap();
    assert_eq!(world.run_until(Micros::MAX), Ok(()));
}

#[test]
fn a_backup_or_an_empty_disk_at_each_moment_of_a_change_signs_no_conflict() {
    for (seed, moment) in (0..).zip(MOMENTS) {
        for mishap in [Mishap::Old, Mishap::Empty] {
            let succession = Succession { ambushes: outage(2..3, moment, 9, Some(mishap)), ..usual() };
            passes(&Plan { forgetful: vec![2], ..Plan::changing(seed, succession, 4) }, "fenced");
        }
    }
}

/// The others cross in time, while each job, read and sync of one takes up to three seconds.
#[test]
fn jobs_and_syncs_that_outlast_their_epoch_do_no_harm_in_the_next() {
    for seed in 0..3 {
        let slowness = [(0, 3 * SECOND), (5 * SECOND, 0)];
        let ambushes = slowness.map(|(after, it)| (1, Moment::Near, after, Fault::Slow(2, it))).into();
        let plan = Plan::changing(seed, Succession { ambushes, ..usual() }, 4);
        passes(&Plan { heal_at: 24 * SECOND, ..plan }, "epoch: ended");
    }
}

#[test]
fn one_that_slept_through_the_announcement_leaps_into_the_activation_delay_and_crosses() {
    let faults = vec![(200 * MS, Fault::Crash { host: 4, after_commands: 0 })];
    let plan = Plan {
        faults,
        is_join: true,
        most_spare_blocks: Some(0),
        diameter: 20 * MS,
        ..Plan::changing(0, usual(), 8)
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_to(&mut world, Moment::Near);
    world.restart(4, None).unwrap();
    while super::status(&world, 4).tip.height == 0 {
        assert_eq!(world.run_until(world.now + 1), Ok(()));
    }
    let (height, next) = (super::status(&world, 4).tip.height, cluster.chain.latest_epoch().first_height);
    assert!((next - cluster.chain.activation_delay()..next).contains(&height), "{height}, before {next}");
    assert_eq!(world.run_until(Micros::MAX), Ok(()));
}

#[test]
fn the_boundary_block_is_fetched_after_its_holders_have_moved_on() {
    let plan = Plan::changing(0, usual(), 8);
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_to(&mut world, Moment::Near);
    world.crash(4).unwrap();
    run_to(&mut world, Moment::Begun);
    let boundary = cluster.chain.latest_epoch().first_height - 1;
    assert!(world.hosts[4].disk.height() < boundary);
    world.restart(4, None).unwrap();
    assert_eq!(world.run_until(world.now + 2 * SECOND), Ok(()));
    assert!(world.hosts[4].disk.whole(boundary).is_some());
    assert_eq!(world.run_until(Micros::MAX), Ok(()));
}

/// A node's `/health` goes by these, and a balancer that saw all fail at once would have nowhere to send its clients.
#[test]
fn members_who_stay_are_healthy_at_every_moment_of_a_calm_boundary() {
    let plan = Plan::changing(0, usual(), 4);
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_to(&mut world, Moment::Near);
    let end = world.now + 4 * SECOND;
    while world.now < end {
        assert_eq!(world.run_until(world.now + 1), Ok(()));
        for it in (2..5).map(|host| super::status(&world, host)) {
            let behind = cluster.chain.timeline().distance(it.tip.slot, it.finalized_slot);
            assert!(it.serving && it.phase == Phase::Voting && it.stall.is_none() && !it.unheard, "{it:?}");
            assert!(
                behind <= 1 && it.since_final.as_secs() < 1 && it.committee.reaches(it.heard_stake, 60),
                "{it:?}"
            );
        }
    }
    assert_eq!(epoch_of(super::status(&world, 2).tip.slot), 1);
}

#[test]
fn pieces_of_the_boundary_block_that_come_after_its_end_spare_a_fetch() {
    let plan =
        Plan { diameter: 20 * MS, ..Plan::changing(0, Succession::calm(vec![1; 7], vec![Vec::new()]), 4) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    run_to(&mut world, Moment::Near);
    let slot = cluster.chain.latest_epoch().first_height - 1;
    let victim = (0..7).find(|&id| id != cluster.chain.leader(slot)).unwrap();
    let mut process = world.hosts[usize::from(victim)].process.take().unwrap();
    process.machine = Box::new(Straggler { inner: process.machine, slot, held: Vec::new() });
    world.hosts[usize::from(victim)].process = Some(process);
    assert_eq!(world.run_until(Micros::MAX), Ok(()));
    assert_eq!(
        (first_of_epoch_1(&world).parent.slot, world.oracle.paths.has("blocks_fetched")),
        (slot, false)
    );
}

/// A validator that gets the pieces of one slot only just after that slot's epoch has ended.
struct Straggler {
    inner: Box<dyn Machine>,
    slot: u64,
    held: Vec<Event>,
}

impl Machine for Straggler {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        match &event {
            Event::Message { message: Message::Piece(it), .. } if it.may_be_of(self.slot) => {
                self.held.push(event)
            }
            _ => self.inner.handle(now, event, out),
        }
        if self.validator().first_slot() > self.slot {
            self.held.drain(..).for_each(|event| self.inner.handle(now, event, out));
        }
    }

    fn deadline(&self) -> Time {
        self.inner.deadline()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}
