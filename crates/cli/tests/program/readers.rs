//! A watch or a statement gets on behind a balancer, a limit on requests, or a slow line.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use serde_json::json;

use crate::common::eventually;
use crate::delivery::Shop;

/// A proxy's `--api`. `answer` sees each request's first line, and may write the answer in the follower's place.
fn proxy(shop: &Shop, answer: impl Fn(&str, &TcpStream) -> bool + Send + Sync + 'static) -> String {
    let (listener, answer, follower) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer), shop.follower);
    let api = format!("--api {}", listener.local_addr().unwrap());
    let serve = move |client: TcpStream| -> io::Result<()> {
        let (mut request, mut line) = (BufReader::new(client.try_clone()?), String::new());
        request.read_line(&mut line)?;
        if answer(&line, &client) {
            client.shutdown(Shutdown::Write)?;
            return io::copy(&mut request, &mut io::sink()).map(drop);
        }
        let mut server = TcpStream::connect(("127.0.0.1", follower))?;
        write!(server, "{line}Connection: close\r\n")?;
        let mut response = server.try_clone()?;
        thread::spawn(move || io::copy(&mut request, &mut server));
        io::copy(&mut response, &mut &client)?;
        client.shutdown(Shutdown::Write)
    };
    thread::spawn(move || {
        for (client, serve) in listener.incoming().flatten().zip(std::iter::repeat(serve)) {
            thread::spawn(move || serve(client));
        }
    });
    api
}

fn say(mut client: &TcpStream, status: u16, body: impl std::fmt::Display) -> bool {
    drop(write!(
        client,
        "HTTP/1.1 {status} -\r\nConnection: close\r\nContent-Type: application/json\r\n\r\n{body}"
    ));
    true
}

fn refuse(client: &TcpStream, code: tidewater_api::Code) -> bool {
    say(client, code.status(), json!(tidewater_api::Problem::from(code)))
}

fn get(port: u16, path: &str) -> serde_json::Value {
    let mut server = TcpStream::connect(("127.0.0.1", port)).unwrap();
    write!(server, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    serde_json::from_str(io::read_to_string(server).unwrap().split_once("\r\n\r\n").unwrap().1).unwrap()
}

fn await_height(shop: &Shop, height: u64) {
    eventually("the chain is long", || get(shop.follower, "/v1/status")["height"].as_u64() >= Some(height));
}

#[test]
fn a_watch_gets_on_behind_a_round_robin_balancer_of_three() {
    let (shop, turns, holders) = (Shop::new(), AtomicUsize::new(0), AtomicUsize::new(0));
    let api = proxy(&shop, move |request, client| {
        request.contains("/v1/watchlists") && {
            let node = 1 << (turns.fetch_add(1, SeqCst) % 3);
            holders.fetch_or(if request.starts_with("POST") { node } else { 0 }, SeqCst);
            holders.load(SeqCst) & node == 0 && refuse(client, tidewater_api::Code::NotFound)
        }
    });
    let _watch = shop.watch(&api);
    eventually("the payment comes", || shop.folder.read("seen").contains(" 1001 "));
}

#[test]
fn a_watch_leaves_a_follower_at_which_it_does_not_catch_up() {
    let shop = Shop::new();
    await_height(&shop, 30);
    shop.pay(2002);
    let (port, given) = (shop.follower, Arc::new(AtomicUsize::new(0)));
    let counted = given.clone();
    let slow = proxy(&shop, move |request, mut client| {
        request.contains("/transfers/stream")
            && say(client, 200, "")
            && {
                for height in 1..30 {
                    let block = get(port, &format!("/v1/blocks/{height}"))["proof"].take();
                    let page = json!({ "block": block, "transfers": [], "next": format!("{}.0", height + 1), "more": true });
                    if writeln!(client, "{page}").is_err() {
                        break;
                    }
                    counted.store(height, SeqCst);
                    thread::sleep(Duration::from_millis(600));
                }
                true
            }
    });
    let _watch = shop.watch(&format!("{slow},127.0.0.1:{port}"));
    eventually("the payment comes", || shop.folder.read("seen").contains(" 2002 "));
    assert!(given.load(SeqCst) < 29, "it stayed until the slow follower's stream ended");
}

#[test]
fn a_statement_by_date_is_found_from_afar_after_many_restarts_of_the_follower() {
    let shop = Shop::new();
    await_height(&shop, 30);
    shop.pay(2002);
    let statement = |options: &str| shop.folder.ok(&format!("statement {} --csv {options}", shop.address));
    let last = statement(&format!("--newest 1 {}", shop.api));
    // An index of release 0.2.0 has each start as a leap of the time.
    let api = proxy(&shop, |request, client| {
        request.contains("/v1/leaps") && {
            thread::sleep(Duration::from_millis(500));
            say(client, 200, json!({ "heights": Vec::from_iter(1..30), "through": 1_000_000 }))
        }
    });
    let date = last.lines().nth(1).unwrap().split(',').nth(2).unwrap();
    assert_eq!(statement(&format!("--since {date} {api}")), last);
}

#[test]
fn a_statement_waits_out_a_limit_on_requests() {
    let (shop, pages) = (Shop::new(), [0, 0].map(AtomicUsize::new));
    let api = proxy(&shop, move |request, client| {
        request.contains("/v1/accounts/")
            && pages[usize::from(request.contains("/transfers?"))].fetch_add(1, SeqCst) < 2
            && refuse(client, tidewater_api::Code::Busy)
    });
    assert!(shop.folder.ok(&format!("statement {} {api}", shop.address)).contains("+1001 "));
}
