//! Does for a simulated validator what the node does for a real one: feeds it events and carries out its commands.

use std::rc::Rc;

use rand::Rng;
use tidewater_chain::ValidatorId;
use tidewater_snapshot::{Certified, Done};
use tidewater_validator::{Command, Event, MAX_MESSAGE_BYTES, Message, Note, Outcome};

use super::archiver::Errand;
use super::host::Input;
use super::oracle::{Stop, Verdict, require};
use super::withholding::Withholding;
use super::world::{Happening, World};
use super::{HostId, MS, Micros, digest, meter, trace};

/// The runs of datagrams that a paused validator's socket holds.
const SOCKET_RUNS: usize = 300;

impl World<'_> {
    pub(super) fn deliver(&mut self, index: HostId, input: Input) -> Verdict {
        let host = &mut self.hosts[index];
        let Some(process) = &mut host.process else { return Ok(()) };
        if self.now < host.paused_until {
            if process.backlog.len() < SOCKET_RUNS || !matches!(input, Input::Datagrams { .. }) {
                process.backlog.push(input);
            }
            return Ok(());
        }
        match input {
            Input::Datagrams { from, messages, spared } => {
                messages.iter().try_for_each(|message| self.receive(index, from, message, spared))
            }
            Input::Synced { entries, then } => {
                for entry in host.disk.sync(entries).iter().filter(|_| host.honest) {
                    self.oracle.on_durable(self.now, host.id, entry, &host.disk)?;
                }
                self.handle(index, *then)
            }
            Input::Event(event) => self.handle(index, *event),
            Input::Archive(errand) => self.archive(index, *errand),
        }
    }

    fn receive(&mut self, index: HostId, from: ValidatorId, message: &Message, spared: bool) -> Verdict {
        let (arrives, straggles) =
            if spared { (true, None) } else { self.network.fate(index, message, &mut self.rng) };
        if let Some(delay) = straggles {
            let input = Input::Datagrams { from, messages: Rc::new([message.clone()]), spared: true };
            self.agenda.add(self.late(self.now, delay), Happening::Input(index, None, input));
        }
        let host = &self.hosts[index];
        if !arrives || host.process.is_none() {
            return Ok(());
        }
        if let Message::Archive(message) = message {
            if let Some(line) = self.tracing.then(|| format!("{message:?}")) {
                self.trace(format_args!("{index} <- {from} {line:.200}"));
            }
            return self.archive(index, Errand::Message(from, message.clone()));
        }
        let stifled = self.stifle(from, host.id, message);
        let message = stifled.as_ref().unwrap_or(message);
        if host.honest {
            self.oracle.on_delivery(host.id, from, message);
            if !self.bear_false_witness(index, message)? {
                return Ok(());
            }
        }
        self.handle(index, Event::Message { from, message: message.clone() })
    }

    /// `due` with a fault's `delay`, which ends with the healing.
    fn late(&self, due: Micros, delay: Micros) -> Micros {
        (due + delay).min(self.plan.heal_at).max(due)
    }

    pub(super) fn handle(&mut self, index: HostId, event: Event) -> Verdict {
        if let Some(line) = self.tracing.then(|| trace::event(&event)).flatten() {
            self.trace(format_args!("{index} <- {line}"));
        }
        let (mut commands, clock) = (std::mem::take(&mut self.commands), self.hosts[index].clock(self.now));
        let tip = self.hosts[index].validator().map(|validator| validator.ledger().tip().height);
        if let Some(process) = &mut self.hosts[index].process {
            let steps = meter::count(|| process.machine.handle(clock, event, &mut commands));
            self.charge(index, steps);
        }
        self.digest = self.digest.map(|so_far| digest::extend(so_far, self.now, index, &commands));
        for command in commands.drain(..) {
            let Some(process) = &mut self.hosts[index].process else { break };
            let counts = matches!(command, Command::Write(_) | Command::Sync(_) | Command::Send { .. });
            match &mut process.crash_after_commands {
                Some(0) => self.crash(index)?,
                Some(left) => {
                    *left -= u32::from(counts);
                    self.execute(index, command)?;
                }
                None => self.execute(index, command)?,
            }
        }
        self.commands = commands;
        // The bound falls as the ledger moves on, and a review would seldom catch what is let go only later.
        let host = &self.hosts[index];
        let moved = host.validator().filter(|it| host.honest && Some(it.ledger().tip().height) != tip);
        moved.map(|validator| self.oracle.check_bounded(validator)).transpose()?;
        self.ticks[index] = self.hosts[index].next_tick();
        Ok(())
    }

    /// A slow event keeps an honest validator from its next ones. Liars have all the machines that they want.
    fn charge(&mut self, index: HostId, steps: u64) {
        if !self.hosts[index].honest {
            return;
        }
        self.most_steps = self.most_steps.max(steps);
        let duration = meter::duration(steps);
        if duration > 0 {
            self.trace(format_args!("{index} takes {duration} µs"));
            self.oracle.paths.reach("event: slow");
            self.pause(index, self.free_at(index) + duration);
        }
    }

    /// When the event in hand is over, and its commands leave.
    fn free_at(&self, index: HostId) -> Micros {
        self.now.max(self.hosts[index].paused_until)
    }

    fn execute(&mut self, index: HostId, command: Command) -> Verdict {
        if let Some(line) = self.tracing.then(|| trace::command(&command)).flatten() {
            self.trace(format_args!("{index} {line}"));
        }
        if matches!(command, Command::Final { .. }) && self.hosts[index].commit_time > 0 {
            self.pause(index, self.free_at(index) + self.hosts[index].commit_time);
        }
        match &command {
            Command::Write(record) if self.hosts[index].is_ghost => self.watch_ghost(record),
            Command::Write(record) => self.watch_epochs(record)?,
            _ => {}
        }
        let host = &mut self.hosts[index];
        match command {
            Command::Send { to, messages, .. } => self.send(index, to.as_slice(), messages)?,
            Command::Run(job) => {
                if host.honest {
                    self.oracle.on_job(&job);
                }
                let verifier = host.process.as_ref().map_or(&self.cluster.verifier, |it| &it.verifier);
                let waits_for_sync = job.waits_for_sync();
                let done = Event::Done(self.workers.run(job, &**verifier, self.plan.real_decoding)?);
                if waits_for_sync { self.sync(index, done) } else { self.answer(index, done) }
            }
            Command::Urge(_) => {}
            // A check that is under way still has its outcome.
            Command::Cancel(_) if self.rng.random() => {}
            Command::Cancel(source) => self.agenda.call_off(|happening| {
                let Happening::Input(host, _, Input::Event(event)) = happening else { return false };
                *host == index && matches!(&**event, Event::Done(outcome) if outcome.source() == Some(source))
            }),
            Command::Write(record) => {
                let misuse = |what| Stop::Violation("log", format!("host {index} writes {what}"));
                host.disk.append(record).map_err(misuse)?;
            }
            Command::Remember(state) if host.honest && !host.disk.has_begun_epoch_of(state.first_slot()) => {
                let what =
                    format!("host {index} stores the signing state of an epoch that its log has not begun");
                return Err(Stop::Violation("log", what));
            }
            Command::Remember(state) => host.disk.remember(state),
            Command::Leap(snapshot) => {
                let misuse = |what| Stop::Violation("log", format!("host {index} writes {what}"));
                host.disk.leap(*snapshot).map_err(misuse)?;
                host.validator()
                    .filter(|_| host.honest)
                    .map_or(Ok(()), |it| self.oracle.on_leap(self.now, it))?;
            }
            Command::SaveSnapshot(snapshot) => host.disk.snapshot.save(self.now, *snapshot),
            Command::LoadSnapshot(tip) => {
                let verifier = host.process.as_ref().map_or(&self.cluster.verifier, |it| &it.verifier);
                let found = Certified::load(&host.disk.snapshot.bytes()[..], &**verifier, tip, 0);
                found.iter().for_each(|_| self.oracle.paths.reach("disk: a saved snapshot is loaded"));
                let event = Event::Done(Outcome::Snapshot(Done::Loaded(found.map(Box::new))));
                let input = Happening::Input(index, Some(host.life), Input::Event(Box::new(event)));
                self.agenda.add(self.now + 10 * MS, input);
            }
            Command::Sync(sync) => self.sync(index, Event::Synced(sync)),
            Command::Load(query) => {
                let answer = host.disk.answer(query);
                self.answer(index, Event::Loaded { query, answer });
            }
            // The sleeper may show it the true chain.
            Command::Halt(_) if host.is_ghost => self.crash(index)?,
            Command::Halt(halt) => {
                return Err(Stop::Violation("money", format!("host {index} stops: {halt}")));
            }
            _ if !host.honest => {}
            Command::Admitted { ticket, verdicts } => {
                let batch = host.process.as_ref().and_then(|process| process.submitted.get(ticket as usize));
                let batch = batch.ok_or_else(|| Stop::Violation("answers", format!("no ticket {ticket}")))?;
                self.oracle.on_admitted(self.now, host.id, batch, &verdicts)?;
            }
            Command::Note(Note::Resigned { slot, is_timely }) => {
                self.oracle.on_resigned(self.now, index, slot, is_timely)
            }
            other => self.oracle.on_command(self.now, host.id, &other, &host.disk)?,
        }
        Ok(())
    }

    /// When a job, a read or a sync that starts now is done.
    fn work(&mut self, index: HostId) -> Micros {
        let (usual, slowness) = (self.rng.random_range(20..4 * MS), self.hosts[index].slowness);
        let delay = if slowness > 0 { self.rng.random_range(0..slowness) } else { 0 };
        self.late(self.free_at(index) + usual, delay)
    }

    /// Makes durable all that the host has written so far, and `then` gives it that event.
    fn sync(&mut self, index: HostId, then: Event) {
        let host = &self.hosts[index];
        let (input, life) = (Input::Synced { entries: host.disk.len(), then: Box::new(then) }, host.life);
        let done_at = self.work(index) + self.plan.sync_time;
        if let Some(process) = &mut self.hosts[index].process {
            process.disk_busy_until = process.disk_busy_until.max(done_at);
            self.agenda.add(process.disk_busy_until, Happening::Input(index, Some(life), input));
        }
    }

    fn answer(&mut self, index: HostId, event: Event) {
        let (done_at, life) = (self.work(index), self.hosts[index].life);
        self.agenda.add(done_at, Happening::Input(index, Some(life), Input::Event(Box::new(event))));
    }

    pub(super) fn send(&mut self, index: HostId, to: &[ValidatorId], messages: Vec<Message>) -> Verdict {
        let host = &self.hosts[index];
        for message in &messages {
            let bytes = message.encode();
            require!(bytes.len() <= MAX_MESSAGE_BYTES, "datagrams", "{} bytes: {message:?}", bytes.len());
            require!(Message::decode(bytes).as_ref() == Some(message), "datagrams", "garbled: {message:?}");
            if let Some(validator) = host.validator().filter(|_| host.honest) {
                self.oracle.on_send(self.now, validator, &host.disk, to, message)?;
            }
        }
        let (from, messages) = (host.id, Rc::<[_]>::from(messages));
        for receiver in 0..self.hosts.len() {
            let id = self.hosts[receiver].id;
            if id != from
                && to.contains(&id)
                && let Some((wire, delay)) = self.network.transit(index, receiver, &mut self.rng)
            {
                let messages = self.share(index, receiver, &messages);
                if self.hosts[index].is_ghost
                    && self.hosts[receiver].validator().is_some()
                    && self.hosts[receiver].honest
                {
                    messages.iter().for_each(|it| self.note_haunting(it));
                }
                let input = Input::Datagrams { from, messages, spared: false };
                let arrives_at = self.late(self.free_at(index) + wire, delay);
                self.agenda.add(arrives_at, Happening::Input(receiver, None, input));
            }
        }
        Ok(())
    }

    /// Those of `messages` that one host does not withhold from the other.
    fn share(&self, from: HostId, to: HostId, messages: &Rc<[Message]>) -> Rc<[Message]> {
        if self.plan.haunting().is_some() {
            return messages.iter().filter(|it| self.passes_haunting(from, to, it)).cloned().collect();
        }
        if self.hosts[from].honest || !self.hosts[to].honest || self.withholding == Withholding::NOTHING {
            return messages.clone();
        }
        messages.iter().filter_map(|message| self.withholding.censor(to, message)).collect()
    }
}
