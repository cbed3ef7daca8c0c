//! What validators say to each other. Each message is one datagram, in Borsh.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_chain::{
    Aggregate, BlockId, Certificate, Claim, Finality, Hash, Header, Height, MAX_BLOCK_LIMIT,
    SLOTS_PER_WINDOW, Seal, Signature, SignedVote, Signer, SliceHeader, Slot, Transfer, Vote, VoteSignature,
    Window, word_digest,
};
use tidewater_rotor::{BlockReply, BlockRequest, Piece, PieceRequest};
use tidewater_votor::{SKIP_AHEAD_WINDOWS, SLOTS_KEPT_BELOW_READY};

use crate::word_check::no_block;
use crate::{MAX_MESSAGE_BYTES, Priority};

/// How many votes fit a message.
pub const VOTES_PER_MESSAGE: usize = 10;

/// How many claims fit a message.
pub const CLAIMS_PER_MESSAGE: usize = 32;

/// How many slots a hello gives the log's votes for: more than lie between the first that a validator may resume in, and
/// the last that it can have voted in.
const LOGGED_SLOTS: usize = 128;
const _: () =
    assert!(LOGGED_SLOTS as u64 > SLOTS_KEPT_BELOW_READY + (SKIP_AHEAD_WINDOWS + 2) * SLOTS_PER_WINDOW);

/// How many transfers fit a message.
pub const TRANSFERS_PER_MESSAGE: usize = 8;

/// How many runs of numbers a [`Message::Taken`] holds at most.
pub(crate) const RUNS_PER_MESSAGE: usize = 64;

/// One datagram.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own votes.
    Votes(Vec<SignedVote>),
    /// The sender is ready to vote, though it has had nothing to vote on for a while.
    Ready,
    /// A certificate.
    Certificate(Box<Certificate>),
    /// The sender has waited too long for some votes or certificates.
    Ask(Ask),
    /// From a leader: forward this piece to all.
    Relay {
        /// The piece.
        piece: Box<Piece>,
        /// No more of the run follows, so there is no point in waiting to send them together.
        ends_run: bool,
    },
    /// A piece from its relay.
    Piece(Box<Piece>),
    /// Asks for pieces of a live slice.
    WantPieces(PieceRequest),
    /// A piece that was asked for.
    RepairedPiece(Box<Piece>),
    /// Asks for part of a block.
    WantBlock(BlockRequest),
    /// Part of a block.
    Block(BlockReply),
    /// Asks for the certificates of the final blocks from this height on.
    WantFinality(Height),
    /// The certificates of one final block.
    Finality(Box<Finality>),
    /// Transfers for a leader.
    Forward {
        /// Names the datagram in the answer, and tells its [`Traffic`](crate::Traffic).
        number: u32,
        /// The transfers.
        transfers: Vec<Transfer>,
    },
    /// The leader has taken some of the receiver's [`Message::Forward`]s.
    Taken {
        /// Which, in runs.
        numbers: Vec<RangeInclusive<u32>>,
        /// About how long the receiver's next transfer of the same traffic would wait for a block, behind those that the leader has.
        queue_ms: u16,
    },
    /// Measures the round trip. Carries a stamp that only its sender can make or read.
    Ping(u64),
    /// Answers a ping.
    Pong {
        /// The ping's stamp.
        stamp: u64,
        /// The sender has banned the receiver, who would otherwise never know.
        banned: bool,
        /// The sender is voting, as [`Message::Ready`] would say.
        voting: bool,
    },
    /// The sender has just started, or has been asked for a read barrier.
    Hello(Box<Hello>),
    /// Answers a hello.
    Welcome(Box<Welcome>),
    /// A seal, for one who may have seen none or another. The sender does not vouch for it, and asks for words on its slot.
    Seal(Box<SealedHeader>),
    /// The sender has restarted, and will vote and lead again from this slot on.
    Returning(Slot),
    /// Asks for the one-round certificate of a recent slot, if it has one.
    WantOneRound(Slot),
    /// From a relay to a leader: the pieces of this slice have come.
    Echo {
        /// The slice's slot.
        slot: Slot,
        /// Its place in the slot.
        slice: u8,
    },
    /// The first seal that the sender saw for its slot: its word, with its signature, which only a sum needs.
    Witnessed(Box<SealedHeader>, Box<VoteSignature>),
    /// To the coming leaders, from one who is short of pieces or of time.
    Report(Report),
    /// From one archivist to another. The driver hands it over, and the validator never sees it.
    Archive(tidewater_archive::Message),
    /// About snapshots.
    Snapshot(tidewater_snapshot::Message),
    /// The words of 60% of the stake for one block, summed. Anyone may pass it on.
    Words(Box<SealedHeader>, Box<Aggregate>),
    /// From this slot's leader: badly signed words are holding up the sum, so each witness is to give its word to all.
    SpeakUp(Slot),
    /// A pre-vote: the sender finds the leader of the window that starts at this slot absent. It binds nobody.
    Suspect(Slot, Box<VoteSignature>),
    /// The pre-votes of 60% of the stake against that window, summed. Anyone may pass it on.
    Suspected(Slot, Box<Aggregate>),
    /// About epochs.
    Epoch(crate::EpochMessage),
    /// The sender has lately not kept up, and is to be spared relaying, collecting and repairs for the next few slots.
    Trailing,
    /// The sender would need no operator after a power cut. It holds until the sender starts again, and is only for the status.
    ResumesAlone,
    /// The sender's core thread has lately waited for a core for this percentage of the time. Coming leaders are told, if it is much.
    Waiting(u8),
}

/// A [`Seal`] as it travels. With the header, one who lacks the block can ask for its transfers at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedHeader {
    /// The block's header.
    pub header: Header,
    /// The leader's signature over its id.
    pub signature: Signature,
}

impl SealedHeader {
    /// Seals `header`, which is of the block with this `id`.
    pub fn new(id: BlockId, header: Header, signer: &dyn Signer) -> Self {
        Self { header, signature: signer.seal(id).signature }
    }

    /// What was signed, on the chain `chain_id`.
    pub fn seal(&self, chain_id: &Hash) -> Seal {
        Seal { block: self.header.id(chain_id), signature: self.signature }
    }
}

/// How a validator is coping. One that has sent none lately is taken to be [`Report::WELL`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// How many transfers a slot it can keep up with.
    #[borsh(serialize_with = "write_capacity", deserialize_with = "read_capacity")]
    pub capacity: u32,
    /// The share of relayed pieces that do not reach it.
    pub lost_percent: u8,
}

impl Report {
    /// Nothing is wrong.
    pub const WELL: Self = Self { capacity: MAX_BLOCK_LIMIT as u32, lost_percent: 0 };
}

/// A capacity travels in two bytes: exactly up to this, and in steps of four above it.
const EXACT_CAPACITY: u32 = 1 << 15;
const _: () = assert!(MAX_BLOCK_LIMIT as u32 <= EXACT_CAPACITY + 4 * (u16::MAX as u32 - EXACT_CAPACITY));

fn write_capacity(capacity: &u32, out: &mut impl std::io::Write) -> std::io::Result<()> {
    let steps = EXACT_CAPACITY.min(*capacity) + capacity.saturating_sub(EXACT_CAPACITY) / 4;
    u16::try_from(steps).unwrap_or(u16::MAX).serialize(out)
}

fn read_capacity(input: &mut impl std::io::Read) -> std::io::Result<u32> {
    let steps = u32::from(u16::deserialize_reader(input)?);
    Ok(EXACT_CAPACITY.min(steps) + steps.saturating_sub(EXACT_CAPACITY) * 4)
}

/// Asks for the certificates that the sender lacks, and for the receiver's own votes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ask {
    /// The highest slot that the sender knows to be final.
    pub finalized: Slot,
    /// The first of the sixteen slots asked about.
    pub from: Slot,
    /// What the sender has certificates for, in those slots.
    pub held: Vec<Claim>,
}

/// Asks how far the chain has come, and whether the sender's log has forgotten a vote.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// Fresh for each start and each barrier, so that an earlier answer cannot be replayed.
    pub nonce: u128,
    /// The highest slot that the sender knows to be final. It needs no certificate for that.
    pub finalized: Slot,
    /// The highest slot that it has any certificate for.
    pub certified: Slot,
    /// Its votes, if it has a log.
    pub log: Option<LoggedVotes>,
}

impl Hello {
    /// The hello of a read barrier. It wants no certificate and no vote, so its answer is one small datagram.
    pub fn for_barrier(nonce: u128) -> Self {
        Self { nonce, finalized: Slot::MAX, certified: Slot::MAX, log: None }
    }

    pub(crate) fn is_for_barrier(&self) -> bool {
        *self == Self::for_barrier(self.nonce)
    }
}

/// Which kinds of vote a log has in each of its latest slots. It has none after them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoggedVotes {
    /// The first of those slots.
    pub from: Slot,
    /// For each, a bit for each kind.
    kinds: [u8; LOGGED_SLOTS],
}

impl LoggedVotes {
    /// Of a log that claims to have all `votes` from slot `from` on.
    pub fn new(from: Slot, votes: &[Vote]) -> Self {
        let from =
            votes.iter().map(|it| it.slot().saturating_sub(LOGGED_SLOTS as u64 - 1)).fold(from, Slot::max);
        let mut kinds = [0; LOGGED_SLOTS];
        for vote in votes.iter().filter(|vote| vote.slot() >= from) {
            kinds[(vote.slot() - from) as usize] |= Self::bit(vote);
        }
        Self { from, kinds }
    }

    /// Whether the log should have `vote` and has not. A second notar-fallback vote in a slot passes for the first, for
    /// the two rule out the same.
    pub fn lacks(&self, vote: &Vote) -> bool {
        let lacks =
            |place: u64| self.kinds.get(place as usize).is_none_or(|kinds| kinds & Self::bit(vote) == 0);
        vote.slot().checked_sub(self.from).is_some_and(lacks)
    }

    fn bit(vote: &Vote) -> u8 {
        match vote {
            Vote::Notar(_) => 1,
            Vote::NotarFallback(_) => 2,
            Vote::Skip(_) => 4,
            Vote::SkipFallback(_) => 8,
            Vote::Final(_) => 16,
        }
    }
}

/// Answers a [`Hello`]. It counts only once the asker has verified certificates for its two claims, so those that the
/// asker lacks are sent with it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    /// The hello's nonce.
    pub nonce: u128,
    /// The highest slot known to be final.
    pub finalized: Slot,
    /// The highest slot with any certificate.
    pub certified: Slot,
    /// The highest slot in which the sender has cast a notar vote, if it is not yet final. This one is not proven.
    /// It is at least the slot before the first of the sender's epoch, so an answer of one epoch never counts in another.
    pub voted: Slot,
    /// Whether the sender's own start is behind it. Until then its disk may be old, and its claims too low.
    pub voting: bool,
    /// A vote of the asker's that its hello did not list. With one, the rest of the answer does not count.
    pub forgotten: Option<Reminder>,
}

/// Proves that a validator has cast a vote.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reminder {
    /// The vote.
    pub vote: Vote,
    /// Its signature, alone or summed with others as in a certificate.
    pub voters: Aggregate,
}

/// How many echoes there are for each `needed` pieces that are sent.
const ECHOES_PER_NEEDED: usize = 16;

/// The piece whose [`Message::Echo`] speaks for the piece at `index`. Only the relays of those send one.
pub(crate) fn echoed_piece(header: &SliceHeader, index: usize) -> usize {
    index - index % usize::from(header.needed).div_ceil(ECHOES_PER_NEEDED)
}

impl Message {
    /// Packs votes into as few messages as they fit.
    pub(crate) fn votes(votes: &[SignedVote]) -> Vec<Self> {
        votes.chunks(VOTES_PER_MESSAGE).map(|votes| Self::Votes(votes.to_vec())).collect()
    }

    /// The word of `signer` for the block of `seal`.
    pub fn word(chain_id: &Hash, seal: SealedHeader, signer: &dyn Signer) -> Self {
        let signature = signer.attest(seal.header.slot, &word_digest(chain_id, seal.header.id(chain_id)));
        Self::Witnessed(Box::new(seal), Box::new(signature))
    }

    /// The pre-vote of `signer` against `window`.
    pub fn suspicion(chain_id: &Hash, window: Window, signer: &dyn Signer) -> Self {
        let signature = signer.attest(window.first(), &word_digest(chain_id, no_block(window)));
        Self::Suspect(window.first(), Box::new(signature))
    }

    /// The seal that it carries.
    pub fn seal(&self) -> Option<&SealedHeader> {
        match self {
            Self::Seal(seal) | Self::Witnessed(seal, _) | Self::Words(seal, _) => Some(seal),
            _ => None,
        }
    }

    /// The epoch that it speaks of, or that its sender is in, if it shows one. A boundary block stands in the slot before the next
    /// epoch's first, so a claim of how far the sender has come is judged by the slot after it.
    pub(crate) fn epoch(&self) -> Option<u64> {
        let slot = match self {
            Self::Votes(votes) => votes.first()?.vote.slot(),
            Self::Certificate(certificate) => certificate.claim.slot(),
            Self::Finality(finality) => finality.certificates().first()?.claim.slot(),
            Self::Snapshot(tidewater_snapshot::Message::Certificate(it)) => it.manifest.header.slot,
            Self::Ask(ask) => ask.finalized.saturating_add(1),
            Self::Hello(hello) => hello.certified.checked_add(1)?,
            Self::Welcome(welcome) => welcome.voted.saturating_add(1),
            &Self::Returning(slot) | &Self::WantOneRound(slot) | &Self::SpeakUp(slot) => slot,
            &Self::Suspect(slot, _) | &Self::Suspected(slot, _) => slot,
            _ => self.seal()?.header.slot,
        };
        Some(tidewater_chain::epoch_of(slot))
    }

    /// The bytes to send.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.size());
        self.serialize(&mut bytes).expect("writing to memory cannot fail");
        bytes.into()
    }

    /// Parses a datagram. Anything but exactly one message is refused.
    pub fn decode(bytes: Bytes) -> Option<Self> {
        (bytes.len() <= MAX_MESSAGE_BYTES).then(|| borsh::from_slice(&bytes).ok()).flatten()
    }

    /// The piece, still encoded, in a datagram that claims to be a [`Self::Piece`].
    pub fn relayed_piece(datagram: &[u8]) -> Option<&[u8]> {
        const TAG: u8 = 5;
        datagram.strip_prefix(&[TAG])
    }

    /// The length of [`Self::encode`].
    pub fn size(&self) -> usize {
        borsh::object_length(self).expect("counting bytes cannot fail")
    }

    /// How urgent the message is, both to send and to read.
    pub fn priority(&self) -> Priority {
        match self {
            Self::Votes(_) | Self::Ready | Self::Certificate(_) | Self::Ask(_) => Priority::Urgent,
            Self::Ping(_) | Self::Pong { .. } | Self::Echo { .. } | Self::WantOneRound(_) => Priority::Urgent,
            Self::Hello(_) | Self::Welcome(_) | Self::Returning(_) | Self::SpeakUp(_) => Priority::Urgent,
            Self::Witnessed(..) | Self::Words(..) | Self::Seal(_) | Self::Report(_) => Priority::Urgent,
            Self::Suspect(..) | Self::Suspected(..) | Self::Trailing | Self::ResumesAlone => Priority::Urgent,
            Self::Waiting(_) => Priority::Urgent,
            Self::Relay { .. } | Self::Piece(_) | Self::Forward { .. } | Self::Taken { .. } => Priority::Live,
            Self::WantPieces(_) | Self::WantBlock(_) | Self::WantFinality(_) => Priority::Live,
            Self::Block(BlockReply::Busy { .. }) => Priority::Live,
            Self::RepairedPiece(_) | Self::Block(_) | Self::Finality(_) | Self::Archive(_) => Priority::Bulk,
            Self::Snapshot(message) => message.priority(),
            Self::Epoch(crate::EpochMessage::End(_)) => Priority::Urgent,
            Self::Epoch(_) => Priority::Live,
        }
    }
}
