//! Chooses which blocks to fetch by their hash, and from whom: those that votes have named and Rotor did not bring, and
//! those that our disk has lost.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_chain::{BlockId, Header, Signers, Slot, ValidatorId, Vote};
use tidewater_rotor::{BlockReply, Fetched, Fetcher, Urn, Want};

use crate::consensus::Consensus;
use crate::context::Context;
use crate::peers::Peers;
use crate::policy::blocks::{
    CANDIDATES_RECENT, MAX_DAMAGED, RECENT_SLOTS, SOURCES_OLD, SOURCES_RECENT, SPARE_SEGMENTS_RECENT,
    SPARE_SEGMENTS_TO_LEAD,
};
use crate::policy::repair::OLD_SLOTS;
use crate::{Message, Time};

/// A block that we lack, and how far Rotor has come with its slot.
pub(super) struct Missing {
    pub(super) block: BlockId,
    pub(super) since: Time,
    pub(super) header: Option<Header>,
    pub(super) is_final: bool,
    /// Pieces are still coming.
    pub(super) is_streaming: bool,
    /// All its slices seem to be here, and to wait only for work or for their parent.
    pub(super) has_arrived: bool,
}

/// How our ledger stands to the final chain.
#[derive(Clone, Copy)]
struct Lag {
    /// An old block is yet to be fetched.
    is_long: bool,
    /// It does not move, though no final block is known to be lacking. So slices that seem to be all here will not do.
    is_stuck: bool,
    /// The first slot whose block is wanted and has not arrived.
    first_absent: Option<Slot>,
}

pub(super) struct Fetching {
    fetcher: Fetcher,
    /// The ledger's tip, and when it last moved or had a block to wait for.
    moving: (Slot, Time),
    damaged: BTreeSet<BlockId>,
}

impl Fetching {
    pub(super) fn new(cx: &Context) -> Self {
        Self { fetcher: Fetcher::new(cx.chain.id()), moving: Default::default(), damaged: BTreeSet::new() }
    }

    pub(super) fn footprint(&self) -> usize {
        self.fetcher.footprint()
    }

    pub(super) fn on_damaged(&mut self, block: BlockId) {
        if self.damaged.len() < MAX_DAMAGED {
            self.damaged.insert(block);
        }
    }

    /// Says whether `block` was damaged.
    pub(super) fn on_mended(&mut self, block: BlockId) -> bool {
        self.damaged.remove(&block)
    }

    pub(super) fn on_reply(&mut self, now: Time, from: ValidatorId, reply: BlockReply) -> Option<Fetched> {
        self.fetcher.on_reply(now, from, reply)
    }

    pub(super) fn ask(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        consensus: &Consensus,
        missing: &[Missing],
    ) {
        let damaged = self.damaged.iter().map(|&block| Want {
            block,
            body: true,
            sources: 1,
            candidates: 1,
            spare_segments: 0,
            likely: Arc::default(),
            vouched: None,
        });
        let (now, finalized) = (cx.now, consensus.votor().finalized().slot);
        let is_gap = |it: &Missing| it.is_final && !it.has_arrived;
        if self.moving.0 != cx.tip_slot || missing.iter().any(is_gap) {
            self.moving = (cx.tip_slot, now);
        }
        let lag = Lag {
            is_long: missing.iter().any(|it| is_gap(it) && it.block.slot + RECENT_SLOTS < finalized),
            is_stuck: now >= self.moving.1 + cx.timing.standstill,
            first_absent: missing.iter().filter(|it| !it.has_arrived).map(|it| it.block.slot).min(),
        };
        let heard = LazyCell::new(|| Arc::new(peers.trusted_and_heard(now)));
        let wants: Vec<_> = missing
            .iter()
            .filter_map(|it| plan(cx, peers, consensus, &heard, it, lag))
            .chain(damaged)
            .collect();
        for (peer, request) in self.fetcher.poll(cx.now, &wants, peers.trusted(), &mut cx.rng) {
            cx.effects.send(peer, Message::WantBlock(request));
        }
    }
}

/// Holds back while the block may be about to come by Rotor, for votes often outrun the last slice's checks.
fn plan(
    cx: &mut Context,
    peers: &Peers,
    consensus: &Consensus,
    heard: &Arc<Urn>,
    missing: &Missing,
    lag: Lag,
) -> Option<Want> {
    let (block, waited, votor) = (missing.block, cx.now - missing.since, consensus.votor());
    // A leader can make any block seem to stream. So not once we have given up on it, nor while our own window waits.
    let can_wait = !consensus.is_doubtful(block.slot) && !holds_up_our_window(cx, peers, consensus, block);
    if missing.is_streaming && waited < cx.timing.patience && can_wait {
        return None;
    }
    // One who lags cannot use the latest blocks yet, and would take the budget that is meant for those who can.
    let recent = !lag.is_long && block.slot + RECENT_SLOTS >= votor.finalized().slot;
    let is_in_turn = !lag.is_long || block.slot + OLD_SLOTS <= votor.finalized().slot;
    let voters = if recent { votor.voters(&Vote::Notar(block)) } else { Signers::default() };
    let has_voters = heard.peers().iter().any(|&peer| voters.contains(peer));
    let likely = if has_voters { Arc::new(heard.only(|peer| voters.contains(peer))) } else { heard.clone() };
    // Without a certificate, the slot itself may be waiting for our vote on this block.
    let is_awaited = !votor.is_certified(block.slot);
    let vouched = missing.header.filter(|_| is_awaited && has_voters).map(|header| {
        let holders = likely.draw(&mut cx.rng, SOURCES_RECENT).into_iter();
        (header, holders.map(|peer| (peer, peers.one_way(cx, peer) * 2)).collect())
    });
    let sources = if recent { SOURCES_RECENT } else { SOURCES_OLD };
    // Slices may be another block's. That shows only once their parent is here, and one by one would take too long.
    let is_doubted = (!can_wait && lag.first_absent.is_some_and(|slot| slot < block.slot))
        || (lag.is_stuck && waited >= cx.timing.standstill);
    let body = is_in_turn && (!missing.has_arrived || is_doubted);
    let candidates = if recent && body { CANDIDATES_RECENT } else { 1 };
    let spare_segments = match recent {
        true if holds_up_our_window(cx, peers, consensus, block) => SPARE_SEGMENTS_TO_LEAD,
        true => SPARE_SEGMENTS_RECENT,
        false => 0,
    };
    Some(Want { block, body, sources, candidates, spare_segments, likely, vouched })
}

fn holds_up_our_window(cx: &Context, peers: &Peers, consensus: &Consensus, block: BlockId) -> bool {
    let current = consensus.votor().ready_window();
    let waiting =
        if block.slot == current.last() { consensus.next_live_window(cx, peers, current) } else { current };
    block.slot < waiting.first() && cx.leader(waiting) == cx.me
}
