//! The ledger's state after one block, as pages under a Merkle root that validators attest to. See `docs/design/snapshots.md`.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountNumber, Address, Aggregate, Domain, Hash, Header, Height, ProofError, Verifier, merkle, quorum,
};

/// What validators attest to: that this block is final, and these pages are the ledger after it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Manifest {
    /// The last block that the snapshot reflects.
    pub header: Header,
    /// How many pages it has.
    pub pages: u32,
    /// The Merkle root of those pages.
    pub root: Hash,
}

impl Manifest {
    /// What is attested to, on the chain `chain_id`.
    pub fn digest(&self, chain_id: &Hash) -> Hash {
        Domain::Snapshot.hash(chain_id, self)
    }

    /// At about 8 MB/s. One who is slower would not gain on a chain of full blocks, so nobody keeps a snapshot much longer for it.
    pub fn time_to_fetch(&self) -> Duration {
        Duration::from_micros(150) * self.pages
    }
}

/// Proves a snapshot to anyone who has the genesis.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SnapshotCertificate {
    /// The snapshot.
    pub manifest: Manifest,
    /// The attestations of 60% of the stake.
    pub attested: Aggregate,
}

impl SnapshotCertificate {
    /// The height of the last block that the snapshot reflects.
    pub fn height(&self) -> Height {
        self.manifest.header.height
    }

    /// Checks the signers' stake and their signature, and that their committee is not overturned.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        self.verify_signed(verifier)?;
        verifier.check_not_overturned(self.manifest.header.slot)
    }

    /// The same, but retired keys pass too.
    pub fn verify_signed(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        let (chain, signers) = (verifier.chain(), &self.attested.signers);
        let slot = self.manifest.header.slot;
        let committee = chain.committee(slot);
        chain.check_no_rival()?;
        chain.check_place(&self.manifest.header)?;
        if !committee.knows(signers) {
            return Err(chain.blame(slot, ProofError::UnknownSigner));
        }
        if !committee.reaches(committee.stake_of(signers), quorum::CERTIFICATE) {
            return Err(chain.blame(slot, ProofError::TooLittleStake));
        }
        let is_signed = verifier.check_attested(slot, &self.manifest.digest(&chain.id()), &self.attested);
        is_signed.then_some(()).ok_or_else(|| chain.blame(slot, ProofError::BadSignature))
    }
}

/// One leaf of a snapshot. Each fits a datagram. They come in the order of these variants, but that `Epoch` is last.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Page {
    /// The next accounts, by address.
    Accounts(AccountPage),
    /// How many account numbers have ever been in use.
    Numbers(u32),
    /// The next of the accounts that the recent block at this height opened or emptied.
    Flips(Height, Vec<AccountNumber>),
    /// The next transfers of the block at this height, of which some have not expired.
    Spent(Height, Vec<Spent>),
    /// The hash of the latest epoch change that a block up to the snapshot's has announced, if any has.
    Epoch(Hash),
    /// The next of the frozen accounts, by address, each with the height of its latest freeze.
    Frozen(Vec<(Address, Height)>),
}

impl Page {
    /// The bytes that are hashed and sent.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(crate::MAX_MESSAGE_BYTES);
        self.serialize(&mut bytes).expect("writing to memory cannot fail");
        bytes
    }
}

/// All accounts from its first up to `next`. A snapshot's first page also speaks for the addresses below.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AccountPage {
    /// By address.
    pub accounts: Vec<Listing>,
    /// The first address of the next page, if there is one.
    pub next: Option<Address>,
}

/// An account that has a number: it holds money, or did a few blocks ago.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Listing {
    /// The account.
    pub address: Address,
    /// The number by which slices name it.
    pub number: u32,
    /// What it holds.
    #[serde(with = "crate::decimal")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^(0|[1-9][0-9]{0,19})$"))]
    pub balance: u64,
}

/// A final transfer, as the replay window remembers it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spent {
    /// The first half of its id.
    pub fingerprint: [u8; 16],
    /// How far above its block's height it expires.
    pub expires_in: u16,
}

/// Proves what an account held when a snapshot was taken, even if that is nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BalanceProof {
    /// The page that lists the account, or would.
    pub page: AccountPage,
    /// Its place in the snapshot.
    pub index: u32,
    /// The Merkle path from its leaf to the manifest's root.
    pub path: Vec<Hash>,
    /// The snapshot, and why it is true.
    pub snapshot: SnapshotCertificate,
}

impl BalanceProof {
    /// Checks the whole proof, and returns the balance of `address`. It is for the caller to see that the snapshot is
    /// recent enough.
    pub fn verify(&self, address: &Address, verifier: &dyn Verifier) -> Result<u64, ProofError> {
        let (AccountPage { accounts, next }, manifest) = (&self.page, &self.snapshot.manifest);
        let leaf = merkle::leaf(&Page::Accounts(self.page.clone()).encode());
        let root = merkle::climb(leaf, self.index as usize, manifest.pages as usize, &self.path);
        let is_from_first =
            self.index == 0 || accounts.first().is_some_and(|first| first.address <= *address);
        if root != Some(manifest.root) || !is_from_first || next.is_some_and(|next| next <= *address) {
            return Err(ProofError::WrongPage);
        }
        self.snapshot.verify(verifier)?;
        Ok(accounts.iter().find(|it| it.address == *address).map_or(0, |it| it.balance))
    }
}
