//! Every scenario that is shipped or documented can be planned, and plans mean what they say.

use std::fs;
use std::path::{Path, PathBuf};

use tidewater_chain::Accounts;
use tidewater_scenario::fault::Fault;
use tidewater_scenario::plan::{Host, Plan, accounts};
use tidewater_scenario::stake;
use tidewater_scenario::{Flags, Scenario};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn plan(scenario: Scenario) -> anyhow::Result<Plan> {
    let ports = vec![0; scenario.processes().into()];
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
        assert!(plan.merchants.iter().all(|merchant| plan.region(merchant.validators[0]) == merchant.region));
    }
}

/// Otherwise it fails at its end, where every link must have the newest version.
#[test]
fn no_shipped_scenario_ends_with_a_group_on_an_old_link_version() {
    for path in fs::read_dir(root().join("scenarios")).unwrap().map(|entry| entry.unwrap().path()) {
        let groups = plan_file(path.clone()).unwrap().scenario.groups;
        for [_, newest] in groups.iter().filter_map(|it| it.lives.last()?.link_versions) {
            assert_eq!(newest, tidewater_net::Versions::BUILT.newest, "{}", path.display());
        }
    }
}

#[test]
fn the_documented_scenario_makes_a_plan() {
    let guide = fs::read_to_string(root().join("docs/reference/lab.md")).unwrap();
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

/// The hosts that `docs/reference/lab.md` lays out for the `fleet-*` scenarios.
fn plan_on_fleet(path: PathBuf) -> anyhow::Result<Plan> {
    let scenario = Flags { scenario: Some(path), ..Flags::default() }.scenario()?;
    let mut list = String::new();
    for (region, (count, fifth)) in
        scenario.profile.regions.iter().zip([(96, 19), (67, 13), (43, 9), (17, 4), (17, 4)])
    {
        list += &format!("{region} {region} load\n");
        for number in 0..count {
            list += &format!(
                "{region}-{number} {region} validators {}\n",
                if number < fifth { "fifth" } else { "" }
            );
        }
    }
    let (hosts, ports) =
        (Host::parse_list(&list, &scenario.profile)?, (1..=scenario.validators as u16).collect());
    Plan::new(scenario, hosts, ports, PathBuf::new())
}

#[test]
fn faults_from_outside_strike_whole_hosts_with_the_stake_that_they_name() {
    let away = plan_on_fleet(root().join("scenarios/fleet-away.toml")).unwrap();
    let victims = away.faults[0].fault.victims();
    assert_eq!(
        (away.stake_of(victims.iter().copied()) * 5, away.hosts_of(victims).len()),
        (stake::TOTAL_STAKE, 49)
    );
    assert!((0..away.hosts.len()).all(|host| away.validators_on(host).len() <= 6));
    let faults = plan_on_fleet(root().join("scenarios/fleet-faults.toml")).unwrap();
    let side = faults.faults[0].fault.parties()[0].iter().copied();
    assert_eq!(stake::to_percent(faults.stake_of(side)), 47.0);
}

#[test]
fn faults_that_real_hosts_cannot_have_are_named() {
    let profile = root().join("profiles/five-continents.toml");
    for (fault, named) in [
        ("action = 'heal'", "outside = true"),
        ("action = 'slow', validators = 'all', us_per_transfer = 9", "cannot be slowed"),
        (
            "outside = true, action = 'pause', validators = { ids = [0] }",
            "only some validators of frankfurt-0",
        ),
        ("outside = true, action = 'kill', validators = 'all'", "outside `restart`"),
        ("outside = true, action = 'backup', validators = 'all'", "only the lab"),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text =
            format!("profile.file = {profile:?}\nvalidators = 1200\nfault = [{{ at_s = 1, {fault} }}]");
        fs::write(&file, text).unwrap();
        let error = format!("{:#}", plan_on_fleet(file.path().to_owned()).unwrap_err());
        assert!(error.contains(named), "{fault}: {error}");
    }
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

#[test]
fn a_plan_of_200_million_accounts_has_a_valid_genesis() {
    let plan = plan_text("validators = 4\naccounts = 200_000_000").unwrap();
    let count = plan.scenario.accounts + accounts::SPARE;
    let supply = count * accounts::balance(&plan.scenario);
    plan.new_chain(Accounts { count, supply, ..Accounts::of([]).unwrap() }).unwrap();
}
