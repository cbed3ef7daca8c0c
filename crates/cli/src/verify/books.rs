//! A saved snapshot.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, anyhow};
use serde_json::json;
use tidewater_api::Amount;
use tidewater_chain::{Address, Books, BooksError, Chain, Header, Height, Manifest, Payee, ProofError};
use tidewater_node::files::unreadable;

use super::Verdict;
use crate::dates;
use crate::money::shown;
use crate::output::{Output, counted, progress};

/// Whether it is a plain file that begins as a snapshot does. A pipe can be read only once.
pub(super) fn is_snapshot(path: &Path) -> bool {
    let mut mark = [0; Books::MARK.len()];
    path.is_file()
        && File::open(path).and_then(|mut it| it.read_exact(&mut mark)).is_ok()
        && mark == Books::MARK
}

/// An address with a tag is refused, for the whole account's balance could pass for that one customer's.
pub(super) fn read_accounts(path: &Path, out: Output) -> Result<Vec<Address>> {
    let account = |payee: Payee| match payee.tag {
        None => Ok(payee.address),
        Some(_) => {
            Err(anyhow!("{payee} has a tag, and only a whole account has a balance; list {}", payee.address))
        }
    };
    let payees = crate::table::read_addresses(path, out)?;
    anyhow::ensure!(!payees.is_empty(), "{} lists no address; fill it, or drop --addresses", path.display());
    payees.into_iter().map(account).collect()
}

pub(super) fn check(
    chain: &Chain,
    path: &Path,
    addresses: &[Address],
    not_before: Height,
) -> Result<Verdict> {
    let name = path.display();
    let file = File::open(path).map_err(|error| unreadable(error, &name, "check the path"))?;
    let bar = progress("Checking the snapshot", file.metadata()?.len());
    let books = Books::read(bar.wrap_read(file), addresses, chain).map_err(|error| match error {
        BooksError::Proof(error @ ProofError::UnknownEpoch) => anyhow!(error)
            .context(format!("{name} is NOT proven; run `tidewater epochs`, or name a later file with --epochs")),
        BooksError::Proof(error @ ProofError::Untied) => anyhow!(error).context(format!(
            "{name} is NOT proven, and cannot be renewed; rely on it only if it is the very file that passed before its signers retired"
        )),
        BooksError::Io(error) => unreadable(error, &name, "check the path"),
        error => anyhow!(error).context(format!("{name} is NOT valid; do not rely on it")),
    })?;
    drop(bar);
    let Books {
        manifest: Manifest { header: Header { height, time, .. }, root, .. }, accounts, supply, ..
    } = books;
    anyhow::ensure!(height >= not_before, "{name} is of height {height}, which is before {not_before}");
    let money = |units| shown(units, chain.currency());
    let mut words = format!(
        "Valid: these were all the balances at height {height}.\n  time    {}{}\n  supply  {}, in {}\n  root    {root}",
        dates::date(time.unix_ms),
        dates::doubt(&time),
        money(supply),
        counted(accounts, "account")
    );
    let listed = || addresses.iter().zip(books.balances.iter().copied());
    words.extend(listed().map(|(address, balance)| format!("\n  {address}  {}", money(balance))));
    // An address that is listed twice counts once.
    let distinct = BTreeMap::from_iter(listed());
    let total = distinct.values().sum();
    if distinct.len() > 1 {
        words += &format!("\n  total   {}, at {} different addresses", money(total), distinct.len());
    }
    let balances =
        listed().map(|(address, balance)| json!({ "address": address, "balance": Amount(balance) }));
    let data = json!({ "valid": true, "kind": "snapshot", "unproven": [], "height": height, "unix_ms": time.unix_ms,
        "earliest_ms": time.bounds().start(), "latest_ms": time.bounds().end(), "root": root, "accounts": accounts,
        "supply": Amount(supply), "balances": Vec::from_iter(balances), "total": Amount(total) });
    Ok((words, data))
}
