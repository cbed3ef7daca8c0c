//! A way on for a chain that has lost over 40% of its stake for good. See `journal/succession.md`.
//!
//! Each survivor stops voting in the epoch, and signs what its log holds. From all those, anyone works out the last block that can
//! have been final anywhere, and the change that hands the chain to the survivors after it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Announcement, ApprovedProposal, BlockId, BlockKind, Certificate, Chain, Change, Claim, Domain,
    EpochChange, EpochChangeProof, FinalityProof, Hash, Header, Parameter, Proposal, Recovered, Stake,
    ValidatorId, ValidatorKeys, Vote, VoteKey, VoteSignature, epoch_of, quorum,
};

/// What one survivor's log holds, as it stops voting in an epoch for good.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Testament {
    /// Whose it is.
    pub vote_key: VoteKey,
    log: LastLog,
    signature: VoteSignature,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LastLog {
    /// The hash of the latest epoch that it knows.
    epoch: Hash,
    /// Its last final block.
    last_final: Option<FinalityProof>,
    /// The later blocks that it holds.
    headers: Vec<Header>,
    /// Those for which it has cast a notar vote.
    voted: BTreeSet<BlockId>,
    /// The certificates by which any of them is notarized.
    notarized: Vec<Certificate>,
}

/// Why some testaments make no succession.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SuccessionError {
    /// The one at this place is no member's, is badly signed or holds a false certificate.
    #[error("it is forged or damaged, or no member's")]
    Forged(usize),
    /// The one at this place is of another epoch or chain.
    #[error("it is of another chain, or of another epoch than the latest that is known here")]
    OtherEpoch(usize),
    /// The one at this place differs from an earlier one of its key.
    #[error("its validator has signed another too; keep only the later")]
    Second(usize),
    /// The survivors have only so many percent of the stake.
    #[error(
        "the testaments are of {0}% of the stake, and a succession needs over 40%: fewer may all have missed a final block, and \
         cannot rebuild the old ones"
    )]
    TooFew(u64),
    /// They have so many.
    #[error("the testaments are of {0}% of the stake, and with 60% the chain goes on by itself")]
    Needless(u64),
    /// The epoch is ending, or has no final block.
    #[error(
        "the chain stopped before its epoch had a final block, or during a change, and no succession can follow that"
    )]
    Changing,
    /// Their blocks are not on one chain.
    #[error(
        "the block of slot {0} may be final, but no headers lead from it to the last final block. A survivor's log is damaged, or \
         many have lied"
    )]
    Unlinked(u64),
}

/// The change that some testaments lead to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Succession {
    /// The change, with the block that it builds on.
    pub proof: EpochChangeProof,
    /// Who has given one.
    pub survivors: BTreeSet<ValidatorId>,
    /// The last block that any of them knew to be final.
    pub last_final: Header,
}

impl Testament {
    /// Signs what a `log` holds beyond the `last_final` block. The `keys` must never vote in that epoch again.
    pub fn new(
        chain: &Chain,
        keys: &ValidatorKeys,
        last_final: Option<FinalityProof>,
        log: &Recovered,
    ) -> Self {
        let notar = |vote| if let Vote::Notar(block) = vote { Some(block) } else { None };
        let log = LastLog {
            epoch: chain.latest_epoch().hash,
            last_final,
            headers: log.blocks.iter().map(|block| *block.header()).collect(),
            voted: log.votes.iter().filter_map(|it| notar(it.vote)).collect(),
            notarized: log.certificates.iter().filter(|it| notarized(it).is_some()).cloned().collect(),
        };
        let signature = keys.sign_with_vote_key(&Domain::Testament.message(&chain.id(), &log));
        Self { vote_key: keys.vote_key(), log, signature }
    }

    /// The hash of the epoch that it closes.
    pub fn epoch(&self) -> Hash {
        self.log.epoch
    }

    /// Whether it shows a final block of the latest epoch, and nothing that would end that. If not, a succession may be
    /// [refused](SuccessionError::Changing).
    pub fn is_settled(&self, chain: &Chain) -> bool {
        let LastLog { last_final, headers, voted, notarized: certificates, .. } = &self.log;
        let is_latest = |it: &FinalityProof| {
            let header = it.certified();
            epoch_of(header.slot) == u64::from(chain.latest_epoch().number)
                && header.kind() == BlockKind::Ordinary
        };
        let may_be_final =
            |block| voted.contains(&block) || certificates.iter().any(|it| notarized(it) == Some(block));
        last_final.as_ref().is_some_and(is_latest)
            && !headers.iter().any(|it| it.kind() != BlockKind::Ordinary && may_be_final(it.id(&chain.id())))
    }

    /// Its member, if all its signatures are good. Certificates that are among the `checked` are not checked again.
    fn check<'a>(&'a self, chain: &Chain, checked: &mut BTreeSet<&'a Certificate>) -> Option<ValidatorId> {
        let (committee, log) = (&chain.latest_epoch().committee, &self.log);
        let id = committee.validator_with(&self.vote_key)?;
        let sum = Aggregate { signers: committee.signers([id]), signature: self.signature };
        let is_sound = committee.has_signed(&Domain::Testament.message(&chain.id(), log), &sum)
            && log.last_final.iter().all(|it| it.verify_signed(chain).is_ok())
            && log.notarized.iter().all(|it| !checked.insert(it) || it.clone().verify(chain).is_ok());
        is_sound.then_some(id)
    }
}

fn notarized(certificate: &Certificate) -> Option<BlockId> {
    if let Claim::Notar(block) | Claim::FastFinal(block) = certificate.claim { Some(block) } else { None }
}

impl Succession {
    /// The same `testaments` give the same change, in any order.
    pub fn new(chain: &Chain, testaments: &[Testament]) -> Result<Self, SuccessionError> {
        let (epoch, mut logs, mut checked) = (chain.latest_epoch(), BTreeMap::new(), BTreeSet::new());
        for (place, testament) in testaments.iter().enumerate() {
            if testament.log.epoch != epoch.hash {
                return Err(SuccessionError::OtherEpoch(place));
            }
            let id = testament.check(chain, &mut checked).ok_or(SuccessionError::Forged(place))?;
            if logs.insert(id, &testament.log).is_some_and(|earlier| *earlier != testament.log) {
                return Err(SuccessionError::Second(place));
            }
        }
        let committee = &epoch.committee;
        let stake: Stake = logs.keys().map(|&id| committee.stake(id)).sum();
        let percent = (u128::from(stake) * 100 / u128::from(committee.total())) as u64;
        if committee.reaches(stake, quorum::CERTIFICATE) {
            return Err(SuccessionError::Needless(percent));
        }
        if !committee.exceeds(stake, 100 - quorum::CERTIFICATE) {
            return Err(SuccessionError::TooFew(percent));
        }
        let (last_final, boundary) = last_blocks(chain, &logs, committee.total() - stake)?;

        let lost = committee.by_member().filter(|id| !logs.contains_key(id));
        let removals =
            lost.filter_map(|id| Some(Change::SetStake { member: committee.member(id)?, stake: 0 }));
        // Protocol 1 has no epochs. Any other move has checks of its own, which the survivors can make afterwards.
        let upgrade = epoch.rules.predates_epochs().then_some(Change::Set(Parameter::Protocol(2)));
        let changes = removals.chain(upgrade).collect();
        let proposal = Proposal { previous: epoch.hash, expires: boundary.height, changes };
        let nobody = Aggregate { signers: committee.signers([]), signature: VoteSignature([0; 96]) };
        let change = EpochChange {
            epoch: epoch.number + 1,
            boundary_height: boundary.height,
            history: None,
            succeeds: Some(boundary.id(&chain.id()).hash),
            approved: ApprovedProposal { proposal, present: nobody.clone(), coming: nobody },
        };
        let proof = EpochChangeProof { change, block: Announcement::Succession(boundary) };
        Ok(Self { proof, survivors: logs.into_keys().collect(), last_final })
    }
}

/// The last block that is proven final, and the last that the `lost` stake can have made so.
///
/// In one round that takes 80% of the votes. In two it takes final votes of 60%, so a survivor's, who has logged the notarization.
fn last_blocks(
    chain: &Chain,
    logs: &BTreeMap<ValidatorId, &LastLog>,
    lost: Stake,
) -> Result<(Header, Header), SuccessionError> {
    let (epoch, id) = (chain.latest_epoch(), |header: &Header| header.id(&chain.id()));
    let proven = logs.values().filter_map(|log| Some(*log.last_final.as_ref()?.certified()));
    let last_final = proven.max_by_key(id).filter(|it| epoch_of(it.slot) == u64::from(epoch.number));
    let last_final = last_final.ok_or(SuccessionError::Changing)?;

    let mut votes = BTreeMap::new();
    for (&voter, log) in logs {
        log.voted
            .iter()
            .for_each(|&block| *votes.entry(block).or_insert(lost) += epoch.committee.stake(voter));
    }
    let in_one_round = votes.into_iter().filter(|it| epoch.committee.reaches(it.1, quorum::ONE_ROUND));
    let in_two = logs.values().flat_map(|log| log.notarized.iter().filter_map(notarized));
    let last = in_one_round.map(|it| it.0).chain(in_two).filter(|it| it.slot > last_final.slot).max();
    let last = last.unwrap_or(id(&last_final));

    let headers = logs.values().flat_map(|log| &log.headers).chain([&last_final]);
    let headers = BTreeMap::from_iter(headers.map(|it| (id(it), it)));
    let parent = |it: &&Header| headers.get(&it.parent).copied().filter(|_| it.slot > last_final.slot);
    let line = Vec::from_iter(std::iter::successors(headers.get(&last).copied(), parent));
    if line.last() != Some(&&last_final) {
        return Err(SuccessionError::Unlinked(last.slot));
    }
    let is_ordinary = line.iter().all(|it| it.kind() == BlockKind::Ordinary);
    is_ordinary.then(|| (last_final, *line[0])).ok_or(SuccessionError::Changing)
}
