//! Questions about the chain, with checked answers.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::{Account, Code, SlotStatus, Status, TransferStatus};
use tidewater_chain::{
    Address, BalanceProof, Chain, Evidence, FinalityProof, Height, Receipt, Slot, SlotOutcome, TransferId,
    ValidatorId, Verifier,
};

use crate::failover::{Heard, Roster, optional, until};
use crate::stretches::has_gap;
use crate::{Blocks, CachingVerifier, Endpoint, Error, Fault, ProvenBlock, Stretches, check_proof};

/// How long a client waits.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timing {
    /// When a validator has been silent for this long, the next is asked too.
    pub patience: Duration,
    /// The most that one request may take, or one page of a long proof.
    pub request: Duration,
    /// The most that [`Client::submit`] takes in all.
    pub submit: Duration,
}

impl Timing {
    /// Times that suit the slots of `chain`.
    pub fn of(chain: &Chain) -> Self {
        let patience = (chain.slot_time() * 3).max(Duration::from_secs(1));
        Self { patience, request: patience * 8, submit: patience * 100 }
    }
}

/// Talks to a chain through validators that it does not trust. One that is dead, slow or lying costs time; the
/// client turns to the next. Clones share connections and the cache of checked signatures.
#[derive(Debug, Clone)]
pub struct Client {
    pub(crate) verifier: Arc<CachingVerifier>,
    pub(crate) roster: Arc<Roster>,
    pub(crate) timing: Timing,
    pub(crate) at_till: bool,
}

impl Client {
    /// A client of `chain` that asks `validators`, the nearest first.
    pub fn new(chain: Arc<Chain>, validators: Vec<Endpoint>) -> Self {
        let timing = Timing::of(&chain);
        Self {
            verifier: Arc::new(CachingVerifier::new(chain)),
            roster: Arc::new(Roster::new(validators)),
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
        self.verifier.chain()
    }

    /// An account's balance, as it is now, on one validator's word. To know that you were paid, use a receipt or
    /// [`Self::blocks`].
    pub async fn balance(&self, address: &Address) -> Result<Account, Error> {
        let answer = self.roster.ask(&self.timing, |validator| async {
            self.serving(validator).await?;
            let account = validator.account(address).await?;
            (account.address == *address).then_some(account).ok_or(Fault::Wrong("another account's balance"))
        });
        answer.await.map_err(Error::Unanswered)
    }

    /// An account's balance in a certified snapshot, and the proof, whose header says as of when. An old snapshot has a
    /// good proof too, so this asks every validator, and takes the latest of a majority.
    pub async fn proven_balance(&self, address: &Address) -> Result<(u64, BalanceProof), Error> {
        self.proven_balance_since(address, 0, None).await
    }

    /// Like [`Self::proven_balance`], for a caller who knows which snapshots are recent. Only those from height `since` on count
    /// towards the majority, and one of them ends the wait after the `grace`. If none comes, the answer is an older one.
    pub async fn proven_balance_since(
        &self,
        address: &Address,
        since: Height,
        grace: Option<Duration>,
    ) -> Result<(u64, BalanceProof), Error> {
        let question = |validator| async move {
            let proof = Endpoint::balance_proof(validator, address).await?;
            Ok((proof.verify(address, &*self.verifier)?, proof))
        };
        let answers =
            self.roster.survey(&self.timing, grace, None, question, |it| it.1.snapshot.height() >= since);
        let latest =
            answers.await.map_err(Error::Unanswered)?.into_iter().max_by_key(|it| it.1.snapshot.height());
        Ok(latest.expect("a survey without answers is an error"))
    }

    /// The receipt of a transfer, however old. `None` if no validator has one, which proves nothing.
    ///
    /// Validators need the transfer's `expires` to find it in blocks that they no longer hold whole.
    pub async fn receipt(&self, id: &TransferId, expires: Option<Height>) -> Result<Option<Receipt>, Error> {
        let question = |validator| async move {
            self.check_receipt(validator, id, Endpoint::transfer(validator, id, expires).await?).await
        };
        optional(self.roster.ask(&self.timing, question).await)
    }

    /// A slot's irrevocable outcome and its proof, or `None` while it is undecided.
    pub async fn slot(&self, slot: Slot) -> Result<Option<(SlotOutcome, FinalityProof)>, Error> {
        let answer = self.roster.ask(&self.timing, |validator| async {
            match validator.slot(slot).await? {
                // The proof says which it is. The label is only the validator's word.
                SlotStatus::Final { mut proof, .. } | SlotStatus::Skipped { mut proof, .. } => {
                    self.complete(validator, &mut proof).await?;
                    Ok((proof.verify_slot(slot, &*self.verifier)?, proof))
                }
                SlotStatus::Undecided { .. } => Err(Fault::Absent),
            }
        });
        optional(answer.await)
    }

    /// The header and proof of the final block at `height`, or `None` if no validator has it yet.
    pub async fn proof(&self, height: Height) -> Result<Option<FinalityProof>, Error> {
        optional(self.roster.ask(&self.timing, |validator| self.proof_from(validator, height)).await)
    }

    /// The final block at `height` in full, or `None` if no validator has it yet.
    pub async fn block(&self, height: Height) -> Result<Option<ProvenBlock>, Error> {
        optional(self.roster.ask(&self.timing, |validator| self.block_from(validator, height)).await)
    }

    /// Every final block from height `from` on, each once and in order. The first block has height 1.
    pub fn blocks(&self, from: Height) -> Blocks {
        Blocks::new(self.clone(), from)
    }

    /// The evidence that one validator has kept, each piece with the validator that it convicts.
    pub async fn evidence(&self) -> Result<Vec<(ValidatorId, Evidence)>, Error> {
        let check = |evidence: Evidence| Ok((evidence.verify(&*self.verifier)?, evidence));
        let answer = self.roster.ask(&self.timing, |validator| async {
            validator.evidence().await?.evidence.into_iter().map(check).collect()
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
        self.complete(validator, &mut receipt.block).await?;
        receipt.verify(&*self.verifier)?;
        Ok(*receipt)
    }

    /// If `validator`, one of this client's, has left a gap in `proof`, puts the whole proof of that height in its place. The
    /// caller must still see that it proves what was asked.
    ///
    /// The others are asked too, again and again, so a liar can keep us reading headers only while no honest one answers.
    pub async fn complete(&self, validator: &Endpoint, proof: &mut FinalityProof) -> Result<(), Fault> {
        if !has_gap(proof) {
            return Ok(());
        }
        let (roster, heard, height) = (self.roster.fork_at(validator), Heard::default(), proof.header.height);
        let own = roster.preferred();
        let question = async |validator: &Endpoint| {
            let whole = roster.stretches.block(validator, &*self.verifier, height, false).await?.proof;
            check_proof(&whole, height, &*self.verifier).map(|()| whole)
        };
        *proof = tokio::select! {
            biased;
            whole = roster.insist(&self.timing, &question, &heard) => whole,
            () = until(&heard, |heard| roster.all_in(heard)) => return Err(heard.borrow()[&own].clone()),
        };
        Ok(())
    }

    /// The status of a validator that claims to be on this chain and to answer for it.
    async fn serving(&self, validator: &Endpoint) -> Result<Status, Fault> {
        let status = validator.status().await?;
        if status.chain_id != self.chain().id() {
            return Err(Fault::OtherChain(status.chain_id));
        }
        if !status.serving {
            return Err(Fault::Refused { code: Code::CatchingUp, retry_after: None });
        }
        Ok(status)
    }

    pub(crate) async fn height_from(&self, validator: &Endpoint) -> Result<Height, Fault> {
        Ok(self.proven_status(validator).await?.height)
    }

    /// The status of a validator that serves. Its height is proven, and the rest is its word.
    pub(crate) async fn proven_status(&self, validator: &Endpoint) -> Result<Status, Fault> {
        let status = self.serving(validator).await?;
        if status.height > 0 {
            let proof = Stretches::abridged(validator, status.height, false).await?.proof;
            Stretches::reached(&proof, status.height, &*self.verifier)?;
        }
        Ok(status)
    }

    pub(crate) async fn block_from(
        &self,
        validator: &Endpoint,
        height: Height,
    ) -> Result<ProvenBlock, Fault> {
        let mut block = Stretches::abridged(validator, height, true).await?;
        self.complete(validator, &mut block.proof).await?;
        ProvenBlock::check(block, height, &*self.verifier)
    }

    async fn proof_from(&self, validator: &Endpoint, height: Height) -> Result<FinalityProof, Fault> {
        let mut proof = Stretches::abridged(validator, height, false).await?.proof;
        self.complete(validator, &mut proof).await?;
        check_proof(&proof, height, &*self.verifier)?;
        Ok(proof)
    }
}
