//! What our own arithmetic offers, in terms that exist on every kind of processor.

use crate::signed::Signed;

/// Our arithmetic in one instruction set, which this processor has.
pub(crate) trait Arithmetic {
    /// The library is faster for fewer signatures than this.
    fn min_batch_len(&self) -> usize;
    /// The indices of the signatures that were not shown to be valid. Forgeries cannot choose to come last.
    fn doubtful(&self, batch: &[Signed]) -> Vec<usize>;
    /// The verdict of one sum over the whole batch.
    fn sum_accepts(&self, batch: &[Signed]) -> bool;
    /// The verdicts of a search for forgeries that never gives up.
    fn groups_accept(&self, batch: &[Signed]) -> Vec<bool>;
}
