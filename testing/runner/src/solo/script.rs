//! All that a healthy committee sends one validator, with real blocks and signatures.
//!
//! The number of each kind of message follows a forecast of 1,200. Times are in milliseconds.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tidewater_chain::{
    Aggregate, Allocation, Batch, Block, BlockId, Body, Certificate, Chain, Claim, KeySigner, SignedVote,
    Signer, Slot, Transfer, ValidatorId, Verifier, Vote, VoteSignature, Window, quorum, word_digest,
};
use tidewater_ledger::Ledger;
use tidewater_rotor::{Basis, CodedSlice, Contents, MAX_NEEDED, Packer, Redundancy, Relays, Seating};
use tidewater_scenario::plan::{ACCOUNTS_FILE, Plan, accounts};
use tidewater_scenario::seed;
use tidewater_validator::{Message, SealedHeader, Tuning};

use crate::load::schedule::Population;

/// A leader cuts a slice this often at least, and gives those of a block's end the most pieces.
const SLICE_INTERVAL: f64 = 110.0;
const CLOSING: f64 = 70.0;
/// How long a leader's dealing and a relay's fan-out take.
const SPREAD: Range<f64> = 0.0..60.0;
/// How many copies of each certificate come, and how long after the block closed, beside the leader's distance.
const COPIES: usize = 13;
const WORDS_AFTER: f64 = 140.0;
const CERTIFICATES_AFTER: [f64; 2] = [260.0, 300.0];
/// The leaders of so many windows say to all that they are ready, this often.
const ANNOUNCED_WINDOWS: u64 = 12;
const READY_INTERVAL: f64 = 266.0;
const PING_INTERVAL: f64 = 10.0;

/// A message for the subject.
pub(super) struct Line {
    pub(super) at: Duration,
    pub(super) from: ValidatorId,
    pub(super) message: Bytes,
}

/// Its lines are in order of time.
pub(super) struct Script {
    pub(super) lines: Vec<Line>,
}

pub(super) fn collectors() -> u64 {
    Tuning::default().vote_collectors.into()
}

pub(super) fn coming_leaders(chain: &Chain, slot: Slot, windows: u64) -> impl Iterator<Item = ValidatorId> {
    (0..windows).map(move |count| chain.leader(Window::of(slot).plus(count).first()))
}

struct Writer<'a> {
    plan: &'a Plan,
    chain: &'a Chain,
    subject: ValidatorId,
    others: Vec<ValidatorId>,
    signers: Vec<KeySigner>,
    ledger: Ledger,
    slot_ms: f64,
    rng: ChaCha8Rng,
    lines: Vec<Line>,
}

impl Script {
    pub(super) fn new(plan: &Plan, chain: &Arc<Chain>, subject: ValidatorId, slots: u64) -> Result<Self> {
        let addresses = accounts::addresses(&plan.dir.join(ACCOUNTS_FILE))?;
        let allocations =
            addresses.into_iter().map(|address| Allocation { address, balance: accounts::BALANCE });
        let mut writer = Writer {
            plan,
            chain,
            subject,
            others: plan.ids().filter(|&id| id != subject).collect(),
            signers: plan.ids().map(|id| KeySigner::new(chain.clone(), plan.keys(id))).collect(),
            ledger: Ledger::genesis(chain, allocations, 0)?,
            slot_ms: chain.slot_time().as_secs_f64() * 1e3,
            rng: seed::rng(plan.scenario.seed, "script", 0),
            lines: Vec::new(),
        };
        let count = (plan.scenario.peak_rate() * chain.slot_time().as_secs_f64()) as u64;
        let population = Population::new(plan, chain.id())?;
        for slot in 1..=slots {
            let mut rng = seed::rng(plan.scenario.seed, "transfers", slot);
            let expires = slot + plan.scenario.expiry_blocks;
            let block = writer.block(slot, population.transfers(count as usize, expires, &mut rng))?;
            writer.votes(&block);
            writer.chatter(slot);
        }
        writer.lines.sort_by_key(|line| line.at);
        Ok(Self { lines: writer.lines })
    }
}

impl Writer<'_> {
    fn say(&mut self, at: f64, from: ValidatorId, message: &Message) {
        self.lines.push(Line { at: Duration::from_secs_f64(at / 1e3), from, message: message.encode() });
    }

    fn way(&self, from: ValidatorId, to: ValidatorId) -> f64 {
        self.plan.scenario.profile.one_way_ms(self.plan.region(from), self.plan.region(to))
    }

    fn anyone(&mut self) -> ValidatorId {
        self.others[self.rng.random_range(0..self.others.len())]
    }

    /// Cuts the slot's slices as its transfers come in at an even rate, and deals them out.
    fn block(&mut self, slot: Slot, mut transfers: Vec<Transfer>) -> Result<Block> {
        let (chain, parent) = (self.chain, *self.ledger.tip());
        let relays = Relays::new(chain.committee(slot), chain.genesis().parameters.relay_cap_percent);
        let mut seating = relays.seat(|_| true, &mut self.rng);
        let (basis, height) = (Basis::On(parent.id(&chain.id())), parent.height.saturating_sub(3));
        let (mut cut_at, mut packed, mut index, mut clock_ms) = (0.0, 0, 0, 0);
        // A window's first block begins before its parent is known.
        let halving = (chain.rules(slot).allows_halves() && !Window::starts_at(slot)).then(|| chain.id());
        while cut_at < self.slot_ms {
            let (mut packer, numbering) = (Packer::halving(height, halving), self.ledger.numbering(height));
            let (first, count) = (packed, transfers.len());
            let arrival = |place: usize| self.slot_ms * place as f64 / count as f64;
            cut_at = self.slot_ms.min(cut_at + SLICE_INTERVAL);
            while packed < transfers.len() && arrival(packed) < cut_at {
                packer.push(&transfers[packed], numbering.as_ref());
                packed += 1;
                if !Contents::has_room(&packer, MAX_NEEDED) {
                    cut_at = cut_at.min(arrival(packed));
                }
            }
            packer.close(&mut transfers[first..packed]);
            let at = (slot - 1) as f64 * self.slot_ms + cut_at;
            clock_ms = chain.genesis().parameters.start_ms + at as u64;
            let redundancy =
                if cut_at + CLOSING >= self.slot_ms { Redundancy::MOST } else { Redundancy::LEAST };
            let (payload, signer) = (Contents::payload(basis, clock_ms, packer), self.leader(slot));
            let coded = CodedSlice::encode(slot, index, cut_at >= self.slot_ms, payload, redundancy, signer);
            self.deal(at, &coded, &mut seating);
            index += 1;
        }
        let (time, body) = (chain.time_after(&parent, slot, clock_ms), Batch::new(&chain.id(), transfers));
        let block = Block::seal_at(&chain.id(), slot, &parent, time, index.into(), Body::from(&body));
        self.ledger.finalize(&block).ok().context("a transfer of the script fails")?;
        Ok(block)
    }

    fn leader(&self, slot: Slot) -> &KeySigner {
        &self.signers[usize::from(self.chain.leader(slot))]
    }

    fn deal(&mut self, at: f64, coded: &CodedSlice, seating: &mut Seating) {
        let leader = self.chain.leader(coded.slice().header.slot);
        for (relay, run) in seating.deal(coded.total(), &mut self.rng) {
            let at = at + self.way(leader, relay) + self.rng.random_range(SPREAD);
            for index in run.clone() {
                let piece = Box::new(coded.piece(index));
                match relay == self.subject {
                    true => self.say(at, leader, &Message::Relay { piece, ends_run: index + 1 == run.end }),
                    false => self.say(at + self.way(relay, self.subject), relay, &Message::Piece(piece)),
                }
            }
        }
    }

    /// The seal, the words and the votes. Only a collector is sent them singly.
    fn votes(&mut self, block: &Block) {
        let (id, chain_id) = (block.id(), self.chain.id());
        let (leader, sealed) =
            (self.chain.leader(id.slot), SealedHeader::new(id, *block.header(), self.leader(id.slot)));
        let sealed_at = id.slot as f64 * self.slot_ms + self.way(leader, self.subject);
        self.say(sealed_at, leader, &Message::word(&chain_id, sealed, self.leader(id.slot)));
        self.others.shuffle(&mut self.rng);
        let words = self.signed(|signer| signer.attest(id.slot, &word_digest(&chain_id, id)));
        let notar = self.signed(|signer| signer.sign_vote(Vote::Notar(id)).signature);
        let sum = self.sum(id, &words, quorum::CERTIFICATE);
        self.copies(sealed_at + WORDS_AFTER, &Message::Words(Box::new(sealed), Box::new(sum)));
        for (claim, after) in [Claim::Notar(id), Claim::FastFinal(id)].into_iter().zip(CERTIFICATES_AFTER) {
            let votes = Some(self.sum(id, &notar, claim.threshold_percent()));
            let certificate = Certificate { claim, votes, fallback_votes: None };
            self.copies(sealed_at + after, &Message::Certificate(Box::new(certificate)));
        }
        if coming_leaders(self.chain, id.slot, collectors()).any(|it| it == self.subject) {
            let finals = self.signed(|signer| signer.sign_vote(Vote::Final(id.slot)).signature);
            for (place, from) in self.others.clone().into_iter().enumerate() {
                let at =
                    id.slot as f64 * self.slot_ms + self.way(leader, from) + self.way(from, self.subject);
                let vote = |vote, signature| Message::Votes(vec![SignedVote { vote, signature }]);
                let word = Message::Witnessed(Box::new(sealed), Box::new(words[place]));
                let votes = [vote(Vote::Notar(id), notar[place]), vote(Vote::Final(id.slot), finals[place])];
                for (message, after) in [&word, &votes[0], &votes[1]].into_iter().zip([0.0, 140.0, 280.0]) {
                    let at = at + after + self.rng.random_range(SPREAD);
                    self.say(at, from, message);
                }
            }
        }
    }

    fn signed(&self, sign: impl Fn(&KeySigner) -> VoteSignature + Sync) -> Vec<VoteSignature> {
        let signers = &self.signers;
        self.others.par_iter().map(|&id| sign(&signers[usize::from(id)])).collect()
    }

    /// The first of these signatures that have so much of the stake.
    fn sum(&self, block: BlockId, signatures: &[VoteSignature], percent: u64) -> Aggregate {
        let (committee, mut stake) = (self.chain.committee(block.slot), 0);
        let is_needed = |&&id: &&ValidatorId| {
            stake += committee.stake(id);
            !committee.reaches(stake - committee.stake(id), percent)
        };
        let count = self.others.iter().take_while(is_needed).count();
        let signature = self.chain.sum(&signatures[..count]).expect("they are well formed");
        Aggregate { signers: committee.signers(self.others[..count].iter().copied()), signature }
    }

    fn copies(&mut self, first_at: f64, message: &Message) {
        for copy in 0..COPIES {
            let (at, from) = (if copy == 0 { 0.0 } else { self.rng.random_range(SPREAD) }, self.anyone());
            self.say(first_at + at, from, message);
        }
    }

    /// Heartbeats and pings.
    fn chatter(&mut self, slot: Slot) {
        let (start, end) = ((slot - 1) as f64 * self.slot_ms, slot as f64 * self.slot_ms);
        let times = |interval: f64, phase: f64| {
            let beats = ((start / interval) as u64..).map(move |beat| (beat as f64 + phase) * interval);
            beats.skip_while(move |&at| at < start).take_while(move |&at| at < end)
        };
        for leader in coming_leaders(self.chain, slot, ANNOUNCED_WINDOWS) {
            times(READY_INTERVAL, f64::from(leader % 97) / 97.0)
                .for_each(|at| self.say(at, leader, &Message::Ready));
        }
        for _ in times(PING_INTERVAL, 0.0) {
            let (at, from) = (self.rng.random_range(start..end), self.anyone());
            self.say(at, from, &Message::Ping(0));
        }
    }
}
