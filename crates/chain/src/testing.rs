//! A chain whose secrets everyone knows, for tests and benchmarks. Never put money on it.

use std::sync::Arc;

use crate::{
    AccountKey, AccountNumber, AccountNumbers, Accounts, Address, Aggregate, Allocation, Certificate, Chain,
    Claim, Entry, Genesis, Hash, Height, KeySigner, LinkKey, Member, Parameters, Payment, Reference, Signer,
    Slot, Stake, Timeline, Transfer, ValidatorId, ValidatorIndex, ValidatorKeys, Verifier, Vote,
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
        let member = |(id, &stake): (ValidatorId, &Stake)| {
            let link_key = LinkKey(seed("link", id.into()));
            Member {
                stake,
                entry: Entry::new(&validator_keys(id), format!("v{id}"), String::new(), link_key),
            }
        };
        let genesis = Genesis {
            protocol: 1,
            name: "test".to_owned(),
            parameters: Parameters::default(),
            validators: (0..).zip(stakes).map(member).collect(),
            accounts: Accounts::of(allocations.iter().copied()).expect("the supply is small"),
        };
        Self { chain: Arc::new(Chain::reopen(genesis).expect("the stakes are sound")), allocations }
    }

    /// The same, as if its first epochs had ended in these slots, and left the committee as it was.
    pub fn with_boundaries(stakes: &[Stake], boundaries: &[Slot]) -> Self {
        let mut test = Self::new(stakes);
        Arc::get_mut(&mut test.chain).expect("it is not shared yet").timeline = Timeline::new(boundaries);
        test
    }

    /// Signs as `validator`.
    pub fn signer(&self, validator: ValidatorId) -> KeySigner {
        KeySigner::new(self.chain.id(), validator_keys(validator))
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
