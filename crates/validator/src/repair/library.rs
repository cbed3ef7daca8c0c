//! Final blocks kept in memory for peers that are fetching them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewater_chain::{Block, BlockId, Header, ValidatorId};
use tidewater_rotor::BlockRequest;

use crate::policy::repair::{LOADED_LIFE, MAX_ANCESTORS, MAX_LOADED, MAX_WAITING, RECENT_BLOCKS};
use crate::{Query, Time};

#[derive(Debug, Default)]
pub(super) struct Library {
    recent: VecDeque<Arc<Block>>,
    /// The latest headers of blocks that have no certificates of their own. Only a descendant's header names such a block.
    ancestors: BTreeMap<BlockId, Header>,
    loaded: BTreeMap<BlockId, (Time, Arc<Block>)>,
    /// The reads under way, each with the requests that wait for it. The first of those has caused it.
    loading: Vec<(Query, Vec<(ValidatorId, BlockRequest)>)>,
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

    pub(super) fn reads_under_way(&self) -> usize {
        self.loading.len()
    }

    pub(super) fn begin(&mut self, query: Query, cause: Option<(ValidatorId, BlockRequest)>) {
        self.loading.push((query, Vec::from_iter(cause)));
    }

    /// Keeps a request until `query` has been answered, if that read is under way and has room. Says whether it is kept.
    pub(super) fn wait(&mut self, query: Query, peer: ValidatorId, request: BlockRequest) -> bool {
        let read = self.loading.iter_mut().find(|(it, waiting)| *it == query && waiting.len() < MAX_WAITING);
        read.map(|(_, waiting)| waiting.push((peer, request))).is_some()
    }

    /// Ends a read, and returns the requests that waited for it.
    pub(super) fn end(&mut self, query: Query) -> Vec<(ValidatorId, BlockRequest)> {
        let place = self.loading.iter().position(|(it, _)| *it == query);
        place.map_or_else(Vec::new, |place| self.loading.remove(place).1)
    }

    /// Keeps a block that has been read.
    pub(super) fn keep(&mut self, now: Time, block: &Arc<Block>) {
        // One copy is enough.
        self.recent.iter_mut().filter(|held| held.id() == block.id()).for_each(|held| *held = block.clone());
        if self.loaded.len() >= MAX_LOADED {
            let oldest = self.loaded.iter().min_by_key(|(_, (used_at, _))| *used_at).map(|(id, _)| *id);
            self.loaded.retain(|id, _| Some(*id) != oldest);
        }
        self.loaded.insert(block.id(), (now, block.clone()));
    }

    pub(super) fn expire(&mut self, now: Time) {
        self.loaded.retain(|_, (used_at, _)| now < *used_at + LOADED_LIFE);
    }
}
