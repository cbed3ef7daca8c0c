//! Collects the pieces of live slices: the white paper's Blokstor (Definition 10).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_chain::{Evidence, SignedSlice, Slot, TRANSFER_BYTES, Verifier};

use crate::reed_solomon::Shape;
use crate::{CodedSlice, Piece, PieceRequest, PieceSet, Rebuild, Time, reed_solomon};

/// The most slices in a slot.
pub const MAX_SLICES: u8 = 192;

/// The most that a leader can make us hold for a slot: a full block that could not be packed, and some to spare.
fn most_slot_bytes(block_limit: usize) -> usize {
    block_limit * (TRANSFER_BYTES + 8) + 686_592
}

/// A repair sends two pieces beyond what is needed, and one more for each this many, so that a little loss does not cost
/// another round trip.
const PIECES_PER_SPARE: usize = 16;

/// How a piece came.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Via {
    /// From the slot's leader, who asks us to forward it.
    Leader,
    /// From a relay.
    Relay,
    /// In answer to a request.
    Repair,
}

/// How well a slot's relays did, as seen from here.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Arrivals {
    /// The distinct pieces that came without repair, ours to relay included.
    pub relayed: usize,
    /// The pieces that its slices have.
    pub total: usize,
}

/// What came of a genuine piece.
#[derive(Debug, Default)]
pub struct Accepted {
    /// It was ours to relay, and should be forwarded to all.
    pub forward: bool,
    /// It was the last one needed.
    pub rebuild: Option<Rebuild>,
}

/// Why a piece was not taken.
#[derive(Debug)]
pub enum Refusal {
    /// Out of range, over a limit, or part of an equivocation that is already known.
    Unwanted,
    /// The leader did not sign the header that it leads to. Correct peers check before they send, so the sender is faulty.
    Forged,
    /// The leader has signed something that conflicts with it.
    Equivocation(Box<Evidence>),
}

#[derive(Debug)]
enum Stage {
    Collecting(Vec<Piece>),
    /// Being rebuilt, or found not to be a codeword.
    Collected,
    Rebuilt(CodedSlice),
}

#[derive(Debug)]
struct Slice {
    signed: SignedSlice,
    held: PieceSet,
    relayed: PieceSet,
    forwarded: PieceSet,
    stage: Stage,
    first_piece_at: Time,
}

#[derive(Debug, Default)]
struct Assembly {
    slices: BTreeMap<u8, Slice>,
    bytes: usize,
    forwarded: usize,
    equivocated: bool,
    latest_piece_at: Time,
}

/// The slices of the slots that are live.
#[derive(Debug)]
pub struct Assembler {
    slots: BTreeMap<Slot, Assembly>,
    live: RangeInclusive<Slot>,
    relay_allowance: usize,
    slot_bytes: usize,
}

impl Assembler {
    /// The most that it holds for one slot.
    pub fn slot_bytes(&self) -> usize {
        self.slot_bytes
    }

    /// An assembler that forwards at most `relay_allowance` pieces a slot, of blocks up to `block_limit`. No slot is live yet.
    pub fn new(relay_allowance: usize, block_limit: usize) -> Self {
        reed_solomon::prepare();
        Self {
            slots: BTreeMap::new(),
            live: RangeInclusive::new(1, 0),
            relay_allowance,
            slot_bytes: most_slot_bytes(block_limit),
        }
    }

    /// How many slots it keeps pieces of.
    pub fn footprint(&self) -> usize {
        self.slots.len()
    }

    /// Takes pieces of these slots only, and forgets earlier ones. The start never moves back, or a piece could be
    /// relayed twice.
    pub fn set_live(&mut self, live: RangeInclusive<Slot>) {
        self.live = *live.start().max(self.live.start())..=*live.end();
        self.slots.retain(|slot, _| slot >= self.live.start());
    }

    /// Whether pieces of `slot` are taken.
    pub fn is_live(&self, slot: Slot) -> bool {
        self.live.contains(&slot)
    }

    /// Checks and keeps a piece.
    pub fn insert(
        &mut self,
        now: Time,
        piece: &Piece,
        via: Via,
        verifier: &dyn Verifier,
    ) -> Result<Accepted, Refusal> {
        let header = &piece.slice.header;
        if !self.live.contains(&header.slot) {
            return Err(Refusal::Unwanted);
        }
        let shape = Shape::of(piece).filter(|_| header.index < MAX_SLICES).ok_or(Refusal::Forged)?;
        let assembly = self.slots.entry(header.slot).or_default();
        assembly.admit(now, &piece.slice, shape, self.slot_bytes, verifier)?;
        let slice = assembly.slices.get_mut(&header.index).expect("it was just admitted");

        if via != Via::Repair {
            slice.relayed.insert(piece.index);
        }
        // A leader can sign one header in many ways, and we check only the first. The root vouches for a piece that
        // comes under another, but we do not pass that one on.
        let forward = via == Via::Leader
            && piece.slice.signature == slice.signed.signature
            && !slice.forwarded.contains(piece.index)
            && assembly.forwarded < self.relay_allowance;
        let needed = matches!(slice.stage, Stage::Collecting(_)) && !slice.held.contains(piece.index);
        if forward {
            slice.forwarded.insert(piece.index);
            assembly.forwarded += 1;
        }
        let mut rebuild = None;
        if needed {
            assembly.latest_piece_at = now;
            rebuild = slice.collect(piece, shape);
        }
        Ok(Accepted { forward, rebuild })
    }

    /// Counts among the [`Self::arrivals`] a relayed piece that came after its slice had enough, and was not checked.
    pub fn count_surplus(&mut self, slot: Slot, slice: u8, index: u8) {
        let slice = self.slots.get_mut(&slot).and_then(|assembly| assembly.slices.get_mut(&slice));
        if let Some(slice) = slice.filter(|slice| usize::from(index) < slice.signed.header.pieces()) {
            slice.relayed.insert(index);
        }
    }

    /// Keeps a slice that we rebuilt or made, to serve repairs from.
    pub fn keep(&mut self, now: Time, coded: CodedSlice) {
        let signed = *coded.slice();
        if self.live.contains(&signed.header.slot) {
            let slices = &mut self.slots.entry(signed.header.slot).or_default().slices;
            let slice = slices.entry(signed.header.index).or_insert_with(|| Slice::new(now, signed));
            if slice.signed.header == signed.header {
                slice.stage = Stage::Rebuilt(coded);
            }
        }
    }

    /// The slots that it has pieces of, in order.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.keys().copied()
    }

    /// How many pieces of the slices of `slot` have come from relays so far. Those that come after a slice is rebuilt still
    /// count. Any peer can raise the count, by sending pieces that were not its own to relay.
    pub fn arrivals(&self, slot: Slot) -> Arrivals {
        let slices = || self.slots.get(&slot).into_iter().flat_map(|assembly| assembly.slices.values());
        Arrivals {
            relayed: slices().map(|slice| slice.relayed.count()).sum(),
            total: slices().map(|slice| slice.signed.header.pieces()).sum(),
        }
    }

    /// When we first heard of the oldest slice that still lacks pieces, from `slot` on.
    pub fn incomplete_since(&self, slot: Slot) -> Option<Time> {
        let slices = self.slots.range(slot..).flat_map(|(_, assembly)| assembly.slices.values());
        slices.filter(|it| matches!(it.stage, Stage::Collecting(_))).map(|it| it.first_piece_at).min()
    }

    /// How many pieces it takes to rebuild the slices that were first heard of after `since`.
    pub fn needed_since(&self, since: Time) -> usize {
        let slices = self.slots.values().flat_map(|assembly| assembly.slices.values());
        slices.filter(|it| it.first_piece_at > since).map(|it| usize::from(it.signed.header.needed)).sum()
    }

    /// When the highest slice of `slot` so far was first heard of, and whether it is the last.
    pub fn latest_slice(&self, slot: Slot) -> Option<(Time, bool)> {
        let (_, slice) = self.slots.get(&slot)?.slices.last_key_value()?;
        Some((slice.first_piece_at, slice.signed.header.last))
    }

    /// When a piece that we needed last came for `slot`.
    pub fn latest_piece_at(&self, slot: Slot) -> Option<Time> {
        self.slots.get(&slot).map(|assembly| assembly.latest_piece_at)
    }

    /// Requests for the slices of `slot`, from index `start` on, that have been known of for `patience` and still
    /// lack pieces. A slice of which nothing came is known of from the next one that did.
    pub fn overdue(&self, now: Time, slot: Slot, start: u8, patience: Duration) -> Vec<PieceRequest> {
        let mut requests = Vec::new();
        let mut unseen = start;
        for (&index, slice) in
            self.slots.get(&slot).into_iter().flat_map(|assembly| assembly.slices.range(start..))
        {
            if now >= slice.first_piece_at + patience {
                requests.extend((unseen..index).map(|slice| PieceRequest {
                    slot,
                    slice,
                    held: PieceSet::default(),
                }));
                if matches!(slice.stage, Stage::Collecting(_)) {
                    requests.push(PieceRequest { slot, slice: index, held: slice.held });
                }
            }
            unseen = index + 1;
        }
        requests
    }

    /// The pieces that answer `request`. Of a slice that we cannot rebuild either, those that we have: where relays'
    /// datagrams are lost, each validator lacks different ones.
    pub fn answer(&self, request: &PieceRequest) -> Vec<Piece> {
        let slice = self.slots.get(&request.slot).and_then(|assembly| assembly.slices.get(&request.slice));
        let Some(Slice { stage, signed, .. }) = slice else { return Vec::new() };
        let short = usize::from(signed.header.needed).saturating_sub(request.held.count());
        let count = if short == 0 { 0 } else { short + 2 + short / PIECES_PER_SPARE };
        match stage {
            Stage::Rebuilt(coded) => {
                let lacking = (0..coded.total()).filter(|&index| !request.held.contains(index as u8));
                lacking.take(count).map(|index| coded.piece(index)).collect()
            }
            Stage::Collecting(pieces) => {
                // Only the signature that we checked is passed on.
                let lacking = pieces.iter().filter(|it| !request.held.contains(it.index));
                lacking.take(count).map(|piece| piece.signed_with(signed.signature)).collect()
            }
            Stage::Collected => Vec::new(),
        }
    }
}

impl Assembly {
    fn conflict_with(&self, signed: &SignedSlice) -> Option<Evidence> {
        // The highest slice is the only one that can be marked last, or lie beyond one that is.
        let rivals =
            self.slices.get(&signed.header.index).into_iter().chain(self.slices.values().next_back());
        rivals.map(|held| Evidence::Slices([held.signed, *signed])).find(Evidence::conflicts)
    }

    /// Either the leader or the peer who sent `signed` is at fault.
    fn accuse(&mut self, signed: &SignedSlice, evidence: Evidence, verifier: &dyn Verifier) -> Refusal {
        self.equivocated = verifier.check_slice(signed);
        if self.equivocated { Refusal::Equivocation(Box::new(evidence)) } else { Refusal::Forged }
    }

    /// Makes sure that `signed` has the header that we keep at its index.
    fn admit(
        &mut self,
        now: Time,
        signed: &SignedSlice,
        shape: Shape,
        most_bytes: usize,
        verifier: &dyn Verifier,
    ) -> Result<(), Refusal> {
        let known = self.slices.get(&signed.header.index).map(|slice| &slice.signed);
        if known.is_some_and(|known| known.header == signed.header) {
            return Ok(());
        }
        match self.conflict_with(signed) {
            Some(evidence) if !self.equivocated => return Err(self.accuse(signed, evidence, verifier)),
            None if self.bytes + shape.payload_bytes() <= most_bytes => {}
            _ => return Err(Refusal::Unwanted),
        }
        if !verifier.check_slice(signed) {
            return Err(Refusal::Forged);
        }
        self.bytes += shape.payload_bytes();
        self.slices.insert(signed.header.index, Slice::new(now, *signed));
        Ok(())
    }
}

impl Slice {
    fn new(now: Time, signed: SignedSlice) -> Self {
        let none = PieceSet::default();
        Self {
            signed,
            held: none,
            relayed: none,
            forwarded: none,
            stage: Stage::Collecting(Vec::new()),
            first_piece_at: now,
        }
    }

    fn collect(&mut self, piece: &Piece, shape: Shape) -> Option<Rebuild> {
        let Stage::Collecting(pieces) = &mut self.stage else { return None };
        self.held.insert(piece.index);
        pieces.push(piece.clone());
        if pieces.len() < shape.needed {
            return None;
        }
        let pieces = std::mem::take(pieces);
        self.stage = Stage::Collected;
        Some(Rebuild { slice: self.signed, shape, pieces })
    }
}
