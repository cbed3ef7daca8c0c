//! A follower that lacks the latest blocks.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewater_api::{Account, Code, SlotStatus, Status, TransferStatus};
use tidewater_client::Fault;
use tidewater_follower::{Config, Follower};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::fake::Conduct;
use crate::harness::{Stage, eventually, shop};

pub(crate) fn refusal<T>(answer: Result<T, Fault>) -> Option<Code> {
    answer.err()?.code()
}

#[tokio::test]
async fn far_behind_it_gives_what_it_holds_and_nothing_that_may_be_out_of_date() {
    let mut stage = Stage::new(4);
    stage.follow(&[Conduct::Withholding(4)]).await;
    stage.caught_up().await;
    stage.grow(40);
    stage.status_when("it knows that it is behind", |it| !it.serving).await;

    let (endpoint, truth, chain) = (stage.endpoint(), stage.truth(), stage.world.test.chain.id());
    let look_up = async |place: usize| {
        endpoint.get::<TransferStatus>(&format!("/v1/transfers/{}", truth[place].id(&chain))).await
    };
    assert!(matches!(look_up(0).await, Ok(TransferStatus::Final { .. })));
    assert!(matches!(endpoint.get("/v1/slots/4").await, Ok(SlotStatus::Final { .. })));
    assert!(stage.client().block(4).await.unwrap().is_some());
    let refusals = [
        refusal(look_up(truth.len() - 1).await),
        refusal(endpoint.get::<Account>(&format!("/v1/accounts/{}", shop())).await),
        refusal(endpoint.get::<SlotStatus>("/v1/slots/5").await),
        refusal(endpoint.get::<()>("/v1/blocks/5").await),
        refusal(endpoint.submit(&stage.world.test.transfer(7, 1, 1, 0, 3), Duration::ZERO).await),
    ];
    assert_eq!(refusals, [Some(Code::CatchingUp); 5]);
}

#[tokio::test]
async fn far_behind_it_passes_on_a_final_block_that_it_has_not_reached() {
    let mut stage = Stage::new(44);
    stage.follow(&[Conduct::Withholding(4), Conduct::Lacking(10)]).await;
    let given = async || stage.client().block(40).await.ok().flatten();
    assert_eq!(*eventually("it gives the block", given).await.proof(), stage.world.block(40).unwrap().proof);
    assert!(stage.status_when("it answers", |_| true).await.height <= 4);
}

#[tokio::test]
async fn a_liar_cannot_make_it_think_that_it_is_behind() {
    let mut stage = Stage::new(4);
    stage.follow(&[Conduct::Inventing, Conduct::Honest, Conduct::Honest]).await;
    stage.caught_up().await;
    assert!(stage.status_when("it has been lied to twice", |it| it.sources[0].lies > 1).await.serving);
}

/// Whether it serves once it has made what it can of two sources that are cut off, 37 blocks behind the chain.
async fn serves_on_the_word_of_the_cut_off(stage: &mut Stage) -> bool {
    stage.follow(&[Conduct::CutOff(3); 2]).await;
    serves_at(stage, 3).await
}

async fn serves_at(stage: &Stage, height: u64) -> bool {
    let has_heard = |it: &Status| it.height == height && it.sources.iter().all(|it| it.height.is_some());
    stage.status_when("it has heard them", has_heard).await;
    // Of three more calls, one began after this, on the thread that had their word to pass to the core first.
    let calls = || stage.world.barriers_asked.load(SeqCst);
    let before = calls();
    eventually("it calls again", async || (calls() >= before + 3).then_some(())).await;
    // A status waits behind that word, but says whether it served before.
    stage.endpoint().status().await.unwrap();
    stage.endpoint().status().await.unwrap().serving
}

#[tokio::test]
async fn an_empty_disk_does_not_serve_on_the_word_of_sources_that_are_cut_off() {
    let mut stage = Stage::new(40);
    assert!(!serves_on_the_word_of_the_cut_off(&mut stage).await);
    for path in ["/v1/blocks/4", "/v1/slots/1"] {
        assert_eq!(refusal(stage.endpoint().get::<()>(path).await), Some(Code::CatchingUp));
    }
    assert!(stage.client().block(1).await.unwrap().is_some());
}

#[tokio::test]
async fn nor_does_it_when_they_begin_on_their_backlog() {
    let mut stage = Stage::new(40);
    stage.follow(&[Conduct::Healing(3); 2]).await;
    assert!(!serves_at(&stage, 4).await);
}

#[tokio::test]
async fn nor_when_they_get_old_blocks_from_each_other() {
    for of_many in [false, true] {
        let mut stage = Stage::new(40);
        stage.follow(&[Conduct::Islanded { height: 3, of_many }; 2]).await;
        assert!(!serves_at(&stage, 3).await, "of many: {of_many}");
    }
}

#[tokio::test]
async fn nor_in_the_moment_in_which_their_links_come_back() {
    let mut stage = Stage::new(40);
    stage.follow(&[Conduct::Rejoining(3)]).await;
    assert!(!serves_at(&stage, 3).await, "it serves an old chain");
}

#[tokio::test]
async fn nor_while_they_lack_blocks_that_they_know_of() {
    let mut stage = Stage::new(13);
    stage.follow(&[Conduct::Trailing(3)]).await;
    assert!(!serves_at(&stage, 3).await, "it serves an old chain");
}

#[tokio::test]
async fn an_empty_disk_does_not_serve_on_the_word_of_half_of_its_sources() {
    let mut stage = Stage::new(40);
    stage.follow(&[Conduct::Stale(3), Conduct::CutOff(3)]).await;
    assert!(!serves_at(&stage, 3).await, "it serves an old chain");
}

#[tokio::test]
async fn nor_does_an_old_disk() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    stage.stop();
    stage.grow(37);
    assert!(!serves_on_the_word_of_the_cut_off(&mut stage).await, "it serves an old chain");
}

#[tokio::test]
async fn what_a_stalled_source_proves_counts_against_a_liars_old_height() {
    let mut stage = Stage::new(40);
    stage.follow(&[Conduct::Stale(3), Conduct::Stale(3), Conduct::Stalled]).await;
    assert_eq!(stage.status_when("it serves", |it| it.serving).await.height, 40);
}

#[tokio::test]
async fn one_that_starts_in_a_stall_fetches_meanwhile_and_serves_with_the_next_block() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Stalled]).await;
    assert!(!stage.status_when("it has the chain", |it| it.height == 3).await.serving);
    stage.grow(1);
    stage.status_when("it serves", |it| it.serving).await;
}

/// It serves, and has just had a block from a source that says that it is far behind.
async fn fed_on_a_backlog() -> Stage {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Honest]).await;
    stage.status_when("it is healthy", |it| it.healthy).await;
    stage.world.sources_are_behind.store(true, SeqCst);
    let calls = || stage.world.barriers_asked.load(SeqCst);
    let before = calls();
    eventually("it has been told", async || (calls() >= before + 2).then_some(())).await;
    stage.grow(1);
    stage.status_when("it has that block", |it| it.height == 4).await;
    stage
}

#[tokio::test]
async fn one_whose_sources_are_all_far_behind_is_not_healthy_though_their_blocks_come() {
    let stage = fed_on_a_backlog().await;
    assert!(!stage.endpoint().status().await.unwrap().healthy);

    stage.world.sources_are_behind.store(false, SeqCst);
    eventually("it is healthy again", async || {
        stage.grow(1);
        stage.endpoint().status().await.ok().filter(|it| it.healthy)
    })
    .await;
}

#[tokio::test]
async fn and_to_lose_those_sources_changes_nothing() {
    let stage = fed_on_a_backlog().await;
    stage.world.sources_are_down.store(true, SeqCst);
    let status = stage.status_when("it hears nobody", |it| it.sources[0].height.is_none()).await;
    assert!(status.sources[0].since_moved_ms.is_none() && !status.healthy);
}

/// It would pass that word on for long enough to have another follower serve.
#[tokio::test]
async fn one_word_from_a_source_that_has_stood_is_not_believed() {
    let stage = fed_on_a_backlog().await;
    stage.status_when("its source stands", |it| it.sources[0].standing).await;
    stage.world.next_status_is_rash.store(true, SeqCst);
    let calls = || stage.world.statuses_asked.load(SeqCst);
    let before = calls();
    eventually("it has asked again", async || {
        assert!(stage.endpoint().status().await.unwrap().sources[0].since_moved_ms.is_none());
        (calls() >= before + 3).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_source_that_falls_behind_is_found_out_though_its_blocks_never_stop() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Honest]).await;
    stage.status_when("it is healthy", |it| it.healthy).await;
    stage.world.sources_are_behind.store(true, SeqCst);
    eventually("it stands", async || {
        stage.grow(1);
        tokio::time::sleep(Duration::from_millis(200)).await;
        stage.endpoint().status().await.ok().filter(|it| it.sources[0].standing && !it.healthy)
    })
    .await;
}

#[tokio::test]
async fn nor_does_another_follower_serve_on_its_word() {
    let first = fed_on_a_backlog().await;
    let second = first.followed().await;
    second.status_when("it has the chain", |it| it.height == 4).await;
    // By the next block it has made what it can of the last.
    first.grow(1);
    assert!(!second.status_when("it has the next block", |it| it.height == 5).await.serving);
}

#[tokio::test]
async fn followers_that_name_each_other_do_not_vouch_for_each_other_for_ever() {
    let (mut first, mut second) = (Stage::new(3), Stage::new(0));
    // The first must name the second before that has a port.
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = first.config(&[Conduct::Honest; 2]).await;
    config.sources.push(door.local_addr().unwrap().to_string().parse().unwrap());
    first.follower = Some(Follower::start(config).unwrap());
    let config = Config { sources: vec![first.endpoint()], ..second.config(&[]).await };
    let behind_it = second.follower.insert(Follower::start(config).unwrap()).api_address();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = door.accept().await {
            tokio::spawn(async move {
                copy_bidirectional(&mut caller, &mut TcpStream::connect(behind_it).await?).await
            });
        }
    });

    // Blocks keep coming all the while.
    let until = async |what, holds: fn(&Status) -> bool| {
        eventually(what, async || {
            first.grow(1);
            tokio::time::sleep(Duration::from_millis(200)).await;
            let (one, other) =
                (first.endpoint().status().await.ok()?, second.endpoint().status().await.ok()?);
            (holds(&one) && holds(&other)).then_some(())
        })
        .await;
    };
    until("each sees the other move", |it| {
        it.healthy && it.sources.iter().all(|it| it.height.is_some() && !it.standing)
    })
    .await;
    first.world.sources_are_behind.store(true, SeqCst);
    until("both know that they stand", |it| !it.healthy && it.sources.iter().all(|it| it.standing)).await;
}

#[tokio::test]
async fn a_restart_with_no_source_in_reach_still_gives_its_blocks() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    stage.follow(&[Conduct::Dead]).await;
    let (endpoint, id) = (stage.endpoint(), stage.truth()[0].id(&stage.world.test.chain.id()));
    let block = endpoint.get::<serde_json::Value>("/v1/blocks/3").await;
    assert!(block.is_ok(), "it refuses a block that it holds");
    assert!(matches!(endpoint.get(&format!("/v1/transfers/{id}")).await, Ok(TransferStatus::Final { .. })));
    for path in ["/v1/blocks/4".to_owned(), "/v1/slots/4".to_owned(), format!("/v1/accounts/{}", shop())] {
        assert_eq!(refusal(endpoint.get::<()>(&path).await), Some(Code::CatchingUp), "{path}");
    }
}

#[tokio::test]
async fn a_follower_fetches_from_a_source_that_gives_blocks_and_does_not_serve_yet() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Rebooted]).await;
    let status =
        stage.status_when("it has asked", |it| it.height == 3 || it.sources[0].fault.is_some()).await;
    assert!(status.height == 3, "it takes no block from that source");
}

#[tokio::test]
async fn but_it_does_not_serve_on_the_word_of_such_a_source() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Rebooted]).await;
    assert!(!serves_at(&stage, 3).await);
}

#[tokio::test]
async fn a_follower_does_not_serve_on_a_source_that_never_learns_that_it_is_behind() {
    let mut stage = Stage::new(40);
    stage.follow(&[Conduct::Unaware(3)]).await;
    assert!(!serves_at(&stage, 3).await, "it serves an old chain");
}

#[tokio::test]
async fn it_does_not_say_that_it_serves_while_it_trails_a_block_that_it_has_passed_on() {
    static SPOILT: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(5);
    let mut stage = Stage::new(4);
    let spoiling = Conduct::Altering(|_, block| {
        drop(block.transfers.take_if(|_| block.proof.header.height == SPOILT.load(SeqCst)))
    });
    stage.follow(&[spoiling]).await;
    stage.caught_up().await;
    stage.grow(40);
    eventually("it passes the block on", async || stage.endpoint().block(44, true).await.ok()).await;
    SPOILT.store(40, SeqCst);
    stage.status_when("it is near the tip", |it| it.height == 39).await;
    let status = stage.endpoint().status().await.unwrap();
    assert!(!status.serving && !status.healthy);
    SPOILT.store(0, SeqCst);
    stage.caught_up().await;
}
