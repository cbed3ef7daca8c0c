//! Reads back the final blocks that damage has cut off from our chain, and that our log still has.
//!
//! Peers bring them sooner, so this begins only once the ledger has stood. But there may be no peer.

use tidewater_chain::Slot;

use crate::blocks::Blocks;
use crate::context::Context;
use crate::policy::repair::SALVAGE_READS;
use crate::{Command, Query, Time};

pub(crate) struct Salvage {
    /// The slot of the last final block that the log had at the start, if damage put our tip before that.
    unreached: Option<Slot>,
    /// When to read more, once we have begun.
    read_at: Option<Time>,
    reading: Vec<Query>,
}

impl Salvage {
    pub(crate) fn new(unreached: Option<Slot>) -> Self {
        Self { unreached, read_at: None, reading: Vec::new() }
    }

    /// Whether our chain is shorter than it was before the start.
    pub(crate) fn is_cut_short(&self, cx: &Context) -> bool {
        self.unreached.is_some_and(|slot| slot > cx.tip_slot)
    }

    /// Asks our disk what we would ask a peer. To be called on every tick, with when the ledger last moved.
    pub(crate) fn read(&mut self, cx: &mut Context, blocks: &mut Blocks, tip_since: Time) {
        let is_due = cx.now >= self.read_at.unwrap_or(tip_since + cx.timing.standstill);
        if !is_due || !self.is_cut_short(cx) || !self.reading.is_empty() {
            return;
        }
        self.read_at = Some(cx.now + cx.timing.retry);
        for (block, header) in blocks.next_final_to_fetch(cx).take(SALVAGE_READS) {
            self.reading.push(if header.is_some() { Query::Block(block) } else { Query::Header(block) });
        }
        self.reading.push(Query::Proofs { from: blocks.ledger().tip().height + 1, peer: cx.me });
        self.reading.iter().for_each(|&query| cx.effects.push(Command::Load(query)));
    }

    /// Says whether an answer to `query` is ours. If a peer has caused the same read, there are two.
    pub(crate) fn claim(&mut self, query: Query) -> bool {
        self.reading.extract_if(.., |it| *it == query).count() > 0
    }
}
