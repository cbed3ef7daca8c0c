//! From a snapshot's pages to a ledger.

use std::collections::BTreeMap;

use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::{AccountPage, Chain, Manifest, Page};
use tidewater_ledger::{Ledger, OpeningError, SpentBlock, Whole};

use crate::image::ACCOUNTS_PER_PAGE;

/// The ledger that `pages` spell out, if they are the manifest's. Whether the manifest is certified is for the caller to
/// check. `seed` is as for [`Ledger::genesis`].
pub fn restore(
    chain: &Chain,
    manifest: &Manifest,
    pages: impl IntoIterator<Item = Vec<u8>>,
    seed: u64,
) -> Result<Ledger, OpeningError> {
    let (mut whole, mut spent) = (Whole::default(), BTreeMap::<_, Vec<_>>::new());
    // Until the root is checked a number may be any at all, and would take memory for all below it.
    let plausible = chain.genesis().accounts.count.max(u64::from(manifest.pages) * ACCOUNTS_PER_PAGE as u64);
    let (mut leaves, mut set_aside, mut epochs) = (Vec::new(), Vec::new(), Vec::new());
    let mut frozen = Vec::new();
    for bytes in pages {
        leaves.push(merkle::leaf(&bytes));
        match borsh::from_slice(&bytes).map_err(|_| OpeningError::Mismatch)? {
            Page::Accounts(AccountPage { mut accounts, .. }) => {
                set_aside.extend(accounts.extract_if(.., |it| u64::from(it.number) >= plausible));
                whole.add(&accounts)?;
            }
            Page::Epoch(hash) => epochs.push(hash),
            Page::Frozen(accounts) => frozen.extend(accounts),
            Page::Numbers(count) => whole.numbers = count,
            Page::Flips(height, numbers) => whole.flips.entry(height).or_default().extend(numbers),
            Page::Spent(height, transfers) => spent.entry(height).or_default().extend(transfers),
        }
    }
    if leaves.len() != manifest.pages as usize || Tree::new(&leaves).root() != manifest.root {
        return Err(OpeningError::Mismatch);
    }
    if !epochs.iter().all(|hash| chain.epochs().any(|epoch| epoch.hash == *hash)) {
        return Err(OpeningError::UnknownEpoch);
    }
    whole.add(&set_aside)?;
    let mut ledger = Ledger::from_whole(chain, manifest.header, whole, seed)?.with_freezes(frozen);
    for (height, transfers) in spent {
        ledger.remember(SpentBlock { height, transfers: transfers.into() });
    }
    Ok(ledger)
}
