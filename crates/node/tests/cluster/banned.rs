//! A validator that its peers have banned says so to its clients and to its operator.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidewater_api::{Code, TransferStatus};
use tidewater_node::Hooks;
use tidewater_validator::{Command, Event, Machine, Message, Outcome, Time, Validator};

use crate::harness::Cluster;

/// A validator whose forwards and blocks are lost. Once it is broken, its votes are badly signed.
struct Faulty {
    validator: Validator,
    is_broken: Arc<AtomicBool>,
}

impl Machine for Faulty {
    fn handle(&mut self, now: Time, mut event: Event, out: &mut Vec<Command>) {
        // It would put a transfer into its own block.
        if let Event::Done(Outcome::Encoded(_)) = event {
            event = Event::Tick;
        }
        self.validator.handle(now, event, out);
        for command in out {
            let Command::Send { messages, .. } = command else { continue };
            // Its peers could fetch that block whole.
            messages.retain(|it| !matches!(it, Message::Forward { .. } | Message::Block(_)));
            for message in messages.iter_mut().filter(|_| self.is_broken.load(Relaxed)) {
                if let Message::Votes(votes) = message {
                    votes.iter_mut().for_each(|signed| signed.signature.0[8] ^= 1);
                }
            }
        }
    }

    fn deadline(&self) -> Time {
        self.validator.deadline()
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}

#[tokio::test]
async fn a_banned_validator_sends_its_clients_elsewhere() {
    let (mut cluster, is_broken) = (Cluster::new(4), Arc::<AtomicBool>::default());
    let switch = is_broken.clone();
    let wrap = |validator, _, _| Box::new(Faulty { validator, is_broken }) as Box<dyn Machine>;
    cluster.start_with(0, Hooks { machine: Some(Box::new(wrap)), ..Hooks::default() });
    (1..4).for_each(|id| cluster.start(id));
    for id in 0..4 {
        cluster.wait_for(id, |status| status.healthy && status.height > 1).await;
    }

    let transfer = cluster.transfer(0, 0, 1).await;
    let (waiting, ()) = tokio::join!(cluster.submit(0, &transfer), async {
        cluster.wait_for(0, |status| status.pending == 1).await;
        switch.store(true, Relaxed);
    });
    assert_eq!(waiting.code(), Code::Banned);
    assert_eq!(cluster.submit(0, &cluster.transfer(0, 1, 1).await).await.code(), Code::Banned);
    assert_eq!(cluster.get(0, "/health").await.code(), Code::Banned);
    cluster.wait_for(0, |status| status.banned && status.banned_by_stake > 0 && !status.healthy).await;
    let metrics = cluster.get(0, "/metrics").await.0.into_body();
    assert!(String::from_utf8_lossy(&metrics).contains("\ntidewater_banned 1"));
    assert!(matches!(cluster.submit(1, &transfer).await.json(), TransferStatus::Final { .. }));
}
