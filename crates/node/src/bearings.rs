//! Finds out, before a validator hears any peer, which epochs have begun.
//!
//! Retired keys still make valid signatures, so peers alone could lead one that is behind onto a false chain. Against that it has
//! what its machine remembers, its sources, and its operator's trusted hash.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use tidewater_chain::{Chain, EpochNumber, Hash, Outside, Recovered};
use tidewater_client::{Client, Epochs, Timing};
use tokio::time::timeout;

use crate::Config;
use crate::keepsakes::Keepsakes;

/// An absence is long if it outlasts both the activation delay and this.
const SHORT_ABSENCE: Duration = Duration::from_secs(60);
const MISLED: &str = "Retired keys may have misled it: move all out of the data folder";

pub(crate) struct Bearings {
    /// The validator's own, which has what its folder knows.
    chain: Arc<Chain>,
    begun: EpochNumber,
    is_absence_long: bool,
    has_answer: bool,
    /// Why the sources were not believed. That stops only one that lacks its log, for a source may have retired keys too.
    conflict: Option<String>,
}

impl Bearings {
    /// Gives `chain` the epochs that the machine remembers, and those up to the trusted hash, for which it may wait.
    pub(crate) fn take(
        chain: &Arc<Chain>,
        config: &Config,
        kept: &Keepsakes,
        report: impl Fn(&str),
    ) -> Result<Self> {
        let mut it = Self {
            chain: chain.clone(),
            begun: 0,
            is_absence_long: false,
            has_answer: false,
            conflict: None,
        };
        let is_trusted =
            |chain: &Chain| config.trusted_hash.is_none_or(|hash| number_of(chain, hash).is_some());
        let remembered = kept.recall();
        if is_trusted(&remembered) {
            ensure!(
                it.adopt(&remembered),
                "the data folder has other changes of committee than {}. {MISLED}, and set `trusted_hash`",
                kept.epochs.display()
            );
            it.begun = remembered.latest_epoch().number;
        }
        if !is_trusted(chain) {
            ensure!(
                !config.sources.is_empty(),
                "no epoch known here has the config's `trusted_hash`; name nodes that have it under `sources`"
            );
            it.await_answer(config, || {
                report("Waiting until one of `sources` has the epoch of `trusted_hash`")
            })?;
            ensure!(is_trusted(chain), "{}", it.conflict.unwrap_or_default());
        }
        Ok(it)
    }

    /// Asks the sources, if the committee can have changed in this `absence`. With an empty folder it waits for an answer.
    pub(crate) fn renew(&mut self, config: &Config, absence: Duration, report: impl Fn(&str)) -> Result<()> {
        let delay = self.chain.slot_time() * self.chain.activation_delay() as u32;
        let is_empty = tidewater_store::chain_id(&config.data_dir).is_none()
            || tidewater_store::has_empty_log(&config.data_dir);
        self.is_absence_long = absence >= delay.max(SHORT_ABSENCE);
        let dispute = dispute_file(config);
        if config.sources.is_empty() {
            if let Ok(cause) = std::fs::read_to_string(&dispute) {
                bail!("an earlier start has stopped, as {} notes: {cause}", dispute.display());
            }
            Ok(())
        } else if (is_empty && self.is_absence_long) || dispute.exists() {
            self.await_answer(config, || {
                report("Waiting until one of `sources` says which committee is the present one; name present members there")
            })
        } else if is_empty || absence >= delay {
            self.ask(config)
        } else {
            Ok(())
        }
    }

    /// What the validator is to know beside its `log`.
    pub(crate) fn conclude(self, config: &Config, absence: Duration, log: &Recovered) -> Result<Outside> {
        let lacks_log = log.fence.is_none();
        // A newcomer's log has seen no more than an empty folder has.
        let has_seen_nothing =
            lacks_log || (log.finality.is_none() && log.votes.is_empty() && log.upgradable.is_empty());
        match self.conflict {
            Some(conflict) if has_seen_nothing => bail!(conflict),
            Some(_) => tracing::warn!(
                "a source has other changes of committee than the rest, or than this validator's log"
            ),
            None => {}
        }
        if dispute_file(config).exists() {
            std::fs::remove_file(dispute_file(config)).context("cannot remove the note of a dispute")?;
        }
        let trusted = config.trusted_hash.filter(|_| lacks_log).and_then(|hash| number_of(&self.chain, hash));
        let has_only_peers = lacks_log && self.is_absence_long && !self.has_answer;
        Ok(Outside { absence, begun: self.begun.max(trusted.unwrap_or(0)), has_only_peers })
    }

    fn await_answer(&mut self, config: &Config, report: impl FnOnce()) -> Result<()> {
        self.ask(config)?;
        if !self.has_answer {
            report();
        }
        while !self.has_answer {
            std::thread::sleep(Timing::of(&self.chain).patience);
            self.ask(config)?;
        }
        Ok(())
    }

    /// Waits for every source, for any one of them can prove the rest to be behind.
    fn ask(&mut self, config: &Config) -> Result<()> {
        // Not our own chain, which may be a false one, and must not take a change that another source then contradicts.
        let theirs = Arc::new(self.chain.at_genesis());
        for epoch in self.chain.epochs().take(self.begun as usize + 1) {
            theirs.add_epoch(epoch.clone())?;
        }
        let unreached = config.trusted_hash.filter(|&hash| number_of(&theirs, hash).is_none());
        let epochs =
            Arc::new(Epochs::new(theirs.clone()).trusting(unreached.or(Some(theirs.latest_epoch().hash))));
        let patience = Timing::of(&theirs).objection_wait();
        let answers = config.endpoints()?.into_iter().map(async |source| {
            let client = Client::with_epochs(epochs.clone(), vec![source]);
            loop {
                let known = theirs.latest_epoch().number;
                match timeout(patience, client.sync_epochs()).await {
                    Err(_) if theirs.latest_epoch().number > known => {}
                    outcome => break outcome.ok()?.ok()?,
                }
            }
            if theirs.latest_epoch().number == self.begun {
                return Some(0);
            }
            Some(timeout(patience, client.height()).await.ok().and_then(Result::ok).unwrap_or(0))
        });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let height = runtime.block_on(join_all(answers)).into_iter().flatten().max();
        // A name that is slow to resolve must not hold up the start.
        runtime.shutdown_background();
        self.has_answer |= height.is_some() || epochs.rival().is_some();
        if let Some(rival) = epochs.rival() {
            self.conflict = Some(format!(
                "the sources prove two different changes to epoch {}, so retired keys have forged one. Ask another operator for \
                 the present epoch's hash, and set `trusted_hash` in the config",
                rival.change.epoch
            ));
        } else if self.adopt(&theirs) {
            let announcer = theirs.latest_epoch().number.saturating_sub(1);
            self.begun = self.begun.max(announcer).max(theirs.epoch_at_height(height.unwrap_or(0)).number);
        } else {
            self.conflict =
                Some(format!("the data folder has other changes of committee than the sources. {MISLED}"));
        }
        Ok(())
    }

    /// Says whether the epochs of `other` fit ours.
    fn adopt(&self, other: &Chain) -> bool {
        other.epochs().all(|epoch| self.chain.add_epoch(epoch.clone()).is_ok())
    }
}

fn number_of(chain: &Chain, hash: Hash) -> Option<EpochNumber> {
    chain.epochs().find(|epoch| epoch.hash == hash).map(|epoch| epoch.number)
}

fn dispute_file(config: &Config) -> PathBuf {
    config.data_dir.join("disputed")
}

/// Keeps a validator that has stopped for a dispute from starting again without sources. What it has taken by then may have
/// unseated the peer that disagreed.
pub(crate) fn note_dispute(config: &Config, error: &anyhow::Error) {
    if let Some(halt @ tidewater_validator::Halt::Disputed(_)) = error.downcast_ref()
        && let Err(error) = crate::files::create(&dispute_file(config), halt.to_string().as_bytes(), 0o644)
    {
        tracing::warn!(%error, "cannot note the dispute in the data folder");
    }
}
