//! Tells the log when the validator is not finalizing, so that a quiet log means a healthy one.

use std::time::Duration;

use tidewater_api::Membership;
use tidewater_validator::{Phase, Status, Time};

/// How often the status is looked at. It is also how long a start may take without comment.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const REPEAT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Condition {
    Joining,
    Retired,
    Released,
    Banned,
    Unconfirmed,
    HungDisk,
    Unheard,
    Waiting,
    Fetching,
    Withholding,
    Stalled,
    Trailing,
    Moving,
}

pub(super) struct Vitals {
    condition: Condition,
    reported_at: Time,
}

impl Vitals {
    pub(super) fn new() -> Self {
        Self { condition: Condition::Moving, reported_at: Time::ZERO }
    }

    /// Logs each change of condition, and a bad one again from time to time.
    pub(super) fn check(&mut self, now: Time, status: &Status, membership: Membership) {
        let condition = match status.phase {
            _ if membership == Membership::Joining => Condition::Joining,
            _ if membership == Membership::Retired => Condition::Retired,
            _ if membership == Membership::Released => Condition::Released,
            _ if status.unanswered.as_ref().is_some_and(|it| !it.is_confirmed) => Condition::Unconfirmed,
            _ if status.hung_disk => Condition::HungDisk,
            _ if status.unheard => Condition::Unheard,
            _ if status.banned => Condition::Banned,
            Phase::CatchingUp if status.finalized_slot > status.tip.slot => Condition::Fetching,
            Phase::CatchingUp => Condition::Waiting,
            _ if status.stall.is_some() => Condition::Stalled,
            _ if !status.serving => Condition::Withholding,
            _ if status.trailing => Condition::Trailing,
            _ => Condition::Moving,
        };
        let before = std::mem::replace(&mut self.condition, condition);
        if condition == before && now < self.reported_at + REPEAT_INTERVAL {
            return;
        }
        self.reported_at = now;
        let (height, slot, silent) = (status.tip.height, status.tip.slot, status.silent.len());
        let heard_percent =
            (u128::from(status.heard_stake) * 100 / u128::from(status.committee.total())) as u64;
        match condition {
            Condition::Joining => tracing::info!(height, "following the chain to this key's first epoch"),
            Condition::Retired => {
                tracing::info!(
                    "this key has left the committee; keep it running until its shares are handed over"
                );
            }
            Condition::Released => tracing::info!("this key has left the committee, and may be switched off"),
            Condition::Banned => {
                tracing::error!(
                    height,
                    "banned by its peers, so it takes no transfer; `tidewater status` says more"
                );
            }
            Condition::Unconfirmed => {
                tracing::warn!(
                    height,
                    "no anchor shows that the data folder is no copy, so it waits; `tidewater status` says what to do"
                );
            }
            Condition::HungDisk => tracing::error!(height, "the disk does not answer, so no vote leaves"),
            Condition::Unheard => {
                tracing::error!(height, "its peers do not hear it; check the way out for UDP")
            }
            Condition::Waiting => {
                tracing::info!(height, "waiting for 60% of the stake to say how far the chain has come");
            }
            Condition::Fetching => tracing::info!(slot, of = status.finalized_slot, "catching up"),
            Condition::Withholding => {
                tracing::info!(
                    height,
                    "giving no balance and taking no transfer until the blocks in play are decided"
                );
            }
            Condition::Stalled => {
                tracing::warn!(
                    height,
                    heard_percent,
                    silent,
                    "no certificate forms; `tidewater status` says why"
                );
            }
            Condition::Trailing => {
                tracing::warn!(
                    height,
                    "too slow for the chain, so it sends clients away; `tidewater status` says more"
                );
            }
            Condition::Moving if before == Condition::Trailing => tracing::info!(height, "it keeps up again"),
            Condition::Moving if before == Condition::Stalled => tracing::info!(height, "the stall is over"),
            Condition::Moving if before == Condition::Banned => tracing::info!(height, "the ban is over"),
            Condition::Moving if before == Condition::HungDisk => {
                tracing::info!(height, "the disk answers again")
            }
            Condition::Moving => {}
        }
    }
}
