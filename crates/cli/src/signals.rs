//! Being asked to stop.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, process, thread};

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;

/// Whether the command has called [`interruption`].
static IS_HANDLED: AtomicBool = AtomicBool::new(false);
/// The signals that process 1 has left to the command. One may have come just before that began to listen.
static PASSED_ON: Notify = Notify::const_new();

/// From this call on, SIGINT and SIGTERM complete the future instead of ending the process.
pub(crate) fn interruption() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    IS_HANDLED.store(true, SeqCst);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            () = PASSED_ON.notified() => {}
        }
    })
}

/// The kernel lets process 1, which a container's command is, ignore the signals that it does not handle. This ends it with the
/// status that a shell gives for any other process, unless it has called [`interruption`] by then.
pub(crate) fn end_on_signals_as_first_process() -> io::Result<()> {
    if process::id() != 1 {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let mut signals = runtime.block_on(async { signal(kind) })?;
        runtime.spawn(async move {
            signals.recv().await;
            if !IS_HANDLED.load(SeqCst) {
                process::exit(128 + kind.as_raw_value());
            }
            PASSED_ON.notify_one();
        });
    }
    thread::Builder::new().spawn(move || runtime.block_on(std::future::pending::<()>())).map(drop)
}
