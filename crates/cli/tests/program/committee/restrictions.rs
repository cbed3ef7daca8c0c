//! A testament, an intent and a dispute restrict a key, and no backup undoes them.

use serde_json::json;
use tidewater_chain::{Record, Restriction};
use tidewater_node::{Config, Stopped};

use super::succession::STAKES;
use crate::chain::Chain;
use crate::common::eventually;

const CLOSED: &[&str] = &["has closed its epoch"];

impl Chain {
    /// All are stopped, and the last two are taken for lost.
    fn stalled() -> Self {
        let mut chain = Self::prepare_with(&STAKES, 0, "");
        chain.launch();
        chain.goes_on();
        chain.kill(chain.all());
        chain
    }

    fn stopped(&self, id: u16) -> Stopped {
        Stopped::open(&Config::load(self.folder.path(&format!("v{id}/validator.toml"))).unwrap()).unwrap()
    }
}

#[test]
fn a_backup_from_before_a_testament_does_not_vote_in_the_closed_epoch() {
    for has_rebooted in [false, true] {
        let mut chain = Chain::stalled();
        chain.back_up(1..2);
        chain.reboot(1..1 + u16::from(has_rebooted));
        chain.folder.ok(&Chain::on(1, "testament 1.testament --confirm"));
        chain.restore(1..2);
        chain.folder.fails(&Chain::on(1, "testament again --confirm"), &["damaged or old"]);
        chain.start(1..4);
        chain.lack_logs(1..2);
    }
}

#[test]
fn a_folder_that_no_anchor_vouches_for_gives_a_testament_only_on_its_operators_word() {
    let mut chain = Chain::stalled();
    chain.reboot(0..2);
    for id in 0..2 {
        chain.folder.fails(&Chain::on(id, "testament early"), &["--confirm"]);
        chain.folder.ok(&Chain::on(id, &format!("testament {id}.testament --confirm")));
    }
    chain.take_succession();
    chain.start(0..2);
    chain.await_operators(0..2);
    chain.confirm(0..2);
    chain.votes_in(1, 0..2);
}

#[test]
fn a_closed_epoch_stays_closed_when_another_is_announced_until_the_testament_is_revoked() {
    let mut chain = Chain::stalled();
    chain.folder.fails(&Chain::on(3, "testament --revoke"), &["no testament"]);
    chain.folder.ok(&Chain::on(3, "testament 3.testament"));
    chain.start(0..3);
    chain.votes_in(0, 0..3);
    chain.propose("--block-transfers 999", 0..3);
    chain.enact();
    chain.set(3, &format!("sources = ['127.0.0.1:{}']", chain.port(0)));
    chain.start(3..4);
    eventually("it stops", || chain.running.get_mut(&3).unwrap().0.try_wait().unwrap().is_some());
    assert!(chain.folder.read("3.log").contains(CLOSED[0]));
    chain.folder.ok(&Chain::on(3, "testament --revoke"));
    chain.start(3..4);
    eventually("it votes", || chain.is_voting(3));
}

#[test]
fn a_survivor_whose_fence_lies_beyond_the_boundary_votes_in_the_succession() {
    let mut chain = Chain::stalled();
    let mut store = chain.stopped(0).store;
    store.log.append(&Record::Fence(store.ledger.tip().slot + 9)).and_then(|()| store.log.sync()).unwrap();
    drop(store);
    (0..2).for_each(|id| drop(chain.folder.ok(&Chain::on(id, &format!("testament {id}.testament")))));
    chain.succeed();
}

#[test]
fn a_survivor_takes_no_succession_below_its_own_last_final_block() {
    let mut chain = Chain::stalled();
    (0..2).for_each(|id| drop(chain.folder.ok(&Chain::on(id, &format!("testament {id}.testament")))));
    chain.folder.ok(&Chain::on(0, "testament --revoke"));
    let hash = chain.folder.json(&Chain::on(1, "succeed 0.testament 1.testament"))["hash"].clone();
    chain.start(0..1);
    chain.start(2..4);
    chain.goes_on();
    chain.kill(0..1);
    let stale = serde_json::from_str(&chain.folder.read("0.testament")).unwrap();
    chain.stopped(0).store.log.restrict(Restriction::Testaments(vec![stale])).unwrap();
    let take = format!("succeed 0.testament 1.testament --hash {}", hash.as_str().unwrap());
    chain.folder.fails(&Chain::on(0, &take), &["its testament is stale"]);
}

#[test]
fn a_backup_from_a_stall_brings_no_withdrawn_intent_back() {
    let mut chain = Chain::stalled();
    chain.start(0..1);
    eventually("it answers", || chain.folder.run(&Chain::on(0, "intents")).status.success());
    let removal = chain.intend(0, "--remove v3");
    chain.back_up(0..1);
    chain.folder.ok(&Chain::on(0, &format!("withdraw {removal}")));
    chain.kill(0..1);
    chain.restore(0..1);
    chain.start(chain.all());
    chain.votes_in(0, chain.all());
    chain.folder.fails(&Chain::on(0, &format!("withdraw {removal}")), &["no such intent"]);
}

#[test]
fn the_files_in_which_release_0_4_0_kept_restrictions_move_into_the_log() {
    let mut chain = Chain::stalled();
    let genesis = chain.folder.chain_id();
    let change = json!({ "set_stake": { "member": 2, "stake": 26 } });
    let intents = json!([{ "written_for": genesis, "until": u64::MAX, "changes": [change] }]);
    std::fs::write(chain.folder.path("v0/data/intents.json"), intents.to_string()).unwrap();
    std::fs::write(chain.folder.path("v2/data/disputed"), "two histories").unwrap();
    chain.back_up(3..4);
    chain.folder.ok(&Chain::on(3, "testament 3.testament"));
    chain.restore(3..4);
    chain.reboot(3..4);
    chain.each(3..4, &format!("cp 3.testament v3/data/testament-{genesis}.json"));

    // Once from the files, and once from the logs alone.
    for _ in 0..2 {
        chain.folder.fails(&Chain::on(3, "run"), CLOSED);
        chain.folder.fails(&Chain::on(2, "run"), &["an earlier start has stopped", "two histories"]);
        chain.start(0..1);
        eventually("it has the intent", || chain.status(0)["intents"][0]["own"] == true);
        chain.kill(0..1);
        chain.each(chain.all(), "! ls v#/data | grep -E 'testament|intents|disputed'");
    }
    chain.folder.ok(&Chain::on(3, "testament again --confirm"));
    assert_eq!(chain.folder.read("again"), chain.folder.read("3.testament"));
}
