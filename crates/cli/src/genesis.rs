//! Assembling a genesis. The same entries, stakes and balances give the same bytes, in whatever order they come.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rayon::slice::ParallelSliceMut;
use serde_json::json;
use tidewater_chain::{
    Accounts, Allocation, Chain, Committee, Genesis, GenesisError, Member, Parameter, Parameters, Stake,
    UnixMs,
};

use crate::dates::Start;
use crate::money::{FirstRules, default_max_accounts, shown};
use crate::output::{Output, counted, progress, spinner};
use crate::{files, keys, table};

pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const ACCOUNTS_FILE: &str = "accounts.bin";

/// Assemble genesis.json and accounts.bin from published entries, stakes and opening balances
///
/// Everyone who starts from the same inputs gets the same chain id, so compare it with the others before launch.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater genesis --name harbour --balances balances.csv ana.json=15 bo.json=17 cy.json=17 ..."
)]
pub(crate) struct Assemble {
    /// Each validator's entry file and its stake
    #[arg(value_name = "ENTRY=STAKE", required = true, value_parser = parse_member)]
    validators: Vec<(PathBuf, Stake)>,
    /// The chain's name
    #[arg(long)]
    name: String,
    /// The opening balances: a CSV file with a row of ADDRESS,AMOUNT for each account, or with a header
    /// that names those two columns. `# ` begins a comment
    #[arg(long, value_name = "FILE", required_unless_present = "issuer")]
    balances: Option<PathBuf>,
    /// The time from one block to the next
    #[arg(long, value_name = "MS", default_value_t = Parameters::default().slot_ms)]
    slot_ms: u32,
    /// Cap what any validator relays at this percentage of an equal share
    #[arg(long, value_name = "PERCENT")]
    relay_cap_percent: Option<u32>,
    /// The least that an account may hold, short of nothing. The lower it is, the less it costs to fill the chain with
    /// accounts [default: the supply divided by 67 million or, for more accounts than that, by twice their count; 1 with --issuer or --max-accounts]
    #[arg(long, value_name = "AMOUNT")]
    least_balance: Option<u64>,
    /// For how many blocks a transfer can be valid. Validators remember that many blocks' transfers [default: 256, or as long in
    /// time with a shorter slot]
    #[arg(long, value_name = "BLOCKS")]
    replay_window: Option<u64>,
    /// The most transfers that a block may hold, from 250 to 100,000. Every validator must be able to carry that many in a slot
    /// [default: 24000, or as many in a second with a shorter slot]
    #[arg(long, value_name = "N")]
    block_transfers: Option<u32>,
    #[command(flatten)]
    start: Start,
    #[command(flatten)]
    money: FirstRules,
    /// The folder to write to
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
}

impl Assemble {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let (members, made_ms): (Vec<_>, Vec<_>) = read_members(&self.validators)?.into_iter().unzip();
        let start_ms = self.start.start_ms(made_ms.into_iter())?;
        let currency = self.money.rules.currency()?;
        let allocations =
            self.balances.as_ref().map_or(Ok(Vec::new()), |path| read_balances(path, currency, out))?;
        ensure!(
            allocations.iter().all(|it| Some(it.address) != self.money.issuer),
            "the issuer has an opening balance, which it could never spend; remove its line"
        );
        let is_capped = self.money.issuer.is_some() || self.money.rules.max_accounts.is_some();
        let (least_balance, fundable) =
            choose_least_balance(self.least_balance.or(is_capped.then_some(1)), &allocations)?;
        let cap = default_max_accounts(allocations.len());
        let settings = self
            .money
            .settings(!tidewater_chain::predates_epochs(self.start.protocol) && fundable > cap.into(), cap)?;
        let Self { slot_ms, relay_cap_percent, replay_window, block_transfers, .. } = self;
        // Whoever assembles the genesis of an earlier protocol again must get the same chain id.
        let usual = match tidewater_chain::chooses_slot_time(self.start.protocol) {
            true => Parameters::with_slot(slot_ms),
            false => Parameters::default(),
        };
        let parameters = Parameters {
            slot_ms,
            relay_cap_percent,
            least_balance,
            replay_window: replay_window.unwrap_or(usual.replay_window),
            start_ms,
            block_transfers: block_transfers.unwrap_or(usual.block_transfers),
        };
        let path = self.out.join(GENESIS_FILE);
        fs::create_dir_all(&self.out).with_context(|| format!("cannot create {}", self.out.display()))?;
        let chain =
            write(&path, self.start.protocol, self.name, (parameters, settings), members, &allocations)?;

        let (id, Genesis { validators, accounts, .. }) = (chain.id(), chain.genesis());
        let words = format!(
            "Wrote {} and {}: {}, and {} holding {}.\n\
             The least balance is {least_balance}, which allows {}.\n{}Chain id: {id}\n\
             Compare it with the other operators' before you run `tidewater init`.",
            path.display(),
            path.with_file_name(ACCOUNTS_FILE).display(),
            counted(validators.len() as u64, "validator"),
            counted(accounts.count, "account"),
            shown(accounts.supply, currency),
            counted(chain.money_at(0).max_accounts.map_or(fundable, u64::from), "account"),
            warn_of_large_stake(chain.genesis_committee()).map(|line| line + "\n").unwrap_or_default()
        );
        out.show(&words, &json!({ "chain_id": id, "validators": validators.len(), "accounts": accounts, "parameters": parameters }))
    }
}

/// The least balance, and how many accounts the opening supply could then fill.
fn choose_least_balance(given: Option<u64>, allocations: &[Allocation]) -> Result<(u64, u64)> {
    let supply = allocations.iter().try_fold(0u64, |sum, it| sum.checked_add(it.balance));
    let supply = supply.ok_or(GenesisError::Supply)?;
    let least = given.unwrap_or(supply.div_ceil(default_max_accounts(allocations.len()).into()));
    if let Some(Allocation { address, balance }) = allocations.iter().find(|it| it.balance < least) {
        bail!(
            "{address} would open with {balance}, below the least balance of {least}; give it more, or lower --least-balance"
        );
    }
    Ok((least, supply / least.max(1)))
}

/// A line about the largest validator, if the promises would not survive its lying.
pub(crate) fn warn_of_large_stake(committee: &Committee) -> Option<String> {
    let (id, entry) = committee.entries().max_by_key(|&(id, _)| committee.stake(id))?;
    let (name, percent) = (&entry.name, committee.stake(id) * 100 / committee.total());
    (percent >= 20).then(|| {
        format!("Note: {name:?} has {percent}% of the stake. Receipts are safe only while under 20% lies.")
    })
}

/// Checks a genesis, and writes it to `path` with the accounts file beside it.
pub(crate) fn write(
    path: &Path,
    protocol: u16,
    name: String,
    (parameters, settings): (Parameters, Vec<Parameter>),
    validators: Vec<Member>,
    allocations: &[Allocation],
) -> Result<Chain> {
    ensure!(!path.exists(), "{} exists already; choose another folder", path.display());
    let spinner = spinner("Checking the genesis");
    let accounts = Accounts::of(allocations.iter().copied())?;
    let chain = Chain::new(Genesis { protocol, name, parameters, validators, accounts, settings })?;
    drop(spinner);
    let bar = progress("Writing the balances", allocations.len() as u64);
    files::create_with(&path.with_file_name(ACCOUNTS_FILE), |file| {
        let (mut bytes, mut chunks) = (Vec::new(), allocations.chunks(1 << 14));
        bar.reset();
        chunks.try_for_each(|chunk| {
            bytes.clear();
            chunk.iter().try_for_each(|allocation| borsh::to_writer(&mut bytes, allocation))?;
            bar.inc(chunk.len() as u64);
            file.write_all(&bytes)
        })
    })?;
    files::create_json(path, chain.genesis())?;
    Ok(chain)
}

pub(crate) fn parse_member(text: &str) -> Result<(PathBuf, Stake)> {
    let (path, stake) = text.rsplit_once('=').context("write the entry's file, `=` and its stake")?;
    Ok((path.into(), stake.parse().context("the stake must be a whole number")?))
}

/// The members, by name, each with the time at which its entry was made.
fn read_members(files: &[(PathBuf, Stake)]) -> Result<Vec<(Member, Option<UnixMs>)>> {
    let (mut members, mut names, mut addresses) = (Vec::new(), HashSet::new(), HashSet::new());
    for (path, stake) in files {
        let keys::EntryFile { entry, made_ms } = files::read_json(path, "a validator's entry")?;
        keys::check_labels(&entry).with_context(|| path.display().to_string())?;
        ensure!(
            names.insert(entry.name.clone()) && addresses.insert(entry.address.clone()),
            "{} has the name or the address of another entry; each validator needs its own",
            path.display()
        );
        members.push((Member { stake: *stake, entry }, made_ms));
    }
    members.sort_by(|(a, _), (b, _)| a.entry.name.cmp(&b.entry.name));
    Ok(members)
}

/// The opening balances, by address.
fn read_balances(
    path: &Path,
    currency: Option<tidewater_chain::Currency>,
    out: Output,
) -> Result<Vec<Allocation>> {
    let (name, mut rows) = (path.display(), table::read(path, table::Kind::Balances, currency, out)?);
    let _spinner = spinner("Sorting the accounts");
    rows.par_sort_unstable_by_key(|row| (row.address, row.line));
    if let Some([one, other]) = rows.windows(2).find(|pair| pair[0].address == pair[1].address) {
        bail!(
            "{name} lists {} twice, on lines {} and {}; give each account one line",
            one.address,
            one.line,
            other.line
        );
    }
    ensure!(!rows.is_empty(), "{name} lists no account; add a line of ADDRESS,AMOUNT");
    Ok(rows.into_iter().map(|row| Allocation { address: row.address, balance: row.amount.get() }).collect())
}
