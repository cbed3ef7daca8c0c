//! Watches an account for deposits, and credits each exactly once. Kill it, or its validators, at any moment.
//! `README.md`, beside this file, says how to run it.

mod books;

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tidewater_chain::{Chain, Height};
use tidewater_client::Client;

use crate::books::Books;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [genesis, account, books, validators] = arguments.as_slice() else {
        bail!("usage: deposits GENESIS ADDRESS BOOKS URL[,URL...]");
    };
    let chain = Arc::new(Chain::from_json(&std::fs::read(genesis).context("cannot read the genesis")?)?);
    let books = Books::open(books.as_ref(), chain.id(), account.parse()?)?;
    println!("{} deposits are in the books", books.deposits().len());

    let client = Client::new(chain, validators.split(',').map(str::parse).collect::<Result<_, _>>()?);
    books.follow(&client, Height::MAX).await.map(drop)
}
