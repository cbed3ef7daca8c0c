//! What is checked before a payout signs anything.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_api::Account;
use tidewater_chain::{Address, Height, Money, Payment, Reference};
use tidewater_client::Client;
use tidewater_ledger::{Rejection, Totals};

use crate::output::progress;
use crate::table::Row;

/// How many receivers' balances are asked for at once.
const LOOK_UPS: usize = 16;

/// The rules of money now, and after every change that has been announced. A payout can outlast one.
fn rules(client: &Client, sender: &Account) -> [Money; 2] {
    [sender.height.saturating_add(1), u64::MAX].map(|height| Money::clone(client.chain().money_at(height)))
}

/// The most that so many transfers from `sender` cost in fees.
pub(super) fn fees(client: &Client, sender: &Account, transfers: usize) -> u128 {
    let [present, coming] = rules(client, sender).map(|money| money.fee_from(&sender.address));
    transfers as u128 * u128::from(present.max(coming))
}

/// What the receivers of `rows` get.
pub(super) fn total<'a>(rows: impl IntoIterator<Item = &'a Row>) -> u128 {
    rows.into_iter().map(|row| u128::from(row.amount.get())).sum()
}

/// The checks that need no network.
pub(super) fn check_rows(rows: &[Row], sender: Address) -> Result<()> {
    ensure!(!rows.is_empty(), "there is no line with an address and an amount");
    let mut seen = HashMap::new();
    for row in rows {
        ensure!(
            row.address != sender,
            "line {}: this is the sender's own address; remove the line",
            row.line
        );
        // The chain would take the two for one transfer, and give both its receipt.
        if row.reference.is_some()
            && let Some(first) = seen.insert((&row.address, row.amount, &row.reference), row.line)
        {
            bail!(
                "line {} has the same address, amount and reference as line {first}; remove it, or give it another \
                 reference if both are meant",
                row.line
            );
        }
    }
    Ok(())
}

/// An order in which the ledger takes some rows.
pub(super) struct Schedule {
    /// A row that opens an account comes before those that are too small to.
    pub(super) places: Vec<usize>,
    /// Whether the last must wait for all the others' receipts, because it empties the sender's account.
    holds_last_back: bool,
}

impl Schedule {
    /// The rows that can be on their way together.
    pub(super) fn first_wave(&self) -> &[usize] {
        &self.places[..self.places.len() - usize::from(self.holds_last_back && self.places.len() > 1)]
    }
}

/// What a payout has for one receiver.
#[derive(Default)]
struct Receiver {
    lines: usize,
    /// How many of those are enough to open its account.
    openers: usize,
    /// It is looked up only where it matters. An empty account is the hardest to pay.
    balance: u64,
}

/// Checks that the ledger takes all the rows at `places`, with balances that are on a node's word.
pub(super) async fn schedule(
    client: &Client,
    sender: &Account,
    rows: &[Row],
    places: &[usize],
) -> Result<Schedule> {
    let ([present, coming], due) = (rules(client, sender), || places.iter().map(|&place| &rows[place]));
    let (least, cost) = (present.least_balance, total(due()) + fees(client, sender, places.len()));
    let [fee, next_fee] = [&present, &coming].map(|money| money.fee_from(&sender.address));
    ensure!(
        !sender.frozen || places.is_empty(),
        "{} is frozen, and only the guardian can thaw it",
        sender.address
    );
    let is_issuer = present.is_issuer(&sender.address);
    if !is_issuer && !places.is_empty() {
        // It is not known how many rows will pay which fee, so no sum is sure to leave just nothing.
        check_funds(sender, cost, if (1..least).contains(&fee.abs_diff(next_fee)) { least } else { 0 })?;
    }
    let empties = !is_issuer && cost == u128::from(sender.balance);

    let most_accounts = present.max_accounts.into_iter().chain(coming.max_accounts).min();
    // Without that cap there is no issuer either, and so no rule about the totals.
    let (supply, accounts) = match most_accounts {
        None => (u64::MAX, 1),
        Some(_) => {
            let status = client.money_since(sender.height).await?;
            (
                status.supply.0.max(sender.balance),
                status.accounts.clamp((sender.balance > 0).into(), u32::MAX.into()),
            )
        }
    };
    let mut totals = Totals::new(supply, accounts);
    let mut receivers = HashMap::<Address, Receiver>::new();
    for row in due() {
        let receiver = receivers.entry(row.address).or_default();
        receiver.lines += 1;
        receiver.openers += usize::from(row.amount.get() >= least);
    }
    // The fees of the first block open an empty fee account, before the later rows open theirs.
    let charging =
        [&present, &coming].into_iter().filter(|it| places.len() > 1 && it.fee_from(&sender.address) > 0);
    let fee_accounts: HashSet<_> = charging.filter_map(|money| money.fee_account).collect();
    let most_opened = (receivers.len() + fee_accounts.len()) as u64;
    let is_crowded = most_accounts.is_some_and(|most| totals.accounts() + most_opened > most.into());
    let needs_opener = |it: &Receiver, spared| it.openers <= spared && it.lines > it.openers;
    let doubtful = receivers.iter_mut().filter(|(_, it)| is_crowded || needs_opener(it, empties.into()));
    let look_up = async |(address, receiver): (&Address, &mut Receiver)| {
        client.balance_since(address, sender.height).await.map(|it| receiver.balance = it.balance)
    };
    stream::iter(doubtful).map(look_up).buffered(LOOK_UPS).try_collect::<()>().await?;
    for address in fee_accounts.iter().filter(|_| is_crowded) {
        if client.balance_since(address, sender.height).await?.balance == 0 {
            totals = Totals::new(supply, totals.accounts() + 1);
            receivers.entry(*address).and_modify(|it| it.balance = 1);
        }
    }

    let mut places = places.to_vec();
    places.sort_by_key(|&place| rows[place].amount.get() < least);
    // Before the last row the sender holds just what that costs, and no other row may depend on it.
    let fitness_to_end = |&at: &usize| {
        let (row, receiver) = (&rows[places[at]], &receivers[&rows[places[at]].address]);
        let is_new = receiver.balance == 0;
        let is_needed = is_new && row.amount.get() >= least && needs_opener(receiver, 1);
        (
            row.amount.get().saturating_add(fee.max(next_fee)) >= least,
            Reverse(is_needed),
            is_new && receiver.lines == 1,
        )
    };
    if empties && let Some(last) = (0..places.len()).max_by_key(fitness_to_end) {
        places[last..].rotate_left(1);
    }
    let in_order = || places.iter().map(|&place| &rows[place]);
    execute(&present, totals, sender, &receivers, in_order())?;
    if coming != present {
        execute(&coming, totals, sender, &receivers, in_order())
            .map_err(|error| anyhow!("under the rules that have been announced, {error}"))?;
    }
    Ok(Schedule { places, holds_last_back: empties })
}

/// Fails at the first of these `rows` whose receiver was frozen at `height` or since, on a node's word. It asks for each account.
pub(super) async fn check_not_frozen(client: &Client, mut rows: Vec<&Row>, height: Height) -> Result<()> {
    let (has_guardian, mut seen) =
        (client.chain().epochs().any(|it| it.money.guardian.is_some()), HashSet::new());
    rows.retain(|row| has_guardian && seen.insert(row.address));
    let bar = progress("Checking the receivers", rows.len() as u64);
    let check = async |&Row { line, address, .. }: &Row| {
        let is_frozen = client.balance_since(&address, height).await?.frozen;
        bar.inc(1);
        ensure!(!is_frozen, "line {line}: {address} is frozen, and only the guardian can thaw it");
        Ok(())
    };
    stream::iter(rows).map(check).buffered(LOOK_UPS).try_collect().await
}

/// The ledger would refuse such a payout too, but would not say what is lacking in all.
fn check_funds(&Account { address, balance, .. }: &Account, cost: u128, reserve: u64) -> Result<()> {
    let lacking = (cost + u128::from(reserve)).saturating_sub(balance.into());
    let kept = match reserve {
        0 => String::new(),
        _ => format!(", of which it must keep {reserve} while the fee changes"),
    };
    ensure!(
        lacking == 0,
        "the unpaid lines come to {cost}, and {address} holds {balance}{kept}; add {lacking}"
    );
    Ok(())
}

/// Runs `rows` through the ledger's rules.
fn execute<'a>(
    money: &Money,
    mut totals: Totals,
    &Account { address: sender, mut balance, .. }: &Account,
    receivers: &HashMap<Address, Receiver>,
    rows: impl Iterator<Item = &'a Row>,
) -> Result<()> {
    let (least, mut balances) = (money.least_balance, HashMap::new());
    for row in rows {
        let (receiver, amount) = (row.address, row.amount.get());
        let held = balances.entry(&row.address).or_insert(receivers[&receiver].balance);
        let payment = Payment { sender, receiver, amount, reference: Reference([0; 16]), expires: 0 };
        let left = balance.saturating_sub(amount).saturating_sub(money.fee_from(&sender));
        let explain = |rejection| match rejection {
            Rejection::BelowLeastBalance if held.saturating_add(amount) < least => {
                format!("the account is empty, so it must be paid at least {least}")
            }
            Rejection::BelowLeastBalance => {
                format!(
                    "it would leave {sender} with {left}, and an account must hold nothing or at least {least}"
                )
            }
            _ => rejection.to_string(),
        };
        // A false balance must not overflow.
        let outcome = totals.admit(money, &payment, [balance, (*held).min(u64::MAX - amount)]);
        [balance, *held] = outcome.map_err(|it| anyhow!("line {}: {}", row.line, explain(it)))?;
    }
    Ok(())
}
