//! Fetches the blocks that votes have named and Rotor did not bring, and catches up with the final chain.
//!
//! A validator that is far behind asks for the certificates of the next few dozen blocks. Each proves a hash, and from
//! there catching up is the same as any other fetch.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use tidewater_chain::{Batch, Block, BlockId, Finality, Record, Signers, ValidatorId, Vote};
use tidewater_rotor::{BlockReply, Fetched, Want};

use crate::parts::blocks::{Standing, Wanted};
use crate::{Counter, Job, Message, Note, PROOFS_PER_QUERY, Time, Validator};

/// How many final blocks are fetched at once, and how far above the last executed one.
const FETCH_BLOCKS: usize = 24;

/// Of the blocks not known to be final, this many of the newest are fetched at once, and this many of the rest.
const UNPROVEN_BLOCKS: usize = 8;

/// A recent block is in every peer's memory and is wanted at once. An old one must be read by each source.
const SOURCES_RECENT: usize = 8;
const SOURCES_OLD: usize = 1;
const RECENT_SLOTS: u64 = 6;

/// Peers asked for each source of a recent block, so that the sources are near ones, and liars who keep silent cost
/// no second search.
const CANDIDATES_RECENT: usize = 6;

/// How many segments of a recent block may be asked for again, of other sources, before the first has failed. A leader
/// who waits for its parent has no time to try liars one by one, and asks for up to two more copies of a full block.
const SPARE_SEGMENTS_RECENT: usize = 2;
const SPARE_SEGMENTS_TO_LEAD: usize = 192;

/// The most damaged blocks being fetched again at a time.
const MAX_DAMAGED: usize = 8;

/// Our requests for old certificates.
#[derive(Debug, Default)]
pub(crate) struct ProofSearch {
    next_ask: Time,
    /// The last few peers asked, and how many more proofs each may make us check.
    credit: Vec<(ValidatorId, usize)>,
}

impl Validator {
    /// SafeToNotar needs to know the block's parent (Definition 16). If we do not, the header is being fetched.
    pub(crate) fn supply_header(&mut self, block: BlockId) {
        if let Some(header) = self.blocks.header(block) {
            self.votor.on_header(block, header.parent);
        }
    }

    /// The one place where blocks become wanted. It reads the pool afresh, so no order of events can make us miss one.
    ///
    /// A block is wanted before its certificate forms, for that needs the farthest voters and would waste 100 ms. A
    /// validator that is far behind wants the final chain alone.
    fn want_blocks(&mut self) {
        if !self.blocks.has_certificates(self.votor.finalized())
            && let Some(finality) = self.votor.finality()
        {
            // It was dropped while there were too many proofs to keep.
            self.blocks.prove(self.votor.finalized(), finality);
        }
        let named = (!self.is_behind()).then(|| self.votor.blocks_after(self.ledger.tip().slot));
        self.blocks.want_only(self.now, named.into_iter().flatten());
    }

    pub(crate) fn on_damaged(&mut self, block: BlockId) {
        if self.damaged.len() < MAX_DAMAGED {
            self.damaged.insert(block);
        }
    }

    pub(crate) fn fetch_blocks(&mut self) {
        self.want_blocks();
        let missing =
            self.next_to_fetch().into_iter().filter_map(|(block, wanted)| self.plan_fetch(block, wanted));
        let damaged = self.damaged.iter().map(|&block| Want {
            block,
            body: true,
            sources: 1,
            candidates: 1,
            spare_segments: 0,
            likely: Arc::new([]),
        });
        let wants: Vec<_> = missing.chain(damaged).collect();
        for (peer, request) in self.fetcher.poll(self.now, &wants, &self.peers, &mut self.rng) {
            self.effects.send(peer, Message::WantBlock(request));
        }
    }

    /// Final blocks come first, in order, and some honest peer holds each. The others may be lost for good, with a
    /// leader that has died or with peers that have moved on. So the newest go next, and the rest take turns.
    fn next_to_fetch(&self) -> Vec<(BlockId, Wanted)> {
        let executed = self.blocks.with(Standing::Executed).map(|block| block.header().height);
        let horizon = executed.fold(self.ledger.tip().height, u64::max) + FETCH_BLOCKS as u64;
        let within_reach =
            self.blocks.wanted().filter(|(_, it)| it.header.is_none_or(|header| header.height <= horizon));
        let (mut chosen, mut others): (Vec<_>, Vec<_>) =
            within_reach.partition(|&(block, _)| self.blocks.is_proven(block));
        chosen.truncate(FETCH_BLOCKS);
        others.retain(|(_, it)| it.header.is_none_or(|header| self.blocks.has_room_for(&header)));
        chosen.extend(others.drain(others.len().saturating_sub(UNPROVEN_BLOCKS)..));
        let turn = (self.now.as_millis() / self.timing.standstill.as_millis()) as usize;
        let turns = others.len().div_ceil(UNPROVEN_BLOCKS).max(1);
        chosen.extend(others.chunks(UNPROVEN_BLOCKS).nth(turn % turns).unwrap_or_default());
        chosen
    }

    /// Holds back while the block may be about to come by Rotor, for votes often outrun the last slice's checks.
    fn plan_fetch(&self, block: BlockId, wanted: Wanted) -> Option<Want> {
        let (waited, timing) = (self.now - wanted.since, &self.timing);
        let streaming =
            self.assembler.latest_piece_at(block.slot).is_some_and(|at| self.now < at + timing.retry);
        if streaming && waited < timing.patience {
            return None;
        }
        // Slices on another parent are another block's, and would wait for that parent in vain.
        let is_other = |parent| wanted.header.is_some_and(|header| header.parent != parent);
        let arrived = self
            .incoming
            .get(&block.slot)
            .is_some_and(|it| it.has_all_slices() && !it.parent().is_some_and(is_other));
        let recent = block.slot + RECENT_SLOTS >= self.votor.finalized().slot;
        let voters = if recent { self.votor.voters(&Vote::Notar(block)) } else { Signers::default() };
        let mut likely = self.nearest_peers.to_vec();
        likely.retain(|&peer| self.presence.is_heard(self.now, peer) && !self.bans.contains(peer));
        if likely.iter().any(|&peer| voters.contains(peer)) {
            likely.retain(|&peer| voters.contains(peer));
        }
        let sources = if recent { SOURCES_RECENT } else { SOURCES_OLD };
        let body = !arrived || waited >= timing.standstill;
        let candidates = if recent && body { CANDIDATES_RECENT } else { 1 };
        let spare_segments = match recent {
            true if self.holds_up_our_window(block) => SPARE_SEGMENTS_TO_LEAD,
            true => SPARE_SEGMENTS_RECENT,
            false => 0,
        };
        Some(Want { block, body, sources, candidates, spare_segments, likely: likely.into() })
    }

    fn holds_up_our_window(&self, block: BlockId) -> bool {
        let current = self.votor.ready_window();
        let waiting = if block.slot == current.last() { self.next_live_window(current) } else { current };
        block.slot < waiting.first() && self.chain.leader(waiting.first()) == self.me
    }

    pub(crate) fn on_block_reply(&mut self, from: ValidatorId, reply: BlockReply) {
        match self.fetcher.on_reply(self.now, from, reply) {
            None => {}
            Some(Fetched::Lie) => self.blame(from),
            Some(Fetched::Header(header)) => {
                let block = header.id(&self.chain.id());
                self.votor.on_header(block, header.parent);
                self.blocks.on_header(block, header);
                self.fetch_blocks();
            }
            Some(Fetched::Block(block, batches)) => self.on_fetched(block, batches),
        }
    }

    fn on_fetched(&mut self, block: Arc<Block>, batches: Vec<Arc<Batch>>) {
        let (id, header) = (block.id(), *block.header());
        if !self.damaged.remove(&id) && (id.slot <= self.ledger.tip().slot || self.blocks.get(id).is_some()) {
            return;
        }
        self.effects.count(Counter::BlocksFetched, 1);
        self.effects.note(Note::Fetched(id));
        let parts = batches.iter().filter_map(|batch| self.effects.write_part(id.slot, batch)).collect();
        self.effects.write(Record::Block { header, parts });
        if id.slot <= self.ledger.tip().slot {
            return;
        }
        if self.blocks.is_proven(id) {
            return self.blocks.hold(block, Standing::Final);
        }
        self.votor.on_header(id, header.parent);
        self.blocks.hold(block, Standing::Checking(batches.len() + 1));
        batches.into_iter().for_each(|batch| self.effects.run(Job::Signatures(id, batch)));
        self.on_signatures(id, true);
    }

    pub(crate) fn on_signatures(&mut self, block: BlockId, good: bool) {
        let Some((_, Standing::Checking(left))) = self.blocks.get(block) else { return };
        let standing = match (good, left) {
            (false, _) => Standing::Invalid,
            (true, 1) => Standing::Signed,
            (true, _) => Standing::Checking(left - 1),
        };
        self.blocks.set_standing(block, standing);
        if standing == Standing::Signed {
            self.execute_waiting();
        }
    }

    /// Asks for the certificates just above our tip, while finality is too far ahead to walk back from.
    pub(crate) fn search_proofs(&mut self) {
        let tip = *self.ledger.tip();
        if self.votor.finalized().slot <= tip.slot + RECENT_SLOTS || self.now < self.proof_search.next_ask {
            return;
        }
        let heard = self.heard_peers();
        let Some(&peer) = if heard.is_empty() { &self.peers[..] } else { &heard[..] }.choose(&mut self.rng)
        else {
            return;
        };
        self.proof_search.next_ask = self.now + self.timing.retry;
        self.proof_search.credit.truncate(7);
        self.proof_search.credit.insert(0, (peer, PROOFS_PER_QUERY));
        self.effects.send(peer, Message::WantFinality(tip.height + 1));
    }

    pub(crate) fn on_finality(&mut self, from: ValidatorId, finality: Box<Finality>) {
        let is_news =
            |block: BlockId| block.slot > self.ledger.tip().slot && !self.blocks.has_certificates(block);
        let credit = self.proof_search.credit.iter_mut().find(|&&mut (peer, left)| peer == from && left > 0);
        if let Some((_, left)) = credit.filter(|_| finality.block().is_some_and(is_news)) {
            *left -= 1;
            self.effects.run(Job::Finality(from, finality));
        }
    }

    pub(crate) fn on_finality_checked(&mut self, from: ValidatorId, finality: Option<Box<Finality>>) {
        match finality {
            Some(finality) => self.prove(*finality),
            None => self.blame(from),
        }
    }
}
