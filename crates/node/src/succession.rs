//! What a survivor does to its stopped data folder for a succession: it closes the epoch, and later takes the change.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tidewater_chain::{
    Chain, EpochRecord, Record, Restriction, Slot, Succession, Testament, ValidatorKeys, epoch_of,
};
use tidewater_store::{Limits, Opened};

use crate::identity::Identity;
use crate::{Config, restrictions};

/// A validator's data folder, opened with nothing running. It keeps a validator from starting meanwhile.
pub struct Stopped {
    /// Its chain, with the epochs that the folder knows.
    pub chain: Arc<Chain>,
    /// The store.
    pub store: Opened,
    keys: ValidatorKeys,
}

/// What only the operator can know, when it closes an epoch.
#[derive(Debug, Clone, Copy, Default)]
pub struct Assurances {
    /// The data folder is no copy, though no anchor says so.
    pub is_current: bool,
    /// The other survivors' logs allow a succession, though this one does not show that.
    pub is_settled: bool,
}

fn testaments(store: &Opened) -> impl Iterator<Item = &Testament> {
    store.log.restrictions().testaments.iter().flatten()
}

/// Whether a succession has followed the epoch that `testament` closes.
fn is_succeeded(chain: &Chain, testament: &Testament) -> bool {
    let mut from_it = chain.epochs().skip_while(|it| it.hash != testament.epoch());
    from_it.nth(1).is_some_and(|it| it.succeeds().is_some())
}

/// Whether the key could still come to vote in that epoch.
fn is_pending(chain: &Chain, store: &Opened, testament: &Testament) -> bool {
    let mut past = chain.epochs().take(epoch_of(store.ledger.tip().slot) as usize);
    !is_succeeded(chain, testament) && !past.any(|it| it.hash == testament.epoch())
}

/// Refuses to vote on in an epoch that has been closed. Others may be building on the word that it will not.
///
/// A succession follows its survivors' testaments. So a log that has one holds all that its key has signed in that succession,
/// even if its fence lies beyond the boundary. That says nothing of whether the log is current.
pub(crate) fn check_open(chain: &Chain, store: &mut Opened) -> Result<()> {
    ensure!(
        !testaments(store).any(|it| is_pending(chain, store, it)),
        "this validator has closed its epoch for a succession; finish that with `tidewater succeed`. Only if no succession has been \
         or will be made with its testament, run `tidewater testament --revoke`"
    );
    let is_closed = |&fence: &Slot| {
        testaments(store).any(|it| it.epoch() == chain.epoch_at(fence).hash && is_succeeded(chain, it))
    };
    let fence = store.recovered.fence.filter(is_closed);
    store.recovered.lasting_fence = fence.or(store.recovered.lasting_fence);
    Ok(())
}

impl Stopped {
    /// Opens the folder that `config` names.
    pub fn open(config: &Config) -> Result<Self> {
        let folder = &config.data_dir;
        ensure!(tidewater_store::chain_id(folder).is_some(), "{} is no data folder", folder.display());
        // Nobody is asked, for the chain may be dead.
        let config = Config { sources: Vec::new(), ..config.clone() };
        let Identity { chain, keys, owner, .. } = Identity::load(&config, |_| {})?;
        let (accounts, seed) = (&config.accounts, rand::random());
        let mut store =
            tidewater_store::open_as(Some(&owner), folder, chain.clone(), accounts, seed, Limits::default())?;
        restrictions::migrate(folder, &chain, &mut store)?;
        Ok(Self { chain, store, keys })
    }

    fn given_testament(&self) -> Option<&Testament> {
        testaments(&self.store).find(|it| it.epoch() == self.chain.latest_epoch().hash)
    }

    /// Closes the epoch for this validator, and signs what its log holds. A second call gives the same.
    pub fn close_epoch(&mut self, assured: Assurances) -> Result<Testament> {
        let Self { chain, store: Opened { archive, recovered, .. }, keys } = &*self;
        let is_member = chain.latest_epoch().committee.validator_with(&keys.vote_key()).is_some();
        ensure!(is_member, "this key is not in the latest committee");
        ensure!(
            recovered.fence.is_some() && recovered.unreached.is_none(),
            "the log is missing, damaged or old, so it cannot show what this key has voted for. Leave this validator out of the \
             succession, and admit a new key afterwards"
        );
        ensure!(
            recovered.is_anchored || assured.is_current,
            "no anchor shows that the data folder is current, as after a reboot. A backup would lack votes, and the succession \
             could then void receipts. Only if the folder is no copy and was never rolled back, run this again with --confirm"
        );
        let mut all = Vec::from_iter(testaments(&self.store).cloned());
        let testament = match self.given_testament() {
            Some(given) => given.clone(),
            None => {
                let mut proofs =
                    (archive.first().max(1)..=archive.height()).rev().map(|it| archive.proof(it));
                let last_final = proofs.find_map(Result::transpose).transpose()?;
                let testament = Testament::new(chain, keys, last_final, recovered);
                ensure!(
                    assured.is_settled || testament.is_settled(chain),
                    "by this log the chain stopped during a change, or before its epoch had a final block. No succession can \
                     follow that, so nothing was closed; `tidewater export` gives the balances. If this validator is only \
                     behind, and another survivor has given a testament for epoch {}, run this again with --behind",
                    chain.latest_epoch().number
                );
                all.push(testament.clone());
                testament
            }
        };
        self.log_epochs()?;
        // Each time, for an earlier run may have been killed before the anchor had followed.
        self.store.log.restrict(Restriction::Testaments(all))?;
        Ok(testament)
    }

    /// Takes back each testament that no succession is known to have followed, on the operator's word that none ever will.
    pub fn reopen(&mut self) -> Result<()> {
        let (pending, kept): (Vec<_>, _) =
            testaments(&self.store).cloned().partition(|it| is_pending(&self.chain, &self.store, it));
        ensure!(!pending.is_empty(), "this validator has no testament that waits for a succession");
        Ok(self.store.log.restrict(Restriction::Testaments(kept))?)
    }

    /// Makes `succession`, which the `testaments` have led to, the folder's next epoch.
    pub fn take(&mut self, succession: &Succession, testaments: &[Testament]) -> Result<()> {
        let Some(own) = self.given_testament().cloned() else {
            bail!("this validator has not closed its epoch; run `tidewater testament` first")
        };
        ensure!(
            testaments.contains(&own),
            "this validator's own testament is not among them, so it would be no member"
        );
        let (boundary, height) = (succession.proof.change.boundary_height, self.store.archive.height());
        ensure!(
            boundary >= height,
            "the succession would go on after height {boundary}, but this log is final up to {height}, so its testament is stale. \
             Tell all survivors not to take it. Then run `tidewater testament --revoke`, and give a new one"
        );
        self.chain.extend_on_trust(succession.proof.clone())?;
        self.log_epochs()?;
        Ok(self.store.log.sync()?)
    }

    /// The machine may remember epochs that the log lacks.
    fn log_epochs(&mut self) -> Result<()> {
        let mut proofs = self.chain.epochs().filter_map(|it| it.proof.clone());
        Ok(proofs.try_for_each(|it| self.store.log.append(&Record::Epoch(EpochRecord::Proof(it))))?)
    }
}
