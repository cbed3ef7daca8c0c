//! Who is voting, and how far away they are.

use std::time::Duration;

use tidewater_chain::{Committee, Slot, Stake, ValidatorId, ValidatorSet, quorum};
use tidewater_rotor::PerPeer;

use crate::Time;
use crate::policy::Timing;
use crate::policy::peers::ROUND_TRIP_LIFE;

#[derive(Debug, Clone, Copy, Default)]
struct Peer {
    heard_at: Option<Time>,
    /// When there was last any sign of it, voting or not, and when we first pinged it after that.
    contact_at: Time,
    probed_at: Option<Time>,
    /// From which slot it last said that it would be back, and when.
    returning: Option<(Slot, Time)>,
    /// Until when its word that it trails holds.
    trails_until: Time,
    /// Whether it has said, since it last started, that its anchor outlasts a reboot.
    resumes_alone: bool,
    round_trip: Option<(Duration, Time)>,
    pinged_at: Option<Time>,
    /// When the first ping since its last pong was sent.
    unanswered_since: Option<Time>,
    /// When a ping last came back as soon as it should on a healthy network.
    prompt_at: Option<Time>,
}

/// A voting validator is heard from in each slot: a vote, a word that it is ready, or its place in a certificate.
#[derive(Debug)]
pub(crate) struct Presence {
    peers: PerPeer<Peer>,
    timing: Timing,
    heard_stake: Stake,
    /// Since when 60% of the stake has been heard without a break.
    quorum_since: Option<Time>,
    surveyed_at: Time,
    turn: usize,
}

impl Presence {
    pub(super) fn new(timing: Timing) -> Self {
        let peers = PerPeer::default();
        Self { peers, timing, heard_stake: 0, quorum_since: None, surveyed_at: Time::ZERO, turn: 0 }
    }

    pub(super) fn on_contact(&mut self, now: Time, peer: ValidatorId) {
        let peer = &mut self.peers[peer];
        (peer.contact_at, peer.probed_at) = (now, None);
    }

    /// Whether `peer` has been silent for so long that it should be pinged out of turn.
    pub(crate) fn is_out_of_contact(&self, now: Time, peer: ValidatorId) -> bool {
        now >= self.peers[peer].contact_at + self.timing.remeasure
    }

    /// Whether several pings have brought no sign of `peer`.
    pub(super) fn is_down(&self, now: Time, peer: ValidatorId) -> bool {
        let Peer { contact_at, probed_at, .. } = self.peers[peer];
        probed_at.is_some_and(|at| now >= at.max(contact_at + self.timing.remeasure) + self.timing.stall)
    }

    pub(super) fn forget(&mut self, peer: ValidatorId) {
        self.peers[peer] = Peer::default();
    }

    pub(super) fn hear(&mut self, now: Time, peer: ValidatorId) {
        self.on_contact(now, peer);
        let peer = &mut self.peers[peer];
        // One that has been away could not have answered.
        if peer.heard_at.replace(now).is_none_or(|at| now >= at + self.timing.unheard / 2) {
            peer.unanswered_since = None;
        }
    }

    pub(crate) fn is_heard(&self, now: Time, peer: ValidatorId) -> bool {
        self.is_heard_within(now, peer, self.timing.silence)
    }

    pub(crate) fn is_heard_within(&self, now: Time, peer: ValidatorId, within: Duration) -> bool {
        self.peers[peer].heard_at.is_some_and(|at| now < at + within)
    }

    pub(super) fn on_returning(&mut self, now: Time, peer: ValidatorId, from: Slot) {
        self.peers[peer].returning = Some((from, now));
    }

    pub(super) fn on_trailing(&mut self, now: Time, peer: ValidatorId) {
        self.peers[peer].trails_until = now + self.timing.silence;
    }

    /// Whether `peer` has lately said that it is late, or has been starved. Only the coming leaders are told, unless it collects votes.
    pub(crate) fn trails(&self, now: Time, peer: ValidatorId) -> bool {
        now < self.peers[peer].trails_until
    }

    pub(super) fn set_resumes_alone(&mut self, peer: ValidatorId, does: bool) {
        self.peers[peer].resumes_alone = does;
    }

    pub(crate) fn resumes_alone(&self, peer: ValidatorId) -> bool {
        self.peers[peer].resumes_alone
    }

    /// Takes an epoch's waits, but for the silence, which [`Self::survey`] sets.
    pub(super) fn set_timing(&mut self, timing: Timing) {
        self.timing = Timing { silence: self.timing.silence, ..timing };
    }

    /// Adds up the stake that is heard, and takes how long a `silence` now is. To be called on every tick.
    pub(super) fn survey(&mut self, now: Time, committee: &Committee, silence: Duration) {
        self.timing.silence = silence;
        self.heard_stake =
            committee.ids().filter(|&id| self.is_heard(now, id)).map(|id| committee.stake(id)).sum();
        let was_paused = now > self.surveyed_at + self.timing.pause;
        let unbroken_since = self.quorum_since.filter(|_| !was_paused).unwrap_or(now);
        self.quorum_since =
            committee.reaches(self.heard_stake, quorum::CERTIFICATE).then_some(unbroken_since);
        self.surveyed_at = now;
        self.turn += 1;
    }

    pub(crate) fn heard_stake(&self) -> Stake {
        self.heard_stake
    }

    /// Whether `peer` is silent and the fault is not ours: we have heard 60% of the stake for as long as we have not
    /// heard it. Otherwise the first moments after a partition heals would condemn the leaders who are far away.
    pub(crate) fn is_absent(&self, now: Time, committee: &Committee, peer: ValidatorId, slot: Slot) -> bool {
        let watched = |since| {
            self.surveyed_at >= since + self.timing.silence && now <= self.surveyed_at + self.timing.pause
        };
        self.quorum_since.is_some_and(watched)
            && !self.is_expected(now, peer, slot)
            && self.is_outlived(committee, peer)
    }

    /// Whether `peer` is voting, or is on its way back and will vote in `slot`.
    pub(crate) fn is_expected(&self, now: Time, peer: ValidatorId, slot: Slot) -> bool {
        let returning = self.peers[peer].returning;
        self.is_heard(now, peer)
            || returning.is_some_and(|(from, at)| from <= slot && now < at + self.timing.silence)
    }

    /// Whether anyone has lately said that it cannot vote until a slot after `slot`.
    pub(crate) fn is_anyone_fenced_beyond(&self, now: Time, slot: Slot) -> bool {
        let mut returning = self.peers.iter().filter_map(|(_, peer)| peer.returning);
        returning.any(|(from, at)| from > slot && now < at + self.timing.silence)
    }

    /// Whether 60% of the stake has been heard well after `peer` was.
    fn is_outlived(&self, committee: &Committee, peer: ValidatorId) -> bool {
        let after = self.peers[peer].heard_at.map(|at| at + self.timing.outlived_by);
        committee.reaches(self.stake_where(committee, |other| other.heard_at > after), quorum::CERTIFICATE)
    }

    /// Whether 60% of the stake has long answered no ping, though we hear it. Liars and the crashed are too few for that.
    pub(crate) fn are_we_unheard(&self, committee: &Committee) -> bool {
        let is_deaf = |peer: &Peer| {
            let overdue_at = peer.unanswered_since.map(|since| since + self.timing.unheard);
            overdue_at.is_some_and(|at| peer.heard_at >= Some(at))
        };
        committee.reaches(self.stake_where(committee, is_deaf), quorum::CERTIFICATE)
    }

    fn stake_where(&self, committee: &Committee, holds: impl Fn(&Peer) -> bool) -> Stake {
        self.peers.iter().filter(|(_, peer)| holds(peer)).map(|(id, _)| committee.stake(id)).sum()
    }

    pub(crate) fn is_measured(&self, peer: ValidatorId) -> bool {
        self.peers[peer].round_trip.is_some()
    }

    /// Whether to ping `peer` now.
    pub(super) fn start_ping(&mut self, now: Time, peer: ValidatorId) -> bool {
        let is_in_doubt = !self.is_measured(peer) || self.is_out_of_contact(now, peer);
        let is_urgent = is_in_doubt && !self.is_down(now, peer);
        let wait = if is_urgent { self.timing.longest_round_trip } else { self.timing.remeasure };
        let peer = &mut self.peers[peer];
        let due = peer.pinged_at.is_none_or(|at| now >= at + wait);
        if due {
            peer.pinged_at = Some(now);
            peer.unanswered_since.get_or_insert(now);
            peer.probed_at.get_or_insert(now);
        }
        due
    }

    /// Counts the ticks, for what is done to each peer in turn.
    pub(crate) fn turn(&self) -> usize {
        self.turn
    }

    /// The peers that are voting, and have answered a ping promptly, `within` so long.
    pub(super) fn prompt(&self, now: Time, within: Duration) -> ValidatorSet {
        let is_recent = |at: Option<Time>| at.is_some_and(|at| now < at + within);
        let peers = self.peers.iter();
        peers
            .filter(|(_, peer)| is_recent(peer.prompt_at) && is_recent(peer.heard_at))
            .map(|(id, _)| id)
            .collect()
    }

    /// Keeps the shortest recent round trip, for a longer one has only met a queue.
    pub(super) fn on_pong(&mut self, now: Time, peer: ValidatorId, sent_at: Time) {
        self.peers[peer].unanswered_since = None;
        if now <= sent_at + self.timing.longest_round_trip {
            self.peers[peer].prompt_at = Some(now);
        }
        let (kept, sample) = (&mut self.peers[peer].round_trip, now.saturating_since(sent_at));
        if kept.is_none_or(|(best, at)| sample <= best || now >= at + ROUND_TRIP_LIFE) {
            *kept = Some((sample, now));
        }
    }

    /// How far `peer` is, in steps so coarse that those in one region are equally far.
    pub(crate) fn steps_to(&self, peer: ValidatorId) -> u32 {
        self.one_way(peer).div_duration_f32(self.timing.distance_step) as u32
    }

    /// The round trip to `peer`, if it has been measured. It is capped as [`Self::one_way`] is.
    pub(crate) fn round_trip(&self, peer: ValidatorId) -> Option<Duration> {
        self.peers[peer].round_trip.map(|_| self.one_way(peer) * 2)
    }

    /// The shortest that a ping to `peer` has lately taken, however long that is.
    pub(crate) fn fastest_ping(&self, peer: ValidatorId) -> Option<Duration> {
        self.peers[peer].round_trip.map(|(round_trip, _)| round_trip)
    }

    /// Half the round trip to `peer`. It is capped, because a peer can pretend to be far.
    pub(crate) fn one_way(&self, peer: ValidatorId) -> Duration {
        let measured = self.peers[peer].round_trip.map(|(round_trip, _)| round_trip / 2);
        measured.unwrap_or(self.timing.presumed_one_way).min(self.timing.longest_round_trip / 2)
    }
}

#[cfg(test)]
mod tests {
    use crate::testing::Bench;

    #[test]
    fn a_validator_beyond_the_roster_is_unheard_and_at_the_presumed_distance() {
        let Bench { cx, peers, .. } = Bench::new(&[1; 3]);
        assert_eq!(peers.one_way(&cx, 3), peers.one_way(&cx, 2));
        assert!(!peers.presence().is_heard(cx.now, 3));
    }
}
