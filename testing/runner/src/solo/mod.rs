//! What one validator of a large committee pays, measured on one machine.
//!
//! The shipped program runs as that validator. All the others are played from a [`script`] that is signed beforehand, so
//! they cost next to nothing, and several programs can be given the very same datagrams. Nothing fails and nobody lies.

mod peers;
mod script;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_chain::{Chain, ValidatorId};
use tidewater_node::Config;
use tidewater_scenario::plan::{FreePorts, Host, Plan, anchors_of};
use tidewater_scenario::{Scenario, files};

use self::peers::Peers;
use self::script::Script;
use crate::cluster::shipped_program;

/// Slots before the measurement begins, in which links are gauged and memory is first touched.
const WARM_UP_SLOTS: u64 = 8;

/// What to measure, besides the scenario.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// A `tidewater` program to measure. Several take turns [default: the one beside this]
    #[arg(long = "program", value_name = "FILE")]
    programs: Vec<PathBuf>,
    /// How often each is measured
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// Measure one of the few validators that collect the votes
    #[arg(long)]
    collector: bool,
}

/// Prints each program's processor time and wake-ups, by thread. Its data goes under `scratch`, and is removed.
pub fn run(scenario: Scenario, options: &Options, scratch: &Path) -> Result<()> {
    files::create_dir(scratch)?;
    let scratch = tempfile::Builder::new().prefix("scratch-").tempdir_in(std::path::absolute(scratch)?)?;
    let free = FreePorts::claim(scenario.validators as usize)?;
    let plan = Plan::new(scenario, vec![Host::local()], free.ports.clone(), scratch.path().to_owned())?;
    let data = scratch.path().join("data");
    eprintln!("making keys for {} validators and {} accounts", plan.roles.len(), plan.scenario.accounts);
    plan.write(None, &data)?;
    let chain = std::sync::Arc::new(plan.chain()?);
    let slots = WARM_UP_SLOTS + (plan.scenario.load_seconds() / chain.slot_time().as_secs_f64()) as u64;
    let subject = choose(&plan, &chain, slots, options.collector)?;
    eprintln!("signing {slots} slots for validator {subject}");
    let script = Script::new(&plan, &chain, subject, slots)?;
    leave_out_defaults(&plan.config_path(subject))?;
    let programs = if options.programs.is_empty() { &[shipped_program()?][..] } else { &options.programs };
    for program in (0..options.rounds).flat_map(|_| programs) {
        let peers = Peers::start(&plan, &chain, subject)?;
        let validator = Subject::start(program, &plan.config_path(subject), data.join(subject.to_string()))?;
        peers.await_subject().with_context(|| format!("{} did not start", program.display()))?;
        eprintln!("process {} is voting", validator.process.id());
        let (from, to) = (chain.slot_time() * WARM_UP_SLOTS as u32, chain.slot_time() * slots as u32);
        let mut lines = script.lines.iter().peekable();
        let [before, after] = [from, to].map(|end| {
            peers.play(std::iter::from_fn(|| lines.next_if(|line| line.at < end)));
            Ok::<_, anyhow::Error>((validator.usage()?, peers.tally()))
        });
        let ((used_before, tally_before), (used, tally)) = (before?, after?);
        let (measured, votes) = (slots - WARM_UP_SLOTS, tally.slots_voted_in - tally_before.slots_voted_in);
        let each_second = |after: u64, before: u64| (after - before) as f64 / (to - from).as_secs_f64();
        println!(
            "{}: voted for {votes} of {measured} blocks; datagrams a second: {:.0} in, {:.0} out",
            program.display(),
            each_second(tally.received, tally_before.received),
            each_second(tally.sent, tally_before.sent),
        );
        print_usage(&used_before, &used, to - from);
        ensure!(votes * 10 >= measured * 9, "it did not keep up, so these figures are void");
    }
    Ok(())
}

/// The validator with the stake nearest the mean, of those that do not lead, and that collect for all slots or none.
fn choose(plan: &Plan, chain: &Chain, slots: u64, is_collector: bool) -> Result<ValidatorId> {
    let mean = plan.stake_of(plan.ids()) / plan.roles.len() as u64;
    let fits = |&id: &ValidatorId| {
        (1..=slots).all(|slot| {
            let collects = script::coming_leaders(chain, slot, script::collectors()).any(|it| it == id);
            chain.leader(slot) != id && collects == is_collector
        })
    };
    let nearest = plan.ids().filter(fits).min_by_key(|&id| plan.role(id).stake.abs_diff(mean));
    nearest.context("no validator has that part throughout; take more validators or fewer seconds")
}

/// So that each program runs with its own defaults, and meets no setting that is newer than it.
fn leave_out_defaults(config: &Path) -> Result<()> {
    let (defaults, text) = (Config::default().render(), fs::read_to_string(config)?);
    let is_kept = |line: &&str| line.starts_with('[') || !defaults.lines().any(|default| default == *line);
    files::write(config, Vec::from_iter(text.lines().filter(is_kept)).join("\n"))
}

/// For each name of a thread, its nanoseconds on a processor and how often it was put on one.
type Usage = BTreeMap<String, [u64; 2]>;

fn print_usage(before: &Usage, after: &Usage, time: Duration) {
    let mut total = [0.0; 2];
    for (name, used) in after {
        let earlier = before.get(name).copied().unwrap_or_default();
        let [nanos, wakes] =
            [0, 1].map(|at| used[at].saturating_sub(earlier[at]) as f64 / time.as_secs_f64());
        total = [total[0] + nanos, total[1] + wakes];
        if nanos >= 1e5 {
            println!("  {name:16}{:7.4} cores{wakes:7.0} wake-ups a second", nanos / 1e9);
        }
    }
    println!("  {:16}{:7.4} cores{:7.0} wake-ups a second", "in all", total[0] / 1e9, total[1]);
}

/// The validator that is measured. Dropping it kills it, and removes its data.
struct Subject {
    process: Child,
    data: PathBuf,
}

impl Subject {
    fn start(program: &Path, config: &Path, data: PathBuf) -> Result<Self> {
        // Each run is the key's first, so what the last one noted beside the key and the data must go.
        for folder in [config, &data].into_iter().filter_map(Path::parent) {
            let is_note = |it: &&PathBuf| it.to_string_lossy().contains("/.tidewater-voted-");
            files::list(folder, "")?.iter().filter(is_note).try_for_each(|it| files::remove(it))?;
        }
        let log = config.with_extension("log");
        let command = |verb: &str| {
            let (mut command, output) = (Command::new(program), files::append(&log)?);
            command.args([verb, "--config"]).arg(config).stdout(output.try_clone()?).stderr(output);
            Ok::<_, anyhow::Error>(command)
        };
        let status =
            command("init")?.status().with_context(|| format!("cannot run {}", program.display()))?;
        ensure!(status.success(), "it could not make its log: {}", fs::read_to_string(&log)?);
        Ok(Self {
            process: command("run")?.args(["--parent", &std::process::id().to_string()]).spawn()?,
            data,
        })
    }

    fn usage(&self) -> Result<Usage> {
        let mut usage = Usage::new();
        for task in files::list(Path::new(&format!("/proc/{}/task", self.process.id())), "")? {
            let [Ok(name), Ok(stat)] = ["comm", "schedstat"].map(|file| fs::read_to_string(task.join(file)))
            else {
                continue;
            };
            let fields = stat.split_whitespace().map(str::parse).collect::<Result<Vec<u64>, _>>()?;
            let [nanos, wakes] = usage.entry(name.trim().to_owned()).or_default();
            (*nanos, *wakes) = (*nanos + fields[0], *wakes + fields[2]);
        }
        Ok(usage)
    }
}

impl Drop for Subject {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        let _ = files::remove(&anchors_of(&self.data));
        let _ = files::remove(&self.data);
    }
}
