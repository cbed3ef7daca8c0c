//! Dropped blocks that take longer to come than a client is kept waiting. Each goes on while its bytes come, for whoever asks again.
//! But new blocks share the line, and they come first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewater_chain::Height;
use tidewater_server::NEAR_TIP_SLOTS;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Proven, Sources, fetch};

/// With one more, the oldest is given up.
const MOST_KEPT: usize = 4;
/// None goes on for longer than so many requests may take, for a liar can trickle for ever.
const MOST_WAITS: u32 = 64;

/// All are given up once the follower is more blocks behind than this, which is well before it stops serving.
const MOST_LAG: Height = NEAR_TIP_SLOTS as Height / 3;

#[derive(Default)]
pub(super) struct Late(Mutex<VecDeque<(Height, watch::Receiver<Option<Proven>>)>>);

/// Fetches a block, or joins its late download.
pub(super) async fn block(sources: &Arc<Sources>, height: Height) -> Option<Proven> {
    let late = sources.late.0.lock().iter().find(|it| it.0 == height).map(|it| it.1.clone());
    if let Some(mut late) = late
        && let Ok(block) = late.wait_for(Option::is_some).await
    {
        return block.clone();
    }
    let (outcome, mut own) = watch::channel(None);
    tokio::spawn(download(sources.clone(), height, outcome));
    own.wait_for(Option::is_some).await.ok()?.clone()
}

async fn download(sources: Arc<Sources>, height: Height, outcome: watch::Sender<Option<Proven>>) {
    let bytes = Arc::<AtomicUsize>::default();
    // Only bytes keep it going. Otherwise followers that name each other would ask each other for ever.
    let given_up = async {
        outcome.closed().await;
        let (mut seen, mut frontier) = (0, sources.frontier.subscribe());
        for wait in 0..MOST_WAITS {
            if std::mem::replace(&mut seen, bytes.load(Relaxed)) == seen {
                return;
            }
            if wait == 0 {
                let mut late = sources.late.0.lock();
                late.truncate(MOST_KEPT - 1);
                late.push_front((height, outcome.subscribe()));
            }
            tokio::select! {
                () = outcome.closed() => return,
                _ = frontier.wait_for(|it| it.height > sources.progress.height() + sources.chain().span(MOST_LAG)) => return,
                () = sleep(sources.timing.request) => {}
            }
        }
    };
    tokio::select! {
        block = fetch::counting(sources.clone(), height, bytes.clone()) => drop(outcome.send(Some(block))),
        () = given_up => {}
    }
}
