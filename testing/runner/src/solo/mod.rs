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

/// One round of one program.
pub(crate) struct Reading {
    pub(crate) votes: u64,
    pub(crate) blocks: u64,
    /// Datagrams a second.
    pub(crate) received: f64,
    sent: f64,
    /// For each name of a thread, its cores and its wake-ups a second.
    threads: BTreeMap<String, [f64; 2]>,
}

impl Reading {
    pub(crate) fn has_kept_up(&self) -> bool {
        self.votes * 10 >= self.blocks * 9
    }

    pub(crate) fn cores(&self) -> f64 {
        self.threads.values().map(|[cores, _]| cores).sum()
    }

    fn print(&self, program: &Path) {
        let Self { votes, blocks, received, sent, threads } = self;
        println!(
            "{}: voted for {votes} of {blocks} blocks; datagrams a second: {received:.0} in, {sent:.0} out",
            program.display(),
        );
        for (name, [cores, wakes]) in threads.iter().filter(|(_, [cores, _])| *cores >= 1e-4) {
            println!("  {name:16}{cores:7.4} cores{wakes:7.0} wake-ups a second");
        }
        let wakes: f64 = threads.values().map(|[_, wakes]| wakes).sum();
        println!("  {:16}{:7.4} cores{wakes:7.0} wake-ups a second", "in all", self.cores());
    }
}

/// Prints each program's processor time and wake-ups, by thread. Its data goes under `scratch`, and is removed.
pub fn run(scenario: Scenario, options: &Options, scratch: &Path) -> Result<()> {
    play(scenario, options, scratch, |program, reading| {
        reading.print(program);
        ensure!(reading.has_kept_up(), "it did not keep up, so these figures are void");
        Ok(())
    })
}

/// One round of the shipped program.
pub(crate) fn measure(scenario: Scenario, scratch: &Path) -> Result<Reading> {
    let (options, mut last) = (Options { programs: Vec::new(), rounds: 1, collector: false }, None);
    play(scenario, &options, scratch, |_, reading| {
        last = Some(reading);
        Ok(())
    })?;
    last.context("no round was played")
}

fn play(
    scenario: Scenario,
    options: &Options,
    scratch: &Path,
    mut on_round: impl FnMut(&Path, Reading) -> Result<()>,
) -> Result<()> {
    files::create_dir(scratch)?;
    let scratch = tempfile::Builder::new().prefix("scratch-").tempdir_in(std::path::absolute(scratch)?)?;
    let free = FreePorts::claim(scenario.validators as usize)?;
    let plan = Plan::new(scenario, vec![Host::local()], free.ports.clone(), scratch.path().to_owned())?;
    let data = scratch.path().join("data");
    eprintln!("making keys for {} validators and {} accounts", plan.roles.len(), plan.scenario.accounts);
    plan.write(None, &data)?;
    let chain = std::sync::Arc::new(plan.chain()?);
    let slots = WARM_UP_SLOTS + (plan.scenario.load_seconds() / chain.slot_time().as_secs_f64()) as u64;
    ensure!(slots > WARM_UP_SLOTS, "the load must last at least a slot");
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
        let each_second =
            |after: u64, before: u64| after.saturating_sub(before) as f64 / (to - from).as_secs_f64();
        let by_thread = |(name, [nanos, wakes]): (String, [u64; 2])| {
            let earlier = used_before.get(&name).copied().unwrap_or_default();
            (name, [each_second(nanos, earlier[0]) / 1e9, each_second(wakes, earlier[1])])
        };
        let reading = Reading {
            votes: tally.slots_voted_in - tally_before.slots_voted_in,
            blocks: slots - WARM_UP_SLOTS,
            received: each_second(tally.received, tally_before.received),
            sent: each_second(tally.sent, tally_before.sent),
            threads: used.into_iter().map(by_thread).collect(),
        };
        on_round(program, reading)?;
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
