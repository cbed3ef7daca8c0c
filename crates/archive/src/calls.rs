//! Which volume each peer keeps calling the roll for. That is the one whose blocks it is waiting to drop.

use std::collections::BTreeMap;

use tidewater_chain::ValidatorId;
use tidewater_rotor::Time;

use crate::Volume;
use crate::context::Context;
use crate::policy::LINGER;
use crate::poll::round_time;

/// A peer's latest run of calls for one volume.
struct Run {
    volume: Volume,
    first_at: Time,
    last_at: Time,
}

impl Run {
    /// One call may be lost.
    fn has_ended(&self, cx: &Context) -> bool {
        cx.now > self.last_at + 3 * round_time(cx.terms)
    }
}

#[derive(Default)]
pub(crate) struct Calls(BTreeMap<ValidatorId, Run>);

impl Calls {
    pub(crate) fn on_call(&mut self, cx: &Context, peer: ValidatorId, volume: Volume) {
        let run = self.0.get(&peer).filter(|it| it.volume == volume && !it.has_ended(cx));
        let first_at = run.map_or(cx.now, |it| it.first_at);
        self.0.insert(peer, Run { volume, first_at, last_at: cx.now });
    }

    /// Forgets those that have ended, and those for volumes that are not `wanting` any more.
    pub(crate) fn sweep(&mut self, cx: &Context, wanting: impl Fn(&Volume) -> bool) {
        self.0.retain(|_, it| wanting(&it.volume) && !it.has_ended(cx));
    }

    /// One who wants only the catalogue calls for a moment. One who cannot drop its blocks goes on.
    pub(crate) fn waiting(&self) -> impl Iterator<Item = (ValidatorId, Volume)> {
        self.0
            .iter()
            .filter(|(_, it)| it.last_at >= it.first_at + LINGER)
            .map(|(&peer, it)| (peer, it.volume))
    }
}
