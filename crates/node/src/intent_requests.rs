//! Answers what the operator asks about intents, over its local channel.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_api::IntentStatus;
use tidewater_chain::{EpochChangeProof, Hash, Height, Intent, IntentError, MAX_INTENTS};
use tidewater_validator::{IntentStanding, Validator};

use crate::intents::describe;
use crate::runtime::Handle;

const LOOKS: usize = 50;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

const STOPPING: &str = "the validator is stopping; run this again once it is back";

/// What a validator tells its operator of intents.
#[derive(Debug, Serialize, Deserialize)]
pub struct IntentBook {
    /// Its last final block's height.
    pub height: Height,
    /// The changes that it knows to be final.
    pub epochs: Vec<EpochChangeProof>,
    /// What its operator has given it.
    pub given: Vec<Intent>,
    /// How those stand, and those of the build and of other members.
    pub standings: Vec<(Intent, IntentStatus)>,
}

pub(crate) async fn book(node: &Handle) -> Result<IntentBook> {
    let (given, (mut height, mut standings)) = (node.intents.given(), look(node).await?);
    // The machine takes new intents in at its next tick, unless it has retired.
    for _ in 0..LOOKS {
        if given.iter().all(|intent| standings.iter().any(|it| it.id == intent.id())) {
            break;
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
        (height, standings) = look(node).await?;
    }
    let epochs = node.chain.epochs().filter_map(|it| it.proof.as_deref().cloned()).collect();
    let standings = standings.into_iter().map(|it| ((*it.intent).clone(), describe(&node.chain, it)));
    Ok(IntentBook { height, epochs, given, standings: standings.collect() })
}

/// It takes the place of the same from before. Those that have ended for good make room.
pub(crate) async fn take(node: &Handle, intent: Intent) -> Result<()> {
    let (chain, (height, _)) = (&node.chain, look(node).await?);
    ensure!(
        chain.latest_epoch().committee.contains(node.me),
        "this validator is no member, so it has no say"
    );
    let (_, preview) = intent.proposal(chain, height)?;
    ensure!(!(node.intents.withholds_upgrade && preview.is_upgrade(chain)), IntentError::Withheld);
    let logged = node.change_intents(|intents| {
        let is_open =
            |it: &Intent| matches!(it.proposal(chain, height), Ok(_) | Err(IntentError::UnknownEpoch));
        intents.retain(|it| it.changes != intent.changes && is_open(it));
        ensure!(
            intents.len() < MAX_INTENTS,
            "a validator holds {MAX_INTENTS} intents at most; take one back with `tidewater withdraw`"
        );
        intents.push(intent);
        Ok(())
    })?;
    logged.await.context(STOPPING)
}

pub(crate) async fn withdraw(node: &Handle, id: Hash) -> Result<Height> {
    let logged = node.change_intents(|intents| {
        intents.retain(|it| it.id() != id);
        Ok(())
    })?;
    logged.await.context(STOPPING)?;
    // The machine has the news before it is asked, so it has signed nothing that holds for longer.
    let status = node.ask(Validator::status).await.ok().context("the validator is overloaded")?;
    let last = Intent::lease_at(status.tip.height);
    // Before a restart it may have been a few blocks further.
    Ok(if status.serving { last } else { Intent::lease_at(last) })
}

async fn look(node: &Handle) -> Result<(Height, Vec<IntentStanding>)> {
    let asked = node.ask(|validator, _| (validator.ledger().tip().height, validator.intents()));
    asked.await.ok().context("the validator is overloaded; run this again")
}
