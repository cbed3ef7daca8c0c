//! The checks of proposals and proofs, which take pairings and so are jobs.

use std::sync::Arc;

use tidewater_chain::{
    ApprovedProposal, Chain, Domain, EndProof, Epoch, EpochChange, EpochChangeProof, EpochError, EpochNumber,
    Hash, ProposalError, ValidatorId, Verifier,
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
    Forged,
    /// The change with this hash is of a later protocol. It may never become final.
    NewChange(Hash),
    /// The change to this epoch is, and is final.
    NewEpoch(EpochNumber),
    /// It is of an epoch or a protocol that we do not know, which is no fault of the sender's.
    Unusable,
}

impl EpochCheck {
    pub(crate) fn run(self, verifier: &dyn Verifier) -> EpochChecked {
        let finding = match self.task {
            Task::Posted(approved) => check_proposal(verifier.chain(), *approved),
            Task::Fetched(document, bytes) => {
                check_document(verifier, document, &bytes).unwrap_or(Finding::Forged)
            }
            Task::End(proof) => Finding::End(proof.verify(verifier).is_ok().then_some(proof)),
        };
        EpochChecked { from: self.from, finding }
    }
}

fn check_document(verifier: &dyn Verifier, document: Document, bytes: &[u8]) -> Option<Finding> {
    let chain = verifier.chain();
    Some(match document {
        Document::Proposal(hash) => {
            let approved: ApprovedProposal = borsh::from_slice(bytes).ok()?;
            (approved.proposal.hash(&chain.id()) == hash).then(|| check_proposal(chain, approved))?
        }
        Document::Change(hash) => {
            (Hash::of(&[&Domain::Epoch.message(&chain.id(), &()), bytes]) == hash).then_some(())?;
            // A later protocol may have kinds of change that we cannot even decode.
            let Ok(change) = borsh::from_slice::<EpochChange>(bytes) else {
                return Some(Finding::NewChange(hash));
            };
            match chain
                .epoch(change.epoch.checked_sub(1)?.into())
                .map(|epoch| change.approved.check(chain, epoch))
            {
                Some(Err(ProposalError::NewProtocol(_))) => Finding::NewChange(hash),
                Some(Ok(_)) => Finding::Change(Arc::new(change)),
                Some(Err(error)) => refusal(&error),
                None => Finding::Unusable,
            }
        }
        Document::Proof(number) => {
            let proof =
                borsh::from_slice(bytes).ok().filter(|it: &EpochChangeProof| it.change.epoch == number)?;
            match chain.check_change(proof, verifier) {
                Ok(epoch) => Finding::Epoch(Box::new(epoch)),
                Err(EpochError::Proposal(ProposalError::NewProtocol(_))) => Finding::NewEpoch(number),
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

fn refusal(error: &ProposalError) -> Finding {
    match error {
        ProposalError::WrongEpoch | ProposalError::NewProtocol(_) => Finding::Unusable,
        _ => Finding::Forged,
    }
}
