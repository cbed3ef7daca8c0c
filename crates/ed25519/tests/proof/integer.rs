//! Unknown integers, and the rules for reasoning about them. The proof is as sound as this file.
//!
//! An [`Int`] is a polynomial that equals it exactly, and an interval that holds it. Dividing by a power of two makes
//! the quotient a new variable `q`, and the remainder `x - 2ᵏ q`. A carry that is taken from one limb and given to the
//! next therefore cancels, and one that is lost stays in the result. Where two computations give the same polynomial
//! they give the same `Int`, which then has the bounds of both.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::{Add, Mul, Sub};
use std::rc::Rc;

use num_bigint::BigInt;

use crate::polynomial::Polynomial;

/// The least and the greatest value.
pub(crate) type Bounds = [BigInt; 2];

/// Two that compare equal are equal for all inputs. Each belongs to one case of [`in_every_case`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Int(usize);

/// What is known in one case. A variable's number is that of its own `Int`.
#[derive(Default)]
struct Case {
    known: Vec<(Rc<Polynomial>, Bounds)>,
    by_polynomial: HashMap<Rc<Polynomial>, Int>,
    quotients: HashMap<(Int, u64), Int>,
    examples: HashMap<usize, BigInt>,
    notes: HashMap<(Int, &'static str), Int>,
    /// The way to go at each branch, and how many branches have been passed.
    choices: Vec<bool>,
    passed: usize,
}

thread_local!(static CASE: RefCell<Case> = RefCell::default());

/// Runs `claim` once for each way through its branches, and says how many there were.
pub(crate) fn in_every_case(mut claim: impl FnMut()) -> usize {
    let (mut choices, mut count) = (Vec::new(), 0);
    loop {
        CASE.set(Case { choices, ..Case::default() });
        claim();
        (choices, count) = (CASE.take().choices, count + 1);
        let Some(last_open) = choices.iter().rposition(|choice| !choice) else { return count };
        choices.truncate(last_open);
        choices.push(true);
    }
}

fn branch() -> bool {
    CASE.with_borrow_mut(|case| {
        case.passed += 1;
        case.choices.resize(case.choices.len().max(case.passed), false);
        case.choices[case.passed - 1]
    })
}

pub(crate) fn two_to(bits: u64) -> BigInt {
    BigInt::from(1) << bits
}

impl Int {
    /// Records that the polynomial lies within the bounds. Bounds that contradict would prove anything, so they fail.
    fn new(polynomial: Polynomial, [least, most]: Bounds) -> Self {
        CASE.with_borrow_mut(|Case { known, by_polynomial, .. }| {
            let int = *by_polynomial.entry(Rc::new(polynomial)).or_insert_with_key(|polynomial| {
                known.push((polynomial.clone(), [least.clone(), most.clone()]));
                Self(known.len() - 1)
            });
            let bounds = &mut known[int.0].1;
            *bounds = [least.max(bounds[0].clone()), most.min(bounds[1].clone())];
            assert!(bounds[0] <= bounds[1], "the assumptions contradict each other");
            int
        })
    }

    pub(crate) fn constant(value: impl Into<BigInt>) -> Self {
        let value = value.into();
        Self::new(Polynomial::from_iter([(vec![], value.clone())]), [value.clone(), value])
    }

    /// A new variable. Only the tests of the model give it an example, to compare with what a processor computes.
    pub(crate) fn variable(bounds: Bounds, example: Option<BigInt>) -> Self {
        let number = CASE.with_borrow(|case| case.known.len());
        CASE.with_borrow_mut(|case| case.examples.extend(example.map(|example| (number, example))));
        Self::new(Polynomial::from_iter([(vec![number], 1.into())]), bounds)
    }

    pub(crate) fn any_below(limit: &BigInt) -> Self {
        Self::variable([BigInt::ZERO, limit - 1], None)
    }

    /// The number with these digits in radix 2^`bits`, from the lowest.
    pub(crate) fn from_digits(digits: &[Self], bits: u64) -> Self {
        digits.iter().rfold(Self::constant(0), |high, &digit| high * Self::constant(two_to(bits)) + digit)
    }

    fn polynomial(self) -> Rc<Polynomial> {
        CASE.with_borrow(|case| case.known[self.0].0.clone())
    }

    pub(crate) fn bounds(self) -> Bounds {
        CASE.with_borrow(|case| case.known[self.0].1.clone())
    }

    /// Keeps an `other` beside it, for [`Self::noted`].
    pub(crate) fn note(self, name: &'static str, other: Self) {
        CASE.with_borrow_mut(|case| case.notes.insert((self, name), other));
    }

    pub(crate) fn noted(self, name: &'static str) -> Option<Self> {
        CASE.with_borrow(|case| case.notes.get(&(self, name)).copied())
    }

    /// Its value, if it has only one.
    pub(crate) fn value(self) -> Option<BigInt> {
        let [least, most] = self.bounds();
        (least == most).then_some(least)
    }

    /// Its value at its variables' examples.
    pub(crate) fn example(self) -> Option<BigInt> {
        let example = |number| CASE.with_borrow(|case| case.examples.get(&number).cloned());
        let term =
            |(variables, a): (Vec<_>, _)| variables.into_iter().try_fold(a, |a, v| Some(a * example(v)?));
        self.polynomial().terms().map(term).sum::<Option<BigInt>>()
    }

    /// Whether it is proven to be at least zero and below `limit`.
    pub(crate) fn is_below(self, limit: &BigInt) -> bool {
        let [least, most] = self.bounds();
        BigInt::ZERO <= least && most < *limit
    }

    /// Whether it is proven to be a multiple of `divisor`.
    pub(crate) fn is_multiple_of(self, divisor: &BigInt) -> bool {
        self.polynomial().divide(divisor).1.terms().count() == 0
    }

    /// Whether the two are proven equal: congruent modulo 2^`bits`, and both below that. They then share their bounds.
    pub(crate) fn equals_within(self, other: Self, bits: u64) -> bool {
        let limit = two_to(bits);
        let equal = self.is_below(&limit) && other.is_below(&limit) && (self - other).is_multiple_of(&limit);
        if equal {
            self.assume(other.bounds());
            other.assume(self.bounds());
        }
        equal
    }

    /// Takes the bounds as given. A theorem that calls this must cover the other values in cases of their own.
    pub(crate) fn assume(self, bounds: Bounds) -> Self {
        Self::new(Polynomial::clone(&self.polynomial()), bounds)
    }

    /// The same, having shared its bounds with the polynomial that lacks its constant term.
    pub(crate) fn tightened(self) -> Self {
        let constant = self.polynomial().terms().find(|(variables, _)| variables.is_empty());
        constant.map(|(_, value)| Self::constant(value)).map_or(self, |constant| self - constant + constant)
    }

    /// The quotient by 2^`bits`, rounded down, and the remainder.
    pub(crate) fn split(self, bits: u64) -> (Self, Self) {
        self.split_with(bits, |bounds| {
            let example = self.example().map(|example| example >> bits);
            self.exact_quotient(bits)
                .unwrap_or_else(|| Self::variable(bounds.clone(), example))
                .assume(bounds)
        })
    }

    /// The same for a quotient of 0 or 1. If it could be either, each is a case of its own.
    pub(crate) fn split_by_cases(self, bits: u64) -> (bool, Self) {
        assert!(self.is_below(&two_to(bits + 1)));
        let choose = |_| Self::constant(self.example().map_or_else(|| branch().into(), |x| x >> bits));
        let (quotient, remainder) = self.split_with(bits, choose);
        (quotient.value().expect("it was not split before without cases") == 1.into(), remainder)
    }

    fn split_with(self, bits: u64, unknown_quotient: impl FnOnce(Bounds) -> Self) -> (Self, Self) {
        let earlier = CASE.with_borrow(|case| case.quotients.get(&(self, bits)).copied());
        let quotient = earlier.unwrap_or_else(|| match self.bounds().map(|bound| bound >> bits) {
            [least, most] if least == most => Self::constant(least),
            bounds => unknown_quotient(bounds),
        });
        CASE.with_borrow_mut(|case| case.quotients.insert((self, bits), quotient));
        (quotient, (self - quotient * Self::constant(two_to(bits))).assume([BigInt::ZERO, two_to(bits) - 1]))
    }

    /// The terms that 2^`bits` divides, divided by it, if the other terms add up to less than that.
    fn exact_quotient(self, bits: u64) -> Option<Self> {
        let term =
            |(variables, a): (Vec<_>, _)| variables.into_iter().map(Self).fold(Self::constant(a), Mul::mul);
        let sum = |polynomial: Polynomial| polynomial.terms().map(term).fold(Self::constant(0), Add::add);
        let (limit, (whole, rest)) = (two_to(bits), self.polynomial().divide(&two_to(bits)));
        // Looking at each term first only saves time.
        let may_fit = rest.terms().all(|it| term(it).is_below(&limit));
        (may_fit && sum(rest).is_below(&limit)).then(|| sum(whole))
    }
}

impl Add for Int {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let ([a, b], [c, d]) = (self.bounds(), other.bounds());
        Self::new(self.polynomial().terms().chain(other.polynomial().terms()).collect(), [a + c, b + d])
    }
}

impl Sub for Int {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(other.mul(Self::constant(-1)))
    }
}

impl Mul for Int {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let ([a, b], [c, d]) = (self.bounds(), other.bounds());
        let mut corners = [&a * &c, a * &d, &b * c, b * d];
        corners.sort();
        let [least, .., most] = corners;
        Self::new(self.polynomial().times(&other.polynomial()), [least, most])
    }
}
