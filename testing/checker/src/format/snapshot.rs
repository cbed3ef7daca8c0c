//! Proofs of a balance.

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::block::climb;
use super::certificate::Aggregate;
use super::{Account, Address, Epochs, Header, Hex, Money, hash, message};

#[derive(Deserialize)]
pub(crate) struct BalanceProof {
    page: Page,
    index: u32,
    path: Vec<Hex<32>>,
    snapshot: Snapshot,
}

#[derive(Deserialize)]
struct Page {
    accounts: Vec<Listing>,
    next: Option<Account>,
}

#[derive(Deserialize)]
struct Listing {
    address: Account,
    number: u32,
    balance: Money,
}

#[derive(Deserialize)]
struct Snapshot {
    manifest: Manifest,
    attested: Aggregate,
}

#[derive(Deserialize)]
struct Manifest {
    header: Header,
    pages: u32,
    root: Hex<32>,
}

impl Page {
    fn bytes(&self) -> Vec<u8> {
        let mut bytes = [&[0][..], &(self.accounts.len() as u32).to_le_bytes()].concat();
        for Listing { address, number, balance } in &self.accounts {
            bytes.extend([&address.0[..], &number.to_le_bytes(), &balance.0.to_le_bytes()].concat());
        }
        bytes.push(self.next.is_some().into());
        bytes.extend(self.next.iter().flat_map(|next| next.0));
        bytes
    }
}

impl BalanceProof {
    /// The last block that the snapshot reflects.
    pub(crate) fn header(&self) -> &Header {
        &self.snapshot.manifest.header
    }

    /// All the accounts on the page.
    pub(crate) fn listed(&self) -> impl Iterator<Item = Address> {
        self.page.accounts.iter().map(|listing| listing.address.0)
    }

    pub(crate) fn balance(&self, address: Address) -> u64 {
        self.page.accounts.iter().find(|it| it.address.0 == address).map_or(0, |it| it.balance.0)
    }

    pub(crate) fn verify(&self, address: Address, epochs: &Epochs) -> Result<()> {
        let Snapshot { manifest, attested: Aggregate { signers, signature } } = &self.snapshot;
        let path = Vec::from_iter(self.path.iter().map(|hash| hash.0));
        let root = climb(hash(&[&[0], &self.page.bytes()]), self.index, manifest.pages, &path);
        let has_begun = self.index == 0 || self.listed().next().is_some_and(|first| first <= address);
        let has_ended = self.page.next.is_some_and(|next| next.0 <= address);
        ensure!(root == Some(manifest.root.0) && has_begun && !has_ended, "WrongPage");
        epochs.check_place(&manifest.header)?;
        let committee = epochs.committee(manifest.header.slot);
        ensure!(signers.are_of(committee), "UnknownSigner");
        ensure!(committee.reaches(committee.stake_of(|id| signers.contains(id)), 60), "TooLittleStake");
        let bytes = [&manifest.header.bytes()[..], &manifest.pages.to_le_bytes(), &manifest.root.0].concat();
        let digest = hash(&[&message("snapshot", &committee.chain, &bytes)]);
        let attestation = message("attestation", &committee.id, &digest);
        ensure!(committee.signed(signers.ids(), &attestation, signature), "BadSignature");
        Ok(())
    }
}
