//! How a signal, or one thread's failure, stops the whole node.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Error, Result, anyhow};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{Notify, oneshot};

/// SIGINT and SIGTERM. From its making on they are kept, and no longer end the process. SIGHUP is ignored: a node has nothing to
/// reload, and neither a closed terminal nor a rotated log should stop it.
pub struct Signals {
    interrupt: Signal,
    terminate: Signal,
    runtime: Runtime,
}

impl Signals {
    /// Begins to listen.
    pub fn listen() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listen = |kind| runtime.block_on(async { signal(kind) });
        // The handler outlasts the listener.
        drop(listen(SignalKind::hangup())?);
        let (interrupt, terminate) = (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
        Ok(Self { interrupt, terminate, runtime })
    }

    /// What `start` gives, unless a signal comes first. The process should then end: a start can take minutes, and is safe to
    /// cut off anywhere.
    pub fn unless_stopped<T: Send + 'static>(
        &mut self,
        start: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let (done, outcome) = oneshot::channel();
        let spawned = thread::Builder::new().name("start".into()).spawn(move || drop(done.send(start())));
        spawned.context("cannot start a thread; raise `ulimit -u` or free some memory")?;
        let panicked = || Err(anyhow!("the start panicked; this is a bug, so please report it"));
        self.race(outcome).map(|outcome| outcome.unwrap_or_else(|_| panicked())).transpose()
    }

    /// What `work` gives, unless a signal comes first.
    pub fn race<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        self.runtime.block_on(async {
            tokio::select! {
                _ = self.interrupt.recv() => tracing::info!("stopping on SIGINT"),
                _ = self.terminate.recv() => tracing::info!("stopping on SIGTERM"),
                outcome = work => return Some(outcome),
            }
            None
        })
    }
}

/// Keeps the first fatal error. Later ones are only its consequences.
#[derive(Default)]
pub struct Halt {
    error: Mutex<Option<Error>>,
    raised: Notify,
}

impl Halt {
    /// Starts a thread whose failure is the node's. Its name is its role in the metrics.
    pub fn spawn(
        self: &Arc<Self>,
        name: &'static str,
        work: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<JoinHandle<()>> {
        let halt = self.clone();
        let guarded = move || {
            let panicked = |_| Err(anyhow!("the {name} thread panicked; this is a bug, so please report it"));
            if let Err(error) = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(panicked) {
                halt.error.lock().get_or_insert(error);
                halt.raised.notify_one();
            }
        };
        let spawned = thread::Builder::new().name(name.into()).spawn(guarded);
        spawned
            .with_context(|| format!("cannot start the {name} thread; raise `ulimit -u` or free some memory"))
    }

    /// Does `meanwhile` until that ends, a thread has failed, or SIGINT or SIGTERM comes.
    pub fn wait(&self, mut signals: Signals, meanwhile: impl Future<Output = ()>) {
        signals.race(async {
            tokio::select! {
                () = self.raised() => {}
                () = meanwhile => {}
            }
        });
    }

    /// Ends once a thread has failed.
    pub async fn raised(&self) {
        self.raised.notified().await;
    }

    /// The error, if there was one.
    pub fn outcome(&self) -> Result<()> {
        self.error.lock().take().map_or(Ok(()), Err)
    }
}
