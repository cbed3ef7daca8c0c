//! The API's threads. Each kind of client has a lane, which is a thread with a runtime of its own, so a crowd slows only its
//! own kind. A connection is one task, and moves to another lane when its conduct changes.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use tidewater_api::Code;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;
use tokio::task::yield_now;

use super::entrance::Entrance;
use crate::halt::Halt;

/// Added to the niceness of the lanes that anyone can keep busy. Together they then weigh less than one other thread.
const NICENESS: i32 = 5;
/// Each lane's threads for reading the archive.
const READ_THREADS: usize = 3;
/// Threads that may block start when first needed, and then stay.
const POOL_LIFETIME: Duration = Duration::from_secs(365 * 86_400);
/// A request that could not begin for so long is `busy`, which shortens the queue for the rest.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    /// Connections that have [credit](crate::desk::Credit), whatever they ask.
    Merchants,
    /// New connections, and those that ask now and then.
    Asking,
    /// Streams of blocks or events.
    Following,
    /// Streams of transfers that have earned nothing.
    Submitting,
    /// Connections that ask without pause.
    Crowd,
    /// No connection runs here, so none can keep final blocks waiting.
    Desk,
    /// It only takes connections, for in the kernel's queue a newcomer waits behind those of every other address.
    Door,
}

impl Lane {
    /// In their order, each with its thread's name and niceness.
    const THREADS: [(&str, i32); 7] = [
        ("http", 0),
        ("http-ask", 0),
        ("http-follow", 0),
        ("http-submit", NICENESS),
        ("http-crowd", NICENESS),
        ("http-desk", 0),
        ("http-door", 0),
    ];
}

#[derive(Clone)]
pub(super) struct Lanes(Arc<[(Handle, Entrance)]>);

impl Lanes {
    pub(super) fn runtime(&self, lane: Lane) -> &Handle {
        &self.0[lane as usize].0
    }

    /// Waits until a request may begin.
    ///
    /// A runtime runs every ready task before it runs any again, and a request takes several steps. So a crowd waits here, where
    /// it is not ready: a request that has begun then ends soon, and gives back what it holds.
    pub(super) async fn begin(&self, lane: Lane) -> Result<(), Code> {
        let arrived = Instant::now();
        self.0[lane as usize].1.pass(yield_now()).await;
        if arrived.elapsed() < PATIENCE { Ok(()) } else { Err(Code::Busy) }
    }
}

/// Dropping it ends every task.
#[derive(Default)]
pub(super) struct Threads {
    stop: watch::Sender<bool>,
    running: Vec<JoinHandle<()>>,
    runtimes: Vec<Arc<Runtime>>,
}

impl Threads {
    pub(super) fn start_lanes(&mut self, halt: &Arc<Halt>) -> Result<Lanes> {
        let start = |(name, niceness)| {
            let runtime = self.keep(Builder::new_current_thread().enable_all(), "http-read", READ_THREADS)?;
            let (handle, mut stop) = (runtime.handle().clone(), self.stop.subscribe());
            self.running.push(halt.spawn(name, move || {
                // Only on Linux is that a thread's own.
                if cfg!(target_os = "linux") {
                    let _ = rustix::process::nice(niceness);
                }
                let _ = runtime.block_on(stop.wait_for(|&stop| stop));
                Ok(())
            })?);
            Ok((handle, Entrance::new()))
        };
        Lane::THREADS.into_iter().map(start).collect::<Result<_>>().map(Lanes)
    }

    /// Up to `threads` for `spawn_blocking`.
    pub(super) fn start_pool(&mut self, name: &str, threads: usize) -> Result<Handle> {
        Ok(self.keep(&mut Builder::new_current_thread(), name, threads)?.handle().clone())
    }

    fn keep(&mut self, builder: &mut Builder, pool: &str, threads: usize) -> Result<Arc<Runtime>> {
        builder.thread_name(pool).max_blocking_threads(threads).thread_keep_alive(POOL_LIFETIME);
        let runtime = Arc::new(builder.build()?);
        self.runtimes.push(runtime.clone());
        Ok(runtime)
    }
}

impl Drop for Threads {
    /// A connection keeps timers of the lanes that it has left, so no runtime may end while any lane runs.
    fn drop(&mut self) {
        self.stop.send_replace(true);
        for thread in self.running.drain(..) {
            // A failure has already been reported through `Halt`.
            let _ = thread.join();
        }
        // On a thread of its own, for our caller may be within a runtime.
        thread::scope(|scope| drop(scope.spawn(|| self.runtimes.clear())));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::super::entrance::BEGUN_AT_ONCE;
    use super::*;
    use crate::asker::Asker;
    use crate::gate::Gate;

    const CROWD: usize = 8000;

    /// Fills a lane with connections that ask without pause, and counts their requests.
    async fn crowded() -> (Threads, Lanes, Arc<AtomicUsize>) {
        let (mut threads, served) = (Threads::default(), Arc::<AtomicUsize>::default());
        let lanes = threads.start_lanes(&Arc::default()).unwrap();
        for _ in 0..CROWD {
            let (ours, served) = (lanes.clone(), served.clone());
            lanes.runtime(Lane::Crowd).spawn(async move {
                loop {
                    let _ = ours.begin(Lane::Crowd).await;
                    served.fetch_add(1, Relaxed);
                }
            });
        }
        while served.load(Relaxed) < 2 * CROWD {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        (threads, lanes, served)
    }

    #[tokio::test]
    async fn a_request_does_not_wait_behind_the_crowd_of_another_address() {
        let (_threads, lanes, served) = crowded().await;
        let overtaken = lanes.runtime(Lane::Crowd).clone().spawn(async move {
            let before = served.load(Relaxed);
            let _ = Asker { origin: 1, connection: 0 }.scope(lanes.begin(Lane::Crowd)).await;
            served.load(Relaxed) - before
        });
        let overtaken = overtaken.await.unwrap();
        assert!(overtaken < CROWD / 80, "it waits for {overtaken} requests");
    }

    #[tokio::test]
    async fn one_long_step_does_not_hold_up_an_answer_beside_a_crowd() {
        let (_threads, lanes, served) = crowded().await;
        let overtaken = lanes.runtime(Lane::Crowd).spawn(async move {
            let before = served.load(Relaxed);
            for _ in 0..10 {
                thread::sleep(Duration::from_millis(3));
                yield_now().await;
            }
            served.load(Relaxed) - before
        });
        let overtaken = overtaken.await.unwrap();
        assert!(overtaken < CROWD / 8, "its answer waits for {overtaken} requests");
    }

    #[tokio::test]
    async fn one_who_waits_in_a_crowded_lane_keeps_no_pass_from_a_follower() {
        let ((_threads, lanes, served), gate) = (crowded().await, Gate::new(1, 1));
        let overtaken = lanes.runtime(Lane::Crowd).spawn(async move {
            let (held, theirs) = (gate.try_take(Asker::default(), 1), gate.clone());
            tokio::spawn(async move { drop(theirs.wait(1).await) });
            yield_now().await;
            let before = served.load(Relaxed);
            drop(held);
            let _pass = gate.wait(1).await;
            served.load(Relaxed) - before
        });
        let overtaken = overtaken.await.unwrap();
        assert!(overtaken < CROWD / 8, "the follower waits for {overtaken} requests");
    }

    #[tokio::test]
    async fn endless_newcomers_starve_nobody() {
        /// Each asks once, and is followed by a new connection.
        fn come(lanes: Lanes, served: Arc<AtomicUsize>) {
            lanes.runtime(Lane::Crowd).clone().spawn(async move {
                let _ = lanes.begin(Lane::Crowd).await;
                served.fetch_add(1, Relaxed);
                come(lanes, served);
            });
        }
        const AT_ONCE: usize = 100;
        let (mut threads, served) = (Threads::default(), Arc::<AtomicUsize>::default());
        let lanes = threads.start_lanes(&Arc::default()).unwrap();
        let regular = lanes.runtime(Lane::Crowd).clone().spawn(async move {
            (0..AT_ONCE).for_each(|_| come(lanes.clone(), served.clone()));
            for _ in 0..20 {
                let before = served.load(Relaxed);
                let _ = lanes.begin(Lane::Crowd).await;
                let ahead = served.load(Relaxed) - before;
                assert!(ahead < 2 * AT_ONCE, "an old connection waits for {ahead} newcomers");
            }
            served.load(Relaxed)
        });
        assert!(regular.await.unwrap() > AT_ONCE, "the newcomers were starved");
    }

    #[tokio::test]
    async fn a_request_that_waited_long_to_begin_is_busy() {
        let mut threads = Threads::default();
        let lanes = threads.start_lanes(&Arc::default()).unwrap();
        let places = lanes.0[Lane::Crowd as usize].1.common.acquire_many(BEGUN_AT_ONCE as u32).await;
        let free_late = async {
            tokio::time::sleep(PATIENCE).await;
            drop(places);
        };
        assert_eq!(tokio::join!(biased; lanes.begin(Lane::Crowd), free_late).0, Err(Code::Busy));
    }
}
