//! The registers of the latest blocks, so that a fresh expiry is proven without reading a gigabyte from the disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_chain::{Chain, Excerpt, Header, Height, Register, TransferId};

/// A client has this many blocks after an expiry to ask for its proof. Later, the oldest blocks are read for it.
const GRACE_BLOCKS: Height = 32;

/// A full block's register takes 480 kB.
pub(crate) struct Registers {
    chain: Arc<Chain>,
    held: Mutex<BTreeMap<Height, (Header, Arc<Register>)>>,
}

impl Registers {
    pub(crate) fn new(chain: Arc<Chain>) -> Self {
        Self { chain, held: Mutex::default() }
    }

    /// How many are kept up to `tip`.
    fn span(&self, tip: Height) -> Height {
        let grace = self.chain.rules_at(tip).span(GRACE_BLOCKS);
        self.chain.window_of(tip.saturating_sub(grace)).max(self.chain.window_of(tip)) + grace
    }

    /// Keeps the register of a final block, for as long as it is among the latest.
    pub(crate) fn keep(&self, header: &Header, register: &Arc<Register>) {
        let mut held = self.held.lock();
        held.insert(header.height, (*header, register.clone()));
        let span = held.keys().next_back().map_or(0, |&tip| self.span(tip));
        while held.len() as Height > span {
            held.pop_first();
        }
    }

    pub(crate) fn excerpt(&self, height: Height, id: &TransferId) -> Option<Excerpt> {
        self.held.lock().get(&height).map(|(header, register)| register.excerpt(*header, id))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Block, Body, Hash};

    use super::*;

    #[test]
    fn readers_of_old_blocks_do_not_push_out_the_latest() {
        let chain = TestChain::new(&[1]).chain;
        let registers = Registers::new(chain.clone());
        let (oldest, tip) = (1001, 1000 + registers.span(1000));
        for height in (900..=tip).chain(1..900) {
            let parent = Header { height: height - 1, ..Header::GENESIS };
            let block = Block::seal(&chain.id(), height, &parent, 1, Body::default());
            registers.keep(block.header(), block.register());
        }
        let held = (1..=tip).filter(|height| registers.excerpt(*height, &Hash::ZERO).is_some());
        assert!(held.eq(oldest..=tip));
    }
}
