//! Empty slices that are added to a block's end, so that some have the whole block while others still see it stream.

use std::time::Duration;

use tidewater_chain::{BlockId, Header, Height, Slot, UnixMs, ValidatorId};
use tidewater_rotor::{Basis, CodedSlice, Contents, Packer, Piece, Redundancy};
use tidewater_validator::{Job, SealedHeader};

use super::Scene;

/// Often enough that the block never seems to have stopped coming.
const DRIP: Duration = Duration::from_millis(60);

/// A height that no run reaches.
const FAR_OFF: Height = 1 << 40;

pub(super) struct Tail {
    basis: Basis,
    /// Just enough pieces of each slice.
    slices: Vec<Vec<Piece>>,
}

impl Tail {
    /// Adds so many slices after the one that `encode` is for, which is then no longer the last.
    pub(super) fn add(scene: &Scene, encode: &mut Job, count: u8) -> Option<Self> {
        let Job::Encode { slot, index, last, payload, .. } = encode else { return None };
        let Contents { basis, clock_ms, .. } = Contents::parse(payload)?;
        let parent = basis.parent()?;
        *last = false;
        Some(Self::new(scene, (*slot, *index), parent, clock_ms, count))
    }

    /// So many empty slices on `parent`, after slice `index` of `slot`.
    pub(super) fn new(
        scene: &Scene,
        (slot, index): (Slot, u8),
        parent: BlockId,
        clock_ms: UnixMs,
        count: u8,
    ) -> Self {
        let empty = Contents::payload(Basis::On(parent), clock_ms, Packer::new(0));
        Self::of(scene, (slot, index + 1), Basis::On(parent), vec![empty; count.into()])
    }

    /// These `payloads`, from slice `first` of `slot` on.
    pub(super) fn of(scene: &Scene, (slot, first): (Slot, u8), basis: Basis, payloads: Vec<Vec<u8>>) -> Self {
        let end = first + payloads.len() as u8;
        let slice = |(index, payload)| {
            let (last, signer) = (index + 1 == end, &*scene.plot.signer);
            let coded = CodedSlice::encode(slot, index, last, payload, Redundancy::MOST, signer);
            (0..usize::from(coded.slice().header.needed) + 2).map(|index| coded.piece(index)).collect()
        };
        Self { basis, slices: (first..).zip(payloads).map(slice).collect() }
    }

    /// The same, but with a last slice that can be neither executed nor refused, for it names its accounts by the numbers of
    /// a height that is far off.
    pub(super) fn falsified(&self, scene: &Scene) -> Self {
        let (last, others) = self.slices.split_last().expect("a tail has a slice");
        // One transfer from account 0 to account 1, with blanks for its reference and signature.
        let prefix =
            borsh::to_vec(&(self.basis, UnixMs::MIN, FAR_OFF, 1u32)).expect("writing to memory cannot fail");
        let (header, payload) = (last[0].slice.header, [&prefix[..], &[1, 2, 1, 0], &[0; 80]].concat());
        let end = Self::of(scene, (header.slot, header.index), self.basis, vec![payload]);
        Self { slices: [others, &end.slices].concat(), ..end }
    }

    /// Seals the block that has this tail, and is otherwise that of `header`.
    pub(super) fn seal(&self, scene: &Scene, header: Header) -> SealedHeader {
        let header = Header { slices: header.slices + self.slices.len() as u16, ..header };
        SealedHeader::new(header.id(&scene.plot.chain().id()), header, &*scene.plot.signer)
    }

    pub(super) fn send(&self, scene: &mut Scene, after: Duration, to: &[ValidatorId]) {
        self.slices.iter().for_each(|pieces| scene.send_pieces(after, to, pieces));
    }

    pub(super) fn send_slice(&self, scene: &mut Scene, index: usize, after: Duration, to: &[ValidatorId]) {
        scene.send_pieces(after, to, &self.slices[index]);
    }

    /// One piece of each slice in turn, and none of the last, which they therefore cannot ask for.
    pub(super) fn drip(&self, scene: &mut Scene, after: Duration, to: &[ValidatorId]) {
        for (step, pieces) in (0..).zip(&self.slices[..self.slices.len() - 1]) {
            scene.send_pieces(after + DRIP * step, to, &pieces[..1]);
        }
    }
}
