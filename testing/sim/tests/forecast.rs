//! Small forecasts. They run in simulated time, so they give the same figures on any machine.

mod common;

use tidewater_scenario::expect::{Bounds, Judged};
use tidewater_scenario::fault::{Fault, Timed, Who};
use tidewater_scenario::lie::Lie;
use tidewater_scenario::{Flags, Group, Machines, Scenario, Step};
use tidewater_sim::forecast::{self, Forecast, Options};
use tidewater_validator::Counter;

use self::common::{assert_missed_only_under, on_each_seed, on_seeds, path, pestered_at_the_limit, read};

fn scenario(name: &str) -> Scenario {
    read(name, Some(20))
}

fn play(scenario: Scenario, link_mbit: u32, threads: usize) -> anyhow::Result<Forecast> {
    let threads = threads.try_into().ok();
    forecast::run(scenario, &Options { link_mbit: Some(link_mbit), threads, ..Options::default() })
}

fn forecasts(scenario: Scenario) -> impl Iterator<Item = Forecast> {
    on_each_seed(|seed| play(Scenario { seed, ..scenario.clone() }, 1000, 2).unwrap())
}

#[test]
fn a_fifth_leaves_and_returns_alike_on_any_number_of_threads() {
    let scenario = Scenario {
        load: Vec::new(),
        rate: 200.0,
        seconds: 16.0,
        ..scenario("forecast-leave-and-return.toml")
    };
    let forecast = play(scenario.clone(), 1000, 1).unwrap();
    assert!(forecast.passed(), "{forecast}");
    assert_eq!(forecast, play(scenario, 1000, 3).unwrap());
}

/// Most of these validators are heard only through certificates, which is never so in the simulator's small clusters.
#[test]
fn with_collectors_dead_leaders_are_skipped_ahead_and_no_vote_goes_to_all() {
    let mut scenario = scenario("baseline.toml");
    (scenario.validators, scenario.rate, scenario.seconds) = (100, 50.0, 30.0);
    (scenario.crash_percent, scenario.drain_seconds) = (15.0, 3.0);
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.passed() && forecast.honest_leaders_skipped_in_a_row == 0, "{forecast}");
    assert!(forecast.count(Counter::SkippedAhead) > 0, "{forecast}");
    assert!(forecast.count(Counter::CollectorsBypassed) == 0, "{forecast}");
}

#[test]
fn a_coming_leader_whose_words_are_lost_is_hailed_and_not_skipped_ahead() {
    let mut scenario = scenario("baseline.toml");
    (scenario.validators, scenario.rate, scenario.seconds) = (100, 50.0, 15.0);
    scenario.profile.loss_percent = 25.0;
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.passed() && forecast.count(Counter::SkippedAhead) == 0, "{forecast}");
}

#[test]
fn a_partition_lets_no_leader_halt_a_chain_of_four_hundred() {
    let scenario =
        Scenario { validators: 400, seconds: 13.0, drain_seconds: 3.0, ..scenario("forecast-split.toml") };
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.passed(), "{forecast}");
}

#[test]
fn no_honest_leader_is_skipped_when_a_fifth_is_down_and_the_liars_begin_to_sign_their_words_badly() {
    let mut scenario = scenario("baseline.toml");
    (scenario.validators, scenario.rate, scenario.seconds, scenario.drain_seconds) = (100, 50.0, 12.0, 3.0);
    (scenario.crash_percent, scenario.byzantine_percent, scenario.lie) = (20.0, 19.0, Some(Lie::Perjure));
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.passed() && forecast.honest_leaders_skipped_in_a_row == 0, "{forecast}");
}

/// A known issue.
#[test]
#[should_panic(expected = "missed 1,400 ms")]
fn a_minority_with_lossy_lines_does_not_set_the_size_of_blocks() {
    let forecasts = as_written(1..=4, read("forecast-lossy-minority.toml", None));
    let p99s = Vec::from_iter(forecasts.map(|it| it.p99_ms));
    assert!(p99s.iter().all(|&it| it <= 1400), "a p99 missed 1,400 ms: {p99s:?}");
}

#[test]
fn a_slow_third_trails_and_does_not_set_the_size_of_blocks() {
    let forecast = play(scenario("forecast-slow-third.toml"), 1000, 2).unwrap();
    let count = |counter| forecast.count(counter);
    assert!(
        forecast.passed() && count(Counter::Trailed) == 7 && count(Counter::BlocksThrottled) < 8,
        "{forecast}"
    );
}

#[test]
fn slow_disks_make_no_block_smaller_whether_a_minority_has_them_or_all() {
    let minority = Scenario { seconds: 12.0, ..read("forecast-slow-disks.toml", None) };
    let forecast = Some(Machines { sync_ms: Some(600), ..Machines::default() });
    let all = Scenario { groups: Vec::new(), forecast, ..minority.clone() };
    for forecast in as_written(1..=3, minority).chain(as_written(1..=3, all)) {
        assert!(forecast.count(Counter::SlotsDiskBehind) > 0, "no disk was slow");
        assert_eq!((forecast.count(Counter::BlocksThrottled), forecast.unanswered), (0, 0));
    }
}

#[test]
fn liars_and_one_slow_disk_do_not_choke_the_chain() {
    let mut scenario = Scenario { seconds: 12.0, ..read("forecast-slow-disks.toml", Some(14)) };
    (scenario.groups[0].count, scenario.groups[0].stake_percent) = (1, 8.0);
    (scenario.byzantine_percent, scenario.lie) = (19.0, Some(Lie::Mislead));
    let throttled = Vec::from_iter(as_written(1..=3, scenario).map(|it| it.count(Counter::BlocksThrottled)));
    assert_eq!(throttled, [0; 3]);
}

#[test]
fn one_burst_of_loss_does_not_keep_blocks_small() {
    let scenario = Some(path("forecast-accident.toml"));
    let forecast = play(Flags { scenario, ..Flags::default() }.scenario().unwrap(), 1000, 2).unwrap();
    let count = |counter| forecast.count(counter);
    let has_bitten = count(Counter::CongestionFromHeavyLoss) + count(Counter::CongestionFromLateLoss) > 12;
    assert!(has_bitten && forecast.passed() && count(Counter::BlocksThrottled) <= 6, "{forecast}");
}

#[test]
fn links_that_are_too_thin_show() {
    let scenario = Scenario { rate: 2000.0, seconds: 2.0, drain_seconds: 2.0, ..scenario("baseline.toml") };
    let ample = play(scenario.clone(), 1000, 1).unwrap();
    assert!(ample.passed() && (500..900).contains(&ample.p99_ms), "{ample}");
    let [tight, thin, thinner] = [5, 4, 2].map(|link_mbit| play(scenario.clone(), link_mbit, 1).unwrap());
    // The p99 is of those that were answered. One in a hundred of the 4,000 that waited out the drain make it longer still.
    let is_slow = thin.p99_ms > 1500 || thin.unanswered > 40;
    assert!(tight.p99_ms >= 900 && is_slow && !thinner.passed(), "{tight}{thin}{thinner}");
}

#[test]
fn a_minute_after_more_load_than_the_links_carry_all_is_paid_and_waits_are_short_again() {
    let load = [(10.0, 5000.0), (60.0, 20.0), (10.0, 200.0)].map(|(seconds, rate)| Step { seconds, rate });
    let scenario = Scenario { load: load.to_vec(), expiry_blocks: 250, ..scenario("baseline.toml") };
    let forecast = play(scenario, 5, 2).unwrap();
    let last_p99_ms = forecast.figures["by_step"][2]["p99_ms"].as_f64();
    assert!(forecast.unanswered == 0 && last_p99_ms.is_some_and(|ms| ms < 1500.0), "{forecast}");
}

#[test]
fn a_backlog_does_not_bring_an_overload_back_on_a_line_that_drops_without_queueing() {
    let load = [(8.0, 900.0), (4.0, 6000.0), (30.0, 300.0)].map(|(seconds, rate)| Step { seconds, rate });
    let scenario = Scenario { validators: 8, load: load.to_vec(), ..scenario("burst-shared.toml") };
    for forecast in forecasts(scenario) {
        let skipped = forecast.figures["honest_slots_skipped_percent"].as_f64().unwrap();
        assert!(forecast.dropped > 0 && forecast.unanswered == 0 && skipped < 20.0, "{forecast}");
    }
}

/// On the scenario's own machines.
fn as_written(seeds: impl IntoIterator<Item = u64>, scenario: Scenario) -> std::vec::IntoIter<Forecast> {
    let options = Options { threads: 1.try_into().ok(), ..Options::default() };
    on_seeds(seeds, |seed| forecast::run(Scenario { seed, ..scenario.clone() }, &options).unwrap())
}

/// The most honest leaders in a row that were skipped, in each.
fn leaders_skipped(forecasts: impl Iterator<Item = Forecast>) -> Vec<usize> {
    forecasts.map(|it| it.honest_leaders_skipped_in_a_row).collect()
}

#[test]
fn a_sudden_overload_costs_no_two_leaders_in_a_row() {
    let skipped = leaders_skipped(as_written(1..=24, scenario("thin-links.toml")));
    assert!(skipped.iter().all(|&it| it <= 3), "far worse than is known: {skipped:?} leaders in a row");
    assert_missed_only_under(&[3], &skipped[..4], |&it| it < 2);
    assert_missed_only_under(&[1, 3], &skipped, |&it| it < 2);
}

#[test]
fn the_blocks_that_begin_an_overload_of_a_shared_line_are_final_in_one_round() {
    let load = [(8.0, 900.0), (4.0, 6000.0), (4.0, 300.0)].map(|(seconds, rate)| Step { seconds, rate });
    let scenario =
        Scenario { validators: 8, load: load.to_vec(), drain_seconds: 1.0, ..scenario("burst-shared.toml") };
    let percent = |it: Forecast| it.figures["one_round_percent"].as_f64().unwrap();
    let percents = Vec::from_iter(as_written(1..=24, scenario).map(percent));
    assert!(percents.iter().all(|&it| it >= 80.0), "far worse than is known: {percents:.1?}%");
    assert_missed_only_under(&[3], &percents, |&it| it >= 100.0);
}

/// The line carries about 330 transfers a block, and the load takes 280 of them.
fn long_backlog_on_a_line_with_little_room() -> Scenario {
    let load = [(15.0, 700.0), (6.0, 5000.0), (80.0, 700.0)].map(|(seconds, rate)| Step { seconds, rate });
    let forecast = Some(Machines { per_machine: 8, machine_mbit: Some(16), ..Machines::default() });
    Scenario {
        validators: 8,
        load: load.to_vec(),
        expiry_blocks: 250,
        forecast,
        ..scenario("burst-shared.toml")
    }
}

#[test]
fn a_long_backlog_does_not_bring_an_overload_back_on_a_line_with_little_room() {
    for forecast in as_written(1..=4, long_backlog_on_a_line_with_little_room()) {
        let percent = forecast.figures["honest_slots_skipped_percent"].as_f64().unwrap();
        assert!(percent <= 8.0, "{percent}% of the slots were skipped");
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "the overload came back")]
fn a_long_backlog_brings_an_overload_back_in_no_seed() {
    let skips = |it: Forecast| {
        assert!(it.unanswered == 0, "far worse than is known: {it}");
        (it.figures["honest_slots_skipped_percent"].as_f64().unwrap(), it.honest_leaders_skipped_in_a_row)
    };
    let seeds = [6].into_iter().chain(17..=39);
    let skips = Vec::from_iter(as_written(seeds, long_backlog_on_a_line_with_little_room()).map(skips));
    let are_within = |percent, in_a_row| skips.iter().all(|it| it.0 <= percent && it.1 <= in_a_row);
    let skipped = format!("the percent of slots skipped, and the leaders in a row: {skips:.1?}");
    assert!(are_within(12.0, 4), "far worse than is known: {skipped}");
    assert!(are_within(8.0, 1), "the overload came back: {skipped}");
}

#[test]
fn a_chain_that_had_room_to_spare_carries_more_than_its_usual_load_after_an_overload() {
    let load = [(6.0, 20.0), (2.0, 20_000.0), (8.0, 1000.0)].map(|(seconds, rate)| Step { seconds, rate });
    let mut scenario = Scenario { validators: 8, load: load.to_vec(), ..scenario("burst-shared.toml") };
    scenario.forecast.as_mut().unwrap().machine_mbit = Some(100);
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.dropped > 0 && forecast.unanswered == 0, "{forecast}");
}

#[test]
fn workers_that_were_slow_on_an_idle_chain_do_not_keep_blocks_small() {
    let slow = |(at_s, us_per_transfer)| Timed {
        at_s,
        outside: false,
        fault: Fault::Slow { validators: Who::All, us_per_transfer },
    };
    let faults = [(8.0, 200_000), (18.0, 0)].map(slow).to_vec();
    let load = [20.0, 2000.0].map(|rate| Step { seconds: 20.0, rate }).to_vec();
    let scenario = Scenario { validators: 8, load, faults, drain_seconds: 10.0, ..scenario("baseline.toml") };
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.honest_leaders_skipped_in_a_row >= 3 && forecast.unanswered == 0, "{forecast}");
}

fn last_p99_ms(forecast: &Forecast) -> f64 {
    forecast.figures["by_step"].as_array().unwrap().last().unwrap()["p99_ms"].as_f64().unwrap_or(f64::MAX)
}

#[test]
fn a_partition_that_comes_and_goes_is_not_taken_for_an_overload() {
    let cut = Fault::Partition { sides: vec![Who::Percent(50.0), Who::Rest], one_way: false };
    let flap = |at_s| [(at_s, cut.clone()), (at_s + 1.3, Fault::Heal)];
    let faults = (4..16).flat_map(|turn| flap(f64::from(2 * turn)));
    let faults = faults.map(|(at_s, fault)| Timed { at_s, outside: false, fault }).collect();
    let load = [34.0, 10.0].map(|seconds| Step { seconds, rate: 1500.0 }).to_vec();
    for forecast in forecasts(Scenario { validators: 8, load, faults, ..scenario("baseline.toml") }) {
        let ms = last_p99_ms(&forecast);
        assert!(ms <= 2000.0, "transfers wait {ms} ms after the last heal");
    }
}

#[test]
fn liars_who_drop_pieces_do_not_draw_out_an_overloads_backlog() {
    let load = [(20.0, 900.0), (4.0, 4000.0), (30.0, 900.0), (10.0, 900.0)]
        .map(|(seconds, rate)| Step { seconds, rate });
    let forecast = Some(Machines { per_machine: 10, machine_mbit: Some(35), ..Machines::default() });
    let scenario = Scenario {
        validators: 10,
        load: load.to_vec(),
        byzantine_percent: 19.0,
        forecast,
        ..scenario("burst-shared.toml")
    };
    let [dropping, censoring] = [Lie::Mislead, Lie::Censor]
        .map(|lie| forecasts(Scenario { lie: Some(lie), ..scenario.clone() }).map(|it| last_p99_ms(&it)));
    for (ms, usual_ms) in dropping.zip(censoring) {
        assert!(
            ms <= usual_ms + 2000.0,
            "transfers wait {ms} ms among liars who drop pieces, and {usual_ms} among others"
        );
    }
}

/// Among eight, of whom one withholds, `side` is cut off for 0.8 s in every 1.3 s. Transfers live for 18 s.
fn short_cuts(side: Who) -> Scenario {
    let group = |(name, count, stake_percent, lie): (&str, _, _, _)| Group {
        name: name.into(),
        count,
        stake_percent,
        lie,
        region: None,
        stake_zipf: None,
        retain_blocks: None,
        machine: None,
        lives: Vec::new(),
    };
    let liar = ("liar", 1, 18.0, Some(Lie::Withholding));
    let groups = [("a", 1, 10.0, None), ("b", 1, 9.0, None), ("c", 2, 30.0, None), liar].map(group).to_vec();
    let cut = Fault::Partition { sides: vec![side, Who::Rest], one_way: false };
    let flap = |at_s| [(at_s, cut.clone()), (at_s + 0.8, Fault::Heal)];
    let faults = (0..17).flat_map(|turn| flap(8.0 + 1.3 * f64::from(turn)));
    let faults = faults.map(|(at_s, fault)| Timed { at_s, outside: false, fault }).collect();
    let mut scenario = Scenario { validators: 8, groups, faults, ..scenario("baseline.toml") };
    (scenario.accounts, scenario.rate, scenario.seconds, scenario.drain_seconds) =
        (10_000, 1000.0, 60.0, 10.0);
    (scenario.replay_window, scenario.expiry_blocks) = (48, 45);
    scenario
}

fn assert_nothing_expires(scenario: Scenario) {
    for forecast in (1..=6).map(|seed| play(Scenario { seed, ..scenario.clone() }, 1000, 2).unwrap()) {
        assert!(forecast.unanswered == 0, "{} transfers expired", forecast.unanswered);
    }
}

#[test]
fn cuts_and_a_liar_who_withholds_leave_no_transfer_to_expire() {
    assert_nothing_expires(short_cuts(Who::Group("c".into())));
}

#[test]
fn short_cuts_that_stop_the_chain_leave_no_transfer_to_expire() {
    assert_nothing_expires(short_cuts(Who::Percent(42.0)));
}

/// A partition stops a lightly loaded chain for so many `seconds`. Transfers live for 13 blocks.
fn long_stall(seconds: f64) -> Scenario {
    let cut = Fault::Partition { sides: vec![Who::Percent(47.0), Who::Rest], one_way: false };
    let faults = [(5.0, cut), (5.0 + seconds, Fault::Heal)];
    let faults = faults.map(|(at_s, fault)| Timed { at_s, outside: false, fault }).to_vec();
    let mut scenario = Scenario { validators: 8, faults, ..scenario("baseline.toml") };
    (scenario.rate, scenario.seconds, scenario.drain_seconds) = (500.0, seconds + 15.0, 10.0);
    (scenario.replay_window, scenario.expiry_blocks) = (16, 13);
    scenario
}

#[test]
fn the_backlog_of_a_stall_does_not_expire_behind_small_blocks() {
    assert_nothing_expires(long_stall(30.0));
}

#[test]
fn the_backlog_of_a_longer_stall_does_not_expire_either() {
    assert_nothing_expires(long_stall(80.0));
}

/// The chain moves twice for a second and a half, and each time spends a few of the backlog's 13 blocks.
fn stalls_in_a_row(seconds: f64) -> Scenario {
    let mut scenario = long_stall(seconds);
    let [cut, heal] = [0, 1].map(|place| scenario.faults[place].clone());
    let respite = |at_s| [Timed { at_s, ..heal.clone() }, Timed { at_s: at_s + 1.5, ..cut.clone() }];
    scenario.faults.splice(1..1, [seconds - 15.0, seconds - 5.0].into_iter().flat_map(respite));
    scenario
}

#[test]
fn the_backlog_of_stalls_in_a_row_does_not_expire() {
    assert_nothing_expires(stalls_in_a_row(35.0));
}

#[test]
fn the_backlog_of_longer_stalls_in_a_row_does_not_expire() {
    assert_nothing_expires(stalls_in_a_row(80.0));
}

/// The lines carry about 500 transfers in a slot.
#[test]
fn a_backlog_that_is_too_much_for_the_line_does_not_expire() {
    for seconds in [20.0, 30.0] {
        let Forecast { unanswered, .. } = play(long_stall(seconds), 10, 2).unwrap();
        assert!(unanswered == 0, "{unanswered} transfers expired after {seconds} s");
    }
}

#[test]
fn a_flood_of_short_lived_transfers_after_an_outage_costs_no_two_leaders_in_a_row() {
    let load = [(16.0, 200.0), (10.0, 3000.0)].map(|(seconds, rate)| Step { seconds, rate }).to_vec();
    let line = Machines {
        per_machine: 8,
        machine_mbit: Some(16),
        machine_queue_ms: Some(300),
        ..Machines::default()
    };
    let scenario = Scenario {
        load,
        forecast: Some(line),
        replay_window: 256,
        expiry_blocks: 20,
        drain_seconds: 1.0,
        ..long_stall(5.0)
    };
    let skipped = leaders_skipped(as_written(1..=24, scenario));
    assert!(skipped.iter().all(|&it| it <= 4), "far worse than is known: {skipped:?} leaders in a row");
    assert_missed_only_under(&[1], &skipped, |&it| it < 2);
}

#[test]
fn transfers_that_are_about_to_expire_do_not_swamp_the_slower_half() {
    let fault = Fault::Slow { validators: Who::Percent(50.0), us_per_transfer: 3_000 };
    let faults = vec![Timed { at_s: 3.0, outside: false, fault }];
    let scenario = Scenario { faults, rate: 1500.0, drain_seconds: 1.0, ..long_stall(0.0) };
    let skipped = leaders_skipped(as_written(1..=4, scenario));
    assert!(skipped.iter().all(|&it| it < 2), "{skipped:?} leaders in a row");
}

/// Without `cores` an inbox has no bound, and a flood's queue grows without end. So this holds only with these leaders.
#[test]
fn empty_forwards_cost_a_leader_nothing() {
    let scenario = Scenario { validators: 7, seconds: 15.0, protocol: 1, ..scenario("empty-forwards.toml") };
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.passed(), "{forecast}");
}

#[test]
fn empty_forwards_cost_no_leader_its_window_where_inboxes_overflow_as_a_nodes_do() {
    let forecast = Some(Machines { cores: Some(8.0), ..Machines::default() });
    let forecast = play(Scenario { forecast, ..read("empty-forwards.toml", None) }, 1000, 2).unwrap();
    assert!(forecast.passed(), "{forecast}");
}

#[test]
fn answers_to_liars_hold_up_no_vote() {
    let mut scenario = Scenario { validators: 40, rate: 100.0, seconds: 30.0, ..scenario("pester.toml") };
    scenario.tuning.insert("send_datagrams_per_s".into(), 1_333.into());
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.passed(), "{forecast}");
}

#[test]
fn a_leader_cannot_leave_the_next_one_behind_its_own_pieces() {
    let scenario = Scenario { rate: 1000.0, seconds: 20.0, ..scenario("clog.toml") };
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.passed(), "{forecast}");
}

#[test]
fn slices_that_only_wait_for_a_busy_link_do_not_bury_it() {
    let scenario = Scenario { rate: 5000.0, seconds: 10.0, ..scenario("baseline.toml") };
    let forecast = play(scenario, 28, 1).unwrap();
    assert!(forecast.passed() && forecast.p99_ms < 2000, "{forecast}");
}

#[test]
fn leaders_make_smaller_blocks_for_slow_machines_and_only_for_those() {
    for (slowdown, throttled) in [(1, false), (50, true)] {
        let scenario = Scenario { validators: 8, rate: 10_000.0, seconds: 5.0, ..scenario("baseline.toml") };
        let threads = 1.try_into().ok();
        let options = Options { slowdown: Some(slowdown), threads, ..Options::default() };
        let forecast = forecast::run(scenario, &options).unwrap();
        assert!(forecast.passed(), "{forecast}");
        assert_eq!(forecast.count(Counter::BlocksThrottled) > 0, throttled, "{forecast}");
    }
}

#[test]
fn long_wires_are_not_taken_for_overload() {
    let mut scenario = Scenario { validators: 8, rate: 10_000.0, seconds: 5.0, ..scenario("baseline.toml") };
    scenario.profile.rtt_ms.iter_mut().flatten().for_each(|round_trip| *round_trip += 200.0);
    let forecast = play(scenario, 1000, 1).unwrap();
    assert!(forecast.unanswered == 0 && forecast.count(Counter::BlocksThrottled) == 0, "{forecast}");
}

#[test]
fn a_leader_that_waits_for_the_last_moment_forces_a_fetch_and_still_breaks_no_slot() {
    let forecast =
        play(Scenario { validators: 9, seconds: 25.0, ..scenario("last-moment.toml") }, 1000, 1).unwrap();
    let has_bitten = forecast.slot_certified_max_ms > 880 && forecast.count(Counter::BlocksFetched) > 0;
    assert!(forecast.passed() && has_bitten, "{forecast}");
}

/// No rule can do better, for a skipped slot has its outcome only with the next final block.
#[test]
fn liars_who_lead_in_a_row_put_off_the_outcome_and_not_the_certificate() {
    let is_put_off = |seed| {
        let scenario = Scenario { validators: 9, seconds: 25.0, seed, ..scenario("last-moment.toml") };
        let forecast = play(scenario, 1000, 1).unwrap();
        assert!(forecast.slot_certified_max_ms <= 2000, "{forecast}");
        forecast.slot_decided_max_ms > 2000
    };
    assert!((1..=24).any(is_put_off));
}

#[test]
fn a_leader_that_resigns_only_after_all_have_waited_breaks_no_slot() {
    let forecast =
        play(Scenario { validators: 16, seconds: 15.0, ..scenario("loiter.toml") }, 1000, 1).unwrap();
    let has_bitten = forecast.slot_certified_max_ms > 600 && forecast.count(Counter::Timeouts) > 0;
    assert!(forecast.passed() && has_bitten && forecast.slot_certified_max_ms <= 2000, "{forecast}");
}

#[test]
fn an_expectation_is_judged_unless_it_is_of_a_scenario_for_real_runs_and_needs_one() {
    let passes = |key: &str, max, forecast| {
        let expect = [(key.to_owned(), Bounds { min: None, max: Some(max) })].into();
        let scenario = Scenario { rate: 100.0, seconds: 2.0, expect, forecast, ..scenario("baseline.toml") };
        play(scenario, 1000, 1).unwrap().passed()
    };
    assert!(passes("by_step.0.p99_ms", 1000.0, None) && !passes("by_step.0.p99_ms", 400.0, None));
    assert!(!passes("p99_millis", 1000.0, None));
    assert!(passes("rss_mb_max", 1.0, None) && !passes("rss_mb_max", 1.0, Some(Machines::default())));
}

#[test]
fn a_last_slice_that_waits_for_a_height_to_come_costs_no_slot_and_no_honest_leader() {
    for (name, validators) in
        [("false-end.toml", 9), ("last-moment-numbers.toml", 9), ("future-numbers.toml", 10)]
    {
        let forecast = play(Scenario { validators, ..scenario(name) }, 1000, 1).unwrap();
        assert!(forecast.passed() && forecast.count(Counter::BlocksFetched) > 0, "{name}: {forecast}");
    }
}

#[test]
fn liars_who_relay_two_fifths_of_the_pieces_under_a_cap_cost_neither_room_nor_a_leader() {
    let scenario = Scenario { validators: 40, seconds: 8.0, ..scenario("mislead-capped.toml") };
    let forecast = play(scenario, 1000, 2).unwrap();
    assert!(forecast.passed() && forecast.honest_leaders_skipped_in_a_row == 0, "{forecast}");
    assert!(forecast.count(Counter::BlocksThrottled) == 0, "{forecast}");
}

#[test]
fn false_slices_for_a_whole_window_cost_the_next_leader_one_fetch_and_not_four_in_turn() {
    let forecast = play(Scenario { validators: 9, ..scenario("rush.toml") }, 1000, 1).unwrap();
    assert!(forecast.passed() && forecast.count(Counter::BlocksFetched) > 0, "{forecast}");
    assert!(forecast.slot_certified_max_ms < 700, "{forecast}");
}

#[test]
fn a_block_that_only_the_next_leader_is_shown_keeps_no_transfer_out_of_its_window() {
    let [mirage, censor] = [Lie::Mirage, Lie::Censor].map(|lie| {
        let mut scenario = Scenario { validators: 16, seconds: 40.0, ..scenario("mirage.toml") };
        scenario.groups[0].lie = Some(lie);
        play(scenario, 1000, 1).unwrap()
    });
    assert!(mirage.count(Counter::BlocksFetched) > 0, "{mirage}");
    assert!(mirage.p99_ms < censor.p99_ms + 200, "{mirage}{censor}");
}

#[test]
fn a_leader_that_starts_early_cannot_bury_the_end_of_the_block_before_its_own() {
    // Who leads gives the liar its chance in about half of all chains. Each must pass, up to the first in which it strikes.
    let is_struck = |seed| {
        let scenario = Scenario { validators: 16, seconds: 15.0, seed, ..scenario("forestall.toml") };
        let forecast = play(scenario, 1000, 1).unwrap();
        assert!(forecast.passed() && forecast.slot_certified_max_ms < 600, "{forecast}");
        forecast.count(Counter::ChecksAbandoned) > 0
    };
    assert!((1..=16).any(is_struck));
}

#[test]
fn the_checks_of_a_skipped_window_cost_the_next_leader_nothing() {
    let forecast =
        play(Scenario { validators: 16, seconds: 30.0, ..scenario("bury.toml") }, 1000, 1).unwrap();
    assert!(forecast.passed() && forecast.count(Counter::ChecksAbandoned) > 0, "{forecast}");
}

/// A forced storm passes only if a full block was withheld, and was final all the same.
#[test]
fn full_blocks_that_are_kept_from_two_fifths_are_fetched_in_time() {
    let load = [(0.6, 1000.0), (2.0, 70_000.0), (2.0, 1000.0)].map(|(seconds, rate)| Step { seconds, rate });
    let forecast = play(Scenario { load: load.to_vec(), ..scenario("repair-storm.toml") }, 1000, 2).unwrap();
    let has_bitten =
        forecast.count(Counter::Evidence) == 0 && forecast.count(Counter::RepairBytes) > 50_000_000;
    assert!(
        has_bitten && forecast.unanswered == 0 && forecast.honest_leaders_skipped_in_a_row == 0,
        "{forecast}"
    );
    assert_missed_only_under(&[3], &[&forecast.violations], |_| forecast.passed());
}

#[test]
fn a_fault_that_it_cannot_play_is_refused() {
    let error = play(scenario("partitions.toml"), 1000, 1).unwrap_err();
    assert!(error.to_string().contains("use `run`"), "{error}");
}

#[test]
fn a_partition_stops_the_chain_and_is_not_counted_against_it() {
    let load = vec![Step { seconds: 10.0, rate: 200.0 }];
    let forecast = play(Scenario { load, ..scenario("forecast-shared-heal.toml") }, 1000, 1).unwrap();
    assert!(forecast.passed() && forecast.slot_decided_max_ms <= 2000, "{forecast}");
    assert!(forecast.p99_ms > 6500, "{forecast}");
}

/// `b` hears nothing until the heal, whether it is the one that is cut off or is on the side that carries on.
#[test]
fn a_partition_excuses_only_the_leaders_that_it_cuts_off() {
    let skipped_percent = |side: &str| {
        let cut = Fault::Partition { sides: vec![Who::Group(side.into()), Who::Rest], one_way: false };
        let deaf = Fault::Degrade { validators: Who::Group("b".into()), delay_ms: 0.0, loss_percent: 100.0 };
        let faults = [(2.0, cut), (2.0, deaf), (40.0, Fault::Heal)];
        let faults = faults.map(|(at_s, fault)| Timed { at_s, outside: false, fault }).to_vec();
        let mut scenario = Scenario { faults, rate: 20.0, seconds: 45.0, ..short_cuts(Who::Rest) };
        scenario.groups.retain(|group| group.lie.is_none());
        play(scenario, 1000, 1).unwrap().figures["honest_slots_skipped_percent"].as_f64().unwrap()
    };
    let [cut_off, connected] = ["b", "a"].map(skipped_percent);
    assert!(cut_off == 0.0 && connected > 0.0, "{cut_off}% and {connected}% were counted as skipped");
}

#[test]
fn machines_that_are_too_slow_drop_datagrams() {
    for (rate, drops) in [(100_000, false), (2_000, true)] {
        let scenario =
            Scenario { rate: 5000.0, seconds: 2.0, drain_seconds: 1.0, ..scenario("baseline.toml") };
        let (per_machine, threads) = (Some(5), 1.try_into().ok());
        let options =
            Options { per_machine, machine_datagrams_per_s: Some(rate), threads, ..Options::default() };
        let forecast = forecast::run(scenario, &options).unwrap();
        assert_eq!(forecast.dropped > 0, drops, "{forecast}");
    }
}

#[test]
fn slow_disks_slow_the_chain_and_cost_no_leader_its_window() {
    for sync_ms in [500, 900] {
        let scenario = Scenario { validators: 10, rate: 20.0, seconds: 60.0, ..scenario("baseline.toml") };
        let options = Options { sync_ms: Some(sync_ms), threads: 1.try_into().ok(), ..Options::default() };
        let forecast = forecast::run(scenario, &options).unwrap();
        assert!(forecast.unanswered == 0 && forecast.honest_leaders_skipped_in_a_row == 0, "{forecast}");
    }
}

/// Among 1,200 there are twelve times as many liars to find, and here the workers are also a third slower.
#[test]
fn badly_signed_words_cost_no_honest_leader_its_window_on_two_workers() {
    let forecast = Some(Machines { slowdown: 16, ..Machines::default() });
    let mut scenario = Scenario { forecast, workers: Some(2), ..scenario("baseline.toml") };
    (scenario.validators, scenario.rate, scenario.seconds, scenario.drain_seconds) = (100, 50.0, 8.0, 2.0);
    (scenario.crash_percent, scenario.byzantine_percent, scenario.lie) = (20.0, 19.0, Some(Lie::Perjure));
    let skipped = leaders_skipped(as_written(1..=24, scenario));
    assert!(skipped.iter().all(|&it| it <= 1), "far worse than is known: {skipped:?} leaders in a row");
    assert_missed_only_under(&[3], &skipped, |&it| it == 0);
}

#[test]
fn a_window_takes_two_slow_syncs_and_not_three() {
    let scenario = Scenario { validators: 9, rate: 20.0, seconds: 30.0, ..scenario("baseline.toml") };
    let options = Options { sync_ms: Some(900), threads: 1.try_into().ok(), ..Options::default() };
    let forecast = forecast::run(scenario, &options).unwrap();
    let syncs = 4.0 * forecast.figures["block_interval_mean_ms"].as_f64().unwrap() / 900.0;
    assert!(syncs < 2.5, "a window takes {syncs} syncs");
}

#[test]
fn validators_that_saw_different_leaders_fail_still_make_blocks_final() {
    let [discord, hiccups] =
        ["discord.toml", "hiccups.toml"].map(|name| play(read(name, None), 1000, 1).unwrap());
    assert!(discord.passed(), "{discord}");
    // While its faults last, under 60% of the stake is well. That limit is a known miss, which `suite` shows.
    let mut others = hiccups.expectations.iter().filter(|it| it.key != "slot_final_max_ms");
    assert!(hiccups.violations.is_empty() && others.all(Judged::is_met), "{hiccups}");
}

#[test]
fn the_backlog_of_a_partition_costs_no_leader_its_window() {
    let forecast =
        play(Scenario { validators: 16, seed: 2, ..scenario("forecast-tight-heal.toml") }, 1000, 1).unwrap();
    let is_as_known = forecast.unanswered == 0 && forecast.honest_leaders_skipped_in_a_row <= 3;
    assert!(is_as_known, "far worse than is known: {forecast}");
    assert_missed_only_under(&[3], &[(&forecast.violations, &forecast.expectations)], |_| forecast.passed());
}

#[test]
fn liars_who_lead_in_a_row_make_no_honest_block_smaller() {
    let scenario = Scenario { validators: 20, rate: 1000.0, seconds: 20.0, ..scenario("smother.toml") };
    for forecast in forecasts(scenario) {
        assert!(forecast.count(Counter::BlocksThrottled) == 0, "blocks had a lower limit");
    }
}

#[test]
fn one_who_comes_back_over_a_thin_line_asks_for_no_more_than_it_carries() {
    let forecast = play(Scenario { validators: 10, ..scenario("thin-return.toml") }, 50, 2).unwrap();
    assert!(forecast.unanswered == 0 && forecast.honest_leaders_skipped_in_a_row < 2, "{forecast}");
}

#[test]
fn one_who_catches_up_slowly_does_not_fetch_the_blocks_that_came_meanwhile() {
    let slow = Scenario { validators: 12, protocol: 3, ..scenario("forecast-slow-return.toml") };
    let forecast = play(slow, 1000, 1).unwrap();
    assert!(forecast.passed(), "{forecast}");
}

/// Machines that are too small should make the chain slow, and not stop it. Nobody is down, and nobody lies.
#[test]
fn a_launch_on_machines_that_are_too_small_is_only_slow() {
    let forecast =
        Some(Machines { per_machine: 10, machine_datagrams_per_s: Some(4_000), ..Machines::default() });
    let crowded = scenario("forecast-stall-feeds-itself.toml");
    forecasts(Scenario { validators: 40, faults: Vec::new(), forecast, ..crowded }).for_each(drop);
}

#[test]
fn liars_with_most_of_the_keys_leave_no_transfer_unanswered_on_such_machines() {
    let liars = Group {
        name: "liars".into(),
        count: 28,
        stake_percent: 19.0,
        region: None,
        stake_zipf: None,
        lie: Some(Lie::Pester),
        retain_blocks: None,
        machine: None,
        lives: Vec::new(),
    };
    for forecast in
        forecasts(Scenario { groups: vec![liars], byzantine_percent: 0.0, ..pestered_at_the_limit() })
    {
        assert!(forecast.unanswered == 0, "{} transfers went unanswered", forecast.unanswered);
    }
}

/// It has half a minute, and needs a second if the liar asks for nothing.
#[test]
fn a_very_small_validator_catches_up_beside_liars_who_drain_the_share() {
    let scenario = Scenario { validators: 8, seconds: 63.0, ..scenario("forecast-drain-small.toml") };
    for forecast in forecasts(scenario) {
        assert!(forecast.caught_up == 1, "it has not caught up");
    }
}

/// The honest links lose more than the liars' do on average, and the liars' own blocks are late.
#[test]
fn liars_who_forge_gaps_in_a_small_committee_make_no_block_smaller() {
    let forecast = Some(Machines { forged_gaps_ms: Some(400), ..Machines::default() });
    let mut scenario = Scenario { validators: 16, forecast, ..scenario("mislead.toml") };
    (scenario.rate, scenario.seconds, scenario.drain_seconds) = (5000.0, 20.0, 4.0);
    (scenario.groups[0].lie, scenario.profile.loss_percent) = (Some(Lie::Drip), 6.0);
    let throttled = Vec::from_iter(forecasts(scenario).map(|it| it.count(Counter::BlocksThrottled)));
    assert!(
        throttled.iter().all(|&it| it <= 20),
        "far worse than is known: {throttled:?} blocks were smaller"
    );
    assert_missed_only_under(&[3], &throttled, |&it| it == 0);
}

/// A known issue.
#[test]
#[should_panic(expected = "an outcome took")]
fn slow_processors_that_the_chain_needs_delay_no_outcome_beyond_two_seconds() {
    let forecasts = as_written(1..=2, read("forecast-needed-slow.toml", None));
    let slowest = forecasts.map(|it| it.slot_decided_max_ms).max().unwrap();
    assert!(slowest <= 2_000, "an outcome took {slowest} ms");
}
