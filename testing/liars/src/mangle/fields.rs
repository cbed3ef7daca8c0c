//! Changes one field of a value, to something extreme, nearly right, or right for something else.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tidewater_archive as archive;
use tidewater_chain::{
    Aggregate, BlockId, BlockTime, Certificate, Claim, EndProof, Finality, Hash, Header, Height, Manifest,
    SignedVote, Signers, SliceHeader, Slot, SnapshotCertificate, Transfer, Vote,
};
use tidewater_rotor::{BlockReply, BlockRequest, Piece, PieceRequest, PieceSet};
use tidewater_snapshot as snapshot;
use tidewater_validator::{
    Ask, Document, EpochMessage, Hello, LoggedVotes, Message, Reminder, Report, SealedHeader, Welcome,
};

const BLOCKS_KNOWN: usize = 48;

/// Chance, and the numbers and names that are plausible just now.
#[derive(Debug)]
pub(crate) struct Dice {
    pub(crate) rng: ChaCha8Rng,
    pub(super) slot: Slot,
    pub(super) height: Height,
    blocks: VecDeque<BlockId>,
}

impl Dice {
    pub(crate) fn new(rng: ChaCha8Rng) -> Self {
        Self { rng, slot: 0, height: 0, blocks: VecDeque::new() }
    }

    pub(super) fn see(&mut self, block: BlockId) {
        if !self.blocks.contains(&block) {
            self.blocks.truncate(BLOCKS_KNOWN - 1);
            self.blocks.push_front(block);
        }
    }

    pub(super) fn below(&mut self, limit: usize) -> usize {
        self.rng.random_range(0..limit.max(1))
    }

    pub(crate) fn one_in(&mut self, count: u32) -> bool {
        self.rng.random_ratio(1, count)
    }

    pub(super) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there is something to choose")
    }

    /// One that exists, and mostly a recent one.
    pub(super) fn block(&mut self) -> BlockId {
        let among = self.pick(&[2, 6, BLOCKS_KNOWN]).min(self.blocks.len());
        let place = self.below(among);
        self.blocks.get(place).copied().unwrap_or(Header::GENESIS.parent)
    }

    /// In place of `was`, for a field whose largest value is `most`.
    fn number(&mut self, was: u64, most: u64) -> u64 {
        let step = self.pick(&[0, 1, 1, 1, 2, 3, 4, 8, 15, 16, 17, 31, 32, 33, 63, 64, 65, 128, 256]);
        let near = match self.below(8) {
            0 => 0,
            1 => most,
            2 => 1 << self.below(64),
            3 | 4 => self.slot,
            5 => self.height,
            _ => was,
        };
        (if self.rng.random() { near.wrapping_add(step) } else { near.wrapping_sub(step) }) & most
    }
}

pub(crate) trait Mangle {
    fn mangle(&mut self, dice: &mut Dice);
}

/// Mangles one of the values given.
macro_rules! one_of {
    ($dice:expr; $($field:expr),+) => {{
        let fields: &mut [&mut dyn Mangle] = &mut [$($field),+];
        let place = $dice.below(fields.len());
        fields[place].mangle($dice)
    }};
}

macro_rules! structs {
    ($($name:ty: $($field:ident)+;)+) => {$(
        impl Mangle for $name {
            fn mangle(&mut self, dice: &mut Dice) {
                one_of!(dice; $(&mut self.$field),+)
            }
        }
    )+};
}

macro_rules! numbers {
    ($($name:ty)+) => {$(
        impl Mangle for $name {
            fn mangle(&mut self, dice: &mut Dice) {
                *self = dice.number(*self as u64, <$name>::MAX as u64) as $name;
            }
        }
    )+};
}

numbers!(u8 u16 u32 u64 u128);

structs! {
    Header: slot height parent slices transfers root register time;
    BlockTime: unix_ms leader_ms leap_ms leap_support;
    SliceHeader: slot index last needed spare piece_bytes;
    SealedHeader: header;
    EndProof: boundary suffix finality;
    SignedVote: vote;
    Aggregate: signers;
    Certificate: claim votes fallback_votes;
    Ask: finalized from held;
    Hello: finalized certified log;
    Welcome: finalized certified voted voting forgotten;
    Reminder: vote voters;
    Report: capacity lost_percent;
    PieceRequest: slot slice held;
    Manifest: header pages root;
    SnapshotCertificate: manifest attested;
    snapshot::Attestation: height digest;
    snapshot::Request: height tier group places;
    snapshot::Fragment: height tier index bytes;
    archive::Word: share custody;
    archive::Finding: digest epoch;
    archive::Standing: whole settled;
}

/// Writes a number over some of the `bytes`.
pub(super) fn overwrite(bytes: &mut [u8], dice: &mut Dice) {
    // What is worth changing mostly comes first.
    let reach = dice.pick(&[8, 64, usize::MAX]).min(bytes.len());
    let rest = &mut bytes[dice.below(reach)..];
    let (width, mut word) = (dice.pick(&[1, 1, 2, 4, 8]).min(rest.len()), [0; 8]);
    word[..width].copy_from_slice(&rest[..width]);
    let most = u64::MAX.unbounded_shr(64 - 8 * width as u32);
    rest[..width].copy_from_slice(&dice.number(u64::from_le_bytes(word), most).to_le_bytes()[..width]);
}

/// For values whose fields are private, and for what the lists here do not think of.
pub(super) fn mangle_bytes<T: BorshSerialize + BorshDeserialize>(value: &mut T, dice: &mut Dice) {
    let mut bytes = borsh::to_vec(value).expect("writing to memory cannot fail");
    overwrite(&mut bytes, dice);
    if let Ok(changed) = borsh::from_slice(&bytes) {
        *value = changed;
    }
}

macro_rules! opaque {
    ($($name:ty)+) => {$(
        impl Mangle for $name {
            fn mangle(&mut self, dice: &mut Dice) {
                mangle_bytes(self, dice)
            }
        }
    )+};
}

opaque!(Document Signers PieceSet LoggedVotes Transfer archive::Custody RangeInclusive<u32>);

impl Mangle for bool {
    fn mangle(&mut self, _: &mut Dice) {
        *self ^= true;
    }
}

impl Mangle for Hash {
    fn mangle(&mut self, dice: &mut Dice) {
        let choices = [Self::ZERO, Self([u8::MAX; 32]), dice.block().hash, Self(dice.rng.random())];
        *self = dice.pick(&choices);
    }
}

impl Mangle for BlockId {
    fn mangle(&mut self, dice: &mut Dice) {
        if dice.one_in(2) { *self = dice.block() } else { one_of!(dice; &mut self.slot, &mut self.hash) }
    }
}

impl<T: Mangle> Mangle for Box<T> {
    fn mangle(&mut self, dice: &mut Dice) {
        (**self).mangle(dice);
    }
}

impl<T: Mangle> Mangle for Option<T> {
    fn mangle(&mut self, dice: &mut Dice) {
        self.take_if(|_| dice.one_in(3));
        self.iter_mut().for_each(|it| it.mangle(dice));
    }
}

impl<T: Mangle + Clone> Mangle for Vec<T> {
    fn mangle(&mut self, dice: &mut Dice) {
        let place = dice.below(self.len());
        match (dice.below(10), self.get(place).cloned()) {
            (_, None) => {}
            (0, _) => self.clear(),
            (1, _) => self.truncate(place),
            (2, _) => drop(self.remove(place)),
            (3, _) => self.shuffle(&mut dice.rng),
            (4, Some(copy)) => self.extend(std::iter::repeat_n(copy, dice.pick(&[1, 1, 2, 7]))),
            (5, Some(mut copy)) => {
                copy.mangle(dice);
                self.push(copy);
            }
            _ => self[place].mangle(dice),
        }
    }
}

impl Mangle for Bytes {
    fn mangle(&mut self, dice: &mut Dice) {
        let mut bytes = self.to_vec();
        bytes.mangle(dice);
        *self = bytes.into();
    }
}

/// The block that a vote or a claim of another kind may name instead.
fn block_in(vote: Vote, dice: &mut Dice) -> BlockId {
    match vote {
        Vote::Notar(block) | Vote::NotarFallback(block) => block,
        other => BlockId { slot: other.slot(), hash: dice.block().hash },
    }
}

impl Mangle for Vote {
    fn mangle(&mut self, dice: &mut Dice) {
        let mut block = block_in(*self, dice);
        if dice.one_in(2) {
            block.mangle(dice);
        }
        let slot = block.slot;
        let blocks = [Self::Notar(block), Self::NotarFallback(block)];
        *self =
            dice.pick(&[blocks[0], blocks[1], Self::Skip(slot), Self::SkipFallback(slot), Self::Final(slot)]);
    }
}

impl Mangle for Claim {
    fn mangle(&mut self, dice: &mut Dice) {
        let mut block = block_in(self.vote(), dice);
        if dice.one_in(2) {
            block.mangle(dice);
        }
        let (one, other) = (Self::FastFinal(block), Self::NotarFallback(block));
        *self = dice.pick(&[one, Self::Notar(block), other, Self::Skip(block.slot), Self::Final(block.slot)]);
    }
}

impl Mangle for Finality {
    fn mangle(&mut self, dice: &mut Dice) {
        match self {
            Self::OneRound(it) if dice.one_in(3) => {
                *self = Self::TwoRounds { notarization: it.clone(), finalization: it.clone() }
            }
            Self::OneRound(it) => it.mangle(dice),
            Self::TwoRounds { notarization, finalization } => one_of!(dice; notarization, finalization),
            Self::History(it) => it.block.mangle(dice),
        }
    }
}

impl Mangle for Piece {
    fn mangle(&mut self, dice: &mut Dice) {
        *self = self.altered(|it| one_of!(dice; &mut it.slice.header, &mut it.index, &mut it.data));
    }
}

impl Mangle for BlockRequest {
    fn mangle(&mut self, dice: &mut Dice) {
        match self {
            Self::Header(block) if dice.one_in(2) => {
                *self =
                    Self::Segment { block: *block, segment: dice.pick(&[0, 1, 93, 255]), chunks: u32::MAX }
            }
            Self::Header(block) => block.mangle(dice),
            Self::Segment { block, segment, chunks } => one_of!(dice; block, segment, chunks),
        }
    }
}

impl Mangle for BlockReply {
    fn mangle(&mut self, dice: &mut Dice) {
        match self {
            Self::Header(header) if dice.one_in(3) => *self = Self::Ancestors(vec![*header]),
            Self::Header(header) => header.mangle(dice),
            Self::Path { block, segment, .. } | Self::Chunk { block, segment, .. } if dice.one_in(4) => {
                *self = Self::Busy { block: *block, segment: *segment }
            }
            Self::Path { block, segment, path } => one_of!(dice; block, segment, path),
            Self::Chunk { block, segment, chunk, transfers } => {
                one_of!(dice; block, segment, chunk, transfers)
            }
            Self::Busy { block, segment } => one_of!(dice; block, segment),
            Self::Ancestors(headers) => headers.mangle(dice),
        }
    }
}

impl Mangle for snapshot::Message {
    fn mangle(&mut self, dice: &mut Dice) {
        match self {
            Self::Attest(it) => it.mangle(dice),
            Self::WantCertificate(height) => height.mangle(dice),
            Self::Certificate(it) => it.mangle(dice),
            Self::Want(it) if dice.one_in(4) => *self = Self::Busy(*it),
            Self::Want(it) | Self::Busy(it) => it.mangle(dice),
            Self::Fragment(it) => it.mangle(dice),
        }
    }
}

impl Mangle for archive::Run {
    fn mangle(&mut self, dice: &mut Dice) {
        one_of!(dice; &mut self.first, &mut self.count);
    }
}

impl Mangle for archive::Parcel {
    fn mangle(&mut self, dice: &mut Dice) {
        let (mut volume, mut stripe, mut share) = match *self {
            Self::Proof(ref mut height) | Self::Block(ref mut height) | Self::Scraps(ref mut height) => {
                return height.mangle(dice);
            }
            Self::Cells(ref mut volume, ref mut stripe, ref mut run)
            | Self::SpareCells(ref mut volume, ref mut stripe, ref mut run) => {
                return one_of!(dice; volume, stripe, run);
            }
            Self::Catalogue(volume) | Self::Gift(volume) => (volume, 0, None),
            Self::Cell(volume, stripe) | Self::Stripe(volume, stripe) | Self::SpareCell(volume, stripe) => {
                (volume, stripe, None)
            }
            Self::CellOf(volume, stripe, share) | Self::SpareCellOf(volume, stripe, share) => {
                (volume, stripe, Some(share))
            }
        };
        if dice.one_in(2) {
            one_of!(dice; &mut volume, &mut stripe);
        }
        if let Some(share) = &mut share {
            share.mangle(dice);
            *self =
                dice.pick(&[Self::CellOf(volume, stripe, *share), Self::SpareCellOf(volume, stripe, *share)]);
            return;
        }
        *self = dice.pick(&[
            Self::Catalogue(volume),
            Self::Cell(volume, stripe),
            Self::Stripe(volume, stripe),
            Self::SpareCell(volume, stripe),
            Self::Gift(volume),
        ]);
    }
}

impl Mangle for archive::Message {
    fn mangle(&mut self, dice: &mut Dice) {
        match self {
            Self::Call(volume) | Self::Word(volume, _) if dice.one_in(3) => {
                let mut parcel = archive::Parcel::Catalogue(*volume);
                parcel.mangle(dice);
                *self = Self::Want { parcel, from: 0, words: vec![u64::MAX; dice.below(12)] };
            }
            Self::Appeal => *self = crate::about_gifts(&mut dice.rng, 0),
            Self::Offer(volume) | Self::Accept(volume) | Self::Ready(volume) if dice.one_in(3) => {
                *self = crate::about_gifts(&mut dice.rng, *volume);
            }
            Self::Call(volume) | Self::Offer(volume) | Self::Accept(volume) | Self::Ready(volume) => {
                volume.mangle(dice)
            }
            Self::Audit(volume) => volume.mangle(dice),
            Self::Audited(volume, finding) => one_of!(dice; volume, finding),
            Self::Extras(volume, runs) => one_of!(dice; volume, runs),
            Self::AuditedExtras(volume, finding, runs) => one_of!(dice; volume, finding, runs),
            Self::Adopted(ranges) => *ranges = dice.one_in(2).then(|| vec![0..u64::MAX; dice.below(3)]),
            Self::WhichBlock(height) | Self::PathOf(height, _) => height.mangle(dice),
            Self::BlockAt(.., said) => *said = Some(archive::Testimony::Tied(Hash::ZERO)),
            Self::Remnants(volume, blocks) => one_of!(dice; volume, blocks),
            Self::Word(volume, word) => one_of!(dice; volume, word),
            Self::WordIn(volume, word, covers) => one_of!(dice; volume, word, covers),
            Self::HowFar => *self = Self::Standing(archive::Standing { whole: Some(1), settled: u32::MAX }),
            Self::Standing(standing) => standing.mangle(dice),
            Self::Want { parcel, from, words } => one_of!(dice; parcel, from, words),
            Self::Chunk { parcel, .. } if dice.one_in(8) => *self = Self::Refused(*parcel),
            Self::Chunk { parcel, total, index, bytes } => {
                one_of!(dice; parcel, &mut *total, index, &mut *bytes);
                // A parcel of one chunk is then whole, and is parsed.
                if dice.one_in(3) {
                    *total = bytes.len() as u32;
                }
            }
            Self::Refused(parcel) => parcel.mangle(dice),
        }
    }
}

impl Mangle for EpochMessage {
    fn mangle(&mut self, dice: &mut Dice) {
        match self {
            Self::Status { known, hash, active } => one_of!(dice; known, hash, active),
            Self::End(it) => it.mangle(dice),
            Self::Offer(hash) => hash.mangle(dice),
            Self::Want { document, from } => one_of!(dice; document, from),
            Self::WantPeaks(height) => height.mangle(dice),
            Self::Intents { epoch, intents, has_history } => one_of!(dice; epoch, intents, has_history),
            Self::Approval { proposal, signature } => match dice.one_in(2) {
                true => proposal.mangle(dice),
                false => mangle_bytes(signature, dice),
            },
            Self::Peaks(it) => mangle_bytes(it, dice),
            Self::Part { document, index, parts, bytes } => one_of!(dice; document, index, parts, bytes),
        }
    }
}

impl Mangle for Message {
    fn mangle(&mut self, dice: &mut Dice) {
        match self {
            _ if dice.one_in(10) => mangle_bytes(self, dice),
            Self::Votes(votes) => votes.mangle(dice),
            Self::Waiting(percent) => *percent = dice.number(0, u8::MAX.into()) as u8,
            Self::Ready | Self::Trailing | Self::ResumesAlone => {
                *self = Self::Returning(dice.number(0, u64::MAX))
            }
            Self::Certificate(it) => it.mangle(dice),
            Self::Ask(it) => it.mangle(dice),
            Self::Relay { piece, .. } | Self::Piece(piece) | Self::RepairedPiece(piece) => piece.mangle(dice),
            Self::WantPieces(it) => it.mangle(dice),
            Self::WantBlock(it) => it.mangle(dice),
            Self::Block(it) => it.mangle(dice),
            Self::Finality(it) => it.mangle(dice),
            Self::Forward { number, transfers } => one_of!(dice; number, transfers),
            Self::Taken { numbers, queue_ms } => one_of!(dice; numbers, queue_ms),
            Self::WantFinality(it) | Self::Ping(it) | Self::Returning(it) | Self::WantOneRound(it) => {
                it.mangle(dice)
            }
            Self::SpeakUp(slot) | Self::Suspect(slot, _) => slot.mangle(dice),
            Self::Suspected(slot, sum) => one_of!(dice; slot, sum),
            Self::Pong { stamp, banned, voting } => one_of!(dice; stamp, banned, voting),
            Self::Hello(it) => it.mangle(dice),
            Self::Welcome(it) => it.mangle(dice),
            Self::Seal(seal) | Self::Witnessed(seal, _) => seal.mangle(dice),
            Self::Words(seal, sum) => one_of!(dice; seal, sum),
            Self::Echo { slot, slice } => one_of!(dice; slot, slice),
            Self::Report(it) => it.mangle(dice),
            Self::Epoch(it) => it.mangle(dice),
            Self::Archive(it) => it.mangle(dice),
            Self::Snapshot(it) => it.mangle(dice),
        }
    }
}
