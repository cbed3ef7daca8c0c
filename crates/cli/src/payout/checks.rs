//! What is checked before a payout signs anything.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_api::Account;
use tidewater_chain::{Address, Money};
use tidewater_client::Client;

use crate::table::Row;

/// How many receivers' balances are asked for at once.
const LOOK_UPS: usize = 16;

/// The most that so many transfers from `sender` cost in fees. A payout can outlast a change that has been announced.
pub(super) fn fees(client: &Client, sender: &Account, transfers: usize) -> u128 {
    let fee_at = |height| client.chain().money_at(height).fee_from(&sender.address);
    transfers as u128 * u128::from(fee_at(sender.height + 1).max(fee_at(u64::MAX)))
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

/// Checks that the balances allow all of `rows`, on a node's word, and gives the sender's.
pub(super) async fn check_funds(client: &Client, sender: Address, rows: &[&Row]) -> Result<Account> {
    let (account, total) = (client.balance(&sender).await?, total(rows.iter().copied()));
    let money = client.chain().money_at(account.height + 1);
    if !money.is_issuer(&sender) {
        check_sender(&account, total + fees(client, &account, rows.len()), money.least_balance)?;
    }
    check_receivers(client, account.height, rows, money).await.map(|()| account)
}

fn check_sender(&Account { address: sender, balance, .. }: &Account, total: u128, least: u64) -> Result<()> {
    let Some(left) = u128::from(balance).checked_sub(total) else {
        bail!(
            "the unpaid lines come to {total}, and {sender} holds {balance}; add {}",
            total - u128::from(balance)
        );
    };
    ensure!(
        left == 0 || left >= u128::from(least),
        "the unpaid lines would leave {sender} with {left}, and an account must hold nothing or at least {least}"
    );
    Ok(())
}

async fn check_receivers(client: &Client, height: u64, rows: &[&Row], money: &Money) -> Result<()> {
    let (least, exempt) = (money.least_balance, [money.issuer, money.fee_account]);
    let mut small = Vec::from_iter(
        rows.iter().filter(|row| row.amount.get() < least && !exempt.contains(&Some(row.address))),
    );
    if !small.is_empty() {
        let opened: HashSet<_> =
            rows.iter().filter(|it| it.amount.get() >= least).map(|it| &it.address).collect();
        small.retain(|row| !opened.contains(&row.address));
    }
    let check = async |row: &&Row| {
        ensure!(
            client.balance_since(&row.address, height).await?.balance > 0,
            "line {}: the account is empty, so it must be paid at least {least}",
            row.line
        );
        Ok(())
    };
    stream::iter(small).map(check).buffered(LOOK_UPS).try_collect::<()>().await
}
