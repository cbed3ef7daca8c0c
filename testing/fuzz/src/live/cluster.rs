//! Three honest validators on instant wires and disks, and the checks on all that they do.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{Block, Header, Height, Record, Recovered, Slot, ValidatorId};
use tidewater_ledger::Ledger;
use tidewater_validator::{
    Answer, Command, Event, MAX_MESSAGE_BYTES, Machine, Message, Note, Query, Setup, Time, Tuning, Validator,
};

use super::stamps::{Checker, LIAR, Stamp, TEST};

/// More events than this at one instant are a loop.
const MAX_EVENTS: usize = 100_000;

pub(super) struct Cluster {
    validators: Vec<Validator>,
    events: VecDeque<(ValidatorId, Event)>,
    now: Time,
    /// A validator that hears only the liar, so that it must later repair and catch up.
    pub(super) deaf: Option<ValidatorId>,
    /// All that the liar was sent.
    pub(super) overheard: Vec<Message>,
    /// Every block that anyone has made.
    pub(super) headers: Vec<Header>,
    pub(super) chain: BTreeMap<Height, Arc<Block>>,
}

impl Cluster {
    pub(super) fn new() -> Self {
        let validator = |me: ValidatorId| {
            Validator::new(Setup {
                chain: TEST.chain.clone(),
                me,
                signer: Arc::new(Stamp(me)),
                verifier: Arc::new(Checker),
                ledger: Ledger::genesis(&TEST.chain, TEST.allocations.iter().copied(), 0)
                    .expect("they match"),
                recovered: Recovered { fence: Some(0), is_anchored: true, ..Recovered::default() },
                seed: [me as u8; 32],
                tuning: Tuning::default(),
            })
        };
        Self {
            validators: (0..LIAR).map(validator).collect(),
            events: VecDeque::new(),
            now: Time::ZERO,
            deaf: None,
            overheard: Vec::new(),
            headers: vec![Header::GENESIS],
            chain: BTreeMap::new(),
        }
    }

    /// The last final slot.
    pub(super) fn slot(&self) -> Slot {
        self.chain.last_key_value().map_or(0, |(_, block)| block.id().slot)
    }

    pub(super) fn post(&mut self, to: ValidatorId, event: Event) {
        self.events.push_back((to, event));
    }

    pub(super) fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        let mut events_now = 0;
        loop {
            let deadlines = (0..).zip(&self.validators).map(|(id, validator)| (validator.deadline(), id));
            let (due, first) = deadlines.min().expect("there are three");
            let (id, event) = match self.events.pop_front() {
                Some(next) => next,
                None if due > end => break,
                None => {
                    events_now = if due > self.now { 0 } else { events_now };
                    self.now = self.now.max(due);
                    (first, Event::Tick)
                }
            };
            events_now += 1;
            assert!(events_now < MAX_EVENTS, "time stands still");
            let mut commands = Vec::new();
            self.validators[usize::from(id)].handle(self.now, event, &mut commands);
            commands.into_iter().for_each(|command| self.obey(id, command));
        }
        self.now = end;
    }

    fn obey(&mut self, id: ValidatorId, command: Command) {
        match command {
            Command::Send { to, messages, .. } => self.send(id, to.as_slice(), &messages),
            Command::Run(job) => self.post(id, Event::Done(job.run(&Checker))),
            Command::Sync(number) => self.post(id, Event::Synced(number)),
            Command::Load(query) => {
                let answer = self.chain.values().find_map(|block| match query {
                    Query::Block(id) if id == block.id() => Some(Answer::Block(block.clone())),
                    Query::Header(id) if id == block.id() => Some(Answer::Header(Box::new(*block.header()))),
                    _ => None,
                });
                let answer = answer.unwrap_or(Answer::Missing);
                self.post(id, Event::Loaded { query, answer });
            }
            Command::Write(Record::Block { header, .. }) if !self.headers.contains(&header) => {
                self.headers.push(header)
            }
            Command::Final { block, proof } => {
                assert_eq!(proof.whole().verify(&Checker), Ok(block.id()));
                let agreed = self.chain.entry(block.header().height).or_insert_with(|| block.clone());
                assert_eq!(agreed.id(), block.id(), "a fork");
            }
            Command::Write(Record::Evidence(evidence)) => assert_eq!(evidence.verify(&Checker), Ok(LIAR)),
            Command::Note(Note::Culprit(culprit)) => assert_eq!(culprit, LIAR, "{id} blames the innocent"),
            _ => {}
        }
    }

    fn send(&mut self, from: ValidatorId, recipients: &[ValidatorId], messages: &[Message]) {
        for message in messages {
            assert!(message.size() <= MAX_MESSAGE_BYTES, "too long: {message:?}");
            for &to in recipients {
                if to == LIAR {
                    self.overheard.push(message.clone());
                } else if self.deaf != Some(to) {
                    self.post(to, Event::Message { from, message: message.clone() });
                }
            }
        }
    }
}
