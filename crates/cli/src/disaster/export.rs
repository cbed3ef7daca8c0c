//! The balances of a stopped data folder.

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_api::FinalBlock;
use tidewater_node::{Config, Stopped};
use tidewater_store::Opened;

use crate::files::{self, GenesisFile};
use crate::output::{Output, counted, quote, spinner};

/// Write all balances of a stopped validator or follower as CSV, with no network
///
/// The file is one that `tidewater genesis --balances` takes. It is as of this folder's last final block, and another may have later
/// ones. Nothing proves the balances but the folder itself, so compare them with other operators'.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater export balances.csv --config validator.toml\n  \
                        tidewater export balances.csv --data-dir follower --proof last-block.json")]
pub(crate) struct Export {
    /// The file to write, which must not exist
    file: PathBuf,
    /// The validator's config file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_CONFIG", default_value = "validator.toml")]
    config: PathBuf,
    /// Read this folder instead: a follower's, or that of a validator that will not run again
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    genesis: GenesisFile,
    /// With --data-dir, the opening balances [default: accounts.bin, beside the genesis]
    #[arg(long, value_name = "FILE", requires = "data_dir")]
    accounts: Option<PathBuf>,
    /// Also write the proof that the block is final, for `tidewater verify --kind block`
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
}

impl Export {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        for file in self.proof.iter().chain([&self.file]) {
            ensure!(!file.exists(), "{} exists already; name another file", quote(file));
        }
        ensure!(self.proof.as_ref() != Some(&self.file), "the proof needs a file of its own");
        let spinner = spinner("Reading the data folder");
        let (chain, Opened { archive, ledger, log: _lock, .. }) = match &self.data_dir {
            None => Stopped::open(&Config::load(&self.config)?).map(|it| (it.chain, it.store))?,
            Some(folder) => {
                ensure!(tidewater_store::chain_id(folder).is_some(), "{} is no data folder", quote(folder));
                let chain = Arc::new(files::read_chain(&self.genesis.path)?);
                let accounts = self.accounts.unwrap_or(self.genesis.path.with_file_name("accounts.bin"));
                (chain.clone(), tidewater_store::open(folder, chain, &accounts, rand::random())?)
            }
        };
        let (state, tip) = (ledger.snapshot(), *ledger.tip());
        if let Some(file) = &self.proof {
            let proof = archive.proof(tip.height)?.with_context(|| {
                format!("the folder has no proof of its block at height {}; leave out --proof", tip.height)
            })?;
            files::create_json(file, &FinalBlock { proof, transfers: None })?;
        }
        spinner.set_message("Writing the balances");
        files::create_with(&self.file, |file| {
            let mut file = BufWriter::new(file);
            for account in state.each(0..state.numbers()).filter(|it| it.balance > 0) {
                // A new chain begins with nobody frozen, so it must not be given a thief's money unasked.
                // `genesis` refuses a comment that has words before a row.
                let (before, after) =
                    if ledger.is_frozen(&account.address) { ("# ", " # frozen") } else { ("", "") };
                writeln!(file, "{before}{},{}{after}", account.address, account.balance)?;
            }
            file.flush()
        })
        // A proof alone would only be in the way of the next run.
        .inspect_err(|_| self.proof.iter().for_each(|it| _ = std::fs::remove_file(it)))?;
        drop(spinner);
        let frozen = state.freezes().list().iter().filter(|(it, _)| ledger.balance(it) > 0).count() as u64;
        if frozen > 0 {
            let count = counted(frozen, "frozen account");
            out.remark(&format!("The file has {count} as comments, which `genesis` leaves out."));
        }
        let (accounts, supply, hash) = (ledger.account_count(), ledger.supply(), tip.id(&chain.id()).hash);
        out.show(
            &format!(
                "Wrote {} with {supply} units in all to {}, as of the block {hash} at height {}.",
                counted(accounts as u64, "account"),
                quote(&self.file),
                tip.height
            ),
            &json!({ "accounts": accounts, "frozen": frozen, "supply": supply.to_string(), "height": tip.height, "block": hash }),
        )
    }
}
