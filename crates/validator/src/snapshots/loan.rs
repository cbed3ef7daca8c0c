//! Keeps one large snapshot beyond the shelf, while a peer is fetching it.

use std::sync::Arc;

use tidewater_chain::{Height, Manifest};
use tidewater_snapshot::Image;

use crate::Time;
use crate::context::Context;
use crate::policy::snapshots::STALLS_FOR_A_LOAN;

/// A fetch may take so many times as long as it should. A busy minute must not cost a joiner all that it has.
const SLOWEST_FETCH: Height = 4;

/// A loan ends once the ledger has spent this much memory on keeping it as it was. At 48,000 transfers a second that takes about
/// as long as 200 million accounts take to fetch.
const MAX_UPKEEP_BYTES: usize = 3 << 29;

/// How many blocks pass while a snapshot is fetched, if that is more than it spends on the shelf.
pub(super) fn loan_blocks(cx: &Context, manifest: &Manifest) -> Option<Height> {
    let rules = cx.chain.rules_at(manifest.header.height);
    Some(rules.slots_in(manifest.time_to_fetch())).filter(|&blocks| blocks > 2 * rules.snapshot_blocks())
}

/// For how many blocks after its own such a snapshot is kept at most.
pub(super) fn kept_blocks(cx: &Context, manifest: &Manifest) -> Option<Height> {
    Some(loan_blocks(cx, manifest)? * SLOWEST_FETCH)
}

#[derive(Default)]
pub(super) struct Loan {
    image: Option<Arc<Image>>,
    /// When each snapshot that we hold was last asked for.
    wanted_at: Vec<(Height, Time)>,
}

impl Loan {
    pub(super) fn image(&self) -> Option<&Image> {
        self.image.as_deref()
    }

    /// A peer asks for a part of the snapshot at `height`, which we hold.
    pub(super) fn on_wanted(&mut self, now: Time, height: Height) {
        self.wanted_at.retain(|it| it.0 != height);
        self.wanted_at.push((height, now));
    }

    /// Takes the images that are `leaving` the shelf at the height `tip`, and returns those to free. A loan that runs comes first.
    pub(super) fn review(&mut self, cx: &Context, tip: Height, leaving: Vec<Arc<Image>>) -> Vec<Arc<Image>> {
        self.wanted_at.retain(|it| cx.now < it.1 + cx.timing.stall * STALLS_FOR_A_LOAN);
        let is_due = |image: &Arc<Image>| {
            self.wanted_at.iter().any(|it| it.0 == image.height())
                && image.upkeep_bytes() <= MAX_UPKEEP_BYTES
                && kept_blocks(cx, &image.manifest()).is_some_and(|blocks| tip < image.height() + blocks)
        };
        let mut images = Vec::from_iter(self.image.take().into_iter().chain(leaving));
        self.image = images.iter().position(is_due).map(|place| images.remove(place));
        images
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Accounts, Address, Allocation, Block, Chain, Genesis, Hash};
    use tidewater_ledger::Ledger;

    use super::*;
    use crate::testing::Bench;

    /// Snapshots 1 and 2 of so many accounts leave the shelf in turn. Before each of these heights some are asked for, so many
    /// seconds earlier. Gives the one that is lent after each.
    fn lent(accounts: u32, reviews: &[(Height, &[Height], u64)]) -> Vec<Option<Height>> {
        let idle = |it: u32| Allocation { address: Address(Hash::of(&[&it.to_le_bytes()]).0), balance: 1 };
        let allocations = Vec::from_iter((0..accounts).map(idle));
        let mut genesis: Genesis = TestChain::new(&[1; 5]).chain.genesis().clone();
        genesis.accounts = Accounts::of(allocations.iter().copied()).unwrap();
        (genesis.parameters.slot_ms, genesis.parameters.replay_window) = (50, 8);
        let mut bench =
            Bench::of(TestChain { chain: Chain::reopen(genesis).unwrap().into(), allocations }, 0);
        let mut ledger = Ledger::genesis(&bench.cx.chain, bench.test.allocations.clone(), 0).unwrap();
        let (chain_id, mut loan) = (bench.cx.chain.id(), Loan::default());
        let mut images = (1..=2).map(|slot| {
            ledger.finalize(&Block::seal(&chain_id, slot, ledger.tip(), 1, Default::default())).unwrap();
            Arc::new(Image::new(ledger.snapshot()))
        });
        let review = |&(tip, wanted, seconds): &(Height, &[Height], u64)| {
            wanted.iter().for_each(|&height| loan.on_wanted(bench.cx.now, height));
            bench.wait(Duration::from_secs(seconds));
            loan.review(&bench.cx, tip, Vec::from_iter(images.next()));
            loan.image().map(Image::height)
        };
        reviews.iter().map(review).collect()
    }

    /// They take 10 slots to fetch.
    const MANY: u32 = 101_000;

    #[test]
    fn a_snapshot_is_lent_only_if_it_is_large_and_asked_for_and_only_for_its_time() {
        assert_eq!(lent(MANY, &[(9, &[1], 1), (40, &[1], 1), (41, &[1], 1)]), [Some(1), Some(1), None]);
        assert_eq!(lent(MANY, &[(9, &[1], 1), (10, &[], 30)]), [Some(1), None]);
        assert_eq!(lent(MANY, &[(9, &[], 1), (10, &[2], 1)]), [None, Some(2)]);
        assert_eq!(lent(MANY / 2, &[(9, &[1], 1)]), [None]);
    }

    /// A known issue, and the price of a bound on memory.
    #[test]
    #[should_panic(expected = "the second joiner must begin again")]
    fn a_second_large_snapshot_is_lent_beside_the_first() {
        let lent = lent(MANY, &[(9, &[1], 1), (10, &[1, 2], 1), (11, &[2], 30), (12, &[2], 1)]);
        assert_eq!(lent[..2], [Some(1); 2]);
        assert!(lent[3] == Some(2), "the second joiner must begin again");
    }
}
