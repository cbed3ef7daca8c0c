//! Final blocks kept in memory for peers that are fetching them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_chain::{Block, BlockId, Header, ValidatorId};
use tidewater_rotor::BlockRequest;

use crate::Time;
use crate::policy::repair::{
    LOADED_LIFE, MAX_ANCESTORS, MAX_LOADED, MAX_LOADING, MAX_WAITING, RECENT_BLOCKS,
};

#[derive(Debug, Default)]
pub(super) struct Library {
    recent: VecDeque<Arc<Block>>,
    /// The latest headers of blocks that have no certificates of their own. Only a descendant's header names such a block.
    ancestors: BTreeMap<BlockId, Header>,
    loaded: BTreeMap<BlockId, (Time, Arc<Block>)>,
    loading: BTreeMap<BlockId, Vec<(ValidatorId, BlockRequest)>>,
}

impl Library {
    pub(super) fn on_final(&mut self, block: Arc<Block>, has_certificates: bool) {
        self.ancestors.extend((!has_certificates).then(|| (block.id(), *block.header())));
        if self.ancestors.len() > MAX_ANCESTORS {
            self.ancestors.pop_first();
        }
        self.recent.truncate(RECENT_BLOCKS - 1);
        self.recent.push_front(block);
    }

    pub(super) fn ancestor(&self, id: BlockId) -> Option<Header> {
        self.ancestors.get(&id).copied()
    }

    pub(super) fn get(&mut self, now: Time, id: BlockId) -> Option<Arc<Block>> {
        if let Some((used_at, block)) = self.loaded.get_mut(&id) {
            *used_at = now;
            return Some(block.clone());
        }
        self.recent.iter().find(|block| block.id() == id).cloned()
    }

    /// Keeps a request until its block has been read, and says whether the read is yet to be started.
    pub(super) fn wait(&mut self, peer: ValidatorId, request: BlockRequest) -> bool {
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
    pub(super) fn on_loaded(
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

    pub(super) fn expire(&mut self, now: Time) {
        self.loaded.retain(|_, (used_at, _)| now < *used_at + LOADED_LIFE);
    }
}
