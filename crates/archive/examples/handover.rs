//! Prints what each kind of change moves among 1,200 validators, for a year of full blocks. It adds up the cells that the archive's
//! own code assigns, without their catalogues.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_archive::{Code, overlaps};
use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::{Change, DEFAULT_BLOCK_LIMIT, Member, PROTOCOL, Parameter, TRANSFER_BYTES};

const VALIDATORS: u16 = 1_200;
const BLOCKS_A_YEAR: f64 = 365.0 * 216_000.0;
/// A block, with 8 bytes of index for each transfer.
const STRIPE_BYTES: usize = DEFAULT_BLOCK_LIMIT * (TRANSFER_BYTES + 8);

fn main() {
    println!("stakes   change              copiers  copied TB  most by one  kept TB before, after");
    for exponent in [0.0, 0.5, 1.0] {
        let stakes =
            Vec::from_iter((1..=VALIDATORS).map(|rank| (1e9 / f64::from(rank).powf(exponent)) as u64));
        let (test, mean) = (TestChain::new(&stakes), stakes.iter().sum::<u64>() / u64::from(VALIDATORS));
        let admit =
            |count| (0..count).map(|it| Change::Admit(Member { stake: mean, entry: entry(VALIDATORS + it) }));
        let remove = |member| Change::SetStake { member, stake: 0 };
        let cases = [
            ("admit one", admit(1).collect()),
            ("remove one", vec![remove(600)]),
            ("replace a key", vec![Change::ReplaceKeys { member: 600, entry: entry(VALIDATORS) }]),
            ("replace a tenth", (5..1_200).step_by(10).map(remove).chain(admit(120)).collect()),
        ];
        for (name, mut changes) in cases {
            changes.push(Change::Set(Parameter::Protocol(PROTOCOL)));
            let preview = test.propose(changes).preview(&test.chain).expect("the proposal is sound");
            let (code, kept) = (Code::new(&preview.present), overlaps(&preview.present, &preview.coming));
            let terabytes = |share| code.cell_bytes(share, STRIPE_BYTES) as f64 * BLOCKS_A_YEAR / 1e12;
            let mut copied = BTreeMap::<_, f64>::new();
            for &(keeper, share) in kept.iter().filter(|(keeper, share)| keeper != share) {
                *copied.entry(keeper).or_default() += terabytes(share);
            }
            println!(
                "1/k^{exponent:<4} {name:<20}{:>7}{:>11.1}{:>13.1}{:>16.0}{:>7.0}",
                copied.len(),
                copied.values().sum::<f64>(),
                copied.values().copied().fold(0.0, f64::max),
                BTreeSet::from_iter(kept.iter().map(|it| it.1)).into_iter().map(terabytes).sum::<f64>(),
                kept.iter().map(|it| terabytes(it.1)).sum::<f64>(),
            );
        }
    }
}
