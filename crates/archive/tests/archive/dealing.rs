//! The tables of who keeps which shards, through changes of committee.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_archive::{Code, Dealer, ShareId};
use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::{Chain, Change, Hash, Member, MemberNumber, Stake};

/// By member, its stake and its shards of the first epoch's volumes.
type Hands = BTreeMap<MemberNumber, (Stake, BTreeSet<ShareId>)>;

struct Changes {
    test: TestChain,
    dealer: Dealer,
    keys: u16,
}

impl Changes {
    fn new(stakes: &[Stake]) -> Self {
        let mut test = TestChain::new(stakes);
        let mut genesis = test.chain.genesis().clone();
        genesis.protocol = 3;
        test.chain = Arc::new(Chain::reopen(genesis).unwrap());
        Self { test, dealer: Dealer::default(), keys: stakes.len() as u16 }
    }

    fn code(&self) -> Code {
        Code::of(self.test.chain.epoch(0).unwrap())
    }

    fn hands(&mut self) -> Hands {
        let (chain, mut hands) = (&self.test.chain, Hands::new());
        let committee = &chain.latest_epoch().committee;
        for &(id, run) in self.dealer.table(chain, chain.epoch(0).unwrap(), chain.latest_epoch()).iter() {
            let hand = hands.entry(committee.member(id).unwrap()).or_default();
            hand.0 = committee.stake(id);
            hand.1.extend(run.shares());
        }
        assert_eq!(hands.len(), committee.count(), "a member keeps nothing");
        hands
    }

    fn admit(&mut self, stake: Stake) -> Change {
        self.keys += 1;
        Change::Admit(Member { stake, entry: entry(self.keys - 1) })
    }

    /// Gives the part of all kept shards that is copied, and the part of the stake that changes hands.
    fn make(&mut self, changes: Vec<Change>) -> (f64, f64) {
        let (before, test) = (self.hands(), &self.test);
        let (slot, height) =
            (test.chain.latest_epoch().first_slot(), test.chain.latest_epoch().first_height + 1);
        test.chain.extend(test.announce(test.approve(test.propose(changes)), slot, height)).unwrap();
        let (after, nothing) = (self.hands(), Default::default());
        let total = |hands: &Hands| hands.values().map(|it| it.0).sum::<Stake>() as f64;
        let (totals, mut copied, mut gained) = ([total(&before), total(&after)], 0, 0.0);
        for (member, (stake, shards)) in &after {
            let had = before.get(member).unwrap_or(&nothing);
            copied += shards.difference(&had.1).count();
            gained += (*stake as f64 / totals[1] - had.0 as f64 / totals[0]).max(0.0);
        }
        (copied as f64 / after.values().map(|it| it.1.len()).sum::<usize>() as f64, gained)
    }
}

#[test]
fn any_two_fifths_keep_enough_shards_after_any_changes() {
    for seed in 0..24 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let stake = |rng: &mut ChaCha8Rng| rng.random_range(1..[2, 20, 1_000, 1 << 40][(seed % 4) as usize]);
        let mut chain = Changes::new(&Vec::from_iter((0..rng.random_range(1..8)).map(|_| stake(rng))));
        for _ in 0..12 {
            let hands = chain.hands();
            let (members, total) =
                (Vec::from_iter(hands.values()), hands.values().map(|it| it.0).sum::<Stake>());
            for set in 0..1_u32 << members.len() {
                let chosen = members.iter().enumerate().filter(|it| set >> it.0 & 1 == 1).map(|it| it.1);
                let shards = BTreeSet::from_iter(chosen.clone().flat_map(|it| &it.1)).len();
                assert!(
                    5 * chosen.map(|it| it.0).sum::<Stake>() < 2 * total || shards >= chain.code().needed()
                );
            }
            assert_eq!(BTreeSet::from_iter(members.iter().flat_map(|it| &it.1)).len(), chain.code().total());
            let member = *hands.keys().nth(rng.random_range(0..hands.len())).unwrap();
            let change = match rng.random_range(0..3) {
                0 if hands.len() < 10 => chain.admit(stake(rng)),
                1 if hands.len() > 1 => Change::SetStake { member, stake: 0 },
                _ => Change::SetStake {
                    member,
                    stake: hands[&member].0 / 2 * (seed % 2) * 4 + hands[&member].0 + 1,
                },
            };
            chain.make(vec![change]);
        }
    }
}

/// The set is built up from whoever adds the fewest shards for its stake.
fn a_stingy_two_fifths_keep(hands: &Hands) -> usize {
    let (mut rest, mut shards) = (Vec::from_iter(hands.values()), BTreeSet::new());
    let mut lacking = (2 * rest.iter().map(|it| it.0).sum::<Stake>()).div_ceil(5);
    while lacking > 0 {
        let adds = |hand: &(Stake, BTreeSet<_>)| {
            ((hand.1.difference(&shards).count() as u128) << 64) / u128::from(hand.0)
        };
        let hand = rest.swap_remove((0..rest.len()).min_by_key(|&it| adds(rest[it])).unwrap());
        shards.extend(&hand.1);
        lacking = lacking.saturating_sub(hand.0);
    }
    shards.len()
}

#[test]
fn a_committee_that_outgrows_the_code_keeps_a_shard_or_two_each() {
    let mut chain = Changes::new(&[1_000; 4]);
    for newcomers in [4, 30, 60, 200] {
        let changes = (0..newcomers).map(|_| chain.admit(1_000)).collect();
        chain.make(changes);
        assert!(a_stingy_two_fifths_keep(&chain.hands()) >= chain.code().needed());
    }
    let kept: usize = chain.hands().values().map(|it| it.1.len()).sum();
    assert!(kept <= 2 * 298, "{kept} shards among 298");
}

/// With equal stakes, all 164 need a fifth shard as the committee shrinks through that number.
#[test]
fn a_change_copies_at_most_three_times_the_stake_that_changes_hands() {
    let uneven = Vec::from_iter((1..=170).map(|rank| (1e6 / f64::from(rank).sqrt()) as Stake));
    for stakes in [vec![100_000; 5], vec![100_000; 16], vec![100_000; 170], uneven] {
        let (mut chain, last) = (Changes::new(&stakes), stakes.len() as MemberNumber - 1);
        let drift = Change::SetStake { member: 0, stake: stakes[0] * 1_001 / 1_000 };
        assert_eq!(chain.make(vec![drift]).0, 0.0);
        let keys = Change::ReplaceKeys { member: 1, entry: entry(chain.keys) };
        chain.keys += 1;
        assert_eq!(chain.make(vec![keys]).0, 0.0);
        let removals = (last - last.min(48) / 4..=last).map(|member| Change::SetStake { member, stake: 0 });
        let admissions = (0..4).map(|_| chain.admit(100_000));
        let swings =
            [0, 1].map(|member| Change::SetStake { member, stake: stakes[0] * [3, 1][member as usize] / 2 });
        for change in Vec::from_iter(removals.chain(admissions).chain(swings)) {
            let (copied, changed) = chain.make(vec![change.clone()]);
            assert!(copied <= 3.0 * changed, "{copied} for {changed} among {}: {change:?}", stakes.len());
            assert!(a_stingy_two_fifths_keep(&chain.hands()) >= chain.code().needed());
        }
    }
}

/// Validators must agree on the table, and shards lie on disks for years.
#[test]
fn the_shards_and_their_table_are_pinned() {
    let mut chain = Changes::new(&[19, 20, 7, 31, 23]);
    let changes = vec![chain.admit(40), Change::SetStake { member: 1, stake: 0 }];
    chain.make(changes);
    let (_, leaves) = chain.code().encode(&Vec::from_iter((0..600_001_u32).map(|it| (it % 251) as u8)), 0);
    let pinned = Hash::of(&[&borsh::to_vec(&(leaves, chain.hands())).unwrap()]);
    assert_eq!(pinned.to_string(), "76eff3f86e8d4522687d52819aa4715096df47fe90010d7a313897a07da15f44");
}
