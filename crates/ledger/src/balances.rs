//! The final balances by account number, and views of them that hold still.
//!
//! A view shares the cells with the ledger, which saves for it each old balance that it overwrites. Copying chunks
//! on write would not do: one block touches nearly every chunk.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::accounts::Number;
use crate::hashing::{Keys, Map};

const CHUNK: usize = 1 << 12;

/// What the accounts that have changed since a view was taken held then.
type Overwritten = Mutex<Map<Number, u64>>;

#[derive(Debug, Clone, Default)]
struct Cells {
    chunks: Vec<Arc<[AtomicU64]>>,
    count: usize,
}

impl Cells {
    fn cell(&self, number: Number) -> &AtomicU64 {
        &self.chunks[number as usize / CHUNK][number as usize % CHUNK]
    }
}

#[derive(Default)]
pub(crate) struct Balances {
    cells: Cells,
    /// Behind a lock only so that taking a view needs no `&mut`.
    views: Mutex<Vec<Weak<Overwritten>>>,
}

impl Balances {
    pub(crate) fn get(&self, number: Number) -> u64 {
        self.cells.cell(number).load(Acquire)
    }

    /// Makes room for `count` accounts. New ones hold nothing.
    pub(crate) fn grow(&mut self, count: usize) {
        let chunk = || (0..CHUNK).map(|_| AtomicU64::new(0)).collect();
        self.cells.chunks.resize_with(count.div_ceil(CHUNK), chunk);
        self.cells.count = count;
    }

    pub(crate) fn write(&mut self, changes: impl Iterator<Item = (Number, u64)> + Clone) {
        self.views.get_mut().retain(|view| view.strong_count() > 0);
        for view in self.views.get_mut().iter().filter_map(Weak::upgrade) {
            let mut overwritten = view.lock();
            for (number, _) in changes.clone() {
                overwritten.entry(number).or_insert(self.cells.cell(number).load(Acquire));
            }
        }
        changes.for_each(|(number, balance)| self.cells.cell(number).store(balance, Release));
    }

    pub(crate) fn view(&self, keys: &Keys) -> View {
        let overwritten = Arc::new(Mutex::new(Map::with_hasher(keys.clone())));
        self.views.lock().push(Arc::downgrade(&overwritten));
        View { cells: self.cells.clone(), overwritten }
    }
}

#[derive(Debug, Clone)]
pub(crate) struct View {
    cells: Cells,
    overwritten: Arc<Overwritten>,
}

impl View {
    pub(crate) fn to_vec(&self) -> Vec<u64> {
        let numbers = (0..self.cells.count).map(|number| number as Number);
        let mut balances: Vec<_> = numbers.map(|number| self.cells.cell(number).load(Acquire)).collect();
        // An old balance is saved before the new one is stored, so each that we have just missed is here by now.
        for (&number, &old) in self.overwritten.lock().iter() {
            if let Some(balance) = balances.get_mut(number as usize) {
                *balance = old;
            }
        }
        balances
    }
}
