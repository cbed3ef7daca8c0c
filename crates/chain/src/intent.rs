//! An operator's standing word for a change. Its validator turns it into approvals, for whichever epoch is the latest.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Chain, Change, Committee, Entry, Epoch, EpochNumber, Hash, Height, MemberNumber, PROTOCOL, Parameter,
    Preview, Proposal, ProposalError, quorum,
};

/// The most intents that an operator can have at once.
pub const MAX_INTENTS: usize = 8;

/// An approval that a validator makes by itself expires after one to two times so many blocks.
const LEASE_BLOCKS: Height = 256;

/// A stake means a share. An intent that names one lapses once the total has moved by more than one part in so many.
const TOTAL_DRIFT_PARTS: u64 = 10;

/// Changes that an operator wants. Unlike an approval it outlasts other changes, as long as they leave its meaning alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Intent {
    /// The hash of the epoch that its operator had before its eyes.
    pub written_for: Hash,
    /// No approval that is made of it holds beyond this height.
    pub until: Height,
    /// The changes, which all take effect together.
    pub changes: Vec<Change>,
}

/// Why nothing is signed for an [`Intent`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum IntentError {
    /// It has taken effect, which it does only once.
    #[error("it has been enacted, as epoch {0}")]
    Enacted(EpochNumber),
    /// An approval that is made now would outlast it.
    #[error("it holds only up to height {0}, and an approval that is made now would hold for longer")]
    Expired(Height),
    /// It is another chain's, or the validator is behind.
    #[error("it was written for an epoch that this validator does not know")]
    UnknownEpoch,
    /// Another change has touched what it is about.
    #[error("epoch {0} has changed the same member, name or kind of rule since it was written")]
    Overtaken(EpochNumber),
    /// Its stakes would be other shares than its operator saw.
    #[error("the total stake in epoch {0} is over a tenth away from what it was written for")]
    Diluted(EpochNumber),
    /// A new key has no link before it is admitted, so no validator can tell whether it will run.
    #[error(
        "new keys would hold over 20% of the stake, so they must approve too; use `tidewater approve` and `tidewater enact`"
    )]
    Newcomers,
    /// The operator's config says the opposite.
    #[error("it moves the chain to protocol {PROTOCOL}, and the config has `withhold_upgrade`")]
    Withheld,
    /// No proposal could make these changes.
    #[error(transparent)]
    Invalid(#[from] ProposalError),
}

impl IntentError {
    /// Whether nothing can come of the intent after `height`, not even of approvals that have been made of it.
    pub fn is_final(&self, height: Height) -> bool {
        match self {
            Self::UnknownEpoch | Self::Withheld => false,
            Self::Expired(until) => height >= until / LEASE_BLOCKS * LEASE_BLOCKS,
            _ => true,
        }
    }
}

/// What a change is about. Rules that are read together are one subject.
#[derive(PartialEq, Eq, Hash)]
enum Subject<'a> {
    Member(MemberNumber),
    Label(&'a str),
    Protocol,
    Pace,
    Money,
}

fn subjects(changes: &[Change]) -> HashSet<Subject<'_>> {
    fn labels(entry: &Entry) -> Vec<Subject<'_>> {
        [&entry.name, &entry.address]
            .into_iter()
            .filter(|it| !it.is_empty())
            .map(|it| Subject::Label(it))
            .collect()
    }
    let of_each = changes.iter().flat_map(|change| match change {
        Change::Admit(member) => labels(&member.entry),
        Change::ReplaceKeys { member, entry } => {
            labels(entry).into_iter().chain([Subject::Member(*member)]).collect()
        }
        Change::SetStake { member, .. } => vec![Subject::Member(*member)],
        Change::Set(Parameter::Protocol(_)) => vec![Subject::Protocol],
        Change::Set(Parameter::BlockTransfers(_) | Parameter::SlotMs(_)) => vec![Subject::Pace],
        Change::Set(_) => vec![Subject::Money],
    });
    of_each.collect()
}

fn has_drifted(first: &Committee, later: &Committee) -> bool {
    later.total().abs_diff(first.total()) > first.total() / TOTAL_DRIFT_PARTS
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

impl Preview {
    /// Whether it moves `chain` to the latest protocol, at which every older program stops. That cannot be undone.
    pub fn is_upgrade(&self, chain: &Chain) -> bool {
        chain.latest_epoch().rules.protocol < PROTOCOL && self.rules.protocol >= PROTOCOL
    }

    /// Whether it would also stop former members, if they run an older program. They keep shares until they have handed over.
    pub fn may_stop_leavers(&self, chain: &Chain) -> bool {
        let has_left =
            |(id, entry): (_, &Entry)| self.present.entry(id).is_none_or(|it| it.vote_key != entry.vote_key);
        self.is_upgrade(chain) && chain.epochs().flat_map(|it| it.committee.entries()).any(has_left)
    }
}

impl From<Proposal> for Intent {
    /// Sorts the changes, so that operators who give the same in another order agree.
    fn from(Proposal { previous, expires, mut changes }: Proposal) -> Self {
        changes.sort_by_cached_key(encode);
        Self { written_for: previous, until: expires, changes }
    }
}

impl Intent {
    /// These `changes`, as they would read in the latest epoch.
    pub fn of_changes(chain: &Chain, changes: Vec<Change>) -> Self {
        Self { written_for: chain.latest_epoch().hash, until: Height::MAX, changes }
    }

    /// The move to the latest protocol that this build knows, unless `chain` has made it.
    pub fn upgrade(chain: &Chain) -> Option<Self> {
        let change = Change::Set(Parameter::Protocol(PROTOCOL));
        (chain.latest_epoch().rules.protocol < PROTOCOL).then(|| Self::of_changes(chain, vec![change]))
    }

    /// The hash of its encoded changes. Operators who want the same have the same, whenever each said so.
    pub fn id(&self) -> Hash {
        Hash::of(&[&encode(&self.changes)])
    }

    /// The start of an id, by which people name an intent.
    pub fn short(id: &Hash) -> String {
        format!("{:.16}", id.to_string())
    }

    /// When the approvals expire that validators make at `height`. It is the same for a while, so that they can be summed.
    pub fn lease_at(height: Height) -> Height {
        (height / LEASE_BLOCKS + 2) * LEASE_BLOCKS
    }

    /// The proposal that says the same in the latest epoch of `chain`, at `height`, and what that would lead to. It follows from
    /// the chain alone, so no restart brings back an intent that has ended. Proofs of possession are not checked.
    pub fn proposal(&self, chain: &Chain, height: Height) -> Result<(Proposal, Preview), IntentError> {
        let epochs = Vec::from_iter(chain.epochs().skip_while(|epoch| epoch.hash != self.written_for));
        let (first, later) = epochs.split_first().ok_or(IntentError::UnknownEpoch)?;
        later.iter().try_for_each(|epoch| self.outlasts(&first.committee, epoch))?;
        let expires = Self::lease_at(height);
        if expires > self.until {
            return Err(IntentError::Expired(self.until));
        }
        // It must fit every epoch since, for one that has lapsed must stay so.
        let draft = |epoch| self.draft(chain, epoch, expires);
        later.iter().try_fold(draft(first)?, |_, epoch| draft(epoch))
    }

    /// Whether the total stake has been over a tenth away from what it was written for.
    pub fn is_diluted(&self, chain: &Chain) -> bool {
        let mut since = chain.epochs().skip_while(|epoch| epoch.hash != self.written_for);
        since.next().is_some_and(|first| since.any(|it| has_drifted(&first.committee, &it.committee)))
    }

    fn draft(
        &self,
        chain: &Chain,
        epoch: &Epoch,
        expires: Height,
    ) -> Result<(Proposal, Preview), IntentError> {
        let proposal = Proposal { previous: epoch.hash, expires, changes: self.changes.clone() };
        let preview = proposal.apply(chain, epoch)?;
        preview.rules.require_known()?;
        let Preview { present, coming, .. } = &preview;
        let staying = present.ids().map(|id| coming.stake(id)).sum();
        coming.reaches(staying, quorum::ONE_ROUND).then_some(()).ok_or(IntentError::Newcomers)?;
        Ok((proposal, preview))
    }

    /// Checks that the change that began `epoch` leaves it the meaning that it had with the `first` committee.
    fn outlasts(&self, first: &Committee, epoch: &Epoch) -> Result<(), IntentError> {
        let Some(proof) = &epoch.proof else { return Ok(()) };
        let other = Self::from(proof.change.approved.proposal.clone());
        let names_a_stake = self
            .changes
            .iter()
            .any(|it| matches!(it, Change::Admit(_) | Change::SetStake { stake: 1.., .. }));
        if other.changes == self.changes {
            Err(IntentError::Enacted(epoch.number))
        } else if !subjects(&other.changes).is_disjoint(&subjects(&self.changes)) {
            Err(IntentError::Overtaken(epoch.number))
        } else if names_a_stake && has_drifted(first, &epoch.committee) {
            Err(IntentError::Diluted(epoch.number))
        } else {
            Ok(())
        }
    }
}
