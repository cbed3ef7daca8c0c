//! Two conflicting messages with one signer.

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{BlockId, Epochs, Hex, Vote, ed25519_holds, message};

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
pub(crate) struct SignedVote {
    vote: Vote,
    signature: Hex<96>,
}

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
struct SliceHeader {
    slot: u64,
    index: u8,
    last: bool,
    needed: u8,
    spare: u8,
    piece_bytes: u16,
    root: Hex<32>,
}

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
pub(crate) struct SignedSlice {
    header: SliceHeader,
    signature: Hex<64>,
}

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
pub(crate) struct Seal {
    block: BlockId,
    signature: Hex<64>,
}

impl SliceHeader {
    fn bytes(&self) -> Vec<u8> {
        let small = [self.index, self.last.into(), self.needed, self.spare];
        [&self.slot.to_le_bytes()[..], &small, &self.piece_bytes.to_le_bytes(), &self.root.0].concat()
    }

    fn conflicts_with(&self, other: &SliceHeader) -> bool {
        let ends_before = |a: &SliceHeader, b: &SliceHeader| a.last && a.index < b.index;
        let differs = self.index == other.index && self != other;
        self.slot == other.slot && (differs || ends_before(self, other) || ends_before(other, self))
    }
}

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Evidence {
    Votes { voter: u16, votes: [SignedVote; 2] },
    Slices([SignedSlice; 2]),
    Seals([Seal; 2]),
}

impl Evidence {
    pub(crate) fn slot(&self) -> u64 {
        match self {
            Evidence::Votes { votes, .. } => votes[0].vote.slot(),
            Evidence::Slices(slices) => slices[0].header.slot,
            Evidence::Seals(seals) => seals[0].block.slot,
        }
    }

    /// The validator that this proves to have lied.
    pub(crate) fn culprit(&self, epochs: &Epochs) -> Result<usize> {
        let (chain, committee) = (&epochs.chain, epochs.committee(self.slot()));
        match self {
            Evidence::Votes { voter, votes } => {
                let voter = usize::from(*voter);
                ensure!(votes[0].vote.conflicts_with(&votes[1].vote), "NoConflict");
                for SignedVote { vote, signature } in votes {
                    ensure!(
                        committee.signed([voter].into_iter(), &vote.message(committee), signature),
                        "BadSignature"
                    );
                }
                Ok(voter)
            }
            Evidence::Seals(seals @ [a, b]) => {
                let leader = committee.leader(self.slot());
                ensure!(a.block.slot == b.block.slot && a.block != b.block, "NoConflict");
                for Seal { block, signature } in seals {
                    let signed =
                        message("seal", chain, &[&block.slot.to_le_bytes()[..], &block.hash.0].concat());
                    ensure!(ed25519_holds(committee.slice_key(leader), signature.0, &signed), "BadSignature");
                }
                Ok(leader)
            }
            Evidence::Slices(slices) => {
                let leader = committee.leader(self.slot());
                ensure!(slices[0].header.conflicts_with(&slices[1].header), "NoConflict");
                for SignedSlice { header, signature } in slices {
                    let signed = message("slice", chain, &header.bytes());
                    ensure!(ed25519_holds(committee.slice_key(leader), signature.0, &signed), "BadSignature");
                }
                Ok(leader)
            }
        }
    }
}
