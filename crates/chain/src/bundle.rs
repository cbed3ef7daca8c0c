//! A snapshot over HTTP or in a file, where it needs no pieces as small as datagrams.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{self, Tree};
use crate::{Hash, MAX_MESSAGE_BYTES, Manifest};

const LEVELS: usize = 9;
const PAGES: usize = 1 << LEVELS;

/// The pages under one node of the tree, and that node's path to the root. So each can be checked by itself.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    /// 512, but for a snapshot's last bundle.
    pub pages: Vec<Vec<u8>>,
    /// The siblings, from the node's upwards.
    pub path: Vec<Hash>,
}

impl Bundle {
    /// About the most that one takes.
    pub const BYTES: usize = PAGES * MAX_MESSAGE_BYTES;

    /// None takes more.
    pub(crate) const MAX_BYTES: usize = 1 << 21;

    /// For so long after its first bundle was asked for, a snapshot can be fetched even if the validator has gone on to later ones.
    pub fn loan(manifest: &Manifest) -> Duration {
        manifest.time_to_fetch().max(Duration::from_secs(120))
    }

    /// The index of the first page of the one at `index`.
    pub fn first_page(index: u32) -> u32 {
        index * PAGES as u32
    }

    /// How many make up a snapshot.
    pub fn count(manifest: &Manifest) -> u32 {
        manifest.pages.div_ceil(PAGES as u32)
    }

    /// The one at `index` of the snapshot with this `tree`, if there is one. `page` gives the bytes at an index.
    pub fn of(tree: &Tree, index: u32, page: impl FnMut(usize) -> Vec<u8>) -> Option<Self> {
        let count = tree.level(0).len();
        let first = Some(index as usize * PAGES).filter(|&first| first < count)?;
        let pages = (first..count.min(first + PAGES)).map(page).collect();
        Some(Self { pages, path: tree.path(first).split_off(levels(count)) })
    }

    /// The bundle, if `bytes` spell the one at `index` of that snapshot.
    pub fn open(bytes: &[u8], manifest: &Manifest, index: u32) -> Option<Self> {
        let due = (manifest.pages as usize).checked_sub(index as usize * PAGES)?.min(PAGES);
        // The count comes first, or millions of empty pages would take six times their bytes in memory.
        bytes.starts_with(&(due as u32).to_le_bytes()).then_some(())?;
        let Self { pages, path } = borsh::from_slice(bytes).ok()?;
        let node = Tree::new(&Vec::from_iter(pages.iter().map(|page| merkle::leaf(page))))
            .root_at(levels(manifest.pages as usize));
        let root = merkle::climb(node, index as usize, Self::count(manifest) as usize, &path);
        (root == Some(manifest.root)).then_some(Self { pages, path })
    }

    /// The bytes that are sent.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("writing to memory cannot fail")
    }
}

fn levels(pages: usize) -> usize {
    merkle::depth(pages).min(LEVELS)
}
