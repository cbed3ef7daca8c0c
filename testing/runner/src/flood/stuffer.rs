//! A validator that fills each next leader's queue with junk, and then hands it the transfers that it wants kept out.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use rayon::prelude::*;
use tidewater_chain::{Chain, DEFAULT_REPLAY_WINDOW, Hash, Height, Payment, Reference, Transfer, Window};
use tidewater_scenario::Scenario;
use tidewater_scenario::flood::Flood;
use tidewater_scenario::plan::accounts::{ATTACKERS, BALANCE, attacker_key};
use tidewater_validator::{
    Command, Event, Machine, Message, Phase, Recipients, TRANSFERS_PER_MESSAGE, Time, Validator,
};

/// More than a leader has room for, and at a pace that brings all of it within a window.
const JUNK: u64 = 120_000;
const TRANSFERS_PER_STEP: usize = 1_600;
const STEP: Duration = Duration::from_millis(10);

/// Of junk that cannot be paid, this much is from so many funded senders, who promise all that they have each time.
const OVERSPENT: u64 = 10_000;
const OVERSPENDERS: u64 = 500;

/// Its victims are the senders whose address begins with a byte below this: one in sixteen.
const CHOSEN_BELOW: u8 = 16;

/// A batch of junk is sent for this many blocks, well within its validity. Then the next takes its place.
const BATCH_BLOCKS: Height = DEFAULT_REPLAY_WINDOW * 3 / 4;

/// The chain may have run for this long when the load begins.
const LAUNCH_SECONDS: f64 = 120.0;

/// The junk of one flood.
#[derive(Clone, Copy)]
pub(crate) struct Junk {
    flood: Flood,
    chain_id: Hash,
    seed: u64,
    /// Enough to last until the run ends.
    batches: u64,
}

impl Junk {
    pub(crate) fn new(flood: Flood, chain_id: Hash, scenario: &Scenario) -> Self {
        let seconds = LAUNCH_SECONDS + scenario.load_seconds() + scenario.drain_seconds;
        let blocks = (seconds * 1000.0) as u64 / u64::from(scenario.slot_ms);
        Self { flood, chain_id, seed: scenario.seed, batches: blocks.div_ceil(BATCH_BLOCKS) }
    }

    pub(super) fn all(self) -> Vec<Transfer> {
        (0..self.batches * JUNK).into_par_iter().map(|number| self.sign(number)).collect()
    }

    fn sign(self, number: u64) -> Transfer {
        let (batch, number) = (number / JUNK, number % JUNK);
        let (sender, amount) = match self.flood {
            Flood::FundedJunk => (number % ATTACKERS, 1),
            _ if number < OVERSPENT => (number % OVERSPENDERS, BALANCE),
            _ => (ATTACKERS + number, 1),
        };
        let (key, receiver) =
            (attacker_key(self.seed, sender), attacker_key(self.seed, ATTACKERS - 1).address());
        let reference = Reference(u128::from(number).to_le_bytes());
        let expires = batch * BATCH_BLOCKS + DEFAULT_REPLAY_WINDOW;
        key.sign(&self.chain_id, Payment { sender: key.address(), receiver, amount, reference, expires })
    }

    /// Signs the batches after the first on one thread, each while the one before it is being sent.
    fn later_batches(self) -> Receiver<Vec<Transfer>> {
        let (sender, receiver) = mpsc::sync_channel(0);
        let sign = move |batch| (batch * JUNK..(batch + 1) * JUNK).map(|number| self.sign(number)).collect();
        thread::spawn(move || (1..self.batches).try_for_each(|batch| sender.send(sign(batch))));
        receiver
    }
}

/// Wraps a validator, which does its duties except for the chosen senders.
pub(crate) struct Stuffer {
    validator: Validator,
    chain: Arc<Chain>,
    /// A batch of junk, and behind it the victims' transfers that were forwarded to us.
    feed: Vec<Transfer>,
    later_batches: Receiver<Vec<Transfer>>,
    /// The next window, and how much of the feed its leader has had.
    fed: (Window, usize),
    next_step: Time,
}

impl Stuffer {
    pub(crate) fn new(junk: Junk, validator: Validator, chain: Arc<Chain>) -> Self {
        let feed = (0..JUNK).into_par_iter().map(|number| junk.sign(number)).collect();
        let later_batches = junk.later_batches();
        Self { validator, chain, feed, later_batches, fed: (Window::default(), 0), next_step: Time::ZERO }
    }

    fn step(&mut self, window: Window) -> Option<Command> {
        let next = window.plus(1);
        if self.fed.0 != next {
            self.fed = (next, 0);
            let height = self.validator.ledger().tip().height;
            self.feed.extract_if(JUNK as usize.., |victim| victim.payment.expires <= height).for_each(drop);
            if height + DEFAULT_REPLAY_WINDOW >= self.feed[0].payment.expires + BATCH_BLOCKS
                && let Ok(batch) = self.later_batches.try_recv()
            {
                self.feed[..batch.len()].copy_from_slice(&batch);
            }
        }
        let leader = Some(self.chain.leader(next.first())).filter(|&leader| leader != self.validator.id())?;
        let some = &self.feed[self.fed.1..self.feed.len().min(self.fed.1 + TRANSFERS_PER_STEP)];
        self.fed.1 += some.len();
        let forward = |transfers: &[Transfer]| Message::Forward { number: 0, transfers: transfers.to_vec() };
        let messages: Vec<_> = some.chunks(TRANSFERS_PER_MESSAGE).map(forward).collect();
        Some(Command::Send { to: Recipients::One(leader), priority: messages.first()?.priority(), messages })
    }
}

impl Machine for Stuffer {
    fn handle(&mut self, now: Time, mut event: Event, out: &mut Vec<Command>) {
        if let Event::Message { message: Message::Forward { transfers, .. }, .. } = &mut event {
            self.feed.extend(transfers.extract_if(.., |it| it.payment.sender.0[0] < CHOSEN_BELOW));
        }
        self.validator.handle(now, event, out);
        if now >= self.next_step {
            self.next_step = now + STEP;
            let status = self.validator.status(now);
            if status.phase == Phase::Voting {
                out.extend(self.step(status.window));
            }
        }
    }

    fn deadline(&self) -> Time {
        self.next_step.min(self.validator.deadline())
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}
