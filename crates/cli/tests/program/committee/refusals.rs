//! Proposals and approvals that must change nothing.

use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::{Value, json};

use crate::chain::Chain;
use crate::common::eventually;
use crate::payout::proxy;

#[test]
fn each_command_says_what_is_wrong_with_a_proposal_and_nothing_changes() {
    let chain = Chain::founded(&[3, 1], 2, "");
    let (folder, api) = (&chain.folder, chain.api());
    chain.enroll(2, "di");
    chain.enroll(3, "v1");
    folder.write("forged.json", folder.read("2.json").replace("\"di\"", "\"eve\""));
    for (changes, words) in [
        ("", "say what is to change"),
        ("--remove cy", "no member is named \"cy\""),
        ("--remove v0 v1", "at least one member"),
        ("--remove v1 --stake #1=2", "sets something twice"),
        ("--admit 2.json=0", "needs some stake"),
        ("--admit 1.json=1", "is or was in use"),
        ("--admit 3.json=1", "a name of its own"),
        ("--admit forged.json=1", "not signed by its vote key"),
        ("--admit genesis.json=1", "does not hold a validator's entry"),
        ("--stake v0=9007199254740992", "below 2^53"),
        ("--block-transfers 249", "from 250 to 100000"),
        ("--remove v1 --expires 1", "a later --expires"),
        ("--remove v1 --expires 9007199254740992", "a height below 2^53"),
    ] {
        folder.fails(&format!("propose {changes} {api}"), &[words]);
    }

    chain.propose("--admit 2.json=1 --remove v1", [1, 2]);
    let unread = "approve proposal.json --key v0/validator.key --out approvals/0.json";
    folder
        .fails(unread, &["Admit \"di\"", "Remove \"v1\", which has stake 1 (25.00%)", "nothing was signed"]);
    folder.write("approvals/notes.txt", "v0 is away");
    folder.fails(&chain.enactment(), &["60% of the present stake", "Missing: \"v0\" (75.00%)", "notes.txt"]);
    chain.approve(0);
    chain.each(0..1, "mv approvals/2.json kept.json && cp proposal.json first.json");
    folder.fails(&chain.enactment(), &["under 80% of the coming stake", "--force", "Missing: \"di\""]);
    assert!(folder.ok(&format!("{} kept.json --dry-run", chain.enactment())).contains("can be enacted"));

    chain.propose("--stake v1=2", [1]);
    folder.fails(&format!("{} kept.json", chain.enactment()), &["it approves another proposal"]);
    chain.goes_on();
    assert!(chain.status(0)["epoch"] == 0 && chain.status(0)["boundary_height"].is_null());
    chain.approve(0);
    chain.enact();
    folder.fails(&format!("enact first.json kept.json {api}"), &["another proposal has been enacted"]);
}

#[test]
fn the_route_refuses_what_is_not_approved_and_nothing_changes() {
    let chain = Chain::founded(&[1, 1], 0, "");
    let post = |id, length: usize, body: &str| {
        let mut stream = TcpStream::connect(("127.0.0.1", chain.port(id))).unwrap();
        write!(stream, "POST /v1/proposals HTTP/1.0\r\nContent-Length: {length}\r\n\r\n{body}").unwrap();
        io::read_to_string(stream).unwrap()
    };
    chain.propose("--stake v1=2", 0..2);
    let good = &chain.folder.json(&format!("{} --dry-run", chain.enactment()))["approved"];
    let refuses = |pointer, value: Value, words| {
        let mut bad = good.clone();
        *bad.pointer_mut(pointer).unwrap() = value;
        eventually(words, || {
            let answer = post(0, bad.to_string().len(), &bad.to_string());
            assert!(!answer.contains("202 Accepted"), "{pointer}");
            answer.contains(words)
        });
    };
    refuses("/proposal/changes/0/set_stake/stake", json!(3), "forged or damaged");
    refuses("/proposal/changes/0/set_stake/member", json!(7), "member 7 is not in the committee");
    refuses("/proposal/changes", json!([]), "at least one change");
    refuses("/proposal/expires", json!(1), "expired at height 1");
    refuses("/proposal/expires", json!(1u64 << 53), "below 2^53");
    refuses("/proposal/previous", json!("00".repeat(32)), "does not follow the latest epoch");
    refuses("/present/signers", json!("01"), "60% of the present stake");
    refuses("/coming/signers", json!("07"), "bad_proposal");
    refuses("/coming", json!(null), "malformed");
    assert!(post(0, 1 << 30, "").contains("too_large"));
    chain.note();
    assert!(chain.status(0)["epoch"] == 0 && chain.status(0)["boundary_height"].is_null());

    // To post it without a pause must not keep it from being announced.
    eventually("the change", || {
        (0..2).for_each(|id| drop(post(id, good.to_string().len(), &good.to_string())));
        chain.get(0, "/v1/epochs").contains("set_stake")
    });
}

#[test]
fn no_change_is_enacted_while_a_quarter_is_not_known_to_be_upgraded() {
    let mut chain = Chain::founded(&[3, 1], 0, "--protocol 1");
    let await_link = |chain: &Chain, version: Value| {
        eventually("the link's version", || chain.members(0)[1]["seen"]["link_version"] == version);
    };
    let newest = chain.members(0)[0]["seen"]["link_version"].clone();
    for epoch in 1..=2 {
        chain.propose(&format!("--block-transfers {}", 1000 * epoch), 0..2);
        chain.kill(1..2);
        await_link(&chain, Value::Null);
        chain.folder.fails(&chain.enactment(), &["\"v1\" (no link)", "--force"]);
        chain.start(1..2);
        await_link(&chain, newest.clone());
        chain.enact();
        chain.votes_in(epoch, 0..2);
    }
}

#[test]
fn protocol_3_is_not_enacted_while_a_quarter_links_as_release_0_3_does() {
    let mut chain = Chain::prepare_with(&[3, 1], 0, "--protocol 2");
    chain.set(1, "link_versions = [3, 5]");
    chain.launch();
    eventually("the link", || chain.members(0)[1]["seen"]["link_version"] == 5);
    chain.propose("--protocol 3", 0..2);
    chain.folder.fails(&chain.enactment(), &["lacks protocol 3", "\"v1\" (link 5)", "--force"]);
    chain.folder.fails(&chain.enactment(), &[&format!(":{} lacks it too", chain.port(1))]);
    chain.propose("--stake v1=2", 0..2);
    assert!(chain.folder.ok(&format!("{} --dry-run", chain.enactment())).contains("can be enacted"));
}

#[test]
fn an_enactment_waits_for_a_node_that_still_shows_the_link_of_a_members_former_process() {
    let chain = Chain::founded(&[3, 1], 0, "--protocol 2");
    chain.propose("--protocol 3", 0..2);
    eventually("the link", || chain.members(0)[1]["seen"]["link_version"].is_u64());
    let mut stale: Value = serde_json::from_str(&chain.get(0, "/v1/members")).unwrap();
    stale["members"][1]["seen"]["link_version"] = 5.into();
    let enactment = |stale_answers| {
        let (stale, asked) = (stale.to_string(), AtomicUsize::new(0));
        let node = proxy(&format!("127.0.0.1:{}", chain.port(0)), move |request| {
            let is_stale =
                request.contains("/v1/members") && asked.fetch_add(1, Ordering::Relaxed) < stale_answers;
            is_stale.then(|| (200, stale.clone()))
        });
        format!("{},{node} --dry-run", chain.enactment())
    };
    assert!(chain.folder.ok(&enactment(1)).contains("can be enacted"));
    chain.folder.fails(&enactment(usize::MAX), &["\"v1\" (link 5)"]);
}

#[test]
fn an_enactment_that_waits_at_a_leaver_ends_and_says_to_ask_another() {
    let mut chain = Chain::prepare_with(&[9, 1], 0, "--replay-window 24");
    chain.launch();
    chain.propose("--remove v1", 0..2);
    chain.enact();
    chain.propose("--block-transfers 1000", [0]);
    // The boundary must not come before the wait.
    chain.kill(0..1);
    let mut enact = chain.folder.spawn(&chain.enactment(), "enact.log");
    eventually("it waits", || chain.folder.read("enact.log").contains("an earlier change"));
    chain.start(0..1);
    eventually("it ends", || enact.0.try_wait().unwrap().is_some_and(|it| it.code() == Some(1)));
    assert!(chain.folder.read("enact.log").contains("one that stays"));
}
