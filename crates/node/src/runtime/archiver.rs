//! The thread that owns the archivist. It shares nothing with the core but the send queue, where it goes last.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result};
use tidewater_archive::{self as archive, Answer, Archivist, Outlook, Output, Question, Stock, Volume};
use tidewater_chain::{BlockId, Finality, Header, Height, Priority, Recipients, Transfer, ValidatorId};
use tidewater_ledger::FairQueue;
use tidewater_store::{Error, Shares};
use tidewater_validator::{Event, Message, Time};
use tokio::sync::oneshot;

use super::Handle;
use super::disk::Task;
use super::mailbox::Mailbox;
use crate::hooks::WrapArchive;
use crate::service::report_failure;

/// Twice what the archivist awaits at once.
const MAX_MESSAGES: usize = 8192;
const MESSAGES_PER_TURN: usize = 512;
const MAX_QUESTIONS: usize = 64;
/// Added to the thread's niceness, so that coding takes only what live blocks leave.
const NICENESS: i32 = 10;

struct Queues {
    messages: FairQueue<archive::Message>,
    questions: Vec<(Question, oneshot::Sender<Answer>)>,
    damaged: Option<BlockId>,
}

pub(super) struct Archiver {
    queues: Mailbox<Queues>,
    outlook: parking_lot::Mutex<Outlook>,
    stock: parking_lot::Mutex<Stock>,
}

impl Archiver {
    pub(super) fn new(peers: usize) -> Self {
        let queues =
            Queues { messages: FairQueue::new(peers, MAX_MESSAGES), questions: Vec::new(), damaged: None };
        Self { queues: Mailbox::new(queues), outlook: Default::default(), stock: Default::default() }
    }

    /// Queues peers' messages, and returns how many found no room.
    pub(super) fn deliver(&self, messages: Vec<(ValidatorId, archive::Message)>) -> usize {
        let push = |queues: &mut Queues| {
            messages.into_iter().map(|(from, it)| usize::from(!queues.messages.push(from, it))).sum()
        };
        self.queues.put(push)
    }

    /// If there is no room, the answer never comes.
    pub(super) fn ask(&self, question: Question) -> oneshot::Receiver<Answer> {
        let (reply, answer) = oneshot::channel();
        self.queues
            .put(|it| it.questions.extend((it.questions.len() < MAX_QUESTIONS).then_some((question, reply))));
        answer
    }

    pub(super) fn mend(&self, block: BlockId) {
        self.queues.put(|queues| queues.damaged = Some(block));
    }

    pub(super) fn set_outlook(&self, outlook: Outlook) {
        *self.outlook.lock() = outlook;
    }

    pub(super) fn stock(&self) -> Stock {
        *self.stock.lock()
    }

    pub(super) fn serve(
        &self,
        node: &Handle,
        archivist: Archivist,
        shares: Shares,
        wrap: Option<WrapArchive>,
    ) -> Result<()> {
        // On Linux this is for the calling thread alone. Elsewhere it would slow the whole process.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(NICENESS);
        let (disk, started) = (Disk { node, shares }, Instant::now());
        let mut worker =
            Worker { archivist, disk, wrap, replies: BTreeMap::new(), tickets: 0, out: Vec::new() };
        loop {
            let (mut messages, mut questions, mut damaged) = (Vec::new(), Vec::new(), None);
            let take = |queues: &mut Queues| {
                messages.extend(std::iter::from_fn(|| queues.messages.pop()).take(MESSAGES_PER_TURN));
                questions.append(&mut queues.questions);
                damaged = queues.damaged.take();
                !messages.is_empty() || !questions.is_empty() || damaged.is_some()
            };
            if !self.queues.take_until(started + worker.archivist.deadline().since_start(), take) {
                return Ok(());
            }
            let now = || Time::ZERO + started.elapsed();
            for (from, message) in &messages {
                worker.archivist.on_message(now(), &mut worker.disk, (*from, message), &mut worker.out);
                worker.obey()?;
            }
            questions.into_iter().for_each(|(question, reply)| worker.ask(now(), question, reply));
            damaged.inspect(|&block| worker.archivist.mend(now(), block));
            if worker.archivist.deadline() <= now() {
                let outlook = *self.outlook.lock();
                let turn = worker.archivist.turn(now(), &mut worker.disk, outlook, &mut worker.out);
                turn.context("the validator has stopped, for it cannot write its shares")?;
                *self.stock.lock() = worker.archivist.stock(now());
            }
            worker.obey()?;
        }
    }

    pub(super) fn close(&self) {
        self.queues.close();
    }
}

struct Worker<'a> {
    archivist: Archivist,
    disk: Disk<'a>,
    wrap: Option<WrapArchive>,
    replies: BTreeMap<u64, oneshot::Sender<Answer>>,
    tickets: u64,
    out: Vec<Output>,
}

impl Worker<'_> {
    fn ask(&mut self, now: Time, question: Question, reply: oneshot::Sender<Answer>) {
        self.tickets += 1;
        self.replies.insert(self.tickets, reply);
        self.archivist.ask(now, (self.tickets, question), &mut self.out);
    }

    fn obey(&mut self) -> Result<()> {
        let node = self.disk.node;
        for output in self.out.drain(..) {
            match output {
                Output::Send(to, mut messages) => {
                    self.wrap.iter_mut().for_each(|wrap| wrap(&mut messages));
                    let datagrams = messages.into_iter().map(|it| Message::Archive(it).encode());
                    node.network.send(Recipients::One(to), Priority::Bulk, datagrams.collect());
                }
                Output::Answer(ticket, answer) => {
                    if let Some(reply) = self.replies.remove(&ticket) {
                        // It fails only if the client has left.
                        let _ = reply.send(answer);
                    }
                }
                Output::Block(block, finality) => node.inbox.report(Event::Archived(block, finality)),
                Output::Remaking(is_remaking) => node.inbox.report(Event::Remaking(is_remaking)),
                Output::DropBelow(height) => node.disk.submit(&mut vec![Task::DropBelow(height)])?,
                Output::Count(counter, amount) => node.metrics.count_archive(counter, amount),
            }
        }
        Ok(())
    }
}

struct Disk<'a> {
    node: &'a Handle,
    shares: Shares,
}

impl Disk<'_> {
    fn found<T>(&self, read: Result<Option<T>, Error>) -> Option<T> {
        read.inspect_err(|error| report_failure(error, self.node)).ok()?
    }
}

impl archive::Disk for Disk<'_> {
    fn first(&self) -> Height {
        self.node.archive.first()
    }

    fn base(&self) -> Height {
        self.node.archive.leaps().base
    }

    fn left_behind(&self) -> Vec<Range<Height>> {
        self.node.archive.leaps().left_behind
    }

    fn tip(&self) -> Height {
        self.node.archive.height()
    }

    fn header(&self, height: Height) -> Option<Header> {
        self.found(self.node.archive.header(height))
    }

    fn certificates(&self, height: Height) -> Option<Option<Finality>> {
        self.found(self.node.archive.finality(height).map(Some))
    }

    fn transfers(&self, height: Height) -> Option<Vec<Transfer>> {
        self.found(self.node.archive.transfers(height))
    }

    fn size(&self, volume: Volume) -> Option<u64> {
        self.found(self.shares.size(volume).map(Some))
    }

    fn read(&self, volume: Volume, offset: u64, length: usize) -> Option<Vec<u8>> {
        self.found(self.shares.read(volume, offset, length).map(Some))
    }

    fn append(&mut self, volume: Volume, bytes: &[u8]) -> io::Result<()> {
        self.shares.append(volume, bytes).map_err(io::Error::other)
    }

    fn discard(&mut self, volume: Volume) -> io::Result<()> {
        self.shares.discard(volume).map_err(io::Error::other)
    }

    fn publish(&mut self, volume: Volume) -> io::Result<()> {
        self.shares.publish(volume).map_err(io::Error::other)
    }
}
