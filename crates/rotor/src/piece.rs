//! One datagram's worth of a slice, and its form on the wire.
//!
//! The root is not sent. It is worked out from the piece's own data and path when the piece is parsed, and depends on
//! no other piece. So a piece that is genuine to its relay is genuine to everyone, even if its leader has found a collision.

use std::io::{self, Read, Write};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_chain::{Hash, MAX_MESSAGE_BYTES, Signature, SignedSlice, Signer, SliceHeader, Slot, merkle};

use crate::code::MAX_PIECES;
use crate::tree::{self, NODE_BYTES, Node, Tree};

/// Only a slot's low bytes are sent, which span almost 110 epochs. [`Piece::near`] supplies the rest.
const SLOT_BYTES: usize = 5;

/// The slot, the rest of the header, and the signature.
const LABEL_BYTES: usize = SLOT_BYTES + 6 + 64;

/// That, the piece's index and the longest path.
const WRAPPING_BYTES: usize = LABEL_BYTES + 1 + MAX_PIECES.ilog2() as usize * NODE_BYTES;

/// The most data in a piece. With its wrapping, and a message's tag and flag, it then fills a datagram.
pub const MAX_PIECE_BYTES: usize = MAX_MESSAGE_BYTES - 2 - WRAPPING_BYTES;

const _: () = assert!(MAX_PIECE_BYTES.is_multiple_of(2), "the code works on 16-bit symbols");

/// What a [`Piece`] is made of.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Parts {
    /// The slice that it is a piece of.
    pub slice: SignedSlice,
    /// Its place among the slice's pieces.
    pub index: u8,
    /// The Merkle path from `data` to the slice's root.
    pub path: Vec<Node>,
    /// The coded bytes.
    pub data: Bytes,
}

/// The white paper's shred (Definition 1). Its parts can be read but not changed, for the root in its header is always
/// the one that its path leads to. Whether the leader signed that header is for the [`crate::Assembler`] to find out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Piece {
    parts: Parts,
    leaf: Node,
}

impl Piece {
    /// `tree` must be the one that `slice` signs, and have `data` at `index`.
    pub(crate) fn in_tree(slice: SignedSlice, tree: &Tree, index: usize, data: Bytes) -> Self {
        let (leaf, path) = tree.branch(index);
        Self { parts: Parts { slice, index: index as u8, path, data }, leaf }
    }

    /// Pieces of any `data`, coded or not, under `header` with their root put in. This is all that a lying leader can do.
    pub fn sign_all(header: SliceHeader, data: &[Bytes], signer: &dyn Signer) -> Vec<Self> {
        let tree = Tree::over(&header, data.iter().map(|data| &data[..]));
        let slice = signer.sign_slice(SliceHeader { root: tree.root(), ..header });
        data.iter()
            .enumerate()
            .map(|(index, data)| Self::in_tree(slice, &tree, index, data.clone()))
            .collect()
    }

    /// The piece that would arrive if its sender made this change.
    pub fn altered(&self, change: impl FnOnce(&mut Parts)) -> Self {
        let mut parts = self.parts.clone();
        change(&mut parts);
        Self::rooted(parts)
    }

    /// The piece as one reads it who is at `our_slot`: of the nearest slot that has the low bytes that were sent.
    pub fn near(mut self, our_slot: Slot) -> Self {
        const SPAN: Slot = 1 << (8 * SLOT_BYTES);
        let lowest = our_slot.saturating_sub(SPAN / 2);
        let slot = lowest.saturating_add(self.slice.header.slot.wrapping_sub(lowest) % SPAN);
        match std::mem::replace(&mut self.parts.slice.header.slot, slot) == slot {
            true => self,
            false => Self::rooted(self.parts),
        }
    }

    /// Whether the bits of its slot that it carries are those of `slot`.
    pub fn may_be_of(&self, slot: Slot) -> bool {
        (self.slice.header.slot ^ slot).trailing_zeros() as usize >= 8 * SLOT_BYTES
    }

    /// The same piece under another signature.
    pub fn signed_with(&self, signature: Signature) -> Self {
        let mut piece = self.clone();
        piece.parts.slice.signature = signature;
        piece
    }

    fn rooted(mut parts: Parts) -> Self {
        let (header, index) = (&mut parts.slice.header, usize::from(parts.index));
        let leaf = tree::leaf(header, parts.path.len(), index, &parts.data);
        header.root = tree::climb(header, index, leaf, &parts.path);
        Self { parts, leaf }
    }

    pub(crate) fn leaf(&self) -> Node {
        self.leaf
    }
}

impl Deref for Piece {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.parts
    }
}

/// The bytes that all the pieces of one signed slice begin with.
#[derive(Debug, Clone, Copy)]
pub struct Label([u8; LABEL_BYTES]);

impl Label {
    /// That of `slice`.
    pub fn of(slice: &SignedSlice) -> Self {
        let SliceHeader { slot, index, last, needed, spare, piece_bytes, root: _ } = slice.header;
        let mut bytes = [0; LABEL_BYTES];
        bytes[..SLOT_BYTES].copy_from_slice(&slot.to_le_bytes()[..SLOT_BYTES]);
        borsh::to_writer(
            &mut bytes[SLOT_BYTES..],
            &(index, last, needed, spare, piece_bytes, slice.signature),
        )
        .expect("they fill it");
        Self(bytes)
    }

    /// The index that an encoded piece claims, if it has this label. Nothing else of it is looked at.
    pub fn index_of(&self, piece: &[u8]) -> Option<u8> {
        piece.strip_prefix(&self.0)?.first().copied()
    }
}

impl BorshSerialize for Piece {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (Label::of(&self.slice).0, self.index).serialize(writer)?;
        writer.write_all(self.path.as_flattened())?;
        writer.write_all(&self.data)
    }
}

impl BorshDeserialize for Piece {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut slot = [0; 8];
        reader.read_exact(&mut slot[..SLOT_BYTES])?;
        let slot = u64::from_le_bytes(slot);
        let (index, last, needed, spare, piece_bytes) = BorshDeserialize::deserialize_reader(reader)?;
        let header = SliceHeader { slot, index, last, needed, spare, piece_bytes, root: Hash::ZERO };
        if usize::from(piece_bytes) > MAX_PIECE_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (signature, index) = BorshDeserialize::deserialize_reader(reader)?;
        let mut path = vec![Node::default(); merkle::depth(header.pieces())];
        reader.read_exact(path.as_flattened_mut())?;
        let mut data = vec![0; piece_bytes.into()];
        reader.read_exact(&mut data)?;
        Ok(Self::rooted(Parts { slice: SignedSlice { header, signature }, index, path, data: data.into() }))
    }
}
