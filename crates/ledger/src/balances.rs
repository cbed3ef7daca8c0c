//! The final balances by account number, in chunks that are copied on write.

use std::sync::Arc;

use crate::accounts::Number;

const CHUNK: usize = 1 << 12;

#[derive(Debug, Clone, Default)]
pub(crate) struct Balances(Vec<Arc<Vec<u64>>>);

impl Balances {
    pub(crate) fn get(&self, number: Number) -> u64 {
        self.0[number as usize / CHUNK][number as usize % CHUNK]
    }

    /// Sets balances. A number that is new must be the next one.
    pub(crate) fn write(&mut self, changes: impl IntoIterator<Item = (Number, u64)>) {
        for (number, balance) in changes {
            if number as usize / CHUNK == self.0.len() {
                self.0.push(Arc::default());
            }
            let chunk = Arc::make_mut(&mut self.0[number as usize / CHUNK]);
            match chunk.get_mut(number as usize % CHUNK) {
                Some(cell) => *cell = balance,
                None => chunk.push(balance),
            }
        }
    }

    pub(crate) fn to_vec(&self) -> Vec<u64> {
        self.0.iter().flat_map(|chunk| chunk.iter().copied()).collect()
    }
}
