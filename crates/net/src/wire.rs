//! The raw datagram socket.

use std::{
    array::from_fn,
    io::{self, IoSliceMut, PipeReader, PipeWriter},
    net::{IpAddr, SocketAddr, UdpSocket},
    os::fd::AsFd,
    time::Instant,
};

use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, PollTimeout, poll},
    sys::socket::{setsockopt, sockopt},
};
use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::family::{canonical, socket_for};
use crate::neighbours::{Neighbours, Networks};
use crate::sidings::{MAX_SIDINGS, Sidings};

/// Holds a whole block's pieces, should the receiving thread be kept off its core for a slot.
pub const RECEIVE_BUFFER_BYTES: usize = 16 << 20;
/// Smaller, because a vote cannot overtake what the kernel already holds.
const SEND_BUFFER_BYTES: usize = 2 << 20;
const SEND_PATIENCE_MS: u8 = 10;
/// How many runs one system call may return, and the longest that the kernel makes a run.
const BATCH: usize = 16;
const MAX_RUN_BYTES: usize = 64 << 10;
/// One `receive` reads until the sockets are empty or it has this many datagrams, for each wakes the thread that gets them.
pub(crate) const GULP: usize = 4 * BATCH;
/// The sidings, the main socket, and the pipe that says when we close.
const MAX_WATCHED: usize = MAX_SIDINGS + 2;

/// A datagram, after its source.
pub type Arrival<'a> = (SocketAddr, &'a [u8]);

/// Carries datagrams, promising nothing. Wrap one to delay, lose or cut off traffic.
pub trait Wire: Send + Sync {
    /// Sends validator `peer`, who is at `address`, the datagrams `run.chunks(segment_bytes)`.
    /// Several threads call this, so it must not block for long.
    fn send(&self, peer: u16, address: SocketAddr, run: &[u8], segment_bytes: usize) -> io::Result<()>;

    /// Waits for datagrams, and hands a bounded number of them to `each`, several at a time. It may hand over none.
    fn receive(&self, each: &mut dyn FnMut(&[Arrival])) -> io::Result<()>;

    /// Names the validators' addresses, so that in a flood their datagrams can be kept apart from strangers'.
    fn prefer(&self, addresses: Vec<SocketAddr>);

    /// Whether a datagram for `peer`, who is one of so many `validators`, would take room that is short, should nobody be at
    /// `address`. If not, it is taken to be sent.
    fn would_clog(&self, peer: u16, validators: usize, address: SocketAddr) -> bool;

    /// Whether a datagram is sure to be taken without a wait.
    fn has_room(&self) -> bool {
        false
    }

    /// Whether datagrams that have yet to leave are known to take half of the room.
    fn is_crowded(&self) -> bool {
        false
    }

    /// Makes `receive` stop waiting, now and from now on.
    fn close(&self);
}

/// A UDP socket, with segmentation offload and batched receives where the kernel has them.
pub struct UdpWire {
    socket: UdpSocket,
    is_ipv6: bool,
    state: UdpSocketState,
    /// Addresses that the receiving thread has yet to tell its sidings of.
    preferred: Mutex<Option<Vec<SocketAddr>>>,
    networks: Networks,
    neighbours: Mutex<Neighbours>,
    /// The receiving thread's buffers, and its other sockets.
    receiving: Mutex<([Vec<u8>; BATCH], Sidings)>,
    /// Becomes readable when `open` is dropped.
    closed: PipeReader,
    open: Mutex<Option<PipeWriter>>,
}

impl UdpWire {
    /// Binds the socket, and makes its buffers as large as we need or are allowed. On `[::]` it speaks IPv4 too.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = bind_both_families(address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind UDP {address}: {error}")))?;
        enlarge_buffers(&socket);
        let state = UdpSocketState::new((&socket).into())?;
        #[cfg(target_os = "linux")]
        decline_details(&socket);
        let (closed, open) = io::pipe()?;
        let receiving = Mutex::new((from_fn(|_| vec![0; MAX_RUN_BYTES]), Sidings::default()));
        let (is_ipv6, open, (preferred, neighbours)) =
            (address.is_ipv6(), Mutex::new(Some(open)), Default::default());
        let networks = Networks::watch()?;
        Ok(Self { socket, is_ipv6, state, preferred, networks, neighbours, receiving, closed, open })
    }

    /// The address that was bound, with the port filled in.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The receive buffer that the kernel granted. Raise `net.core.rmem_max` if it is under 16 MiB.
    pub fn receive_buffer_bytes(&self) -> io::Result<usize> {
        // Linux reports twice what was set, to allow for its own bookkeeping.
        let factor = if cfg!(target_os = "linux") { 2 } else { 1 };
        Ok(self.state.recv_buffer_size((&self.socket).into())? / factor)
    }

    fn transmit(
        &self,
        destination: SocketAddr,
        contents: &[u8],
        segment_size: Option<usize>,
    ) -> io::Result<()> {
        let destination = match destination.ip() {
            IpAddr::V4(ip) if self.is_ipv6 => (ip.to_ipv6_mapped(), destination.port()).into(),
            _ => destination,
        };
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        // `try_send` takes some errors to mean that the kernel cannot segment, and stops asking for good. A liar could cause
        // those by naming a bad address, but only lone datagrams go to such a one.
        let attempt = || match segment_size {
            Some(_) => self.state.try_send((&self.socket).into(), &transmit),
            None => self.socket.send_to(contents, destination).map(drop),
        };
        match attempt() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.wait([&self.socket], PollFlags::POLLOUT, SEND_PATIENCE_MS.into())?;
                attempt()
            }
            outcome => outcome,
        }
    }

    /// Gives each socket a turn, without waiting. Returns how many datagrams they had.
    fn read(
        &self,
        buffers: &mut [Vec<u8>; BATCH],
        sidings: &mut Sidings,
        each: &mut dyn FnMut(&[Arrival]),
    ) -> io::Result<usize> {
        let mut slices = buffers.each_mut().map(|buffer| IoSliceMut::new(buffer));
        let mut metas = [RecvMeta::default(); BATCH];
        let count = match self.state.recv((&self.socket).into(), &mut slices, &mut metas) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            outcome => outcome?,
        };
        let mut arrivals = Vec::with_capacity(count);
        for (run, meta) in slices.iter().zip(&metas).take(count) {
            let datagrams = run[..meta.len].chunks(meta.stride.max(1));
            let source = canonical(meta.addr);
            if count == BATCH {
                sidings.on_backlog(&self.socket, source, datagrams.len().max(1));
            }
            arrivals.extend(datagrams.map(|datagram| (source, datagram)));
        }
        each(&arrivals);
        // Empty datagrams are not handed over, but count.
        let mut datagrams = arrivals.len().max(count);
        if count < BATCH {
            sidings.on_main_emptied();
        }
        sidings.receive(&mut buffers[0], &mut |source, datagram| {
            datagrams += 1;
            each(&[(source, datagram)]);
        });
        Ok(datagrams)
    }

    fn wait<'a>(
        &self,
        sockets: impl IntoIterator<Item = &'a UdpSocket>,
        until: PollFlags,
        timeout: PollTimeout,
    ) -> io::Result<()> {
        // The pipe comes first, and fills the places that no socket takes.
        let mut watched: [_; MAX_WATCHED] = from_fn(|_| PollFd::new(self.closed.as_fd(), PollFlags::POLLIN));
        let mut count = 1;
        for (place, socket) in watched[1..].iter_mut().zip(sockets) {
            *place = PollFd::new(socket.as_fd(), until);
            count += 1;
        }
        match poll(&mut watched[..count], timeout) {
            Ok(_) | Err(Errno::EINTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

impl Wire for UdpWire {
    fn send(&self, _peer: u16, address: SocketAddr, run: &[u8], segment_bytes: usize) -> io::Result<()> {
        let offloadable = || (2..=self.state.max_gso_segments()).contains(&run.len().div_ceil(segment_bytes));
        if offloadable() {
            let outcome = self.transmit(address, run, Some(segment_bytes));
            // A driver that cannot segment says so only now, and the offload is then off for good.
            if outcome.is_ok() || offloadable() {
                return outcome;
            }
        }
        run.chunks(segment_bytes).try_for_each(|datagram| self.transmit(address, datagram, None))
    }

    fn receive(&self, each: &mut dyn FnMut(&[Arrival])) -> io::Result<()> {
        let (buffers, sidings) = &mut *self.receiving.lock();
        if let Some(known) = self.preferred.lock().take() {
            sidings.prefer(&self.socket, known);
        }
        // After a pause there is nearly always something to read, so we ask only once we have tried.
        let mut last = self.read(buffers, sidings, each)?;
        if last == 0 {
            self.wait(sidings.sockets().chain([&self.socket]), PollFlags::POLLIN, PollTimeout::NONE)?;
            last = self.read(buffers, sidings, each)?;
        }
        let mut total = last;
        while last >= BATCH && total < GULP {
            last = self.read(buffers, sidings, each)?;
            total += last;
        }
        Ok(())
    }

    fn prefer(&self, addresses: Vec<SocketAddr>) {
        *self.preferred.lock() = Some(addresses);
    }

    fn would_clog(&self, peer: u16, validators: usize, address: SocketAddr) -> bool {
        self.networks.include(address.ip())
            && !(self.has_room()
                && self.neighbours.lock().try_call(Instant::now(), peer, validators, address.ip()))
    }

    /// A socket is writable until half of its buffer is taken.
    fn has_room(&self) -> bool {
        poll(&mut [PollFd::new(self.socket.as_fd(), PollFlags::POLLOUT)], PollTimeout::ZERO) != Ok(0)
    }

    fn is_crowded(&self) -> bool {
        !self.has_room()
    }

    fn close(&self) {
        self.open.lock().take();
    }
}

fn bind_both_families(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = socket_for(address)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// `quinn-udp` has the kernel report each datagram's time of arrival, destination and congestion marks. We read none of them.
#[cfg(target_os = "linux")]
fn decline_details(socket: &UdpSocket) {
    let _ = setsockopt(socket, sockopt::ReceiveTimestampns, &false);
    let _ = setsockopt(socket, sockopt::Ipv4PacketInfo, &false);
    let _ = setsockopt(socket, sockopt::IpRecvTos, &false);
    let _ = setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &false);
    let _ = setsockopt(socket, sockopt::Ipv6RecvTClass, &false);
}

/// Best effort: small buffers cost loss in bursts, never a wrong answer.
fn enlarge_buffers(socket: &UdpSocket) {
    let _ = setsockopt(socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES);
    let _ = setsockopt(socket, sockopt::SndBuf, &SEND_BUFFER_BYTES);
    // A privileged process is not held to the system's default ceiling.
    #[cfg(target_os = "linux")]
    {
        let _ = setsockopt(socket, sockopt::RcvBufForce, &RECEIVE_BUFFER_BYTES);
        let _ = setsockopt(socket, sockopt::SndBufForce, &SEND_BUFFER_BYTES);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_is_handed_over_in_order_and_in_gulps_that_are_bounded_but_span_several_reads() {
        let wire = UdpWire::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (peer, sent) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), Vec::from_iter(0..(GULP + 2 * BATCH) as u8));
        sent.iter().for_each(|&number| _ = peer.send_to(&[number], wire.local_addr().unwrap()).unwrap());
        let mut gulps: Vec<Vec<u8>> = Vec::new();
        while gulps.concat().len() < sent.len() {
            let mut gulp = Vec::new();
            wire.receive(&mut |arrivals| gulp.extend(arrivals.iter().map(|(_, datagram)| datagram[0])))
                .unwrap();
            gulps.push(gulp);
        }
        assert_eq!(gulps.concat(), sent);
        assert_eq!(gulps.iter().map(Vec::len).max(), Some(GULP));
    }
}
