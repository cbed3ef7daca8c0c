//! Paying every line of a table exactly once. See journal/bulk-payout.md.

mod checks;
mod journal;
mod periods;
mod restored;
mod results;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use rayon::prelude::*;
use serde_json::json;
use tidewater_api::{Account, Code, Problem};
use tidewater_chain::{AccountKey, Height};
use tidewater_client::{BATCH_TRANSFERS, BATCHES_IN_FLIGHT, Client, Error, Timing};
use tokio::time::{sleep, timeout};

use self::journal::{Journal, Plan, State};
use self::restored::Restored;
use crate::connection::Connection;
use crate::failure::Failure;
use crate::output::{Output, note, progress};
use crate::signals::interruption;
use crate::table::{self, Row};
use crate::{block_on, keys};

/// In how many periods one run tries what keeps failing.
const ROUNDS: usize = 3;
/// Between two tries of a declined transfer.
const LONGEST_PAUSE_SLOTS: u32 = 16;

/// Pay every line of a CSV file, exactly once
///
/// The columns are address, amount and, if you like, reference. Every line and the total are checked before anything is sent.
/// If it is interrupted, run the same command again.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater pay wages.csv --key treasury.key --journal wages.journal\n\n\
    Exit status: 0 every line is paid; 1 nothing was ever sent under this journal; 3 some lines may be paid and some not, so \
    run it again with the same journal.")]
pub(crate) struct Payout {
    /// The table, with or without a header
    file: PathBuf,
    /// The sender's key file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_KEY")]
    key: PathBuf,
    /// The folder that records what is paid, and gets results.csv and the receipts. Another journal pays the file again
    #[arg(long, value_name = "DIR")]
    journal: PathBuf,
    // Off by default, for the command is there to pay. Turn it on to review a file. See journal/bulk-payout.md.
    /// Make every check, and neither send nor write anything
    #[arg(long)]
    dry_run: bool,
    /// Whether the journal was restored from a backup, or lost [default: search the chain for the lines that it calls unpaid, and
    /// stop if one is found]
    #[arg(long, value_name = "ANSWER", conflicts_with = "dry_run")]
    restored: Option<Restored>,
    /// How long to wait for the outcomes of each batch, or for a block [default: long enough for a batch to expire]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    #[command(flatten)]
    connection: Connection,
}

impl Payout {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        block_on(self.pay(out)).map_err(|error| match Journal::may_have_begun(&self.journal) {
            true => Failure::unfinished(error),
            false if error.is::<Failure>() => error,
            false => error.context("nothing was sent"),
        })
    }

    /// The key, the rows, and a client that waits so long for a batch.
    async fn inputs(&self) -> Result<(AccountKey, Vec<Row>, Client, Duration)> {
        let (key, client) = (keys::account_key(&self.key)?, self.connection.client()?);
        let timing = Timing::of(client.chain());
        // A transfer may live for a whole replay window.
        let life = client.chain().slot_time() * client.chain().replay_window() as u32;
        let submit =
            self.timeout.map_or(timing.submit.max(life * 3 / 2), |it| Duration::from_secs(it.into()));
        let client = client.with_timing(Timing { submit, ..timing });
        let read = || table::read(&self.file, table::Kind::Payments, client.chain().currency());
        let rows = match read() {
            // An epoch that is not known yet may name the currency.
            Err(_) if client.chain().currency().is_none() && client.sync_epochs().await.is_ok() => read(),
            rows => rows,
        }?;
        checks::check_rows(&rows, key.address())
            .map_err(|error| anyhow!("{}, {error}", self.file.display()))?;
        Ok((key, rows, client, submit))
    }

    async fn pay(&self, out: Output) -> Result<()> {
        let (key, rows, client, patience) = self.inputs().await.map_err(|error| {
            if Journal::may_have_begun(&self.journal) || !Journal::is_name_noted(&self.journal) {
                return error;
            }
            let name = self.journal.display();
            Failure::unfinished(anyhow!(
                "{error:#}\nThis run sent nothing, but a payout was begun under {name}, which has since lost its steps."
            ))
        })?;
        let plan = Plan::new(client.chain().id(), key.address(), &rows);
        let journal = self.open_journal(plan, rows.len())?;
        let run = Run {
            bar: progress("Paying", rows.len() as u64),
            searched: journal.begun().into(),
            journal: journal.into(),
            restored: self.restored,
            knows_unpaid: false.into(),
            has_found: false.into(),
            reasons: RefCell::default(),
            client,
            key,
            rows,
            patience,
        };
        if self.dry_run { self.rehearse(out, &run).await } else { self.finish(out, &run).await }
    }

    /// A journal without steps is new, unless the user or a note under its name says that it has lost them.
    fn open_journal(&self, plan: Plan, rows: usize) -> Result<Journal> {
        let (folder, open) = (&self.journal, if self.dry_run { Journal::read } else { Journal::open });
        if Journal::may_have_begun(folder) {
            return open(folder, plan, rows);
        }
        let lost = match (self.restored, Journal::remains(folder, &plan)) {
            (None | Some(Restored::Yes), None) if Journal::is_name_noted(folder) => Err(anyhow!(
                "a payout was begun under {}, which has since lost its steps, and its note does not fit these lines, their \
                 order, this key or this chain.\nTo finish it, give its file as it was, with `--restored yes`, or pay only \
                 the lines that the sender's statement lacks, under a new journal. A new payout needs a new journal too.",
                folder.display()
            )),
            (Some(Restored::No), _) | (None, None) => return open(folder, plan, rows),
            (Some(Restored::Yes), Some(remains)) => {
                open(folder, plan, rows).and_then(|it| it.recover(&remains))
            }
            (Some(Restored::Yes), None) => Err(anyhow!(
                "{} has no step, and this user has no note of such a payout, so it is not known which lines are paid. \
                 Restore a later backup, or pay those that the sender's statement lacks from another file",
                folder.display()
            )),
            (None, Some(_)) => Err(anyhow!(
                "a payout of these lines was begun under {}, which has since lost its steps.\nAdd `--restored yes` to \
                 pay only the lines that are not on the chain. If all are to be paid once more, add `--restored no`.",
                folder.display()
            )),
        };
        lost.map_err(Failure::unfinished)
    }

    async fn rehearse(&self, out: Output, run: &Run) -> Result<()> {
        run.catch_up().await?;
        let (lines, paid, free) = (run.rows.len(), run.places(is_paid).len(), run.places(is_free));
        let (total, account) = (checks::total(run.rows_at(&free)), run.check_funds(&free).await?);
        let (balance, fees) = (account.balance, checks::fees(&run.client, &account, free.len()));
        let with_fees = if fees > 0 { format!(" and {fees} in fees") } else { String::new() };
        // It does not wait for what a lost step may have signed.
        let (to_pay, unpaid) = (free.len(), if run.journal.borrow().has_begun() { 0 } else { lines });
        let (undecided, signed) = (lines - paid - unpaid, run.places(is_signed));
        let (to_resend, signed_total) = (signed.len(), checks::total(run.rows_at(&signed)));
        let resending = match to_resend {
            0 => String::new(),
            _ => format!(
                "It would also finish {to_resend} signed lines, {signed_total} in all. They may be paid already, so their \
                 funds are not checked.\n"
            ),
        };
        run.bar.finish_and_clear();
        out.show(
            &format!(
                "Would pay {to_pay} of {lines} lines, {total} in all{with_fees}, from a balance of {balance}.\n\
                 {resending}Already paid: {paid}. Undecided: {undecided}. This run sent nothing."
            ),
            &json!({
                "lines": lines, "paid": paid, "undecided": undecided, "unpaid": unpaid, "would_pay": to_pay,
                "would_pay_total": total.to_string(), "fees": fees.to_string(), "balance": balance.to_string(),
                "signed": to_resend, "signed_total": signed_total.to_string(),
            }),
        )
    }

    async fn finish(&self, out: Output, run: &Run) -> Result<()> {
        let (before, path) = (run.places(is_paid).len(), self.journal.join("results.csv"));
        run.bar.set_position(before as u64);
        if path.exists() {
            if !Journal::may_have_begun(&self.journal) {
                let words = anyhow!(
                    "{} is there without its steps, so some lines may be paid; put them back, \
                    or use another folder if this is a new payout",
                    path.display()
                );
                return Err(Failure::unfinished(words));
            }
            // After a kill, an earlier run's table would call lines unpaid that this run has paid.
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        run.journal.borrow().note_name()?;
        let stop = interruption()?;
        let ended = tokio::select! {
            ended = run.pay_all() => ended,
            _ = stop => Err(anyhow!("interrupted")),
        };
        run.bar.finish_and_clear();
        if !Journal::may_have_begun(&self.journal) {
            return ended;
        }
        let written = results::write(&path, run);
        let (lines, total) = (run.rows.len(), checks::total(&run.rows));
        let paid = run.places(is_paid).len();
        let undecided = if run.knows_unpaid.get() { run.places(is_signed).len() } else { lines - paid };
        ended.and(written).map_err(|error| {
            anyhow!(
                "{error:#}\nOf {lines} lines, {paid} are paid, {undecided} undecided and {} unpaid. Run the same command \
                 again, and pay no undecided line in any other way.",
                lines - paid - undecided
            )
        })?;
        out.show(
            &format!(
                "All {lines} lines are paid, {total} in all; {before} had their receipts before this run.\nResults: {}",
                path.display()
            ),
            &json!({ "lines": lines, "paid": paid, "paid_before": before, "total": total.to_string(), "results": path.to_string_lossy() }),
        )
    }
}

fn is_paid(state: &State) -> bool {
    matches!(state, State::Paid { .. })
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
    key: AccountKey,
    rows: Vec<Row>,
    journal: RefCell<Journal>,
    restored: Option<Restored>,
    /// The rows that the journal calls unpaid are in no block up to this.
    searched: Cell<Height>,
    /// Whether nothing can pay the rows that the journal calls unpaid. That soon lapses, so only a run's last act sets it.
    knows_unpaid: Cell<bool>,
    /// Whether a search has counted a row as paid.
    has_found: Cell<bool>,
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

    async fn check_funds(&self, places: &[usize]) -> Result<Account> {
        checks::check_funds(&self.client, self.key.address(), &self.rows_at(places)).await
    }

    async fn pay_all(&self) -> Result<()> {
        // What an earlier run signed comes first, for until it is settled the balance does not tell what can still be paid.
        self.in_batches(&self.places(is_signed), async |batch| self.send(batch).await).await?;
        self.catch_up().await?;
        let mut setbacks = 0;
        while let places @ [_, ..] = &self.places(is_free)[..] {
            if let Some(obstacle) = self.obstacle(places, setbacks).await? {
                if !self.journal.borrow().has_begun() {
                    return Err(obstacle);
                }
                // The user may now pay these rows in another way, and needs results that call them unpaid.
                note(&format!(
                    "{obstacle:#}\nWaiting until no transfer for the unpaid lines can still be on its way."
                ));
                let is_proven = self.prove_unpaid().await?;
                if self.places(is_free) != places {
                    continue;
                }
                self.knows_unpaid.set(is_proven);
                return Err(obstacle);
            }
            let expires = self.open_period().await?;
            self.pay_in_period(expires).await?;
            setbacks += usize::from(self.journal.borrow().states().contains(&State::Expired(expires)));
        }
        Ok(())
    }

    /// Why it is of no use to sign these rows.
    async fn obstacle(&self, places: &[usize], setbacks: usize) -> Result<Option<anyhow::Error>> {
        let declined = places.iter().find_map(|place| Some((*place, *self.reasons.borrow().get(place)?)));
        if let Some((place, code)) = declined {
            let (line, title) = (self.rows[place].line, Problem::from(code).title.to_lowercase());
            return Ok(Some(anyhow!("line {line} was declined: a node says that {title} ({code})")));
        }
        if setbacks == ROUNDS {
            return Ok(Some(anyhow!("transfers keep expiring, as they do on an overloaded chain")));
        }
        match self.check_funds(places).await {
            Err(error) if error.is::<Error>() => Err(error),
            checked => Ok(checked.err()),
        }
    }

    /// Pays as many of the unpaid rows as the period has time for, and at least one batch.
    async fn pay_in_period(&self, expires: Height) -> Result<()> {
        let places = self.places(is_free);
        let sign_and_send = async |batch: &[usize]| {
            if batch[0] != places[0] && self.periods().expiry_at(self.client.height().await?) > expires {
                return Ok(());
            }
            self.journal.borrow_mut().sign(batch, expires)?;
            self.send(batch).await
        };
        self.in_batches(&places, sign_and_send).await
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
            journal.payment(place, &self.rows[place], expires)
        };
        let (key, chain_id, payments) =
            (&self.key, self.client.chain().id(), Vec::from_iter(places.iter().map(payment)));
        let transfers: Vec<_> =
            payments.into_par_iter().map(|payment| key.sign(&chain_id, payment)).collect();
        let (mut paid, mut expired, mut failure) = (Vec::new(), Vec::<(usize, Height)>::new(), None);
        // Up to here, an equal transfer is another payout's. The row is then paid once more, in the next period.
        let others = self.journal.borrow().begun();
        for (&place, outcome) in places.iter().zip(self.client.submit_batch(&transfers).await) {
            match outcome {
                Ok(receipt) if receipt.block.header.height <= others => {
                    expired.push((place, receipt.transfer.payment.expires));
                }
                Ok(receipt) => paid.push((place, receipt)),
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
        failure.map_or(Ok(()), |failure| Err(failure.into()))
    }
}
