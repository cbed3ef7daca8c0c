//! A follower's answers are held to the same rules as a validator's, and its statements to the chain.

use const_hex::encode as hex;
use serde_json::{Value, json};

use crate::breaks;
use crate::forge::{VALIDATORS, address, transfer_json, written};
use crate::run::Run;

const FOLLOWER: usize = VALIDATORS;

/// Adds a follower, and its page of account 1's statement from 2.1 on, which lists these places.
fn statement(run: &mut Run, places: &[(usize, usize)], next: &str) {
    run.followers = 1;
    run.audit_one(FOLLOWER);
    let receipt = |&(height, index): &(usize, usize)| {
        let (block, proof) = &run.chain[height - 1];
        let path: Vec<_> = block.path(index).iter().map(hex).collect();
        json!({"transfer": transfer_json(&block.transfers[index]), "index": index, "path": path, "block": proof})
    };
    let page =
        json!({"transfers": places.iter().map(receipt).collect::<Vec<Value>>(), "next": next, "more": true});
    run.ask(
        9_000,
        FOLLOWER,
        &format!("/v1/accounts/{}/transfers?from=2.1&limit=3", written(&address(1))),
        page,
    );
}

#[test]
fn a_statement_holds_each_transfer_once_and_in_order() {
    breaks(&[], |run| statement(run, &[(2, 1), (2, 2), (3, 0)], "3.1"));
    let wrong: [(&[_], _); 5] = [
        (&[(2, 1), (3, 0)], "3.1"),
        (&[(2, 1), (2, 2), (3, 0)], "3.2"),
        (&[(2, 0), (2, 1)], "2.2"),
        (&[(2, 2), (2, 1)], "3.0"),
        (&[], "1.0"),
    ];
    for (places, next) in wrong {
        breaks(&["streams_have_no_gaps"], |run| statement(run, places, next));
    }
}

#[test]
fn a_followers_balance_is_checked_and_it_must_be_audited() {
    breaks(&["balances_match"], |run| {
        statement(run, &[], "2.1");
        run.balance(9_100, FOLLOWER, 20, 1);
    });
    breaks(&["record_is_whole"], |run| run.followers = 1);
}

/// Four honest validators and forty followers run.
#[test]
fn the_audit_may_stop_at_forty_unless_it_is_to_ask_all() {
    let lacking = &["record_is_whole"][..];
    for (audit_all, asked, broken) in
        [(false, 35, lacking), (false, 36, &[]), (true, 39, lacking), (true, 40, &[])]
    {
        breaks(broken, |run| {
            (run.followers, run.audit_all) = (40, audit_all);
            (FOLLOWER..FOLLOWER + asked).for_each(|follower| run.audit_one(follower));
        });
    }
}
