//! Prints what each kind of change moves among 1,200 validators, for a year of full blocks that were archived under protocol 2 or 3.
//! It adds up the cells that the archive's own code assigns, without their catalogues.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_archive::{Code, Dealer};
use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::{Chain, Change, DEFAULT_BLOCK_LIMIT, Member, TRANSFER_BYTES};

const VALIDATORS: u16 = 1_200;
const BLOCKS_A_YEAR: f64 = 365.0 * 216_000.0;
/// A block, with 8 bytes of index for each transfer.
const STRIPE_BYTES: usize = DEFAULT_BLOCK_LIMIT * (TRANSFER_BYTES + 8);

fn main() {
    println!("protocol stakes   change              copiers  copied TB  most by one  kept TB before, after");
    for (protocol, exponent) in [2, 3].into_iter().flat_map(|it| [(it, 0.0), (it, 0.5), (it, 1.0)]) {
        let stakes =
            Vec::from_iter((1..=VALIDATORS).map(|rank| (1e9 / f64::from(rank).powf(exponent)) as u64));
        let mut test = TestChain::new(&stakes);
        let mut genesis = test.chain.genesis().clone();
        genesis.protocol = protocol;
        let mean = stakes.iter().sum::<u64>() / u64::from(VALIDATORS);
        let admit =
            |count| (0..count).map(|it| Change::Admit(Member { stake: mean, entry: entry(VALIDATORS + it) }));
        let remove = |member| Change::SetStake { member, stake: 0 };
        let drift = |member: u32| Change::SetStake {
            member,
            stake: stakes[member as usize] * [110, 90][member as usize % 2] / 100,
        };
        let cases = [
            ("one stake by 1", vec![Change::SetStake { member: 0, stake: stakes[0] + 1 }]),
            ("a third by 10%", (0..1_200).step_by(3).map(drift).collect()),
            ("admit one", admit(1).collect()),
            ("remove one", vec![remove(600)]),
            ("replace a key", vec![Change::ReplaceKeys { member: 600, entry: entry(VALIDATORS) }]),
            ("replace a tenth", (5..1_200).step_by(10).map(remove).chain(admit(120)).collect()),
        ];
        for (name, changes) in cases {
            test.chain = Arc::new(Chain::reopen(genesis.clone()).expect("the genesis is sound"));
            let proof = test.announce(test.approve(test.propose(changes)), 1, 1);
            test.chain.extend(proof).expect("all approve");
            let (chain, coded) = (&test.chain, test.chain.epoch(0).expect("it is the first"));
            let [before, after] = [coded, chain.latest_epoch()].map(|keepers| {
                let table = Dealer::default().table(chain, coded, keepers);
                BTreeSet::from_iter(table.iter().flat_map(|&(id, run)| run.shares().map(move |it| (id, it))))
            });
            let code = Code::of(coded);
            let terabytes = |it: &(_, _)| code.cell_bytes(it.1, STRIPE_BYTES) as f64 * BLOCKS_A_YEAR / 1e12;
            let mut copied = BTreeMap::<_, f64>::new();
            after.difference(&before).for_each(|it| *copied.entry(it.0).or_default() += terabytes(it));
            println!(
                "{protocol:<9}1/k^{exponent:<4} {name:<20}{:>7}{:>11.1}{:>13.1}{:>16.0}{:>7.0}",
                copied.len(),
                copied.values().fold(0.0, |sum, it| sum + it),
                copied.values().copied().fold(0.0, f64::max),
                before.iter().map(terabytes).sum::<f64>(),
                after.iter().map(terabytes).sum::<f64>(),
            );
        }
    }
}
