//! A change that retires the present committee is announced some minutes before its boundary. Until then that committee must be
//! believed, or payments would stop. But its keys can replay those minutes for ever after, with any dates. So a reader counts
//! them down on its own clock, and need not be told that they are over. See journal/readers-and-retired-keys.md.

use std::sync::{Arc, Weak};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use tidewater_chain::{Announcement, Chain, Epoch, EpochNumber, Height};

use crate::Timing;
use crate::moment::Moment;

/// No majority of a reader's nodes can make a boundary later than this, for they may all be the leavers'.
const LONGEST_STALL: Duration = Duration::from_secs(24 * 3600);

/// For how long an epoch may be taken as yet to begin. One that no node has told of has no grace.
#[derive(Debug, Default)]
pub(crate) struct Grace(Option<Grant>);

#[derive(Debug)]
struct Grant {
    coming: EpochNumber,
    since: Moment,
    granted: Duration,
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
        self.0 = Some(Grant { coming, since: Moment::now(), granted: span(chain, blocks), is_agreed: false });
    }

    /// The same on the word of a majority.
    pub(crate) fn agree(&mut self, chain: &Chain, coming: EpochNumber, blocks: Height) {
        self.0 = Some(Grant { coming, since: Moment::now(), granted: span(chain, blocks), is_agreed: true });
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
        self.0.take_if(|it| it.coming <= claimed && !it.is_agreed);
    }

    pub(crate) fn lasts(&self, coming: &Epoch) -> bool {
        self.0.as_ref().is_some_and(|it| it.coming == coming.number && it.since.elapsed() < it.granted)
    }
}

/// Whether the boundary of `coming`, which takes so many `blocks` at most, is too late for any stall. Retired keys can date their
/// own proof of a change as they like, so a date can only refuse a grace.
pub(crate) fn is_long_past(chain: &Chain, coming: &Epoch, blocks: Height) -> bool {
    let header = match coming.proof.as_deref().map(|it| &it.block) {
        Some(Announcement::Reconfiguration(proof)) => &proof.header,
        Some(Announcement::Suffix { header, .. }) => header,
        None => return true,
    };
    let announced = Duration::from_millis(*header.time.bounds().end());
    UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(announced)
        > time_of(chain, blocks) + LONGEST_STALL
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
