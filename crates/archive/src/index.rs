//! A volume's index: one sorted key for each transfer, coded in stripes of their own after those of the blocks.
//!
//! So finding an old transfer takes one small stripe of each volume that may hold it, and then one block.

use tidewater_chain::TransferId;

/// The first 56 bits of a transfer's id, then its block's place in the volume. Keys that agree by chance cost only a look
/// at one block more.
pub(crate) type Key = u64;

pub(crate) const KEY_BYTES: usize = size_of::<Key>();

pub(crate) fn key(id: &TransferId, place: u8) -> Key {
    Key::from_be_bytes(*id.0.first_chunk().expect("an id has 32 bytes")) & !0xff | Key::from(place)
}

pub(crate) fn encode(keys: &[Key]) -> Vec<u8> {
    keys.iter().flat_map(|key| key.to_be_bytes()).collect()
}

/// Which stripes may have a key for `id`, given the first key of each.
pub(crate) fn stripes_for(firsts: &[Key], id: &TransferId) -> std::ops::Range<usize> {
    let (least, most) = (key(id, 0), key(id, u8::MAX));
    firsts.partition_point(|&first| first < least).saturating_sub(1)
        ..firsts.partition_point(|&first| first <= most)
}

/// The places of the blocks that `stripe` names for `id`.
pub(crate) fn places(stripe: &[u8], id: &TransferId) -> impl Iterator<Item = u8> {
    let (keys, least) = (stripe.as_chunks::<KEY_BYTES>().0, key(id, 0).to_be_bytes());
    let from = keys[keys.partition_point(|key| *key < least)..].iter();
    from.take_while(move |key| key[..KEY_BYTES - 1] == least[..KEY_BYTES - 1]).map(|key| key[KEY_BYTES - 1])
}
