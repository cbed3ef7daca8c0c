//! Taking connections, and speaking HTTP on them.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::body::HttpBody;
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL};
use axum::http::{HeaderMap, Method};
use axum::response::IntoResponse;
use futures_util::future::BoxFuture;
use hyper::server::conn::http1;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Type};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_io_timeout::TimeoutStream;

use super::backlog::{Backlogs, Watched};
use super::connection::{Connection, Connections};
use super::event_source;
use super::failure::Failure;
use super::lanes::{Lane, Lanes, Threads};
use super::room::Room;
use super::socket::Socket;
use crate::asker::Asker;
use crate::desk::{Checkers, Desk, Runtimes, Seats};
use crate::halt::Halt;
use crate::progress::Notices;
use crate::service::{Service, Upkeep};

const MAX_CONNECTIONS: u64 = 8192;
/// The usual 128 is too short for clients that all fail over at once.
const BACKLOG: i32 = 4096;
/// Clients must never use up the file descriptors that the log needs.
const RESERVED_FILES: u64 = 512;
/// A connection's buffer each way, and so the longest request head. Every connection may fill a few, so it is the least there is.
const BUFFER_BYTES: usize = 8 << 10;
/// How long a connection may take to send its next request's head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a client may read nothing while an answer waits for it.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);
/// These check more signatures than the core thread can take.
const MOST_CHECKERS: usize = 4;

/// The API's port, taken before the slow part of a start so that a clash shows at once. It refuses connections until the
/// server starts, so that clients turn to another node and do not hang.
pub struct Listener {
    socket: socket2::Socket,
    address: SocketAddr,
}

impl Listener {
    /// Takes the port.
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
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

/// Serves the API. Dropping it closes every connection.
pub struct Server {
    address: SocketAddr,
    _threads: Threads,
}

impl Server {
    /// Starts the threads.
    pub fn start(listener: Listener, node: Service, notices: Notices, halt: &Arc<Halt>) -> Result<Self> {
        let (mut _threads, node, seats) = (Threads::default(), Arc::new(node), Seats::default());
        let lanes = _threads.start_lanes(halt)?;
        let threads = available_parallelism().map_or(1, usize::from).min(MOST_CHECKERS);
        let checkers = Checkers { pool: _threads.start_pool("http-check", threads)?, threads };
        let [desk, strangers, merchants] =
            [Lane::Desk, Lane::Submitting, Lane::Merchants].map(|lane| lanes.runtime(lane));
        let runtimes = Runtimes { desk, strangers, merchants, checkers };
        let (room, backlogs, metrics) = (Room::new(), Backlogs::default(), node.metrics.clone());
        let router = super::router(
            node.clone(),
            Desk::open(node.clone(), notices, seats.clone(), runtimes),
            room.clone(),
        );

        let connections = Connections::new(connection_limit(), metrics.clone());
        desk.spawn(connections.clone().close_hoarders(seats));
        desk.spawn(room.close_hoarders(backlogs.clone(), move |it| metrics.count_drops("connections", it)));
        desk.spawn(Upkeep { node: node.clone(), pool: _threads.start_pool("scrub", 1)? }.run());
        desk.spawn(node.keep_vigil());
        Ok(Self { address: serve(listener, router, backlogs, connections, lanes)?, _threads })
    }

    /// Where it listens, with the port filled in.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

/// Takes connections from now on, and says where.
fn serve(
    listener: Listener,
    router: Router,
    backlogs: Backlogs,
    connections: Arc<Connections>,
    lanes: Lanes,
) -> Result<SocketAddr> {
    let runtime = lanes.runtime(Lane::Door).clone();
    let _within = runtime.enter();
    let listener = TcpListener::from_std(listener.open()?)?;
    let address = listener.local_addr()?;
    runtime.spawn(async move {
        for number in 0.. {
            let Ok((socket, peer)) = listener.accept().await else {
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
                continue;
            };
            let (socket, place) = (
                backlogs.watch(Socket::new(socket)),
                connections.admit(number, Asker::new(peer.ip(), 0).origin, Instant::now()).await,
            );
            let client = (socket, peer.ip(), number as u16);
            let work = converse(client, router.clone(), place.connection.clone(), lanes.clone());
            place.run(lanes.clone(), Lane::Asking, Box::pin(Asker::default().scope(work)));
        }
    });
    Ok(address)
}

/// Raises the limit on open files as far as it goes, and gives it.
pub fn raise_file_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// How many connections fit within the limit on open files.
fn connection_limit() -> usize {
    let files = raise_file_limit();
    files.saturating_sub(RESERVED_FILES).max(files / 4).min(MAX_CONNECTIONS) as usize
}

/// Lets a handler do work beside its answer. That work is the connection's: it runs in its lane, and ends with it.
#[derive(Clone)]
pub(super) struct Alongside(pub(super) mpsc::UnboundedSender<BoxFuture<'static, ()>>);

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
    (socket, peer, number): (Watched<Socket>, IpAddr, u16),
    router: Router,
    connection: Arc<Connection>,
    lanes: Lanes,
) {
    let mut socket = TimeoutStream::new(socket);
    socket.set_write_timeout(Some(WRITE_TIMEOUT));
    let (router, (alongside, mut side_work)) = (TowerToHyperService::new(router), mpsc::unbounded_channel());
    let service = service_fn(move |mut request: hyper::Request<_>| {
        let asker = Asker::new(client_address(peer, request.headers()), number);
        asker.take_over();
        connection.origin.store(asker.origin, Relaxed);
        request.extensions_mut().insert(connection.caller.clone());
        request.extensions_mut().insert(Alongside(alongside.clone()));
        let if_streamed = if request.method() == Method::POST { Lane::Submitting } else { Lane::Following };
        let is_event_source =
            event_source::is_served_at(request.uri().path()) && event_source::is_asking(request.headers());
        let (response, connection, lanes) = (router.call(request), connection.clone(), lanes.clone());
        async move {
            let response = match lanes.begin(connection.on_request(Instant::now())).await {
                Ok(()) => response.await,
                Err(code) => {
                    let headers = [(ACCESS_CONTROL_ALLOW_ORIGIN, "*"), (CACHE_CONTROL, "no-store")];
                    Ok((headers, Failure::from(code)).into_response())
                }
            };
            let is_streamed = response.as_ref().is_ok_and(|it| it.body().size_hint().exact().is_none());
            connection.on_answer(Instant::now(), is_streamed.then_some(if_streamed));
            if is_event_source { response.map(event_source::keep_trying) } else { response }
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
    use axum::extract::Path;
    use axum::http::StatusCode;
    use axum::routing::get;
    use tidewater_api::{Code, EVENT_STREAM};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    fn start(router: Router, backlogs: Backlogs) -> (Threads, SocketAddr) {
        let (mut threads, listener) =
            (Threads::default(), Listener::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let lanes = threads.start_lanes(&Arc::default()).unwrap();
        (threads, serve(listener, router, backlogs, Connections::new(100, Arc::default()), lanes).unwrap())
    }

    /// Gives the status, and leaves the answer unread.
    async fn send(address: SocketAddr, request: &str) -> ([u8; 3], TcpStream) {
        let (mut socket, mut line) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_exact(&mut line).await.unwrap();
        (*line.last_chunk().unwrap(), socket)
    }

    /// Says whether it is served.
    async fn ask(address: SocketAddr, client: u8) -> (bool, TcpStream) {
        let request = format!("GET / HTTP/1.1\r\nhost: x\r\nx-forwarded-for: 192.0.2.{client}\r\n\r\n");
        let (status, socket) = send(address, &request).await;
        (status == *b"200", socket)
    }

    #[tokio::test]
    async fn an_event_source_is_refused_only_for_a_reason_that_will_not_pass() {
        let refuse = async |Path(code): Path<Code>| Failure::from(code);
        let (_threads, address) =
            start(Router::new().route("/v1/watchlists/{code}/stream", get(refuse)), Backlogs::default());
        for (code, accept, expected) in [
            ("catching_up", EVENT_STREAM, b"200"),
            ("not_found", EVENT_STREAM, b"404"),
            ("catching_up", "*/*", b"503"),
        ] {
            let request =
                format!("GET /v1/watchlists/{code}/stream HTTP/1.1\r\nhost: x\r\naccept: {accept}\r\n\r\n");
            assert_eq!(send(address, &request).await.0, *expected, "{request}");
        }
    }

    /// The room's own tests have neither real sockets nor lanes.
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
        let (_threads, address) = start(Router::new().route("/", get(block)), backlogs);

        let mut hoarders = Vec::new();
        for client in 1..=25 {
            hoarders.push(ask(address, client).await);
        }
        while !ask(address, 0).await.0 {}
        assert!(*count.borrow() > 0, "it had to wait for the write timeout");
    }
}
