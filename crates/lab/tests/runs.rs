//! Small runs of the real program. They assert nothing about speed: slots are long, and a busy machine may take its time.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tidewater_lab::clock::{SECOND, now_us};
use tidewater_lab::plan::FreePorts;
use tidewater_lab::record::client_path;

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
        // Cargo's variable for this path has a hyphen in its name, and the shell of .cargo/rustc-wrapper drops it.
        let deps = std::env::current_exe().unwrap().with_file_name("");
        let mut command = Command::new(deps.with_file_name("tidewater-lab"));
        Self(command.current_dir(dir).args(arguments.split(' ')).stdin(Stdio::null()).spawn().unwrap())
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
    assert!(fs::read_to_string(out.join("report.html")).unwrap().contains("kill 1"));
    report
}

fn has_scratch(out: &Path) -> bool {
    fs::read_dir(out)
        .unwrap()
        .any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with("scratch"))
}

#[test]
fn a_run_feels_its_wires_survives_a_kill_and_fails_an_impossible_expectation() {
    let dir = folder(&format!("{SCENARIO}\nexpect.p50_ms.max = 1"));
    assert_eq!(Lab::start(dir.path(), "run --scenario scenario.toml --out out").status(), Some(1));
    let report = sound_report(&dir.path().join("out"));
    // Neither region has a quorum, so a block and its votes must cross and come back, or both cross one way.
    assert!(report["p50_ms"].as_f64().is_none_or(|p50_ms| p50_ms > 200.0));
    assert!(report["unmet"][0].as_str().unwrap().starts_with("p50_ms is"));
    assert_eq!(report["crashed_percent"].as_f64().map(f64::round), Some(17.0));
    assert!(!has_scratch(&dir.path().join("out")));
}

#[test]
fn an_interrupted_run_leaves_no_data() {
    let dir = folder("validators = 1\naccounts = 10\nrate = 1\nseconds = 600");
    let mut lab = Lab::start(dir.path(), "run --scenario scenario.toml --out out");
    while !dir.path().join("out/127.0.0.1-load.ndjson").exists() {
        assert!(lab.0.try_wait().unwrap().is_none());
        sleep(Duration::from_millis(20));
    }
    assert!(has_scratch(&dir.path().join("out")));
    assert_eq!(lab.interrupt(), Some(2));
    assert!(!has_scratch(&dir.path().join("out")));
}

#[test]
fn two_hosts_plan_alike_and_their_records_merge() {
    let (dir, free) = (folder(SCENARIO), FreePorts::claim(6).unwrap());
    fs::write(dir.path().join("hosts"), "127.0.0.2 east\n127.0.0.3 west # a comment\n").unwrap();
    let lab = |arguments: String| Lab::start(dir.path(), &arguments);
    let on_both = |command: &str| {
        [2, 3].map(|n| lab(format!("{command} --host 127.0.0.{n}").replace('#', &n.to_string())))
    };
    let plan =
        format!("plan --hosts hosts --scenario scenario.toml --first-port {} --out plan#", free.ports[0]);
    assert_eq!(on_both(&plan).map(Lab::status), [Some(0); 2]);
    let genesis = [2, 3].map(|n| fs::read(dir.path().join(format!("plan{n}/genesis.json"))).unwrap());
    assert_eq!(genesis[0], genesis[1]);

    let hosts = on_both("host --plan plan# --out out# --init");
    assert_eq!(lab("wait --plan plan2".to_owned()).status(), Some(0));
    let start_s = now_us() / SECOND + 5;
    let loads = on_both(&format!("load --plan plan# --out out# --start-at {start_s}"));
    assert_eq!(loads.map(Lab::status), [Some(0); 2]);
    assert_eq!(hosts.map(Lab::interrupt), [Some(0); 2]);
    let mark =
        format!("mark --plan plan2 --out marks --at {start_s} {{action='kill',validators={{ids=[1]}}}}");
    assert_eq!(lab(mark).status(), Some(0));
    lab("report --plan plan2 --out merged out2 out3 marks".to_owned()).status();
    let report = sound_report(&dir.path().join("merged"));
    assert!(["east", "west"].iter().all(|region| report["by_region"][region]["offered"].as_u64() > Some(40)));
    assert_eq!(report["absent"], json!([]));

    let absent = |out: &str, parts: &str| {
        assert_eq!(lab(format!("report --plan plan2 --out {out} {parts}")).status(), Some(1));
        let report = fs::read(dir.path().join(out).join("report.json")).unwrap();
        serde_json::from_slice::<Value>(&report).unwrap()["absent"].to_string()
    };
    let without_west = absent("without-west", "out2");
    for command in ["host", "load"] {
        assert!(without_west.contains(&format!("127.0.0.3 left no record of `tidewater-lab {command}`")));
    }
    assert!(!without_west.contains("127.0.0.2"), "{without_west}");
    (0..6).for_each(|number| _ = fs::remove_file(client_path(&dir.path().join("out3"), number)));
    assert!(absent("idle-west", "out2 out3").contains("127.0.0.3 offered no load"));
}
