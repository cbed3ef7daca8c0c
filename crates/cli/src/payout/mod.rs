//! Paying every line of a table exactly once. See journal/bulk-payout.md.

mod audits;
mod checks;
mod command;
mod equal_payments;
mod freshness;
pub mod fuzz;
mod journal;
mod notes;
mod periods;
mod plan;
mod results;
mod search;
mod signer;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use rayon::prelude::*;
use tidewater_api::{Account, Code, Problem};
use tidewater_chain::Height;
use tidewater_client::{BATCH_TRANSFERS, BATCHES_IN_FLIGHT, Client, Error};
use tokio::time::{sleep, timeout};

use self::checks::Schedule;
pub(crate) use self::command::Payout;
use self::equal_payments::Restored;
use self::journal::{Journal, State};
use self::plan::Plan;
use self::signer::{Mark, Signer};
use crate::failure::Failure;
use crate::output::note;
use crate::table::Row;

/// In how many periods one run tries what keeps failing.
const ROUNDS: usize = 3;
/// Between two tries of a declined transfer.
const LONGEST_PAUSE_SLOTS: u32 = 16;

fn is_paid(state: &State) -> bool {
    matches!(state, State::Paid { .. })
}

fn lacks_receipt(state: &State) -> bool {
    !is_paid(state)
}

fn is_signed(state: &State) -> bool {
    matches!(state, State::Signed(_))
}

fn is_free(state: &State) -> bool {
    !is_paid(state) && !is_signed(state)
}

/// One run of a payout. A row's place is its index among the rows.
struct Run {
    client: Client,
    plan: Plan,
    signer: Signer,
    rows: Vec<Row>,
    journal: RefCell<Journal>,
    /// The user's word on payments that were made in another way.
    restored: Option<Restored>,
    /// Whether rows with references were left to this run. Its user may have paid those by hand since the id was made.
    has_references: bool,
    /// Their word that no other payout has made the very transfers that this one would.
    claims_unmarked: bool,
    /// Whether such a transfer has been counted.
    has_warned: Cell<bool>,
    /// The rows that the journal calls unpaid are in no block up to this.
    searched: Cell<Height>,
    /// Whether nothing can pay the rows that the journal calls unpaid. That soon lapses, so only a run's last act sets it.
    knows_unpaid: Cell<bool>,
    /// Whether it has sent a transfer to prove that.
    has_paid_itself: Cell<bool>,
    /// How long to wait for the chain.
    patience: Duration,
    /// Why nodes declined rows, on their word.
    reasons: RefCell<HashMap<usize, Code>>,
    bar: ProgressBar,
}

impl Run {
    fn places(&self, is_wanted: fn(&State) -> bool) -> Vec<usize> {
        let journal = self.journal.borrow();
        (0..self.rows.len()).filter(|&place| is_wanted(&journal.states()[place])).collect()
    }

    fn rows_at(&self, places: &[usize]) -> Vec<&Row> {
        places.iter().map(|&place| &self.rows[place]).collect()
    }

    /// The sender's account, and the order in which the ledger takes the rows without a receipt, or why it does not.
    async fn check(&self) -> Result<(Account, Result<Schedule>)> {
        loop {
            let (places, account) =
                (self.places(lacks_receipt), self.client.balance_to_spend(&self.plan.order.sender).await?);
            let refusal = match checks::schedule(&self.client, &account, &self.rows, &places).await {
                Err(error) if !error.is::<Error>() => error,
                schedule => return Ok((account, Ok(schedule?))),
            };
            // The funds may have gone to these very rows, since the last search.
            self.catch_up().await?;
            if self.places(lacks_receipt) == places {
                return Ok((account, Err(refusal)));
            }
        }
    }

    async fn pay_all(&self) -> Result<()> {
        self.check_not_superseded()?;
        self.search_before_resending().await?;
        // What an earlier run signed comes first, for until it is settled the balance does not tell what can still be paid.
        self.in_batches(&self.places(is_signed), async |batch| self.send(batch).await).await?;
        // Otherwise the present period needs no search: its transfers are the same in every run, and a receipt tells whose it is.
        if self.heeds_equal_payments() {
            self.catch_up_with_equals().await?;
        }
        if !self.places(is_free).is_empty() {
            notes::update(self.journal.borrow().folder(), &self.plan)?;
        }
        let mut setbacks = 0;
        while !self.places(is_free).is_empty() {
            let schedule = match self.obstacle(setbacks) {
                Some(obstacle) => Err(obstacle),
                None => self.check().await?.1,
            };
            let places = self.places(is_free);
            let schedule = match schedule {
                Ok(schedule) => schedule,
                Err(obstacle) => {
                    // The user may now pay these rows in another way, and needs results that call them unpaid.
                    note(&format!(
                        "{obstacle:#}\nWaiting until no transfer for the unpaid lines can still be on its way."
                    ));
                    let is_proven = self.prove_unpaid().await?;
                    // What the sender lacks has grown by the fees of that proof.
                    let renewed = match self.has_paid_itself.get() {
                        true => self.check().await.ok().and_then(|(_, schedule)| schedule.err()),
                        false => None,
                    };
                    if self.places(is_free) != places {
                        continue;
                    }
                    self.knows_unpaid.set(is_proven);
                    return Err(self.obstacle(setbacks).or(renewed).unwrap_or(obstacle));
                }
            };
            let expires = self.open_period().await?;
            if self.places(is_free) == places {
                self.pay_in_period(schedule.first_wave(), expires).await?;
            }
            let has_expired = self.journal.borrow().states().contains(&State::Expired(expires));
            let has_paid = self.places(is_free).len() < places.len();
            setbacks = if has_paid { 0 } else { setbacks + usize::from(has_expired) };
        }
        Ok(())
    }

    /// Why it is of no use to sign the unpaid rows, whatever the balances are.
    fn obstacle(&self, setbacks: usize) -> Option<anyhow::Error> {
        let reason = |place| Some((place, *self.reasons.borrow().get(&place)?));
        if let Some((place, code)) = self.places(is_free).into_iter().find_map(reason) {
            let (line, title) = (self.rows[place].line, Problem::from(code).title.to_lowercase());
            return Some(anyhow!("line {line} was declined: a node says that {title} ({code})"));
        }
        (setbacks >= ROUNDS).then(|| {
            anyhow!("transfers keep expiring, as on an overloaded chain, or other payouts keep making the same ones")
        })
    }

    /// Pays as many of these rows as the period has time for, and at least one batch.
    async fn pay_in_period(&self, places: &[usize], expires: Height) -> Result<()> {
        let sign_and_send = async |batch: &[usize]| {
            if batch[0] != places[0] && self.periods().expiry_at(self.client.height().await?) > expires {
                return Ok(());
            }
            let searched = self.searched.get();
            assert!(
                self.periods().covers_earlier(searched, expires),
                "an earlier period may have paid these rows"
            );
            self.journal.borrow_mut().note_search(searched, self.heeds_equal_payments());
            self.journal.borrow_mut().sign(batch, expires)?;
            self.send(batch).await
        };
        self.in_batches(places, sign_and_send).await
    }

    /// After a failure no batch is begun, and those under way are seen through.
    async fn in_batches(&self, places: &[usize], work: impl AsyncFn(&[usize]) -> Result<()>) -> Result<()> {
        let failure = RefCell::new(None);
        let attempt = async |batch| {
            if failure.borrow().is_none()
                && let Err(error) = work(batch).await
            {
                failure.borrow_mut().get_or_insert(error);
            }
        };
        stream::iter(places.chunks(BATCH_TRANSFERS)).for_each_concurrent(BATCHES_IN_FLIGHT, attempt).await;
        failure.into_inner().map_or(Ok(()), Err)
    }

    /// Settles these signed rows. A decline proves nothing, and its cause may pass. So a declined transfer is sent again until it
    /// is paid or has expired.
    async fn send(&self, places: &[usize]) -> Result<()> {
        let (began, mut open, mut pause) = (Instant::now(), places.to_vec(), 1);
        while let Err(error) = self.submit(&open).await {
            let is_decline =
                matches!(error.downcast_ref(), Some(Failure::Unfinished { reason: Some(_), .. }));
            if !is_decline || began.elapsed() >= self.patience {
                return Err(error);
            }
            let signed = |&place: &usize| match self.journal.borrow().states()[place] {
                State::Signed(expires) => Some((place, expires)),
                _ => None,
            };
            let expiries: Vec<_>;
            (open, expiries) = open.iter().filter_map(signed).unzip();
            let last = expiries.into_iter().max().unwrap_or_default();
            if pause == 1 {
                note(&format!("{error:#}\nSending it again until it expires, at height {last}."));
            }
            if timeout(self.client.chain().slot_time() * pause, self.outlast(last)).await.is_ok() {
                return self.submit(&open).await;
            }
            pause = (pause * 2).min(LONGEST_PAUSE_SLOTS);
        }
        Ok(())
    }

    /// Waits until the chain is proven to be past `last`.
    async fn outlast(&self, last: Height) {
        loop {
            let left = self.client.height().await.map_or(Some(0), |height| last.checked_sub(height));
            let Some(left) = left else { return };
            sleep(self.client.chain().slot_time() * (left as u32 / 2 + 1)).await;
        }
    }

    /// Sends the transfers that the journal has for these rows, and records what is proven of them.
    async fn submit(&self, places: &[usize]) -> Result<()> {
        let payment = |&place: &usize| {
            let journal = self.journal.borrow();
            let State::Signed(expires) = journal.states()[place] else {
                unreachable!("only signed rows are sent")
            };
            self.plan.payment(place, &self.rows[place], expires)
        };
        let (signer, payments) = (&self.signer, Vec::from_iter(places.iter().map(payment)));
        let transfers: Vec<_> = payments.into_par_iter().map(|payment| signer.sign(payment)).collect();
        let (mut paid, mut expired, mut failure) = (Vec::new(), Vec::<(usize, Height)>::new(), None);
        let (mut doubt, outcomes) = (Ok(()), self.client.submit_batch(&transfers));
        for ((&place, sent), outcome) in places.iter().zip(&transfers).zip(outcomes.await) {
            let outcome = match outcome {
                Err(Error::Duplicate(it)) => Ok((signer.mark_of(&it.transfer, sent.payment.expires), *it)),
                outcome => outcome.map(|receipt| (Mark::Own, receipt)),
            };
            match outcome {
                Ok((mark, receipt)) => {
                    match self.is_paid_by(place, mark, &receipt) {
                        Ok(true) => paid.push((place, receipt)),
                        // Another payout has made the same payment. The row is paid in the next period.
                        Ok(false) => expired.push((place, sent.payment.expires)),
                        Err(error) => doubt = doubt.and(Err(error)),
                    }
                }
                Err(Error::Expired(height)) => expired.push((place, height)),
                Err(error) => {
                    let reason = Code::DECLINES.into_iter().find(|it| error.heard(*it));
                    self.reasons.borrow_mut().extend(reason.map(|code| (place, code)));
                    let advice = match error.heard(Code::Expired) {
                        true => {
                            "\nNo node gave the blocks that would prove its expiry in time. If they are old, name a \
                                 follower that keeps them with --api."
                        }
                        false => "",
                    };
                    failure.get_or_insert_with(|| Failure::Unfinished {
                        words: format!("line {}: {error}{advice}", self.rows[place].line),
                        reason,
                    });
                }
            }
        }
        self.journal.borrow_mut().settle(&paid, &expired)?;
        self.bar.inc(paid.len() as u64);
        doubt.and(failure.map_or(Ok(()), |failure| Err(failure.into())))
    }
}
