//! The routes and the desk beside crowds.

use std::sync::atomic::Ordering::Relaxed;

use axum::http::StatusCode;
use tidewater_api::write_line;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::scene::Scene;
use super::*;
use crate::asker::Asker;

const BUNDLE: &str = "/v1/snapshots/1/0";

impl Scene {
    /// So many connections of address 1 keep asking for a bundle. Returns once one of them has been told `busy`.
    async fn crowd(self: &Arc<Self>, connections: u16) {
        let (refused, mut refusals) = mpsc::unbounded_channel();
        for connection in 1..=connections {
            let (scene, refused) = (self.clone(), refused.clone());
            tokio::spawn(async move {
                loop {
                    let status = scene.ask(Asker { origin: 1, connection }, BUNDLE, None).await.status();
                    let _ = refused.send(status);
                    sleep(Duration::from_millis(1)).await;
                }
            });
        }
        while refusals.recv().await != Some(StatusCode::TOO_MANY_REQUESTS) {}
    }
}

/// Those who wait for a bundle would hold all the room for a minute.
#[tokio::test(start_paused = true)]
async fn a_crowd_that_downloads_a_snapshot_leaves_room_for_blocks_even_to_its_own_address() {
    let scene = Scene::new().await;
    scene.crowd(200).await;
    for connection in 1000..1010 {
        assert_eq!(scene.ask(Asker { origin: 1, connection }, "/v1/blocks/1", None).await.status(), 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_from_one_address_leaves_another_its_turns_at_the_line() {
    let scene = Scene::new().await;
    scene.crowd(60).await;
    for connection in 1000..1010 {
        assert_eq!(scene.ask(Asker { origin: 2, connection }, BUNDLE, None).await.status(), 200);
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_stall_a_verdict_needs_no_wait_though_copies_hold_all_the_seats_that_they_can() {
    let scene = Scene::new().await;
    let line = |sender| {
        let mut line = Vec::new();
        write_line(&scene.test.transfer(sender, 100, 1, 0, 250), &mut line);
        line
    };
    let (copies, mut streams) = (Bytes::from(line(0).repeat(65_536)), Vec::new());
    for connection in 0..5 {
        let asker = Asker { origin: 1, connection };
        streams.push(scene.ask(asker, "/v1/transfers/stream", Some(copies.clone())).await);
    }
    // The clock moves only once they can get no further.
    sleep(Duration::from_secs(1)).await;
    assert!(scene.backend.admitted.load(Relaxed) >= 65_536);
    let asker = Asker { origin: 1, connection: 5 };
    assert_eq!(scene.ask(asker, "/v1/transfers?wait_ms=0", Some(line(1).into())).await.status(), 202);
}
