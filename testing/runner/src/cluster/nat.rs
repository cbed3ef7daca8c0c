//! A NAT in front of one validator. Its datagrams leave from a port that it does not know, and only those whom it has sent to
//! can send to it. Nothing reaches the port that it listens on.

use std::collections::HashSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem, thread};

use parking_lot::Mutex;
use tidewater_net::{Arrival, UdpWire, Wire};

pub(super) struct Nat(Mutex<Arc<Mapping>>);

struct Mapping {
    outside: UdpWire,
    contacted: Mutex<HashSet<SocketAddr>>,
}

impl Mapping {
    fn new(outside: IpAddr) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { outside: UdpWire::bind((outside, 0).into())?, contacted: Mutex::default() }))
    }
}

impl Nat {
    /// After each `lifetime` it forgets all, and takes another port, for as long as the process lives.
    pub(super) fn start(outside: IpAddr, lifetime: Option<Duration>) -> io::Result<Arc<Self>> {
        let nat = Arc::new(Self(Mutex::new(Mapping::new(outside)?)));
        if let Some(lifetime) = lifetime {
            let nat = nat.clone();
            thread::Builder::new().name("lab-nat".to_owned()).spawn(move || -> io::Result<()> {
                loop {
                    thread::sleep(lifetime);
                    mem::replace(&mut *nat.0.lock(), Mapping::new(outside)?).outside.close();
                }
            })?;
        }
        Ok(nat)
    }

    fn mapping(&self) -> Arc<Mapping> {
        self.0.lock().clone()
    }
}

impl Wire for Nat {
    fn send(&self, peer: u16, address: SocketAddr, run: &[u8], segment_bytes: usize) -> io::Result<()> {
        let mapping = self.mapping();
        mapping.contacted.lock().insert(address);
        mapping.outside.send(peer, address, run, segment_bytes)
    }

    fn receive(&self, each: &mut dyn FnMut(&[Arrival])) -> io::Result<()> {
        let mapping = self.mapping();
        mapping.outside.receive(&mut |arrivals| {
            let is_expected = |(source, _): &Arrival| mapping.contacted.lock().contains(source);
            each(&Vec::from_iter(arrivals.iter().copied().filter(is_expected)));
        })
    }

    fn prefer(&self, addresses: Vec<SocketAddr>) {
        self.mapping().outside.prefer(addresses);
    }

    fn is_crowded(&self) -> bool {
        self.mapping().outside.is_crowded()
    }

    fn would_clog(&self, peer: u16, validators: usize, address: SocketAddr) -> bool {
        self.mapping().outside.would_clog(peer, validators, address)
    }

    fn close(&self) {
        self.mapping().outside.close();
    }
}
