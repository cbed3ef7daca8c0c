//! Everything that was proven or claimed final, and every vote that was signed, anywhere in the record.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use foldhash::HashSet;
use parking_lot::{Mutex, MutexGuard};

use crate::format::{
    BlockId, Certificate, Claim, Header, Hex, Proof, SLOTS_PER_EPOCH, Signers, Vote, epoch_of,
};
use crate::record::Record;
use crate::report::{Findings, Rule};

/// Who said something, and when it arrived.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    pub validator: usize,
    pub at_us: u64,
}

/// A block that was proven final, or that an honest validator called final.
pub(crate) struct Sighting {
    pub header: Header,
    pub first_us: u64,
    pub validators: BTreeSet<usize>,
}

#[derive(Default)]
pub(crate) struct Seen {
    pub blocks: BTreeMap<BlockId, Sighting>,
    pub claims: BTreeSet<Claim>,
    pub voters: BTreeMap<Vote, Signers>,
    /// For each validator, the time and height of each receipt's block.
    pub receipts: BTreeMap<usize, Vec<(u64, u64)>>,
    verified: HashSet<Certificate>,
}

impl Seen {
    /// The slot that follows `slot`. After the last final block of an epoch that has ended, that is the next epoch's first.
    pub(crate) fn slot_after(&self, slot: u64) -> u64 {
        let (next, end) =
            (slot.saturating_add(1), (epoch_of(slot) as u64 + 1).saturating_mul(SLOTS_PER_EPOCH));
        let block =
            self.blocks.range(BlockId { slot: next, hash: Hex([0; 32]) }..).next().map(|(id, _)| id.slot);
        let has_ended =
            block.map_or_else(|| self.claims.iter().any(|claim| claim.slot() > end), |slot| slot > end);
        if has_ended { end + 1 } else { next }
    }

    /// The greatest height that some client knew to be final at `at_us`.
    pub(crate) fn height_at(&self, at_us: u64) -> u64 {
        let mut newest_first = self.blocks.values().rev();
        newest_first.find(|block| block.first_us <= at_us).map_or(0, |block| block.header.height)
    }
}

pub(crate) struct Witness<'a> {
    record: &'a Record,
    findings: &'a Findings,
    seen: Mutex<Seen>,
}

impl<'a> Witness<'a> {
    pub(crate) fn new(record: &'a Record, findings: &'a Findings) -> Self {
        Witness { record, findings, seen: Mutex::default() }
    }

    pub(crate) fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock()
    }

    /// Verifies a certificate and remembers its votes.
    pub(crate) fn certificate(&self, certificate: &Certificate, source: Source) -> bool {
        self.judge(self.verify(certificate), certificate.claim.slot(), source)
    }

    /// Verifies a proof and remembers its blocks. A liar's valid proof counts like any other.
    pub(crate) fn proof(&self, proof: &Proof, source: Source) -> bool {
        let certificates = proof.rests_on(&self.record.epochs);
        let result = certificates.and_then(|all| all.into_iter().try_for_each(|one| self.verify(one)));
        let valid = self.judge(result, proof.header.slot, source);
        if valid {
            proof.headers().for_each(|header| self.block(header, source));
        }
        valid
    }

    /// The header of a proof in JSON, if the proof is valid.
    pub(crate) fn proof_json(&self, json: &[u8], source: Source) -> Option<Header> {
        match serde_json::from_slice::<Proof>(json) {
            Ok(proof) => self.proof(&proof, source).then_some(proof.header),
            Err(why) => {
                self.judge(Err(why.into()), 0, source);
                None
            }
        }
    }

    pub(crate) fn block(&self, header: &Header, source: Source) {
        let id = header.id(&self.record.epochs.chain);
        let mut seen = self.seen();
        let new = || Sighting { header: *header, first_us: source.at_us, validators: BTreeSet::new() };
        let sighting = seen.blocks.entry(id).or_insert_with(new);
        sighting.first_us = sighting.first_us.min(source.at_us);
        sighting.validators.insert(source.validator);
    }

    pub(crate) fn receipt(&self, height: u64, source: Source) {
        self.seen().receipts.entry(source.validator).or_default().push((source.at_us, height));
    }

    fn verify(&self, certificate: &Certificate) -> Result<()> {
        if self.seen().verified.contains(certificate) {
            return Ok(());
        }
        certificate.verify(&self.record.epochs)?;
        let mut seen = self.seen();
        seen.verified.insert(certificate.clone());
        seen.claims.insert(certificate.claim);
        for (vote, aggregate) in certificate.parts() {
            seen.voters.entry(vote).or_default().add(&aggregate.signers);
        }
        Ok(())
    }

    fn judge(&self, result: Result<()>, slot: u64, Source { validator, at_us }: Source) -> bool {
        if self.record.is_honest(validator) {
            self.findings.count(Rule::ProofsVerify, 1);
            if let Err(why) = &result {
                let what =
                    format!("validator {validator} sent a bad proof for slot {slot} at {at_us}: {why}");
                self.findings.violate(Rule::ProofsVerify, what);
            }
        }
        result.is_ok()
    }
}
