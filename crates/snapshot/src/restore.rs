//! From a snapshot's pages to a ledger.

use std::collections::BTreeMap;

use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::{Chain, Manifest, Page};
use tidewater_ledger::{Ledger, OpeningError, SpentBlock, Whole};

/// The ledger that `pages` spell out, if they are the manifest's. Whether the manifest is certified is for the caller to
/// check. `seed` is as for [`Ledger::genesis`].
pub fn restore(
    chain: &Chain,
    manifest: &Manifest,
    pages: Vec<Vec<u8>>,
    seed: u64,
) -> Result<Ledger, OpeningError> {
    let leaves = Vec::from_iter(pages.iter().map(|page| merkle::leaf(page)));
    if leaves.len() != manifest.pages as usize || Tree::new(&leaves).root() != manifest.root {
        return Err(OpeningError::Mismatch);
    }
    let (mut whole, mut spent) = (Whole::default(), BTreeMap::<_, Vec<_>>::new());
    for bytes in pages {
        match borsh::from_slice(&bytes).map_err(|_| OpeningError::Mismatch)? {
            Page::Accounts(page) => whole.accounts.extend(page.accounts),
            Page::Epoch(hash) if chain.epochs().any(|epoch| epoch.hash == hash) => {}
            Page::Epoch(_) => return Err(OpeningError::UnknownEpoch),
            Page::Numbers(count) => whole.numbers = count,
            Page::Flips(height, numbers) => whole.flips.entry(height).or_default().extend(numbers),
            Page::Spent(height, transfers) => spent.entry(height).or_default().extend(transfers),
        }
    }
    let mut ledger = Ledger::from_whole(chain, manifest.header, whole, seed)?;
    for (height, transfers) in spent {
        ledger.remember(SpentBlock { height, transfers: transfers.into() });
    }
    Ok(ledger)
}
