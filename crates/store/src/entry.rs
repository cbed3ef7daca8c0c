//! Records as they lie in the log, where positions stand in for transfers that were written before.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{
    Certificate, EpochRecord, Evidence, Finality, Header, Height, Restriction, SignedVote, Slot,
    TRANSFER_BYTES, Transfer,
};

use crate::frame::Kind;
use crate::segments::Position;

/// A frame of transfers.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    pub(crate) at: Position,
    pub(crate) transfers: u32,
}

/// The body of every frame but a part.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry {
    Block {
        header: Header,
        parts: Vec<Part>,
    },
    Final {
        header: Header,
        block_at: Position,
        finality: Option<Finality>,
    },
    Upgrade {
        height: Height,
        finality: Finality,
    },
    Vote(SignedVote),
    Certificate(Certificate),
    Leading(Slot),
    Fence(Slot),
    Evidence(Evidence),
    Revocation,
    /// The blocks below this height have been given up.
    DroppedBelow(Height),
    Epoch(EpochRecord),
    /// A copy of a checkpoint's pledges, with all our votes from `fence` on. It counts only if nothing before it vouches for them.
    Summary {
        fence: Slot,
        led: Slot,
        votes: Vec<SignedVote>,
        certificates: Vec<Certificate>,
    },
    ChangesKnown(Height),
    LastingFence(Slot),
    Restriction(Restriction),
}

impl Entry {
    pub(crate) fn decode(body: &[u8]) -> Option<Self> {
        borsh::from_slice(body).ok()
    }

    pub(crate) fn kind(&self) -> Kind {
        match self {
            Self::Vote(_) | Self::Leading(_) | Self::Fence(_) | Self::Revocation => Kind::Pledge,
            // A witness's words are not logged, and these say how far it may have spoken.
            Self::Certificate(_) => Kind::Pledge,
            // A release that cannot read one takes it for damage, and so does not vote on this log's word.
            Self::Restriction(_) => Kind::Pledge,
            _ => Kind::Fact,
        }
    }
}

pub(crate) fn decode_transfers(body: &[u8]) -> impl Iterator<Item = Transfer> {
    body.as_chunks::<TRANSFER_BYTES>().0.iter().map(Transfer::from_bytes)
}
