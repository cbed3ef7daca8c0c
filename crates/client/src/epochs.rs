//! Following the committee from one epoch to the next. See `docs/design/epochs.md`.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_api::{Code, Status};
use tidewater_chain::{
    Chain, CheckedChanges, Epoch, EpochChangeProof, EpochError, EpochNumber, EpochsFileError, Finality,
    FinalityProof, Hash, Header, Height, ProofError, Slot, epoch_of,
};
use tokio::time::timeout;

use crate::grace::Grace;
use crate::location::Location;
use crate::memory::{Memory, MemoryError};
use crate::{Endpoint, Fault, Stretches, Timing};

/// The most that is held unchecked on the way to a trusted hash: a change a day for twenty years.
const MAX_UNCHECKED_BYTES: usize = 16 << 20;

/// A reader that has only one node's word allows so many slots for each block before a boundary, since some are skipped.
const SLOTS_PER_BLOCK: Height = 2;

/// Fetches a chain's epoch changes from nodes that it does not trust, and adds those that are proven to the chain.
///
/// It only ever extends what the chain knows. If it is shown a proven rival, every later call fails.
#[derive(Debug)]
pub struct Epochs {
    chain: Arc<Chain>,
    trusted: Option<Hash>,
    /// Whether the trusted epoch may be yet to begin.
    is_trust_early: bool,
    memory: Option<Memory>,
    /// The latest epoch that the memory has been given.
    saved: AtomicU32,
    is_memory_writable: OnceLock<bool>,
    /// The first height of the latest epoch that is known to have begun.
    begun_at: AtomicU64,
    /// Its lock is held while a change is added.
    grace: Arc<Mutex<Grace>>,
    is_grace_endless: bool,
    /// Each node is asked by one caller at a time, and none waits for another node.
    turns: Mutex<HashMap<Arc<Location>, Arc<tokio::sync::Mutex<()>>>>,
}

impl Epochs {
    /// Goes on from what `chain` knows.
    pub fn new(chain: Arc<Chain>) -> Self {
        let (grace, (begun_at, turns, saved, is_memory_writable)) = (Grace::of(&chain), Default::default());
        Self {
            chain,
            trusted: None,
            is_trust_early: false,
            memory: None,
            saved,
            is_memory_writable,
            begun_at,
            grace,
            is_grace_endless: false,
            turns,
        }
    }

    /// Takes only changes that lead to the epoch with this `hash`, which must have begun. Keys that were retired by then can
    /// forge no later height. No answer is given until some node, or a file, has supplied those changes.
    pub fn trusting(self, hash: Option<Hash>) -> Self {
        Self { trusted: hash, ..self }
    }

    /// The same for an epoch that may be yet to begin, so that [`Self::proven_begun`] tells whether it has.
    pub fn settled_on(self, hash: Hash) -> Self {
        Self { trusted: Some(hash), is_trust_early: true, ..self }
    }

    // Off by default. It lets blocks be read through a stall between the announcement of a retirement and its boundary. It is off
    // because retired keys can replay that time. Turn it on only if another ties each block, as the validator does for `restore`.
    // See journal/readers-and-retired-keys.md.
    /// Believes a committee until a node proves that it has retired, however long ago that was announced.
    pub fn with_endless_grace(self) -> Self {
        Self { is_grace_endless: true, ..self }
    }

    /// Keeps the epochs that have begun in `file`, and takes those that are there. Guard it like the genesis.
    ///
    /// It fails if an earlier reader has kept a rival there, unless [`Self::trusting`] has been given a hash that decides between them.
    /// If no file can be made there or in the temporary folder, a client believes nobody after a change that this hash does not cover.
    pub fn remembered_in(self, file: PathBuf) -> Result<Self, MemoryError> {
        let memory = Memory(file);
        self.on_final(memory.recall(&self.chain)?);
        self.saved.store(self.proven_begun(), Relaxed);
        // A hash that is yet to be reached decides between all changes before it.
        self.trusted_epoch().map(|trusted| memory.check_no_rival_after(&self.chain, trusted)).transpose()?;
        Ok(Self { memory: Some(memory), ..self })
    }

    /// Adds the epochs of a `file`, or none. It must reach the trusted hash, and a rival in it counts as one from a node does.
    pub fn read(&self, file: &[u8]) -> Result<(), EpochsFileError> {
        self.read_sparing(file, &mut CheckedChanges::default())
    }

    /// The same, as [`Chain::read_epochs_sparing`] does it.
    pub fn read_sparing(&self, file: &[u8], checked: &mut CheckedChanges) -> Result<(), EpochsFileError> {
        if let Some(trusted) = self.trusted_epoch() {
            let vouched_for = self.chain.epochs().skip(1).take(trusted as usize);
            for (known, proof) in vouched_for.zip(self.chain.parse_epochs(file)?) {
                if known.hash != proof.change.hash(&self.chain.id()) {
                    return Err(EpochsFileError::RuledOut(known.number));
                }
            }
        }
        self.chain.read_epochs_sparing(file, self.unreached(), checked).inspect_err(|_| self.keep_rival())
    }

    fn keep_rival(&self) {
        if let Some((memory, rival)) = self.memory.as_ref().zip(self.rival()) {
            memory.keep_rival(&self.chain, rival);
        }
    }

    pub(crate) fn check_no_rival(&self) -> Result<(), Fault> {
        self.rival().map_or(Ok(()), |rival| Err(Fault::Rival(rival.change.epoch)))
    }

    /// Fails after a rival, and where an earlier run may have been shown one and left no trace of it.
    pub(crate) fn check_credible(&self) -> Result<(), Fault> {
        self.check_no_rival()?;
        let latest = self.chain.latest_epoch().hash;
        let is_vouched = latest == self.trusted.unwrap_or(self.chain.id());
        let can_mark = |it: &Memory| *self.is_memory_writable.get_or_init(|| it.is_writable(&self.chain));
        let is_credible = is_vouched || self.unreached().is_some() || self.memory().is_none_or(can_mark);
        is_credible.then_some(()).ok_or(Fault::NoMemory)
    }

    pub(crate) fn memory(&self) -> Option<&Memory> {
        self.memory.as_ref()
    }

    /// The latest epoch that a height has been proven in.
    pub fn proven_begun(&self) -> EpochNumber {
        self.chain.epoch_at_height(self.begun_at.load(Relaxed)).number
    }

    pub(crate) fn has_unsaved(&self) -> bool {
        self.memory.is_some() && self.saved.load(Relaxed) < self.proven_begun()
    }

    /// Writes the epochs that are proven to have begun. That takes a lease.
    pub(crate) fn save(&self) {
        let begun = self.proven_begun();
        if let Some(memory) = self.memory().filter(|_| self.saved.fetch_max(begun, Relaxed) < begun) {
            memory.keep(&self.chain, begun);
        }
    }

    /// The chain that it extends.
    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    /// The trusted hash, until the chain has an epoch with it.
    pub fn unreached(&self) -> Option<Hash> {
        self.trusted.filter(|_| self.trusted_epoch().is_none())
    }

    /// A proven change that contradicts a known one, if any has been seen.
    pub fn rival(&self) -> Option<&EpochChangeProof> {
        self.chain.rival()
    }

    /// Nothing below this height is current, and retired keys may have forged it.
    pub fn least_height(&self) -> Height {
        let latest = self.chain.latest_epoch().number;
        let announcer = self.chain.epoch(latest.saturating_sub(1).into());
        let trusted =
            self.trusted_epoch().filter(|_| !self.is_trust_early).and_then(|it| self.chain.epoch(it.into()));
        let heights = announcer.into_iter().chain(trusted).map(|epoch| epoch.first_height);
        heights.fold(self.begun_at.load(Relaxed), Height::max)
    }

    /// The epoch by which it is judged who has retired: the latest, unless that may be taken as yet to begin.
    pub fn present(&self) -> &Epoch {
        let grace = self.grace.lock();
        let (latest, begun) = (self.chain.latest_epoch(), self.begun());
        if latest.number > begun.number && (self.is_grace_endless || grace.lasts(latest)) {
            begun
        } else {
            latest
        }
    }

    /// The latest epoch, if it retires the committee before, and is not known to have begun.
    pub fn coming_retirement(&self) -> Option<&Epoch> {
        Some(self.chain.latest_epoch()).filter(|latest| self.chain.is_retired_by(self.begun(), latest))
    }

    /// Whether that overturns the committee, so that no honest vote need be in anything that it has signed.
    pub fn is_overturning(&self) -> bool {
        self.chain.is_overturned_by(self.begun(), self.chain.latest_epoch())
    }

    /// Whether that has taken so long that its leavers are no longer believed.
    pub(crate) fn is_overdue(&self) -> bool {
        self.present().number > self.begun().number
    }

    /// No node has claimed more than `height`. If that `is_agreed`, the boundary is still so far off.
    pub(crate) fn on_heights(&self, height: Height, is_agreed: bool) {
        let Some(coming) = self.coming_retirement() else { return };
        let blocks = coming.first_height.saturating_sub(height).min(self.longest_grace());
        match is_agreed {
            true => self.grace.lock().agree(&self.chain, blocks),
            false => self.grace.lock().limit(&self.chain, blocks),
        }
    }

    fn longest_grace(&self) -> Height {
        SLOTS_PER_BLOCK * self.chain.present_rules().boundary_height_after(1)
    }

    fn begun(&self) -> &Epoch {
        self.chain.epoch_at_height(self.least_height())
    }

    /// The chain is proven to have come to `height`.
    pub fn on_final(&self, height: Height) {
        let epoch = self.chain.epoch_at_height(height);
        self.chain.on_begun(epoch.number);
        self.grace.lock().end(epoch.number);
        if let Some(blocks) = self.chain.latest_epoch().first_height.checked_sub(height) {
            self.grace.lock().limit(&self.chain, SLOTS_PER_BLOCK.saturating_mul(blocks));
        }
        self.begun_at.fetch_max(epoch.first_height, Relaxed);
    }

    /// For a node that starts with this `tip` in its own ledger. A pending retirement gets the grace that was left at that block's
    /// date. If retired keys chose the date, the ledger is forged already.
    pub fn resume_at(&self, tip: &Header) {
        self.on_final(tip.height);
        self.grant_since(tip);
    }

    /// Takes a header whose certificates are good. Unless its committee is being overturned, an honest validator has voted for it,
    /// so its date tells when the boundary was still to come. So does the announcement's.
    pub(crate) fn on_certified(&self, header: &Header) {
        if let Some(proof) = self.chain.latest_epoch().proof.as_ref().filter(|_| !self.is_overturning()) {
            let is_of_begun = |it: &&Header| epoch_of(it.slot) == u64::from(self.begun().number);
            [header, proof.block.header()]
                .into_iter()
                .filter(is_of_begun)
                .for_each(|it| self.grant_since(it));
        }
    }

    fn grant_since(&self, header: &Header) {
        let Some(coming) = self.coming_retirement() else { return };
        let left = SLOTS_PER_BLOCK.saturating_mul(coming.first_height.saturating_sub(header.height));
        self.grace.lock().grant_since(&self.chain, coming.number, header, left.min(self.longest_grace()));
    }

    /// Fetches what `node` has beyond the epochs that are known.
    pub async fn fetch(&self, node: &Endpoint) -> Result<(), Fault> {
        self.fetch_unless(node, false, || false).await
    }

    /// Sees that the epochs of an unchecked `proof` from `node` are known.
    pub async fn cover(&self, node: &Endpoint, proof: &FinalityProof) -> Result<(), Fault> {
        let by_path = match &proof.finality {
            Finality::History(path) => path.epoch.into(),
            _ => 0,
        };
        self.cover_epoch(node, epoch_of(proof.certified().slot).max(by_path)).await
    }

    /// Sees that the epoch of `slot` is known. Even if the committee is the same, the parameters may not be.
    pub async fn cover_slot(&self, node: &Endpoint, slot: Slot) -> Result<(), Fault> {
        self.cover_epoch(node, epoch_of(slot)).await
    }

    async fn cover_epoch(&self, node: &Endpoint, number: u64) -> Result<(), Fault> {
        let is_known = self.learn(node, number).await?;
        is_known.then_some(()).ok_or(ProofError::UnknownEpoch.into())
    }

    /// Fetches the epochs up to `number` if need be, and says whether they are then known.
    pub async fn learn(&self, node: &Endpoint, number: u64) -> Result<bool, Fault> {
        let is_known = || self.chain.epoch(number).is_some() && self.trusted_epoch().is_some();
        self.fetch_unless(node, false, is_known).await?;
        // The node that has just answered may be a stale one behind the same URL.
        self.fetch_unless(node, false, is_known).await.map(|()| is_known())
    }

    /// Fetches what the `status` of `node` tells of: a later epoch, another than the one that is known, or the proof that one
    /// has begun.
    pub async fn on_status(&self, node: &Endpoint, status: &Status) -> Result<(), Fault> {
        let agrees = || self.agrees_with(status);
        self.learn(node, latest_in(status)).await?.then_some(()).ok_or(Fault::CATCHING_UP)?;
        self.fetch_unless(node, true, agrees).await?;
        agrees().then_some(()).ok_or(Fault::Wrong("its epoch is none of this chain's"))?;
        let claimed = self.chain.epoch_at_height(status.height).number;
        if claimed <= self.begun().number {
            return Ok(());
        }
        self.grace.lock().dispute(claimed);
        match Box::pin(self.prove_height(node, status.height)).await {
            Err(fault) if fault.code() == Some(Code::Busy) => Err(fault),
            // All else that it has said is as good without.
            _ => Ok(()),
        }
    }

    /// Whether [`Self::on_status`] would have anything to fetch.
    pub(crate) fn is_news(&self, status: &Status) -> bool {
        self.chain.epoch(latest_in(status)).is_none()
            || self.trusted_epoch().is_none()
            || !self.agrees_with(status)
            || self.chain.epoch_at_height(status.height).number > self.begun().number
    }

    fn agrees_with(&self, status: &Status) -> bool {
        let ours = self.chain.epoch(status.epoch.into()).map(|epoch| epoch.hash);
        ours.zip(status.epoch_hash).is_none_or(|(ours, theirs)| ours == theirs)
    }

    async fn prove_height(&self, node: &Endpoint, height: Height) -> Result<(), Fault> {
        let question = |node: Endpoint| async move { Stretches::abridged(&node, height, false).await };
        let proof = Timing::of(&self.chain).persist(|| node.find(height, question)).await?.proof;
        self.cover(node, &proof).await?;
        Stretches::reached(&proof, height, &*self.chain).map(|header| self.on_final(header.height))
    }

    /// The epoch of the trusted hash, or else of the genesis. `None` until the chain has reached it.
    fn trusted_epoch(&self) -> Option<EpochNumber> {
        let hash = self.trusted.unwrap_or(self.chain.id());
        self.chain.epochs().find(|epoch| epoch.hash == hash).map(|epoch| epoch.number)
    }

    async fn fetch_unless(
        &self,
        node: &Endpoint,
        from_first: bool,
        is_needless: impl Fn() -> bool,
    ) -> Result<(), Fault> {
        if self.rival().is_none() && !is_needless() {
            let turns = self.turns.lock().entry(node.location.clone()).or_default().clone();
            // The holder may be a stream that nobody polls.
            let _turn = timeout(Timing::of(&self.chain).patience, turns.lock()).await;
            if !is_needless() {
                // Boxed, for it is rare, and would else be part of every request's future.
                match Box::pin(self.download(node, from_first)).await {
                    // A node that has lost its disk gives the epochs that it has, and cannot say that they are all.
                    Err(fault) if fault.code() == Some(Code::CatchingUp) && is_needless() => {}
                    outcome => outcome?,
                }
            }
        }
        self.check_no_rival()
    }

    async fn download(&self, node: &Endpoint, from_first: bool) -> Result<(), Fault> {
        let (chain, timing) = (&self.chain, Timing::of(&self.chain));
        let known = if from_first || self.trusted_epoch().is_none() {
            chain.epoch_at(0)
        } else {
            chain.latest_epoch()
        };
        let (mut number, mut hash) = (known.number, known.hash);
        let (mut unchecked, mut held, mut may_restart) = (Vec::new(), 0, number > 0);
        'pages: loop {
            let page = timing.persist_slowly(|| node.epochs(number + 1)).await?;
            let is_last = !page.more || page.proofs.is_empty();
            for proof in page.proofs {
                let proposal = &proof.change.approved.proposal;
                if (proof.change.epoch, proposal.previous) != (number + 1, hash) {
                    if !std::mem::take(&mut may_restart) {
                        return Err(Fault::Wrong("its epoch changes do not follow each other"));
                    }
                    // Its changes may part from ours at an earlier one.
                    (number, hash) = (0, chain.id());
                    continue 'pages;
                }
                (number, hash) = (number + 1, proof.change.hash(&chain.id()));
                held += borsh::object_length(&proof).map_err(Fault::malformed)?;
                unchecked.push(proof);
                if self.trusted == Some(hash) || self.trusted_epoch().is_some() {
                    held = 0;
                    let is_vouched = self.trusted == Some(hash);
                    for proof in std::mem::take(&mut unchecked) {
                        self.add(proof, is_vouched)?;
                        tokio::task::yield_now().await;
                    }
                }
            }
            if is_last || held > MAX_UNCHECKED_BYTES {
                return self.trusted_epoch().map(drop).ok_or(Fault::Untrusted);
            }
        }
    }

    fn add(&self, proof: EpochChangeProof, is_vouched: bool) -> Result<(), Fault> {
        let (chain, number) = (&self.chain, proof.change.epoch);
        if chain.epoch(number.into()).is_some_and(|known| known.hash == proof.change.hash(&chain.id())) {
            return Ok(());
        }
        let add = |epoch| {
            // A node that names a change and hides its boundary could as well have hidden the change.
            let mut grace = self.grace.lock();
            chain
                .add_epoch(epoch)
                .map(|is_new| is_new.then(|| grace.grant(chain, number, self.longest_grace())))
        };
        let check = if is_vouched { Chain::check_vouched_change } else { Chain::check_change };
        match check(chain, proof.clone(), &**chain).and_then(add) {
            Ok(_) => Ok(()),
            Err(EpochError::Rival(_)) if self.trusted_epoch() >= Some(number) => Err(Fault::Untrusted),
            Err(EpochError::Rival(_)) => {
                chain.note_rival(&proof);
                self.keep_rival();
                Err(Fault::Rival(number))
            }
            Err(error) => Err(Fault::of_change(error)),
        }
    }
}

/// The latest epoch that a node says it knows, which may be yet to begin.
fn latest_in(status: &Status) -> u64 {
    u64::from(status.epoch) + u64::from(status.boundary_height.is_some())
}
