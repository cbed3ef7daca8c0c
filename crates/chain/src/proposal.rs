//! Proposals, the one way to change a committee or a parameter, and their approvals.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::committee::{Holder, Place};
use crate::{
    Aggregate, Chain, Committee, Domain, Entry, Epoch, Hash, Height, MAX_BLOCK_LIMIT, MAX_VALIDATORS,
    MIN_BLOCK_LIMIT, Member, MemberNumber, Money, MoneyError, PROTOCOL, Parameter, Rules, Signers,
    ValidatorKeys, Verifier, VoteKey, VoteSignature, quorum,
};

/// The most bytes of a [`Proposal`]: about 400 new sets of keys.
pub const MAX_PROPOSAL_BYTES: usize = 128 << 10;

/// What is to change from one epoch to the next.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Proposal {
    /// The [`Epoch::hash`] of the epoch that it ends. So it takes effect once at most, and only on the committee that it was written for.
    pub previous: Hash,
    /// The last height at which a reconfiguration block may announce it. It is below 2^53.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub expires: Height,
    /// The changes, which all take effect together.
    pub changes: Vec<Change>,
}

/// One part of a [`Proposal`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum Change {
    /// A new member.
    Admit(Member),
    /// A member gets new keys, and perhaps a new name and address.
    ReplaceKeys {
        /// Which.
        member: u32,
        /// What it has published.
        entry: Entry,
    },
    /// A member gets another stake.
    SetStake {
        /// Which.
        member: u32,
        /// Its new stake. Zero removes it.
        stake: u64,
    },
    /// A parameter gets another value.
    Set(Parameter),
}

/// Why a proposal cannot take effect.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProposalError {
    /// It names another epoch than the latest.
    #[error(
        "the proposal does not follow the latest epoch known here: it is another chain's, another change has passed since it was \
         written, or the epochs file is behind"
    )]
    WrongEpoch,
    /// Its last height has passed.
    #[error("the proposal expired at height {0}; write a new one")]
    Expired(Height),
    /// Its last height is one that JSON cannot carry exactly.
    #[error("a proposal must expire at a height below 2^53")]
    FarExpiry,
    /// It has no changes, or too many.
    #[error("a proposal must hold at least one change, and at most {MAX_PROPOSAL_BYTES} bytes")]
    Size,
    /// It names a number that is nobody's.
    #[error("member {0} is not in the committee")]
    UnknownMember(MemberNumber),
    /// Two of its changes disagree, or say the same.
    #[error("the proposal sets something twice, or gives new keys to a member that it removes")]
    Conflict,
    /// A key is, or was, somebody's.
    #[error("a key of {0:?} is or was in use; every entry needs keys that are new")]
    UsedKey(String),
    /// An entry does not prove possession.
    #[error("the entry of {0:?} is not signed by its vote key; ask it for its entry again")]
    Possession(String),
    /// The committee would be empty, or too large.
    #[error(
        "a committee needs at least one member, and can have at most {MAX_VALIDATORS} together with the one before"
    )]
    Members,
    /// A stake is out of range.
    #[error("every new member needs some stake, and the total must be below 2^53")]
    Stake,
    /// The protocol would be too old.
    #[error(
        "the protocol version cannot fall, and the first change of a chain of version 1 must set a later one"
    )]
    OldProtocol,
    /// The protocol would be too new.
    #[error(
        "the proposal sets protocol version {0}, and this program knows only those up to {PROTOCOL}; upgrade it"
    )]
    NewProtocol(u16),
    /// It sets what the protocol does not have.
    #[error("no protocol up to {PROTOCOL} has the parameter `proofs`, or any `extension`")]
    UnknownParameter,
    /// The block limit would be out of range.
    #[error("block_transfers must be from {MIN_BLOCK_LIMIT} to {MAX_BLOCK_LIMIT}, and is {0}")]
    BlockLimit(u32),
    /// It sets the slot's time, which the present protocol does not allow.
    #[error("the slot's time can be set from protocol 3 on; enact `tidewater propose --protocol 3` first")]
    FixedSlot,
    /// The slot's time would be out of this chain's range.
    #[error(
        "slot_ms must be from {least} to {most} on this chain, and is {0}: it stays within a factor of four of the genesis's, \
         and the replay window, which keeps its length in time, within 4 to 4,096 blocks",
        least = .1.start(), most = .1.end()
    )]
    SlotTime(u32, RangeInclusive<u32>),
    /// The rules of money would not hold together.
    #[error(transparent)]
    Money(#[from] MoneyError),
    /// Under 60% of the present stake has approved it.
    #[error("a proposal needs the approval of 60% of the present stake")]
    FewPresent,
    /// Under 60% of the coming stake has approved it.
    #[error("a proposal needs the approval of 60% of the stake as it will be")]
    FewComing,
    /// A sum of approvals is wrong.
    #[error("the approvals are forged or damaged, or are of another proposal")]
    BadApprovals,
}

/// What a [`Proposal`] would lead to.
#[derive(Debug, Clone)]
pub struct Preview {
    /// The committee now.
    pub present: Arc<Committee>,
    /// The committee then. It gets its own id only with the epoch change.
    pub coming: Committee,
    /// The rules then.
    pub rules: Rules,
    /// The rules of money then.
    pub money: Money,
}

impl Preview {
    /// The sum of all members' gains in their share of the stake, from 0 to 1. Liars cannot gain more than this.
    pub fn voting_power_change(&self) -> f64 {
        let share = |of: &Committee, id| of.stake(id) as f64 / of.total() as f64;
        let gain = |(id, _, holder): Place| {
            let before =
                self.present.validator_of(holder.member).map_or(0.0, |was| share(&self.present, was));
            (share(&self.coming, id) - before).max(0.0)
        };
        self.coming.places().map(gain).sum()
    }
}

impl Proposal {
    /// What is approved, on the chain `chain_id`.
    pub fn hash(&self, chain_id: &Hash) -> Hash {
        Domain::Proposal.hash(chain_id, self)
    }

    /// The entries that it brings.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.changes.iter().filter_map(|change| match change {
            Change::Admit(Member { entry, .. }) | Change::ReplaceKeys { entry, .. } => Some(entry),
            Change::SetStake { .. } | Change::Set(_) => None,
        })
    }

    /// The parameters that it sets.
    pub fn settings(&self) -> impl Iterator<Item = Parameter> {
        self.changes.iter().filter_map(|change| {
            if let Change::Set(parameter) = change { Some(parameter.clone()) } else { None }
        })
    }

    /// Checks that it could end the latest epoch of `chain`, with every proof of possession. Call this before approving: voters
    /// rely on those who approve for the proofs. Nobody is to approve what its build cannot judge, so it refuses a later protocol.
    pub fn preview(&self, chain: &Chain) -> Result<Preview, ProposalError> {
        let preview = self.apply(chain, chain.latest_epoch())?;
        preview.rules.require_known()?;
        match self.entries().find(|entry| !entry.is_signed()) {
            Some(entry) => Err(ProposalError::Possession(entry.name.clone())),
            None => Ok(preview),
        }
    }

    pub(crate) fn apply(&self, chain: &Chain, epoch: &Epoch) -> Result<Preview, ProposalError> {
        if self.previous != epoch.hash {
            return Err(ProposalError::WrongEpoch);
        }
        if self.changes.is_empty() || !borsh::object_length(self).is_ok_and(|it| it <= MAX_PROPOSAL_BYTES) {
            return Err(ProposalError::Size);
        }
        if self.expires >= 1 << 53 {
            return Err(ProposalError::FarExpiry);
        }
        self.check_conflicts(&epoch.committee)?;
        self.check_keys(chain, epoch)?;
        let coming = self.committee_after(chain.id(), &epoch.committee)?;
        let settings = Vec::from_iter(self.settings());
        let rules = epoch.rules.after(&settings)?;
        crate::money::require_guardian_allowed(epoch.rules.protocol, &settings)?;
        let money = match rules.is_known() {
            true => epoch.money.after(&chain.id(), &self.previous, &settings)?,
            false if chain.executes_blocks() => return Err(ProposalError::NewProtocol(rules.protocol)),
            false => epoch.money.with(&settings)?,
        };
        Ok(Preview { present: epoch.committee.clone(), coming, rules, money })
    }

    fn check_conflicts(&self, present: &Committee) -> Result<(), ProposalError> {
        let (mut rekeyed, mut restaked, mut set) = (BTreeSet::new(), BTreeSet::new(), HashSet::new());
        for change in &self.changes {
            let is_first = match *change {
                Change::ReplaceKeys { member, .. } | Change::SetStake { member, .. }
                    if present.validator_of(member).is_none() =>
                {
                    return Err(ProposalError::UnknownMember(member));
                }
                Change::Admit(_) => true,
                Change::ReplaceKeys { member, .. } => rekeyed.insert(member),
                Change::SetStake { member, stake } => {
                    restaked.insert(member) && (stake > 0 || rekeyed.insert(member))
                }
                Change::Set(ref parameter) => set.insert(parameter.subject()),
            };
            is_first.then_some(()).ok_or(ProposalError::Conflict)?;
        }
        Ok(())
    }

    /// Those who leave keep their links for a while, so their keys count too.
    fn check_keys(&self, chain: &Chain, epoch: &Epoch) -> Result<(), ProposalError> {
        // A reader does this for every change at each start, so it compares whole keys only where they begin alike.
        let start = |key: &[u8]| key.first_chunk().map(|&it| u64::from_le_bytes(it));
        let new = BTreeSet::from_iter(self.entries().flat_map(Entry::keys).map(start));
        let present = epoch.committee.entries().flat_map(|(_, entry)| entry.keys());
        let mut keys = BTreeSet::from_iter(present.filter(|key| new.contains(&start(key))));
        for entry in self.entries() {
            if !entry.keys().into_iter().all(|key| keys.insert(key)) || chain.has_had(&entry.vote_key, epoch)
            {
                return Err(ProposalError::UsedKey(entry.name.clone()));
            }
        }
        Ok(())
    }

    fn committee_after(&self, chain_id: Hash, present: &Committee) -> Result<Committee, ProposalError> {
        // They are in the order of member numbers, and a new member's is the highest.
        let (mut places, mut unused) = (Vec::from_iter(present.places()), present.unused.clone());
        let find = |places: &[Place], member| places.partition_point(|place| place.2.member < member);
        for change in &self.changes {
            let (member, stake, entry) = match change {
                Change::Admit(Member { stake: 0, .. }) => return Err(ProposalError::Stake),
                Change::Admit(Member { stake, entry }) => (unused.take_member(), *stake, entry),
                Change::ReplaceKeys { member, entry } => (*member, places[find(&places, *member)].1, entry),
                Change::SetStake { member, stake } => {
                    let at = find(&places, *member);
                    places[at].1 = *stake;
                    continue;
                }
                Change::Set(_) => continue,
            };
            let validator = unused.take_validator().ok_or(ProposalError::Members)?;
            let (at, place) = (find(&places, member), (validator, stake, Holder::new(member, entry.clone())));
            places.splice(at..places.len().min(at + 1), [place]);
        }
        places.retain(|place| place.1 > 0);
        match places.iter().map(|place| u128::from(place.1)).sum::<u128>() {
            0 => return Err(ProposalError::Members),
            total if total >= 1 << 53 => return Err(ProposalError::Stake),
            _ => {}
        }
        let mut coming = Committee::new(chain_id, present.id(), places, unused);
        let gone = Vec::from_iter(present.ids().filter(|&id| !coming.contains(id)));
        coming.unused.freed.extend(gone);
        Ok(coming)
    }
}

/// One validator's consent to a proposal, as it travels between operators.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// The proposal's hash.
    pub proposal: Hash,
    /// Whose it is.
    pub vote_key: VoteKey,
    /// That key's signature over the hash and the chain's id.
    pub signature: VoteSignature,
}

impl Approval {
    /// Signs `proposal`, which should have passed [`Proposal::preview`].
    pub fn new(chain_id: &Hash, proposal: &Proposal, keys: &ValidatorKeys) -> Self {
        let proposal = proposal.hash(chain_id);
        let signature = keys.sign_with_vote_key(&Domain::Approval.message(chain_id, &proposal));
        Self { proposal, vote_key: keys.vote_key(), signature }
    }
}

/// A proposal with the summed approvals of both committees. One who is in both is in both sums.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ApprovedProposal {
    /// The proposal.
    pub proposal: Proposal,
    /// Those of the committee that it ends.
    pub present: Aggregate,
    /// Those of the committee that it makes.
    pub coming: Aggregate,
}

impl ApprovedProposal {
    /// Checks that it could end the latest epoch of `chain`, with two pairings. Its height is not checked.
    pub fn verify(&self, chain: &Chain) -> Result<Preview, ProposalError> {
        self.check(chain, chain.latest_epoch())
    }

    /// The same for any `epoch` of `chain`.
    pub fn check(&self, chain: &Chain, epoch: &Epoch) -> Result<Preview, ProposalError> {
        let preview = self.proposal.apply(chain, epoch)?;
        let message = Domain::Approval.message(&chain.id(), &self.proposal.hash(&chain.id()));
        let sums = [
            (&*preview.present, &self.present, ProposalError::FewPresent),
            (&preview.coming, &self.coming, ProposalError::FewComing),
        ];
        for (committee, sum, too_few) in sums {
            if !committee.reaches(committee.stake_of(&sum.signers), quorum::CERTIFICATE) {
                return Err(too_few);
            }
            committee.has_signed(&message, sum).then_some(()).ok_or(ProposalError::BadApprovals)?;
        }
        Ok(preview)
    }
}

/// What a heap of [`Approval`]s comes to.
#[derive(Debug, Clone)]
pub struct ApprovalTally {
    /// What the proposal would lead to.
    pub preview: Preview,
    /// Those of the present committee who have approved it.
    pub present: Signers,
    /// Those of the coming one.
    pub coming: Signers,
    /// The places of the approvals that count for nothing: of another proposal, by a stranger, or badly signed.
    pub refused: Vec<usize>,
    /// The result, if there are enough.
    pub approved: Result<ApprovedProposal, ProposalError>,
}

impl ApprovalTally {
    /// Sums the good `approvals`. A bad one spoils nothing, and costs a few pairings to find.
    pub fn new(chain: &Chain, proposal: &Proposal, approvals: &[Approval]) -> Result<Self, ProposalError> {
        let (preview, hash) = (proposal.preview(chain)?, proposal.hash(&chain.id()));
        let message = Domain::Approval.message(&chain.id(), &hash);
        let mut counted = HashSet::new();
        let [present, coming] = [&*preview.present, &preview.coming].map(|committee| {
            let good = good_approvals(committee, &message, approvals.iter().filter(|it| it.proposal == hash));
            counted.extend(good.values().copied());
            let signature =
                chain.sum(&Vec::from_iter(good.values().copied())).unwrap_or(VoteSignature([0; 96]));
            Aggregate { signers: committee.signers(good.into_keys()), signature }
        });
        let is_refused = |&place: &usize| !counted.contains(&approvals[place].signature);
        let refused = (0..approvals.len()).filter(is_refused).collect();
        let approved = ApprovedProposal { proposal: proposal.clone(), present, coming };
        let (present, coming) = (approved.present.signers.clone(), approved.coming.signers.clone());
        let approved = approved.verify(chain).map(|_| approved);
        Ok(Self { preview, present, coming, refused, approved })
    }
}

/// The signature of each member that has a good one among `approvals`, whatever else is there in its name.
fn good_approvals<'a>(
    committee: &Committee,
    message: &[u8],
    approvals: impl Iterator<Item = &'a Approval>,
) -> BTreeMap<crate::ValidatorId, VoteSignature> {
    let ids: BTreeMap<_, _> = committee.places().map(|(id, _, holder)| (holder.entry.vote_key, id)).collect();
    let mut untried: BTreeSet<_> =
        approvals.filter_map(|it| Some((*ids.get(&it.vote_key)?, it.signature))).collect();
    let mut good = BTreeMap::new();
    while !untried.is_empty() {
        let mut tried: BTreeMap<_, _> = untried.iter().copied().collect();
        untried.retain(|(id, signature)| tried[id] != *signature);
        let signatures = Vec::from_iter(tried.clone());
        for bad in crate::bad_votes::find(committee, message, &signatures, signatures.len()) {
            tried.remove(&bad);
        }
        untried.retain(|(id, _)| !tried.contains_key(id));
        good.append(&mut tried);
    }
    good
}
