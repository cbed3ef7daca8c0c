//! The erasure code: `reed-solomon-simd`, set up for slices of at most 256 pieces. See `journal/slices.md`.
//!
//! The library has two layouts, whose spare pieces differ, and would choose between them by shape. We always use its
//! "high rate" one, so that what is on the wire does not hang on that choice.

use std::cell::Cell;

use reed_solomon_simd::engine::{Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables};
use reed_solomon_simd::rate::{
    DecoderWork, EncoderWork, HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder,
};

use crate::FastestEngine;

/// How a slice is cut.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Shape {
    pub(crate) needed: usize,
    pub(crate) spare: usize,
    pub(crate) piece_bytes: usize,
}

const LEGAL: &str = "the coder supports every legal shape";

thread_local! {
    // Scratch space, a few hundred KB. Fresh memory would be faulted in and zeroed for every slice.
    static ENCODER_WORK: Cell<Option<EncoderWork>> = const { Cell::new(None) };
    static DECODER_WORK: Cell<Option<DecoderWork>> = const { Cell::new(None) };
}

/// Builds the engine's tables, once for the process, so that the first slice does not wait for them.
pub(crate) fn prepare() {
    FastestEngine::default();
}

/// Pads `payload` and appends the spare pieces.
pub(crate) fn extend(shape: Shape, mut payload: Vec<u8>) -> Vec<u8> {
    let Shape { needed, spare, piece_bytes } = shape;
    payload.reserve_exact((shape.total() * piece_bytes).saturating_sub(payload.len()));
    payload.resize(shape.payload_bytes(), 0);
    let (engine, work) = (FastestEngine::default(), ENCODER_WORK.take());
    let mut encoder = HighRateEncoder::new(needed, spare, piece_bytes, engine, work).expect(LEGAL);
    for piece in payload.chunks(piece_bytes) {
        encoder.add_original_shard(piece).expect(LEGAL);
    }
    encoder.encode().expect(LEGAL).recovery_iter().for_each(|piece| payload.extend_from_slice(piece));
    ENCODER_WORK.set(Some(encoder.into_parts().1));
    payload
}

/// The payload behind `shape.needed` distinct pieces of the right size, each given with its index.
pub(crate) fn decode<'a>(shape: Shape, pieces: impl Iterator<Item = (usize, &'a [u8])>) -> Option<Vec<u8>> {
    let Shape { needed, spare, piece_bytes } = shape;
    // With room for `extend`, which always follows.
    let mut payload = Vec::with_capacity(shape.total() * piece_bytes);
    payload.resize(shape.payload_bytes(), 0);
    let mut place =
        |index: usize, data: &[u8]| payload[index * piece_bytes..][..piece_bytes].copy_from_slice(data);
    let (engine, work) = (FewPieces(FastestEngine::default()), DECODER_WORK.take());
    let mut decoder = HighRateDecoder::new(needed, spare, piece_bytes, engine, work).expect(LEGAL);
    for (index, data) in pieces {
        if index < needed {
            decoder.add_original_shard(index, data).ok()?;
            place(index, data);
        } else {
            decoder.add_recovery_shard(index - needed, data).ok()?;
        }
    }
    decoder.decode().ok()?.restored_original_iter().for_each(|(index, data)| place(index, data));
    DECODER_WORK.set(Some(decoder.into_parts().1));
    Some(payload)
}

/// The engine, less the library's fixed cost: it evaluates the erasure locator at all 65,536 points of the field,
/// though its decoder reads only one for each piece.
struct FewPieces(FastestEngine);

impl Engine for FewPieces {
    fn fft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.0.fft(data, pos, size, truncated_size, skew_delta);
    }

    fn ifft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.0.ifft(data, pos, size, truncated_size, skew_delta);
    }

    fn mul(&self, x: &mut [[u8; 64]], log_m: GfElement) {
        self.0.mul(x, log_m);
    }

    /// Replaces each point's flag with the logarithm of the product of its differences from the other erased points.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], points: usize) {
        let log = &tables::get_exp_log().log;
        let erased: Vec<u16> =
            (0..points as u16).filter(|&point| erasures[usize::from(point)] != 0).collect();
        for (point, value) in (0..points as u16).zip(erasures) {
            // The table gives zero the logarithm GF_MODULUS, so a point's difference from itself drops out.
            let sum = erased
                .iter()
                .fold(0u32, |sum, other| sum.wrapping_add(log[usize::from(point ^ other)].into()));
            *value = (sum % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use reed_solomon_simd::engine::DefaultEngine;

    use super::*;

    #[test]
    fn the_short_locator_agrees_with_the_library() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for points in (40..=256).step_by(8) {
            let mut ours = [0; GF_ORDER];
            ours[..points].fill_with(|| rng.random_range(0..2));
            let mut theirs = ours;
            FewPieces::eval_poly(&mut ours, points);
            DefaultEngine::eval_poly(&mut theirs, points);
            assert!(ours[..points].iter().zip(theirs).all(|(&ours, theirs)| ours == theirs % GF_MODULUS));
        }
    }
}
