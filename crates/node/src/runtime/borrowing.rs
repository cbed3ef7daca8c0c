//! The thread that gets clients the blocks which the disk cannot give. It never touches the disk.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use tidewater_archive::{Answer, Borrower, MAX_QUESTIONS, Message, Output, Question};
use tidewater_chain::{MAX_VALIDATORS, ValidatorId};
use tidewater_ledger::FairQueue;
use tidewater_validator::Time;
use tokio::sync::oneshot;

use super::Handle;
use super::archiver::{MAX_MESSAGES, MESSAGES_PER_TURN, send, setup};
use super::mailbox::Mailbox;

/// A borrower that has had no question for this long is put away, with all that it has fetched.
const IDLE_LIFE: Duration = Duration::from_secs(5);

struct Queues {
    /// Only while there is a borrower.
    messages: Option<FairQueue<Message>>,
    questions: Vec<(Question, oneshot::Sender<Answer>)>,
}

pub(super) struct Borrowing(Mailbox<Queues>);

impl Borrowing {
    pub(super) fn new() -> Self {
        Self(Mailbox::new(Queues { messages: None, questions: Vec::new() }))
    }

    /// Takes copies of those of the archive's `messages` that may be for it.
    pub(super) fn overhear(&self, messages: &[(ValidatorId, Message)]) {
        self.0.put_quietly(|queues| {
            let Some(queue) = &mut queues.messages else { return };
            for (from, message) in messages.iter().filter(|(_, it)| Borrower::has_use_for(it)) {
                queue.push(*from, message.clone());
            }
        });
    }

    /// If there is no room, the answer never comes.
    pub(super) fn ask(&self, question: Question) -> oneshot::Receiver<Answer> {
        let (reply, answer) = oneshot::channel();
        self.0.put(|Queues { questions, .. }| {
            questions.push((question, reply));
            questions.truncate(MAX_QUESTIONS);
        });
        answer
    }

    pub(super) fn serve(&self, node: &Handle) -> Result<()> {
        let begin = |queues: &mut Queues| {
            queues.messages =
                (!queues.questions.is_empty()).then(|| FairQueue::new(MAX_VALIDATORS, MAX_MESSAGES));
            queues.messages.as_ref().map(drop)
        };
        while self.0.take(begin).is_some() && self.serve_until_idle(node) {}
        Ok(())
    }

    /// Says whether the validator is still running.
    fn serve_until_idle(&self, node: &Handle) -> bool {
        let (mut borrower, started) = (Borrower::new(setup(node)), Instant::now());
        let (mut replies, mut tickets, mut out) = (BTreeMap::new(), 0.., Vec::new());
        let (mut turn_at, mut used_at) = (started, started);
        while used_at.elapsed() < IDLE_LIFE || !replies.is_empty() {
            let (mut heard, mut asked) = (Vec::new(), Vec::new());
            let take = |Queues { messages, questions }: &mut Queues| {
                heard.extend(std::iter::from_fn(|| messages.as_mut()?.pop()).take(MESSAGES_PER_TURN));
                asked.append(questions);
                !heard.is_empty() || !asked.is_empty()
            };
            if !self.0.take_until(turn_at, take) {
                return false;
            }
            let now = Time::ZERO + started.elapsed();
            heard.iter().for_each(|(from, message)| borrower.on_message(now, (*from, message), &mut out));
            for ((question, reply), ticket) in asked.into_iter().zip(&mut tickets) {
                replies.insert(ticket, reply);
                borrower.ask(now, (ticket, question), &mut out);
            }
            turn_at = started + borrower.turn(now, node.archiver.outlook(), &mut out).since_start();
            for output in out.drain(..) {
                match output {
                    Output::Send(to, messages) => send(node, to, messages),
                    Output::Answer(ticket, answer) => {
                        used_at = Instant::now();
                        // It fails only if the client has left.
                        let _ = replies.remove(&ticket).map(|reply| reply.send(answer).is_ok());
                    }
                    Output::Count(counter, amount) => node.metrics.count_archive(counter, amount),
                    Output::Block(..) | Output::DropBelow(_) => {}
                }
            }
        }
        true
    }

    pub(super) fn close(&self) {
        self.0.close();
    }
}
