//! An auditor saves a snapshot, and checks it with the chain gone.

use std::fs;

use serde_json::{Value, json};

use crate::chain::Chain;

#[test]
fn the_books_are_saved_from_a_validator_or_a_follower_and_checked_offline() {
    let mut chain = Chain::founded(&[1; 3], 1, "");
    let (follower, api) = (chain.follow(3, ""), chain.api());
    let [bo, nobody] = ["bo", "nobody"].map(|name| chain.folder.account(name));
    chain.folder.write("lines.csv", format!("{bo},250\n"));
    chain.folder.ok(&chain.folder.with_id(&format!("pay lines.csv --key shop.key --journal paid {api}")));
    let through_follower = format!("--api 127.0.0.1:{}", chain.port(3));
    let saved = [("one.bin", &api), ("other.bin", &through_follower)]
        .map(|(file, api)| (file, chain.folder.json(&format!("snapshot {file} {api}"))));
    chain.folder.fails(&format!("snapshot one.bin {api}"), &["exists already"]);
    chain.folder.fails(&format!("snapshot late.bin --min-height 1000000 {api}"), &["ask again"]);
    drop(follower);
    chain.kill(chain.all());

    let folder = &chain.folder;
    let mut names =
        fs::read_dir(folder.path(".")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    assert_eq!(names.find(|it| it.starts_with("late.bin") || it.ends_with(".part")), None);
    folder.write("ours.csv", format!("address\n{bo}\n{nobody}\n{bo}\n"));
    let genesis: Value = serde_json::from_str(&folder.read("genesis.json")).unwrap();
    folder.write("none.csv", "address\n");
    for (file, saved) in saved {
        folder.fails(&format!("verify {file} --addresses none.csv"), &["none.csv lists no address"]);
        let books = folder.json(&format!("verify {file} --addresses ours.csv"));
        assert!(
            ["height", "unix_ms", "earliest_ms", "latest_ms", "root"]
                .iter()
                .all(|it| books[it] == saved[it] && !saved[it].is_null())
        );
        let balances = [(&bo, "250"), (&nobody, "0"), (&bo, "250")]
            .map(|it| json!({ "address": it.0, "balance": it.1 }));
        assert_eq!(
            [&books["supply"], &books["balances"], &books["total"]],
            [&genesis["accounts"]["supply"], &json!(balances), &json!("250")]
        );
    }
    folder.fails("verify one.bin", &["NOT of the kind `receipt`", "--kind snapshot"]);
    folder.fails("verify one.bin --kind snapshot --not-before 1000000", &["before 1000000"]);
    folder.fails("verify ours.csv --kind snapshot", &["NOT valid", "not a snapshot's file"]);
    let mut bytes = fs::read(folder.path("one.bin")).unwrap();
    fs::write(folder.path("cut.bin"), &bytes[..bytes.len() - 1]).unwrap();
    folder.fails("verify cut.bin --kind snapshot", &["NOT valid", "cut short"]);
    *bytes.iter_mut().nth_back(5).unwrap() ^= 1;
    fs::write(folder.path("damaged.bin"), bytes).unwrap();
    folder.fails("verify damaged.bin --kind snapshot", &["NOT valid", "damaged"]);
}
