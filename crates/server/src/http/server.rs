//! The API's thread and its connections.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::body::HttpBody;
use axum::http::{HeaderMap, Method};
use futures_util::future::BoxFuture;
use hyper::server::conn::http1;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;
use tokio_io_timeout::TimeoutStream;

use super::backlog::{Backlogs, Watched};
use super::floor::{Connection, Errand, Floor};
use super::room::Room;
use crate::asker::Asker;
use crate::desk::{Caller, Desk, Seats};
use crate::halt::Halt;
use crate::progress::Notices;
use crate::service::Service;

const MAX_CONNECTIONS: u64 = 8192;
/// The usual 128 is too short for clients that all fail over at once.
const BACKLOG: i32 = 4096;
/// How many connections are taken in for each round of the floor: about as many as it can serve in one.
const ARRIVALS_PER_ROUND: usize = 16;
/// Clients must never use up the file descriptors that the log needs.
const RESERVED_FILES: u64 = 512;
/// A connection's buffer each way, and so the longest request head. Every connection may fill a few, so it is the least there is.
const BUFFER_BYTES: usize = 8 << 10;
/// How much the kernel takes beyond what it can send at once. Left alone it takes megabytes for each client that reads nothing.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 32 << 10;
/// How long a connection may take to send its next request's head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a client may read nothing while an answer waits for it.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);
/// Threads for reading the archive. They start when first needed, and then stay.
const READ_THREADS: usize = 4;
const READ_THREAD_LIFETIME: Duration = Duration::from_secs(365 * 86_400);

/// The API's port, taken before the slow part of a start so that a clash shows at once. It refuses connections until the
/// server starts, so that clients turn to another node and do not hang.
pub struct Listener {
    socket: Socket,
    address: SocketAddr,
}

impl Listener {
    /// Takes the port.
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        // Else the connections of the last run would keep the port for a minute.
        socket.set_reuse_address(true)?;
        socket.bind(&address.into()).with_context(|| cannot_serve(address))?;
        Ok(Self { socket, address })
    }

    fn open(self) -> Result<std::net::TcpListener> {
        self.socket.listen(BACKLOG).with_context(|| cannot_serve(self.address))?;
        self.socket.set_nonblocking(true)?;
        Ok(self.socket.into())
    }
}

fn cannot_serve(address: SocketAddr) -> String {
    format!("cannot serve HTTP on {address}; stop whatever uses the port, or change `api` in the config")
}

/// Serves the API on one thread. Dropping it closes every connection.
pub struct Server {
    address: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    /// Starts the thread.
    pub fn start(listener: Listener, node: Service, notices: Notices, halt: &Arc<Halt>) -> Result<Self> {
        let socket = listener.open()?;
        let (address, (stop, stopped)) = (socket.local_addr()?, oneshot::channel());
        let thread = halt.spawn("http", move || {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            runtime.thread_name("http-read").max_blocking_threads(READ_THREADS);
            runtime.thread_keep_alive(READ_THREAD_LIFETIME).enable_all().build()?.block_on(async {
                let (node, seats) = (Arc::new(node), Seats::default());
                let (room, backlogs, metrics) = (Room::new(), Backlogs::default(), node.metrics.clone());
                let router =
                    super::router(node.clone(), Desk::open(&node, notices, seats.clone()), room.clone());
                let count_closed = move |count| metrics.count_drops("connections", count);
                tokio::spawn(room.close_hoarders(backlogs.clone(), count_closed));
                let (arrive, arrivals) = mpsc::channel(ARRIVALS_PER_ROUND);
                tokio::spawn(Floor::new(connection_limit(), seats, node.metrics.clone()).serve(arrivals));
                tokio::spawn(node.keep_vigil());
                tokio::spawn(accept(TcpListener::from_std(socket)?, router, backlogs, arrive));
                let _ = stopped.await;
                Ok(())
            })
        })?;
        Ok(Self { address, running: Some((stop, thread)) })
    }

    /// Where it listens, with the port filled in.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            // A failure has already been reported through `Halt`.
            let _ = thread.join();
        }
    }
}

async fn accept(listener: TcpListener, router: Router, backlogs: Backlogs, arrive: mpsc::Sender<Connection>) {
    for number in (0..=u16::MAX).cycle() {
        let Ok(arrival) = arrive.reserve().await else { return };
        let Ok((socket, peer)) = listener.accept().await else {
            tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        let _ = socket.set_nodelay(true);
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES);
        let socket = backlogs.watch(socket);
        let (caller, errand) = (Arc::<Caller>::default(), Arc::<Mutex<Errand>>::default());
        let work = converse((socket, peer.ip(), number), router.clone(), caller.clone(), errand.clone());
        arrival.send(Connection { caller, errand, work: Box::pin(Asker::default().scope(work)) });
    }
}

/// Raises the limit on open files as far as it goes, and says how many connections fit within it.
fn connection_limit() -> usize {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    files.saturating_sub(RESERVED_FILES).max(files / 4).min(MAX_CONNECTIONS) as usize
}

/// Lets a handler do work beside its answer. That work is the connection's: it runs in its turns, and ends with it.
#[derive(Clone)]
pub(super) struct Alongside(mpsc::UnboundedSender<BoxFuture<'static, ()>>);

impl Alongside {
    /// `work` must end when the answer does, for the next request's waits for it.
    pub(super) fn run(&self, work: impl Future<Output = ()> + Send + 'static) {
        let _ = self.0.send(Box::pin(work));
    }
}

/// A proxy on this machine is believed. It adds the address after any that its client has claimed.
fn client_address(peer: IpAddr, headers: &HeaderMap) -> IpAddr {
    let last =
        headers.get_all("x-forwarded-for").iter().next_back().filter(|_| peer.to_canonical().is_loopback());
    last.and_then(|it| it.to_str().ok()?.rsplit(',').next()?.trim().parse().ok()).unwrap_or(peer)
}

/// Errors here are the client's own affair: it has left, or does not speak HTTP.
async fn converse(
    (socket, peer, number): (Watched<TcpStream>, IpAddr, u16),
    router: Router,
    caller: Arc<Caller>,
    errand: Arc<Mutex<Errand>>,
) {
    let mut socket = TimeoutStream::new(socket);
    socket.set_write_timeout(Some(WRITE_TIMEOUT));
    let (router, (alongside, mut side_work)) = (TowerToHyperService::new(router), mpsc::unbounded_channel());
    let service = service_fn(move |mut request: hyper::Request<_>| {
        Asker::new(client_address(peer, request.headers()), number).take_over();
        request.extensions_mut().insert(caller.clone());
        request.extensions_mut().insert(Alongside(alongside.clone()));
        let if_streamed =
            if request.method() == Method::POST { Errand::Submitting } else { Errand::Following };
        let (response, errand) = (router.call(request), errand.clone());
        *errand.lock() = Errand::Asking;
        async move {
            // One request a turn, however many the client has sent ahead.
            yield_now().await;
            response.await.inspect(|it| {
                if it.body().size_hint().exact().is_none() {
                    *errand.lock() = if_streamed;
                }
            })
        }
    });
    let http = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(Box::pin(socket)), service);
    let beside = async {
        while let Some(work) = side_work.recv().await {
            work.await;
        }
    };
    tokio::select! {
        biased;
        _ = http => {}
        () = beside => {}
    }
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Says whether it is served, and leaves the answer unread.
    async fn ask(address: SocketAddr, client: u8) -> (bool, TcpStream) {
        let (mut socket, mut status) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
        let request = format!("GET / HTTP/1.1\r\nhost: x\r\nx-forwarded-for: 192.0.2.{client}\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_exact(&mut status).await.unwrap();
        (status.ends_with(b"200"), socket)
    }

    /// The room's own tests have neither real sockets nor the floor.
    #[tokio::test]
    async fn connections_that_read_nothing_are_closed_for_one_that_waits_for_room() {
        static BLOCK: [u8; 10 << 20] = [0; 10 << 20];
        let (room, backlogs) = (Room::new(), Backlogs::default());
        let (closed, count) = tokio::sync::watch::channel(0);
        let count_closed = move |more| closed.send_modify(|it| *it += more);
        tokio::spawn(room.clone().close_hoarders(backlogs.clone(), count_closed));
        let block = async move || {
            let reserved = room.reserve().await.map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
            room.hold(BLOCK.as_slice(), Some(reserved)).map_err(|_| StatusCode::TOO_MANY_REQUESTS)
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, (arrive, arrivals)) = (listener.local_addr().unwrap(), mpsc::channel(1));
        tokio::spawn(Floor::new(100, Seats::default(), Arc::default()).serve(arrivals));
        tokio::spawn(accept(listener, Router::new().route("/", get(block)), backlogs, arrive));

        let mut hoarders = Vec::new();
        for client in 1..=25 {
            hoarders.push(ask(address, client).await);
        }
        while !ask(address, 0).await.0 {}
        assert!(*count.borrow() > 0, "it had to wait for the write timeout");
    }
}
