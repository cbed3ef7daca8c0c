//! Lies told as relay, in repairs, and to validators that restart.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewater_chain::{Aggregate, Finality, Hash, Header, SignedVote, Slot, ValidatorId, Vote, Window};
use tidewater_rotor::{BlockReply, BlockRequest, Parts, Piece, PieceRequest, PieceSet};
use tidewater_scenario::lie::{Lie, Role};
use tidewater_validator::{Ask, Command, Message, Reminder, Time, Welcome};

use super::plot::{Fate, Plot, send};
use super::slices::spoil;
use super::voter::invented;

const FLOOD_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Peer {
    /// Each validator's first and latest vote that we heard.
    heard: BTreeMap<ValidatorId, [SignedVote; 2]>,
    next_flood: Time,
    spared_by_storm: (Window, Vec<ValidatorId>),
}

impl Peer {
    pub(super) fn remember(&mut self, from: ValidatorId, votes: &[SignedVote]) {
        if let Some(&vote) = votes.last() {
            self.heard.entry(from).or_insert([vote; 2])[1] = vote;
        }
    }

    /// Forwards an accomplice's piece to those whom its storm spares, beyond any allowance.
    pub(super) fn relay_for_storm(
        &mut self,
        plot: &Plot,
        from: ValidatorId,
        piece: &Piece,
        out: &mut Vec<Command>,
    ) {
        let slot = piece.slice.header.slot;
        if plot.lie == Lie::RepairStorm && plot.is_liar(from) {
            if self.spared_by_storm.0 != Window::of(slot) {
                self.spared_by_storm = (Window::of(slot), plot.spared_by_storm(slot));
            }
            send(&self.spared_by_storm.1, vec![Message::Piece(Box::new(piece.clone()))], out);
        }
    }

    /// Understates or overstates the chain, or says that the asker has forgotten a vote.
    pub(super) fn on_welcome(
        &self,
        plot: &mut Plot,
        slot: Slot,
        to: &[ValidatorId],
        mut welcome: Box<Welcome>,
    ) -> Fate {
        if plot.lie_as(Role::Peer, slot) == Some(Lie::FalseWelcome) {
            let heard = to.first().and_then(|asker| self.heard.get(asker));
            let signers = plot.committee().signers(to.iter().copied());
            let reminder =
                |SignedVote { vote, signature }| Reminder { vote, voters: Aggregate { signers, signature } };
            match plot.rng.random_range(0..6) {
                0 => {
                    *welcome = Welcome {
                        finalized: 0,
                        certified: 0,
                        voted: 0,
                        voting: true,
                        forgotten: None,
                        ..*welcome
                    }
                }
                1 => (welcome.certified, welcome.voted) = (Slot::MAX, Slot::MAX),
                2 => (welcome.finalized, welcome.certified) = (slot + 1000, slot + 1000),
                3 => welcome.forgotten = Some(reminder(plot.signer.sign_vote(Vote::Skip(slot + 1)))),
                4 => welcome.forgotten = heard.map(|votes| reminder(votes[plot.rng.random_range(0..2)])),
                _ => welcome.forgotten = None,
            }
        }
        Fate::Send(Message::Welcome(welcome))
    }

    /// Asks one peer for the whole of the last final block twice over, and for much that does not exist.
    pub(super) fn flood(&mut self, now: Time, plot: &mut Plot, tip: &Header, out: &mut Vec<Command>) {
        if now < self.next_flood {
            return;
        }
        self.next_flood = now + FLOOD_INTERVAL;
        if plot.lie_as(Role::Peer, tip.slot + 1) != Some(Lie::Flood) {
            return;
        }
        let Some(victim) = plot.committee().ids().choose(&mut plot.rng).filter(|&id| id != plot.me) else {
            return;
        };
        let (block, far) = (tip.id(&plot.chain().id()), Slot::MAX - plot.rng.random_range(0..20));
        let segments = (0..2).flat_map(|_| 0..=(tip.transfers / 256) as u16);
        let wants = segments.map(|segment| BlockRequest::Segment { block, segment, chunks: u32::MAX });
        let nonsense = [tip.slot / 2, far].map(|slot| BlockRequest::Header(invented(slot)));
        let mut requests: Vec<_> = wants.chain(nonsense).map(Message::WantBlock).collect();
        for slot in [tip.slot + 1, far] {
            requests.push(Message::WantPieces(PieceRequest { slot, slice: 0, held: PieceSet::default() }));
            requests.push(Message::Ask(Ask { finalized: 0, from: slot, held: Vec::new() }));
            requests.push(Message::Votes(vec![plot.signer.sign_vote(Vote::Final(slot.max(1 << 30)))]));
        }
        requests.extend([0, plot.rng.random_range(0..=tip.height), far].map(Message::WantFinality));
        requests.extend([
            Message::Pong { stamp: far, banned: true, voting: true },
            Message::Block(BlockReply::Header(*tip)),
        ]);
        send(&[victim], requests, out);
    }
}

pub(super) fn on_relayed(plot: &mut Plot, mut piece: Box<Piece>) -> Fate {
    let slot = piece.slice.header.slot;
    match plot.lie_as(Role::Relay, slot) {
        Some(Lie::DropPieces) if plot.draw(slot, 3) == 0 => return Fate::Favour(slot, Message::Piece(piece)),
        Some(Lie::DropPieces | Lie::RepairStorm) => return Fate::Drop,
        Some(Lie::CorruptPieces) => *piece = piece.altered(|parts| corrupt(plot, parts)),
        _ => {}
    }
    Fate::Send(Message::Piece(piece))
}

/// Changes one field, for no byte of a piece may be left unauthenticated.
fn corrupt(plot: &mut Plot, piece: &mut Parts) {
    match plot.rng.random_range(0..8) {
        0 => piece.index ^= 1,
        1 => piece.slice.header.last ^= true,
        2 => piece.slice.header.index ^= 1,
        3 => piece.path[0][0] ^= 1,
        4 => piece.slice.signature.0[0] ^= 1,
        5 => {
            // As many pieces as before, or the path would not parse.
            let header = &mut piece.slice.header;
            (header.needed, header.spare) = (header.needed + 1, header.spare - 1);
        }
        _ => spoil(piece),
    }
}

pub(super) fn on_served(plot: &mut Plot, present: Slot, mut message: Message) -> Fate {
    let slot = match &message {
        Message::RepairedPiece(piece) => piece.slice.header.slot,
        Message::Block(BlockReply::Path { block, .. } | BlockReply::Chunk { block, .. }) => block.slot,
        _ => present,
    };
    match (plot.lie_as(Role::Peer, slot), &mut message) {
        (Some(Lie::WithholdRepair), Message::Block(BlockReply::Header(_) | BlockReply::Path { .. })) => {}
        (Some(Lie::WithholdRepair | Lie::RepairStorm), _) => return Fate::Drop,
        (Some(Lie::FalseRepair), message) => falsify(plot, message),
        _ => {}
    }
    Fate::Send(message)
}

fn falsify(plot: &mut Plot, message: &mut Message) {
    match message {
        Message::RepairedPiece(piece) => **piece = piece.altered(|parts| corrupt(plot, parts)),
        // Mostly true, or nobody would come for the rest.
        Message::Block(BlockReply::Header(header)) if plot.rng.random_ratio(1, 4) => header.transfers += 1,
        Message::Block(BlockReply::Path { path, .. }) if plot.rng.random() => path.push(Hash::ZERO),
        Message::Block(BlockReply::Chunk { transfers, .. }) => match plot.rng.random_range(0..3) {
            0 => drop(transfers.pop()),
            1 => transfers.iter_mut().for_each(|transfer| transfer.signature.0[0] ^= 1),
            _ => transfers.iter_mut().for_each(|transfer| transfer.payment.amount ^= 2),
        },
        Message::Finality(finality) => {
            let (Finality::OneRound(named) | Finality::TwoRounds { notarization: named, .. }) =
                &mut **finality
            else {
                return;
            };
            named.claim = tidewater_chain::Claim::FastFinal(invented(named.claim.slot()));
            **finality = Finality::OneRound(named.clone());
        }
        _ => {}
    }
}
