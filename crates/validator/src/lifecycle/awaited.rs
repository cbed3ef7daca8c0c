//! Finds out whether the epoch of a trusted hash has begun, for an operator may set that too soon.
//!
//! If it has, the committee before it may be retired keys that replay their epoch. So only its own members are asked. Any certificate
//! of theirs shares an honest signer with the 60% that answer, and nobody answers a hello who may have forgotten its votes.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_chain::{Committee, EpochNumber, ValidatorId, epoch_of, quorum};

use super::Calls;
use crate::context::Context;
use crate::{Hello, Message, Welcome};

#[derive(Debug)]
pub(super) struct Awaited {
    pub(super) epoch: EpochNumber,
    committee: Arc<Committee>,
    nonce: u128,
    calls: Calls,
    /// Those that have answered from an earlier epoch.
    earlier: BTreeSet<ValidatorId>,
}

impl Awaited {
    pub(super) fn new(cx: &Context, epoch: EpochNumber, nonce: u128) -> Self {
        let committee = cx.chain.epoch(epoch.into()).expect("its hash has been found").committee.clone();
        let calls = Calls::new(cx.me, committee.size().max(usize::from(cx.me) + 1));
        Self { epoch, committee, nonce, calls, earlier: BTreeSet::new() }
    }

    pub(super) fn on_welcome(&mut self, from: ValidatorId, it: &Welcome) {
        if it.nonce == self.nonce && epoch_of(it.voted.saturating_add(1)) < self.epoch.into() {
            self.earlier.insert(from);
        }
    }

    /// To be called on every tick. Says whether the epoch had certified nothing when we started.
    pub(super) fn advance(&mut self, cx: &mut Context, has_confirmed_log: bool) -> bool {
        let earlier = self.earlier.iter().copied().chain(has_confirmed_log.then_some(cx.me));
        if self.committee.reaches(earlier.map(|id| self.committee.stake(id)).sum(), quorum::CERTIFICATE) {
            return true;
        }
        let is_wanted = |id| self.committee.contains(id) && !self.earlier.contains(&id);
        for peer in self.calls.next(cx.now, cx.spaced(cx.timing.hello_interval), is_wanted) {
            cx.effects.send(peer, Message::Hello(Box::new(Hello::for_barrier(self.nonce))));
        }
        false
    }
}
