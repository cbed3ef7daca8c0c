//! Work in the background. A thread lives only as long as its work, so an idle store has none.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use crate::error::{Context, Result};

/// Tells background work to hurry, or to give up if it is long.
#[derive(Debug, Clone, Default)]
pub(crate) struct Closing(Arc<AtomicBool>);

impl Closing {
    /// For work that somebody waits for.
    pub(crate) fn begun() -> Self {
        Self(Arc::new(true.into()))
    }

    pub(crate) fn begin(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// At most one job at a time.
#[derive(Default)]
pub(crate) struct Task(Option<JoinHandle<Result<()>>>);

impl Task {
    /// Starts `job`, after the last one has ended.
    pub(crate) fn start(
        &mut self,
        name: &str,
        job: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        self.wait()?;
        let thread = thread::Builder::new().name(name.to_owned()).spawn(job);
        self.0 = Some(thread.context("start a thread for", Path::new(name))?);
        Ok(())
    }

    pub(crate) fn is_running(&self) -> bool {
        self.0.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// The outcome of a job that has ended. Does not wait.
    pub(crate) fn check(&mut self) -> Result<()> {
        if self.is_running() { Ok(()) } else { self.wait() }
    }

    pub(crate) fn wait(&mut self) -> Result<()> {
        self.0
            .take()
            .map_or(Ok(()), |job| job.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        if let Err(error) = self.wait() {
            tracing::warn!(%error, "background work failed while the store was closing");
        }
    }
}
