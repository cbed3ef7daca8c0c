//! An upper bound on the chain's height that rests neither on the nodes' word nor on a clock.

use std::time::Duration;

use tidewater_chain::{Hash, Height, SignedBarrier};

use crate::duplicates::fresh;
use crate::{Client, Endpoint};

impl Client {
    /// A height that no block was final above when this was called. Validators sign it together with a random challenge, so it is
    /// no replay. `None` unless those of this client's nodes that answer hold 60% of the stake.
    pub async fn attested_height(&self) -> Option<Height> {
        self.lease().await.ok()?;
        let (proven, challenge) = (self.floor.get(), Hash(fresh()));
        let path = format!("/v1/barrier/{challenge}");
        let question = |validator: &Endpoint| {
            let (validator, path) = (validator.clone(), &path);
            async move { self.timing.persist(|| validator.get::<SignedBarrier>(path)).await }
        };
        // No true barrier is below a block that was final before it, and an old height would give its retired committee a say.
        let attested = |barriers: &[&SignedBarrier]| {
            let current = barriers.iter().copied().filter(|it| it.height >= proven);
            self.chain().attested_height(&challenge, current)
        };
        let wait = |barriers: &[&SignedBarrier]| {
            attested(barriers)
                .map(|_| Duration::ZERO)
                .or((!barriers.is_empty()).then_some(self.timing.patience * 2))
        };
        let barriers = self.roster.survey(&self.timing, question, wait).await.ok()?;
        self.lease().await.ok()?;
        attested(&Vec::from_iter(&barriers))
    }
}
