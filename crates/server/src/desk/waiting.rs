//! Holds pending transfers until a final block includes them or passes their last height, or the machine drops them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::future::OptionFuture;
use smallvec::SmallVec;
use tidewater_api::Code;
use tidewater_chain::{Batch, Block, Height, SharedProof, TransferId};
use tidewater_ledger::Rejection;
use tidewater_validator::Admission;
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, interval, sleep_until};

use super::intake::RATION_TICKET;
use super::settle::settle;
use super::{IfUnpayable, Intake, MAX_BATCH, Outcome, Placed, Seats, Waiter};
use crate::progress::{Notice, Notices};
use crate::service::Service;

/// Clients that have left are forgotten this often, and at every block while no more transfers than this wait. A backlog must not
/// make each block dearer.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const SWEPT_AT_EVERY_BLOCK: usize = 4_096;

/// For a while after a transfer was called busy, the rest queue for blocks anyway, and the processor is what is scarce.
const BUSY_FOR: Duration = Duration::from_millis(500);

/// So many seats may be kept by transfers that are unpayable. They cost their senders nothing.
const MOST_UNPAYABLE: usize = 16_384;

/// They are offered to the machine again once in so many blocks, for their funds may have come.
const RETRY_BLOCKS: Height = 8;

struct Waiting {
    node: Arc<Service>,
    pending: HashMap<TransferId, SmallVec<[Waiter; 1]>>,
    /// The last block that was searched for them.
    height: Height,
    /// None of them has a lower last height.
    first_expiry: Height,
    unpayable: Arc<Semaphore>,
}

pub(super) async fn serve(intake: Arc<Intake>, seats: Seats, mut notices: Notices) {
    let unpayable = Semaphore::new(MOST_UNPAYABLE).into();
    let mut waiting = Waiting {
        node: intake.node.clone(),
        pending: HashMap::default(),
        height: 0,
        first_expiry: Height::MAX,
        unpayable,
    };
    let mut sweeps = interval(SWEEP_INTERVAL);
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    // `None` while the machine is being asked, for two answers close together would give the same room twice.
    let mut rationed_at = Some(Instant::now());
    loop {
        let ask_at = rationed_at.zip(intake.ration_time()).map(|(at, time)| at + time);
        tokio::select! {
            Some(()) = OptionFuture::from(ask_at.map(|at| sleep_until(at.into()))) => {
                rationed_at = (!intake.ask_for_ration()).then(Instant::now);
            }
            notice = notices.recv() => match notice {
                Some(Notice::Admitted { ticket: RATION_TICKET, ration, used, .. }) => {
                    intake.on_used(used);
                    intake.on_ration(ration);
                    rationed_at = Some(Instant::now());
                }
                Some(Notice::Admitted { ticket, verdicts, unhurried_until, is_full, ration, used }) => {
                    // First, or the room that these took would be free for a moment.
                    intake.on_used(used);
                    let waiters = intake.redeem(ticket);
                    let is_busy = intake.on_verdicts(&waiters, &verdicts, is_full.then_some(ration));
                    intake.take_time(if is_busy { Instant::now() + BUSY_FOR } else { unhurried_until });
                    waiting.judge(waiters.into_iter().zip(verdicts));
                }
                Some(Notice::Final { block, proof, at }) => {
                    waiting.answer(&block, &proof, at);
                    seats.follow(waiting.node.chain.rules(block.header().slot));
                    waiting.node.registers.keep(block.header(), block.register());
                    if waiting.height % RETRY_BLOCKS == 1 {
                        waiting.retry_unpayable(&intake);
                    }
                    if waiting.first_expiry <= waiting.height || waiting.pending.len() <= SWEPT_AT_EVERY_BLOCK {
                        waiting.sweep();
                    }
                }
                Some(Notice::Dropped(verdicts)) => waiting.dismiss(verdicts),
                Some(Notice::DroppedAll(verdict)) => {
                    waiting.dismiss(waiting.pending.keys().map(|&id| (id, verdict)).collect());
                }
                None => return,
            },
            _ = sweeps.tick(), if !waiting.pending.is_empty() => waiting.sweep(),
        }
    }
}

impl Waiting {
    fn judge(&mut self, verdicts: impl IntoIterator<Item = (Waiter, Admission)>) {
        let mut settled = BTreeMap::<Height, Vec<Waiter>>::new();
        for (mut waiter, verdict) in verdicts {
            match verdict {
                Admission::Pending => {
                    self.first_expiry = self.first_expiry.min(waiter.transfer.payment.last_height());
                    let waiters = self.pending.entry(waiter.id).or_default();
                    waiter.admit(waiters.is_empty());
                    waiters.push(waiter);
                }
                Admission::Settled { height } => settled.entry(height).or_default().push(waiter),
                Admission::TooEarly => waiter.answer(Outcome::rejected(Code::TooEarly)),
                Admission::ZeroAmount => waiter.answer(Outcome::rejected(Code::ZeroAmount)),
                Admission::UnsafeReceiver => waiter.answer(Outcome::rejected(Code::UnsafeReceiver)),
                Admission::InsufficientFunds => waiter.answer(Outcome::rejected(Code::InsufficientFunds)),
                Admission::BelowLeastBalance => waiter.answer(Outcome::rejected(Code::BelowLeastBalance)),
                Admission::Declined(rejection) => waiter.answer(Outcome::rejected(code_of(rejection))),
                Admission::CatchingUp => waiter.answer(Outcome::rejected(Code::CatchingUp)),
                Admission::Banned => waiter.answer(Outcome::rejected(Code::Banned)),
                Admission::Busy { retry_after } => {
                    // Only a transfer that is signed and funded is told this.
                    waiter.seat.reputation.raise();
                    waiter.answer(Outcome::Rejected { code: Code::Busy, retry_after: Some(retry_after) });
                }
            }
        }
        for (height, waiters) in settled {
            tokio::spawn(settle(self.node.clone(), height, waiters));
        }
    }

    fn answer(&mut self, block: &Block, proof: &SharedProof, at: Instant) {
        self.height = block.header().height;
        if self.pending.is_empty() || block.body().ids().is_empty() {
            return;
        }
        let proof = &proof.whole();
        for (index, id) in block.body().ids().iter().enumerate() {
            for waiter in self.pending.remove(id).into_iter().flatten() {
                self.node.metrics.submit_to_final.observe((at - waiter.arrived).as_secs_f64());
                let placed =
                    Placed { final_at: Some(at), ..Placed::new(&waiter.transfer, block, proof, index) };
                waiter.answer(Outcome::Final(placed));
            }
        }
    }

    /// Without an answer they would keep their seats until they expire.
    fn dismiss(&mut self, verdicts: Vec<(TransferId, Admission)>) {
        for (id, verdict) in verdicts {
            let is_unpayable = matches!(
                verdict,
                Admission::InsufficientFunds | Admission::BelowLeastBalance | Admission::Declined(_)
            );
            let mut leaving = Vec::new();
            for mut waiter in self.pending.remove(&id).unwrap_or_default() {
                match is_unpayable && waiter.stays(&self.unpayable) {
                    true => self.pending.entry(id).or_default().push(waiter),
                    false => leaving.push((waiter, verdict)),
                }
            }
            self.judge(leaving);
        }
    }

    fn retry_unpayable(&self, intake: &Intake) {
        if self.unpayable.available_permits() == MOST_UNPAYABLE {
            return;
        }
        let is_held = |it: &&Waiter| matches!(it.if_unpayable, IfUnpayable::Waits(Some(_)));
        let held = Vec::from_iter(self.pending.values().filter_map(|waiters| waiters.iter().find(is_held)));
        for some in held.chunks(MAX_BATCH) {
            let (ids, transfers) = some.iter().map(|it| (it.id, *it.transfer)).unzip();
            intake.offer_again(Batch::with_ids(ids, transfers));
        }
    }

    fn sweep(&mut self) {
        let mut overdue = Vec::new();
        self.first_expiry = Height::MAX;
        self.pending.retain(|_, waiters| {
            waiters.retain(|waiter| !waiter.client.is_closed());
            // They have one id, and so one last height.
            match waiters.first().map(|waiter| waiter.transfer.payment.last_height()) {
                Some(expires) if expires <= self.height => overdue.extend(waiters.drain(..)),
                Some(expires) => self.first_expiry = self.first_expiry.min(expires),
                None => {}
            }
            !waiters.is_empty()
        });
        if !overdue.is_empty() {
            tokio::spawn(settle(self.node.clone(), self.height, overdue));
        }
    }
}

fn code_of(rejection: Rejection) -> Code {
    match rejection {
        Rejection::TooManyAccounts => Code::TooManyAccounts,
        Rejection::AboveMaxSupply => Code::AboveMaxSupply,
        Rejection::SenderFrozen => Code::SenderFrozen,
        Rejection::ReceiverFrozen => Code::ReceiverFrozen,
        Rejection::NotGuardian => Code::NotGuardian,
        Rejection::FrozenSince => Code::FrozenSince,
        Rejection::TooManyFrozen => Code::TooManyFrozen,
        Rejection::FormerIssuer => Code::FormerIssuer,
        Rejection::IssuerToItself => Code::IssuerToItself,
        _ => Code::InsufficientFunds,
    }
}
