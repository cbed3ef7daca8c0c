//! Floods, as fast as a thread can send them, to show that no queue or table grows with them. They are too much for
//! the simulators, and strike real processes only.

mod client;
mod stranger;
mod validator;

use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub(crate) use self::validator::Flooder;
use crate::clock::{Micros, from_seconds, until};
use crate::plan::Plan;

/// Who floods.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Flood {
    /// Each validator that tells the lie `flood` sends every kind of message to all.
    Validator,
    /// Someone without a key sends datagrams to the first honest validator.
    Stranger,
    /// A client sends requests to that validator on many connections, and reads no answer.
    Client,
}

/// Floods from outside the committee for as long as the load lasts. Each has a thread, which ends by itself.
pub(crate) fn begin(plan: &Plan, start_us: Micros) -> Result<Vec<JoinHandle<Result<()>>>> {
    let mut threads = Vec::new();
    let end_us = start_us + from_seconds(plan.scenario.load_seconds());
    for &flood in plan.scenario.floods.iter().filter(|&&flood| flood != Flood::Validator) {
        let victim =
            plan.ids().find(|&id| plan.is_honest(id)).context("a flood needs an honest validator")?;
        let (address, chain) = (plan.address(victim).parse()?, plan.chain()?);
        let thread = thread::Builder::new().name("flood".to_owned()).spawn(move || {
            thread::sleep(until(start_us));
            let sent = match flood {
                Flood::Stranger => stranger::flood(address, chain.committee(0).size() as u16, end_us),
                _ => client::flood(address, chain.id(), end_us),
            };
            let bytes = sent.with_context(|| format!("the {flood:?} flood failed"))?;
            eprintln!("the {flood:?} flood sent {} MB", bytes / 1_000_000);
            Ok(())
        })?;
        threads.push(thread);
    }
    Ok(threads)
}
