//! A change that retires the present committee is announced some minutes before its boundary. Until then that committee must be
//! believed, or payments would stop. But its keys can replay those minutes for ever after, with any dates. So a reader counts
//! them down on its own clock, and need not be told that they are over. See journal/readers-and-retired-keys.md.

use std::sync::{Arc, Weak};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use tidewater_chain::{Chain, Epoch, EpochNumber, Header, Height};

use crate::Timing;
use crate::moment::Moment;

/// For how long an epoch may be taken as yet to begin. One that no node has told of has no grace.
#[derive(Debug, Default)]
pub(crate) struct Grace(Option<Grant>);

#[derive(Debug)]
struct Grant {
    coming: EpochNumber,
    since: Moment,
    granted: Duration,
    /// What it was at first. No majority of a reader's nodes can ask for more, for they may all be the leavers'.
    most: Duration,
    /// Whether most of the reader's nodes have asked for it.
    is_agreed: bool,
}

impl Grace {
    /// All readers of one `chain` share it, since only the first to fetch a change is told of it by a node.
    pub(crate) fn of(chain: &Arc<Chain>) -> Arc<Mutex<Self>> {
        type Entry = (Weak<Chain>, Arc<Mutex<Grace>>);
        static ALL: Mutex<Vec<Entry>> = Mutex::new(Vec::new());
        let mut all = ALL.lock();
        all.retain(|it| it.0.strong_count() > 0);
        all.iter().find(|it| it.0.as_ptr() == Arc::as_ptr(chain)).map(|it| it.1.clone()).unwrap_or_else(
            || {
                let grace = Arc::<Mutex<Self>>::default();
                all.push((Arc::downgrade(chain), grace.clone()));
                grace
            },
        )
    }

    /// Gives `coming` the time that so many `blocks` take.
    pub(crate) fn grant(&mut self, chain: &Chain, coming: EpochNumber, blocks: Height) {
        self.grant_for(coming, span(chain, blocks));
    }

    /// Gives it at least that time from the date of `header`, which must be true.
    pub(crate) fn grant_since(
        &mut self,
        chain: &Chain,
        coming: EpochNumber,
        header: &Header,
        blocks: Height,
    ) {
        let dated = Duration::from_millis(header.time.unix_ms);
        let left =
            span(chain, blocks).saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default().abs_diff(dated));
        if left > self.left(coming) {
            self.grant_for(coming, left);
        }
    }

    fn grant_for(&mut self, coming: EpochNumber, granted: Duration) {
        self.0 = Some(Grant { coming, since: Moment::now(), granted, most: granted, is_agreed: false });
    }

    /// A majority says that so many `blocks` are left.
    pub(crate) fn agree(&mut self, chain: &Chain, blocks: Height) {
        if let Some(grant) = &mut self.0 {
            grant.granted = (grant.since.elapsed() + span(chain, blocks)).min(grant.most);
            grant.is_agreed = true;
        }
    }

    /// Leaves it no more than that.
    pub(crate) fn limit(&mut self, chain: &Chain, blocks: Height) {
        if let Some(Grant { since, granted, .. }) = &mut self.0 {
            *granted = (since.elapsed() + span(chain, blocks)).min(*granted);
        }
    }

    /// Ends it, if it is for an epoch up to `begun`.
    pub(crate) fn end(&mut self, begun: EpochNumber) {
        self.0.take_if(|it| it.coming <= begun);
    }

    /// A node says that the epoch `claimed` has begun. It may be too busy to prove that, so only a majority outweighs it.
    pub(crate) fn dispute(&mut self, claimed: EpochNumber) {
        if let Some(grant) = self.0.as_mut().filter(|it| it.coming <= claimed && !it.is_agreed) {
            grant.granted = Duration::ZERO;
        }
    }

    pub(crate) fn lasts(&self, coming: &Epoch) -> bool {
        !self.left(coming.number).is_zero()
    }

    fn left(&self, coming: EpochNumber) -> Duration {
        let grant = self.0.as_ref().filter(|it| it.coming == coming);
        grant.map_or(Duration::ZERO, |it| it.granted.saturating_sub(it.since.elapsed()))
    }
}

/// With time to ask the nodes again.
fn span(chain: &Chain, blocks: Height) -> Duration {
    time_of(chain, blocks) + Timing::of(chain).request
}

/// The least time that so many `blocks` take.
pub(crate) fn time_of(chain: &Chain, blocks: Height) -> Duration {
    chain.slot_time() * blocks.try_into().unwrap_or(u32::MAX)
}

#[tokio::test(start_paused = true)]
async fn a_grace_runs_out_by_the_least_that_any_height_has_left_it() {
    use tidewater_chain::{Change, Parameter};

    let (test, mut grace) = (tidewater_chain::testing::TestChain::new(&[1]), Grace::default());
    let (chain, coming) = (&*test.chain, test.change(vec![Change::Set(Parameter::Protocol(2))]));
    assert!(!grace.lasts(coming));
    grace.grant(chain, coming.number, 2000);
    for blocks in [1000, 3000] {
        grace.limit(chain, blocks);
    }
    for (blocks, lasts) in [(1000, true), (100, false)] {
        tokio::time::advance(time_of(chain, blocks)).await;
        assert_eq!(grace.lasts(coming), lasts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_majority_neither_begins_a_grace_nor_makes_one_longer_than_it_was_at_first() {
    use tidewater_chain::{Change, Parameter};

    let (test, mut grace) = (tidewater_chain::testing::TestChain::new(&[1]), Grace::default());
    let (chain, coming) = (&*test.chain, test.change(vec![Change::Set(Parameter::Protocol(2))]));
    grace.agree(chain, 1000);
    assert!(!grace.lasts(coming));
    grace.grant(chain, coming.number, 2000);
    grace.dispute(coming.number);
    for (blocks, lasts) in [(1000, true), (1000, true), (100, false)] {
        tokio::time::advance(time_of(chain, blocks)).await;
        grace.agree(chain, 1000);
        assert_eq!(grace.lasts(coming), lasts);
    }
}
