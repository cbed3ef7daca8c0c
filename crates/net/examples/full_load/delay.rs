//! With `DELAY_MS` set, a relay in front of each peer holds every datagram that long, each way.
//! It undoes segmentation offload, so read only the latencies of such a run.

use std::{env, io, net::SocketAddr, sync::Arc, time::Duration};

use nix::sys::socket::{setsockopt, sockopt};
use tokio::{
    net::UdpSocket,
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::RUNTIME;

/// The address at which the hub should look for `spoke`.
pub(crate) fn front(hub: SocketAddr, spoke: SocketAddr) -> io::Result<SocketAddr> {
    let Ok(ms) = env::var("DELAY_MS") else { return Ok(spoke) };
    let delay = Duration::from_millis(ms.parse().map_err(io::Error::other)?);
    let socket = Arc::new(RUNTIME.block_on(UdpSocket::bind((hub.ip(), 0)))?);
    let _ = setsockopt(&socket, sockopt::RcvBufForce, &(4 << 20));
    let (address, out, (hold, mut held)) = (socket.local_addr()?, socket.clone(), mpsc::unbounded_channel());
    RUNTIME.spawn(async move {
        let mut buffer = [0; 1500];
        while let Ok((length, from)) = socket.recv_from(&mut buffer).await {
            let _ = hold.send((
                Instant::now() + delay,
                if from == hub { spoke } else { hub },
                buffer[..length].to_vec(),
            ));
        }
    });
    RUNTIME.spawn(async move {
        while let Some((due, to, datagram)) = held.recv().await {
            sleep_until(due).await;
            let _ = out.send_to(&datagram, to).await;
        }
    });
    Ok(address)
}
