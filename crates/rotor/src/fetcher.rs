//! Fetches blocks that are known by their hash (white paper Algorithm 4).
//!
//! Each block has a [`Fetch`] of its own. What they learn of a peer is shared here: one that is busy is asked for less, one
//! that stalls goes to the back of the line, and one that lies is named to the caller, who keeps the list of the banned.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{Batch, Block, BlockId, Body, Hash, Header, MAX_BLOCK_LIMIT, ValidatorId};

use crate::fetch::{Conduct, Fetch, Requests, Stallers, Tally, Want};
use crate::quota::Quotas;
use crate::{BlockReply, Pacer, Time, Urn};

/// How long a source that stalled stays at the back of the line. Otherwise each near liar would cost a round trip and
/// more, for every block anew.
const DISFAVOUR: Duration = Duration::from_secs(30);

/// With so many sources at work, only the first block that is slow gets another. Each must read the block from its disk.
const BULK_SOURCES: usize = 32;

/// What a reply completed.
#[derive(Debug)]
pub enum Fetched {
    /// The header of a block that has transfers still to come.
    Header(Header),
    /// Headers that nobody asked for by name. Each is good only if its hash is that of a wanted block.
    Ancestors(Vec<Header>),
    /// A whole block, and its transfers in the runs that they came in. Only its hashes have been checked.
    Block(Arc<Block>, Vec<Arc<Batch>>),
    /// A segment that was false. Its sender is asked for nothing more, unless it is offered as a peer again.
    Lie,
}

/// All fetches under way.
#[derive(Debug)]
pub struct Fetcher {
    chain_id: Hash,
    fetches: BTreeMap<BlockId, Fetch>,
    stallers: Stallers,
    quotas: Quotas,
    pacer: Pacer,
}

impl Fetcher {
    /// A fetcher with nothing to do.
    pub fn new(chain_id: Hash) -> Self {
        let (fetches, stallers, quotas, pacer) = Default::default();
        Self { chain_id, fetches, stallers, quotas, pacer }
    }

    /// How many fetches are under way.
    pub fn footprint(&self) -> usize {
        self.fetches.len()
    }

    /// Drops the fetches that are not in `wants`, and returns what to ask now for those that are, the first first.
    /// `peers` are asked as well as the likely ones, in case those have failed.
    pub fn poll(&mut self, now: Time, wants: &[Want], peers: &Urn, rng: &mut impl Rng) -> Requests {
        self.fetches.retain(|block, _| wants.iter().any(|want| want.block == *block));
        self.stallers.retain(|_, at| now < *at + DISFAVOUR);
        let mut requests = Vec::new();
        let (mut load, mut duties) = (Tally::new(), Tally::new());
        for (&block, fetch) in &mut self.fetches {
            fetch.involved().for_each(|peer| *duties.entry(peer).or_default() += 1);
            fetch.go_on(now, block, &mut requests);
            fetch.chase(now, block, (&mut self.stallers, &mut self.pacer), &mut requests);
            fetch.under_way().for_each(|attempt| *load.entry(attempt.source).or_default() += 1);
        }
        if self.fetches.is_empty() {
            (self.quotas, self.pacer) = Default::default();
        }
        let bulk = self.fetches.values().flat_map(Fetch::under_way).filter(|attempt| attempt.is_bulk);
        self.pacer.recount(bulk.map(|attempt| (attempt.source, attempt.datagrams())));
        for want in wants {
            let fetch = self.fetches.entry(want.block).or_default();
            fetch.search(now, want, peers, &mut duties, rng, &mut requests);
            want.vouched.iter().for_each(|(header, holders)| fetch.presume(*header, holders));
        }
        // Every block's segments are asked for once, before any are asked for twice.
        let bodies = wants.iter().filter(|want| want.body);
        let racing = bodies.clone().map(|want| (want, want.spare_segments)).filter(|&(_, spare)| spare > 0);
        for (want, spare) in bodies.map(|want| (want, 0)).chain(racing) {
            let fetch = self.fetches.entry(want.block).or_default();
            let sources = fetch.rank_sources(now, &self.stallers);
            let sources = sources.into_iter().map(|(peer, source)| (peer, source, self.quotas.of(now, peer)));
            fetch.assign(now, (want, spare), sources, (&mut load, &mut self.pacer), &mut requests);
        }
        // While our line has room, the last blocks must not wait for one slow source each.
        let sources: usize = self.fetches.values().map(Fetch::bulk_sources).sum();
        let mut seats = if self.pacer.has_room() { BULK_SOURCES.saturating_sub(sources).max(1) } else { 0 };
        for want in wants {
            let fetch = self.fetches.entry(want.block).or_default();
            fetch.is_starved = seats > 0 && want.body && want.is_bulk && fetch.is_slow();
            seats -= usize::from(fetch.is_starved);
        }
        requests
    }

    /// Takes a measure of the way to a peer that has been asked for something. See [`Pacer::on_round_trip`].
    pub fn on_round_trip(&mut self, peer: ValidatorId, round_trip: Duration) {
        self.pacer.on_round_trip(peer, round_trip);
    }

    /// The caller has not run for `so_long`. To be called before the replies that came meanwhile are taken.
    pub fn on_paused(&mut self, so_long: Duration) {
        self.fetches.values_mut().for_each(|fetch| fetch.on_paused(so_long));
    }

    /// Takes a reply. Whatever was not asked of `from` is ignored.
    pub fn on_reply(&mut self, now: Time, from: ValidatorId, reply: BlockReply) -> Option<Fetched> {
        let (block, segment) = match reply {
            BlockReply::Header(header) => return self.on_header(now, from, header),
            BlockReply::Ancestors(headers) => return Some(Fetched::Ancestors(headers)),
            BlockReply::Path { block, segment, .. }
            | BlockReply::Chunk { block, segment, .. }
            | BlockReply::Busy { block, segment } => (block, segment),
        };
        match self.fetches.get_mut(&block)?.on_segment(
            now,
            (&self.chain_id, &mut self.pacer),
            from,
            segment,
            reply,
        )? {
            Conduct::Delivered => {
                self.quotas.on_delivered(from);
                self.finish(block)
            }
            Conduct::Busy => {
                self.quotas.on_refused(now, from);
                None
            }
            Conduct::Lied => {
                self.fetches.values_mut().for_each(|fetch| fetch.disown(from));
                Some(Fetched::Lie)
            }
        }
    }

    fn on_header(&mut self, now: Time, from: ValidatorId, header: Header) -> Option<Fetched> {
        let block = header.id(&self.chain_id);
        let credible = header.transfers as usize <= MAX_BLOCK_LIMIT;
        let is_first =
            credible && self.fetches.get_mut(&block)?.on_header(now, from, header, &mut self.pacer);
        is_first.then(|| self.finish(block).unwrap_or(Fetched::Header(header)))
    }

    fn finish(&mut self, block: BlockId) -> Option<Fetched> {
        let (header, batches) = self.fetches.get(&block)?.whole()?;
        self.fetches.remove(&block);
        let mut body = Body::default();
        batches.iter().for_each(|batch| body.extend(batch));
        Some(Fetched::Block(Arc::new(Block::join(&self.chain_id, header, body)?), batches))
    }
}
