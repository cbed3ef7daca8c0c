//! Runs on several hosts, each a loopback address. They need the `tidewater` program, which `--workspace` builds.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_report::Report;
use tidewater_report::record::client_path;
use tidewater_scenario::clock::{from_seconds, until};
use tidewater_scenario::plan::{Plan, anchors_of};

use super::{Lab, folder, sound_report};

/// Each test has a network of its own in place of `NET`. Host 1 is the keeper.
const HOSTS: &str = "
    NET.1 east load
    NET.2 east validators
    NET.3 west             # both
    NET.4 east validators few
";

const COMMON: &str = "
    profile = { regions = ['east', 'west'], rtt_ms = [[2, 2], [2, 2]], share_percent = [50, 50] }
    validators = 5
    accounts = 100
    rate = 40
    drain_seconds = 3
    group = [{ name = 'few', count = 1, stake_percent = 15, region = 'east' }]
";

const POWER_CUT: &str = "
    seconds = 6
    fault = [
      { at_s = 1, outside = true, action = 'kill', validators = { group = 'few' } },
      { at_s = 2, outside = true, action = 'restart', validators = { group = 'few' } },
    ]
";

struct Hosts {
    dir: TempDir,
    net: String,
}

impl Hosts {
    fn new(test: u8, scenario: &str) -> Self {
        let [.., high, low] = std::process::id().to_be_bytes();
        let (dir, net) =
            (folder(&format!("{COMMON}{scenario}")), format!("127.{}.{low}", 16 * test + high % 16));
        fs::write(dir.path().join("hosts"), HOSTS.replace("NET", &net)).unwrap();
        Self { dir, net }
    }

    fn start(&self, host: u8, rest: &str) -> Lab {
        let arguments = format!(
            "fleet --hosts hosts --host {}.{host} --work work{host} --out out{host} {rest}",
            self.net
        );
        let errors = File::create(self.dir.path().join(format!("errors{host}"))).unwrap();
        Lab::spawn(Lab::command(self.dir.path(), &arguments).stderr(errors))
    }

    fn read(&self, path: &str) -> String {
        fs::read_to_string(self.dir.path().join(path)).unwrap_or_default().replace(&self.net, "NET")
    }

    /// The lines of a run's schedule, as soon as there is one: each a time, and what is due then.
    fn schedule(&self, keeper: &mut Lab, run: &str) -> Vec<(f64, String)> {
        loop {
            let text = self.read(&format!("out1/{run}/schedule.txt"));
            if !text.is_empty() {
                let lines = text.lines().filter_map(|line| line.split_once(' '));
                return lines.map(|(time, what)| (time.parse().unwrap(), what.to_owned())).collect();
            }
            assert!(keeper.0.try_wait().unwrap().is_none(), "{}", self.read("errors1"));
            sleep(Duration::from_millis(20));
        }
    }

    fn assert_fails(&self, host: u8, lab: Lab, why: &str) {
        let (status, errors) = (lab.status(), self.read(&format!("errors{host}")));
        assert!(status == Some(2) && errors.contains(why), "host {host}: {status:?}: {errors}");
    }
}

/// A host that is killed, and never comes back, cannot remove its validators' anchors.
impl Drop for Hosts {
    fn drop(&mut self) {
        let list = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
        let runs = list(self.dir.path().into()).flat_map(list);
        for anchors in runs.flat_map(|run| list(run.join("data"))).map(|data| anchors_of(&data)) {
            let _ = fs::remove_dir_all(anchors);
        }
    }
}

fn programs_started_by(lab: &Lab) -> Vec<String> {
    let parent = format!("\nPPid:\t{}\n", lab.0.id());
    let processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    let children =
        processes.filter(|it| fs::read_to_string(it.join("status")).is_ok_and(|it| it.contains(&parent)));
    children
        .map(|it| fs::read_link(it.join("exe")).unwrap().file_name().unwrap().display().to_string())
        .collect()
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// The second run is told of the same power cut, but it does not come.
#[test]
fn a_host_comes_back_from_a_power_cut_and_faults_that_never_come_are_missed() {
    let hosts = Hosts::new(1, POWER_CUT);
    let dir = hosts.dir.path();
    let rest = "--notice 0 scenario.toml scenario.toml";
    let [mut keeper, second, third, victim] = [1, 2, 3, 4].map(|host| hosts.start(host, rest));

    let schedule = hosts.schedule(&mut keeper, "1-scenario");
    let due: Vec<_> = schedule.iter().map(|(_, what)| what).collect();
    assert_eq!(due, ["start 1-scenario", "kill 1: NET.4", "restart 1 (intact): NET.4"]);
    assert_eq!(programs_started_by(&second), ["tidewater"; 2]);
    sleep(until(from_seconds(schedule[1].0)));
    drop(victim);
    // Its validator dies after it, and a power cut leaves none to hold the port.
    let plan = Plan::open(&dir.join("work1/1-scenario/plan")).unwrap();
    while plan.ports.iter().any(|&port| TcpStream::connect((format!("{}.4", hosts.net), port)).is_ok()) {
        assert!(keeper.0.try_wait().unwrap().is_none(), "a validator outlives its host");
        sleep(Duration::from_millis(20));
    }
    sleep(until(from_seconds(schedule[2].0)));
    let log = dir.join(format!("work4/1-scenario/record/{}.4-host.ndjson", hosts.net));
    File::options().append(true).open(log).unwrap().write_all(br#"{"type":"torn by the pow"#).unwrap();
    let victim = hosts.start(4, rest);

    assert_eq!([second, third, victim].map(Lab::status), [Some(0); 3], "{}", hosts.read("errors1"));
    assert_eq!(keeper.status(), Some(1));
    let report = sound_report(&dir.join("out1/1-scenario"));
    assert_eq!((&report["absent"], &report["crashed_percent"]), (&json!([]), &json!(15.0)));
    assert!(["east", "west"].iter().all(|region| report["by_region"][region]["offered"].as_u64() > Some(40)));
    let machines = read_json(&dir.join("out1/1-scenario/machines.json"));
    assert!(machines[format!("{}.4", hosts.net)][0]["datagrams_in"].as_u64() > Some(0));
    assert!(!dir.join("out2").exists() && !dir.join("work2/2-scenario/data").exists());

    let report = sound_report(&dir.join("out1/2-scenario"));
    let absent = report["absent"].to_string().replace(&hosts.net, "NET");
    for fault in ["kill 1", "restart 1 (intact)"] {
        assert!(absent.contains(&format!("{fault}, left no sign on NET.4")), "{absent}");
    }

    let record = dir.join("work1/1-scenario/record");
    let absent =
        || json!(Report::write(&plan, &record).unwrap())["absent"].to_string().replace(&hosts.net, "NET");
    for (number, _) in plan.merchants.iter().enumerate().filter(|(_, merchant)| merchant.host == 2) {
        fs::remove_file(client_path(&record, number)).unwrap();
    }
    assert_eq!(absent(), r#"["NET.3 offered no load"]"#);
    fs::remove_file(record.join(format!("{}.3-load.ndjson", hosts.net))).unwrap();
    assert_eq!(absent(), r#"["NET.3 left no record of its load"]"#);
}

#[test]
fn a_host_that_never_comes_back_ends_the_runs_and_is_missed_in_the_report() {
    let (hosts, rest) = (Hosts::new(2, "seconds = 2"), "--patience 8 scenario.toml scenario.toml");
    let [mut keeper, second, third, victim] = [1, 2, 3, 4].map(|host| hosts.start(host, rest));
    hosts.schedule(&mut keeper, "1-scenario");
    drop(victim);
    for (host, lab) in [(2, second), (3, third), (1, keeper)] {
        hosts.assert_fails(host, lab, "1 of 4 hosts are not stopped: NET.4 has been silent");
    }
    let report = sound_report(&hosts.dir.path().join("out1/1-scenario"));
    assert_eq!(report["absent"], json!([format!("{}.4 left no record of its validators", hosts.net)]));
    assert_eq!(hosts.read("out1/2-scenario/schedule.txt"), "");
}

/// A busy machine may break a promise of time, and no other. A pause could swallow a short load, and leave nothing to judge.
#[test]
fn the_runs_go_on_without_a_small_host_which_counts_as_crashed() {
    let timed = ["two_seconds_certified:", "two_seconds_final:", "finality_resumes:"];
    run_without_a_small_host(Hosts::new(5, ""), "seconds = 10\ndrain_seconds = 20", 15, &timed);
}

#[test]
#[ignore = "timed, so run it on an idle machine"]
fn without_a_small_host_the_promises_of_time_hold_and_every_answer_comes_within_three_seconds() {
    run_without_a_small_host(Hosts::new(6, ""), "seconds = 2\ndrain_seconds = 3", 5, &[]);
}

/// The east has two hosts for its load here.
fn run_without_a_small_host(hosts: Hosts, times: &str, patience_s: u32, excused: &[&str]) {
    let list = HOSTS.replace("NET.2 east validators", "NET.2 east both").replace("NET", &hosts.net);
    fs::write(hosts.dir.path().join("hosts"), list).unwrap();
    let scenario = COMMON.replace("drain_seconds = 3", times) + "clients = 4";
    fs::write(hosts.dir.path().join("scenario.toml"), scenario).unwrap();
    let rest = format!("--patience {patience_s} --sick-percent 15 scenario.toml");
    let [keeper, others @ ..] = [1, 2, 3].map(|host| hosts.start(host, &rest)).map(Lab::status);
    assert_eq!(others, [Some(0); 2], "{}", hosts.read("errors1"));
    let report = sound_report(&hosts.dir.path().join("out1/1-scenario"));
    let violations: Vec<String> = serde_json::from_value(report["violations"].clone()).unwrap();
    assert!(violations.iter().all(|it| excused.iter().any(|name| it.starts_with(name))), "{violations:?}");
    assert_eq!(keeper, Some(i32::from(!violations.is_empty())), "{}", hosts.read("errors1"));
    assert_eq!((&report["absent"], &report["crashed_percent"]), (&json!([]), &json!(15.0)));
    assert_eq!(report["sick_hosts"], json!({ format!("{}.4", hosts.net): "was never heard from" }));
    assert!(report["tcp_segments"].as_u64() > Some(0));
}

#[test]
fn every_host_says_which_one_is_missing() {
    let hosts = Hosts::new(3, "");
    for (host, lab) in [1, 2, 3].map(|host| (host, hosts.start(host, "--patience 5 scenario.toml"))) {
        hosts.assert_fails(host, lab, "1 of 4 hosts are not prepared: NET.4 was never heard from");
    }
    hosts.assert_fails(2, hosts.start(2, "--patience 0.5 scenario.toml"), "no word from the keeper, NET.1");
}

#[test]
fn a_host_with_another_scenario_is_named() {
    let hosts = Hosts::new(4, "");
    fs::write(hosts.dir.path().join("other.toml"), format!("{COMMON}seed = 2")).unwrap();
    for (host, lab) in [(1, hosts.start(1, "scenario.toml")), (2, hosts.start(2, "other.toml"))] {
        hosts.assert_fails(host, lab, "NET.2 has other scenarios");
    }
}
