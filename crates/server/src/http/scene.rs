//! The real routes and desk for tests, on a paused clock. Work takes no time there, so a `busy` is never the machine's doing.
//! The lanes are left out, and have their own tests.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use futures_util::future::BoxFuture;
use hyper::service::Service as _;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tempfile::TempDir;
use tidewater_api::{Account, Health, Status};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Address, BalanceProof, Batch, Block, BlockId, Header, Height, Record, SnapshotCertificate, TransferId,
    Vote,
};
use tidewater_snapshot::{Certified, Image};
use tidewater_store::Opened;
use tidewater_validator::Admission;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};

use super::server::Alongside;
use super::*;
use crate::asker::Asker;
use crate::desk::{Caller, Checkers, Runtimes, Seats};
use crate::{Asked, Backend, Notice, Progress, RememberingVerifier, Scrape, uptime};

/// A chain that has stalled after one block, of which it has a snapshot. Every transfer stays pending.
pub(super) struct Stalled {
    pub(super) progress: Arc<Progress>,
    pub(super) shelf: Mutex<Vec<Certified>>,
    pub(super) admitted: AtomicUsize,
    /// The sender whose transfers are busy instead.
    pub(super) hot: Mutex<Option<Address>>,
    /// Every transfer is busy.
    pub(super) is_full: AtomicBool,
    /// Its ration while it is not full, against which it counts nothing.
    pub(super) ration: AtomicUsize,
    /// How many more barriers pass.
    pub(super) barriers: Semaphore,
}

impl Backend for Stalled {
    fn submit(&self, ticket: u64, batch: Batch) -> bool {
        let is_full = self.is_full.load(Relaxed);
        let verdict =
            |transfer: &tidewater_chain::Transfer| match *self.hot.lock() == Some(transfer.payment.sender) {
                true => Admission::Busy { retry_after: std::time::Duration::from_secs(3600) },
                false if is_full => Admission::Busy { retry_after: std::time::Duration::from_secs(8) },
                false => Admission::Pending,
            };
        let verdicts = Vec::from_iter(batch.transfers().iter().map(verdict));
        self.admitted.fetch_add(verdicts.len(), Relaxed);
        self.progress
            .notify(Notice::Admitted {
                ticket,
                verdicts,
                unhurried_until: Instant::now(),
                is_full,
                ration: if is_full { 0 } else { self.ration.load(Relaxed) },
                used: 0,
            })
            .is_ok()
    }

    fn snapshots(&self) -> Asked<'_, Vec<Certified>> {
        Box::pin(async { Ok(self.shelf.lock().clone()) })
    }

    fn barrier(&self, _: u8) -> Asked<'_, Height> {
        Box::pin(async {
            self.barriers.acquire().await.unwrap().forget();
            Ok(1)
        })
    }

    fn account(&self, address: Address) -> Asked<'_, Account> {
        Box::pin(async move { Ok(Account { address, balance: 0, height: 1, frozen: false }) })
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
pub(super) struct Scene {
    router: Router,
    pub(super) backend: Arc<Stalled>,
    pub(super) test: TestChain,
    _disk: (Opened, TempDir),
}

impl Scene {
    pub(super) async fn new() -> Arc<Self> {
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
        let backend = Arc::new(Stalled {
            progress: progress.clone(),
            shelf: vec![snapshot].into(),
            admitted: 0.into(),
            hot: None.into(),
            is_full: false.into(),
            ration: usize::MAX.into(),
            barriers: Semaphore::new(0),
        });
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
    pub(super) async fn ask(&self, asker: Asker, path: &str, body: Option<Bytes>) -> Response {
        let request = if body.is_some() { Request::post(path) } else { Request::get(path) };
        self.send(asker, request, body).await
    }

    pub(super) async fn send(
        &self,
        asker: Asker,
        request: axum::http::request::Builder,
        body: Option<Bytes>,
    ) -> Response {
        // The vigil keeps real time, and would take a slow machine for one that was suspended.
        let vigil = &self.backend.progress.vigil;
        vigil.woke_at(uptime()).into_iter().for_each(|at| vigil.on_current(at));
        let (alongside, mut side_work) = mpsc::unbounded_channel::<BoxFuture<()>>();
        tokio::spawn(asker.scope(async move {
            if let Some(work) = side_work.recv().await {
                work.await;
            }
        }));
        let request = request.extension(Arc::<Caller>::default()).extension(Alongside(alongside));
        let request = request.body(body.map_or(Body::empty(), Body::from)).unwrap();
        asker.scope(TowerToHyperService::new(self.router.clone()).call(request)).await.unwrap()
    }
}
