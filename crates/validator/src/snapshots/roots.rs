//! Compares our last few snapshots with the last few that were certified, whichever of a pair comes first.

use std::collections::VecDeque;

use tidewater_chain::{Header, Manifest};

/// A certificate is seldom more than one interval away from our own snapshot of its height.
const KEPT: usize = 16;

#[derive(Default)]
pub(super) struct Roots {
    ours: VecDeque<Manifest>,
    certified: VecDeque<Manifest>,
}

impl Roots {
    pub(super) fn on_hashed(&mut self, manifest: Manifest) {
        keep(&mut self.ours, manifest);
    }

    pub(super) fn on_certified(&mut self, manifest: Manifest) {
        keep(&mut self.certified, manifest);
    }

    /// Forgets the certificates whose last block passes the `test`.
    pub(super) fn forget_certified(&mut self, test: impl Fn(&Header) -> bool) {
        self.certified.retain(|it| !test(&it.header));
    }

    /// A block after which the certified state is not ours.
    pub(super) fn divergence(&self) -> Option<Header> {
        let differs = |theirs: &&Manifest| {
            self.ours.iter().any(|ours| ours.header.height == theirs.header.height && ours != *theirs)
        };
        self.certified.iter().find(differs).map(|it| it.header)
    }
}

fn keep(recent: &mut VecDeque<Manifest>, manifest: Manifest) {
    recent.push_front(manifest);
    recent.truncate(KEPT);
}
