//! Blocks that no honest leader would make. Most are valid, so that they become final and must be logged, served and archived.

use bytes::Bytes;
use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_chain::{Batch, Block, Body, Header, MAX_NUMBERING_AGE, Slot, Transfer};
use tidewater_ledger::{Draft, Ledger};
use tidewater_rotor::{Basis, CodedSlice, Contents, MAX_PIECE_BYTES, MAX_SLICES, Packer, Piece, Redundancy};

use super::fields::{Dice, Mangle, overwrite};
use crate::plot::Plot;

/// So many fit any slice.
const MOST_IN_A_SLICE: usize = 600;

/// A block, and the pieces of each of its slices.
pub(super) struct Odd {
    pub(super) block: Block,
    pub(super) slices: Vec<Vec<Piece>>,
}

/// Makes a block of `slot`, of some of `transfers`. `draft` has the state after `parent`, and then has the block's.
pub(super) fn make(
    (slot, parent): (Slot, &Header),
    transfers: &[Transfer],
    (ledger, draft): (&Ledger, &mut Draft),
    plot: &Plot,
    dice: &mut Dice,
) -> Odd {
    let (chain_id, parent_id) = (plot.chain().id(), parent.id(&plot.chain().id()));
    let count = if dice.one_in(40) { MAX_SLICES } else { dice.pick(&[1, 1, 2, 3, 5]) };
    let is_alone = dice.one_in(4);
    let first = if is_alone { dice.pick(&[0, 1, MAX_SLICES - count]).min(MAX_SLICES - count) } else { 0 };
    let (mut body, mut slices, mut clock_ms) = (Body::default(), Vec::new(), parent.time.unix_ms);
    // Half of the blocks have one slice whose payload or header is changed, which mostly makes them void.
    let spoiled = dice.one_in(2).then(|| first + dice.below(count.into()) as u8);
    for index in first..first + count {
        let last = index + 1 == first + count;
        let hints =
            [Basis::Unknown, Basis::On(parent_id), Basis::AloneOn(parent_id), Basis::On(parent.parent)];
        let basis = match (last, is_alone) {
            (true, true) => Basis::AloneOn(parent_id),
            (true, false) => Basis::On(parent_id),
            (false, _) => dice.pick(&hints),
        };
        let wanted = if count > 5 { dice.below(2) } else { dice.pick(&[0, 1, 1, 3, 9, 9, MOST_IN_A_SLICE]) };
        let proposed = (0..wanted).filter_map(|_| transfers.get(dice.below(transfers.len())).copied());
        let batch = Batch::new(&chain_id, proposed.collect());
        if last || !is_alone {
            let failed = ledger.sift(draft, batch.ids(), batch.transfers(), []);
            body.extend(&batch.without(&failed));
        }
        clock_ms.mangle(dice);
        let mut payload = payload(basis, clock_ms, batch.transfers(), ledger, dice);
        let in_header = (spoiled == Some(index)).then(|| dice.one_in(3));
        if in_header == Some(false) {
            overwrite(&mut payload, dice);
        }
        slices.push(pieces((slot, index, last), payload, in_header == Some(true), plot, dice));
    }
    let time = plot.chain().time_after(parent, slot, clock_ms);
    let counted = if is_alone { 1 } else { count.into() };
    Odd { block: Block::seal_at(&chain_id, slot, parent, time, counted, body), slices }
}

fn payload(basis: Basis, clock_ms: u64, transfers: &[Transfer], ledger: &Ledger, dice: &mut Dice) -> Vec<u8> {
    let age = dice.pick(&[0, 0, 1, 2, 2, 5, MAX_NUMBERING_AGE - 8, MAX_NUMBERING_AGE - 2]);
    let height = ledger.tip().height.saturating_sub(age);
    let (mut packer, numbering) = (Packer::new(height), ledger.numbering(height).filter(|_| !dice.one_in(4)));
    transfers.iter().for_each(|transfer| packer.push(transfer, numbering.as_ref()));
    let mut payload = Contents::payload(basis, clock_ms, packer);
    // Zeros at the end change nothing but the shape of the code.
    if dice.one_in(60) {
        payload.resize(payload.len().max(dice.below(128 * MAX_PIECE_BYTES + 1)), 0);
    }
    payload
}

fn pieces(
    (slot, index, last): (Slot, u8, bool),
    payload: Vec<u8>,
    changes_header: bool,
    plot: &Plot,
    dice: &mut Dice,
) -> Vec<Piece> {
    let redundancy = Redundancy::from_percent(dice.rng.random_range(150..=200));
    let coded = CodedSlice::encode(slot, index, last, payload, redundancy, &*plot.signer);
    let mut pieces = Vec::from_iter((0..coded.total()).map(|index| coded.piece(index)));
    let mut header = coded.slice().header;
    if changes_header {
        header.mangle(dice);
        let is_ours = header.slot < 1 << 40 && plot.chain().leader(header.slot) == plot.me;
        // Any other would be a forgery, and its sender would not be listened to again.
        let is_legal = header.index < MAX_SLICES
            && (8..=128).contains(&header.needed)
            && (header.needed.div_ceil(2).max(24)..=header.needed.max(24)).contains(&header.spare)
            && (2..=MAX_PIECE_BYTES).contains(&header.piece_bytes.into())
            && header.piece_bytes.is_multiple_of(2);
        if is_ours && is_legal {
            let fit = |place: usize| {
                let mut data = pieces.get(place).map_or(Vec::new(), |piece| piece.data.to_vec());
                data.resize(header.piece_bytes.into(), 0);
                Bytes::from(data)
            };
            pieces = Piece::sign_all(header, &Vec::from_iter((0..header.pieces()).map(fit)), &*plot.signer);
        }
    }
    pieces.shuffle(&mut dice.rng);
    pieces.truncate(usize::from(pieces[0].slice.header.needed) + 2);
    pieces
}
