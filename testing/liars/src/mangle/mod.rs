//! A liar without a plan, which looks for what nobody has thought of: a panic, a hang, or an honest validator blamed.
//!
//! It changes fields of what its honest self says and of what it has heard, signs the result where it can, and sends that at
//! odd times. As leader it makes [odd blocks](blocks). A forger is ignored for ten minutes, so most of these liars leave out
//! whatever would not verify.

mod blocks;
pub(crate) mod fields;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use tidewater_chain::{
    Aggregate, Block, BlockId, Certificate, Claim, Finality, Header, Slot, Transfer, ValidatorId, Vote,
    Window,
};
use tidewater_ledger::Draft;
use tidewater_rotor::{Basis, BlockReply, BlockRequest, Contents, Piece, PieceRequest, PieceSet};
use tidewater_snapshot as snapshot;
use tidewater_validator::{
    Ask, Command, EpochMessage, Event, Hello, Job, LoggedVotes, Machine, Message, Reminder, Report,
    SealedHeader, Time, Validator,
};

use self::fields::{Dice, Mangle};
use crate::plot::{Plot, send};

/// It remembers so many messages of each kind, and so many transfers and blocks.
const KEPT: usize = 48;
const MUTTER_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Mangler {
    validator: Validator,
    plot: Plot,
    dice: Dice,
    /// How seldom it changes what its honest self says, and how seldom it lets a forgery out, if ever.
    changes_one_in: u32,
    forges_one_in: Option<u32>,
    /// Whether it falsifies segments and fragments in any case. One that is banned for anything else is asked for none.
    falsifies: bool,
    /// By kind, so that the rare kinds are not crowded out.
    heard: Vec<VecDeque<Message>>,
    transfers: Vec<Transfer>,
    /// The windows in which its own blocks stand in for those of its honest self, and the last of those blocks.
    odd_windows: BTreeSet<Window>,
    head: Option<(Header, Draft)>,
    blocks: VecDeque<Block>,
    /// What it holds back, and until when.
    later: Vec<(Time, Vec<ValidatorId>, Message)>,
    next_mutter: Time,
}

impl Machine for Mangler {
    fn handle(&mut self, now: Time, mut event: Event, out: &mut Vec<Command>) {
        let tip = *self.validator.ledger().tip();
        (self.dice.slot, self.dice.height) = (self.dice.slot.max(tip.slot), tip.height);
        match &mut event {
            // It would take our lies for votes that its log has lost, and stop voting.
            Event::Message { message: Message::Welcome(welcome), .. } => welcome.forgotten = None,
            Event::Message { from, message } if !self.plot.is_liar(*from) => self.hear(now, *from, message),
            Event::Submit { batch, .. } => self.hoard(batch.transfers()),
            _ => {}
        }
        let mut commands = Vec::new();
        self.validator.handle(now, event, &mut commands);
        self.plot.follow(&self.validator);
        for command in commands {
            match command {
                Command::Send { to, messages, .. } => {
                    messages.into_iter().for_each(|message| self.rewrite(now, to.as_slice(), message))
                }
                other => {
                    self.watch(now, &other);
                    out.push(other);
                }
            }
        }
        if now >= self.next_mutter {
            self.next_mutter = now + MUTTER_INTERVAL;
            self.mutter(now);
        }
        for (_, to, message) in self.later.extract_if(.., |(at, ..)| *at <= now) {
            // What no datagram can hold would never reach the state machine.
            send(&to, Vec::from_iter(Message::decode(message.encode())), out);
        }
    }

    fn deadline(&self) -> Time {
        self.validator.deadline()
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}

/// Talking.
impl Mangler {
    pub(super) fn new(validator: Validator, plot: Plot) -> Self {
        let mut dice = Dice::new(plot.rng.clone());
        Self {
            changes_one_in: dice.pick(&[2, 5, 20, 100]),
            forges_one_in: dice.pick(&[None, None, None, Some(1), Some(30), Some(1000)]),
            falsifies: dice.one_in(2),
            heard: vec![VecDeque::new(); 1 << u8::BITS],
            transfers: Vec::new(),
            odd_windows: BTreeSet::new(),
            head: None,
            blocks: VecDeque::new(),
            later: Vec::new(),
            next_mutter: Time::ZERO,
            validator,
            plot,
            dice,
        }
    }

    fn hear(&mut self, now: Time, from: ValidatorId, message: &Message) {
        self.remember(message);
        match message {
            Message::Forward { transfers, .. } => self.hoard(transfers),
            Message::Witnessed(seal, _) => {
                self.dice.slot = self.dice.slot.max(seal.header.slot);
                self.dice.see(seal.header.id(&self.plot.chain().id()));
            }
            Message::WantBlock(request) => {
                let block = self.blocks.iter().find(|block| block.id() == request.block());
                for reply in block.map_or(Vec::new(), |block| request.answer(block)) {
                    self.rewrite(now, &[from], Message::Block(reply));
                }
            }
            _ => {}
        }
    }

    fn remember(&mut self, message: &Message) {
        let kind = &mut self.heard[usize::from(message.encode()[0])];
        // Some stay for long.
        if kind.len() == KEPT {
            kind.remove(self.dice.below(KEPT).min(self.dice.below(KEPT)));
        }
        kind.push_front(message.clone());
    }

    fn hoard(&mut self, transfers: &[Transfer]) {
        self.transfers.extend(transfers.iter().take(KEPT));
        self.transfers.drain(..self.transfers.len().saturating_sub(KEPT));
    }

    fn rewrite(&mut self, now: Time, to: &[ValidatorId], message: Message) {
        let slot = match &message {
            Message::Relay { piece, .. } | Message::Piece(piece) => Some(piece.slice.header.slot),
            Message::Votes(votes) => votes.first().map(|signed| signed.vote.slot()),
            other => other.seal().map(|seal| seal.header.slot),
        };
        if slot.is_some_and(|slot| self.odd_windows.contains(&Window::of(slot))) {
            return;
        }
        self.remember(&message);
        let is_changed = self.dice.one_in(self.changes_one_in);
        if is_changed {
            self.tell(now, to.to_vec(), message.clone());
        }
        if !is_changed || !self.dice.one_in(4) {
            self.later.push((now, to.to_vec(), message));
        }
    }

    /// Says something that it has heard, or has made up, to anyone.
    fn mutter(&mut self, now: Time) {
        let kind = self.heard.iter().filter(|kind| !kind.is_empty()).choose(&mut self.dice.rng);
        let heard = kind.and_then(|kind| kind.iter().choose(&mut self.dice.rng)).cloned();
        let message = heard.filter(|_| !self.dice.one_in(3)).unwrap_or_else(|| self.invent());
        let to = self.some_peers();
        // Beside a roll call and not in its place, so that no other lie is the rarer for it.
        if let Message::Archive(tidewater_archive::Message::Call(volume)) = message {
            let about_gifts = crate::about_gifts(&mut self.dice.rng, volume);
            self.tell(now, to.clone(), Message::Archive(about_gifts));
        }
        self.tell(now, to, message);
    }

    /// One of the messages that are seldom heard.
    fn invent(&mut self) -> Message {
        let (slot, height, block) = (self.dice.slot, self.dice.height, self.dice.block());
        let snapshot_height = height - height % self.plot.chain().snapshot_blocks();
        let (tier, vote) = (self.dice.below(3) as u8, Vote::Notar(block));
        let request = snapshot::Request { height: snapshot_height, tier, group: 0, places: u32::MAX };
        let log = Some(LoggedVotes::new(slot, &[vote]));
        match self.dice.below(13) {
            0 => Message::Ask(Ask { finalized: 0, from: slot, held: vec![Claim::Skip(slot)] }),
            1 => Message::WantPieces(PieceRequest { slot, slice: 0, held: PieceSet::default() }),
            2 => Message::WantBlock(BlockRequest::Header(block)),
            3 => Message::Block(BlockReply::Header(*self.validator.ledger().tip())),
            4 => Message::WantFinality(height),
            5 => Message::Hello(Box::new(Hello { nonce: 0, finalized: 0, certified: 0, log })),
            6 => Message::Returning(slot),
            7 => Message::Report(Report { capacity: 0, lost_percent: u8::MAX }),
            8 => Message::Snapshot(snapshot::Message::Want(request)),
            9 => Message::Taken { numbers: vec![0..=u32::MAX], queue_ms: u16::MAX },
            10 => Message::Forward { number: self.dice.pick(&[0, u32::MAX]), transfers: Vec::new() },
            11 => Message::Archive(tidewater_archive::Message::Call(self.dice.below(height as usize) as u64)),
            _ => Message::Votes(vec![self.plot.signer.sign_vote(vote); 3]),
        }
    }

    fn some_peers(&mut self) -> Vec<ValidatorId> {
        let one_in = self.dice.pick(&[1, 1, 2, 3]);
        self.plot.peers().filter(|_| self.dice.one_in(one_in)).collect()
    }

    /// Changes `message` up to three times, and sends it now or later, unless it would give us away too soon.
    fn tell(&mut self, now: Time, to: Vec<ValidatorId>, original: Message) {
        let mut message = original.clone();
        (0..self.dice.pick(&[0, 1, 1, 1, 2, 3])).for_each(|_| message.mangle(&mut self.dice));
        self.reframe(&mut message);
        self.sign(&mut message);
        if self.is_safe(&original, &message) || self.forges_one_in.is_some_and(|it| self.dice.one_in(it)) {
            let wait = self.dice.pick(&[0, 0, 0, 0, 30, 400, 3_000]);
            self.later.push((now + Duration::from_millis(wait), to, message));
        }
    }

    /// Says the same thing in another way, which is just as good a proof, or calls for the words instead of giving their sum.
    fn reframe(&mut self, message: &mut Message) {
        match (self.dice.below(6), message.clone()) {
            (0, Message::Relay { piece, .. } | Message::Piece(piece)) => {
                *message = Message::RepairedPiece(piece)
            }
            (1, Message::Piece(piece)) => {
                *message = Message::Relay { piece, ends_run: self.dice.rng.random() }
            }
            (0, Message::Seal(seal) | Message::Words(seal, _)) => *message = self.plot.word(*seal),
            (0, Message::Witnessed(seal, _)) | (1, Message::Words(seal, _)) => *message = Message::Seal(seal),
            (2, Message::Words(seal, _)) => *message = Message::SpeakUp(seal.header.slot),
            (0, Message::Certificate(it)) => *message = Message::Finality(Box::new(Finality::OneRound(*it))),
            (1 | 2, Message::Certificate(mut it)) => {
                if let Claim::FastFinal(block) | Claim::Notar(block) = it.claim {
                    it.claim = self.dice.pick(&[Claim::Notar(block), Claim::NotarFallback(block)]);
                }
                let ours = it.claim.fallback_vote().map(|vote| self.alone(vote));
                *message = Message::Certificate(Box::new(Certificate {
                    fallback_votes: it.fallback_votes.clone().or(ours),
                    ..*it
                }));
            }
            (0, Message::Welcome(mut it)) => {
                let vote = Vote::Skip(self.dice.slot);
                it.forgotten = Some(Reminder { vote, voters: self.alone(vote) });
                *message = Message::Welcome(it);
            }
            _ => {}
        }
    }

    fn alone(&self, vote: Vote) -> Aggregate {
        let signature = self.plot.signer.sign_vote(vote).signature;
        Aggregate { signers: self.plot.committee().signers([self.plot.me]), signature }
    }

    fn sign(&self, message: &mut Message) {
        let (signer, chain) = (&*self.plot.signer, self.plot.chain());
        match message {
            Message::Votes(votes) => votes.iter_mut().for_each(|it| *it = signer.sign_vote(it.vote)),
            Message::Seal(it) | Message::Witnessed(it, _) if chain.leader(it.header.slot) == self.plot.me => {
                **it = SealedHeader::new(it.header.id(&chain.id()), it.header, signer)
            }
            Message::Snapshot(snapshot::Message::Attest(it)) => {
                it.signature = signer.attest(self.validator.first_slot(), &it.digest)
            }
            _ => {}
        }
        if let Message::Witnessed(seal, _) = message {
            *message = self.plot.word(**seal);
        }
    }

    /// Whether nobody can ban us for `message`.
    fn is_safe(&self, original: &Message, message: &Message) -> bool {
        let verifier = &*self.plot.verifier;
        match message {
            Message::Certificate(it) => it.clone().verify(verifier).is_ok(),
            Message::Finality(it) => it.block().is_none() || it.verify(verifier).is_ok(),
            Message::Words(..) | Message::Suspect(..) | Message::Suspected(..) => message == original,
            Message::Seal(it) | Message::Witnessed(it, _) => {
                verifier.check_seal(&it.seal(&verifier.chain().id()))
            }
            Message::Relay { piece, .. } | Message::Piece(piece) | Message::RepairedPiece(piece) => {
                let arrives = borsh::to_vec(piece).and_then(|bytes| borsh::from_slice::<Piece>(&bytes));
                arrives.is_ok_and(|piece| verifier.check_slice(&piece.slice))
            }
            Message::Forward { transfers, .. } => !verifier.check_transfers(transfers).contains(&false),
            Message::Welcome(it) => it.forgotten.is_none() || self.forges_one_in.is_some(),
            Message::Snapshot(snapshot::Message::Certificate(it)) => it.verify(verifier).is_ok(),
            Message::Epoch(EpochMessage::End(it)) => it.verify(verifier).is_ok(),
            Message::Snapshot(snapshot::Message::Fragment(_))
            | Message::Epoch(EpochMessage::Part { .. })
            | Message::Block(BlockReply::Path { .. } | BlockReply::Chunk { .. }) => {
                self.falsifies || message == original
            }
            _ => true,
        }
    }
}

/// Leading.
impl Mangler {
    fn watch(&mut self, now: Time, command: &Command) {
        match command {
            Command::Final { block, .. } => {
                self.dice.see(block.id());
                self.hoard(&block.body().transfers()[..block.body().ids().len().min(1)]);
            }
            &Command::Run(Job::Encode { slot, index, last, ref payload, .. }) => {
                if Window::starts_at(slot) && index == 0 && !self.dice.one_in(4) {
                    self.odd_windows.insert(Window::of(slot));
                }
                let basis = Contents::parse(payload).map_or(Basis::Unknown, |it| it.basis);
                if let Some(parent) = basis.parent().filter(|_| last && Window::starts_at(slot))
                    && self.odd_windows.contains(&Window::of(slot))
                {
                    self.lead(now, Window::of(slot), parent);
                }
            }
            _ => {}
        }
    }

    /// Makes the whole window at once, and sends it at any pace.
    fn lead(&mut self, now: Time, window: Window, mut parent: BlockId) {
        if self.dice.one_in(8) {
            parent = self.dice.block();
        }
        let ledger = self.validator.ledger();
        let header = self.validator.held_block(parent).map_or(*ledger.tip(), |block| *block.header());
        self.head = ledger.begin(header.id(&self.plot.chain().id())).map(|draft| (header, draft));
        let (mut at, gap) = (now, Duration::from_millis(self.dice.pick(&[0, 100, 400, 400, 450])));
        for slot in window.slots() {
            self.send_block(at, slot);
            at += gap;
        }
    }

    fn send_block(&mut self, at: Time, slot: Slot) {
        let Some((parent, mut draft)) = self.head.take() else { return };
        let state = (self.validator.ledger(), &mut draft);
        let blocks::Odd { mut block, mut slices } =
            blocks::make((slot, &parent), &self.transfers, state, &self.plot, &mut self.dice);
        self.head = Some((if self.dice.one_in(16) { parent } else { *block.header() }, draft));
        // No slices give such a header, but in a long stall its leader's vote has it fetched.
        if self.dice.one_in(5) {
            let mut header = *block.header();
            header.mangle(&mut self.dice);
            let forged =
                Block::join(&self.plot.chain().id(), Header { slot, ..header }, block.body().clone());
            (block, slices) = (forged.unwrap_or(block), Vec::new());
        }
        let (everyone, audience) = (Vec::from_iter(self.plot.peers()), self.audience());
        if self.dice.one_in(3) {
            slices.shuffle(&mut self.dice.rng);
        }
        for piece in slices.into_iter().flatten().map(Box::new) {
            let message = match self.dice.below(12) {
                0 => Message::Relay { piece, ends_run: self.dice.rng.random() },
                _ => Message::Piece(piece),
            };
            self.remember(&message);
            self.later.push((at, audience.clone(), message));
        }
        let seal = self.plot.word(SealedHeader::new(block.id(), *block.header(), &*self.plot.signer));
        let votes = [Vote::Notar(block.id()), Vote::Final(slot)].map(|it| self.plot.signer.sign_vote(it));
        self.remember(&seal);
        self.later.extend([seal, Message::Votes(votes.into())].map(|it| (at, everyone.clone(), it)));
        self.dice.see(block.id());
        self.blocks.truncate(KEPT - 1);
        self.blocks.push_front(block);
    }

    /// Mostly all, or all but one, who must then fetch the block.
    fn audience(&mut self) -> Vec<ValidatorId> {
        let left_out = self.plot.peers().choose(&mut self.dice.rng).filter(|_| self.dice.one_in(2));
        match self.dice.one_in(6) {
            true => self.some_peers(),
            false => self.plot.peers().filter(|&peer| Some(peer) != left_out).collect(),
        }
    }
}
