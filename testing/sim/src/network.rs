//! How long a datagram takes, and whether it arrives.

use rand::Rng;
use tidewater_validator::Message;

use super::{HostId, MS, Micros};

/// What the network does to datagrams, beyond the time on the wire.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Weather {
    pub(super) loss_percent: u32,
    pub(super) duplicate_percent: u32,
    /// Single datagrams that fall behind.
    pub(super) reorder_percent: u32,
    /// Whole runs that do.
    pub(super) slow_links_percent: u32,
    pub(super) longest_delay: Micros,
    /// A bit for each kind of message, and for each receiving host, whose single datagrams are left alone. Losing only
    /// the votes to a few, say, leads to states that even loss hardly ever does.
    pub(super) spared_kinds: u8,
    pub(super) spared_hosts: u64,
    /// Datagrams that never reach a host, for a test that aims at one state.
    pub(super) censored: Option<fn(HostId, &Message) -> bool>,
}

fn kind(message: &Message) -> u8 {
    match message {
        Message::Votes(_) => 0,
        Message::Certificate(_) => 1,
        Message::Relay { .. } | Message::Piece(_) => 2,
        Message::RepairedPiece(_) | Message::Block(_) | Message::Finality(_) => 3,
        Message::Hello(_) | Message::Welcome(_) => 4,
        Message::Forward { .. } | Message::Taken { .. } => 5,
        Message::Witnessed(..) | Message::Words(..) | Message::Seal(_) | Message::SpeakUp(_) => 6,
        Message::Suspect(..) | Message::Suspected(..) => 6,
        _ => 7,
    }
}

pub(super) struct Network {
    /// Hosts lie on a line, in microseconds.
    pub(super) places: Vec<Micros>,
    /// What each host's own line adds, either way, until the healing.
    pub(super) detours: Vec<Micros>,
    pub(super) cuts: Vec<u64>,
    pub(super) weather: Weather,
}

fn happens(percent: u32, rng: &mut impl Rng) -> bool {
    percent > 0 && rng.random_ratio(percent, 100)
}

impl Network {
    pub(super) fn new(hosts: usize, diameter: Micros, rng: &mut impl Rng) -> Self {
        let places = (0..hosts).map(|_| rng.random_range(0..=diameter)).collect();
        Self { places, detours: vec![0; hosts], cuts: vec![0; hosts], weather: Weather::default() }
    }

    pub(super) fn heal(&mut self) {
        self.detours.fill(0);
        self.cuts.fill(0);
        self.weather = Weather::default();
    }

    /// The time on the wire and the time lost to the weather, unless a partition is in the way.
    pub(super) fn transit(&self, from: HostId, to: HostId, rng: &mut impl Rng) -> Option<(Micros, Micros)> {
        let wire = self.places[from].abs_diff(self.places[to]) + rng.random_range(50..2 * MS);
        let delay = if happens(self.weather.slow_links_percent, rng) { self.delay(rng) } else { 0 };
        (self.cuts[from] >> to & 1 == 0).then_some((wire, delay + self.detours[from] + self.detours[to]))
    }

    /// Whether a datagram arrives with its run, and after what further delay it, or a copy, arrives alone.
    pub(super) fn fate(&self, to: HostId, message: &Message, rng: &mut impl Rng) -> (bool, Option<Micros>) {
        if self.weather.censored.is_some_and(|is_censored| is_censored(to, message)) {
            (false, None)
        } else if self.weather.spared_kinds >> kind(message) & 1 == 1
            || self.weather.spared_hosts >> to & 1 == 1
        {
            (true, None)
        } else if happens(self.weather.loss_percent, rng) {
            (false, None)
        } else if happens(self.weather.reorder_percent, rng) {
            (false, Some(self.delay(rng)))
        } else {
            (true, happens(self.weather.duplicate_percent, rng).then(|| self.delay(rng)))
        }
    }

    fn delay(&self, rng: &mut impl Rng) -> Micros {
        rng.random_range(0..=self.weather.longest_delay)
    }
}
