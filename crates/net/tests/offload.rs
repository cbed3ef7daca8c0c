//! A platform that takes a run of datagrams for segmentation offload with no error, and then loses it.

mod common;

use std::{
    io,
    net::SocketAddr,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use tidewater_net::{Arrival, Network, Priority, Recipients, UdpWire, Wire};

/// The path is as narrow as a link allows, and that alone must not cost it the offload.
const LONGEST_DATAGRAM: usize = 743;
const MESSAGE_BYTES: usize = 700;
const SEALED_MESSAGE_BYTES: usize = 731;

struct Platform {
    wire: UdpWire,
    /// It loses the runs of more datagrams than this.
    longest_run: AtomicUsize,
    /// How many runs of messages it has carried.
    runs: AtomicUsize,
}

impl Wire for Platform {
    fn send(&self, peer: u16, address: SocketAddr, run: &[u8], segment_bytes: usize) -> io::Result<()> {
        if segment_bytes > LONGEST_DATAGRAM
            || run.len().div_ceil(segment_bytes) > self.longest_run.load(SeqCst)
        {
            return Ok(());
        }
        let is_of_messages = segment_bytes == SEALED_MESSAGE_BYTES;
        self.runs.fetch_add(usize::from(is_of_messages && run.len() > 2 * segment_bytes), SeqCst);
        self.wire.send(peer, address, run, segment_bytes)
    }

    fn receive(&self, each: &mut dyn FnMut(&[Arrival])) -> io::Result<()> {
        self.wire.receive(each)
    }

    fn prefer(&self, _: Vec<SocketAddr>) {}

    fn would_clog(&self, _: u16, _: usize, _: SocketAddr) -> bool {
        false
    }

    fn close(&self) {
        self.wire.close();
    }
}

#[test]
fn a_path_that_loses_offloaded_runs_gets_lone_datagrams_until_it_is_mended() {
    gets_lone_datagrams_until_it_is_mended(1);
}

#[test]
fn a_path_that_loses_only_runs_of_three_or_more_gets_lone_datagrams() {
    gets_lone_datagrams_until_it_is_mended(2);
}

#[test]
fn a_path_that_loses_only_the_longest_runs_gets_lone_datagrams() {
    gets_lone_datagrams_until_it_is_mended(9);
}

fn gets_lone_datagrams_until_it_is_mended(longest_run: usize) {
    let platforms = [longest_run, usize::MAX].map(|longest_run| {
        let wire = UdpWire::bind(([127, 0, 0, 1], 0).into()).unwrap();
        Arc::new(Platform { wire, longest_run: longest_run.into(), runs: 0.into() })
    });
    let addresses = platforms.each_ref().map(|it| it.wire.local_addr().unwrap());
    let (sender, inbox) = mpsc::channel();
    let nodes = [0, 1].map(|me| {
        let sender = sender.clone();
        let deliver = move |batch: Vec<_>| batch.into_iter().for_each(|message| _ = sender.send(message));
        Network::start(common::config(me, &addresses), platforms[me].clone(), deliver).unwrap()
    });
    let send_until = |what: &str, is_done: &dyn Fn() -> bool| {
        let began = Instant::now();
        while !is_done() {
            assert!(began.elapsed() < Duration::from_secs(60), "never happened: {what}");
            nodes[0].send(Recipients::One(1), Priority::Urgent, vec![vec![7; MESSAGE_BYTES].into(); 10]);
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    send_until("a message arrives", &|| inbox.try_recv().is_ok());
    platforms[0].longest_run.store(usize::MAX, SeqCst);
    send_until("runs are offloaded again", &|| platforms[0].runs.load(SeqCst) > 0);
}
