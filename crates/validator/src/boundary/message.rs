//! What validators say to each other about epochs.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{EndProof, EpochNumber, Hash, Height, HistoryPeaks, VoteSignature, read_short_bytes};

/// Names something that may be longer than a datagram.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Document {
    /// The approved proposal whose proposal has this hash.
    Proposal(Hash),
    /// The epoch change with this hash.
    Change(Hash),
    /// The proof of the change that begins this epoch.
    Proof(EpochNumber),
    /// The changes of the intent with this id.
    Intent(Hash),
}

/// One datagram. Before protocol 3, none is sent on a chain that has had no proposal and no intent, but in answer to a lie.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EpochMessage {
    /// How far the sender has come. One who is further answers with what it lacks.
    Status {
        /// The latest epoch that it knows of.
        known: EpochNumber,
        /// That epoch's hash.
        hash: Hash,
        /// The one that it is in.
        active: EpochNumber,
    },
    /// An epoch has ended.
    End(Box<EndProof>),
    /// The sender holds an approved proposal with this hash.
    Offer(Hash),
    /// Asks for some parts of a document.
    Want {
        /// Which.
        document: Document,
        /// The first part that the sender lacks.
        from: u32,
    },
    /// One part of a document.
    Part {
        /// Which.
        document: Document,
        /// Its place.
        index: u32,
        /// How many there are.
        parts: u32,
        /// Its bytes.
        #[borsh(deserialize_with = "read_short_bytes")]
        bytes: Vec<u8>,
    },
    /// Asks for the peaks of history at a recent height. It is sent only once an epoch of protocol 3 is known.
    WantPeaks(Height),
    /// The answer, from one who has them.
    Peaks(HistoryPeaks),
    /// All that the sender's operator intends. It binds nobody, and is never answered.
    Intents {
        /// The latest epoch that the sender knows of.
        epoch: EpochNumber,
        /// Their ids.
        intents: Vec<Hash>,
        /// Whether the sender can work out the root of history.
        has_history: bool,
    },
    /// The sender's approval, for the receiver to sum.
    Approval {
        /// The hash of the proposal that an intent now comes to.
        proposal: Hash,
        /// Its signature.
        signature: Box<VoteSignature>,
    },
}
