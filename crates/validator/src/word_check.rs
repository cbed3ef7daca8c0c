//! Checks of the witnesses' signatures, as jobs that run away from the voting.

use tidewater_chain::{
    Aggregate, BlockId, Hash, Slot, ValidatorId, Verifier, VoteSignature, Window, quorum, word_digest,
};

/// A witness, and its signature.
pub(crate) type Word = (ValidatorId, VoteSignature);

/// A pre-vote against `window` is a word for this, which no header hashes to.
pub(crate) fn no_block(window: Window) -> BlockId {
    BlockId { slot: window.first(), hash: Hash::ZERO }
}

/// Words for one block to be summed or searched, or a peer's sum to be checked.
#[derive(Debug)]
pub struct WordCheck {
    pub(crate) block: BlockId,
    pub(crate) task: Task,
}

#[derive(Debug)]
pub(crate) enum Task {
    Sum(Vec<Word>),
    Search(Vec<Word>),
    Offer(ValidatorId, Aggregate),
}

/// What came of a [`WordCheck`].
#[derive(Debug)]
pub struct WordsChecked {
    pub(crate) block: BlockId,
    pub(crate) finding: Finding,
}

#[derive(Debug)]
pub(crate) enum Finding {
    /// A good sum, of enough of the stake.
    Decided(Aggregate),
    /// These words add up, but are too few.
    Short(Vec<Word>),
    /// These words do not add up, and it takes a search to say why.
    Spoilt(Vec<Word>),
    /// What is `good` adds up, as long as it stays together.
    Searched { good: Vec<Word>, forgers: Vec<ValidatorId> },
    /// This peer's sum is bad.
    Forged(ValidatorId),
}

impl WordCheck {
    /// A search is long, and must not hold up the votes.
    pub(crate) fn is_search(&self) -> bool {
        matches!(self.task, Task::Search(_))
    }

    pub(crate) fn run(self, verifier: &dyn Verifier) -> WordsChecked {
        let (block, chain) = (self.block, verifier.chain());
        let (digest, committee) = (word_digest(&chain.id(), block), chain.committee(block.slot));
        let is_enough = |sum: &Aggregate| {
            committee.knows(&sum.signers)
                && committee.reaches(committee.stake_of(&sum.signers), quorum::CERTIFICATE)
        };
        let is_good = |sum: &Aggregate| verifier.check_attested(block.slot, &digest, sum);
        let finding = match self.task {
            Task::Sum(words) => match add_up(verifier, block.slot, &words).filter(is_good) {
                Some(sum) if is_enough(&sum) => Finding::Decided(sum),
                Some(_) => Finding::Short(words),
                None => Finding::Spoilt(words),
            },
            Task::Search(mut words) => {
                let mut forgers = verifier.find_bad_attestations(block.slot, &digest, &words);
                words.retain(|(witness, _)| !forgers.contains(witness));
                confirm(verifier, block.slot, &digest, &words, &mut forgers);
                words.retain(|(witness, _)| !forgers.contains(witness));
                Finding::Searched { good: words, forgers }
            }
            Task::Offer(_, sum) if is_enough(&sum) && is_good(&sum) => Finding::Decided(sum),
            Task::Offer(from, _) => Finding::Forged(from),
        };
        WordsChecked { block, finding }
    }
}

impl WordsChecked {
    pub(crate) fn is_of_suspicions(&self) -> bool {
        self.block == no_block(Window::of(self.block.slot))
    }

    pub(crate) fn forgers(&self) -> &[ValidatorId] {
        match &self.finding {
            Finding::Searched { forgers, .. } => forgers,
            Finding::Forged(forger) => std::slice::from_ref(forger),
            Finding::Decided(_) | Finding::Short(_) | Finding::Spoilt(_) => &[],
        }
    }
}

fn add_up(verifier: &dyn Verifier, slot: Slot, words: &[Word]) -> Option<Aggregate> {
    let (signers, signatures): (Vec<_>, Vec<_>) = words.iter().copied().unzip();
    let signers = verifier.chain().committee(slot).signers(signers);
    Some(Aggregate { signers, signature: verifier.sum(&signatures)? })
}

/// A search may miss forgers. This halves what it has left until every part verifies, and adds those that it finds so.
fn confirm(
    verifier: &dyn Verifier,
    slot: Slot,
    digest: &Hash,
    words: &[Word],
    forgers: &mut Vec<ValidatorId>,
) {
    if words.is_empty()
        || add_up(verifier, slot, words).is_some_and(|sum| verifier.check_attested(slot, digest, &sum))
    {
        return;
    }
    match words {
        [(forger, _)] => forgers.push(*forger),
        _ => words
            .chunks(words.len().div_ceil(2))
            .for_each(|half| confirm(verifier, slot, digest, half, forgers)),
    }
}
