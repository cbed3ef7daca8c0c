//! The pace of a scrub, of shares or of whole blocks.

use std::time::Duration;

use tidewater_chain::Chain;

use crate::policy::{MOST_SCRUB_RATE, SCRUB_RATE, SCRUB_ROUND, time_for};

/// How long a scrub rests after it has read `bytes`, which are one of so many `steps` of its round. If it has time to spare,
/// that is its `leisure` at least.
pub fn scrub_rest(chain: &Chain, bytes: usize, steps: u64, leisure: Duration) -> Duration {
    let unhurried = time_for(bytes, SCRUB_RATE).max(leisure);
    unhurried
        .min(SCRUB_ROUND.div_f64(steps.max(1) as f64))
        .max(time_for(bytes, chain.scaled(MOST_SCRUB_RATE)))
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{DEFAULT_BLOCK_LIMIT, TRANSFER_BYTES};

    use super::*;

    /// A full block is the most that a slot adds to a log, or to anyone's shares.
    #[test]
    fn a_scrub_overtakes_a_chain_of_full_blocks() {
        const BLOCKS_A_DAY: u64 = 216_000;
        let chain = TestChain::new(&[1]).chain;
        for (age, most_days) in [(1, 15), (30, 9), (365, 66)] {
            let read_on = |day| {
                let rest = scrub_rest(
                    &chain,
                    DEFAULT_BLOCK_LIMIT * TRANSFER_BYTES,
                    day * BLOCKS_A_DAY,
                    Duration::ZERO,
                );
                Duration::from_secs(86_400).div_duration_f64(rest) as u64
            };
            let read: u64 = (age..age + most_days).map(read_on).sum();
            assert!(read >= (age + most_days) * BLOCKS_A_DAY, "it has not, on a chain of {age} days");
        }
    }
}
