//! Every check can fail: each test doctors a faultless record in one way, and names all the promises that break.

mod epochs;
mod excuses;
mod followers;
mod forge;
mod run;

use std::path::Path;

use forge::{Block, FUNDS, Forge, LEAST_BALANCE, Transfer};
use run::{AUDIT_MS, Reply, Run};
use serde_json::{Value, json};
use tidewater_checker::{Verdict, check};

fn faultless() -> Run {
    Run::new(|_, _| Vec::new())
}

fn with_verdict(dir: &Path, verdict: Verdict) -> Vec<&'static str> {
    let report = check(dir).unwrap();
    println!("{:#?}", report.violations);
    assert_eq!(
        report.violations.is_empty(),
        report.promises.iter().all(|promise| promise.verdict != Verdict::Violated)
    );
    report.promises.iter().filter(|promise| promise.verdict == verdict).map(|promise| promise.name).collect()
}

#[track_caller]
fn breaks(promises: &[&str], doctor: impl FnOnce(&mut Run)) {
    let mut run = faultless();
    doctor(&mut run);
    assert_eq!(with_verdict(run.write().path(), Verdict::Violated), promises);
}

#[track_caller]
fn last_block_breaks_money(transfers: impl FnOnce(&Forge, &[Block]) -> Vec<Transfer>) {
    assert!(with_verdict(Run::new(transfers).write().path(), Verdict::Violated).contains(&"money_adds_up"));
}

/// Holds back all that arrives in `range_ms` until its end.
fn stall(run: &mut Run, range_ms: std::ops::Range<u64>) {
    for line in run.log.iter_mut().filter(|line| line["type"] == "event") {
        if range_ms.contains(&(line["at_us"].as_u64().unwrap() / 1000)) {
            line["at_us"] = json!(range_ms.end * 1000);
        }
    }
    for (_, reply) in &mut run.load {
        if let Reply::Final { at_ms, .. } = reply
            && range_ms.contains(at_ms)
        {
            *at_ms = range_ms.end;
        }
    }
}

fn drop_lines(run: &mut Run, which: impl Fn(&Value) -> bool) {
    run.log.retain(|line| !which(line));
}

#[test]
fn a_faultless_record_exercises_every_promise_and_breaks_none() {
    let dir = faultless().write();
    assert_eq!(with_verdict(dir.path(), Verdict::Violated), [""; 0]);
    assert_eq!(with_verdict(dir.path(), Verdict::NotExercised), [""; 0]);
}

#[test]
fn what_could_not_have_failed_is_not_exercised() {
    let mut run = faultless();
    run.load.pop();
    drop_lines(&mut run, |line| {
        line["type"] == "fault" || line["type"] == "stream" || line["purpose"] == "forged"
    });
    run.restarted.clear();
    let idle = [
        "expired_is_definitive",
        "bad_transfers_fail",
        "restarts_catch_up",
        "streams_have_no_gaps",
        "finality_after_heal",
    ];
    assert_eq!(with_verdict(run.write().path(), Verdict::NotExercised), idle);
}

#[test]
fn forks() {
    // Even a liar's proof counts, and so do certificates alone.
    breaks(&["one_outcome", "one_chain", "honest_votes_agree"], |run| {
        let twin = run.forge.block(&run.blocks[1], 2, Vec::new());
        run.ask(9_000, 4, "/v1/slots/2", json!({"status": "final", "proof": run.forge.one_round(&twin)}));
    });
    breaks(&["one_outcome", "honest_votes_agree"], |run| {
        let twin = run.forge.block(&run.blocks[1], 2, Vec::new());
        run.certificate_event(9_000, run.forge.certificate("fast_final", &twin, &[0, 1, 2, 3]));
    });
    breaks(&["one_outcome", "one_chain"], |run| {
        let in_skipped_slot = run.forge.block(&run.blocks[4], 5, Vec::new());
        run.ask(
            9_000,
            1,
            "/v1/slots/5",
            json!({"status": "final", "proof": run.forge.one_round(&in_skipped_slot)}),
        );
    });
}

#[test]
fn a_transfer_that_moved() {
    breaks(&["one_outcome", "one_chain", "never_reordered", "honest_votes_agree"], |run| {
        let reversed =
            run.forge.block(&run.blocks[0], 1, run.blocks[1].transfers.iter().rev().copied().collect());
        run.load[0].1 = Reply::Final {
            proof: run.forge.one_round(&reversed),
            index: 2,
            path: reversed.path(2),
            at_ms: 400,
        };
    });
}

#[test]
fn blocks_that_cannot_be_rebuilt() {
    breaks(&["rebuildable", "restarts_catch_up"], |run| run.restarted[0].0.transfers.swap(0, 1));
    breaks(&["rebuildable", "record_is_whole"], |run| _ = run.chain[7].0.transfers.pop());
    breaks(&["rebuildable"], |run| _ = run.ask(AUDIT_MS, 2, "/v1/blocks/3", json!({"code": "unavailable"})));
}

#[test]
fn old_receipts_that_cannot_be_had() {
    let ask = |query: &'static str, body: serde_json::Value| {
        move |run: &mut Run| {
            let id = run.forge.transfer_id(&run.blocks[1].transfers[0]);
            run.ask(AUDIT_MS, 2, &format!("/v1/transfers/{id}{query}"), body.clone());
        }
    };
    breaks(&[], ask("", json!({"code": "expiry_needed"})));
    breaks(&["rebuildable"], ask("", json!({"status": "unknown"})));
    breaks(&["rebuildable"], ask("?expires=9", json!({"code": "expiry_needed"})));
    breaks(&["rebuildable"], ask("?expires=9", json!({"code": "unavailable"})));
}

#[test]
fn slow_slots() {
    breaks(&["two_seconds_certified", "two_seconds_final"], |run| {
        stall(run, 6_100..8_100);
        // An honest leader's slot is at stake, or the second reading would be excused.
        stall(run, 10_100..12_100);
    });
    breaks(&[], |run| stall(run, 6_100..7_900));
    breaks(&["two_seconds_final"], |run| {
        stall(run, 6_100..8_100);
        stall(run, 10_100..12_100);
        for block in run.blocks.clone().iter().skip(1) {
            run.certificate_event(run::final_ms(block), run.forge.certificate("notar", block, &[0, 1, 2]));
        }
    });
}

#[test]
fn slow_slots_are_excused_only_while_over_a_fifth_is_down() {
    let pause = |run: &mut Run, from_ms, to_ms| {
        stall(run, 6_100..9_000);
        run.line(from_ms, "fault", json!({"action": "pause", "validators": [2]}));
        run.line(to_ms, "fault", json!({"action": "resume", "validators": [2]}));
    };
    breaks(&[], |run| pause(run, 6_100, 8_900));
    breaks(&["two_seconds_certified", "two_seconds_final"], |run| pause(run, 5_000, 5_900));
}

/// All are killed at 6.1 s and restarted, and say from 9 s that they vote. Nothing more is final until `final_ms`.
fn restart_all(run: &mut Run, watched_again_ms: u64, final_ms: u64) {
    stall(run, 6_100..final_ms);
    run.line(6_100, "fault", json!({"action": "kill", "validators": [0, 1, 2, 3]}));
    run.line(6_101, "unwatch", json!({"validator": 0}));
    run.line(8_000, "fault", json!({"action": "restart", "validators": [0, 1, 2, 3], "disk": "intact"}));
    run.line(watched_again_ms, "watch", json!({"validator": 0}));
    for validator in 0..4 {
        run.ask(9_000, validator, "/v1/status", json!({"phase": "voting", "serving": false, "height": 14}));
    }
}

#[test]
fn after_a_restart_of_all_slots_are_timed_from_when_enough_vote() {
    let broken = |doctor: &dyn Fn(&mut Run)| {
        let mut run = faultless();
        doctor(&mut run);
        let mut names = with_verdict(run.write().path(), Verdict::Violated);
        // The record has old blocks from validator 3 alone.
        names.retain(|name| *name != "record_is_whole");
        names
    };
    let both = ["two_seconds_certified", "two_seconds_final"];
    assert_eq!(broken(&|run| restart_all(run, 8_400, 11_000)), [""; 0]);
    assert_eq!(broken(&|run| restart_all(run, 8_400, 11_001)), both);
    // A stream that opens late hides nothing.
    assert_eq!(broken(&|run| restart_all(run, 11_000, 11_001)), both);
    // A validator that does not vote yet is still down.
    let one_is_later = |run: &mut Run| {
        restart_all(run, 8_400, 11_001);
        run.log.last_mut().unwrap()["body"]["phase"] = json!("observing");
        run.ask(9_100, 3, "/v1/status", json!({"phase": "voting", "serving": false, "height": 14}));
    };
    assert_eq!(broken(&one_is_later), [""; 0]);
}

#[test]
fn a_slow_heal_and_a_long_stall() {
    breaks(&["two_seconds_certified", "two_seconds_final", "finality_after_heal"], |run| {
        drop_lines(run, |line| line["action"] == "kill" || line["action"] == "restart");
        stall(run, 1_100..4_200);
    });
    breaks(&["finality_resumes"], |run| {
        run.line(3_400, "fault", json!({"action": "pause", "validators": [2]}));
        stall(run, 4_300..15_000);
    });
}

#[test]
fn one_round_certificates_that_are_missing_or_not_kept() {
    breaks(&["one_round"], |run| {
        let block = run.blocks[20].clone();
        let proof = run.forge.two_rounds(&block);
        drop_lines(run, |line| line["event"]["certificate"]["claim"]["fast_final"] == block.id());
        run.certificate_event(8_000, run.forge.certificate("notar", &block, &[1, 2, 3]));
        for (_, reply) in &mut run.load[57..60] {
            if let Reply::Final { proof: old, .. } = reply {
                *old = proof.clone();
            }
        }
        run.chain[19].1 = proof;
    });
    breaks(&["one_round"], |run| {
        run.ask(AUDIT_MS, 0, "/v1/blocks/2", json!({"proof": run.forge.two_rounds(&run.blocks[2])}));
    });
}

#[test]
fn money_that_does_not_add_up() {
    last_block_breaks_money(|_, blocks| vec![blocks[1].transfers[0]]);
    last_block_breaks_money(|forge, _| {
        vec![forge.transfer(2, 3, FUNDS, 0, 200), forge.transfer(2, 3, 1, 1, 200)]
    });
    last_block_breaks_money(|forge, _| vec![forge.transfer(2, 3, 1, 0, 39)]);
    last_block_breaks_money(|forge, _| vec![forge.transfer(2, 3, 1, 0, 40 + 256)]);
    last_block_breaks_money(|forge, _| vec![forge.transfer(2, 3, 0, 0, 200)]);
    last_block_breaks_money(|forge, _| {
        let mut altered = forge.transfer(2, 3, 1, 0, 200);
        altered[64] = 2;
        vec![altered]
    });
    let (spare, least) = (FUNDS - LEAST_BALANCE, LEAST_BALANCE);
    last_block_breaks_money(|forge, _| vec![forge.transfer(2, 3, spare + 1, 0, 200)]);
    last_block_breaks_money(|forge, _| vec![forge.transfer(2, 9, least - 1, 0, 200)]);
    let at_the_limits = |forge: &Forge, _: &[Block]| {
        let emptying = [(2, 3, FUNDS, 40), (3, 2, 2 * FUNDS, 40 + 255)];
        let to_the_least = [(2, 3, least, 200), (3, 3, 1, 200), (2, 3, 2 * spare, 200)];
        let pay = |(from, to, amount, expires)| forge.transfer(from, to, amount, 0, expires);
        emptying.into_iter().chain(to_the_least).map(pay).collect()
    };
    assert_eq!(with_verdict(Run::new(at_the_limits).write().path(), Verdict::Violated), [""; 0]);
}

#[test]
fn proofs_that_do_not_verify() {
    breaks(&["proofs_verify", "every_transfer_answered"], |run| {
        let Reply::Final { path, .. } = &mut run.load[4].1 else { unreachable!() };
        path[0][0] ^= 1;
    });
    breaks(&["proofs_verify"], |run| {
        run.certificate_event(9_000, run.forge.certificate("fast_final", &run.blocks[2], &[0, 1, 2, 4]));
    });
    breaks(&["proofs_verify"], |run| _ = run.ask(9_000, 1, "/v1/blocks/2", json!({"proof": run.chain[0].1})));
    breaks(&["proofs_verify"], |run| _ = run.ask(9_000, 1, "/v1/slots/2", json!({"status": "final"})));
}

#[test]
fn definitive_answers_that_are_wrong() {
    breaks(&["expired_is_definitive"], |run| run.load[4].1 = Reply::Expired);
    breaks(&["expired_is_definitive"], |run| {
        run.load.push((run.forge.transfer(2, 3, 1, 0, 41), Reply::Expired))
    });
    breaks(&["skipped_is_definitive"], |run| {
        run.ask(9_000, 1, "/v1/slots/4", json!({"status": "skipped", "proof": run.chain[4].1}));
    });
    breaks(&["balances_match"], |run| run.balance(9_000, 1, 22, 1));
}

#[test]
fn snapshots_that_prove_another_balance_or_nothing() {
    let prove = |validator, error, signers: &'static [usize]| {
        move |run: &mut Run| {
            let proof = run.forge.balance_proof(&run.chain[9].0, 1, FUNDS + 3 * 10 + error, signers);
            run.ask(
                9_000,
                validator,
                &format!("/v1/accounts/{}/proof", forge::written(&forge::address(1))),
                proof,
            );
        }
    };
    breaks(&[], prove(1, 0, &[0, 1, 2]));
    breaks(&["balances_match"], prove(1, 0, &[0, 1]));
    breaks(&["balances_match"], prove(1, 1, &[0, 1, 2]));
    // A liar may serve what does not verify, but it should never have been able to get such a certificate.
    breaks(&[], prove(4, 1, &[4]));
    breaks(&["balances_match"], prove(4, 1, &[0, 1, 2]));
}

#[test]
fn probes_that_take_effect() {
    breaks(&["bad_transfers_fail"], |run| {
        let mut forged = run.forge.transfer(2, 3, 1, 5, 200);
        forged[100] ^= 1;
        run.probe("forged", &forged, json!({"status": "pending"}));
    });
    for (purpose, code) in [("unfunded", "insufficient_funds"), ("dust", "below_least_balance")] {
        breaks(&["bad_transfers_fail"], |run| {
            let paid = run.blocks[30].transfers[0];
            run.probe(purpose, &paid, json!({"code": code}));
        });
    }
    breaks(&["bad_transfers_fail"], |run| {
        for transfer in &run.blocks[30].transfers.clone()[..2] {
            run.probe("overspend", transfer, json!({"status": "pending"}));
        }
    });
}

#[test]
fn stale_answers() {
    breaks(&["reads_follow_receipts"], |run| run.balance(4_100, 0, 9, 0));
    breaks(&["restarts_catch_up"], |run| run.balance(3_200, 3, 4, 0));
    breaks(&["restarts_catch_up"], |run| {
        _ = run.ask(3_200, 3, "/health", json!({"phase": "observing", "height": 0}))
    });
    breaks(&["restarts_catch_up"], |run| {
        _ = run.ask(3_200, 3, "/v1/slots/2", json!({"status": "undecided"}))
    });
    breaks(&["restarts_catch_up"], |run| {
        let path = format!("/v1/transfers/{}", run.forge.transfer_id(&run.blocks[1].transfers[0]));
        run.ask(3_200, 3, &path, json!({"status": "unknown"}));
    });
    let voting = |serving| json!({"phase": "voting", "serving": serving, "height": 0});
    breaks(&["restarts_catch_up"], |run| _ = run.ask(3_200, 3, "/v1/status", voting(true)));
    breaks(&[], |run| _ = run.ask(3_200, 3, "/v1/status", voting(false)));
    // Any other validator may be behind.
    breaks(&[], |run| run.balance(9_000, 2, 4, 0));
}

#[test]
fn streams_with_gaps_or_repeats() {
    breaks(&["streams_have_no_gaps"], |run| run.stream(&[2, 4]));
    breaks(&["streams_have_no_gaps"], |run| run.stream(&[2, 2]));
    breaks(&["streams_have_no_gaps"], |run| run.stream(&[3, 4]));
}

#[test]
fn signatures_against_honest_validators() {
    breaks(&["evidence_is_sound"], |run| run.evidence(1, ["notar", "skip"]));
    breaks(&["evidence_is_sound"], |run| run.evidence(4, ["notar", "final"]));
    breaks(&["honest_votes_agree"], |run| {
        run.certificate_event(9_000, run.forge.certificate("skip", &run.blocks[2], &[1, 2, 3]));
    });
}

#[test]
fn transfers_without_an_answer() {
    breaks(&["every_transfer_answered"], |run| run.load[4].1 = Reply::None);
    breaks(&["every_transfer_answered"], |run| run.load[4].1 = Reply::Rejected("bad_signature"));
    breaks(&[], |run| run.load[4].1 = Reply::Rejected("busy"));
}

#[test]
fn exits_and_complaints() {
    breaks(&["no_exit_or_complaint"], |run| run.line(16_500, "exit", json!({"validator": 2, "status": "1"})));
    breaks(&["no_exit_or_complaint"], |run| run.line(9_000, "complaint", json!({"text": "bad"})));
}

#[test]
fn records_that_lack_a_part() {
    let whole = &["record_is_whole"];
    for kind in ["load", "drained", "event", "audited"] {
        breaks(whole, |run| drop_lines(run, |line| line["type"] == kind));
    }
    breaks(whole, |run| drop_lines(run, |line| line["path"] == "/v1/evidence" && line["validator"] == 2));
    breaks(whole, |run| _ = run.load.remove(4));
    breaks(whole, |run| run.restarted.clear());
    breaks(whole, |run| run.line(9_000, "fault", json!({"action": "kill", "validators": [99]})));
}

#[test]
fn files_that_are_cut_short_or_gone_let_nothing_hold() {
    let run = faultless();
    for name in ["log.ndjson", "0.transfers.zst", "chain.blocks.zst", "restarted.blocks.zst"] {
        let dir = run.write();
        let (file, bytes) = (dir.path().join(name), std::fs::read(dir.path().join(name)).unwrap());
        for length in [bytes.len() - 5, bytes.len() / 2, 0] {
            std::fs::write(&file, &bytes[..length]).unwrap();
            assert_eq!(with_verdict(dir.path(), Verdict::Held), [""; 0], "{name} cut to {length}");
        }
        std::fs::remove_file(file).unwrap();
        assert!(with_verdict(dir.path(), Verdict::Violated).contains(&"record_is_whole"), "{name} gone");
    }
    let dir = run.write();
    std::fs::write(dir.path().join("accounts.bin"), [0; 160]).unwrap();
    assert!(check(dir.path()).unwrap_err().to_string().contains("not the accounts file"));
}

#[test]
fn a_time_that_goes_back_or_too_far_or_is_not_its_leaders() {
    let broken = |ahead_ms: [i64; 2]| {
        let run = Run::ending_in(|forge, blocks, slot| {
            let parent = &blocks[blocks.len() - 1];
            let times =
                ahead_ms.map(|ms| parent.header["time"]["unix_ms"].as_u64().unwrap().strict_add_signed(ms));
            forge.block_at(times, parent, slot, Vec::new())
        });
        with_verdict(run.write().path(), Verdict::Violated)
    };
    for fine in [[0, -1], [800, 800]] {
        assert_eq!(broken(fine), [""; 0], "{fine:?}");
    }
    for wrong in [[-1, -1], [801, 801], [400, 500]] {
        assert_eq!(broken(wrong), ["blocks_are_dated"], "{wrong:?}");
    }
}
