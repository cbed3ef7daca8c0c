//! The congestion window: how many transfers a slot the network carries, and how many it should be given just now.
//!
//! The **assured block** is what the chain has lately carried without congestion. An accident holds blocks at that while it
//! lasts, and is then forgotten. Any other congestion sets the capacity to what was delivered, and not to a fraction of what it
//! was. So a leader who floods the network only makes us measure it.

use std::time::Duration;

use crate::Time;
use crate::policy::flow::LEAST_CAPACITY;

/// By what share the capacity grows with a final block, at the least and at the most. A policer that saves up a second's
/// worth hides an excess until that is spent. At the least rate the excess is then a sixth, which the code spares.
const GROWTH: [f64; 2] = [0.005, 0.125];

/// Congestion divides the rate of growth by the first, and also by the second if it makes blocks late.
const DAMPING: [f64; 2] = [1.5, 5.0];

/// The rate of growth itself grows by this factor, so an overload is forgotten within a minute.
const ACCELERATION: f64 = 1.06;

/// While congestion makes blocks late, they shrink by this many times the loss, down to an eighth. The gauge lags, and repair
/// needs the line too.
const BRAKING: f64 = 7.0;

/// Congestion within so many slots of the last is its aftermath, and says nothing new of the capacity.
const EPISODE_SLOTS: u32 = 3;

/// An episode is an accident if it follows the first number of slots without congestion, and ends within the second. An overload
/// goes on, or comes back as soon as blocks grow again.
const ACCIDENT_SLOTS: [u32; 2] = [8, 4];

/// It is none if leaders have sent over so many times the assured block, now or just before. A backlog on the ramp stays under that.
const ACCIDENT_LOAD: f64 = 3.0;

/// A lost window leaves the capacity at so many times the assured block, or its backlog would never drain.
const ROOM_FOR_BACKLOG: f64 = 1.25;

/// The assured block is the mean of about so many blocks.
const ASSURED_BLOCKS: f64 = 16.0;

/// What congestion looks like at one moment.
#[derive(Debug, Clone, Copy)]
pub(super) struct Congestion {
    /// The transfers that leaders have sent in the last slot.
    pub(super) offered: f64,
    pub(super) loss: f64,
    /// It is making blocks late.
    pub(super) is_harmful: bool,
}

#[derive(Debug)]
pub(super) struct CongestionWindow {
    slot: Duration,
    capacity: f64,
    growth: f64,
    /// The limit during congestion. It then doubles with every final block.
    brake: f64,
    /// The mean size of the blocks that became final without congestion, and how many it has counted. No cut goes below it,
    /// so false alarms do not add up.
    assured: f64,
    counted: f64,
    congested_at: Option<Time>,
    /// When a block last became final that was too large for an accident. A line that has saved up room carries one or two.
    surged_at: Option<Time>,
    /// Until when the present episode counts as an accident, if it has begun as one.
    accident_until: Option<Time>,
    /// This episode has cut the capacity, and has yet to do harm.
    is_on_trial: bool,
    /// There was no capacity before this episode, and it has yet to cost a window.
    is_first_measure: bool,
}

impl CongestionWindow {
    pub(super) fn new(slot: Duration) -> Self {
        Self {
            slot,
            capacity: f64::INFINITY,
            growth: GROWTH[1],
            brake: f64::INFINITY,
            assured: 0.0,
            counted: 0.0,
            congested_at: None,
            surged_at: None,
            accident_until: None,
            is_on_trial: false,
            is_first_measure: false,
        }
    }

    /// Takes the slot's time of the present epoch. The network carries as much in a second as it did.
    pub(super) fn set_slot(&mut self, slot: Duration) {
        let factor = slot.div_duration_f64(std::mem::replace(&mut self.slot, slot));
        self.assured *= factor;
        for limit in [&mut self.capacity, &mut self.brake] {
            *limit = (*limit * factor).max(limit.min(LEAST_CAPACITY));
        }
    }

    pub(super) fn on_congestion(&mut self, now: Time, Congestion { offered, loss, is_harmful }: Congestion) {
        let [calm, longest] = ACCIDENT_SLOTS.map(|slots| self.slot * slots);
        let has_shown_room = self.capacity.is_infinite() && self.counted >= ASSURED_BLOCKS / 2.0;
        let follows_surge = self.surged_at.is_some_and(|at| now < at + self.slot * EPISODE_SLOTS);
        if has_shown_room && !follows_surge && !self.was_congested_within(now, calm) {
            self.accident_until = Some(now + longest);
        }
        if self.accident_until.is_some_and(|end| now < end) && offered <= ACCIDENT_LOAD * self.assured {
            (self.congested_at, self.brake) = (Some(now), self.brake.min(self.assured.max(LEAST_CAPACITY)));
            return;
        }
        if self.accident_until.take().is_some() || !self.was_congested_within(now, self.slot * EPISODE_SLOTS)
        {
            // A leader who sends far more than we can take shows nothing that we did not know. Nor does a loss
            // while next to nothing is sent.
            self.is_on_trial = (LEAST_CAPACITY..1.5 * self.capacity).contains(&offered);
            self.is_first_measure = self.is_on_trial && self.capacity.is_infinite();
            if self.is_on_trial {
                self.capacity =
                    self.capacity.min((offered * (1.0 - loss)).max(self.assured).max(LEAST_CAPACITY));
                self.growth = (self.growth / DAMPING[0]).max(GROWTH[0]);
            }
        }
        // Where overshooting is harmless, as behind a short queue, it pays to come back quickly.
        if is_harmful && std::mem::take(&mut self.is_on_trial) {
            self.growth = (self.growth / DAMPING[1]).max(GROWTH[0]);
        }
        self.congested_at = Some(now);
        let share = if is_harmful { (1.0 - BRAKING * loss).max(1.0 / 8.0) } else { 1.0 - loss };
        self.brake = self.brake.min(self.capacity.min(offered.max(self.assured)) * share).max(LEAST_CAPACITY);
    }

    /// The others have given up on a leader's window. If the episode that began with no limit has cost that, its measure is
    /// too high: a line that had room has saved some up. To come back to it would overload the line again.
    pub(super) fn on_lost_window(&mut self, now: Time) {
        if self.was_congested_within(now, self.slot * EPISODE_SLOTS)
            && std::mem::take(&mut self.is_first_measure)
        {
            let least = (self.assured * ROOM_FOR_BACKLOG).max(LEAST_CAPACITY);
            self.capacity = self.capacity.min((self.capacity / 2.0).max(least));
        }
    }

    /// A block of so many `transfers` is final, on a chain whose limit is `full`.
    pub(super) fn on_final(&mut self, now: Time, transfers: u32, full: f64) {
        if self.assured > 0.0 && f64::from(transfers) > ACCIDENT_LOAD * self.assured {
            self.surged_at = Some(now);
        }
        // Anyone can make an empty block, and it says nothing of what the chain carries.
        if transfers > 0 && !self.was_congested_within(now, self.slot * EPISODE_SLOTS) {
            self.counted = (self.counted + 1.0).min(ASSURED_BLOCKS);
            self.assured += (f64::from(transfers) - self.assured) / self.counted;
        }
        if self.release_brake(now, full) {
            self.brake = f64::INFINITY;
            self.capacity =
                if self.capacity < full { self.capacity * (1.0 + self.growth) } else { f64::INFINITY };
            self.growth = (self.growth * ACCELERATION).min(GROWTH[1]);
        }
    }

    /// A block has come through in time. Says whether the brake had already ceased to limit it.
    pub(super) fn release_brake(&mut self, now: Time, full: f64) -> bool {
        if self.was_congested_within(now, self.slot / 2) {
            return false;
        }
        let is_released = self.limit() >= self.capacity.min(full);
        if !is_released {
            self.brake = (self.brake * 2.0).max(self.assured);
        }
        is_released
    }

    pub(super) fn was_congested_within(&self, now: Time, span: Duration) -> bool {
        self.congested_at.is_some_and(|at| now < at + span)
    }

    /// Whether congestion has lately done harm, or come again and again. The line is then worth sparing.
    pub(super) fn is_tight(&self) -> bool {
        self.growth < GROWTH[1] / 4.0
    }

    pub(super) fn capacity(&self) -> f64 {
        self.capacity
    }

    pub(super) fn limit(&self) -> f64 {
        self.capacity.min(self.brake)
    }
}
