//! From finality to receipts, the ledger and the log, one block at a time and in order.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use tidewater_chain::{Block, BlockId, Finality, Height, Record};

use crate::{Command, Halt, Message, Note, Recipients, Time, Validator};

/// How many committed blocks are remembered in case better certificates form for them.
const UPGRADABLE_BLOCKS: usize = 32;

/// How often we ask for a block's one-round certificate, and how many peers each time.
const ONE_ROUND_ASKS: u8 = 5;
const ONE_ROUND_PEERS: usize = 2;

/// A block that has been announced final, and that the ledger takes next.
#[derive(Debug)]
pub(crate) struct Unapplied {
    block: Arc<Block>,
    finality: Option<Finality>,
}

/// A recent final block that has no one-round certificate in the log.
#[derive(Debug)]
pub(crate) struct Committed {
    block: BlockId,
    height: Height,
    /// When to ask whether others have one, and how many more times.
    ask_at: Time,
    asks_left: u8,
}

impl Validator {
    pub(crate) fn on_finalized(&mut self, finality: Finality) {
        self.gauge_stall();
        self.pacemaker.on_finalized(self.now);
        self.prove(finality);
        self.move_live_slots();
    }

    /// Takes verified certificates.
    pub(crate) fn prove(&mut self, finality: Finality) {
        let Some(block) = finality.block() else { return };
        match self.committed.iter().position(|committed| committed.block == block) {
            Some(place) => {
                let height = self.committed[place].height;
                if matches!(finality, Finality::OneRound(_)) {
                    self.committed.remove(place);
                }
                self.effects.write(Record::Upgrade { height, finality });
            }
            None => self.blocks.prove(block, finality),
        }
    }

    /// Others may have made a one-round certificate from votes that never reached us. To be called on every tick.
    pub(crate) fn seek_one_round(&mut self) {
        for committed in self.committed.iter_mut().filter(|it| it.asks_left > 0 && self.now >= it.ask_at) {
            (committed.ask_at, committed.asks_left) =
                (self.now + self.timing.patience, committed.asks_left - 1);
            let some = self.peers.choose_multiple(&mut self.rng, ONE_ROUND_PEERS).copied().collect();
            self.effects.send_all(Recipients::Many(some), vec![Message::WantOneRound(committed.block.slot)]);
        }
    }

    pub(crate) fn commit_next(&mut self) {
        if let Some((block, proof)) = self.blocks.next_final(&self.chain.id(), self.ledger.tip()) {
            let finality = proof.descendants.is_empty().then(|| proof.finality.clone());
            self.effects.push(Command::Final { block: block.clone(), proof: Arc::new(proof) });
            self.unapplied = Some(Unapplied { block, finality });
        }
    }

    pub(crate) fn apply_committed(&mut self) {
        let Some(Unapplied { block, finality }) = self.unapplied.take() else { return };
        if let Err(rejection) = self.ledger.finalize(&block) {
            self.halted = true;
            return self.effects.push(Command::Halt(Halt { block: block.id(), rejection }));
        }
        if !matches!(finality, Some(Finality::OneRound(_))) {
            self.committed.truncate(UPGRADABLE_BLOCKS - 1);
            self.committed.push_front(Committed {
                block: block.id(),
                height: block.header().height,
                ask_at: self.now + self.timing.patience,
                asks_left: ONE_ROUND_ASKS,
            });
        }
        self.effects.write(Record::Final { block: block.clone(), finality });
        // Without a vote for this block we could not vote for the rest of its window (Algorithm 2, line 10). One that
        // was fetched has only now been executed, with all its ancestors in the log.
        self.votor.on_block(block.id(), block.header().parent);
        let expired = self.outbox.on_final(&block);
        if !expired.is_empty() {
            self.effects.note(Note::Expired(expired));
        }
        self.blocks.advance(block.id().slot);
        self.library.on_final(block);
        self.move_live_slots();
        self.execute_waiting();
        self.leadership.wake();
    }
}
