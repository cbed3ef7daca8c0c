//! What full blocks cost a follower: first as fast as it can take them, and then one every 400 ms, while a client
//! watches a tenth of the accounts.
//!
//! The follower is a process of its own, held to two cores. Its sources are stand-ins in this one, so that no validator
//! competes with it. The certificates are real. The transfers are not signed, for a follower does not check that.
//!
//! `cargo bench -p tidewater-follower -- [CORES]`, where CORES is as `taskset` takes it, 0,1 by default.

#[allow(dead_code, reason = "only the tests lie")]
#[path = "../tests/following/fake.rs"]
mod fake;

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::Result;
use rand::Rng;
use tidewater_api::{Event, FinalBlock, MAX_WATCHED, Position, Watchlist};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Accounts, Address, Allocation, Chain, DEFAULT_BLOCK_LIMIT, Genesis, Hash, Header, Height, Payment,
    Reference, Signature, Transfer,
};
use tidewater_client::{Client, Endpoint};
use tidewater_follower::Config;
use tokio::process::Command;

use crate::fake::{Conduct, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS: u64 = 10_000_000;
const OLD_BLOCKS: Height = 200;
const LIVE_BLOCKS: Height = 200;
const API: &str = "127.0.0.1:18700";

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).filter(|it| it != "--bench").collect();
    match &arguments[..] {
        [dir, sources] => follow(dir.as_ref(), sources),
        cores => {
            tokio::runtime::Runtime::new()?.block_on(measure(cores.first().map_or("0,1", String::as_str)))
        }
    }
}

fn follow(dir: &Path, sources: &str) -> Result<()> {
    let config = Config {
        chain: Chain::from_json(&fs::read(dir.join("genesis.json"))?)?.into(),
        accounts: dir.join("accounts.bin"),
        data_dir: dir.join("data"),
        from_snapshot: false,
        trusted_hash: None,
        retain_blocks: None,
        api: API.parse()?,
        sources: sources.split(',').map(str::parse).collect::<Result<_, _>>()?,
    };
    tidewater_follower::run(|| Ok(config))
}

fn address(number: u64) -> Address {
    Address(Hash::of(&[&number.to_le_bytes()]).0)
}

/// Writes a genesis into `dir`, and makes full blocks among accounts at random, which is the worst for the index.
fn invent(dir: &Path) -> Result<(Arc<World>, Vec<FinalBlock>)> {
    let allocations: Vec<_> =
        (0..ACCOUNTS).map(|n| Allocation { address: address(n), balance: 200 }).collect();
    let bytes = allocations.iter().flat_map(|it| it.address.0.into_iter().chain(it.balance.to_le_bytes()));
    fs::write(dir.join("accounts.bin"), bytes.collect::<Vec<_>>())?;
    let accounts = Accounts::of(allocations.iter().copied())?;
    let genesis = Genesis { accounts, ..TestChain::new(&[1; 5]).chain.genesis().clone() };
    fs::write(dir.join("genesis.json"), serde_json::to_vec(&genesis)?)?;
    let world = World::new(TestChain { chain: Chain::reopen(genesis)?.into(), allocations: Vec::new() });

    let (mut blocks, mut parent, mut rng) = (Vec::new(), Header::GENESIS, rand::rng());
    for height in 1..=OLD_BLOCKS + LIVE_BLOCKS {
        let pay = |_| {
            let [sender, receiver] =
                [(); 2].map(|()| allocations[rng.random_range(0..allocations.len())].address);
            let payment = Payment {
                sender,
                receiver,
                amount: 1,
                reference: Reference(rng.random()),
                expires: height + 150,
            };
            Transfer { payment, signature: Signature(rng.random()) }
        };
        let block = world.seal(&parent, (0..DEFAULT_BLOCK_LIMIT).map(pay).collect(), &[0, 1, 2, 3]);
        parent = block.proof.header;
        blocks.push(block);
    }
    Ok((world, blocks))
}

async fn measure(cores: &str) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (world, mut blocks) = invent(dir.path())?;
    let live = blocks.split_off(OLD_BLOCKS as usize);
    let sources =
        [world.serve(Conduct::Honest).await, world.serve(Conduct::Honest).await].map(|it| it.to_string());
    let mut command = Command::new("taskset");
    command.args(["-c", cores]).arg(env::current_exe()?).arg(dir.path()).arg(sources.join(","));
    let follower = command.stdin(Stdio::null()).kill_on_drop(true).spawn()?;
    let (api, process) = (API.parse::<Endpoint>()?, format!("/proc/{}", follower.id().unwrap_or(0)));
    let client = Client::new(world.test.chain.clone(), vec![api.clone()]);
    let indexed = async |height| {
        let last = Position::start_of(height);
        while !client.statement(&address(0), last).await.is_ok_and(|page| page.next.height > height) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };

    indexed(0).await;
    let (began, used) = (Instant::now(), processor_seconds(&process)?);
    world.blocks.send_replace(blocks);
    indexed(OLD_BLOCKS).await;
    let (seconds, busy) = (began.elapsed().as_secs_f64(), processor_seconds(&process)? - used);
    println!(
        "catching up: {:.1} full blocks a second, on {:.2} cores",
        OLD_BLOCKS as f64 / seconds,
        busy / seconds
    );

    let list = Watchlist::new((0..MAX_WATCHED as u64).map(address).collect())?;
    let (began, mut pages) = (Instant::now(), client.watch(list.into(), Position::start_of(OLD_BLOCKS)));
    while pages.next().await?.next.height <= OLD_BLOCKS {}
    println!("watching a million addresses: the first block's payments after {:?}", began.elapsed());

    let (began, used) = (Instant::now(), processor_seconds(&process)?);
    let (mut events, mut lags, mut watch_lags) = (api.events().await?, Vec::new(), Vec::new());
    for (block, number) in live.into_iter().zip(0..) {
        let due = began + world.test.chain.slot_time() * number;
        tokio::time::sleep_until(due.into()).await;
        let header = block.proof.header;
        world.blocks.send_modify(|blocks| blocks.push(block));
        assert!(matches!(events.next().await?, Some(Event::Final { header: seen, .. }) if seen == header));
        lags.push(due.elapsed().as_millis());
        let had = Instant::now();
        while pages.next().await?.next.height <= header.height {}
        watch_lags.push(had.elapsed().as_millis());
    }
    indexed(OLD_BLOCKS + LIVE_BLOCKS).await;
    let cores = (processor_seconds(&process)? - used) / began.elapsed().as_secs_f64();
    let [[p50, p99, most], watched] = [lags, watch_lags].map(|mut lags| {
        lags.sort_unstable();
        [50, 99, 100].map(|percent| lags[(lags.len() - 1) * percent / 100])
    });
    println!(
        "live: {cores:.2} cores; from a block's due time to its receipts {p50} / {p99} / {most} ms (p50, p99, most)"
    );
    println!("from there to the last of its watched payments, checked: {watched:?} ms");
    let status = fs::read_to_string(format!("{process}/status"))?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    check_statement(&world, &client).await
}

/// A sender of the last block, against every block.
async fn check_statement(world: &World, client: &Client) -> Result<()> {
    let transfers = |height| world.block(height).and_then(|block| block.transfers).unwrap_or_default();
    let account = transfers(world.height())[0].payment.sender;
    let is_its = |it: &Transfer| it.payment.sender == account || it.payment.receiver == account;
    let truth: Vec<_> = (1..=world.height()).flat_map(transfers).filter(is_its).collect();
    let page = client.statement(&account, Position::default()).await?;
    assert_eq!(page.transfers.iter().map(|it| it.transfer).collect::<Vec<_>>(), truth);
    Ok(())
}

/// Fields 14 and 15 of proc_pid_stat(5), in hundredths.
fn processor_seconds(process: &str) -> Result<f64> {
    let stat = fs::read_to_string(format!("{process}/stat"))?;
    Ok(stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
}
