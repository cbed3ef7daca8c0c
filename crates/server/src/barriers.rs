//! Where requests for a read barrier wait, so that any number of them share one round.

use tidewater_chain::Height;
use tokio::sync::watch;

/// Each request draws a rising ticket. A round serves the tickets that were drawn before it began.
#[derive(Default)]
pub struct Barriers {
    drawn: watch::Sender<u64>,
    /// The last ticket served, and its height. Each request that waits holds a receiver.
    passed: watch::Sender<(u64, Height)>,
}

impl Barriers {
    /// Waits, however long it takes, for a round that begins from now on.
    pub async fn wait(&self) -> Height {
        let mut passed = self.passed.subscribe();
        self.drawn.send_modify(|ticket| *ticket += 1);
        let ticket = self.last_ticket();
        passed.wait_for(|&(served, _)| served >= ticket).await.expect("we hold the sender").1
    }

    /// The last ticket that a round which begins now will serve.
    pub fn last_ticket(&self) -> u64 {
        *self.drawn.borrow()
    }

    /// The round that began at `ticket` has found this `height`.
    pub fn pass(&self, ticket: u64, height: Height) {
        self.passed.send_replace((ticket, height));
    }

    /// Waits for a ticket after `ticket`.
    pub async fn wanted_after(&self, ticket: u64) {
        let _ = self.drawn.subscribe().wait_for(|&drawn| drawn > ticket).await;
    }

    /// Waits until no request does.
    pub async fn deserted(&self) {
        self.passed.closed().await;
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_round_serves_all_who_asked_before_it_began_and_nobody_later() {
        let barriers = Barriers::default();
        let mut requests = [pin!(barriers.wait()), pin!(barriers.wait()), pin!(barriers.wait())];
        let mut poll = |place: usize| requests[place].as_mut().now_or_never();
        assert_eq!([poll(0), poll(1)], [None; 2]);
        let round = barriers.last_ticket();
        assert_eq!(poll(2), None);
        barriers.pass(round, 7);
        assert_eq!([poll(0), poll(1), poll(2)], [Some(7), Some(7), None]);
    }
}
