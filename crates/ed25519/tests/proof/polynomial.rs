//! Polynomials in many variables, with integer coefficients of any size.

use std::collections::BTreeMap;

use num_bigint::BigInt;

/// The coefficient of each product of variables. A product is sorted and no coefficient is zero, so equal
/// polynomials compare equal.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Polynomial(BTreeMap<Vec<usize>, BigInt>);

impl FromIterator<(Vec<usize>, BigInt)> for Polynomial {
    fn from_iter<I: IntoIterator<Item = (Vec<usize>, BigInt)>>(terms: I) -> Self {
        let mut sum = BTreeMap::<_, BigInt>::new();
        for (mut variables, coefficient) in terms {
            variables.sort_unstable();
            *sum.entry(variables).or_default() += coefficient;
        }
        sum.retain(|_, coefficient| *coefficient != BigInt::ZERO);
        Self(sum)
    }
}

impl Polynomial {
    pub(crate) fn terms(&self) -> impl Iterator<Item = (Vec<usize>, BigInt)> {
        self.0.iter().map(|(variables, coefficient)| (variables.clone(), coefficient.clone()))
    }

    pub(crate) fn times(&self, other: &Self) -> Self {
        let row = |(left, a): (Vec<_>, BigInt)| {
            other.terms().map(move |(right, b)| ([&left[..], &right].concat(), &a * b))
        };
        self.terms().flat_map(row).collect()
    }

    /// The terms that `divisor` divides, divided by it, and the other terms.
    pub(crate) fn divide(&self, divisor: &BigInt) -> (Self, Self) {
        let (whole, rest): (Vec<_>, Vec<_>) = self.terms().partition(|(_, a)| a % divisor == BigInt::ZERO);
        (whole.into_iter().map(|(variables, a)| (variables, a / divisor)).collect(), Self::from_iter(rest))
    }
}
