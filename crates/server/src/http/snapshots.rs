//! Certified snapshots, for an auditor to save or a follower to start from.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use tidewater_api::{BINARY, Code, Problem};
use tidewater_chain::{Height, SnapshotCertificate};
use tidewater_snapshot::{Bundle, Image};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::Shared;
use super::failure::Reply;

/// Of these one address gets four, which is what a follower asks for at once. Together they are about a full block, so a crowd
/// holds up no block for long, even from the same address.
pub(super) const BUNDLES_WAITING: usize = 6;

/// Beyond the validator's own snapshots. Each can come to hold as much memory as the ledger.
const MOST_LOANS: usize = 2;
/// There may be more while they have no more bundles than this together, which is about 70 MB.
const SMALL_LOANS_BUNDLES: u32 = 100;
/// The loans go to the snapshots of which the most different bundles were sent in so long. A follower waits no longer for one.
const DEMAND_SPAN: Duration = Duration::from_secs(20);

/// The snapshots that are being fetched.
#[derive(Clone)]
pub(super) struct Loans(Arc<Mutex<Book>>);

impl Default for Loans {
    fn default() -> Self {
        Self::with_room_for(SMALL_LOANS_BUNDLES)
    }
}

#[derive(Default)]
struct Book {
    room_bundles: u32,
    lent: Vec<Arc<Image>>,
    /// When each bundle was last sent.
    sent_at: BTreeMap<(Height, u32), Instant>,
}

impl Loans {
    fn with_room_for(room_bundles: u32) -> Self {
        Self(Arc::new(Mutex::new(Book { room_bundles, ..Book::default() })))
    }

    /// The snapshot of `height`, if it is on loan or on the `shelf`.
    fn find(&self, height: Height, shelf: &[Arc<Image>]) -> Option<Arc<Image>> {
        let Book { room_bundles, lent, sent_at } = &mut *self.0.lock();
        let find_in = |images: &[Arc<Image>], height| images.iter().find(|it| it.height() == height).cloned();
        if find_in(lent, height).is_none() {
            let image = find_in(shelf, height)?;
            tokio::spawn(self.clone().end_after(Bundle::loan(&image.manifest()), height));
            lent.push(image);
        }
        sent_at.retain(|_, at| at.elapsed() < DEMAND_SPAN);
        let demand = |height| sent_at.range((height, 0)..=(height, u32::MAX)).count();
        lent.sort_by_cached_key(|it| (Reverse(demand(it.height())), it.height()));
        let (mut count, mut bundles) = (0, 0);
        let ousted = Vec::from_iter(lent.extract_if(.., |it| {
            if find_in(shelf, it.height()).is_some() {
                return false;
            }
            (count, bundles) = (count + 1, bundles + Bundle::count(&it.manifest()));
            count > MOST_LOANS && bundles > *room_bundles
        }));
        if !ousted.is_empty() {
            spawn_blocking(|| drop(ousted));
        }
        find_in(lent, height)
    }

    fn on_sent(&self, height: Height, index: u32) {
        self.0.lock().sent_at.insert((height, index), Instant::now());
    }

    async fn end_after(self, loan: Duration, height: Height) {
        sleep(loan).await;
        let ended = Vec::from_iter(self.0.lock().lent.extract_if(.., |it| it.height() == height));
        spawn_blocking(|| drop(ended));
    }
}

/// The certificate of the latest snapshot that this node can serve.
#[utoipa::path(get, path = "/v1/snapshots/latest", tag = "chain",
    responses((status = 200, description = "The manifest, and who has attested to it", body = SnapshotCertificate)))]
pub(super) async fn latest_snapshot(State(api): Shared) -> Reply<Json<SnapshotCertificate>> {
    let latest = api.node.backend.latest_snapshot().await?;
    let lacking =
        || Problem::new(Code::NotFound, "no certified snapshot is here; ask another node, or in a minute");
    Ok(Json(latest.ok_or_else(lacking)?))
}

/// 512 pages of a snapshot, with their path to its root.
///
/// A validator keeps a snapshot for about a replay window, or while it is being fetched: for two minutes, or as long as 8 MB/s takes.
#[utoipa::path(get, path = "/v1/snapshots/{height}/{index}", tag = "chain",
    params(("height" = u64, Path), ("index" = u32, Path, maximum = 4_294_967_295_u32)),
    responses((status = 200, description = "The bundle", content(("application/octet-stream")))))]
pub(super) async fn bundle(
    State(api): Shared,
    Path((height, index)): Path<(Height, u32)>,
) -> Reply<Response> {
    let lacking = || Problem::new(Code::NotFound, "that is not here; /v1/snapshots/latest says what is");
    let image = async || {
        let images = Vec::from_iter(api.node.backend.snapshots().await?.into_iter().map(|it| it.image));
        api.loans.find(height, &images).filter(|it| index < Bundle::count(&it.manifest())).ok_or_else(lacking)
    };
    // The work waits for its share of the line, so that asking and leaving costs nothing. Only a loan keeps a snapshot meanwhile.
    let is_relayed = api.node.backend.is_follower();
    if !is_relayed {
        image().await?;
    }
    let turn = api.bundle_turns.enter().await?;
    let room = api.room.reserve().await?;
    api.upload.wait_to_send(Bundle::BYTES).await;
    drop(turn);
    let bytes = if is_relayed {
        api.node.backend.relay_bundle(height, index).await?.map(|it| it.encode())
    } else {
        api.loans.on_sent(height, index);
        let image = image().await?;
        spawn_blocking(move || Some(image.bundle(index)?.encode())).await.ok().flatten()
    };
    let bytes = api.room.hold(bytes.ok_or_else(lacking)?, Some(room))?;
    Ok(([(CONTENT_TYPE, BINARY)], bytes).into_response())
}

#[cfg(test)]
mod tests {
    use tidewater_chain::Block;
    use tidewater_chain::testing::TestChain;
    use tidewater_ledger::Ledger;

    use super::*;

    /// Snapshots 1, 2 and so on are on the shelf in turn, each for so many seconds, and these of their bundles are fetched.
    /// Returns those that can be had afterwards.
    async fn kept_after(loans: Loans, turns: &[(u64, &[u32])]) -> Vec<Height> {
        let test = TestChain::new(&[1]);
        let mut ledger = Ledger::genesis(&test.chain, test.allocations.iter().copied(), 0).unwrap();
        for (height, &(seconds, bundles)) in (1..).zip(turns) {
            ledger
                .finalize(&Block::seal(&test.chain.id(), height, ledger.tip(), 1, Default::default()))
                .unwrap();
            let image = Arc::new(Image::new(ledger.snapshot()));
            for &index in bundles {
                loans.on_sent(height, index);
                loans.find(height, std::slice::from_ref(&image)).unwrap();
            }
            sleep(Duration::from_secs(seconds)).await;
        }
        (1..=ledger.tip().height).filter(|&height| loans.find(height, &[]).is_some()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_gets_and_keeps_a_loan_beside_clients_that_read_no_further() {
        let (glance, download) = ((2, &[0; 9][..]), (2, &[0, 1, 2][..]));
        assert_eq!(
            kept_after(Loans::with_room_for(0), &[glance, glance, download, glance, glance]).await,
            [1, 3]
        );
        let finished = (21, &[0, 1, 2, 3][..]);
        assert_eq!(kept_after(Loans::with_room_for(0), &[finished, finished, download]).await, [1, 3]);
    }

    const THREE_DOWNLOADS: &[(u64, &[u32])] = &[(2, &[0, 1, 2]), (2, &[0, 1, 2]), (2, &[0, 1])];

    #[tokio::test(start_paused = true)]
    async fn three_snapshots_can_be_fetched_at_once() {
        assert_eq!(kept_after(Loans::default(), THREE_DOWNLOADS).await, [1, 2, 3]);
    }

    /// A known issue, and the price of the bound below.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the slowest download must begin again")]
    async fn a_large_snapshot_can_be_fetched_beside_two_faster_downloads() {
        let kept = kept_after(Loans::with_room_for(2), THREE_DOWNLOADS).await;
        assert!(kept.starts_with(&[1, 2]), "{kept:?}");
        assert!(kept.contains(&3), "the slowest download must begin again");
    }

    #[tokio::test(start_paused = true)]
    async fn only_two_large_snapshots_are_kept_beyond_the_validators_own() {
        assert_eq!(kept_after(Loans::with_room_for(2), THREE_DOWNLOADS).await, [1, 2]);
    }
}
