//! An account's statement: which transfers, in what order, and with what balance.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use tidewater_api::{Code, Position};
use tidewater_chain::{BlockTime, Height, Money, Payee, Payment, Receipt, Reference, Transfer, UnixMs};
use tidewater_client::{Client, Error, Fault, parse_reference, reference_text};

use crate::connection::Connection;
use crate::output::{self, Output, spinner};
use crate::{dates, table};

const COLUMNS: &str = "height,index,time,id,counterparty,amount,balance,reference,earliest_time,latest_time,fee,tag,reference_hex";
/// `--newest` reads so many blocks first, and then ever more at a time until a step has so many rows.
const FIRST_STEP_BLOCKS: Height = 4;
const ROWS_PER_STEP: usize = 4096;
const BUSY_PAUSES_S: [u64; 5] = [1, 2, 4, 8, 16];

/// List an account's transfers with its running balance, from a follower
///
/// Each transfer is checked against the genesis. That none is left out is the follower's word, and so is the balance.
/// With --json each line is a receipt, and nothing else.
#[derive(clap::Args)]
#[command(mut_arg("endpoints", |api| api.help("Followers to ask, separated by commas. Validators have no statements")))]
#[command(
    after_help = "Examples:\n  tidewater statement $(tidewater address bob.key) --api 127.0.0.1:8704 --newest 10\n  \
    tidewater statement ADDRESS --since 2027-01-01 --until 2027-01-31 --csv > january.csv"
)]
pub(crate) struct ListTransfers {
    /// The account. With a tag, only the payments to that tag are listed, with the whole account's balance
    #[arg(value_name = "ADDRESS")]
    account: Payee,
    /// Where to begin: a block's height, or HEIGHT.INDEX. It is not a date
    #[arg(long, value_name = "POSITION", default_value = "1")]
    from: Position,
    /// Only transfers dated on this day (2027-01-31, in UTC) or at this instant (2027-01-31T09:00:00+01:00), or later
    #[arg(long, value_name = "DATE", value_parser = dates::start_of)]
    since: Option<UnixMs>,
    /// Only transfers dated up to the end of this day, or before this instant
    #[arg(long, value_name = "DATE", value_parser = dates::end_of)]
    until: Option<UnixMs>,
    /// Only transfers with exactly this reference. There may be several
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: Option<Reference>,
    /// List the newest first, and stop after N
    #[arg(long, value_name = "N")]
    #[allow(clippy::option_option, reason = "that is how clap spells an option whose value may be left out")]
    newest: Option<Option<NonZeroUsize>>,
    /// Print CSV for a spreadsheet
    #[arg(long)]
    csv: bool,
    #[command(flatten)]
    connection: Connection,
}

/// A transfer that is to be listed.
enum Row {
    Receipt(String),
    /// With the change in the balance since the start of its step, itself included.
    Entry {
        position: Position,
        time: BlockTime,
        transfer: Box<Transfer>,
        change: i128,
    },
}

impl ListTransfers {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        ensure!(!(self.csv && out.json), "choose one of --csv and --json");
        ensure!(self.until.is_none() || self.since < self.until, "--since must be before --until");
        let client = self.connection.client()?;
        // Receipts cannot be out of date, so a follower that is cut off still lists those that it has.
        let (account, doubt) = match patiently(|| client.balance(&self.account.address)).await {
            Ok(account) => (account, None),
            Err(error) => (client.balance_since(&self.account.address, 0).await?, Some(error)),
        };
        let listed = self.list(&client, account.height, account.balance, out).await;
        let reached =
            listed.map_err(|error| error.downcast().map_or_else(|it| it, |it| with_remedy(it, self.from)))?;
        doubt.map_or(Ok(()), Err).with_context(|| format!("there may be more after height {reached}"))?;
        out.reached(reached);
        Ok(())
    }

    /// Balances are worked out backwards from the one at `through`, so all transfers up to there are read.
    ///
    /// Gives the height up to which `--until` has left nothing out.
    async fn list(&self, client: &Client, mut through: Height, balance: u64, out: Output) -> Result<Height> {
        let mut reached = through;
        let mut first = self.from.max(Position::start_of(1));
        if first.height > through + 1 {
            // This says how far the followers have come.
            client.statement(&self.account.address, first).await?;
        }
        if let Some(since) = self.since {
            first = first.max(Position::start_of(
                patiently(|| client.first_dated(since, first.height, through)).await?,
            ));
        }
        let mut left = self.newest.flatten().map_or(usize::MAX, NonZeroUsize::get);
        let (mut balance, mut header) = (i128::from(balance), self.csv.then_some(COLUMNS));
        let mut blocks = if self.newest.is_some() { FIRST_STEP_BLOCKS } else { Height::MAX };
        loop {
            let from = first.max(Position::start_of((through + 1).saturating_sub(blocks)));
            let (mut rows, change) = self.read(client, from, through, &mut reached, out).await?;
            header.take().map_or(Ok(()), output::print)?;
            balance -= change;
            blocks = if rows.len() < ROWS_PER_STEP { blocks.saturating_mul(2) } else { blocks.div_ceil(2) };
            if self.newest.is_some() {
                rows.reverse();
            }
            rows.truncate(left);
            left -= rows.len();
            rows.into_iter().try_for_each(|row| output::print(&self.line(client, row, balance)?))?;
            if left == 0 || from == first {
                return Ok(reached);
            }
            through = from.height - 1;
        }
    }

    /// The rows from `from` to the height `through`, and the change in the balance over all of that. It lowers `reached`
    /// to before any transfer that is too late for `--until`.
    async fn read(
        &self,
        client: &Client,
        mut from: Position,
        through: Height,
        reached: &mut Height,
        out: Output,
    ) -> Result<(Vec<Row>, i128)> {
        let (mut rows, mut change) = (Vec::new(), 0);
        let _spinner = (!out.json).then(|| spinner("Reading the statement"));
        while from.height <= through {
            let receipts;
            (receipts, from) =
                patiently(|| client.statement_through(&self.account.address, from, through)).await?;
            for receipt in receipts {
                let (payment, time) = (receipt.transfer.payment, receipt.block.header.time);
                change += self.change(client.chain().money_at(receipt.block.header.height), &payment);
                if self.until.is_some_and(|until| time.unix_ms >= until) {
                    *reached = (receipt.block.header.height - 1).min(*reached);
                }
                match (self.is_listed(&receipt), out.json, self.newest) {
                    (false, ..) => {}
                    (true, true, None) => out.show("", &json!(receipt))?,
                    (true, true, Some(_)) => rows.push(Row::Receipt(json!(receipt).to_string())),
                    (true, false, _) => {
                        rows.push(Row::Entry {
                            position: Position::of(&receipt),
                            time,
                            transfer: receipt.transfer.into(),
                            change,
                        });
                    }
                }
            }
        }
        Ok((rows, change))
    }

    fn is_listed(&self, receipt: &Receipt) -> bool {
        let Payment { receiver, reference, .. } = receipt.transfer.payment;
        let period = self.since.unwrap_or(0)..self.until.unwrap_or(UnixMs::MAX);
        period.contains(&receipt.block.header.time.unix_ms)
            && self.reference.is_none_or(|it| it == reference)
            && (self.account.tag.is_none()
                || self.account == Payee { address: receiver, tag: reference.tag() })
    }

    /// What `payment` does to the account's balance.
    fn change(&self, money: &Money, payment: &Payment) -> i128 {
        if money.is_issuer(&self.account.address) {
            0
        } else {
            self.amount(payment) - i128::from(self.fee(money, payment))
        }
    }

    fn fee(&self, money: &Money, payment: &Payment) -> u64 {
        if payment.sender == self.account.address { money.fee_on(payment) } else { 0 }
    }

    /// What the account receives, less what it sends.
    fn amount(&self, payment: &Payment) -> i128 {
        let share = |party| if party == self.account.address { i128::from(payment.amount) } else { 0 };
        share(payment.receiver) - share(payment.sender)
    }

    fn line(&self, client: &Client, row: Row, opening: i128) -> Result<String> {
        let (position, time, transfer, balance) = match row {
            Row::Receipt(json) => return Ok(json),
            Row::Entry { position, time, transfer, change } => (position, time, transfer, opening + change),
        };
        // No transfer shows a fee account's income.
        let earns_fees = client.chain().epochs().any(|it| it.money.fee_account == Some(self.account.address));
        let fee = self.fee(client.chain().money_at(position.height), &transfer.payment);
        ensure!(
            earns_fees || opening >= 0 && balance >= 0,
            "the balance and the transfers do not add up, so a follower has left one out or lied; ask another"
        );
        let Payment { sender, receiver, amount, reference, .. } = transfer.payment;
        let (id, date) = (transfer.id(&client.chain().id()), dates::date(time.unix_ms));
        if !self.csv {
            let amount = crate::money::shown(amount, client.chain().currency());
            let movement = match (sender == self.account.address, receiver == self.account.address) {
                (true, true) => format!("{amount} to itself"),
                (true, false) => format!("-{amount} to {receiver}"),
                (false, _) => format!("+{amount} from {sender}"),
            };
            let fee = if fee > 0 { format!("  fee {fee}") } else { String::new() };
            let balance = if earns_fees { String::new() } else { format!("  balance {balance}") };
            let (reference, doubt) = (reference_text(&reference), dates::doubt(&time));
            return Ok(format!(
                "{position}  {date}  {movement}{fee}{balance}  id {id}  for {reference}{doubt}"
            ));
        }
        let (earliest, latest) = time.bounds().into_inner();
        let mut row = csv::Writer::from_writer(Vec::new());
        // The position takes two cells, for a spreadsheet would make 5.1 of 5.10.
        row.write_record([
            position.height.to_string(),
            position.index.to_string(),
            date,
            id.to_string(),
            (if sender == self.account.address { receiver } else { sender }).to_string(),
            self.amount(&transfer.payment).to_string(),
            if earns_fees { String::new() } else { balance.to_string() },
            table::reference_cell(&reference),
            dates::date(earliest),
            dates::date(latest),
            fee.to_string(),
            reference.tag().map(|tag| format!("'{tag}")).unwrap_or_default(),
            // A spreadsheet would take some for numbers, and all must have one form.
            format!("'{reference}"),
        ])?;
        Ok(String::from_utf8(row.into_inner()?)?.trim_end().to_owned())
    }
}

/// A long statement can run into a proxy's limit on requests by itself, so each step waits that out.
async fn patiently<T, F: Future<Output = Result<T, Error>>>(step: impl Fn() -> F) -> Result<T, Error> {
    let mut pauses = BUSY_PAUSES_S.into_iter();
    loop {
        match (step().await, pauses.next()) {
            (Err(error), Some(pause)) if error.heard(Code::Busy) => {
                tokio::time::sleep(Duration::from_secs(pause)).await
            }
            (outcome, _) => return outcome,
        }
    }
}

/// Adds the option that would get a statement.
fn with_remedy(error: Error, from: Position) -> anyhow::Error {
    let Error::Unanswered(faults) = &error else { return error.into() };
    let beginnings = faults.iter().filter_map(|(_, fault)| match fault {
        Fault::BeginsAt(height) => Some(height),
        _ => None,
    });
    let is_short_of_from = |(_, fault): &(_, Fault)| matches!(fault, Fault::Behind { height, .. } if *height < from.height.saturating_sub(1));
    if let Some(first) = beginnings.min() {
        anyhow!("{error}\nUse --from {first}, or for earlier transfers name an older follower with --api.")
    } else if faults.iter().all(|(_, fault)| *fault == Fault::NoStatements) {
        anyhow!("{error}\nName a follower with --api.")
    } else if faults.iter().all(is_short_of_from) {
        anyhow!("{error}\n--from is a block's height, not a date, and no follower has come so far.")
    } else {
        error.into()
    }
}
