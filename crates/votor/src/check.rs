//! Signature checks, as jobs that run away from the voting.

use tidewater_chain::{
    Aggregate, Certificate, Evidence, SignedVote, Slot, ValidatorId, Verified, Verifier, Vote, VoteSignature,
};

type Signed = (ValidatorId, VoteSignature);

/// A check stops at this many culprits, and leaves the rest to searches, so that it takes tens of milliseconds at most.
const MAX_CULPRITS: usize = 16;

/// The most signatures in one search. Even if a fifth are bad, it nearly always finds them all.
const MAX_SUSPECTS: usize = 48;

/// Signatures to be checked. Every one must be run, and its result handed to [`crate::Votor::on_checked`].
#[derive(Debug, Clone)]
pub struct Check(Task);

#[derive(Debug, Clone)]
enum Task {
    Votes { vote: Vote, verified: Vec<Aggregate>, unchecked: Vec<Signed> },
    Search { vote: Vote, suspects: Vec<Signed> },
    Certificate { from: ValidatorId, certificate: Certificate },
    Conflict { voter: ValidatorId, votes: [SignedVote; 2] },
}

/// The result of a [`Check`].
#[derive(Debug, Clone)]
pub struct Checked(pub(crate) Finding, Slot);

impl Checked {
    /// The slot that it is about, which says whose Votor it is for.
    pub fn slot(&self) -> Slot {
        self.1
    }
}

#[derive(Debug, Clone)]
pub(crate) enum Finding {
    /// What is `verified` is the sum of all good signatures over the vote so far.
    Votes(Sifted),
    /// What is `verified` is only this search's.
    Search(Sifted),
    Certificate {
        from: ValidatorId,
        verified: Option<Verified<Certificate>>,
    },
    /// No evidence means that one of the two signatures was bad.
    Conflict {
        voter: ValidatorId,
        evidence: Option<Evidence>,
    },
}

/// Signatures over one vote, sorted out.
#[derive(Debug, Clone)]
pub(crate) struct Sifted {
    pub(crate) vote: Vote,
    pub(crate) verified: Option<Aggregate>,
    pub(crate) culprits: Vec<ValidatorId>,
    /// Groups that need a search each.
    pub(crate) suspects: Vec<Vec<ValidatorId>>,
}

impl Check {
    pub(crate) fn votes(vote: Vote, verified: Vec<Aggregate>, unchecked: Vec<Signed>) -> Self {
        Self(Task::Votes { vote, verified, unchecked })
    }

    pub(crate) fn search(vote: Vote, suspects: Vec<Signed>) -> Self {
        Self(Task::Search { vote, suspects })
    }

    pub(crate) fn certificate(from: ValidatorId, certificate: Certificate) -> Self {
        Self(Task::Certificate { from, certificate })
    }

    pub(crate) fn conflict(voter: ValidatorId, votes: [SignedVote; 2]) -> Self {
        Self(Task::Conflict { voter, votes })
    }

    /// Whether it is one of many that look for liars. These may run side by side, and should not delay other checks.
    pub fn is_search(&self) -> bool {
        matches!(self.0, Task::Search { .. })
    }

    /// Does the work: one or two pairings, unless somebody lied.
    pub fn run(self, verifier: &dyn Verifier) -> Checked {
        let slot = match &self.0 {
            Task::Votes { vote, .. } | Task::Search { vote, .. } => vote.slot(),
            Task::Certificate { certificate, .. } => certificate.claim.slot(),
            Task::Conflict { votes, .. } => votes[0].vote.slot(),
        };
        let finding = match self.0 {
            Task::Votes { vote, mut verified, unchecked } => {
                let sifted = sift(verifier, vote, unchecked);
                verified.extend(sifted.verified);
                Finding::Votes(Sifted { verified: join(verifier, verified), ..sifted })
            }
            Task::Search { vote, suspects } => Finding::Search(sift(verifier, vote, suspects)),
            Task::Certificate { from, certificate } => {
                Finding::Certificate { from, verified: certificate.verify(verifier).ok() }
            }
            Task::Conflict { voter, votes } => {
                let evidence = Evidence::Votes { voter, votes };
                Finding::Conflict { voter, evidence: evidence.verify(verifier).is_ok().then_some(evidence) }
            }
        };
        Checked(finding, slot)
    }
}

/// Verifies `signatures` as one sum, if need be without the culprits. What still fails is left as smaller groups.
fn sift(verifier: &dyn Verifier, vote: Vote, mut signatures: Vec<Signed>) -> Sifted {
    let (mut verified, mut culprits) = (verify(verifier, &vote, &signatures), Vec::new());
    if verified.is_none() {
        culprits = match signatures[..] {
            [] => Vec::new(),
            [(culprit, _)] => vec![culprit],
            _ => verifier.find_bad_votes(&vote, &signatures, MAX_CULPRITS),
        };
        signatures.retain(|(voter, _)| !culprits.contains(voter));
        // With no culprit it would only fail again: good keys may have cancelled.
        if (1..MAX_CULPRITS).contains(&culprits.len()) {
            verified = verify(verifier, &vote, &signatures);
        }
    }
    let left = if verified.is_some() { &[] } else { &signatures[..] };
    let groups = left.chunks(left.len().div_ceil(2).clamp(1, MAX_SUSPECTS));
    let suspects = groups.map(|group| group.iter().map(|&(voter, _)| voter).collect()).collect();
    Sifted { vote, verified, culprits, suspects }
}

fn verify(verifier: &dyn Verifier, vote: &Vote, signatures: &[Signed]) -> Option<Aggregate> {
    let (signers, signatures): (Vec<_>, Vec<_>) = signatures.iter().copied().unzip();
    let signers = verifier.chain().committee(vote.slot()).signers(signers);
    let group = Aggregate { signers, signature: verifier.sum(&signatures)? };
    verifier.check_votes(vote, &group).then_some(group)
}

/// Adds up groups that verified. Their sum verifies too, unless their keys add up to the identity. Only validators
/// that know each other's secrets can arrange that, so it costs no honest vote to leave the last group out.
fn join(verifier: &dyn Verifier, mut groups: Vec<Aggregate>) -> Option<Aggregate> {
    while groups.len() > 1 {
        let signatures: Vec<_> = groups.iter().map(|group| group.signature).collect();
        // Keys cancel just when their signatures do, and only the identity is its own double.
        let sum = verifier.sum(&signatures).filter(|&sum| verifier.sum(&[sum, sum]) != Some(sum));
        if let Some(signature) = sum {
            let signers = groups.iter().flat_map(|group| group.signers.iter()).collect();
            return Some(Aggregate { signers, signature });
        }
        groups.pop();
    }
    groups.pop()
}
