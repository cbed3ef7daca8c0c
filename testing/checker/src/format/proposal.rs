//! Proposals, and the epoch that one leads to.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::certificate::Aggregate;
use super::committee::{Epoch, Validator};
use super::genesis::{Entry, Member};
use super::parameters::Setting;
use super::{Committee, Hash, Hex, hash, list, message};

const MAX_BYTES: usize = 131_072;

#[derive(Deserialize)]
pub(super) struct Approved {
    pub proposal: Proposal,
    present: Aggregate,
    coming: Aggregate,
}

#[derive(Deserialize)]
pub(super) struct Proposal {
    previous: Hex<32>,
    pub expires: u64,
    changes: Vec<Change>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    Admit(Member),
    ReplaceKeys { member: u32, entry: Entry },
    SetStake { member: u32, stake: u64 },
    Set(Setting),
}

impl Change {
    fn bytes(&self) -> Vec<u8> {
        match self {
            Change::Admit(member) => [&[0], &member.bytes()[..]].concat(),
            Change::ReplaceKeys { member, entry } => {
                [&[1], &member.to_le_bytes()[..], &entry.bytes()].concat()
            }
            Change::SetStake { member, stake } => {
                [&[2], &member.to_le_bytes()[..], &stake.to_le_bytes()].concat()
            }
            Change::Set(setting) => [&[3], &setting.bytes()[..]].concat(),
        }
    }

    /// What it sets, which no other change of its proposal may.
    fn subjects(&self) -> Vec<(&'static str, Vec<u8>)> {
        let of = |what, member: u32| (what, member.to_le_bytes().to_vec());
        match *self {
            Change::Admit(_) => Vec::new(),
            Change::ReplaceKeys { member, .. } => vec![of("keys", member)],
            Change::SetStake { member, stake: 0 } => vec![of("keys", member), of("stake", member)],
            Change::SetStake { member, .. } => vec![of("stake", member)],
            Change::Set(ref setting) => vec![("parameter", setting.subject())],
        }
    }
}

impl Proposal {
    fn bytes(&self) -> Vec<u8> {
        let changes = Vec::from_iter(self.changes.iter().flat_map(Change::bytes));
        [&self.previous.0[..], &self.expires.to_le_bytes(), &list(self.changes.len(), &changes)].concat()
    }

    /// The epoch after `epoch`, which is to have this `hash` and `first_height`.
    pub(super) fn apply(&self, epoch: &Epoch, hash: Hash, first_height: u64) -> Result<Epoch> {
        ensure!(self.previous.0 == epoch.hash, "WrongEpoch");
        ensure!(!self.changes.is_empty() && self.bytes().len() <= MAX_BYTES, "Size");
        ensure!(self.expires < 1 << 53, "FarExpiry");
        let (old, mut next) = (&epoch.committee.validators, Epoch { hash, first_height, ..epoch.clone() });
        let index_of = |member: u32| {
            old.iter().find(|(_, it)| it.member == member).map(|(index, _)| *index).context("UnknownMember")
        };
        let mut keys = BTreeSet::from_iter(old.values().flat_map(|validator| validator.entry.keys()));
        let mut subjects = BTreeSet::new();
        for change in &self.changes {
            ensure!(change.subjects().into_iter().all(|subject| subjects.insert(subject)), "Conflict");
            let (member, stake, entry) = match change {
                Change::Admit(Member { stake, entry }) => {
                    ensure!(*stake > 0, "Stake");
                    next.members_ever += 1;
                    (next.members_ever - 1, *stake, entry)
                }
                Change::ReplaceKeys { member, entry } => {
                    let index = index_of(*member)?;
                    next.committee.validators.remove(&index);
                    (*member, old[&index].stake, entry)
                }
                _ => continue,
            };
            let is_new = entry.keys().into_iter().all(|key| keys.insert(key));
            ensure!(is_new && next.vote_keys_ever.insert(entry.vote_key), "UsedKey");
            let validator = Validator::new(member, stake, entry)
                .context("an entry does not prove possession of its vote key")?;
            next.committee.validators.insert(next.free_indices.pop_front().context("Members")?, validator);
        }
        let (new, mut settings) = (&mut next.committee.validators, Vec::new());
        for change in &self.changes {
            match change {
                Change::SetStake { member, stake } => {
                    index_of(*member)?;
                    new.values_mut().filter(|it| it.member == *member).for_each(|it| it.stake = *stake);
                }
                Change::Set(setting) => settings.push(setting),
                _ => {}
            }
        }
        new.retain(|_, validator| validator.stake > 0);
        ensure!(!new.is_empty(), "Members");
        next.free_indices.extend(old.keys().filter(|index| !new.contains_key(index)));
        let stake = |(index, validator): (&usize, &Validator)| (*index, validator.stake);
        if !new.iter().map(stake).eq(old.iter().map(stake)) {
            next.committee.id = hash;
        }
        ensure!(next.committee.total_stake() < 1 << 53, "Stake");
        next.parameters =
            epoch.parameters.with(settings.into_iter(), Some((&epoch.committee.chain, &epoch.hash)))?;
        if next.parameters.replay_window() != epoch.parameters.replay_window() {
            next.committee.id = hash;
        }
        Ok(next)
    }
}

impl Approved {
    pub(super) fn bytes(&self) -> Vec<u8> {
        [self.proposal.bytes(), self.present.bytes(), self.coming.bytes()].concat()
    }

    pub(super) fn check(&self, present: &Committee, coming: &Committee) -> Result<()> {
        let proposal = hash(&[&message("proposal", &present.chain, &self.proposal.bytes())]);
        let approval = message("approval", &present.chain, &proposal);
        for (committee, Aggregate { signers, signature }, too_few) in
            [(present, &self.present, "FewPresent"), (coming, &self.coming, "FewComing")]
        {
            ensure!(committee.reaches(committee.stake_of(|id| signers.contains(id)), 60), too_few);
            ensure!(
                signers.are_of(committee) && committee.signed(signers.ids(), &approval, signature),
                "BadApprovals"
            );
        }
        Ok(())
    }
}
