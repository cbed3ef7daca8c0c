//! How far the backend has come, and what it tells the API on the way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::Event;
use tidewater_chain::{Block, Finality, Height, SharedProof, TransferId};
use tidewater_validator::Admission;
use tokio::sync::mpsc::{self, error::TrySendError};
use tokio::sync::{broadcast, watch};

use crate::metrics::Metrics;
use crate::senders::Senders;
use crate::vigil::{Vigil, uptime};

/// How far a watcher of events may fall behind before it is cut off.
const MAX_UNREAD_EVENTS: usize = 256;

/// A node is near the tip within this many [beats](tidewater_chain::Rules::beat), both of the highest that it knows to be final and of time.
pub const NEAR_TIP_SLOTS: u32 = 25;
/// With so many notices unread, a backend fetches no more old blocks, which can come faster than a busy API takes them.
const CONGESTED_NOTICES: usize = 256;
/// With so many it does nothing at all. That takes a long stretch that becomes final at once.
const MAX_NOTICES: usize = 16_384;
/// If the API then takes none for so many pauses, its thread is stuck. They are counted, so that a freeze is only one.
const MOST_PAUSES: u32 = 10_000;
const PAUSE: Duration = Duration::from_millis(1);

/// What the backend tells the API, in the order in which it happened.
pub enum Notice {
    /// The answer to [`Backend::submit`](crate::Backend::submit).
    Admitted {
        /// Names the batch.
        ticket: u64,
        /// One for each of its transfers.
        verdicts: Vec<Admission>,
        /// Any transfer that is submitted by then will be final as soon as if it were submitted now.
        unhurried_until: Instant,
        /// Whether a new transfer would now be called busy, though its sender does not flood.
        is_full: bool,
        /// How many more to let in, once that has been so.
        ration: usize,
        /// How many transfers have ever counted against rations.
        used: u64,
    },
    /// Sent by [`Progress::announce`].
    Final {
        /// The next final block.
        block: Arc<Block>,
        /// Why it is final.
        proof: SharedProof,
        /// When it became final here.
        at: Instant,
    },
    /// These transfers are no longer pending.
    Dropped(Vec<(TransferId, Admission)>),
    /// Nothing is pending any more, for this reason.
    DroppedAll(Admission),
}

/// The API's end of [`Progress::notify`].
pub type Notices = mpsc::Receiver<Notice>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Disk {
    Kept,
    /// It is known to have been old or empty, and the backend has not caught up since.
    Lost,
    /// The backend has caught up, but just after a long pause. That is not yet to be believed.
    Regained,
}

/// How far the backend has come. It writes this, and the API reads it.
pub struct Progress {
    /// Whether it has the chain.
    pub caught_up: AtomicBool,
    /// Whether the backend takes its chain to be current.
    serving: AtomicBool,
    /// Whether it is too slow for the chain, and takes no transfer.
    trailing: AtomicBool,
    /// Whether retired keys may have forged the blocks that it has.
    untied: AtomicBool,
    /// Whether it no longer follows the chain.
    pub(crate) is_retired: watch::Sender<bool>,
    disk: Mutex<Disk>,
    pub(crate) vigil: Vigil,
    /// The last block that the archive can prove final. It trails the last one announced by up to two syncs.
    pub archived: watch::Sender<Height>,
    /// The last block for which a receipt may have been given.
    announced: AtomicU64,
    /// The proofs of the last few blocks announced.
    latest_proofs: watch::Sender<BTreeMap<Height, SharedProof>>,
    pub(crate) senders: Mutex<Senders>,
    pub(crate) events: Mutex<broadcast::Sender<Arc<Event>>>,
    notices: mpsc::Sender<Notice>,
    pub(crate) metrics: Arc<Metrics>,
}

impl Progress {
    /// The progress of a backend that starts with the chain up to `height`.
    pub fn new(height: Height, metrics: Arc<Metrics>) -> (Arc<Self>, Notices) {
        let (notices, receiver) = mpsc::channel(MAX_NOTICES);
        let progress = Self {
            caught_up: false.into(),
            serving: false.into(),
            trailing: false.into(),
            untied: false.into(),
            is_retired: watch::Sender::new(false),
            disk: Mutex::new(if height == 0 { Disk::Lost } else { Disk::Kept }),
            vigil: Vigil::new(uptime()),
            archived: watch::Sender::new(height),
            announced: height.into(),
            latest_proofs: watch::Sender::default(),
            senders: Mutex::default(),
            events: broadcast::Sender::new(MAX_UNREAD_EVENTS).into(),
            notices,
            metrics,
        };
        (Arc::new(progress), receiver)
    }

    /// The backend has caught up, or has fallen far behind.
    pub fn set_serving(&self, serving: bool) {
        if self.has_lost_disk() {
            *self.disk.lock() = match serving {
                false => Disk::Lost,
                true if self.is_waking() => Disk::Regained,
                true => Disk::Kept,
            };
        }
        self.serving.store(serving, SeqCst);
    }

    /// Whether it may give answers that a later block could overturn.
    pub fn is_serving(&self) -> bool {
        !self.is_waking() && self.serving.load(SeqCst)
    }

    /// While the backend is too slow for the chain, clients are sent elsewhere with all that they are waiting for.
    pub fn set_trailing(&self, trailing: bool) -> anyhow::Result<()> {
        self.trailing.store(trailing, SeqCst);
        if trailing { self.notify(Notice::DroppedAll(Admission::CatchingUp)) } else { Ok(()) }
    }

    pub(crate) fn is_trailing(&self) -> bool {
        self.trailing.load(SeqCst)
    }

    /// While retired keys may have forged the backend's blocks, not even those are given.
    pub fn set_untied(&self, untied: bool) {
        self.untied.store(untied, SeqCst);
    }

    /// What [`Self::set_untied`] was last told.
    pub fn is_untied(&self) -> bool {
        self.untied.load(SeqCst)
    }

    /// The disk has turned out to be old or empty. Only single blocks are given until the backend has caught up.
    pub fn on_lost_disk(&self) {
        *self.disk.lock() = Disk::Lost;
    }

    pub(crate) fn has_lost_disk(&self) -> bool {
        let (is_waking, mut disk) = (self.is_waking(), self.disk.lock());
        if *disk == Disk::Regained && !is_waking {
            *disk = Disk::Kept;
        }
        *disk != Disk::Kept
    }

    /// Whether it has passed no barrier since a long pause, so that the backend may not know how far behind it is.
    pub fn is_waking(&self) -> bool {
        self.vigil.woke_at(uptime()).is_some()
    }

    /// The height of the last block announced.
    pub fn height(&self) -> Height {
        self.announced.load(SeqCst)
    }

    /// Waits, however long it takes, until the archive can prove the block at `height`. Returns how far it can.
    pub async fn wait_until_archived(&self, height: Height) -> Height {
        self.archived.subscribe().wait_for(|&reached| reached >= height).await.map_or(0, |reached| *reached)
    }

    /// Waits, however long it takes, until the block at `height` can be proven. Gives its proof if the archive cannot yet, so
    /// that a proof waits for the disk no more than a receipt does.
    pub(crate) async fn wait_until_provable(&self, height: Height) -> Option<SharedProof> {
        let mut latest = self.latest_proofs.subscribe();
        tokio::select! {
            biased;
            _ = self.wait_until_archived(height) => None,
            proofs = latest.wait_for(|it| it.contains_key(&height)) => proofs.ok()?.get(&height).cloned(),
        }
    }

    /// Has the receipts of the next final block given. `finality_ms` is asked once they are on their way.
    pub fn announce(
        &self,
        block: Arc<Block>,
        proof: SharedProof,
        finality_ms: impl FnOnce(Instant) -> Option<u64>,
    ) -> anyhow::Result<()> {
        let (header, hash, at) = (*block.header(), block.id().hash, Instant::now());
        let rounds = if matches!(proof.finality(), Finality::OneRound(_)) { 1 } else { 2 };
        let direct = proof.is_direct();
        self.announced.store(header.height, SeqCst);
        self.notify(Notice::Final { block: block.clone(), proof: proof.clone(), at })?;

        self.latest_proofs.send_modify(|proofs| {
            proofs.insert(header.height, proof);
            proofs.retain(|&height, _| height + Height::from(NEAR_TIP_SLOTS) > header.height);
        });
        self.senders.lock().on_final(block.body().transfers());
        self.metrics.count_block(&header, rounds, direct);
        self.publish(Event::Final { header, hash, rounds, direct, finality_ms: finality_ms(at) });
        Ok(())
    }

    /// The chain goes on from `height`. The blocks up to it will not be announced, so every stream of events ends.
    pub fn leap(&self, height: Height) {
        self.announced.store(height, SeqCst);
        self.end_events();
    }

    fn end_events(&self) {
        *self.events.lock() = broadcast::Sender::new(MAX_UNREAD_EVENTS);
    }

    /// The backend no longer follows the chain, so those who wait for a transfer, a block or events must ask elsewhere.
    pub fn retire(&self) -> anyhow::Result<()> {
        self.is_retired.send_replace(true);
        self.end_events();
        self.notify(Notice::DroppedAll(Admission::CatchingUp))
    }

    /// Whether catching up must wait for the API.
    pub fn is_congested(&self) -> bool {
        MAX_NOTICES - self.notices.capacity() >= CONGESTED_NOTICES && !self.notices.is_closed()
    }

    /// Tells the API, and waits for it if it is far behind. An error is fatal.
    pub fn notify(&self, notice: Notice) -> anyhow::Result<()> {
        for _ in 0..MOST_PAUSES {
            match self.notices.try_reserve() {
                Ok(room) => {
                    room.send(notice);
                    return Ok(());
                }
                Err(TrySendError::Full(())) => std::thread::sleep(PAUSE),
                // The API stops first.
                Err(TrySendError::Closed(())) => return Ok(()),
            }
        }
        anyhow::bail!("the API's thread is stuck; this is a bug, so please report it")
    }

    /// Tells those who watch the events.
    pub fn publish(&self, event: Event) {
        // It fails only if nobody is watching.
        let _ = self.events.lock().send(Arc::new(event));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Body, Claim, FinalityProof, Header};

    use super::*;

    #[test]
    fn one_that_has_lost_its_disk_gives_nothing_until_it_serves_though_it_has_been_paused() {
        let (progress, _notices) = Progress::new(0, Arc::default());
        let mut progress = Arc::into_inner(progress).unwrap();
        progress.vigil.woke_at(uptime() + Duration::from_secs(3600));
        progress.set_serving(true);
        assert!(!progress.is_serving() && progress.has_lost_disk());
        progress.vigil = Vigil::new(uptime() + Duration::from_secs(3600));
        assert!(progress.is_serving() && !progress.has_lost_disk());
    }

    #[test]
    fn nor_does_it_if_what_it_heard_on_waking_was_old() {
        let (progress, _notices) = Progress::new(0, Arc::default());
        let mut progress = Arc::into_inner(progress).unwrap();
        progress.vigil.woke_at(uptime() + Duration::from_secs(3600));
        progress.set_serving(true);
        progress.set_serving(false);
        progress.vigil = Vigil::new(uptime() + Duration::from_secs(3600));
        assert!(progress.has_lost_disk());
        progress.set_serving(true);
        progress.set_serving(false);
        assert!(!progress.has_lost_disk());
    }

    fn first_block() -> (Arc<Block>, Arc<FinalityProof>) {
        let test = TestChain::new(&[1]);
        let block = Arc::new(Block::seal(&test.chain.id(), 1, &Header::GENESIS, 1, Body::default()));
        let finality = Finality::OneRound(test.certificate(Claim::FastFinal(block.id()), &[0]));
        let proof = Arc::new(FinalityProof { header: *block.header(), descendants: Vec::new(), finality });
        (block, proof)
    }

    #[test]
    fn a_proof_comes_from_memory_from_its_announcement_until_the_archive_has_it() {
        let ((block, proof), (progress, _notices)) = (first_block(), Progress::new(0, Arc::default()));
        let mut early = std::pin::pin!(progress.wait_until_provable(1));
        assert!(early.as_mut().now_or_never().is_none());
        progress.announce(block, proof.clone().into(), |_| None).unwrap();
        assert_eq!(early.now_or_never().flatten().map(|it| it.whole()), Some(proof));
        progress.archived.send_replace(1);
        assert!(matches!(progress.wait_until_provable(1).now_or_never(), Some(None)));
    }

    /// A validator holds the blocks of a stretch already, so no pause in catching up slows them. The API takes notices only
    /// once there is no room for more.
    #[test]
    fn a_long_stretch_that_becomes_final_at_once_waits_for_a_slow_api() {
        const BLOCKS: usize = 45_000;
        let ((block, proof), (progress, mut notices)) = (first_block(), Progress::new(0, Arc::default()));
        let announce = move |_| progress.announce(block.clone(), proof.clone().into(), |_| None);
        let (core, mut taken) = (std::thread::spawn(move || (0..BLOCKS).try_for_each(announce)), 0);
        while !core.is_finished() {
            let is_full = notices.capacity() == 0;
            std::thread::sleep(Duration::from_millis(20));
            taken += std::iter::from_fn(|| is_full.then(|| notices.try_recv().ok())?).count();
        }
        core.join().unwrap().unwrap();
        assert_eq!(taken + notices.len(), BLOCKS);
    }
}
