//! A cursor, or the height that a statement names, never passes a payment that was not delivered.

use std::fs::{self, File};
use std::process::Command;

use serde_json::Value;

use crate::common::{Folder, Process, eventually, free_ports};

/// A devnet on which a shop has been paid once.
pub(crate) struct Shop {
    _devnet: Process,
    pub(crate) folder: Folder,
    pub(crate) address: String,
    pub(crate) follower: u16,
    /// The option that names the follower.
    pub(crate) api: String,
}

impl Shop {
    pub(crate) fn new() -> Self {
        let (folder, port) = (Folder::new(), free_ports(2));
        let (_devnet, address) = (folder.devnet(1, port).0, folder.account("shop"));
        folder.write("shops.csv", &address);
        let shop = Self {
            _devnet,
            folder,
            address,
            follower: port + 1,
            api: format!("--api 127.0.0.1:{}", port + 1),
        };
        shop.pay(1001);
        shop
    }

    /// A watch from the first block that prints to `seen`.
    pub(crate) fn watch(&self, api: &str) -> Process {
        let mut watch = self.folder.command(&format!("watch shops.csv --from 1 {api}"));
        Process(watch.stdout(File::create(self.folder.path("seen")).unwrap()).spawn().unwrap())
    }

    pub(crate) fn pay(&self, amount: u64) {
        self.folder
            .ok(&format!("transfer --key alice.key --to {} --amount {amount} {}", self.address, self.api));
    }

    /// A watch that appends to `seen`, and whose calls on that file fail as `fault` says.
    fn watch_with(&self, fault: &str) -> Process {
        let watch =
            self.folder.command(&format!("watch shops.csv --from 1 --cursor cursor --json {}", self.api));
        let mut strace = Command::new("strace");
        // With -D the child is the watch itself, so it is killed with the test.
        strace.args([
            "-D",
            "-f",
            "-o",
            "/dev/null",
            "-P",
            "/dev/stdout",
            "-e",
            &format!("inject={fault}"),
            "-P",
        ]);
        strace.arg(self.folder.path("seen")).arg(watch.get_program()).args(watch.get_args());
        let seen = File::options().create(true).append(true).open(self.folder.path("seen")).unwrap();
        let log = File::create(self.folder.path("log")).unwrap();
        Process(strace.current_dir(self.folder.path("")).stdout(seen).stderr(log).spawn().unwrap())
    }
}

#[test]
fn a_cursor_does_not_pass_lines_whose_sync_has_failed() {
    let shop = Shop::new();
    let mut watch = shop.watch_with("fsync:error=ENOSPC");
    let has_moved = || fs::read_to_string(shop.folder.path("cursor")).is_ok_and(|it| !it.contains("\"1.0\""));
    eventually("it ends or goes on", || has_moved() || watch.0.try_wait().unwrap().is_some());
    assert!(!has_moved());
    assert!(shop.folder.read("log").contains("cannot sync standard output"));
}

#[test]
fn a_payment_is_not_joined_to_a_torn_line_that_cannot_be_read() {
    let shop = Shop::new();
    shop.folder.write("seen", r#"{"id":"#);
    let _watch = shop.watch_with("openat:error=EACCES");
    eventually("the payment is printed", || shop.folder.read("seen").ends_with("}\n"));
    assert_eq!(shop.folder.read("seen").lines().flat_map(serde_json::from_str::<Value>).count(), 1);
}

#[test]
fn a_cursor_that_is_a_link_is_saved_where_it_leads() {
    let Shop { folder, api, _devnet, .. } = &Shop::new();
    fs::create_dir(folder.path("shared")).unwrap();
    std::os::unix::fs::symlink("shared/cursor", folder.path("cursor")).unwrap();
    let _watch = folder.spawn(&format!("watch shops.csv --cursor cursor {api}"), "log");
    eventually("it has a cursor", || folder.path("cursor").exists());
    assert!(folder.path("cursor").is_symlink());
    folder.fails(&format!("watch shops.csv --cursor shared/cursor {api}"), &["another `tidewater watch`"]);
}

#[test]
fn reading_on_after_a_statement_with_an_end_skips_nothing() {
    let shop = Shop::new();
    shop.pay(2002);
    let statement = |options: &str| {
        let output = shop.folder.run(&format!("statement {} {} --csv {options}", shop.address, shop.api));
        assert!(output.status.success(), "{output:?}");
        let [rows, said] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        let reached: u64 = said.trim_matches(|it: char| !it.is_ascii_digit()).parse().unwrap();
        (Vec::from_iter(rows.lines().skip(1).map(str::to_owned)), reached)
    };
    let (all, _) = statement("");
    let (before, reached) = statement(&format!("--until {}", all[1].split(',').nth(2).unwrap()));
    assert_eq!([before, statement(&format!("--from {}", reached + 1)).0].concat(), all);
}
