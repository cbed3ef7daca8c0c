//! A client that keeps many connections full of requests, and reads nothing.

use std::io::{self, ErrorKind, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{AccountKey, Hash, Payment, Reference};
use tidewater_scenario::clock::{Micros, SECOND, now_us};

const CONNECTIONS: usize = 500;
const CONNECT_PATIENCE: Duration = Duration::from_secs(1);

/// Connections are replaced at any time up to this, which is after the validator should have closed those that are stuck.
const LONGEST_LIFE_US: Micros = 30 * SECOND;
const TRANSFERS_PER_CHUNK: usize = 16;

#[derive(Clone, Copy)]
enum Abuse {
    /// One stream of transfers: well signed but unfunded, forged, and malformed.
    Stream,
    /// Requests for one transfer each.
    Submissions,
    Blocks,
    /// The chain from its start.
    Follow,
    /// A request's head that never ends.
    Head,
}

const ABUSES: [Abuse; 5] = [Abuse::Stream, Abuse::Submissions, Abuse::Blocks, Abuse::Follow, Abuse::Head];

struct Connection {
    socket: TcpStream,
    unsent: Vec<u8>,
    ends_us: Micros,
}

/// Returns how many bytes were sent.
pub(super) fn flood(victim: SocketAddr, chain_id: Hash, end_us: Micros) -> io::Result<usize> {
    let mut connections: Vec<Option<Connection>> = (0..CONNECTIONS).map(|_| None).collect();
    let (key, mut sent) = (AccountKey::from_seed(&rand::random()), 0);
    while now_us() < end_us {
        for (place, abuse) in connections.iter_mut().zip(ABUSES.into_iter().cycle()) {
            let alive = place.take().filter(|connection| now_us() < connection.ends_us);
            let Some(mut connection) = alive.or_else(|| connect(victim, abuse).ok()) else { continue };
            if connection.unsent.is_empty() {
                connection.unsent = more(abuse, &key, &chain_id).into_bytes();
            }
            match connection.socket.write(&connection.unsent) {
                Ok(bytes) => sent += connection.unsent.drain(..bytes).len(),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(_) => continue,
            }
            *place = Some(connection);
        }
    }
    Ok(sent)
}

fn connect(victim: SocketAddr, abuse: Abuse) -> io::Result<Connection> {
    let socket = TcpStream::connect_timeout(&victim, CONNECT_PATIENCE)?;
    socket.set_nonblocking(true)?;
    let opening = match abuse {
        Abuse::Stream => {
            "POST /v1/transfers/stream HTTP/1.1\r\nhost: x\r\ntransfer-encoding: chunked\r\n\r\n"
        }
        Abuse::Head => "GET /v1/status HTTP/1.1\r\nhost: ",
        _ => "",
    };
    Ok(Connection {
        socket,
        unsent: opening.into(),
        ends_us: now_us() + rand::random_range(0..LONGEST_LIFE_US),
    })
}

fn more(abuse: Abuse, key: &AccountKey, chain_id: &Hash) -> String {
    match abuse {
        Abuse::Stream => {
            let lines: String = (0..TRANSFERS_PER_CHUNK).map(|_| transfer(key, chain_id) + "\n").collect();
            format!("{:x}\r\n{lines}\r\n", lines.len())
        }
        Abuse::Submissions => {
            let (body, kind) = (transfer(key, chain_id), "content-type: application/json");
            format!(
                "POST /v1/transfers HTTP/1.1\r\nhost: x\r\n{kind}\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            )
        }
        Abuse::Blocks => format!("GET /v1/blocks/{} HTTP/1.1\r\nhost: x\r\n\r\n", rand::random_range(1..100)),
        Abuse::Follow => "GET /v1/blocks?from=1 HTTP/1.1\r\nhost: x\r\n\r\n".into(),
        Abuse::Head => "x".repeat(100),
    }
}

fn transfer(key: &AccountKey, chain_id: &Hash) -> String {
    let (mut rng, sender) = (rand::rng(), key.address());
    let (reference, expires) = (Reference(rng.random()), rng.random_range(0..1000));
    let mut transfer =
        key.sign(chain_id, Payment { sender, receiver: sender, amount: 1, reference, expires });
    transfer.signature.0[0] ^= u8::from(rng.random_ratio(1, 8));
    let mut json = serde_json::to_string(&transfer).unwrap_or_default();
    json.truncate(if rng.random_ratio(1, 8) { 100 } else { usize::MAX });
    json
}
