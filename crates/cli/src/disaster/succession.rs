//! The two commands of a succession.

use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use serde_json::json;
use tidewater_chain::{Hash, Succession, SuccessionError, Testament};
use tidewater_node::{Assurances, Config, Stopped};

use crate::files;
use crate::output::{Output, counted, list, quote, spinner};

const DANGER: &str = "\
No succession can be safe. The lost validators, with liars among the survivors, may have made a block final that no honest survivor
saw, and its receipts would be void. If the lost are only cut off, they and those liars can go on with the old chain, and it forks.
With 45% lost that takes 15% of liars, and with 59% lost it takes 1%. Go on only if you know that the others are gone for good.";

/// Close this validator's epoch for a succession, and sign what it has voted for
///
/// This is only for a chain that has lost over 40% of its stake for good. Stop the validator first. It does not start again until
/// `tidewater succeed` has given it the next epoch. Never do this on a data folder that was restored from a backup.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater testament ana.testament --config validator.toml")]
pub(crate) struct GiveTestament {
    /// The file to write, for all the survivors
    #[arg(required_unless_present = "revoke")]
    file: Option<PathBuf>,
    /// Give your word that the data folder is no copy and was never rolled back, where no anchor shows that, as after a reboot
    #[arg(long)]
    confirm: bool,
    /// Close the epoch though this log does not show that a succession can follow, because another survivor's does
    #[arg(long)]
    behind: bool,
    /// Take the testament back, so that the validator starts again. If anyone makes a succession with it, the chain can fork
    #[arg(long, conflicts_with_all = ["file", "confirm", "behind"])]
    revoke: bool,
    /// The validator's config file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_CONFIG", default_value = "validator.toml")]
    config: PathBuf,
}

impl GiveTestament {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let Some(file) = &self.file else {
            open(&self.config)?.reopen()?;
            let words =
                "The testament is revoked. Have every copy of it deleted before you start the validator.";
            return out.show(words, &json!({ "revoked": true }));
        };
        ensure!(!file.exists(), "{} exists already; name another file", quote(file));
        let assured = Assurances { is_current: self.confirm, is_settled: self.behind };
        let mut stopped = open(&self.config)?;
        files::create_json(file, &stopped.close_epoch(assured)?)?;
        let (epoch, height) = (stopped.chain.latest_epoch().number, stopped.store.archive.height());
        out.show(
            &format!(
                "Closed epoch {epoch}, with the last final block at height {height}. Give {} to all the survivors, and gather theirs \
                 for `tidewater succeed`.",
                quote(file)
            ),
            &json!({ "epoch": epoch, "height": height }),
        )
    }
}

/// Hand a chain that has lost over 40% of its stake to the survivors
///
/// Without --hash it only shows the succession that the testaments lead to. All survivors must see the same hash, and then each runs
/// it again with that. The chain keeps its id, its blocks and its receipts, but every client and follower needs the hash as its trusted
/// one.
#[derive(clap::Args)]
#[command(after_help = format!("{DANGER}\n\nExample:\n  tidewater succeed *.testament\n  tidewater succeed *.testament --hash 3f1c…"))]
pub(crate) struct Succeed {
    /// The testaments of all the survivors
    #[arg(required = true)]
    testaments: Vec<PathBuf>,
    /// The validator's config file
    #[arg(long, value_name = "FILE", env = "TIDEWATER_CONFIG", default_value = "validator.toml")]
    config: PathBuf,
    /// Take the succession, if it has this hash. That cannot be undone
    #[arg(long)]
    hash: Option<Hash>,
}

impl Succeed {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let read = |file: &PathBuf| files::read_json::<Testament>(file, "a testament");
        let testaments = self.testaments.iter().map(read).collect::<Result<Vec<_>>>()?;
        let mut stopped = open(&self.config)?;
        let chain = stopped.chain.clone();
        let taken = |hash| {
            let words = format!(
                "The succession is taken. Set trusted_hash = \"{hash}\" in the config, and start the validator."
            );
            out.show(&words, &json!({ "hash": hash, "taken": true }))
        };
        if let Some(known) = chain.epochs().find(|it| Some(it.hash) == self.hash && it.succeeds().is_some()) {
            return taken(known.hash);
        }
        let succession = Succession::new(&chain, &testaments).map_err(|error| match error {
            SuccessionError::Forged(place)
            | SuccessionError::OtherEpoch(place)
            | SuccessionError::Second(place) => {
                anyhow!("cannot use {}: {error}", quote(&self.testaments[place]))
            }
            _ => error.into(),
        })?;
        let hash = succession.proof.change.hash(&chain.id());
        if let Some(agreed) = self.hash {
            ensure!(
                agreed == hash,
                "these testaments lead to the hash {hash}; check that all survivors have the same files"
            );
            stopped.take(&succession, &testaments)?;
            return taken(hash);
        }
        let committee = &chain.latest_epoch().committee;
        let lost = Vec::from_iter(committee.entries().filter(|(id, _)| !succession.survivors.contains(id)));
        let lost_stake: u128 = lost.iter().map(|&(id, _)| u128::from(committee.stake(id))).sum();
        let (height, last_final) = (succession.proof.change.boundary_height, succession.last_final.height);
        let upgrade = match chain.latest_epoch().rules.predates_epochs() {
            true => " Like any first change, it would move the chain to protocol 2.",
            false => "",
        };
        let lost = Vec::from_iter(lost.into_iter().map(|(_, entry)| &entry.name));
        out.show(
            &format!(
                "The chain would go on with {}, after height {height}. They knew it to be final up to {last_final}.\n\
                 It would remove {}% of the stake: {}.{upgrade}\n\n{DANGER}\n\nIf every survivor sees this hash, run this again with --hash {hash}",
                counted(succession.survivors.len() as u64, "validator"),
                lost_stake * 100 / u128::from(committee.total()),
                list(lost.iter().map(|name| format!("{name:?}")), "")
            ),
            &json!({ "hash": hash, "taken": false, "boundary_height": height, "final_height": last_final, "removed": lost, "danger": DANGER }),
        )
    }
}

fn open(config: &std::path::Path) -> Result<Stopped> {
    let _spinner = spinner("Reading the data folder");
    Stopped::open(&Config::load(config)?)
}
