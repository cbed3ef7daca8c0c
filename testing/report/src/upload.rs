//! What leaders, relays and repair sent, against what they should have.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;
use tidewater_chain::{Chain, Header};
use tidewater_rotor::Relays;
use tidewater_scenario::clock::Micros;
use tidewater_scenario::plan::Plan;

use super::cost::{Cost, Named, Spender, total};
use super::summary::figure;

#[derive(Serialize)]
pub(super) struct Upload {
    /// What leaders sent to relays, for each byte of their blocks.
    leader_upload_ratio: Option<f64>,
    /// What relays sent, over what their stake and the cap predict: the 1st, 50th and 99th percentiles.
    relay_upload_ratios: [Option<f64>; 3],
    repair_percent: Option<f64>,
    repair_served_mb_per_s_max: Option<f64>,
    /// For each validator, its share of what all relayed.
    #[serde(skip)]
    pub(super) predicted_relay_bytes_per_s: Vec<f64>,
}

pub(super) fn measure(plan: &Plan, chain: &Chain, cost: &Cost, finals: &[(Micros, Header)]) -> Upload {
    let relayed = |spender: &Spender| total(&spender.counters, "relay_bytes") / spender.seconds;
    let all: f64 = cost.by_validator.iter().map(relayed).sum();
    let mut predicted = vec![0.0; plan.roles.len()];
    let epoch = |(_, header): &(Micros, Header)| chain.epoch_at(header.slot);
    for blocks in finals.chunk_by(|a, b| epoch(a).number == epoch(b).number) {
        let (committee, weight) = (&epoch(&blocks[0]).committee, blocks.len() as f64 / finals.len() as f64);
        let relays = Relays::new(committee, chain.genesis().parameters.relay_cap_percent);
        predicted
            .iter_mut()
            .zip(0..)
            .filter(|(_, id)| committee.contains(*id))
            .for_each(|(bytes, id)| *bytes += relays.share(id) * weight * all);
    }
    let against_predicted =
        |spender: &Spender| ratio(relayed(spender), predicted[usize::from(spender.validator)]);
    let mut ratios: Vec<_> = cost
        .by_validator
        .iter()
        .filter(|it| plan.founders().contains(&it.validator))
        .filter_map(against_predicted)
        .collect();
    ratios.sort_by(f64::total_cmp);
    Upload {
        leader_upload_ratio: ratio(
            total(&cost.counters, "leader_bytes"),
            total(&cost.counters, "block_bytes"),
        ),
        relay_upload_ratios: [1, 50, 99].map(|percent| ratios.get(ratios.len() * percent / 100).copied()),
        repair_percent: repair_percent(&cost.counters),
        repair_served_mb_per_s_max: cost
            .usage
            .iter()
            .map(|moment| moment.repair_mb_per_s_max)
            .reduce(f64::max),
        predicted_relay_bytes_per_s: predicted,
    }
}

/// Repair, against the pieces that were relayed.
pub(super) fn repair_percent(counters: &Named) -> Option<f64> {
    ratio(total(counters, "repair_bytes") * 100.0, total(counters, "relay_bytes"))
}

fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

impl Display for Upload {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [low, median, high] = self.relay_upload_ratios.map(|ratio| figure(ratio, 2));
        let [leader, repair, most] =
            [self.leader_upload_ratio, self.repair_percent, self.repair_served_mb_per_s_max]
                .map(|it| figure(it, 2));
        write!(f, "leaders {leader} times their blocks; relays {median} of predicted ({low} to {high}); ")?;
        write!(f, "repair {repair}% of that, at most {most} MB/s from one")
    }
}
