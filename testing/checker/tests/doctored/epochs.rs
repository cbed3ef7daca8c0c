//! A record with one change, which replaces validator 3's key with that of validator 5, and brings in a fee.

use const_hex::encode as hex;
use serde_json::{Value, json};
use tidewater_checker::{Verdict, check};

use crate::forge::{Block, FUNDS, Forge, Hash, address, aggregate, entry, hash, written};
use crate::run::{AUDIT_MS, HEIGHTS, Run, final_ms};
use crate::{drop_lines, stall, with_verdict};

const EPOCH: u64 = 10_000_000_000;
const WINDOW: u64 = 4;
const ANNOUNCED: u64 = 2;
const BOUNDARY: usize = 20;
const FEE: u64 = 7;
const FEE_ACCOUNT: u8 = 9;
const OLD: &[usize] = &[0, 1, 2, 3];
const NEW: &[usize] = &[0, 1, 2, 5];

/// The change and its hash. Another `expires` makes another change.
fn change(forge: &Forge, expires: u64, approvers: [&[usize]; 2]) -> (Value, Hash) {
    let ((entry, entry_bytes), fee) = (entry(5), FEE.to_le_bytes());
    let changes = json!([
        {"replace_keys": {"member": 3, "entry": entry}}, {"set": {"protocol": 2}}, {"set": {"fee": FEE.to_string()}},
        {"set": {"fee_account": written(&address(FEE_ACCOUNT))}}, {"set": {"max_fee": FEE.to_string()}},
    ]);
    let settings = [&[3, 0, 2, 0, 3, 2], &fee[..], &[3, 3], &address(FEE_ACCOUNT), &[3, 4], &fee].concat();
    let proposal =
        [&forge.chain[..], &expires.to_le_bytes(), &[5, 0, 0, 0, 1, 3, 0, 0, 0], &entry_bytes, &settings]
            .concat();
    let approval = forge.message("approval", &hash(&[&forge.message("proposal", &proposal)]));
    let [(present, present_bytes), (coming, coming_bytes)] =
        approvers.map(|signers| aggregate(&approval, signers));
    let bytes =
        [&[1, 0, 0, 0], &(BOUNDARY as u64).to_le_bytes()[..], &proposal, &present_bytes, &coming_bytes]
            .concat();
    let proposal = json!({"previous": hex(forge.chain), "expires": expires, "changes": changes});
    let approved = json!({"proposal": proposal, "present": present, "coming": coming});
    (
        json!({"epoch": 1, "boundary_height": BOUNDARY, "approved": approved}),
        hash(&[&forge.message("change", &bytes)]),
    )
}

fn serve(run: &mut Run, validator: usize, change: &Value, block: &Block) {
    let proofs = [json!({"change": change, "block": {"reconfiguration": run.forge.one_round(block)}})];
    run.ask(AUDIT_MS, validator, "/v1/epochs", json!({"proofs": proofs, "more": false}));
}

/// In the last block, account 2 pays `last_amount`.
fn record(approvers: [&[usize]; 2], last_amount: u64) -> Run {
    let mut forge = Forge::named("epochs", WINDOW);
    let (change, id) = change(&forge, 100, approvers);
    forge.next_committee = id;
    let mut blocks = vec![forge.genesis_block()];
    for height in 1..=HEIGHTS {
        let parent = &blocks[blocks.len() - 1];
        let slot = if parent.height == BOUNDARY as u64 { EPOCH + 1 } else { parent.slot + 1 };
        let pay = |count: u64| (0..count).map(|n| forge.transfer(0, 1, 1, n.into(), height)).collect();
        blocks.push(match height {
            1 => forge.block(parent, slot, pay(6)),
            ANNOUNCED => forge.announcing(parent, slot, id),
            HEIGHTS => forge.block(parent, slot, vec![forge.transfer(2, 3, last_amount, 0, height)]),
            _ => forge.block(parent, slot, pay(3)),
        });
    }
    let mut run = Run::of(forge, blocks);
    run.newcomers = 1;
    run.line(0, "load", json!({"start_us": 0}));
    run.line(1_000, "join", json!({"validator": 5}));
    run.line(crate::run::END_MS, "drained", json!({}));
    run.watch_and_load();
    NEW.iter().for_each(|validator| run.audit_one(*validator));
    let announcing = run.blocks[ANNOUNCED as usize].clone();
    serve(&mut run, 0, &change, &announcing);
    run.line(AUDIT_MS + 1, "audited", json!({"tip_height": HEIGHTS}));
    run
}

fn faultless() -> Run {
    record([OLD, NEW], FUNDS - FEE)
}

#[track_caller]
fn breaks(promises: &[&str], doctor: impl FnOnce(&mut Run)) {
    let mut run = faultless();
    doctor(&mut run);
    assert_eq!(with_verdict(run.write().path(), Verdict::Violated), promises);
}

fn serve_block(run: &mut Run, validator: usize, block: &Block, voters: &[usize]) {
    let finality = json!({"one_round": run.forge.certificate("fast_final", block, voters)});
    let proof = json!({"header": block.header, "descendants": [], "finality": finality});
    run.ask(12_000, validator, &format!("/v1/blocks/{}", block.height), json!({"proof": proof}));
}

#[test]
fn an_approved_change_breaks_nothing_and_its_fee_is_paid_from_the_boundary_on() {
    let report = check(faultless().write().path()).unwrap();
    assert_eq!((report.violations, report.fees_paid), (Vec::new(), (19 * 3 + 1) * FEE));
}

#[test]
fn a_change_needs_the_approval_of_both_committees() {
    for approvers in [[&[0, 1, 4], NEW], [OLD, &[0, 1, 4]], [OLD, OLD]] {
        let broken = with_verdict(record(approvers, 1).write().path(), Verdict::Violated);
        assert!(broken.contains(&"epochs_are_approved") && broken.contains(&"proofs_verify"), "{broken:?}");
    }
}

#[test]
fn a_change_must_be_served_and_have_no_rival() {
    let mut unserved = faultless();
    drop_lines(&mut unserved, |line| line["path"] == "/v1/epochs");
    assert!(with_verdict(unserved.write().path(), Verdict::Violated).contains(&"epochs_are_approved"));
    breaks(&["epochs_are_approved"], |run| {
        _ = run.ask(AUDIT_MS, 1, "/v1/epochs", json!({"proofs": [], "more": false}))
    });
    breaks(&["epochs_are_approved"], |run| {
        let (rival, id) = change(&run.forge, 101, [OLD, NEW]);
        serve(run, 4, &rival, &run.forge.announcing(&run.blocks[1], ANNOUNCED, id));
    });
}

#[test]
fn retired_keys_prove_nothing_beyond_their_boundary() {
    breaks(&["proofs_verify"], |run| serve_block(run, 1, &run.blocks[BOUNDARY + 1].clone(), OLD));
    breaks(&["proofs_verify"], |run| {
        serve_block(run, 1, &run.forge.block(&run.blocks[BOUNDARY], 21, Vec::new()), OLD)
    });
    breaks(&["proofs_verify"], |run| {
        run.forge.next_committee = run.forge.chain;
        serve_block(run, 1, &run.blocks[BOUNDARY + 1].clone(), NEW);
    });
}

#[test]
fn a_suffix_block_is_no_fork_but_a_second_block_in_the_new_epoch_is() {
    let certify = |slot, voters| {
        move |run: &mut Run| {
            let block = Block { slot, hash: [1; 32], ..Block::default() };
            run.certificate_event(9_000, run.forge.certificate("fast_final", &block, voters));
        }
    };
    breaks(&[], certify(21, OLD));
    breaks(&["one_outcome", "honest_votes_agree"], certify(20, OLD));
    breaks(&["one_outcome", "honest_votes_agree"], certify(EPOCH + 1, NEW));
}

#[test]
fn a_stall_at_the_boundary_is_excused_only_by_the_new_committees_crashes() {
    let stalled = |killed: usize| {
        move |run: &mut Run| {
            let from_ms = final_ms(&run.blocks[BOUNDARY]) + 1;
            run.line(from_ms - 100, "fault", json!({"action": "kill", "validators": [killed]}));
            stall(run, from_ms..from_ms + 2_300);
        }
    };
    breaks(&["two_seconds_certified", "two_seconds_final"], stalled(3));
    breaks(&[], stalled(5));
}

#[test]
fn fees_must_be_affordable_and_reach_the_fee_account_and_leave_the_supply_as_it_was() {
    assert!(
        with_verdict(record([OLD, NEW], FUNDS).write().path(), Verdict::Violated).contains(&"money_adds_up")
    );
    for (error, broken) in [(0, &[][..]), (FEE, &["balances_match"])] {
        breaks(broken, |run| {
            let account = written(&address(FEE_ACCOUNT));
            let body =
                json!({"address": account, "balance": (3 * FEE - error).to_string(), "height": BOUNDARY + 1});
            run.ask(9_000, 1, &format!("/v1/accounts/{account}"), body);
        });
        breaks(broken, |run| {
            let money = json!({"supply": (4 * FUNDS - error).to_string()});
            run.ask(
                9_000,
                1,
                "/v1/status",
                json!({"phase": "voting", "height": BOUNDARY + 1, "money": money}),
            );
        });
    }
}
