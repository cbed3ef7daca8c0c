//! Gets a ledger from the sources' latest certified snapshot, for a follower that has no use for the history.
//!
//! Each source takes the next bundle that is missing as soon as it has delivered one. A bundle is missing until it is here, whoever has
//! been asked for it, so a source that is slow or false can hold none back.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tidewater_chain::{Header, Manifest};
use tidewater_client::{Endpoint, Epochs, Fault, Timing, within};
use tidewater_ledger::{Ledger, OpeningError};
use tidewater_server::SNAPSHOT_LOAN;
use tidewater_snapshot::{Bundle, restore};
use tokio::time::{Instant, sleep, timeout};

use crate::sources::check_rival;

/// From each source. They fill a round trip of 200 ms at 14 MB/s.
const BUNDLES_AT_ONCE: usize = 4;
/// A source may be silent for so long over a bundle.
const BUNDLE_PATIENCE: Duration = Duration::from_secs(10);
/// Where there are more requests to make than bundles, one more begins this often, so that copies do not crowd a thin line.
const HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// The pause before a source that has failed is asked again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Honest validators keep a snapshot for less, but for a loan. Liars could serve theirs for ever, and as slowly as they liked.
const INTERVALS_PER_ATTEMPT: u32 = 3;

const BROKEN: &str =
    "the snapshot is certified, but is no ledger, so most of the stake has broken the rules; report it";

/// Does not give up until it has one.
pub(crate) fn latest_ledger(epochs: &Epochs, sources: &[Endpoint]) -> Result<Ledger> {
    let chain = epochs.chain();
    let limit = chain.present_rules().time_of(chain.snapshot_blocks()) * INTERVALS_PER_ATTEMPT;
    let attempts = async {
        loop {
            let offer = latest(epochs, sources).await;
            check_rival(epochs)?;
            let Some(manifest) = offer else {
                tracing::warn!("no source has a certified snapshot yet; only validators have them");
                sleep(limit / 10).await;
                continue;
            };
            tracing::info!(height = manifest.header.height, pages = manifest.pages, "fetching a snapshot");
            match timeout(limit + SNAPSHOT_LOAN, download(sources, &manifest)).await {
                Ok(Some(pages)) => match restore(chain, &manifest, pages, rand::random()) {
                    // Its source has kept a change to itself.
                    Err(OpeningError::UnknownEpoch) => sleep(RETRY_PAUSE).await,
                    ledger => return ledger.context(BROKEN),
                },
                Ok(None) | Err(_) => {
                    tracing::warn!("the snapshot did not come while validators kept it; trying the latest")
                }
            }
        }
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(attempts)
}

/// An old snapshot has a good certificate too, so every source gets its chance. Those that have answered are asked again meanwhile,
/// for what they offered may be gone by the time that a silent one has had it.
async fn latest(epochs: &Epochs, sources: &[Endpoint]) -> Option<Manifest> {
    let ask = async |source: &Endpoint| {
        let offered = within(Timing::of(epochs.chain()).request, offer(epochs, source)).await;
        offered.inspect_err(|fault| tracing::warn!(%source, "this source {fault}")).ok()
    };
    let offers = vec![Cell::new(None); sources.len()];
    let renew = async |(source, offer): (_, &Cell<_>)| offer.set(ask(source).await.or(offer.get()));
    let keep_fresh = async |(source, offer): (_, &Cell<Option<_>>)| loop {
        sleep(epochs.chain().slot_time()).await;
        if offer.get().is_some() {
            renew((source, offer)).await;
        }
    };
    tokio::select! {
        _ = join_all(sources.iter().zip(&offers).map(renew)) => {}
        _ = join_all(sources.iter().zip(&offers).map(keep_fresh)) => {}
    }
    let offers = offers.into_iter().filter_map(Cell::into_inner);
    // A slow source may have shown that a quick one's signers had retired.
    let chain = epochs.chain();
    let may_be_forged =
        |header: &Header| chain.is_overturned_by(chain.epoch_at(header.slot), epochs.present());
    let offers = offers.filter(|it| chain.check_place(&it.header).is_ok() && !may_be_forged(&it.header));
    offers.max_by_key(|it| it.header.height).filter(|it| it.header.height >= epochs.least_height())
}

/// The status comes second, so that it tells of every change that the snapshot names.
async fn offer(epochs: &Epochs, source: &Endpoint) -> Result<Manifest, Fault> {
    let certificate = source.snapshot().await;
    epochs.on_status(source, &source.status().await?).await?;
    let certificate = certificate?;
    epochs.cover_slot(source, certificate.manifest.header.slot).await?;
    certificate.verify(&**epochs.chain())?;
    Ok(certificate.manifest)
}

/// Gives up once bytes have stopped coming.
async fn download(sources: &[Endpoint], manifest: &Manifest) -> Option<Vec<Vec<u8>>> {
    let missing = RefCell::new(VecDeque::from_iter(0..Bundle::count(manifest)));
    let here = RefCell::new(BTreeMap::new());
    let longest_unasked = || {
        let mut missing = missing.borrow_mut();
        missing.pop_front().inspect(|&index| missing.push_back(index))
    };
    let asked_at = vec![Cell::new(None); BUNDLES_AT_ONCE * sources.len()];
    let work = async |(place, source): (usize, &Endpoint)| {
        sleep(HEDGE_INTERVAL * (place as u32 + 1).saturating_sub(Bundle::count(manifest))).await;
        while let Some(index) = longest_unasked() {
            asked_at[place].set(Some(Instant::now()));
            match fetch(source, manifest, index).await {
                Ok(pages) => {
                    here.borrow_mut().insert(index, pages);
                    missing.borrow_mut().retain(|&other| other != index);
                }
                Err(fault) => {
                    tracing::debug!(%source, "this source {fault}");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    };
    let mut workers =
        FuturesUnordered::from_iter((0..BUNDLES_AT_ONCE).flat_map(|_| sources).enumerate().map(work));
    let mut count = 0;
    while timeout(2 * BUNDLE_PATIENCE, workers.next()).await.is_err() {
        // A silent request would have made way for the next by now.
        let is_coming =
            asked_at.iter().filter_map(Cell::get).any(|at| at.elapsed() > BUNDLE_PATIENCE + RETRY_PAUSE);
        if std::mem::replace(&mut count, here.borrow().len()) == count && !is_coming {
            return None;
        }
    }
    Some(here.take().into_values().flatten().collect())
}

async fn fetch(source: &Endpoint, manifest: &Manifest, index: u32) -> Result<Vec<Vec<u8>>, Fault> {
    let bytes = source.until_silent_for(BUNDLE_PATIENCE).bundle(manifest.header.height, index).await?;
    Bundle::open(&bytes, manifest, index).ok_or(Fault::Wrong("these are not the snapshot's pages"))
}
