//! A small chain, its leader of one slot, and a receiver.

use std::sync::LazyLock;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{KeySigner, Slot};
use tidewater_rotor::{
    Accepted, Assembler, CodedSlice, MAX_PIECE_BYTES, Piece, Rebuild, Redundancy, Refusal, Time, Via,
};

pub(crate) const SLOT: Slot = 1;

/// The payload of the widest slice.
pub(crate) const FULL: usize = 128 * MAX_PIECE_BYTES;

pub(crate) static TEST: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(&[1; 4]));

pub(crate) fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub(crate) fn ms(ms: u64) -> Time {
    Time::from_millis(ms)
}

pub(crate) fn leader() -> KeySigner {
    TEST.signer(TEST.chain.leader(SLOT))
}

pub(crate) fn noise(bytes: usize, seed: u64) -> Vec<u8> {
    rng(seed).random_iter().take(bytes).collect()
}

/// A slice of [`SLOT`]. Up to 9 KB, it has 32 pieces of which 8 are needed.
pub(crate) fn slice(index: u8, last: bool, bytes: usize) -> CodedSlice {
    CodedSlice::encode(SLOT, index, last, noise(bytes, index.into()), Redundancy::MOST, &leader())
}

pub(crate) fn pieces(coded: &CodedSlice) -> Vec<Piece> {
    (0..coded.total()).map(|index| coded.piece(index)).collect()
}

/// An assembler for which the first window is live.
pub(crate) struct Receiver(pub(crate) Assembler);

impl Receiver {
    pub(crate) fn new() -> Self {
        Self::with_allowance(1000)
    }

    pub(crate) fn with_allowance(pieces: usize) -> Self {
        let mut assembler = Assembler::new(pieces, tidewater_chain::DEFAULT_BLOCK_LIMIT);
        assembler.set_live(1..=4);
        Self(assembler)
    }

    pub(crate) fn take(&mut self, piece: &Piece) -> Result<Accepted, Refusal> {
        self.0.insert(Time::ZERO, piece, Via::Relay, &*TEST.chain)
    }

    /// Takes a piece from the leader, and says whether it is forwarded.
    pub(crate) fn relays(&mut self, piece: &Piece) -> bool {
        self.0.insert(Time::ZERO, piece, Via::Leader, &*TEST.chain).is_ok_and(|accepted| accepted.forward)
    }

    /// Takes genuine pieces of one slice.
    pub(crate) fn take_all<'a>(&mut self, pieces: impl IntoIterator<Item = &'a Piece>) -> Option<Rebuild> {
        let mut rebuilds: Vec<_> =
            pieces.into_iter().filter_map(|it| self.take(it).unwrap().rebuild).collect();
        assert!(rebuilds.len() <= 1, "a slice is rebuilt once");
        rebuilds.pop()
    }
}
