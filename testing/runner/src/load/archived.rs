//! Times how long blocks that a validator has dropped take to come back, while the load runs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidewater_api::FinalBlock;
use tidewater_chain::{AsOf, Batch, Block, Body, Chain, Height, ValidatorId};
use tidewater_report::record::Happening;
use tidewater_scenario::clock::now_us;
use tidewater_scenario::seed;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Context, audit};

const PAUSE: Duration = Duration::from_secs(2);

/// Asks honest validators for one dropped block at a time, for ever. Half of them are full, if any such has been dropped.
pub(super) async fn read(context: Arc<Context>) {
    let (plan, mut rng) = (&context.plan, seed::rng(context.plan.scenario.seed, "archived", 0));
    let honest = Vec::from_iter(plan.ids().filter(|id| plan.is_honest(*id)));
    while let Some(&validator) = honest.choose(&mut rng) {
        sleep(PAUSE).await;
        let Some(whole @ 2..) = first_whole_height(&context, validator).await else { continue };
        let full = context.full_blocks.lock().range(..whole).copied().choose(&mut rng);
        let height = full.filter(|_| rng.random()).unwrap_or_else(|| rng.random_range(1..whole));
        let (sent_us, transfers) = (now_us(), fetch(&context, validator, height).await);
        context.log.note(Happening::Archived { sent_us, validator, height, transfers });
    }
}

async fn first_whole_height(context: &Context, validator: ValidatorId) -> Option<Height> {
    let metrics =
        context.api.get(validator, "/metrics").timeout(PAUSE).send().await.ok()?.text().await.ok()?;
    let gauge = metrics.lines().find_map(|line| line.strip_prefix("tidewater_first_whole_height "))?;
    gauge.parse().ok().map(|height: f64| height as Height)
}

/// How many transfers the block has, if it came and is right.
async fn fetch(context: &Arc<Context>, validator: ValidatorId, height: Height) -> Option<u32> {
    let (block, shared) = (audit::fetch_block(context, validator, height).await.ok()?, context.clone());
    let checked = spawn_blocking(move || check(&shared.chain, height, block)).await.ok()?;
    checked.inspect_err(|why| context.complain(validator, &format!("a false block {height}: {why}"))).ok()
}

fn check(chain: &Chain, height: Height, FinalBlock { proof, transfers }: FinalBlock) -> Result<u32> {
    proof.verify(&AsOf::genesis(chain))?;
    ensure!(proof.header.height == height, "it has another height");
    let body = Body::from(&Batch::new(&chain.id(), transfers.unwrap_or_default()));
    Block::join(&chain.id(), proof.header, body).context("these are not its transfers")?;
    Ok(proof.header.transfers)
}
