//! A snapshot for a follower, which comes over HTTP and so needs no pieces as small as datagrams.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::{Hash, MAX_MESSAGE_BYTES, Manifest};

use crate::Image;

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

    /// How many make up a snapshot.
    pub fn count(manifest: &Manifest) -> u32 {
        manifest.pages.div_ceil(PAGES as u32)
    }

    /// The one at `index`, if there is one.
    pub fn of(image: &Image, index: u32) -> Option<Self> {
        let manifest = image.manifest();
        let first = (index < Self::count(&manifest)).then(|| index * PAGES as u32)?;
        let pages = image.pages(first).take(PAGES).map(|page| page.encode()).collect();
        Some(Self { pages, path: image.path(first).split_off(levels(&manifest)) })
    }

    /// The pages, if `bytes` spell the bundle at `index` of that snapshot.
    pub fn open(bytes: &[u8], manifest: &Manifest, index: u32) -> Option<Vec<Vec<u8>>> {
        let due = (manifest.pages as usize).checked_sub(index as usize * PAGES)?.min(PAGES);
        // The count comes first, or millions of empty pages would take six times their bytes in memory.
        bytes.starts_with(&(due as u32).to_le_bytes()).then_some(())?;
        let Self { pages, path } = borsh::from_slice(bytes).ok()?;
        let node =
            Tree::new(&Vec::from_iter(pages.iter().map(|page| merkle::leaf(page)))).root_at(levels(manifest));
        let root = merkle::climb(node, index as usize, Self::count(manifest) as usize, &path);
        (root == Some(manifest.root)).then_some(pages)
    }

    /// The bytes that are sent.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("writing to memory cannot fail")
    }
}

fn levels(manifest: &Manifest) -> usize {
    merkle::depth(manifest.pages as usize).min(LEVELS)
}
