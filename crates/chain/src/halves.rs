//! Half-aggregated signatures, as blocks hold them. `journal/half-aggregation.md` has the reasons.
//!
//! A **half** is a transfer that has kept its signature's `R`, and lost its `S`. A **run** of halves has one aggregate for
//! them all, which lies where its last two had their `S`. So a block still fixes and proves all that is in it, in the same bytes.

use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use sha2::{Digest, Sha256};
use tidewater_ed25519::{Aggregated, PartialSum, Seed};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::crypto::with_signed;
use crate::{Chain, Domain, Hash, Signature, TRANSFER_BYTES, Transfer, Verifier};

/// The most halves in a run. A shorter one costs more for each.
pub const MAX_RUN: usize = 2048;

/// The bytes of a signature that a half keeps.
pub const R_BYTES: usize = 32;

/// One `S` for a run.
pub type RunAggregate = [u8; 32];

/// A half's last byte. No valid `S` has its top bit.
pub(crate) const HALF: u8 = 0x80;
const LAST_HALF: u8 = HALF | 1;

/// Where in a signature a half has its share of the aggregate, which is zero in all but a run's last two, and its checksum.
const SHARE: Range<usize> = R_BYTES..48;
const CHECKSUM: Range<usize> = 48..56;

impl Transfer {
    /// Whether a block has kept only the first half of its signature. It cannot be submitted.
    pub fn is_half(&self) -> bool {
        self.last_byte() & HALF != 0
    }

    /// Whether this transfer, from a block, is the one that was `sent`, and not an equal payment with another signature.
    /// A payment and an `R` have only one valid `S`.
    pub fn stands_for(&self, sent: &Self) -> bool {
        self == sent || (self.is_half() && self.kept() == sent.kept())
    }

    /// Whether it is a half with its checksum. That shows damage where a signature would have, and proves nothing.
    pub fn is_intact_half(&self) -> bool {
        let mut expected = *self;
        expected.cut(self.share(), self.last_byte());
        expected.set_checksum();
        matches!(self.last_byte(), HALF | LAST_HALF) && *self == expected
    }

    pub(crate) fn last_byte(&self) -> u8 {
        self.signature.0[size_of::<Signature>() - 1]
    }

    /// The payment and `R`.
    fn kept(&self) -> &[u8] {
        &self.as_bytes()[..TRANSFER_BYTES - R_BYTES]
    }

    fn share(&self) -> &[u8] {
        &self.signature.0[SHARE]
    }

    fn cut(&mut self, share: &[u8], last_byte: u8) {
        self.signature.0[SHARE].copy_from_slice(share);
        self.signature.0[SHARE.end..].fill(0);
        self.signature.0[size_of::<Signature>() - 1] = last_byte;
    }

    fn set_checksum(&mut self) {
        let checksum = xxh3_64(self.as_bytes());
        self.signature.0[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
    }
}

/// The runs into which a slice of `count` transfers is cut: as few as can be, and as even.
pub fn runs(count: usize) -> impl ExactSizeIterator<Item = Range<usize>> {
    let runs = count.div_ceil(MAX_RUN);
    (0..runs).map(move |run| run * count / runs..(run + 1) * count / runs)
}

/// The aggregate of each of the [`runs`] of `transfers`, whose signatures are valid. That of a lone transfer is its `S`.
pub fn aggregate(chain_id: &Hash, transfers: &[Transfer]) -> Vec<RunAggregate> {
    let of_run = |run: &[Transfer]| match run {
        [lone] => lone.signature.0.as_chunks().0[1],
        _ => tidewater_ed25519::aggregate(&seed(chain_id, run), run.iter().map(|it| &it.signature.0)),
    };
    runs(transfers.len()).map(|run| of_run(&transfers[run])).collect()
}

/// Makes halves of `transfers`, whatever their `S`, with one of the `aggregates` for each of their [`runs`]. A lone one stays whole.
pub fn halve(transfers: &mut [Transfer], aggregates: &[RunAggregate]) {
    for (run, aggregate) in runs(transfers.len()).zip(aggregates) {
        let (low, high) = aggregate.split_at(SHARE.len());
        match &mut transfers[run.clone()] {
            [others @ .., before, last] => {
                others.iter_mut().for_each(|it| it.cut(&[0; SHARE.end - SHARE.start], HALF));
                before.cut(low, HALF);
                last.cut(high, LAST_HALF);
                // To hash bytes that have only just been stored would stall the processor.
                transfers[run].iter_mut().for_each(Transfer::set_checksum);
            }
            lone => lone.iter_mut().for_each(|it| it.signature.0[R_BYTES..].copy_from_slice(aggregate)),
        }
    }
}

/// How many of `transfers` make up the run that they begin with, if they begin with a half. It may be malformed.
pub fn first_run(transfers: &[Transfer]) -> Option<usize> {
    let most = &transfers[..transfers.len().min(MAX_RUN)];
    let length = || most.iter().position(|it| it.last_byte() != HALF).map_or(most.len(), |last| last + 1);
    transfers.first()?.is_half().then(length)
}

fn seed(chain_id: &Hash, run: &[Transfer]) -> Seed {
    let mut hash = Sha256::new_with_prefix(Domain::Run.message(chain_id, &()));
    run.iter().for_each(|it| hash.update(it.kept()));
    hash.finalize().into()
}

/// The aggregate of a `run` that is just as [`halve`] makes one.
fn aggregate_in(run: &[Transfer]) -> Option<RunAggregate> {
    let [others @ .., before, last] = run else { return None };
    let is_plain = |it: &Transfer| it.last_byte() == HALF && it.share().iter().all(|&byte| byte == 0);
    let is_run = run.len() <= MAX_RUN
        && others.iter().all(is_plain)
        && (before.last_byte(), last.last_byte()) == (HALF, LAST_HALF)
        && run.iter().all(Transfer::is_intact_half);
    [before.share(), last.share()].concat().try_into().ok().filter(|_| is_run)
}

impl Chain {
    /// [`Verifier::check_run`], for one who knows some of the signatures. `passed` has, for the first
    /// halves, a whole signature that has passed its check with that payment, if there is one. It changes no verdict.
    pub fn check_run_knowing(&self, run: &[Transfer], passed: &[Option<Signature>]) -> bool {
        let equation = Equation::of(&self.id(), run);
        equation.is_some_and(|it| it.with_terms(&self.id(), run, passed, tidewater_ed25519::verify_aggregate))
    }
}

/// What all the terms of a run's check have in common.
#[derive(Debug, Clone, Copy)]
struct Equation {
    seed: Seed,
    aggregate: RunAggregate,
}

impl Equation {
    /// `None` if the run is malformed.
    fn of(chain_id: &Hash, run: &[Transfer]) -> Option<Self> {
        aggregate_in(run).map(|aggregate| Self { seed: seed(chain_id, run), aggregate })
    }

    fn with_terms<T>(
        &self,
        chain_id: &Hash,
        halves: &[Transfer],
        passed: &[Option<Signature>],
        then: impl FnOnce(&Aggregated) -> T,
    ) -> T {
        let whole = |(half, signature): (&Transfer, &Option<Signature>)| {
            signature.filter(|it| it.0[..R_BYTES] == half.signature.0[..R_BYTES])
        };
        let whole = Vec::from_iter(halves.iter().zip(passed).map(whole));
        let passed = Vec::from_iter(whole.iter().map(Option::is_some));
        with_signed(chain_id, halves, |batch| {
            let mut batch = batch.to_vec();
            for (signed, signature) in batch.iter_mut().zip(&whole) {
                signed.signature = signature.as_ref().map_or(signed.signature, |it| &it.0);
            }
            then(&Aggregated { seed: &self.seed, batch: &batch, passed: &passed, aggregate: &self.aggregate })
        })
    }
}

/// The check of one run, which threads share. Only the sum of all its parts says anything.
#[derive(Debug, Default)]
pub struct SharedCheck {
    equation: OnceLock<Option<Equation>>,
    progress: Mutex<Progress>,
}

#[derive(Debug, Default)]
struct Progress {
    /// How many halves have been taken.
    done: usize,
    sum: PartialSum,
    has_failed: bool,
}

impl SharedCheck {
    /// Takes that `part` of `run`. The call that completes the run has what [`Verifier::check_run`] says of it.
    /// Each half must be in one part, and no part empty.
    pub fn take(&self, verifier: &dyn Verifier, run: &[Transfer], part: Range<usize>) -> Option<bool> {
        let (chain_id, halves) = (verifier.chain().id(), &run[part.clone()]);
        // To wait for a thread that has begun on it could be to wait for one that has no core.
        let equation = self.equation.get().copied().unwrap_or_else(|| Equation::of(&chain_id, run));
        self.equation.get_or_init(|| equation);
        let sum = equation.and_then(|it| {
            let add_up = |terms: &Aggregated| tidewater_ed25519::partial_sum(terms, part.start);
            it.with_terms(&chain_id, halves, &verifier.passed_signatures(halves), add_up)
        });
        let mut progress = self.progress.lock().expect("nothing panics under it");
        progress.done += halves.len();
        progress.sum = progress.sum.plus(sum.unwrap_or_default());
        progress.has_failed |= sum.is_none();
        let Progress { done, sum, has_failed } = *progress;
        drop(progress);
        assert!(done <= run.len(), "a part was taken twice");
        (done == run.len()).then(|| (!has_failed && sum.accepts()) || verifier.check_run(run))
    }
}
