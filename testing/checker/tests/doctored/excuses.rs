//! An excuse must be earned from the record, and ends when its cause does.

use serde_json::json;

use crate::run::{AUDIT_MS, Run, final_ms};
use crate::{breaks, drop_lines, stall};

#[test]
fn no_tally_and_no_evidence_excuses_a_stall() {
    let corner = |run: &mut Run, largest: u64, proven: bool| {
        run.line(3_400, "fault", json!({"action": "pause", "validators": [2]}));
        stall(run, 4_300..15_000);
        let (slot, evidence) = run.forge.equivocation(4);
        let tally =
            |height: usize, stake| json!({"vote": {"notar": run.blocks[height].id()}, "stake": stake});
        let report = json!({"slot": slot, "first_round": [tally(1, largest), tally(2, 63 - largest)]});
        run.ask(9_000, 0, "/v1/status", json!({"phase": "voting", "height": 10, "stall": report}));
        run.ask(AUDIT_MS, 0, "/v1/evidence", json!({"evidence": Vec::from_iter(proven.then_some(evidence))}));
    };
    breaks(&["finality_resumes"], |run| corner(run, 39, true));
    breaks(&["finality_resumes"], |run| corner(run, 40, true));
    breaks(&["finality_resumes"], |run| corner(run, 39, false));
}

/// The partition has been over since 2.1 s.
#[test]
fn nor_does_a_disturbance_excuse_a_split() {
    let split = |run: &mut Run, is_disturbed: bool| {
        if is_disturbed {
            run.line(4_500, "fault", json!({"action": "degrade"}));
            run.line(4_600, "fault", json!({"action": "heal"}));
        }
        run.line(3_400, "fault", json!({"action": "pause", "validators": [2]}));
        stall(run, 4_700..15_400);
        let slot = (100..).find(|&slot| run.forge.leader(slot) == 4).unwrap();
        let tally =
            |height: usize, stake| json!({"vote": {"notar": run.blocks[height].id()}, "stake": stake});
        let report = json!({"slot": slot, "first_round": [tally(1, 32), tally(2, 31)]});
        run.ask(9_000, 0, "/v1/status", json!({"phase": "voting", "height": 11, "stall": report}));
        run.ask(AUDIT_MS, 0, "/v1/evidence", json!({"evidence": [run.forge.seals(slot, 4, [1, 2])]}));
    };
    breaks(&["finality_resumes"], |run| split(run, true));
    breaks(&["finality_resumes"], |run| split(run, false));
}

#[test]
fn two_seals_must_differ_and_be_those_of_a_lying_leader() {
    let serve = |run: &mut Run, (leader, signer), hashes| {
        let evidence = run.forge.seals(run.forge.slot_of(leader), signer, hashes);
        run.ask(AUDIT_MS, 0, "/v1/evidence", json!({"evidence": [evidence]}));
    };
    breaks(&[], |run| serve(run, (4, 4), [1, 2]));
    breaks(&["evidence_is_sound"], |run| serve(run, (4, 4), [1, 1]));
    breaks(&["evidence_is_sound"], |run| serve(run, (4, 1), [1, 2]));
    breaks(&["evidence_is_sound"], |run| serve(run, (1, 1), [1, 2]));
}

#[test]
fn no_disk_excuses_a_double_vote() {
    let restart = |run: &mut Run, disk: &str, at_ms: u64| {
        run.line(at_ms, "fault", json!({"action": "restart", "validators": [3], "disk": disk}));
        run.ask(at_ms + 10, 3, "/v1/status", json!({"phase": "voting", "height": 22}));
        run.evidence(3, ["notar", "skip"]);
    };
    breaks(&["evidence_is_sound"], |run| restart(run, "old", 1_500));
    breaks(&["evidence_is_sound"], |run| restart(run, "empty", 1_500));
    breaks(&["evidence_is_sound"], |run| restart(run, "old", 9_000));
}

#[test]
fn a_split_slot_has_two_seconds_from_when_the_stake_returns() {
    let split = |run: &mut Run, wait_ms: u64| {
        let (slot, evidence) = run.forge.equivocation(4);
        let block = run.blocks.iter().find(|block| block.id()["slot"] == slot).unwrap();
        let split_ms = final_ms(block) - 200;
        let back_ms = split_ms + 3_000;
        run.line(split_ms, "fault", json!({"action": "pause", "validators": [2]}));
        run.line(back_ms, "fault", json!({"action": "resume", "validators": [2]}));
        stall(run, split_ms..back_ms + wait_ms);
        let tally =
            |height: usize, stake| json!({"vote": {"notar": run.blocks[height].id()}, "stake": stake});
        let report = json!({"slot": slot, "first_round": [tally(1, 32), tally(2, 31)]});
        run.ask(back_ms - 100, 0, "/v1/status", json!({"phase": "voting", "height": 1, "stall": report}));
        run.ask(AUDIT_MS, 0, "/v1/evidence", json!({"evidence": [evidence]}));
    };
    breaks(&[], |run| split(run, 2_000));
    breaks(&["two_seconds_certified"], |run| split(run, 2_001));
}

/// Validator 3 is restarted at 3 s.
#[test]
fn a_restart_excuses_only_the_one_round_certificates_from_before_it() {
    let loses = |run: &mut Run, height: usize| {
        let block = run.blocks[height].clone();
        let certificate = run.forge.certificate("fast_final", &block, &[0, 1, 2, 3]);
        let event = json!({"type": "certificate", "certificate": certificate});
        run.line(final_ms(&block), "event", json!({"validator": 3, "event": event}));
        let proof = json!({"proof": run.forge.two_rounds(&block)});
        run.ask(AUDIT_MS, 3, &format!("/v1/blocks/{height}"), proof);
    };
    breaks(&[], |run| loses(run, 2));
    breaks(&["one_round"], |run| loses(run, 20));
}

/// A validator that lacks the blocks can tell no client whether a slot is final or skipped.
#[test]
fn certificates_that_come_in_time_do_not_excuse_a_late_outcome() {
    let announce_at = |run: &mut Run, at_ms: u64| {
        let is_held_back = |line: &&mut serde_json::Value| {
            line["event"]["type"] == "final"
                && (6_100..at_ms).contains(&(line["at_us"].as_u64().unwrap() / 1000))
        };
        run.log.iter_mut().filter(is_held_back).for_each(|line| line["at_us"] = json!(at_ms * 1000));
    };
    breaks(&[], |run| announce_at(run, 8_000));
    breaks(&["two_seconds_final"], |run| announce_at(run, 8_001));
}

/// Validator 4 has 16%, and each of the others 21%. It counts as honest here, so its lies break other promises.
#[test]
fn one_that_trails_excuses_only_itself_and_only_while_at_most_a_fifth_does() {
    let late_beside = |watched: usize, trailing: &[usize]| {
        let mut run = crate::faultless();
        run.has_liar = false;
        for line in run.log.iter_mut().filter(|line| line["type"] == "event" || line["type"] == "watch") {
            line["validator"] = json!(watched);
        }
        for &id in trailing {
            run.ask(5_000, id, "/v1/status", json!({"phase": "voting", "height": 12, "trailing": true}));
        }
        stall(&mut run, 6_100..9_000);
        let broken = crate::with_verdict(run.write().path(), tidewater_checker::Verdict::Violated);
        Vec::from_iter(broken.into_iter().filter(|it| it.starts_with("two_seconds")))
    };
    assert!(late_beside(4, &[4]).is_empty());
    for (watched, trailing) in [(0, &[0][..]), (0, &[4]), (4, &[0, 4]), (0, &[1, 2]), (0, &[0, 1, 2])] {
        assert_eq!(late_beside(watched, trailing), ["two_seconds_certified", "two_seconds_final"]);
    }
}

/// The chain goes on for 1.6 s of a partition that ends at 8.1 s, and the watched validator announces none of that.
#[test]
fn a_validator_that_was_cut_off_has_as_long_again_to_announce_but_not_to_hold_certificates() {
    let cut_off = |run: &mut Run, certified_ms: u64, announced_ms: u64| {
        run.line(6_300, "fault", json!({"action": "partition"}));
        run.line(8_100, "fault", json!({"action": "heal"}));
        for line in run.log.iter_mut().filter(|line| line["type"] == "event") {
            let until_ms = if line["event"]["type"] == "final" { announced_ms } else { certified_ms };
            if (6_300..until_ms).contains(&(line["at_us"].as_u64().unwrap() / 1000)) {
                line["at_us"] = json!(until_ms * 1000);
            }
        }
    };
    breaks(&[], |run| cut_off(run, 8_200, 11_700));
    breaks(&["two_seconds_final", "finality_after_heal"], |run| cut_off(run, 8_200, 11_701));
    breaks(&["two_seconds_certified", "two_seconds_final", "finality_after_heal"], |run| {
        cut_off(run, 10_101, 10_101)
    });
}

/// The stream is closed from 6.1 s until `opens_ms`, and the validator's status is read at each of `reads_ms`.
fn break_stream(run: &mut Run, opens_ms: u64, reads_ms: &[u64], lag_ms: u64) {
    let at_ms = |line: &serde_json::Value| line["at_us"].as_u64().unwrap() / 1000;
    drop_lines(run, |line| line["type"] == "event" && (6_100..opens_ms).contains(&at_ms(line)));
    run.line(6_100, "unwatch", json!({"validator": 0}));
    run.line(opens_ms, "watch", json!({"validator": 0}));
    for &read_ms in reads_ms {
        let height = (read_ms - lag_ms) / 400;
        let slot = &run.blocks[height as usize].id()["slot"];
        let status = json!({
            "phase": "voting", "height": height, "slot": slot, "finalized_slot": slot, "since_final_ms": lag_ms,
        });
        run.ask(read_ms, 0, "/v1/status", status);
    }
}

const BOTH_LATE: [&str; 2] = ["two_seconds_certified", "two_seconds_final"];

#[test]
fn what_a_break_in_the_stream_hid_counts_from_the_status_that_shows_it() {
    breaks(&[], |run| break_stream(run, 9_000, &[7_000, 8_500], 0));
    breaks(&BOTH_LATE, |run| break_stream(run, 9_000, &[], 0));
    breaks(&BOTH_LATE, |run| break_stream(run, 9_000, &[7_900], 1_800));
}

/// Slot 17 begins at 6 s, and the first event after the break comes at 8.4 s.
#[test]
fn so_it_does_from_the_first_status_after_the_break_if_that_is_in_time() {
    let read_at = |run: &mut Run, read_ms: u64| {
        break_stream(run, 7_900, &[read_ms], 0);
        stall(run, 7_900..8_400);
    };
    breaks(&[], |run| read_at(run, 8_000));
    breaks(&BOTH_LATE, |run| read_at(run, 8_001));
}

/// The first status says that its block came at 6.4 s, and none shows the next before 9.8 s.
#[test]
fn a_slot_in_a_break_begins_when_the_last_ended_and_not_when_that_was_read() {
    breaks(&BOTH_LATE, |run| break_stream(run, 9_900, &[7_900, 9_800], 1_500));
}

#[test]
fn a_status_that_names_a_false_slot_counts_for_nothing() {
    breaks(&BOTH_LATE, |run| {
        break_stream(run, 9_000, &[7_000], 0);
        run.log.last_mut().unwrap()["body"]["slot"] = json!(1_000);
    });
}

#[test]
fn but_no_status_excuses_a_stream_that_is_open_and_late() {
    breaks(&BOTH_LATE, |run| {
        break_stream(run, 6_200, &[6_300, 7_000, 8_500], 0);
        stall(run, 6_200..9_000);
    });
}

#[test]
fn a_validator_is_not_excused_for_being_busy_without_end() {
    breaks(&["rebuildable"], |run| {
        for second in 0..60 {
            run.ask(AUDIT_MS + 1_000 * second, 2, "/v1/blocks/3", json!({"code": "busy"}));
        }
    });
}

#[test]
fn nor_for_one_block_while_it_serves_others() {
    breaks(&["rebuildable"], |run| {
        for second in 0..30 {
            run.ask(AUDIT_MS + 1_000 * second, 2, "/v1/blocks/3", json!({"code": "busy"}));
            run.ask(
                AUDIT_MS + 1_000 * second,
                2,
                "/v1/blocks/1?transfers=false",
                json!({"proof": run.chain[0].1}),
            );
        }
    });
}

#[test]
fn but_it_is_for_under_ten_seconds() {
    breaks(&[], |run| {
        for second in 0..10 {
            run.ask(AUDIT_MS + 1_000 * second, 2, "/v1/blocks/3", json!({"code": "busy"}));
        }
    });
}
