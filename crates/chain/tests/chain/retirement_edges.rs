//! Stakes on both sides of the very unit at which a committee is overturned. Every reader must draw that line in the same place.

use serde_json::{Value, json};
use tidewater_chain::testing::TestChain;
use tidewater_chain::*;

/// Whether the founders are overturned once they have these stakes, of which 0 removes one.
fn overturns(test: &TestChain, stakes: &[Stake]) -> bool {
    let set = (0..).zip(stakes).map(|(member, &stake)| Change::SetStake { member, stake });
    let proposal = test.propose(set.chain([Change::Set(Parameter::Protocol(2))]).collect());
    let Preview { present, coming, .. } = proposal.preview(&test.chain).unwrap();
    present.is_overturned_by(&coming)
}

fn retires(before: &[Stake], after: &[Stake]) -> bool {
    let test = TestChain::new(before);
    let set = (0..).zip(after).map(|(member, &stake)| Change::SetStake { member, stake });
    let present = test.change(set.chain([Change::Set(Parameter::Protocol(2))]).collect());
    test.chain.is_retired_by(test.chain.epoch_at(0), present)
}

/// The stakes at first, and then those of all but the last, whose own rises until the rest are too light.
const CASES: [(&[Stake], &[Stake]); 8] = [
    (&[100, 100, 100, 100], &[100, 100, 100]),
    (&[30, 25, 20, 11, 5, 4, 2], &[37, 90, 23, 11, 50, 1]),
    (&[30, 25, 20, 11, 5, 4, 2], &[0, 90, 73, 41, 9, 1]),
    (&[35, 30, 30, 5], &[0, 1_000, 1_000]),
    (&[997, 991, 983, 977, 3], &[100_003, 150_007, 900_001, 301_009]),
    (&[7, 3, 1], &[1_000_003, 999_983]),
    (&[1 << 50, (1 << 50) + 1, (1 << 49) - 1, 1 << 48], &[(1 << 47) + 3, (1 << 47) + 4, (1 << 46) - 7]),
    (&[(1 << 51) - 1, (1 << 51) - 3, 1 << 50, 5], &[3, (1 << 48) + 1, 1 << 47]),
];

pub(crate) fn vectors() -> Value {
    let edge = |(before, others): (&[Stake], &[Stake])| {
        let test = TestChain::new(before);
        let with = |last| [others, &[last]].concat();
        let (mut stands, mut falls) = (1, 1 << 52);
        while falls - stands > 1 {
            let middle = Stake::midpoint(stands, falls);
            *(if overturns(&test, &with(middle)) { &mut falls } else { &mut stands }) = middle;
        }
        assert_eq!(
            [stands, falls].map(|it| overturns(&test, &with(it))),
            [false, true],
            "{before:?} {others:?}"
        );
        [(before.to_vec(), with(stands), false), (before.to_vec(), with(falls), true)]
    };
    let by_leaving = [[200, 200, 200, 200, 200], [201, 200, 200, 200, 199]].map(|before| {
        let after = [&[0, 0], &before[2..]].concat();
        (before.to_vec(), after.clone(), overturns(&TestChain::new(&before), &after))
    });
    let slight = [[200; 5], [200, 200, 200, 200, 201], [200, 200, 200, 200, 0]];
    let slight =
        slight.map(|after| (vec![200; 5], after.to_vec(), overturns(&TestChain::new(&[200; 5]), &after)));
    let cases = slight.into_iter().chain(by_leaving).chain(CASES.into_iter().flat_map(edge));
    cases
        .map(|(before, after, overturned)| {
            json!({ "before": before, "after": after, "retired": retires(&before, &after), "overturned": overturned })
        })
        .collect()
}
