//! The dates of a launch's receipts, and the flags of `genesis` that decide them.

use serde_json::Value;
use tidewater_node::wall_clock_ms;

use crate::common::{Folder, eventually, free_ports};
use crate::launch::{ASSEMBLE, prepare};

#[test]
fn a_launch_with_no_start_dates_its_first_receipt_after_its_entries_were_made() {
    let (began_ms, port) = (wall_clock_ms(), free_ports(2));
    let folder = prepare(port);
    folder.ok(&format!("{ASSEMBLE} ana.json=1"));
    folder.ok("init --config ana.toml");
    let _ana = folder.spawn("run --config ana.toml", "ana.log");
    let api = format!("--api 127.0.0.1:{port}");
    eventually("health", || folder.run(&format!("status {api}")).status.success());
    let bob = folder.ok("address bob.key");
    folder.ok(&format!("transfer --key alice.key --to {bob} --amount 5 --receipt paid.json {api}"));
    let dated_ms = folder.json("verify paid.json")["unix_ms"].as_u64().unwrap();
    assert!((began_ms..=wall_clock_ms()).contains(&dated_ms), "{dated_ms}");
}

#[test]
fn one_false_entry_does_not_move_the_start_and_an_undated_one_needs_the_flag() {
    let (folder, now_ms) = (prepare(9000), wall_clock_ms());
    let write_entry = |name: &str, made_ms: Option<u64>| {
        folder.ok(&format!("keygen validator {name}.key"));
        let entry = folder.ok(&format!("entry --key {name}.key --name {name} --address {name}.example:8600"));
        let mut entry: Value = serde_json::from_str(&entry).unwrap();
        entry["made_ms"] = made_ms.into();
        folder.write(&format!("{name}.json"), &entry);
    };
    write_entry("slow", Some(5));
    write_entry("right", Some(now_ms));
    write_entry("fast", Some(now_ms * 10));
    write_entry("undated", None);
    folder.fails(&format!("{ASSEMBLE} right.json=1 undated.json=1"), &["--start-ms"]);
    let made = folder.json(&format!("{ASSEMBLE} fast.json=1 slow.json=1 right.json=1"));
    assert_eq!(made["parameters"]["start_ms"], now_ms);
}

#[test]
fn a_start_with_a_digit_too_many_or_in_other_units_is_refused() {
    let (folder, now_ms) = (prepare(9000), wall_clock_ms());
    for start_ms in [now_ms * 10, now_ms / 10, now_ms / 1_000, now_ms * 1_000, 20_270_108, u64::MAX] {
        folder
            .fails(&format!("{ASSEMBLE} --start-ms {start_ms} ana.json=1"), &["--start-ms", "milliseconds"]);
    }
    assert!(!folder.path("genesis.json").exists());
}

#[test]
fn a_start_may_be_agreed_in_advance_but_init_refuses_it_until_then() {
    let folder = prepare(9000);
    folder.ok(&format!("{ASSEMBLE} --start-ms {} ana.json=1", wall_clock_ms() + 86_400_000));
    folder.fails("init --config ana.toml", &["start_ms", "ahead of this machine's clock"]);
    assert!(!folder.path("ana").exists());
}

#[test]
fn a_genesis_is_of_protocol_3_unless_an_older_one_is_asked_for() {
    let folder = prepare(9000);
    for (flag, protocol) in [("", 3), ("--protocol 2", 2), ("--protocol 1", 1)] {
        folder.ok(&format!("{ASSEMBLE} {flag} --out {protocol} ana.json=1"));
        let genesis: Value = serde_json::from_str(&folder.read(&format!("{protocol}/genesis.json"))).unwrap();
        assert_eq!(genesis["protocol"], protocol);
    }
    folder.fails(&format!("{ASSEMBLE} --protocol 4 ana.json=1"), &["--protocol"]);
}

#[test]
fn verify_shows_both_ends_of_a_date_while_a_leap_is_proposed() {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let folder = Folder::new();
    folder.write("genesis.json", &vectors["genesis"]);
    folder.write("paid.json", &vectors["receipts"][0]["input"]);
    let (words, data) = (folder.ok("verify paid.json"), folder.json("verify paid.json"));
    assert!(words.contains("between 1970-01-01T00:00:00.800Z and 2027-01-15T08:00:00.400Z"), "{words}");
    assert_eq!([&data["earliest_ms"], &data["latest_ms"]], [800, 1_800_000_000_400u64]);
}
