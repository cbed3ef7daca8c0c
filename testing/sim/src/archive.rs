//! Does for a simulated validator's archivist what the node does for a real one, and plays the clients who ask it.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewater_archive::{self as archive, Output, Question, Volume};
use tidewater_chain::{Block, Finality, Header, Height, Transfer};
use tidewater_scenario::seed;
use tidewater_validator::{Event, Message};

use super::archiver::{Archiver, Errand};
use super::disk::Disk;
use super::history::HistoryWalk;
use super::host::Input;
use super::oracle::Verdict;
use super::world::{Happening, World};
use super::{HostId, Micros};

/// A disk as an archivist sees it. It is always short of room, and has none for rescued blocks: no run may lose a volume.
struct View<'a> {
    disk: &'a mut Disk,
    /// The power fails before a share is durable.
    is_failing: bool,
    published: Vec<Volume>,
}

impl archive::Disk for View<'_> {
    fn first(&self) -> Height {
        self.disk.first()
    }

    fn base(&self) -> Height {
        self.disk.base()
    }

    fn left_behind(&self) -> Vec<Range<Height>> {
        self.disk.left_behind()
    }

    fn tip(&self) -> Height {
        self.disk.height()
    }

    fn has_room_from(&mut self, _: Height) -> bool {
        false
    }

    fn next_rescued(&self, _: Height) -> Option<Height> {
        None
    }

    fn rescue(&mut self, _: Height) -> io::Result<bool> {
        Ok(false)
    }

    fn release(&mut self, _: RangeInclusive<Height>) -> io::Result<()> {
        Ok(())
    }

    fn header(&self, height: Height) -> Option<Header> {
        self.disk.whole_or_left(height).map(|it| *it.block.header())
    }

    fn certificates(&self, height: Height) -> Option<Option<Finality>> {
        self.disk.whole_or_left(height).map(|it| it.finality.clone())
    }

    fn transfers(&self, height: Height) -> Option<Vec<Transfer>> {
        let sound = self.disk.whole_or_left(height).filter(|it| !self.disk.rotten.contains(&it.block.id()));
        sound.map(|it| it.block.body().transfers().to_vec())
    }

    fn recent(&self, height: Height) -> Option<Arc<Block>> {
        let sound = self.disk.whole_or_left(height).filter(|it| !self.disk.rotten.contains(&it.block.id()));
        sound.filter(|_| height == self.tip()).map(|it| it.block.clone())
    }

    fn size(&self, volume: Volume) -> Option<u64> {
        Some(self.disk.shelf.files.get(&volume).map_or(0, |file| file.len() as u64))
    }

    fn read(&self, volume: Volume, offset: u64, length: usize) -> Option<Vec<u8>> {
        let rest = self
            .disk
            .shelf
            .files
            .get(&volume)
            .and_then(|file| file.get(offset as usize..))
            .unwrap_or_default();
        Some(rest[..length.min(rest.len())].to_vec())
    }

    fn evict(&mut self, _: Volume) -> bool {
        true
    }

    fn append(&mut self, volume: Volume, bytes: &[u8]) -> io::Result<()> {
        self.disk.shelf.drafts.entry(volume).or_default().extend(bytes);
        Ok(())
    }

    fn discard(&mut self, volume: Volume) -> io::Result<()> {
        self.disk.shelf.drafts.remove(&volume);
        Ok(())
    }

    fn publish(&mut self, volume: Volume) -> io::Result<()> {
        if self.is_failing {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let shelf = &mut self.disk.shelf;
        shelf.files.extend(shelf.drafts.remove_entry(&volume));
        shelf.spoiled.retain(|&spoiled| spoiled != volume);
        self.published.push(volume);
        Ok(())
    }
}

impl World<'_> {
    pub(super) fn archive(&mut self, index: HostId, errand: Errand) -> Verdict {
        let host = &mut self.hosts[index];
        let now = host.clock(self.now);
        let Some(process) = &mut host.process else { return Ok(()) };
        let is_failing = process.crash_after_commands.is_some();
        let (mut disk, mut out) =
            (View { disk: &mut host.disk, is_failing, published: Vec::new() }, Vec::new());
        let Archiver { archivist, turn_at, questions, history, .. } = &mut process.archiver;
        let mut peaks = None;
        match errand {
            Errand::Turn(at) if at != *turn_at => return Ok(()),
            Errand::Turn(_) => {
                *turn_at = Micros::MAX;
                let (validator, chain) = (process.machine.validator(), process.verifier.chain());
                let is_needed = chain.latest_epoch().rules.commits_to_history()
                    || self.plan.succession.as_ref().is_some_and(|it| it.by_intents);
                if validator.lacks_history() && is_needed {
                    let walk = history
                        .get_or_insert_with(|| HistoryWalk::from(validator.ledger().tip(), &chain.id()));
                    peaks = walk.go_on(&chain.id(), |height| {
                        let is_it = |it: &Header| it.height == height;
                        let own = archive::Disk::header(&disk, height);
                        own.or_else(|| {
                            archivist.fetch_headers(now, &mut disk, height, &mut out).into_iter().find(is_it)
                        })
                    });
                }
                history.take_if(|_| peaks.is_some() || !validator.lacks_history());
                if archivist.turn(now, &mut disk, process.machine.validator().outlook(), &mut out).is_err() {
                    self.oracle.paths.reach("archive: power lost while a share was written");
                    return self.crash(index);
                }
            }
            Errand::Message(from, message) => {
                if !host.is_ghost {
                    self.oracle.archives.on_heard(self.now, from, host.id);
                }
                archivist.on_message(now, &mut disk, (from, &message), &mut out)
            }
            Errand::Ask(question) => {
                archivist.ask(now, (questions.len() as u64, question), &mut out);
                questions.push(question);
            }
            Errand::Mend(block) => archivist.mend(now, block),
            Errand::Restore(block, proof) => match archivist.admit(&disk, &proof) {
                Ok(()) => out.push(Output::Block(block, Some(Box::new(proof.finality)))),
                Err(_) => self.oracle.paths.reach("retired keys: a restored block is refused"),
            },
        }
        let is_released = host.honest && archivist.stock(now).is_released();
        for volume in std::mem::take(&mut disk.published).into_iter().filter(|_| !host.is_ghost) {
            let shares = archivist.shares(&disk, volume);
            disk.disk.shelf.shares.insert(volume, shares.clone());
            self.oracle.archives.on_published(host.id, volume, shares, &mut self.oracle.paths)?;
        }
        self.plan_turn(index);
        out.into_iter().try_for_each(|output| self.obey_archivist(index, output))?;
        if let Some(peaks) = peaks {
            self.oracle.paths.reach("history: filled in from the catalogues");
            // The store has the tree in a file by now.
            self.hosts[index]
                .disk
                .append(tidewater_chain::Record::History(peaks.clone()))
                .expect("any peaks fit");
            self.deliver(index, Input::Event(Box::new(Event::History(peaks))))?;
        }
        if is_released { self.release(index) } else { Ok(()) }
    }

    fn release(&mut self, index: HostId) -> Verdict {
        self.oracle.archives.on_released(self.hosts[index].id, &mut self.oracle.paths)?;
        if self.plan.succession.as_ref().is_some_and(|it| it.released_stop)
            && self.operators.stopped.insert(index)
        {
            self.crash(index)?;
        }
        Ok(())
    }

    pub(super) fn plan_turn(&mut self, index: HostId) {
        let host = &mut self.hosts[index];
        let deadline = host.process.as_ref().map(|process| process.archiver.archivist.deadline());
        let due = deadline.map_or(Micros::MAX, |deadline| host.true_time(deadline).max(self.now));
        if let Some(process) = host.process.as_mut().filter(|process| due < process.archiver.turn_at) {
            process.archiver.turn_at = due;
            self.agenda.add(
                due,
                Happening::Input(index, Some(host.life), Input::Archive(Box::new(Errand::Turn(due)))),
            );
        }
    }

    fn obey_archivist(&mut self, index: HostId, output: Output) -> Verdict {
        let host = &mut self.hosts[index];
        let Some(process) = &mut host.process else { return Ok(()) };
        let (id, honest) = (host.id, host.honest);
        match output {
            Output::Send(to, mut messages) => {
                process.archiver.liar.iter_mut().for_each(|liar| liar.rewrite(&mut messages));
                self.send(index, &[to], messages.into_iter().map(Message::Archive).collect())
            }
            Output::Block(block, finality) => {
                if !host.is_ghost {
                    self.oracle.on_archived(&block)?;
                }
                self.handle(index, Event::Archived(block, finality))
            }
            Output::DropBelow(height) => {
                let (tip, first) = (host.disk.height(), host.disk.oldest());
                host.disk.drop_below(height);
                self.trace(format_args!("{index} drops the blocks below {height}"));
                if honest { self.oracle.on_dropped((self.now, id), first..height, tip) } else { Ok(()) }
            }
            Output::Answer(ticket, answer) if honest => {
                self.oracle.on_recalled(self.now, id, process.archiver.questions[ticket as usize], &answer)
            }
            Output::Count(counter, 1..) if honest => {
                self.oracle.archives.on_count(counter, &mut self.oracle.paths);
                Ok(())
            }
            Output::Answer(..) | Output::Count(..) => Ok(()),
        }
    }

    /// A client asks one validator about a block that it has dropped: for the block, its proof, a slot up to its own, one of
    /// its transfers, or a transfer that is in no block.
    pub(super) fn ask_archive(&mut self) -> Verdict {
        let rng = &mut seed::rng(self.plan.seed, "question", self.now);
        let has_dropped = |&index: &HostId| {
            let host = &self.hosts[index];
            host.honest
                && host.process.is_some()
                && host.disk.first() > 1
                && self.cluster.chain.latest_epoch().committee.contains(host.id)
        };
        let hosts = (0..self.hosts.len()).filter(has_dropped);
        let untried = hosts.clone().filter(|&index| !self.oracle.archives.has_answered(self.hosts[index].id));
        let Some(index) = untried.choose(rng).or_else(|| hosts.choose(rng)) else { return Ok(()) };
        let (disk, chain) = (&self.hosts[index].disk, &self.cluster.chain);
        let block = &self.oracle.blocks()[rng.random_range(1..disk.first()) as usize - 1];
        let (header, before) = (block.header(), disk.first());
        let question = match (rng.random_range(0..6), block.body().transfers().iter().choose(rng)) {
            (0, _) => Question::Proof(header.height),
            (1, _) => Question::Slot(rng.random_range(header.parent.slot + 1..=header.slot)),
            (2, _) => Question::Transfer { id: block.id().hash, expires: header.height, before },
            (3 | 4, Some(it)) => {
                Question::Transfer { id: it.id(&chain.id()), expires: it.payment.last_height(), before }
            }
            _ => Question::Block(header.height),
        };
        self.deliver(index, Input::Archive(Box::new(Errand::Ask(question))))
    }
}
