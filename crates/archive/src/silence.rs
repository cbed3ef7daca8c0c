//! Excuses stake that has long been silent from storage, so that the others can go on dropping blocks.
//!
//! Each validator judges by itself who is silent, and adopts its part of their shards. Nothing rests on their agreeing: a copy goes only
//! when the shards that have just been read would decode with any 40% of the stake taken away, as those of 80% always do.

use std::collections::BTreeMap;

use tidewater_chain::{Committee, MAX_VALIDATORS, ValidatorId, ValidatorSet};
use tidewater_rotor::Time;

use crate::context::Context;
use crate::layout::{Adoptions, Layout};
use crate::policy::{DECODING_PERCENT, HOLDING_PERCENT, LINGER, MOST_EXCUSED_PERCENT};
use crate::poll::Poll;
use crate::{Code, Message, Run, ShareId};

pub(crate) struct Silence {
    /// When each peer last said anything, or was first listened for.
    heard_at: Vec<Option<Time>>,
    poll: Poll<()>,
    judge_at: Time,
}

impl Silence {
    pub(crate) fn new() -> Self {
        Self { heard_at: vec![None; MAX_VALIDATORS], poll: Poll::default(), judge_at: Time::ZERO }
    }

    pub(crate) fn on_heard(&mut self, now: Time, peer: ValidatorId) {
        self.heard_at[usize::from(peer)] = Some(now);
    }

    /// Asks after those who have been quiet for a while. Now and then it gives those who are excused: all who are silent, or none if
    /// they hold nothing up, or are so many that we may be the ones who are cut off.
    pub(crate) fn turn(&mut self, cx: &mut Context) -> Option<ValidatorSet> {
        let (terms, now) = (cx.terms, cx.now);
        Code::shards_needed(terms.latest())?;
        // Our clock may run 1% fast.
        let long = terms.chain.long_absence() * 101 / 100;
        let (committee, heard_at) = (&terms.latest().committee, &mut self.heard_at);
        let mut is_quiet = |id: ValidatorId, span| {
            id != terms.me && now >= *heard_at[usize::from(id)].get_or_insert(now) + span
        };
        self.poll.call(cx, committee.ids().filter(|&id| is_quiet(id, long / 2)), &Message::HowFar);
        (now >= self.judge_at).then(|| {
            self.judge_at = now + LINGER;
            let silent = ValidatorSet::from_iter(committee.ids().filter(|&id| is_quiet(id, long)));
            let stake = silent.iter().map(|id| committee.stake(id)).sum();
            let is_excused = committee.exceeds(stake, 100 - HOLDING_PERCENT)
                && !committee.exceeds(stake, MOST_EXCUSED_PERCENT);
            if is_excused { silent } else { ValidatorSet::default() }
        })
    }
}

/// Whether `member` has more stake than can be lost, so that its own shards are left and decode.
pub(crate) fn outlasts_alone(committee: &Committee, member: ValidatorId) -> bool {
    committee.exceeds(committee.stake(member), HOLDING_PERCENT - DECODING_PERCENT)
}

/// Whether these `holders` could decode without any of them who have 40% of the stake. Each has what is due to it, and its extras.
///
/// Two who have one shard split its credit, so more shards can give a lower bound. A bound for some of them holds for all. So it is
/// also worked out for each holder's part of the `adoptions` alone, which neither an earlier silence nor a liar can lower.
pub(crate) fn outlasts_losses(
    layout: &Layout,
    adoptions: &Adoptions,
    holders: &BTreeMap<ValidatorId, &[Run]>,
) -> bool {
    let table = layout.table(0);
    let due = table.iter().copied().filter(|it| holders.contains_key(&it.0));
    [true, false].into_iter().any(|is_part_only| {
        let extras = holders.iter().flat_map(|(&id, runs)| {
            let counts =
                |shard: &ShareId| !is_part_only || adoptions.get(&id).is_some_and(|it| it.contains(shard));
            let runs = Run::covering(runs.iter().flat_map(|it| it.shares()).filter(counts));
            runs.into_iter().map(move |run| (id, run))
        });
        let held = Vec::from_iter(due.clone().chain(extras));
        // They are a whole number, so half a shard covers all rounding.
        least_left(layout.latest().1, layout.code.shares(), &held) > layout.code.needed() as f64 - 0.5
    })
}

/// A lower bound on the distinct ones among so many `shards` that are `held` by those who are left after such a loss.
///
/// Each shard is credited to its holders by stake, so no set has more credit than shards, and a small liar who claims them all takes
/// little from the others. The poorest stake is what is left, the last holder's in part.
fn least_left(committee: &Committee, shards: usize, held: &[(ValidatorId, Run)]) -> f64 {
    let held = held.iter().filter(|it| committee.contains(it.0));
    let ends = |run: Run| (usize::from(run.shares().start), usize::from(run.shares().end));
    let mut steps = vec![0_i128; shards + 1];
    for &(id, run) in held.clone() {
        steps[ends(run).0] += i128::from(committee.stake(id));
        steps[ends(run).1] -= i128::from(committee.stake(id));
    }
    // Sums of whole numbers, for a difference of two floating sums could lose a whale's credit beside a speck's.
    const UNIT: u128 = 1 << 100;
    let (mut stake, mut below) = (0, vec![0_u128]);
    for (shard, step) in steps.into_iter().enumerate() {
        stake += step;
        below.push(below[shard] + UNIT.checked_div(stake as u128).unwrap_or(0));
    }
    let mut credits = BTreeMap::<ValidatorId, u128>::new();
    held.for_each(|&(id, run)| *credits.entry(id).or_default() += below[ends(run).1] - below[ends(run).0]);
    let mut holders = Vec::from_iter(credits.into_iter().map(|(id, credit)| (credit, committee.stake(id))));
    holders.sort_unstable();
    let lost = u128::from(committee.total()) * u128::from(HOLDING_PERCENT - DECODING_PERCENT) / 100;
    let mut left = holders.iter().map(|it| it.1).sum::<u64>().saturating_sub(lost as u64);
    let credit_of = |(credit, stake): (u128, u64)| {
        let taken = stake.min(left);
        left -= taken;
        credit as f64 / UNIT as f64 * taken as f64
    };
    holders.into_iter().map(credit_of).sum()
}
