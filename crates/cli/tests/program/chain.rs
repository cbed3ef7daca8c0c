//! Validators, each in a folder of its own with the generated config, and what can befall their machines.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};
use serde_json::Value;
use tidewater_node::ValidatorKey;

use crate::common::{Folder, Process, eventually, free_ports, signal};

type Ids = Range<u16>;

/// A final block that a merchant may have a receipt from.
pub(super) struct Noted {
    height: u64,
    header: Value,
}

pub(super) struct Chain {
    /// The processes end before the folder goes.
    pub(super) running: BTreeMap<u16, Process>,
    pub(super) folder: Folder,
    count: u16,
    port: u16,
}

impl Chain {
    /// The genesis and the configs. The ports after the validators' are free for one more.
    pub(super) fn prepare(count: u16) -> Self {
        Self::prepare_with(&vec![1; count.into()], 1, "")
    }

    /// With other `stakes`, ports for so many `more`, and further `options` of the genesis.
    pub(super) fn prepare_with(stakes: &[u64], more: u16, options: &str) -> Self {
        let count = stakes.len() as u16;
        let chain =
            Self { running: BTreeMap::new(), folder: Folder::new(), count, port: free_ports(count + more) };
        let (folder, mut entries) = (&chain.folder, String::new());
        for (id, stake) in (0..).zip(stakes) {
            chain.make_entry(id, &format!("v{id}"));
            entries += &format!(" {id}.json={stake}");
        }
        folder.ok("keygen account shop.key");
        folder.write("balances.csv", format!("{},500000", folder.ok("address shop.key")));
        // With their true times, no two runs make the same blocks.
        let usual = [("--slot-ms", 100), ("--replay-window", 256), ("--block-transfers", 24_000)];
        let unset = usual.iter().filter(|it| !options.contains(it.0));
        let slot = String::from_iter(unset.map(|(option, value)| format!("{option} {value} ")));
        let terms = format!("{slot} --start-ms {} {options}", tidewater_node::wall_clock_ms());
        folder.ok(&format!("genesis --name harbour {terms} --balances balances.csv {entries}"));
        chain.each(chain.all(), "cp genesis.json accounts.bin v#");
        chain
    }

    /// Makes the folder of `id` with a key and a config, and its entry.
    pub(super) fn make_entry(&self, id: u16, name: &str) {
        let (folder, key, port) = (&self.folder, format!("v{id}/validator.key"), self.port(id));
        fs::create_dir(folder.path(&format!("v{id}"))).unwrap();
        folder.validator_key(&key);
        let entry = folder.ok(&format!("entry --key {key} --name {name} --address 127.0.0.1:{port}"));
        folder.write(&format!("{id}.json"), entry);
        // A chain that a test begins on an older protocol stays on it.
        let config =
            folder.ok("config").replace(":8700", &format!(":{port}")).replace("# withhold_", "withhold_");
        folder.write(&format!("v{id}/validator.toml"), config);
    }

    pub(super) fn launched(count: u16) -> Self {
        let mut chain = Self::prepare(count);
        chain.launch();
        chain
    }

    pub(super) fn launch(&mut self) {
        self.init(self.all());
        self.start(self.all());
        self.goes_on();
    }

    pub(super) fn all(&self) -> Ids {
        0..self.count
    }

    /// A command of the program's, for this validator.
    pub(super) fn on(id: u16, command: &str) -> String {
        format!("{command} --config v{id}/validator.toml")
    }

    pub(super) fn port(&self, id: u16) -> u16 {
        self.port + id
    }

    /// Puts a line at the top of its config.
    pub(super) fn set(&self, id: u16, line: &str) {
        let name = format!("v{id}/validator.toml");
        self.folder.write(&name, format!("{line}\n{}", self.folder.read(&name)));
    }

    /// Sets up the key of `id` on another machine, under the number after the last.
    pub(super) fn copy_key(&self, id: u16) {
        let (copy, key) = (self.count, |id| self.folder.path(&format!("v{id}/validator.key")));
        self.each(copy..copy + 1, "mkdir v# && cp genesis.json accounts.bin v#");
        let (seed, anchors) = (ValidatorKey::read(&key(id)).unwrap().seed, self.folder.memory("elsewhere"));
        ValidatorKey { seed, anchors }.write(&key(copy)).unwrap();
        let at = format!("'127.0.0.1:{}'", self.port(copy));
        self.folder.write(&format!("v{copy}/validator.toml"), format!("api = {at}\nlisten = {at}"));
    }

    /// Runs a line of the shell for each, with its number for `#`.
    pub(super) fn each(&self, ids: Ids, line: &str) {
        for line in ids.map(|id| line.replace('#', &id.to_string())) {
            let status = Command::new("sh").args(["-c", &line]).current_dir(self.folder.path("")).status();
            assert!(status.unwrap().success(), "{line}");
        }
    }

    pub(super) fn init(&self, ids: Ids) {
        ids.for_each(|id| drop(self.folder.ok(&Self::on(id, "init"))));
    }

    pub(super) fn start(&mut self, ids: Ids) {
        for id in ids {
            self.running.insert(id, self.folder.spawn(&Self::on(id, "run"), &format!("{id}.log")));
        }
    }

    pub(super) fn kill(&mut self, ids: Ids) {
        ids.clone().for_each(|id| self.signal(id, Signal::KILL));
        self.running.retain(|id, _| !ids.contains(id));
    }

    pub(super) fn signal(&self, id: u16, with: Signal) {
        signal(self.running[&id].0.id().into(), with);
    }

    pub(super) fn freeze(&self, id: u16) {
        self.signal(id, Signal::STOP);
        waitid(WaitId::Pid(Pid::from_child(&self.running[&id].0)), WaitIdOptions::STOPPED).unwrap();
    }

    pub(super) fn reboot(&self, ids: Ids) {
        ids.for_each(|id| self.folder.lose_anchor(id));
    }

    /// Leaves it nothing but its key, its config and the genesis.
    pub(super) fn replace_machine(&self, id: u16) {
        let key = self.folder.path(&format!("v{id}/validator.key"));
        let (seed, anchors) =
            (ValidatorKey::read(&key).unwrap().seed, self.folder.memory(&format!("new{id}")));
        self.each(id..id + 1, "rm -rf v#/data v#/.tidewater-* v#/validator.key");
        ValidatorKey { seed, anchors }.write(&key).unwrap();
    }

    /// Copies each data folder as it is at one instant.
    pub(super) fn back_up(&self, ids: Ids) {
        let running = || ids.clone().filter(|id| self.running.contains_key(id));
        running().for_each(|id| self.freeze(id));
        self.each(ids.clone(), "cp -a v#/data copy#");
        running().for_each(|id| self.signal(id, Signal::CONT));
    }

    pub(super) fn restore(&self, ids: Ids) {
        self.each(ids, "rm -r v#/data && cp -a copy# v#/data");
    }

    /// As a snapshot of the volume does: the same files, with their old bytes.
    pub(super) fn roll_back(&self, ids: Ids) {
        fn roll_back(path: &Path, old: PathBuf) {
            if path.is_dir() {
                let names = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().file_name());
                names.for_each(|name| roll_back(&path.join(&name), old.join(name)));
            } else if old.exists() {
                fs::write(path, fs::read(old).unwrap()).unwrap();
            } else {
                fs::remove_file(path).unwrap();
            }
        }
        for id in ids {
            roll_back(&self.folder.path(&format!("v{id}/data")), self.folder.path(&format!("copy{id}")));
        }
    }

    /// The body of an answer, or nothing if it does not listen.
    pub(super) fn get(&self, id: u16, path: &str) -> String {
        let ask = || {
            let mut stream = TcpStream::connect(("127.0.0.1", self.port(id)))?;
            stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
            io::read_to_string(stream)
        };
        ask().unwrap_or_default().split_once("\r\n\r\n").unwrap_or_default().1.to_owned()
    }

    pub(super) fn status(&self, id: u16) -> Value {
        serde_json::from_str(&self.get(id, "/v1/status")).unwrap_or_default()
    }

    pub(super) fn metric(&self, id: u16, name: &str) -> f64 {
        let (metrics, prefix) = (self.get(id, "/metrics"), format!("tidewater_{name} "));
        metrics.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok()).unwrap_or(f64::NAN)
    }

    pub(super) fn height(&self, id: u16) -> Option<u64> {
        self.status(id)["height"].as_u64()
    }

    pub(super) fn is_voting(&self, id: u16) -> bool {
        self.status(id)["phase"] == "voting"
    }

    /// Waits until all that run vote, and have made new blocks final.
    #[track_caller]
    pub(super) fn goes_on(&self) {
        let ids = || self.running.keys().copied();
        eventually("all vote", || ids().all(|id| self.is_voting(id)));
        let goal = ids().filter_map(|id| self.height(id)).max().unwrap() + 8;
        eventually("new blocks", || ids().all(|id| self.height(id) >= Some(goal)));
    }

    pub(super) fn header(&self, id: u16, height: u64) -> Value {
        let mut header = Value::Null;
        eventually("the block", || {
            let answer = self.get(id, &format!("/v1/blocks/{height}?transfers=false"));
            header = serde_json::from_str::<Value>(&answer).unwrap_or_default()["proof"]["header"].clone();
            !header.is_null()
        });
        header
    }

    /// A block that no backup so far can know of.
    pub(super) fn note(&self) -> Noted {
        self.goes_on();
        self.goes_on();
        let height = self.height(0).unwrap();
        Noted { height, header: self.header(0, height) }
    }

    pub(super) fn holds(&self, id: u16, noted: &Noted) -> bool {
        self.header(id, noted.height) == noted.header
    }

    #[track_caller]
    pub(super) fn keeps(&self, id: u16, noted: &Noted) {
        assert!(self.holds(id, noted), "the chain has forked");
    }

    /// Waits until each says that it lacks its log.
    #[track_caller]
    pub(super) fn lack_logs(&self, ids: Ids) {
        self.stand(ids.clone(), |status| status["lacks_log"] == true);
        ids.for_each(|id| self.refuses_confirmation(id));
    }

    #[track_caller]
    fn refuses_confirmation(&self, id: u16) {
        let said = || String::from_utf8(self.folder.run(&Self::on(id, "confirm")).stderr).unwrap();
        eventually("a refusal", || said().contains("has taken none"));
    }

    #[track_caller]
    pub(super) fn needs_no_operator(&self, id: u16) {
        eventually("it votes", || {
            assert_ne!(self.status(id)["unanswered"]["confirmed"], false, "it waits for its operator");
            self.is_voting(id)
        });
    }

    /// Waits until each says that it waits for its operator.
    #[track_caller]
    pub(super) fn await_operators(&self, ids: Ids) {
        self.stand(ids, |status| status["unanswered"]["confirmed"] == false);
    }

    #[track_caller]
    fn stand(&self, ids: Ids, waits: impl Fn(&Value) -> bool) {
        eventually("all wait", || {
            let statuses = Vec::from_iter(ids.clone().map(|id| self.status(id)));
            let is_active = |status: &Value| status["phase"] == "voting" || status["serving"] == true;
            assert!(!statuses.iter().any(is_active), "a log is trusted that may be old");
            statuses.iter().all(&waits)
        });
    }

    #[track_caller]
    pub(super) fn confirm(&self, ids: Ids) {
        ids.for_each(|id| assert_eq!(self.folder.json(&Self::on(id, "confirm"))["confirmation"], "taken"));
    }

    /// Checks that `tidewater status` says each of `words`.
    #[track_caller]
    pub(super) fn explains(&self, id: u16, words: &[&str]) {
        self.folder.fails(&format!("status --api 127.0.0.1:{}", self.port(id)), words);
    }
}

impl Drop for Chain {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.running.keys().for_each(|id| eprintln!("{id}:\n{}", self.folder.read(&format!("{id}.log"))));
        }
    }
}
