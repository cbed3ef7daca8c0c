//! Keeps some of the volumes that the log drops, and at each validator others.
//!
//! A log gives room back only from its front, so all logs lack the same blocks, and a loss of 60% of the shares would take them
//! all. One whole copy is enough to bring a volume back. So the room for old blocks is better spent if each keeps different ones.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;

use tidewater_chain::{Height, ValidatorId};
use tidewater_rotor::Time;

use crate::Volume;
use crate::catalogue::bytes_of;
use crate::context::Context;
use crate::library::Library;
use crate::policy::{AUDITS_AT_ONCE, BUSY_TICK, MOST_SAMPLES, READ_COST_BYTES, SAMPLING_RATE, time_for};

/// Its multiples spread any number of validators evenly.
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// The lower, the longer `keeper` keeps it. Volumes and validators are both spread evenly round a circle, and each validator
/// keeps the volumes that follow it there. That takes nobody's word, so no liar has a say in it.
fn rank(keeper: ValidatorId, volume: Volume) -> u64 {
    volume.reverse_bits().wrapping_sub(u64::from(keeper).wrapping_mul(GOLDEN_RATIO))
}

#[derive(Default)]
pub(crate) struct Sampler {
    /// The volumes on the disk, each after its rank. `None` until they have been listed.
    held: Option<BTreeSet<(u64, Volume)>>,
    /// The volume that the log is to drop next, and those of its blocks that are yet to be copied, if any are.
    next: Option<(Volume, Option<RangeInclusive<Height>>)>,
    copy_at: Time,
}

impl Sampler {
    /// When [`Self::is_done_with`] can go on.
    pub(crate) fn copy_at(&self) -> Time {
        self.copy_at
    }

    /// Copies some more of the log's oldest `volume`, if it is to be kept. Says whether nothing more is to be copied.
    pub(crate) fn is_done_with(&mut self, cx: &mut Context, volume: Volume) -> io::Result<bool> {
        if self.next.as_ref().is_none_or(|(next, _)| *next != volume) {
            let is_wanted = self.is_wanted(cx, volume).unwrap_or(false);
            self.next = Some((volume, is_wanted.then(|| cx.terms.heights(volume))));
        }
        let (Some((_, Some(heights))), Some(sample)) = (&mut self.next, cx.disk.sample()) else {
            return Ok(true);
        };
        self.copy_at = self.copy_at.max(cx.now.saturating_sub(BUSY_TICK));
        while self.copy_at <= cx.now {
            match heights.next().map(|height| sample.copy(height)).transpose()? {
                Some(Some(bytes)) => {
                    self.copy_at +=
                        time_for(bytes.max(READ_COST_BYTES), cx.terms.chain.scaled(SAMPLING_RATE));
                    continue;
                }
                // A block that cannot be read must not stop all dropping.
                Some(None) => {}
                None => {
                    self.held.iter_mut().for_each(|it| _ = it.insert((rank(cx.terms.me, volume), volume)))
                }
            }
            self.next = Some((volume, None));
            return Ok(true);
        }
        Ok(false)
    }

    /// Only every other volume is ever kept, so that dropping gains room from the start.
    fn is_wanted(&mut self, cx: &mut Context, volume: Volume) -> Option<bool> {
        let entry = Some((rank(cx.terms.me, volume), volume)).filter(|it| it.0 <= u64::MAX / 2)?;
        let (room, held) = self.stock(cx).filter(|(room, held)| *room >= 0 && !held.contains(&entry))?;
        let headers: Vec<_> = cx.terms.heights(volume).map(|it| cx.disk.header(it)).collect::<Option<_>>()?;
        let fits = (bytes_of(&headers) as i64) < room && held.len() < MOST_SAMPLES;
        Some(fits || held.last().is_some_and(|worst| entry < *worst))
    }

    /// The bytes that the sample may still take, and what it has.
    fn stock(&mut self, cx: &mut Context) -> Option<(i64, &mut BTreeSet<(u64, Volume)>)> {
        let (me, sample) = (cx.terms.me, cx.disk.sample()?);
        let ranked = || sample.volumes().into_iter().map(|it| (rank(me, it), it)).collect();
        let held = self.held.get_or_insert_with(ranked);
        Some((if held.len() > MOST_SAMPLES { -1 } else { sample.room()? }, held))
    }

    /// If the sample is too large, gives up one of its last volumes, by the same rule as any copy.
    pub(crate) fn trim(&mut self, cx: &mut Context, library: &mut Library) -> io::Result<()> {
        if let Some((..0, held)) = self.stock(cx)
            && let last = held.iter().rev().map(|it| it.1).take(AUDITS_AT_ONCE).collect()
            && let Some(volume) = library.find_replaced(cx, last)
            && let Some(sample) = cx.disk.sample()
        {
            held.remove(&(rank(cx.terms.me, volume), volume));
            sample.remove(volume)?;
        }
        Ok(())
    }
}
