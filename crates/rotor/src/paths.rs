//! Checks the Merkle paths of one slice's pieces.
//!
//! Paths share most of their nodes, and this runs on the thread that votes. So a pair of siblings that has once led to
//! the root is remembered, and later paths are compared with it instead of being hashed again.

use tidewater_chain::{Hash, merkle};

#[derive(Debug)]
pub(crate) struct Paths {
    leaves: usize,
    /// The proven nodes. The root is at 1, and the children of `k` are at `2k` and `2k + 1`.
    nodes: Vec<Option<Hash>>,
}

impl Paths {
    pub(crate) fn new(root: Hash, leaves: usize) -> Self {
        let mut nodes = vec![None; 2 * leaves.next_power_of_two()];
        nodes[1] = Some(root);
        Self { leaves, nodes }
    }

    /// Whether [`merkle::climb`] would reach the root.
    pub(crate) fn check(&mut self, leaf: Hash, index: usize, path: &[Hash]) -> bool {
        if index >= self.leaves || path.len() != merkle::depth(self.leaves) {
            return false;
        }
        let (mut place, mut hash) = (self.nodes.len() / 2 + index, leaf);
        let mut siblings = path.iter().copied();
        let mut climbed = Vec::with_capacity(path.len());
        while self.nodes[place].is_none() {
            let Some(sibling) = siblings.next() else { return false };
            climbed.push((place, hash, sibling));
            hash = if place % 2 == 0 { merkle::node(&hash, &sibling) } else { merkle::node(&sibling, &hash) };
            place /= 2;
        }
        // The rest of the path proves nothing more to us, but a relay passes it on, and would be blamed for a false one.
        let proven = self.nodes[place] == Some(hash)
            && siblings.enumerate().all(|(level, sibling)| self.nodes[(place >> level) ^ 1] == Some(sibling));
        if proven {
            for (place, hash, sibling) in climbed {
                (self.nodes[place], self.nodes[place ^ 1]) = (Some(hash), Some(sibling));
            }
        }
        proven
    }

    /// The path of a leaf that has passed [`Self::check`].
    pub(crate) fn of(&self, index: usize) -> Vec<Hash> {
        let place = self.nodes.len() / 2 + index;
        (0..merkle::depth(self.leaves)).filter_map(|level| self.nodes[(place >> level) ^ 1]).collect()
    }
}
