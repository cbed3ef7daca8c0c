//! Votes, certificates and proofs of finality.

use anyhow::{Result, bail, ensure};
use serde::Deserialize;

use super::history::HistoryPath;
use super::{BlockId, Committee, Epochs, Header, Hex, list, message};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Vote {
    Notar(BlockId),
    NotarFallback(BlockId),
    Skip(u64),
    SkipFallback(u64),
    Final(u64),
}

impl Vote {
    pub(crate) fn slot(&self) -> u64 {
        match *self {
            Vote::Notar(block) | Vote::NotarFallback(block) => block.slot,
            Vote::Skip(slot) | Vote::SkipFallback(slot) | Vote::Final(slot) => slot,
        }
    }

    pub(super) fn message(&self, committee: &Committee) -> Vec<u8> {
        let (tag, content) = match self {
            Vote::Notar(block) => (0, block.bytes()),
            Vote::NotarFallback(block) => (1, block.bytes()),
            Vote::Skip(slot) => (2, slot.to_le_bytes().to_vec()),
            Vote::SkipFallback(slot) => (3, slot.to_le_bytes().to_vec()),
            Vote::Final(slot) => (4, slot.to_le_bytes().to_vec()),
        };
        message("vote", &committee.id, &[&[tag], &content[..]].concat())
    }

    /// Whether no honest validator casts both.
    pub(crate) fn conflicts_with(&self, other: &Vote) -> bool {
        let excludes = |a: &Vote, b: &Vote| match (a, b) {
            (Vote::Notar(one), Vote::Notar(another)) => one != another,
            (Vote::Notar(_), Vote::Skip(_)) => true,
            (Vote::Final(_), Vote::Skip(_) | Vote::SkipFallback(_) | Vote::NotarFallback(_)) => true,
            _ => false,
        };
        self.slot() == other.slot() && (excludes(self, other) || excludes(other, self))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Claim {
    FastFinal(BlockId),
    Notar(BlockId),
    NotarFallback(BlockId),
    Skip(u64),
    Final(u64),
}

impl Claim {
    /// The percentage of stake needed, and what `votes` and `fallback_votes` sign.
    fn rule(&self) -> (u64, Vote, Option<Vote>) {
        match *self {
            Claim::FastFinal(block) => (80, Vote::Notar(block), None),
            Claim::Notar(block) => (60, Vote::Notar(block), None),
            Claim::NotarFallback(block) => (60, Vote::Notar(block), Some(Vote::NotarFallback(block))),
            Claim::Skip(slot) => (60, Vote::Skip(slot), Some(Vote::SkipFallback(slot))),
            Claim::Final(slot) => (60, Vote::Final(slot), None),
        }
    }

    pub(crate) fn slot(&self) -> u64 {
        self.rule().1.slot()
    }
}

/// A set of validators, as a bitmap.
#[derive(Clone, Default, PartialEq, Eq, Hash, Deserialize)]
pub(crate) struct Signers(#[serde(with = "const_hex")] Vec<u8>);

impl Signers {
    pub(crate) fn contains(&self, id: usize) -> bool {
        self.0.get(id / 8).is_some_and(|byte| byte >> (id % 8) & 1 == 1)
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len() * 8).filter(|id| self.contains(*id))
    }

    pub(super) fn are_of(&self, committee: &Committee) -> bool {
        self.ids().all(|id| committee.contains(id)) && self.0.last().is_some_and(|byte| *byte != 0)
    }

    pub(crate) fn add(&mut self, others: &Signers) {
        self.0.resize(self.0.len().max(others.0.len()), 0);
        self.0.iter_mut().zip(&others.0).for_each(|(byte, other)| *byte |= other);
    }
}

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
pub(crate) struct Aggregate {
    pub signers: Signers,
    pub(super) signature: Hex<96>,
}

impl Aggregate {
    pub(super) fn bytes(&self) -> Vec<u8> {
        [&list(self.signers.0.len(), &self.signers.0)[..], &self.signature.0].concat()
    }
}

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
pub(crate) struct Certificate {
    pub claim: Claim,
    votes: Option<Aggregate>,
    fallback_votes: Option<Aggregate>,
}

impl Certificate {
    /// Each aggregate that is present, with the vote that it signs.
    pub(crate) fn parts(&self) -> impl Iterator<Item = (Vote, &Aggregate)> {
        let (_, vote, fallback) = self.claim.rule();
        Some(vote).zip(self.votes.as_ref()).into_iter().chain(fallback.zip(self.fallback_votes.as_ref()))
    }

    pub(crate) fn verify(&self, epochs: &Epochs) -> Result<()> {
        let verdict = self.verify_by(epochs.committee(self.claim.slot()));
        ensure!(verdict.is_ok() || epochs.knows(self.claim.slot()), "UnknownEpoch");
        verdict
    }

    fn verify_by(&self, committee: &Committee) -> Result<()> {
        let (percent, _, fallback) = self.claim.rule();
        ensure!(fallback.is_some() || self.fallback_votes.is_none(), "WrongCertificate");
        let mut union = Signers::default();
        for (_, Aggregate { signers, .. }) in self.parts() {
            ensure!(signers.are_of(committee), "UnknownSigner");
            union.add(signers);
        }
        ensure!(committee.reaches(committee.stake_of(|id| union.contains(id)), percent), "TooLittleStake");
        for (vote, Aggregate { signers, signature }) in self.parts() {
            ensure!(committee.signed(signers.ids(), &vote.message(committee), signature), "BadSignature");
        }
        Ok(())
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "proofs are checked and dropped, not kept")]
pub(crate) enum Finality {
    OneRound(Certificate),
    TwoRounds { notarization: Certificate, finalization: Certificate },
    History(HistoryPath),
}

#[derive(Deserialize)]
pub(crate) struct Proof {
    pub header: Header,
    pub descendants: Vec<Header>,
    pub finality: Finality,
}

impl Finality {
    /// The block that is final if these certificates are valid.
    pub(super) fn certifies(&self) -> Result<(BlockId, Vec<&Certificate>)> {
        let certificates = match self {
            Finality::OneRound(certificate) => vec![certificate],
            Finality::TwoRounds { notarization, finalization } => vec![notarization, finalization],
            Finality::History(_) => Vec::new(),
        };
        let claims: Vec<Claim> = certificates.iter().map(|certificate| certificate.claim).collect();
        let certified = match claims[..] {
            [Claim::FastFinal(block)] => block,
            [Claim::Notar(block), Claim::Final(slot)] if slot == block.slot => block,
            _ => bail!("WrongCertificate"),
        };
        Ok((certified, certificates))
    }
}

impl Proof {
    pub(crate) fn headers(&self) -> impl Iterator<Item = &Header> {
        [&self.header].into_iter().chain(&self.descendants)
    }

    /// Checks all but the certificates' own validity, and returns those that must be valid too.
    pub(crate) fn rests_on(&self, epochs: &Epochs) -> Result<Vec<&Certificate>> {
        let (certified, certificates) = match &self.finality {
            Finality::History(path) => {
                path.verify(self.descendants.last().unwrap_or(&self.header).height, epochs)?;
                (path.block, Vec::new())
            }
            signed => signed.certifies()?,
        };
        let chain = &epochs.chain;
        let (mut reached, mut height) = (self.header.id(chain), self.header.height);
        for header in &self.descendants {
            ensure!(header.parent == reached, "BrokenChain");
            ensure!(
                header.slot > reached.slot && height.checked_add(1) == Some(header.height),
                "BrokenChain"
            );
            (reached, height) = (header.id(chain), header.height);
        }
        ensure!(reached == certified, "BrokenChain");
        self.headers().try_for_each(|header| epochs.check_place(header))?;
        Ok(certificates)
    }
}
