//! Sources behind a proxy.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewater_api::Health;
use tidewater_follower::Follower;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::fake::Conduct;
use crate::harness::{Stage, eventually};

/// Follows an honest source through a proxy that holds back every request with these `words` in it.
async fn behind_a_proxy(words: &'static str) -> Stage {
    let mut stage = Stage::new(1);
    let mut config = stage.config(&[Conduct::Honest]).await;
    let source = config.sources[0].to_string().replace("http://", "");
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    config.sources[0] = format!("shop:hunter2@{}", proxy.local_addr().unwrap()).parse().unwrap();
    tokio::spawn(async move {
        loop {
            let (mut requests, mut to_follower) = proxy.accept().await.unwrap().0.into_split();
            let (mut answers, mut to_source) = TcpStream::connect(&source).await.unwrap().into_split();
            tokio::spawn(async move { copy(&mut answers, &mut to_follower).await });
            tokio::spawn(async move {
                let mut bytes = [0; 4096];
                while let Ok(count @ 1..) = requests.read(&mut bytes).await {
                    if String::from_utf8_lossy(&bytes[..count]).contains(words) {
                        std::future::pending::<()>().await;
                    }
                    drop(to_source.write_all(&bytes[..count]).await);
                }
            });
        }
    });
    stage.follower = Some(Follower::start(config).unwrap());
    stage
}

/// What `/health` answers just after a new block.
async fn health(chain: &Stage, follower: &Stage) -> String {
    chain.grow(1);
    let mut connection = TcpStream::connect(follower.follower.as_ref().unwrap().api_address()).await.unwrap();
    connection.write_all(b"GET /health HTTP/1.0\r\n\r\n").await.unwrap();
    let mut answer = String::new();
    connection.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn a_transfer_passes_a_proxy_that_holds_back_an_endless_request() {
    let stage = behind_a_proxy("chunked").await;
    let is_healthy = async || {
        stage.grow(1);
        stage.endpoint().get::<Health>("/health").await.ok()
    };
    eventually("it is healthy", is_healthy).await;
    let transfer = stage.world.test.transfer(7, 1, 5, 0, stage.caught_up().await.height + 100);
    eventually("it is taken", async || stage.endpoint().submit(&transfer, Duration::ZERO).await.ok()).await;
    eventually("it is passed on", async || stage.world.forwarded.lock().contains(&transfer).then_some(()))
        .await;
}

#[tokio::test]
async fn a_follower_that_can_pass_no_transfer_on_is_not_healthy_and_nor_is_its_own_follower() {
    let stage = behind_a_proxy("POST").await;
    for follower in [&stage, &stage.followed().await] {
        let says_so =
            async || health(&stage, follower).await.contains("pass transfers on to none").then_some(());
        eventually("its health names the cause", says_so).await;
    }
    let has_fault = |it: &_| format!("{it:?}").contains("takes no transfers");
    let status = stage.status_when("the source's fault is shown", has_fault).await;
    assert!(!status.healthy && !format!("{status:?}").contains("hunter2"), "{status:?}");
}

/// A follower of one such source, which has taken a transfer.
async fn holding_a_transfer(conduct: Conduct) -> Stage {
    let mut stage = Stage::new(5);
    stage.follow(&[conduct]).await;
    let transfer = stage.world.test.transfer(7, 1, 5, 0, stage.caught_up().await.height + 200);
    eventually("it is taken", async || stage.endpoint().submit(&transfer, Duration::ZERO).await.ok()).await;
    stage
}

#[tokio::test]
async fn a_follower_leaves_a_cut_off_node_behind_its_sources_url() {
    let stage = holding_a_transfer(Conduct::Balanced).await;
    eventually("it gets to a node that is well", async || {
        stage.grow(1);
        tokio::time::sleep(Duration::from_millis(400)).await;
        stage.world.forwarded.lock().pop()
    })
    .await;
}

/// The source's heartbeats rise all the while, as those of a stream that leads back to the follower do.
#[tokio::test]
async fn a_stream_whose_transfers_never_become_final_is_replaced_and_reported_until_one_is() {
    let stage = holding_a_transfer(Conduct::Honest).await;
    let transfer = eventually("it is passed on", async || stage.world.forwarded.lock().pop()).await;
    let opened = stage.world.relays_opened.load(SeqCst);
    let says_so = async || {
        stage.caught_up().await;
        health(&stage, &stage).await.contains("do not become final").then_some(())
    };
    eventually("its health names the cause", says_so).await;
    eventually("a new stream is opened", async || {
        (stage.world.relays_opened.load(SeqCst) > opened).then_some(())
    })
    .await;
    stage.world.add(vec![transfer]);
    eventually("it is healthy", async || health(&stage, &stage).await.contains("200 OK").then_some(())).await;
}

/// One that is merely overdue is sent nine times in its 200 blocks.
#[tokio::test]
async fn a_transfer_that_a_source_calls_busy_is_sent_again_with_the_next_block() {
    let stage = holding_a_transfer(Conduct::Busy).await;
    while stage.world.forwarded.lock().len() < 12 {
        assert!(stage.caught_up().await.height < 205, "it has expired");
        tokio::time::sleep(Duration::from_millis(150)).await;
        stage.grow(1);
    }
}
