//! SHA-256's compression with the processor's SHA instructions, for two messages in turn. Each instruction waits for the
//! one before it of the same message, and the other message fills that wait.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{Block, Compress, K, State};

#[allow(unsafe_code, reason = "the processor is asked for its SHA instructions when the program runs")]
pub(super) fn detect() -> Option<Compress<2>> {
    let is_there = is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1");
    // SAFETY: it is given out only if the processor has both features.
    is_there.then_some(|states, lanes| unsafe { compress(states, lanes) })
}

#[target_feature(enable = "sha,sse4.1")]
fn compress(states: &mut [State; 2], lanes: &[&[Block]; 2]) {
    let big_endian = _mm_set_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    let constants: [__m128i; 16] = transmute!(K);
    // The instructions keep a state in this order.
    let mut sums: [[__m128i; 2]; 2] =
        states.map(|[a, b, c, d, e, f, g, h]| transmute!([f, e, b, a, h, g, d, c]));
    for (first, second) in lanes[0].iter().zip(lanes[1]) {
        let (mut schedules, mut working): ([[__m128i; 4]; 2], _) = (transmute!([*first, *second]), sums);
        unrolled!(I in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
            unrolled!(LANE in [0 1] {
                let (w, [abef, cdgh]) = (&mut schedules[LANE], &mut working[LANE]);
                w[I % 4] = if I / 4 == 0 {
                    _mm_shuffle_epi8(w[I % 4], big_endian)
                } else {
                    let sum = _mm_add_epi32(
                        _mm_sha256msg1_epu32(w[I % 4], w[(I + 1) % 4]),
                        _mm_alignr_epi8::<4>(w[(I + 3) % 4], w[(I + 2) % 4]),
                    );
                    _mm_sha256msg2_epu32(sum, w[(I + 3) % 4])
                };
                let input = _mm_add_epi32(w[I % 4], constants[I]);
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(input));
            });
        });
        unrolled!(I in [0 1 2 3] { sums[I / 2][I % 2] = _mm_add_epi32(sums[I / 2][I % 2], working[I / 2][I % 2]) });
    }
    *states = sums.map(|sum| {
        let [f, e, b, a, h, g, d, c]: State = transmute!(sum);
        [a, b, c, d, e, f, g, h]
    });
}
