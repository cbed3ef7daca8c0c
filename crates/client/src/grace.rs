//! A change that retires the present committee is announced some minutes before its boundary. Until then that committee must be
//! believed, or payments would stop. But its keys can replay those minutes for ever after, with any dates. So a reader counts
//! them down on its own clock, and need not be told that they are over. See journal/readers-and-retired-keys.md.

use std::time::Duration;

use tidewater_chain::{Chain, Epoch, EpochNumber, Height};

use crate::Timing;
use crate::moment::Moment;

/// For how long an epoch may be taken as yet to begin. One that no node has told of has no grace.
#[derive(Debug, Default)]
pub(crate) struct Grace(Option<(EpochNumber, Moment, Duration)>);

impl Grace {
    /// Gives `coming` the time that so many `blocks` take.
    pub(crate) fn grant(&mut self, chain: &Chain, coming: EpochNumber, blocks: Height) {
        self.0 = Some((coming, Moment::now(), span(chain, blocks)));
    }

    /// Leaves it no more than that.
    pub(crate) fn limit(&mut self, chain: &Chain, blocks: Height) {
        if let Some((_, since, granted)) = &mut self.0 {
            *granted = (since.elapsed() + span(chain, blocks)).min(*granted);
        }
    }

    pub(crate) fn lasts(&self, coming: &Epoch) -> bool {
        self.0.is_some_and(|(number, since, granted)| number == coming.number && since.elapsed() < granted)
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
