//! An operator's key, with its anchor in `/run/tidewater`, that several users of one machine run. Only root can play them.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use tidewater_node::{ValidatorKey, write_seed};

use super::anchors::is_refused;
use super::chain::Chain;
use crate::common::Process;

const ROOT: u32 = 0;
const FIRST: u32 = 50001;
const SECOND: u32 = 50002;

/// A chain of one. Its commands see the folder `run` as `/run`, and `etc` as `/etc` if a test makes it.
struct Machine(Chain);

impl Machine {
    fn new() -> Option<Self> {
        let chain = Chain::prepare(1);
        let key = chain.folder.path("v0/validator.key");
        let seed = ValidatorKey::read(&key).unwrap().seed;
        fs::remove_file(&key).unwrap();
        write_seed(&key, &seed).unwrap();
        chain.each(0..1, &format!("ln -s {} run && chmod 755 . run", chain.folder.memory("").display()));
        let machine = Self(chain);
        if !machine.command(FIRST, "config").output().is_ok_and(|it| it.status.success()) {
            eprintln!("skipped: this user cannot mount a file system, or become another");
            return None;
        }
        Some(machine)
    }

    /// Unless that is root, the `user` is given the key and the data folder first.
    fn command(&self, user: u32, arguments: &str) -> Command {
        let line = format!(
            "mount --bind ../run /run && touch /run/program && mount --bind \"$0\" /run/program \
             && ([ {user} = 0 ] || chown -R {user} .) \
             && ([ ! -d ../etc ] || mount --bind ../etc /etc) \
             && exec setpriv --reuid {user} --regid {user} --clear-groups /run/program {arguments}"
        );
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", &line, env!("CARGO_BIN_EXE_tidewater")]);
        command.current_dir(self.0.folder.path("v0"));
        command
    }

    /// Gives the refusal, if there is one.
    fn init(&self, user: u32) -> Result<(), String> {
        let output = self.command(user, "init").output().unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
    }

    fn start(&mut self, user: u32) {
        let log = File::create(self.0.folder.path("0.log")).unwrap();
        let process = self.command(user, "run").stdout(Stdio::null()).stderr(log).spawn().unwrap();
        self.0.running.insert(0, Process(process));
    }

    /// A run that votes with no operator's help.
    #[track_caller]
    fn vote(&mut self, user: u32) {
        self.start(user);
        self.0.needs_no_operator(0);
        self.0.goes_on();
        self.0.kill(0..1);
    }

    /// Runs the command that a `refusal` gives.
    fn obey(&self, refusal: &str) {
        let command = refusal.split_once("`sudo ").unwrap().1.split_once('`').unwrap().0;
        assert!(
            [" /run/tidewater", " /dev/shm/tidewater-"].iter().any(|it| command.contains(it)),
            "{refusal}"
        );
        self.0.each(0..1, &command.replace(" /run/", " run/"));
    }

    /// The first user has voted, and been backed up.
    fn launched() -> Option<Self> {
        let mut machine = Self::new()?;
        machine.obey(&machine.init(FIRST).unwrap_err());
        machine.init(FIRST).unwrap();
        machine.vote(FIRST);
        machine.0.back_up(0..1);
        Some(machine)
    }
}

#[test]
fn a_backup_from_before_a_change_of_user_is_found_to_be_old() {
    let Some(mut machine) = Machine::launched() else { return };
    let change_to = |machine: &mut Machine, user| {
        machine.start(user);
        is_refused(&mut machine.0, "belongs to another user");
        assert!(machine.0.folder.read("0.log").contains("stop that user's validators; run"));
        machine.obey(&machine.0.folder.read("0.log"));
    };
    change_to(&mut machine, SECOND);
    machine.vote(SECOND);
    machine.0.restore(0..1);
    change_to(&mut machine, FIRST);
    machine.start(FIRST);
    machine.0.lack_logs(0..1);
}

#[test]
fn the_refusal_of_anothers_anchor_names_the_file_that_would_give_it_back() {
    let Some(machine) = Machine::new() else { return };
    machine.obey(&machine.init(FIRST).unwrap_err());
    machine.0.each(0..1, "mkdir -p etc/tmpfiles.d && chmod -R 755 etc");
    let refusal = machine.init(SECOND).unwrap_err();
    assert!(refusal.contains("belongs to another user") && !refusal.contains("tmpfiles"), "{refusal}");
    machine.0.each(0..1, "touch etc/tmpfiles.d/tidewater.conf");
    let refusal = machine.init(SECOND).unwrap_err();
    assert!(refusal.contains("/etc/tmpfiles.d/tidewater.conf will give it back"), "{refusal}");
}

#[test]
fn a_backup_from_before_a_run_as_root_is_found_to_be_old() {
    let Some(mut machine) = Machine::launched() else { return };
    machine.vote(ROOT);
    machine.0.restore(0..1);
    machine.start(FIRST);
    machine.0.lack_logs(0..1);
}

#[test]
fn no_user_can_init_a_key_that_another_has_voted_with() {
    let Some(machine) = Machine::launched() else { return };
    machine.0.each(0..1, "rm -r v#/data");
    assert!(machine.init(ROOT).unwrap_err().contains("has voted"));
    machine.obey(&machine.init(SECOND).unwrap_err());
    assert!(machine.init(SECOND).unwrap_err().contains("has voted"));
}

#[test]
fn root_makes_the_anchor_for_the_owner_of_the_data_folder() {
    let Some(mut machine) = Machine::launched() else { return };
    machine.0.each(0..1, "rm -r run/tidewater");
    machine.start(FIRST);
    is_refused(&mut machine.0, &format!("sudo install -d -m 700 -o {FIRST} /run/tidewater"));
    machine.start(ROOT);
    machine.0.await_operators(0..1);
    machine.0.confirm(0..1);
    machine.0.goes_on();
    machine.0.kill(0..1);
    machine.vote(FIRST);
}

/// The key is of a devnet of release 0.1.0, which has been run by hand.
#[test]
fn root_retires_another_users_anchor_when_a_devnet_takes_over_the_key() {
    let Some(mut machine) = Machine::launched() else { return };
    machine.0.each(0..1, "cp -p v#/validator.key plain.key && chown -R 0 v#");
    ValidatorKey::make_local(&machine.0.folder.path("v0/validator.key"), "/run/devnet".into()).unwrap();
    machine.start(ROOT);
    machine.0.await_operators(0..1);
    machine.0.kill(0..1);
    machine.0.restore(0..1);
    machine.0.each(0..1, "mv plain.key v#/validator.key");
    machine.start(FIRST);
    machine.0.await_operators(0..1);
}

/// A local chain's folder is in shared memory, where its name is free after a reboot.
#[test]
fn a_folder_of_anchors_that_a_stranger_has_made_is_refused() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can play another user");
    }
    let chain = Chain::prepare(1);
    let memory = chain.folder.memory("");
    chain.each(
        0..1,
        &format!("cd {} && chmod 1777 . && install -d -m 700 -o {SECOND} tidewater", memory.display()),
    );
    chain.folder.fails(&Chain::on(0, "init"), &["was made by another user"]);
}
