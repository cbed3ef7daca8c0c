//! What our own arithmetic offers, in terms that exist on every kind of processor.

use curve25519_dalek::Scalar;
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::signed::Signed;

/// The chance that forgeries cancel in a sum is 2⁻¹²⁶. Two bits are left free, so that signed digits fit 128 bits.
pub(crate) const WEIGHT_BITS: u32 = 126;

/// What is left to check of an [`Aggregated`](crate::Aggregated).
pub(crate) struct Remainder<'a> {
    pub(crate) batch: Vec<Signed<'a>>,
    pub(crate) weights: Vec<u128>,
    pub(crate) aggregate: Scalar,
}

/// Our arithmetic in one instruction set, which this processor has.
pub(crate) trait Arithmetic {
    /// The library is faster for fewer signatures than this.
    fn min_batch_len(&self) -> usize;
    /// The indices of the signatures that were not shown to be valid. Forgeries cannot choose to come last.
    fn doubtful(&self, batch: &[Signed]) -> Vec<usize>;
    /// The verdict of one sum over the whole batch.
    fn sum_accepts(&self, batch: &[Signed]) -> bool;
    /// The verdict of one sum on an aggregate.
    fn aggregate_accepts(&self, rest: &Remainder) -> bool;
    /// That sum itself, unless a signature is malformed.
    fn aggregate_sum(&self, rest: &Remainder) -> Option<CompressedEdwardsY>;
    /// The verdicts of a search for forgeries that never gives up.
    fn groups_accept(&self, batch: &[Signed]) -> Vec<bool>;
}
