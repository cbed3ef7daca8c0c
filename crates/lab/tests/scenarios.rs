//! Every scenario that is shipped or documented can be planned, and plans mean what they say.

use std::fs;
use std::path::{Path, PathBuf};

use tidewater_lab::fault::Fault;
use tidewater_lab::plan::{Host, Plan};
use tidewater_lab::scenario::{Flags, Scenario};
use tidewater_lab::stake;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn plan(scenario: Scenario) -> anyhow::Result<Plan> {
    let ports = (1..=scenario.validators as u16).collect();
    Plan::new(scenario, vec![Host::local()], ports, PathBuf::new())
}

fn plan_file(path: PathBuf) -> anyhow::Result<Plan> {
    plan(Flags { scenario: Some(path), ..Flags::default() }.scenario()?)
}

fn plan_text(text: &str) -> anyhow::Result<Plan> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, text.replace("../profiles", &root().join("profiles").to_string_lossy()))?;
    plan_file(file.path().to_owned())
}

#[test]
fn every_shipped_scenario_makes_a_plan() {
    for entry in fs::read_dir(root().join("scenarios")).unwrap() {
        let path = entry.unwrap().path();
        let plan = plan_file(path.clone()).unwrap_or_else(|error| panic!("{}: {error:#}", path.display()));
        assert_eq!(plan.stake_of(plan.ids()), stake::TOTAL_STAKE);
        assert!((plan.merchants.iter().map(|merchant| merchant.share).sum::<f64>() - 1.0).abs() < 1e-9);
        assert!(
            plan.merchants.iter().all(|merchant| plan.role(merchant.validators[0]).region == merchant.region)
        );
    }
}

#[test]
fn the_documented_scenario_makes_a_plan() {
    let guide = fs::read_to_string(root().join("docs/lab.md")).unwrap();
    let plan = plan_text(guide.split("```toml").nth(1).unwrap().split("```").next().unwrap()).unwrap();
    assert_eq!((plan.scenario.profile.loss_percent, plan.scenario.profile.regions.len()), (3.0, 5));
    assert_eq!(plan.faults[1].fault, Fault::Kill { validators: vec![0, 1] });
}

#[test]
fn crashes_spare_the_liars_and_neither_passes_its_share() {
    let plan = plan_file(root().join("scenarios/equivocating-and-crashed.toml")).unwrap();
    let crashed = plan.faults[0].fault.victims();
    assert!(crashed.iter().all(|id| plan.is_honest(*id)));
    assert_eq!(plan.faults[0].at_s, 20.0);
    assert!((19.9..=20.0).contains(&stake::to_percent(plan.stake_of(crashed.iter().copied()))));
    let liars = plan.ids().filter(|id| !plan.is_honest(*id));
    assert!((18.9..=19.0).contains(&stake::to_percent(plan.stake_of(liars))));
}

#[test]
fn mistakes_are_named() {
    for (text, named) in [
        ("validator = 4", "unknown field `validator`"),
        ("validators = 0", "validators must be"),
        ("lie = 'fib'", "fib"),
        ("profile.regions = ['a', 'b']", "rtt_ms"),
        ("fault = [{ at_s = 99, action = 'heal' }]", "within the load"),
        ("fault = [{ at_s = 1, action = 'kill', validators = { region = 'mars' } }]", "mars"),
        ("fault = [{ at_s = 1, action = 'kill', validators = { ids = [16] } }]", "does not exist"),
        ("fault = [{ at_s = 1, action = 'restart', validators = 'all', disc = 'old' }]", "disc"),
        ("fault = [{ at_s = 1, action = 'restart', validators = 'all', disk = 'old' }]", "backup"),
        ("group = [{ name = 'a', count = 1, stake_percent = 100 }]", "leave both"),
    ] {
        let error = format!("{:#}", plan_text(text).unwrap_err());
        assert!(error.contains(named), "{text}: {error}");
    }
}
