//! Watching many addresses, and finding a date.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::Arc;

use tidewater_api::{FinalBlock, Position, WatchPage, Watchlist};
use tidewater_chain::testing::account_key;
use tidewater_chain::{Address, Claim, Finality, Header};
use tidewater_client::check_watch_page;

use crate::fake::Conduct;
use crate::harness::{Stage, eventually, shop};

fn shop_among_others() -> Arc<Watchlist> {
    Watchlist::new((0..5000).map(|_| Address(rand::random())).chain([shop()]).collect()).unwrap().into()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_gives_each_transfer_once_and_resumes_within_a_block_at_a_restarted_follower() {
    let mut stage = Stage::new(9);
    stage.world.add(
        (0..1300).map(|n| stage.world.test.transfer(0, 1 + n % 2, 1, 1000 + u128::from(n), 19)).collect(),
    );
    let (list, mut from, mut listed, mut splits) = (shop_among_others(), Position::default(), Vec::new(), 0);
    while splits == 0 || listed.len() < stage.truth().len() {
        stage.follow(&[Conduct::Honest]).await;
        stage.caught_up().await;
        let mut pages = stage.client().watch(list.clone(), from);
        stage.grow(3);
        while listed.len() < stage.truth().len() {
            let page = pages.next().await.unwrap();
            page.receipts().for_each(|it| it.verify(&*stage.world.test.chain).unwrap());
            listed.extend(page.transfers.iter().map(|it| it.transfer));
            from = page.next;
            if from.index > 0 {
                splits += 1;
                break;
            }
        }
        assert!(splits > 0, "no page ended within a block");
    }
    assert_eq!(listed, stage.truth());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_event_stream_resumes_from_its_last_id_and_no_false_page_passes() {
    let (mut stage, list) = (Stage::new(9), shop_among_others());
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    let id = stage.endpoint().add_watchlist(&list).await.unwrap().id;
    let mut socket = TcpStream::connect(stage.follower.as_ref().unwrap().api_address()).unwrap();
    let headers = "Accept: text/event-stream\r\nLast-Event-ID: 5.2";
    write!(socket, "GET /v1/watchlists/{id}/transfers/stream?from=1 HTTP/1.0\r\n{headers}\r\n\r\n").unwrap();
    let lines = BufReader::new(socket).lines().map(Result::unwrap).skip_while(|it| !it.is_empty());
    let event = Vec::from_iter(lines.skip(1).take(3));
    assert_eq!([&event[0], &event[2]], ["id: 6.0", ""]);
    let page: WatchPage = serde_json::from_str(event[1].strip_prefix("data: ").unwrap()).unwrap();
    assert_eq!(Vec::from_iter(page.transfers.iter().map(|it| it.index)), [3, 4]);

    let (chain, from) = (&*stage.world.test.chain, Position { height: 5, index: 2 });
    check_watch_page(&page, &list, from, chain).unwrap();
    let lies: [fn(&mut WatchPage); 7] = [
        |page| page.transfers[0].transfer.payment.amount += 1,
        |page| page.transfers[1] = page.transfers[0].clone(),
        |page| page.transfers.reverse(),
        |page| page.block.header.time.unix_ms += 1,
        |page| page.next.height += 1,
        |page| page.next = Position { height: 5, index: 4 },
        |page| (page.transfers, page.next) = (Vec::new(), Position { height: 5, index: 3 }),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut page = page.clone();
        lie(&mut page);
        assert!(check_watch_page(&page, &list, from, chain).is_err(), "lie {number} passes");
    }
    assert!(check_watch_page(&page, &list, Position { index: 4, ..from }, chain).is_err());
    let another = Watchlist::new(vec![account_key(5).address()]).unwrap();
    assert!(check_watch_page(&page, &another, from, chain).is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_block_of_a_date_is_found_though_time_leaps_back() {
    const DATES: [u64; 12] = [10, 20, 900, 910, 30, 40, 40, 50, 5, 60, 70, 80];
    let (mut stage, mut parent) = (Stage::new(0), Header::GENESIS);
    for unix_ms in DATES {
        let (test, mut block): (_, FinalBlock) =
            (&stage.world.test, stage.world.seal(&parent, Vec::new(), &[0]));
        block.proof.header.time.unix_ms = unix_ms;
        parent = block.proof.header;
        let claim = Claim::FastFinal(parent.id(&test.chain.id()));
        block.proof.finality = Finality::OneRound(test.certificate(claim, &[0, 1, 2, 3]));
        stage.world.blocks.send_modify(|blocks| blocks.push(block));
    }
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    let client = stage.client();
    for (since, from) in [0, 15, 40, 55, 75, 905, 999].into_iter().flat_map(|it| [(it, 1), (it, 5), (it, 9)])
    {
        let truth = (from..=12).find(|&height| DATES[height as usize - 1] >= since).unwrap_or(13);
        let found =
            eventually("it is indexed", async || client.first_dated(since, from, 12).await.ok()).await;
        assert_eq!(found, truth, "since {since}, from {from}");
    }
}
