//! Followers and merchants, who begin with only the genesis, through a change.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::chain::Chain;
use crate::common::{Process, eventually};

impl Chain {
    /// Starts a follower on the port of `id`, and waits until it serves.
    pub(super) fn follow(&self, id: u16, options: &str) -> Process {
        let sources = self.api().replace("--api", "--sources");
        let command =
            format!("follow {sources} --data-dir f{id} --api 127.0.0.1:{} {options}", self.port(id));
        let process = self.folder.spawn(&command, &format!("f{id}.log"));
        eventually("the follower serves", || self.status(id)["healthy"] == true);
        process
    }
}

#[test]
fn payouts_a_watch_and_followers_go_through_a_change_of_stakes_and_of_the_fee() {
    let chain = Chain::founded(&[1; 3], 2, "");
    let (folder, api) = (&chain.folder, format!("--api 127.0.0.1:{}", chain.port(3)));
    let [bank, till, bo] = ["bank", "till", "bo"].map(|name| folder.account(name));
    let follower = chain.follow(3, "");
    folder.write("bo.csv", &bo);
    let mut watch = Process(
        folder.command(&format!("watch bo.csv --from 1 {api}")).stdout(Stdio::piped()).spawn().unwrap(),
    );

    folder.fails(&format!("consent --key shop.key {api}"), &["holds 500000"]);
    // On a slow machine, all later payouts may come after the boundary.
    folder.write("first.csv", format!("{bo},10\n").repeat(20));
    folder.ok(&folder.with_id(&format!("pay first.csv --key shop.key --journal first {api}")));

    folder.write("consent.json", folder.ok(&format!("consent --key bank.key {api}")));
    let money = format!("--fee 2 --max-fee 2 --fee-account {till} --issuer consent.json --max-supply 600000");
    chain.propose(&format!("--stake v0=2 {money} --currency EUR --decimals 2"), chain.all());
    let (boundary, mut payouts) = (chain.enact(), 1);
    // `enact` waits for the validators, and only the follower can tell `pay` of the currency.
    let knows_change = |status: Value| status["boundary_height"] == boundary || status["epoch"] == 1;
    eventually("the follower knows of the change", || knows_change(chain.status(3)));
    folder.write("lines.csv", format!("{bo},0.10 EUR\n").repeat(20));
    while payouts < 3 || chain.height(3) < Some(boundary + 12) {
        folder.ok(&folder.with_id(&format!("pay lines.csv --key shop.key --journal paid-{payouts} {api}")));
        payouts += 1;
    }
    let told = BufReader::new(watch.0.stdout.take().unwrap()).lines().take(20 * payouts);
    assert_eq!(std::collections::BTreeSet::from_iter(told.map(Result::unwrap)).len(), 20 * payouts);
    let mint = format!("transfer --key bank.key --to {bo} --amount 7 --receipt new.json {api}");
    eventually("a receipt", || folder.run(&mint).status.success());

    drop(follower);
    let hash = chain.status(0)["epoch_hash"].as_str().unwrap().to_owned();
    let _followers =
        [chain.follow(3, ""), chain.follow(4, &format!("--from-snapshot --trusted-hash {hash}"))];
    let statement = folder.ok(&format!("statement {} --csv {api}", folder.ok("address shop.key")));
    let fee_of = |row: &str| {
        let [height, fee] = [0, 10].map(|at| row.split(',').nth(at).unwrap().parse::<u64>().unwrap());
        assert_eq!(fee, if height > boundary { 2 } else { 0 }, "{row}");
        fee
    };
    let fees: u64 = statement.lines().skip(1).map(fee_of).sum();
    assert!(fees > 0 && statement.lines().nth(1).unwrap().contains(",-10,49999"), "{statement}");
    for id in [0, 3, 4] {
        assert_eq!(
            folder.json(&format!("balance {till} --api 127.0.0.1:{}", chain.port(id)))["balance"],
            fees.to_string()
        );
        let money = &chain.status(id)["money"];
        assert!(money["supply"] == "500007" && money["issuer"] == bank, "{money}");
    }
    assert_eq!(folder.json(&format!("balance {till} --proven {api}"))["balance"], fees.to_string());
    verifies_offline(&chain, boundary, &hash);
}

fn verifies_offline(chain: &Chain, boundary: u64, hash: &str) {
    let folder = &chain.folder;
    folder.fails("verify new.json --json", &["unknown_epoch", "tidewater epochs"]);
    let at_home = |command: &str| {
        folder.command(command).env("HOME", folder.path(".")).output().unwrap().status.success()
    };
    assert!(at_home(&format!("epochs --out elsewhere {}", chain.api())) && at_home("verify new.json"));

    assert_eq!(folder.json(&format!("epochs {}", chain.api()))["trusted_hash"], hash);
    let with_no_folder = |options: &str| {
        let mut command = folder.command(&format!(
            "balance {} {} {options}",
            folder.ok("address shop.key").trim(),
            chain.api()
        ));
        command.envs(["HOME", "TMPDIR"].map(|name| (name, folder.path("genesis.json")))).output().unwrap()
    };
    let refusal = String::from_utf8(with_no_folder("").stderr).unwrap();
    assert!(
        refusal.contains("to remember two rival changes"),
        "a run that could forget a rival answers: {refusal}"
    );
    assert!(with_no_folder(&format!("--trusted-hash {hash}")).status.success());
    folder.ok(&format!("verify new.json --trusted-hash {hash} --not-before {}", boundary + 1));
    folder.fails("verify new.json --not-before 9000000", &["NOT valid", "before 9000000"]);
    let unknown = format!("--trusted-hash {}", "07".repeat(32));
    folder.fails(&format!("verify new.json {unknown}"), &["no known epoch has the trusted hash"]);
    folder.fails(&format!("epochs {unknown} {}", chain.api()), &["no epoch with the trusted hash"]);

    let good = fs::read(folder.path("epochs.bin")).unwrap();
    let forged = [&good[..good.len() - 9], &[!good[good.len() - 9]], &good[good.len() - 8..]].concat();
    for (bad, words) in
        [(&good[..good.len() - 1], "cut short"), (&forged, "is not valid"), (b"{}", "not an epochs file")]
    {
        fs::write(folder.path("epochs.bin"), bad).unwrap();
        folder.fails("verify new.json", &["epochs.bin", words]);
        folder.fails(&format!("epochs {}", chain.api()), &["epochs.bin", words]);
        assert_eq!(fs::read(folder.path("epochs.bin")).unwrap(), bad);
    }
}

#[test]
fn validators_does_not_pass_off_the_committee_of_a_node_that_is_cut_off_as_the_present_one() {
    let mut chain = Chain::founded(&[9, 1], 0, "");
    chain.kill(1..2);
    chain.propose("--stake v0=8", 0..2);
    chain.enact();
    chain.votes_in(1, [0]);
    chain.kill(0..1);
    chain.set(0, "link_versions = [6, 6]");
    chain.set(1, "link_versions = [5, 5]");
    chain.start(0..2);
    chain.votes_in(1, [0]);
    eventually("it listens", || chain.height(1).is_some());
    let [current, cut_off] = [0, 1].map(|id| format!("127.0.0.1:{}", chain.port(id)));
    chain.folder.fails(&format!("validators --api {cut_off}"), &["NOT known to be up to date", "Epoch 0"]);
    eventually("the present table", || {
        let said = chain.folder.run(&format!("validators --api {cut_off},{current}"));
        said.status.success() && said.stdout.starts_with(b"Epoch 1")
    });
}
