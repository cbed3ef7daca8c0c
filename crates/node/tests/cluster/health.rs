//! What a validator says of itself, and what it serves, when it cannot do its part.

use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidewater_api::{Code, Phase, TransferStatus};
use tidewater_chain::{Payment, Transfer};
use tidewater_node::Hooks;
use tidewater_validator::{Command, Event, Machine, Message, Outcome, Time, Validator};

use crate::harness::{Cluster, unshared_socket};

/// A validator that misses some events while a switch is on.
struct Deprived {
    validator: Validator,
    is_on: Arc<AtomicBool>,
    misses: fn(&Event) -> bool,
}

impl Machine for Deprived {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        let is_missed = self.is_on.load(SeqCst) && (self.misses)(&event);
        self.validator.handle(now, if is_missed { Event::Tick } else { event }, out);
    }

    fn deadline(&self) -> Time {
        self.validator.deadline()
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}

/// Four healthy validators, and the switch of the first.
pub(crate) async fn with_one_that(misses: fn(&Event) -> bool) -> (Cluster, Arc<AtomicBool>) {
    let (mut cluster, is_on) = (Cluster::new(4), Arc::<AtomicBool>::default());
    let switch = is_on.clone();
    let wrap = move |validator, _, _| Box::new(Deprived { validator, is_on, misses }) as Box<dyn Machine>;
    cluster.start_with(0, Hooks { machine: Some(Box::new(wrap)), ..Hooks::default() });
    (1..4).for_each(|id| cluster.start(id));
    for id in 0..4 {
        cluster.wait_for(id, |status| status.healthy && status.height > 1).await;
    }
    (cluster, switch)
}

/// No pong is all that it would know of a firewall that drops what it sends.
#[tokio::test]
async fn one_that_nobody_hears_is_not_healthy() {
    let is_pong = |event: &Event| matches!(event, Event::Message { message: Message::Pong { .. }, .. });
    let (cluster, is_mute) = with_one_that(is_pong).await;
    is_mute.store(true, SeqCst);
    assert!(!cluster.wait_for(0, |status| status.unheard).await.healthy);
    assert_eq!(cluster.get(0, "/health").await.code(), Code::Unavailable);
    is_mute.store(false, SeqCst);
    cluster.wait_for(0, |status| status.healthy).await;
}

#[tokio::test]
async fn one_that_trails_is_not_healthy_and_hands_back_what_it_owes_until_it_keeps_up() {
    let is_of_a_block = |event: &Event| {
        use Message::{Block, Piece, Relay, RepairedPiece};
        let is_work = matches!(event, Event::Done(Outcome::Hashed(..)));
        is_work
            || matches!(
                event,
                Event::Message { message: Block(_) | Piece(_) | Relay { .. } | RepairedPiece(_), .. }
            )
    };
    let (cluster, is_starved) = with_one_that(is_of_a_block).await;
    is_starved.store(true, SeqCst);
    // It needs nothing for an empty block or one of its own, so it falls behind only once another leader takes the transfer.
    let mut amount = 0;
    let (transfer, owed) = loop {
        amount += 1;
        let transfer = cluster.transfer(0, 0, amount).await;
        let reply = cluster.submit(0, &transfer).await;
        if reply.0.status() != 200 {
            break (transfer, reply);
        }
        let TransferStatus::Final { receipt, .. } = reply.json() else { panic!("it gave no receipt") };
        assert_eq!(cluster.test.chain.leader(receipt.block.header.slot), 0, "it has another leader's block");
        assert!(amount < 50, "no other leader takes a transfer");
    };
    assert_eq!(owed.code(), Code::CatchingUp);
    assert!(!cluster.wait_for(0, |status| status.trailing).await.healthy);
    let forged = Transfer { payment: Payment { amount: amount + 1, ..transfer.payment }, ..transfer };
    assert_eq!(cluster.submit(0, &forged).await.code(), Code::CatchingUp, "no signature is checked");
    is_starved.store(false, SeqCst);
    cluster.wait_for(0, |status| status.healthy).await;
    assert!(matches!(cluster.submit(0, &transfer).await.json(), TransferStatus::Final { .. }));
}

#[tokio::test]
async fn one_whose_disk_hangs_is_not_healthy_and_its_peers_find_it_silent() {
    let (cluster, hangs) = with_one_that(|event| matches!(event, Event::Synced(_))).await;
    hangs.store(true, SeqCst);
    assert!(!cluster.wait_for(0, |status| status.hung_disk).await.healthy);
    let health = cluster.get(0, "/health").await;
    assert!(health.code() == Code::Unavailable && String::from_utf8_lossy(health.0.body()).contains("disk"));
    cluster.wait_for(1, |status| status.silent == [0]).await;
    hangs.store(false, SeqCst);
    cluster.wait_for(0, |status| status.healthy).await;
}

/// The hook runs in the middle of the start, which a slow disk can draw out.
#[tokio::test]
async fn it_takes_no_connection_before_it_can_answer() {
    let mut cluster = Cluster::new(1);
    let api = unshared_socket().local_addr().unwrap();
    cluster.configs[0].api = api;
    let knock = move |validator, _, _| {
        assert!(TcpStream::connect(api).is_err(), "a client would hang until the start has ended");
        Box::new(validator) as Box<dyn Machine>
    };
    cluster.start_with(0, Hooks { machine: Some(Box::new(knock)), ..Hooks::default() });
    cluster.wait_for(0, |status| status.healthy).await;
}

#[tokio::test]
async fn it_is_healthy_only_once_it_votes() {
    let mut cluster = Cluster::running(4).await;
    cluster.stop(0);
    cluster.start(0);
    assert_eq!(cluster.wait_for(0, |status| status.healthy).await.phase, Phase::Voting);
}

#[tokio::test]
async fn far_behind_it_gives_what_it_holds_and_nothing_that_may_be_out_of_date() {
    let (cluster, starves) = with_one_that(|event| {
        matches!(event, Event::Message { message, .. } if !matches!(message, Message::Certificate(_) | Message::Votes(_)))
    })
    .await;
    let transfer = cluster.transfer(0, 0, 1).await;
    let TransferStatus::Final { id, .. } = cluster.submit(0, &transfer).await.json() else {
        panic!("unpaid")
    };
    starves.store(true, SeqCst);
    let height = cluster.wait_for(0, |status| status.phase == Phase::CatchingUp).await.height;

    assert!(matches!(
        cluster.get(0, &format!("/v1/transfers/{id}")).await.json(),
        TransferStatus::Final { .. }
    ));
    assert_eq!(cluster.get(0, "/v1/blocks/1").await.0.status(), 200);
    let unsent = cluster.transfer(0, 1, 1).await.id(&cluster.test.chain.id());
    for path in [
        format!("/v1/transfers/{unsent}"),
        "/v1/blocks/99999".to_owned(),
        "/v1/slots/99999".to_owned(),
        format!("/v1/accounts/{}", transfer.payment.sender),
    ] {
        assert_eq!(cluster.get(0, &path).await.code(), Code::CatchingUp, "{path}");
    }
    // It may not know yet how far behind it is.
    let ahead = format!("/v1/blocks/{}", height + 9);
    let passed_on = async { while cluster.get(0, &ahead).await.0.status() != 200 {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), passed_on)
        .await
        .expect("it passes on no later block");
}

#[tokio::test]
async fn a_transfer_that_is_not_judged_in_time_is_answered_when_its_wait_ends() {
    let (cluster, is_swamped) = with_one_that(|event| matches!(event, Event::Submit { .. })).await;
    is_swamped.store(true, SeqCst);
    let transfer = serde_json::to_vec(&cluster.transfer(0, 0, 1).await).unwrap();
    let submit = |wait_ms| {
        let (cluster, transfer) = (&cluster, transfer.clone());
        async move { cluster.send(0, "POST", &format!("/v1/transfers?wait_ms={wait_ms}"), transfer).await }
    };
    // If the wait counted for nothing, the first to come would be the first to be answered.
    let short = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        submit(1_000).await
    };
    tokio::select! {
        _ = submit(60_000) => panic!("the wait was overrun"),
        reply = short => assert_eq!(reply.code(), Code::Busy),
    }
}

#[tokio::test]
async fn a_restart_in_a_stall_still_gives_its_blocks_and_its_receipts_too_unless_the_disk_is_known_to_be_old()
{
    let mut cluster = Cluster::running(2).await;
    let transfer = cluster.transfer(0, 0, 1).await;
    let TransferStatus::Final { id, receipt } = cluster.submit(0, &transfer).await.json() else {
        panic!("unpaid")
    };
    cluster.wait_for(0, |status| status.height > receipt.block.header.height + 4).await;
    let (data, backup) =
        (cluster.configs[0].data_dir.clone(), cluster.configs[0].data_dir.with_extension("old"));
    cluster.stop(0);
    assert!(std::process::Command::new("cp").arg("-a").args([&data, &backup]).status().unwrap().success());
    cluster.start(0);
    let height = cluster.wait_for(0, |status| status.healthy).await.height;
    cluster.wait_for(0, |status| status.height > height + 4).await;

    (0..2).for_each(|id| cluster.stop(id));
    cluster.start(0);
    assert!(cluster.get(0, "/v1/blocks/1").await.0.status() == 200, "it refuses a block that it holds");
    let found = cluster.get(0, &format!("/v1/transfers/{id}")).await.json();
    assert!(matches!(found, TransferStatus::Final { .. }));
    let unsent = cluster.test.transfer(1, 0, 1, 0, 9).id(&cluster.test.chain.id());
    for path in [
        format!("/v1/transfers/{unsent}"),
        "/v1/blocks/99999".to_owned(),
        "/v1/slots/99999".to_owned(),
        format!("/v1/accounts/{}", transfer.payment.sender),
    ] {
        assert_eq!(cluster.get(0, &path).await.code(), Code::CatchingUp, "{path}");
    }

    cluster.stop(0);
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(&backup, &data)).unwrap();
    cluster.start(0);
    assert_eq!(cluster.get(0, "/v1/blocks/1").await.0.status(), 200);
    for path in [&format!("/v1/transfers/{id}"), "/v1/slots/1", "/v1/blocks/99999"] {
        assert_eq!(cluster.get(0, path).await.code(), Code::CatchingUp, "{path}");
    }
}
