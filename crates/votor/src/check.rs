//! Signature checks, as jobs that run away from the voting.

use tidewater_chain::{
    Aggregate, Certificate, Evidence, SignedVote, ValidatorId, Verified, Verifier, Vote, VoteSignature,
};

type Signed = (ValidatorId, VoteSignature);

/// Signatures to be checked. Every one must be run, and its result handed to [`crate::Votor::on_checked`].
#[derive(Debug, Clone)]
pub struct Check(Task);

#[derive(Debug, Clone)]
enum Task {
    Votes { vote: Vote, verified: Option<Aggregate>, unchecked: Vec<Signed> },
    Certificate { from: ValidatorId, certificate: Certificate },
    Conflict { voter: ValidatorId, votes: [SignedVote; 2] },
}

/// The result of a [`Check`].
#[derive(Debug, Clone)]
pub struct Checked(pub(crate) Finding);

#[derive(Debug, Clone)]
pub(crate) enum Finding {
    /// The sum of all good signatures over `vote` so far, and who sent bad ones.
    Votes {
        vote: Vote,
        verified: Option<Aggregate>,
        culprits: Vec<ValidatorId>,
    },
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

impl Check {
    pub(crate) fn votes(vote: Vote, verified: Option<Aggregate>, unchecked: Vec<Signed>) -> Self {
        Self(Task::Votes { vote, verified, unchecked })
    }

    pub(crate) fn certificate(from: ValidatorId, certificate: Certificate) -> Self {
        Self(Task::Certificate { from, certificate })
    }

    pub(crate) fn conflict(voter: ValidatorId, votes: [SignedVote; 2]) -> Self {
        Self(Task::Conflict { voter, votes })
    }

    /// Does the work: one or two pairings, unless somebody lied.
    pub fn run(self, verifier: &dyn Verifier) -> Checked {
        Checked(match self.0 {
            Task::Votes { vote, verified, unchecked } => {
                let mut sieve =
                    Sieve { verifier, vote, good: Vec::from_iter(verified), culprits: Vec::new() };
                sieve.sift(&unchecked, false);
                Finding::Votes { vote, verified: join(verifier, sieve.good), culprits: sieve.culprits }
            }
            Task::Certificate { from, certificate } => {
                Finding::Certificate { from, verified: certificate.verify(verifier).ok() }
            }
            Task::Conflict { voter, votes } => {
                let evidence = Evidence::Votes { voter, votes };
                Finding::Conflict { voter, evidence: evidence.verify(verifier).is_ok().then_some(evidence) }
            }
        })
    }
}

/// Splits signatures over one vote into groups that verify, and single signatures that do not.
struct Sieve<'a> {
    verifier: &'a dyn Verifier,
    vote: Vote,
    good: Vec<Aggregate>,
    culprits: Vec<ValidatorId>,
}

impl Sieve<'_> {
    /// Says whether `signatures` verified as one sum. If that is `expected_to_fail`, it bisects without trying.
    fn sift(&mut self, signatures: &[Signed], expected_to_fail: bool) -> bool {
        // Nobody is blamed by elimination: a sum of good signatures fails too, if their keys cancel.
        let worth_trying = !expected_to_fail || signatures.len() == 1;
        if worth_trying && let Some(group) = self.verify(signatures) {
            self.good.push(group);
            return true;
        }
        match signatures {
            [] => {}
            [(culprit, _)] => self.culprits.push(*culprit),
            _ => {
                let (left, right) = signatures.split_at(signatures.len() / 2);
                let left_is_good = self.sift(left, false);
                self.sift(right, left_is_good);
            }
        }
        false
    }

    fn verify(&self, signatures: &[Signed]) -> Option<Aggregate> {
        let (signers, signatures): (_, Vec<_>) = signatures.iter().copied().unzip();
        let group = Aggregate { signers, signature: self.verifier.sum(&signatures)? };
        self.verifier.check_votes(&self.vote, &group).then_some(group)
    }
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
