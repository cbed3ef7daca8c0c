//! Random proposals, against the rules of membership as plain maps and sets spell them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use proptest::prelude::*;
use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::{
    Announcement, ApprovedProposal, Chain, Change, Claim, Entry, EpochChange, EpochChangeProof, EpochError,
    Finality, FinalityProof, Genesis, Hash, Header, HistoryPeaks, MAX_VALIDATORS, Member, ProposalError,
    Stake, ValidatorId, Vote,
};

#[derive(Clone, Default)]
struct Model {
    /// By member number.
    seats: BTreeMap<u32, (ValidatorId, Stake, Entry)>,
    next_member: u32,
    /// The ids that can be given, in turn.
    free: VecDeque<ValidatorId>,
    vote_keys: BTreeSet<[u8; 96]>,
}

impl Model {
    fn after(&self, changes: &[Change]) -> Result<Self, ProposalError> {
        let (mut next, mut keys) = (self.clone(), BTreeSet::new());
        keys.extend(self.seats.values().flat_map(|it| [it.2.slice_key.0, it.2.link_key.0]));
        for change in changes {
            if let Change::Admit(Member { entry, .. }) | Change::ReplaceKeys { entry, .. } = change {
                let is_new = next.vote_keys.insert(entry.vote_key.0)
                    && keys.insert(entry.slice_key.0)
                    && keys.insert(entry.link_key.0);
                is_new.then_some(()).ok_or(ProposalError::UsedKey(entry.name.clone()))?;
            }
        }
        for change in changes {
            let (member, stake, entry) = match change {
                Change::Admit(Member { stake: 0, .. }) => return Err(ProposalError::Stake),
                Change::Admit(Member { stake, entry }) => {
                    next.next_member += 1;
                    (next.next_member - 1, *stake, entry)
                }
                Change::ReplaceKeys { member, entry } => (*member, next.seats[member].1, entry),
                Change::SetStake { member, stake } => {
                    next.seats.get_mut(member).unwrap().1 = *stake;
                    continue;
                }
                Change::Set(_) => continue,
            };
            let id = next.free.pop_front().ok_or(ProposalError::Members)?;
            next.seats.insert(member, (id, stake, entry.clone()));
        }
        next.seats.retain(|_, it| it.1 > 0);
        let ids = |of: &Self| BTreeSet::from_iter(of.seats.values().map(|it| it.0));
        next.free.extend(&ids(self) - &ids(&next));
        match next.seats.values().map(|it| it.1).sum::<Stake>() {
            0 => Err(ProposalError::Members),
            total if total >= 1 << 53 => Err(ProposalError::Stake),
            _ => Ok(next),
        }
    }
}

/// Its keys are no points, and a quarter of all keys begin alike.
fn made_up(pattern: &Entry, vote: u16, slice: u16, link: u16) -> Entry {
    let key = |number: u16| {
        let mut key = Hash::of(&[&number.to_le_bytes()]).0;
        key[..if number.is_multiple_of(4) { 30 } else { 0 }].fill(7);
        key[30..].copy_from_slice(&number.to_le_bytes());
        key
    };
    let mut entry = Entry { name: format!("v{vote}"), ..pattern.clone() };
    entry.vote_key.0[..32].copy_from_slice(&key(vote));
    (entry.slice_key.0, entry.link_key.0) = (key(slice), key(link));
    entry
}

/// Only its signatures are wrong.
fn unsigned_proof(test: &TestChain, changes: Vec<Change>) -> EpochChangeProof {
    let (chain, sum) = (&test.chain, test.aggregate(Vote::Skip(1), &[0]).unwrap());
    let approved = ApprovedProposal { proposal: test.propose(changes), present: sum.clone(), coming: sum };
    let latest = chain.latest_epoch();
    let (slot, height) = (latest.first_slot(), latest.first_height + 1);
    let change = EpochChange::new(chain, latest.number, height, approved, &HistoryPeaks::default());
    let header = Header { slot, height, slices: 1, register: change.hash(&chain.id()), ..Header::GENESIS };
    let finality = Finality::OneRound(test.certificate(Claim::FastFinal(header.id(&chain.id())), &[0]));
    let block = Announcement::Reconfiguration(FinalityProof { header, descendants: Vec::new(), finality });
    EpochChangeProof { change, block }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_committee_after_any_changes_is_that_of_the_plain_rules(
        count in prop_oneof![3 => 1..6u16, 1 => 2044..=2048u16],
        proposals in prop::collection::vec(
            prop::collection::vec((0..3, 0..8usize, 0..40u64, [0..600u16, 0..600, 0..600]), 1..5),
            1..40,
        ),
    ) {
        let (pattern, test) = (entry(0), TestChain::with_protocol(&[1], 2));
        let member = |id: u16| Member { stake: 1, entry: made_up(&pattern, id, 2 * id, 2 * id + 1) };
        // A large genesis would leave no key unused.
        let shift = if count > 6 { 590 } else { 0 };
        let validators = Vec::from_iter((shift..shift + count).map(member));
        let mut model = Model {
            seats: (0..count).zip(&validators).map(|(id, it)| (id.into(), (id, 1, it.entry.clone()))).collect(),
            next_member: count.into(),
            free: (count..MAX_VALIDATORS as u16).collect(),
            vote_keys: validators.iter().map(|it| it.entry.vote_key.0).collect(),
        };
        let chain = Chain::reopen(Genesis { validators, ..test.chain.genesis().clone() }).unwrap();
        let test = TestChain { chain: chain.into(), ..test };
        for draws in proposals {
            // The first and the last members, whichever they are by now.
            let members = Vec::from_iter(model.seats.keys().take(4).chain(model.seats.keys().rev().take(4)).copied());
            let changes = Vec::from_iter(draws.into_iter().map(|(kind, place, stake, [vote, slice, link])| {
                let (member, entry) = (members[place % members.len()], made_up(&pattern, vote, slice, link));
                let stake = if stake == 39 { 1 << 52 } else { stake % 4 };
                match kind {
                    0 => Change::Admit(Member { stake, entry }),
                    1 => Change::ReplaceKeys { member, entry },
                    _ => Change::SetStake { member, stake },
                }
            }));
            let outcome = test.chain.extend_on_trust(unsigned_proof(&test, changes.clone()));
            if outcome != Err(EpochError::Proposal(ProposalError::Conflict)) {
                prop_assert_eq!(outcome, model.after(&changes).map(|next| model = next).map(|()| true).map_err(Into::into));
            }
            let committee = &test.chain.latest_epoch().committee;
            let seats = committee.entries().map(|(id, it)| (committee.member(id).unwrap(), id, committee.stake(id), it));
            prop_assert!(seats.eq(model.seats.iter().map(|(&member, it)| (member, it.0, it.1, &it.2))));
        }
    }
}
