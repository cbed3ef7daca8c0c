//! A geography: regions, the wires between them, and where the stake and the clients are.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// A place in [`Profile::regions`].
pub type Region = usize;

/// The contents of a file in `profiles/`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    /// The regions' names.
    pub regions: Vec<String>,
    /// Round trips between them. One way is half.
    pub rtt_ms: Vec<Vec<f64>>,
    /// Up to this much is added each way.
    pub jitter_ms: f64,
    /// Datagrams lost each way between different regions.
    pub loss_percent: f64,
    /// Each region's share of the stake, the validators and the clients.
    pub share_percent: Vec<f64>,
    /// Within a region the k-th validator's stake is proportional to 1 / k to this power.
    pub stake_zipf: f64,
    /// The exponent of the senders' distribution.
    pub sender_zipf: f64,
    /// The exponent of the receivers' distribution.
    pub receiver_zipf: f64,
}

impl Default for Profile {
    /// One region, no delay, and everyone equal.
    fn default() -> Self {
        Self {
            regions: vec!["local".to_owned()],
            rtt_ms: vec![vec![0.0]],
            jitter_ms: 0.0,
            loss_percent: 0.0,
            share_percent: vec![100.0],
            stake_zipf: 0.0,
            sender_zipf: 0.0,
            receiver_zipf: 0.0,
        }
    }
}

impl Profile {
    /// The region called `name`.
    pub fn region(&self, name: &str) -> Result<Region> {
        let place = self.regions.iter().position(|region| region == name);
        place.with_context(|| format!("there is no region {name:?}; the profile has {:?}", self.regions))
    }

    /// The delay from one region to another, without jitter.
    pub fn one_way_ms(&self, from: Region, to: Region) -> f64 {
        self.rtt_ms[from][to] / 2.0
    }

    /// Refuses a profile that describes no geography.
    pub fn check(&self) -> Result<()> {
        let count = self.regions.len();
        ensure!((1..=255).contains(&count), "a profile needs from 1 to 255 regions");
        let square = self.rtt_ms.len() == count && self.rtt_ms.iter().all(|row| row.len() == count);
        ensure!(square, "rtt_ms needs a row and a column for each of the {count} regions");
        let mut times = self.rtt_ms.iter().flatten().chain([&self.jitter_ms]);
        ensure!(
            times.all(|ms| (0.0..=60_000.0).contains(ms)),
            "rtt_ms and jitter_ms must be from 0 to 60000"
        );
        ensure!((0.0..=100.0).contains(&self.loss_percent), "loss_percent must be from 0 to 100");
        let shares = &self.share_percent;
        let whole = (shares.iter().sum::<f64>() - 100.0).abs() < 1e-6;
        ensure!(
            shares.len() == count && whole && shares.iter().all(|share| *share > 0.0),
            "share_percent needs a positive share for each region, and they must add up to 100"
        );
        let exponents = [self.stake_zipf, self.sender_zipf, self.receiver_zipf];
        ensure!(
            exponents.iter().all(|zipf| (0.0..=4.0).contains(zipf)),
            "Zipf exponents must be from 0 to 4"
        );
        Ok(())
    }
}
