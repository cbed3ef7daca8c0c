//! A client that looks up old transfers, each of which makes its victim read a whole block.

use std::cell::{Cell, RefCell};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::{join, join_all};
use rand::seq::IndexedRandom;
use tidewater_api::FinalBlock;
use tidewater_chain::Hash;
use tidewater_scenario::clock::{Micros, until};
use tokio::time::{sleep, timeout};

const CONNECTIONS: usize = 64;
/// Many more than the archive keeps in memory.
const BLOCKS: usize = 32;
const PAUSE: Duration = Duration::from_millis(100);

/// Returns how many bytes of paths were sent.
pub(super) fn flood(victim: SocketAddr, chain_id: Hash, end_us: Micros) -> io::Result<usize> {
    let client = reqwest::Client::builder().no_proxy().build().map_err(io::Error::other)?;
    let get = async |path: &str| {
        client.get(format!("http://{victim}{path}")).send().await?.error_for_status()?.bytes().await
    };
    let (paths, sent) = (RefCell::new(Vec::new()), Cell::new(0));
    let collect = async {
        let mut height = 1;
        while paths.borrow().len() < BLOCKS {
            let answer = get(&format!("/v1/blocks/{height}")).await.ok();
            let Some(block) = answer.and_then(|json| serde_json::from_slice::<FinalBlock>(&json).ok()) else {
                sleep(PAUSE).await;
                continue;
            };
            let id = block.transfers.iter().flatten().next().map(|transfer| transfer.id(&chain_id));
            paths.borrow_mut().extend(id.map(|id| format!("/v1/transfers/{id}")));
            height += 1;
        }
    };
    let look_up = async || {
        loop {
            let path = paths.borrow().choose(&mut rand::rng()).cloned();
            match path {
                Some(path) if get(&path).await.is_ok() => sent.set(sent.get() + path.len()),
                _ => sleep(PAUSE).await,
            }
        }
    };
    let flood = join(collect, join_all((0..CONNECTIONS).map(|_| look_up())));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async { timeout(until(end_us), flood).await.ok() });
    if paths.borrow().len() < BLOCKS {
        return Err(io::Error::other("too few blocks had transfers to look up"));
    }
    Ok(sent.get())
}
