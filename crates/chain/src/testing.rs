//! A chain whose secrets everyone knows, for tests and benchmarks. Never put money on it.

use std::sync::Arc;

use crate::{
    AccountKey, AccountNumber, AccountNumbers, Accounts, Address, Aggregate, Allocation, Announcement,
    Approval, ApprovalTally, ApprovedProposal, BlockId, Certificate, Chain, Change, Claim, Entry, Epoch,
    EpochChange, EpochChangeProof, Finality, FinalityProof, Genesis, Hash, Header, Height, HistoryPath,
    HistoryPeaks, KeySigner, LinkKey, Member, Parameters, Payment, Proposal, Reference, Signer, Slot, Stake,
    Transfer, ValidatorId, ValidatorIndex, ValidatorKeys, Verifier, Vote, epoch_of,
};

/// How many accounts a [`TestChain`] funds.
pub const ACCOUNTS: u64 = 16;

/// What each of them holds at genesis.
pub const BALANCE: u64 = 1_000_000;

/// A chain with real keys that are derived from small numbers.
pub struct TestChain {
    /// The chain.
    pub chain: Arc<Chain>,
    /// Its opening balances.
    pub allocations: Vec<Allocation>,
}

impl TestChain {
    /// A chain of validators with these `stakes`. It is of protocol 1, for the published vectors pin its id.
    pub fn new(stakes: &[Stake]) -> Self {
        let allocate = |number| Allocation { address: account_key(number).address(), balance: BALANCE };
        let allocations: Vec<_> = (0..ACCOUNTS).map(allocate).collect();
        let member = |(id, &stake): (ValidatorId, &Stake)| Member { stake, entry: entry(id) };
        let genesis = Genesis {
            protocol: 1,
            settings: Vec::new(),
            name: "test".to_owned(),
            parameters: Parameters::default(),
            validators: (0..).zip(stakes).map(member).collect(),
            accounts: Accounts::of(allocations.iter().copied()).expect("the supply is small"),
        };
        Self { chain: Arc::new(Chain::reopen(genesis).expect("the stakes are sound")), allocations }
    }

    /// The same under another `protocol`.
    pub fn with_protocol(stakes: &[Stake], protocol: u16) -> Self {
        let test = Self::new(stakes);
        let chain = Chain::reopen(Genesis { protocol, ..test.chain.genesis().clone() });
        Self { chain: Arc::new(chain.expect("the protocol is known")), ..test }
    }

    /// The same, as if its first epochs had ended in these slots, and left the committee as it was.
    pub fn with_boundaries(stakes: &[Stake], boundaries: &[Slot]) -> Self {
        let test = Self::new(stakes);
        boundaries.iter().for_each(|&slot| test.chain.timeline().end_epoch(slot));
        test
    }

    /// Signs as `validator`.
    pub fn signer(&self, validator: ValidatorId) -> KeySigner {
        KeySigner::new(self.chain.clone(), validator_keys(validator))
    }

    /// The summed signatures of `voters` over `vote`, or `None` if there are no voters. Strangers get a bit too.
    pub fn aggregate(&self, vote: Vote, voters: &[ValidatorId]) -> Option<Aggregate> {
        let signatures: Vec<_> =
            voters.iter().map(|&voter| self.signer(voter).sign_vote(vote).signature).collect();
        let signers = voters.iter().copied().map(ValidatorIndex).collect();
        Some(Aggregate { signers, signature: self.chain.sum(&signatures)? })
    }

    /// A certificate signed by `voters`, whether or not they are enough.
    pub fn certificate(&self, claim: Claim, voters: &[ValidatorId]) -> Certificate {
        Certificate { claim, votes: self.aggregate(claim.vote(), voters), fallback_votes: None }
    }

    /// `transfers` as a slice of [halves](crate::halves) gives them.
    pub fn halved(&self, transfers: &[Transfer]) -> Vec<Transfer> {
        let mut halved = transfers.to_vec();
        crate::halves::halve(&mut halved, &crate::halves::aggregate(&self.chain.id(), transfers));
        halved
    }

    /// A transfer between two numbered accounts.
    pub fn transfer(
        &self,
        sender: u64,
        receiver: u64,
        amount: u64,
        reference: u128,
        expires: Height,
    ) -> Transfer {
        let key = account_key(sender);
        let (sender, receiver) = (key.address(), account_key(receiver).address());
        let reference = Reference(reference.to_le_bytes());
        key.sign(&self.chain.id(), Payment { sender, receiver, amount, reference, expires })
    }
}

/// Changes of committee. New keys must be those of [`entry`] for the id that they get, which is the next unused.
impl TestChain {
    /// A one-round certificate by all the committee of the block's slot.
    pub fn finality(&self, block: BlockId) -> Finality {
        let voters = Vec::from_iter(self.chain.committee(block.slot).ids());
        Finality::OneRound(self.certificate(Claim::FastFinal(block), &voters))
    }

    /// A proposal that follows the latest epoch, and does not expire soon.
    pub fn propose(&self, changes: Vec<Change>) -> Proposal {
        Proposal { previous: self.chain.latest_epoch().hash, expires: 1 << 40, changes }
    }

    /// `proposal`, approved by all of both committees.
    pub fn approve(&self, proposal: Proposal) -> ApprovedProposal {
        let preview = proposal.preview(&self.chain).expect("the proposal is sound");
        let voters =
            preview.present.ids().chain(preview.coming.ids().filter(|&id| !preview.present.contains(id)));
        let approvals =
            Vec::from_iter(voters.map(|id| Approval::new(&self.chain.id(), &proposal, &validator_keys(id))));
        ApprovalTally::new(&self.chain, &proposal, &approvals)
            .and_then(|it| it.approved)
            .expect("all approve")
    }

    /// The proof of a made-up reconfiguration block.
    pub fn announce(&self, approved: ApprovedProposal, slot: Slot, height: Height) -> EpochChangeProof {
        self.announce_in(approved, Header { slot, height, ..Header::GENESIS }, &HistoryPeaks::default())
    }

    /// The same for the child of the last of these `headers`, which begin at height 1. From protocol 3 on it has their root.
    pub fn announce_over(
        &self,
        approved: ApprovedProposal,
        slot: Slot,
        headers: &[Header],
    ) -> EpochChangeProof {
        let (id, parent, mut history) =
            (self.chain.id(), headers.last().unwrap_or(&Header::GENESIS), HistoryPeaks::default());
        headers.iter().for_each(|header| history.push(&header.id(&id).hash));
        let header = Header {
            slot,
            height: parent.height + 1,
            parent: parent.id(&id),
            time: parent.time,
            ..Header::GENESIS
        };
        self.announce_in(approved, header, &history)
    }

    fn announce_in(
        &self,
        approved: ApprovedProposal,
        header: Header,
        history: &HistoryPeaks,
    ) -> EpochChangeProof {
        // A chain that makes changes stands for a node's.
        judge_as_a_node(&self.chain);
        let change =
            EpochChange::new(&self.chain, epoch_of(header.slot) as u32, header.height, approved, history);
        let header = Header { slices: 1, register: change.hash(&self.chain.id()), ..header };
        let proof = FinalityProof {
            header,
            descendants: Vec::new(),
            finality: self.finality(header.id(&self.chain.id())),
        };
        EpochChangeProof { change, block: Announcement::Reconfiguration(proof) }
    }

    /// Adds an epoch, by a made-up reconfiguration block at the start of the latest.
    pub fn change(&self, changes: Vec<Change>) -> &Epoch {
        let latest = self.chain.latest_epoch();
        let proof =
            self.announce(self.approve(self.propose(changes)), latest.first_slot(), latest.first_height + 1);
        self.chain.extend(proof).expect("the proof is sound");
        self.chain.latest_epoch()
    }
}

/// Has `chain` count a change as begun only once it is told of the boundary.
pub fn judge_as_a_node(chain: &Chain) {
    chain.retirement.sees_boundaries.store(true, std::sync::atomic::Ordering::Relaxed);
}

/// Proves the block at `height` by its path, if a root of `chain` covers it. The `headers` begin at height 1.
pub fn history_proof(chain: &Chain, headers: &[Header], height: Height) -> Option<FinalityProof> {
    let (header, (epoch, root)) = (headers[height as usize - 1], chain.history_root_over(height)?);
    let leaves =
        headers[..root.blocks as usize].iter().map(|it| crate::history_leaf(&it.id(&chain.id()).hash));
    let path = crate::merkle::Tree::new(&Vec::from_iter(leaves)).path(height as usize - 1);
    let finality = Finality::History(HistoryPath { block: header.id(&chain.id()), epoch, path });
    Some(FinalityProof { header, descendants: Vec::new(), finality })
}

/// The entry of a [`TestChain`]'s validator.
pub fn entry(validator: ValidatorId) -> Entry {
    let link_key = LinkKey(seed("link", validator.into()));
    Entry::new(&validator_keys(validator), format!("v{validator}"), String::new(), link_key)
}

/// A numbering that needs no ledger: each number below `accounts` has the address that spells it.
#[derive(Debug, Clone, Copy)]
pub struct TestNumbering {
    /// The height that it claims.
    pub height: Height,
    /// How many accounts have a number.
    pub accounts: AccountNumber,
}

impl TestNumbering {
    /// The address that spells `number`.
    pub fn address(number: AccountNumber) -> Address {
        Address(std::array::from_fn(|index| number.to_le_bytes()[index % 4]))
    }
}

impl AccountNumbers for TestNumbering {
    fn height(&self) -> Height {
        self.height
    }

    fn number(&self, address: &Address) -> Option<AccountNumber> {
        let number = AccountNumber::from_le_bytes(*address.0.first_chunk()?);
        (number < self.accounts && Self::address(number) == *address).then_some(number)
    }

    fn addresses(&self, numbers: &[AccountNumber]) -> Option<Vec<Address>> {
        numbers.iter().map(|&number| (number < self.accounts).then(|| Self::address(number))).collect()
    }
}

/// The keys of a [`TestChain`]'s validator.
pub fn validator_keys(validator: ValidatorId) -> ValidatorKeys {
    ValidatorKeys::from_seed(&seed("validator", validator.into()))
}

/// The key of a numbered account. Those below [`ACCOUNTS`] are funded.
pub fn account_key(number: u64) -> AccountKey {
    AccountKey::from_seed(&seed("account", number))
}

fn seed(purpose: &str, number: u64) -> [u8; 32] {
    Hash::of(&[purpose.as_bytes(), &number.to_le_bytes()]).0
}
