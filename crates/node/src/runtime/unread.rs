//! For how long a queue of the inbox has been behind. A peer can keep its own line full, which shows nothing of us.

use std::time::Instant;

use tidewater_chain::{Committee, Stake, ValidatorId, ValidatorSet, quorum};
use tidewater_ledger::FairQueue;

#[derive(Default)]
pub(super) struct Unread {
    /// Since when every turn has left messages behind.
    pub(super) since: Option<Instant>,
    /// The peers that we have caught up with meanwhile, and their stake.
    caught_up: ValidatorSet,
    caught_up_stake: Stake,
}

impl Unread {
    /// A turn has `served` these peers. It ends the wait if those who are left could all be liars, and have less stake than
    /// those whose lines have been emptied.
    pub(super) fn on_turn<T>(
        &mut self,
        roster: &Committee,
        queue: &FairQueue<T>,
        served: impl Iterator<Item = ValidatorId>,
    ) {
        if queue.is_empty() {
            *self = Self::default();
            return;
        }
        for peer in served.filter(|&peer| !queue.has_any_of(peer)) {
            if self.caught_up.insert(peer) {
                self.caught_up_stake += roster.stake(peer);
            }
        }
        let left = queue.waiting().map(|peer| roster.stake(peer)).sum();
        if left < self.caught_up_stake && !roster.reaches(left, quorum::SOME_HONEST) {
            *self = Self::default();
        } else {
            self.since.get_or_insert_with(Instant::now);
        }
    }
}
