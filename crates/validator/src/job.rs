//! Heavy work, which runs on other threads so that it never delays a vote.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidewater_chain::{
    Batch, Block, BlockId, Finality, SignedSlice, Signer, Slot, Transfer, ValidatorId, Verifier, halves,
};
use tidewater_ledger::Forwarded;
use tidewater_rotor::{CodedSlice, Contents, Rebuild, Redundancy};
use tidewater_votor::{Check, Checked};

use crate::word_check::{WordCheck, WordsChecked};

/// Which threads a job belongs on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Votes and certificates, which must never wait behind a block.
    Votes,
    /// Our own slices. A leader whose slices waited behind checks would be taken for dead just when it is busiest.
    Slices,
    /// Transfers that were forwarded to us. The whole chain waits for these checks, and nobody else can make them.
    Intake,
    /// Snapshots, which take seconds and must give way to everything else.
    Snapshots,
    /// What must be done before a block can be voted for or fetched, and the search for liars when many lie at once.
    Workers,
    /// What can wait for the processor: the signatures of blocks until they are [urged](crate::Command::Urge).
    Background,
}

/// What a run of signatures belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// The slices of this slot.
    Slices(Slot),
    /// This block, which was fetched whole.
    Fetched(BlockId),
}

/// The transfers of a [`Source`].
#[derive(Debug, Clone)]
pub(crate) enum Unchecked {
    Slice(Arc<Batch>),
    Block(Arc<Block>),
}

impl Unchecked {
    pub(crate) fn transfers(&self) -> &[Transfer] {
        match self {
            Self::Slice(batch) => batch.transfers(),
            Self::Block(block) => block.body().transfers(),
        }
    }
}

/// Some transfers of a block, whose signatures are to be checked.
#[derive(Debug, Clone)]
pub struct Signatures {
    /// Where they come from.
    pub source: Source,
    all: Unchecked,
    range: Range<usize>,
    form: Form,
}

#[derive(Debug, Clone)]
enum Form {
    /// Each must have a whole signature.
    Whole,
    /// A run of halves.
    Run,
    /// Some of the run that has this range. All parts pass but the one that ends last, which has the run's verdict.
    Part(Range<usize>, Arc<halves::SharedCheck>),
}

impl Signatures {
    /// `all` in parts that threads can share: up to `at_once` whole signatures, or so many `of_a_run` if there `may_be_halves`.
    pub(crate) fn of(
        source: Source,
        all: Unchecked,
        may_be_halves: bool,
        at_once: usize,
        of_a_run: usize,
    ) -> Vec<Self> {
        let (mut parts, mut start) = (Vec::new(), 0);
        let mut add = |range, form| parts.push(Self { source, all: all.clone(), range, form });
        while let rest @ [_, ..] = &all.transfers()[start..] {
            let run = halves::first_run(rest).filter(|_| may_be_halves);
            let whole =
                || rest.iter().take(at_once).take_while(|it| !(may_be_halves && it.is_half())).count();
            let range = start..start + run.unwrap_or_else(whole);
            start = range.end;
            match run {
                None => add(range, Form::Whole),
                Some(length) if length <= of_a_run => add(range, Form::Run),
                Some(length) => {
                    let (count, form) =
                        (length.div_ceil(of_a_run), Form::Part(range.clone(), Arc::default()));
                    let start_of = |part| range.start + part * length / count;
                    (0..count).for_each(|part| add(start_of(part)..start_of(part + 1), form.clone()));
                }
            }
        }
        parts
    }

    /// The transfers.
    pub fn transfers(&self) -> &[Transfer] {
        &self.all.transfers()[self.range.clone()]
    }

    /// The run that these are only a part of, if they are.
    pub fn whole_run(&self) -> Option<Self> {
        let Form::Part(run, _) = &self.form else { return None };
        Some(Self { source: self.source, all: self.all.clone(), range: run.clone(), form: Form::Run })
    }

    fn check(&self, verifier: &dyn Verifier) -> bool {
        match &self.form {
            Form::Whole => verifier.check_all_transfers(self.transfers()),
            Form::Run => verifier.check_run(self.transfers()),
            Form::Part(run, shared) => {
                let part = self.range.start - run.start..self.range.end - run.start;
                shared.take(verifier, &self.all.transfers()[run.clone()], part) != Some(false)
            }
        }
    }
}

/// A piece of heavy work.
pub enum Job {
    /// Check votes or a certificate.
    Votes(Box<Check>),
    /// Sum the witnesses' words, or check a sum.
    Words(Box<WordCheck>),
    /// Code and sign one of our slices.
    Encode {
        /// Its slot.
        slot: Slot,
        /// Its index.
        index: u8,
        /// Whether it ends the block.
        last: bool,
        /// What it says.
        payload: Vec<u8>,
        /// How many pieces to make.
        redundancy: Redundancy,
        /// Our keys.
        signer: Arc<dyn Signer>,
    },
    /// Rebuild a slice.
    Rebuild(Rebuild),
    /// Hash the transfers of the slice with this slot and index.
    Hash(Slot, u8, Vec<Transfer>),
    /// Check some of a block's signatures.
    Signatures(Signatures),
    /// Check transfers that were forwarded to us, each with its forwarder.
    Forwarded(Vec<(ValidatorId, Transfer)>, crate::Traffic),
    /// Check the certificates of an old block, from this peer.
    Finality(ValidatorId, Box<Finality>),
    /// Hash, certify or restore a snapshot.
    Snapshot(tidewater_snapshot::Work),
    /// Check a proposal, an epoch change or a proof of either kind.
    Epoch(Box<crate::EpochCheck>),
}

/// What came of a [`Job`].
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "moved once; a box would cost more")]
pub enum Outcome {
    /// For Votor.
    Votes(Box<Checked>),
    /// For the witnesses.
    Words(Box<WordsChecked>),
    /// Our slice, ready to send.
    Encoded(CodedSlice),
    /// Another leader's slice.
    Rebuilt {
        /// Which.
        slice: SignedSlice,
        /// Its pieces, unless they are not a codeword.
        coded: Option<CodedSlice>,
        /// What it says, unless that is malformed.
        contents: Option<Contents>,
    },
    /// The transfers of the slice with this slot and index.
    Hashed(Slot, u8, Arc<Batch>),
    /// Whether that found no fault. The signatures are good once every job of the source has found none.
    Signatures(Source, bool),
    /// The forwarded transfers, sorted out.
    Forwarded {
        /// Those that their senders signed.
        genuine: Vec<Forwarded>,
        /// What they were forwarded as.
        traffic: crate::Traffic,
        /// Who forwarded the others.
        forgers: Vec<ValidatorId>,
    },
    /// The certificates from this peer, if they verified.
    Finality(ValidatorId, Option<Box<Finality>>),
    /// For the snapshots.
    Snapshot(tidewater_snapshot::Done),
    /// For the boundary.
    Epoch(Box<crate::EpochChecked>),
}

impl Job {
    /// Whether it may run only once all that has been written is durable. A snapshot's attestation lets peers sync from it, and
    /// give up their copies of the blocks, so no power cut may take ours.
    pub fn waits_for_sync(&self) -> bool {
        matches!(self, Self::Snapshot(tidewater_snapshot::Work::Hash(..)))
    }

    /// Which threads it belongs on.
    pub fn lane(&self) -> Lane {
        match self {
            // A search for liars is long, and there is only one thread for votes.
            Self::Votes(check) if !check.is_search() => Lane::Votes,
            Self::Words(check) if !check.is_search() => Lane::Votes,
            Self::Encode { .. } => Lane::Slices,
            Self::Forwarded(..) => Lane::Intake,
            Self::Votes(_) | Self::Words(_) | Self::Rebuild(_) | Self::Hash(..) | Self::Finality(..) => {
                Lane::Workers
            }
            Self::Signatures(_) => Lane::Background,
            Self::Snapshot(_) => Lane::Snapshots,
            Self::Epoch(check) if check.is_sum() => Lane::Snapshots,
            Self::Epoch(_) => Lane::Workers,
        }
    }

    /// What a [`crate::Command::Cancel`] knows it by.
    pub fn source(&self) -> Option<Source> {
        if let Self::Signatures(signatures) = self { Some(signatures.source) } else { None }
    }

    fn rank(&self) -> Rank {
        match self.source() {
            Some(Source::Slices(slot) | Source::Fetched(BlockId { slot, .. })) => Rank::Signatures(slot),
            None if matches!(self, Self::Finality(..)) => Rank::CatchingUp,
            None => Rank::First,
        }
    }

    /// For the work that grows with the load: how many checks of a transfer it is worth.
    pub(crate) fn work(&self) -> Option<usize> {
        match self {
            // A piece costs about half as much. That must count, or junk slices would make the workers seem slow.
            Self::Rebuild(rebuild) => Some(usize::from(rebuild.slice().header.needed) / 2),
            Self::Signatures(signatures) => Some(signatures.transfers().len()),
            Self::Forwarded(transfers, _) => Some(transfers.len()),
            Self::Votes(_)
            | Self::Words(_)
            | Self::Encode { .. }
            | Self::Hash(..)
            | Self::Finality(..)
            | Self::Epoch(_)
            | Self::Snapshot(_) => None,
        }
    }

    /// Does the work.
    pub fn run(self, verifier: &dyn Verifier) -> Outcome {
        let chain_id = verifier.chain().id();
        match self {
            Self::Votes(check) => Outcome::Votes(Box::new(check.run(verifier))),
            Self::Words(check) => Outcome::Words(Box::new(check.run(verifier))),
            Self::Encode { slot, index, last, payload, redundancy, signer } => {
                Outcome::Encoded(CodedSlice::encode(slot, index, last, payload, redundancy, &*signer))
            }
            Self::Rebuild(rebuild) => {
                let coded = rebuild.run();
                let contents = coded.as_ref().and_then(|coded| Contents::parse(coded.payload()));
                Outcome::Rebuilt { slice: *rebuild.slice(), coded, contents }
            }
            Self::Hash(slot, index, transfers) => {
                Outcome::Hashed(slot, index, Arc::new(Batch::new(&chain_id, transfers)))
            }
            Self::Signatures(it) => Outcome::Signatures(it.source, it.check(verifier)),
            Self::Forwarded(forwarded, traffic) => {
                let transfers: Vec<_> = forwarded.iter().map(|&(_, transfer)| transfer).collect();
                let (mut genuine, mut forgers) = (Vec::with_capacity(transfers.len()), Vec::new());
                for ((forwarder, transfer), signed) in
                    forwarded.into_iter().zip(verifier.check_transfers(&transfers))
                {
                    if signed {
                        genuine.push(Forwarded { forwarder, id: transfer.id(&chain_id), transfer })
                    } else {
                        forgers.push(forwarder)
                    }
                }
                Outcome::Forwarded { genuine, forgers, traffic }
            }
            Self::Finality(from, finality) => {
                Outcome::Finality(from, finality.verify(verifier).is_ok().then_some(finality))
            }
            Self::Epoch(check) => Outcome::Epoch(Box::new(check.run(verifier))),
            Self::Snapshot(work) => Outcome::Snapshot(work.run(verifier)),
        }
    }
}

impl Outcome {
    /// That of [its job](Job::source).
    pub fn source(&self) -> Option<Source> {
        if let Self::Signatures(source, _) = self { Some(*source) } else { None }
    }

    /// Whether its job had any [`Job::work`].
    pub(crate) fn is_of_work(&self) -> bool {
        matches!(self, Self::Rebuilt { .. } | Self::Signatures(..) | Self::Forwarded { .. })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// What nobody else can do for us.
    First,
    /// A certificate may yet make these needless. The earlier slot goes first, or a leader could bury the block before its own.
    Signatures(Slot),
    CatchingUp,
}

/// The jobs that wait for the threads of one lane, in the order in which they are best run.
#[derive(Default)]
pub struct JobQueue {
    waiting: BTreeMap<(Rank, u64), Job>,
    pushed: u64,
}

impl JobQueue {
    /// Adds a job, behind the others of its rank.
    pub fn push(&mut self, job: Job) {
        self.pushed += 1;
        self.waiting.insert((job.rank(), self.pushed), job);
    }

    /// The job to run next.
    pub fn pop(&mut self) -> Option<Job> {
        self.waiting.pop_first().map(|(_, job)| job)
    }

    /// Takes out the jobs of `source`, for a [`crate::Command::Cancel`] or a [`crate::Command::Urge`].
    pub fn take(&mut self, source: Source) -> Vec<Job> {
        self.waiting.extract_if(.., |_, job| job.source() == Some(source)).map(|(_, job)| job).collect()
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Votes(check) => check.fmt(f),
            Self::Words(check) => check.fmt(f),
            Self::Encode { slot, index, last, .. } => write!(f, "Encode({slot}.{index}, last: {last})"),
            Self::Rebuild(rebuild) => write!(f, "Rebuild({:?})", rebuild.slice().header),
            Self::Hash(slot, index, _) => write!(f, "Hash({slot}.{index})"),
            Self::Signatures(it) => write!(f, "Signatures({:?}, {:?})", it.source, it.range),
            Self::Forwarded(transfers, _) => write!(f, "Forwarded({} transfers)", transfers.len()),
            Self::Finality(from, finality) => write!(f, "Finality({:?} from {from})", finality.block()),
            Self::Snapshot(work) => work.fmt(f),
            Self::Epoch(_) => write!(f, "Epoch"),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;

    use super::*;

    const CHECKED_AT_ONCE: usize = 1024;

    fn signatures(source: Source, transfers: Vec<Transfer>) -> Vec<Job> {
        let batch = Arc::new(Batch::new(&tidewater_chain::Hash::ZERO, transfers));
        Signatures::of(source, Unchecked::Slice(batch), true, CHECKED_AT_ONCE, CHECKED_AT_ONCE)
            .into_iter()
            .map(Job::Signatures)
            .collect()
    }

    #[test]
    fn one_forged_transfer_anywhere_fails_a_block_and_names_its_forwarder() {
        let test = TestChain::new(&[1; 4]);
        let genuine = test.transfer(0, 1, 1, 0, 9);
        let forged = Transfer { payment: test.transfer(0, 1, 2, 0, 9).payment, ..genuine };
        for place in [None, Some(0), Some(CHECKED_AT_ONCE - 1), Some(CHECKED_AT_ONCE)] {
            let mut transfers = vec![genuine; CHECKED_AT_ONCE + 1];
            place.inspect(|&place| transfers[place] = forged);
            let is_good = |job: Job| matches!(job.run(&*test.chain), Outcome::Signatures(_, true));
            assert_eq!(signatures(Source::Slices(1), transfers).into_iter().all(is_good), place.is_none());
        }
        for (second, expected) in [(genuine, vec![]), (forged, vec![2])] {
            let outcome =
                Job::Forwarded(vec![(1, genuine), (2, second)], crate::Traffic::Ordinary).run(&*test.chain);
            assert!(matches!(outcome, Outcome::Forwarded { forgers, .. } if forgers == expected));
        }
    }

    #[test]
    fn a_long_run_is_checked_in_parts_and_one_forgery_fails_it_in_whatever_order_they_end() {
        let test = TestChain::new(&[1; 4]);
        let genuine = test.transfer(0, 1, 1, 0, 9);
        let forged = Transfer { payment: test.transfer(0, 1, 2, 0, 9).payment, ..genuine };
        for (place, first) in
            [None, Some(0), Some(CHECKED_AT_ONCE)].into_iter().flat_map(|it| [(it, 0), (it, 1)])
        {
            let mut transfers = vec![genuine; CHECKED_AT_ONCE + 1];
            place.inspect(|&place| transfers[place] = forged);
            let mut jobs = signatures(Source::Slices(1), [vec![genuine], test.halved(&transfers)].concat());
            assert_eq!(Vec::from_iter(jobs.iter().filter_map(Job::work)), [1, 512, 513]);
            jobs.swap(1, 1 + first);
            let is_good = |job: Job| matches!(job.run(&*test.chain), Outcome::Signatures(_, true));
            assert_eq!(jobs.into_iter().all(is_good), place.is_none());
        }
    }

    #[test]
    fn signatures_wait_for_other_work_and_for_those_of_earlier_slots_unless_they_are_cancelled() {
        let (transfer, mut queue) = (TestChain::new(&[1; 4]).transfer(0, 1, 1, 0, 9), JobQueue::default());
        let jobs = [5, 3, 4].into_iter().flat_map(|slot| signatures(Source::Slices(slot), vec![transfer]));
        jobs.chain([Job::Hash(5, 1, Vec::new())]).for_each(|job| queue.push(job));
        assert_eq!(queue.take(Source::Slices(3)).len(), 1);
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop()).map(|job| job.source()));
        assert_eq!(order, [None, Some(Source::Slices(4)), Some(Source::Slices(5))]);
    }
}
