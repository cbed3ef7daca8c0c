//! What became of each offered transfer, read back from the clients' files.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;
use tidewater_chain::{BlockId, FinalityProof, Hash, ValidatorId};
use tidewater_scenario::clock::{Micros, SECOND, to_seconds};
use tidewater_scenario::files;
use tidewater_scenario::plan::Plan;

use crate::measure::{NEVER, Spans};
use crate::record::trace;
use crate::record::{Entry, TRANSFERS_SUFFIX, read_entries};

/// An offered transfer.
#[derive(Clone, Copy)]
pub(super) struct Offer {
    pub(super) scheduled_us: Micros,
    /// Until its first verified receipt.
    wait_us: Micros,
    holder: Holder,
    pub(super) lag_us: u32,
    pub(super) region: u8,
    told_busy: bool,
}

/// Who has been sent a transfer.
#[derive(Clone, Copy)]
enum Holder {
    Nobody,
    OnlyLiars,
    /// An honest validator, after so long with liars alone.
    Honest {
        after_us: Micros,
    },
}

impl Offer {
    fn on_sent(&mut self, at_us: Micros, is_honest: bool) {
        self.holder = match (self.holder, is_honest) {
            (Holder::Honest { .. }, _) => return,
            (_, false) => Holder::OnlyLiars,
            (Holder::Nobody, true) => Holder::Honest { after_us: 0 },
            (Holder::OnlyLiars, true) => Holder::Honest { after_us: at_us.saturating_sub(self.scheduled_us) },
        };
    }

    /// Its wait, less the time that its client gave a liar before it turned to an honest validator.
    fn honest_wait_us(&self) -> Micros {
        match self.holder {
            Holder::Honest { after_us } if self.wait_us != NEVER => self.wait_us.saturating_sub(after_us),
            _ => self.wait_us,
        }
    }
}

/// A final transfer that the validators traced.
pub(super) struct Traced {
    pub(super) tag: u64,
    pub(super) scheduled_us: Micros,
    pub(super) receipt_us: Micros,
    pub(super) validator: ValidatorId,
    pub(super) block: BlockId,
}

/// All clients' files, digested.
#[derive(Default)]
pub(super) struct Traffic {
    pub(super) offers: Vec<Offer>,
    pub(super) traced: Vec<Traced>,
    /// Attempts, lost streams, and answers other than receipts.
    pub(super) counts: BTreeMap<String, u64>,
    /// "Busy" answers, by the second of the run.
    busy: BTreeMap<u64, u64>,
}

impl Traffic {
    pub(super) fn read(plan: &Plan, dir: &Path, chain_id: &Hash, start_us: Micros) -> Result<Self> {
        let paths = files::list(dir, TRANSFERS_SUFFIX)?;
        let clients = paths.par_iter().map(|path| Self::read_client(plan, path, chain_id, start_us));
        let mut all = Self::default();
        for client in clients.collect::<Result<Vec<_>>>()? {
            all.offers.extend(client.offers);
            all.traced.extend(client.traced);
            client.counts.into_iter().for_each(|(name, count)| *all.counts.entry(name).or_default() += count);
            client.busy.into_iter().for_each(|(second, count)| *all.busy.entry(second).or_default() += count);
        }
        Ok(all)
    }

    fn read_client(plan: &Plan, path: &Path, chain_id: &Hash, start_us: Micros) -> Result<Self> {
        let (mut client, mut blocks, mut tags, mut attempts) =
            (Self::default(), Vec::new(), BTreeMap::new(), 0);
        for entry in read_entries(path)? {
            match entry {
                Entry::Offered { scheduled_us, at_us, region, transfer } => {
                    tags.extend(
                        trace::tag(&transfer.id(chain_id)).map(|tag| (client.offers.len() as u32, tag)),
                    );
                    let lag_us = at_us.saturating_sub(scheduled_us).try_into().unwrap_or(u32::MAX);
                    client.offers.push(Offer {
                        scheduled_us,
                        wait_us: NEVER,
                        holder: Holder::Nobody,
                        lag_us,
                        region,
                        told_busy: false,
                    });
                }
                Entry::Sent { number, at_us, validator } => {
                    attempts += 1;
                    if let Some(offer) = client.offers.get_mut(number as usize) {
                        offer.on_sent(at_us, plan.is_honest(validator));
                    }
                }
                Entry::Proof { proof, .. } => {
                    blocks.push(serde_json::from_str::<FinalityProof>(&proof)?.header.id(chain_id));
                }
                Entry::Final { number, at_us, validator, proof_number, verified: true, .. } => {
                    let Some(offer) = client.offers.get_mut(number as usize) else { continue };
                    let scheduled_us = offer.scheduled_us;
                    offer.wait_us = offer.wait_us.min(at_us.saturating_sub(scheduled_us));
                    if let Some((tag, &block)) = tags.remove(&number).zip(blocks.get(proof_number as usize)) {
                        client.traced.push(Traced { tag, scheduled_us, receipt_us: at_us, validator, block });
                    }
                }
                Entry::Final { .. } => client.count("bad_receipt".to_owned()),
                Entry::Expired { .. } => client.count("expired".to_owned()),
                Entry::Lost { .. } => client.count("streams_lost".to_owned()),
                Entry::Rejected { number, at_us, code, .. } => {
                    if let Some(offer) = client.offers.get_mut(number as usize).filter(|_| code == "busy") {
                        offer.told_busy = true;
                        *client.busy.entry(at_us.saturating_sub(start_us) / SECOND).or_default() += 1;
                    }
                    client.count(code);
                }
            }
        }
        client.counts.insert("attempts".to_owned(), attempts);
        // A scenario may expect none.
        client.counts.entry("busy".to_owned()).or_default();
        Ok(client)
    }

    fn count(&mut self, name: String) {
        *self.counts.entry(name).or_default() += 1;
    }

    /// The waits of the offers that are `wanted`.
    pub(super) fn waits(&self, wanted: impl Fn(&Offer) -> bool) -> Spans {
        Spans::new(self.offers.iter().filter(|offer| wanted(offer)).map(|offer| offer.wait_us).collect())
    }

    /// The waits of all offers, as far as honest validators could have shortened them.
    pub(super) fn honest_waits(&self) -> Spans {
        Spans::new(self.offers.iter().map(Offer::honest_wait_us).collect())
    }

    /// See [`Spans::in_order`].
    pub(super) fn waits_in_order(&self) -> Spans {
        Spans::in_order(
            self.offers.iter().map(|offer| offer.scheduled_us).collect(),
            self.receipts_us().collect(),
        )
    }

    /// When each receipt came.
    pub(super) fn receipts_us(&self) -> impl Iterator<Item = Micros> {
        self.offers
            .iter()
            .filter(|offer| offer.wait_us != NEVER)
            .map(|offer| offer.scheduled_us + offer.wait_us)
    }

    /// How a surge was worked off, if anyone was told "busy".
    pub(super) fn backlog(&self, start_us: Micros, seconds: &[Second]) -> Option<Backlog> {
        let refused = || self.offers.iter().filter(|offer| offer.told_busy);
        let end_us = refused().map(|offer| offer.scheduled_us.saturating_add(offer.wait_us)).max()?;
        let end_s = (end_us != NEVER).then(|| to_seconds(end_us.saturating_sub(start_us)));
        let slow =
            |second: &&Second| second.offered > 0 && second.p99_ms.is_none_or(|p99_ms| p99_ms >= 1000.0);
        let calm_s = seconds.iter().rfind(slow).map_or(0, |second| second.second + 1) as f64;
        let calm_after_s = end_s.map(|end_s| (calm_s - end_s).max(0.0));
        Some(Backlog { transfers: refused().count() as u64, end_s, calm_after_s })
    }

    /// The run, second by second.
    pub(super) fn seconds(&self, start_us: Micros) -> Vec<Second> {
        let second = |time_us: Micros| (time_us.saturating_sub(start_us) / SECOND) as usize;
        let scheduled = self.offers.iter().map(|offer| offer.scheduled_us);
        let count = scheduled.chain(self.receipts_us()).max().map_or(0, |last| second(last) + 1);
        let (mut waits, mut receipts) = (vec![Vec::new(); count], vec![0; count]);
        self.offers.iter().for_each(|offer| waits[second(offer.scheduled_us)].push(offer.wait_us));
        self.receipts_us().for_each(|time_us| receipts[second(time_us)] += 1);
        let describe = |(second, waits): (usize, Vec<Micros>)| {
            let waits = Spans::new(waits);
            Second {
                second: second as u64,
                offered: waits.count(),
                receipts: receipts[second],
                busy: self.busy.get(&(second as u64)).copied().unwrap_or(0),
                p50_ms: waits.percentile_ms(50.0),
                p99_ms: waits.percentile_ms(99.0),
            }
        };
        waits.into_par_iter().enumerate().map(describe).collect()
    }
}

/// The transfers that were told "busy".
#[derive(Serialize)]
pub(super) struct Backlog {
    pub(super) transfers: u64,
    /// When the last of them had its receipt.
    pub(super) end_s: Option<f64>,
    /// How much later every second's p99 was under a second again.
    pub(super) calm_after_s: Option<f64>,
}

/// One second of a run. Its percentiles are of the transfers scheduled in it, whenever they were answered.
#[derive(Serialize)]
pub(super) struct Second {
    pub(super) second: u64,
    pub(super) offered: u64,
    #[serde(rename = "final")]
    pub(super) receipts: u64,
    pub(super) busy: u64,
    pub(super) p50_ms: Option<f64>,
    pub(super) p99_ms: Option<f64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_before_a_client_first_leaves_liars_is_let_off() {
        let honest_wait = |wait_us, sends: &[(Micros, bool)]| {
            let holder = Holder::Nobody;
            let mut offer =
                Offer { scheduled_us: 100, wait_us, holder, lag_us: 0, region: 0, told_busy: false };
            sends.iter().for_each(|&(at_us, is_honest)| offer.on_sent(at_us, is_honest));
            offer.honest_wait_us()
        };
        assert_eq!(honest_wait(50, &[(105, true), (120, false), (130, true)]), 50);
        assert_eq!(honest_wait(50, &[(105, false), (120, true), (130, true)]), 30);
        assert_eq!(honest_wait(50, &[(105, false), (120, false)]), 50);
        assert_eq!(honest_wait(NEVER, &[(105, false), (120, true)]), NEVER);
    }
}
