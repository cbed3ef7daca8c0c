//! Retired keys, run on copies of their old disks, against a member that has slept through their retirement.
//!
//! Each such *ghost* is an unchanged validator and archivist that never hears of the change. Together they make, certify, snapshot
//! and archive a chain of their own, and so have something false for every way in which a block can reach the sleeper.

use tidewater_chain::{Chain, EndProof, FinalityProof, Record, Recovered, ValidatorId};
use tidewater_validator::{EpochMessage, Event, Message};

use super::HostId;
use super::archiver::Errand;
use super::host::Input;
use super::oracle::Verdict;
use super::succession::{Haunting, Route, Warning};
use super::world::World;

impl Route {
    fn of(message: &Message) -> Self {
        match message {
            Message::Epoch(_) => Self::Epochs,
            Message::Block(_) | Message::Finality(_) => Self::Repair,
            Message::Snapshot(_) => Self::Snapshots,
            Message::Archive(_) => Self::Archive,
            _ => Self::Live,
        }
    }
}

impl Haunting {
    /// Does what the sleeper's node does at a start, once it could know of the last epoch of the `truth`.
    pub(super) fn warn(&self, truth: &Chain, own: &Chain, log: &mut Recovered) {
        let present = truth.latest_epoch();
        if self.warning != Warning::TrustedHash {
            truth.epochs().for_each(|epoch| _ = own.add_epoch(epoch.clone()));
            own.on_begun(present.number);
        }
        log.outside.trusted = (self.warning != Warning::Sources).then_some(present.hash);
    }
}

impl<'a> World<'a> {
    fn haunting(&self) -> Option<&'a Haunting> {
        self.plan.haunting()
    }

    pub(super) fn are_ghosts_about(&self) -> bool {
        let has_come = |it: &Haunting| self.operators.passed.contains(&(self.plan.last_epoch(), it.from));
        self.now < self.plan.heal_at && self.haunting().is_some_and(has_come)
    }

    /// Gives each ghost a copy of its key's disk.
    pub(super) fn leak_keys(&mut self) {
        for ghost in Vec::from_iter((0..self.hosts.len()).filter(|&it| self.hosts[it].is_ghost)) {
            self.hosts[ghost].disk = self.hosts[usize::from(self.hosts[ghost].id)].disk.copy();
        }
    }

    /// Whether `message` gets from one host to the other. Ghosts talk only to each other and to the sleeper.
    pub(super) fn passes_haunting(&self, from: HostId, to: HostId, message: &Message) -> bool {
        let Some(haunting) = self.haunting() else { return true };
        let (route, sleeper) = (Route::of(message), HostId::from(haunting.sleeper));
        match (self.hosts[from].is_ghost, self.hosts[to].is_ghost) {
            (true, true) => true,
            (true, false) => to == sleeper,
            (false, true) => from == sleeper && route != Route::Epochs,
            (false, false) => to != sleeper || !self.are_ghosts_about() || !haunting.jammed.contains(&route),
        }
    }

    /// Ghosts know of no boundary, so the end of their epoch is forged for them, from their block at that height.
    pub(super) fn watch_ghost(&mut self, record: &Record) {
        let Record::Final { block, finality: Some(finality) } = record else { return };
        if self.cluster.chain.is_boundary(block.header()) {
            let end = EndProof { boundary: *block.header(), suffix: None, finality: finality.clone() };
            self.operators.forged_end = Some(end);
        }
    }

    /// What ghosts would not do by themselves. To be called at each review.
    pub(super) fn haunt(&mut self) -> Verdict {
        let Some(haunting) = self.haunting().filter(|_| self.are_ghosts_about()) else { return Ok(()) };
        let sleeper = HostId::from(haunting.sleeper);
        let ghosts = Vec::from_iter((0..self.hosts.len()).filter(|&it| self.hosts[it].is_ghost));
        let truth = |end: &EndProof| {
            self.oracle.blocks().get(end.boundary.height as usize - 1).map(|it| *it.header())
        };
        let is_forged = |end: &&EndProof| truth(end) != Some(end.boundary);
        if let Some(end) = self.operators.forged_end.as_ref().filter(is_forged).cloned() {
            for &ghost in &ghosts {
                self.oracle.paths.reach("retired keys: a forged end is sent");
                self.whisper(
                    self.hosts[ghost].id,
                    sleeper,
                    Message::Epoch(EpochMessage::End(end.clone().into())),
                )?;
            }
        }
        for &ghost in ghosts.iter().filter(|_| haunting.has_scraps).skip(1) {
            self.hosts[ghost].disk.shelf.files.clear();
        }
        // The operator restores the sleeper's next block from a follower of the ghosts.
        let next = self.hosts[sleeper].disk.height() + 1;
        let forged = ghosts.iter().find_map(|&it| self.hosts[it].disk.ever_final(next));
        let Some((block, finality)) = forged.and_then(|it| Some((it.block.clone(), it.finality.clone()?)))
        else {
            return Ok(());
        };
        let proof = FinalityProof { header: *block.header(), descendants: Vec::new(), finality };
        let is_open = self.hosts[sleeper].status(self.now).is_some_and(|it| !it.lacks_trusted_epoch);
        if haunting.restores && is_open {
            self.deliver(sleeper, Input::Archive(Box::new(Errand::Restore(block, Box::new(proof)))))?;
        }
        Ok(())
    }

    fn whisper(&mut self, from: ValidatorId, to: HostId, message: Message) -> Verdict {
        self.deliver(to, Input::Event(Box::new(Event::Message { from, message })))
    }

    /// Counts what the sleeper is shown of the false chain.
    pub(super) fn note_haunting(&mut self, message: &Message) {
        self.oracle.paths.reach(match message {
            Message::Certificate(_) | Message::Votes(_) => "retired keys: forged votes are sent",
            Message::Finality(_) => "retired keys: a forged old certificate is sent",
            Message::Snapshot(tidewater_snapshot::Message::Certificate(_)) => {
                "retired keys: a forged snapshot is offered"
            }
            Message::Archive(
                tidewater_archive::Message::Word(..) | tidewater_archive::Message::WordIn(..),
            ) => "retired keys: a forged volume is offered",
            _ => return,
        });
    }
}
