//! What clients read while the load runs: certificate events, sampled questions, and validators that are coming back.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tidewater_api::{FinalBlock, Status};
use tidewater_chain::ValidatorId;
use tidewater_report::record::{Happening, Purpose};
use tidewater_scenario::clock::{from_seconds, now_us, until};
use tidewater_scenario::fault::Fault;
use tidewater_scenario::plan::Plan;
use tidewater_scenario::seed;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Context;
use crate::http::{Lines, is_back};

const MIN_WATCHED: usize = 3;
const REWATCH_AFTER: Duration = Duration::from_millis(200);
const TRAILING_POLL: Duration = Duration::from_millis(400);
/// Over all hosts together.
const SAMPLES_PER_S: f64 = 30.0;
const STREAM_FOR: Duration = Duration::from_secs(3);
const STATEMENT_PAGES: usize = 3;
const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);
/// How many of the validators of one restart are followed, and how many that a sample found down.
const MAX_FOLLOWED: usize = 8;
/// All the validators of one restart are asked for their status, together no more often than this.
const ROLL_CALL_GAP: Duration = Duration::from_millis(2);
/// Slots are asked about from this far below the last final one to a little above it.
const RECENT_SLOTS: u64 = 16;
const COMING_SLOTS: u64 = 8;

/// The validators whose events are recorded: an honest one in each region, if possible one that no fault strikes.
pub(super) fn watched(plan: &Plan) -> Vec<ValidatorId> {
    let struck =
        |id: &ValidatorId| plan.faults.iter().filter(|timed| timed.fault.victims().contains(id)).count();
    let mut honest: Vec<_> = plan.ids().filter(|id| plan.is_honest(*id)).collect();
    honest.shuffle(&mut seed::rng(plan.scenario.seed, "watched", 0));
    honest.sort_by_cached_key(|id| (!plan.is_permanent(*id), struck(id)));
    let first_in = |region| honest.iter().copied().find(|id| plan.role(*id).region == region);
    let mut watched: Vec<_> = (0..plan.scenario.profile.regions.len()).filter_map(first_in).collect();
    honest.retain(|id| !watched.contains(id));
    watched.extend(honest.iter().take(MIN_WATCHED.saturating_sub(watched.len())));
    // Every committee must have one.
    for epoch in 0..=plan.changes.len() {
        if watched.iter().all(|id| plan.stake_in(epoch, *id) == 0) {
            watched.extend(plan.advisers(epoch).first());
        }
    }
    watched
}

/// Records a validator's status whenever it begins or ceases to trail, for it counts among the crashed meanwhile.
pub(super) async fn watch_trailing(context: Arc<Context>, validator: ValidatorId) {
    let mut trails = false;
    loop {
        sleep(TRAILING_POLL).await;
        if context.api.status(validator).await.is_some_and(|status| status.trailing != trails) {
            let (_, body) = context.ask(Purpose::Sample, validator, "/v1/status".to_owned()).await;
            trails = body["trailing"].as_bool().unwrap_or(trails);
        }
    }
}

/// Records a validator's events, for ever.
pub(super) async fn watch(context: Arc<Context>, validator: ValidatorId) {
    loop {
        let response = context.api.events(validator).send().await;
        if let Ok(response) = response.and_then(reqwest::Response::error_for_status) {
            context.log.note(Happening::Watch { validator });
            // The stream has no memory, so only the status can say what became final while it was closed.
            let (asker, mut asking) = (context.clone(), JoinSet::new());
            asking.spawn(async move { asker.ask(Purpose::Sample, validator, "/v1/status".to_owned()).await });
            // However it ends, there is nothing to do but to ask again.
            let _ = read_lines(Ok(response), |event: Value| {
                context.slot.fetch_max(event["header"]["slot"].as_u64().unwrap_or(0), Ordering::Relaxed);
                context.log.note(Happening::Event { validator, event });
            })
            .await;
            context.log.note(Happening::Unwatch { validator });
        }
        sleep(REWATCH_AFTER).await;
    }
}

async fn read_lines<T: DeserializeOwned>(
    response: reqwest::Result<reqwest::Response>,
    mut each: impl FnMut(T),
) -> Result<()> {
    let (mut response, mut lines) = (response?.error_for_status()?, Lines::default());
    while let Some(chunk) = response.chunk().await? {
        lines.feed(&chunk, |line| Ok(serde_json::from_slice(line).map(&mut each)?))?;
    }
    Ok(())
}

/// Follows the stream of final blocks, for ever, moving to another validator every few seconds. Each time it resumes
/// from some way back, so that the stream has to pass from stored blocks to live ones.
pub(super) async fn stream_blocks(context: Arc<Context>) {
    let mut rng = seed::rng(context.plan.scenario.seed, "stream", 0);
    loop {
        let validator = rng.random_range(context.plan.nodes());
        let from_height =
            context.height.load(Ordering::Relaxed).saturating_sub(rng.random_range(0..RECENT_SLOTS)).max(1);
        let (mut heights, mut hashes) = (Vec::new(), Vec::new());
        let request = context.api.get(validator, &format!("/v1/blocks?from={from_height}&transfers=false"));
        // It ends by its timeout, unless the validator fails first.
        let _ = read_lines(request.timeout(STREAM_FOR).send().await, |FinalBlock { proof, .. }| {
            heights.push(proof.header.height);
            hashes.push(proof.header.id(&context.chain.id()).hash);
        })
        .await;
        context.log.note(Happening::Stream { validator, from_height, heights, hashes });
        sleep(REWATCH_AFTER).await;
    }
}

/// Asks random validators random questions, for ever, and follows those that turn out to be down.
pub(super) async fn sample(context: Arc<Context>) {
    let mut rng = seed::rng(context.plan.scenario.seed, "sample", context.host as u64);
    let interval = Duration::from_secs_f64(context.load_hosts.len() as f64 / SAMPLES_PER_S);
    let (mut asking, mut following) = (JoinSet::new(), JoinSet::new());
    let mut followed = Vec::new();
    loop {
        let (validator, context) = (rng.random_range(context.plan.nodes()), context.clone());
        let path = questions(&context, &mut rng).choose(&mut rng).cloned().unwrap_or_default();
        asking.spawn(
            async move { (context.ask(Purpose::Sample, validator, path).await.0, validator, context) },
        );
        sleep(interval).await;
        while let Some(Ok(validator)) = following.try_join_next() {
            followed.retain(|other| *other != validator);
        }
        while let Some(Ok((status, validator, context))) = asking.try_join_next() {
            if matches!(status, 0 | 503) && followed.len() < MAX_FOLLOWED && !followed.contains(&validator) {
                followed.push(validator);
                following.spawn(follow(context, validator));
            }
        }
    }
}

/// Reads statements from the followers, for ever: a few pages from somewhere in the past, so that some end in mid-block.
pub(super) async fn read_statements(context: Arc<Context>, follower: ValidatorId) {
    let mut rng = seed::rng(context.plan.scenario.seed, "statements", follower.into());
    loop {
        let address = match context.recall(&mut rng) {
            Some(transfer) if rng.random() => transfer.payment.sender,
            _ => context.population.receiver(&mut rng),
        };
        let mut from = rng.random_range(0..=context.height.load(Ordering::Relaxed)).to_string();
        for _ in 0..STATEMENT_PAGES {
            let path =
                format!("/v1/accounts/{address}/transfers?from={from}&limit={}", rng.random_range(1..10));
            let (_, page) = context.ask(Purpose::Sample, follower, path).await;
            sleep(REWATCH_AFTER).await;
            match page["next"].as_str() {
                Some(next) if page["more"] == true => next.clone_into(&mut from),
                _ => break,
            }
        }
    }
}

/// Follows validators through the plan's restarts and wakings.
pub(super) async fn follow_planned(context: Arc<Context>) {
    let mut following = JoinSet::new();
    for timed in &context.plan.faults {
        if let Fault::Restart { validators, .. } | Fault::Resume { validators } = &timed.fault {
            sleep(until(context.start_us + from_seconds(timed.at_s)) + FOLLOW_INTERVAL).await;
            for &validator in validators.iter().take(MAX_FOLLOWED) {
                following.spawn(follow(context.clone(), validator).map(drop));
            }
        }
        if let Fault::Restart { validators, .. } = &timed.fault {
            let interval = FOLLOW_INTERVAL.max(ROLL_CALL_GAP * validators.len() as u32);
            for (&validator, place) in validators.iter().zip(0..) {
                let call = call_until_back(context.clone(), validator, interval);
                following.spawn(sleep(ROLL_CALL_GAP * place).then(|()| call));
            }
        }
    }
    following.join_all().await;
}

/// Puts into the record when a restarted validator votes again, for the promises of time apply only from then.
async fn call_until_back(context: Arc<Context>, validator: ValidatorId, interval: Duration) {
    // If the restart is late, the first answers are still those of the old process.
    for wanted in [false, true] {
        loop {
            let (_, body) = context.ask(Purpose::Restart, validator, "/v1/status".to_owned()).await;
            if serde_json::from_value(body).is_ok_and(|status| is_back(&status)) == wanted {
                break;
            }
            sleep(interval).await;
        }
    }
}

/// Asks a validator everything, again and again, from its first answer until it votes and is healthy.
async fn follow(context: Arc<Context>, validator: ValidatorId) -> ValidatorId {
    let mut rng = seed::rng(now_us(), "follow", validator.into());
    loop {
        if let Some(status) = context.api.status(validator).await {
            if !is_back(&status) {
                context.restarted.lock().insert(validator);
            }
            let mut voting = false;
            for path in questions(&context, &mut rng) {
                let (_, body) = context.ask(Purpose::Restart, validator, path).await;
                voting |= serde_json::from_value(body)
                    .is_ok_and(|status: Status| is_back(&status) && status.healthy);
            }
            if voting {
                return validator;
            }
        }
        sleep(FOLLOW_INTERVAL).await;
    }
}

fn questions(context: &Context, rng: &mut impl Rng) -> Vec<String> {
    let slot = context.slot.load(Ordering::Relaxed);
    let slot = rng.random_range(slot.saturating_sub(RECENT_SLOTS).max(1)..=slot + COMING_SLOTS);
    let mut paths = vec![
        format!("/v1/accounts/{}", context.population.receiver(rng)),
        format!("/v1/accounts/{}/proof", context.population.receiver(rng)),
        format!("/v1/slots/{slot}"),
        "/health".to_owned(),
        "/v1/status".to_owned(),
    ];
    paths.extend(context.recall(rng).map(|transfer| context.path_of(&transfer)));
    paths
}
