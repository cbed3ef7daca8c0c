//! Saved answers to reads: balances, blocks, slots and statements.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_api::{FinalBlock, Position};
use tidewater_chain::{
    Address, AsOf, BalanceProof, Chain, FinalityProof, Header, Receipt, Slot, SlotOutcome,
};
use tidewater_client::{Fault, ProvenBlock};

use super::{Verdict, check_receipt, describe};
use crate::dates;

/// A proof covers a range of addresses, and does not say which one was asked for. Without one, all of it is shown.
pub(super) fn check_balances(
    chain: &Chain,
    proof: &BalanceProof,
    address: Option<Address>,
) -> Result<Verdict> {
    let listed = &proof.page.accounts;
    let balances = match address {
        Some(address) => vec![(address, proof.verify(&address, chain)?)],
        None => {
            proof.verify(&listed.first().context("it lists no account")?.address, chain)?;
            listed.iter().map(|it| (it.address, it.balance)).collect()
        }
    };
    let Header { height, time, .. } = proof.snapshot.manifest.header;
    let mut words = format!("Valid: this was held at height {height}, and may have changed since.");
    words += &format!("\n  time  {}{}", dates::date(time.unix_ms), dates::doubt(&time));
    words.extend(balances.iter().map(|(address, balance)| format!("\n  {address}  {balance}")));
    if address.is_none() {
        words += "\nTo check one account, even if it is not listed, add --address.";
    }
    let balances = balances
        .iter()
        .map(|(address, balance)| json!({ "address": address, "balance": balance.to_string() }));
    Ok((words, json!({ "valid": true, "height": height, "balances": Vec::from_iter(balances) })))
}

pub(super) fn check_block(chain: &Chain, block: &FinalBlock) -> Result<Verdict> {
    let Header { height, slot, transfers, .. } = block.proof.header;
    if block.transfers.is_some() {
        // That it can be renewed is said only of a block with nothing else wrong.
        block.proof.verify(&AsOf::genesis(chain))?;
        match ProvenBlock::check(block.clone(), height, &AsOf::genesis(chain)) {
            Err(Fault::Forged(error)) => return Err(error.into()),
            whole => ensure!(whole.is_ok(), "its `transfers` are not those of the block"),
        }
    }
    let id = block.proof.verify(chain)?;
    let listed = if block.transfers.is_some() { "all listed in the file" } else { "not listed in the file" };
    Ok((
        format!(
            "Valid: this block is final.\n  block      height {height}, slot {slot}\n  hash       {}\n  transfers  {transfers}, {listed}",
            id.hash
        ),
        json!({ "valid": true, "height": height, "slot": slot, "hash": id.hash, "transfers": transfers }),
    ))
}

pub(super) fn check_slot(chain: &Chain, slot: Slot, proof: &FinalityProof, status: &str) -> Result<Verdict> {
    let proven = if proof.verify_slot(slot, chain)? == SlotOutcome::Skipped { "skipped" } else { "final" };
    ensure!(proven == status, "its proof shows that the slot is {proven}");
    Ok((format!("Valid: slot {slot} is {status}."), json!({ "valid": true, "slot": slot, "status": status })))
}

/// Each transfer is final, is there once, and is of one account.
pub(super) fn check_statement(chain: &Chain, receipts: &[Receipt]) -> Result<Verdict> {
    let first = receipts.first().context("it lists no transfer, so it proves nothing")?.transfer.payment;
    let is_in_all = |party| {
        receipts.iter().map(|it| it.transfer.payment).all(|it| it.sender == party || it.receiver == party)
    };
    let (mut words, mut transfers) =
        ("Valid: each of these transfers has taken effect for good.".to_owned(), Vec::new());
    for (number, receipt) in (1..).zip(receipts) {
        transfers.push(check_receipt(chain, receipt).with_context(|| format!("transfer {number}"))?.1);
        words += &format!("\n{}\n", describe(chain, receipt));
    }
    ensure!(is_in_all(first.sender) || is_in_all(first.receiver), "its transfers are not all of one account");
    // `statement --newest` gives them in falling order.
    let positions = receipts.iter().map(Position::of);
    ensure!(
        positions.clone().is_sorted_by(|one, next| one < next)
            || positions.is_sorted_by(|one, next| one > next),
        "it lists a transfer twice, or out of order"
    );
    words += "No statement can prove that it leaves nothing out.";
    Ok((words, json!({ "valid": true, "transfers": transfers })))
}
