//! What a load balancer's check sees.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;

use crate::common::{Folder, eventually, free_ports, signal};

fn status(port: u16, method: &str, headers: &str) -> u16 {
    let (mut connection, mut answer) = (TcpStream::connect(("127.0.0.1", port)).unwrap(), String::new());
    write!(connection, "{method} /health HTTP/1.0\r\n{headers}\r\n").unwrap();
    connection.read_to_string(&mut answer).unwrap();
    answer.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn health_passes_by_no_method_on_an_unhealthy_validator_or_follower() {
    const PREFLIGHT: &str = "Origin: https://shop.example\r\nAccess-Control-Request-Method: GET\r\n";
    let checks = [("GET", ""), ("HEAD", ""), ("OPTIONS", ""), ("OPTIONS", PREFLIGHT)];
    let (folder, port) = (Folder::new(), free_ports(3));
    let (_devnet, ready) = folder.devnet(2, port);
    let nodes = [port, port + 2];
    for node in nodes {
        eventually("all pass", || {
            checks.iter().all(|(method, headers)| status(node, method, headers) == 200)
        });
    }

    let other = ready["pids"][1].as_u64().unwrap();
    signal(other, Signal::STOP);
    let seen = nodes.map(|node| {
        eventually("it is unhealthy", || status(node, "GET", "") == 503);
        checks.map(|(method, headers)| status(node, method, headers))
    });
    signal(other, Signal::CONT);
    assert_eq!(seen, [[503; 4]; 2]);
}
