//! The Rust client's rows of the table of calls in BENCHMARKS.md. `clients/typescript/bench/calls.ts` runs this.
//!
//! `calls offline VALIDATORS` makes a chain's genesis, entries and receipts in the current folder, and times their checks.
//! `calls live URL` times calls to the chain of `live/genesis.json`, as the account of `live/payer.key`.
//! `calls watch URL FROM` times a follower's list of one payment to each address of `live/watched.txt`.

use std::fs;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;
use tidewater_api::{Position, Watchlist};
use tidewater_chain::testing::{TestChain, account_key, validator_keys};
use tidewater_chain::{
    AccountKey, Batch, Block, Chain, Claim, Entry, Finality, FinalityProof, Hash, Header, Payment, Receipt,
    Reference,
};
use tidewater_client::{CachingVerifier, Client};

const BLOCKS: u64 = 21;

fn report(call: &str, began: Instant) {
    println!("{call}\t{}", began.elapsed().as_secs_f64() * 1e3);
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    match Vec::from_iter(std::env::args().skip(1)).as_slice() {
        [mode, validators] if mode == "offline" => offline(validators.parse()?),
        [mode, url] if mode == "live" => live(url).await,
        [mode, url, from] if mode == "watch" => watch(url, from.parse()?).await,
        _ => bail!("usage: calls offline VALIDATORS | calls live URL | calls watch URL FROM"),
    }
}

fn offline(validators: u16) -> Result<()> {
    let test = TestChain::new(&vec![1; validators.into()]);
    let genesis = test.chain.genesis();
    fs::write("genesis.json", serde_json::to_vec(genesis)?)?;
    fs::write("id", test.chain.id().to_string())?;
    for (id, member) in (0..).zip(&genesis.validators) {
        let address = format!("127.0.0.1:{}", 20_000 + id);
        let entry = Entry::new(&validator_keys(id), format!("v{id}"), address, member.entry.link_key);
        fs::write(format!("v{id}.json"), serde_json::to_vec(&entry)?)?;
    }
    let receipts = Vec::from_iter((1..=BLOCKS).map(|slot| two_receipts(&test, slot, validators)));
    fs::write("receipts.json", serde_json::to_vec(&receipts)?)?;

    let began = Instant::now();
    Chain::new(genesis.clone())?;
    report("check the genesis", began);
    let began = Instant::now();
    let verifier = CachingVerifier::new(Arc::new(Chain::reopen(genesis.clone())?));
    for (place, [one, another]) in receipts.iter().enumerate() {
        let began = if place == 0 { began } else { Instant::now() };
        one.verify(&verifier)?;
        report(if place == 0 { "the first receipt" } else { "a later block's receipt" }, began);
        let began = Instant::now();
        another.verify(&verifier)?;
        report("another of the same block", began);
    }
    Ok(())
}

/// From a full block, which a new random 80% of the validators have signed.
fn two_receipts(test: &TestChain, slot: u64, validators: u16) -> [Receipt; 2] {
    let (chain_id, transfer) = (test.chain.id(), test.transfer(0, 1, 1, slot.into(), 99));
    let batch = Batch::new(&chain_id, vec![transfer; 24_000]);
    let block = Block::seal(&chain_id, slot, &Header::GENESIS, 1, (&batch).into());
    let mut voters = Vec::from_iter(0..validators);
    voters.shuffle(&mut rand::rng());
    voters.truncate((voters.len() * 4).div_ceil(5));
    let finality = Finality::OneRound(test.certificate(Claim::FastFinal(block.id()), &voters));
    let proof = FinalityProof { header: *block.header(), descendants: Vec::new(), finality };
    [7, 20_000].map(|index| Receipt {
        transfer,
        index,
        path: block.body().tree().path(index as usize),
        block: proof.clone(),
    })
}

async fn live(url: &str) -> Result<()> {
    let chain = Arc::new(Chain::from_json(&fs::read("live/genesis.json")?)?);
    let key = AccountKey::from_seed(&fs::read_to_string("live/payer.key")?.parse::<Hash>()?.0);
    let client = Client::new(chain.clone(), vec![url.parse()?]);
    let order = async || {
        client.prepare(key.address(), account_key(1).address(), 1_000, Reference(rand::random())).await
    };
    for _ in 0..9 {
        let began = Instant::now();
        client.submit(&key.sign(&chain.id(), order().await?)).await?;
        report("pay one", began);
        let began = Instant::now();
        client.balance(&key.address()).await?;
        report("a balance", began);
    }
    for (count, call) in [(100, "pay 100"), (1_000, "pay 1,000"), (10_000, "pay 10,000")].repeat(3) {
        let (began, model) = (Instant::now(), order().await?);
        let sign = |_| key.sign(&chain.id(), Payment { reference: Reference(rand::random()), ..model });
        let mut outcomes = std::pin::pin!(client.submit_many(stream::iter(0..count).map(sign)));
        while let Some((_, outcome)) = outcomes.next().await {
            outcome?;
        }
        report(call, began);
    }
    Ok(())
}

async fn watch(url: &str, from: Position) -> Result<()> {
    let client = Client::new(Chain::from_json(&fs::read("live/genesis.json")?)?.into(), vec![url.parse()?]);
    let (text, began) = (fs::read_to_string("live/watched.txt")?, Instant::now());
    let list = Watchlist::new(text.lines().map(str::parse).collect::<Result<_, _>>()?)?;
    let (count, mut seen) = (list.summary().addresses as usize, 0);
    let mut pages = client.watch(list.into(), from);
    while seen < count {
        seen += pages.next().await?.transfers.len();
    }
    report("watch", began);
    Ok(())
}
