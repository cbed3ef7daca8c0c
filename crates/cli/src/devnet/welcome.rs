//! A devnet's first transfer, and what to try next.

use std::fs;
use std::net::SocketAddr;
use std::time::Instant;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_api::Code;
use tidewater_chain::Address;
use tidewater_client::Client;

use super::folder::Folder;
use crate::output::{Output, program, quote};
use crate::{files, keys, verify};

const AMOUNT: u64 = 100;
const RECEIPT_FILE: &str = "first-receipt.json";

/// How many validators the suggested commands name.
const VALIDATORS_NAMED: u16 = 4;

/// Pays Bob from Alice's account if she can, and prints the result. The follower's is the last of the `pids`.
pub(super) async fn run(
    out: Output,
    folder: &Folder,
    client: &Client,
    follower: SocketAddr,
    pids: &[u32],
) -> Result<()> {
    let (follower_pid, pids) = pids.split_last().context("the follower has stopped")?;
    let [alice, bob] = folder.account_keys();
    let (alice, bob) = (keys::account_key(&alice)?, keys::account_key(&bob)?.address());
    let transfer = client.sign(&alice, bob, AMOUNT, None).await?;
    let started = Instant::now();
    let receipt = match client.submit(&transfer).await {
        // The balances may be anything since an earlier start.
        Err(error) if Code::DECLINES.into_iter().any(|code| error.heard(code)) => None,
        outcome => Some(outcome.context("the first transfer failed")?),
    };
    let took_ms = started.elapsed().as_millis() as u64;
    if let Some(receipt) = &receipt {
        let path = folder.path.join(RECEIPT_FILE);
        // An earlier start's receipt gives way; `tidewater receipt` can fetch it again.
        let _ = fs::remove_file(&path);
        files::create_json(&path, receipt)?;
    }

    let (chain, count) = (client.chain(), client.chain().genesis_committee().size() as u16);
    let apis: Vec<_> = (0..count).map(|validator| format!("http://{}", folder.address(validator))).collect();
    let commands = suggestions(folder, count, follower, bob);
    let mut lines = vec![format!("Chain {} is running in {}.", chain.id(), folder.path.display())];
    lines.extend(
        (0..).zip(&apis).zip(pids).map(|((k, api), pid)| format!("  validator {k}  {api}  process {pid}")),
    );
    lines.push(format!("  follower     http://{follower}  process {follower_pid}"));
    if let Some(receipt) = &receipt {
        lines.push(format!("\nAlice paid Bob. Final, with a verified receipt, in {took_ms} ms."));
        lines.push(verify::describe(chain, receipt));
    } else {
        lines
            .push("\nThe balances no longer let Alice pay Bob. The first command below says why.".to_owned());
    }
    lines.push(format!("\nThe dashboard is at {}/ and in another terminal, from this folder, try:", apis[0]));
    lines.extend(commands.iter().map(|command| format!("  {command}")));
    if let Some(pid) = pids.last().filter(|_| count >= 3) {
        lines
            .push(format!("\nThen `kill -9 {pid}` and pay again: the chain goes on without that validator."));
    }
    lines.push("Ctrl-C stops everything. The same command carries on the same chain.".to_owned());
    let data = json!({
        "chain_id": chain.id(), "apis": apis, "pids": pids, "took_ms": took_ms, "receipt": receipt, "try": commands,
        "follower": { "api": format!("http://{follower}"), "pid": follower_pid },
    });
    out.show(&lines.join("\n"), &data)
}

fn suggestions(folder: &Folder, count: u16, follower: SocketAddr, bob: Address) -> [String; 6] {
    let [alice, _] = folder.account_keys();
    let [alice, genesis, receipt] =
        [alice, folder.genesis(), folder.path.join(RECEIPT_FILE)].map(|path| quote(&path));
    let apis: Vec<_> = (0..count.min(VALIDATORS_NAMED)).map(|k| folder.address(k).to_string()).collect();
    let (program, first, all) = (program(), &apis[0], apis.join(","));
    [
        format!("{program} transfer --key {alice} --to {bob} --amount 250 --genesis {genesis} --api {all}"),
        format!("{program} balance {bob} --genesis {genesis} --api {all}"),
        format!("{program} statement {bob} --genesis {genesis} --api {follower}"),
        format!("{program} verify {receipt} --genesis {genesis}"),
        format!("{program} status --api {first}"),
        format!("curl -N http://{first}/v1/events"),
    ]
}
