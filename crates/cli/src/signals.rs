//! Being asked to stop.

use std::io;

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
