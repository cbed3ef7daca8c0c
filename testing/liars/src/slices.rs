//! The slices that a lying leader makes.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use tidewater_chain::{AccountNumber, AccountNumbers, Address, Hash, Height, Slot, Transfer, UnixMs};
use tidewater_ledger::Ledger;
use tidewater_rotor::{Basis, CodedSlice, Contents, Packer, Parts, Piece, Redundancy};
use tidewater_validator::Job;

use super::plot::Plot;

/// A slice with more transfers than this may be full, so one makes way for a bad one.
const SURELY_NOT_FULL: usize = 100;

/// A slice before it is coded.
#[derive(Debug, Clone)]
pub(super) struct Slice {
    pub(super) slot: Slot,
    pub(super) index: u8,
    pub(super) last: bool,
    pub(super) basis: Basis,
    pub(super) clock_ms: UnixMs,
    pub(super) transfers: Vec<Transfer>,
    /// How many of the last of them are bad ones of our own.
    pub(super) planted: usize,
    /// The chain's id, if they go as halves.
    pub(super) halving: Option<Hash>,
    /// How many zeros follow them.
    padding: usize,
    numbers: Arc<Numbers>,
}

/// The numbers of the accounts in one slice.
#[derive(Debug)]
struct Numbers {
    height: Height,
    known: BTreeMap<Address, AccountNumber>,
}

impl AccountNumbers for Numbers {
    fn height(&self) -> Height {
        self.height
    }

    fn number(&self, address: &Address) -> Option<AccountNumber> {
        self.known.get(address).copied()
    }

    fn addresses(&self, _: &[AccountNumber]) -> Option<Vec<Address>> {
        None
    }
}

impl Slice {
    /// The slice that an honest validator with this `ledger` has asked to be coded.
    pub(super) fn of(job: &Job, ledger: &Ledger) -> Option<Self> {
        let &Job::Encode { slot, index, last, ref payload, .. } = job else { return None };
        let Contents { basis, clock_ms, packed } = Contents::parse(payload)?;
        let (height, numbering) =
            (packed.height(), packed.numbering().and_then(|height| ledger.numbering(height)));
        let transfers = packed.resolve(numbering.as_ref())?;
        let accounts = transfers.iter().flat_map(|it| [it.payment.sender, it.payment.receiver]);
        let known =
            accounts.filter_map(|address| Some((address, numbering.as_ref()?.number(&address)?))).collect();
        Some(Self {
            slot,
            index,
            last,
            basis,
            clock_ms,
            transfers,
            planted: 0,
            halving: None,
            padding: 0,
            numbers: Arc::new(Numbers { height, known }),
        })
    }

    /// Also gives the transfers as a receiver gets them.
    pub(super) fn packed(&self) -> (Packer, Vec<Transfer>) {
        let (mut packer, mut held) =
            (Packer::halving(self.numbers.height, self.halving), self.transfers.clone());
        held.iter().for_each(|transfer| packer.push(transfer, Some(&*self.numbers)));
        packer.close(&mut held);
        (packer, held)
    }

    fn payload(&self) -> Vec<u8> {
        [Contents::payload(self.basis, self.clock_ms, self.packed().0), vec![0; self.padding]].concat()
    }

    pub(super) fn pieces(&self, plot: &Plot) -> Vec<Piece> {
        let payload = self.payload();
        let coded =
            CodedSlice::encode(self.slot, self.index, self.last, payload, Redundancy::MOST, &*plot.signer);
        (0..coded.total()).map(|index| coded.piece(index)).collect()
    }

    fn holding(&self, transfers: Vec<Transfer>) -> Self {
        Self { transfers, ..self.clone() }
    }

    pub(super) fn with(&self, bad: &[Transfer]) -> Self {
        let good = &self.transfers;
        // One in full takes the room of two that are packed.
        let kept = if good.len() > SURELY_NOT_FULL { good.len() - 2 * bad.len() } else { good.len() };
        Self { planted: bad.len(), ..self.holding([&good[..kept], bad].concat()) }
    }

    /// Another version, with a transfer less. An empty slice differs in its padding, and so gives the same block.
    /// Of an announcement, the other version is an ordinary block.
    pub(super) fn other_contents(&self) -> Self {
        if let Basis::Announcing(parent, _) = self.basis {
            return Self { basis: Basis::AloneOn(parent), ..self.clone() };
        }
        match self.transfers.split_last() {
            Some((_, fewer)) => self.holding(fewer.to_vec()),
            None => Self { padding: 64, ..self.clone() },
        }
    }

    /// The same pieces under the other flag, and an empty slice to end the block if it now needs one.
    pub(super) fn other_flag(&self) -> Vec<Self> {
        let flipped = Self { last: !self.last, ..self.clone() };
        let end = self.last.then(|| Self { index: self.index + 1, ..self.holding(Vec::new()) });
        std::iter::once(flipped).chain(end).collect()
    }

    /// Pieces with good paths to a signed root, of which one is off the code. Some subsets decode to the true slice.
    pub(super) fn miscoded(&self, plot: &mut Plot) -> Vec<Piece> {
        let mut pieces = self.pieces(plot);
        let place = plot.rng.random_range(0..pieces.len());
        pieces[place] = pieces[place].altered(spoil);
        let data: Vec<_> = pieces.iter().map(|piece| piece.data.clone()).collect();
        Piece::sign_all(pieces[0].slice.header, &data, &*plot.signer)
    }
}

/// Changes a byte of the piece's data.
pub(super) fn spoil(piece: &mut Parts) {
    let mut data = piece.data.to_vec();
    data.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1);
    piece.data = data.into();
}
