//! Comes by a sum of words for one block: makes one of those that it is given, or takes a peer's.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_chain::{Aggregate, BlockId, Committee, Stake, ValidatorId, quorum};

use crate::Job;
use crate::context::Context;
use crate::peers::Peers;
use crate::policy::consensus::{WORD_SEARCHES, WORDS_SEARCHED};
use crate::word_check::{Finding, Task, Word, WordCheck};

#[derive(Debug)]
pub(crate) struct Sums {
    committee: Arc<Committee>,
    sum: Option<Aggregate>,
    /// Words that nobody has looked at, and those that a sum or a search has passed.
    unchecked: Heap,
    good: Heap,
    is_summing: bool,
    /// A sum of ours has failed, so no word goes into another unsearched.
    is_wary: bool,
    searches: usize,
    /// One from each peer, or a forged one could keep a good one out. They are checked one at a time.
    offered: BTreeMap<ValidatorId, Aggregate>,
    is_checking_offer: bool,
}

/// Words, and their stake.
#[derive(Debug, Default)]
struct Heap {
    words: Vec<Word>,
    stake: Stake,
}

impl Heap {
    fn add(&mut self, committee: &Committee, words: &[Word]) {
        self.stake += stake_of(committee, words);
        self.words.extend(words);
    }

    /// Takes the heaviest, for a search costs the same for every word, and liars may be most of the heads.
    fn take(&mut self, committee: &Committee, count: usize) -> Vec<Word> {
        self.words.sort_by_key(|&(witness, _)| committee.stake(witness));
        let taken = self.words.split_off(self.words.len().saturating_sub(count));
        self.stake -= stake_of(committee, &taken);
        taken
    }
}

fn stake_of(committee: &Committee, words: &[Word]) -> Stake {
    words.iter().map(|&(witness, _)| committee.stake(witness)).sum()
}

impl Sums {
    pub(crate) fn new(committee: Arc<Committee>) -> Self {
        Self {
            committee,
            sum: None,
            unchecked: Heap::default(),
            good: Heap::default(),
            is_summing: false,
            is_wary: false,
            searches: 0,
            offered: BTreeMap::new(),
            is_checking_offer: false,
        }
    }

    pub(crate) fn sum(&self) -> Option<&Aggregate> {
        self.sum.as_ref()
    }

    /// Whether we lack the sum, and have met bad words on the way to it.
    pub(crate) fn is_spoilt(&self) -> bool {
        self.is_wary
    }

    /// Takes each witness's word once at most.
    pub(crate) fn on_word(&mut self, cx: &mut Context, block: BlockId, word: Word) {
        if self.sum.is_none() {
            self.unchecked.add(&self.committee, &[word]);
            self.check_words(cx, block);
        }
    }

    pub(crate) fn on_offer(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        block: BlockId,
        from: ValidatorId,
        sum: Aggregate,
    ) {
        if self.sum.is_none() {
            self.offered.insert(from, sum);
            self.check_offer(cx, peers, block);
        }
    }

    /// Says whether we have a sum now, and had none.
    pub(crate) fn on_checked(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        block: BlockId,
        finding: Finding,
    ) -> bool {
        match finding {
            _ if self.sum.is_some() => return false,
            Finding::Decided(sum) => {
                *self = Self { sum: Some(sum), ..Self::new(self.committee.clone()) };
                return true;
            }
            Finding::Short(words) => {
                self.is_summing = false;
                self.good.add(&self.committee, &words);
            }
            Finding::Spoilt(words) => {
                (self.is_summing, self.is_wary) = (false, true);
                self.unchecked.add(&self.committee, &words);
            }
            Finding::Searched { good, .. } => {
                self.searches = self.searches.saturating_sub(1);
                self.good.add(&self.committee, &good);
            }
            Finding::Forged(_) => self.is_checking_offer = false,
        }
        self.check_words(cx, block);
        self.check_offer(cx, peers, block);
        false
    }

    fn check_words(&mut self, cx: &mut Context, block: BlockId) {
        let decides = |stake| self.committee.reaches(stake, quorum::CERTIFICATE);
        // Words are tried as they come, so that a search need not wait for the farthest witnesses, nor go through the nearest.
        // Each try costs a pairing, so it takes as many as have passed so far.
        let is_due = self.unchecked.words.len() >= WORDS_SEARCHED.max(self.good.words.len())
            || decides(self.good.stake + self.unchecked.stake);
        let is_enough = decides(self.good.stake);
        if !self.is_summing && (is_enough || (is_due && !self.is_wary)) {
            self.is_summing = true;
            let heap = if is_enough { &mut self.good } else { &mut self.unchecked };
            run(cx, block, Task::Sum(std::mem::take(heap).words));
        }
        while self.is_wary && !self.is_summing && self.searches < WORD_SEARCHES && self.unchecked.stake > 0 {
            self.searches += 1;
            let words = self.unchecked.take(&self.committee, WORDS_SEARCHED);
            run(cx, block, Task::Search(words));
        }
    }

    /// The next is drawn by stake, so forgers gain nothing by being many, or first.
    fn check_offer(&mut self, cx: &mut Context, peers: &Peers, block: BlockId) {
        if self.is_checking_offer || self.offered.is_empty() {
            return;
        }
        let drawn = peers.trusted().only(|peer| self.offered.contains_key(&peer)).draw(&mut cx.rng, 1);
        if let Some((from, sum)) = drawn.first().and_then(|peer| self.offered.remove_entry(peer)) {
            self.is_checking_offer = true;
            run(cx, block, Task::Offer(from, sum));
        }
    }
}

fn run(cx: &mut Context, block: BlockId, task: Task) {
    cx.effects.run(Job::Words(Box::new(WordCheck { block, task })));
}
