//! SHA-256's compression (FIPS 180-4, 6.2.2), with one message in each of sixteen lanes.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{Block, Compress, K, LANES, State};

#[allow(unsafe_code, reason = "the processor is asked for AVX-512 when the program runs")]
pub(super) fn detect() -> Option<Compress<LANES>> {
    let is_there = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    // SAFETY: it is given out only if the processor has both features.
    is_there.then_some(|states, lanes| unsafe { compress(states, lanes) })
}

/// Four perfect shuffles turn rows into columns.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(mut rows: [__m512i; LANES]) -> [__m512i; LANES] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    unrolled!(_SHUFFLE in [0 1 2 3] {
        let old = rows;
        unrolled!(I in [0 1 2 3 4 5 6 7] {
            rows[2 * I] = _mm512_permutex2var_epi32(old[I], low, old[I + 8]);
            rows[2 * I + 1] = _mm512_permutex2var_epi32(old[I], high, old[I + 8]);
        });
    });
    rows
}

#[target_feature(enable = "avx512f,avx512bw")]
fn compress(states: &mut [State; LANES], lanes: &[&[Block]; LANES]) {
    use {
        _mm512_add_epi32 as add, _mm512_ror_epi32 as ror, _mm512_srli_epi32 as shr,
        _mm512_ternarylogic_epi32 as mix,
    };
    const XOR: i32 = 0x96;
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;
    let big_endian = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    let mut columns = [[0u32; LANES]; 8];
    for (lane, state) in states.iter().enumerate() {
        unrolled!(I in [0 1 2 3 4 5 6 7] { columns[I][lane] = state[I] });
    }
    let mut sums = [_mm512_setzero_si512(); 8];
    unrolled!(I in [0 1 2 3 4 5 6 7] { sums[I] = transmute!(columns[I]) });
    for block in 0..lanes[0].len() {
        let mut w = [_mm512_setzero_si512(); LANES];
        for (row, lane) in w.iter_mut().zip(lanes) {
            *row = _mm512_shuffle_epi8(transmute!(lane[block]), big_endian);
        }
        let (mut w, mut state) = (transpose(w), sums);
        unrolled!(LAP in [0 1 2 3] {
            unrolled!(I in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                if LAP != 0 {
                    let (x, y) = (w[(I + 1) % 16], w[(I + 14) % 16]);
                    let s0 = mix::<XOR>(ror::<7>(x), ror::<18>(x), shr::<3>(x));
                    let s1 = mix::<XOR>(ror::<17>(y), ror::<19>(y), shr::<10>(y));
                    w[I] = add(add(w[I], s0), add(w[(I + 9) % 16], s1));
                }
                let [a, b, c, d, e, f, g, h] = state;
                let input = add(h, add(w[I], _mm512_set1_epi32(K[16 * LAP + I].cast_signed())));
                let t1 = add(add(input, mix::<CHOICE>(e, f, g)), mix::<XOR>(ror::<6>(e), ror::<11>(e), ror::<25>(e)));
                let t2 = add(mix::<XOR>(ror::<2>(a), ror::<13>(a), ror::<22>(a)), mix::<MAJORITY>(a, b, c));
                state = [add(t1, t2), a, b, c, add(d, t1), e, f, g];
            });
        });
        unrolled!(I in [0 1 2 3 4 5 6 7] { sums[I] = add(sums[I], state[I]) });
    }
    unrolled!(I in [0 1 2 3 4 5 6 7] { columns[I] = transmute!(sums[I]) });
    for (lane, state) in states.iter_mut().enumerate() {
        unrolled!(I in [0 1 2 3 4 5 6 7] { state[I] = columns[I][lane] });
    }
}
