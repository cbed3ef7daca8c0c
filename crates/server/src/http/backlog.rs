//! Which connections have answers that their clients are slow to take, and the way to close them.
//!
//! Only the socket can tell. An answer also holds its room while it waits for the line, and the client is not to blame for that.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use crate::asker::Asker;
use crate::gate::Holding;

/// A client that keeps up 1 MB/s is never slow. A room that is full of such comes free about as fast as the line can fill it.
const TIME_PER_BYTE: Duration = Duration::from_micros(1);
/// How far it may fall behind that pace. Well under what one waits at a gate.
const GRACE: Duration = Duration::from_secs(1);

/// Lasts from when a socket is first full until it has taken all that there is.
struct Backlog {
    asker: Asker,
    began: Instant,
    taken_bytes: u64,
    slow_from: Instant,
    waker: Waker,
}

/// By the number of the socket. One whose backlog is taken out of here fails its next write.
#[derive(Clone, Default)]
pub(super) struct Backlogs(Arc<Mutex<BTreeMap<u64, Backlog>>>);

impl Backlogs {
    pub(super) fn watch<S>(&self, socket: S) -> Watched<S> {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Watched { socket, backlogs: self.clone(), number: NEXT.fetch_add(1, Relaxed), has_backlog: false }
    }

    /// Closes those of `holders` that are slow, until what they held is more than is `lacking`. Says how many.
    ///
    /// Addresses that hold more go first, and of their connections the slowest.
    pub(super) fn close_slowest(&self, holders: BTreeMap<Asker, Holding>, lacking: usize) -> usize {
        let (mut backlogs, now) = (self.0.lock(), Instant::now());
        let slow = backlogs.iter().filter(|(_, it)| it.slow_from < now);
        let mut slow = Vec::from_iter(slow.filter_map(|(&number, it)| {
            let bytes_per_s = u128::from(it.taken_bytes) * 1000 / (now - it.began).as_millis();
            let Holding { amount, portions_of_address } = *holders.get(&it.asker)?;
            Some(((Reverse(portions_of_address), bytes_per_s), number, amount))
        }));
        slow.sort_unstable();
        let mut freed = 0;
        let closed = slow.into_iter().map_while(|(_, number, held)| {
            let backlog = (freed <= lacking).then(|| backlogs.remove(&number))?;
            freed += held;
            backlog.map(|it| it.waker.wake())
        });
        closed.count()
    }
}

/// A socket whose backlog is known.
pub(super) struct Watched<S> {
    socket: S,
    backlogs: Backlogs,
    number: u64,
    has_backlog: bool,
}

impl<S> Watched<S> {
    fn end_backlog(&mut self) {
        if std::mem::take(&mut self.has_backlog) {
            self.backlogs.0.lock().remove(&self.number);
        }
    }
}

impl<S> Drop for Watched<S> {
    fn drop(&mut self) {
        self.end_backlog();
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, backlogs, number, has_backlog } = self.get_mut();
        let written = Pin::new(socket).poll_write_vectored(cx, parts);
        if *has_backlog {
            let mut backlogs = backlogs.0.lock();
            let backlog = backlogs.get_mut(number).ok_or(ErrorKind::ConnectionAborted)?;
            // The connection may have changed lanes.
            backlog.waker.clone_from(cx.waker());
            if let Poll::Ready(Ok(count)) = written {
                backlog.taken_bytes += count as u64;
                // To have read fast buys no time to read nothing.
                backlog.slow_from =
                    (backlog.slow_from + TIME_PER_BYTE * count as u32).min(Instant::now() + GRACE);
            }
        } else if written.is_pending() {
            let (asker, began, waker) = (Asker::current(), Instant::now(), cx.waker().clone());
            backlogs
                .0
                .lock()
                .insert(*number, Backlog { asker, began, taken_bytes: 0, slow_from: began + GRACE, waker });
            *has_backlog = true;
        }
        written
    }

    /// Otherwise answers would be copied, and give up their room while they still take the memory.
    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    /// This is called once all has been written.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.end_backlog();
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
