//! Tells the proof of a final change that only a later release can read from a forgery.

use borsh::BorshDeserialize;

use crate::{Announcement, BlockKind, Domain, EpochNumber, Hash, Header, Height, Verifier, epoch_of};

/// A forger could fill its bytes with headers, and each costs a hash of all before it.
const MOST_HEADERS_TRIED: usize = 4;

/// Whether `proof` is a change to epoch `number` of any kind at all, followed by the [`Announcement`] that makes it final.
///
/// The change's length is not known. But it ends where a header begins that has its hash.
pub fn proves_some_change(verifier: &dyn Verifier, number: EpochNumber, proof: &[u8]) -> bool {
    let chain = verifier.chain();
    let Ok((_, boundary)) = <(EpochNumber, Height)>::deserialize(&mut &proof[..]) else { return false };
    let is_before = |it: &Header| epoch_of(it.slot) + 1 == u64::from(number) && chain.knows_epoch_of(it.slot);
    let fits = |it: &Header| match it.kind() {
        BlockKind::Reconfiguration(_) => chain.rules(it.slot).boundary_height_after(it.height) == boundary,
        BlockKind::Suffix => it.height == boundary,
        BlockKind::Ordinary => false,
    };
    let is_final = |bytes| match borsh::from_slice(bytes) {
        Ok(Announcement::Reconfiguration(it)) => {
            it.descendants.iter().all(is_before) && it.verify_signed(verifier).is_ok()
        }
        Ok(Announcement::Suffix { header, finality }) => {
            finality.verify(verifier) == Ok(header.id(&chain.id()))
        }
        Ok(Announcement::Succession(_)) | Err(_) => false,
    };
    // Each kind of announcement is a tag of one byte, and then its header.
    let headers =
        (0..proof.len()).filter_map(|end| Some((end, Header::deserialize(&mut &proof[end + 1..]).ok()?)));
    headers.filter(|(_, it)| is_before(it) && fits(it)).take(MOST_HEADERS_TRIED).any(|(end, header)| {
        header.register == Hash::of(&[&Domain::Epoch.message(&chain.id(), &()), &proof[..end]])
            && is_final(&proof[end..])
    })
}
