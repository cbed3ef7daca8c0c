//! A certified snapshot as a file. It needs no checksum, for the certificate vouches for every byte.

use std::io::Read;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Height, SnapshotCertificate, Verifier};
use tidewater_ledger::Ledger;

use crate::{Certified, Image, restore};

impl Certified {
    /// The file, piece by piece: the certificate, and then each page after its length.
    pub fn save(&self) -> impl Iterator<Item = Vec<u8>> {
        let pages = self.image.pages(0).map(|page| encode(&page.encode()));
        std::iter::once(encode(&self.certificate)).chain(pages)
    }

    /// Reads that back, if it is whole, of this chain, and not above the height `tip`.
    pub fn load(file: impl Read, verifier: &dyn Verifier, tip: Height, seed: u64) -> Option<Self> {
        let (state, certificate) =
            Self::load_ledger(file, verifier, tip, seed).map(|(ledger, it)| (ledger.snapshot(), it))?;
        let image = Arc::new(Image::new(state).on(verifier.chain()));
        (image.manifest() == certificate.manifest).then_some(Self { image, certificate })
    }

    /// The same, as a ledger to go on from.
    pub fn load_ledger(
        mut file: impl Read,
        verifier: &dyn Verifier,
        tip: Height,
        seed: u64,
    ) -> Option<(Ledger, SnapshotCertificate)> {
        let certificate = SnapshotCertificate::deserialize_reader(&mut file).ok()?;
        (certificate.height() <= tip && certificate.verify_signed(verifier).is_ok()).then_some(())?;
        let pages = (0..certificate.manifest.pages).map_while(|_| Vec::deserialize_reader(&mut file).ok());
        let ledger = restore(verifier.chain(), &certificate.manifest, pages, seed);
        Some((ledger.ok()?, certificate))
    }
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}
