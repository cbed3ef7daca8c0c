//! Small runs of the real program. They assert nothing about speed: slots are long, and a busy machine may take its time.

mod fleet;

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::{self, sleep};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Two regions, 200 ms apart. A sixth of the stake is killed.
const SCENARIO: &str = "
    profile = { regions = ['east', 'west'], rtt_ms = [[2, 200], [200, 2]], share_percent = [50, 50] }
    validators = 6
    accounts = 100
    rate = 40
    seconds = 4
    drain_seconds = 6
    fault = [{ at_s = 2, action = 'kill', validators = { ids = [4] } }]
";

/// Killed when dropped, so that a failed test leaves nothing running.
struct Lab(Child);

impl Lab {
    fn start(dir: &Path, arguments: &str) -> Self {
        Self::spawn(&mut Self::command(dir, arguments))
    }

    /// What it prints becomes the test's own output, which shows only if the test fails. Some runs are meant to.
    fn spawn(command: &mut Command) -> Self {
        let mut child = command.spawn().unwrap();
        child.stdout.take().into_iter().for_each(relay);
        child.stderr.take().into_iter().for_each(relay);
        Self(child)
    }

    fn command(dir: &Path, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater-lab"));
        command.current_dir(dir).args(arguments.split(' ')).stdin(Stdio::null());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn status(mut self) -> Option<i32> {
        self.0.wait().unwrap().code()
    }

    fn interrupt(self) -> Option<i32> {
        kill_process(Pid::from_child(&self.0), Signal::INT).unwrap();
        self.status()
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        let _ = self.0.kill();
    }
}

fn relay(pipe: impl Read + Send + 'static) {
    thread::spawn(|| BufReader::new(pipe).lines().map_while(Result::ok).for_each(|line| println!("{line}")));
}

fn folder(scenario: &str) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("scenario.toml"), scenario).unwrap();
    dir
}

/// The report of a run in which nothing but a time limit may have been broken.
fn sound_report(out: &Path) -> Value {
    let report: Value = serde_json::from_slice(&fs::read(out.join("report.json")).unwrap()).unwrap();
    for name in [
        "one_chain",
        "rebuildable",
        "never_reordered",
        "money_adds_up",
        "bad_transfers_fail",
        "record_is_whole",
    ] {
        let promise = report["promises"].as_array().unwrap().iter().find(|promise| promise["name"] == name);
        assert_eq!(promise.unwrap()["verdict"], "held", "{name}: {}", report["violations"]);
    }
    assert!(report["final"].as_u64() > Some(0) && report["split_transfers"].is_u64());
    for key in ["received_bytes_per_transfer", "received_datagrams_per_transfer", "disk_mb_max"] {
        assert!(report[key].as_f64() > Some(0.0), "{key}");
    }
    report
}

fn scratch(out: &Path) -> Option<PathBuf> {
    let mut entries = fs::read_dir(out).unwrap().map(Result::unwrap);
    entries.find(|entry| entry.file_name().to_string_lossy().starts_with("scratch")).map(|it| it.path())
}

#[test]
fn a_run_feels_its_wires_survives_a_kill_and_fails_an_impossible_expectation() {
    let dir = folder(&format!("{SCENARIO}\nexpect.p50_ms.max = 1"));
    assert_eq!(Lab::start(dir.path(), "run --scenario scenario.toml --out out").status(), Some(1));
    let report = sound_report(&dir.path().join("out"));
    assert!(fs::read_to_string(dir.path().join("out/report.html")).unwrap().contains("kill 1"));
    // Neither region has a quorum, so a block and its votes must cross and come back, or both cross one way.
    assert!(report["p50_ms"].as_f64().is_none_or(|p50_ms| p50_ms > 200.0));
    assert!(report["unmet"][0].as_str().unwrap().starts_with("p50_ms is"));
    assert_eq!(report["crashed_percent"].as_f64().map(f64::round), Some(17.0));
    assert!(scratch(&dir.path().join("out")).is_none());
}

/// Each round is the first run of the same key.
#[test]
fn solo_measures_a_program_more_than_once() {
    let dir = folder("validators = 40\naccounts = 100\nrate = 10\nseconds = 2");
    let mut solo = Lab::command(dir.path(), "solo --scenario scenario.toml --scratch out --rounds 2");
    let output = solo.output().unwrap();
    let [said, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    // On a busy machine it rightly stops at a round whose figures are void.
    assert!(said.matches("voted for").count() == 2 || errors.contains("did not keep up"), "{said}{errors}");
}

/// Its blocks allow one trial only. A busy machine may fail that, and is then told why.
#[test]
fn capacity_ends_at_the_block_limit_and_leaves_nothing_behind() {
    let dir = folder("load = [{ seconds = 1, rate = 10 }]");
    let outcome = |flags: &str| {
        let output =
            Lab::command(dir.path(), &format!("capacity chain --scratch out {flags}")).output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let (status, said) = outcome("--scenario scenario.toml");
    assert!(status == Some(2) && said.contains("without `load`"), "{said}");
    let (status, said) = outcome(
        "--validators 1 --accounts 100 --seconds 3 --block-transfers 250 --slot-ms 1500 --p99-ms 60000",
    );
    let expected = match status {
        Some(0) => ["the chain: 150 a second, with a p99 of", "more needs a larger --block-transfers"],
        _ => ["the chain: no load was carried", "at 150 "],
    };
    assert!(expected.iter().all(|it| said.contains(it)), "{said}");
    assert_eq!(fs::read_dir(dir.path().join("out")).unwrap().count(), 0);
}

/// The one that ends without version 5 could not have spoken to anyone at the start, and the run checks every link at its end.
#[test]
fn validators_cross_a_version_and_move_one_by_one_under_load() {
    let moves = ["", "moved = true", "nat = true", "nat = true", "", "link_versions = [6, 6]"];
    let mut scenario = "validators = 6\naccounts = 100\nrate = 100\nseconds = 32\nslot_ms = 100\n".to_owned();
    for (id, life) in moves.into_iter().enumerate() {
        let (at_s, stake) = (1 + 5 * id, if id < 2 { 18 } else { 16 });
        scenario += &format!(
            "[[group]]\nname = 'g{id}'\ncount = 1\nstake_percent = {stake}\nlives = [{{ link_versions = [5, 5] }}, {{ {life} }}]\n\
             [[fault]]\nat_s = {at_s}\naction = 'restart'\nvalidators.group = 'g{id}'\n"
        );
    }
    let dir = folder(&scenario);
    // A status of 1 is a limit that was missed, and 2 a link that is not whole.
    assert!(matches!(Lab::start(dir.path(), "run --scenario scenario.toml --out out").status(), Some(0 | 1)));
    sound_report(&dir.path().join("out"));
}

/// The status is 1 if a busy machine breaks a promise of time, so it is the chain that shows that they have come back.
#[test]
fn after_a_reboot_of_all_the_labs_operators_bring_the_chain_back() {
    let fault = "fault = [{ at_s = 0.5, action = 'restart', validators = 'all', reboot = true }]";
    let dir = folder(&format!(
        "validators = 3\naccounts = 100\nrate = 20\nseconds = 2\ndrain_seconds = 60\n{fault}"
    ));
    let ran = Lab::command(dir.path(), "run --scenario scenario.toml --out out").output().unwrap();
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(said.contains("confirms its disk"), "{said}");
    let report: Value =
        serde_json::from_slice(&fs::read(dir.path().join("out/report.json")).unwrap()).unwrap();
    assert!(report["offered"].as_u64() > Some(0) && report["unanswered"] == 0, "{said}");
}

#[test]
fn an_interrupted_run_leaves_no_data() {
    let dir = folder("validators = 1\naccounts = 10\nrate = 1\nseconds = 600");
    let mut lab = Lab::start(dir.path(), "run --scenario scenario.toml --out out");
    while !dir.path().join("out/127.0.0.1-load.ndjson").exists() {
        assert!(lab.0.try_wait().unwrap().is_none());
        sleep(Duration::from_millis(20));
    }
    let key = fs::read_to_string(scratch(&dir.path().join("out")).unwrap().join("validators/0.key")).unwrap();
    let anchor = Path::new(key.lines().find_map(|line| line.strip_prefix("anchors ")).unwrap());
    assert!(anchor.exists());
    assert_eq!(lab.interrupt(), Some(2));
    assert!(scratch(&dir.path().join("out")).is_none() && !anchor.exists());
}

/// A drain ends with the last answer, so only a hang takes this long.
#[test]
fn the_suite_plays_each_scenario_as_it_is_meant_and_names_what_it_left_out() {
    play_a_suite(&SCENARIO.replace("drain_seconds = 6", "drain_seconds = 120"));
}

#[test]
#[ignore = "timed, so run it on an idle machine"]
fn the_suites_run_has_every_answer_within_six_seconds() {
    play_a_suite(SCENARIO);
}

fn play_a_suite(scenario: &str) {
    let dir = folder(&format!("{scenario}\nslot_ms = 1000\nexpect.unanswered.max = 0"));
    let forecast = "validators = 4\nseconds = 1\nforecast = {}\nexpect.p99_ms.max = 1";
    for (name, text) in [("hasty", forecast), ("fleet-any", ""), ("large", "validators = 1000")] {
        fs::write(dir.path().join(name).with_extension("toml"), text).unwrap();
    }
    assert_eq!(Lab::start(dir.path(), "suite --dir . --cores 8 --memory-gb 8 --out out").status(), Some(1));
    let table = fs::read_to_string(dir.path().join("out/table.md")).unwrap();
    let has_row = |cells: &[&str]| table.lines().any(|row| cells.iter().all(|cell| row.contains(cell)));
    assert!(has_row(&["scenario", "run", "pass", "unanswered", "at most 0"]), "{table}");
    assert!(has_row(&["hasty", "forecast", "MISS", "p99_ms", "at most 1"]), "{table}");
    assert!(has_row(&["fleet-any", "needs a fleet"]) && has_row(&["large", "cores"]), "{table}");
    assert!(
        ["scenario", "hasty"].iter().all(|it| dir.path().join("out").join(it).join("report.json").exists())
    );
    assert_eq!(Lab::start(dir.path(), "suite --dir . nothing").status(), Some(2));
}

#[test]
fn the_suite_plays_a_pinned_scenario_under_another_protocol_only_if_asked() {
    let dir = folder("protocol = 1\nvalidators = 4\nseconds = 1\nforecast = {}");
    for (flag, protocol) in [("", 1), (" --protocol 3", 3)] {
        assert_eq!(
            Lab::start(dir.path(), &format!("suite --dir . --memory-gb 8 --out out{flag}")).status(),
            Some(0)
        );
        let report = fs::read(dir.path().join("out/scenario/report.json")).unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&report).unwrap()["protocol"], protocol);
    }
}

/// The regions are not apart, so without weak machines the median is under a slot.
#[test]
fn stolen_time_and_slow_syncs_each_slow_a_run() {
    for machine in ["sync_ms = 400", "stolen_percent = 60\nmachine.burst_ms = 200"] {
        let dir = folder(&format!(
            "validators = 2\naccounts = 100\nrate = 40\nseconds = 4\nslot_ms = 100\nmachine.{machine}"
        ));
        assert!(matches!(
            Lab::start(dir.path(), "run --scenario scenario.toml --out out").status(),
            Some(0 | 1)
        ));
        let report = sound_report(&dir.path().join("out"));
        assert!(
            report["p50_ms"].as_f64().is_none_or(|p50_ms| p50_ms > 300.0),
            "{machine}: {}",
            report["p50_ms"]
        );
    }
}
