//! Puts a state's accounts in the order of their addresses.

use tidewater_chain::{AccountNumber, Address};
use tidewater_ledger::{Difference, Frozen};

/// A merge reads one address in so many, and the others only if a newcomer falls among them.
const MERGE_STEP: usize = 128;

/// Sorts by the first four bytes of each address, which fit one word with its number, and then settles the ties. Senders
/// choose their receivers, so all may tie: that costs about half as much again, and no more.
pub(crate) fn by_address(state: &Frozen, mut order: Vec<AccountNumber>) -> Vec<AccountNumber> {
    let mut keys = Vec::with_capacity(order.len());
    for numbers in order.chunks(1 << 10) {
        let prefix = |address: Address| u64::from(u32::from_be_bytes(address.0.as_chunks().0[0]));
        let key = |(address, &number)| prefix(address) << 32 | u64::from(number);
        keys.extend(state.addresses(numbers).into_iter().zip(numbers).map(key));
    }
    keys.sort_unstable();
    order.clear();
    for tie in keys.chunk_by(|one, other| one >> 32 == other >> 32) {
        let first = order.len();
        order.extend(tie.iter().map(|&key| key as AccountNumber));
        if tie.len() > 1 {
            order[first..].sort_by_cached_key(|&number| state.address(number));
        }
    }
    order
}

/// The same for all its accounts, from the order of an `earlier` state. Only the newcomers are sorted.
pub(crate) fn updated(
    state: &Frozen,
    earlier: &[AccountNumber],
    difference: &Difference,
) -> Vec<AccountNumber> {
    let sorted = by_address(state, difference.newcomers.clone());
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
