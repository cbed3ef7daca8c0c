//! The field arithmetic under `reed-solomon-simd`, for slices and for the archive. Every engine gives the same bytes.

#[cfg(target_arch = "x86_64")]
mod gfni;

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_ORDER, GfElement, ShardsRefMut};

/// The fastest engine that this processor has: ours with GFNI and AVX-512, and otherwise the library's.
pub struct FastestEngine(Box<dyn Engine>);

impl Default for FastestEngine {
    /// The first in a process builds its tables.
    fn default() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(gfni) = gfni::Gfni::detect() {
            return Self(Box::new(gfni));
        }
        Self(Box::new(DefaultEngine::new()))
    }
}

impl Engine for FastestEngine {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, used: usize, skew_delta: usize) {
        self.0.fft(data, pos, size, used, skew_delta);
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, used: usize, skew_delta: usize) {
        self.0.ifft(data, pos, size, used, skew_delta);
    }

    fn mul(&self, x: &mut [[u8; 64]], log_m: GfElement) {
        self.0.mul(x, log_m);
    }

    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], points: usize) {
        DefaultEngine::eval_poly(erasures, points);
    }
}

impl std::fmt::Debug for FastestEngine {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("FastestEngine")
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use reed_solomon_simd::rate::{HighRate, LowRate, Rate, RateDecoder, RateEncoder};

    use super::*;

    /// The spare pieces, once it has seen them stand in for as many of the first `pieces` as they can.
    fn spares<E: Engine + Default, R: Rate<E>>(pieces: &[Vec<u8>], spare: usize) -> Vec<Vec<u8>> {
        let (needed, bytes) = (pieces.len(), pieces[0].len());
        let mut encoder = R::encoder(needed, spare, bytes, E::default(), None).unwrap();
        pieces.iter().for_each(|piece| encoder.add_original_shard(piece).unwrap());
        let spares = Vec::from_iter(encoder.encode().unwrap().recovery_iter().map(<[u8]>::to_vec));
        let mut decoder = R::decoder(needed, spare, bytes, E::default(), None).unwrap();
        for (index, piece) in pieces.iter().enumerate() {
            match spares.get(index) {
                Some(spare) => decoder.add_recovery_shard(index, spare).unwrap(),
                None => decoder.add_original_shard(index, piece).unwrap(),
            }
        }
        let lost = pieces.iter().map(Vec::as_slice).enumerate().take(spare);
        assert!(decoder.decode().unwrap().restored_original_iter().eq(lost));
        spares
    }

    #[test]
    fn the_fastest_engine_codes_and_decodes_as_the_librarys_does() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for most in [4, 20, 130].repeat(60).into_iter().chain([3000; 4]) {
            let (needed, spare) = (rng.random_range(1..most), rng.random_range(1..most));
            let bytes = 2 * rng.random_range(1..100);
            let pieces = Vec::from_iter((0..needed).map(|_| (0..bytes).map(|_| rng.random()).collect()));
            assert!(
                spares::<FastestEngine, HighRate<_>>(&pieces, spare)
                    == spares::<DefaultEngine, HighRate<_>>(&pieces, spare)
                    && spares::<FastestEngine, LowRate<_>>(&pieces, spare)
                        == spares::<DefaultEngine, LowRate<_>>(&pieces, spare),
                "{needed} and {spare} pieces of {bytes} bytes"
            );
        }
    }

    #[test]
    fn the_fastest_engine_multiplies_by_every_element_as_the_librarys_does() {
        let (ours, theirs) = (FastestEngine::default(), DefaultEngine::new());
        // A product is linear, so the symbols of one bit decide it.
        let bits: [u8; 64] = std::array::from_fn(|at| (1u16 << (at % 16)).to_le_bytes()[at / 32]);
        for log in 0..=GfElement::MAX {
            let (mut our, mut their) = ([bits], [bits]);
            ours.mul(&mut our, log);
            theirs.mul(&mut their, log);
            assert_eq!(our, their, "{log}");
        }
    }
}
