//! An account's transfers between two heights, and the height at which a date begins.

use std::collections::BTreeSet;

use futures_util::{FutureExt, StreamExt, stream};
use tidewater_api::{Leaps, Position};
use tidewater_chain::{Address, Height, Receipt, UnixMs};

use crate::{Client, Endpoint, Error, Fault};

const DATES_AT_ONCE: usize = 16;

impl Client {
    /// Like [`Self::statement`], of the blocks up to `through`, which must be final. It needs no read barrier. The last page's
    /// `next` is beyond them.
    pub async fn statement_through(
        &self,
        address: &Address,
        from: Position,
        through: Height,
    ) -> Result<(Vec<Receipt>, Position), Error> {
        let page = self.ask(|follower| self.page_reaching(follower, address, from, through));
        let mut page = page.await.map_err(Error::Unanswered)?;
        page.transfers.retain(|it| it.block.header.height <= through);
        Ok((page.transfers, page.next))
    }

    /// The first block from `from` to `through` that is dated `since` or later, or else `through + 1`. Only followers answer this.
    ///
    /// Later blocks may be dated earlier, for time can leap back. Each date is proven, but where it leapt is the follower's word.
    pub async fn first_dated(&self, since: UnixMs, from: Height, through: Height) -> Result<Height, Error> {
        let search = |follower| self.first_dated_at(follower, since, from.max(1), through);
        self.ask(search).await.map_err(Error::Unanswered)
    }

    async fn first_dated_at(
        &self,
        follower: &Endpoint,
        since: UnixMs,
        mut low: Height,
        through: Height,
    ) -> Result<Height, Fault> {
        let is_late = |height| async move {
            Ok::<_, Fault>(self.proof_from(follower, height).await?.header.time.unix_ms >= since)
        };
        while low <= through {
            let Leaps { heights, through: known } = follower.leaps(low).await?;
            let last = known.min(through);
            if last < low {
                return Err(Fault::Behind { height: last, wanted: through });
            }
            let ends = heights.into_iter().filter(|&it| low < it && it <= last).map(|leap| leap - 1);
            let ends = BTreeSet::from_iter(ends.chain([last]));
            let mut dated =
                stream::iter(ends).map(|end| is_late(end).map(move |it| (end, it))).buffered(DATES_AT_ONCE);
            // Dates do not fall from `low` to `high`.
            while let Some((mut high, ends_late)) = dated.next().await {
                if ends_late? {
                    drop(dated);
                    while low < high {
                        let middle = low.midpoint(high);
                        (low, high) = if is_late(middle).await? { (low, middle) } else { (middle + 1, high) };
                    }
                    return Ok(low);
                }
                low = high + 1;
            }
        }
        Ok(low)
    }
}
