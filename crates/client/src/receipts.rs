//! Turns the lines of a submit stream into checked receipts.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use tidewater_api::Inclusion;
use tidewater_chain::{FinalityProof, Height, Receipt, Transfer, Verifier};

use crate::Fault;

/// How many blocks' proofs are kept for the `final` lines that follow them.
const BLOCKS_KEPT: usize = 1024;

/// Checks the `block` and `final` lines of a submit stream: a block's certificates once, and then only a Merkle
/// path for each transfer.
///
/// A proof from an [abridged](crate::Endpoint::abridged) endpoint must first be [completed](crate::Client::complete).
///
/// An `expired` line carries no proof. [`crate::Client::audit`] checks one.
pub struct Receipts {
    verifier: Arc<dyn Verifier>,
    proofs: HashMap<Height, Arc<FinalityProof>>,
    arrivals: VecDeque<Height>,
}

impl Receipts {
    /// Starts with no blocks. Several streams can share one [`crate::CachingVerifier`].
    pub fn new(verifier: Arc<dyn Verifier>) -> Self {
        Self { verifier, proofs: HashMap::new(), arrivals: VecDeque::new() }
    }

    /// Checks and keeps the proof from a `block` line.
    pub fn add_block(&mut self, proof: Arc<FinalityProof>) -> Result<(), Fault> {
        proof.verify(&*self.verifier)?;
        let height = proof.header.height;
        if self.proofs.insert(height, proof).is_none() {
            self.arrivals.push_back(height);
        }
        if self.arrivals.len() > BLOCKS_KEPT
            && let Some(oldest) = self.arrivals.pop_front()
        {
            self.proofs.remove(&oldest);
        }
        Ok(())
    }

    /// Checks that a `final` line proves `sent`, the caller's own copy of the transfer, and returns its block.
    pub fn check(&self, sent: &Transfer, line: &Inclusion) -> Result<&Arc<FinalityProof>, Fault> {
        let proof = self.proofs.get(&line.height).ok_or(Fault::Wrong("a receipt came without its block"))?;
        self.verifier.chain().check_inclusion(
            &proof.header,
            &included(sent, line),
            line.index,
            &line.path,
        )?;
        Ok(proof)
    }

    /// Like [`Self::check`], and puts together a receipt that stands alone.
    pub fn receipt(&self, sent: &Transfer, line: Inclusion) -> Result<Receipt, Fault> {
        let block = FinalityProof::clone(self.check(sent, &line)?);
        Ok(Receipt { transfer: included(sent, &line), index: line.index, path: line.path, block })
    }
}

/// The payment that was sent, with the signature that the block holds for it.
fn included(sent: &Transfer, line: &Inclusion) -> Transfer {
    Transfer { payment: sent.payment, signature: line.signature.unwrap_or(sent.signature) }
}
