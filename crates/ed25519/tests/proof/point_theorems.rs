//! The formulas for points are the curve's addition law, given that the field code is right.

use std::array::from_fn;

use crate::field::{self, Tight};
use crate::field_theorems::p;
use crate::integer::{Int, in_every_case};
use crate::lanes::{Lanes, MAX_LANES};
use crate::point::{Affine, Point};

/// One lane whose limbs have no bound and never carry. The field theorems say that real lanes have the same values.
#[derive(Clone, Copy)]
struct Ideal(Int);

#[rustfmt::skip]
impl Lanes for Ideal {
    const COUNT: usize = 1;

    fn splat(word: u64) -> Self { Self(word.into()) }
    fn add(self, other: Self) -> Self { Self(self.0 + other.0) }
    fn sub(self, other: Self) -> Self { Self(self.0 - other.0) }
    fn add_19_times(self, small: Self) -> Self { Self(self.0 + small.0 * 19.into()) }
    fn and(self, _: Self) -> Self { self }
    fn shr(self, _: u64) -> Self { Self::splat(0) }
    fn select(self, yes: Self, no: Self) -> Self { if self.0.split_by_cases(63).0 { yes } else { no } }
    fn field_square(a: &[Self; 5]) -> [Self; 5] { Self::field_mul(a, a) }
    fn field_mul(a: &[Self; 5], b: &[Self; 5]) -> [Self; 5] {
        from_fn(|at| if at == 0 { Self(value(*a) * value(*b)) } else { Self::splat(0) })
    }

    // No formula looks at bits or at memory.
    fn load(_: &[u64]) -> Self { unreachable!() }
    fn store(self, _: &mut [u64]) { unreachable!() }
    fn or(self, _: Self) -> Self { unreachable!() }
    fn xor(self, _: Self) -> Self { unreachable!() }
    fn shl(self, _: u64) -> Self { unreachable!() }
    fn transpose(_: [Self; MAX_LANES]) -> [Self; MAX_LANES] { unreachable!() }
}

fn value(limbs: [Ideal; 5]) -> Int {
    Int::from_digits(&limbs.map(|limb| limb.0), 51)
}

fn element(value: Int) -> Tight<Ideal> {
    Tight(from_fn(|at| if at == 0 { Ideal(value) } else { Ideal::splat(0) }))
}

/// The point (x, y), scaled by z.
fn point([x, y, z]: [Int; 3]) -> Point<Ideal> {
    let [x, y, z, t] = [x * z, y * z, z, x * y * z].map(|value| element(value).loose());
    Point { x, y, z, t }
}

/// The sum is ((x₁ y₂ + x₂ y₁) / (1 + w), (y₁ y₂ + x₁ x₂) / (1 - w)), where w is d x₁ x₂ y₁ y₂. Its z is the scale
/// times both denominators, which are never zero on this curve.
fn assert_is_sum(sum: Point<Ideal>, [x1, y1]: [Int; 2], [x2, y2]: [Int; 2], w: Int, scale: Int) {
    let (x, y, below_x, below_y) = (x1 * y2 + x2 * y1, y1 * y2 + x1 * x2, Int::from(1) + w, Int::from(1) - w);
    let right = [x * below_y, y * below_x, below_x * below_y, x * y];
    for (coordinate, right) in [sum.x, sum.y, sum.z, sum.t].into_iter().zip(right) {
        assert!((value(coordinate.0) - scale * right).is_multiple_of(&p()));
    }
}

#[test]
fn every_addition_and_subtraction_follows_the_addition_law() {
    for (negate, sign) in [(0, 1), (u64::MAX, -1)] {
        in_every_case(|| {
            let [x1, y1, z1, x2, y2, z2] = from_fn(|_| Int::any_below(&p()));
            let (first, second, negate) = (point([x1, y1, z1]), point([x2, y2, z2]), Ideal::splat(negate));
            let (affine, x2) = (Affine::new(element(x2), element(y2)), x2 * Int::constant(sign));
            let w = value(Tight::splat(field::D).0) * x1 * x2 * y1 * y2;
            let check = |sum, z: Int| assert_is_sum(sum, [x1, y1], [x2, y2], w, z * z);
            check(first.add_affine(affine, negate), z1);
            check(first.add_cached(second.cached(), negate), z1 * (z2 + z2));
            check(if sign == 1 { first.add(second) } else { first.subtract(second) }, z1 * (z2 + z2));
        });
    }
}

#[test]
fn doubling_follows_the_addition_law() {
    in_every_case(|| {
        let [x, y, z] = from_fn(|_| Int::any_below(&p()));
        // The curve's equation says that this is d x² y².
        let w = y * y - x * x - 1.into();
        assert_is_sum(point([x, y, z]).double(1), [x, y], [x, y], w, Int::constant(-1) * z * z * z * z);
    });
}
