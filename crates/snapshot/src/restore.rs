//! From a snapshot's pages to a ledger.

use std::collections::BTreeMap;

use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::{Bundle, Chain, Manifest, Page};
use tidewater_ledger::{Ledger, OpeningError, Restored, SpentBlock, Whole};

use crate::image::ACCOUNTS_PER_PAGE;

/// Takes a snapshot's pages in any order, and puts their accounts in place as they come.
#[derive(Debug)]
pub struct Assembly {
    manifest: Manifest,
    whole: Whole,
    /// The pages whose order matters, by index.
    others: BTreeMap<u32, Page>,
    flaw: Option<OpeningError>,
}

impl Assembly {
    /// For a `ledger` that is to [leap](Ledger::leap) to the snapshot of `manifest`.
    pub fn onto(ledger: &Ledger, manifest: Manifest) -> Self {
        Self { manifest, whole: ledger.whole(), others: BTreeMap::new(), flaw: None }
    }

    /// What it assembles.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Takes the page at `index`, which has been checked against the root. Each is to be given once.
    pub fn add(&mut self, index: u32, bytes: &[u8]) {
        let page = borsh::from_slice(bytes).map_err(|_| OpeningError::Mismatch);
        self.flaw = self.flaw.or(page.and_then(|page| self.add_page(index, page)).err());
    }

    /// The same for the bundle at `index`.
    pub fn add_bundle(&mut self, index: u32, bundle: &Bundle) {
        (Bundle::first_page(index)..).zip(&bundle.pages).for_each(|(index, page)| self.add(index, page));
    }

    fn add_page(&mut self, index: u32, page: Page) -> Result<(), OpeningError> {
        match page {
            Page::Accounts(page) => return self.whole.add(&page.accounts),
            page => self.others.insert(index, page),
        };
        Ok(())
    }

    /// Once all pages are here.
    pub fn finish(self, chain: &Chain) -> Result<Restored, OpeningError> {
        let Self { manifest, mut whole, others, flaw } = self;
        let mut spent = BTreeMap::<_, Vec<_>>::new();
        for page in others.into_values() {
            match page {
                Page::Epoch(hash) if !chain.epochs().any(|epoch| epoch.hash == hash) => {
                    return Err(OpeningError::UnknownEpoch);
                }
                Page::Accounts(_) | Page::Epoch(_) => {}
                Page::Frozen(accounts) => whole.frozen.extend(accounts),
                Page::Numbers(count) => whole.numbers = count,
                Page::Flips(height, numbers) => whole.flips.entry(height).or_default().extend(numbers),
                Page::Spent(height, transfers) => spent.entry(height).or_default().extend(transfers),
            }
        }
        flaw.map_or(Ok(()), Err)?;
        let spent = spent.into_iter().map(|(height, it)| SpentBlock { height, transfers: it.into() });
        Restored::new(chain, manifest.header, whole, spent)
    }
}

/// The ledger that `pages` spell out, if they are the manifest's. Whether the manifest is certified is for the caller to
/// check. `seed` is as for [`Ledger::genesis`].
pub fn restore(
    chain: &Chain,
    manifest: &Manifest,
    pages: impl IntoIterator<Item = Vec<u8>>,
    seed: u64,
) -> Result<Ledger, OpeningError> {
    let mut assembly =
        Assembly { manifest: *manifest, whole: Whole::new(seed), others: BTreeMap::new(), flaw: None };
    // Until the root is checked a number may be any at all, and would take memory for all below it.
    let plausible = chain.genesis().accounts.count.max(u64::from(manifest.pages) * ACCOUNTS_PER_PAGE as u64);
    let (mut leaves, mut set_aside) = (Vec::new(), Vec::new());
    for (index, bytes) in (0..).zip(pages) {
        leaves.push(merkle::leaf(&bytes));
        let mut page = borsh::from_slice(&bytes).map_err(|_| OpeningError::Mismatch)?;
        if let Page::Accounts(page) = &mut page {
            set_aside.extend(page.accounts.extract_if(.., |it| u64::from(it.number) >= plausible));
        }
        assembly.add_page(index, page)?;
    }
    if leaves.len() != manifest.pages as usize || Tree::new(&leaves).root() != manifest.root {
        return Err(OpeningError::Mismatch);
    }
    assembly.whole.add(&set_aside)?;
    assembly.finish(chain)?.into_ledger()
}
