//! From pieces to executed blocks: relaying, rebuilding, executing, and asking for pieces that are overdue.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_chain::{
    Block, BlockId, Record, SLOTS_PER_WINDOW, SignedSlice, SliceHeader, Slot, ValidatorId, Window,
};
use tidewater_ledger::Ledger;
use tidewater_rotor::{CodedSlice, Contents, Piece, Refusal};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use crate::parts::blocks::{Blocks, Standing};
use crate::parts::early::Arrival;
use crate::parts::echoes::is_echoed;
use crate::parts::incoming::{Made, Making};
use crate::{Counter, Job, Message, Note, Recipients, Time, Validator};

/// How long a relay waits for the rest of a run, and the most pieces that it sends together.
const RUN_WAIT: Duration = Duration::from_millis(1);
const MAX_RUN: usize = 16;

/// The most early pieces taken up in one call, so that no vote waits for long.
const EARLY_PIECES_AT_ONCE: usize = 128;

/// The most requests for pieces at a time. Beyond that, fetching the block by its hash is the better way.
const MAX_PIECE_REQUESTS: usize = 32;

/// A request goes to the nearest of so many peers drawn at random. The very nearest have lost the same pieces as we have.
const PEERS_DRAWN: usize = 3;

impl Validator {
    /// Slots are live from a little before the chain's head up to the last leader that could be building.
    pub(crate) fn move_live_slots(&mut self) {
        let (window, tip) = (self.votor.ready_window(), self.ledger.tip().slot);
        // One certificate can carry the head past all the windows that were skipped ahead, and come before its block does.
        let behind = (SKIP_AHEAD_WINDOWS + 2) * SLOTS_PER_WINDOW;
        let first = window.first().saturating_sub(behind).max(tip.saturating_sub(1)).max(1);
        let last = if self.is_behind() { 0 } else { window.plus(SKIP_AHEAD_WINDOWS + 1).last() };
        self.assembler.set_live(first..=last);
        self.incoming.retain(|&slot, _| slot >= first && slot > tip);
    }

    /// Whether an honest leader could be at work on `slot`, as far as we have seen the chain come.
    fn has_begun(&self, slot: Slot) -> bool {
        let has_ended = |slot| {
            self.assembler.latest_slice(slot).is_some_and(|(_, last)| last)
                || (self.votor.is_certified(slot) && !self.votor.is_skip_certified(slot))
        };
        let current = self.votor.ready_window();
        if self.assembler.latest_slice(slot).is_some() || slot <= self.first_uncertified() {
            true
        } else if Window::starts_at(slot) {
            has_ended(current.last()) && Window::of(slot) == self.next_live_window(current)
        } else {
            has_ended(slot - 1)
        }
    }

    pub(crate) fn on_arrival(&mut self, arrival: Arrival) {
        let slot = arrival.piece.slice.header.slot;
        if !self.assembler.is_live(slot) {
            return;
        }
        match arrival.ends_run {
            _ if !self.has_begun(slot) => self.early.keep(arrival),
            Some(ends_run) => self.on_relay(arrival.from, arrival.piece, ends_run),
            None => drop(self.on_piece(arrival.from, &arrival.piece, false)),
        }
    }

    pub(crate) fn early_slot_due(&self) -> Option<Slot> {
        self.early.slots().find(|&slot| self.has_begun(slot))
    }

    pub(crate) fn take_up_early_pieces(&mut self) {
        let Some(slot) = self.early_slot_due() else { return };
        for arrival in self.early.take(slot, EARLY_PIECES_AT_ONCE) {
            if !self.bans.contains(arrival.from) {
                self.on_arrival(arrival);
            }
        }
    }

    fn on_relay(&mut self, from: ValidatorId, piece: Piece, ends_run: bool) {
        // Votes may overtake a slot's last pieces, but what is older can only be a liar's, spent on another's time.
        let slot = piece.slice.header.slot;
        let to_relay = from == self.chain.leader(slot) && slot + 1 >= self.first_uncertified();
        if self.on_piece(from, &piece, to_relay) {
            let (header, index) = (&piece.slice.header, usize::from(piece.index));
            if is_echoed(header, index..index + 1) {
                self.effects.send(from, Message::Echo { slot: header.slot, slice: header.index });
            }
            let (_, run) = self.relaying.get_or_insert_with(|| (self.now, Vec::new()));
            run.push(piece);
        }
        if let Some((_, run)) = self.relaying.take_if(|(_, run)| ends_run || run.len() >= MAX_RUN) {
            self.relay(run);
        }
    }

    pub(crate) fn relay_deadline(&self) -> Option<Time> {
        self.relaying.as_ref().map(|&(since, _)| since + RUN_WAIT)
    }

    pub(crate) fn flush_relayed(&mut self) {
        if let Some((_, run)) = self.relaying.take_if(|&mut (since, _)| self.now >= since + RUN_WAIT) {
            self.relay(run);
        }
    }

    /// Sends pieces to all but their leader: to the next leader first, as it needs them most (white paper 2.2).
    pub(crate) fn relay(&mut self, run: Vec<Piece>) {
        let leader_of = |piece: &Piece| self.chain.leader(piece.slice.header.slot);
        let same_slot =
            run.first().filter(|first| run.iter().all(|it| it.slice.header.slot == first.slice.header.slot));
        let leader = same_slot.map_or(self.me, leader_of);
        let next = self.chain.leader(self.next_live_window(self.votor.ready_window()).first());
        let first = Some(next).filter(|&next| next != self.me && next != leader);
        let rest = self.peers.iter().copied().filter(|&peer| peer != leader && peer != next);
        let to: Arc<[_]> = first.into_iter().chain(rest).collect();
        let messages: Vec<_> = run.into_iter().map(|piece| Message::Piece(Box::new(piece))).collect();
        self.effects.count(Counter::RelayBytes, messages.iter().map(Message::size).sum::<usize>() * to.len());
        self.effects.send_all(Recipients::Many(to), messages);
    }

    /// Takes a piece, and says whether to forward it.
    fn on_piece(&mut self, from: ValidatorId, piece: &Piece, to_relay: bool) -> bool {
        let SliceHeader { slot, last, .. } = piece.slice.header;
        let undecided = slot > self.ledger.tip().slot;
        match self.assembler.insert(self.now, piece, to_relay, &*self.verifier) {
            Ok(accepted) => {
                if let Some(rebuild) = accepted.rebuild.filter(|_| undecided) {
                    self.incoming.entry(slot).or_default().on_rebuilding();
                    self.effects.run(Job::Rebuild(rebuild));
                    if last {
                        self.effects.note(Note::Rebuilt(slot));
                    }
                }
                accepted.forward
            }
            Err(refusal) => {
                self.on_refusal(from, refusal);
                false
            }
        }
    }

    pub(crate) fn compare_slices(&mut self, from: ValidatorId, slices: &[SignedSlice]) {
        if let Err(refusal) =
            slices.iter().try_for_each(|slice| self.assembler.compare(slice, &*self.verifier))
        {
            self.on_refusal(from, refusal);
        }
    }

    fn on_refusal(&mut self, from: ValidatorId, refusal: Refusal) {
        match refusal {
            Refusal::Unwanted => {}
            Refusal::Forged => self.blame(from),
            Refusal::Equivocation(evidence) => {
                if evidence.slot() > self.ledger.tip().slot && self.tuning.skip_on_equivocation {
                    self.incoming.entry(evidence.slot()).or_default().condemn();
                }
                self.keep_evidence(*evidence);
            }
        }
    }

    pub(crate) fn on_rebuilt(
        &mut self,
        header: &SliceHeader,
        coded: Option<CodedSlice>,
        contents: Option<Contents>,
    ) {
        if let Some(coded) = coded {
            self.assembler.keep(self.now, coded);
        }
        let Some(incoming) = self.incoming.get_mut(&header.slot) else { return };
        if let Some(contents) = &contents {
            self.outbox.see(header.slot, contents.batch.ids());
        }
        incoming.on_rebuilt(header, contents);
        if self.advance_incoming(header.slot) {
            self.execute_waiting();
        }
    }

    /// Says whether a block came of it.
    fn advance_incoming(&mut self, slot: Slot) -> bool {
        let Self { chain, incoming, ledger, blocks, effects, .. } = self;
        let begin = |parent| begin_on(parent, ledger, blocks);
        let made =
            incoming.get_mut(&slot).and_then(|it| it.advance((&chain.id(), slot), ledger, begin, effects));
        made.map(|made| self.on_made(made)).is_some()
    }

    /// Takes a live block, ours or another's, that has been executed to its end.
    pub(crate) fn on_made(&mut self, Made { block, draft, parts }: Made) {
        self.effects.write(Record::Block { header: *block.header(), parts });
        self.ledger.insert(draft, &block);
        self.blocks.hold(block.clone(), Standing::Executed);
        self.on_executed(&block);
    }

    /// Algorithm 1's Block event. The block and its ancestors are in the log, so the vote's sync covers them.
    fn on_executed(&mut self, block: &Block) {
        self.effects.note(Note::Executed(block.id()));
        self.votor.on_block(block.id(), block.header().parent);
        self.leadership.wake();
    }

    /// Executes all that was waiting for its parent, in the order of slots, so that parents come first.
    pub(crate) fn execute_waiting(&mut self) {
        let held =
            self.blocks.with(Standing::Signed).filter(|block| self.blocks.has_room_for(block.header()));
        let held = held.map(|block| (block.id().slot, Some(block.clone())));
        let mut waiting: Vec<_> = held.chain(self.incoming.keys().map(|&slot| (slot, None))).collect();
        waiting.sort_by_key(|&(slot, _)| slot);
        for (slot, block) in waiting {
            match block {
                Some(block) => self.execute_whole(&block),
                None => drop(self.advance_incoming(slot)),
            }
        }
    }

    fn execute_whole(&mut self, block: &Block) {
        let (header, body) = (block.header(), block.body());
        let Some(mut draft) = self.ledger.begin(header.parent) else { return };
        let valid = draft.height() == header.height
            && header.parent.slot < header.slot
            && self.ledger.apply_all(&mut draft, body.ids(), body.transfers()).is_ok();
        self.blocks.set_standing(block.id(), if valid { Standing::Executed } else { Standing::Invalid });
        if valid {
            self.ledger.insert(draft, block);
            self.outbox.see(header.slot, body.ids());
            self.on_executed(block);
        }
    }

    /// Asks for the pieces of slices that should have been whole by now, each time of other peers.
    pub(crate) fn repair_pieces(&mut self) {
        if self.now < self.next_piece_repair {
            return;
        }
        // A slice of which too little came has no entry in `incoming` yet.
        let window = self.votor.ready_window();
        let slots =
            (self.ledger.tip().slot + 1).max(window.first() - 1)..=self.next_live_window(window).last();
        let requests: Vec<_> = slots
            .filter(|&slot| !self.is_doubtful(slot) && self.blocks.in_slot(slot).next().is_none())
            .filter_map(|slot| Some((slot, self.incoming.get(&slot).map_or(Some(0), |it| it.repair_from())?)))
            .flat_map(|(slot, start)| self.assembler.overdue(self.now, slot, start, self.timing.patience))
            .take(MAX_PIECE_REQUESTS)
            .collect();
        if requests.is_empty() {
            return;
        }
        self.next_piece_repair =
            self.now + self.timing.retry + self.timing.retry.mul_f32(self.rng.random()) / 2;
        self.effects.count(Counter::PieceRequests, requests.len());
        let peers = self.heard_peers();
        for request in requests {
            let drawn = peers.choose_multiple(&mut self.rng, PEERS_DRAWN).copied();
            if let Some(peer) = drawn.min_by_key(|&peer| self.presence.steps_to(peer)) {
                self.effects.send(peer, Message::WantPieces(request));
            }
        }
    }
}

/// Starts a block on `parent`, if that has been executed.
pub(crate) fn begin_on(parent: BlockId, ledger: &Ledger, blocks: &Blocks) -> Option<Making> {
    let draft = ledger.begin(parent)?;
    let header = if parent.slot == ledger.tip().slot { *ledger.tip() } else { blocks.header(parent)? };
    Some(Making::new(header, draft))
}
