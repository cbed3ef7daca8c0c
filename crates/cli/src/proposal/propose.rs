//! Writing a proposal.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidewater_chain::{
    Chain, Change, Committee, Entry, Epoch, Height, Member, MemberNumber, Parameter, Proposal, Stake,
};

use super::summary::Summary;
use crate::connection::Connection;
use crate::genesis::parse_member;
use crate::money::Rules;
use crate::output::{Output, note, print};
use crate::{files, keys};

/// How long operators have to approve, unless the proposal says otherwise.
const LIFETIME: Duration = Duration::from_secs(7 * 86_400);

/// Print a proposal to change the committee or a parameter. It needs no key, and changes nothing yet
///
/// All its changes take effect together. A member is given by its name, or by its number in `tidewater validators`, as #3. A chain of protocol 1
/// is also moved to protocol 2.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tidewater propose --admit di.json=15 > proposal.json
  tidewater propose --remove cy --stake bo=30 > proposal.json
  tidewater propose --replace ana=ana-new.json > proposal.json
  tidewater propose --slot-ms 200 > proposal.json
  tidewater propose --protocol 3 > proposal.json")]
pub(crate) struct Propose {
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    changes: Changes,
}

/// What is to change, and by when.
#[derive(clap::Args)]
pub(super) struct Changes {
    /// Admit a validator: the entry that it has published, and its stake
    #[arg(long, value_name = "ENTRY=STAKE", value_parser = parse_member, num_args = 1..)]
    admit: Vec<(PathBuf, Stake)>,
    /// Give a member the keys, name and address of a new entry. It keeps its stake
    #[arg(long, value_name = "NAME=ENTRY", value_parser = parse_pair::<PathBuf>, num_args = 1..)]
    replace: Vec<(String, PathBuf)>,
    /// Give a member another stake
    #[arg(long, value_name = "NAME=STAKE", value_parser = parse_pair::<Stake>, num_args = 1..)]
    stake: Vec<(String, Stake)>,
    /// Remove a member
    #[arg(long, value_name = "NAME", num_args = 1..)]
    remove: Vec<String>,
    /// Set the most transfers that a block may hold, from 250 to 100,000
    #[arg(long, value_name = "N")]
    block_transfers: Option<u32>,
    /// Set the time from one block to the next, within a factor of four of the genesis's. Unless --block-transfers is given, the
    /// block limit changes with it, so that a second holds as many transfers. It needs protocol 3
    #[arg(long, value_name = "MS")]
    slot_ms: Option<u32>,
    /// Move the chain to this version of the protocol. Upgrade every client, follower and validator first
    #[arg(long, value_name = "VERSION")]
    protocol: Option<u16>,
    // Off by default, for any other change commits to the history too. Turn it on after the upgrade to protocol 3, and after a change
    // that retires a committee. It has nothing to measure. See journal/root-of-history.md.
    /// Change nothing else, and only commit to all blocks so far, so that receipts of retired keys can be renewed with a short path
    #[arg(long)]
    history_root: bool,
    /// The last height at which it can be enacted [default: a week's blocks from now]
    #[arg(long, value_name = "HEIGHT")]
    pub(super) expires: Option<Height>,
    #[command(flatten)]
    rules: Rules,
    /// Name the issuer, by the file that it has made with `tidewater consent`
    #[arg(long, value_name = "FILE", help_heading = "Money")]
    issuer: Option<PathBuf>,
    /// Lower the least that an account may hold
    #[arg(long, value_name = "AMOUNT", help_heading = "Money")]
    least_balance: Option<u64>,
}

impl Propose {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let client = self.connection.client()?;
        client.sync_epochs().await?;
        let height = client.height().await?;
        let chain = client.chain();
        let proposal = self.changes.write(chain, height)?;
        let summary = Summary::new(chain, &proposal, &super::preview(chain, &proposal)?);
        if !out.json {
            note(&format!("{summary}\nSend it to every operator, present and new, for `tidewater approve`."));
        }
        print(&serde_json::to_string_pretty(&proposal)?)
    }
}

impl Changes {
    /// The proposal that follows the latest epoch of a chain that is at `height`.
    pub(super) fn write(&self, chain: &Chain, height: Height) -> Result<Proposal> {
        let (epoch, expires) = (chain.latest_epoch(), self.expiry(chain, height)?);
        Ok(Proposal {
            previous: epoch.hash,
            expires,
            changes: self.with_protocol(epoch, self.named(chain)?)?,
        })
    }

    pub(super) fn expiry(&self, chain: &Chain, height: Height) -> Result<Height> {
        let expires = self.expires.unwrap_or(height + chain.blocks_in(height, LIFETIME));
        ensure!(expires > height, "the chain is at height {height} already; give a later --expires, or none");
        Ok(expires)
    }

    pub(super) fn is_empty(&self, chain: &Chain) -> Result<bool> {
        Ok(self.protocol.is_none() && !self.history_root && self.named(chain)?.is_empty())
    }

    /// All but the protocol.
    fn named(&self, chain: &Chain) -> Result<Vec<Change>> {
        let Epoch { committee, rules, money, .. } = chain.latest_epoch();
        // This bounds the accounts, if the changes need a bound and name none.
        let cap = crate::money::default_max_accounts(chain.genesis().accounts.count as usize);
        let mut changes = Vec::new();
        for (path, stake) in &self.admit {
            changes.push(Change::Admit(Member { stake: *stake, entry: read_entry(path)? }));
        }
        for (name, path) in &self.replace {
            changes.push(Change::ReplaceKeys { member: find(committee, name)?, entry: read_entry(path)? });
        }
        let stakes = self.stake.iter().map(|(name, stake)| (name, *stake));
        for (name, stake) in stakes.chain(self.remove.iter().map(|name| (name, 0))) {
            changes.push(Change::SetStake { member: find(committee, name)?, stake });
        }
        ensure!(self.slot_ms != Some(rules.slot_ms), "the chain has slots of {} ms already", rules.slot_ms);
        let scaled =
            self.slot_ms.map(|it| rules.block_transfers_at(it)).filter(|&it| it != rules.block_transfers);
        changes.extend(self.slot_ms.map(Parameter::SlotMs).map(Change::Set));
        changes.extend(self.block_transfers.or(scaled).map(Parameter::BlockTransfers).map(Change::Set));
        let issuer =
            self.issuer.as_ref().map(|path| files::read_json(path, "an issuer's consent")).transpose()?;
        let needs_cap = money.max_accounts.is_none() && (issuer.is_some() || self.least_balance.is_some());
        changes.extend(self.rules.settings(issuer, needs_cap.then_some(cap))?.into_iter().map(Change::Set));
        changes.extend(self.least_balance.map(Parameter::LeastBalance).map(Change::Set));
        Ok(changes)
    }

    fn with_protocol(&self, Epoch { rules, .. }: &Epoch, mut changes: Vec<Change>) -> Result<Vec<Change>> {
        if self.history_root {
            ensure!(
                rules.commits_to_history(),
                "a root of history needs protocol 3; enact `tidewater propose --protocol 3` first"
            );
            if changes.is_empty() && self.protocol.is_none_or(|it| it == rules.protocol) {
                return Ok(vec![Change::Set(Parameter::Protocol(rules.protocol))]);
            }
        }
        // An upgrade shuts out old clients, so it rides on another change only where that needs it.
        let unasked = rules.protocol.max(2);
        let protocol = Some(self.protocol.unwrap_or(unasked)).filter(|&it| it != rules.protocol);
        changes.extend(protocol.map(Parameter::Protocol).map(Change::Set));
        ensure!(
            !changes.is_empty() || self.protocol.is_none(),
            "the chain has protocol {} already",
            rules.protocol
        );
        ensure!(!changes.is_empty(), "say what is to change; `tidewater propose --help` lists the options");
        Ok(changes)
    }
}

fn parse_pair<T: std::str::FromStr>(text: &str) -> Result<(String, T)> {
    let (name, value) = text.rsplit_once('=').context("write the member's name, `=` and the new value")?;
    Ok((name.to_owned(), value.parse().ok().context("the stake must be a whole number")?))
}

fn read_entry(path: &Path) -> Result<Entry> {
    Ok(files::read_json::<keys::EntryFile>(path, "a validator's entry")?.entry)
}

/// It never guesses, or a member could name itself so that another is removed in its place.
fn find(committee: &Committee, name: &str) -> Result<MemberNumber> {
    let index = name.strip_prefix('#').and_then(|index| index.parse().ok());
    let fitting = committee.entries().filter(|&(id, entry)| entry.name == name || Some(id) == index);
    match Vec::from_iter(fitting.map(|(id, _)| id))[..] {
        [id] => Ok(committee.member(id).expect("an entry is a member's")),
        [] => bail!("no member is named {name:?}; `tidewater validators` lists them"),
        ref ids => bail!(
            "{name:?} could be any of the validators {ids:?}; write the one that you mean as #NUMBER, if need be with a leading zero"
        ),
    }
}
