//! Lies told as witness, and the orders by which a leader that splits its slot directs its accomplices.

use std::collections::BTreeMap;

use tidewater_chain::{
    Aggregate, BlockId, Certificate, Claim, Hash, Slot, ValidatorId, ValidatorIndex, Vote, VoteSignature,
    word_digest,
};
use tidewater_scenario::lie::{Lie, Role};
use tidewater_validator::{Command, Message, SealedHeader};

use super::plot::{Fate, Plot, send};
use super::voter::offset;

const MAX_ORDERS: usize = 64;

/// Tells an accomplice to pass on a block's seal, or a slice's pieces, to one side and to nobody else.
pub(super) struct Order {
    /// The block, or the slot and root of the slice.
    pub(super) subject: BlockId,
    pub(super) side: Vec<ValidatorId>,
    /// It is to send that side a notar vote for the block too.
    pub(super) with_vote: bool,
}

impl Order {
    /// Liars have only the validators' messages, so an order travels as a certificate that no vote is in.
    pub(super) fn to_message(&self) -> Message {
        let claim = if self.with_vote { Claim::Notar } else { Claim::NotarFallback }(self.subject);
        let side =
            Aggregate { signers: self.side.iter().copied().map(ValidatorIndex).collect(), signature: BLANK };
        Message::Certificate(Box::new(Certificate { claim, votes: Some(side), fallback_votes: None }))
    }

    fn from_certificate(certificate: &Certificate) -> Option<Self> {
        let side = certificate.votes.as_ref().filter(|votes| votes.signature == BLANK)?;
        let (Claim::Notar(subject) | Claim::NotarFallback(subject)) = certificate.claim else { return None };
        let with_vote = certificate.claim == Claim::Notar(subject);
        Some(Self { subject, side: side.signers.iter().map(|bit| bit.0).collect(), with_vote })
    }
}

const BLANK: VoteSignature = VoteSignature([0; 96]);

#[derive(Default)]
pub(super) struct Witness {
    sides: BTreeMap<BlockId, Vec<ValidatorId>>,
}

impl Witness {
    /// Acts on a message from a liar, who may be ourselves. Says whether it was an order, or came under one.
    pub(super) fn obey(&mut self, plot: &Plot, message: &Message, out: &mut Vec<Command>) -> bool {
        let (subject, passed_on) = match message {
            Message::Certificate(certificate) => {
                return Order::from_certificate(certificate).map(|it| self.take(plot, it, out)).is_some();
            }
            Message::Seal(seal) => (seal.header.id(&plot.chain().id()), plot.word(**seal)),
            Message::Relay { piece, .. } => {
                let header = &piece.slice.header;
                (BlockId { slot: header.slot, hash: header.root }, Message::Piece(piece.clone()))
            }
            _ => return false,
        };
        self.sides.get(&subject).map(|side| send(side, vec![passed_on], out)).is_some()
    }

    fn take(&mut self, plot: &Plot, Order { subject, mut side, with_vote }: Order, out: &mut Vec<Command>) {
        side.retain(|&peer| peer != plot.me);
        if with_vote {
            send(&side, vec![Message::Votes(vec![plot.signer.sign_vote(Vote::Notar(subject))])], out);
        }
        if self.sides.len() >= MAX_ORDERS {
            self.sides.pop_first();
        }
        self.sides.insert(subject, side);
    }

    /// Whether we have orders for `slot`, so that the validator inside must say nothing of its seals.
    pub(super) fn has_orders(&self, slot: Slot) -> bool {
        self.sides.keys().any(|subject| subject.slot == slot)
    }
}

/// What becomes of our word on another leader's seal. It is kept back wherever our votes are.
pub(super) fn on_word(plot: &Plot, seal: Box<SealedHeader>, mut signature: Box<VoteSignature>) -> Fate {
    let slot = seal.header.slot;
    match plot.lie_as(Role::Voter, slot) {
        // Honest leaders' blocks must then make do with the honest witnesses.
        _ if plot.lie == Lie::Example44 => return Fate::Drop,
        Some(Lie::WithholdVotes | Lie::EchoVotes) => return Fate::Drop,
        Some(Lie::SelectiveVotes) => return Fate::Favour(slot, Message::Witnessed(seal, signature)),
        Some(Lie::BadSignatures) => *signature = plot.signer.attest(0, &Hash::ZERO),
        Some(Lie::CancellingSignatures) => offset(plot, &mut signature),
        _ => {}
    }
    Fate::Send(Message::Witnessed(seal, signature))
}

/// What becomes of a sum of words. It is kept back or forged wherever our certificates are.
pub(super) fn on_sum(plot: &Plot, seal: Box<SealedHeader>, mut sum: Box<Aggregate>) -> Fate {
    let slot = seal.header.slot;
    match plot.lie_as(Role::Voter, slot) {
        Some(Lie::WithholdVotes | Lie::EchoVotes | Lie::Example44) => return Fate::Drop,
        Some(Lie::SelectiveVotes) => return Fate::Favour(slot, Message::Words(seal, sum)),
        Some(Lie::ForgedCertificates) => {
            sum.signature = plot.signer.attest(
                seal.header.slot,
                &word_digest(&plot.chain().id(), seal.header.id(&plot.chain().id())),
            );
            // That verifies, and lacks only the stake.
            if slot.is_multiple_of(2) {
                sum.signers = plot.committee().signers([plot.me]);
            }
        }
        _ => {}
    }
    Fate::Send(Message::Words(seal, sum))
}
