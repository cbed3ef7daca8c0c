//! Everything that waits for the core thread.

use std::collections::VecDeque;
use std::iter;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_archive as archive;
use tidewater_chain::{Committee, ValidatorId};
use tidewater_ledger::FairQueue;
use tidewater_server::Metrics;
use tidewater_validator::{Command, Event, Message, Priority, SurplusPiece, Time, Validator};

use super::mailbox::Mailbox;
use super::surplus::Held;
use super::unread::Unread;

struct Class {
    label: &'static str,
    capacity: usize,
    /// How many are handled before the next class has its turn. Strict priority would let a flood of votes from
    /// one peer starve every block.
    per_turn: usize,
}

/// In the order of [`Priority`], but forwarded transfers have their own. A leader that is offered too many must not lose or
/// delay pieces for them.
const CLASSES: [Class; 4] = [
    Class { label: "urgent", capacity: 32_768, per_turn: 256 },
    Class { label: "live", capacity: 32_768, per_turn: 128 },
    Class { label: "forwards", capacity: 32_768, per_turn: 256 },
    Class { label: "bulk", capacity: 16_384, per_turn: 32 },
];
const FORWARDS: usize = 2;
const CLIENTS: Class = Class { label: "clients", capacity: 1024, per_turn: 8 };

/// While forwards come closer together than this, the core takes them once in so long, and none wakes it.
const FORWARDS_GAP: Duration = Duration::from_millis(1);

/// The core takes them every tick at least, so only a flood brings more.
const MAX_SURPLUS: usize = 8192;

/// The place in [`CLASSES`] of all messages of this priority but forwards.
fn class_of(priority: Priority) -> usize {
    priority as usize + usize::from(priority == Priority::Bulk)
}

pub(super) type Question = Box<dyn FnOnce(&Validator, Time) + Send>;

#[allow(clippy::large_enum_variant, reason = "nearly every input is an event")]
pub(super) enum Input {
    Event(Event),
    Question(Question),
}

impl Input {
    fn sender(&self) -> Option<ValidatorId> {
        if let Self::Event(Event::Message { from, .. }) = self { Some(*from) } else { None }
    }
}

struct Queues {
    /// Results of what the machine asked for. None may be lost, and it asks for a bounded amount.
    results: Vec<Event>,
    messages: [FairQueue<Message>; CLASSES.len()],
    clients: VecDeque<Input>,
    /// Of the live messages, and of the forwards.
    unread: [Unread; 2],
    /// When a turn last had forwards, and when the core will look for more without being woken.
    forwards_taken_at: Option<Instant>,
    looks_again_at: Option<Instant>,
}

impl Queues {
    /// To be called before the core takes a turn's inputs.
    fn note_forwards(&mut self, now: Instant) {
        if self.messages[FORWARDS].is_empty() {
            self.looks_again_at.take_if(|at| now >= *at);
        } else {
            let is_steady = self.forwards_taken_at.replace(now).is_some_and(|at| now < at + 2 * FORWARDS_GAP);
            self.looks_again_at = is_steady.then_some(now + FORWARDS_GAP);
        }
    }
}

pub(super) struct Inbox {
    queues: Mailbox<Queues>,
    /// The pieces wake nobody, and go with the next turn.
    surplus: Mutex<(Held, Vec<SurplusPiece>)>,
    metrics: Arc<Metrics>,
}

impl Inbox {
    pub(super) fn new(peers: usize, metrics: Arc<Metrics>) -> Self {
        let messages = CLASSES.map(|class| FairQueue::new(peers, class.capacity));
        Self {
            queues: Mailbox::new(Queues {
                results: Vec::new(),
                messages,
                clients: VecDeque::new(),
                unread: Default::default(),
                forwards_taken_at: None,
                looks_again_at: None,
            }),
            surplus: Mutex::default(),
            metrics,
        }
    }

    /// Decodes and queues what the network has received. `to_archiver` takes the archive's messages, and says how many
    /// found no room.
    pub(super) fn deliver(
        &self,
        mut datagrams: Vec<(ValidatorId, Bytes)>,
        to_archiver: impl FnOnce(Vec<(ValidatorId, archive::Message)>) -> usize,
    ) {
        self.take_surplus(&mut datagrams);
        if datagrams.is_empty() {
            return;
        }
        let received = datagrams.len();
        let decode = |(from, bytes)| Some((from, Message::decode(bytes)?));
        let messages: Vec<_> = datagrams.into_iter().filter_map(decode).collect();
        self.metrics.count_drops("undecodable", received - messages.len());
        let (mut dropped, mut archived) = ([0; CLASSES.len()], Vec::new());
        let is_forward = |message: &Message| matches!(message, Message::Forward { .. });
        let forwards = messages.iter().filter(|(_, message)| is_forward(message)).count();
        let can_wait = {
            let (held, _) = &mut *self.surplus.lock();
            messages.iter().filter(|(_, message)| held.can_wait(message)).count() + forwards == messages.len()
        };
        let is_expected = self.queues.put_quietly(|queues| {
            for (from, message) in messages {
                let class = if is_forward(&message) { FORWARDS } else { class_of(message.priority()) };
                match message {
                    Message::Archive(message) => archived.push((from, message)),
                    _ => dropped[class] += usize::from(!queues.messages[class].push(from, message)),
                }
            }
            queues.looks_again_at.is_some()
        });
        if !can_wait || (forwards > 0 && !is_expected) {
            self.queues.wake();
        }
        if !archived.is_empty() {
            self.metrics.count_drops("archive", to_archiver(archived));
        }
        for (class, count) in CLASSES.iter().zip(dropped) {
            self.metrics.count_drops(class.label, count);
        }
    }

    fn take_surplus(&self, datagrams: &mut Vec<(ValidatorId, Bytes)>) {
        let (held, surplus) = &mut *self.surplus.lock();
        datagrams.retain(|(from, datagram)| {
            let piece = held.surplus(*from, datagram).filter(|_| surplus.len() < MAX_SURPLUS);
            surplus.extend(piece);
            piece.is_none()
        });
    }

    /// Learns from the machine's commands what it has enough of.
    pub(super) fn on_commands(&self, commands: &[Command]) {
        if !commands.is_empty() {
            let (held, _) = &mut *self.surplus.lock();
            commands.iter().for_each(|command| held.learn(command));
        }
    }

    pub(super) fn report(&self, result: Event) {
        self.queues.put(|queues| queues.results.push(result));
    }

    /// Queues a client's input, if there is room. Questions, which anyone can ask, leave half of it to transfers.
    pub(super) fn offer(&self, input: Input) -> bool {
        let room = if matches!(input, Input::Question(_)) { CLIENTS.capacity / 2 } else { CLIENTS.capacity };
        let taken = self
            .queues
            .put(|Queues { clients, .. }| (clients.len() < room).then(|| clients.push_back(input)).is_some());
        self.metrics.count_drops(CLIENTS.label, usize::from(!taken));
        taken
    }

    /// Waits until `deadline` for a turn's inputs, the most urgent first, leaving messages below `lowest` queued.
    /// Returns whether the inbox is still open.
    pub(super) fn next_turn(
        &self,
        deadline: Instant,
        lowest: Priority,
        roster: &Committee,
        turn: &mut Vec<Input>,
    ) -> bool {
        let last = if lowest == Priority::Live { FORWARDS } else { class_of(lowest) };
        let deadline =
            self.queues.put_quietly(|it| it.looks_again_at).map_or(deadline, |at| at.min(deadline));
        let is_open = self.queues.take_until(deadline, |queues| {
            queues.note_forwards(Instant::now());
            let Queues { results, messages, clients, unread, .. } = queues;
            turn.extend(results.drain(..).map(Input::Event));
            for (place, (queue, class)) in messages.iter_mut().zip(&CLASSES).enumerate() {
                let (first, most) = (turn.len(), if place <= last { class.per_turn } else { 0 });
                let taken = iter::from_fn(|| queue.pop()).take(most);
                turn.extend(taken.map(|(from, message)| Input::Event(Event::Message { from, message })));
                if let Some(unread) =
                    place.checked_sub(class_of(Priority::Live)).and_then(|it| unread.get_mut(it))
                {
                    unread.on_turn(roster, queue, turn[first..].iter().filter_map(Input::sender));
                }
            }
            turn.extend(iter::from_fn(|| clients.pop_front()).take(CLIENTS.per_turn));
            !turn.is_empty()
        });
        let surplus = std::mem::take(&mut self.surplus.lock().1);
        turn.extend((!surplus.is_empty()).then_some(Input::Event(Event::Surplus(surplus))));
        is_open
    }

    /// See [`Event::Links`].
    pub(super) fn unread(&self) -> Duration {
        let since = self.queues.put_quietly(|queues| queues.unread.iter().filter_map(|it| it.since).min());
        since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub(super) fn close(&self) {
        self.queues.close();
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;

    use super::*;

    #[test]
    fn a_flood_of_forwards_neither_drops_nor_delays_its_senders_other_live_messages() {
        let (inbox, mut turn) = (Inbox::new(1, Arc::default()), Vec::new());
        let test = TestChain::new(&[1]);
        let transfers = vec![test.transfer(0, 1, 1, 0, 9)];
        let taken = Message::Taken { numbers: vec![1..=1], queue_ms: 0 };
        inbox.deliver(vec![(0, Message::Forward { number: 1, transfers }.encode()); 20_000], |_| 0);
        inbox.deliver(vec![(0, taken.encode())], |_| 0);
        inbox.next_turn(Instant::now(), Priority::Live, test.chain.genesis_committee(), &mut turn);
        assert!(matches!(turn[0], Input::Event(Event::Message { message: Message::Taken { .. }, .. })));
        assert_eq!(turn.len(), 1 + CLASSES[FORWARDS].per_turn);
    }

    #[test]
    fn a_flood_by_under_a_fifth_does_not_pass_for_a_backlog_while_more_are_read_at_once() {
        let test = TestChain::new(&[19, 20, 1, 60]);
        let is_behind = |flooder, other| {
            let inbox = Inbox::new(4, Arc::default());
            let forward =
                Message::Forward { number: 1, transfers: vec![test.transfer(0, 1, 1, 0, 9)] }.encode();
            inbox.deliver([vec![(flooder, forward.clone()); 1_000], vec![(other, forward)]].concat(), |_| 0);
            inbox.next_turn(Instant::now(), Priority::Live, test.chain.genesis_committee(), &mut Vec::new());
            inbox.queues.put_quietly(|queues| queues.unread[1].since.is_some())
        };
        assert_eq!([is_behind(0, 3), is_behind(1, 3), is_behind(0, 2)], [false, true, true]);
    }

    #[test]
    fn a_steady_flow_of_forwards_is_looked_for_in_time_and_a_lone_one_wakes_the_core() {
        let (inbox, start) = (Inbox::new(1, Arc::default()), Instant::now());
        let look = |at: u32, has_forward: bool| {
            inbox.queues.put_quietly(|queues| {
                if has_forward {
                    queues.messages[FORWARDS].push(0, Message::Forward { number: 1, transfers: Vec::new() });
                }
                queues.note_forwards(start + FORWARDS_GAP * at / 2);
                queues.messages[FORWARDS].pop();
                queues.looks_again_at.map(|it| (it - start).div_duration_f32(FORWARDS_GAP / 2).round() as u32)
            })
        };
        let looks = [look(0, true), look(10, true), look(11, true), look(12, false), look(13, false)];
        assert_eq!(looks, [None, None, Some(13), Some(13), None]);

        // The core must not sleep past that time, for nothing would wake it.
        look(14, true);
        let (far, test) = (Instant::now() + Duration::from_secs(600), TestChain::new(&[1]));
        inbox.next_turn(far, Priority::Live, test.chain.genesis_committee(), &mut Vec::new());
        assert_eq!(inbox.queues.put_quietly(|queues| queues.looks_again_at), None);
    }

    #[test]
    fn questions_leave_room_for_transfers() {
        let inbox = Inbox::new(1, Arc::default());
        while inbox.offer(Input::Question(Box::new(|_, _| {}))) {}
        assert!(inbox.offer(Input::Event(Event::Submit { ticket: 0, batch: Arc::default() })));
    }
}
