//! Being asked to stop.

use std::{io, process, thread};

use tokio::signal::unix::{SignalKind, signal};

/// From this call on, SIGINT and SIGTERM complete the future instead of ending the process.
pub(crate) fn interruption() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// The kernel lets process 1, which a container's command is, ignore the signals that it does not handle. This ends it with the
/// status that a shell gives for any other process.
pub(crate) fn end_on_signals_as_first_process() -> io::Result<()> {
    if process::id() != 1 {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let mut signals = runtime.block_on(async { signal(kind) })?;
        runtime.spawn(async move {
            signals.recv().await;
            process::exit(128 + kind.as_raw_value())
        });
    }
    thread::Builder::new().spawn(move || runtime.block_on(std::future::pending::<()>())).map(drop)
}
