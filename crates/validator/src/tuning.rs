//! What an operator may tune.

use std::fmt::Display;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use tidewater_archive::DEFAULT_RETAINED_BLOCKS;
use tidewater_chain::{Chain, Committee, Height, MAX_BLOCK_LIMIT, ValidatorId};
use tidewater_rotor::{MAX_NEEDED, Relays};

/// The fewest pieces that may rebuild a full slice. A leader takes more where a full block would not fit a slot's slices.
const MIN_SLICE_PIECES: u8 = 32;

/// Choices that each validator makes for itself. None of them bears on safety. A value out of its range is refused
/// when it is read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Vote to skip a silent leader's window before it comes up.
    pub skip_ahead: bool,
    /// Vote to skip a slot as soon as its leader is seen to equivocate.
    pub skip_on_equivocation: bool,
    /// Send routine votes only to the leaders of this many coming windows, who send out the certificates. With 0, or
    /// in a committee of up to twice this size, every vote goes to all. Validators that differ in it only lose time.
    pub vote_collectors: u16,
    /// How many pieces rebuild a full slice of ours, from 32 to 128.
    #[serde(deserialize_with = "slice_pieces")]
    pub slice_pieces: u8,
    /// The most transfers in a block of ours, if the chain allows as many. It holds fewer while validators report that they are behind.
    #[serde(deserialize_with = "block_transfers")]
    pub block_transfers: usize,
    /// The most repair served to one peer, in MB/s.
    #[serde(deserialize_with = "mb_per_s")]
    pub repair_peer_mb_per_s: u32,
    /// The most repair served to all peers together, in MB/s.
    #[serde(deserialize_with = "mb_per_s")]
    pub repair_total_mb_per_s: u32,
    /// How fast a message for many leaves, in datagrams a second, or 0 for no limit. See [`Self::pace`].
    pub send_datagrams_per_s: u32,
    /// The most validators that a message can go to without being a burst. No config file sets it: the simulator lowers
    /// it, so that a handful of validators take the paths of a large committee.
    #[serde(skip)]
    pub longest_short_fan_out: usize,
    /// How long with nothing final before timeouts grow though nothing that we can see is slow. Nothing would show the end of
    /// such a fault, and a liar could then use them up. No config file sets it: tests lower it, to get there sooner.
    #[serde(skip)]
    pub last_resort: Duration,
    /// How many blocks the validator keeps whole, as its peers presumably do. If it lacks more, it leaps to a snapshot. This is
    /// set from `retain_blocks`, which the archivist follows too.
    #[serde(skip)]
    pub retained_blocks: Height,
    /// Whether our slices hold half-aggregated signatures where the protocol allows. No config file sets it: the lab's liars turn it
    /// off, for they need whole signatures to rewrite a slice.
    #[serde(skip)]
    pub halves_signatures: bool,
    /// Whether our blocks use the reserve only while the chain keeps up. No config file sets it: the lab's liars turn it off.
    #[serde(skip)]
    pub guards_reserve: bool,
    /// Whether to tell peers that our anchor outlasts a reboot. This is set from the config's settings for the anchor.
    #[serde(skip)]
    pub resumes_alone: bool,
}

impl Tuning {
    /// The most datagrams a second that validator `me` sends. A processor writes 1,200 in 5 ms, and the queues on the way out
    /// drop what they cannot hold, whatever its priority. The default is five times what an equal share of the relaying comes
    /// to at full load, and a larger share or block limit gets more in proportion.
    pub fn pace(&self, chain: &Chain, committee: &Committee, me: ValidatorId) -> Option<NonZeroU32> {
        let cap = chain.genesis().parameters.relay_cap_percent;
        let equal_shares = Relays::new(committee, cap).share(me) * committee.count() as f64;
        NonZeroU32::new(
            (chain.scaled(self.send_datagrams_per_s.into()) as f64 * equal_shares.max(1.0)) as u32,
        )
    }

    /// Whether a message for all of so many validators is a burst that can fill a host's queues.
    pub fn has_long_fan_outs(&self, validators: usize) -> bool {
        validators > self.longest_short_fan_out
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            skip_ahead: true,
            skip_on_equivocation: true,
            vote_collectors: 48,
            slice_pieces: MAX_NEEDED,
            block_transfers: MAX_BLOCK_LIMIT,
            repair_peer_mb_per_s: 24,
            repair_total_mb_per_s: 32,
            send_datagrams_per_s: 40_000,
            longest_short_fan_out: 128,
            last_resort: Duration::from_secs(600),
            retained_blocks: DEFAULT_RETAINED_BLOCKS,
            halves_signatures: true,
            guards_reserve: true,
            resumes_alone: false,
        }
    }
}

fn slice_pieces<'de, D: Deserializer<'de>>(input: D) -> Result<u8, D::Error> {
    within(MIN_SLICE_PIECES..=MAX_NEEDED, input)
}

fn block_transfers<'de, D: Deserializer<'de>>(input: D) -> Result<usize, D::Error> {
    within(1..=MAX_BLOCK_LIMIT, input)
}

/// A validator that served no repair would keep its peers from catching up.
fn mb_per_s<'de, D: Deserializer<'de>>(input: D) -> Result<u32, D::Error> {
    within(1..=u32::MAX, input)
}

fn within<'de, T, D>(allowed: RangeInclusive<T>, input: D) -> Result<T, D::Error>
where
    T: TryFrom<i64> + PartialOrd + Display,
    D: Deserializer<'de>,
{
    let (given, least, most) = (i64::deserialize(input)?, allowed.start(), allowed.end());
    let value = T::try_from(given).ok().filter(|value| allowed.contains(value));
    value.ok_or_else(|| {
        D::Error::custom(format!("{given} is out of range; it must be from {least} to {most}"))
    })
}
