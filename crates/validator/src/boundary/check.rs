//! The checks of proposals and proofs, which take pairings and so are jobs.

use std::sync::Arc;

use tidewater_chain::{
    ApprovedProposal, Chain, EndProof, Epoch, EpochChange, EpochError, ProposalError, ValidatorId, Verifier,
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
            let change: EpochChange = borsh::from_slice(bytes).ok()?;
            let before = change.epoch.checked_sub(1).filter(|_| change.hash(&chain.id()) == hash)?;
            match chain.epoch(before.into()).map(|epoch| change.approved.check(chain, epoch)) {
                Some(Ok(_)) => Finding::Change(Arc::new(change)),
                Some(Err(error)) => refusal(&error),
                None => Finding::Unusable,
            }
        }
        Document::Proof(number) => match chain.check_change(borsh::from_slice(bytes).ok()?, verifier) {
            Ok(epoch) => (epoch.number == number).then(|| Finding::Epoch(Box::new(epoch)))?,
            Err(EpochError::Proposal(error)) => refusal(&error),
            Err(_) => Finding::Forged,
        },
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
