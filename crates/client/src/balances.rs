//! What an account holds.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::{Account, Code, MoneyStatus};
use tidewater_chain::{Address, BalanceProof, Height, Verifier};
use tokio::time::{Instant, sleep};

use crate::{Client, Endpoint, Error, Fault};

impl Client {
    /// An account's balance, on one validator's word. To know that you were paid, use a receipt or [`Self::blocks`].
    ///
    /// Unless that validator lies, it reflects every transfer that was final before the call, whoever made it: the validator
    /// must first pass a read barrier. One that is cut off cannot, so if all are, the answer is an error.
    pub async fn balance(&self, address: &Address) -> Result<Account, Error> {
        self.current_balance(address, false).await
    }

    /// Like [`Self::balance`], for one who goes on to the fee. It fails unless [`Self::chain`] then has the pending changes.
    pub async fn balance_to_spend(&self, address: &Address) -> Result<Account, Error> {
        self.current_balance(address, true).await
    }

    async fn current_balance(&self, address: &Address, needs_epochs: bool) -> Result<Account, Error> {
        let answer = self.roster.ask(&self.timing, |validator| async {
            let (status, barrier) = (self.serving(validator).await?, self.barrier(validator).await?);
            // The balance itself is right without this.
            if let (Err(fault), true) = (self.renew_status(validator, &status, barrier).await, needs_epochs) {
                return Err(fault);
            }
            self.balance_from(validator, address, barrier).await
        });
        answer.await.map_err(Error::Unanswered)
    }

    /// Like [`Self::balance`], on the word of more than half of the validators: the median, if it moves as they are asked.
    /// Its height is proven to have been reached.
    pub async fn agreed_balance(&self, address: &Address) -> Result<Account, Error> {
        let current = &Mutex::new(Vec::new());
        let question = |validator| async move {
            if !current.lock().contains(&validator) {
                let (status, barrier) = (self.serving(validator).await?, self.barrier(validator).await?);
                self.reach(validator, barrier).await?;
                self.renew_status(validator, &status, barrier).await?;
                current.lock().push(validator);
            }
            self.balance_from(validator, address, 0).await.map(|it| (it.balance, it.frozen))
        };
        let (balance, frozen) =
            self.roster.median(&self.timing, question).await.map_err(Error::Unanswered)?;
        Ok(Account { address: *address, balance, height: self.floor.get(), frozen })
    }

    /// Like [`Self::height`], but as up to date as [`Self::balance`]. It fails where that would give a cut-off node's old height.
    pub async fn current_height(&self) -> Result<Height, Error> {
        let question = |validator| self.pass_barrier(validator);
        self.roster.ask(&self.timing, question).await.map_err(Error::Unanswered)?;
        self.height().await
    }

    /// Raises the floor to the height of a read barrier. It takes a proof, or a liar could name a height that is yet to come.
    pub(crate) async fn pass_barrier(&self, validator: &Endpoint) -> Result<(), Fault> {
        self.serving(validator).await?;
        self.reach(validator, self.barrier(validator).await?).await.map(drop)
    }

    /// Like [`Self::balance`] without the barrier, so it is quicker, and works while the chain stands still. The answer is as of
    /// `min_height` or later, and of no height below one that this client has proven. Beyond that it may be of any age.
    pub async fn balance_since(&self, address: &Address, min_height: Height) -> Result<Account, Error> {
        let answer = self.roster.ask(&self.timing, |validator| async {
            self.serving(validator).await?;
            self.balance_from(validator, address, min_height).await
        });
        answer.await.map_err(Error::Unanswered)
    }

    /// The supply and the number of accounts, on one validator's word, as of `min_height` or later.
    pub async fn money_since(&self, min_height: Height) -> Result<MoneyStatus, Error> {
        let question = async |validator| match self.serving(validator).await? {
            status if status.height < min_height => {
                Err(Fault::Behind { height: status.height, wanted: min_height })
            }
            status => status.money.ok_or(Fault::Outdated),
        };
        let answer =
            self.roster.ask(&self.timing, |validator| self.timing.persist(move || question(validator)));
        answer.await.map_err(Error::Unanswered)
    }

    async fn balance_from(
        &self,
        validator: &Endpoint,
        address: &Address,
        least: Height,
    ) -> Result<Account, Fault> {
        let wanted = least.max(self.floor.get());
        let node = validator.clone().since(wanted);
        let question = || async {
            let answer = match node.account(address).await {
                // A node of 0.1.0 knows no `min_height`.
                Err(fault) if fault.code() == Some(Code::Malformed) => validator.account(address).await,
                answer => answer,
            };
            match answer? {
                account if account.address != *address => Err(Fault::Wrong("another account's balance")),
                Account { height, .. } if height < wanted => Err(Fault::Behind { height, wanted }),
                account => Ok(account),
            }
        };
        self.timing.persist(question).await
    }

    /// An account's balance in a certified snapshot, and the proof, whose header says as of when.
    ///
    /// An old snapshot has a good proof too, so a majority of the validators must pass a read barrier, and the snapshot is of that
    /// height or later. On a chain that moves it is the next one, which can take a minute, and [`crate::Timing::submit`] at most.
    pub async fn proven_balance(&self, address: &Address) -> Result<(u64, BalanceProof), Error> {
        let question = |validator| self.pass_barrier(validator);
        let began = Instant::now();
        let passed = self.roster.median(&self.timing, question).await;
        self.check_no_rival().and(passed.map_err(Error::Unanswered))?;
        let current = self.floor.get();
        // The floor falls if retired keys turn out to have raised it.
        let wanted = || current.min(self.floor.get()).max(self.epochs.least_height());
        loop {
            let error = match self.proven_balance_since(address, wanted(), Some(Duration::ZERO)).await {
                Ok(answer) if answer.1.snapshot.height() >= wanted() => return Ok(answer),
                Ok((_, old)) => {
                    self.fail_all(&Fault::Behind { height: old.snapshot.height(), wanted: wanted() })
                }
                // A validator that has just started has no snapshot, but will have the next.
                Err(error) => self.check_no_rival().map(|()| error)?,
            };
            if began.elapsed() >= self.timing.submit {
                return Err(error);
            }
            sleep(self.timing.patience).await;
        }
    }

    /// Like [`Self::proven_balance`] without the barrier or the wait, for a caller who knows which snapshots are recent. Only those
    /// from height `since` on count towards the majority, and one of them ends the wait after the `grace`. If none comes, the answer is an
    /// older one.
    pub async fn proven_balance_since(
        &self,
        address: &Address,
        since: Height,
        grace: Option<Duration>,
    ) -> Result<(u64, BalanceProof), Error> {
        // A caller who gives a grace has bounded the wait.
        if grace.is_none() {
            self.refresh_epochs().await;
        }
        let question = |validator| self.balance_proof_from(validator, address);
        let wait = |answers: &[&(u64, BalanceProof)]| {
            let recent = answers.iter().filter(|it| it.1.snapshot.height() >= since).count();
            self.wait_for_more(answers.len(), recent, grace)
        };
        let mut answers =
            self.roster.survey(&self.timing, question, wait).await.map_err(Error::Unanswered)?;
        self.check_no_rival()?;
        // A slow validator may have shown that a quick one's signers had retired.
        answers.sort_by_key(|it| it.1.snapshot.height());
        let mut fault = Fault::Absent;
        while let Some(latest) = answers.pop() {
            let header = &latest.1.snapshot.manifest.header;
            match self.chain().check_place(header).and(self.verifier.check_not_overturned(header.slot)) {
                Ok(()) => return Ok(latest),
                Err(error) => fault = error.into(),
            }
        }
        Err(self.fail_all(&fault))
    }

    /// How much longer a survey lasts, once so many have `answered`, and so many of their answers are `recent`.
    fn wait_for_more(&self, answered: usize, recent: usize, grace: Option<Duration>) -> Option<Duration> {
        match recent {
            0 => None,
            _ if self.roster.is_majority(recent) => Some(Duration::ZERO),
            // One validator of two may be paused.
            _ if 2 * answered >= self.roster.len() => grace.into_iter().chain([self.timing.patience]).min(),
            _ => grace,
        }
    }

    async fn balance_proof_from(
        &self,
        validator: &Endpoint,
        address: &Address,
    ) -> Result<(u64, BalanceProof), Fault> {
        let proof = self.timing.persist_slowly(|| validator.balance_proof(address)).await?;
        self.epochs.cover_slot(validator, proof.snapshot.manifest.header.slot).await?;
        Ok((proof.verify(address, &*self.verifier)?, proof))
            .inspect(|it| self.on_final(it.1.snapshot.height()))
    }
}
