//! What the routes say when the node cannot know.

use std::sync::atomic::Ordering::SeqCst;
use std::time::UNIX_EPOCH;

use futures_util::FutureExt;
use serde_json::Value;
use tidewater_api::WITH_UNDECIDED;
use tidewater_chain::{Block, BlockTime, FinalityProof, Header};
use tidewater_validator::Admission;
use tokio::time::{sleep, timeout};

use super::scene::Scene;
use super::*;
use crate::Notice;
use crate::asker::Asker;

async fn whole(response: Response) -> Bytes {
    let body = to_bytes(response.into_body(), usize::MAX);
    timeout(Duration::from_secs(60), body).await.expect("the answer ends").unwrap()
}

/// The stream of a line that is taken, and then dropped. It expires at height 1.
async fn dropped(scene: &Scene, verdict: Admission, accept: &str) -> Response {
    let line = to_json(&scene.test.transfer(0, 1, 1, 0, 1));
    let request = axum::http::Request::post("/v1/transfers/stream").header("accept", accept);
    let stream = scene.send(Asker::default(), request, Some(line)).await;
    sleep(Duration::from_secs(1)).await;
    scene.backend.progress.notify(Notice::DroppedAll(verdict)).unwrap();
    stream
}

async fn types_in(stream: Response) -> Vec<Value> {
    let lines = whole(stream).await;
    let events = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>();
    let types = events.map(|it| it.unwrap()["type"].take()).filter(|it| it != "heartbeat");
    types.collect()
}

#[tokio::test(start_paused = true)]
async fn a_line_that_was_taken_is_never_called_rejected() {
    let scene = Scene::new().await;
    for verdict in [Admission::Banned, Admission::CatchingUp, Admission::InsufficientFunds] {
        assert_eq!(
            types_in(dropped(&scene, verdict, WITH_UNDECIDED).await).await,
            ["undecided"],
            "{verdict:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_events_ends_at_a_leap() {
    let scene = Scene::new().await;
    scene.backend.progress.caught_up.store(true, SeqCst);
    let events = scene.ask(Asker::default(), "/v1/events", None).await;
    scene.backend.progress.leap(50);
    assert_eq!(whole(events).await, "");
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_events_ends_when_the_validator_retires() {
    let scene = Scene::new().await;
    scene.backend.progress.caught_up.store(true, SeqCst);
    let events = scene.ask(Asker::default(), "/v1/events", None).await;
    scene.backend.progress.retire().unwrap();
    assert_eq!(whole(events).await, "");
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_blocks_ends_after_the_last_when_the_validator_retires() {
    for path in ["/v1/blocks?from=1", "/v1/blocks?from=1&transfers=false"] {
        let scene = Scene::new().await;
        let blocks = scene.ask(Asker::default(), path, None).await;
        scene.backend.progress.retire().unwrap();
        let text = whole(blocks).await;
        assert_eq!(text.iter().filter(|&&byte| byte == b'\n').count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_one_change_behind_does_not_name_the_old_committee() {
    use tidewater_chain::{Change, Parameter};

    let scene = Scene::new().await;
    let epoch = async |path| {
        let text = whole(scene.ask(Asker::default(), path, None).await).await;
        serde_json::from_slice::<serde_json::Value>(&text).unwrap()["epoch"].as_u64()
    };
    assert_eq!((epoch("/v1/validators").await, epoch("/v1/validators?min_height=0").await), (None, Some(0)));
    scene.backend.barriers.add_permits(1);
    assert_eq!(epoch("/v1/validators").await, Some(0));

    let height = scene.test.change(vec![Change::Set(Parameter::Protocol(2))]).first_height - 1;
    scene.test.chain.on_final(&Header { slot: height, height, ..Header::GENESIS });
    assert_eq!([epoch("/v1/validators?min_height=0").await, epoch("/v1/members").await], [Some(1); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_recent_barrier_vouches_for_a_plain_balance_and_a_block_that_is_dated_now_does_not() {
    let scene = Scene::new().await;
    let now = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    announce_first_block(&scene, BlockTime { leader_ms: now, ..Header::GENESIS.time });

    let path = format!("/v1/accounts/{}", scene.test.allocations[0].address);
    let status = async || scene.ask(Asker::default(), &path, None).await.status();
    assert_eq!(status().await, 503);
    scene.backend.barriers.add_permits(1);
    let asked_at = std::time::Instant::now();
    assert_eq!(status().await, 200);
    assert!(status().await == 200 || asked_at.elapsed() > scene.test.chain.slot_time() * 6);
    // The uptime cannot be paused.
    std::thread::sleep(scene.test.chain.slot_time() * 6);
    assert_eq!(status().await, 503);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_is_being_fetched_outlasts_its_time_on_the_shelf_but_not_for_ever() {
    let scene = Scene::new().await;
    for status in [200, 200, 404] {
        assert_eq!(scene.ask(Asker::default(), "/v1/snapshots/1/0", None).await.status(), status);
        scene.backend.shelf.lock().clear();
        sleep(Duration::from_secs(120) * 2 / 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_single_transfer_that_was_taken_is_never_refused() {
    let scene = Scene::new().await;
    let transfer = to_json(&scene.test.transfer(0, 1, 1, 0, 250));
    // Its wait ends by the real clock, which this scene is far ahead of. So it is not polled again until it has both answers.
    let mut answer = Box::pin(scene.ask(Asker::default(), "/v1/transfers", Some(transfer)));
    while scene.backend.admitted.load(SeqCst) == 0 {
        assert!(answer.as_mut().now_or_never().is_none());
        sleep(Duration::from_millis(100)).await;
    }
    scene.backend.progress.notify(Notice::DroppedAll(Admission::InsufficientFunds)).unwrap();
    sleep(Duration::from_millis(100)).await;
    assert_eq!(answer.await.status(), 503);
}

/// Followers and clients of 0.2.0 take any other event for a fault, and open another stream.
#[tokio::test(start_paused = true)]
async fn a_stream_has_only_events_that_earlier_releases_know() {
    let scene = Scene::new().await;
    let stream = dropped(&scene, Admission::Banned, "*/*").await.into_body();
    assert!(timeout(Duration::from_secs(60), to_bytes(stream, usize::MAX)).await.unwrap().is_err());

    let stream = dropped(&scene, Admission::InsufficientFunds, "*/*").await;
    announce_first_block(&scene, Header::GENESIS.time);
    assert_eq!(types_in(stream).await, ["expired"]);
    assert_eq!(scene.backend.admitted.load(SeqCst), 3, "the second line is offered again while it waits");
}

fn announce_first_block(scene: &Scene, time: BlockTime) {
    let block = Block::seal_at(&scene.test.chain.id(), 1, &Header::GENESIS, time, 1, Default::default());
    let finality = scene.test.finality(block.id());
    let proof = Arc::new(FinalityProof { header: *block.header(), descendants: Vec::new(), finality });
    scene.backend.progress.announce(block.into(), proof.into(), |_| None).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_told_when_to_come_back_unchecked_but_forgeries_get_no_sender_refused() {
    let scene = Scene::new().await;
    let genuine = Vec::from_iter((0..100).map(|reference| scene.test.transfer(0, 1, 1, reference, 9)));
    let mut forged = genuine.clone();
    forged.iter_mut().for_each(|it| it.payment.amount += 1);
    *scene.backend.hot.lock() = Some(genuine[0].payment.sender);
    let refusals = async |transfers: &[tidewater_chain::Transfer]| {
        let (before, lines) =
            (scene.backend.admitted.load(SeqCst), tidewater_api::transfer_lines(transfers, true));
        let answers =
            whole(scene.ask(Asker::default(), "/v1/transfers/stream", Some(lines.into())).await).await;
        let events = serde_json::Deserializer::from_slice(&answers).into_iter::<Value>().map(Result::unwrap);
        let events = events.filter(|it| it["type"] != "heartbeat");
        let mut said = Vec::from_iter(events.map(|it| format!("{} {}", it["code"], it["retry_after_ms"])));
        assert_eq!(said.len(), transfers.len());
        said.dedup();
        (said.concat(), scene.backend.admitted.load(SeqCst) - before)
    };
    let (bad, busy) = (r#""bad_signature" null"#.to_owned(), r#""busy" 3600000"#.to_owned());
    assert_eq!(refusals(&forged).await, (bad, 0));
    assert_eq!(refusals(&genuine).await, (busy.clone(), 100));
    assert_eq!([refusals(&genuine).await, refusals(&forged).await], [(busy.clone(), 0), (busy, 0)]);

    let other = tidewater_api::transfer_lines(&[scene.test.transfer(1, 0, 1, 0, 9)], false);
    let _stream = scene.ask(Asker::default(), "/v1/transfers/stream", Some(other.into())).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(scene.backend.admitted.load(SeqCst), 101);
}

#[tokio::test(start_paused = true)]
async fn a_full_machine_has_nothing_checked_until_it_says_that_it_has_room() {
    let scene = Scene::new().await;
    // Refusals go by the real clock.
    tokio::time::resume();
    let Scene { backend, test, .. } = &*scene;
    let lines = |count| {
        let transfers =
            Vec::from_iter((0..count).map(|number| test.transfer(number % 10, 11, 1, number.into(), 9)));
        scene.ask(
            Asker::default(),
            "/v1/transfers/stream",
            Some(tidewater_api::transfer_lines(&transfers, true).into()),
        )
    };
    backend.is_full.store(true, SeqCst);
    for _ in 0..10 {
        whole(lines(20).await).await;
        sleep(Duration::from_millis(500)).await;
    }
    assert_eq!(backend.admitted.load(SeqCst), 20);
    backend.is_full.store(false, SeqCst);
    while backend.admitted.load(SeqCst) == 20 {
        let _stream = lines(1).await;
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn forged_and_repeated_lines_use_up_no_ration() {
    let scene = Scene::new().await;
    // Refusals go by the real clock.
    tokio::time::resume();
    let Scene { backend, test, .. } = &*scene;
    let stream = |transfers: Vec<_>| {
        let lines = tidewater_api::transfer_lines(&transfers, true);
        scene.ask(Asker::default(), "/v1/transfers/stream", Some(lines.into()))
    };
    let good = |number: u64| test.transfer(number % 10, 11, 1, number.into(), 9);
    backend.is_full.store(true, SeqCst);
    whole(stream((0..20).map(good).collect()).await).await;
    backend.ration.store(5, SeqCst);
    backend.is_full.store(false, SeqCst);
    let mut probes = Vec::new();
    while backend.admitted.load(SeqCst) == 20 {
        probes.push(stream(vec![good(0)]).await);
        sleep(Duration::from_millis(100)).await;
    }
    let mut forged = good(0);
    forged.payment.amount += 1;
    let lines = (1..=100).flat_map(|it| [good(4 * it), good(4 * it + 1), good(4 * it + 2), good(0), forged]);
    let _stream = stream(lines.collect()).await;
    let all_judged = async {
        while backend.admitted.load(SeqCst) <= 420 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(30), all_judged)
        .await
        .expect("lines were refused though the machine had room");
}

/// They are never refused unchecked themselves, so they could keep streams out for as long as they went on.
#[tokio::test(start_paused = true)]
async fn single_requests_that_are_busy_keep_no_stream_from_the_machine() {
    let scene = Scene::new().await;
    let transfer = scene.test.transfer(0, 1, 1, 0, 9);
    *scene.backend.hot.lock() = Some(transfer.payment.sender);
    for _ in 0..40 {
        let answer = scene.ask(Asker::default(), "/v1/transfers", Some(to_json(&transfer))).await;
        assert_eq!(answer.status(), 429);
    }
    let line = tidewater_api::transfer_lines(&[transfer], false);
    whole(scene.ask(Asker::default(), "/v1/transfers/stream", Some(line.into())).await).await;
    assert_eq!(scene.backend.admitted.load(SeqCst), 41);
}
