//! A local chain of real processes.

mod children;
mod folder;
mod welcome;

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use clap::value_parser;
use tidewater_api::{Membership, Status};
use tidewater_archive::check_retention;
use tidewater_chain::{Chain, MAX_BLOCK_LIMIT, MAX_VALIDATORS, MIN_BLOCK_LIMIT};
use tidewater_client::{Client, Endpoint};
use tidewater_node::{Config, Confirmation};

use self::children::{Children, obituary};
use self::folder::{Folder, anchors_of, remove_anchors};
use crate::console;
use crate::output::{Output, note, program, quote, spinner};
use crate::signals::interruption;

/// How long the validators have to become healthy.
const START_LIMIT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONFIRM_INTERVAL: Duration = Duration::from_secs(1);

/// Start a chain on this machine, make a first transfer, and keep running
///
/// Each validator is its own process, with its own ports and disk, and so is one follower. SIGINT or SIGTERM stops them all. Started again
/// on the same folder, it carries on the same chain. It gives `tidewater confirm` to any of them that waits for it, so
/// do not restore a backup into it.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewater devnet\n  tidewater devnet --validators 7 --dir second --api-port 8800"
)]
pub(crate) struct Devnet {
    /// How many validators a new chain has [default: 4]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=MAX_VALIDATORS as i64))]
    validators: Option<u16>,
    /// Where the chain's keys, logs and blocks are kept
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    /// Validator k serves HTTP on PORT + k, and the follower on the next. A new chain takes the validators' numbers for UDP too
    #[arg(long, value_name = "PORT", default_value_t = 8700, value_parser = value_parser!(u16).range(1..))]
    api_port: u16,
    /// How many of the latest blocks each validator keeps whole [default: all that the disk has room for]
    #[arg(long, value_name = "N")]
    retain_blocks: Option<u64>,
    /// The most transfers that a block of a new chain may hold [default: 24000]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(MIN_BLOCK_LIMIT as i64..=MAX_BLOCK_LIMIT as i64))]
    block_transfers: Option<u32>,
    #[command(flatten)]
    money: crate::money::FirstRules,
}

impl Devnet {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        console::detach()?;
        // Listening first means that a signal cannot leave the folder half made.
        let interrupted = interruption()?;
        let folder = Folder::lock(self.dir, self.api_port)?;
        let chain = folder.open(
            self.validators,
            self.block_transfers,
            self.money.settings(false, crate::money::default_max_accounts(0))?,
        )?;
        if let Some(blocks) = self.retain_blocks {
            check_retention(chain.rules(0).replay_window, blocks).map_err(anyhow::Error::msg)?;
        }
        let count = chain.genesis_committee().size() as u16;
        let follower = folder.follower_address(count)?;
        let members = members(&folder, &chain, count)?;
        let mut children = Children::start(&folder, count, &members, follower, self.retain_blocks)?;
        confirm_disks(&folder, count)?;
        let anchors = anchors_of(&chain);
        let outcome = tokio::select! {
            () = interrupted => Ok(()),
            failure = serve(out, &folder, chain, &members, follower, &mut children) => failure,
        };
        children.stop().await;
        remove_anchors(&anchors);
        outcome
    }
}

/// Those of its validators that no proposal has removed, or all if none is left.
fn members(folder: &Folder, chain: &Chain, count: u16) -> Result<Vec<u16>> {
    for validator in 0..count {
        // If its folder is damaged, the validator will say so.
        let _ = tidewater_store::read_epochs(&Config::load(folder.config(validator))?.data_dir, chain);
    }
    let members = Vec::from_iter((0..count).filter(|&it| chain.latest_epoch().committee.contains(it)));
    Ok(if members.is_empty() { Vec::from_iter(0..count) } else { members })
}

/// Returns only with an error. A validator that dies is fatal during the start; later it is an experiment.
async fn serve(
    out: Output,
    folder: &Folder,
    chain: Chain,
    members: &[u16],
    follower: SocketAddr,
    children: &mut Children,
) -> Result<()> {
    let (count, pids) = (chain.genesis_committee().size() as u16, children.pids());
    let addresses = (0..count).map(|validator| folder.address(validator)).chain([follower]);
    let endpoints =
        addresses.map(|address| address.to_string().parse()).collect::<Result<Vec<Endpoint>, _>>()?;
    let client = Client::new(Arc::new(chain), endpoints[..count.into()].to_vec());
    let start = async {
        tokio::time::timeout(START_LIMIT, wait_until_healthy(&endpoints)).await.ok().with_context(|| {
            format!("the nodes did not become healthy; see their logs, such as {}", folder.log(0).display())
        })?;
        welcome::run(out, folder, &client, follower, &pids).await
    };
    tokio::select! {
        started = start => started?,
        Some((node, status)) = children.next_exit() => return Err(anyhow!(obituary(folder, node, status))),
    }
    while let Some((node, status)) = children.next_exit().await {
        // Options and their values take turns after the subcommand, and `quote` would make a path of an option.
        let word = |(place, it): (usize, OsString)| {
            if place % 2 == 1 { it.display().to_string() } else { quote(it.as_ref()) }
        };
        let arguments: Vec<_> = node.arguments(folder, members).into_iter().enumerate().map(word).collect();
        note(&obituary(folder, node, status));
        note(&format!("To start it again: {} {}", program(), arguments.join(" ")));
    }
    bail!("every validator has stopped; run this command again to carry on the chain")
}

/// Plays the operator from now on, also of validators that are started again by hand. Each has a thread, for one that is
/// frozen is slow to answer.
fn confirm_disks(folder: &Folder, count: u16) -> Result<()> {
    for validator in 0..count {
        let data_dir = Config::load(folder.config(validator))?.data_dir;
        thread::Builder::new().spawn(move || {
            loop {
                thread::sleep(CONFIRM_INTERVAL);
                if matches!(tidewater_node::confirm(&data_dir), Ok(Confirmation::Taken)) {
                    note(&format!(
                        "Validator {validator} has no anchor, as after a stop or a reboot, so its disk has been confirmed."
                    ));
                }
            }
        })?;
    }
    Ok(())
}

/// The follower is the last of the `nodes`.
async fn wait_until_healthy(nodes: &[Endpoint]) {
    let _spinner = spinner("Starting");
    let mut any_has_left = false;
    // One that a proposal has removed will never be healthy again. Nor may the follower, whose source it is.
    let mut is_ready = |status: Status| {
        let has_left = status.membership.is_some_and(Membership::has_left);
        any_has_left |= has_left;
        status.healthy && status.height > 0 || has_left || any_has_left && status.validator.is_none()
    };
    for node in nodes {
        while !node.status().await.is_ok_and(&mut is_ready) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
