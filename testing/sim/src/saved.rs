//! The file of a certified snapshot. As in the node, a save takes time, and the next waits for a rest.

use tidewater_snapshot::Certified;

use super::{MS, Micros, SECOND};

const WRITE_TIME: Micros = 10 * MS;
const REST: Micros = SECOND;

#[derive(Default, Clone)]
pub(super) struct SavedSnapshot {
    durable: Option<Certified>,
    /// The next, and when it will be durable.
    coming: Option<(Micros, Certified)>,
    rests_until: Micros,
}

impl SavedSnapshot {
    pub(super) fn save(&mut self, now: Micros, snapshot: Certified) {
        self.settle(now);
        let due = self.coming.take().map_or(now.max(self.rests_until) + WRITE_TIME, |(due, _)| due);
        self.coming = Some((due, snapshot));
    }

    fn settle(&mut self, now: Micros) {
        if let Some((due, snapshot)) = self.coming.take_if(|(due, _)| *due <= now) {
            (self.durable, self.rests_until) = (Some(snapshot), due + REST);
        }
    }

    pub(super) fn lose_power(&mut self, now: Micros) {
        self.settle(now);
        (self.coming, self.rests_until) = (None, 0);
    }

    pub(super) fn bytes(&self) -> Vec<u8> {
        self.durable.iter().flat_map(Certified::save).flatten().collect()
    }
}
