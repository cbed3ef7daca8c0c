//! A transfer whose client is waiting, and the answers that it can get.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_api::Code;
use tidewater_chain::{Block, FinalityProof, Hash, Receipt, Signature, Transfer, TransferId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::Seat;
use crate::asker::Asker;

pub(crate) struct Waiter {
    pub(crate) id: TransferId,
    /// Boxed, for a waiter moves through several queues, each of which would keep room for it.
    pub(crate) transfer: Box<Transfer>,
    /// Its line in a stream. A transfer that came alone has none, and is also told when it is pending.
    pub(crate) line: Option<u64>,
    pub(crate) arrived: Instant,
    pub(crate) asker: Asker,
    /// Bounded by the seats.
    pub(crate) client: mpsc::UnboundedSender<Answer>,
    pub(crate) seat: Seat,
    /// Whether the machine has admitted it. From then on it may be paid, whatever happens here.
    pub(crate) is_taken: bool,
    pub(crate) if_unpayable: IfUnpayable,
}

/// What becomes of a client whose transfer turns out to be unpayable after it was taken.
pub(crate) enum IfUnpayable {
    IsTold,
    /// It knows no word for that, so it waits for a receipt or the expiry. Such a wait takes a permit.
    Waits(Option<OwnedSemaphorePermit>),
}

pub(crate) struct Answer {
    pub(crate) id: Option<TransferId>,
    pub(crate) line: Option<u64>,
    pub(crate) outcome: Outcome,
    /// Held until the socket has taken the answer.
    pub(crate) seat: Option<Seat>,
}

impl Answer {
    /// For a line that is no transfer.
    pub(crate) fn unreadable(line: u64, code: Code, seat: Seat) -> Self {
        Self { id: None, line: Some(line), outcome: Outcome::rejected(code), seat: Some(seat.answered()) }
    }
}

pub(crate) enum Outcome {
    Pending,
    Final(Placed),
    Expired,
    Rejected {
        code: Code,
        retry_after: Option<Duration>,
    },
    /// It was taken, and for this reason there is no saying what becomes of it.
    Undecided(Code),
}

impl Outcome {
    pub(crate) fn rejected(code: Code) -> Self {
        Self::Rejected { code, retry_after: code.is_transient().then_some(crate::backend::RETRY_AFTER) }
    }

    fn was_in_vain(&self) -> bool {
        match self {
            Self::Pending => false,
            // It was final before it came.
            Self::Final(placed) => placed.final_at.is_none(),
            Self::Expired => true,
            Self::Rejected { code, .. } | Self::Undecided(code) => !code.is_transient(),
        }
    }

    /// Its label in the metrics.
    pub(crate) fn name(&self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Final(_) => "final",
            Self::Expired => "expired",
            Self::Rejected { code, .. } | Self::Undecided(code) => code.name(),
        }
    }
}

/// Where a transfer is in a final block. It does not hold the block, so a slow reader pins little memory.
pub(crate) struct Placed {
    pub(crate) proof: Arc<FinalityProof>,
    pub(crate) index: u32,
    pub(crate) path: Vec<Hash>,
    /// The block's signature, if its sender signed the payment twice and the client sent the other one.
    pub(crate) signature: Option<Signature>,
    /// When the block became final, if the client was waiting then.
    pub(crate) final_at: Option<Instant>,
}

impl Placed {
    pub(super) fn new(sent: &Transfer, block: &Block, proof: &Arc<FinalityProof>, index: usize) -> Self {
        Self::with_path(
            sent,
            &block.body().transfers()[index],
            proof,
            index as u32,
            block.body().tree().path(index),
        )
    }

    /// `held` is the transfer as the block has it.
    pub(super) fn with_path(
        sent: &Transfer,
        held: &Transfer,
        proof: &Arc<FinalityProof>,
        index: u32,
        path: Vec<Hash>,
    ) -> Self {
        let signature = Some(held.signature).filter(|held| *held != sent.signature);
        Self { proof: proof.clone(), index, path, signature, final_at: None }
    }

    pub(crate) fn into_receipt(self, sent: Transfer) -> Receipt {
        let transfer = Transfer { signature: self.signature.unwrap_or(sent.signature), ..sent };
        Receipt { transfer, index: self.index, path: self.path, block: Arc::unwrap_or_clone(self.proof) }
    }
}

impl Waiter {
    /// Gives the last answer. The client may have left.
    pub(super) fn answer(self, outcome: Outcome) {
        let outcome = match outcome {
            Outcome::Rejected { code, .. } if self.is_taken => Outcome::Undecided(code),
            other => other,
        };
        if outcome.was_in_vain() {
            self.seat.reputation.lower();
        }
        let _ = self.client.send(Answer {
            id: Some(self.id),
            line: self.line,
            outcome,
            seat: Some(self.seat.answered()),
        });
    }

    /// Whether it waits on, now that its transfer is unpayable.
    pub(super) fn stays(&mut self, permits: &Arc<Semaphore>) -> bool {
        let IfUnpayable::Waits(permit) = &mut self.if_unpayable else { return false };
        *permit = permit.take().or_else(|| permits.clone().try_acquire_owned().ok());
        permit.as_ref().inspect(|_| self.seat.reputation.lower()).is_some()
    }

    /// The machine has taken the transfer. A copy of one that waits already costs its sender nothing, and so is held against it.
    pub(super) fn admit(&mut self, is_new: bool) {
        self.is_taken = true;
        if is_new {
            self.seat.reputation.raise()
        } else {
            self.seat.reputation.lower()
        }
        if self.line.is_none() {
            let _ = self.client.send(Answer {
                id: Some(self.id),
                line: None,
                outcome: Outcome::Pending,
                seat: None,
            });
        }
    }
}
