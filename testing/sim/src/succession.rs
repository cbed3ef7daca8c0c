//! What a plan says of changes of committee, and of the faults that wait for them.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{
    ApprovedProposal, BlockId, EndProof, EpochNumber, Hash, Height, Slot, Stake, ValidatorId,
};

use super::faults::Fault;
use super::{HostId, Micros};

/// One part of a proposal. New keys are those of the next validator that has not been in a committee.
#[derive(Debug, Clone, Copy)]
pub(super) enum Step {
    Admit(Stake),
    ReplaceKeys(ValidatorId),
    SetStake(ValidatorId, Stake),
    BlockLimit(u32),
    SlotMs(u32),
}

/// The first time that any honest validator gets so far, on the way to an epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Moment {
    /// It logs a change that a block announces.
    Announced,
    /// It logs the change's proof.
    Known,
    /// It logs a block two below the boundary.
    Near,
    /// It logs the end's proof.
    Ended,
    /// It has a final block of the new epoch.
    Begun,
}

/// A kind of message by which a block can reach a validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Epochs,
    Live,
    Repair,
    Snapshots,
    Archive,
}

/// How a sleeper learns that the last epoch has begun.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Warning {
    Sources,
    TrustedHash,
    Both,
}

/// What [retired keys](crate::haunting) do until the healing.
#[derive(Debug, Clone)]
pub(super) struct Haunting {
    pub(super) sleeper: ValidatorId,
    /// The keys that run a second time. One may be a present member's.
    pub(super) ghosts: Vec<ValidatorId>,
    /// When their disks are copied. No change is proposed before.
    pub(super) leak_at: Micros,
    /// When they start. If that is before the new epoch has a final block, it can have none without the sleeper.
    pub(super) from: Moment,
    pub(super) warning: Warning,
    /// What the sleeper gets only from ghosts.
    pub(super) jammed: Vec<Route>,
    /// Whether only one ghost keeps its shares, so that their volumes seem all but lost.
    pub(super) has_scraps: bool,
    /// Whether the sleeper's operator restores blocks from them.
    pub(super) restores: bool,
}

#[derive(Debug, Clone)]
pub(super) struct Succession {
    pub(super) founders: Vec<Stake>,
    /// The proposal that begins each epoch from 1 on.
    pub(super) changes: Vec<Vec<Step>>,
    /// Each fault comes so long after its moment, if all that wait for that moment are over by the healing.
    pub(super) ambushes: Vec<(EpochNumber, Moment, Micros, Fault)>,
    /// Until the healing, so many blocks up to each boundary get too few votes to be final by themselves.
    pub(super) stifled: Height,
    /// How long after a change is known its newcomers start.
    pub(super) lateness: Micros,
    /// Whether those who have left are switched off at the next epoch's first final block. Sleepers then need their sources.
    pub(super) leavers_stop: bool,
    /// Whether they are switched off when their archivists say that they may be.
    pub(super) released_stop: bool,
    /// Whether each proposal has a rival, which differs only in its expiry.
    pub(super) has_rivals: bool,
    /// Whether operators give their validators [intents](crate::intents), and enact by hand only what those cannot.
    pub(super) by_intents: bool,
    pub(super) haunting: Option<Haunting>,
}

impl Succession {
    pub(super) fn calm(founders: Vec<Stake>, changes: Vec<Vec<Step>>) -> Self {
        Self {
            founders,
            changes,
            ambushes: Vec::new(),
            stifled: 0,
            lateness: 0,
            leavers_stop: false,
            released_stop: false,
            has_rivals: false,
            by_intents: false,
            haunting: None,
        }
    }

    /// Each epoch's stakes, by validator.
    pub(super) fn stakes(&self) -> Vec<Vec<Stake>> {
        let mut epochs = vec![self.founders.clone()];
        for steps in &self.changes {
            let mut stakes = epochs[epochs.len() - 1].clone();
            for &step in steps {
                match step {
                    Step::Admit(stake) => stakes.push(stake),
                    Step::ReplaceKeys(id) => {
                        let stake = std::mem::take(&mut stakes[usize::from(id)]);
                        stakes.push(stake);
                    }
                    Step::SetStake(id, stake) => stakes[usize::from(id)] = stake,
                    Step::BlockLimit(_) | Step::SlotMs(_) => {}
                }
            }
            epochs.push(stakes);
        }
        epochs
    }
}

/// What a run has seen of its changes so far.
#[derive(Default)]
pub(super) struct Operators {
    /// The roots of history in final changes, by the height of the last block that each should cover.
    pub(super) unchecked_roots: BTreeMap<Height, tidewater_chain::HistoryRoot>,
    /// The proposal that is to begin each epoch, and its rival.
    pub(super) approved: BTreeMap<(EpochNumber, bool), ApprovedProposal>,
    pub(super) passed: BTreeSet<(EpochNumber, Moment)>,
    /// The boundary height that was last announced for the end of each epoch.
    pub(super) boundaries: BTreeMap<u64, Height>,
    /// The changes that have been announced, and the blocks at a boundary's height.
    pub(super) announced: BTreeSet<(EpochNumber, Hash)>,
    pub(super) candidates: BTreeSet<BlockId>,
    pub(super) stifled: BTreeSet<Slot>,
    /// When each host may first start, if it is a newcomer's.
    pub(super) starts: BTreeMap<HostId, Micros>,
    pub(super) stopped: BTreeSet<HostId>,
    /// The ghosts' block at the boundary's height, with their certificates.
    pub(super) forged_end: Option<EndProof>,
}
