//! After the drain: the whole chain once, and enough from every honest validator to compare it with.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures_util::{StreamExt, stream};
use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_api::{BINARY, FinalBlock};
use tidewater_chain::{Address, Height, ValidatorId};
use tidewater_report::record::{BLOCKS_SUFFIX, BlockEntry, EntryFile, Happening, Purpose};
use tidewater_scenario::clock::{Micros, SECOND, now_us};
use tidewater_scenario::plan::accounts;
use tidewater_scenario::seed;
use tokio::time::sleep;

use super::Context;

const MAX_AUDITED: usize = 40;
const CHANCES: usize = 3;
const BALANCES_PER_VALIDATOR: usize = 24;
const OLD_BLOCKS_PER_VALIDATOR: u64 = 8;
const OLD_RECEIPTS_PER_VALIDATOR: usize = 6;
/// Far validators take a third of a second to answer, and there are thousands of questions.
const REQUESTS_AT_ONCE: usize = 8 * MAX_AUDITED;
const BLOCKS_AT_ONCE: usize = 48;
const BLOCK_PATIENCE: Duration = Duration::from_secs(30);
/// How long a validator gets to catch up, or to fetch a damaged block again, before its answer stands.
const GRACE_US: Micros = 30 * SECOND;
const RETRY_AFTER: Duration = Duration::from_millis(200);

pub(super) async fn audit(context: &Arc<Context>, out: &Path) -> Result<()> {
    let mut rng = seed::rng(context.plan.scenario.seed, "audit", 0);
    let (audited, restarted) = running(context, &mut rng).await;
    let mut questions = Vec::new();
    for &validator in &audited {
        let paths = addresses(context, &mut rng).into_iter().map(|address| format!("/v1/accounts/{address}"));
        questions.extend(
            paths
                .chain(["/v1/evidence", "/v1/epochs", "/v1/status"].map(String::from))
                .map(|path| (validator, path)),
        );
    }
    ask_all(context, questions).await;
    // A block later, no answer in the record can be about a height beyond the tip.
    sleep(2 * context.chain.slot_time()).await;
    let heights = stream::iter(&audited).map(|id| context.api.status(*id)).buffered(REQUESTS_AT_ONCE);
    let tip = heights.fold(0, async |tip, status| status.map_or(tip, |status| status.height.max(tip))).await;
    let grace_us = now_us() + GRACE_US;
    stream::iter(&audited).for_each_concurrent(None, |id| wait_for(context, *id, tip, grace_us)).await;

    let in_turn =
        |height: Height| (height, audited.iter().cycle().skip(height as usize).take(3).copied().collect());
    save_blocks(context, &out.join(format!("chain{BLOCKS_SUFFIX}")), (1..=tip).map(in_turn).collect())
        .await?;
    let step = tip.div_ceil(OLD_BLOCKS_PER_VALIDATOR).max(1);
    let mut old = Vec::new();
    for &validator in &restarted {
        old.extend(
            (rng.random_range(1..=step)..=tip).step_by(step as usize).map(|height| (height, vec![validator])),
        );
    }
    save_blocks(context, &out.join(format!("restarted{BLOCKS_SUFFIX}")), old).await?;
    let header = |height| audited.iter().map(move |id| (*id, format!("/v1/blocks/{height}?transfers=false")));
    ask_all(context, (1..=tip).flat_map(header).collect()).await;
    if context.plan.scenario.retain_blocks < tip {
        audit_old_receipts(context, &audited, &mut rng).await;
    }
    context.log.note(Happening::Audited { tip_height: tip });
    Ok(())
}

/// Asks after transfers whose blocks may have been dropped, with their expiry and without.
async fn audit_old_receipts(context: &Context, audited: &[ValidatorId], rng: &mut impl Rng) {
    let mut paths = |&validator: &ValidatorId| {
        let recalled = (0..OLD_RECEIPTS_PER_VALIDATOR).filter_map(|_| context.recall(rng));
        (validator, Vec::from_iter(recalled.map(|transfer| context.path_of(&transfer))))
    };
    let ask = async |(validator, paths): (ValidatorId, Vec<String>)| {
        for path in paths {
            let _ = get_patiently(context, validator, &path).await;
            let without = path.split('?').next().unwrap_or_default().to_owned();
            ask_all(context, vec![(validator, path), (validator, without)]).await;
        }
    };
    stream::iter(Vec::from_iter(audited.iter().map(&mut paths))).for_each_concurrent(None, ask).await;
}

/// The honest validators to audit, and those of them that were restarted.
async fn running(context: &Context, rng: &mut impl Rng) -> (Vec<ValidatorId>, Vec<ValidatorId>) {
    let (plan, restarted) = (&context.plan, context.restarted.lock().clone());
    let mut honest: Vec<_> =
        plan.nodes().filter(|id| plan.is_honest(*id) && context.is_in_office(*id)).collect();
    honest.shuffle(rng);
    let most = if plan.scenario.audit_all { honest.len() } else { MAX_AUDITED };
    let (back, steady): (Vec<_>, Vec<_>) = honest.into_iter().partition(|id| restarted.contains(id));
    let answering = async |ids: Vec<ValidatorId>| {
        let asked = stream::iter(ids).map(async |id| answers(context, id).await.then_some(id));
        asked.buffered(MAX_AUDITED).filter_map(async |id| id).take(most).collect::<Vec<_>>().await
    };
    let (back, mut audited) = (answering(back).await, answering(steady).await);
    audited.truncate(most - back.len().min(most / 2));
    audited.extend(back.iter().take(most - audited.len()));
    (audited, back)
}

/// A slow validator gets a few chances, and the record shows each.
async fn answers(context: &Context, validator: ValidatorId) -> bool {
    for _ in 0..CHANCES {
        if context.ask(Purpose::Audit, validator, "/v1/status".to_owned()).await.0 != 0 {
            return true;
        }
    }
    false
}

/// Busy receivers, some senders, accounts that probes tried to overspend, the fee account and the issuer.
fn addresses(context: &Context, rng: &mut impl Rng) -> Vec<Address> {
    let scenario = &context.plan.scenario;
    let probed = accounts::SPARE.min(scenario.load_seconds() as u64 + 1);
    let address = |turn| match (turn % 3, context.recall(rng)) {
        (0, _) => accounts::key(scenario.seed, scenario.accounts + rng.random_range(0..probed)).address(),
        (1, Some(transfer)) => transfer.payment.sender,
        _ => context.population.receiver(rng),
    };
    (0..BALANCES_PER_VALIDATOR)
        .map(address)
        .chain(accounts::fee_account(scenario))
        .chain(accounts::issuer(scenario))
        .collect()
}

async fn ask_all(context: &Context, questions: Vec<(ValidatorId, String)>) {
    let ask = async |(validator, path)| insist(context, validator, path).await;
    stream::iter(questions).for_each_concurrent(REQUESTS_AT_ONCE, ask).await;
}

/// Asks until the validator is not busy, or its grace is over. The record shows each answer, and so how long that lasted.
async fn insist(context: &Context, validator: ValidatorId, path: String) {
    let grace_us = now_us() + GRACE_US;
    while context.ask(Purpose::Audit, validator, path.clone()).await.1["code"] == "busy"
        && now_us() < grace_us
    {
        sleep(RETRY_AFTER).await;
    }
}

async fn wait_for(context: &Context, validator: ValidatorId, tip: Height, until_us: Micros) {
    let there = |status: tidewater_api::Status| status.height >= tip && status.serving;
    while now_us() < until_us && !context.api.status(validator).await.is_some_and(there) {
        sleep(RETRY_AFTER).await;
    }
}

/// Saves each height from the first of its validators that returns it.
async fn save_blocks(context: &Context, path: &Path, wanted: Vec<(Height, Vec<ValidatorId>)>) -> Result<()> {
    let mut file = EntryFile::create(path)?;
    let fetch_one = async |(height, validators): (Height, Vec<ValidatorId>)| {
        for validator in validators {
            match fetch(context, validator, height).await {
                Ok(block) => return Some(block),
                Err(_) => insist(context, validator, format!("/v1/blocks/{height}")).await,
            }
        }
        None
    };
    let mut blocks = stream::iter(wanted).map(fetch_one).buffered(BLOCKS_AT_ONCE);
    while let Some(block) = blocks.next().await {
        block.iter().try_for_each(|block| file.append(&borsh::to_vec(block)?))?;
    }
    file.finish()
}

/// Asks until the validator is neither busy nor mending, or its grace is over. Nothing is recorded.
async fn get_patiently(context: &Context, validator: ValidatorId, path: &str) -> Result<reqwest::Response> {
    let grace_us = now_us() + GRACE_US / 6;
    loop {
        let request = context.api.get(validator, path).header("accept", BINARY).timeout(BLOCK_PATIENCE);
        let response = request.send().await?;
        if !matches!(response.status().as_u16(), 429 | 503) || now_us() > grace_us {
            return Ok(response.error_for_status()?);
        }
        sleep(RETRY_AFTER).await;
    }
}

pub(super) async fn fetch_block(
    context: &Context,
    validator: ValidatorId,
    height: Height,
) -> Result<FinalBlock> {
    let response = get_patiently(context, validator, &format!("/v1/blocks/{height}")).await?;
    Ok(FinalBlock::read_frame(&response.bytes().await?)?.context("cut short")?.0)
}

async fn fetch(context: &Context, validator: ValidatorId, height: Height) -> Result<BlockEntry> {
    let FinalBlock { proof, transfers } = fetch_block(context, validator, height).await?;
    let (proof, transfers) = (serde_json::to_string(&proof)?, transfers.unwrap_or_default());
    Ok(BlockEntry { at_us: now_us(), validator, height, proof, transfers })
}
