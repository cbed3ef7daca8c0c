//! A node finds damage unasked, and gives final blocks whatever has become of its disk.

use tidewater_chain::Signature;

use super::chain::Chain;
use super::lost_blocks::{damage, first_transfer, pay_and_follow};
use crate::common::eventually;

#[test]
fn a_whole_block_that_rots_is_mended_though_nobody_asks_for_it() {
    let chain = Chain::launched(2);
    let [first, follower] = [0, 2].map(|id| format!("127.0.0.1:{}", chain.port(id)));
    let _follower = chain
        .folder
        .spawn(&format!("follow --api {follower} --sources {first} --data-dir copy"), "follower.log");
    let (receipt, height) = pay_and_follow(&chain, 2);
    let share = chain.folder.path(&format!("v1/data/shares/000000/{:09}", (height - 1) / 64));
    eventually("its volume is coded", || share.exists());
    let Signature(signature) = serde_json::from_value(receipt["transfer"]["signature"].clone()).unwrap();
    let folders = ["v1/data", "copy"];
    folders.iter().for_each(|data| damage(&chain, data, &signature));
    for data in folders {
        let log = chain.folder.path(&format!("{data}/log/00000000"));
        eventually("the log has it again", || {
            std::fs::read(&log).unwrap().windows(64).any(|it| it == signature)
        });
    }
}

/// Each read opens its file, and to open a pipe waits for ever.
#[test]
fn a_validator_whose_reads_hang_gives_old_and_new_blocks_from_its_peers() {
    let chain = Chain::launched(4);
    let (receipt, height) = pay_and_follow(&chain, 3);
    eventually("it is not in memory", || chain.height(3) > Some(height + 30));
    chain.each(3..4, "mkfifo pipe && mv pipe v#/data/log/00000000");
    let proof = format!("/v1/blocks/{height}?transfers=false");
    // These take all the threads that read for clients.
    std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(|| chain.get(3, &proof)))));
    eventually("it gives the block", || first_transfer(&chain, 3, height) == receipt["transfer"]);
    let latest = format!("/v1/blocks/{}", chain.height(3).unwrap());
    eventually("it gives its latest", || chain.get(3, &latest).contains("finality"));
}

#[test]
fn one_that_has_lost_its_disk_gives_the_blocks_that_it_has_fetched_in_a_stall() {
    let mut chain = Chain::launched(4);
    chain.kill(0..2);
    chain.each(0..1, "rm -r v#/data/*");
    chain.start(0..1);
    eventually("it has a block", || chain.status(0)["height"].as_u64() >= Some(1));
    assert!(chain.get(0, "/v1/blocks/1").contains("finality"), "it withholds a final block that it holds");
    assert!(chain.get(0, "/v1/blocks/1000000").contains("catching_up"), "it says how far the chain has come");
}

/// The pipe is gone again once one read waits for it.
#[test]
fn one_read_that_hangs_does_not_hide_the_sound_blocks_of_a_validator_without_peers() {
    let chain = Chain::launched(1);
    let (receipt, height) = pay_and_follow(&chain, 0);
    chain.each(0..1, "ln v#/data/log/00000000 sound && mkfifo pipe && mv pipe v#/data/log/00000000");
    assert!(!chain.get(0, "/v1/blocks/1?transfers=false").contains("finality"));
    chain.each(0..1, "mv sound v#/data/log/00000000");
    for _ in 0..3 {
        eventually("it gives the block", || first_transfer(&chain, 0, height) == receipt["transfer"]);
    }
}

/// Alone, it has nobody to mend the block from until a volume has ended, and that volume cannot be coded.
#[test]
fn a_line_whose_block_is_lost_does_not_have_the_sound_lines_beside_it_rejected() {
    use std::io::Write;
    let chain = Chain::launched(1);
    let (lost, height) = pay_and_follow(&chain, 0);
    let transfer: tidewater_chain::Transfer = serde_json::from_value(lost["transfer"].clone()).unwrap();
    damage(&chain, "v0/data", &transfer.to_bytes());
    chain.each(0..1, "rm paid.json");
    let (sound, _) = pay_and_follow(&chain, 0);
    eventually("it is not in memory", || chain.height(0) > Some(height + 30));

    let lines = format!("{}\n{}\n", lost["transfer"], sound["transfer"]).repeat(20);
    let request =
        format!("POST /v1/transfers/stream HTTP/1.0\r\ncontent-length: {}\r\n\r\n{lines}", lines.len());
    let mut stream = std::net::TcpStream::connect(("127.0.0.1", chain.port(0))).unwrap();
    stream.write_all(request.as_bytes()).unwrap();
    let answer = std::io::read_to_string(stream).unwrap();
    assert_eq!(answer.matches(r#""type":"final""#).count(), 20, "{answer}");
}
