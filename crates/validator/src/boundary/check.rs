//! The checks of proposals and proofs, which take pairings and so are jobs.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_chain::{
    Approval, ApprovalTally, ApprovedProposal, Chain, Change, Domain, EndProof, Epoch, EpochChange,
    EpochChangeProof, EpochError, EpochNumber, Hash, PROTOCOL, Parameter, Proposal, ProposalError,
    ValidatorId, Verifier, proves_some_change,
};

use super::Document;

/// Something about epochs to be checked.
#[derive(Debug)]
pub struct EpochCheck {
    pub(super) from: ValidatorId,
    pub(super) task: Task,
}

#[derive(Debug)]
pub(super) enum Task {
    Posted(Box<ApprovedProposal>),
    Fetched(Document, Vec<u8>),
    End(Box<EndProof>),
    Sum(Box<Proposal>, Vec<Approval>),
}

/// What came of an [`EpochCheck`].
#[derive(Debug)]
pub struct EpochChecked {
    pub(super) from: ValidatorId,
    pub(super) finding: Finding,
}

#[derive(Debug)]
pub(super) enum Finding {
    Proposal(Arc<ApprovedProposal>),
    Change(Arc<EpochChange>),
    Epoch(Box<Epoch>),
    /// Nothing, if it is forged.
    End(Option<Box<EndProof>>),
    /// The changes of the intent with this id, or none if they are of a later protocol.
    Intent(Hash, Vec<Change>),
    /// What the approvals of the proposal with this hash come to, and who has forged theirs.
    Sum(Hash, Option<Arc<ApprovedProposal>>, Vec<ValidatorId>),
    Forged,
    /// The change with this hash is of a later protocol. It may never become final.
    NewChange(Hash),
    /// The change to this epoch is, and is final.
    NewEpoch(EpochNumber),
    /// It is of an epoch or a protocol that we do not know, which is no fault of the sender's.
    Unusable,
}

impl EpochCheck {
    /// Whether it sums approvals. No block waits for that, and forgers can make it take seconds.
    pub(crate) fn is_sum(&self) -> bool {
        matches!(self.task, Task::Sum(..))
    }

    pub(crate) fn run(self, verifier: &dyn Verifier) -> EpochChecked {
        let finding = match self.task {
            Task::Posted(approved) => check_proposal(verifier.chain(), *approved),
            Task::Fetched(document, bytes) => {
                check_document(verifier, document, &bytes).unwrap_or(Finding::Forged)
            }
            Task::End(proof) => Finding::End(proof.verify_signed(verifier).is_ok().then_some(proof)),
            Task::Sum(proposal, approvals) => sum(verifier.chain(), &proposal, &approvals),
        };
        EpochChecked { from: self.from, finding }
    }
}

/// Whether our rules can judge it. A later protocol may allow more, or have kinds of change that we cannot even decode.
fn is_ours(proposal: &Proposal) -> bool {
    !proposal.settings().any(|it| matches!(it, Parameter::Protocol(version) if version > PROTOCOL))
}

fn check_document(verifier: &dyn Verifier, document: Document, bytes: &[u8]) -> Option<Finding> {
    let chain = verifier.chain();
    Some(match document {
        Document::Proposal(hash) => {
            let readable =
                borsh::from_slice(bytes).ok().filter(|it: &ApprovedProposal| is_ours(&it.proposal));
            let Some(approved) = readable else { return Some(Finding::Unusable) };
            (approved.proposal.hash(&chain.id()) == hash).then(|| check_proposal(chain, approved))?
        }
        Document::Intent(id) => (Hash::of(&[bytes]) == id)
            .then(|| Finding::Intent(id, borsh::from_slice(bytes).unwrap_or_default()))?,
        Document::Change(hash) => {
            (Hash::of(&[&Domain::Epoch.message(&chain.id(), &()), bytes]) == hash).then_some(())?;
            let readable =
                borsh::from_slice(bytes).ok().filter(|it: &EpochChange| is_ours(&it.approved.proposal));
            let Some(change) = readable else {
                return Some(Finding::NewChange(hash));
            };
            match chain
                .epoch(change.epoch.checked_sub(1)?.into())
                .map(|epoch| change.approved.check(chain, epoch))
            {
                Some(Ok(_)) => Finding::Change(Arc::new(change)),
                Some(Err(error)) => refusal(&error),
                None => Finding::Unusable,
            }
        }
        Document::Proof(number) => {
            let readable = borsh::from_slice(bytes).ok();
            let Some(proof) = readable.filter(|it: &EpochChangeProof| is_ours(&it.change.approved.proposal))
            else {
                return proves_some_change(verifier, number, bytes).then_some(Finding::NewEpoch(number));
            };
            (proof.change.epoch == number).then_some(())?;
            // Whether our trusted hash vouches for a succession is judged with the finding.
            match chain.check_vouched_change(proof, verifier) {
                Ok(epoch) => Finding::Epoch(Box::new(epoch)),
                Err(EpochError::Proposal(error)) => refusal(&error),
                Err(_) => Finding::Forged,
            }
        }
    })
}

fn check_proposal(chain: &Chain, approved: ApprovedProposal) -> Finding {
    match approved.verify(chain) {
        Ok(_) => Finding::Proposal(Arc::new(approved)),
        Err(error) => refusal(&error),
    }
}

fn sum(chain: &Chain, proposal: &Proposal, approvals: &[Approval]) -> Finding {
    let hash = proposal.hash(&chain.id());
    let Ok(ApprovalTally { preview, present, approved, .. }) = ApprovalTally::new(chain, proposal, approvals)
    else {
        return Finding::Sum(hash, None, Vec::new());
    };
    let keys = BTreeSet::from_iter(approvals.iter().map(|it| it.vote_key));
    let senders = preview.present.entries().filter(|(_, entry)| keys.contains(&entry.vote_key));
    let forgers = senders.map(|it| it.0).filter(|&id| !preview.present.is_among(id, &present));
    Finding::Sum(hash, approved.ok().map(Arc::new), forgers.collect())
}

fn refusal(error: &ProposalError) -> Finding {
    match error {
        ProposalError::WrongEpoch | ProposalError::NewProtocol(_) => Finding::Unusable,
        _ => Finding::Forged,
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Announcement, Change, Header};

    use super::*;

    /// What is made of a truly final change, whose kind is encoded as `tag`, once its proof has been `altered`.
    fn finding_for(tag: u8, by_suffix: bool, altered: impl Fn(&mut Vec<u8>)) -> Finding {
        let (test, part) = (TestChain::new(&[1; 4]), Change::SetStake { member: 0, stake: 2 });
        let (id, encoded) = (test.chain.id(), borsh::to_vec(&part).unwrap());
        let proposal = test.propose(vec![part, Change::Set(Parameter::Protocol(2))]);
        let EpochChangeProof { change, block } = test.announce(test.approve(proposal), 1, 1);
        let mut bytes = borsh::to_vec(&change).unwrap();
        let place = bytes.windows(encoded.len()).position(|it| it == encoded).unwrap();
        bytes[place] = tag;
        let Announcement::Reconfiguration(mut proof) = block else { unreachable!() };
        proof.header.register = Hash::of(&[&Domain::Epoch.message(&id, &()), &bytes]);
        proof.finality = test.finality(proof.header.id(&id));
        let boundary = Header { slot: 2_000, height: change.boundary_height, ..Header::GENESIS };
        let header = boundary.suffix(&id, 2_001, 1, proof.header.register);
        let block = match by_suffix {
            true => Announcement::Suffix { header, finality: test.finality(header.id(&id)) },
            false => Announcement::Reconfiguration(proof),
        };
        bytes.extend(borsh::to_vec(&block).unwrap());
        altered(&mut bytes);
        EpochCheck { from: 1, task: Task::Fetched(Document::Proof(1), bytes) }.run(&*test.chain).finding
    }

    #[test]
    fn a_final_change_of_an_unknown_kind_is_no_forgery() {
        for by_suffix in [false, true] {
            assert!(matches!(finding_for(2, by_suffix, |_| {}), Finding::Epoch(_)));
            let finding = finding_for(200, by_suffix, |_| {});
            assert!(matches!(finding, Finding::NewEpoch(1)), "an honest peer is taken for a forger");
        }
    }

    #[test]
    fn a_change_of_an_unknown_kind_that_is_not_proven_final_is_a_forgery() {
        let alterations: [fn(&mut Vec<u8>); 4] =
            [|it| it[20] ^= 1, |it| *it.last_mut().unwrap() ^= 1, |it| it.push(0), |it| it.truncate(9)];
        for (by_suffix, altered) in alterations.into_iter().flat_map(|it| [(false, it), (true, it)]) {
            assert!(matches!(finding_for(200, by_suffix, altered), Finding::Forged));
        }
    }

    #[test]
    fn a_peer_that_offers_a_proposal_of_an_unknown_kind_is_no_forger() {
        let task = Task::Fetched(Document::Proposal(Hash::ZERO), b"of a new kind".into());
        let checked = EpochCheck { from: 1, task }.run(&*TestChain::new(&[1; 4]).chain);
        assert!(matches!(checked.finding, Finding::Unusable));
    }
}
