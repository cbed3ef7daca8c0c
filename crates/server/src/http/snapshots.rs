//! Certified snapshots, for a follower to start from.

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
use tokio::time::sleep;

use super::Shared;
use super::failure::Reply;

/// Of these one address gets four, which is what a follower asks for at once. Together they are about a full block, so a crowd
/// holds up no block for long, even from the same address.
pub(super) const BUNDLES_WAITING: usize = 6;

/// For so long after its first bundle was asked for, a snapshot can be fetched even if the validator has gone on to later ones.
pub const SNAPSHOT_LOAN: Duration = Duration::from_secs(120);
/// Each can come to hold as much memory as the ledger.
const MOST_LOANS: usize = 2;

/// The snapshots that are being fetched.
#[derive(Clone, Default)]
pub(super) struct Loans(Arc<Mutex<Vec<Arc<Image>>>>);

impl Loans {
    /// The snapshot of `height`, if it is on loan or on the `shelf`.
    fn find(&self, height: Height, mut shelf: impl Iterator<Item = Arc<Image>>) -> Option<Arc<Image>> {
        let mut lent = self.0.lock();
        if let Some(image) = lent.iter().find(|it| it.height() == height) {
            return Some(image.clone());
        }
        let image = shelf.find(|it| it.height() == height)?;
        if lent.len() < MOST_LOANS {
            lent.push(image.clone());
            tokio::spawn(self.clone().end_later(image.clone()));
        }
        Some(image)
    }

    async fn end_later(self, image: Arc<Image>) {
        sleep(SNAPSHOT_LOAN).await;
        self.0.lock().retain(|it| it.height() != image.height());
        spawn_blocking(|| drop(image));
    }
}

/// The certificate of the latest snapshot that this validator can serve.
#[utoipa::path(get, path = "/v1/snapshots/latest", tag = "chain",
    responses((status = 200, description = "The manifest, and who has attested to it", body = SnapshotCertificate)))]
pub(super) async fn latest_snapshot(State(api): Shared) -> Reply<Json<SnapshotCertificate>> {
    let latest = api.node.backend.snapshots().await?.into_iter().next();
    let lacking =
        || Problem::new(Code::NotFound, "no certified snapshot is here; ask a validator, or in a minute");
    Ok(Json(latest.ok_or_else(lacking)?.certificate))
}

/// 512 pages of a snapshot, with their path to its root.
///
/// A validator keeps a snapshot for about a replay window, or for two minutes after it is first asked for.
#[utoipa::path(get, path = "/v1/snapshots/{height}/{index}", tag = "chain",
    params(("height" = u64, Path), ("index" = u32, Path, maximum = 4_294_967_295_u32)),
    responses((status = 200, description = "The bundle", content(("application/octet-stream")))))]
pub(super) async fn bundle(
    State(api): Shared,
    Path((height, index)): Path<(Height, u32)>,
) -> Reply<Response> {
    let lacking = || Problem::new(Code::NotFound, "that is not here; /v1/snapshots/latest says what is");
    let image = async || {
        let images = api.node.backend.snapshots().await?.into_iter().map(|it| it.image);
        api.loans.find(height, images).filter(|it| index < Bundle::count(&it.manifest())).ok_or_else(lacking)
    };
    // The work waits for its share of the line, so that asking and leaving costs nothing. Only a loan keeps a snapshot meanwhile.
    image().await?;
    let turn = api.bundle_turns.enter().await?;
    let room = api.room.reserve().await?;
    api.upload.wait_to_send(Bundle::BYTES).await;
    drop(turn);
    let image = image().await?;
    let bytes = spawn_blocking(move || Some(Bundle::of(&image, index)?.encode())).await;
    let bytes = api.room.hold(bytes.ok().flatten().ok_or_else(lacking)?, Some(room))?;
    Ok(([(CONTENT_TYPE, BINARY)], bytes).into_response())
}

#[cfg(test)]
mod tests {
    use tidewater_chain::Block;
    use tidewater_chain::testing::TestChain;
    use tidewater_ledger::Ledger;

    use super::*;

    /// Strangers ask for a bundle of each of the first two snapshots, and a follower for one of the third.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the follower's snapshot is gone")]
    async fn strangers_cannot_take_every_loan() {
        let (test, loans) = (TestChain::new(&[1]), Loans::default());
        let mut ledger = Ledger::genesis(&test.chain, test.allocations.clone(), 0).unwrap();
        for height in 1..=3 {
            ledger
                .finalize(&Block::seal(&test.chain.id(), height, ledger.tip(), 1, Default::default()))
                .unwrap();
            assert!(loans.find(height, [Image::new(ledger.snapshot()).into()].into_iter()).is_some());
        }
        assert!(loans.find(3, std::iter::empty()).is_some(), "the follower's snapshot is gone");
    }
}
