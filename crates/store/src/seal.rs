//! Checksums. Each is seeded with the folder's secret salt and with where the bytes belong, so that neither bytes in
//! the wrong place nor bytes that a client chose can pass for a record.

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) const CHECKSUM_BYTES: usize = 8;

pub(crate) fn checksum(seed: u64, bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, seed)
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// `value`, padded with zeros, and a checksum: `size` bytes in all.
pub(crate) fn seal(seed: u64, value: &impl BorshSerialize, size: usize) -> Vec<u8> {
    let mut bytes = encode(value);
    assert!(bytes.len() + CHECKSUM_BYTES <= size, "a sealed value must fit its place");
    bytes.resize(size - CHECKSUM_BYTES, 0);
    bytes.extend(checksum(seed, &bytes).to_le_bytes());
    bytes
}

/// The value at the start of `bytes`, if the checksum at their end is right.
pub(crate) fn unseal<T: BorshDeserialize>(seed: u64, bytes: &[u8]) -> Option<T> {
    let (mut content, sum) = bytes.split_last_chunk()?;
    (checksum(seed, content) == u64::from_le_bytes(*sum)).then(|| T::deserialize(&mut content).ok())?
}
