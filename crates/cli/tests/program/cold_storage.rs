//! Blocks that are exported to a folder, checked there, and restored from it.

use std::fs;

use serde_json::Value;

use crate::chain::Chain;
use crate::common::eventually;

const FIRST: &str = "cold/000000/000000000001.blocks";
const SECOND: &str = "cold/000000/000000000065.blocks";

fn export(chain: &Chain, id: u16, more: &str) -> String {
    format!("export-blocks cold --api 127.0.0.1:{} {more}", chain.port(id))
}

fn keep_few_blocks(chain: &Chain) {
    chain.each(chain.all(), "sed -i 's/^retain_blocks.*/retain_blocks = 32/' v#/validator.toml");
    chain.all().for_each(|id| chain.set(id, "max_log_gb = 0"));
}

/// All lose their shares up to the height `end`, in volumes of 8 blocks.
fn lose_shares(chain: &mut Chain, end: u64) {
    let api = format!("--api 127.0.0.1:{}", chain.port(0));
    chain.kill(chain.all());
    chain.each(chain.all(), &format!("cd v#/data/shares/000000 && rm $(seq -f %09g 0 {})", end / 8 - 1));
    chain.start(chain.all());
    chain.goes_on();
    eventually("the status asks for them", || {
        String::from_utf8_lossy(&chain.folder.run(&format!("status {api}")).stdout)
            .contains("tidewater restore")
    });
}

#[test]
fn an_export_writes_only_what_the_folder_lacks_and_never_replaces_a_file() {
    let mut chain = Chain::launched(1);
    let (folder, both) = (&chain.folder, export(&chain, 0, "--heights 1-128"));
    eventually("two volumes have ended", || chain.height(0) > Some(128));
    assert_eq!(folder.json(&export(&chain, 0, "--heights 100"))["first_height"], 65);
    folder.fails("check-blocks cold", &["blocks 1 to 64 are missing"]);
    assert_eq!(folder.json(&both)["files"], 1);
    assert_eq!(folder.json(&both)["files"], 0);

    let cut = fs::read(folder.path(SECOND)).unwrap()[..999].to_vec();
    fs::write(folder.path(SECOND), &cut).unwrap();
    folder.fails(&both, &[SECOND, "damaged or cut short", "move that file away"]);
    assert_eq!(fs::read(folder.path(SECOND)).unwrap(), cut);
    fs::remove_file(folder.path(SECOND)).unwrap();
    assert_eq!(folder.json(&both)["files"], 1);

    let other = Chain::launched(1);
    let foreign =
        format!("export-blocks {} --api 127.0.0.1:{}", folder.path("cold").display(), other.port(0));
    other.folder.fails(&foreign, &["another chain"]);
    fs::remove_file(folder.path("cold/epochs.bin")).unwrap();
    other.folder.fails(&foreign, &["another chain"]);

    chain.kill(0..1);
    assert_eq!(chain.folder.json("check-blocks cold")["last_height"], 128);
    fs::remove_file(chain.folder.path(FIRST)).unwrap();
    let endless = export(&chain, 0, &format!("--heights 1-{}", u64::MAX - 1));
    chain.folder.fails(&endless, &["0 files written", "no node gave block 1"]);
}

#[test]
fn an_export_with_no_block_to_write_still_brings_the_epochs_and_the_check_names_their_last() {
    let mut chain = Chain::prepare_with(&[1], 1, "--replay-window 8");
    chain.launch();
    let (folder, api) = (&chain.folder, format!("--api 127.0.0.1:{}", chain.port(0)));
    folder.write("p.json", folder.ok(&format!("propose --block-transfers 5000 {api}")));
    folder.ok(&format!("approve p.json --key v0/validator.key --out 0.approval --yes {api}"));
    let change = folder.json(&format!("enact p.json 0.approval {api}"));
    let end = (change["boundary_height"].as_u64().unwrap() + 1).next_multiple_of(64);
    eventually("a volume of the new epoch has ended", || chain.height(0) > Some(end));
    let export = export(&chain, 0, &format!("--heights 1-{end}"));
    folder.ok(&export);

    fs::remove_file(folder.path("cold/epochs.bin")).unwrap();
    folder.ok(&format!("epochs {api}"));
    folder.fails("check-blocks cold", &["cold/epochs.bin", "lacks epoch 1", "tidewater epochs --out"]);
    assert_eq!(folder.json(&export)["files"], 0);
    let said = folder.ok("check-blocks cold");
    assert!(said.contains(change["hash"].as_str().unwrap()) && said.contains("--trusted-hash"), "{said}");
    folder.write("cold/epochs.bin", "");
    folder.fails(&export, &["epochs.bin", "move that file away"]);
}

#[test]
fn the_folder_brings_the_blocks_back_after_all_validators_have_lost_their_shares() {
    let mut chain = Chain::prepare_with(&[1; 4], 1, "--replay-window 32");
    keep_few_blocks(&chain);
    chain.launch();
    let (shop, api) = (chain.folder.ok("address shop.key"), format!("--api 127.0.0.1:{}", chain.port(0)));
    chain.folder.ok(&format!("transfer --key shop.key --to {shop} --amount 5 {api} --receipt paid.json"));
    let receipt: Value = serde_json::from_str(&chain.folder.read("paid.json")).unwrap();
    let height = receipt["block"]["header"]["height"].as_u64().unwrap();
    let end = height.next_multiple_of(64).max(128);
    eventually("all drop them", || chain.all().all(|id| chain.metric(id, "first_whole_height") > end as f64));
    chain.folder.ok(&export(&chain, 0, &format!("--heights 1-{end}")));

    lose_shares(&mut chain, end);
    let (restore, second) = (Chain::on(0, "restore --from-folder cold"), chain.folder.path(SECOND));
    chain.folder.fails(&Chain::on(0, "restore --from-folder v1"), &["has no file of blocks"]);
    let sound = fs::read(&second).unwrap();
    fs::write(&second, &sound[..sound.len() - 1]).unwrap();
    chain.folder.fails(&restore, &["but not 64 more", SECOND, "damaged or cut short"]);
    fs::remove_file(&second).unwrap();
    chain.folder.fails(&restore, &[SECOND, "No such file"]);
    fs::write(&second, sound).unwrap();
    chain.folder.ok(&restore);

    eventually("all are whole", || chain.all().all(|id| chain.metric(id, "archive_lacking_shares") == 0.));
    for id in chain.all() {
        let block: Value = serde_json::from_str(&chain.get(id, &format!("/v1/blocks/{height}"))).unwrap();
        assert_eq!(block["transfers"][0], receipt["transfer"]);
    }
    let again = format!("export-blocks again --heights 1-{end} --api 127.0.0.1:{}", chain.port(3));
    assert_eq!(chain.folder.json(&again)["last_height"], end);
}

#[test]
fn a_folder_that_ends_before_the_boundary_of_a_small_change_in_its_epochs_is_not_proven_yet() {
    let mut chain = Chain::prepare_with(&[1], 0, "");
    chain.launch();
    chain.propose("--stake v0=2", [0]);
    let change = chain.folder.json(&chain.enactment());
    eventually("a volume has ended", || chain.height(0) > Some(64));
    chain.folder.ok(&export(&chain, 0, "--heights 1-64"));

    let trusting = format!("check-blocks cold --trusted-hash {}", change["hash"].as_str().unwrap());
    for check in ["check-blocks cold", &trusting] {
        chain.folder.fails(check, &[&format!("keys that retire after height {}", change["boundary_height"])]);
    }
}

#[test]
fn a_restore_stops_asking_a_node_that_keeps_it_waiting_in_vain_and_takes_the_rest_from_the_folder() {
    let mut chain = Chain::prepare_with(&[1; 2], 0, "--replay-window 32");
    keep_few_blocks(&chain);
    chain.launch();
    eventually("all drop them", || chain.all().all(|id| chain.metric(id, "first_whole_height") > 384.));
    chain.folder.ok(&export(&chain, 0, "--heights 321-384"));
    lose_shares(&mut chain, 384);

    let restore = Chain::on(0, &format!("restore --from-folder cold --from 127.0.0.1:{}", chain.port(1)));
    chain
        .folder
        .fails(&restore, &["64 blocks are restored, but not 320 more", "No node was asked from height"]);
}
