//! One host's validators, each a child process, and the faults that strike them.

mod boundaries;
mod child;
mod disk;
mod nat;
mod operator;
mod shaping;
mod slow_disk;
mod starving;
mod usage;

use std::collections::BTreeMap;
use std::io::Write;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidewater_chain::ValidatorId;
use tidewater_node::Config;
use tidewater_report::record::{Happening, INSIDE_DIR, Log, host_log, trace};
use tidewater_scenario::Scenario;
use tidewater_scenario::clock::Micros;
use tidewater_scenario::fault::{Disk, Fault};
use tidewater_scenario::plan::{GENESIS_FILE, Plan, anchors_of};
use tidewater_scenario::{files, seed};
use tidewater_store::Owner;

use self::boundaries::{Boundaries, Due};
pub use self::child::run_validator;
use self::operator::Operator;
use self::starving::Starver;
use self::usage::Sampler;

/// Dropping it kills the processes, and removes their anchors. The processes also die with the thread that started them.
pub struct Cluster {
    plan: Arc<Plan>,
    members: BTreeMap<ValidatorId, Member>,
    /// What has been done to the workers, and to the links since they last healed, for validators that start later.
    conditions: Vec<Fault>,
    inside: PathBuf,
    sampler: Sampler,
    operator: Operator,
    boundaries: Boundaries,
    starver: Starver,
    log: Log,
}

struct Member {
    data: PathBuf,
    process: Option<Child>,
    /// The `init` of new keys, which waits for the change that brings them.
    joining: Option<Child>,
    has_left: bool,
    paused: bool,
    starts: usize,
}

impl Cluster {
    /// Gets ready to run the validators of `host`, recording into `out`.
    pub fn new(plan: Arc<Plan>, host: usize, out: &Path) -> Result<Self> {
        let (address, inside) = (&plan.hosts[host].address, out.join(INSIDE_DIR));
        files::create_dir(&inside)?;
        let member = |id| {
            let data = Config::load(plan.config_path(id))?.data_dir;
            Ok((id, Member { data, process: None, joining: None, has_left: false, paused: false, starts: 0 }))
        };
        let mut members: BTreeMap<_, _> =
            plan.validators_on(host).into_iter().map(member).collect::<Result<_>>()?;
        for id in plan.followers() {
            let data = members[&0].data.with_file_name(id.to_string());
            members.insert(
                id,
                Member { data, process: None, joining: None, has_left: false, paused: false, starts: 0 },
            );
        }
        Ok(Self {
            // First, so that no thread of ours runs on the weak machines' cores.
            starver: Starver::new(&plan)?,
            members,
            conditions: Vec::new(),
            sampler: Sampler::start(plan.clone(), &inside, address)?,
            operator: Operator::start(plan.clone())?,
            boundaries: Boundaries::watch(plan.clone(), host)?,
            log: Log::open(out, &host_log(address))?,
            inside,
            plan,
        })
    }

    /// Creates the validators' logs and starts them, as at a chain's launch.
    pub(crate) fn launch(&mut self) -> Result<()> {
        // A lab that was killed may have left some behind.
        self.remove_anchors(&self.ids())?;
        let chain = self.plan.chain()?;
        let validators = self.members.par_iter().filter(|(id, _)| self.plan.founders().contains(id));
        validators.try_for_each(|(&validator, Member { data, .. })| {
            tidewater_store::init_as(Some(&Owner::new(validator, anchors_of(data))), data, &chain)
        })?;
        let newcomers = self.plan.founders().end..self.plan.ids().end;
        self.ids()
            .into_iter()
            .try_for_each(|id| if newcomers.contains(&id) { self.join(id) } else { self.start(id) })
    }

    /// Gives the command that a newcomer's operator gives first. [`Self::follow_changes`] starts the validator when it has ended.
    fn join(&mut self, id: ValidatorId) -> Result<()> {
        let output = files::append(&output_path(&self.inside, id))?;
        // It would otherwise outlive a lab that is killed.
        let mut command = Command::new("setpriv");
        command
            .arg("--pdeathsig=KILL")
            .arg(shipped_program()?)
            .arg("init")
            .arg("--config")
            .arg(self.plan.config_path(id));
        self.member(id).joining =
            Some(command.stdout(output.try_clone()?).stderr(output).process_group(0).spawn()?);
        Ok(())
    }

    /// Starts the newcomers who are ready, switches off the leavers who are released, and inflicts the faults of boundaries.
    pub(crate) fn follow_changes(&mut self) -> Result<()> {
        while let Some(due) = self.boundaries.next() {
            match due {
                Due::Fault(fault) => self.inflict(&fault)?,
                Due::Released(id) => {
                    eprintln!("validator {id} is released, so it is switched off and its data is deleted");
                    self.log.note(Happening::Release { validator: id });
                    self.end(&[id])?;
                    self.member(id).has_left = true;
                    files::remove(&self.members[&id].data)?;
                }
            }
        }
        for validator in self.plan.founders().end..self.plan.ids().end {
            let joining = self.members.get_mut(&validator).and_then(|member| member.joining.as_mut());
            if let Some(status) = joining.map(Child::try_wait).transpose()?.flatten() {
                self.member(validator).joining = None;
                ensure!(
                    status.success(),
                    "a newcomer's `init` failed: {}",
                    last_lines(&output_path(&self.inside, validator))
                );
                self.log.note(Happening::Join { validator });
                self.start(validator)?;
            }
        }
        Ok(())
    }

    /// The plan that it is part of.
    pub fn plan(&self) -> &Arc<Plan> {
        &self.plan
    }

    /// Starts the validators again after a power cut, on whatever data they have.
    pub(crate) fn relaunch(&mut self) -> Result<()> {
        let has_data = self.members.values().any(|member| member.data.exists());
        self.restart(self.ids(), if has_data { Disk::Intact } else { Disk::Empty }, true)
    }

    /// This host's validators and followers.
    pub fn ids(&self) -> Vec<ValidatorId> {
        self.members.keys().copied().collect()
    }

    /// Does this host's part of `fault`, and records it.
    pub fn inflict(&mut self, fault: &Fault) -> Result<()> {
        self.operator.on_fault(fault);
        let mine =
            |ids: &[ValidatorId]| ids.iter().copied().filter(|id| self.members.contains_key(id)).collect();
        match fault {
            Fault::Kill { validators } => self.kill(mine(validators)),
            Fault::Pause { validators } => self.set_paused(mine(validators), true),
            Fault::Resume { validators } => self.set_paused(mine(validators), false),
            Fault::Backup { validators } => self.back_up(mine(validators)),
            Fault::Restart { validators, disk, reboot } => self.restart(mine(validators), *disk, *reboot),
            Fault::Partition { .. } | Fault::Degrade { .. } | Fault::Heal | Fault::Slow { .. } => {
                self.log.note(Happening::Fault(fault.clone()));
                if *fault == Fault::Heal {
                    self.conditions.retain(|earlier| !earlier.is_about_links());
                }
                self.conditions.push(fault.clone());
                self.members
                    .values_mut()
                    .flat_map(|member| &mut member.process)
                    .for_each(|to| tell(to, fault));
                Ok(())
            }
        }
    }

    /// Keeps the weak machines weak, so long after the load began.
    pub(crate) fn starve(&mut self, since_load_us: Micros) {
        for (&id, member) in self.members.iter().filter(|(_, member)| !member.paused) {
            member.process.iter().for_each(|process| self.starver.starve(id, process, since_load_us));
        }
    }

    /// Lets those run on that are in a burst of stolen time.
    pub(crate) fn relent(&mut self) {
        self.starver.relent();
        self.starve(0);
    }

    /// Records the validators that have ended unasked, and says where to look for the reasons.
    pub(crate) fn reap(&mut self) -> Result<Vec<PathBuf>> {
        let mut ended = Vec::new();
        for (&validator, member) in &mut self.members {
            if let Some(status) = member.process.as_mut().map(Child::try_wait).transpose()?.flatten() {
                member.process = None;
                self.sampler.follow(validator, None);
                self.log.note(Happening::Exit { validator, status: status.to_string() });
                ended.push(output_path(&self.inside, validator));
            }
        }
        self.log.check().map(|()| ended)
    }

    fn start(&mut self, id: ValidatorId) -> Result<()> {
        if self.plan.ids().contains(&id) {
            self.operator.on_start(id, self.members[&id].data.clone());
        }
        let output = files::append(&output_path(&self.inside, id))?;
        let mut command = self.command(id)?;
        // In a group of its own, a Ctrl-C reaches it only through us, and is not mistaken for a crash.
        command.stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(output).process_group(0);
        let cores = self.plan.scenario.follower_cores.filter(|_| self.plan.followers().contains(&id));
        let mut process =
            spawn_on(&mut command, cores).with_context(|| format!("cannot start validator {id}"))?;
        self.conditions.iter().for_each(|fault| tell(&mut process, fault));
        self.sampler.follow(id, Some((process.id(), self.members[&id].data.clone())));
        self.member(id).process = Some(process);
        self.member(id).starts += 1;
        Ok(())
    }

    /// The program that operators run, unless the validator needs the lab's hooks.
    fn command(&self, id: ValidatorId) -> Result<Command> {
        if self.plan.followers().contains(&id) {
            return self.follower_command(id);
        }
        if self.plan.is_shaped() || !self.plan.is_honest(id) {
            // By this name it is the same program even if it has been rebuilt since the run began.
            let mut command = Command::new("/proc/self/exe");
            command.arg0("tidewater-lab");
            command.arg("validator").arg(&self.plan.dir).arg(id.to_string()).arg(&self.inside);
            command.arg(self.members[&id].starts.to_string());
            return Ok(command);
        }
        let mut command = Command::new(shipped_program()?);
        command.args(["run", "--parent", &std::process::id().to_string()]);
        command.arg("--config").arg(self.plan.config_path(id));
        command.arg("--trace").arg(trace::path(&self.inside, id));
        Ok(command)
    }

    fn follower_command(&self, id: ValidatorId) -> Result<Command> {
        let sources: Vec<_> = self.plan.sources(id).into_iter().map(|id| self.plan.address(id)).collect();
        let mut command = Command::new(shipped_program()?);
        command.args(["follow", "--parent", &std::process::id().to_string()]);
        command.args(["--api", &self.plan.address(id), "--sources", &sources.join(",")]);
        command.arg("--genesis").arg(self.plan.dir.join(GENESIS_FILE));
        command.arg("--data-dir").arg(&self.members[&id].data);
        // Every second one keeps no more than it must, or than the validators do.
        if (id - self.plan.followers().start) % 2 == 1 {
            let Scenario { retain_blocks, replay_window, .. } = self.plan.scenario;
            command.args(["--retain-blocks", &retain_blocks.max(2 * replay_window).to_string()]);
        }
        Ok(command)
    }

    fn kill(&mut self, mut validators: Vec<ValidatorId>) -> Result<()> {
        validators.retain(|id| self.members[id].process.is_some());
        self.note(&validators, |validators| Fault::Kill { validators });
        self.end(&validators)
    }

    /// Signals all before waiting for any, so that they die at once.
    fn end(&mut self, validators: &[ValidatorId]) -> Result<()> {
        let mut processes = Vec::new();
        for &id in validators {
            self.sampler.follow(id, None);
            self.member(id).paused = false;
            processes.extend(self.member(id).process.take());
        }
        processes.iter_mut().try_for_each(Child::kill)?;
        Ok(processes.iter_mut().try_for_each(|process| process.wait().map(drop))?)
    }

    fn set_paused(&mut self, mut validators: Vec<ValidatorId>, paused: bool) -> Result<()> {
        validators.retain(|id| self.members[id].process.is_some() && self.members[id].paused != paused);
        self.note(&validators, |validators| match paused {
            true => Fault::Pause { validators },
            false => Fault::Resume { validators },
        });
        for id in validators {
            let member = self.member(id);
            member.paused = paused;
            if let Some(process) = &member.process {
                kill_process(Pid::from_child(process), if paused { Signal::STOP } else { Signal::CONT })?;
            }
        }
        Ok(())
    }

    /// The validators stand still meanwhile, so that each copy is a state that its disk really had.
    fn back_up(&mut self, validators: Vec<ValidatorId>) -> Result<()> {
        let running: Vec<_> = validators.iter().copied().filter(|id| !self.members[id].paused).collect();
        self.set_paused(running.clone(), true)?;
        self.note(&validators, |validators| Fault::Backup { validators });
        validators.par_iter().try_for_each(|id| disk::back_up(&self.members[id].data))?;
        self.set_paused(running, false)
    }

    fn restart(&mut self, mut validators: Vec<ValidatorId>, disk: Disk, reboot: bool) -> Result<()> {
        validators.retain(|id| self.members[id].joining.is_none() && !self.members[id].has_left);
        self.kill(validators.clone())?;
        if reboot {
            self.remove_anchors(&validators)?;
        }
        validators.par_iter().try_for_each(|id| {
            let mut rng = seed::rng(self.plan.scenario.seed, "damage", (*id).into());
            disk::prepare(&self.members[id].data, disk, &mut rng)
        })?;
        self.note(&validators, |validators| Fault::Restart { validators, disk, reboot });
        validators.into_iter().try_for_each(|id| self.start(id))
    }

    fn remove_anchors(&self, validators: &[ValidatorId]) -> Result<()> {
        validators.iter().try_for_each(|id| files::remove(&anchors_of(&self.members[id].data)))
    }

    fn note(&self, validators: &[ValidatorId], fault: impl FnOnce(Vec<ValidatorId>) -> Fault) {
        if !validators.is_empty() {
            self.log.note(Happening::Fault(fault(validators.to_vec())));
        }
    }

    fn member(&mut self, id: ValidatorId) -> &mut Member {
        self.members.get_mut(&id).expect("callers pass only this host's validators")
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.members
            .values_mut()
            .for_each(|member| member.process = member.process.take().or(member.joining.take()));
        let _ = self.end(&self.ids());
        let _ = self.remove_anchors(&self.ids());
    }
}

/// Where the `tidewater` program is: beside this one.
pub(crate) fn shipped_program() -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name("tidewater");
    ensure!(path.exists(), "there is no {}; `cargo build --workspace` makes it", path.display());
    Ok(path)
}

pub(crate) fn last_lines(log: &Path) -> String {
    let text = files::read_text(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}

fn output_path(inside: &Path, id: ValidatorId) -> PathBuf {
    inside.join(format!("{id}.log"))
}

/// Confines the process to the last so many `cores`. It inherits that from this thread, and so sizes its pools by them too.
fn spawn_on(command: &mut Command, cores: Option<NonZeroUsize>) -> std::io::Result<Child> {
    let Some(cores) = cores else { return command.spawn() };
    let (all, mut few) = (sched_getaffinity(None)?, CpuSet::new());
    (0..CpuSet::MAX_CPU)
        .rev()
        .filter(|&core| all.is_set(core))
        .take(cores.get())
        .for_each(|core| few.set(core));
    sched_setaffinity(None, &few)?;
    let process = command.spawn();
    sched_setaffinity(None, &all)?;
    process
}

/// A validator that has just died cannot be told, and `reap` will report it.
fn tell(process: &mut Child, fault: &Fault) {
    let mut line = Vec::new();
    tidewater_api::write_line(fault, &mut line);
    let _ = process.stdin.as_mut().map(|stdin| stdin.write_all(&line));
}
