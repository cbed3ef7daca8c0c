//! The balances of a stopped data folder.

use std::cell::Cell;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde_json::json;
use tidewater_api::FinalBlock;
use tidewater_chain::{Address, epoch_of};
use tidewater_ledger::Ledger;
use tidewater_node::Config;
use tidewater_store::{Inspected, Limits};

use crate::files::{self, GenesisFile};
use crate::output::{Output, counted, quote, spinner};

/// Write all balances of a stopped validator or follower as CSV, with no network
///
/// The file is one that `tidewater genesis --balances` takes. It is as of this folder's last final block, and another may have later
/// ones. Nothing proves the balances but the folder itself, so compare them with other operators'. The folder is only read,
/// and a damaged one is refused.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater export balances.csv --config validator.toml\n  \
                        tidewater export balances.csv --data-dir follower --proof last-block.json")]
pub(crate) struct Export {
    /// The file to write, which must not exist
    file: PathBuf,
    /// The validator's config file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_CONFIG", default_value = "validator.toml")]
    config: PathBuf,
    /// Read this folder instead: a follower's, or a copy
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    genesis: GenesisFile,
    /// With --data-dir, the opening balances [default: accounts.bin, beside the genesis]
    #[arg(long, value_name = "FILE", requires = "data_dir")]
    accounts: Option<PathBuf>,
    /// Also write the proof that the block is final, for `tidewater verify --kind block`, and as FILE.epochs any epochs that it needs
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    /// If the folder is damaged, take the last state that it can still give. Later payments are then missing
    #[arg(long)]
    older_state: bool,
}

impl Export {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let epochs_file = self.proof.as_ref().map(|it| it.with_added_extension("epochs"));
        for file in self.proof.iter().chain([&self.file]) {
            ensure!(!file.exists(), "{} exists already; name another file", quote(file));
        }
        ensure!(self.proof.as_ref() != Some(&self.file), "the proof needs a file of its own");
        ensure!(epochs_file.as_ref() != Some(&self.file), "the proof's epochs need a file of their own");
        let spinner = spinner("Reading the data folder");
        let (folder, genesis, accounts) = self.sources()?;
        ensure!(tidewater_store::chain_id(&folder).is_some(), "{} is no data folder", quote(&folder));
        let chain = files::read_chain(&genesis)?;
        chain.require_known_protocols()?;
        let Inspected { ledger, proof, damage } =
            tidewater_store::inspect(&folder, &chain, &accounts, rand::random(), Limits::default())?;
        let tip = *ledger.tip();
        let damage = damage
            .map(|it| format!("{} gives the state only up to height {}: {it}", quote(&folder), tip.height));
        if let Some(damage) = damage.as_ref().filter(|_| !self.older_state) {
            bail!("{damage}. Export another node's folder, or take this one's state with --older-state");
        }

        spinner.set_message("Writing the balances");
        let mut made = Vec::new();
        let mut write = || {
            if let Some((file, epochs_file)) = self.proof.as_ref().zip(epochs_file.as_ref()) {
                let proof = proof.clone().with_context(|| {
                    format!(
                        "the folder has no proof of its block at height {}; leave out --proof",
                        tip.height
                    )
                })?;
                files::create_json(file, &FinalBlock { proof, transfers: None })?;
                made.push(file);
                // A file's last change counts as begun, so one that was only announced would retire the block's signers.
                let begun = chain.epochs().skip(1).take(epoch_of(tip.slot) as usize);
                let changes = Vec::from_iter(begun.filter_map(|it| it.proof.as_deref()));
                if !changes.is_empty() {
                    // A job that knows only of the proof leaves the last run's behind.
                    if std::fs::read(epochs_file).is_ok_and(|it| it.starts_with(&chain.epochs_file_of([]))) {
                        std::fs::remove_file(epochs_file)
                            .with_context(|| format!("cannot replace {}", quote(epochs_file)))?;
                    }
                    let bytes = chain.epochs_file_of(changes);
                    files::create_with(epochs_file, |file| file.write_all(&bytes))?;
                    made.push(epochs_file);
                }
            }
            write_balances(&self.file, &ledger)
        };
        // A proof alone would only be in the way of the next run.
        let Written { frozen, keyless, least } =
            write().inspect_err(|_| made.iter().for_each(|it| _ = std::fs::remove_file(it)))?;
        drop(spinner);

        damage.iter().for_each(|it| {
            out.remark(&format!("The folder is damaged, so later payments may be missing. {it}."))
        });
        for (count, what) in [(frozen, "frozen account"), (keyless, "keyless account")] {
            if count > 0 {
                out.remark(&format!(
                    "The file has {} as comments, which `genesis` leaves out.",
                    counted(count, what)
                ));
            }
        }
        let (accounts, supply, hash) = (ledger.account_count(), ledger.supply(), tip.id(&chain.id()).hash);
        let mut words = format!(
            "Wrote {} with {supply} units in all to {}, as of the block {hash} at height {}.",
            counted(accounts as u64, "account"),
            quote(&self.file),
            tip.height
        );
        words.extend(least.map(|it| {
            format!("\nThe smallest balance is {it}, so `genesis` needs a --least-balance of at most that.")
        }));
        if let [proof, epochs] = made[..] {
            words += &format!(
                "\nCheck the proof with `tidewater verify {} --kind block --epochs {}`.",
                quote(proof),
                quote(epochs)
            );
        }
        let data = json!({ "accounts": accounts, "frozen": frozen, "keyless": keyless, "supply": supply.to_string(),
            "height": tip.height, "block": hash, "damage": damage });
        out.show(&words, &data)
    }

    /// The data folder, the genesis and the opening balances.
    fn sources(&self) -> Result<(PathBuf, PathBuf, PathBuf)> {
        let Some(folder) = self.data_dir.clone() else {
            return Config::load(&self.config).map(|it| (it.data_dir, it.genesis, it.accounts));
        };
        let genesis = self.genesis.path.clone();
        let accounts = self.accounts.clone().unwrap_or(genesis.with_file_name("accounts.bin"));
        Ok((folder, genesis, accounts))
    }
}

/// How many accounts are comments, and the smallest balance of the others.
#[derive(Default)]
struct Written {
    frozen: u64,
    keyless: u64,
    least: Option<u64>,
}

fn write_balances(path: &Path, ledger: &Ledger) -> Result<Written> {
    const AT_ONCE: usize = 1 << 16;
    let (state, written) = (ledger.snapshot(), Cell::default());
    files::create_with(path, |file| {
        let (mut file, mut so_far) = (BufWriter::new(file), Written::default());
        let mut accounts = state.each(0..state.numbers()).filter(|it| it.balance > 0).peekable();
        while accounts.peek().is_some() {
            let rows: Vec<(Address, u64)> =
                accounts.by_ref().take(AT_ONCE).map(|it| (it.address, it.balance)).collect();
            let have_keys: Vec<bool> = rows.par_iter().map(|(it, _)| it.check_receiver().is_ok()).collect();
            for ((address, balance), has_key) in rows.into_iter().zip(have_keys) {
                // A new chain begins with nobody frozen, so it must not be given a thief's money unasked.
                // `genesis` refuses an address that no key has, and a comment that has words before a row.
                if ledger.is_frozen(&address) {
                    so_far.frozen += 1;
                    writeln!(file, "# {address},{balance} # frozen")?;
                } else if !has_key {
                    so_far.keyless += 1;
                    writeln!(file, "# {address},{balance} # keyless")?;
                } else {
                    so_far.least = Some(so_far.least.map_or(balance, |it| it.min(balance)));
                    writeln!(file, "{address},{balance}")?;
                }
            }
        }
        written.set(so_far);
        file.flush()
    })?;
    Ok(written.take())
}
