//! Finds the valid signatures of a batch that is small, or that holds a forgery.
//!
//! Each lane adds up a group of terms by Straus's method, so a group shares its doublings. A group whose sum does not
//! vanish is halved, and one half's sum gives the other's by subtraction. Groups are drawn at random, apart from the
//! weights, so no order of forgeries costs more than another.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::ops::Range;

use rand::seq::SliceRandom;

use super::instructions::Instructions;
use super::lanes::{Lanes, MAX_LANES};
use super::point::{Affine, Cached, Decoded, Point, Stored};
use super::scalar;
use super::terms::{self, Term, Terms};

/// Larger groups share more doublings, but more of them hold a forgery. See `journal/signature-sum.md`.
pub(super) const MAX_GROUP_LEN: usize = 4;

/// Part of the shuffled terms, of which nothing is known or which holds a forgery.
struct Group {
    range: Range<usize>,
    /// Its sum, if that has been taken.
    sum: Option<Stored>,
}

impl Group {
    /// No other term in `range` may have lost its weight.
    fn new(range: Range<usize>, terms: &mut [Term]) -> Self {
        terms[range.start].drop_weight();
        Self { range, sum: None }
    }

    /// The terms to add up next, and those whose sum then follows by subtraction.
    fn split(&self) -> [Range<usize>; 2] {
        let Range { start, end } = self.range;
        let middle = if self.sum.is_some() { start.midpoint(end) } else { end };
        [start..middle, middle..end]
    }
}

pub(super) struct Search<'a, V> {
    terms: &'a Terms,
    shuffled: Vec<Term>,
    waiting: VecDeque<Group>,
    /// For each signature of the batch, whether it has been shown to be valid.
    pub(super) accepted: Vec<bool>,
    /// Room for one step's tables.
    multiples: Vec<Stored>,
    lanes: PhantomData<V>,
}

impl<'a, V: Instructions> Search<'a, V> {
    pub(super) fn new(terms: &'a Terms) -> Self {
        let mut shuffled = terms.list.clone();
        shuffled.shuffle(&mut rand::rng());
        let len = shuffled.len();
        let count = len.div_ceil(MAX_GROUP_LEN).next_multiple_of(V::COUNT).min(len);
        let group = |at| Group::new(at * len / count..(at + 1) * len / count, &mut shuffled);
        let (waiting, accepted) = ((0..count).map(group).collect(), vec![false; terms.batch_len]);
        Self { terms, shuffled, waiting, accepted, multiples: Vec::new(), lanes: PhantomData }
    }

    /// Takes one sum in each lane.
    pub(super) fn step(&mut self) {
        // A step costs the same however many lanes are in use, so the last few terms get one each.
        if self.waiting.iter().flat_map(|group| group.range.clone()).nth(V::COUNT).is_none() {
            let places = self.waiting.iter().flat_map(|group| group.range.clone());
            self.waiting = places.map(|at| Group::new(at..at + 1, &mut self.shuffled)).collect();
        }
        let groups = Vec::from_iter(self.waiting.drain(..V::COUNT.min(self.waiting.len())));
        let (mut members, mut wholes) = ([&[][..]; MAX_LANES], [Stored::identity::<V>(); MAX_LANES]);
        for (lane, group) in groups.iter().enumerate() {
            let [first, _] = group.split();
            (members[lane], wholes[lane]) =
                (&self.shuffled[first], group.sum.unwrap_or(Stored::identity::<V>()));
        }
        let columns = columns::<V>(&self.terms.base, members, &mut self.multiples);
        let mut sums = [Vec::new(), Vec::new()];
        let vanishes = V::run(
            #[inline(always)]
            || {
                let first = sum_columns::<V>(&columns);
                let second = Point::gather(&wholes, &[0, 1, 2, 3, 4, 5, 6, 7]).subtract(first);
                first.push_to(&mut sums[0]);
                second.push_to(&mut sums[1]);
                [first.has_small_order(), second.has_small_order()]
            },
        );
        for (lane, group) in groups.iter().enumerate() {
            for (half, range) in group.split().into_iter().enumerate() {
                if vanishes[half][lane] {
                    self.shuffled[range].iter().for_each(|term| self.accepted[term.index] = true);
                } else if range.len() > 1 {
                    self.waiting.push_back(Group { range, sum: Some(sums[half][lane]) });
                }
            }
        }
    }

    /// Goes on until every valid signature is accepted.
    pub(super) fn finish(&mut self) {
        while !self.waiting.is_empty() {
            self.step();
        }
    }

    /// The indices of the signatures that have not been accepted: the malformed, and then the rest in random order.
    pub(super) fn doubtful(&self) -> Vec<usize> {
        let rest = self.shuffled.iter().map(|term| term.index).filter(|&index| !self.accepted[index]);
        self.terms.malformed().chain(rest).collect()
    }
}

/// The bits in a digit. The base point's table is made only once, so its digits are twice as wide.
const WIDTH: usize = 4;
const BASE_WIDTH: usize = 2 * WIDTH;

/// A point and its factor, for each lane.
struct Column<'a> {
    /// Multiples of the points, as [`push_multiples`] leaves them.
    table: &'a [Stored],
    /// Where each lane's multiples start.
    firsts: [u64; MAX_LANES],
    /// The factors' words, with the top bit of every digit added. A signed digit is its bits less half their range.
    words: Vec<[u64; MAX_LANES]>,
    width: usize,
}

impl<'a> Column<'a> {
    /// A factor's top two bits must be clear. Lanes share a table that has only one point's multiples.
    fn new<const N: usize>(table: &'a [Stored], width: usize, factors: [[u64; N]; MAX_LANES]) -> Self {
        let bias = (u64::MAX / ((1 << width) - 1)) << (width - 1);
        let biased = factors.map(|factor| scalar::add(factor, [bias; N]));
        let words = (0..N).map(|word| biased.map(|factor| factor[word])).collect();
        let firsts = std::array::from_fn(|lane| (lane * table_len(width) % table.len()) as u64);
        Self { table, firsts, words, width }
    }
}

/// The products that make up each lane's sum. A lane with fewer terms than another is filled with factors of zero.
fn columns<'a, V: Instructions>(
    base: &Decoded,
    members: [&[Term]; MAX_LANES],
    multiples: &'a mut Vec<Stored>,
) -> Vec<Column<'a>> {
    let base_table = V::base_table().get_or_init(|| {
        let mut tables = Vec::new();
        push_multiples::<V>([base; MAX_LANES], BASE_WIDTH, &mut tables);
        tables[..table_len(BASE_WIDTH)].to_vec()
    });
    let longest = members.iter().map(|terms| terms.len()).max().unwrap_or(0);
    let rows = (0..longest).map(|row| members.map(|terms| terms.get(row)));
    multiples.clear();
    multiples.reserve(2 * longest * V::COUNT * table_len(WIDTH));
    for row in rows.clone() {
        push_multiples::<V>(row.map(|term| term.map_or(base, |it| &it.r)), WIDTH, multiples);
        push_multiples::<V>(row.map(|term| term.map_or(base, |it| &it.key)), WIDTH, multiples);
    }
    let base_factors = members.map(terms::base_factor);
    let mut columns = vec![Column::new(base_table, BASE_WIDTH, base_factors)];
    for (row, tables) in rows.zip(multiples.chunks(2 * V::COUNT * table_len(WIDTH))) {
        let (of_r, of_key) = tables.split_at(tables.len() / 2);
        columns.push(Column::new(of_r, WIDTH, row.map(|term| term.map_or([0; 2], |it| it.weight))));
        columns.push(Column::new(of_key, WIDTH, row.map(|term| term.map_or([0; 4], |it| it.key_factor))));
    }
    columns
}

/// How many sizes a signed digit can have, zero included.
const fn table_len(width: usize) -> usize {
    (1 << (width - 1)) + 1
}

/// Appends a table for each lane in turn: its point times 0, 1, 2 and so on, in [`Cached`] form.
fn push_multiples<V: Instructions>(points: [&Decoded; MAX_LANES], width: usize, tables: &mut Vec<Stored>) {
    let (start, len) = (tables.len(), table_len(width));
    tables.resize(start + V::COUNT * len, Stored::cached_identity::<V>());
    V::run(
        #[inline(always)]
        || {
            let (point, mut multiple) = (Affine::<V>::gather(points), Point::identity());
            for times in 1..len {
                multiple = multiple.add_affine(point, V::splat(0));
                multiple
                    .cached()
                    .scatter(tables, &std::array::from_fn(|lane| (start + lane * len + times) as u64));
            }
        },
    );
}

#[inline(always)]
fn sum_columns<V: Lanes>(columns: &[Column]) -> Point<V> {
    let mut sum = Point::identity();
    for bit in (0..256).step_by(WIDTH).rev() {
        sum = sum.double(WIDTH);
        for &Column { table, ref firsts, ref words, width } in columns {
            let (Some(word), 0) = (words.get(bit / 64), bit & (width - 1)) else { continue };
            let bits = V::load(word).shr(bit as u64 % 64).and(V::splat((1 << width) - 1));
            let (digits, firsts) = (bits.sub(V::splat(1 << (width - 1))), V::load(firsts));
            if digits.words() == [0; MAX_LANES] {
                continue;
            }
            let places = digits.select(firsts.sub(digits), firsts.add(digits)).words();
            sum = sum.add_cached(Cached::gather(table, &places), digits);
        }
    }
    sum
}
