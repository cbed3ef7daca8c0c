//! The validator's state, and the dispatch of events.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_chain::{
    Block, BlockId, Chain, Committee, Recovered, SignedVote, Signer, Signers, Slot, Stake, TransferId,
    ValidatorId, Verifier,
};
use tidewater_ledger::Ledger;
use tidewater_rotor::{Assembler, Budget, Fetcher, Piece, Relays};
use tidewater_votor::Votor;

use crate::flow::announcing::Heartbeat;
use crate::flow::committing::{Committed, Unapplied};
use crate::flow::fetching::ProofSearch;
use crate::flow::leading::Leadership;
use crate::flow::recovery::Recovery;
use crate::flow::throttling::Gauged;
use crate::parts::bans::Bans;
use crate::parts::blocks::Blocks;
use crate::parts::courier::Courier;
use crate::parts::dealer::Dealer;
use crate::parts::early::{Arrival, Early};
use crate::parts::echoes::Echoes;
use crate::parts::effects::Effects;
use crate::parts::household::household;
use crate::parts::incoming::Incoming;
use crate::parts::intake::Intake;
use crate::parts::library::Library;
use crate::parts::outbox::Outbox;
use crate::parts::pacemaker::Pacemaker;
use crate::parts::presence::Presence;
use crate::parts::rejoin::Rejoin;
use crate::parts::throttle::Throttle;
use crate::tuning::Timing;
use crate::{Command, Event, Machine, Message, Note, Outcome, Phase, Stall, Status, Time, Tuning};

/// How often one peer is answered about votes and certificates. A correct one asks less than ten times a second.
const ANSWERS_PER_PEER_PER_S: u64 = 16;

/// How often one peer gets a pong or is told that we are busy. These go ahead of blocks, so a flood of them would stop
/// us leading and relaying. All peers together get four times as many, and a few more for each.
const WORDS_PER_PEER_PER_S: u64 = 1_000;

/// What a validator starts from.
pub struct Setup {
    /// The chain.
    pub chain: Arc<Chain>,
    /// Which of its validators this is.
    pub me: ValidatorId,
    /// Its keys.
    pub signer: Arc<dyn Signer>,
    /// For the few checks that are too rare or too small to be jobs.
    pub verifier: Arc<dyn Verifier>,
    /// The final state, as far as its disk has it.
    pub ledger: Ledger,
    /// The rest of its log.
    pub recovered: Recovered,
    /// Secret, and fresh on each start.
    pub seed: [u8; 32],
    /// Its operator's choices.
    pub tuning: Tuning,
}

/// One validator, without I/O.
pub struct Validator {
    pub(crate) chain: Arc<Chain>,
    pub(crate) me: ValidatorId,
    pub(crate) signer: Arc<dyn Signer>,
    pub(crate) verifier: Arc<dyn Verifier>,
    pub(crate) tuning: Tuning,
    pub(crate) timing: Timing,
    /// Everyone else, in the order in which we send to them: see [`Self::order_peers`].
    pub(crate) peers: Arc<[ValidatorId]>,
    pub(crate) nearest_peers: Arc<[ValidatorId]>,
    pub(crate) bans: Bans,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) now: Time,
    next_tick: Time,
    pub(crate) effects: Effects,

    // Voting.
    pub(crate) votor: Votor,
    pub(crate) pacemaker: Pacemaker,
    pub(crate) presence: Presence,
    pub(crate) heartbeat: Heartbeat,
    /// Our votes that only collectors have been sent, and when.
    pub(crate) with_collectors: Vec<(Time, SignedVote)>,
    pub(crate) recovery: Recovery,
    /// Counts answers, not bytes.
    pub(crate) vote_budget: Budget,
    /// Until we vote. From then on, `voting_from` is the first slot that we may vote or lead in.
    pub(crate) rejoin: Option<Rejoin>,
    pub(crate) voting_from: Option<Slot>,
    pub(crate) phase: Phase,
    /// Clients are not answered until the final chain has reached this slot, once it is known.
    pub(crate) last_receipt: Option<Slot>,
    pub(crate) serving: bool,

    // Blocks on their way in.
    pub(crate) early: Early,
    pub(crate) assembler: Assembler,
    pub(crate) incoming: BTreeMap<Slot, Incoming>,
    /// Pieces that we are about to relay together, and since when.
    pub(crate) relaying: Option<(Time, Vec<Piece>)>,
    pub(crate) next_piece_repair: Time,
    pub(crate) blocks: Blocks,
    pub(crate) fetcher: Fetcher,
    pub(crate) proof_search: ProofSearch,
    pub(crate) damaged: BTreeSet<BlockId>,

    // The final chain.
    pub(crate) ledger: Ledger,
    pub(crate) unapplied: Option<Unapplied>,
    /// After a [`Command::Halt`], nothing more is done.
    pub(crate) halted: bool,
    pub(crate) committed: VecDeque<Committed>,
    pub(crate) library: Library,
    pub(crate) budget: Budget,
    /// Counts pongs and refusals.
    pub(crate) word_budget: Budget,

    // Transfers on their way into blocks.
    pub(crate) outbox: Outbox,
    pub(crate) courier: Courier,
    pub(crate) intake: Intake,
    pub(crate) relays: Relays,
    pub(crate) household: Signers,
    pub(crate) dealer: Dealer,
    pub(crate) echoes: Echoes,
    pub(crate) leadership: Leadership,
    pub(crate) throttle: Throttle,
    pub(crate) gauged: Gauged,
}

impl Validator {
    /// A validator that is yet to catch up. Its clock starts at zero.
    pub fn new(setup: Setup) -> Self {
        let Setup { chain, me, signer, verifier, ledger, recovered, seed, tuning } = setup;
        let mut rng = ChaCha8Rng::from_seed(seed);
        let tip = ledger.tip().id(&chain.id());
        let committee = chain.committee(tip.slot);
        let (size, timing) = (committee.size(), Timing::new(chain.slot_time()));
        let peers: Vec<_> = committee.ids().filter(|&id| id != me).collect();
        let relays = Relays::new(committee, chain.genesis().parameters.relay_cap_percent);
        let addresses: Vec<_> =
            chain.genesis().validators.iter().map(|it| it.entry.address.as_str()).collect();
        let has_long_fan_outs = tuning.has_long_fan_outs(size);
        let bytes_per_s = |mb_per_s: u32| u64::from(mb_per_s) * 1_000_000;
        let mut validator = Self {
            votor: Votor::new(chain.clone(), me, signer.clone(), tip),
            pacemaker: Pacemaker::new(timing, timing.tick.mul_f32(rng.random())),
            presence: Presence::new(size, timing.silence),
            heartbeat: Heartbeat::new(timing.silence),
            with_collectors: Vec::new(),
            recovery: Recovery::default(),
            vote_budget: Budget::new(size, ANSWERS_PER_PEER_PER_S, ANSWERS_PER_PEER_PER_S * size as u64),
            rejoin: Some(Rejoin::new(me, size, timing, rng.random(), tip.slot, &recovered)),
            voting_from: None,
            phase: Phase::CatchingUp,
            last_receipt: None,
            serving: false,
            early: Early::new(
                committee.ids().map(|id| relays.allowance(id) + relays.allowance(me)).collect(),
            ),
            assembler: Assembler::new(relays.allowance(me)),
            incoming: BTreeMap::new(),
            relaying: None,
            next_piece_repair: Time::ZERO,
            blocks: Blocks::new(tip.slot),
            fetcher: Fetcher::new(chain.id()),
            proof_search: ProofSearch::default(),
            damaged: BTreeSet::new(),
            unapplied: None,
            halted: false,
            committed: VecDeque::new(),
            library: Library::default(),
            budget: Budget::new(
                size,
                bytes_per_s(tuning.repair_peer_mb_per_s),
                bytes_per_s(tuning.repair_total_mb_per_s),
            ),
            word_budget: Budget::new(size, WORDS_PER_PEER_PER_S, 4 * WORDS_PER_PEER_PER_S + 8 * size as u64),
            outbox: Outbox::new(rng.random()),
            courier: Courier::new(size, timing, rng.random()),
            intake: Intake::new(size, rng.random()),
            household: household(me, &addresses, |id| relays.share(id)),
            dealer: Dealer::new(has_long_fan_outs),
            echoes: Echoes::default(),
            leadership: Leadership::new(recovered.led),
            throttle: Throttle::new(timing, has_long_fan_outs, ledger.tip().transfers as usize),
            gauged: Gauged::default(),
            peers: peers.into(),
            nearest_peers: Arc::default(),
            bans: Bans::default(),
            now: Time::ZERO,
            next_tick: Time::ZERO,
            effects: Effects::default(),
            chain,
            me,
            signer,
            verifier,
            tuning,
            timing,
            rng,
            ledger,
            relays,
        };
        validator.order_peers();
        validator.restore(recovered);
        validator
    }

    /// Which validator this is.
    pub fn id(&self) -> ValidatorId {
        self.me
    }

    /// The final state.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// A block above the ledger's tip, if it is here.
    pub fn held_block(&self, block: BlockId) -> Option<&Arc<Block>> {
        self.blocks.get(block).map(|(block, _)| block)
    }

    /// Whether a client's transfer is being looked after here.
    pub fn is_pending(&self, id: &TransferId) -> bool {
        self.outbox.is_pending(id, self.ledger.tip().height)
    }

    /// How many entries it keeps for slots and blocks. That must not grow with the chain, or with what peers send.
    pub fn footprint(&self) -> usize {
        let arriving = self.assembler.footprint() + self.incoming.len() + self.fetcher.footprint();
        self.votor.footprint() + arriving + self.blocks.footprint()
    }

    /// How the validator is doing.
    pub fn status(&self, now: Time) -> Status {
        let stalled = self.is_stalled(now);
        let (slot, silent) = (self.first_uncertified(), self.silent(now, stalled));
        let silent_stake: Stake = silent.iter().map(|&id| self.committee().stake(id)).sum();
        Status {
            phase: self.phase,
            serving: self.serving,
            tip: *self.ledger.tip(),
            finalized_slot: self.votor.finalized().slot,
            window: self.votor.ready_window(),
            heard_stake: self.committee().total() - silent_stake,
            silent,
            pending: self.outbox.len(),
            since_final: now.saturating_sub(self.pacemaker.finalized_at()),
            stall: stalled.then(|| Stall { slot, first_round: self.votor.first_round(slot) }),
        }
    }

    /// The committee of the slots in play.
    pub(crate) fn committee(&self) -> &Committee {
        self.chain.committee(self.ledger.tip().slot)
    }

    /// The peers that are voting.
    pub(crate) fn heard_peers(&self) -> Vec<ValidatorId> {
        self.peers.iter().copied().filter(|&peer| self.presence.is_heard(self.now, peer)).collect()
    }

    /// Stops taking pieces, transfers and proofs from `peer`. Correct validators check those before they pass them on.
    pub(crate) fn blame(&mut self, peer: ValidatorId) {
        if self.bans.ban(self.now, peer) {
            self.effects.note(Note::Culprit(peer));
        }
    }

    fn on_message(&mut self, from: ValidatorId, message: Message) {
        match message {
            Message::Votes(votes) => self.on_votes(from, votes),
            Message::Ready => self.presence.hear(self.now, from),
            Message::Returning(slot) => self.presence.on_returning(self.now, from, slot),
            Message::Certificate(certificate) => self.votor.on_certificate(from, *certificate),
            Message::Ask(ask) => self.answer_ask(from, &ask),
            Message::WantOneRound(slot) => self.answer_one_round(from, slot),
            Message::Hello(hello) => self.answer_hello(from, &hello),
            Message::Ping(sent_us) => self.answer_ping(from, sent_us),
            Message::Pong(sent_us) => self.presence.on_pong(self.now, from, Time::from_micros(sent_us)),
            Message::Taken { number, congested } => self.on_taken(from, number, congested),
            Message::Echo { slot, slice } => self.echoes.hear(self.now, from, slot, slice),
            Message::WantPieces(request) => self.serve_pieces(from, &request),
            Message::WantBlock(request) => self.serve_block(from, request),
            Message::WantFinality(height) => self.serve_finality(from, height),
            _ if self.bans.contains(from) => {}
            Message::Welcome(welcome) => self.on_welcome(from, &welcome),
            Message::Relay { piece, ends_run } => {
                self.on_arrival(Arrival { from, piece: *piece, ends_run: Some(ends_run) })
            }
            Message::Piece(piece) | Message::RepairedPiece(piece) => {
                self.on_arrival(Arrival { from, piece: *piece, ends_run: None })
            }
            Message::Slices(slices) => self.compare_slices(from, &slices),
            Message::Block(reply) => self.on_block_reply(from, reply),
            Message::Finality(finality) => self.on_finality(from, finality),
            Message::Forward { number, transfers } => self.on_forward(from, number, transfers),
        }
    }

    fn on_outcome(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Votes(checked) => self.votor.on_checked(*checked),
            Outcome::Encoded(coded) => self.on_encoded(coded),
            Outcome::Rebuilt { slice, coded, contents } => self.on_rebuilt(&slice.header, coded, contents),
            Outcome::Signatures(block, good) => self.on_signatures(block, good),
            Outcome::Forwarded { genuine, forgers } => self.on_forwarded_checked(genuine, forgers),
            Outcome::Finality(from, finality) => self.on_finality_checked(from, finality),
        }
    }

    /// The work that is due a few dozen times a second.
    fn tick(&mut self) {
        if self.now > self.next_tick + self.timing.silence / 2 {
            self.pacemaker.on_paused(self.now);
        }
        self.next_tick = self.now + self.timing.tick;
        self.presence.survey(self.now, self.chain.committee(self.ledger.tip().slot));
        self.bans.lift(self.now).for_each(|peer| self.votor.pardon(peer));
        self.advance_rejoin();
        self.probe_network();
        self.measure_peers();
        self.hail_leaders();
        self.watch_leaders();
        self.drain_votor();
        self.recover_votes();
        self.bypass_collectors();
        self.seek_one_round();
        self.announce();
        self.repeat_lost_slices();
        self.repair_pieces();
        self.fetch_blocks();
        self.search_proofs();
        self.chase_transfers();
        self.library.expire(self.now);
        self.leadership.wake();
    }

    /// The work that cannot wait for a tick.
    fn settle(&mut self) {
        self.take_up_early_pieces();
        self.flush_dealt();
        self.flush_relayed();
        self.flush_outbox();
        self.check_forwarded();
        self.drain_votor();
        self.lead();
        self.drain_votor();
        self.commit_next();
    }
}

impl Machine for Validator {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        self.now = self.now.max(now);
        self.apply_committed();
        if self.halted {
            return self.effects.drain_into(out);
        }
        match event {
            Event::Tick => {}
            Event::Message { from, message } if from != self.me && self.committee().stake(from) > 0 => {
                self.on_message(from, message);
            }
            Event::Message { .. } => {}
            Event::Submit { ticket, batch } => self.on_submit(ticket, &batch),
            Event::Done(outcome) => self.on_outcome(outcome),
            Event::Synced(sync) => self.on_synced(sync),
            Event::Loaded { query, answer } => self.on_loaded(query, answer),
            Event::Damaged(block) => self.on_damaged(block),
        }
        if self.now >= self.next_tick {
            self.tick();
        }
        self.settle();
        self.effects.drain_into(out);
    }

    fn deadline(&self) -> Time {
        let apply = self.unapplied.as_ref().map(|_| self.now);
        let timers = [
            apply,
            self.early_slot_due().map(|_| self.now),
            self.relay_deadline(),
            self.courier.deadline(),
            self.intake.deadline(),
            self.dealer.deadline(),
            self.leadership.due,
        ];
        timers.into_iter().flatten().fold(self.next_tick, Time::min)
    }

    fn validator(&self) -> &Validator {
        self
    }
}
