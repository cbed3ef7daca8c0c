//! Each request that waits holds a connection, and so one of its program's files. See journal/bugs/bug-436-sockets-without-bound.md.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a service may open by default.
const USUAL_FILES: u64 = 1024;
/// However many URLs there are.
const LEAST_AT_ONE_URL: usize = 8;

/// The routes of single submissions: those that wait for their blocks, and those that are answered at once.
pub(crate) const LONG_POLLS: &str = "long polls";
pub(crate) const HANDOVERS: &str = "handovers";

/// One URL's limits. Each route has its own, so that what waits for a block holds up nothing else.
#[derive(Debug)]
pub(crate) struct RequestLimits {
    /// This URL's share of the files.
    files: usize,
    routes: Mutex<HashMap<String, Arc<Semaphore>>>,
}

impl RequestLimits {
    /// For one of so many `urls`.
    pub(crate) fn among(urls: usize) -> Self {
        let files = most_files().unwrap_or(USUAL_FILES).min(u16::MAX.into()) as usize;
        Self { files: files / urls.max(1), routes: Mutex::default() }
    }

    /// Waits for a turn, first come first served. It ends when the result is dropped.
    pub(crate) async fn take(&self, route: &str) -> Option<OwnedSemaphorePermit> {
        self.turns(route).acquire_owned().await.ok()
    }

    pub(crate) fn is_full(&self, route: &str) -> bool {
        self.turns(route).available_permits() == 0
    }

    fn turns(&self, route: &str) -> Arc<Semaphore> {
        let share = if matches!(route, LONG_POLLS | HANDOVERS) { 16 } else { 32 };
        let most = (self.files * 3 / share).max(LEAST_AT_ONE_URL);
        self.routes.lock().entry(route.into()).or_insert_with(|| Semaphore::new(most).into()).clone()
    }
}

/// What follows `/v1/` in a `path`, up to the first id, address, height or query.
pub(crate) fn route_of(path: &str) -> &str {
    path.split(['/', '?']).nth(2).unwrap_or_default()
}

#[cfg(unix)]
fn most_files() -> Option<u64> {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current.or(Some(u64::MAX))
}

#[cfg(not(unix))]
fn most_files() -> Option<u64> {
    None
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::extract::RawQuery;
    use futures_util::future::join_all;
    use tidewater_api::TransferStatus;
    use tidewater_chain::testing::TestChain;
    use tokio::sync::mpsc;

    use super::*;
    use crate::Endpoint;

    /// A transfer that waited at home could expire there. And those that are never paid could hold every turn, one long poll
    /// after another.
    #[tokio::test]
    async fn a_submission_that_must_queue_is_handed_over_first_and_its_time_in_the_queue_counts() {
        let (queries, mut asked) = mpsc::unbounded_channel();
        let test = TestChain::new(&[1]);
        let (transfer, wait) = (test.transfer(0, 1, 1, 0, 9), Duration::from_millis(50));
        let pending = TransferStatus::Pending { id: transfer.id(&test.chain.id()) };
        let note = move |RawQuery(query): RawQuery| {
            queries.send(query.unwrap_or_default()).unwrap();
            std::future::ready(axum::Json(pending.clone()))
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node =
            listener.local_addr().unwrap().to_string().parse::<Endpoint>().unwrap().limited(usize::MAX);
        tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(note)).await });
        let turns = join_all((0..LEAST_AT_ONE_URL).map(|_| node.turn(LONG_POLLS))).await;
        let read_then_release = async {
            let first = tokio::time::timeout(Duration::from_secs(20), asked.recv()).await;
            assert_eq!(first, Ok(Some("wait_ms=0".into())), "the transfer has not left");
            let _ = node.status().await;
            tokio::time::sleep(wait).await;
            drop(turns);
        };
        let _ = tokio::join!(biased; node.submit(&transfer, wait), read_then_release);
        assert_eq!([asked.try_recv(), asked.try_recv()], [Ok(String::new()), Ok("wait_ms=0".into())]);
    }

    /// Makes one call more than a route has turns, at a node that never answers.
    async fn assert_the_last_call_waits_for_a_turn<T>(call: impl AsyncFn(&Endpoint) -> T) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node =
            listener.local_addr().unwrap().to_string().parse::<Endpoint>().unwrap().limited(usize::MAX);
        let mut connections = Vec::new();
        let accept = async {
            while connections.len() <= LEAST_AT_ONE_URL {
                connections.push(listener.accept().await.unwrap());
            }
        };
        tokio::select! {
            _ = join_all((0..=LEAST_AT_ONE_URL).map(|_| call(&node))) => panic!("the calls have ended"),
            _ = tokio::time::timeout(Duration::from_secs(60), accept) => {}
        }
        assert_eq!(connections.len(), LEAST_AT_ONE_URL, "connections for the turns of one route");
    }

    /// A known issue. See journal/bugs/bug-1106-batches-and-streams-take-no-turn.md.
    #[tokio::test]
    #[should_panic(expected = "one route\n  left: 9")]
    async fn batches_hold_a_bounded_number_of_connections() {
        let batch = [TestChain::new(&[1]).transfer(0, 1, 1, 0, 9)];
        assert_the_last_call_waits_for_a_turn(async |node| node.submit_batch(&batch).await).await;
    }

    /// The same issue.
    #[tokio::test]
    #[should_panic(expected = "one route\n  left: 9")]
    async fn watches_hold_a_bounded_number_of_connections() {
        let list = TestChain::new(&[1]).chain.id();
        assert_the_last_call_waits_for_a_turn(async |node| node.watch(&list, Default::default()).await).await;
    }
}
