//! A client with many accounts, which promises each one's whole balance at every validator at once.
//!
//! All are admitted, one is paid, and the others can never be. The money moves on to a new account, which does the same.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use rayon::prelude::*;
use tidewater_chain::{DEFAULT_REPLAY_WINDOW, Hash, Height, Payment, Reference, Transfer};
use tidewater_report::record::EntryFile;
use tidewater_scenario::clock::{Micros, now_us};
use tidewater_scenario::plan::Plan;
use tidewater_scenario::plan::accounts::{ATTACKERS, BALANCE, attacker_key};
use tokio::time::{MissedTickBehavior, interval};

use crate::http::Api;

/// Each sum of money moves once in eight rounds, by when its last move is final.
const SENDERS_PER_ROUND: u64 = ATTACKERS / 8;
const ROUND: Duration = Duration::from_millis(500);

pub(super) fn flood(plan: Arc<Plan>, chain_id: Hash, end_us: Micros, record: &mut EntryFile) -> Result<()> {
    let api = Api::new(plan.clone())?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut rounds, mut first_sender) = (interval(ROUND), 0);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while now_us() < end_us {
            let statuses = join_all(plan.ids().map(|id| api.status(id))).await;
            let Some(height) = statuses.into_iter().flatten().map(|status| status.height).min() else {
                continue;
            };
            let expires = height + DEFAULT_REPLAY_WINDOW;
            let sign = |_| overspend(plan.scenario.seed, &chain_id, first_sender, expires);
            let signed: Vec<_> = plan.ids().into_par_iter().map(sign).collect();
            for (validator, transfers) in plan.ids().zip(signed) {
                record.append_flood(&transfers)?;
                let mut body = Vec::new();
                transfers.iter().for_each(|transfer| tidewater_api::write_line(transfer, &mut body));
                let request = api
                    .post(validator, "/v1/transfers/stream")
                    .header("accept", tidewater_api::WITH_UNDECIDED)
                    .body(body);
                // It stays to hear the answers, and so keeps its room at the validator's desk.
                tokio::spawn(async move { request.send().await?.bytes().await.map(drop) });
            }
            first_sender += SENDERS_PER_ROUND;
            rounds.tick().await;
        }
        Ok(())
    })
}

/// A round's transfers for one validator. They differ from those for the others only in their references.
fn overspend(seed: u64, chain_id: &Hash, first_sender: u64, expires: Height) -> Vec<Transfer> {
    let sign = |number| {
        let (key, receiver) = (attacker_key(seed, number), attacker_key(seed, number + ATTACKERS).address());
        let reference = Reference(rand::random());
        let payment = Payment { sender: key.address(), receiver, amount: BALANCE, reference, expires };
        key.sign(chain_id, payment)
    };
    (first_sender..first_sender + SENDERS_PER_ROUND).map(sign).collect()
}
