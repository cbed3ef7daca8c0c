//! What can go wrong.

use super::disk::Mishap;
use super::network::Weather;
use super::withholding::Withholding;
use super::{HostId, Micros};

#[derive(Debug, Clone)]
pub(super) enum Fault {
    /// Until the next weather.
    Weather(Weather),
    /// Until the next partition: for each host, a bit for each host that it cannot reach.
    Partition(Vec<u64>),
    /// Frozen for this long.
    Pause(HostId, Micros),
    /// Its jobs and syncs take up to this much longer.
    Slow(HostId, Micros),
    /// It loses power after this many more writes, syncs and sends.
    Crash { host: HostId, after_commands: u32 },
    /// It starts again, if it is down. One that was waiting to crash does so first.
    Restart(HostId, Option<Mishap>),
    /// Its disk is copied, for [`Mishap::Old`].
    BackUp(HostId),
    /// The disks of the keys that are to retire are copied, for their ghosts.
    LeakKeys,
    /// A final block on its disk turns out to be damaged.
    Rot(HostId),
    /// A bit of one of its shares flips.
    RotShare(HostId),
    /// It stops, and gets back the shares of its backup, but keeps its log.
    OldShares(HostId),
    /// Its next start cannot read all of its log, and so finds no fence. Later ones can.
    FailRead(HostId),
    /// Clients hand it this many transfers at once.
    Surge(HostId, usize),
    /// A client hands `host` so many transfers. It spends all its money through another, before `host` can know.
    Pile { host: HostId, spent_at: HostId, transfers: usize },
    /// What the liars keep back, until the next such policy. The healing does not end it.
    Withhold(Box<Withholding>),
}
