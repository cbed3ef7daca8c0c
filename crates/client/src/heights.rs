//! How far the chain has come. An old height has a good proof too, so no one validator can say.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tidewater_api::Status;
use tidewater_chain::Height;
use tokio::time::timeout;

use crate::{Client, Endpoint, Error};

/// A height that a validator has proven.
#[derive(Clone)]
pub(crate) struct Proven {
    pub(crate) height: Height,
    pub(crate) came: Instant,
    by: Endpoint,
    /// One that is not may be cut off, and its height old.
    is_healthy: bool,
}

impl Client {
    /// A height that the chain is proven to have reached. An old height has a good proof too, so this asks every
    /// validator, and takes the best of a majority. It waits for more if some of those say that they are not healthy.
    pub async fn height(&self) -> Result<Height, Error> {
        Ok(best(&self.heights().await?))
    }

    /// Those of a majority, or of all that answer.
    pub(crate) async fn heights(&self) -> Result<Vec<Proven>, Error> {
        // An old height costs a till no more than a proven no, and so does a long wait.
        let (asked, grace) = (Instant::now(), self.at_till.then_some(self.timing.patience * 2));
        let question = |validator| async move {
            let Status { height, healthy, .. } = self.proven_status(validator).await?;
            Ok(Proven { height, came: Instant::now(), by: validator.clone(), is_healthy: healthy })
        };
        let heights = self.roster.survey(&self.timing, grace, grace, question, |it| it.is_healthy);
        let heights = heights.await.map_err(Error::Unanswered)?;
        if self.at_till && !self.roster.is_majority(heights.iter().filter(|it| it.is_healthy).count()) {
            tokio::spawn(self.clone().hear_the_rest(asked, heights.clone()));
        }
        Ok(heights)
    }

    /// A till has gone by a few `early` answers. If a slower validator proves more than the chain can have grown since they
    /// were `asked` for, they were old, and the till will not go by those validators alone again.
    async fn hear_the_rest(self, asked: Instant, early: Vec<Proven>) {
        let (client, early) = (&self, &early);
        let hear = |validator| async move {
            let height = timeout(client.timing.request, client.height_from(validator)).await;
            let possible = best(early) + client.blocks_in(asked.elapsed() + client.timing.patience);
            if height.is_ok_and(|height| height.is_ok_and(|height| height > possible)) {
                early.iter().for_each(|it| client.roster.doubt(&it.by));
            }
        };
        join_all(Vec::from_iter(self.roster.in_turn().map(|(_, validator)| hear(validator)))).await;
    }

    /// How many blocks the chain makes in `time`, if no slot is skipped.
    pub(crate) fn blocks_in(&self, time: Duration) -> Height {
        (time.as_millis() / self.chain().slot_time().as_millis()) as Height
    }
}

fn best(heights: &[Proven]) -> Height {
    heights.iter().map(|it| it.height).fold(0, Height::max)
}
