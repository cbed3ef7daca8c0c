//! The additive FFT of Lin, Chung and Han over GF(2¹⁶), with the processor's instructions for matrices of bits.
//!
//! Multiplying by a constant is linear in a symbol's 16 bits, so it is four matrices of 8 by 8 bits. The library keeps 32
//! symbols in a block, as their low bytes and then their high bytes. So two instructions multiply a block.

#![allow(unsafe_code, reason = "the processor is asked for GFNI and AVX-512 when the program runs")]

use std::arch::x86_64::*;
use std::sync::LazyLock;

use reed_solomon_simd::engine::{Engine, GF_MODULUS, GfElement, ShardsRefMut, tables};
use tidewater_chain::lanes::avx512_allowed;
use zerocopy::transmute;

type Block = [u8; 64];

/// From the low byte to the low, from the high to the high, from the high to the low, and from the low to the high.
type Matrices = [u64; 4];

/// There is one only on a processor that has all the features that its functions enable.
#[derive(Clone, Copy)]
pub(super) struct Gfni {
    /// Those of each value of a constant's low byte, and of its high byte. The constant's own are their sum.
    matrices: &'static [[Matrices; 256]; 2],
    exp: &'static tables::Exp,
    skew: &'static tables::Skew,
}

fn matrices(constant: GfElement) -> Matrices {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    let columns: [_; 16] = std::array::from_fn(|bit| tables::mul(constant, log[1 << bit], exp, log));
    [(0, 0), (8, 8), (8, 0), (0, 8)].map(|(from, to)| {
        let row =
            |row| (0..8).fold(0, |bits, bit| bits | ((columns[from + bit] >> (to + row)) as u8 & 1) << bit);
        u64::from_be_bytes(std::array::from_fn(row))
    })
}

/// A constant, as the matrices for a block and for the same block with its halves swapped.
#[derive(Clone, Copy)]
struct Factor(__m512i, __m512i);

impl Factor {
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn times(self, block: __m512i) -> __m512i {
        let swapped = _mm512_shuffle_i64x2::<0b01_00_11_10>(block, block);
        _mm512_xor_si512(
            _mm512_gf2p8affine_epi64_epi8::<0>(block, self.0),
            _mm512_gf2p8affine_epi64_epi8::<0>(swapped, self.1),
        )
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn butterfly<const INVERSE: bool>(self, x: &mut __m512i, y: &mut __m512i) {
        if INVERSE {
            *y = _mm512_xor_si512(*y, *x);
        }
        *x = _mm512_xor_si512(*x, self.times(*y));
        if !INVERSE {
            *y = _mm512_xor_si512(*y, *x);
        }
    }
}

impl Gfni {
    pub(super) fn detect() -> Option<Self> {
        static MATRICES: LazyLock<[[Matrices; 256]; 2]> = LazyLock::new(|| {
            [0, 8].map(|shift| std::array::from_fn(|byte| matrices((byte << shift) as GfElement)))
        });
        let is_there = avx512_allowed()
            && is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("gfni");
        is_there.then(|| Self {
            matrices: &MATRICES,
            exp: &tables::get_exp_log().exp,
            skew: tables::get_skew(),
        })
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn factor(&self, constant: GfElement) -> Factor {
        let (low, high) =
            (self.matrices[0][usize::from(constant & 0xff)], self.matrices[1][usize::from(constant >> 8)]);
        let half = |index: usize| [low[index] ^ high[index]; 4];
        Factor(transmute!([half(0), half(1)]), transmute!([half(2), half(3)]))
    }

    /// The constant of the butterflies between the pieces before `middle` and those from it on.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn twiddle(&self, middle: usize) -> Factor {
        let log = self.skew[middle - 1];
        self.factor(if log == GF_MODULUS { 0 } else { self.exp[usize::from(log)] })
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn multiply(&self, blocks: &mut [Block], log: GfElement) {
        let factor = self.factor(self.exp[usize::from(log)]);
        for block in blocks {
            *block = transmute!(factor.times(transmute!(*block)));
        }
    }

    /// Transforms the `size` pieces from `first` on, of which only the first `used` are wanted or, for the inverse, not zero.
    ///
    /// It takes two layers in one pass, and each quarter to its end before the next, so that most passes stay in the cache.
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn transform<const INVERSE: bool>(
        &self,
        data: &mut ShardsRefMut,
        first: usize,
        size: usize,
        used: usize,
        skew: usize,
    ) {
        if size < 4 {
            if size == 2 {
                let (twiddle, (xs, ys)) = (self.twiddle(skew + 1), data.dist2_mut(first, 1));
                for (x, y) in xs.iter_mut().zip(ys) {
                    let [mut a, mut b]: [__m512i; 2] = transmute!([*x, *y]);
                    twiddle.butterfly::<INVERSE>(&mut a, &mut b);
                    (*x, *y) = (transmute!(a), transmute!(b));
                }
            }
            return;
        }
        let quarter = size / 4;
        if !INVERSE {
            self.two_layers::<INVERSE>(data, first, quarter, skew);
        }
        for start in [0, quarter, 2 * quarter, 3 * quarter] {
            if quarter > 1 && start < used {
                self.transform::<INVERSE>(data, first + start, quarter, used - start, skew + start);
            }
        }
        if INVERSE {
            self.two_layers::<INVERSE>(data, first, quarter, skew);
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn two_layers<const INVERSE: bool>(
        &self,
        data: &mut ShardsRefMut,
        first: usize,
        quarter: usize,
        skew: usize,
    ) {
        let (left, outer, right) = (
            self.twiddle(skew + quarter),
            self.twiddle(skew + 2 * quarter),
            self.twiddle(skew + 3 * quarter),
        );
        for piece in first..first + quarter {
            let (ws, xs, ys, zs) = data.dist4_mut(piece, quarter);
            for (((w, x), y), z) in ws.iter_mut().zip(xs).zip(ys).zip(zs) {
                let (mut a, mut b, mut c, mut d) =
                    (transmute!(*w), transmute!(*x), transmute!(*y), transmute!(*z));
                if !INVERSE {
                    outer.butterfly::<INVERSE>(&mut a, &mut c);
                    outer.butterfly::<INVERSE>(&mut b, &mut d);
                }
                left.butterfly::<INVERSE>(&mut a, &mut b);
                right.butterfly::<INVERSE>(&mut c, &mut d);
                if INVERSE {
                    outer.butterfly::<INVERSE>(&mut a, &mut c);
                    outer.butterfly::<INVERSE>(&mut b, &mut d);
                }
                (*w, *x, *y, *z) = (transmute!(a), transmute!(b), transmute!(c), transmute!(d));
            }
        }
    }
}

impl Engine for Gfni {
    fn fft(&self, data: &mut ShardsRefMut, first: usize, size: usize, used: usize, skew: usize) {
        // SAFETY: `detect` has seen the features, or there would be no `self`.
        unsafe { self.transform::<false>(data, first, size, used, skew) }
    }

    fn ifft(&self, data: &mut ShardsRefMut, first: usize, size: usize, used: usize, skew: usize) {
        // SAFETY: as above.
        unsafe { self.transform::<true>(data, first, size, used, skew) }
    }

    fn mul(&self, blocks: &mut [Block], log: GfElement) {
        // SAFETY: as above.
        unsafe { self.multiply(blocks, log) }
    }
}
