//! What work costs on a busy virtual machine with AVX-512. Each figure names the page of `journal/` that it comes from.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_chain::{
    Aggregate, Chain, Record, Seal, SignedSlice, Slot, Transfer, ValidatorId, Verifier, Vote, VoteSignature,
};
use tidewater_rotor::BlockReply;
use tidewater_validator::{Answer, Event, Message, Outcome, Recipients};

use super::{MS, Nanos};
use crate::crypto::StandInVerifier;

/// `one-among-1200`: these fit the threads of a running validator, whose caches are cold.
const SEND_RUN: Nanos = 6_000;
const RECEIVE_RUN: Nanos = 2_200;
const PARSE_PIECE: Nanos = 3_300;
const EVENT: Nanos = 3_600;
const FILE_PIECE: Nanos = 2_400;
const PAIRING: Nanos = 1_600_000;
const SIGN_VOTE: Nanos = 400_000;
/// The timeouts and retries between two looks at the links.
const CHORES: Nanos = 400_000;

/// `transport`: what each datagram adds to a run.
const DATAGRAM: Nanos = 1_500;

/// `vote-checking`: counting a vote, adding a signature or a key, and finding one who signed badly.
const VOTE: Nanos = 600;
const POINT: Nanos = 450;
const CULPRIT: Nanos = 4 * MS;

/// `signature-sum`: one alone, which is also what the library takes to judge a forgery.
const SIGNATURE: Nanos = 47_000;

/// `signature-sum` and `one-among-1200`: the ways to check a batch, each as a fixed cost and a cost for each signature. No sender's key is known.
#[derive(Clone, Copy)]
struct Batches([(Nanos, Nanos); 2]);

impl Batches {
    const AVX512: Self = Self([(45_000, 5_400), (200_000, 3_200)]);
    /// As on a busy Zen 3. A quiet machine takes two thirds of it (`signed-floats`).
    const AVX2: Self = Self([(45_000, 17_000), (500_000, 9_750)]);

    /// A machine that is slowed has no AVX-512 either.
    fn at(slowdown: f64) -> Self {
        if slowdown > 1.0 { Self::AVX2 } else { Self::AVX512 }
    }

    fn cost(self, count: usize, forged: usize) -> Nanos {
        let [groups, sum] = self.0.map(|(fixed, each)| fixed + each * count as Nanos);
        match (count, forged) {
            (0 | 1, _) => SIGNATURE * count as Nanos,
            (_, 0) => groups.min(sum),
            _ => groups + sum + SIGNATURE * forged as Nanos,
        }
    }
}

/// `lean-pieces`; encoding is scaled from `slices`. Coding is for each needed piece, and is charged as at twice the pieces.
const ENCODE_PIECE: Nanos = 3_200;
/// `cost-of-a-transfer`: with AVX-512, and at most without.
const REBUILD_PIECE: [Nanos; 2] = [2_600, 4_600];
const HASH_TRANSFER: [Nanos; 2] = [230, 500];

/// `cost-of-a-transfer` and `one-among-1200`: with ten million accounts. A leader first queues and tries transfers. The block's tree is included.
const APPLY: Nanos = 660;
const ADMIT: Nanos = 800;
/// `account-numbers`: looking up both of a transfer's accounts.
const NUMBERS: Nanos = 350;
const TRY: Nanos = 1_200;
const FINALIZE: Nanos = 180;

/// `log`: the median after a full block.
pub(super) const SYNC: Nanos = 3_200_000;

/// Estimates, not measurements.
const TICK: Nanos = 5_000;
const JOB: Nanos = 30_000;
const READ: Nanos = MS;
/// The disk's thread, before it waits for a sync.
pub(super) const WRITE: Nanos = 100_000;
/// Parsing a client's transfer, hashing it and writing an answer, which a `busy` takes too. Its signature is apart.
pub(super) const REQUEST: Nanos = 5_000;

pub(super) fn of_sent_run(datagrams: usize) -> Nanos {
    SEND_RUN + DATAGRAM * datagrams as Nanos
}

pub(super) fn of_received_run(datagrams: usize) -> Nanos {
    RECEIVE_RUN + DATAGRAM * datagrams as Nanos
}

/// On the receiving thread, apart from [`of_received_run`].
pub(super) fn of_parsing(message: &Message) -> Nanos {
    match message {
        Message::Relay { .. } | Message::Piece(_) | Message::RepairedPiece(_) => PARSE_PIECE,
        _ => 0,
    }
}

/// On the core thread, apart from what [`of_record`] and the [`Meter`] tell.
pub(super) fn of_event(event: &Event) -> Nanos {
    let message = match event {
        Event::Message { message, .. } => message,
        Event::Submit { batch, .. } => return TICK + ADMIT * batch.ids().len() as Nanos,
        Event::Links { .. } => return CHORES,
        _ => return TICK,
    };
    EVENT
        + match message {
            Message::Votes(votes) => VOTE * votes.len() as Nanos,
            Message::Witnessed(..) | Message::Words(..) => VOTE,
            Message::Relay { .. } | Message::Piece(_) | Message::RepairedPiece(_) => FILE_PIECE,
            Message::Block(BlockReply::Chunk { transfers, .. }) => {
                HASH_TRANSFER[1] * transfers.len() as Nanos
            }
            _ => 0,
        }
}

/// The work on the core thread that led to `messages`. A word that goes to one peer is an answer, and was signed before.
pub(super) fn of_sending(to: &Recipients, messages: &[Message]) -> Nanos {
    if matches!((to, messages), (Recipients::Many(_), [Message::Witnessed(..)])) { SIGN_VOTE } else { 0 }
}

/// The work on the core thread that led to `record`. `leads` says whether a slot is this validator's.
pub(super) fn of_record(record: &Record, leads: impl Fn(u64) -> bool) -> Nanos {
    match record {
        Record::Vote(_) => SIGN_VOTE,
        Record::Part { slot, batch, .. } => {
            batch.transfers().len() as Nanos * (NUMBERS + APPLY + if leads(*slot) { TRY } else { 0 })
        }
        Record::Final { block, .. } => FINALIZE * Nanos::from(block.header().transfers),
        _ => 0,
    }
}

/// A job that came to `outcome`, and whose checks the [`Meter`] put at `metered`. A machine that is slowed has no AVX-512.
pub(super) fn of_job(outcome: &Outcome, metered: Nanos, slowdown: f64) -> Nanos {
    let [rebuild, hash] = [REBUILD_PIECE, HASH_TRANSFER].map(|costs| costs[usize::from(slowdown > 1.0)]);
    JOB + match outcome {
        Outcome::Encoded(coded) => ENCODE_PIECE * Nanos::from(coded.slice().header.needed),
        Outcome::Rebuilt { slice, .. } => rebuild * Nanos::from(slice.header.needed),
        Outcome::Hashed(.., batch) => hash * batch.ids().len() as Nanos,
        Outcome::Forwarded { genuine, .. } => metered + hash * genuine.len() as Nanos,
        _ => metered,
    }
}

pub(super) fn of_read(answer: &Answer) -> Nanos {
    match answer {
        Answer::Block(block) => READ + HASH_TRANSFER[1] * Nanos::from(block.header().transfers),
        _ => READ,
    }
}

/// Checks stand-in signatures, and adds up what real ones would have cost.
pub(super) struct Meter {
    verifier: StandInVerifier,
    batches: Batches,
    spent: AtomicU64,
}

impl Meter {
    pub(super) fn new(verifier: StandInVerifier, slowdown: f64) -> Self {
        Self { verifier, batches: Batches::at(slowdown), spent: AtomicU64::new(0) }
    }

    /// What so many valid signatures would add.
    pub(super) fn of_signatures(&self, count: usize) -> Nanos {
        self.batches.cost(count, 0)
    }

    /// The cost since the last reading.
    pub(super) fn read(&self) -> Nanos {
        // Nearly always nothing, and a swap is far slower than a load.
        if self.spent.load(Relaxed) == 0 { 0 } else { self.spent.swap(0, Relaxed) }
    }

    fn charge(&self, cost: Nanos) -> &StandInVerifier {
        self.spent.fetch_add(cost, Relaxed);
        &self.verifier
    }
}

impl Verifier for Meter {
    fn chain(&self) -> &Chain {
        self.verifier.chain()
    }

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        self.charge(POINT * signatures.len() as Nanos).sum(signatures)
    }

    fn check_votes(&self, vote: &Vote, votes: &Aggregate) -> bool {
        self.charge(PAIRING + POINT * votes.signers.iter().count() as Nanos).check_votes(vote, votes)
    }

    fn check_attested(&self, slot: Slot, digest: &tidewater_chain::Hash, attested: &Aggregate) -> bool {
        let cost = PAIRING + POINT * attested.signers.iter().count() as Nanos;
        self.charge(cost).check_attested(slot, digest, attested)
    }

    fn find_bad_votes(
        &self,
        vote: &Vote,
        signatures: &[(ValidatorId, VoteSignature)],
        limit: usize,
    ) -> Vec<ValidatorId> {
        let culprits = self.verifier.find_bad_votes(vote, signatures, limit);
        self.charge(PAIRING + CULPRIT * culprits.len() as Nanos);
        culprits
    }

    fn find_bad_attestations(
        &self,
        slot: Slot,
        digest: &tidewater_chain::Hash,
        signatures: &[(ValidatorId, VoteSignature)],
    ) -> Vec<ValidatorId> {
        let culprits = self.verifier.find_bad_attestations(slot, digest, signatures);
        self.charge(PAIRING + CULPRIT * culprits.len() as Nanos);
        culprits
    }

    fn check_seal(&self, seal: &Seal) -> bool {
        self.charge(SIGNATURE).check_seal(seal)
    }

    fn check_slice(&self, slice: &SignedSlice) -> bool {
        self.charge(SIGNATURE).check_slice(slice)
    }

    fn check_transfers(&self, transfers: &[Transfer]) -> Vec<bool> {
        let verdicts = self.verifier.check_transfers(transfers);
        self.charge(self.batches.cost(transfers.len(), verdicts.iter().filter(|&&valid| !valid).count()));
        verdicts
    }

    /// The first forgery that the library judges ends the check.
    fn check_all_transfers(&self, transfers: &[Transfer]) -> bool {
        let all_valid = self.verifier.check_all_transfers(transfers);
        self.charge(self.batches.cost(transfers.len(), usize::from(!all_valid)));
        all_valid
    }

    fn check_run(&self, run: &[Transfer]) -> bool {
        self.charge(self.batches.cost(run.len(), 0)).check_run(run)
    }
}
