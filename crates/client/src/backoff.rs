//! How long to stay away from a URL that fails. Each try at a node that is dead or behind costs a connection, and a proxy shuts
//! out an address that opens too many.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Fault;

/// The least pause before a validator that has failed is asked again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The longest, whatever it asks for. A hundred programs that wait so long stay within the limits of `ops/haproxy.cfg`.
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// A refusal may be a block out of date, but most stand.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

/// All the calls of one client together try a failing URL no more often than this.
const RETRY_SPACING: Duration = Duration::from_millis(100);

pub(crate) fn pause_after(fault: &Fault) -> Duration {
    match fault {
        Fault::Refused { retry_after: Some(asked), .. } => (*asked).clamp(RETRY_PAUSE, MAX_PAUSE),
        Fault::Refused { code, .. } if !code.is_transient() => REFUSAL_PAUSE,
        _ => RETRY_PAUSE,
    }
}

/// The pause before the next try at nodes that have been dead or behind for so long.
pub fn backoff(outage: Duration) -> Duration {
    (outage / 2).clamp(RETRY_PAUSE, MAX_PAUSE)
}

/// Where the calls that have found one URL dead or behind wait to try it again.
#[derive(Debug)]
pub(crate) struct RetryQueue {
    next_turn: Mutex<Instant>,
    answered: Notify,
}

impl RetryQueue {
    pub(crate) fn new() -> Self {
        Self { next_turn: Instant::now().into(), answered: Notify::new() }
    }

    /// Waits for a `pause` and then for a turn, or until another call gets a good answer there.
    pub(crate) async fn wait(&self, pause: Duration) {
        let answered = pin!(self.answered.notified());
        let turn = async {
            sleep(pause.saturating_sub(RETRY_PAUSE)).await;
            let mut next_turn = self.next_turn.lock().await;
            sleep_until(*next_turn).await;
            *next_turn = Instant::now() + RETRY_SPACING;
        };
        sleep(pause.min(RETRY_PAUSE)).await;
        tokio::select! {
            () = turn => {}
            () = answered => {}
        }
    }

    pub(crate) fn on_answer(&self) {
        self.answered.notify_waiters();
    }
}
