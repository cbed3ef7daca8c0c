//! A ledger from a snapshot's pages.

use tidewater_chain::{Chain, Header};

use crate::accounts::Accounts;
use crate::whole::Listed;
use crate::{Ledger, OpeningError, SpentBlock, Whole};

/// A ledger but for the addresses that its [`Whole`] has left out. It answers nothing until it has them.
pub struct Restored {
    ledger: Ledger,
    listed: Listed,
    numbers: usize,
}

impl Restored {
    /// The state after the block `tip`, where the replay window holds the `spent` blocks.
    pub fn new(
        chain: &Chain,
        tip: Header,
        mut whole: Whole,
        spent: impl IntoIterator<Item = SpentBlock>,
    ) -> Result<Self, OpeningError> {
        let (keys, sum, numbers) = (whole.keys.clone(), whole.sum, whole.numbers as usize);
        let (genesis, frozen) = (chain.genesis().accounts.count as usize, std::mem::take(&mut whole.frozen));
        let (accounts, listed) = Accounts::index(genesis, tip.height, whole)?;
        let mut ledger = Ledger::at(chain, tip, accounts, keys)?.with_supply(sum)?.with_freezes(frozen);
        spent.into_iter().for_each(|block| ledger.remember(block));
        Ok(Self { ledger, listed, numbers })
    }

    /// Its last block.
    pub fn tip(&self) -> &Header {
        self.ledger.tip()
    }

    /// The ledger, if nothing was left out.
    pub fn into_ledger(mut self) -> Result<Ledger, OpeningError> {
        self.listed.balances.is_empty().then_some(()).ok_or(OpeningError::Mismatch)?;
        self.ledger.accounts.take_rows(self.listed, self.numbers, None);
        Ok(self.ledger)
    }
}

impl Ledger {
    /// Room for the accounts of a later snapshot, to which this ledger may then [leap](Self::leap). It can go on meanwhile.
    pub fn whole(&self) -> Whole {
        self.accounts.whole()
    }

    /// Becomes the ledger that was `restored` from its own [`Self::whole`]. That takes a few passes over the genesis's accounts.
    /// Its inserted blocks and open drafts fare as if it had finalized the blocks between.
    ///
    /// An error changes nothing. It means that those accounts differ, so one of the two is not this chain's.
    pub fn leap(&mut self, Restored { ledger, listed, numbers }: Restored) -> Result<(), OpeningError> {
        assert!(self.has_keys(&ledger.keys), "a ledger leaps only to what was restored from its own whole");
        if !self.accounts.has_addresses_of(&listed) {
            return Err(OpeningError::Mismatch);
        }
        let earlier = std::mem::replace(self, ledger);
        self.accounts.take_rows(listed, numbers, Some(earlier.accounts));
        self.keep_descendants(earlier.states);
        Ok(())
    }
}

impl std::fmt::Debug for Restored {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Restored").field("tip", self.tip()).finish_non_exhaustive()
    }
}
