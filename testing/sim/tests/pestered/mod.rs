//! A scenario of which one promise is kept, and another is still a known issue.

use tidewater_scenario::{Machines, Scenario};

use crate::scenario;

/// A third of `pester`, on machines that carry no more than the pace.
pub(crate) fn pestered_at_the_limit() -> Scenario {
    let forecast = Some(Machines { machine_datagrams_per_s: Some(1_333), ..Machines::default() });
    let mut scenario =
        Scenario { validators: 40, rate: 100.0, seconds: 30.0, forecast, ..scenario("pester.toml") };
    scenario.tuning.insert("send_datagrams_per_s".into(), 1_333.into());
    scenario
}
