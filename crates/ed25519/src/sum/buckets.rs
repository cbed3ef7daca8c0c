//! The sum of all of a batch's terms, by Pippenger's method.
//!
//! Each factor is cut into signed digits, and a point is added to the bucket of each of its digits. A lane is one
//! digit position and has buckets of its own, so lanes never collide, whatever the signatures are.

use super::instructions::Instructions;
use super::lanes::{Lanes, MAX_LANES};
use super::point::{Affine, Decoded, Point, Stored};
use super::scalar;
use super::terms::Terms;

/// How 128 bits are cut: each entry stands for eight digits of that width, from the lowest.
#[derive(Clone, Copy)]
struct Cut(&'static [usize]);

impl Cut {
    /// The one with the fewest multiplications: seven for a point, and eighteen for a bucket.
    fn for_points(count: usize) -> Self {
        let cuts = [Self(&[8, 8]), Self(&[5, 5, 6]), Self(&[4; 4])];
        let cost = |cut: &Self| cut.0.iter().map(|width| 7 * count + (9 << width)).sum::<usize>();
        cuts.into_iter().min_by_key(cost).expect("there are three")
    }

    /// The top bit of every digit. With this added to a number, a signed digit is its bits less half their range.
    fn bias(self) -> u128 {
        let widths = self.0.iter().rev().flat_map(|&width| [width; 8]);
        widths.fold(0, |bias, width| bias << width | 1 << (width - 1))
    }
}

/// A point, and 128 bits of its factor with the bias added.
type Product<'a> = (&'a Decoded, u128);

/// Whether eight times the sum is the identity.
pub(super) fn sum_vanishes<V: Instructions>(terms: &Terms) -> bool {
    let sum = [sum::<V>(terms)];
    V::run(
        #[inline(always)]
        || Point::<V>::gather(&sum, &[0; MAX_LANES]).has_small_order()[0],
    )
}

/// The sum's 32 bytes.
pub(super) fn encoded_sum<V: Instructions>(terms: &Terms) -> Option<[u8; 32]> {
    let sum = [sum::<V>(terms)];
    V::run(
        #[inline(always)]
        || Point::<V>::gather(&sum, &[0; MAX_LANES]).encode_first(),
    )
}

fn sum<V: Instructions>(terms: &Terms) -> Stored {
    let cuts = [2, 1].map(|points_each| Cut::for_points(points_each * terms.list.len() + 1));
    // One sum for each digit position, from the lowest.
    let (mut sums, mut widths, mut buckets) = (Vec::new(), Vec::new(), Vec::new());
    for (cut, products) in cuts.iter().zip(halves(terms, cuts.map(Cut::bias))) {
        let mut shift = 0;
        for &width in cut.0.iter().flat_map(|width| std::iter::repeat_n(width, 8 / V::COUNT)) {
            V::run(
                #[inline(always)]
                || digit_sums::<V>(&products, shift, width, &mut buckets).push_to(&mut sums),
            );
            widths.resize(sums.len(), width);
            shift += V::COUNT * width;
        }
    }
    V::run(
        #[inline(always)]
        || {
            let mut total = Point::<V>::identity();
            for (place, &width) in widths.iter().enumerate().rev() {
                total = total.double(width).add(Point::gather(&sums, &[place as u64; MAX_LANES]));
            }
            total.push_to(&mut sums);
        },
    );
    sums[widths.len()]
}

/// The low and the high halves of the factors. A weight, which is the factor of `R`, has no high half.
fn halves(terms: &Terms, [low_bias, high_bias]: [u128; 2]) -> [Vec<Product<'_>>; 2] {
    let join = |[low, high]: [u64; 2]| u128::from(low) | u128::from(high) << 64;
    let bias = [low_bias, low_bias >> 64, high_bias, high_bias >> 64].map(|word| word as u64);
    let keys = terms.list.iter().map(|term| (&term.key, term.key_factor));
    let whole = keys.chain([(&terms.base, terms.base_factor())]);
    let (mut low, high): (Vec<_>, Vec<_>) = whole
        .map(|(point, factor)| {
            let [a, b, c, d] = scalar::add(factor, bias);
            ((point, join([a, b])), (point, join([c, d])))
        })
        .unzip();
    low.extend(terms.list.iter().map(|term| (&term.r, join(term.weight) + low_bias)));
    [low, high]
}

/// In lane `i`, the sum of the points times their factors' digits at bit `shift + i * width`.
#[inline(always)]
fn digit_sums<V: Lanes>(
    products: &[Product],
    shift: usize,
    width: usize,
    buckets: &mut Vec<Stored>,
) -> Point<V> {
    // A lane's first bucket takes the points whose digit is zero, and is never counted.
    let largest = 1 << (width - 1);
    buckets.clear();
    buckets.resize(V::COUNT * (largest + 1), Stored::identity::<V>());
    let buckets = &mut buckets[..];
    let firsts = V::load(&std::array::from_fn::<_, MAX_LANES, _>(|lane| (lane * (largest + 1)) as u64));
    let offsets: [_; MAX_LANES] = std::array::from_fn(|lane| (lane * width) as u32);
    for &(point, factor) in products {
        let mut bits = [(factor >> shift) as u64; MAX_LANES];
        for (bits, offset) in bits.iter_mut().zip(offsets) {
            *bits = bits.wrapping_shr(offset);
        }
        let digits = V::load(&bits).and(V::splat((1 << width) - 1)).sub(V::splat(largest as u64));
        let places = digits.select(firsts.sub(digits), firsts.add(digits)).words();
        Point::gather(buckets, &places).add_affine(Affine::splat(point), digits).scatter(buckets, &places);
    }
    let (mut above, mut total) = (Point::identity(), Point::identity());
    for digit in (1..=largest).rev() {
        above = above.add(Point::gather(buckets, &firsts.add(V::splat(digit as u64)).words()));
        total = total.add(above);
    }
    total
}
