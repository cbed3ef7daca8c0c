//! What anonymous clients can make a follower do.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use tidewater_api::{Code, Position};
use tidewater_chain::DEFAULT_BLOCK_LIMIT;

use crate::fake::Conduct;
use crate::harness::{Stage, eventually, shop};

#[tokio::test]
async fn a_crowd_that_asks_for_proofs_of_balances_is_not_passed_on_to_the_sources() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Honest, Conduct::Slow(Duration::from_secs(2))]).await;
    stage.caught_up().await;
    let (endpoint, address) = (stage.endpoint(), shop());
    let answers = join_all((0..200).map(|_| endpoint.balance_proof(&address))).await;
    let asked = stage.world.balances_asked.load(SeqCst);
    assert!(answers.iter().any(Result::is_ok) && asked < 200, "the sources were asked {asked} times");
}

#[tokio::test]
async fn clients_that_read_nothing_keep_no_deposit_from_a_statement() {
    let mut stage = Stage::new(0);
    let filler = (0..DEFAULT_BLOCK_LIMIT).map(|it| stage.world.test.transfer(2, 3, 1, it as u128, 9));
    stage.world.add(filler.collect());
    stage.grow(4);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
    let deaf = |_| {
        let mut socket = TcpStream::connect(stage.follower.as_ref().unwrap().api_address()).unwrap();
        socket.write_all(b"GET /v1/blocks?from=1 HTTP/1.1\r\nHost: follower\r\n\r\n").unwrap();
        socket
    };
    let (_deaf, endpoint): (Vec<_>, _) = ((0..100).map(deaf).collect(), stage.endpoint());
    // First they queue to be read, and then they fill the room.
    for _ in 0..2 {
        let is_busy = async || endpoint.block(2, true).await.err().filter(|it| it.code() == Some(Code::Busy));
        eventually("whole blocks are busy", is_busy).await;
    }
    let page = endpoint.statement(&shop(), Position::default()).await.unwrap();
    assert_eq!(page.transfers[0].transfer, stage.truth()[0]);
}
