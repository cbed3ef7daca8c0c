//! Members that leave, and the old blocks that they held.

use rustix::process::Signal;
use serde_json::Value;

use crate::chain::Chain;
use crate::common::eventually;

impl Chain {
    #[track_caller]
    fn switch_off_when_told(&mut self, id: u16) {
        let status = format!("status --api 127.0.0.1:{}", self.port(id));
        let is_told =
            || String::from_utf8_lossy(&self.folder.run(&status).stdout).contains("You may switch it off");
        eventually("it is released", is_told);
        assert!(self.running.remove(&id).unwrap().stop(Signal::TERM));
    }

    /// Pays, and waits until all have dropped that block. Gives the receipt.
    pub(super) fn pay_and_forget(&self, file: &str) -> Value {
        self.pay(0, file);
        let receipt: Value = serde_json::from_str(&self.folder.read(file)).unwrap();
        let height = receipt["block"]["header"]["height"].as_f64().unwrap();
        eventually("all drop it", || self.all().all(|id| self.metric(id, "first_whole_height") > height));
        receipt
    }

    /// A block's header and transfers.
    #[track_caller]
    fn block(&self, id: u16, height: u64) -> (Value, Value) {
        let mut block = Value::Null;
        eventually("the block", || {
            block = serde_json::from_str(&self.get(id, &format!("/v1/blocks/{height}"))).unwrap_or_default();
            block["transfers"].is_array()
        });
        (block["proof"]["header"].take(), block["transfers"].take())
    }

    #[track_caller]
    pub(super) fn gives_back(&self, id: u16, receipt: &Value) {
        let path = format!("/v1/blocks/{}", receipt["block"]["header"]["height"]);
        let block = || serde_json::from_str::<Value>(&self.get(id, &path)).unwrap_or_default();
        eventually("the old block", || block()["transfers"][0] == receipt["transfer"]);
    }
}

#[test]
fn founders_are_told_to_stay_until_their_successors_hold_the_old_blocks() {
    let mut chain = Chain::founded_forgetful(&[1, 1], 2);
    let receipt = chain.pay_and_forget("old.json");
    (2..4).for_each(|id| chain.enroll(id, &format!("v{id}")));
    chain.propose("--admit 2.json=1 3.json=2 --remove v0 v1", 0..4);
    chain.enact();
    eventually("it has left", || chain.status(1)["membership"] == "retired");
    chain.kill(1..2);
    chain.start(1..2);
    eventually("it knows that after a restart", || chain.status(1)["membership"] == "retired");
    chain.explains(1, &["has left the committee", "Keep it running"]);

    chain.init(2..4);
    chain.start(2..4);
    chain.votes_in(1, 2..4);
    (0..2).for_each(|id| chain.switch_off_when_told(id));
    (2..4).for_each(|id| chain.gives_back(id, &receipt));
    chain.pay(2, "new.json");
    chain.verifies(&["new.json"]);
    chain.renews("old.json");
}

#[test]
fn every_old_block_and_receipt_comes_back_after_every_founder_has_gone() {
    let mut chain = Chain::founded_forgetful(&[2, 1, 1], 5);
    let receipts = ["a.json", "b.json", "c.json"].map(|file| (file, chain.pay_and_forget(file)));
    let last = chain.height(0).unwrap();
    let blocks = Vec::from_iter((1..=last).map(|height| chain.block(0, height)));
    for id in 3..8 {
        chain.enroll(id, &format!("v{id}"));
        chain.keep_few_blocks(id);
    }
    chain.propose("--admit 3.json=3 4.json=2 5.json=2 6.json=2 7.json=1 --remove v0 v1 v2", 0..8);
    chain.enact();
    chain.init(3..8);
    chain.start(3..8);
    (0..3).for_each(|id| chain.switch_off_when_told(id));

    // What is left is on the disks of 70% of the stake.
    chain.kill(3..8);
    chain.start(4..8);
    chain.goes_on();
    assert!((4..8).all(|id| chain.metric(id, "first_whole_height") > last as f64));
    assert_eq!(Vec::from_iter((1..=last).map(|height| chain.block(7, height))), blocks);
    for (file, receipt) in receipts {
        let id = chain.folder.json(&format!("verify {file}"))["id"].as_str().unwrap().to_owned();
        let path = format!("/v1/transfers/{id}?expires={}", receipt["transfer"]["payment"]["expires"]);
        let mut found = Value::Null;
        eventually("the old receipt", || {
            found = serde_json::from_str::<Value>(&chain.get(7, &path)).unwrap_or_default()["receipt"].take();
            !found.is_null()
        });
        assert_eq!(
            (&found["transfer"], &found["block"]["header"]),
            (&receipt["transfer"], &receipt["block"]["header"])
        );
        chain.folder.write("found.json", found.to_string());
        chain.renews(file);
        // A node renews it by itself only where a root of history covers the block.
        chain.folder.ok(&format!("renew found.json --epochs epochs.copy {}", chain.api()));
        chain.verifies(&["found.json"]);
    }
}

#[test]
fn blocks_of_an_earlier_committee_that_all_have_lost_are_restored_from_a_follower() {
    const FOLLOWER: u16 = 3;
    let mut chain = Chain::founded_forgetful(&[1, 1, 1], 1);
    let [source, follower] = [0, FOLLOWER].map(|id| format!("127.0.0.1:{}", chain.port(id)));
    let _follower =
        chain.folder.spawn(&format!("follow --api {follower} --sources {source}"), "follower.log");
    let receipt = chain.pay_and_forget("old.json");
    chain.propose("--remove v2", 0..2);
    let boundary = chain.enact();
    let names_no_committee = |chain: &Chain| {
        for path in ["/v1/validators", "/v1/validators?min_height=0", "/v1/members"] {
            eventually("it names no committee", || chain.get(2, path).contains(r#""code":"catching_up""#));
        }
    };
    names_no_committee(&chain);
    chain.switch_off_when_told(2);
    chain.each(2..3, "rm -r v#/data");
    chain.start(2..3);
    names_no_committee(&chain);
    chain.switch_off_when_told(2);
    eventually("the follower crosses", || chain.height(FOLLOWER) > Some(boundary));

    chain.kill(0..2);
    chain.each(0..2, "rm -r v#/data/shares");
    chain.start(0..2);
    chain.votes_in(1, 0..2);
    let restore = Chain::on(1, &format!("restore --from {follower}"));
    eventually("a restore", || chain.folder.run(&restore).status.success());
    (0..2).for_each(|id| chain.gives_back(id, &receipt));
    eventually("both are whole", || (0..2).all(|id| chain.metric(id, "archive_lacking_shares") == 0.));
}

#[test]
fn blocks_of_a_retired_key_are_exported_and_restored_with_the_files_that_tie_them() {
    let mut chain = Chain::founded_forgetful(&[1], 1);
    let receipt = chain.pay_and_forget("old.json");
    chain.enroll(1, "v1");
    chain.keep_few_blocks(1);
    chain.propose("--admit 1.json=1 --remove v0", 0..2);
    let end = (chain.enact() + 1).next_multiple_of(64).max(128);
    chain.init(1..2);
    chain.start(1..2);
    chain.switch_off_when_told(0);
    eventually("the heir drops them", || chain.metric(1, "first_whole_height") > end as f64);
    chain.folder.ok(&format!("export-blocks cold {}", chain.api()));
    chain.folder.ok("check-blocks cold");

    chain.kill(1..2);
    // A volume has three blocks.
    chain.each(1..2, &format!("cd v#/data/shares/000000 && rm $(seq -f %09g 0 {})", end / 3 - 1));
    chain.start(1..2);
    chain.votes_in(1, 1..2);
    eventually("a restore", || {
        chain.folder.run(&Chain::on(1, "restore --from-folder cold")).status.success()
    });
    chain.gives_back(1, &receipt);
}

#[test]
fn restore_takes_lost_blocks_from_a_follower_and_none_from_a_retired_key() {
    const LOST: u64 = 12;
    let mut chain = Chain::founded_forgetful(&[1], 2);
    let [founder, heir, follower] = [0, 1, 2].map(|id| format!("127.0.0.1:{}", chain.port(id)));
    let follow = |chain: &Chain, source: &str| {
        chain.folder.spawn(&format!("follow --api {follower} --sources {source}"), "follower.log")
    };
    let first_follower = follow(&chain, &founder);
    let blocks = Vec::from_iter((1..=LOST).map(|height| chain.block(0, height)));
    eventually("the follower has them", || chain.height(2) >= Some(LOST));
    drop(first_follower);
    chain.enroll(1, "v1");
    chain.keep_few_blocks(1);
    chain.propose("--admit 1.json=1 --remove v0", 0..2);
    let boundary = chain.enact();
    chain.init(1..2);
    chain.start(1..2);
    chain.switch_off_when_told(0);
    let _follower = follow(&chain, &heir);
    eventually("the follower crosses", || chain.height(2) > Some(boundary));
    eventually("the heir drops them", || chain.metric(1, "first_whole_height") > LOST as f64);

    // A volume has three blocks.
    chain.kill(1..2);
    chain.each(1..2, "rm v#/data/shares/000000/00000000[0-3]");
    chain.replace_machine(0);
    chain.init(0..1);
    chain.start(0..2);
    chain.votes_in(1, 1..2);
    eventually("the retired key has other blocks", || chain.height(0) > Some(LOST));
    let restore = |source| chain.folder.run(&Chain::on(1, &format!("restore --from {source}")));
    eventually("a refusal", || {
        let done = restore(&founder);
        assert!(!done.status.success(), "it takes the retired key's blocks");
        String::from_utf8_lossy(&done.stderr).contains("retired keys have forged this one")
    });
    eventually("a restore", || restore(&follower).status.success());
    assert_eq!(Vec::from_iter((1..=LOST).map(|height| chain.block(1, height))), blocks);
}
