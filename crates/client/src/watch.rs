//! The transfers of many accounts, in one stream from a follower.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use tidewater_api::{Code, Position, WatchPage, Watchlist};
use tidewater_chain::{Height, Verifier};

use crate::reader::within;
use crate::{Client, Endpoint, Error, Fault, Lines, Timing};

/// As long as a follower waits for a list.
const UPLOAD_TIME: Duration = Duration::from_secs(120);

/// A balancer may pass so many requests to other nodes before one comes to the node that has just taken the list.
const TRIES_AFTER_UPLOAD: usize = 32;

/// A follower's stream, and how it has done with the backlog lately.
struct Open {
    lines: Lines<WatchPage>,
    blocks: Height,
    waited: Duration,
}

/// A watchlist's transfers, each once and in order. When a follower dies, stalls, lags or is caught lying, the stream goes on from the
/// same place at another.
pub struct Watch(BoxStream<'static, Result<WatchPage, Error>>);

impl Watch {
    /// Waits for the next page, which may be empty. Save its `next` together with what you make of it. Cancel safe.
    ///
    /// An error means that every follower has just been tried in vain. Nothing is lost: call this again.
    pub async fn next(&mut self) -> Result<WatchPage, Error> {
        self.0.next().await.expect("the stream has no end")
    }
}

impl Client {
    /// The transfers to or from the addresses of `list`, from `from` on, without end. Only followers answer this.
    ///
    /// Each is proven to be final, of the list, and in its place, and a page's `next` is proven to have been reached. That no
    /// transfer is left out is the follower's word: ask your own, or use [`Self::blocks`].
    pub fn watch(&self, list: Arc<Watchlist>, from: Position) -> Watch {
        let client = Self { roster: self.roster.fork().into(), ..self.clone() };
        let next_page = |(client, list, from, mut open): (Self, Arc<Watchlist>, Position, Option<_>)| async move {
            let timing = Timing { request: client.timing.request + UPLOAD_TIME, ..client.timing };
            let question = |follower| client.watched_page(follower, open.take(), &list, from);
            Some(match client.roster.ask_or_pause(&timing, question).await {
                Ok((page, open)) => {
                    let next = page.next;
                    (Ok(page), (client.clone(), list, next, client.unless_lagging(open)))
                }
                Err(faults) => (Err(Error::Unanswered(faults)), (client, list, from, None)),
            })
        };
        Watch(stream::unfold((client, list, from, None), next_page).boxed())
    }

    /// The checked page at `from`, and the stream that it came from, which is `open` or else a new one.
    async fn watched_page(
        &self,
        follower: &Endpoint,
        open: Option<Open>,
        list: &Watchlist,
        from: Position,
    ) -> Result<(WatchPage, Open), Fault> {
        let Open { mut lines, blocks, waited } = match open {
            Some(open) => open,
            None => Open {
                lines: self.open_watch(follower, list, from).await?,
                blocks: 0,
                waited: Duration::ZERO,
            },
        };
        let began = Instant::now();
        let mut page = within(self.timing.request, lines.next()).await?.ok_or(Fault::Absent)?;
        let waited = waited + began.elapsed();
        let lease = self.complete(follower, &mut page.block).await?;
        check_watch_page(&page, list, from, lease.verifier())?;
        self.on_final(page.block.header.height);
        let (blocks, waited) =
            if page.more { (blocks + page.next.height - from.height, waited) } else { (0, Duration::ZERO) };
        Ok((page, Open { lines, blocks, waited }))
    }

    /// Turns to the next follower if this one gives a backlog at under twice the pace of the chain.
    fn unless_lagging(&self, open: Open) -> Option<Open> {
        if open.waited < 4 * self.timing.patience {
            Some(open)
        } else if open.blocks >= 2 * self.blocks_in(open.waited) {
            Some(Open { blocks: 0, waited: Duration::ZERO, ..open })
        } else {
            self.roster.prefer((self.roster.preferred() + 1) % self.roster.len());
            None
        }
    }

    async fn open_watch(
        &self,
        follower: &Endpoint,
        list: &Watchlist,
        from: Position,
    ) -> Result<Lines<WatchPage>, Fault> {
        let (id, is_missing) = (list.summary().id, |fault: &Fault| fault.code() == Some(Code::NotFound));
        let open = || within(self.timing.request, follower.watch(&id, from));
        match open().await {
            Err(fault) if is_missing(&fault) => {}
            answer => return answer,
        }
        let sent = follower.add_watchlist(list).await;
        sent.map_err(|fault| if is_missing(&fault) { Fault::NoWatchlists } else { fault })?;
        for _ in 1..TRIES_AFTER_UPLOAD {
            match open().await {
                Err(fault) if is_missing(&fault) => {}
                answer => return answer,
            }
        }
        open().await
    }
}

/// Checks all that can be checked of a page that was asked for at `from`. It cannot see a transfer that is left out.
pub fn check_watch_page(
    page: &WatchPage,
    list: &Watchlist,
    from: Position,
    verifier: &dyn Verifier,
) -> Result<(), Fault> {
    page.block.verify(verifier)?;
    let header = &page.block.header;
    let place = |index| Position { height: header.height, index };
    let places = Vec::from_iter(page.transfers.iter().map(|it| place(it.index)).chain([page.next]));
    if places[0] < from || !places.is_sorted_by(|one, later| one < later) {
        return Err(Fault::Wrong("the transfers are out of order"));
    }
    // Or a liar could hold the stream with empty pages that pass one transfer each, or send its reader into the future.
    let ends_within = !page.transfers.is_empty() && page.next < place(header.transfers);
    if page.next <= from || !(ends_within || page.next == Position::start_of(header.height + 1)) {
        return Err(Fault::Wrong("the page does not end in its block"));
    }
    page.transfers.iter().try_for_each(|it| match list.concerns(&it.transfer.payment) {
        true => Ok(verifier.chain().check_inclusion(header, &it.transfer, it.index, &it.path)?),
        false => Err(Fault::Wrong("a transfer is of no watched account")),
    })
}
