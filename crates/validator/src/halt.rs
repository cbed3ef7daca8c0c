//! Why a validator stops by itself.

use std::fmt;

use tidewater_chain::{BlockId, EpochError, EpochNumber, Hash, Height, PROTOCOL, ValidatorId};
use tidewater_ledger::Rejection;

/// Something is proven final that this validator cannot go on from. Any further answer could be wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Halt {
    /// The ledger refuses a final block.
    InvalidBlock(BlockId, Rejection),
    /// The state after a final block is not the one that was certified.
    Diverged(BlockId),
    /// Two changes to one epoch, with these hashes, are both proven.
    RivalChanges(EpochNumber, [Hash; 2]),
    /// The final change to this epoch cannot be applied.
    InvalidChange(EpochNumber),
    /// The change to this epoch needs a later protocol than this build has.
    NewProtocol(EpochNumber),
    /// It has no log, and this peer has proven other epochs than the rest have.
    Disputed(ValidatorId),
    /// The succession to this epoch leaves out the block at this height, which is final here.
    LeftOut(EpochNumber, Height),
}

impl fmt::Display for Halt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const ADVICE: &str = "Either this validator's state is wrong, or far more than a fifth of the stake is lying. Move all but `shares/` out of the data folder, keep \
             that as evidence, and start again. If it stops at the same block, tell the other operators, and trust no later receipt";
        match *self {
            Self::InvalidBlock(BlockId { slot, hash }, rejection) => {
                write!(f, "the final block {hash} of slot {slot} is invalid here: {rejection}. {ADVICE}")
            }
            Self::Diverged(BlockId { slot, hash }) => {
                write!(f, "the ledger after block {hash} of slot {slot} is not the certified one. {ADVICE}")
            }
            Self::RivalChanges(epoch, [ours, theirs]) => {
                write!(f, "{}. This validator has {ours}, and was shown {theirs}", EpochError::Rival(epoch))
            }
            Self::InvalidChange(epoch) => {
                write!(f, "the final change to epoch {epoch} is invalid here. {ADVICE}")
            }
            Self::LeftOut(epoch, height) => write!(
                f,
                "the succession to epoch {epoch} leaves out the block at height {height}, which is final here, so its receipts are \
                 void there. Keep the data folder as evidence, and tell the other operators"
            ),
            Self::Disputed(peer) => write!(
                f,
                "validator {peer} proves other changes of committee than this one was shown, and retired keys can forge those. \
                 In the config, name present members' APIs under `sources`, and set `trusted_hash` to the present epoch's hash"
            ),
            Self::NewProtocol(epoch) => write!(
                f,
                "the committee has enacted a later protocol for epoch {epoch}, and this program knows only the versions up to {PROTOCOL}. \
                 Upgrade it, and start it again on the same data folder"
            ),
        }
    }
}

impl std::error::Error for Halt {}
