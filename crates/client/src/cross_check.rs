//! Retired keys can certify any block of their own time. So a block that the latest committee has not certified is put to the
//! other nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_chain::{FinalityProof, Header};
use tokio::time::Instant;

use crate::location::Location;
use crate::{Client, Endpoint, Fault, Stretches, within};

/// A node that was waited for in vain is left out for so many such waits, or it would hold up every block of a stream.
const SILENT_WAITS: u32 = 10;

/// Until when each node is left out.
pub(crate) type Silent = Mutex<HashMap<Arc<Location>, Instant>>;

impl Client {
    /// How long the slow are given to contradict what the quick have proven, which retired keys may have signed.
    pub(crate) fn objection_wait(&self) -> Duration {
        if self.at_till { self.timing.patience } else { self.timing.patience * 3 }
    }

    /// Unless the latest committee has certified the block from `source`, more nodes must have it than can prove another.
    pub(crate) async fn cross_check(&self, source: &Endpoint, proof: &FinalityProof) -> Result<(), Fault> {
        let certified = proof.descendants.last().unwrap_or(&proof.header);
        if self.chain().committee(certified.slot).id() == self.chain().latest_epoch().committee.id() {
            return Ok(());
        }
        let mut asked = FuturesUnordered::new();
        for (_, node) in self.roster.in_turn() {
            if node != source
                && self.silent.lock().get(&node.location).is_none_or(|until| *until <= Instant::now())
            {
                asked.push(self.agrees(node, proof.header));
            }
        }
        let (mut ayes, mut noes) = (1, 0);
        while ayes <= noes + asked.len() {
            match asked.next().await.ok_or(Fault::Contradicted)? {
                Ok(true) => ayes += 1,
                Ok(false) => noes += 1,
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Whether `node` has this `header`, or else proves another at its height.
    async fn agrees(&self, node: &Endpoint, header: Header) -> Result<bool, Fault> {
        let question = async {
            let told = self.timing.persist(|| Stretches::abridged(node, header.height, false)).await?.proof;
            Ok(told.header == header || self.whole_proof(node, header.height, told).await?.header == header)
        };
        let answer = within(self.objection_wait(), question).await;
        if answer == Err(Fault::TimedOut) {
            self.silent
                .lock()
                .insert(node.location.clone(), Instant::now() + self.objection_wait() * SILENT_WAITS);
        }
        answer
    }
}
