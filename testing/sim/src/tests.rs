use tidewater_chain::Stake;
use tidewater_rotor::BlockReply;
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Message, Phase};

use super::faults::Fault;
use super::network::Weather;
use super::*;

fn with_liars(seed: u64, lie: Lie, liars: &[Stake], honest: &[Stake]) -> Plan {
    let byzantine = (0..liars.len() as u16).collect();
    Plan { lie: Some(lie), byzantine, heal_at: 6 * SECOND, ..Plan::calm(seed, [liars, honest].concat()) }
}

/// A plan in which the liars lead slots 5 to 8, by when all are running.
fn led_by_liars(plan: impl Fn(u64) -> Plan) -> Plan {
    let leads = |plan: &Plan| {
        let chain = Cluster::new(plan).chain;
        (5..=8).all(|slot| plan.byzantine.contains(&chain.leader(slot)))
    };
    (0..).map(plan).find(leads).unwrap()
}

#[test]
fn the_first_seeds_are_safe_and_live() {
    let summary = play_seeds(0..24, 2, false);
    assert_eq!(summary.failures, BTreeMap::new());
    for path in ["account: emptied", "account: opened again", "transfer: refused as below the least balance"]
    {
        assert!(summary.paths.has(path), "{path}");
    }
}

#[test]
fn freezes_and_nonces_hold_through_forks_restarts_and_joins() {
    let first = draw::GUARDIAN_SEEDS.start;
    let summary = play_seeds(first..first + 16, 2, false);
    assert_eq!(summary.failures, BTreeMap::new());
    for path in ["account: frozen", "account: thawed", "transfer: paid with a nonce"] {
        assert!(summary.paths.has(path), "{path}");
    }
}

/// These guard no fix. They keep their stakes and faults, but their leaders follow from the chain's id, which has changed.
#[test]
fn seeds_that_once_failed_pass() {
    let with_collectors = [1_001_163, 1_001_751, 1_009_184, 1_025_428, 1_038_040];
    for seed in [320, 31_975, 50_021, 51_508, 73_910, 89_066, 109_803].into_iter().chain(with_collectors) {
        assert_eq!(play(&Plan::draw_ordinary(seed), false).0, Ok(()), "seed {seed}");
    }
}

/// In each, a wholly new committee starts on a boundary block that only a suffix block has made final.
#[test]
fn newcomers_take_the_peaks_of_history_from_leavers_though_the_boundary_block_is_above_their_tip() {
    for seed in [3_008_770_009, 4_003_770_031] {
        assert_eq!(play(&Plan::draw(seed), false).0, Ok(()), "seed {seed}");
    }
}

#[test]
fn seeds_with_collectors_pass_and_bypass_them() {
    let first = draw::FIRST_SEED_WITH_COLLECTORS;
    let summary = play_seeds(first..first + 24, 2, false);
    assert_eq!(summary.failures, BTreeMap::new());
    assert!(summary.paths.has("collectors_bypassed"));
}

#[test]
fn schisms_pass_and_certify_two_blocks_in_a_slot() {
    let first = draw::SCHISM_SEEDS.start;
    let summary = play_seeds(first..first + 48, 2, false);
    assert_eq!(summary.failures, BTreeMap::new());
    assert!(summary.paths.has("slot: certified with two blocks"));
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(play_seeds(24..27, 1, false), play_seeds(24..27, 2, false));
}

#[test]
fn validators_that_start_together_all_vote_at_once() {
    for seed in 0..8 {
        let (verdict, summary) = play(&Plan::calm(seed, vec![1; 8]), false);
        assert_eq!(verdict, Ok(()));
        assert!(!summary.paths.has("fenced"), "seed {seed}");
    }
}

#[test]
fn no_lie_breaks_a_promise() {
    for &lie in Lie::all() {
        let plan = led_by_liars(|seed| with_liars(seed, lie, &[10, 9], &[27, 27, 27]));
        assert_eq!(play(&plan, false).0, Ok(()), "{lie}");
    }
}

#[test]
fn real_signatures_and_real_decoding_work_too() {
    let plan = led_by_liars(|seed| with_liars(seed, Lie::CancellingSignatures, &[10, 9], &[41, 40]));
    let plan = Plan { real_signatures: true, real_decoding: true, heal_at: SECOND, ..plan };
    assert_eq!(play(&plan, false).0, Ok(()));
}

#[test]
fn liars_with_well_over_a_fifth_of_the_stake_fork_the_chain() {
    let (verdict, _) = play(&led_by_liars(|seed| with_liars(seed, Lie::Fork, &[36], &[16; 4])), false);
    assert!(matches!(verdict, Err(Stop::Violation("one chain", _))), "{verdict:?}");
}

#[test]
fn a_repair_storm_is_fetched_by_those_whom_it_starves() {
    let plan = led_by_liars(|seed| with_liars(seed, Lie::RepairStorm, &[10, 9], &[13, 13, 13, 13, 13, 16]));
    let (verdict, summary) = play(&plan, false);
    assert_eq!(verdict, Ok(()));
    assert!(summary.paths.has("blocks_fetched") && !summary.paths.has("certificate: skip"));
}

/// Validator 0 is the only holder of its blocks in slots 9 to 12, never hears the others' votes there, and dies at the
/// healing. A skip certificate there needs validator 1, which is `away`. Were the blocks certified, the chain would skip
/// on, and find no way back.
fn assert_lost_blocks_are_passed(away: &[(Micros, Fault)], heal_at: Micros) {
    let censored = |to, message: &Message| match message {
        Message::Votes(votes) => to == 0 && votes.iter().any(|signed| (9..=12).contains(&signed.vote.slot())),
        // An empty block is all header, so a later one could be fetched, and become final.
        Message::Block(reply) => !matches!(reply, BlockReply::Header(header) if header.slot <= 12),
        Message::Relay { .. } | Message::Piece(_) | Message::RepairedPiece(_) => true,
        _ => false,
    };
    let weather = (0, Fault::Weather(Weather { censored: Some(censored), ..Weather::default() }));
    let faults = [&[weather, (heal_at, Fault::Crash { host: 0, after_commands: 0 })], away].concat();
    let plan = |seed| Plan {
        faults: faults.clone(),
        heal_at,
        doomed: vec![0],
        transfers_per_s: 20,
        ..Plan::calm(seed, vec![20, 25, 19, 18, 18])
    };
    let leads = |plan: &Plan| {
        let chain = Cluster::new(plan).chain;
        (1..=12).all(|slot| (chain.leader(slot) == 0) == (slot >= 9))
    };
    for plan in (0..).map(plan).filter(leads).take(4) {
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(heal_at), Ok(()));
        let status = world.hosts[2].validator().unwrap().status(world.hosts[2].clock(world.now));
        assert!(status.finalized_slot == 0 && status.window.first() >= 9, "{status:?}");
        assert_eq!(world.run_until(Micros::MAX), Ok(()), "seed {}", plan.seed);
    }
}

#[test]
fn lost_blocks_are_passed_however_long_a_needed_voter_was_cut_off() {
    let cut_off = [(SECOND, Fault::Partition(vec![0b10, !0, 0b10, 0b10, 0b10]))];
    assert_lost_blocks_are_passed(&cut_off, 5 * SECOND);
    assert_lost_blocks_are_passed(&cut_off, 60 * SECOND);
}

#[test]
fn lost_blocks_are_passed_though_a_needed_voter_has_restarted() {
    let (crash, restart) = (Fault::Crash { host: 1, after_commands: 0 }, Fault::Restart(1, None));
    assert_lost_blocks_are_passed(&[(SECOND, crash), (4 * SECOND, restart)], 30 * SECOND);
}

/// Drawn seeds seldom fetch a block with transfers from a liar. Here validator 2 gets no piece, and must fetch them all.
#[test]
fn blocks_that_liars_falsify_are_not_taken() {
    let censored =
        |to, message: &Message| to == 2 && matches!(message, Message::Piece(_) | Message::RepairedPiece(_));
    let faults = vec![(0, Fault::Weather(Weather { censored: Some(censored), ..Weather::default() }))];
    let mut paths = Paths::default();
    for seed in 0..8 {
        let plan = with_liars(seed, Lie::FalseRepair, &[5, 5], &[10, 40, 40]);
        let (verdict, summary) = play(&Plan { faults: faults.clone(), transfers_per_s: 20, ..plan }, false);
        assert_eq!(verdict, Ok(()), "seed {seed}");
        paths.add(&summary.paths);
    }
    assert!(paths.has("blocks_fetched") && paths.has("liar: blamed"));
}

/// With one of four away, blocks take two rounds, and the last certificate may be on nobody's disk. Votes are then held
/// back for a while, or it would form again before any client had asked.
#[test]
fn after_a_power_cut_on_all_no_answer_trails_a_receipt() {
    for step in 0..24 {
        let (cut_at, hosts) = (3 * SECOND + step * SECOND / 20, 0..3);
        let (back_at, heal_at) = (cut_at + SECOND / 10, cut_at + 2 * SECOND);
        let no_votes =
            Weather { censored: Some(|_, it| matches!(it, Message::Votes(_))), ..Weather::default() };
        let mut faults =
            vec![(SECOND, Fault::Crash { host: 3, after_commands: 0 }), (cut_at, Fault::Weather(no_votes))];
        faults.extend(hosts.clone().map(|host| (cut_at, Fault::Crash { host, after_commands: 0 })));
        faults.extend(hosts.map(|host| (back_at, Fault::Restart(host, None))));
        faults.push((heal_at, Fault::Restart(3, None)));
        let plan = Plan { faults, heal_at, transfers_per_s: 100, ..Plan::calm(step, vec![1; 4]) };
        assert_eq!(play(&plan, false).0, Ok(()), "cut at {cut_at}");
    }
}

/// A leader claims its window on disk early, and never begins one twice. Nobody should wait for it all the same.
#[test]
fn after_a_restart_of_all_a_window_that_was_only_claimed_is_not_waited_for() {
    for step in 0..16 {
        let (cut_at, hosts) = (3 * SECOND + step * SECOND / 10, 0..7);
        let heal_at = cut_at + SECOND / 10;
        let crashes = hosts.clone().map(|host| (cut_at, Fault::Crash { host, after_commands: 0 }));
        let faults = crashes.chain(hosts.map(|host| (heal_at, Fault::Restart(host, None)))).collect();
        let plan = Plan { faults, heal_at, ..Plan::calm(step, vec![1; 7]) };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        assert_eq!(world.run_until(cut_at - SECOND / 20), Ok(()));
        let status =
            |world: &World| Some(world.hosts[0].validator()?.status(world.hosts[0].clock(world.now)));
        let cut_window = status(&world).unwrap().window;
        while world.now < heal_at || status(&world).is_none_or(|status| status.phase != Phase::Voting) {
            assert_eq!(world.run_until(world.now + SECOND / 100), Ok(()));
        }
        // That is time for one timeout and a block, but not for two timeouts.
        assert_eq!(world.run_until(world.now + SECOND), Ok(()));
        assert!(status(&world).unwrap().tip.slot > cut_window.last(), "cut at {cut_at}");
    }
}

/// No ping shows that this stall has ended, and whatever block has just been lost is then waited for in vain.
#[test]
fn slots_take_two_seconds_again_after_a_stall_that_spared_pings() {
    let censored = |_, message: &Message| {
        matches!(
            message,
            Message::Relay { .. } | Message::Piece(_) | Message::RepairedPiece(_) | Message::Block(_)
        )
    };
    let faults = vec![(SECOND, Fault::Weather(Weather { censored: Some(censored), ..Weather::default() }))];
    for seed in 0..6 {
        let plan = Plan { faults: faults.clone(), heal_at: 80 * SECOND, ..Plan::calm(seed, vec![1; 6]) };
        assert_eq!(play(&plan, false).0, Ok(()), "seed {seed}");
    }
}

/// The paths that these faults take in calm clusters of seven, wherever in a window they strike.
fn paths_after(faults: impl Fn(Micros) -> Vec<(Micros, Fault)>) -> Paths {
    let mut paths = Paths::default();
    for step in 0..32 {
        let at = 3 * SECOND + step * SECOND / 20;
        let plan = Plan { faults: faults(at), heal_at: at + 4 * SECOND, ..Plan::calm(step, vec![1; 7]) };
        let (verdict, summary) = play(&plan, false);
        assert_eq!(verdict, Ok(()), "at {at}");
        paths.add(&summary.paths);
    }
    paths
}

#[test]
fn a_pause_of_all_costs_no_leader_its_window() {
    assert!(
        !paths_after(|at| (0..7).map(|host| (at, Fault::Pause(host, 4 * SECOND))).collect()).has("timeouts")
    );
}

#[test]
fn leaders_beyond_an_even_split_are_not_taken_for_absent() {
    let halves = [[0b111_0000; 4].as_slice(), &[0b1111; 3]].concat();
    assert!(!paths_after(|at| vec![(at, Fault::Partition(halves.clone()))]).has("skipped_ahead"));
}

/// Every vote is needed, and a third of all datagrams is lost for good. Nobody learns what another lacks.
#[test]
fn blocks_keep_becoming_final_though_no_question_ever_arrives() {
    let censored = |_, message: &Message| matches!(message, Message::Ask(_));
    let weather = Weather { loss_percent: 33, censored: Some(censored), ..Weather::default() };
    let faults =
        vec![(SECOND, Fault::Crash { host: 0, after_commands: 0 }), (SECOND, Fault::Weather(weather))];
    for seed in 0..4 {
        let plan = Plan {
            faults: faults.clone(),
            heal_at: 1_000 * SECOND,
            ..Plan::calm(seed, vec![39, 21, 20, 20])
        };
        assert_finality_goes_on(&plan, [60, 120, 180]);
    }
}

/// Under a liar, and a delay of up to 6 s on everything from the first second on.
fn on_slow_network(seed: u64, heal_at: Micros) -> Plan {
    let weather = Weather { slow_links_percent: 100, longest_delay: 6 * SECOND, ..Weather::default() };
    let plan = with_liars(seed, Lie::Drip, &[19], &[27, 27, 27]);
    Plan { faults: vec![(SECOND, Fault::Weather(weather))], heal_at, ..plan }
}

#[test]
fn blocks_keep_becoming_final_on_a_network_that_is_far_too_slow() {
    (0..3)
        .for_each(|seed| assert_finality_goes_on(&on_slow_network(seed, 2_000 * SECOND), [600, 900, 1_200]));
}

/// The timeouts are made for a tenth of this delay, and a liar does not vote.
#[test]
fn and_on_wires_that_are_far_too_long() {
    for seed in 0..4 {
        let plan = with_liars(seed, Lie::WithholdVotes, &[19], &[27, 27, 27]);
        let plan = Plan { diameter: 1_600 * MS, heal_at: 1_000 * SECOND, ..plan };
        assert_finality_goes_on(&plan, [60, 120, 180]);
    }
}

/// Timeouts have grown by then, and a liar would use them up.
#[test]
fn slots_take_two_seconds_again_once_a_slow_network_has_healed() {
    for seed in 0..12 {
        assert_eq!(play(&on_slow_network(seed, 200 * SECOND), false).0, Ok(()), "seed {seed}");
    }
}

fn assert_finality_goes_on(plan: &Plan, seconds: [u64; 3]) {
    let cluster = Cluster::new(plan);
    let mut world = World::new(plan, &cluster, false);
    let heights = seconds.map(|seconds| {
        assert_eq!(world.run_until(seconds * SECOND), Ok(()), "seed {}", plan.seed);
        world.hosts[1].validator().unwrap().ledger().tip().height
    });
    assert!(heights[0] + 4 < heights[1] && heights[1] + 4 < heights[2], "seed {}: {heights:?}", plan.seed);
}

#[test]
fn followers_pass_among_lying_sources_and_power_cuts() {
    let first = draw::FOLLOWER_SEEDS.start;
    let summary = play_seeds(first..first + 24, 2, false);
    assert_eq!(summary.failures, BTreeMap::new());
    for path in ["a false block refused", "cut off in the middle of its blocks", "a last transfer paid"] {
        assert!(summary.paths.has(&format!("follower: {path}")), "{path}");
    }
}

/// Its health goes by this. Certificates alone would keep it healthy for as long as they are late.
#[test]
fn one_that_gets_certificates_and_no_blocks_says_how_old_its_last_block_is() {
    let censored = |to, message: &Message| {
        to == 0
            && matches!(
                message,
                Message::Relay { .. } | Message::Piece(_) | Message::RepairedPiece(_) | Message::Block(_)
            )
    };
    let faults =
        vec![(3 * SECOND, Fault::Weather(Weather { censored: Some(censored), ..Weather::default() }))];
    let plan = Plan { faults, heal_at: 60 * SECOND, ..Plan::calm(0, vec![1, 33, 33, 33]) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(9 * SECOND), Ok(()));
    let status = world.hosts[0].validator().unwrap().status(world.hosts[0].clock(world.now));
    assert!(status.finalized_slot > status.tip.slot + 10 && status.since_final.as_secs() >= 5, "{status:?}");
}
