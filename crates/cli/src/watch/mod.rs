//! Being told of the payments of many addresses.

mod cursor;
mod printed;
mod start;

use std::collections::HashSet;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use tidewater_api::{Position, WatchPage, Watchlist};
use tidewater_chain::{Address, Hash, Payee, Payment, Receipt, Reference, TransferId};
use tidewater_client::{Client, Error, Fault, Webhook, WebhookError, reference_text};
use tokio::sync::watch;

use self::cursor::Cursor;
use self::start::Start;
use crate::connection::Connection;
use crate::output::{self, Output};
use crate::{dates, files, table};

const LEAST_RETRY_PAUSE: Duration = Duration::from_millis(250);
const MOST_RETRY_PAUSE: Duration = Duration::from_secs(30);
const TOO_LARGE: WebhookError = WebhookError::Refused(413);
/// A failure that lasts is told of again after this long.
const REMINDER: Duration = Duration::from_secs(30);

/// Print the payments to and from many addresses as they happen, or post them to a webhook
///
/// Each is checked against the genesis. That none is left out is the follower's word. With --cursor, each is delivered at
/// least once and in order, however the program is stopped.
#[derive(clap::Args)]
#[command(mut_arg("endpoints", |api| api.help("Followers to ask, separated by commas. Validators watch nothing")))]
#[command(after_help = "Examples:\n  tidewater watch merchants.csv --api 127.0.0.1:8704\n  \
    tidewater watch merchants.csv --cursor hook.cursor --webhook https://shop.example/paid --secret hook.secret")]
pub(crate) struct Watch {
    /// Up to a million addresses: one a line, or in a CSV file's column `address`. One with a tag stands for the payments to that tag
    file: PathBuf,
    /// Where to record how far it has come. If the file exists, it goes on from there
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Where to begin if no cursor has been saved: a block's height, or HEIGHT.INDEX [default: the next block after its first start]
    #[arg(long, value_name = "POSITION")]
    from: Option<Position>,
    /// Post the payments here, each message again and again until it gets a status of 2xx
    #[arg(long, value_name = "URL", env = "TIDEWATER_WEBHOOK", hide_env_values = true, requires_all = ["cursor", "secret"])]
    webhook: Option<String>,
    /// The file of the secret that signs the webhook's messages, as `openssl rand -base64 32` prints it
    #[arg(long, value_name = "FILE", requires = "webhook")]
    secret: Option<PathBuf>,
    /// The most payments in one message. Each takes about 3 kB
    #[arg(long, value_name = "N", default_value = "25", requires = "webhook")]
    batch: NonZeroUsize,
    #[command(flatten)]
    connection: Connection,
}

/// One payment, as a program gets it.
#[derive(Serialize)]
struct Notice {
    id: TransferId,
    position: Position,
    time: String,
    /// Whether the receiver is watched.
    incoming: bool,
    /// Whether the sender is.
    outgoing: bool,
    sender: Address,
    receiver: Address,
    amount: String,
    /// What the sender paid besides.
    fee: String,
    /// Whether the sender is the issuer, whose balance does not fall.
    minted: bool,
    /// Whether the receiver is, whose balance does not rise.
    burned: bool,
    /// `freeze` or `thaw`, if it is an order of the guardian, whose amount is 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    order: Option<&'static str>,
    reference: String,
    reference_hex: Reference,
    /// What the reference says, if the payment was to a tagged address. Any other gives some number too.
    tag: Option<String>,
    receipt: Receipt,
}

#[derive(Serialize)]
struct Message<'a> {
    payments: &'a [Notice],
}

struct Courier {
    client: Client,
    list: Arc<Watchlist>,
    /// The file's addresses, if any has a tag. A follower knows none, and tells of the whole account.
    payees: Option<HashSet<Payee>>,
    webhook: Option<Webhook>,
    batch: usize,
    out: Output,
}

impl Watch {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let started = Start::now();
        let payees = table::read_addresses(&self.file, out)?;
        let list = Watchlist::new(payees.iter().map(|it| it.address).collect());
        let payees = payees.iter().any(|it| it.tag.is_some()).then(|| HashSet::from_iter(payees));
        let list = Arc::new(list.with_context(|| self.file.display().to_string())?);
        let (webhook, client) = (self.webhook()?, self.connection.client()?);
        let opened = self.cursor.as_ref().map(|path| Cursor::open(path, client.chain().id())).transpose()?;
        let (cursor, saved) = opened.map_or((None, None), |(cursor, saved)| (Some(cursor), saved));
        let from = match saved {
            Some(saved) => start::check_saved(&client, saved, out).await.map(|()| saved)?,
            None => {
                let from = match self.from {
                    Some(from) => start::check_given(&client, from).await.map(|()| from)?,
                    None => {
                        let first = cursor.as_ref().map(|it| it.first_start(started.unix_ms)).transpose()?;
                        start::position_at(&client, started.or_earlier(first), out).await
                    }
                };
                cursor.iter().try_for_each(|it| it.save(from))?;
                from
            }
        };
        cursor.iter().try_for_each(Cursor::forget_start)?;
        let count = list.summary().addresses;
        let addresses = if count == 1 { "address" } else { "addresses" };
        out.waiting(&format!("Watching {count} {addresses} from position {from}."));
        if let Some(account) = client.chain().latest_epoch().money.fee_account.filter(|it| list.contains(it))
        {
            out.waiting(&format!(
                "{account} is the fee account. The fees that it earns are no payments, and are not listed."
            ));
        }

        let prints = webhook.is_none();
        if prints {
            printed::begin_line()?;
        }
        let (delivered, unsaved) = watch::channel(from);
        let mut saver = tokio::spawn(keep_saving(cursor, unsaved, prints));
        let courier = Courier { client, list, payees, webhook, batch: self.batch.get(), out };
        let outcome = tokio::select! {
            outcome = courier.deliver_all(from, delivered) => outcome,
            failure = &mut saver => return failure?,
        };
        saver.await?.and(outcome)
    }

    fn webhook(&self) -> Result<Option<Webhook>> {
        let Some((url, path)) = self.webhook.as_ref().zip(self.secret.as_ref()) else { return Ok(None) };
        let name = || path.display().to_string();
        let secret =
            files::decode(&*files::read_bytes(path)?).with_context(name)?.parse().with_context(name)?;
        Ok(Some(Webhook::new(url, secret)?))
    }
}

/// Saves the latest position until there are no more. No payment waits for the disk.
async fn keep_saving(
    mut cursor: Option<Cursor>,
    mut positions: watch::Receiver<Position>,
    prints: bool,
) -> Result<()> {
    while positions.changed().await.is_ok() {
        let (Some(held), next) = (cursor.take(), *positions.borrow_and_update()) else { continue };
        let save = move || {
            if prints {
                printed::sync()?;
            }
            held.save(next).map(|()| held)
        };
        cursor = Some(tokio::task::spawn_blocking(save).await??);
    }
    Ok(())
}

impl Courier {
    async fn deliver_all(&self, from: Position, delivered: watch::Sender<Position>) -> Result<()> {
        let (mut pages, mut told) = (self.client.watch(self.list.clone(), from), None::<Instant>);
        loop {
            match pages.next().await {
                Ok(page) => {
                    if told.take().is_some() {
                        self.out.waiting("A follower answers again.");
                    }
                    self.deliver(&page, &delivered).await?;
                    delivered.send_replace(page.next);
                }
                Err(error) if has_no_follower(&error) => bail!("{error}\nName a follower with --api."),
                Err(error) if told.is_none_or(|at| at.elapsed() >= REMINDER) => {
                    told = Some(Instant::now());
                    self.out
                        .waiting(&format!("Still trying, from position {}: {error}", *delivered.borrow()));
                }
                Err(_) => {}
            }
        }
    }

    async fn deliver(&self, page: &WatchPage, delivered: &watch::Sender<Position>) -> Result<()> {
        let mut notices = page.receipts().map(|it| self.notice(it)).filter(|it| it.incoming || it.outgoing);
        let (mut waiting, mut most) = (Vec::new(), self.batch);
        loop {
            waiting.extend(notices.by_ref().take(most.saturating_sub(waiting.len())));
            let batch = &waiting[..most.min(waiting.len())];
            let Some(&Notice { position, .. }) = batch.last() else { return Ok(()) };
            match &self.webhook {
                Some(webhook) if !self.post(webhook, batch).await? => {
                    most = batch.len() / 2;
                    continue;
                }
                Some(_) => {}
                None => self.print(batch)?,
            }
            waiting.drain(..batch.len());
            delivered.send_replace(Position { index: position.index + 1, ..position });
        }
    }

    /// Says no if the webhook finds these too many for one message.
    async fn post(&self, webhook: &Webhook, payments: &[Notice]) -> Result<bool> {
        let body = serde_json::to_vec(&Message { payments })?;
        let (id, mut pause) = (Hash::of(&[&body]).to_string(), LEAST_RETRY_PAUSE);
        while let Err(error) = webhook.post(&id, body.clone().into()).await {
            if error == TOO_LARGE && payments.len() > 1 {
                return Ok(false);
            }
            self.out
                .waiting(&format!("Posting position {} again in {pause:?}: {error}", payments[0].position));
            tokio::time::sleep(pause).await;
            pause = (2 * pause).min(MOST_RETRY_PAUSE);
        }
        Ok(true)
    }

    /// A reader that has gone is an error here, or the cursor would pass payments that nobody has seen.
    fn print(&self, payments: &[Notice]) -> Result<()> {
        let mut text = String::new();
        for it in payments {
            let Notice { id, position, time, sender, receiver, amount, reference, .. } = it;
            let tagged = Payee { address: *receiver, tag: it.reference_hex.tag() };
            let receiver =
                self.payees.as_ref().and_then(|it| it.get(&tagged).copied()).unwrap_or((*receiver).into());
            text += &if self.out.json {
                output::ascii(&serde_json::to_string(it)?)
            } else {
                let doubt = dates::doubt(&it.receipt.block.header.time);
                format!(
                    "{position}  {time}  {amount} from {sender} to {receiver}  id {id}  for {reference}{doubt}"
                )
            };
            text.push('\n');
        }
        printed::write(&text)
    }

    fn names(&self, payee: Payee) -> bool {
        self.payees.as_ref().map_or_else(|| self.list.contains(&payee.address), |it| it.contains(&payee))
    }

    fn notice(&self, receipt: Receipt) -> Notice {
        let Payment { sender, receiver, amount, reference, .. } = receipt.transfer.payment;
        let money = self.client.chain().money_at(receipt.block.header.height);
        Notice {
            id: receipt.transfer.id(&self.client.chain().id()),
            position: Position::of(&receipt),
            time: dates::date(receipt.block.header.time.unix_ms),
            incoming: self.names(receiver.into())
                || self.names(Payee { address: receiver, tag: reference.tag() }),
            outgoing: self.names(sender.into()),
            sender,
            receiver,
            amount: amount.to_string(),
            fee: money.fee_on(&receipt.transfer.payment).to_string(),
            minted: money.is_issuer(&sender),
            burned: money.is_issuer(&receiver) && amount > 0,
            order: receipt.transfer.payment.guardian_order().map(|it| it.name()),
            reference: reference_text(&reference),
            reference_hex: reference,
            tag: reference.tag().map(|it| it.to_string()),
            receipt,
        }
    }
}

fn has_no_follower(error: &Error) -> bool {
    matches!(error, Error::Unanswered(faults) if faults.iter().all(|(_, fault)| *fault == Fault::NoWatchlists))
}
