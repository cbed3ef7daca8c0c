//! Final blocks kept in memory for peers that are fetching them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{Block, BlockId, ValidatorId};
use tidewater_rotor::BlockRequest;

use crate::Time;

/// The latest final blocks, which those just behind will want.
const RECENT: usize = 6;

/// Blocks read from disk, and how long each is kept after it was last asked for.
const MAX_LOADED: usize = 20;
const LOADED_LIFE: Duration = Duration::from_secs(2);

/// Blocks being read, and requests waiting for each.
const MAX_LOADING: usize = 24;
const MAX_WAITING: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct Library {
    recent: VecDeque<Arc<Block>>,
    loaded: BTreeMap<BlockId, (Time, Arc<Block>)>,
    loading: BTreeMap<BlockId, Vec<(ValidatorId, BlockRequest)>>,
}

impl Library {
    pub(crate) fn on_final(&mut self, block: Arc<Block>) {
        self.recent.truncate(RECENT - 1);
        self.recent.push_front(block);
    }

    pub(crate) fn get(&mut self, now: Time, id: BlockId) -> Option<Arc<Block>> {
        if let Some((used_at, block)) = self.loaded.get_mut(&id) {
            *used_at = now;
            return Some(block.clone());
        }
        self.recent.iter().find(|block| block.id() == id).cloned()
    }

    /// Keeps a request until its block has been read, and says whether the read is yet to be started.
    pub(crate) fn wait(&mut self, peer: ValidatorId, request: BlockRequest) -> bool {
        let new = !self.loading.contains_key(&request.block());
        if new && self.loading.len() >= MAX_LOADING {
            return false;
        }
        let waiting = self.loading.entry(request.block()).or_default();
        if waiting.len() < MAX_WAITING {
            waiting.push((peer, request));
        }
        new
    }

    /// Ends a read, and returns the requests that waited for it.
    pub(crate) fn on_loaded(
        &mut self,
        now: Time,
        id: BlockId,
        block: Option<Arc<Block>>,
    ) -> Vec<(ValidatorId, BlockRequest)> {
        if let Some(block) = block {
            // One copy is enough.
            self.recent.iter_mut().filter(|held| held.id() == id).for_each(|held| *held = block.clone());
            if self.loaded.len() >= MAX_LOADED {
                let oldest = self.loaded.iter().min_by_key(|(_, (used_at, _))| *used_at).map(|(id, _)| *id);
                self.loaded.retain(|id, _| Some(*id) != oldest);
            }
            self.loaded.insert(id, (now, block));
        }
        self.loading.remove(&id).unwrap_or_default()
    }

    pub(crate) fn expire(&mut self, now: Time) {
        self.loaded.retain(|_, (used_at, _)| now < *used_at + LOADED_LIFE);
    }
}
