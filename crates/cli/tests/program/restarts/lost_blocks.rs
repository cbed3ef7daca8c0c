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
        assert_eq!(first_transfer(&chain, id, height), receipt["transfer"]);
    }
    assert_eq!(chain.folder.json(&restore(&follower))["restored_blocks"], 0);
}

/// Null if the node `id` does not give the block.
pub(super) fn first_transfer(chain: &Chain, id: u16, height: u64) -> serde_json::Value {
    let block: serde_json::Value =
        serde_json::from_str(&chain.get(id, &format!("/v1/blocks/{height}"))).unwrap();
    block["transfers"][0].clone()
}

/// Makes a transfer, and waits until all up to the `last` node have its block. Gives the receipt, and that block's height.
pub(super) fn pay_and_follow(chain: &Chain, last: u16) -> (serde_json::Value, u64) {
    let (shop, port) = (chain.folder.ok("address shop.key"), chain.port(0));
    chain.folder.ok(&format!(
        "transfer --key shop.key --to {shop} --amount 5 --api 127.0.0.1:{port} --receipt paid.json"
    ));
    let receipt: serde_json::Value = serde_json::from_str(&chain.folder.read("paid.json")).unwrap();
    let height = receipt["block"]["header"]["height"].as_u64().unwrap();
    eventually("all have it", || (0..=last).all(|id| chain.height(id) > Some(height + 2)));
    (receipt, height)
}

/// Restarts all, each with a bit flipped in the transfer of `receipt`. Those are so many bytes `apart`.
fn damage_every_log(chain: &mut Chain, receipt: &serde_json::Value, apart: u16) {
    chain.kill(chain.all());
    let tidewater_chain::Signature(signature) =
        serde_json::from_value(receipt["transfer"]["signature"].clone()).unwrap();
    for id in chain.all() {
        let path = chain.folder.path(&format!("v{id}/data/log/00000000"));
        let mut log = std::fs::read(&path).unwrap();
        while let Some(place) = log.windows(signature.len()).position(|it| it == signature) {
            log[place + usize::from(id * apart)] ^= 1;
        }
        std::fs::write(path, log).unwrap();
    }
    // On a slow machine its volume may have ended.
    chain.each(chain.all(), "rm -rf v#/data/shares/000000");
    chain.start(chain.all());
}

#[test]
fn a_block_that_is_damaged_in_another_place_in_each_log_is_pieced_together() {
    let mut chain = Chain::launched(3);
    let (receipt, height) = pay_and_follow(&chain, 2);
    damage_every_log(&mut chain, &receipt, 1);
    chain.goes_on();
    chain.all().for_each(|id| assert_eq!(first_transfer(&chain, id, height), receipt["transfer"]));
}

#[test]
fn a_block_that_is_damaged_in_every_log_is_restored_from_a_follower_and_the_chain_goes_on() {
    let mut chain = Chain::launched(2);
    let [first, follower] = [0, 2].map(|id| format!("127.0.0.1:{}", chain.port(id)));
    let _follower = chain.folder.spawn(&format!("follow --api {follower} --sources {first}"), "follower.log");
    let (receipt, height) = pay_and_follow(&chain, 2);
    damage_every_log(&mut chain, &receipt, 0);
    eventually("all stand before it", || chain.all().all(|id| chain.height(id) == Some(height - 1)));

    chain.folder.ok(&Chain::on(1, &format!("restore --from {follower}")));
    chain.goes_on();
    assert_eq!(first_transfer(&chain, 0, height), receipt["transfer"]);
}

#[test]
fn restore_fails_if_it_has_left_out_any_of_the_heights_that_were_named() {
    let mut chain = Chain::prepare_with(&[1], 1, "--replay-window 32");
    chain.launch();
    eventually("a volume has ended", || chain.height(0) > Some(8));
    let restore = |heights: &str| {
        Chain::on(0, &format!("restore --from 127.0.0.1:{} --heights {heights}", chain.port(0)))
    };
    assert_eq!(chain.folder.json(&restore("1-8"))["restored_blocks"], 8);
    chain.folder.fails(&restore("1-1000000"), &["blocks are restored, but not those from height"]);
}

/// The second validator is down, so the chain stands.
#[test]
fn restore_takes_the_heights_of_a_volume_that_has_not_ended() {
    let mut chain = Chain::launched(2);
    let tip = loop {
        chain.kill(1..2);
        eventually("the chain stands", || !chain.status(0)["stall"].is_null());
        match chain.height(0).unwrap() {
            tip if tip % 64 > 0 => break tip,
            _ => chain.start(1..2),
        }
        chain.goes_on();
    };
    let restore = format!("restore --from 127.0.0.1:{} --heights 1-{tip}", chain.port(0));
    assert_eq!(chain.folder.json(&Chain::on(0, &restore))["restored_blocks"], tip);
    let beyond = format!("restore --from 127.0.0.1:{} --heights {}", chain.port(0), tip + 2);
    chain.folder.fails(&Chain::on(0, &beyond), &[&format!("the validator's chain ends at height {tip}")]);
}

#[test]
fn restore_names_a_dead_source_though_the_validator_has_not_caught_up() {
    let mut chain = Chain::launched(2);
    chain.kill(chain.all());
    chain.start(0..1);
    eventually("it answers", || chain.height(0).is_some());
    let dead = format!("127.0.0.1:{}", chain.port(1));
    chain.folder.fails(&Chain::on(0, &format!("restore --from {dead}")), &["no source can be used", &dead]);
}

/// Flips a bit wherever the log in the folder `data` has these `bytes`.
pub(super) fn damage(chain: &Chain, data: &str, bytes: &[u8]) {
    use std::os::unix::fs::FileExt;
    let path = chain.folder.path(&format!("{data}/log/00000000"));
    let (log, file) =
        (std::fs::read(&path).unwrap(), std::fs::File::options().write(true).open(path).unwrap());
    for (place, _) in (0..).zip(log.windows(bytes.len())).filter(|(_, it)| *it == bytes) {
        file.write_all_at(&[bytes[0] ^ 1], place).unwrap();
    }
}

#[test]
fn the_last_final_block_is_restored_though_no_log_remembers_that_it_was_final() {
    let mut chain = Chain::launched(2);
    let [second, follower] = [1, 2].map(|id| format!("127.0.0.1:{}", chain.port(id)));
    let _follower =
        chain.folder.spawn(&format!("follow --api {follower} --sources {second}"), "follower.log");
    pay_and_follow(&chain, 2);
    chain.kill(0..1);
    eventually("the follower has all", || chain.metric(2, "height") == chain.metric(1, "height"));
    chain.kill(1..2);
    let last = chain.metric(2, "height") as u64;
    let block: serde_json::Value =
        serde_json::from_str(&chain.get(2, &format!("/v1/blocks/{last}"))).unwrap();
    let header: tidewater_chain::Header = serde_json::from_value(block["proof"]["header"].clone()).unwrap();
    chain.all().for_each(|id| damage(&chain, &format!("v{id}/data"), &borsh::to_vec(&header).unwrap()));
    chain.start(chain.all());
    eventually("both answer", || chain.all().all(|id| chain.height(id) >= Some(last - 1)));

    chain.folder.ok(&Chain::on(1, &format!("restore --from {follower}")));
    chain.goes_on();
}

/// The address of a proxy for the API at `port`, which hangs up on requests for block 2.
fn without_the_second_block(port: u16) -> std::net::SocketAddr {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut node = TcpStream::connect(("127.0.0.1", port)).unwrap();
            let (mut from, mut to) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            std::thread::spawn(move || {
                let mut request = [0; 4096];
                while let Ok(length @ 1..) = client.read(&mut request)
                    && !String::from_utf8_lossy(&request[..length]).contains("/v1/blocks/2")
                    && node.write_all(&request[..length]).is_ok()
                {}
                client.shutdown(Shutdown::Both)
            });
        }
    });
    address
}

#[test]
fn restore_goes_on_past_a_block_that_its_source_lacks() {
    let mut chain = Chain::prepare_with(&[1], 1, "--replay-window 32");
    chain.launch();
    eventually("a volume has ended", || chain.height(0) > Some(8));
    let restore = format!("restore --from {} --heights 8", without_the_second_block(chain.port(0)));
    chain.folder.fails(&Chain::on(0, &restore), &["7 blocks are restored", "block 2"]);
}

/// A file with a hole stands for the blocks that have been restored so far.
#[test]
fn restore_does_not_wait_for_room_that_cannot_come_while_a_quarter_is_down() {
    let mut chain = Chain::launched(4);
    chain.kill(chain.all());
    chain
        .each(0..1, "mkdir -p v#/data/shares/rescued && truncate -s 15T v#/data/shares/rescued/999999999999");
    chain.start(0..3);
    chain.goes_on();
    let restore = format!("restore --from 127.0.0.1:{} --heights 1", chain.port(1));
    chain.folder.fails(&Chain::on(0, &restore), &["no room", "Bring the silent validators back"]);
}

#[test]
fn restore_gives_up_on_a_source_that_answers_nothing_before_it_has_tried_a_whole_volume() {
    use std::io::BufRead;
    let chain = Chain::launched(1);
    eventually("a volume has ended", || chain.height(0) > Some(64));
    let source = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let restore = format!("restore --from {} --heights 1-64", source.local_addr().unwrap());
    let (note, asked) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let first_line = |client| std::io::BufReader::new(client).lines().next()?.ok();
        source.incoming().flatten().filter_map(first_line).try_for_each(|line| note.send(line))
    });
    chain.folder.fails(&Chain::on(0, &restore), &["no source can be used"]);
    assert!(!asked.try_iter().any(|line| line.contains("/v1/blocks/32")));
}
