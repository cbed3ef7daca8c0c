//! Finds out, before a validator hears any peer, which epochs have begun.
//!
//! Retired keys still make valid signatures, so peers alone could lead one that is behind onto a false chain. Against that it has
//! what its machine remembers, its sources, and its operator's trusted hash.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tidewater_chain::{Chain, EpochNumber, Hash, Outside, Recovered, Restriction, Restrictions};
use tidewater_validator::Halt;

use crate::Config;
use crate::keepsakes::Keepsakes;
use crate::sources::{self, Asking};

const MISLED: &str = "Retired keys may have misled it: move all out of the data folder";

pub(crate) struct Bearings {
    /// The validator's own, which has what its folder knows.
    chain: Arc<Chain>,
    /// The latest epoch that is proven to have begun. A trusted hash proves nothing, for it may have been set too soon.
    begun: EpochNumber,
    /// The same by the data folder, whose epochs may be false.
    noted: EpochNumber,
    is_absence_long: bool,
    /// Why the sources were not believed. That stops one that lacks its log.
    conflict: Option<String>,
    /// The folder's own changes do not settle it. Only then does it stop one with a log, for a source may have retired keys too.
    is_conflict_open: bool,
}

impl Bearings {
    /// Gives `chain` the epochs that the machine remembers.
    pub(crate) fn take(chain: &Arc<Chain>, config: &Config, kept: &Keepsakes) -> Result<Self> {
        let noted = kept.noted_in_folder().and_then(|hash| number_of(chain, hash)).unwrap_or(0);
        let mut it = Self {
            chain: chain.clone(),
            begun: 0,
            noted,
            is_absence_long: false,
            conflict: None,
            is_conflict_open: false,
        };
        let remembered = kept.recall();
        if config.trusted_hash.is_none_or(|hash| number_of(&remembered, hash).is_some()) {
            ensure!(
                it.adopt(&remembered),
                "the data folder has other changes of committee than {}. {MISLED}, and set `trusted_hash`",
                kept.epochs.display()
            );
            it.begun = remembered.latest_epoch().number;
        }
        Ok(it)
    }

    /// Asks the sources. After a short `absence` a silent one costs only a slot.
    pub(crate) fn renew(&mut self, config: &Config, absence: Duration) -> Result<()> {
        let delay = self.chain.slot_time() * self.chain.activation_delay() as u32;
        let is_empty = tidewater_store::chain_id(&config.data_dir).is_none()
            || tidewater_store::has_empty_log(&config.data_dir);
        self.is_absence_long = absence >= self.chain.long_absence();
        let asking = if absence < delay && !is_empty { Asking::Brief } else { Asking::Thorough };
        self.conflict = self.ask(config, self.begun, asking)?;
        // A rival of a change that our folder has must not hide the later ones.
        self.is_conflict_open =
            self.conflict.is_some() && self.ask(config, self.chain.latest_epoch().number, asking)?.is_some();
        Ok(())
    }

    /// What the validator is to know beside its `log`.
    pub(crate) fn conclude(self, config: &Config, absence: Duration, log: &Recovered) -> Result<Outside> {
        let lacks_log = log.fence.is_none();
        // A newcomer's log has seen no more than an empty folder has.
        let has_seen_nothing =
            lacks_log || (log.finality.is_none() && log.votes.is_empty() && log.upgradable.is_empty());
        match self.conflict {
            Some(conflict) if has_seen_nothing || self.is_conflict_open => bail!(conflict),
            Some(_) => tracing::warn!(
                "a source has other changes of committee than the rest, or than this validator's log"
            ),
            None => {}
        }
        let compares_histories = lacks_log && self.is_absence_long && config.trusted_hash.is_none();
        self.chain.on_begun(self.begun.max(self.noted));
        Ok(Outside {
            absence,
            has_sources: !config.sources.is_empty(),
            trusted: config.trusted_hash,
            compares_histories,
        })
    }

    /// Asks what has followed the `settled` epoch. If the sources are not believed, it says why.
    fn ask(&mut self, config: &Config, settled: EpochNumber, asking: Asking) -> Result<Option<String>> {
        let nodes = config.endpoints()?;
        let survey = sources::survey((&self.chain, settled), config.trusted_hash, &nodes, asking);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // The caller may be inside a runtime of its own.
        let answer = std::thread::scope(|scope| scope.spawn(|| runtime.block_on(survey)).join());
        let (theirs, begun) = answer.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        // A name that is slow to resolve must not hold up the start.
        runtime.shutdown_background();
        Ok(if let Some(rival) = theirs.rival() {
            Some(format!(
                "the sources prove two different changes to epoch {}, so retired keys have forged one. Ask another operator for \
                 the present epoch's hash, and set `trusted_hash` in the config",
                rival.change.epoch
            ))
        } else if self.adopt(&theirs) {
            self.begun = self.begun.max(begun);
            None
        } else {
            Some(format!("the data folder has other changes of committee than the sources. {MISLED}"))
        })
    }

    /// Says whether the epochs of `other` fit ours.
    fn adopt(&self, other: &Chain) -> bool {
        other.epochs().all(|epoch| self.chain.add_epoch(epoch.clone()).is_ok())
    }
}

fn number_of(chain: &Chain, hash: Hash) -> Option<EpochNumber> {
    chain.epochs().find(|epoch| epoch.hash == hash).map(|epoch| epoch.number)
}

/// What keeps a validator that has stopped for a dispute from starting again without a trusted hash. It may have taken the
/// false change by then, and that may have unseated the peer that disagreed.
pub(crate) fn dispute_in(error: &anyhow::Error) -> Option<Restriction> {
    let halt = error.downcast_ref().filter(|it| matches!(it, Halt::Disputed(_) | Halt::RivalChanges(..)));
    halt.map(|it: &Halt| Restriction::Dispute(it.to_string()))
}

pub(crate) fn check_undisputed(config: &Config, restrictions: &Restrictions) -> Result<()> {
    let dispute = restrictions.dispute.as_ref().filter(|_| config.trusted_hash.is_none());
    dispute.map_or(Ok(()), |cause| bail!("an earlier start has stopped: {cause}"))
}

#[test]
fn the_data_folder_remembers_through_a_reboot_that_an_epoch_has_begun() {
    use tidewater_chain::testing::{TestChain, validator_keys};
    use tidewater_chain::{Change, Parameter};

    let (test, folder) = (TestChain::new(&[1]), tempfile::tempdir().unwrap());
    test.change(vec![Change::Set(Parameter::Protocol(2))]);
    let config = Config { data_dir: folder.path().into(), ..Config::default() };
    let start = || {
        let (chain, anchors) = (Arc::new(test.chain.at_genesis()), tempfile::tempdir().unwrap());
        chain.add_epoch(test.chain.latest_epoch().clone()).unwrap();
        let kept = Keepsakes::new(&chain, &validator_keys(0), anchors.path(), &config);
        let bearings = Bearings::take(&chain, &config, &kept).unwrap();
        bearings.conclude(&config, Duration::ZERO, &Recovered::default()).unwrap();
        (chain, kept, anchors)
    };
    for (is_sure, remembered) in [(false, 0), (true, 1)] {
        let (chain, mut kept, _anchors) = start();
        if is_sure {
            chain.on_begun(1)
        } else {
            chain.presume_begun(1)
        }
        kept.leave(false);
        assert_eq!(start().0.begun().number, remembered);
    }
}
