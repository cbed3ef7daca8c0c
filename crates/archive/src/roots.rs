//! The Merkle trees of all shares of a volume, which grow by one leaf each with every stripe.

use tidewater_chain::Hash;
use tidewater_chain::merkle::{self, Tree};

/// It keeps only their peaks, so the hashing is spread over the stripes, and little is left for the volume's end.
#[derive(Default)]
pub(crate) struct Roots {
    stripes: usize,
    /// For each height, every share's peak, if there is one.
    peaks: Vec<Option<Vec<Hash>>>,
}

fn parents(left: &[Hash], right: Option<&[Hash]>) -> Vec<Hash> {
    merkle::nodes(left.len(), |share| [left[share], right.map_or(Hash::ZERO, |it| it[share])])
}

impl Roots {
    /// How many have been added.
    pub(crate) fn stripes(&self) -> usize {
        self.stripes
    }

    /// Adds the leaf of each share's cell of the next stripe.
    pub(crate) fn push(&mut self, mut nodes: Vec<Hash>) {
        let height = self.stripes.trailing_ones() as usize;
        self.peaks.resize(self.peaks.len().max(height + 1), None);
        for left in self.peaks[..height].iter_mut().filter_map(Option::take) {
            nodes = parents(&left, Some(&nodes));
        }
        (self.peaks[height], self.stripes) = (Some(nodes), self.stripes + 1);
    }

    /// The tree that a manifest has the root of. Its leaves are the roots of so many `shares`.
    pub(crate) fn finish(mut self, shares: usize) -> Tree {
        let mut edge = None::<Vec<Hash>>;
        for peak in self.peaks.drain(..merkle::depth(self.stripes)) {
            edge = match (peak, edge) {
                (Some(left), right) => Some(parents(&left, right.as_deref())),
                (None, left) => left.map(|left| parents(&left, None)),
            };
        }
        Tree::new(&edge.or(self.peaks.pop().flatten()).unwrap_or_else(|| vec![Hash::ZERO; shares]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_root_is_that_of_the_tree_of_its_shares_leaves() {
        let leaf = |stripe: u8, share: u8| merkle::leaf(&[stripe, share]);
        for stripes in 0..35 {
            let mut roots = Roots::default();
            (0..stripes).for_each(|stripe| roots.push((0..3).map(|share| leaf(stripe, share)).collect()));
            let root = |share| Tree::new(&Vec::from_iter((0..stripes).map(|it| leaf(it, share)))).root();
            assert_eq!(roots.finish(3), Tree::new(&[root(0), root(1), root(2)]), "{stripes} stripes");
        }
    }
}
