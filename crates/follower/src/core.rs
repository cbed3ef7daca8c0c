//! The thread that owns the ledger, the log and the clients' pending transfers.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::SyncSender;
use std::time::Instant;

use anyhow::{Context, Result};
use tidewater_chain::{Batch, BlockId, Finality, FinalityProof, Height, Record};
use tidewater_ledger::Ledger;
use tidewater_node::serve::{Metrics, NEAR_TIP_SLOTS, Notice, Progress};
use tidewater_store::{Archive, Log, Opened};
use tokio::sync::mpsc;

use crate::index::Index;
use crate::outbox::Outbox;
use crate::sources::{Errands, News, Proven};

pub(crate) enum Input {
    News(News),
    Submit { ticket: u64, batch: Batch },
    Question(Box<dyn FnOnce(&Core) + Send>),
    Damaged(BlockId),
    Stop,
}

impl From<News> for Input {
    fn from(news: News) -> Self {
        Self::News(news)
    }
}

/// Blocks are dropped so many at a time.
const DROP_STEP: Height = 16;

/// What becomes of a block once it is stored: it is indexed, and at last it may be dropped.
pub(crate) struct History {
    pub(crate) index: Arc<Index>,
    pub(crate) nudge_index: SyncSender<()>,
    pub(crate) retain_blocks: Option<Height>,
}

pub(crate) struct Core {
    pub(crate) ledger: Ledger,
    pub(crate) outbox: Outbox,
    /// When a block last came, or else the start.
    pub(crate) last_final: Instant,
    log: Log,
    archive: Archive,
    /// Whether the last block has certificates of its own in the log. Without, the archive cannot prove it yet.
    is_tip_provable: bool,
    /// The certificates of the nearest later block that a proof has led to. Were they not kept, a source that proves every
    /// block through a later one would leave the log with none.
    awaited: Option<Finality>,
    /// The height from which to serve.
    goal: Option<Height>,
    errands: Errands,
    history: History,
    progress: Arc<Progress>,
    metrics: Arc<Metrics>,
}

impl Core {
    pub(crate) fn new(
        Opened { log, archive, ledger, recovered }: Opened,
        errands: Errands,
        history: History,
        progress: Arc<Progress>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            outbox: Outbox::new(errands.source_count()),
            last_final: Instant::now(),
            is_tip_provable: recovered.finality.is_some() || ledger.tip().height == 0,
            awaited: None,
            goal: None,
            ledger,
            log,
            archive,
            errands,
            history,
            progress,
            metrics,
        }
    }

    pub(crate) fn run(mut self, mut inputs: mpsc::Receiver<Input>) -> Result<()> {
        while let Some(input) = inputs.blocking_recv() {
            match input {
                Input::News(News::Blocks(blocks, _stored)) => self.extend(blocks)?,
                Input::News(News::Goal(height)) => self.goal = Some(height),
                Input::News(News::Link { source, is_up }) => {
                    self.outbox.on_link(source, is_up, self.ledger.tip().height)
                }
                Input::Submit { ticket, batch } => {
                    let verdicts = self.outbox.admit(&self.ledger, &batch);
                    self.progress.notify(Notice::Admitted { ticket, verdicts })?;
                }
                Input::Question(question) => question(&self),
                Input::Damaged(block) => {
                    // If the height cannot be read either, the next reader of the block asks again.
                    if let Ok(Some(height)) = self.archive.height_from_slot(block.slot) {
                        self.errands.fetch_again(height);
                    }
                }
                Input::News(News::Mended(block)) => self.mend(block).context(CANNOT_WRITE)?,
                Input::Stop => break,
            }
            self.outbox
                .take_outgoing()
                .for_each(|(source, transfers)| self.errands.pass_on(source, transfers));
            self.begin_serving();
        }
        Ok(())
    }

    /// Nobody hears of a block until it is synced, so not even a power cut takes back an answer.
    fn extend(&mut self, blocks: Vec<Proven>) -> Result<()> {
        let mut provable = None;
        for Proven { block, proof } in &blocks {
            let height = block.header().height;
            self.ledger.finalize(block).with_context(|| {
                format!(
                    "the block at height {height} is proven final, but the ledger cannot take it, so a fifth of the \
                     stake or more has broken the rules; credit nothing more, keep the data folder, and report it"
                )
            })?;
            let finality = self.certificates_of(block.id(), proof);
            self.is_tip_provable = finality.is_some();
            provable = self.is_tip_provable.then_some(height).or(provable);
            self.log.append(&Record::Final { block: block.clone(), finality }).context(CANNOT_WRITE)?;
        }
        let began = Instant::now();
        self.log.sync().context(CANNOT_WRITE)?;
        self.metrics.sync.observe(began.elapsed().as_secs_f64());

        for Proven { block, proof } in blocks {
            self.outbox.on_final(&block);
            self.progress.announce(block, proof, |_| None)?;
        }
        self.last_final = Instant::now();
        self.log.flush().context(CANNOT_WRITE)?;
        if let Some(height) = provable {
            self.progress.archived.send_replace(height);
        }
        // If it is full, the index has a nudge waiting already.
        let _ = self.history.nudge_index.try_send(());
        self.drop_old_blocks().context(CANNOT_WRITE)?;
        if self.log.wants_checkpoint() {
            self.log.checkpoint(self.ledger.snapshot());
        }
        self.progress.notify(Notice::Dropped(self.outbox.review(&self.ledger)))
    }

    /// The index would have to fetch again what it has not read yet.
    fn drop_old_blocks(&mut self) -> tidewater_store::Result<()> {
        let Some(retained) = self.history.retain_blocks else { return Ok(()) };
        let old = self.ledger.tip().height.saturating_sub(retained).min(self.history.index.height());
        self.log.drop_below(old - old % DROP_STEP + 1)?;
        self.log.flush()
    }

    /// The block's own certificates, from its `proof` or from that of an earlier block.
    fn certificates_of(&mut self, block: BlockId, proof: &FinalityProof) -> Option<Finality> {
        let nearest = [Some(proof.finality.clone()), self.awaited.take()].into_iter().flatten();
        self.awaited = nearest.min_by_key(Finality::block);
        self.awaited.take_if(|finality| finality.block() == Some(block))
    }

    fn mend(&mut self, Proven { block, proof }: Proven) -> tidewater_store::Result<()> {
        let (header, mut batch) = (*block.header(), Batch::default());
        block.body().ids().iter().zip(block.body().transfers()).for_each(|(id, it)| batch.push(*id, *it));
        self.log.append(&Record::Part { id: header.height, slot: header.slot, batch: batch.into() })?;
        self.log.append(&Record::Block { header, parts: vec![header.height] })?;
        if proof.descendants.is_empty() {
            self.log.append(&Record::Upgrade { height: header.height, finality: proof.finality.clone() })?;
        }
        tracing::info!(height = header.height, "fetched a damaged block again");
        self.log.sync()?;
        self.log.flush()
    }

    /// The disk may be old or empty, so only the sources can say that it has caught up. And the goal may be hours old by now.
    fn begin_serving(&self) {
        let height = self.ledger.tip().height;
        if self.is_tip_provable
            && self.goal.is_some_and(|goal| height >= goal)
            && self.errands.frontier() <= height + Height::from(NEAR_TIP_SLOTS)
            && !self.progress.serving.swap(true, SeqCst)
        {
            self.progress.caught_up.store(true, SeqCst);
            tracing::info!(height, "caught up, and serving");
        }
    }
}

const CANNOT_WRITE: &str = "the follower has stopped, for it cannot write its log";
