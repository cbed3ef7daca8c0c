//! Who validates in an epoch, with what stake and keys, and who leads when.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use blst::{BLST_ERROR, min_sig};

use super::genesis::Entry;
use super::{Hash, Hex, Parameters, hash, message};

const SLOTS_PER_WINDOW: u64 = 4;
const VOTE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

fn bls_holds(signature: &Hex<96>, message: &[u8], tag: &[u8], key: &min_sig::PublicKey) -> bool {
    signature.0[0] & 0xe0 == 0
        && min_sig::Signature::deserialize(&signature.0)
            .is_ok_and(|point| point.verify(true, message, tag, &[], key, true) == BLST_ERROR::BLST_SUCCESS)
}

#[derive(Clone)]
pub(crate) struct Epoch {
    pub hash: Hash,
    pub first_height: u64,
    pub committee: Committee,
    pub parameters: Parameters,
    pub(super) members_ever: u32,
    pub(super) vote_keys_ever: BTreeSet<Hex<96>>,
    /// In the order in which they will be given.
    pub(super) free_indices: VecDeque<usize>,
}

/// One set of a member's keys.
#[derive(Clone)]
pub(super) struct Validator {
    pub member: u32,
    pub stake: u64,
    pub entry: Entry,
    vote_key: min_sig::PublicKey,
}

impl Validator {
    /// `None` unless the entry proves possession of its vote key.
    pub(super) fn new(member: u32, stake: u64, entry: &Entry) -> Option<Validator> {
        let vote_key = min_sig::PublicKey::uncompress(&entry.vote_key.0).ok()?;
        bls_holds(&entry.proof, &entry.bytes_without_proof(), POSSESSION_TAG, &vote_key).then(|| Validator {
            member,
            stake,
            entry: entry.clone(),
            vote_key,
        })
    }
}

#[derive(Clone)]
pub(crate) struct Committee {
    pub(super) chain: Hash,
    /// What its votes and attestations are signed for.
    pub(super) id: Hash,
    /// By validator index.
    pub(super) validators: BTreeMap<usize, Validator>,
}

impl Committee {
    pub(crate) fn contains(&self, id: usize) -> bool {
        self.validators.contains_key(&id)
    }

    /// 0 for one that is not in it.
    pub(crate) fn stake(&self, id: usize) -> u64 {
        self.validators.get(&id).map_or(0, |validator| validator.stake)
    }

    /// The stake of the validators that `counts` picks.
    pub(crate) fn stake_of(&self, counts: impl Fn(usize) -> bool) -> u64 {
        let counted = self.validators.iter().filter(|(id, _)| counts(**id));
        counted.fold(0, |sum, (_, validator)| validator.stake.saturating_add(sum))
    }

    /// Whether the `later` committee has other keys or stakes.
    pub(crate) fn may_be_retired_by(&self, later: &Committee) -> bool {
        let seats =
            |of: &Committee| Vec::from_iter(of.validators.values().map(|it| (it.entry.vote_key, it.stake)));
        seats(self) != seats(later)
    }

    pub(crate) fn total_stake(&self) -> u64 {
        self.stake_of(|_| true)
    }

    pub(crate) fn reaches(&self, stake: u64, percent: u64) -> bool {
        stake * 100 >= self.total_stake() * percent
    }

    pub(crate) fn exceeds(&self, stake: u64, percent: u64) -> bool {
        stake * 100 > self.total_stake() * percent
    }

    pub(crate) fn leader(&self, slot: u64) -> usize {
        let draw = hash(&[&message("leader", &self.chain, &slot.div_ceil(SLOTS_PER_WINDOW).to_le_bytes())]);
        let (draw, total) =
            (u128::from_le_bytes(std::array::from_fn(|i| draw[i])), u128::from(self.total_stake()));
        let scaled = ((draw >> 64) * total + ((u128::from(draw as u64) * total) >> 64)) >> 64;
        let point = if self.id == self.chain { draw % total } else { scaled };
        let mut by_member = Vec::from_iter(&self.validators);
        by_member.sort_by_key(|(_, validator)| validator.member);
        let mut sum = 0;
        let leader = by_member.into_iter().find(|(_, validator)| {
            sum += u128::from(validator.stake);
            sum > point
        });
        *leader.expect("the point is below the total stake").0
    }

    pub(super) fn slice_key(&self, id: usize) -> [u8; 32] {
        self.validators[&id].entry.slice_key.0
    }

    /// Whether `signature` is the sum of these validators' signatures of `message`.
    pub(super) fn signed(
        &self,
        voters: impl Iterator<Item = usize>,
        message: &[u8],
        signature: &Hex<96>,
    ) -> bool {
        let keys: Option<Vec<_>> = voters.map(|id| Some(&self.validators.get(&id)?.vote_key)).collect();
        keys.and_then(|keys| min_sig::AggregatePublicKey::aggregate(&keys, false).ok())
            .is_some_and(|sum| bls_holds(signature, message, VOTE_TAG, &sum.to_public_key()))
    }
}
