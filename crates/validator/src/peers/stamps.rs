//! What a ping carries: when it left, under a seal that only we can make.
//!
//! A pong returns the stamp, so nothing is kept for a ping. A peer can hold a stamp back and seem far. It cannot name a
//! time at which we did not ping, nor have a stamp before it has travelled, and so cannot seem near.

use tidewater_chain::Hash;

use crate::Time;

/// The low bits of a stamp are those of our clock in microseconds, which go round in 16 s. The other 40 are the seal.
const CLOCK: u64 = (1 << 24) - 1;

pub(super) struct Stamps {
    secret: [u8; 32],
}

impl Stamps {
    pub(super) fn new(secret: [u8; 32]) -> Self {
        Self { secret }
    }

    pub(super) fn make(&self, now: Time) -> u64 {
        let micros = now.since_start().as_micros() as u64;
        let digest = Hash::of(&[&self.secret, &micros.to_le_bytes()]).0;
        let seal = u64::from_le_bytes(*digest.first_chunk().expect("a hash has 32 bytes"));
        (seal & !CLOCK) | (micros & CLOCK)
    }

    /// When we made `stamp`, if we did within the last 16 s.
    pub(super) fn read(&self, now: Time, stamp: u64) -> Option<Time> {
        let now = now.since_start().as_micros() as u64;
        let made_at = Time::from_micros(now.checked_sub(now.wrapping_sub(stamp) & CLOCK)?);
        (self.make(made_at) == stamp).then_some(made_at)
    }
}
