//! Epochs, the changes that lead from one to the next, and their proofs. See `docs/design/epochs.md`.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ApprovedProposal, BlockId, BlockKind, Chain, Committee, Domain, Finality, FinalityProof, Genesis,
    GenesisError, Hash, Header, Height, HistoryPeaks, HistoryRoot, Money, MoneySchedule, ProofError,
    ProposalError, Rules, SLOTS_PER_EPOCH, Slot, ValidatorId, Verifier, VoteKey, epoch_of,
};

/// Counts a chain's epochs, from 0.
pub type EpochNumber = u32;

/// An epoch ends no sooner than so many replay windows after its reconfiguration block.
const ACTIVATION_DELAY_WINDOWS: Height = 4;

/// A run of blocks with one committee, and one set of parameters.
#[derive(Debug, Clone)]
pub struct Epoch {
    /// Which it is.
    pub number: EpochNumber,
    /// The hash of the change that began it, or the chain's id. It vouches for all earlier epochs too.
    pub hash: Hash,
    /// The height of its first block, which is 0 for the genesis block.
    pub first_height: Height,
    /// Who decides its slots.
    pub committee: Arc<Committee>,
    /// What its blocks obey.
    pub rules: Rules,
    /// What their transfers obey.
    pub money: Arc<Money>,
    /// The change that began it, and why that is final.
    pub proof: Option<Arc<EpochChangeProof>>,
    /// The largest block limit up to here.
    pub(crate) largest_limit: u32,
    /// The hash of the last epoch up to here that changed a key or a stake, or the chain's id.
    pub(crate) members_since: Hash,
}

impl Epoch {
    /// Its first slot.
    pub fn first_slot(&self) -> Slot {
        Slot::from(self.number) * SLOTS_PER_EPOCH + 1
    }

    /// The block that it builds on, if a succession began it.
    pub fn succeeds(&self) -> Option<&Header> {
        match &self.proof.as_ref()?.block {
            Announcement::Succession(header) => Some(header),
            Announcement::Reconfiguration(_) | Announcement::Suffix { .. } => None,
        }
    }
}

impl Rules {
    /// The fewest blocks from a reconfiguration block to its boundary block: a whole number of snapshots' intervals.
    pub fn activation_delay(&self) -> Height {
        (ACTIVATION_DELAY_WINDOWS * self.replay_window).next_multiple_of(self.snapshot_blocks())
    }

    /// [`Chain::boundary_height_after`], in an epoch with these rules.
    pub fn boundary_height_after(&self, height: Height) -> Height {
        let snapshot = height.checked_next_multiple_of(self.snapshot_blocks()).unwrap_or(Height::MAX);
        snapshot.saturating_add(self.activation_delay())
    }
}

/// What a reconfiguration block announces.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EpochChange {
    /// The epoch that it begins.
    pub epoch: u32,
    /// The height of the boundary block, which is the last of the epoch before.
    pub boundary_height: u64,
    /// Commits to the earlier blocks. Only a change that is announced under protocol 3 or later has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<HistoryRoot>,
    /// Only in a succession, which survivors make by hand: the hash of the boundary block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub succeeds: Option<Hash>,
    /// What changes, and who has approved it.
    pub approved: ApprovedProposal,
}

/// Set in the bytes of a change's `epoch` if it has a root of history. One without has no byte to say so.
const HAS_HISTORY: u32 = 1 << 31;
/// The same for a succession.
const SUCCEEDS: u32 = 1 << 30;

impl BorshSerialize for EpochChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { epoch, boundary_height, history, succeeds, approved } = self;
        let flags = history.map_or(0, |_| HAS_HISTORY) | succeeds.map_or(0, |_| SUCCEEDS);
        BorshSerialize::serialize(&(epoch | flags, boundary_height), writer)?;
        history.iter().try_for_each(|it| BorshSerialize::serialize(it, writer))?;
        succeeds.iter().try_for_each(|it| BorshSerialize::serialize(it, writer))?;
        BorshSerialize::serialize(approved, writer)
    }
}

impl BorshDeserialize for EpochChange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, boundary_height) = <(u32, u64)>::deserialize_reader(reader)?;
        let history =
            (epoch & HAS_HISTORY != 0).then(|| HistoryRoot::deserialize_reader(reader)).transpose()?;
        let succeeds = (epoch & SUCCEEDS != 0).then(|| Hash::deserialize_reader(reader)).transpose()?;
        let approved = ApprovedProposal::deserialize_reader(reader)?;
        Ok(Self { epoch: epoch & !(HAS_HISTORY | SUCCEEDS), boundary_height, history, succeeds, approved })
    }
}

impl EpochChange {
    /// What the reconfiguration block at `height` announces, if it ends `epoch` with `approved`. The `history` is that of all
    /// blocks before it, and counts only from protocol 3 on.
    pub fn new(
        chain: &Chain,
        epoch: EpochNumber,
        height: Height,
        approved: ApprovedProposal,
        history: &HistoryPeaks,
    ) -> Self {
        Self {
            epoch: epoch + 1,
            boundary_height: chain
                .rules(Slot::from(epoch) * SLOTS_PER_EPOCH + 1)
                .boundary_height_after(height),
            history: Self::has_root(chain, epoch).then(|| history.root()),
            succeeds: None,
            approved,
        }
    }

    /// Whether the change that ends `epoch` has a root of history.
    fn has_root(chain: &Chain, epoch: EpochNumber) -> bool {
        chain.epoch(epoch.into()).is_some_and(|it| it.rules.commits_to_history())
    }

    /// Its hash on the chain `chain_id`, which is the `register` of the reconfiguration block.
    pub fn hash(&self, chain_id: &Hash) -> Hash {
        Domain::Epoch.hash(chain_id, self)
    }

    /// Checks that a reconfiguration block in `slot` and at `height` may announce it, if its approvals are good.
    pub fn fits(&self, chain: &Chain, slot: Slot, height: Height) -> Result<(), EpochError> {
        if height > self.approved.proposal.expires {
            return Err(ProposalError::Expired(self.approved.proposal.expires).into());
        }
        let fits = self.ends_epoch_of(slot)
            && self.has_form_of_its_epoch(chain)
            && self.boundary_height == chain.rules(slot).boundary_height_after(height);
        fits.then_some(()).ok_or(EpochError::WrongBlock)
    }

    /// Whether a block after the final `tip` could announce it.
    pub fn may_yet_be_final(&self, chain: &Chain, tip: &Header) -> bool {
        self.epoch > chain.latest_epoch().number
            && self.boundary_height >= chain.boundary_height_after(tip.height + 1)
    }

    /// Whether the root is the true one is for voters to check.
    fn has_form_of_its_epoch(&self, chain: &Chain) -> bool {
        self.succeeds.is_none()
            && self.history.is_some() == Self::has_root(chain, self.epoch.saturating_sub(1))
    }

    fn ends_epoch_of(&self, slot: Slot) -> bool {
        u64::from(self.epoch) == epoch_of(slot) + 1
    }
}

/// Proves an [`EpochChange`] final, to one who knows the epoch before.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EpochChangeProof {
    /// The change.
    pub change: EpochChange,
    /// A final block that names it.
    pub block: Announcement,
}

/// A final block that names an epoch change.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum Announcement {
    /// The reconfiguration block.
    Reconfiguration(FinalityProof),
    /// A suffix block, if nothing since the reconfiguration block became final without one.
    Suffix {
        /// The suffix block.
        header: Header,
        /// Its own certificates.
        finality: Finality,
    },
    /// The boundary block of a succession. No block names that change, and only a trusted hash proves it.
    Succession(Header),
}

impl Announcement {
    /// That block's header.
    pub fn header(&self) -> &Header {
        match self {
            Self::Reconfiguration(proof) => &proof.header,
            Self::Suffix { header, .. } | Self::Succession(header) => header,
        }
    }
}

impl EpochChangeProof {
    /// Checks all but the proposal, and returns the change's hash.
    fn check_block(&self, verifier: &dyn Verifier, is_trusted: bool) -> Result<Hash, EpochError> {
        let (chain, change) = (verifier.chain(), &self.change);
        let hash = change.hash(&chain.id());
        match &self.block {
            Announcement::Reconfiguration(proof) => {
                change.fits(chain, proof.header.slot, proof.header.height)?;
                let certified = proof.certified();
                if proof.header.kind() != BlockKind::Reconfiguration(hash)
                    || !change.ends_epoch_of(certified.slot)
                    || certified.height > change.boundary_height
                {
                    return Err(EpochError::WrongBlock);
                }
                if !is_trusted {
                    proof.verify_signed(verifier)?;
                }
            }
            Announcement::Suffix { header, finality } => {
                if header.kind() != BlockKind::Suffix
                    || (header.register, header.height) != (hash, change.boundary_height)
                    || !change.ends_epoch_of(header.slot)
                    || !change.has_form_of_its_epoch(chain)
                    || finality.block() != Some(header.id(&chain.id()))
                {
                    return Err(EpochError::WrongBlock);
                }
                if !is_trusted {
                    finality.verify(verifier)?;
                }
            }
            Announcement::Succession(header) => {
                if header.kind() != BlockKind::Ordinary
                    || (change.succeeds, change.history) != (Some(header.id(&chain.id()).hash), None)
                    || header.height != change.boundary_height
                    || !change.ends_epoch_of(header.slot)
                {
                    return Err(EpochError::WrongBlock);
                }
                if !is_trusted {
                    return Err(EpochError::Succession);
                }
            }
        }
        Ok(hash)
    }
}

/// Proves which block ended an epoch, to one who knows the change. Only validators need it, and it fits a datagram.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndProof {
    /// The boundary block.
    pub boundary: Header,
    /// The suffix block that has made it final, if it has no certificates of its own.
    pub suffix: Option<Header>,
    /// The certificates of the suffix block, or else of the boundary block.
    pub finality: Finality,
}

impl EndProof {
    /// The epoch that has ended.
    pub fn epoch(&self) -> u64 {
        epoch_of(self.boundary.slot)
    }

    /// Checks the proof, and returns the id of the boundary block. A retired committee's certificates do not pass.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<BlockId, ProofError> {
        let block = self.verify_signed(verifier)?;
        verifier.check_not_retired(self.boundary.slot).map(|()| block)
    }

    /// The same, but retired keys pass too.
    pub fn verify_signed(&self, verifier: &dyn Verifier) -> Result<BlockId, ProofError> {
        let chain = verifier.chain();
        let next = chain.epoch_after(self.boundary.slot).ok_or(ProofError::UnknownEpoch)?;
        let block = self.boundary.id(&chain.id());
        let follows = |it: &Header| {
            it.kind() == BlockKind::Suffix
                && (it.root, it.register) == (block.hash, next.hash)
                && epoch_of(it.slot) == self.epoch()
        };
        let certified = self.suffix.as_ref().unwrap_or(&self.boundary).id(&chain.id());
        if !chain.is_boundary(&self.boundary) || !self.suffix.iter().all(follows) {
            return Err(ProofError::WrongEpoch);
        }
        (self.finality.verify(verifier)? == certified).then_some(block).ok_or(ProofError::BrokenChain)
    }
}

/// Why an [`EpochChangeProof`] does not extend a chain.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EpochError {
    /// An earlier change is missing.
    #[error(
        "the change to epoch {0} does not follow any epoch that is known; fetch the earlier changes first"
    )]
    Gap(EpochNumber),
    /// The block is of another kind, epoch or height, or names another change.
    #[error("the block does not announce that epoch change")]
    WrongBlock,
    /// The block is not proven final.
    #[error(transparent)]
    Proof(#[from] ProofError),
    /// The proposal is not valid, or not approved.
    #[error(transparent)]
    Proposal(#[from] ProposalError),
    /// It is a succession, and no trusted hash vouches for it.
    #[error(
        "it is a succession, which survivors make by hand after a disaster, and which anyone could forge. Ask whoever gave you the \
         genesis for a trusted hash"
    )]
    Succession,
    /// It is valid, and so is another.
    #[error(
        "two different changes to epoch {0} are both proven: keys of the committee before have leaked, or far more than a fifth \
         of it lies. Keep both proofs, and ask whoever gave you the genesis for a trusted hash"
    )]
    Rival(EpochNumber),
}

/// The epochs that a [`Chain`] knows. They are only ever added to, so readers take no lock.
#[derive(Debug)]
pub(crate) struct Epochs {
    known: boxcar::Vec<Epoch>,
    pub(crate) money: MoneySchedule,
    /// Each vote key since the genesis's, with its first epoch and its validator. Its lock also orders the writers.
    added_keys: Mutex<AddedKeys>,
    rival: OnceLock<EpochChangeProof>,
    outlives_rivals: AtomicBool,
    executes_blocks: AtomicBool,
}

type AddedKeys = HashMap<VoteKey, (EpochNumber, ValidatorId)>;

impl Epochs {
    pub(crate) fn new(genesis: &Genesis, chain_id: Hash, money: Money) -> Self {
        Self::from_first(Epoch {
            number: 0,
            hash: chain_id,
            first_height: 0,
            committee: Arc::new(Committee::of_genesis(chain_id, &genesis.validators)),
            rules: Rules::of_genesis(genesis),
            money: Arc::new(money),
            proof: None,
            members_since: chain_id,
            largest_limit: genesis.parameters.block_transfers,
        })
    }

    /// Only the first of them.
    pub(crate) fn at_genesis(&self) -> Self {
        let executes_blocks = self.executes_blocks.load(Relaxed).into();
        Self { executes_blocks, ..Self::from_first(self.known[0].clone()) }
    }

    fn from_first(first: Epoch) -> Self {
        Self {
            money: MoneySchedule::new(first.rules, first.money.clone()),
            known: boxcar::vec![first],
            added_keys: Mutex::default(),
            rival: OnceLock::new(),
            outlives_rivals: false.into(),
            executes_blocks: false.into(),
        }
    }

    fn added_keys(&self) -> MutexGuard<'_, AddedKeys> {
        self.added_keys.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Questions about epochs. One that is known need not have begun: it is known once its reconfiguration block is final.
impl Chain {
    /// The epoch with this number, if it is known.
    pub fn epoch(&self, number: u64) -> Option<&Epoch> {
        self.epochs.known.get(usize::try_from(number).ok()?)
    }

    /// All that are known, from the first.
    pub fn epochs(&self) -> impl Iterator<Item = &Epoch> {
        (0..).map_while(|number| self.epoch(number))
    }

    /// The last that is known.
    pub fn latest_epoch(&self) -> &Epoch {
        // An entry is counted before it can be read.
        let last = self.epochs.known.count() as u64;
        (0..last).rev().find_map(|number| self.epoch(number)).expect("the genesis begins one")
    }

    /// The epoch of `slot`, or the latest if that is not known.
    pub fn epoch_at(&self, slot: Slot) -> &Epoch {
        self.epoch(epoch_of(slot)).unwrap_or_else(|| self.latest_epoch())
    }

    /// The epoch after that of `slot`, if it is known.
    pub fn epoch_after(&self, slot: Slot) -> Option<&Epoch> {
        self.epoch(epoch_of(slot) + 1)
    }

    /// The epoch of the block at `height`, as far as is known.
    pub fn epoch_at_height(&self, height: Height) -> &Epoch {
        let earlier = (0..=self.latest_epoch().number).rev().filter_map(|number| self.epoch(number.into()));
        earlier.into_iter().find(|epoch| epoch.first_height <= height).expect("the first begins at height 0")
    }

    /// The rules of money that the block at `height` obeys, as far as is known.
    pub fn money_at(&self, height: Height) -> &Money {
        self.epochs.money.at(height)
    }

    /// The same for every height, for one who cannot borrow the chain.
    pub fn money_schedule(&self) -> MoneySchedule {
        self.epochs.money.clone()
    }

    /// What a unit is, if any known epoch says. No later one can say otherwise.
    pub fn currency(&self) -> Option<crate::Currency> {
        self.latest_epoch().money.currency
    }

    /// Whether the epoch of `slot` is known.
    pub fn knows_epoch_of(&self, slot: Slot) -> bool {
        self.epoch(epoch_of(slot)).is_some()
    }

    /// The height of the boundary block that a reconfiguration block at `height` fixes. It is that of a snapshot, so no volume
    /// of the archive spans two epochs.
    pub fn boundary_height_after(&self, height: Height) -> Height {
        self.rules_at(height).boundary_height_after(height)
    }

    /// The [`Rules::activation_delay`] of the epoch that is under way.
    pub fn activation_delay(&self) -> Height {
        self.present_rules().activation_delay()
    }

    /// The latest epoch that had been announced by the snapshot at `height`, as far as is known.
    pub fn epoch_announced_by(&self, height: Height) -> &Epoch {
        let present = self.epoch_at_height(height);
        let latest_start = height.saturating_add(present.rules.activation_delay() + 1);
        self.epoch(u64::from(present.number) + 1)
            .filter(|it| it.first_height <= latest_start && it.succeeds().is_none())
            .unwrap_or(present)
    }

    /// Whether `header` is known to be at the last height of its epoch.
    pub fn is_boundary(&self, header: &Header) -> bool {
        header.kind() == BlockKind::Ordinary
            && self.epoch_after(header.slot).is_some_and(|next| next.first_height - 1 == header.height)
    }

    /// Checks that `header` could be a block of the chain: it is no suffix block, and its height is of its slot's epoch.
    pub fn check_place(&self, header: &Header) -> Result<(), ProofError> {
        let is_inside = header.height >= self.epoch_at(header.slot).first_height
            && self.epoch_after(header.slot).is_none_or(|next| header.height < next.first_height);
        (is_inside && header.kind() != BlockKind::Suffix).then_some(()).ok_or(ProofError::WrongEpoch)
    }

    /// What to say of signatures for `slot` that fail with `error`. Those of an epoch that is not known were tried with the
    /// latest committee, which may have changed since.
    pub(crate) fn blame(&self, slot: Slot, error: ProofError) -> ProofError {
        if self.knows_epoch_of(slot) { error } else { ProofError::UnknownEpoch }
    }

    /// The validator that votes with `key`, or will, or did, unless other keys have its id by now.
    pub fn validator_with(&self, key: &VoteKey) -> Option<ValidatorId> {
        let added = self.epochs.added_keys().get(key).copied();
        let (first, id) = added.or_else(|| Some((0, self.genesis_committee().validator_with(key)?)))?;
        let mut later = self.epochs().skip(first as usize).filter_map(|epoch| epoch.committee.entry(id));
        later.all(|entry| entry.vote_key == *key).then_some(id)
    }

    /// Whether `epoch` or an earlier one had `key`.
    pub(crate) fn has_had(&self, key: &VoteKey, epoch: &Epoch) -> bool {
        self.genesis().validators.iter().any(|member| member.entry.vote_key == *key)
            || self.epochs.added_keys().get(key).is_some_and(|&(first, _)| first <= epoch.number)
    }
}

/// Learning of epochs. It is safe while other threads use the chain, and what fails changes nothing.
impl Chain {
    /// Checks `proof`, and adds the epoch that it begins. Says whether that is new.
    pub fn extend(&self, proof: EpochChangeProof) -> Result<bool, EpochError> {
        self.add_epoch(self.check_change(proof, self)?)
    }

    /// The epoch that `proof` begins, for [`Self::add_epoch`]. The `verifier` is this chain's.
    pub fn check_change(
        &self,
        proof: EpochChangeProof,
        verifier: &dyn Verifier,
    ) -> Result<Epoch, EpochError> {
        self.epoch_from(proof, verifier, false)
    }

    /// The same for a change that is known to lead to a trusted hash, which is the only proof of a succession.
    pub fn check_vouched_change(
        &self,
        proof: EpochChangeProof,
        verifier: &dyn Verifier,
    ) -> Result<Epoch, EpochError> {
        let is_succession = proof.change.succeeds.is_some();
        self.epoch_from(proof, verifier, is_succession)
    }

    /// Like [`Self::extend`] with no signature checked, for a proof that is known to have passed.
    pub fn extend_on_trust(&self, proof: EpochChangeProof) -> Result<bool, EpochError> {
        self.add_epoch(self.epoch_from(proof, self, true)?)
    }

    fn epoch_from(
        &self,
        proof: EpochChangeProof,
        verifier: &dyn Verifier,
        is_trusted: bool,
    ) -> Result<Epoch, EpochError> {
        let EpochChange { epoch: number, boundary_height, ref approved, .. } = proof.change;
        let before =
            number.checked_sub(1).and_then(|it| self.epoch(it.into())).ok_or(EpochError::Gap(number))?;
        if self.epoch(number.into()).is_some_and(|known| known.hash != proof.change.hash(&self.id())) {
            // Ours may be the forged one, and so must have no say in whether this one is proven.
            let shared = self.at_genesis();
            self.epochs().take(number as usize).try_for_each(|it| shared.add_epoch(it.clone()).map(drop))?;
            return shared.epoch_from(proof, &crate::AsOf::within(verifier, &shared), is_trusted);
        }
        let hash = proof.check_block(verifier, is_trusted)?;
        let preview = match is_trusted {
            true => approved.proposal.apply(self, before)?,
            false => approved.check(self, before)?,
        };
        let first_height = boundary_height.checked_add(1).filter(|_| boundary_height >= before.first_height);
        let keeps_members =
            approved.proposal.entries().next().is_none() && preview.coming == *before.committee;
        // A reader who lacks a new replay window must not be able to check blocks, or it would take too few for a proof of expiry.
        let is_same = keeps_members && preview.rules.replay_window == before.rules.replay_window;
        Ok(Epoch {
            number,
            hash,
            first_height: first_height.ok_or(EpochError::WrongBlock)?,
            committee: if is_same {
                before.committee.clone()
            } else {
                Arc::new(preview.coming.with_id(hash))
            },
            rules: preview.rules,
            money: Arc::new(preview.money),
            members_since: if keeps_members { before.members_since } else { hash },
            largest_limit: before.largest_limit.max(preview.rules.block_transfers),
            proof: Some(Arc::new(proof)),
        })
    }

    /// Adds an epoch that [`Self::check_change`] of this chain has made. Says whether it is new.
    pub fn add_epoch(&self, epoch: Epoch) -> Result<bool, EpochError> {
        let mut added_keys = self.epochs.added_keys();
        if self.executes_blocks() {
            epoch.rules.require_known()?;
        }
        let proposal = epoch.proof.as_ref().map(|proof| &proof.change.approved.proposal);
        match self.epoch(epoch.number.into()) {
            Some(known) if known.hash == epoch.hash => return Ok(false),
            Some(_) => return Err(EpochError::Rival(epoch.number)),
            None if proposal.map(|it| it.previous) == Some(self.latest_epoch().hash) => {}
            None => return Err(EpochError::Gap(epoch.number)),
        }
        for entry in proposal.iter().flat_map(|proposal| proposal.entries()) {
            let id = epoch.committee.validator_with(&entry.vote_key).expect("each entry is a member's");
            added_keys.insert(entry.vote_key, (epoch.number, id));
        }
        self.epochs.money.push(epoch.first_height, epoch.rules, epoch.money.clone());
        let begun = epoch.succeeds().map(|_| epoch.number);
        self.epochs.known.push(epoch);
        begun.into_iter().for_each(|it| self.on_begun(it));
        Ok(true)
    }

    /// Takes a header that is known to be final. If it ends its epoch, the [timeline](Self::timeline) goes on in the next.
    pub fn on_final(&self, header: &Header) {
        if self.is_boundary(header) {
            self.timeline().end_epoch(header.slot);
        }
    }
}

/// Later protocols. A reader follows them for as long as it knows their [version of proofs](crate::Parameter::Proofs).
impl Chain {
    /// Refuses any protocol that this build lacks, from now on, and fails if an epoch has one already. That is for whoever executes blocks.
    pub fn require_known_protocols(&self) -> Result<(), GenesisError> {
        let _writers = self.epochs.added_keys();
        self.epochs.executes_blocks.store(true, Relaxed);
        let rules = self.latest_epoch().rules;
        rules.is_known().then_some(()).ok_or(GenesisError::Protocol(rules.protocol))
    }

    pub(crate) fn executes_blocks(&self) -> bool {
        self.epochs.executes_blocks.load(Relaxed)
    }
}

/// Rival changes. A reader cannot tell which of two is the true one, so once it has seen both, no proof passes.
impl Chain {
    /// Takes a proven change that contradicts a known one.
    pub fn note_rival(&self, rival: &EpochChangeProof) {
        self.epochs.rival.get_or_init(|| rival.clone());
    }

    /// The first such change.
    pub fn rival(&self) -> Option<&EpochChangeProof> {
        self.epochs.rival.get()
    }

    /// Lets proofs pass in spite of a rival. That is for a validator, or retired keys could stop the chain.
    pub fn outlive_rivals(&self) {
        self.epochs.outlives_rivals.store(true, Relaxed);
    }

    pub(crate) fn check_no_rival(&self) -> Result<(), ProofError> {
        let rival = self.rival().filter(|_| !self.epochs.outlives_rivals.load(Relaxed));
        rival.map_or(Ok(()), |rival| Err(ProofError::Rival(rival.change.epoch)))
    }
}
