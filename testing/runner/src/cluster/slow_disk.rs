//! A validator whose disk takes longer to sync: it is told of each sync so much later.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_validator::{Command, Event, Machine, Time, Validator};

pub(super) struct SlowDisk {
    validator: Validator,
    delay: Duration,
    /// When each sync ends.
    syncs: VecDeque<(Time, u64)>,
}

impl SlowDisk {
    pub(super) fn new(validator: Validator, delay: Duration) -> Self {
        Self { validator, delay, syncs: VecDeque::new() }
    }
}

impl Machine for SlowDisk {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        match event {
            Event::Synced(number) => {
                // A disk does one at a time, and one that has not yet begun covers this one too.
                let last = self.syncs.back().map_or(now, |&(ends_at, _)| ends_at.max(now));
                self.syncs
                    .push_back((if last > now + self.delay { last } else { last + self.delay }, number));
            }
            event => self.validator.handle(now, event, out),
        }
        while let Some(&(ends_at, number)) = self.syncs.front()
            && ends_at <= now
        {
            self.syncs.pop_front();
            self.validator.handle(now, Event::Synced(number), out);
        }
    }

    fn deadline(&self) -> Time {
        self.syncs.iter().take(1).map(|&(ends_at, _)| ends_at).fold(self.validator.deadline(), Time::min)
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}
