//! One socket for both IPv4 and IPv6.

use std::{io, net::SocketAddr};

use socket2::{Domain, Socket, Type};

/// The one way to write an address: a socket of both families gives those of IPv4 as if they were of IPv6.
pub fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

/// An unbound socket. One of IPv6 takes IPv4 too, whatever the system's default.
pub(crate) fn socket_for(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}
