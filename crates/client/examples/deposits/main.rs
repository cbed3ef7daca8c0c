//! Watches an account for deposits, and credits each exactly once. Kill it, or its follower, at any moment.
//! `README.md`, beside this file, says how to run it.

mod books;

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tidewater_chain::{Chain, Height};
use tidewater_client::Client;

use crate::books::Books;

#[tokio::main]
async fn main() -> Result<()> {
    // `--blocks` is off by default. With it no node can leave a deposit out. It is off because it reads every block, 10 MB/s
    // at full load; the two ways were not timed against each other. Turn it on if you run no follower of your own. See
    // journal/follower.md.
    let (flags, arguments): (Vec<_>, Vec<_>) = std::env::args().skip(1).partition(|it| it == "--blocks");
    let [genesis, account, books, nodes] = arguments.as_slice() else {
        bail!("usage: deposits [--blocks] GENESIS ADDRESS BOOKS URL[,URL...]");
    };
    let chain = Arc::new(Chain::from_json(&std::fs::read(genesis).context("cannot read the genesis")?)?);
    let books = Books::open(books.as_ref(), chain.id(), account.parse()?)?;
    println!("{} deposits are in the books", books.deposits().len());

    let client = Client::new(chain, nodes.split(',').map(str::parse).collect::<Result<_, _>>()?);
    match flags.is_empty() {
        true => books.follow_statement(&client, Height::MAX).await.map(drop),
        false => books.follow(&client, Height::MAX).await.map(drop),
    }
}
