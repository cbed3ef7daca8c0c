//! A machine-checked proof of the field, scalar and point arithmetic, which runs on any processor.
//!
//! The source files that ship are compiled here once more, with [`intrinsics`] in place of the processor's
//! instructions. Running them on unknown integers gives each result as an exact polynomial with bounds, and the
//! theorems compare that with the right value. `journal/proving-the-field-code.md` says what is proven and what is trusted.

mod field_theorems;
mod floats;
mod integer;
mod intrinsics;
mod point_theorems;
mod polynomial;
#[cfg(target_arch = "x86_64")]
mod processor;
mod scalar_theorems;

/// Declares the shipped modules. They use whatever `intrinsics` names beside them.
macro_rules! shipped_modules {
    () => {
        crate::shipped_modules! {
            avx2 "../../src/sum/avx2.rs"
            field "../../src/sum/field.rs"
            ifma "../../src/sum/ifma.rs"
            lanes "../../src/sum/lanes.rs"
            point "../../src/sum/point.rs"
            scalar "../../src/sum/scalar.rs"
        }
    };
    ($($name:ident $path:literal)+) => {
        $(
            #[allow(dead_code, unused_unsafe, clippy::duplicate_mod)]
            #[path = $path]
            mod $name;
        )+
    };
}
use shipped_modules;
shipped_modules!();

use integer::{Int, two_to};

type Limits = [i64; 2];

const TIGHT_INTEGERS: Limits = [0, (1 << 51) + (1 << 18) - 1];
const FLOATS: Limits = [-(1 << 50) - (1 << 8), (1 << 50) + (1 << 8)];

/// A backend whose lanes hold unknown integers.
trait Symbolic: lanes::Lanes {
    /// The least and the greatest value of a tight limb, and of a loose one.
    const TIGHT: Limits;
    const LOOSE: Limits;
    /// From a limb's value to its word, and back.
    const FORM: [fn(Int) -> Int; 2];

    fn from_lanes(lane: impl FnMut(usize) -> Int) -> Self;
    fn lane(self, lane: usize) -> Int;
}

macro_rules! impl_symbolic {
    ($($backend:ty: $tight:expr, $loose:expr, $form:expr;)*) => {$(
        impl Symbolic for $backend {
            const TIGHT: Limits = $tight;
            const LOOSE: Limits = $loose;
            const FORM: [fn(Int) -> Int; 2] = $form;

            fn from_lanes(lane: impl FnMut(usize) -> Int) -> Self {
                Self(std::array::from_fn(lane))
            }

            fn lane(self, lane: usize) -> Int {
                self.0[lane]
            }
        }
    )*};
}
impl_symbolic! {
    avx2::Avx2: FLOATS, FLOATS, [floats::bits_of_value, floats::value_of_bits];
    ifma::Ifma: TIGHT_INTEGERS, [0, (1 << 60) - 1], [std::convert::identity; 2];
}

impl From<u64> for Int {
    fn from(word: u64) -> Self {
        Self::constant(word)
    }
}

impl scalar::Word for Int {
    fn carrying_add(self, other: Self, carry: bool) -> (Self, bool) {
        let (carry, sum) = (self + other + Self::constant(carry)).split_by_cases(64);
        (sum, carry)
    }

    fn borrowing_sub(self, other: Self, borrow: bool) -> (Self, bool) {
        let (fits, difference) =
            (self - other + Self::constant(two_to(64) - u8::from(borrow))).split_by_cases(64);
        (difference, !fits)
    }

    fn carrying_mul_add(self, other: Self, carry: Self, addend: Self) -> (Self, Self) {
        let (high, low) = (self * other + carry + addend).split(64);
        (low, high)
    }
}
