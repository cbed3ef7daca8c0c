//! The thread that owns the archivist. It shares nothing with the core but the send queue, where it goes last.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_archive::{self as archive, Answer, Archivist, Outlook, Output, Question, Setup, Stock};
use tidewater_chain::{BlockId, Height, Priority, Recipients, ValidatorId};
use tidewater_ledger::FairQueue;
use tidewater_server::PATIENCE;
use tidewater_store::Room;
use tidewater_validator::{Event, Message, Time};
use tokio::sync::oneshot;

use super::disk::Task;
use super::history_filler::HistoryFiller;
use super::holdings::Holdings;
use super::mailbox::Mailbox;
use super::{Handle, reader};
use crate::hooks::WrapArchive;

/// Twice what the archivist awaits at once.
pub(super) const MAX_MESSAGES: usize = 8192;
pub(super) const MESSAGES_PER_TURN: usize = 512;
const MAX_QUESTIONS: usize = 64;
/// A chain that damage has cut short, and that stands for this long, may be waiting for a block that nobody has whole.
const CUT_OFF_PATIENCE: Duration = Duration::from_millis(500);

/// The tree of history is filled in with such pauses. It then takes a fifth of the thread at most.
const HISTORY_PAUSE: Duration = Duration::from_millis(40);
/// The core is told its peaks this often.
const HISTORY_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Something that the operator wants done.
type Errand = Box<dyn FnOnce(&mut Archivist, &Holdings) + Send>;

struct Queues {
    messages: FairQueue<archive::Message>,
    questions: Vec<(Question, oneshot::Sender<Answer>)>,
    damaged: Option<BlockId>,
    errand: Option<Errand>,
}

pub(super) struct Archiver {
    queues: Mailbox<Queues>,
    outlook: parking_lot::Mutex<Outlook>,
    stock: parking_lot::Mutex<Stock>,
    room: parking_lot::Mutex<Option<Room>>,
    /// When the thread last took from its queues. It does so every second, unless its disk hangs.
    turned_at: parking_lot::Mutex<Instant>,
}

impl Archiver {
    pub(super) fn new(peers: usize) -> Self {
        let queues = Queues {
            messages: FairQueue::new(peers, MAX_MESSAGES),
            questions: Vec::new(),
            damaged: None,
            errand: None,
        };
        let (outlook, stock, room) = Default::default();
        Self { queues: Mailbox::new(queues), outlook, stock, room, turned_at: Instant::now().into() }
    }

    /// Queues peers' messages, and returns how many found no room.
    pub(super) fn deliver(&self, messages: Vec<(ValidatorId, archive::Message)>) -> usize {
        let push = |queues: &mut Queues| {
            messages.into_iter().map(|(from, it)| usize::from(!queues.messages.push(from, it))).sum()
        };
        self.queues.put(push)
    }

    /// Gives `None` as soon as the thread has been held up for [`PATIENCE`].
    pub(super) async fn ask(&self, question: Question) -> Option<Answer> {
        let held_up = async {
            let time_left = || PATIENCE.checked_sub(self.turned_at.lock().elapsed());
            while let Some(left) = time_left() {
                tokio::time::sleep(left).await;
            }
        };
        tokio::select! {
            biased;
            () = held_up => None,
            answer = async { self.queue(question).await } => Some(answer.unwrap_or(Answer::Busy)),
        }
    }

    /// If there is no room, the answer never comes.
    fn queue(&self, question: Question) -> oneshot::Receiver<Answer> {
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

    pub(super) fn outlook(&self) -> Outlook {
        *self.outlook.lock()
    }

    pub(super) fn stock(&self) -> Stock {
        *self.stock.lock()
    }

    pub(super) fn room(&self) -> Option<Room> {
        *self.room.lock()
    }

    /// Does `work` between two turns. There is one operator, so it takes the place of any that has not begun.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Archivist, &Holdings) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reply, outcome) = oneshot::channel();
        let errand: Errand = Box::new(|archivist, disk| drop(reply.send(work(archivist, disk))));
        self.queues.put(|queues| queues.errand = Some(errand));
        outcome.await.context("the validator is stopping")?
    }

    pub(super) fn serve(
        &self,
        archivist: Archivist,
        disk: Holdings,
        wrap: Option<WrapArchive>,
    ) -> Result<()> {
        let started = Instant::now();
        let mut worker =
            Worker { archivist, disk, wrap, replies: BTreeMap::new(), tickets: 0, out: Vec::new() };
        let (mut standing, mut next_fill, mut next_report) = ((0, started), started, started);
        let mut filler = HistoryFiller::default();
        loop {
            let (mut messages, mut questions, mut damaged, mut errand) = (Vec::new(), Vec::new(), None, None);
            let take = |queues: &mut Queues| {
                messages.extend(std::iter::from_fn(|| queues.messages.pop()).take(MESSAGES_PER_TURN));
                questions.append(&mut queues.questions);
                (damaged, errand) = (queues.damaged.take(), queues.errand.take());
                !messages.is_empty() || !questions.is_empty() || damaged.is_some() || errand.is_some()
            };
            let deadline = next_fill.min(started + worker.archivist.deadline().since_start());
            if !self.queues.take_until(deadline, take) {
                return Ok(());
            }
            *self.turned_at.lock() = Instant::now();
            let now = || Time::ZERO + started.elapsed();
            for (from, message) in &messages {
                worker.archivist.on_message(now(), &mut worker.disk, (*from, message), &mut worker.out);
                worker.obey();
            }
            questions.into_iter().for_each(|(question, reply)| worker.ask(now(), question, reply));
            damaged.inspect(|&block| worker.mend(now(), block));
            worker.look_for_damage(now(), &mut standing);
            if Instant::now() >= next_fill {
                let is_busy = filler.turn(now(), (&mut worker.archivist, &mut worker.disk), &mut worker.out);
                next_fill = Instant::now() + if is_busy { HISTORY_PAUSE } else { HISTORY_REPORT_INTERVAL };
            }
            if Instant::now() >= next_report {
                next_report = Instant::now() + HISTORY_REPORT_INTERVAL;
                let Handle { archive, inbox, .. } = worker.disk.node;
                archive.history_peaks().into_iter().for_each(|peaks| inbox.report(Event::History(peaks)));
            }
            errand.into_iter().for_each(|errand| errand(&mut worker.archivist, &worker.disk));
            if worker.archivist.deadline() <= now() {
                let outlook = self.outlook();
                let turn = worker.archivist.turn(now(), &mut worker.disk, outlook, &mut worker.out);
                turn.context("the validator has stopped, for it cannot write its shares")?;
                *self.stock.lock() = worker.archivist.stock(now());
                *self.room.lock() = worker.disk.room;
            }
            worker.obey();
        }
    }

    pub(super) fn close(&self) {
        self.queues.close();
    }
}

pub(super) fn setup(node: &Handle) -> Setup {
    let (chain, retained) = (node.chain.clone(), node.retention.blocks);
    Setup { verifier: chain.clone(), chain, me: node.me, retained, seed: rand::random() }
}

pub(super) fn send(node: &Handle, to: ValidatorId, messages: Vec<archive::Message>) {
    let datagrams = messages.into_iter().map(|it| Message::Archive(it).encode());
    node.network.send(Recipients::One(to), Priority::Bulk, datagrams.collect());
}

struct Worker<'a> {
    archivist: Archivist,
    disk: Holdings<'a>,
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

    fn mend(&mut self, now: Time, block: BlockId) {
        let Handle { archive, chain, .. } = self.disk.node;
        self.archivist.mend(now, block);
        if !self.archivist.is_piecing()
            && let Ok(Some(header)) = reader::header(archive, &chain.id(), block)
        {
            self.archivist.piece_together(now, header);
        }
    }

    /// Sees to what no read can report. `standing` is the chain's height, and since when.
    fn look_for_damage(&mut self, now: Time, standing: &mut (Height, Instant)) {
        let archive = &self.disk.node.archive;
        if let Some(height) = archive.take_nameless() {
            archive.name_blocks(&self.archivist.headers_around(&self.disk, height));
        }
        if standing.1.elapsed() >= CUT_OFF_PATIENCE
            && std::mem::replace(standing, (archive.height(), Instant::now())).0 == standing.0
            && !self.archivist.is_piecing()
            && let Some(header) = archive.unreached().next_if_damaged()
        {
            self.archivist.piece_together(now, header);
        }
    }

    fn obey(&mut self) {
        let node = self.disk.node;
        for output in self.out.drain(..) {
            match output {
                Output::Send(to, mut messages) => {
                    self.wrap.iter_mut().for_each(|wrap| wrap(&mut messages));
                    send(node, to, messages);
                }
                Output::Answer(ticket, answer) => {
                    if let Some(reply) = self.replies.remove(&ticket) {
                        // It fails only if the client has left.
                        let _ = reply.send(answer);
                    }
                }
                Output::Block(block, finality) => node.inbox.report(Event::Archived(block, finality)),
                Output::DropBelow(height) => node.disk.submit(&mut vec![Task::DropBelow(height)]),
                Output::Count(counter, amount) => node.metrics.count_archive(counter, amount),
            }
        }
    }
}
