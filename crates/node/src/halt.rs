//! How one thread's failure stops the whole node.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Error, Result, anyhow};
use parking_lot::Mutex;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;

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
    pub fn wait(&self, meanwhile: impl Future<Output = ()>) -> Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (mut interrupt, mut terminate) =
                (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
            tokio::select! {
                _ = interrupt.recv() => tracing::info!("stopping on SIGINT"),
                _ = terminate.recv() => tracing::info!("stopping on SIGTERM"),
                () = self.raised.notified() => {}
                () = meanwhile => {}
            }
            Ok(())
        })
    }

    /// The error, if there was one.
    pub fn outcome(&self) -> Result<()> {
        self.error.lock().take().map_or(Ok(()), Err)
    }
}
