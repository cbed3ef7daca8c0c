//! The chain's epochs: the genesis's, and each one that a proven change begins.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Deserialize;

use super::committee::{Epoch, Validator};
use super::genesis::{Accounts, Genesis};
use super::history::HistoryRoot;
use super::proposal::Approved;
use super::{Committee, Finality, Hash, Header, Parameters, Proof, hash, message};

pub(crate) const SLOTS_PER_EPOCH: u64 = 10_000_000_000;
const INDICES: usize = 2_048;

pub(crate) fn epoch_of(slot: u64) -> usize {
    (slot.saturating_sub(1) / SLOTS_PER_EPOCH) as usize
}

#[derive(Deserialize)]
pub(crate) struct ChangeProof {
    change: Change,
    block: Announcement,
}

#[derive(Deserialize)]
struct Change {
    epoch: u32,
    boundary_height: u64,
    history: Option<HistoryRoot>,
    approved: Approved,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Announcement {
    Reconfiguration(Proof),
    Suffix { header: Header, finality: Finality },
}

impl ChangeProof {
    /// The epoch that it begins.
    pub(crate) fn epoch(&self) -> usize {
        self.change.epoch as usize
    }
}

pub(crate) struct Epochs {
    pub chain: Hash,
    pub start_ms: u64,
    pub accounts: Accounts,
    /// By number, from the genesis's.
    pub known: Vec<Epoch>,
    /// The roots of history, by the epoch that their change begins.
    pub roots: BTreeMap<usize, HistoryRoot>,
}

impl Epochs {
    pub(crate) fn from_genesis(json: &[u8]) -> Result<Epochs> {
        let genesis: Genesis = serde_json::from_slice(json)?;
        let slot_ms = u64::from(genesis.parameters.slot_ms);
        let parameters = Parameters {
            slot_ms,
            first: (slot_ms, slot_ms * genesis.parameters.replay_window),
            protocol: genesis.protocol(),
            block_transfers: genesis.block_transfers(),
            least_balance: genesis.parameters.least_balance.0,
            ..Parameters::default()
        };
        let parameters = parameters.with(genesis.settings.iter(), None)?;
        let (chain, members) = (genesis.chain_id(), &genesis.validators);
        let validators = members.par_iter().enumerate();
        let validators: Option<_> =
            validators.map(|(id, it)| Some((id, Validator::new(id as u32, it.stake, &it.entry)?))).collect();
        let validators = validators.context("a validator does not prove possession of its vote key")?;
        let committee = Committee { chain, id: chain, validators };
        ensure!((1..1 << 53).contains(&committee.total_stake()), "the total stake is out of range");
        let first = Epoch {
            hash: chain,
            first_height: 0,
            committee,
            parameters,
            members_ever: members.len() as u32,
            vote_keys_ever: members.iter().map(|member| member.entry.vote_key).collect(),
            free_indices: (members.len()..INDICES).collect(),
        };
        Ok(Epochs {
            chain,
            start_ms: genesis.parameters.start_ms,
            accounts: genesis.accounts,
            known: vec![first],
            roots: BTreeMap::new(),
        })
    }

    pub(super) fn knows(&self, slot: u64) -> bool {
        epoch_of(slot) < self.known.len()
    }

    /// The epoch of `slot`, or the latest if that is not known.
    pub(crate) fn at(&self, slot: u64) -> &Epoch {
        &self.known[epoch_of(slot).min(self.known.len() - 1)]
    }

    pub(crate) fn number_at_height(&self, height: u64) -> usize {
        self.known.partition_point(|epoch| epoch.first_height <= height) - 1
    }

    /// The highest `expires` that the block at `height` may hold.
    pub(crate) fn last_expiry(&self, height: u64) -> u64 {
        let reach = |number: usize| {
            let last = self.known.get(number + 1).map_or(height, |next| height.min(next.first_height - 1));
            last + self.known[number].parameters.replay_window() - 1
        };
        (0..=self.number_at_height(height)).map(reach).max().unwrap_or(0)
    }

    pub(crate) fn committee(&self, slot: u64) -> &Committee {
        &self.at(slot).committee
    }

    pub(crate) fn leader(&self, slot: u64) -> usize {
        self.committee(slot).leader(slot)
    }

    pub(crate) fn check_place(&self, header: &Header) -> Result<()> {
        let is_late =
            self.known.get(epoch_of(header.slot) + 1).is_some_and(|next| header.height >= next.first_height);
        ensure!(
            !header.is_suffix() && header.height >= self.at(header.slot).first_height && !is_late,
            "WrongEpoch"
        );
        Ok(())
    }

    /// The height of the boundary block that a reconfiguration block at `height` fixes.
    pub(crate) fn boundary_after(&self, height: u64) -> Option<u64> {
        let (first, now) = (&self.known[0].parameters, &self.known[self.number_at_height(height)].parameters);
        let beat_ms = first.slot_ms.max(if first.protocol >= 3 { (first.first.1 / 256).min(400) } else { 0 });
        let (window, volume) = (now.replay_window(), (first.replay_window() / 4).clamp(1, 64));
        let wanted = (window / 4 * 2).min(128 * beat_ms.max(now.slot_ms) / now.slot_ms);
        let interval = (wanted - wanted % volume).max(4_u64.next_multiple_of(volume));
        height.checked_next_multiple_of(interval)?.checked_add((4 * window).next_multiple_of(interval))
    }

    /// Checks `proof`, and adds its epoch if that is new.
    pub(crate) fn extend(&mut self, ChangeProof { change, block }: &ChangeProof) -> Result<()> {
        let Change { epoch, boundary_height, history, ref approved } = *change;
        let ending =
            (epoch as usize).checked_sub(1).filter(|number| *number < self.known.len()).context("Gap")?;
        ensure!(history.is_some() == (self.known[ending].parameters.protocol >= 3), "WrongBlock");
        let number = epoch | u32::from(history.is_some()) << 31;
        let root = history.map(|it| [&it.blocks.to_le_bytes()[..], &it.root.0].concat()).unwrap_or_default();
        let bytes =
            [&number.to_le_bytes()[..], &boundary_height.to_le_bytes(), &root, &approved.bytes()].concat();
        let hash = hash(&[&message("change", &self.chain, &bytes)]);
        let fits = |header: &Header| epoch_of(header.slot) == ending && header.height <= boundary_height;
        let certificates = match block {
            Announcement::Reconfiguration(proof @ Proof { header, .. }) => {
                ensure!(header.height <= approved.proposal.expires, "Expired");
                let announces = header.announces() == Some(hash)
                    && self.boundary_after(header.height) == Some(boundary_height);
                ensure!(announces && proof.headers().all(fits), "WrongBlock");
                proof.finality.certifies()?;
                proof.rests_on(self)?
            }
            Announcement::Suffix { header, finality } => {
                let (certified, certificates) = finality.certifies()?;
                let names =
                    header.is_suffix() && header.register.0 == hash && header.height == boundary_height;
                ensure!(names && fits(header) && header.id(&self.chain) == certified, "WrongBlock");
                certificates
            }
        };
        certificates.iter().try_for_each(|certificate| certificate.verify(self))?;
        let old = &self.known[ending];
        let new = approved.proposal.apply(old, hash, boundary_height.saturating_add(1))?;
        approved.check(&old.committee, &new.committee)?;
        match self.known.get(ending + 1) {
            Some(known) => ensure!(known.hash == hash, "Rival"),
            None => self.known.push(new),
        }
        self.roots.extend(history.map(|root| (ending + 1, root)));
        Ok(())
    }
}
