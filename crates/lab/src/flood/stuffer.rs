//! A validator that fills each next leader's queue with junk, and then hands it the transfers that it wants kept out.

use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use tidewater_chain::{Chain, Hash, MAX_VALIDITY_BLOCKS, Payment, Reference, Transfer, Window};
use tidewater_validator::{
    Command, Event, Machine, Message, Phase, Recipients, TRANSFERS_PER_MESSAGE, Time, Validator,
};

use super::Flood;
use crate::plan::accounts::{ATTACKERS, BALANCE, attacker_key};

/// More than a leader has room for, and at a pace that brings all of it within a window.
const JUNK: u64 = 120_000;
const TRANSFERS_PER_STEP: usize = 1_600;
const STEP: Duration = Duration::from_millis(10);

/// Of junk that cannot be paid, this much is from so many funded senders, who promise all that they have each time.
const OVERSPENT: u64 = 10_000;
const OVERSPENDERS: u64 = 500;

/// Its victims are the senders whose address begins with a byte below this: one in sixteen.
const CHOSEN_BELOW: u8 = 16;

/// The junk that `flood` names. It is signed once, so it is valid for the chain's first 256 blocks.
pub(super) fn junk(flood: Flood, chain_id: &Hash, seed: u64) -> Vec<Transfer> {
    let sign = |number: u64| {
        let (sender, amount) = match flood {
            Flood::FundedJunk => (number % ATTACKERS, 1),
            _ if number < OVERSPENT => (number % OVERSPENDERS, BALANCE),
            _ => (ATTACKERS + number, 1),
        };
        let (key, receiver) = (attacker_key(seed, sender), attacker_key(seed, ATTACKERS - 1).address());
        let (reference, expires) = (Reference(u128::from(number).to_le_bytes()), MAX_VALIDITY_BLOCKS);
        key.sign(chain_id, Payment { sender: key.address(), receiver, amount, reference, expires })
    };
    (0..JUNK).into_par_iter().map(sign).collect()
}

/// Wraps a validator, which does its duties except for the chosen senders.
pub(crate) struct Stuffer {
    validator: Validator,
    chain: Arc<Chain>,
    /// The junk, and behind it the victims' transfers that were forwarded to us.
    feed: Vec<Transfer>,
    /// The next window, and how much of the feed its leader has had.
    fed: (Window, usize),
    next_step: Time,
}

impl Stuffer {
    pub(crate) fn new(flood: Flood, validator: Validator, chain: Arc<Chain>, seed: u64) -> Self {
        let feed = junk(flood, &chain.id(), seed);
        Self { validator, chain, feed, fed: (Window::default(), 0), next_step: Time::ZERO }
    }

    fn step(&mut self, window: Window) -> Option<Command> {
        let next = window.plus(1);
        if self.fed.0 != next {
            self.fed = (next, 0);
            let height = self.validator.ledger().tip().height;
            self.feed.extract_if(JUNK as usize.., |victim| victim.payment.expires <= height).for_each(drop);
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
