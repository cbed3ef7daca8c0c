//! Each of these is expected to fail, and the README's known issues describe it.

use crate::fake::Conduct;
use crate::harness::Stage;

#[tokio::test]
#[should_panic(expected = "it takes no block from that source")]
async fn a_follower_fetches_from_a_source_that_gives_blocks_and_does_not_serve_yet() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Rebooted]).await;
    let status =
        stage.status_when("it has asked", |it| it.height == 3 || it.sources[0].fault.is_some()).await;
    assert!(status.height == 3, "it takes no block from that source");
}
