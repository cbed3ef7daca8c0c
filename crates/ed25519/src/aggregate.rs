//! Half-aggregation (Chalkias, Garillot, Kondi and Nikolaenko, 2021): a batch keeps each `R`, and one `S` for all.
//!
//! The **aggregate** is the sum of each `z S`, where the weights `z` follow from a seed. It holds when
//! `[8](Σ [z](R + [k]A) - [aggregate]B)` is the identity, which is the weighted sum of ZIP-215's equations. So signatures that
//! pass one by one always give one that holds, whatever their encodings and their parts of small order.

use curve25519_dalek::{EdwardsPoint, Scalar};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::arithmetic::{Remainder, WEIGHT_BITS};
use crate::{Backend, Signed, portable};

/// A hash of every key, message and `R` of a batch, in order. With anything less, a forger could choose terms that cancel.
pub type Seed = [u8; 32];

/// ChaCha20's stream with the seed as its key, in little-endian numbers of 16 bytes, each without its top two bits.
fn weights(seed: &Seed, first: usize) -> impl Iterator<Item = u128> + use<> {
    let mut stream = ChaCha20Rng::from_seed(*seed);
    stream.set_word_pos(4 * first as u128);
    std::iter::repeat_with(move || {
        let [low, high] = [stream.next_u64(), stream.next_u64()].map(u128::from);
        (low | high << 64) & ((1 << WEIGHT_BITS) - 1)
    })
}

/// A sum of `z S`, in columns of 64 bits with no carries. To reduce each term would take fifty times as long.
#[derive(Default)]
struct WeightedSum([u128; 6]);

impl WeightedSum {
    fn add(&mut self, signature: &[u8; 64], weight: u128) {
        for (column, word) in signature.as_chunks().0[4..].iter().enumerate() {
            for (column, factor) in (column..).zip([weight as u64, (weight >> 64) as u64]) {
                let product = u128::from(u64::from_le_bytes(*word)) * u128::from(factor);
                self.0[column] += u128::from(product as u64);
                self.0[column + 1] += product >> 64;
            }
        }
    }

    fn total(&self) -> Scalar {
        let radix = Scalar::from(1u128 << 64);
        self.0.iter().rev().fold(Scalar::ZERO, |total, &column| total * radix + Scalar::from(column))
    }
}

/// The aggregate of valid signatures.
pub fn aggregate<'a>(seed: &Seed, signatures: impl IntoIterator<Item = &'a [u8; 64]>) -> [u8; 32] {
    let mut sum = WeightedSum::default();
    signatures.into_iter().zip(weights(seed, 0)).for_each(|(signature, weight)| sum.add(signature, weight));
    sum.total().to_bytes()
}

/// A batch, and what is said to be its aggregate.
#[derive(Clone, Copy, Debug)]
pub struct Aggregated<'a> {
    /// See [`Seed`].
    pub seed: &'a Seed,
    /// Only the `R` of a signature is read, unless it is among the `passed`.
    pub batch: &'a [Signed<'a>],
    /// Which of the first signatures are whole, and have passed [`verify`](crate::verify). That saves work, and changes no verdict.
    pub passed: &'a [bool],
    /// It must be reduced.
    pub aggregate: &'a [u8; 32],
}

/// Some of the terms of an aggregate's equation, added up. Threads share a batch by taking one each.
#[derive(Clone, Copy, Debug, Default)]
pub struct PartialSum(EdwardsPoint);

impl PartialSum {
    /// With the terms of `other` too.
    pub fn plus(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }

    /// If it has every term of a batch once: whether that shows the aggregate to hold. Our own arithmetic may only accept, so
    /// after a no, ask [`verify_aggregate`](crate::verify_aggregate).
    pub fn accepts(self) -> bool {
        self.0.is_small_order()
    }
}

impl<'a> Aggregated<'a> {
    /// The batch is taken to begin at the place `first` of a larger one. The aggregate's own term goes with place zero.
    fn remainder(&self, first: usize) -> Option<Remainder<'a>> {
        let aggregate = Scalar::from_canonical_bytes(*self.aggregate).into_option()?;
        let aggregate = if first == 0 { aggregate } else { Scalar::ZERO };
        let (mut passed, most) = (WeightedSum::default(), self.batch.len());
        let mut rest =
            Remainder { batch: Vec::with_capacity(most), weights: Vec::with_capacity(most), aggregate };
        for (index, (signed, weight)) in self.batch.iter().zip(weights(self.seed, first)).enumerate() {
            if self.passed.get(index) == Some(&true) {
                passed.add(signed.signature, weight);
            } else {
                rest.batch.push(*signed);
                rest.weights.push(weight);
            }
        }
        rest.aggregate -= passed.total();
        Some(rest)
    }
}

impl Backend {
    /// Whether the aggregate holds.
    pub fn verify_aggregate(self, aggregated: &Aggregated) -> bool {
        aggregated.remainder(0).is_some_and(|rest| {
            let own = self.arithmetic().filter(|own| rest.batch.len() >= own.min_batch_len());
            own.is_some_and(|own| own.aggregate_accepts(&rest))
                || portable::aggregate_sum(&rest).is_some_and(|sum| sum.is_small_order())
        })
    }

    /// The terms of `part`, whose signatures begin at the place `first` of the batch that has its seed and its aggregate.
    /// `None` if one is malformed.
    pub fn partial_sum(self, part: &Aggregated, first: usize) -> Option<PartialSum> {
        let rest = part.remainder(first)?;
        match self.arithmetic().filter(|own| rest.batch.len() >= own.min_batch_len()) {
            Some(own) => own.aggregate_sum(&rest)?.decompress(),
            None => portable::aggregate_sum(&rest),
        }
        .map(PartialSum)
    }

    /// What our own sum says with no library behind it, at any length. For tests.
    pub fn aggregate_accepts(self, aggregated: &Aggregated) -> Option<bool> {
        let own = self.arithmetic()?;
        Some(aggregated.remainder(0).is_some_and(|rest| own.aggregate_accepts(&rest)))
    }
}
