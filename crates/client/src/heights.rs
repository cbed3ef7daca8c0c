//! How far the chain has come. An old height has a good proof too, so a height counts only if its block is dated now, or
//! its node has passed a read barrier. See journal/clients-never-go-back.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use tidewater_api::{Code, Status};
use tidewater_chain::{Chain, EpochNumber, Header, Height, ProofError};
use tokio::time::timeout;

use crate::{Client, Endpoint, Error, Fault, Stretches, Timing};

/// The highest of some heights that have been proven. No node's word may raise it, or a liar could stop every read.
#[derive(Debug)]
pub(crate) struct Floor {
    chain: Arc<Chain>,
    /// By the epoch that has proven it. One that turns out to lie beyond that epoch's end was forged with retired keys.
    highest: Mutex<BTreeMap<EpochNumber, Height>>,
}

impl Floor {
    pub(crate) fn new(chain: Arc<Chain>) -> Self {
        Self { chain, highest: Mutex::default() }
    }

    pub(crate) fn get(&self) -> Height {
        let is_inside = |&(&epoch, &height): &(&_, &_)| self.chain.epoch_at_height(height).number == epoch;
        self.highest.lock().iter().rfind(is_inside).map_or(0, |(_, &height)| height)
    }

    pub(crate) fn raise(&self, proven: Height) {
        let epoch = self.chain.epoch_at_height(proven).number;
        self.highest.lock().entry(epoch).and_modify(|it| *it = proven.max(*it)).or_insert(proven);
    }
}

/// A proven height that its node has shown to be current.
struct Tip {
    height: Height,
    came: Instant,
    /// How old its block was then, if its date shows that it is current. A liar can make up a barrier, but not a date.
    dated_age: Option<Duration>,
    /// Whether its leader's clock read now. That holds after a stall too, while the date lags. But a lying leader may write any.
    is_leaders_now: bool,
}

/// A running [`Client::likely_height`]. It ends with the last call that waits for it.
#[derive(Debug)]
pub(crate) struct HeightQuestion {
    began: Instant,
    /// The asker's waits, and whether it is at a till.
    manner: (Timing, bool),
    answer: Option<WeakShared<BoxFuture<'static, Result<Height, Error>>>>,
}

impl Client {
    /// The height to sign by. Calls within one slot share a question that is still running.
    pub(crate) fn shared_height(&self) -> impl Future<Output = Result<Height, Error>> + use<> {
        let (mut last, manner) = (self.height_question.lock(), (self.timing, self.at_till));
        let fitting =
            last.as_ref().filter(|it| it.manner == manner && it.began.elapsed() < self.chain().slot_time());
        let running = fitting.and_then(|it| it.answer.as_ref()?.upgrade()).filter(|it| it.peek().is_none());
        running.unwrap_or_else(|| {
            let client = self.clone();
            let answer = async move { client.likely_height(false).await }.boxed().shared();
            *last = Some(HeightQuestion { began: Instant::now(), manner, answer: answer.downgrade() });
            answer
        })
    }

    /// A height that the chain is proven to have reached, and no lower than any that this client has seen proven.
    ///
    /// It asks every validator, and takes the best of a majority that show their heights to be current. While the chain moves
    /// and this machine's clock is right, the slow are given [`Timing::patience`]. Otherwise they are given up to [`Timing::request`].
    pub async fn height(&self) -> Result<Height, Error> {
        self.lease().await?;
        self.likely_height(false).await.map(|_| self.floor.get())
    }

    /// Raises the floor as [`Self::height`] says, and adds the blocks that have likely come while slow validators were awaited.
    /// One who `needs_current` also gets the pending changes, and an error if no validator is current.
    pub(crate) async fn likely_height(&self, needs_current: bool) -> Result<Height, Error> {
        let first = self.tips(needs_current).map(|tips| (tips, Instant::now()));
        let ((first, ended), lease) = tokio::join!(first, self.lease());
        lease?;
        let (floor, is_late) = (self.floor.get(), ended.elapsed() > self.timing.slot());
        let again = self.tips(needs_current);
        let mut tips = match first {
            // The lease has shown them to be of retired keys.
            Ok(tips) if floor < self.epochs.least_height() || tips.iter().any(|it| it.height > floor) => {
                again.await
            }
            // In a stall there are no better ones.
            _ if is_late => timeout(self.timing.patience, again).await.unwrap_or(first),
            _ => first,
        }?;
        self.lease().await?;
        let forged = tips.extract_if(.., |tip| tip.height > self.floor.get()).count();
        if forged > 0 && tips.is_empty() {
            return Err(self.fail_all(&ProofError::WrongEpoch.into()));
        }
        let age = |tip: &Tip| match tip.dated_age {
            // Without a majority this may be a liar's, and as old as it could be.
            Some(age) if !self.roster.is_majority(tips.len()) => age + tip.came.elapsed(),
            // Every transfer's life allows for one silent validator already.
            _ => tip.came.elapsed().saturating_sub(self.timing.patience),
        };
        Ok(tips.iter().map(|tip| tip.height + self.blocks_in(age(tip))).fold(self.floor.get(), Height::max))
    }

    /// The current heights of enough validators. They count only once a lease holds.
    async fn tips(&self, needs_current: bool) -> Result<Vec<Tip>, Error> {
        let health = Mutex::new(Vec::new());
        let question = |validator| self.tip_from(validator, &health, needs_current);
        let wait = |tips: &[&Tip]| match tips {
            _ if self.roster.is_majority(tips.len()) => Some(Duration::ZERO),
            _ if tips.iter().any(|it| it.dated_age.is_some()) => Some(self.timing.patience),
            _ if tips.iter().any(|it| it.is_leaders_now) => Some(self.timing.patience * 3),
            _ => (self.at_till && !tips.is_empty()).then_some(self.timing.till_wait()),
        };
        let tips = match self.roster.survey(&self.timing, question, wait).await {
            Err(faults) if needs_current || health.lock().is_empty() => {
                return Err(Error::Unanswered(faults));
            }
            // In a stall none may be current. At worst, an old height makes a transfer that is proven to have expired.
            tips => tips.unwrap_or_default(),
        };
        self.roster.prefer_healthy(&health.lock());
        Ok(tips)
    }

    /// Once `validator` has proven any height, `health` is told whether it says that it is healthy.
    async fn tip_from<'a>(
        &self,
        validator: &'a Endpoint,
        health: &Mutex<Vec<(&'a Endpoint, bool)>>,
        needs_epochs: bool,
    ) -> Result<Tip, Fault> {
        let status = self.serving(validator).await?;
        let mut header = self.reach(validator, status.height).await?;
        // Retired keys can give a block any date.
        if header.height < self.epochs.least_height() {
            let (height, wanted) = (header.height, self.epochs.least_height());
            let name =
                |fault: Fault| if fault.code().is_some() { Fault::Behind { height, wanted } } else { fault };
            header = self.reach(validator, wanted).await.map_err(name)?;
        }
        health.lock().push((validator, status.healthy));
        if self.recent_age(header.time.unix_ms).is_none() {
            let barrier = self.barrier(validator).await?;
            if barrier > header.height {
                header = self.reach(validator, barrier).await?;
            }
            if needs_epochs {
                self.renew_status(validator, &status, barrier).await?;
            }
        }
        Ok(Tip {
            height: header.height,
            came: Instant::now(),
            dated_age: self.recent_age(header.time.unix_ms),
            is_leaders_now: self.recent_age(header.time.leader_ms).is_some(),
        })
    }

    /// The age of a time that is within six slots of our clock, either way.
    fn recent_age(&self, unix_ms: u64) -> Option<Duration> {
        let tolerance = Timing::of(self.chain()).patience * 2;
        let (now, then) = (UNIX_EPOCH.elapsed().ok()?, Duration::from_millis(unix_ms));
        (now.abs_diff(then) <= tolerance).then(|| now.saturating_sub(then))
    }

    /// On the word of `validator`, a height that no block was above when it was asked. One that is cut off gives none.
    pub(crate) async fn barrier(&self, validator: &Endpoint) -> Result<Height, Fault> {
        match self.timing.persist(|| validator.barrier()).await {
            Err(fault) if fault.code() == Some(Code::NotFound) => Err(Fault::Outdated),
            answer => Ok(answer?.height.max(self.epochs.least_height())),
        }
    }

    /// Only a status tells of a pending change, and one that is far below `height` may be from a stale node behind the same URL.
    /// A change that was announced within the last replay window is beyond the reach of any transfer.
    pub(crate) async fn renew_status(
        &self,
        validator: &Endpoint,
        status: &Status,
        height: Height,
    ) -> Result<(), Fault> {
        let wanted = height.saturating_sub(self.chain().window_of(height));
        let again = || async {
            let height = self.status_from(validator).await?.height;
            if height < wanted { Err(Fault::Behind { height, wanted }) } else { Ok(()) }
        };
        if status.height < wanted { self.timing.persist(again).await } else { Ok(()) }
    }

    /// The status of a validator that claims to be on this chain and to answer for it.
    pub(crate) async fn serving(&self, validator: &Endpoint) -> Result<Status, Fault> {
        let question = || async {
            Some(self.status_from(validator).await?).filter(|status| status.serving).ok_or(Fault::CATCHING_UP)
        };
        self.timing.persist(question).await
    }

    /// The status of a validator that claims to be on this chain, once the epochs that it tells of are known.
    pub(crate) async fn status_from(&self, validator: &Endpoint) -> Result<Status, Fault> {
        let status = self.check_chain(validator.status().await)?;
        self.epochs.on_status(validator, &status).await.map(|()| status)
    }

    pub(crate) fn check_chain(&self, answer: Result<Status, Fault>) -> Result<Status, Fault> {
        let no_api = || Fault::malformed("there is no /v1/status under this URL's path");
        let status = answer.map_err(|fault| if fault.is_absence() { no_api() } else { fault })?;
        if status.chain_id != self.chain().id() {
            return Err(Fault::OtherChain(status.chain_id));
        }
        Ok(status)
    }

    /// The proven height of `validator`, however old.
    pub(crate) async fn height_from(&self, validator: &Endpoint) -> Result<Height, Fault> {
        let height = self.serving(validator).await?.height;
        self.reach(validator, height).await.map(|_| height)
    }

    /// Has `validator` prove that the chain has come to `height`, and gives a final header that is at least so high.
    ///
    /// To lack a height that it has just named is no lie, for another node may answer at the same URL.
    pub(crate) async fn reach(&self, validator: &Endpoint, height: Height) -> Result<Header, Fault> {
        if height == 0 {
            return Ok(Header::GENESIS);
        }
        let question = |node: Endpoint| async move { Stretches::abridged(&node, height, false).await };
        let block = self.timing.persist(|| validator.find(height, question)).await?;
        self.epochs.cover(validator, &block.proof).await?;
        let header = Stretches::reached(&block.proof, height, &*self.unleased)?;
        self.on_final(header.height);
        Ok(header)
    }

    /// How many blocks the chain makes in `time`, if no slot is skipped.
    pub(crate) fn blocks_in(&self, time: Duration) -> Height {
        self.chain().blocks_in(self.floor.get(), time)
    }
}
