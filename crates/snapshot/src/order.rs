//! Puts a state's accounts in the order of their addresses.

use fixedbitset::FixedBitSet;
use tidewater_chain::{AccountNumber, Address, Listing};
use tidewater_ledger::{Difference, Snapshot};

/// A sort needs thrice the room of its result, so it takes the addresses in so many ranges, one after another.
const RANGES: usize = 8;

/// Of all its accounts.
pub(crate) fn by_address(state: &Snapshot) -> Vec<AccountNumber> {
    sorted(state, state.in_use(0..state.numbers()))
}

fn sorted(state: &Snapshot, accounts: impl Iterator<Item = Listing>) -> Vec<AccountNumber> {
    let mut ranges = vec![FixedBitSet::with_capacity(state.numbers() as usize); RANGES];
    for it in accounts {
        ranges[prefix(&it.address) as usize >> (u32::BITS - RANGES.ilog2())].insert(it.number as usize);
    }
    let mut order = Vec::with_capacity(ranges.iter().map(|range| range.count_ones(..)).sum());
    ranges.iter().for_each(|range| append_sorted(state, range, &mut order));
    order
}

fn prefix(address: &Address) -> u32 {
    u32::from_be_bytes(address.0.as_chunks().0[0])
}

pub(crate) fn address(state: &Snapshot, number: AccountNumber) -> Address {
    state.listings(&[number])[0].address
}

/// Sorts by each address's prefix, which fits one word with its number, and then settles the ties. Senders choose their
/// receivers, so all may tie: that costs about half as much again, and no more.
fn append_sorted(state: &Snapshot, range: &FixedBitSet, order: &mut Vec<AccountNumber>) {
    let mut keys = Vec::with_capacity(range.count_ones(..));
    state
        .each(range.ones().map(|number| number as AccountNumber))
        .for_each(|it| keys.push(u64::from(prefix(&it.address)) << 32 | u64::from(it.number)));
    keys.sort_unstable();
    for tie in keys.chunk_by(|one, other| one >> 32 == other >> 32) {
        let first = order.len();
        order.extend(tie.iter().map(|&key| key as AccountNumber));
        if tie.len() > 1 {
            order[first..].sort_by_cached_key(|&number| address(state, number));
        }
    }
}

/// The same for all its accounts, from the order of an `earlier` state. Only the newcomers are sorted.
pub(crate) fn updated(
    state: &Snapshot,
    earlier: &[AccountNumber],
    difference: &Difference,
) -> Vec<AccountNumber> {
    let sorted = sorted(state, state.each(difference.newcomers.iter().copied()));
    let mut order = Vec::with_capacity(earlier.len() + sorted.len());
    order.extend(earlier.iter().filter(|&&number| difference.has_stayed(number)));
    // From the back, so that each number moves once, and into room that is free by then.
    let mut end = order.len();
    order.resize(end + sorted.len(), 0);
    let step = (end / sorted.len().max(1)).max(1);
    for (newcomer, below) in state.each(sorted.iter().rev().copied()).zip((0..sorted.len()).rev()) {
        let place = place_among(&order[..end], step, |number| address(state, number) < newcomer.address);
        order.copy_within(place..end, place + below + 1);
        (order[place + below], end) = (newcomer.number, place);
    }
    order
}

/// How many of the `numbers` are below. That is likely to be all but about one `step` of them, so the search begins there.
fn place_among(
    numbers: &[AccountNumber],
    mut step: usize,
    is_below: impl Fn(AccountNumber) -> bool,
) -> usize {
    let (mut start, mut end) = (numbers.len().saturating_sub(step), numbers.len());
    while start > 0 && !is_below(numbers[start]) {
        (start, end, step) = (start.saturating_sub(2 * step), start, 2 * step);
    }
    start + numbers[start..end].partition_point(|&number| is_below(number))
}
