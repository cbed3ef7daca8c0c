//! From finality to receipts, the ledger and the log, one block at a time and in order.

use std::sync::Arc;

use tidewater_chain::{Block, BlockId, Finality, Height, Record};

use crate::{Command, Halt, Note, Validator};

/// How many committed blocks are remembered in case better certificates form for them.
const UPGRADABLE_BLOCKS: usize = 32;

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
}

impl Validator {
    pub(crate) fn on_finalized(&mut self, finality: Finality) {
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
            self.committed.push_front(Committed { block: block.id(), height: block.header().height });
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
