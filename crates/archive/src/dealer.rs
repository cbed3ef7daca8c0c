//! Who keeps which shares of an epoch's volumes, in that epoch and in each later one. It follows from the epochs alone.
//!
//! A shard has room for so much stake, and each member **claims** room for its own in the shards that it keeps. The claims of any
//! 40% of the stake then fill more shards than decode. A seventh of all room is left over, so that most changes of stake fit in the
//! shards that a member has, and a newcomer takes shards in which nobody has a claim. `journal/fixed-shards.md` has the options.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use tidewater_chain::{Chain, Committee, Epoch, EpochNumber, MemberNumber, ValidatorId};

use crate::policy::{DECODING_PERCENT, SHARDS_PER_NEEDED};
use crate::{Code, Run, ShareId};

/// Each keeper with each run of shares that it keeps.
pub type Table = Vec<(ValidatorId, Run)>;

/// The room in one shard.
const ROOM: u64 = 1 << 32;
/// Claims may fall short, in all, by the needed shards over this, and are that much larger for it. Otherwise a crowd of equal members
/// would each need one more shard at the same slight change.
const SLACK_DIVISOR: u64 = 32;
/// A member passes on unclaimed shards beyond this much of what it needs.
const MOST_KEPT_PERCENT: u64 = 175;

/// Works the tables out, and remembers them.
#[derive(Default)]
pub struct Dealer {
    /// All epochs whose volumes need the same number of shards share one series, so by that number.
    series: BTreeMap<usize, Series>,
}

struct Series {
    first: EpochNumber,
    tables: Vec<Arc<Table>>,
    /// As of the last table.
    hands: BTreeMap<MemberNumber, Hand>,
}

impl Dealer {
    /// Who keeps what, in the epoch of the `keepers`, of the volumes that were `coded` in that epoch or an earlier one.
    pub fn table(&mut self, chain: &Chain, coded: &Epoch, keepers: &Epoch) -> Arc<Table> {
        let Some(needed) = Code::shards_needed(coded) else {
            return Arc::new(overlaps(&coded.committee, &keepers.committee));
        };
        let series = self.series.entry(needed).or_insert_with(|| {
            let first = chain.epochs().find(|it| Code::shards_needed(it) == Some(needed)).unwrap_or(coded);
            Series { first: first.number, tables: Vec::new(), hands: BTreeMap::new() }
        });
        for number in series.first + series.tables.len() as EpochNumber..=keepers.number {
            let committee = &chain.epoch(number.into()).expect("a chain forgets no epoch").committee;
            series.hands = deal(std::mem::take(&mut series.hands), committee, needed);
            series.tables.push(Arc::new(series.hands.values().flat_map(Hand::entries).collect()));
        }
        series.tables[(keepers.number - series.first) as usize].clone()
    }
}

/// The rule for volumes from before protocol 3, which have one share for each member of the committee that they were `coded` for.
///
/// Lay both committees along the line from 0 to 1, by stake and in the order of member numbers. A keeper has every share that its
/// stretch overlaps, so the shares of any 40% cover 40% of the line.
pub(crate) fn overlaps(coded: &Committee, keepers: &Committee) -> Table {
    fn ends(of: &Committee, scale: u64) -> impl Iterator<Item = (ValidatorId, u128)> {
        of.by_member().scan(0, move |end, id| {
            *end += u128::from(of.stake(id)) * u128::from(scale);
            Some((id, *end))
        })
    }
    let (mut shares, mut stretches) =
        (ends(coded, keepers.total()).peekable(), ends(keepers, coded.total()).peekable());
    let mut table = Vec::new();
    while let Some((&(keeper, keeper_end), &(share, share_end))) = stretches.peek().zip(shares.peek()) {
        table.push((keeper, Run::one(share)));
        stretches.next_if(|_| keeper_end <= share_end);
        shares.next_if(|_| share_end <= keeper_end);
    }
    table
}

/// One member's shards.
#[derive(Default)]
struct Hand {
    keeper: ValidatorId,
    is_new: bool,
    /// The room that its stake needs, and how much of that it has not claimed.
    need: u64,
    lack: u64,
    /// Each with its claim there, the longest kept first.
    shards: Vec<(ShareId, u64)>,
}

impl Hand {
    fn entries(&self) -> impl Iterator<Item = (ValidatorId, Run)> {
        let mut shards = Vec::from_iter(self.shards.iter().map(|it| it.0));
        shards.sort_unstable();
        Run::covering(shards).into_iter().map(|run| (self.keeper, run))
    }

    /// What it would keep with so many `more`, for its stake.
    fn wealth(&self, more: usize) -> u128 {
        (((self.shards.len() + more) as u128) << 96) / u128::from(self.need)
    }

    /// Claims what it lacks of the `free` room in its shards.
    fn claim(&mut self, free: &mut [u64]) {
        for (shard, claim) in &mut self.shards {
            let more = self.lack.min(free[usize::from(*shard)]);
            (*claim, self.lack) = (*claim + more, self.lack - more);
            free[usize::from(*shard)] -= more;
        }
    }

    /// Gives up the last shard in which it has no claim.
    fn spare(&mut self) -> Option<ShareId> {
        Some(self.shards.remove(self.shards.iter().rposition(|it| it.1 == 0)?).0)
    }
}

/// The hands of a `committee`, from those `before`. Any `needed` shards decode.
fn deal(
    mut before: BTreeMap<MemberNumber, Hand>,
    committee: &Committee,
    needed: usize,
) -> BTreeMap<MemberNumber, Hand> {
    let slack = needed as u64 * ROOM / SLACK_DIVISOR;
    let all_need = u128::from(needed as u64 * ROOM + slack) * 100;
    let member = |keeper| committee.member(keeper).expect("it is a member");
    let mut hands = Vec::from_iter(committee.by_member().map(|keeper| {
        let need = (all_need * u128::from(committee.stake(keeper)))
            .div_ceil(u128::from(committee.total()) * u128::from(DECODING_PERCENT)) as u64;
        let shards = before.remove(&member(keeper)).unwrap_or_default().shards;
        Hand { keeper, is_new: shards.is_empty(), need, lack: need, shards }
    }));
    let mut free = vec![ROOM; needed * SHARDS_PER_NEEDED];
    let unkept = renew_claims(&mut hands, &mut free);
    pass_on(&mut hands, unkept);
    hands.iter_mut().for_each(|hand| hand.claim(&mut free));
    mend(&mut hands, &mut free, slack);
    hands.into_iter().map(|hand| (member(hand.keeper), hand)).collect()
}

/// Fits each member's claims to its new stake, within the shards that it has. Gives those that nobody keeps any more.
fn renew_claims(hands: &mut [Hand], free: &mut [u64]) -> Vec<ShareId> {
    let mut keepers = vec![0_u16; free.len()];
    hands.iter().flat_map(|it| &it.shards).for_each(|it| keepers[usize::from(it.0)] += 1);
    for hand in hands {
        hand.shards.sort_by_key(|it| keepers[usize::from(it.0)] > 1);
        hand.shards.retain_mut(|(shard, claim)| {
            let (keepers, free) = (&mut keepers[usize::from(*shard)], &mut free[usize::from(*shard)]);
            *claim = hand.lack.min(if *keepers == 1 { *free } else { *claim });
            (hand.lack, *free) = (hand.lack - *claim, *free - *claim);
            let is_needless = *claim == 0 && *keepers > 1;
            *keepers -= u16::from(is_needless);
            !is_needless
        });
        while hand.shards.len() as u64 > (hand.need * MOST_KEPT_PERCENT).div_ceil(100 * ROOM)
            && let Some(shard) = hand.spare()
        {
            keepers[usize::from(shard)] = 0;
        }
    }
    (0..).zip(keepers).filter(|it| it.1 == 0).map(|it| it.0).collect()
}

/// Gives each of the `unkept` shards to whoever has the fewest for its stake, and consecutive ones to the same.
fn pass_on(hands: &mut [Hand], unkept: Vec<ShareId>) {
    let (mut gains, mut unkept) = (vec![0; hands.len()], unkept.into_iter());
    let rank = |place: usize, gain| Reverse((hands[place].wealth(gain), Reverse(hands[place].need), place));
    let mut poorest = BinaryHeap::from_iter((0..hands.len()).map(|place| rank(place, 0)));
    for _ in 0..unkept.len() {
        let Reverse((.., place)) = poorest.pop().expect("a committee has members");
        gains[place] += 1;
        poorest.push(rank(place, gains[place]));
    }
    for (hand, gain) in hands.iter_mut().zip(gains) {
        hand.shards.extend(unkept.by_ref().take(gain).map(|shard| (shard, 0)));
    }
}

/// Finds room for newcomers, and for whoever lacks most while all lack more than the `slack`. An unclaimed shard moves from whoever has
/// the most for its stake. Only when there is none does a shard get a second keeper, as it must once the committee outgrows the code.
fn mend(hands: &mut [Hand], free: &mut [u64], slack: u64) {
    let mut lack: u64 = hands.iter().map(|it| it.lack).sum();
    let mut short =
        BinaryHeap::from_iter(hands.iter().zip(0..).map(|(it, place)| (it.is_new, it.lack, place)));
    let mut richest = BinaryHeap::from_iter(hands.iter().zip(0..).map(|(it, place)| (it.wealth(0), place)));
    while let Some((is_new, lacks, place)) = short.pop()
        && (is_new || lack > slack)
    {
        if lacks == 0 {
            continue;
        }
        let mut givers = std::iter::from_fn(|| richest.pop().map(|it| it.1));
        let shard = match givers.find_map(|giver: usize| Some((giver, hands[giver].spare()?))) {
            Some((giver, shard)) => {
                richest.push((hands[giver].wealth(0), giver));
                shard
            }
            None => (0..).zip(&*free).max_by_key(|it| it.1).expect("there are shards").0,
        };
        let hand: &mut Hand = &mut hands[place];
        let claim = lacks.min(free[usize::from(shard)]);
        hand.shards.push((shard, claim));
        (hand.lack, lack) = (lacks - claim, lack - claim);
        free[usize::from(shard)] -= claim;
        short.push((is_new, hand.lack, place));
    }
}
