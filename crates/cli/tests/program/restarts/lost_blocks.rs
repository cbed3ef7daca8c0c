//! Validators that have dropped a block and lost its shares take it back from a follower.

use super::chain::Chain;
use crate::common::eventually;

const FOLLOWER: u16 = 4;

#[test]
fn a_lost_volume_that_one_operator_restores_from_a_follower_comes_back_at_all_validators() {
    let mut chain = Chain::prepare(4);
    chain.each(chain.all(), "sed -i 's/^retain_blocks.*/retain_blocks = 256/' v#/validator.toml");
    chain.all().for_each(|id| chain.set(id, "max_log_gb = 0"));
    chain.launch();
    let [first, second, follower] = [0, 1, FOLLOWER].map(|id| format!("127.0.0.1:{}", chain.port(id)));
    let _follower = chain.folder.spawn(&format!("follow --api {follower} --sources {first}"), "follower.log");
    let shop = chain.folder.ok("address shop.key");
    chain
        .folder
        .ok(&format!("transfer --key shop.key --to {shop} --amount 5 --api {first} --receipt paid.json"));
    let receipt: serde_json::Value = serde_json::from_str(&chain.folder.read("paid.json")).unwrap();
    let height = receipt["block"]["header"]["height"].as_u64().unwrap();
    eventually("all drop it", || {
        chain.all().all(|id| chain.metric(id, "first_whole_height") > height as f64)
    });
    eventually("the follower has it", || chain.metric(FOLLOWER, "height") > height as f64 + 256.);
    assert!([0, FOLLOWER].iter().all(|&id| chain.metric(id, "disk_free_bytes") > 0.));

    chain.kill(chain.all());
    chain.each(chain.all(), &format!("rm v#/data/shares/000000/{:09}", (height - 1) / 64));
    chain.start(chain.all());
    chain.goes_on();
    eventually("the status asks for them", || {
        let said = chain.folder.run(&format!("status --api {second}")).stdout;
        String::from_utf8(said).unwrap().contains("tidewater restore --from")
    });
    let restore = |from: &str| Chain::on(1, &format!("restore --from {from}"));
    chain.folder.fails(&restore(&first), &["0 blocks are restored", "with a follower"]);
    assert_eq!(chain.folder.json(&restore(&follower))["restored_blocks"], 64);

    eventually("all are whole", || chain.all().all(|id| chain.metric(id, "archive_lacking_shares") == 0.));
    let rescued = || chain.folder.path("v1/data/shares/rescued").read_dir().unwrap().count();
    eventually("the whole copy goes", || rescued() == 0);
    for id in chain.all() {
        let block: serde_json::Value =
            serde_json::from_str(&chain.get(id, &format!("/v1/blocks/{height}"))).unwrap();
        assert_eq!(block["transfers"][0], receipt["transfer"]);
    }
    assert_eq!(chain.folder.json(&restore(&follower))["restored_blocks"], 0);
}
