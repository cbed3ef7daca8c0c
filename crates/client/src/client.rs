//! Questions about the chain, with checked answers.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::{FinalBlock, SlotStatus, TransferStatus};
use tidewater_chain::{
    Chain, Evidence, FinalityProof, Height, Receipt, Slot, SlotOutcome, TransferId, ValidatorId, Verifier,
};

use crate::duplicates::Prepared;
use crate::failover::{Faults, Heard, Roster, optional, until};
use crate::heights::{Floor, HeightQuestion};
use crate::lease::{Lease, Leases};
use crate::stretches::has_gap;
use crate::usual_wait::UsualWait;
use crate::{Blocks, CachingVerifier, Endpoint, Epochs, Error, Fault, ProvenBlock, Stretches, check_proof};

/// How long a client waits.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timing {
    /// When a validator has been silent for this long, the next is asked too. For a transfer that is up to a quarter sooner, if
    /// receipts have lately been quick.
    pub patience: Duration,
    /// The most that one request may take, or one page of a long proof. Once a till has one current height, it waits three
    /// eighths of this at most for others.
    pub request: Duration,
    /// The most that [`Client::submit`] takes in all.
    pub submit: Duration,
}

impl Timing {
    /// Times that suit the slots of `chain`.
    pub fn of(chain: &Chain) -> Self {
        let patience = (chain.beat() * 3).max(Duration::from_secs(1));
        Self { patience, request: patience * 8, submit: patience * 100 }
    }

    /// How long slow nodes are given to tell of a change that quick ones may hide: nine slots by default.
    pub fn objection_wait(&self) -> Duration {
        self.patience * 3
    }

    /// How long a node that has told of a change is given to prove it, or the next.
    pub(crate) fn proof_wait(&self) -> Duration {
        self.patience * 8
    }

    /// The slot that these waits suit.
    pub(crate) fn slot(&self) -> Duration {
        self.patience / 3
    }

    /// Nine slots by default. A till that waited longer for silent validators could not have its no within ten seconds.
    pub(crate) fn till_wait(&self) -> Duration {
        self.request / 8 * 3
    }
}

/// Talks to a chain through validators that it does not trust. One that is dead, slow or lying costs time; the
/// client turns to the next. Clones share connections, checked signatures and the highest height proven.
#[derive(Debug, Clone)]
pub struct Client {
    /// For learning of heights and epochs. An answer is checked by a [`Lease`].
    pub(crate) unleased: Arc<CachingVerifier>,
    pub(crate) epochs: Arc<Epochs>,
    pub(crate) leases: Arc<Leases>,
    pub(crate) roster: Arc<Roster>,
    /// The highest block that is proven final.
    pub(crate) floor: Arc<Floor>,
    pub(crate) height_question: Arc<parking_lot::Mutex<Option<HeightQuestion>>>,
    pub(crate) prepared: Arc<parking_lot::Mutex<Prepared>>,
    pub(crate) usual_wait: Arc<UsualWait>,
    pub(crate) timing: Timing,
    pub(crate) at_till: bool,
}

impl Client {
    /// A client of `chain` that asks `validators`, the nearest first.
    pub fn new(chain: Arc<Chain>, validators: Vec<Endpoint>) -> Self {
        Self::with_epochs(Arc::new(Epochs::new(chain)), validators)
    }

    /// Like [`Self::new`], for `epochs` that have a trusted hash, or a file to be kept in.
    pub fn with_epochs(epochs: Arc<Epochs>, validators: Vec<Endpoint>) -> Self {
        let chain = epochs.chain().clone();
        let timing = Timing::of(&chain);
        Self {
            leases: Leases::new(&validators).into(),
            unleased: Arc::new(CachingVerifier::following(epochs.clone())),
            epochs,
            roster: Arc::new(Roster::new(chain.clone(), validators)),
            floor: Floor::new(chain).into(),
            height_question: Arc::default(),
            prepared: Arc::default(),
            usual_wait: Arc::default(),
            timing,
            at_till: false,
        }
    }

    /// The same client with other waits.
    pub fn with_timing(self, timing: Timing) -> Self {
        Self { timing, ..self }
    }

    // Off by default. It brings a proven no in about 5 s, where that takes a minute. It is off because a good payment that is
    // held up so long expires too: none of 713 did beside liars, but 8 of 99 on an overloaded chain. Turn it on where a payer
    // is waiting. See journal/till.md.
    /// The same client for a till, where a payer waits for a yes or a no.
    ///
    /// [`Self::sign`] gives a transfer only [`crate::TILL_VALIDITY`], and [`Self::submit`] does not stop at a refusal, which
    /// proves nothing. It goes on to a receipt or to [`Error::Expired`]. The price is that a payment which is held up for that
    /// long expires, and must be made again.
    pub fn at_till(self) -> Self {
        Self { at_till: true, ..self }
    }

    /// The chain.
    pub fn chain(&self) -> &Chain {
        self.unleased.chain()
    }

    /// What it checks proofs with. That also passes a retired committee's blocks that it has lately tied to a later one.
    ///
    /// It is only as current as the last lease, so use it just after [`Self::complete`] or [`Self::lease`].
    pub fn verifier(&self) -> &Arc<CachingVerifier> {
        &self.unleased
    }

    /// Takes a lease, and then puts `question` to one validator after another.
    pub(crate) async fn ask<'a, T, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        question: impl FnMut(&'a Endpoint) -> F,
    ) -> Result<T, Faults> {
        self.await_lease().await?;
        self.roster.ask(&self.timing, question).await
    }

    /// For a `fault` of all the answers together.
    pub(crate) fn fail_all(&self, fault: &Fault) -> Error {
        Error::Unanswered(self.roster.blame_all(fault))
    }

    /// The block at `height` is proven final.
    pub(crate) fn on_final(&self, height: Height) {
        self.floor.raise(height);
        self.epochs.on_final(height);
        self.remember_epochs();
    }

    /// The receipt of a transfer, however old. `None` if no validator has one. That proves nothing, but is as current as
    /// [`Self::balance`].
    ///
    /// Validators need the transfer's `expires` to find it in blocks that they no longer hold whole. It may hold a nonce.
    pub async fn receipt(&self, id: &TransferId, expires: Option<Height>) -> Result<Option<Receipt>, Error> {
        let look_up = |node: Endpoint| async move {
            let answer = node.transfer(id, expires).await?;
            matches!(answer, TransferStatus::Final { .. }).then_some(answer).ok_or(Fault::Absent)
        };
        let question = |validator| async move {
            let mut answer = self.timing.persist_slowly(|| look_up(Endpoint::clone(validator))).await;
            if answer.as_ref().is_err_and(Fault::is_absence) {
                self.serving(validator).await?;
                let wanted = self.barrier(validator).await?.max(self.floor.get());
                answer = self.timing.persist_slowly(|| look_up(validator.clone().since(wanted))).await;
            }
            self.check_receipt(validator, id, answer?).await
        };
        optional(self.ask(question).await)
    }

    /// A slot's irrevocable outcome and its proof, or `None` while it is undecided.
    pub async fn slot(&self, slot: Slot) -> Result<Option<(SlotOutcome, FinalityProof)>, Error> {
        let look_up = |node: Endpoint| async move {
            match node.slot(slot).await? {
                // The proof says which it is. The label is only the validator's word.
                SlotStatus::Final { proof, .. } | SlotStatus::Skipped { proof, .. } => Ok(proof),
                SlotStatus::Undecided { .. } => Err(Fault::Absent),
            }
        };
        let answer = self.ask(|validator| async {
            let mut proof = self.timing.persist_slowly(|| validator.find(self.floor.get(), look_up)).await?;
            let lease = self.complete(validator, &mut proof).await?;
            let outcome = proof.verify_slot(slot, lease.verifier())?;
            self.on_final(proof.header.height);
            Ok((outcome, proof))
        });
        optional(answer.await)
    }

    /// The header and proof of the final block at `height`, or `None` if no validator has it yet.
    pub async fn proof(&self, height: Height) -> Result<Option<FinalityProof>, Error> {
        optional(self.ask(|validator| self.proof_from(validator, height)).await)
    }

    /// The final block at `height` in full, or `None` if no validator has it yet.
    pub async fn block(&self, height: Height) -> Result<Option<ProvenBlock>, Error> {
        optional(self.ask(|validator| self.block_from(validator, height)).await)
    }

    /// Every final block from height `from` on, each once and in order. The first block has height 1.
    pub fn blocks(&self, from: Height) -> Blocks {
        Blocks::new(self.clone(), from)
    }

    /// The evidence that one validator has kept, each piece with the validator that it convicts.
    pub async fn evidence(&self) -> Result<Vec<(ValidatorId, Evidence)>, Error> {
        let answer = self.ask(|validator| async {
            let evidence = self.timing.persist_slowly(|| validator.evidence()).await?.evidence;
            let last = evidence.iter().map(Evidence::slot).max();
            self.epochs.cover_slot(validator, last.unwrap_or(0)).await?;
            let lease = self.lease_for(validator).await?;
            evidence.into_iter().map(|it| Ok((it.verify(lease.verifier())?, it))).collect()
        });
        answer.await.map_err(Error::Unanswered)
    }

    pub(crate) async fn check_receipt(
        &self,
        validator: &Endpoint,
        id: &TransferId,
        answer: TransferStatus,
    ) -> Result<Receipt, Fault> {
        let TransferStatus::Final { mut receipt, .. } = answer else { return Err(Fault::Absent) };
        if receipt.transfer.id(&self.chain().id()) != *id {
            return Err(Fault::Wrong("the receipt is for another transfer"));
        }
        let lease = self.complete(validator, &mut receipt.block).await?;
        receipt.verify(lease.verifier())?;
        self.on_final(receipt.block.header.height);
        Ok(self.renew_if_short(validator, *receipt).await)
    }

    /// Gets all that it takes to check a `proof` from `validator`, one of this client's: its epochs, and if it has a gap, the whole
    /// proof of that height. The caller must still see that it proves what was asked, with the lease.
    ///
    /// It fails for a block of a retired committee that `validator` cannot tie to a later one.
    pub async fn complete(&self, validator: &Endpoint, proof: &mut FinalityProof) -> Result<Lease, Fault> {
        // It decides whose blocks need a tie.
        self.lease_for(validator).await?;
        self.epochs.cover(validator, proof).await?;
        if has_gap(proof) {
            self.fill_gap(validator, proof).await?;
        }
        self.roster.stretches.tie(validator, &self.unleased, proof).await?;
        self.lease_for(validator).await
    }

    /// The others are asked too, again and again, so a liar can keep us reading headers only while no honest one answers.
    async fn fill_gap(&self, validator: &Endpoint, proof: &mut FinalityProof) -> Result<(), Fault> {
        let (roster, heard, height) = (self.roster.fork_at(validator), Heard::default(), proof.header.height);
        let own = roster.preferred();
        let question = async |validator: &Endpoint| {
            let abridged = Stretches::abridged(validator, height, false).await?.proof;
            self.epochs.cover(validator, &abridged).await?;
            let whole = self.roster.stretches.fill(validator, &*self.unleased, height, abridged).await?;
            self.roster.stretches.tie(validator, &self.unleased, &whole).await?;
            check_proof(&whole, height, &*self.unleased).map(|()| whole)
        };
        *proof = tokio::select! {
            biased;
            whole = roster.insist(&self.timing, &question, &heard) => whole,
            () = until(&heard, |heard| roster.all_in(heard)) => return Err(heard.borrow()[&own].clone()),
        };
        Ok(())
    }

    pub(crate) async fn block_from(
        &self,
        validator: &Endpoint,
        height: Height,
    ) -> Result<ProvenBlock, Fault> {
        self.check_block(validator, self.fetch_block(validator, height, true).await?, height).await
    }

    pub(crate) async fn proof_from(
        &self,
        validator: &Endpoint,
        height: Height,
    ) -> Result<FinalityProof, Fault> {
        self.check_header(validator, self.fetch_block(validator, height, false).await?.proof, height).await
    }

    /// A block as `validator` tells it. If it is known to be final, a node that has yet to reach it cannot say that there is none.
    async fn fetch_block(
        &self,
        validator: &Endpoint,
        height: Height,
        transfers: bool,
    ) -> Result<FinalBlock, Fault> {
        let least = if height <= self.floor.get() { height } else { 0 };
        let question = |node: Endpoint| async move { Stretches::abridged(&node, height, transfers).await };
        match self.timing.persist_slowly(|| validator.find(least, question)).await {
            // At a URL with a wrong path, nothing is found.
            Err(fault) if fault.is_absence() => self.status_from(validator).await.and(Err(Fault::Absent)),
            answer => answer,
        }
    }

    pub(crate) async fn check_block(
        &self,
        validator: &Endpoint,
        mut block: FinalBlock,
        height: Height,
    ) -> Result<ProvenBlock, Fault> {
        let lease = self.complete(validator, &mut block.proof).await?;
        ProvenBlock::check(block, height, lease.verifier()).inspect(|_| self.on_final(height))
    }

    pub(crate) async fn check_header(
        &self,
        validator: &Endpoint,
        mut proof: FinalityProof,
        height: Height,
    ) -> Result<FinalityProof, Fault> {
        let lease = self.complete(validator, &mut proof).await?;
        check_proof(&proof, height, lease.verifier())?;
        self.on_final(height);
        Ok(proof)
    }
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "it keeps its first waits")]
async fn a_clients_patience_grows_with_the_slot() {
    use tidewater_chain::{Change, Parameter};

    let test = tidewater_chain::testing::TestChain::with_protocol(&[1], 3);
    let client = Client::new(test.chain.clone(), vec!["127.0.0.1:8700".parse().unwrap()]);
    client.on_final(test.change(vec![Change::Set(Parameter::SlotMs(1_600))]).first_height);
    assert_eq!(client.timing, Timing::of(&test.chain), "it keeps its first waits");
}
