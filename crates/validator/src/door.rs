//! The one door that every block, snapshot and end of an epoch must pass before the ledger goes by it.
//!
//! Signatures are enough until their committee has retired. From then on something must tie what they name to the present:
//! parent hashes that lead down from a block which has passed, or the word of present members who include an honest one.
//! `docs/design/epochs.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{BlockId, EpochNumber, Finality, Hash, Slot, ValidatorId, quorum};

use crate::blocks::Blocks;
use crate::context::Context;
use crate::policy::blocks::MAX_PROVEN;
use crate::poll::Poll;
use crate::{Note, Time};

/// What no hash can tie, for one who has nothing of the present yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    /// Which block ended an epoch.
    End,
    /// The state in a snapshot.
    Snapshot,
}

/// What a retired committee may have signed for this `slot`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Statement {
    pub(crate) subject: Subject,
    pub(crate) slot: Slot,
    pub(crate) hash: Hash,
}

/// The asking of the node's sources, which may know of epochs that have passed while nothing became final here.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Survey {
    NoSources,
    DoneAt(Time),
    Awaited,
}

pub(crate) struct Door {
    /// The epoch that had begun when all that is held was last judged.
    begun: EpochNumber,
    survey: Survey,
    /// When the last sign came that the chain goes on.
    news_at: Time,
    /// Good certificates that have not passed. A true block keeps its own once it is tied.
    waiting: BTreeMap<BlockId, Finality>,
    /// What each peer has last shown us. An honest one shows only what has passed its own door.
    words: BTreeMap<(Subject, ValidatorId), Hash>,
    /// The subjects whose last word was not enough.
    open_questions: BTreeSet<Subject>,
    poll: Option<Poll>,
}

impl Door {
    /// A node asks its sources before it starts.
    pub(crate) fn new(has_sources: bool) -> Self {
        let (waiting, words, open_questions) = Default::default();
        let survey = if has_sources { Survey::DoneAt(Time::ZERO) } else { Survey::NoSources };
        Self { begun: 0, survey, news_at: Time::ZERO, waiting, words, open_questions, poll: None }
    }

    /// Gives the epoch that had begun before, if another has now.
    pub(crate) fn poll_begun(&mut self, cx: &Context) -> Option<EpochNumber> {
        let before = std::mem::replace(&mut self.begun, cx.chain.begun().number);
        (before != self.begun).then(|| {
            self.poll = None;
            before
        })
    }

    /// To be called with each sign that the chain has gone beyond a ledger that has stood since `tip_since`.
    pub(crate) fn on_news(&mut self, cx: &mut Context, tip_since: Time) {
        // A block that had passed before a pause moves the ledger after it, and says nothing of the time between.
        let in_touch_at = tip_since.min(std::mem::replace(&mut self.news_at, cx.now));
        if matches!(self.survey, Survey::DoneAt(at) if cx.now >= at.max(in_touch_at) + cx.chain.long_absence())
        {
            self.survey = Survey::Awaited;
            cx.effects.note(Note::OutOfTouch);
        }
    }

    pub(crate) fn on_surveyed(&mut self, now: Time) {
        if self.awaits_survey() {
            self.survey = Survey::DoneAt(now);
        }
    }

    pub(crate) fn awaits_survey(&self) -> bool {
        self.survey == Survey::Awaited
    }

    /// Whether good certificates of `block` count.
    pub(crate) fn admits_block(&self, cx: &Context, blocks: &Blocks, block: BlockId) -> bool {
        !self.awaits_survey() && (!cx.is_retired(block.slot) || blocks.held().is_tied(block))
    }

    /// Whether good signatures for `it` count.
    pub(crate) fn admits(&self, cx: &Context, it: Statement) -> bool {
        let committee = &cx.chain.begun().committee;
        let agrees = |&peer: &ValidatorId| self.words.get(&(it.subject, peer)) == Some(&it.hash);
        let stake = || committee.ids().filter(agrees).map(|peer| committee.stake(peer)).sum();
        !self.awaits_survey() && (!cx.is_retired(it.slot) || committee.reaches(stake(), quorum::SOME_HONEST))
    }

    /// Takes the word of `peer`, and says whether `it` is worth checking.
    pub(crate) fn on_word(&mut self, cx: &Context, peer: ValidatorId, it: Statement) -> bool {
        self.words.insert((it.subject, peer), it.hash);
        let is_admitted = self.admits(cx, it);
        match is_admitted {
            true => self.open_questions.remove(&it.subject),
            false => self.open_questions.insert(it.subject),
        };
        is_admitted
    }

    pub(crate) fn is_open_question(&self, subject: Subject) -> bool {
        self.open_questions.contains(&subject)
    }

    /// The next few present members to ask for their word.
    pub(crate) fn next_to_ask(&mut self, cx: &Context) -> Vec<ValidatorId> {
        let committee = &cx.chain.begun().committee;
        let poll = self.poll.get_or_insert_with(|| Poll::new(cx, committee));
        poll.call(cx, cx.spaced(cx.timing.hello_interval), |id, _| committee.contains(id))
    }

    /// Keeps the good certificates of a `block` that has not passed. The lowest are needed first.
    pub(crate) fn keep_waiting(&mut self, block: BlockId, finality: Finality) {
        if !matches!(self.waiting.get(&block), Some(Finality::OneRound(_))) {
            self.waiting.insert(block, finality);
        }
        if self.waiting.len() > MAX_PROVEN {
            self.waiting.pop_last();
        }
    }

    /// Those that have passed by now.
    pub(crate) fn take_admitted(&mut self, cx: &Context, blocks: &Blocks) -> Vec<(BlockId, Finality)> {
        let mut waiting = std::mem::take(&mut self.waiting);
        let is_settled = |&block: &BlockId| block.slot <= cx.tip_slot || self.admits_block(cx, blocks, block);
        let settled = Vec::from_iter(waiting.extract_if(.., |block, _| is_settled(block)));
        self.waiting = waiting;
        settled
    }
}
