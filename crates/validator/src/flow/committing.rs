//! From finality to receipts, the ledger and the log, one block at a time and in order.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tidewater_chain::{Block, BlockId, Finality, Height, Record, Signers, ValidatorId};

use crate::{Command, Halt, Message, Recipients, Time, Validator};

/// How many committed blocks are remembered in case better certificates form for them.
const UPGRADABLE_BLOCKS: usize = 32;

/// How often we ask for a block's one-round certificate, and how many peers each time. Few may have it, so nobody is
/// asked twice while there are others.
const ONE_ROUND_ASKS: usize = 5;
const ONE_ROUND_PEERS: usize = 3;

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
    /// When to ask whether others have one, and whom, in order.
    ask_at: Time,
    to_ask: Vec<ValidatorId>,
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
        for committed in self.committed.iter_mut().filter(|it| !it.to_ask.is_empty() && self.now >= it.ask_at)
        {
            committed.ask_at = self.now + self.timing.patience;
            let some: Signers = committed.to_ask.drain(..ONE_ROUND_PEERS).collect();
            self.effects.send_all(
                Recipients::Many(some.iter().collect()),
                vec![Message::WantOneRound(committed.block.slot)],
            );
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
            // After two rounds the certificate may be on its way. If a descendant has overtaken it, it is not.
            let wait = if finality.is_some() { self.timing.patience } else { Duration::ZERO };
            let count = ONE_ROUND_ASKS * ONE_ROUND_PEERS;
            let drawn: Vec<_> = self.peers.choose_multiple(&mut self.rng, count).copied().collect();
            self.committed.truncate(UPGRADABLE_BLOCKS - 1);
            self.committed.push_front(Committed {
                block: block.id(),
                height: block.header().height,
                ask_at: self.now + wait,
                to_ask: drawn.into_iter().cycle().take(count).collect(),
            });
        }
        self.effects.write(Record::Final { block: block.clone(), finality });
        // Without a vote for this block we could not vote for the rest of its window (Algorithm 2, line 10). One that
        // was fetched has only now been executed, with all its ancestors in the log.
        self.votor.on_block(block.id(), block.header().parent);
        self.outbox.on_final(&block);
        self.blocks.advance(block.id().slot);
        self.library.on_final(block);
        self.move_live_slots();
        self.execute_waiting();
        self.review_outbox();
        self.leadership.wake();
    }
}
