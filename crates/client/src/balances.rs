//! What an account holds.

use parking_lot::Mutex;
use tidewater_api::{Account, MoneyStatus};
use tidewater_chain::{Address, Height};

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
        let answer = self.ask(|validator| async {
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
        self.lease().await?;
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
        self.lease().await?;
        Ok(Account { address: *address, balance, height: self.floor.get(), frozen })
    }

    /// Like [`Self::height`], but as up to date as [`Self::balance`]. It fails where that would give a cut-off node's old height.
    pub async fn current_height(&self) -> Result<Height, Error> {
        let question = |validator| self.pass_barrier(validator);
        self.ask(question).await.map_err(Error::Unanswered)?;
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
        let answer = self.ask(|validator| async {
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
        let answer = self.ask(|validator| self.timing.persist(move || question(validator)));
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
            match node.account(address).await? {
                account if account.address != *address => Err(Fault::Wrong("another account's balance")),
                Account { height, .. } if height < wanted => Err(Fault::Behind { height, wanted }),
                account => Ok(account),
            }
        };
        self.timing.persist(question).await
    }
}
