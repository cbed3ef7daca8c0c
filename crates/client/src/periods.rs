//! An account's transfers between two heights, and the height at which a date begins.

use tidewater_api::{Leaps, Position};
use tidewater_chain::{Address, Height, Receipt, UnixMs};

use crate::{Client, Endpoint, Error, Fault};

impl Client {
    /// Like [`Self::statement`], of the blocks up to `through`, which must be final. It needs no read barrier. The last page's
    /// `next` is beyond them.
    pub async fn statement_through(
        &self,
        address: &Address,
        from: Position,
        through: Height,
    ) -> Result<(Vec<Receipt>, Position), Error> {
        let page =
            self.roster.ask(&self.timing, |follower| self.page_reaching(follower, address, from, through));
        let mut page = page.await.map_err(Error::Unanswered)?;
        page.transfers.retain(|it| it.block.header.height <= through);
        Ok((page.transfers, page.next))
    }

    /// The first block from `from` to `through` that is dated `since` or later, or else `through + 1`. Only followers answer this.
    ///
    /// Later blocks may be dated earlier, for time can leap back. Each date is proven, but where it leapt is the follower's word.
    pub async fn first_dated(&self, since: UnixMs, from: Height, through: Height) -> Result<Height, Error> {
        let search = |follower| self.first_dated_at(follower, since, from.max(1), through);
        self.roster.ask(&self.timing, search).await.map_err(Error::Unanswered)
    }

    async fn first_dated_at(
        &self,
        follower: &Endpoint,
        since: UnixMs,
        mut low: Height,
        through: Height,
    ) -> Result<Height, Fault> {
        let is_late = async |height| {
            Ok::<_, Fault>(self.proof_from(follower, height).await?.header.time.unix_ms >= since)
        };
        while low <= through {
            // Dates do not fall from `low` to `high`.
            let Leaps { heights, through: known } = follower.leaps(low).await?;
            let mut high =
                heights.into_iter().find(|&it| it > low).map_or(known, |leap| leap - 1).min(through);
            if high < low {
                return Err(Fault::Behind { height: high, wanted: through });
            }
            if is_late(high).await? {
                while low < high {
                    let middle = low.midpoint(high);
                    (low, high) = if is_late(middle).await? { (low, middle) } else { (middle + 1, high) };
                }
                break;
            }
            low = high + 1;
        }
        Ok(low)
    }
}
