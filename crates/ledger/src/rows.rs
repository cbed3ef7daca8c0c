//! The address and the balance of each account number, and views of them all that hold still.
//!
//! A view shares the rows with the ledger. Taking one begins a *generation*. The first time that the ledger writes a row in a
//! generation, it appends the old values to that generation's list and links the row to them. A reader follows those links back to
//! its own generation. So nothing is copied that has not changed, and no reader takes a lock that the ledger could wait for.
//!
//! An old value is saved and linked before the new one is stored. A reader takes the row first and its link second: whatever it
//! has just missed, wholly or in part, is there by then.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tidewater_chain::{AccountNumber as Number, Address, Listing, prefetch};

use crate::table::ahead;

/// What a free number shows.
pub(crate) const NOBODY: Address = Address([0; 32]);

/// The allocator deals in 64 KiB, with a head of its own, and in huge pages slack takes memory. So many just fit three.
const CHUNK: usize = 4_000;

/// A view is taken on the thread that votes, so it shares the chunks in groups of so many.
const GROUP: usize = 1 << 8;

/// For the same reason a generation's list has at most so many segments. They are no shorter, unless the list is.
const SEGMENTS: usize = 1 << 10;

type Chunk = Arc<[Row; CHUNK]>;

fn blank_chunk() -> Chunk {
    let rows = Arc::<[Row]>::from_iter((0..CHUNK).map(|_| Row::default()));
    Chunk::try_from(rows).expect("it has so many rows")
}

#[derive(Debug, Default)]
struct Words([AtomicU64; 4]);

impl Words {
    #[inline]
    fn load(&self) -> Address {
        let mut address = Address([0; 32]);
        for (bytes, word) in address.0.as_chunks_mut().0.iter_mut().zip(&self.0) {
            *bytes = word.load(Acquire).to_ne_bytes();
        }
        address
    }

    #[inline]
    fn is(&self, address: &Address) -> bool {
        let pairs = self.0.iter().zip(address.0.as_chunks().0);
        pairs.fold(0, |all, (word, bytes)| all | (word.load(Relaxed) ^ u64::from_ne_bytes(*bytes))) == 0
    }

    fn store(&self, address: &Address) {
        let pairs = self.0.iter().zip(address.0.as_chunks().0);
        pairs.for_each(|(word, bytes)| word.store(u64::from_ne_bytes(*bytes), Release));
    }
}

/// All of an account is together, so that to read it is one miss.
#[derive(Debug, Default)]
struct Row {
    address: Words,
    balance: AtomicU64,
    link: AtomicU64,
}

/// Names the last generation in which a row was saved, and its place in that one's list. No generation has the serial 0.
fn link(serial: u32, place: u32) -> u64 {
    u64::from(serial) << u32::BITS | u64::from(place)
}

fn unlink(link: u64) -> (u32, u32) {
    ((link >> u32::BITS) as u32, link as u32)
}

/// What a row held when a generation began.
#[derive(Debug, Default)]
struct Saved {
    number: AtomicU32,
    /// One more than the place of its address among the generation's `addresses`, or zero while the number is the same account's.
    address: AtomicU32,
    balance: AtomicU64,
    link: AtomicU64,
}

/// A list of bounded length, which one thread adds to while others read it.
#[derive(Debug)]
struct List<T> {
    segments: Box<[OnceLock<Box<[T]>>]>,
    /// A segment's length is two to this power.
    bits: u32,
    len: AtomicU32,
}

impl<T: Default> List<T> {
    fn new(most: usize) -> Self {
        let segment = most.div_ceil(SEGMENTS).max(SEGMENTS.min(most)).next_power_of_two();
        let segments = (0..most.div_ceil(segment)).map(|_| OnceLock::new()).collect();
        Self { segments, bits: segment.ilog2(), len: AtomicU32::new(0) }
    }

    fn len(&self) -> u32 {
        self.len.load(Relaxed)
    }

    #[inline]
    fn get(&self, place: u32) -> &T {
        let segment = self.segments[(place >> self.bits) as usize].get().expect("it has been added");
        &segment[(place % (1 << self.bits)) as usize]
    }

    /// Adds a blank, and gives its place.
    #[inline]
    fn push(&self) -> (u32, &T) {
        let (place, blanks) = (self.len(), || (0..1 << self.bits).map(|_| T::default()).collect());
        self.len.store(place + 1, Relaxed);
        self.segments[(place >> self.bits) as usize].get_or_init(blanks);
        (place, self.get(place))
    }

    fn bytes(&self) -> usize {
        size_of_val(&*self.segments) + (self.len() as usize).next_multiple_of(1 << self.bits) * size_of::<T>()
    }
}

/// What has been overwritten between one view and the next. It lives as long as any view up to its own.
#[derive(Debug)]
struct Generation {
    serial: u32,
    /// How many rows there were when it began. Its views do not look at others.
    rows: usize,
    saved: List<Saved>,
    addresses: List<Words>,
    next: OnceLock<Arc<Generation>>,
}

impl Generation {
    fn and_later(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |it| it.next.get().map(|next| &**next))
    }
}

/// Without recursion, for an old view may hold thousands.
impl Drop for Generation {
    fn drop(&mut self) {
        let mut next = self.next.take();
        while let Some(mut last_held) = next.and_then(Arc::into_inner) {
            next = last_held.next.take();
        }
    }
}

#[derive(Debug, Default)]
struct Chunks {
    chunks: Vec<Chunk>,
    len: usize,
}

impl Chunks {
    #[inline]
    fn row(&self, number: Number) -> &Row {
        &self.chunks[number as usize / CHUNK][number as usize % CHUNK]
    }

    #[inline]
    fn get(&self, number: Number) -> Option<&Row> {
        ((number as usize) < self.len).then(|| self.row(number))
    }

    #[inline]
    fn prefetch(&self, number: Number) {
        self.get(number).into_iter().for_each(prefetch);
    }
}

#[derive(Default)]
pub(crate) struct Rows {
    chunks: Chunks,
    /// The same chunks, as views hold them.
    groups: Vec<Arc<Vec<Chunk>>>,
    /// The latest generation, and its serial. Behind a lock only so that taking a view needs no `&mut`.
    latest: Mutex<(Weak<Generation>, u32)>,
}

impl Rows {
    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.chunks.len
    }

    #[inline]
    pub(crate) fn address(&self, number: Number) -> Address {
        self.chunks.row(number).address.load()
    }

    #[inline]
    pub(crate) fn balance(&self, number: Number) -> u64 {
        self.chunks.row(number).balance.load(Relaxed)
    }

    /// The balance of any number at all, if its row has this address.
    #[inline]
    pub(crate) fn balance_of(&self, number: Number, address: &Address) -> Option<u64> {
        self.chunks.get(number).filter(|row| row.address.is(address)).map(|row| row.balance.load(Relaxed))
    }

    /// Takes any number at all.
    #[inline]
    pub(crate) fn prefetch(&self, number: Number) {
        self.chunks.prefetch(number);
    }

    /// Adds a row at the end, where no view looks.
    pub(crate) fn push(&mut self, address: &Address, balance: u64) -> Number {
        let number = Number::try_from(self.len()).expect("memory runs out before the numbers do");
        if self.len().is_multiple_of(CHUNK) {
            self.push_chunk(blank_chunk());
        }
        self.chunks.len += 1;
        self.chunks.row(number).address.store(address);
        self.chunks.row(number).balance.store(balance, Release);
        number
    }

    fn push_chunk(&mut self, chunk: Chunk) {
        self.groups.resize_with(self.chunks.chunks.len() / GROUP + 1, Arc::default);
        Arc::make_mut(self.groups.last_mut().expect("there is one by now")).push(chunk.clone());
        self.chunks.chunks.push(chunk);
    }

    pub(crate) fn writer(&mut self) -> Writer<'_> {
        Writer { chunks: &self.chunks, generation: self.latest.get_mut().0.upgrade() }
    }

    pub(crate) fn view(&self) -> View {
        let (mut latest, rows) = (self.latest.lock(), self.len());
        let generation = match latest.0.upgrade() {
            Some(unused) if unused.saved.len() == 0 && unused.rows == rows => unused,
            last => {
                let (serial, saved, addresses) = (latest.1 + 1, List::new(rows), List::new(rows));
                let new = Arc::new(Generation { serial, rows, saved, addresses, next: OnceLock::new() });
                last.inspect(|last| last.next.set(new.clone()).expect("it was the latest"));
                *latest = (Arc::downgrade(&new), serial);
                new
            }
        };
        View { groups: self.groups.as_slice().into(), generation }
    }
}

/// Rows that are set in any order, and take memory only where some are.
#[derive(Default)]
pub(crate) struct SparseRows(Vec<Option<Chunk>>);

impl SparseRows {
    fn get(&self, number: Number) -> Option<&Row> {
        Some(&self.0.get(number as usize / CHUNK)?.as_ref()?[number as usize % CHUNK])
    }

    pub(crate) fn prefetch(&self, number: Number) {
        self.get(number).into_iter().for_each(prefetch);
    }

    pub(crate) fn address(&self, number: Number) -> Address {
        self.get(number).map_or(NOBODY, |row| row.address.load())
    }

    #[inline]
    pub(crate) fn set(&mut self, number: Number, address: &Address, balance: u64) {
        let chunk = number as usize / CHUNK;
        if chunk >= self.0.len() {
            self.0.resize(chunk + 1, None);
        }
        let row = &self.0[chunk].get_or_insert_with(blank_chunk)[number as usize % CHUNK];
        row.address.store(address);
        row.balance.store(balance, Release);
    }

    /// Sets the first rows, one for each of the `balances`, to the addresses that they have in `earlier`. One without a balance is free.
    /// It takes over each chunk that no view holds, for an allocator may not give one thread what another has had.
    pub(crate) fn inherit(&mut self, earlier: Rows, balances: impl ExactSizeIterator<Item = Option<u64>>) {
        let (Rows { chunks: Chunks { chunks, .. }, groups, .. }, count) = (earlier, balances.len());
        drop(groups);
        self.0.resize(self.0.len().max(count / CHUNK), None);
        let mut balances = (0..).zip(balances);
        for (index, mut chunk) in chunks.into_iter().enumerate().take(count.div_ceil(CHUNK)) {
            if index < count / CHUNK && Arc::get_mut(&mut chunk).is_some() {
                chunk.iter().for_each(|row| row.link.store(0, Relaxed));
                self.0[index] = Some(chunk.clone());
            }
            for (row, (number, balance)) in chunk.iter().zip(balances.by_ref()) {
                self.set(number, &balance.map_or(NOBODY, |_| row.address.load()), balance.unwrap_or(0));
            }
        }
    }

    /// The first `len`. Those that were not set are free.
    pub(crate) fn into_rows(mut self, len: usize) -> Rows {
        self.0.resize(len.div_ceil(CHUNK), None);
        let mut rows = Rows::default();
        self.0.into_iter().for_each(|chunk| rows.push_chunk(chunk.unwrap_or_else(blank_chunk)));
        rows.chunks.len = len;
        rows
    }
}

/// The only way to change a row.
pub(crate) struct Writer<'a> {
    chunks: &'a Chunks,
    /// The latest, if any view is still held.
    generation: Option<Arc<Generation>>,
}

impl Writer<'_> {
    #[inline]
    pub(crate) fn prefetch(&self, number: Number) {
        self.chunks.prefetch(number);
    }

    /// Saves the row, if a view can see it and it is not saved yet. Says where it is saved.
    #[inline]
    fn save(&self, number: Number, row: &Row) -> Option<(&Generation, u32)> {
        let generation = self.generation.as_deref().filter(|it| (number as usize) < it.rows)?;
        let last = row.link.load(Relaxed);
        if let (serial, place) = unlink(last)
            && serial == generation.serial
        {
            return Some((generation, place));
        }
        let (place, saved) = generation.saved.push();
        saved.number.store(number, Relaxed);
        saved.balance.store(row.balance.load(Relaxed), Relaxed);
        saved.link.store(last, Relaxed);
        row.link.store(link(generation.serial, place), Release);
        Some((generation, place))
    }

    /// Returns the old one.
    #[inline]
    pub(crate) fn set_balance(&mut self, number: Number, balance: u64) -> u64 {
        let row = self.chunks.row(number);
        let old = row.balance.load(Relaxed);
        self.save(number, row);
        row.balance.store(balance, Release);
        old
    }

    /// Gives the number to another account, or to none.
    pub(crate) fn hand_over(&mut self, number: Number, address: &Address, balance: u64) {
        let row = self.chunks.row(number);
        if let Some((generation, place)) = self.save(number, row)
            && generation.saved.get(place).address.load(Relaxed) == 0
        {
            let (at, words) = generation.addresses.push();
            words.store(&row.address.load());
            generation.saved.get(place).address.store(at + 1, Release);
        }
        row.address.store(address);
        row.balance.store(balance, Release);
    }
}

#[derive(Clone)]
pub(crate) struct View {
    groups: Arc<[Arc<Vec<Chunk>>]>,
    generation: Arc<Generation>,
}

impl View {
    pub(crate) fn len(&self) -> usize {
        self.generation.rows
    }

    #[inline]
    fn row(&self, number: Number) -> &Row {
        let chunk = number as usize / CHUNK;
        &self.groups[chunk / GROUP][chunk % GROUP][number as usize % CHUNK]
    }

    pub(crate) fn upkeep_bytes(&self) -> usize {
        self.generation.and_later().map(|it| it.saved.bytes() + it.addresses.bytes()).sum()
    }

    /// Faster than one by one, for the cache misses overlap.
    pub(crate) fn read(&self, numbers: &[Number]) -> Vec<Listing> {
        let (own, mut written) = (self.generation.serial, Vec::new());
        let listings = ahead(numbers).enumerate().map(|(index, (&number, later))| {
            later.iter().for_each(|&it| prefetch(self.row(it)));
            let row = self.row(number);
            let listing = Listing { address: row.address.load(), number, balance: row.balance.load(Acquire) };
            let link = unlink(row.link.load(Acquire));
            if link.0 >= own {
                written.push((index, link));
            }
            listing
        });
        let mut listings = Vec::from_iter(listings);
        if written.is_empty() {
            return listings;
        }
        // Only now, for a link may name a generation that has just begun.
        let generations = Vec::from_iter(self.generation.and_later());
        written.iter().for_each(|&(_, (serial, place))| {
            prefetch(generations[(serial - own) as usize].saved.get(place))
        });
        for (index, (mut serial, mut place)) in written {
            while serial >= own {
                let generation = generations[(serial - own) as usize];
                let saved = generation.saved.get(place);
                listings[index].balance = saved.balance.load(Relaxed);
                if let Some(at) = saved.address.load(Acquire).checked_sub(1) {
                    listings[index].address = generation.addresses.get(at).load();
                }
                (serial, place) = unlink(saved.link.load(Relaxed));
            }
        }
        listings
    }

    /// If `earlier` is an earlier view of the same rows: at least those of its numbers that were written between the two, each with
    /// whether it was handed over. One may come more than once.
    pub(crate) fn written_since<'a>(
        &self,
        earlier: &'a Self,
    ) -> Option<impl Iterator<Item = (Number, bool)> + 'a> {
        let count = earlier.generation.and_later().position(|it| std::ptr::eq(it, &*self.generation))?;
        let between = earlier.generation.and_later().take(count);
        let saved = between.flat_map(|it| (0..it.saved.len()).map(|place| it.saved.get(place)));
        Some(saved.map(|it| (it.number.load(Relaxed), it.address.load(Relaxed) > 0)))
    }
}

impl std::fmt::Debug for View {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("View").field("rows", &self.len()).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn views_hold_still_and_know_what_changed_in_whatever_order_they_are_dropped() {
        for seed in 0..100 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let (mut rows, mut plain, mut views) = (Rows::default(), Vec::new(), Vec::new());
            for _ in 0..300 {
                let (address, balance) = (Address(rng.random()), rng.random());
                let number = rng.random_range(0..=plain.len() as Number);
                match (rng.random_range(0..10), plain.get_mut(number as usize)) {
                    (0, _) => views.push((rows.view(), plain.clone())),
                    (1, _) if !views.is_empty() => drop(views.remove(rng.random_range(0..views.len()))),
                    (_, None) => {
                        plain.push(Listing { address, number: rows.push(&address, balance), balance })
                    }
                    (2..4, Some(it)) => {
                        rows.writer().hand_over(number, &address, balance);
                        *it = Listing { address, number, balance };
                    }
                    (_, Some(it)) => {
                        assert_eq!(rows.writer().set_balance(number, balance), it.balance);
                        it.balance = balance;
                    }
                }
                for (view, held) in &views {
                    assert_eq!(view.read(&Vec::from_iter(0..view.len() as Number)), *held, "seed {seed}");
                }
                if let [(first, before), .., (last, after)] = &views[..] {
                    let written = Vec::from_iter(last.written_since(first).unwrap());
                    for (old, new) in before.iter().zip(after) {
                        assert_eq!(old != new, written.iter().any(|it| it.0 == old.number));
                        assert_eq!(old.address != new.address, written.contains(&(old.number, true)));
                    }
                }
            }
        }
    }

    #[test]
    fn a_view_holds_still_across_groups_and_segments_though_every_row_is_written() {
        let (mut rows, count) = (Rows::default(), (CHUNK * GROUP + CHUNK + 1) as Number);
        (0..count).for_each(|number| _ = rows.push(&NOBODY, number.into()));
        let view = rows.view();
        (0..2 * CHUNK).for_each(|_| _ = rows.push(&NOBODY, 0));
        (0..count).for_each(|number| rows.writer().hand_over(number, &Address([1; 32]), 0));
        let is_as_it_was = |it: &Listing| it.balance == u64::from(it.number) && it.address == NOBODY;
        assert!(
            view.len() == count as usize && view.read(&Vec::from_iter(0..count)).iter().all(is_as_it_was)
        );
    }

    #[test]
    fn a_reader_on_another_thread_sees_no_write_and_a_long_line_of_generations_is_freed() {
        let mut rows = Rows::default();
        let numbers = Vec::from_iter((0..8).map(|it| rows.push(&Address([it; 32]), it.into())));
        let view = rows.view();
        let held = view.read(&numbers);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for round in 0..100_000u32 {
                    rows.writer().hand_over(round % 8, &Address([round as u8; 32]), round.into());
                    rows.view();
                }
            });
            while !writer.is_finished() {
                assert_eq!(view.read(&numbers), held);
            }
        });
        assert!(view.upkeep_bytes() > 100_000 * size_of::<Saved>());
        drop(view);
        assert!(rows.writer().generation.is_none());
    }
}
