//! The measures that runs and forecasts share, so that a key means the same in both reports.

use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;
use tidewater_chain::Header;
use tidewater_scenario::clock::{Micros, SECOND, to_ms};

/// How long a load takes to fill the pipe.
pub const RAMP_US: Micros = 5 * SECOND;
/// How long after the last fault a chain counts as settled.
pub const SETTLE_US: Micros = 10 * SECOND;

/// The wait of a transfer that got no receipt.
pub const NEVER: Micros = Micros::MAX;

/// Spans of time, in order.
pub struct Spans(Vec<Micros>);

impl Spans {
    /// Puts them in order.
    pub fn new(mut spans: Vec<Micros>) -> Self {
        spans.par_sort_unstable();
        Self(spans)
    }

    /// The waits if the same receipts had gone to the transfers in the order in which those were offered.
    pub fn in_order(offered: Vec<Micros>, receipts: Vec<Micros>) -> Self {
        let [Self(offered), Self(receipts)] = [offered, receipts].map(Self::new);
        let mut waits = Vec::from_iter(offered.iter().zip(receipts).map(|(at, receipt)| receipt - at));
        waits.resize(offered.len(), NEVER);
        Self::new(waits)
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.len() as u64
    }

    /// How many are no longer than `limit`.
    pub(crate) fn count_within(&self, limit: Micros) -> u64 {
        self.0.partition_point(|span| *span <= limit) as u64
    }

    /// By nearest rank. `None` if it is infinite, or there are no spans.
    pub fn percentile_ms(&self, percent: f64) -> Option<f64> {
        let rank = (self.0.len() as f64 * percent / 100.0).ceil() as usize;
        self.0.get(rank.max(1) - 1).copied().filter(|span| *span != NEVER).map(to_ms)
    }

    /// `None` if any is infinite, or there are no spans.
    pub fn mean_ms(&self) -> Option<f64> {
        self.percentile_ms(100.0).map(|_| to_ms(self.0.iter().sum::<Micros>() / self.count()))
    }
}

/// The usual figures for some waits.
#[derive(Serialize)]
pub struct Latency {
    pub(crate) offered: u64,
    #[serde(rename = "final")]
    pub(crate) receipts: u64,
    pub(crate) unanswered: u64,
    pub(crate) p50_ms: Option<f64>,
    pub(crate) p99_ms: Option<f64>,
    pub(crate) max_ms: Option<f64>,
}

impl From<&Spans> for Latency {
    fn from(waits: &Spans) -> Self {
        let (offered, receipts) = (waits.count(), waits.count_within(NEVER - 1));
        let [p50_ms, p99_ms, max_ms] = [50.0, 99.0, 100.0].map(|percent| waits.percentile_ms(percent));
        Self { offered, receipts, unanswered: offered - receipts, p50_ms, p99_ms, max_ms }
    }
}

/// The fewest transfers a second over any ten final blocks in a row. A window of fixed length would hold now more
/// blocks and now fewer, however steady the chain.
pub fn slowest_per_s(finals: &[(Micros, Header)], during: &Range<Micros>) -> Option<f64> {
    let rate = |[(from_us, _), blocks @ ..]: &[(Micros, Header); 11]| {
        let transfers: f64 = blocks.iter().map(|(_, header)| f64::from(header.transfers)).sum();
        let to_us = blocks[9].0;
        (during.contains(from_us) && during.contains(&to_us) && to_us > *from_us)
            .then(|| transfers * SECOND as f64 / (to_us - from_us) as f64)
    };
    finals.windows(11).filter_map(<[_]>::first_chunk).filter_map(rate).reduce(f64::min)
}

/// `None` of a whole that is nothing.
pub fn percent(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| part as f64 * 100.0 / whole as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unanswered_transfer_waits_for_ever() {
        let waits = |lost: u64| {
            Spans::new((1..=100 - lost).map(|ms| ms * 1000).chain(vec![NEVER; lost as usize]).collect())
        };
        let one = Latency::from(&waits(1));
        assert_eq!((one.unanswered, one.p50_ms, one.p99_ms, one.max_ms), (1, Some(50.0), Some(99.0), None));
        assert_eq!((Latency::from(&waits(2)).p99_ms, waits(1).mean_ms()), (None, None));
    }
}
