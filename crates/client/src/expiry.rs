//! Proving that a transfer is in none of the blocks that could hold it.

use parking_lot::Mutex;
use tidewater_api::Code;
use tidewater_chain::{BlockId, Header, Height, ProofError, Receipt, Transfer, TransferId};

use crate::duplicates::own_receipt;
use crate::failover::{Faults, Heard};
use crate::{Client, Endpoint, Error, Fault, Stretches};

/// A walk down the chain from a transfer's last height. Validators take turns at it, and whatever one of them has proven
/// stays proven, so neither a broken answer nor a slow one sets it back.
struct Search {
    id: TransferId,
    expires: Height,
    /// The highest block that has not been ruled out. It is final.
    next: Mutex<(Height, BlockId)>,
}

impl Client {
    /// Finds the outcome of a transfer that is past its last height, trusting nobody: its receipt, [`Error::Duplicate`] or
    /// [`Error::Expired`]. While the chain has not come that far it is [`Error::Undecided`].
    ///
    /// This reads one page of the register of each block that could hold the transfer: half a megabyte, if there are 256
    /// and all are full.
    pub async fn audit(&self, transfer: &Transfer) -> Result<Receipt, Error> {
        // Another chain's transfer is in none of our blocks, and may well have been paid.
        self.check(transfer)?;
        let last = match transfer.payment.last_height() {
            0 => Some(Header::GENESIS),
            expires => self.proof(expires).await?.map(|proof| proof.header),
        };
        let id = transfer.id(&self.chain().id());
        let search = self.search_from(id, &last.ok_or(Error::Undecided { id, faults: Faults::new() })?);
        loop {
            let before = *search.next.lock();
            match self.roster.ask(&self.timing, |validator| self.search_at(validator, &search)).await {
                Ok(found) => return own_receipt(transfer, found.ok_or(Error::Expired(search.expires))?),
                Err(faults) if *search.next.lock() == before => return Err(Error::Unanswered(faults)),
                Err(_) => {}
            }
        }
    }

    /// Like [`Self::audit`], but it waits for the last height, and for a validator that can answer. `None` is an expiry.
    ///
    /// Each validator is asked for that height once it `may_be_near`.
    pub(crate) async fn await_audit<F: Future<Output = ()>>(
        &self,
        id: TransferId,
        expires: Height,
        may_be_near: impl Fn(&Endpoint) -> F,
    ) -> Option<Receipt> {
        // Its own, so that a validator cannot get the next payment by being quick with a block.
        let roster = self.roster.fork();
        let last_header = async |validator: &Endpoint| {
            may_be_near(validator).await;
            let first_frame = || async {
                let _turn = validator.turn("last blocks").await;
                Stretches::blocks(validator, expires, false).await?.next(self.timing.request).await
            };
            let proof = self.hedge(first_frame).await?.ok_or(Fault::Absent)?.proof;
            // It has just answered, and the next in turn may be silent.
            Ok((self.check_header(validator, proof, expires).await?.header, roster.fork_at(validator)))
        };
        let (last, roster) = match expires {
            0 => (Header::GENESIS, roster.fork()),
            _ => roster.insist(&self.timing, &last_header, &Heard::default()).await,
        };
        let search = self.search_from(id, &last);
        roster.insist(&self.timing, |validator| self.search_at(validator, &search), &Heard::default()).await
    }

    fn search_from(&self, id: TransferId, last: &Header) -> Search {
        Search { id, expires: last.height, next: Mutex::new((last.height, last.id(&self.chain().id()))) }
    }

    /// Takes `search` to its end with one validator's excerpts. `None` if no block holds the transfer.
    async fn search_at(&self, validator: &Endpoint, search: &Search) -> Result<Option<Receipt>, Fault> {
        let Search { id, expires, next } = search;
        let (lowest, (mut height, mut block)) = (self.chain().first_height_for(*expires), *next.lock());
        if height < lowest {
            return Ok(None);
        }
        // That block is proven final, so a node that lacks it is behind.
        let name = |fault: Fault| if fault.is_absence() { Fault::CATCHING_UP } else { fault };
        let open = || async move { validator.excerpts(id, *expires, height).await.map_err(name) };
        let _turn = validator.turn("excerpts").await;
        let mut excerpts = self.timing.persist_slowly(open).await?;
        // To end early is no lie: a node that is cut off cannot rebuild the blocks that it has dropped.
        let unavailable = Fault::Refused { code: Code::Unavailable, retry_after: None };
        while height >= lowest {
            let excerpt = excerpts.next().await?.ok_or(unavailable.clone())?;
            // A fingerprint is half an id, and a sender can make two that share one. The block has the last word.
            if excerpt.lists(&self.chain().id(), block, id)? {
                let whole = self.block_from(validator, height).await?;
                // Its certificates do not show that it is the block of the walk, for retired keys can sign another.
                if whole.block().id() != block {
                    return Err(ProofError::BrokenChain.into());
                }
                let index = whole.block().body().ids().iter().position(|held| held == id);
                if let Some(receipt) = index.and_then(|index| whole.receipt(index)) {
                    return Ok(Some(self.renew_if_short(validator, receipt).await));
                }
            }
            (height, block) = (height - 1, excerpt.header.parent);
            let mut shared = next.lock();
            *shared = (*shared).min((height, block));
        }
        Ok(None)
    }
}
