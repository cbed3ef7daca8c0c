//! Changes that operators give their own validators, with no file passed round.

use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::Value;

use super::operators::SHORT_DELAY;
use crate::chain::Chain;
use crate::common::eventually;
use crate::payout::proxy;

impl Chain {
    /// Gives the intent's id.
    pub(super) fn intend(&self, id: u16, what: &str) -> String {
        self.folder.json(&Self::on(id, &format!("intend {what} --yes")))["id"].as_str().unwrap().to_owned()
    }

    /// It knows of others' intents only while it hears them.
    fn join(&self, id: u16, intent: &str) {
        let command = Self::on(id, &format!("intend {intent} --yes"));
        eventually("it joins", || self.folder.run(&command).status.success());
    }

    fn intent(&self, id: u16, intent: &str) -> Value {
        let all = self.status(id)["intents"].as_array().cloned().unwrap_or_default();
        all.into_iter().find(|it| it["id"] == intent).unwrap_or_default()
    }

    #[track_caller]
    pub(super) fn misses(&self, id: u16, intent: &str, missing: &[u16]) {
        eventually("who is missing", || self.intent(id, intent)["missing"] == Value::from(missing));
    }

    fn stakes(&self) -> Vec<u64> {
        self.members(0).iter().map(|it| it["stake"].as_u64().unwrap()).collect()
    }
}

#[test]
fn an_intent_outlasts_a_restart_and_another_change_and_one_that_is_overtaken_lapses() {
    let mut chain = Chain::founded_in_memory(&[100; 4], "");
    let (raise, rival) = (chain.intend(0, "--stake v3=110"), chain.intend(0, "--stake v2=90"));
    eventually("the others hear what it is", || chain.intent(1, &raise)["gist"] == "give \"v3\" stake 110");
    chain.join(1, &raise);
    assert_eq!(chain.intend(2, "--stake v3=110"), raise);
    chain.misses(0, &raise, &[3]);
    for command in [format!("status {}", chain.api()), Chain::on(0, "intents")] {
        let said = || String::from_utf8(chain.folder.run(&command).stdout).unwrap();
        eventually("the name", || said().contains("Missing: \"v3\" (25.00%)"));
    }
    eventually("the table", || chain.members(0)[3]["seen"]["missing_from"].to_string().contains(&raise));
    eventually("the gauge", || chain.metric(0, &format!("intent_stake_ratio{{intent=\"{raise}\"}}")) == 0.75);

    chain.kill(0..1);
    chain.start(0..1);
    chain.goes_on();
    chain.propose("--stake v2=105", chain.all());
    chain.enact();
    eventually("the lapse", || chain.intent(0, &rival)["stage"] == "lapsed");
    eventually("its gauge", || chain.metric(0, "lapsed_intents") == 1.);
    chain.intend(3, "--stake v3=110");
    chain.votes_in(2, chain.all());
    assert_eq!(chain.stakes(), [100, 100, 105, 110]);
    assert!(chain.folder.ok(&Chain::on(1, "intents")).contains("is enacted, as epoch 2"));
}

#[test]
fn a_withdrawn_intent_counts_for_nothing_and_an_old_disk_does_not_bring_it_back() {
    let mut chain = Chain::founded(&[1; 4], 0, "");
    let removal = chain.intend(0, "--remove v3");
    chain.back_up(0..1);
    chain.intend(1, "--remove v3");
    chain.misses(2, &removal, &[2, 3]);
    chain.folder.ok(&Chain::on(0, &format!("withdraw {removal}")));
    chain.misses(2, &removal, &[0, 2, 3]);
    chain.goes_on();
    chain.kill(0..1);
    chain.restore(0..1);
    chain.start(0..1);
    chain.goes_on();
    chain.intend(2, "--remove v3");
    chain.misses(0, &removal, &[0, 3]);
    chain.goes_on();
    assert_eq!(chain.status(0)["boundary_height"], Value::Null);

    chain.kill(3..4);
    chain.join(0, &removal);
    chain.votes_in(1, 0..3);
    assert_eq!(chain.stakes(), [1; 3]);
}

#[test]
fn a_backup_that_no_peer_can_show_to_be_old_brings_no_withdrawn_intent_back() {
    let mut chain = Chain::founded(&[1, 3, 3], 0, "");
    let removal = chain.intend(0, "--remove v2");
    chain.back_up(0..1);
    chain.folder.ok(&Chain::on(0, &format!("withdraw {removal}")));
    chain.kill(0..1);
    // Its votes are forgotten with their epoch.
    chain.propose("--block-transfers 999", 1..3);
    chain.enact();
    chain.votes_in(1, 1..3);
    chain.restore(0..1);
    chain.reboot(0..1);
    chain.start(0..1);
    chain.votes_in(1, chain.all());
    assert_eq!(chain.folder.ok(&Chain::on(0, "intents")), "None.");
}

#[test]
fn a_chain_takes_the_latest_protocol_by_itself_but_not_while_a_quarter_withholds_it() {
    let mut chain = Chain::prepare_with(&[1; 4], 0, &format!("{SHORT_DELAY} --protocol 2"));
    let consent = "sed -i /^withhold_upgrade/d v#/validator.toml";
    chain.each(0..3, consent);
    chain.launch();
    let mut upgrade = Value::Null;
    eventually("one is missing", || {
        upgrade = chain.status(3)["intents"][0].clone();
        upgrade["missing"] == Value::from([3])
    });
    let height = chain.height(0).unwrap();
    assert_eq!((&upgrade["gist"], &upgrade["own"]), (&"set protocol 3".into(), &false.into()));
    let withdrawal = format!("withdraw {}", upgrade["id"].as_str().unwrap());
    chain.folder.fails(&Chain::on(0, &withdrawal), &["withhold_upgrade"]);
    chain.folder.fails(&Chain::on(3, "intend --protocol 3 --yes"), &["withhold_upgrade"]);
    chain.intend(0, "--protocol 3");
    assert!(chain.folder.ok(&Chain::on(0, &withdrawal)).contains("still counts as ready"));
    eventually("more than the grace", || chain.height(0) > Some(height + 64));
    assert_eq!(chain.status(0)["intents"][0]["stage"], "gathering");

    chain.kill(3..4);
    chain.each(3..4, consent);
    chain.start(3..4);
    chain.votes_in(1, chain.all());
    assert_eq!(chain.folder.json(&format!("epochs {}", chain.api()))["epochs"][1]["protocol"], 3);
    eventually("nothing is left to say", || chain.status(0)["intents"] == Value::Array(Vec::new()));
}

#[test]
fn what_cannot_be_intended_is_refused_and_changes_nothing() {
    let chain = Chain::founded(&[1], 1, "");
    chain.enroll(1, "new");
    chain.propose("--block-transfers 999", []);
    for (command, words) in [
        ("intend --yes", "say what is to change"),
        ("intend --block-transfers 999", "--yes"),
        ("intend --admit 1.json=1 --yes", "over 20% of the stake"),
        ("intend --remove nobody --yes", "no member is named"),
        ("intend proposal.json --stake v0=2 --yes", "not both"),
        ("intend 0123456789abcdef --yes", "no such intent"),
        ("withdraw 0123456789abcdef", "no such intent"),
        ("await-restart", "the chain stands"),
    ] {
        let is_local = command != "await-restart";
        let command = if is_local { Chain::on(0, command) } else { format!("{command} {}", chain.api()) };
        chain.folder.fails(&command, &[words]);
    }
    assert_eq!(chain.folder.ok(&Chain::on(0, "intents")), "None.");
    chain.intend(0, "proposal.json");
    chain.votes_in(1, 0..1);
}

#[test]
fn a_validator_holds_eight_intents_and_a_restart_waits_while_another_is_silent() {
    let mut chain = Chain::founded(&[1; 4], 0, "");
    (300..308).for_each(|limit| drop(chain.intend(0, &format!("--block-transfers {limit}"))));
    chain.folder.fails(&Chain::on(0, "intend --block-transfers 308 --yes"), &["8 intents at most"]);
    chain.intend(0, "--block-transfers 307");
    chain.kill(3..4);
    eventually("its silence", || chain.status(0)["silent"].to_string().contains('3'));
    chain.folder.fails(&format!("await-restart --timeout 1 {}", chain.api()), &["no such moment"]);
}

#[test]
fn a_restart_goes_on_waiting_while_the_validator_is_busy_for_a_moment() {
    let chain = Chain::founded(&[1; 4], 0, "");
    let (api, asked) = (format!("127.0.0.1:{}", chain.port(0)), AtomicUsize::new(0));
    let mut status = Value::Null;
    eventually("it votes", || {
        status = chain.status(0);
        status["phase"] == "voting"
    });
    (status["silent"], status["heard_stake"]) = (Value::from([3]), 3.into());
    let fickle = proxy(&api, move |request| {
        request.contains("/v1/status").then(|| {
            let mut status = status.clone();
            match asked.fetch_add(1, Ordering::Relaxed) {
                0 => {}
                1 => return (503, String::new()),
                _ => status["phase"] = "observing".into(),
            }
            (200, status.to_string())
        })
    });
    assert!(chain.folder.ok(&format!("await-restart --api {fickle}")).contains("It does not vote"));
}

#[test]
fn a_restart_that_has_no_turn_before_its_timeout_says_so_at_once() {
    let chain = Chain::founded(&[1; 3], 0, "");
    let command = format!("await-restart --downtime 60 --timeout 100 {}", chain.api());
    chain.folder.fails(&command, &["has no turn in the next", "--downtime"]);
}

#[test]
fn a_proposal_with_no_option_does_not_move_a_chain_to_the_latest_protocol() {
    let chain = Chain::founded(&[1], 0, "--protocol 2");
    chain.folder.fails(&format!("propose {}", chain.api()), &["say what is to change"]);
}

#[test]
fn the_first_answer_after_a_start_lists_the_intents() {
    let mut chain = Chain::founded(&[1; 2], 0, "");
    let intent = chain.intend(0, "--stake v1=2");
    chain.kill(0..1);
    chain.start(0..1);
    let mut said = Vec::new();
    eventually("an answer", || {
        said = chain.folder.run(&Chain::on(0, "intents")).stdout;
        !said.is_empty()
    });
    assert!(String::from_utf8(said).unwrap().contains(&intent));
}
