//! Puts a state's accounts in the order of their addresses.

use fixedbitset::FixedBitSet;
use tidewater_chain::{AccountNumber, Address};
use tidewater_ledger::{Difference, Frozen};

/// A merge reads one address in so many, and the others only if a newcomer falls among them.
const MERGE_STEP: usize = 128;

/// A sort needs thrice the room of its result, so it takes the addresses in so many ranges, one after another.
const RANGES: usize = 8;

pub(crate) fn by_address(state: &Frozen, numbers: impl Iterator<Item = AccountNumber>) -> Vec<AccountNumber> {
    let mut ranges = vec![FixedBitSet::with_capacity(state.balances.len()); RANGES];
    for (prefix, number) in prefixes(state, numbers) {
        ranges[prefix as usize >> (u32::BITS - RANGES.ilog2())].insert(number as usize);
    }
    let mut order = Vec::with_capacity(ranges.iter().map(|range| range.count_ones(..)).sum());
    ranges.iter().for_each(|range| append_sorted(state, range, &mut order));
    order
}

/// Each number, after the first four bytes of its address.
fn prefixes(
    state: &Frozen,
    mut numbers: impl Iterator<Item = AccountNumber>,
) -> impl Iterator<Item = (u32, AccountNumber)> {
    let batches = std::iter::repeat_with(move || Vec::from_iter(numbers.by_ref().take(1 << 10)));
    let prefix = |address: Address| u32::from_be_bytes(address.0.as_chunks().0[0]);
    batches
        .take_while(|batch| !batch.is_empty())
        .flat_map(move |batch| state.addresses(&batch).into_iter().map(prefix).zip(batch))
}

/// Sorts by each address's prefix, which fits one word with its number, and then settles the ties. Senders choose their
/// receivers, so all may tie: that costs about half as much again, and no more.
fn append_sorted(state: &Frozen, range: &FixedBitSet, order: &mut Vec<AccountNumber>) {
    let mut keys = Vec::with_capacity(range.count_ones(..));
    prefixes(state, range.ones().map(|number| number as AccountNumber))
        .for_each(|(prefix, number)| keys.push(u64::from(prefix) << 32 | u64::from(number)));
    keys.sort_unstable();
    for tie in keys.chunk_by(|one, other| one >> 32 == other >> 32) {
        let first = order.len();
        order.extend(tie.iter().map(|&key| key as AccountNumber));
        if tie.len() > 1 {
            order[first..].sort_by_cached_key(|&number| state.address(number));
        }
    }
}

/// The same for all its accounts, from the order of an `earlier` state. Only the newcomers are sorted.
pub(crate) fn updated(
    state: &Frozen,
    earlier: &[AccountNumber],
    difference: &Difference,
) -> Vec<AccountNumber> {
    let sorted = by_address(state, difference.newcomers.iter().copied());
    let with_addresses = |numbers| state.addresses(numbers).into_iter().zip(numbers);
    let mut newcomers = sorted.chunks(MERGE_STEP).flat_map(with_addresses).peekable();
    let (mut order, mut stayed) = (Vec::with_capacity(earlier.len() + sorted.len()), Vec::new());
    for numbers in earlier.chunks(MERGE_STEP) {
        stayed.clear();
        stayed.extend(numbers.iter().filter(|&&number| difference.has_stayed(number)));
        if newcomers.peek().zip(stayed.last()).is_none_or(|((next, _), &last)| *next > state.address(last)) {
            order.extend_from_slice(&stayed);
            continue;
        }
        for (address, &number) in state.addresses(&stayed).into_iter().zip(&stayed) {
            while let Some((_, &newcomer)) = newcomers.next_if(|(next, _)| *next < address) {
                order.push(newcomer);
            }
            order.push(number);
        }
    }
    order.extend(newcomers.map(|(_, &number)| number));
    order
}
