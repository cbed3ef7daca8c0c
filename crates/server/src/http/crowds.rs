//! The real routes and desk beside crowds, on a paused clock. Work takes no time there, so a `busy` is never the machine's doing.
//! The lanes are left out, and have their own tests.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use axum::http::StatusCode;
use futures_util::future::BoxFuture;
use hyper::service::Service as _;
use hyper_util::service::TowerToHyperService;
use tempfile::TempDir;
use tidewater_api::{Account, Health, Status, write_line};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Address, BalanceProof, Batch, Block, BlockId, Header, Height, Record, SnapshotCertificate, TransferId,
    Vote,
};
use tidewater_snapshot::{Certified, Image};
use tidewater_store::Opened;
use tidewater_validator::Admission;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::server::Alongside;
use super::*;
use crate::asker::Asker;
use crate::desk::{Caller, Checkers, Runtimes, Seats};
use crate::{Asked, Backend, Notice, Progress, RememberingVerifier, Scrape, uptime};

const BUNDLE: &str = "/v1/snapshots/1/0";

/// A chain that has stalled after one block, of which it has a snapshot. Every transfer stays pending.
struct Stalled {
    progress: Arc<Progress>,
    snapshot: Certified,
    admitted: AtomicUsize,
}

impl Backend for Stalled {
    fn submit(&self, ticket: u64, batch: Batch) -> bool {
        let verdicts = vec![Admission::Pending; batch.ids().len()];
        self.admitted.fetch_add(verdicts.len(), Relaxed);
        self.progress.notify(Notice::Admitted { ticket, verdicts, unhurried_until: Instant::now() }).is_ok()
    }

    fn snapshots(&self) -> Asked<'_, Vec<Certified>> {
        Box::pin(async { Ok(vec![self.snapshot.clone()]) })
    }

    fn barrier(&self, _: u8) -> Asked<'_, Height> {
        Box::pin(std::future::pending())
    }

    fn account(&self, _: Address) -> Asked<'_, Account> {
        unreachable!()
    }

    fn balance_proof(&self, _: Address) -> Asked<'_, Option<BalanceProof>> {
        unreachable!()
    }

    fn is_pending(&self, _: TransferId) -> Asked<'_, bool> {
        unreachable!()
    }

    fn status(&self) -> Asked<'_, Status> {
        unreachable!()
    }

    fn health(&self) -> Asked<'_, Health> {
        unreachable!()
    }

    fn scrape(&self) -> BoxFuture<'_, Scrape> {
        unreachable!()
    }

    fn mend(&self, _: BlockId) {
        unreachable!()
    }
}

/// A node whose line is so thin that each bundle takes most of a second.
struct Scene {
    router: Router,
    backend: Arc<Stalled>,
    test: TestChain,
    _disk: (Opened, TempDir),
}

impl Scene {
    async fn new() -> Arc<Self> {
        // Some short waits end by the real clock. Far ahead of that, none is as long as the machine is slow.
        tokio::time::advance(Duration::from_secs(86_400)).await;
        let (test, dir) = (TestChain::new(&[1]), tempfile::tempdir().unwrap());
        let (chain, accounts) = (test.chain.clone(), dir.path().join("accounts.bin"));
        let allocations = test.allocations.iter().flat_map(|it| borsh::to_vec(it).unwrap());
        std::fs::write(&accounts, Vec::from_iter(allocations)).unwrap();
        let mut store = tidewater_store::open(dir.path().join("data"), chain.clone(), &accounts, 0).unwrap();
        let block = Arc::new(Block::seal(&chain.id(), 1, &Header::GENESIS, 1, Default::default()));
        store.ledger.finalize(&block).unwrap();
        store.log.append(&Record::Final { finality: Some(test.finality(block.id())), block }).unwrap();
        store.log.sync().and_then(|()| store.log.flush()).unwrap();

        // The server does not look at who has attested.
        let (image, attested) = (Image::new(store.ledger.snapshot()), test.aggregate(Vote::Skip(1), &[0]));
        let certificate = SnapshotCertificate { manifest: image.manifest(), attested: attested.unwrap() };
        let snapshot = Certified { image: image.into(), certificate };
        let (progress, notices) = Progress::new(1, Arc::default());
        progress.set_serving(true);
        let backend = Arc::new(Stalled { progress: progress.clone(), snapshot, admitted: 0.into() });
        let verifier = RememberingVerifier::new(chain).into();
        let mut node = Service::new(verifier, store.archive.clone(), progress, backend.clone());
        node.blocks_mb_per_s = 1.try_into().ok();

        let (node, here) = (Arc::new(node), &Handle::current());
        let checkers = Checkers { pool: here.clone(), threads: 1 };
        let runtimes = Runtimes { desk: here, strangers: here, merchants: here, checkers };
        let desk = Desk::open(node.clone(), notices, Seats::default(), runtimes);
        Arc::new(Self { router: router(node, desk, Room::new()), backend, test, _disk: (store, dir) })
    }

    /// A request with a body is a POST.
    async fn ask(&self, asker: Asker, path: &str, body: Option<Bytes>) -> Response {
        // The vigil keeps real time, and would take a slow machine for one that was suspended.
        let vigil = &self.backend.progress.vigil;
        vigil.woke_at(uptime()).into_iter().for_each(|at| vigil.on_current(at));
        let (alongside, mut side_work) = mpsc::unbounded_channel::<BoxFuture<()>>();
        tokio::spawn(asker.scope(async move {
            if let Some(work) = side_work.recv().await {
                work.await;
            }
        }));
        let request = if body.is_some() { Request::post(path) } else { Request::get(path) };
        let request = request.extension(Arc::<Caller>::default()).extension(Alongside(alongside));
        let request = request.body(body.map_or(Body::empty(), Body::from)).unwrap();
        asker.scope(TowerToHyperService::new(self.router.clone()).call(request)).await.unwrap()
    }

    /// So many connections of address 1 keep asking for a bundle. Returns once one of them has been told `busy`.
    async fn crowd(self: &Arc<Self>, connections: u16) {
        let (refused, mut refusals) = mpsc::unbounded_channel();
        for connection in 1..=connections {
            let (scene, refused) = (self.clone(), refused.clone());
            tokio::spawn(async move {
                loop {
                    let status = scene.ask(Asker { origin: 1, connection }, BUNDLE, None).await.status();
                    let _ = refused.send(status);
                    sleep(Duration::from_millis(1)).await;
                }
            });
        }
        while refusals.recv().await != Some(StatusCode::TOO_MANY_REQUESTS) {}
    }
}

/// Those who wait for a bundle would hold all the room for a minute.
#[tokio::test(start_paused = true)]
async fn a_crowd_that_downloads_a_snapshot_leaves_room_for_blocks_even_to_its_own_address() {
    let scene = Scene::new().await;
    scene.crowd(200).await;
    for connection in 1000..1010 {
        assert_eq!(scene.ask(Asker { origin: 1, connection }, "/v1/blocks/1", None).await.status(), 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_from_one_address_leaves_another_its_turns_at_the_line() {
    let scene = Scene::new().await;
    scene.crowd(60).await;
    for connection in 1000..1010 {
        assert_eq!(scene.ask(Asker { origin: 2, connection }, BUNDLE, None).await.status(), 200);
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_stall_a_verdict_needs_no_wait_though_copies_hold_all_the_seats_that_they_can() {
    let scene = Scene::new().await;
    let line = |sender| {
        let mut line = Vec::new();
        write_line(&scene.test.transfer(sender, 100, 1, 0, 250), &mut line);
        line
    };
    let (copies, mut streams) = (Bytes::from(line(0).repeat(65_536)), Vec::new());
    for connection in 0..5 {
        let asker = Asker { origin: 1, connection };
        streams.push(scene.ask(asker, "/v1/transfers/stream", Some(copies.clone())).await);
    }
    // The clock moves only once they can get no further.
    sleep(Duration::from_secs(1)).await;
    assert!(scene.backend.admitted.load(Relaxed) >= 65_536);
    let asker = Asker { origin: 1, connection: 5 };
    assert_eq!(scene.ask(asker, "/v1/transfers?wait_ms=0", Some(line(1).into())).await.status(), 202);
}
