//! Decodes a batch's points, taking no square root for a key that is [known](super::known_keys).

use std::array::from_fn;

use rand::RngExt;

use super::field::CHAINS;
use super::instructions::Instructions;
use super::point::{self, Decoded, Words};
use super::{known_keys, scalar};
use crate::signed::Signed;

/// Each signature's `R`, and then each one's key.
pub(super) fn points<V: Instructions>(batch: &[Signed]) -> Vec<Option<Decoded>> {
    let encoding = |place: usize| match place.checked_sub(batch.len()) {
        None => &batch[place].signature.as_chunks().0[0],
        Some(index) => batch[index].key,
    };
    // Lanes that are left over hold zeros, and their results are not read.
    let encodings = |places: &[usize]| -> Words {
        from_fn(|lane| places.get(lane).map_or([0; 4], |&place| scalar::words(encoding(place))))
    };
    let mut points = vec![None; 2 * batch.len()];
    let decode = |places: &[usize], x: &Words, points: &mut [Option<Decoded>]| {
        let encodings = encodings(places);
        let decoded = V::run(
            #[inline(always)]
            || point::decode::<V>(&encodings, x),
        );
        places.iter().zip(decoded).for_each(|(&place, point)| points[place] = point);
    };

    let (mut known, guesses) = known_keys::guesses(batch.iter().map(|signed| signed.key));
    known.iter_mut().for_each(|place| *place += batch.len());
    for (places, x) in known.chunks(V::COUNT).zip(guesses.chunks(V::COUNT)) {
        decode(places, &from_fn(|lane| x.get(lane).copied().unwrap_or_default()), &mut points);
    }

    let unknown = Vec::from_iter((0..points.len()).filter(|&at| points[at].is_none()));
    let (mut new_keys, mut rng) = (Vec::with_capacity(unknown.len() - batch.len()), rand::rng());
    for places in unknown.chunks(CHAINS * V::COUNT) {
        let chains: [_; CHAINS] =
            from_fn(|chain| encodings(places.chunks(V::COUNT).nth(chain).unwrap_or_default()));
        let found = V::run(
            #[inline(always)]
            || point::find_x::<V>(&chains),
        );
        for (places, x) in places.chunks(V::COUNT).zip(&found) {
            decode(places, x, &mut points);
            let keys = places.iter().zip(x).filter(|&(&place, _)| place >= batch.len());
            new_keys.extend(keys.map(|(&place, &x)| (encoding(place), x)));
        }
    }
    known_keys::remember(&new_keys, || rng.random());
    points
}

#[cfg(test)]
mod tests {
    use super::super::{Avx2, Ifma};
    use super::*;
    use crate::SigningKey;

    fn guess(key: &[u8; 32]) -> Option<[u64; 4]> {
        known_keys::guesses([key].into_iter()).1.pop()
    }

    fn assert_only_a_right_guess_is_taken<V: Instructions>(seed: u8) {
        let [key, other] = [seed, seed + 1].map(|seed| SigningKey::from_seed(&[seed; 32]).public_key());
        let decoded =
            |key| points::<V>(&[Signed { key, message: b"", signature: &[0; 64] }])[1].map(|it| it.0);
        assert_eq!(guess(&key), None);
        let (right, _) = (decoded(&key), decoded(&other));
        let [x, others_x] = [key, other].map(|key| guess(&key).unwrap());
        for wrong in [[0; 4], others_x, [x[0], x[1], others_x[2], others_x[3]]] {
            known_keys::remember(&[(&key, wrong)], || 0);
            assert_eq!(decoded(&key), right);
            assert_eq!(guess(&key), Some(x));
        }
        // The opposite point has the same entry.
        let mut opposite = key;
        opposite[31] ^= 0x80;
        assert_ne!(decoded(&opposite), right);
    }

    #[test]
    fn a_wrong_guess_of_a_key_is_replaced_and_changes_no_point() {
        if Ifma::is_present() {
            assert_only_a_right_guess_is_taken::<Ifma>(200);
        }
        if Avx2::is_present() {
            assert_only_a_right_guess_is_taken::<Avx2>(210);
        }
    }
}
