//! Turns each signature into the term `[z]R + [z k]A - [z S]B`, where `z` is a secret random weight, or an aggregate's.

use rand::RngExt;

use super::instructions::Instructions;
use super::point::Decoded;
use super::{decoding, hash, scalar};
use crate::arithmetic::{Remainder, WEIGHT_BITS};
use crate::signed::Signed;

#[derive(Clone)]
pub(super) struct Term {
    /// The signature's place in the batch.
    pub(super) index: usize,
    pub(super) r: Decoded,
    pub(super) key: Decoded,
    /// `z`.
    pub(super) weight: [u64; 2],
    /// `z k`, reduced.
    pub(super) key_factor: [u64; 4],
    k: [u64; 4],
    s: [u64; 4],
}

impl Term {
    /// Makes `z` one, which is cheaper. At most one term of any sum may be so: it takes two for forgeries to cancel.
    pub(super) fn drop_weight(&mut self) {
        (self.weight, self.key_factor) = ([1, 0], self.k);
    }
}

/// The terms of a batch's well-formed signatures, in order.
pub(super) struct Terms {
    pub(super) list: Vec<Term>,
    pub(super) base: Decoded,
    pub(super) batch_len: usize,
    malformed: Vec<usize>,
    /// The sum of each `z S`, if the terms have no `S` of their own.
    aggregate: Option<[u64; 4]>,
}

impl Terms {
    pub(super) fn new<V: Instructions>(batch: &[Signed]) -> Self {
        let mut rng = rand::rng();
        Self::with::<V>(batch, None, |index| {
            let weight = [rng.random(), rng.random::<u64>() >> (128 - WEIGHT_BITS)];
            (weight, scalar::words(&batch[index].signature.as_chunks().0[1]))
        })
    }

    /// Only the sum of all of these means anything.
    pub(super) fn of_aggregate<V: Instructions>(rest: &Remainder) -> Self {
        let aggregate = Some(scalar::words(rest.aggregate.as_bytes()));
        Self::with::<V>(&rest.batch, aggregate, |index| {
            ([0, 64].map(|shift| (rest.weights[index] >> shift) as u64), [0; 4])
        })
    }

    fn with<V: Instructions>(
        batch: &[Signed],
        aggregate: Option<[u64; 4]>,
        mut weight_and_s: impl FnMut(usize) -> ([u64; 2], [u64; 4]),
    ) -> Self {
        let (mut list, mut malformed) = (Vec::with_capacity(batch.len()), Vec::new());
        let mut buffers = Default::default();
        let points = decoding::points::<V>(batch);
        for (group, first) in batch.chunks(V::COUNT).zip((0..).step_by(V::COUNT)) {
            let hashes = V::run(
                #[inline(always)]
                || hash::challenges::<V>(group, &mut buffers),
            );
            for (lane, index) in (first..first + group.len()).enumerate() {
                let (weight, s) = weight_and_s(index);
                let (Some(r), Some(key), true) =
                    (points[index], points[batch.len() + index], scalar::is_reduced(s))
                else {
                    malformed.push(index);
                    continue;
                };
                let k = scalar::reduce(hashes[lane]);
                let key_factor = scalar::reduce(scalar::multiply(weight, k));
                list.push(Term { index, r, key, weight, key_factor, k, s });
            }
        }
        let base = V::run(
            #[inline(always)]
            || Decoded::base::<V>(),
        );
        Self { list, base, batch_len: batch.len(), malformed, aggregate }
    }

    /// The factor of `B` in the sum of all.
    pub(super) fn base_factor(&self) -> [u64; 4] {
        self.aggregate.map_or_else(|| base_factor(&self.list), scalar::negate)
    }

    /// The indices of the signatures that have no term: `S` is not reduced, or `R` or the key is no point.
    pub(super) fn malformed(&self) -> impl Iterator<Item = usize> {
        self.malformed.iter().copied()
    }
}

/// The factor of `B` in the sum of these terms. It is at most the group's order.
pub(super) fn base_factor(terms: &[Term]) -> [u64; 4] {
    let products = terms.iter().map(|term| scalar::multiply(term.weight, term.s));
    scalar::negate(scalar::reduce(products.fold([0; 8], scalar::add)))
}

/// Two faults that no verdict shows, unless a forgery is made for them.
#[cfg(test)]
mod tests {
    use curve25519_dalek::edwards::CompressedEdwardsY;
    use rand::SeedableRng;

    use super::super::{Avx2, Ifma};
    use super::*;

    fn in_each_instruction_set(batch: &[Signed]) -> impl Iterator<Item = Terms> {
        let ifma = Ifma::is_present().then(|| Terms::new::<Ifma>(batch));
        ifma.into_iter().chain(Avx2::is_present().then(|| Terms::new::<Avx2>(batch)))
    }

    #[test]
    fn only_a_point_of_the_curve_decodes() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(0);
        let keys: [[u8; 32]; 200] = std::array::from_fn(|_| rng.random());
        let batch = keys.each_ref().map(|key| Signed { key, message: b"", signature: &[0; 64] });
        let no_points = (0..keys.len()).filter(|&at| CompressedEdwardsY(keys[at]).decompress().is_none());
        for terms in in_each_instruction_set(&batch) {
            assert_eq!(terms.malformed, Vec::from_iter(no_points.clone()));
        }
    }

    #[test]
    fn weights_have_126_bits_that_are_drawn_anew_for_each_batch() {
        let batch = [Signed { key: &[0; 32], message: b"", signature: &[0; 64] }; 64];
        let weight = |term: &Term| u128::from(term.weight[0]) | u128::from(term.weight[1]) << 64;
        for (first, second) in in_each_instruction_set(&batch).zip(in_each_instruction_set(&batch)) {
            let changes = first.list.iter().zip(&second.list).map(|(a, b)| weight(a) ^ weight(b));
            assert_eq!(changes.fold(0, |bits, change| bits | change), (1 << 126) - 1);
        }
    }
}
