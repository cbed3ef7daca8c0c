//! Giving one's own validator an intent, taking it back, and listing them.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_api::{IntentStage, IntentStatus};
use tidewater_chain::{Chain, Committee, Height, Intent, Proposal};
use tidewater_node::{Config, IntentBook};

use super::propose::Changes;
use super::summary::Summary;
use crate::files;
use crate::output::{Output, note, percent};

const WITHHOLD: &str = "put `withhold_upgrade = true` at the top of the config, and restart the validator";

/// The validator on this machine.
#[derive(clap::Args)]
struct Own {
    /// The validator's config file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_CONFIG", default_value = "validator.toml")]
    config: PathBuf,
}

impl Own {
    /// Its data folder, the chain as it knows that, and what it says of intents.
    fn ask(&self) -> Result<(PathBuf, Chain, IntentBook)> {
        let Config { genesis, data_dir, .. } = Config::load(&self.config)?;
        let (mut book, chain) = (tidewater_node::intents(&data_dir)?, files::read_chain(&genesis)?);
        for proof in book.epochs.drain(..) {
            chain.extend_on_trust(proof).context("the validator runs another chain than its config names")?;
        }
        Ok((data_dir, chain, book))
    }
}

/// Tell your own validator that you want a change. It enacts that with the others once enough operators have said the same
///
/// Give the changes as to `tidewater propose`, or a proposal's file, or the id of one that `tidewater intents` lists. It takes 60% of
/// the present stake and 80% of the stake as it will be. An intent outlasts restarts and other changes. It lapses if one of those
/// touches the same member or kind of rule, or, if it names a stake, moves the total by a tenth. Give it again after a reboot or a restore. Run this
/// on the validator's machine, as its user.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tidewater intend --remove cy --stake bo=30
  tidewater intend proposal.json
  tidewater intend 5f0c2a9e41d7b388")]
pub(crate) struct Intend {
    /// What `tidewater propose` printed, or an intent's id
    #[arg(value_name = "FILE_OR_ID")]
    given: Option<String>,
    // Off by default, so that nobody agrees unread. Turn it on in a script that has checked the changes. It has nothing to measure.
    // See journal/intents.md.
    /// Agree without asking
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    own: Own,
    #[command(flatten)]
    changes: Changes,
}

impl Intend {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let (data_dir, chain, book) = self.own.ask()?;
        let intent = Intent::from(self.read(&chain, &book)?);
        let (proposal, _) = intent.proposal(&chain, book.height).context("this cannot be intended")?;
        let (id, preview) = (Intent::short(&intent.id()), super::preview(&chain, &proposal)?);
        let summary = Summary::new(&chain, &Proposal { expires: intent.until, ..proposal }, &preview);
        if !(out.json && self.yes) {
            note(&summary.of_intent(&id));
        }
        if !self.yes {
            super::approve::ask()?;
        }
        tidewater_node::intend(&data_dir, &intent)?;
        out.show(
            &format!("The validator has the intent {id}. `tidewater intents` shows who is still missing."),
            &json!({ "id": id, "summary": summary }),
        )
    }

    fn read(&self, chain: &Chain, book: &IntentBook) -> Result<Proposal> {
        let Some(given) = &self.given else {
            ensure!(
                !self.changes.is_empty(chain)?,
                "say what is to change; `tidewater intend --help` lists the options"
            );
            return self.changes.write(chain, book.height);
        };
        ensure!(self.changes.is_empty(chain)?, "give either {given:?} or changes, and not both");
        if given.len() != 16 || !given.bytes().all(|it| it.is_ascii_hexdigit()) {
            let proposal = super::read(given.as_ref())?;
            return Ok(Proposal { expires: self.changes.expires.unwrap_or(proposal.expires), ..proposal });
        }
        let changes = find(book.standings.iter().map(|it| &it.0), given)?.changes.clone();
        let expires = self.changes.expiry(chain, book.height)?;
        Ok(Proposal { previous: chain.latest_epoch().hash, expires, changes })
    }
}

/// It never guesses, for an id is only the start of a hash.
fn find<'a>(intents: impl Iterator<Item = &'a Intent>, id: &str) -> Result<&'a Intent> {
    match Vec::from_iter(intents.filter(|it| Intent::short(&it.id()).eq_ignore_ascii_case(id)))[..] {
        [intent] => Ok(intent),
        [] => bail!("the validator has no such intent as {id:?}; `tidewater intents` lists them"),
        _ => bail!(
            "two intents have the id {id}, so someone has made one to pass for the other; give the changes themselves"
        ),
    }
}

/// Take back an intent that you gave your validator
///
/// To hold back an upgrade of the protocol, set `withhold_upgrade` in the config. That overrides any intent which brings it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater withdraw 5f0c2a9e41d7b388")]
pub(crate) struct Withdraw {
    /// The intent's id, as `tidewater intents` lists it
    id: String,
    #[command(flatten)]
    own: Own,
}

impl Withdraw {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let (data_dir, chain, book) = self.own.ask()?;
        let is_given = |id| book.given.iter().any(|it| Intent::short(&it.id()) == id);
        let upgrade = Intent::upgrade(&chain).map(|it| Intent::short(&it.id()));
        ensure!(
            is_given(self.id.clone()) || upgrade.as_ref() != Some(&self.id),
            "that is the upgrade of the protocol; {WITHHOLD}"
        );
        let intent = find(book.given.iter(), &self.id)?;
        let last: Height = tidewater_node::withdraw(&data_dir, &intent.id())?;
        let is_still_ready =
            upgrade == Some(Intent::short(&intent.id())) && !Config::load(&self.own.config)?.withhold_upgrade;
        let words = match intent.proposal(&chain, book.height) {
            _ if is_still_ready => format!(
                "It is off the list, but the validator still counts as ready, and signs the upgrade once the wait is over. To hold \
                 that back, {WITHHOLD}."
            ),
            Err(why) if why.is_final(book.height) => {
                format!("It is off the list. Nothing was being signed for it, because {why}.")
            }
            _ => format!(
                "Withdrawn. If enough of the stake had said it, the validator may have signed already, and that holds up to height \
                 {last}. The chain is at {}.",
                book.height
            ),
        };
        out.show(&words, &json!({ "id": self.id, "signed_until_at_most": last }))
    }
}

/// List your validator's intents, and those of a fifth of the stake or more, with who is still missing from each
///
/// Run it on the validator's machine, as its user. From elsewhere, `tidewater status` shows them too.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater intents --config validator.toml")]
pub(crate) struct ListIntents {
    #[command(flatten)]
    own: Own,
}

impl ListIntents {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let (_, chain, book) = self.own.ask()?;
        let committee: &Committee = &chain.latest_epoch().committee;
        let statuses = Vec::from_iter(book.standings.into_iter().map(|it| it.1));
        let words =
            statuses.iter().map(|it| describe(it, &super::names(committee, it.missing.iter().copied())));
        let words = if statuses.is_empty() { "None.".into() } else { Vec::from_iter(words).join("\n") };
        out.show(&words, &json!({ "intents": statuses }))
    }
}

/// How an intent stands, given the names of those who are `missing`.
pub(crate) fn describe(intent: &IntentStatus, missing: &str) -> String {
    let IntentStatus { id, gist, detail, stake, total_stake, coming_stake, coming_total_stake, .. } = intent;
    let whose = if intent.own { "This validator's intent" } else { "Other members' intent" };
    // Names are quoted and escaped already, unless the node lies.
    let words = format!("{whose} {id} ({gist}) {detail}.").replace(char::is_control, " ");
    let coming = match coming_total_stake {
        0 => String::new(),
        &total => format!(", and {} of the coming", percent(*coming_stake, total)),
    };
    match intent.stage {
        IntentStage::Lapsed | IntentStage::Enacted => words,
        _ => format!(
            "{words} It has {} of the present stake{coming}. Missing: {missing}.",
            percent(*stake, *total_stake)
        ),
    }
}
