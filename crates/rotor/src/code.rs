//! Erasure coding under a Merkle root: `encode` and `decode` of white paper 1.6.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::{Hash, SignedSlice, Signer, SliceHeader, Slot};

use crate::reed_solomon;

/// The most data in a piece. With its header and its path, a piece then fills a datagram.
pub(crate) const MAX_PIECE_BYTES: usize = 1024;

/// The widest slice: 128 pieces needed of 256 sent.
pub const MAX_NEEDED: u8 = 128;

/// The widest slice that has three pieces for each one needed.
pub const MAX_NEEDED_TRIPLED: u8 = (MAX_PIECES / 3) as u8;

const MAX_PIECES: usize = 256;

/// A small slice is still cut this fine, and gets this many spare pieces, so that it has many relays and no few of
/// them can lose it. The last slice of a block is often small, and the vote waits for it.
const MIN_NEEDED: usize = 8;
const MIN_SPARE: usize = 24;

/// How a slice is cut.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Shape {
    pub(crate) needed: usize,
    pub(crate) piece_bytes: usize,
}

impl Shape {
    fn for_payload(bytes: usize) -> Self {
        let needed = bytes.div_ceil(MAX_PIECE_BYTES).max(MIN_NEEDED);
        assert!(needed <= MAX_NEEDED.into(), "a slice cannot carry {bytes} bytes");
        // The code works on 16-bit symbols.
        Self { needed, piece_bytes: bytes.div_ceil(needed).next_multiple_of(2).max(2) }
    }

    /// The shape that `header` claims, if it is a legal one.
    pub(crate) fn of(header: &SliceHeader) -> Option<Self> {
        let (needed, piece_bytes) = (usize::from(header.needed), usize::from(header.piece_bytes));
        let legal = (MIN_NEEDED..=MAX_NEEDED.into()).contains(&needed)
            && (2..=MAX_PIECE_BYTES).contains(&piece_bytes)
            && piece_bytes.is_multiple_of(2);
        legal.then_some(Self { needed, piece_bytes })
    }

    pub(crate) fn spare(self) -> usize {
        (2 * self.needed).clamp(MIN_SPARE, MAX_PIECES - self.needed)
    }

    /// How many pieces there are: Γ.
    pub(crate) fn total(self) -> usize {
        self.needed + self.spare()
    }

    pub(crate) fn payload_bytes(self) -> usize {
        self.needed * self.piece_bytes
    }
}

/// One datagram's worth of a slice: the white paper's shred (Definition 1).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// The slice that it is a piece of.
    pub slice: SignedSlice,
    /// Its place among the slice's pieces.
    pub index: u8,
    /// The Merkle path from `data` to the slice's root.
    pub path: Vec<Hash>,
    /// The coded bytes.
    pub data: Bytes,
}

/// A slice with all its pieces.
#[derive(Debug, Clone)]
pub struct CodedSlice {
    slice: SignedSlice,
    shape: Shape,
    pieces: Bytes,
    tree: Tree,
}

impl CodedSlice {
    /// Codes and signs `payload` as slice `index` of `slot`.
    pub fn encode(slot: Slot, index: u8, last: bool, payload: Vec<u8>, signer: &dyn Signer) -> Self {
        let shape = Shape::for_payload(payload.len());
        let pieces = Bytes::from(reed_solomon::extend(shape, payload));
        let tree = Tree::new(&pieces.chunks(shape.piece_bytes).map(merkle::leaf).collect::<Vec<_>>());
        let (needed, piece_bytes) = (shape.needed as u8, shape.piece_bytes as u16);
        let slice =
            signer.sign_slice(SliceHeader { slot, index, last, needed, piece_bytes, root: tree.root() });
        Self { slice, shape, pieces, tree }
    }

    /// What the leader signed.
    pub fn slice(&self) -> &SignedSlice {
        &self.slice
    }

    /// What was coded, padded with zeros.
    pub fn payload(&self) -> &[u8] {
        &self.pieces[..self.shape.payload_bytes()]
    }

    /// How many pieces there are.
    pub fn total(&self) -> usize {
        self.shape.total()
    }

    /// How many of them a leader sends unless it is in a hurry: about twice as many as are needed.
    pub fn usual(&self) -> usize {
        self.shape.needed + self.shape.needed.max(MIN_SPARE)
    }

    /// The piece at `index`, which must be below [`Self::total`].
    pub fn piece(&self, index: usize) -> Piece {
        let data = self.pieces.slice(index * self.shape.piece_bytes..(index + 1) * self.shape.piece_bytes);
        Piece { slice: self.slice, index: index as u8, path: self.tree.path(index), data }
    }
}

/// A piece whose path has been checked.
#[derive(Debug, Clone)]
pub(crate) struct Checked {
    pub(crate) index: u8,
    pub(crate) leaf: Hash,
    pub(crate) data: Bytes,
}

/// Just enough checked pieces of a slice. Rebuilding it is heavy work, for another thread.
#[derive(Debug, Clone)]
pub struct Rebuild {
    pub(crate) slice: SignedSlice,
    pub(crate) shape: Shape,
    pub(crate) pieces: Vec<Checked>,
}

impl Rebuild {
    /// The slice to be rebuilt. The result depends on nothing else.
    pub fn slice(&self) -> &SignedSlice {
        &self.slice
    }

    /// Decodes, encodes again and compares the root, so that every subset of a slice's pieces gives the same slice,
    /// or every subset gives none.
    pub fn run(&self) -> Option<CodedSlice> {
        let held = self.pieces.iter().map(|piece| (usize::from(piece.index), &piece.data[..]));
        let pieces = Bytes::from(reed_solomon::extend(self.shape, reed_solomon::decode(self.shape, held)?));
        let mut received = vec![None; self.shape.total()];
        for piece in &self.pieces {
            received[usize::from(piece.index)] = Some(piece);
        }
        // Comparing is far cheaper than hashing, and half of the pieces were hashed as they came.
        let leaf = |(data, received): (&[u8], Option<&Checked>)| match received {
            Some(piece) if piece.data == data => piece.leaf,
            _ => merkle::leaf(data),
        };
        let tree =
            Tree::new(&pieces.chunks(self.shape.piece_bytes).zip(received).map(leaf).collect::<Vec<_>>());
        let Self { slice, shape, .. } = *self;
        (tree.root() == slice.header.root).then_some(CodedSlice { slice, shape, pieces, tree })
    }
}
