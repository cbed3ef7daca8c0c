//! The way in for a fuzzer.

use std::fs;
use std::path::Path;

use tidewater_chain::{Address, Chain, Hash};

use super::journal::{Journal, State, Step, checksum, step_path};
use super::plan::{Order, PayoutId, Plan, encode};

const ROWS: usize = 4;
/// It stands between two steps of an input.
const SEPARATOR: u8 = b'|';

fn order() -> Order {
    Order::new(Hash::ZERO, Address([1; 32]), &[])
}

/// Reads `bytes` as an id, and as the steps of a journal in the empty `folder`. Says whether either took them.
///
/// A fuzzer would never guess a checksum, so each step gets the right one.
pub fn fuzz(bytes: &[u8], folder: &Path, chain: &Chain) -> bool {
    if let Ok(Ok(id)) = str::from_utf8(bytes).map(str::parse::<PayoutId>) {
        assert_eq!(id.to_string().parse(), Ok(id));
        return true;
    }
    (0..).zip(bytes.split(|&it| it == SEPARATOR)).fold(Hash::ZERO, |before, (step, body)| {
        let sum = checksum(before, step, body);
        fs::write(step_path(folder, step), [&sum.0, body].concat()).expect("there is room for a step");
        sum
    });
    let Ok(Some(plan)) = Journal::plan_in(folder, &order()) else { return false };
    let Ok(journal) = Journal::read(folder, plan, ROWS) else { return false };
    assert!(journal.searched(false) >= journal.searched(true) && plan.searched(chain) <= plan.begun);
    let is_any_paid = journal.states().iter().any(|it| matches!(it, State::Paid { .. }));
    assert_eq!(journal.check_receipts().is_err(), is_any_paid, "it has no receipts");
    true
}

/// An id and a journal to start from.
pub fn seeds() -> Vec<Vec<u8>> {
    let id = PayoutId::new(&order(), 7, 150, 1);
    let paid = State::Paid { expires: 150, height: 9, step: 2, line: 1 };
    let changes =
        [vec![(0, State::Signed(150)), (3, State::Signed(150))], vec![(0, paid), (3, State::Expired(150))]];
    let [signed, settled] = changes.map(|changes| encode(&Step { disowned: 0, changes, searched: Some(8) }));
    let plan = encode(&Plan::new(order(), id).expect("the id is this order's"));
    vec![id.to_string().into_bytes(), [plan, signed, settled].join(&SEPARATOR)]
}
