//! From attestations to a certificate.

use std::collections::BTreeMap;

use tidewater_chain::{
    Aggregate, Chain, Manifest, SnapshotCertificate, ValidatorId, Verifier, VoteSignature, quorum,
};

use crate::Attestation;

/// Each validator's latest attestation, unchecked. Others may finish a snapshot long before we do.
#[derive(Debug, Default)]
pub struct Tally {
    latest: BTreeMap<ValidatorId, Attestation>,
    /// Whether anything has changed since the last count.
    is_fresh: bool,
}

impl Tally {
    /// Takes an attestation that came on the link of `from`.
    pub fn add(&mut self, from: ValidatorId, attestation: Attestation) {
        self.is_fresh |= self.latest.insert(from, attestation) != Some(attestation);
    }

    /// Forgets an attestation that has turned out to be forged.
    pub fn remove(&mut self, forger: ValidatorId) {
        self.is_fresh |= self.latest.remove(&forger).is_some();
    }

    /// Those that claim to be of `manifest`, if they are enough and have not been given before.
    pub fn poll(&mut self, chain: &Chain, manifest: Manifest) -> Option<Attestations> {
        std::mem::take(&mut self.is_fresh).then_some(())?;
        let (digest, committee) = (manifest.digest(&chain.id()), chain.committee(manifest.header.slot));
        let agreeing =
            self.latest.iter().filter(|&(&signer, it)| it.digest == digest && committee.contains(signer));
        let signatures = Vec::from_iter(agreeing.map(|(&signer, it)| (signer, it.signature)));
        let stake = signatures.iter().map(|&(signer, _)| committee.stake(signer)).sum();
        committee.reaches(stake, quorum::CERTIFICATE).then_some(Attestations { manifest, signatures })
    }
}

/// Enough attestations for a certificate, if they are good.
#[derive(Debug)]
pub struct Attestations {
    manifest: Manifest,
    signatures: Vec<(ValidatorId, VoteSignature)>,
}

impl Attestations {
    /// Sums them and checks the sum: one pairing. If that fails, returns the forgers.
    pub fn certify(self, verifier: &dyn Verifier) -> Result<SnapshotCertificate, Vec<ValidatorId>> {
        let Self { manifest, signatures } = self;
        let (chain, slot) = (verifier.chain(), manifest.header.slot);
        let (signers, summands): (Vec<_>, Vec<_>) = signatures.iter().copied().unzip();
        let certificate = verifier.sum(&summands).map(|signature| SnapshotCertificate {
            manifest,
            attested: Aggregate { signers: chain.committee(slot).signers(signers), signature },
        });
        let forgers = || verifier.find_bad_attestations(slot, &manifest.digest(&chain.id()), &signatures);
        certificate.filter(|it| it.verify_signed(verifier).is_ok()).ok_or_else(forgers)
    }
}
