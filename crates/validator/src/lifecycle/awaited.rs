//! Finds out whether the epoch of a trusted hash has begun, for an operator may set that too soon.
//!
//! If it has, the committee before it may be retired keys that replay their epoch. So only its own members are asked. Any certificate
//! of theirs shares an honest signer with the 60% that answer, and nobody answers a hello who may have forgotten its votes.

use std::sync::Arc;

use tidewater_chain::{Committee, EpochNumber, ValidatorId, epoch_of, quorum};

use crate::context::Context;
use crate::poll::Poll;
use crate::{Hello, Welcome};

#[derive(Debug)]
pub(super) struct Awaited {
    pub(super) epoch: EpochNumber,
    committee: Arc<Committee>,
    nonce: u128,
    /// Those that have answered from an earlier epoch.
    earlier: Poll,
}

impl Awaited {
    pub(super) fn new(cx: &Context, epoch: EpochNumber, nonce: u128) -> Self {
        let committee = cx.chain.epoch(epoch.into()).expect("its hash has been found").committee.clone();
        Self { epoch, nonce, earlier: Poll::new(cx, &committee), committee }
    }

    pub(super) fn on_welcome(&mut self, from: ValidatorId, it: &Welcome) {
        if it.nonce == self.nonce && epoch_of(it.voted.saturating_add(1)) < self.epoch.into() {
            *self.earlier.answer_mut(from) = Some(());
        }
    }

    /// To be called on every tick. Says whether the epoch had certified nothing when we started.
    pub(super) fn advance(&mut self, cx: &mut Context, has_confirmed_log: bool) -> bool {
        let ours = if has_confirmed_log { self.committee.stake(cx.me) } else { 0 };
        if self.committee.reaches(self.earlier.stake(&self.committee, |_| true) + ours, quorum::CERTIFICATE) {
            return true;
        }
        self.earlier.ask(cx, &self.committee, &Hello::for_barrier(self.nonce));
        false
    }
}
