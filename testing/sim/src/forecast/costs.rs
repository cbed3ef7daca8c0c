//! What work costs on a 2.3 GHz Xeon with AVX-512. Each figure names the page of `journal/` that it comes from.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_chain::{
    Aggregate, Chain, Record, Seal, SignedSlice, Slot, Transfer, ValidatorId, Verifier, Vote, VoteSignature,
};
use tidewater_rotor::BlockReply;
use tidewater_validator::{Answer, Event, Message, Outcome, Recipients};

use super::{MS, Nanos};
use crate::crypto::StandInVerifier;

/// `transport`: these two fit its processor time, and its times to send a vote and a run of four to all.
const RUN: Nanos = 2_900;
const DATAGRAM: Nanos = 1_500;

/// `vote-checking`: counting a vote; and 4.5 ms for three checks, which add up 1,680 signatures and as many keys.
const VOTE: Nanos = 600;
const PAIRING: Nanos = MS;
const POINT: Nanos = 450;
const PAIRINGS_PER_CULPRIT: Nanos = 4;

/// `signature-sum`: one alone, which is also what the library takes to judge a forgery.
const SIGNATURE: Nanos = 47_000;

/// `signature-sum`: the ways to check a batch, each as a fixed cost and a cost for each signature. No sender's key is known.
#[derive(Clone, Copy)]
struct Batches([(Nanos, Nanos); 2]);

impl Batches {
    const AVX512: Self = Self([(45_000, 4_000), (200_000, 2_500)]);
    /// Half as much again as it now takes (`signed-floats`), for the tests of slow machines are sized by it.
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

/// `lean-pieces`; encoding is scaled from `slices`. Every piece is charged its hash, though the node spares those that come late. Coding is for
/// each needed piece, and is charged as at twice the pieces.
const HASH_PIECE: Nanos = 1_900;
const ENCODE_PIECE: Nanos = 3_200;
/// `cost-of-a-transfer`: with AVX-512, and at most without.
const REBUILD_PIECE: [Nanos; 2] = [2_600, 4_600];
const HASH_TRANSFER: [Nanos; 2] = [230, 500];

/// `cost-of-a-transfer`: with ten million accounts. A leader first queues and tries transfers. The block's tree is included.
const APPLY: Nanos = 550;
const ADMIT: Nanos = 800;
/// `account-numbers`: looking up both of a transfer's accounts.
const NUMBERS: Nanos = 350;
const TRY: Nanos = 1_200;
const FINALIZE: Nanos = 150;

/// `log`: the median after a full block.
pub(super) const SYNC: Nanos = 3_200_000;

/// Estimates, not measurements.
const EVENT: Nanos = 500;
const FILE_PIECE: Nanos = 200;
const TICK: Nanos = 5_000;
const JOB: Nanos = 30_000;
const SIGN_VOTE: Nanos = 200_000;
const READ: Nanos = MS;

/// Sending or receiving a run.
pub(super) fn of_run(datagrams: usize) -> Nanos {
    RUN + DATAGRAM * datagrams as Nanos
}

/// On the receiving thread, apart from [`of_run`].
pub(super) fn of_parsing(message: &Message) -> Nanos {
    match message {
        Message::Relay { .. } | Message::Piece(_) | Message::RepairedPiece(_) => HASH_PIECE,
        _ => 0,
    }
}

/// On the core thread, apart from what [`of_record`] and the [`Meter`] tell.
pub(super) fn of_event(event: &Event) -> Nanos {
    let message = match event {
        Event::Message { message, .. } => message,
        Event::Submit { batch, .. } => return TICK + ADMIT * batch.ids().len() as Nanos,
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
        self.charge(PAIRING * (1 + PAIRINGS_PER_CULPRIT * culprits.len() as Nanos));
        culprits
    }

    fn find_bad_attestations(
        &self,
        slot: Slot,
        digest: &tidewater_chain::Hash,
        signatures: &[(ValidatorId, VoteSignature)],
    ) -> Vec<ValidatorId> {
        let culprits = self.verifier.find_bad_attestations(slot, digest, signatures);
        self.charge(PAIRING * (1 + PAIRINGS_PER_CULPRIT * culprits.len() as Nanos));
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
}
