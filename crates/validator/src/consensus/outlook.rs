//! What the votes and certificates so far say of the chain.

use std::time::Duration;

use tidewater_chain::{Claim, Slot, ValidatorId, Vote, Window, quorum};
use tidewater_votor::Votor;

use crate::Time;
use crate::context::Context;
use crate::progress::Progress;

/// What has come of a slot's block.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Arriving {
    /// No valid block can come of it.
    pub(crate) is_hopeless: bool,
    /// We have seen its seal.
    pub(crate) is_sealed: bool,
    /// When its highest slice was first heard of, and whether that is the last.
    pub(crate) latest_slice: Option<(Time, bool)>,
    /// We hold it and lack only its words, which a healthy network would have brought by now.
    pub(crate) are_words_overdue: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Outlook<'a> {
    pub(super) votor: &'a Votor,
    pub(super) progress: &'a Progress,
}

impl Outlook<'_> {
    /// A slot that is past its deadline may need the fallback votes, and for those each validator must see the first round
    /// for itself (Definition 16). Or its collectors may be gone. Before then it is only late, and more datagrams would
    /// make it later.
    pub(super) fn relies_on_collectors(self, cx: &Context) -> bool {
        self.has_waited_under(cx, cx.timing.slot + cx.timing.late + cx.queue)
    }

    /// Whether collectors are in use, and the chain has not waited so long for its next certificate.
    pub(super) fn has_waited_under(self, cx: &Context, limit: Duration) -> bool {
        cx.has_collectors(self.votor.committee())
            && (self.progress.waited(cx.now) < limit || self.votor.is_certified(self.progress.awaited()))
    }

    pub(super) fn is_doubtful(self, slot: Slot) -> bool {
        self.votor.first_vote(slot) == Some(Vote::Skip(slot)) || self.votor.is_skip_certified(slot)
    }

    /// Whether we have voted to skip `slot`, and only a block is certified there.
    pub(super) fn is_overruled(self, slot: Slot) -> bool {
        self.votor.first_vote(slot) == Some(Vote::Skip(slot))
            && self.votor.is_certified(slot)
            && !self.votor.is_skip_certified(slot)
    }

    pub(super) fn has_voted_skip(self, voter: ValidatorId, slot: Slot) -> bool {
        self.votor.votes_of(voter, slot).iter().any(|signed| signed.vote == Vote::Skip(slot))
    }

    pub(super) fn is_notarized(self, slot: Slot) -> bool {
        self.votor.certificates(slot).any(|it| matches!(it.claim, Claim::Notar(_)))
    }

    /// Whether a block is notarized in `slot`, and nobody at all has voted to skip that.
    pub(super) fn is_unopposed(self, slot: Slot) -> bool {
        self.is_notarized(slot) && self.votor.skip_stake(slot) == 0
    }

    /// Whether an earlier block of its window has needed fallback votes, and an honest validator will not vote in `slot`. A
    /// block there is unlikely to be notarized either, and only a later window can make it final.
    pub(super) fn is_divided(self, slot: Slot) -> bool {
        let has_fallen_back =
            |slot| self.votor.certificates(slot).any(|it| matches!(it.claim, Claim::NotarFallback(_)));
        self.votor.committee().reaches(self.votor.skip_stake(slot), quorum::SOME_HONEST)
            && (Window::of(slot).first()..slot).any(has_fallen_back)
    }

    /// Whether to follow those who have given up on `slot`. While a fifth is down, its skip certificate needs us too.
    /// Over 40% leave too few to notarize a block.
    pub(super) fn is_abandoned(self, slot: Slot) -> bool {
        self.votor.committee().exceeds(self.votor.skip_stake(slot), quorum::SOME_ALIVE)
    }
}
