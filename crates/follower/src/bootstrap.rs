//! Moves a ledger to the sources' latest certified snapshot, for a follower that has no use for the history.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join, join_all};
use tidewater_chain::{Header, Manifest};
use tidewater_client::{Client, Endpoint, Epochs, Error, Fault, Timing, within};
use tidewater_ledger::{Ledger, OpeningError};
use tidewater_snapshot::Assembly;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::sources::check_rival;

/// The pause before a source that has kept a change to itself is asked again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

const BROKEN: &str =
    "the snapshot is certified, but is no ledger, so most of the stake has broken the rules; report it";

/// Does not give up until it has one.
pub(crate) fn leap(ledger: &mut Ledger, epochs: &Arc<Epochs>, sources: &[Endpoint]) -> Result<()> {
    let chain = epochs.chain();
    let attempts = async {
        let client = Client::with_epochs(epochs.clone(), sources.to_vec());
        loop {
            let offer = latest(&client, epochs, sources).await;
            check_rival(epochs)?;
            let Some(manifest) = offer else {
                tracing::warn!("no source has a certified snapshot yet");
                sleep(chain.present_rules().time_of(chain.snapshot_blocks()) * 3 / 10).await;
                continue;
            };
            tracing::info!(height = manifest.header.height, pages = manifest.pages, "fetching a snapshot");
            match download(&client, Assembly::onto(ledger, manifest)).await {
                Ok(assembly) => match assembly.finish(chain) {
                    Err(OpeningError::UnknownEpoch) => sleep(RETRY_PAUSE).await,
                    restored => return restored.and_then(|it| ledger.leap(it)).context(BROKEN),
                },
                Err(error) => {
                    tracing::warn!(%error, "the snapshot did not come while validators kept it; trying the latest")
                }
            }
        }
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(attempts)
}

/// An old snapshot has a good certificate too, so every source gets its chance. Those that have answered are asked again meanwhile,
/// for what they offered may be gone by the time that a silent one has had it. No offer counts without the `client`'s lease.
async fn latest(client: &Client, epochs: &Epochs, sources: &[Endpoint]) -> Option<Manifest> {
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
    let leased = async {
        // The first survey runs beside the asking, but only a lease that holds after every answer counts.
        let _ = join(join_all(sources.iter().zip(&offers).map(renew)), client.lease()).await;
        client.lease().await.ok()
    };
    let _lease = tokio::select! {
        lease = leased => lease,
        _ = join_all(sources.iter().zip(&offers).map(keep_fresh)) => None,
    }?;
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

async fn download(client: &Client, mut assembly: Assembly) -> Result<Assembly, Error> {
    let (manifest, (sender, mut arrivals)) = (*assembly.manifest(), mpsc::channel(1));
    let assemble = async {
        while let Some((index, bundle)) = arrivals.recv().await {
            assembly.add_bundle(index, &bundle);
        }
    };
    tokio::join!(client.bundles(&manifest, sender), assemble).0.map(|()| assembly)
}
