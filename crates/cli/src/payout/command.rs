//! The command `pay`: which payout it names, and what it reports.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use tidewater_chain::{AccountKey, Currency};
use tidewater_client::{Client, Error, Timing};

use super::equal_payments::Restored;
use super::journal::{Journal, ROWS_NAME};
use super::plan::{Order, PayoutId, Plan, period_blocks};
use super::signer::Signer;
use super::{Run, checks, is_free, is_paid, is_signed, lacks_receipt, notes, results};
use crate::block_on;
use crate::connection::Connection;
use crate::dates::date;
use crate::failure::Failure;
use crate::output::{Output, progress, quote_word};
use crate::signals::interruption;
use crate::table::{self, Row};

/// Pay every line of a CSV file, exactly once
///
/// The columns are address, amount and, if you like, reference. Every line and the total are checked before anything is sent.
/// A payout has an id, which --dry-run makes. Under one id no line is paid twice, even if the journal is lost. So keep the id,
/// and if the payout is interrupted, run the same command again.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater pay wages.csv --key treasury.key --journal wages.journal --dry-run\n  \
    tidewater pay wages.csv --key treasury.key --journal wages.journal --id ID\n\n\
    Exit status: 0 this payout has paid every line; 1 the dry run of a new payout failed; 2 the command names no payout, and \
    sent nothing; 3 some lines may be paid and some not, so run it again with the same id."
)]
pub(crate) struct Payout {
    /// The table, with or without a header
    file: PathBuf,
    /// The sender's key file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_KEY")]
    key: PathBuf,
    /// The payout's id, as --dry-run printed it. Another id pays the file again [default: send nothing, and print a new id]
    #[arg(long)]
    id: Option<PayoutId>,
    /// The folder that records what is paid, and gets results.csv and the receipts
    #[arg(long, value_name = "DIR")]
    journal: PathBuf,
    // Off by default, for the command is there to pay. Turn it on to review a file. See journal/bulk-payout.md.
    /// Make every check, and neither send nor write anything
    #[arg(long)]
    dry_run: bool,
    /// Whether lines count as paid by equal payments that were made in another way since the payout began [default: stop at
    /// one]
    #[arg(long, value_name = "ANSWER")]
    restored: Option<Restored>,
    // Off by default, for two payouts could count one transfer. Turn it on when `pay` asks, if no other shared a line with this
    // one. See journal/bugs/bug-232-shared-transfer.md.
    /// For a payout that release 0.2.0 began: count the transfers that it would have signed as its own, and no other payment
    #[arg(long)]
    claim_unmarked: bool,
    /// How long to wait for the outcomes of each batch, or for a block [default: long enough for a batch to expire]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    #[command(flatten)]
    connection: Connection,
}

impl Payout {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let names_payout = self.id.is_some()
            || Journal::may_exist(&self.journal)
            || self.results_path().exists()
            || self.restored != Some(Restored::No) && notes::has_name(&self.journal);
        block_on(self.pay(out, names_payout)).map_err(|error| match (names_payout, self.dry_run) {
            _ if matches!(error.downcast_ref(), Some(Failure::Usage(_))) => error,
            (true, _) => Failure::unfinished(error),
            (false, true) => error.context("nothing was sent"),
            (false, false) => Failure::Usage(format!("nothing was sent by this run: {error:#}")).into(),
        })
    }

    fn results_path(&self) -> PathBuf {
        self.journal.join("results.csv")
    }

    /// The `client` with waits that suit its chain's rules, and how long it waits for a batch.
    fn with_waits(&self, client: Client) -> (Client, Duration) {
        let (chain, timing) = (client.chain(), Timing::of(client.chain()));
        // A transfer may live for a whole replay window.
        let life = chain.slot_time() * chain.replay_window().max(period_blocks(chain)) as u32;
        let submit =
            self.timeout.map_or(timing.submit.max(life * 3 / 2), |it| Duration::from_secs(it.into()));
        (client.with_timing(Timing { submit, ..timing }), submit)
    }

    fn rows(&self, currency: Option<Currency>, out: Output) -> Result<Vec<Row>> {
        let copy = self.journal.join(ROWS_NAME);
        table::read(&self.file, table::Kind::Payments, currency, out).map_err(|error| {
            match copy.exists() && copy != self.file {
                true => anyhow!(
                    "{error:#}\nTo finish the payout that has begun, give {} as the file.",
                    copy.display()
                ),
                false => error,
            }
        })
    }

    async fn pay(&self, out: Output, names_payout: bool) -> Result<()> {
        let seed = tidewater_node::read_seed(&self.key)?;
        let (sender, client) = (AccountKey::from_seed(&seed).address(), self.connection.client()?);
        // Without the chain's rules, a run only tells what is wrong with the file, or what the journal holds. A payout that has
        // begun may go on in a stall, where no height is current.
        let has_rules =
            if names_payout { client.height().await } else { client.current_height().await }.map(drop);
        let (currency, (client, patience)) = (client.chain().currency(), self.with_waits(client));
        let rows = self.rows(currency, out).map_err(|error| match &has_rules {
            Err(silence) if currency.is_none() => {
                anyhow!("{error:#}\nNo node has said if the chain has a currency: {silence}")
            }
            _ => error,
        })?;
        checks::check_rows(&rows, sender).map_err(|error| anyhow!("{}, {error}", self.file.display()))?;
        let order = Order::new(client.chain().id(), sender, &rows);
        let plan = if names_payout {
            self.named_plan(&client, order).await?
        } else {
            has_rules.clone()?;
            new_plan(&client, order).await?
        };
        self.check_options(&plan, names_payout)?;
        let journal = match names_payout && !self.dry_run {
            true => Journal::open(&self.journal, plan, &rows),
            false => Journal::read(&self.journal, plan, rows.len()),
        }?;
        let is_left = |(row, state): (&Row, _)| row.reference.is_some() && !is_paid(state);
        let has_references = rows.iter().zip(journal.states()).any(is_left);
        let searched = match self.restored {
            _ if !names_payout => plan.begun,
            // Earlier runs may have looked only for the payout's own transfers.
            Some(Restored::Yes) if !plan.began_without_id() => plan.searched(client.chain()),
            restored => {
                journal.searched(restored.is_none() && has_references).max(plan.searched(client.chain()))
            }
        };
        let run = Run {
            has_references,
            bar: progress("Paying", rows.len() as u64),
            searched: searched.into(),
            journal: journal.into(),
            signer: Signer::new(&seed, &plan),
            restored: self.restored,
            claims_unmarked: self.claim_unmarked,
            has_warned: false.into(),
            knows_unpaid: false.into(),
            has_paid_itself: false.into(),
            reasons: Default::default(),
            client,
            plan,
            rows,
            patience,
        };
        match (names_payout, self.dry_run) {
            (true, false) => self.finish(out, &run, has_rules).await,
            (true, true) => {
                run.check_not_superseded()?;
                has_rules?;
                run.catch_up().await?;
                self.rehearse(out, &run, None).await
            }
            (false, _) => self.rehearse(out, &run, Some(plan.id())).await,
        }
    }

    /// Whoever gives an option relies on it, so one that could have no effect is refused.
    fn check_options(&self, plan: &Plan, names_payout: bool) -> Result<()> {
        let refusal = if self.restored == Some(Restored::Yes) && !names_payout {
            "`--restored yes` counts what was paid since a payout began, and this would be a new one. Give the --id of the \
             payout that has begun, or take the paid lines out of the file, and drop that option"
        } else if self.claim_unmarked && !plan.began_without_id() {
            "`--claim-unmarked` is only for a payout that release 0.2.0 began, with its journal. To count lines that were \
             paid in another way, give the payout's --id and `--restored yes`"
        } else {
            return Ok(());
        };
        Err(Failure::Usage(format!("{refusal}. This run sent nothing")).into())
    }

    /// A journal alone names no payout, for it may be last month's.
    async fn named_plan(&self, client: &Client, order: Order) -> Result<Plan> {
        let found = Journal::plan_in(&self.journal, &order)?;
        let (plan, state) = match (self.id, found) {
            (Some(id), Some(plan)) if plan.id() == id => return Ok(plan),
            (Some(id), Some(_)) => return Plan::new(order, id),
            (Some(id), None) => {
                let noted = notes::plan(&self.journal, &order).unwrap_or_default();
                return match noted.filter(|it| it.began_without_id() && it.id() == id) {
                    Some(plan) => Ok(plan),
                    None => self.check_no_results().and_then(|()| Plan::new(order, id)),
                };
            }
            (None, Some(plan)) => (plan, "is"),
            (None, None) => (self.lost_plan(&order)?, "has lost its steps, and was"),
        };
        let first = client.proof(plan.begun.max(1)).await.unwrap_or_default();
        let dated = first.map(|it| format!(", dated {}", date(it.header.time.unix_ms))).unwrap_or_default();
        bail!(
            "{} {state} the journal of a payout that began at height {}{dated}. This run sent nothing.\nIf that is the \
             payout you mean, and not an earlier one of the same file, add `--id {}` to finish it. A new payout needs \
             another folder for --journal",
            self.journal.display(),
            plan.begun,
            plan.id()
        )
    }

    /// In a folder with no steps, that file is the user's own, or all that is left of a payout.
    fn check_no_results(&self) -> Result<()> {
        ensure!(
            !self.results_path().exists(),
            "{} is there without its steps, so some lines may be paid; put them back, or name another folder with \
             --journal, and keep the id if you have one",
            self.results_path().display()
        );
        Ok(())
    }

    /// The plan of a journal that has lost its steps, from its note.
    fn lost_plan(&self, order: &Order) -> Result<Plan> {
        if let Some(plan) = notes::plan(&self.journal, order)? {
            return Ok(plan);
        }
        self.check_no_results()?;
        bail!(
            "a payout was begun under {}, which has since lost its steps, and its note does not fit these lines, their \
             order, this key or this chain.\nTo finish it, give its file as it was, or pay only the lines that the \
             sender's statement lacks, under a new journal. A new payout needs a new journal too.",
            self.journal.display()
        )
    }

    /// Says what a run would do. Nothing has been signed under a `new_id`, for nobody has seen it yet.
    async fn rehearse(&self, out: Output, run: &Run, new_id: Option<PayoutId>) -> Result<()> {
        let (account, schedule) = run.check().await?;
        let (balance, fees) = (account.balance, checks::fees(&run.client, &account, schedule?.places.len()));
        checks::check_not_frozen(&run.client, run.rows_at(&run.places(lacks_receipt)), account.height)
            .await?;
        let (lines, paid, free) = (run.rows.len(), run.places(is_paid).len(), run.places(is_free));
        let total = checks::total(run.rows_at(&free));
        let with_fees = if fees > 0 { format!(" and {fees} in fees") } else { String::new() };
        // It does not wait for what a lost step may have signed.
        let (to_pay, unpaid) = (free.len(), if new_id.is_some() { lines } else { 0 });
        let (undecided, signed) = (lines - paid - unpaid, run.places(is_signed));
        let (to_resend, signed_total) = (signed.len(), checks::total(run.rows_at(&signed)));
        let resending = match to_resend {
            0 => String::new(),
            _ => format!("It would also finish {to_resend} signed lines, {signed_total} in all.\n"),
        };
        run.bar.finish_and_clear();
        let summary = format!(
            "Would pay {to_pay} of {lines} lines, {total} in all{with_fees}, from a balance of {balance}.\n{}",
            new_id.map_or_else(
                || format!("{resending}Already paid: {paid}. Undecided: {undecided}. This run sent nothing."),
                |id| self.invitation(id)
            )
        );
        if !self.dry_run {
            bail!("a payout needs its --id.\n{summary}");
        }
        out.show(
            &summary,
            &json!({
                "lines": lines, "paid": paid, "undecided": undecided, "unpaid": unpaid, "would_pay": to_pay,
                "would_pay_total": total.to_string(), "fees": fees.to_string(), "balance": balance.to_string(),
                "signed": to_resend, "signed_total": signed_total.to_string(),
                // A script that asks for a new id must not be handed an earlier payout's.
                "id": new_id.or(self.id).map(|id| id.to_string()),
            }),
        )
    }

    /// Tells how to begin the payout `id`, with this very command.
    fn invitation(&self, id: PayoutId) -> String {
        let (mut given, mut words) = (std::env::args_os(), Vec::new());
        while let Some(word) = given.next() {
            match word.as_encoded_bytes() {
                // A URL may hold a secret.
                b"--api" => drop(given.next()),
                bytes if bytes == b"--dry-run" || bytes.starts_with(b"--api=") => {}
                _ => words.push(quote_word(&word.to_string_lossy())),
            }
        }
        let options_end = words.iter().position(|word| word == "--").unwrap_or(words.len());
        words.insert(options_end, format!("--api {} --id {id}", self.connection.api.to_paste()));
        format!(
            "This run sent nothing. If you have begun this payout before, go on with its id or its journal: a new id pays \
             every line again.\nTo begin it, keep this command, and run it until it ends with status 0:\n  {}",
            words.join(" ")
        )
    }

    async fn finish(&self, out: Output, run: &Run, has_rules: Result<(), Error>) -> Result<()> {
        let (before, path) = (run.places(is_paid).len(), self.results_path());
        // A journal that was moved or copied is noted under its new name too.
        if matches!(notes::plan(&self.journal, &run.plan.order), Ok(None)) {
            notes::update(&self.journal, &run.plan)?;
        }
        run.bar.set_position(before as u64);
        if path.exists() {
            // After a kill, an earlier run's table would call lines unpaid that this run has paid.
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        let earlier_receipts = run.journal.borrow().check_receipts();
        let stop = interruption()?;
        let ended = match has_rules {
            Err(silence) if before < run.rows.len() => Err(silence.into()),
            _ => tokio::select! {
                ended = run.pay_all() => ended,
                _ = stop => Err(anyhow!("interrupted")),
            },
        };
        run.bar.finish_and_clear();
        if ended.is_err() {
            // It only spares the next run some reading.
            let _ = run.save_search();
        }
        let written = results::write(&path, run).and(earlier_receipts);
        let (lines, total) = (run.rows.len(), checks::total(&run.rows));
        let paid = run.places(is_paid).len();
        let undecided = if run.knows_unpaid.get() { run.places(is_signed).len() } else { lines - paid };
        ended.and(written).map_err(|error| {
            anyhow!(
                "{error:#}\nOf {lines} lines, {paid} are paid, {undecided} undecided and {} unpaid. Mend any cause \
                 that is named above, and run it again. Pay no undecided line in any other way.",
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

async fn new_plan(client: &Client, order: Order) -> Result<Plan> {
    let (begun, latest) = (client.current_height().await?, client.expiry().await?);
    let latest = latest.min(begun + period_blocks(client.chain()));
    // Payouts that share a line and their periods must take turns. So files that begin together get different periods, most
    // likely, and one file gets later ones at each height.
    let spread = u64::from(order.rows.0[0]) % (latest.saturating_sub(begun) / 5 + 1);
    let first_expiry = latest - spread;
    Plan::new(order, PayoutId::new(&order, begun, first_expiry, rand::random()))
}
