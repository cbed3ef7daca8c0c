//! Seeing many transfers through to proven outcomes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use parking_lot::Mutex;
use tidewater_api::{Code, HEARTBEAT_INTERVAL, Rejection, ShortPaths, StreamEvent};
use tidewater_chain::{Height, Receipt, Transfer, TransferId};
use tokio::time::{Instant, sleep, timeout};

use crate::duplicates::own_receipt;
use crate::failover::{Heard, until};
use crate::{Client, Endpoint, Error, Fault, Heartbeats, Receipts, Timing};

/// So many transfers are a good size for [`Client::submit_batch`].
pub const BATCH_TRANSFERS: usize = 4096;

/// So many batches at once keep a validator busy.
pub const BATCHES_IN_FLIGHT: usize = 8;

/// The expiry of up to so many transfers is proven one by one, from pages. For more, whole blocks are read once.
const MOST_AUDITS: usize = 16;

type Outcome = Result<Receipt, Error>;

/// What is known of a batch. Validators are asked side by side, and each adds to it.
#[derive(Default)]
struct Progress {
    open: HashMap<TransferId, Transfer>,
    settled: HashMap<TransferId, Outcome>,
    /// The last validator to decline each, and its reason.
    declined: HashMap<TransferId, (String, Code)>,
    /// The places of the validators that have begun to answer an offer.
    answering: BTreeSet<usize>,
    /// By its place, the height in each validator's last heartbeat, and when that came.
    heartbeats: HashMap<usize, (Height, Instant)>,
    /// By its place, the height at which a node has stood still while another at the same URL went on.
    dead_ends: HashMap<usize, Height>,
}

impl Progress {
    fn settle(&mut self, id: TransferId, outcome: Outcome) {
        if self.open.remove(&id).is_some() {
            self.settled.insert(id, outcome);
        }
    }

    /// Whether to stop asking: some validator declines all that is open, and no other is seen to hold it.
    fn is_refused(&self, heard: &BTreeMap<usize, Fault>) -> bool {
        let holds = |(place, fault): (_, &Fault)| {
            *fault == Fault::Absent || (*fault == Fault::TimedOut && self.answering.contains(place))
        };
        crate::submit::is_refusal(heard) && !heard.iter().any(holds)
    }

    /// Why a validator that has answered every line has left some open. `codes` are its answers.
    fn remainder(&self, codes: &HashMap<TransferId, Code>) -> Result<(), Fault> {
        let mut codes = Vec::from_iter(self.open.keys().map(|id| codes.get(id).copied()));
        // What may yet be settled comes before a refusal.
        codes.sort_by_key(|code| code.map(|it| (it != Code::Expired, !it.is_transient())));
        match codes.first() {
            None => Ok(()),
            Some(None) => Err(Fault::Absent),
            Some(&Some(code)) => Err(Fault::Refused { code, retry_after: None }),
        }
    }
}

impl Client {
    /// [`Self::submit`] for a few thousand transfers, in one request. The outcomes are in the same order.
    ///
    /// Copies of one transfer get the same outcome. There is no promise of order, or of all or nothing.
    pub async fn submit_batch(&self, transfers: &[Transfer]) -> Vec<Result<Receipt, Error>> {
        let ids = Transfer::ids(&self.chain().id(), transfers.len(), |place| transfers[place].to_bytes());
        let checks = self.check_each(transfers);
        let valid = (0..ids.len()).filter(|&place| checks[place].is_ok());
        let open = valid.map(|place| (ids[place], transfers[place])).collect();
        let (progress, heard) = (Mutex::new(Progress { open, ..Progress::default() }), Heard::default());
        // A batch takes longer than one transfer, and it costs more to send it to a second validator.
        let timing = Timing { patience: self.timing.patience * 2, ..self.timing };
        let expiry = async {
            let said = until(&heard, |heard| heard.values().any(|it| it.code() == Some(Code::Expired)));
            // A validator that holds a transfer may never say.
            let _ = timeout(self.timing.request, said).await;
            self.audit_open(&progress).await;
        };
        self.renew_lease();
        let offer = |validator, least| self.offer(validator, least, &progress);
        tokio::select! {
            biased;
            _ = self.offer_until_refused(&timing, offer, &heard, |heard| progress.lock().is_refused(heard)) => {}
            () = expiry => {}
            () = sleep(self.timing.submit) => {}
        }
        let Progress { settled, declined, .. } = progress.into_inner();
        let undecided = |id: TransferId| {
            let faults = match declined.get(&id) {
                Some((node, code)) => vec![(node.clone(), Fault::Refused { code: *code, retry_after: None })],
                None => self.roster.faults(&heard),
            };
            Err(Error::Undecided { id, faults })
        };
        let outcome = |((id, check), sent): ((TransferId, Result<(), Error>), &Transfer)| {
            check?;
            own_receipt(sent, settled.get(&id).cloned().unwrap_or_else(|| undecided(id))?)
        };
        ids.into_iter().zip(checks).zip(transfers).map(outcome).collect()
    }

    /// Sends `validator` what is open, and succeeds once nothing is. It must have come to the `least` height.
    async fn offer(
        &self,
        validator: &Endpoint,
        least: Option<Height>,
        progress: &Mutex<Progress>,
    ) -> Result<(), Fault> {
        let (ids, sent): (Vec<TransferId>, Vec<Transfer>) = progress.lock().open.iter().unzip();
        if sent.is_empty() {
            return Ok(());
        }
        // A copy is costly, but a till's transfers would expire before a silent node is given up.
        let open = || validator.open_batch(&sent);
        let (mut events, mut link) = if self.at_till { self.hedge(open).await } else { open().await }?;
        let place = self.roster.place_of(validator);
        progress.lock().answering.extend(place);
        let mut heartbeats = Heartbeats::new(validator, self.timing.patience);
        let (mut receipts, mut codes) = (Receipts::new(self.unleased.clone()), HashMap::new());
        let mut paths = ShortPaths::default();
        while let Some(mut event) = events.next().await? {
            paths.restore(&mut event);
            match event {
                StreamEvent::Block { mut proof } => {
                    self.complete(validator, std::sync::Arc::make_mut(&mut proof)).await?;
                    receipts.add_block(proof.clone())?;
                    self.on_final(proof.header.height);
                }
                StreamEvent::Final(line) => {
                    let (id, mut progress) = (line.id, progress.lock());
                    if let Some(transfer) = progress.open.get(&id) {
                        let receipt = receipts.receipt(transfer, line)?;
                        progress.settle(id, Ok(receipt));
                    }
                }
                StreamEvent::Expired { id } if progress.lock().open.contains_key(&id) => {
                    codes.insert(id, Code::Expired);
                }
                StreamEvent::Rejected(Rejection { line, code, .. })
                | StreamEvent::Undecided(Rejection { line, code, .. }) => {
                    let id = *ids
                        .get(line.wrapping_sub(1) as usize)
                        .ok_or(Fault::Wrong("no such line was sent"))?;
                    codes.insert(id, code);
                    if !code.is_transient() && code != Code::Expired {
                        progress.lock().declined.insert(id, (validator.to_string(), code));
                    }
                }
                StreamEvent::Expired { .. } => {}
                StreamEvent::Heartbeat { height } => {
                    progress.lock().heartbeats.extend(place.zip(Some((height, Instant::now()))));
                    // It is left with no second look, after which a balancer might deal the same node again.
                    let dead_end = place.and_then(|it| progress.lock().dead_ends.get(&it).copied());
                    let verdict = match least {
                        Some(wanted) if height < wanted => Err(Fault::Behind { height, wanted }),
                        _ if dead_end == Some(height) => {
                            Err(Fault::Behind { height, wanted: height.saturating_add(1) })
                        }
                        _ => heartbeats
                            .check(height)
                            .await
                            .inspect_err(|_| progress.lock().dead_ends.extend(place.zip(Some(height)))),
                    };
                    verdict.inspect_err(|_| link.abandon())?;
                }
            }
            if progress.lock().open.is_empty() {
                break;
            }
        }
        progress.lock().remainder(&codes)
    }

    /// Settles every open transfer from the blocks, once the chain has passed its last height.
    async fn audit_open(&self, progress: &Mutex<Progress>) {
        loop {
            let open =
                Vec::from_iter(progress.lock().open.iter().map(|(id, it)| (it.payment.last_height(), *id)));
            let Some(&(expires, id)) = open.iter().min() else { return };
            // This also waits for that height, by when most are usually settled.
            let may_be_near = |it: &Endpoint| self.until_near(self.roster.place_of(it), expires, progress);
            let found = self.await_audit(id, expires, may_be_near).await;
            progress.lock().settle(id, found.ok_or(Error::Expired(expires)));
            let floor = self.floor.get();
            let due = Vec::from_iter(
                progress.lock().open.values().map(|it| it.payment.last_height()).filter(|it| *it <= floor),
            );
            if due.len() > MOST_AUDITS {
                self.scan(progress, due.into_iter().collect()).await;
            }
        }
    }

    /// Waits while the validator at `place` says that it is far below `height`, as in a stall, where each batch's wait for that block
    /// would hold connections in vain. Its word does not count against a proof, or once another node has gone on at its URL.
    async fn until_near(&self, place: Option<usize>, height: Height, progress: &Mutex<Progress>) {
        let span = self.timing.patience * 2;
        let near = height.saturating_sub(self.blocks_in(span));
        let is_far = |place| {
            let Progress { heartbeats, dead_ends, .. } = &*progress.lock();
            let says_so =
                heartbeats.get(&place).is_some_and(|(said, at)| at.elapsed() < span && *said < near);
            says_so && !dead_ends.contains_key(&place)
        };
        while self.floor.get() < near && place.is_some_and(is_far) {
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Reads every block that could hold a transfer with one of these `expiries`, and settles all such transfers.
    async fn scan(&self, progress: &Mutex<Progress>, expiries: BTreeSet<Height>) {
        let (mut from, mut next, mut blocks) = (1, 1, self.blocks(1));
        let mut expiries = expiries.into_iter().peekable();
        while let Some(&expires) = expiries.peek() {
            // One stream must bring all the blocks for an expiry, for that ties them to the last by their hashes.
            let lowest = self.chain().first_height_for(expires);
            if !(from..=next).contains(&lowest) {
                (from, next, blocks) = (lowest, lowest, self.blocks(lowest));
            }
            while next <= expires {
                let Ok(block) = blocks.next().await else { continue };
                let mut progress = progress.lock();
                for (index, id) in block.block().body().ids().iter().enumerate() {
                    if progress.open.contains_key(id) {
                        progress.settle(*id, Ok(block.receipt(index).expect("the block has that transfer")));
                    }
                }
                next += 1;
            }
            // Those blocks may have brought news of a longer replay window.
            if expiries.next_if(|_| self.chain().first_height_for(expires) >= from).is_none() {
                continue;
            }
            let Progress { open, settled, .. } = &mut *progress.lock();
            let expired = open.extract_if(|_, transfer| transfer.payment.last_height() == expires);
            settled.extend(expired.map(|(id, _)| (id, Err(Error::Expired(expires)))));
        }
    }
}
