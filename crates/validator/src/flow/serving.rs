//! Answers peers' requests for repair, within a budget.

use tidewater_chain::{Block, Height, ValidatorId};
use tidewater_rotor::{BlockReply, BlockRequest, PieceRequest};

use crate::parts::blocks::Standing;
use crate::{Answer, Command, Counter, Message, Query, Recipients, Validator};

/// What a request is charged besides its answer, so that a flood of small ones is bounded too: at 24 MB/s, to 6,000
/// requests or 750 reads of the disk a second.
const REQUEST_COST_BYTES: usize = 4_000;
const READ_COST_BYTES: usize = 32_000;

/// What reading and hashing a transfer is charged.
const READ_TRANSFER_COST_BYTES: usize = 40;

impl Validator {
    /// Whether to answer `peer` about votes and certificates. That has a budget of its own, for the chain may hang on it
    /// just when repair has used up the other.
    pub(crate) fn may_inform(&mut self, peer: ValidatorId) -> bool {
        let allowed = self.vote_budget.allows(self.now, peer);
        if allowed {
            self.vote_budget.charge(self.now, peer, 1);
        }
        allowed
    }

    /// Whether to answer a request for repair from `peer`, who is charged for it.
    fn may_serve(&mut self, peer: ValidatorId) -> bool {
        let allowed = self.budget.allows(self.now, peer);
        match allowed {
            true => self.budget.charge(self.now, peer, REQUEST_COST_BYTES),
            false => self.effects.count(Counter::RepairsRefused, 1),
        }
        allowed
    }

    fn serve(&mut self, peer: ValidatorId, messages: Vec<Message>) {
        let bytes = messages.iter().map(Message::size).sum();
        self.budget.charge(self.now, peer, bytes);
        self.effects.count(Counter::RepairBytes, bytes);
        self.effects.send_all(Recipients::One(peer), messages);
    }

    pub(crate) fn serve_pieces(&mut self, peer: ValidatorId, request: &PieceRequest) {
        if self.may_serve(peer) {
            let pieces = self.assembler.answer(request);
            self.serve(
                peer,
                pieces.into_iter().map(|piece| Message::RepairedPiece(Box::new(piece))).collect(),
            );
        }
    }

    pub(crate) fn serve_block(&mut self, peer: ValidatorId, request: BlockRequest) {
        if !self.may_serve(peer) {
            return self.refuse(peer, request);
        }
        let id = request.block();
        let held = self.blocks.get(id).filter(|&(_, standing)| standing != Standing::Invalid);
        match held.map(|(block, _)| block.clone()).or_else(|| self.library.get(self.now, id)) {
            Some(block) => self.serve_from(&block, peer, &request),
            None if id.slot <= self.ledger.tip().slot && self.library.wait(peer, request) => {
                self.load(peer, Query::Block(id));
            }
            None => {}
        }
    }

    fn refuse(&mut self, peer: ValidatorId, request: BlockRequest) {
        if let BlockRequest::Segment { block, segment, .. } = request {
            self.reply_briefly(peer, Message::Block(BlockReply::Busy { block, segment }));
        }
    }

    pub(crate) fn reply_briefly(&mut self, peer: ValidatorId, message: Message) {
        if self.word_budget.allows(self.now, peer) {
            self.word_budget.charge(self.now, peer, 1);
            self.effects.send(peer, message);
        }
    }

    pub(crate) fn serve_finality(&mut self, peer: ValidatorId, from: Height) {
        if from <= self.ledger.tip().height && self.may_serve(peer) {
            self.load(peer, Query::Proofs { from, peer });
        }
    }

    fn load(&mut self, peer: ValidatorId, query: Query) {
        self.budget.charge(self.now, peer, READ_COST_BYTES);
        self.effects.push(Command::Load(query));
    }

    pub(crate) fn on_loaded(&mut self, query: Query, answer: Answer) {
        match (query, answer) {
            (Query::Block(id), Answer::Block(block)) if block.id() == id => {
                self.blocks.swap(&block);
                let waiting = self.library.on_loaded(self.now, id, Some(block.clone()));
                if let Some(&(cause, _)) = waiting.first() {
                    self.budget.charge(self.now, cause, block.body().ids().len() * READ_TRANSFER_COST_BYTES);
                }
                waiting.iter().for_each(|(peer, request)| self.serve_from(&block, *peer, request));
            }
            (Query::Block(id), _) => drop(self.library.on_loaded(self.now, id, None)),
            (Query::Proofs { peer, .. }, Answer::Proofs(proofs)) => {
                self.serve(
                    peer,
                    proofs.into_iter().map(|finality| Message::Finality(Box::new(finality))).collect(),
                );
            }
            (Query::Proofs { .. }, _) => {}
        }
    }

    fn serve_from(&mut self, block: &Block, peer: ValidatorId, request: &BlockRequest) {
        self.serve(peer, request.answer(block).into_iter().map(Message::Block).collect());
    }
}
