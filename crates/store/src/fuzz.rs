//! The way in for a fuzzer.

use crate::checkpoint::Checkpoint;
use crate::entry::{Entry, decode_transfers};
use crate::folder::{LABEL_SEED, Label};
use crate::frame::Head;
use crate::heights::Row;
use crate::ids::{Name, Page};
use crate::seal::{checksum, unseal};
use crate::segments::Position;

/// Feeds `bytes` to every decoder of disk bytes, and returns how many accepted them.
///
/// A fuzzer would never guess a checksum, so each decoder also gets the bytes with the right one added.
pub fn decode(bytes: &[u8]) -> usize {
    const SEED: u64 = LABEL_SEED;
    let accepted = |bytes: &[u8]| {
        [
            Label::decode(bytes).is_some(),
            Head::decode(SEED, 0, bytes).is_some(),
            Entry::decode(bytes).is_some(),
            decode_transfers(bytes).last().is_some(),
            unseal::<Position>(SEED, bytes).is_some(),
            unseal::<Vec<tidewater_chain::EpochRecord>>(SEED, bytes).is_some(),
            unseal::<Row>(SEED, bytes).is_some(),
            unseal::<Page>(SEED, bytes).is_some(),
            unseal::<Checkpoint>(SEED, bytes).is_some(),
            unseal::<crate::loose_block::Head>(SEED, bytes).is_some(),
            str::from_utf8(bytes).ok().and_then(Name::parse).is_some(),
        ]
    };
    let sealed = [bytes, &checksum(SEED, bytes).to_le_bytes()].concat();
    [bytes, &sealed].into_iter().flat_map(accepted).filter(|&accepted| accepted).count()
}
