//! The hashes of the epochs that lead to a trusted one.
//!
//! Retired keys can prove changes of their own, so none is taken until all those hashes are known. Each change names the epoch before
//! it. So they are fetched from the trusted one downwards, and need no other proof.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use tidewater_chain::{Chain, EpochChange, EpochNumber, Hash, ValidatorId};

use crate::Time;

pub(super) struct Lineage {
    trusted: Hash,
    hashes: BTreeMap<EpochNumber, Hash>,
    /// That of the epoch before those, or at first the trusted one.
    wanted: Hash,
    /// Until the trusted epoch's number is known, the next that each peer is asked for.
    guesses: BTreeMap<ValidatorId, EpochNumber>,
    pub(super) next_ask: Time,
}

impl Lineage {
    pub(super) fn of(trusted: Hash) -> Self {
        Self {
            trusted,
            hashes: BTreeMap::new(),
            wanted: trusted,
            guesses: BTreeMap::new(),
            next_ask: Time::ZERO,
        }
    }

    /// Whether it reaches down to an epoch of `chain`.
    pub(super) fn is_whole(&self, chain: &Chain) -> bool {
        chain.epochs().any(|it| it.hash == self.wanted)
    }

    pub(super) fn is_reached(&self, chain: &Chain) -> bool {
        chain.epochs().any(|it| it.hash == self.trusted)
    }

    pub(super) fn rules_out(&self, epoch: EpochNumber, hash: Hash) -> bool {
        self.hashes.get(&epoch).is_some_and(|&it| it != hash)
    }

    pub(super) fn vouches_for(&self, epoch: EpochNumber, hash: Hash) -> bool {
        self.hashes.get(&epoch) == Some(&hash)
    }

    pub(super) fn on_status(&mut self, peer: ValidatorId, latest: EpochNumber) {
        self.guesses.entry(peer).or_insert(latest);
    }

    /// The epoch whose change to ask `peer` for.
    pub(super) fn next_of(&mut self, chain: &Chain, peer: ValidatorId) -> Option<EpochNumber> {
        let known = chain.latest_epoch().number;
        self.guesses.retain(|_, it| *it > known);
        let below = self.hashes.keys().next().map(|lowest| lowest.saturating_sub(1));
        below.or(self.guesses.get(&peer).copied()).filter(|&it| it > known)
    }

    /// Takes the `bytes` of a change's proof, and says whether it was the one wanted.
    pub(super) fn on_proof(&mut self, chain: &Chain, peer: ValidatorId, mut bytes: &[u8]) -> bool {
        let found =
            EpochChange::deserialize(&mut bytes).ok().filter(|it| it.hash(&chain.id()) == self.wanted);
        let Some(change) = found else {
            self.guesses.entry(peer).and_modify(|it| *it = it.saturating_sub(1));
            return false;
        };
        self.hashes
            .insert(change.epoch, std::mem::replace(&mut self.wanted, change.approved.proposal.previous));
        true
    }
}

#[test]
fn the_hashes_below_a_trusted_epoch_are_found_though_a_later_one_is_known() {
    use tidewater_chain::{Change::Set, Parameter};

    let test = tidewater_chain::testing::TestChain::new(&[1]);
    let changes = [Parameter::Protocol(2), Parameter::BlockTransfers(500), Parameter::BlockTransfers(600)];
    let [first, second, _] = changes.map(|it| test.change(vec![Set(it)]).hash);
    let (ours, mut lineage, mut asked) = (test.chain.at_genesis(), Lineage::of(second), Vec::new());
    lineage.on_status(7, 3);
    while let Some(number) = lineage.next_of(&ours, 7) {
        assert!(!lineage.is_whole(&ours));
        let proof = test.chain.epoch(number.into()).unwrap().proof.clone().unwrap();
        asked.push((number, lineage.on_proof(&ours, 7, &borsh::to_vec(&proof).unwrap())));
    }
    assert_eq!(asked, [(3, false), (2, true), (1, true)]);
    assert!(lineage.is_whole(&ours) && lineage.rules_out(1, second) && !lineage.rules_out(1, first));
}
