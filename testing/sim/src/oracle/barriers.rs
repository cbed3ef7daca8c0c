//! What a read barrier promises: it covers every block that any honest validator had announced when it was asked for.

use std::collections::BTreeMap;

use tidewater_chain::{Height, ValidatorId};

use super::{Verdict, require};
use crate::Micros;

#[derive(Default)]
pub(super) struct Barriers {
    /// By ticket: when it was asked for, and how far the chain had come.
    asked: Vec<(Micros, Height)>,
    /// When the last barrier that each validator has passed was asked for.
    passed: BTreeMap<ValidatorId, Micros>,
}

impl Barriers {
    pub(super) fn on_asked(&mut self, now: Micros, height: Height) -> u64 {
        self.asked.push((now, height));
        self.asked.len() as u64 - 1
    }

    /// Validator `id`, which has announced the blocks up to `reached`, answers `ticket` with `height`.
    pub(super) fn on_passed(
        &mut self,
        id: ValidatorId,
        ticket: u64,
        height: Height,
        reached: Height,
    ) -> Verdict {
        let (asked_at, least) = self.asked[ticket as usize];
        require!(
            (least..=reached).contains(&height),
            "barrier",
            "{id} answers {height} at height {reached}, and {least} was final when it was asked"
        );
        self.passed.insert(id, asked_at);
        Ok(())
    }

    pub(super) fn owed(&self, id: ValidatorId, heal_at: Micros) -> Option<String> {
        let is_owed = !self.asked.is_empty() && self.passed.get(&id).is_none_or(|&at| at < heal_at);
        is_owed.then(|| format!("{id} passes no barrier"))
    }
}
