//! How often each path through the protocol was reached. A check says nothing of a path that no seed takes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use tidewater_chain::{Claim, Finality, FinalityProof, Vote};
use tidewater_validator::{Counter, Message};

use super::SECOND;
use super::plan::Plan;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Reached {
    times: u64,
    seeds: u64,
}

/// Counts for one seed, or for many.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Paths(BTreeMap<&'static str, Reached>);

impl Paths {
    /// What is known before a run begins.
    pub(super) fn of(plan: &Plan) -> Self {
        let traits = [
            (plan.lie.is_some(), "plan: liars"),
            (plan.lie.is_none() && !plan.byzantine.is_empty(), "plan: twins"),
            (!plan.doomed.is_empty(), "plan: some stay down"),
            (plan.is_schism, "plan: a schism"),
            (plan.is_join, "plan: a join"),
            (plan.succession.is_some(), "plan: the committee changes"),
            (!plan.sources.is_empty(), "plan: a follower"),
            (plan.sync_time > 0, "plan: slow disks"),
            (plan.commit_time > 0, "plan: final blocks take time"),
            (!plan.wall_clocks.jumps.is_empty(), "plan: wrong wall clocks"),
            (plan.protocol == 2, "plan: protocol 2"),
            (plan.protocol == 3, "plan: protocol 3"),
            (
                plan.succession.is_some() && plan.protocol < 3 && plan.upgrades_to == 3,
                "plan: an upgrade to protocol 3",
            ),
            (plan.replay_window <= 8, "plan: a replay window of a few blocks"),
            (plan.is_crawl, "plan: a crawl"),
            (plan.is_siege, "plan: a siege"),
            (plan.has_backup(), "plan: a backup is restored across a partition"),
            (plan.heal_at > 120 * SECOND, "plan: faults for over two minutes"),
            (plan.has_pile(), "plan: a pile of transfers"),
            (plan.stakes.len() > 2 * usize::from(plan.tuning.vote_collectors), "plan: collectors"),
            (plan.has_long_fan_outs(), "plan: long fan-outs"),
            (plan.real_signatures, "plan: real signatures"),
            (plan.real_decoding, "plan: real decoding"),
        ];
        let mut paths = Self::default();
        traits.into_iter().filter(|(holds, _)| *holds).for_each(|(_, path)| paths.reach(path));
        paths
    }

    pub(super) fn reach(&mut self, path: &'static str) {
        self.0.entry(path).or_insert(Reached { times: 0, seeds: 1 }).times += 1;
    }

    pub(super) fn add(&mut self, other: &Self) {
        for (path, more) in &other.0 {
            let reached = self.0.entry(path).or_default();
            *reached = Reached { times: reached.times + more.times, seeds: reached.seeds + more.seeds };
        }
    }

    pub(super) fn on_count(&mut self, counter: Counter) {
        if !counter.name().ends_with("_bytes") {
            self.reach(counter.name());
        }
    }

    pub(super) fn on_delivery(&mut self, message: &Message) {
        match message {
            Message::RepairedPiece(_) => self.reach("repair: a piece"),
            Message::Finality(_) => self.reach("repair: an old block's certificates"),
            _ => {}
        }
    }

    pub(super) fn on_vote(&mut self, vote: Vote) {
        self.reach(match vote {
            Vote::Notar(_) => "vote: notar",
            Vote::NotarFallback(_) => "vote: notar-fallback",
            Vote::Skip(_) => "vote: skip",
            Vote::SkipFallback(_) => "vote: skip-fallback",
            Vote::Final(_) => "vote: final",
        });
    }

    /// `claim` is new among the slot's `claims`.
    pub(super) fn on_certified(&mut self, claim: Claim, claims: &BTreeSet<Claim>) {
        self.reach(match claim {
            Claim::FastFinal(_) => "certificate: fast-final",
            Claim::Notar(_) => "certificate: notar",
            Claim::NotarFallback(_) => "certificate: notar-fallback",
            Claim::Skip(_) => "certificate: skip",
            Claim::Final(_) => "certificate: final",
        });
        let block = |claim: &Claim| if let Vote::Notar(block) = claim.vote() { Some(block) } else { None };
        let earlier: BTreeSet<_> = claims.iter().filter(|&&other| other != claim).filter_map(block).collect();
        let completes_pair = match claim {
            Claim::Skip(_) => !earlier.is_empty(),
            _ => block(&claim).is_some() && earlier.is_empty() && claims.contains(&Claim::Skip(claim.slot())),
        };
        if completes_pair {
            self.reach("slot: certified both as skipped and with a block");
        }
        if earlier.len() == 1 && block(&claim).is_some_and(|block| !earlier.contains(&block)) {
            self.reach("slot: certified with two blocks");
        }
    }

    pub(super) fn on_final(&mut self, proof: &FinalityProof) {
        self.reach(match proof.finality {
            _ if !proof.descendants.is_empty() => "final: through a descendant",
            Finality::OneRound(_) => "final: in one round",
            Finality::TwoRounds { .. } => "final: in two rounds",
            Finality::History(_) => "final: by the root of history",
        });
    }

    #[cfg(test)]
    pub(super) fn has(&self, path: &str) -> bool {
        self.0.contains_key(path)
    }
}

impl fmt::Display for Paths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<52}{:>9}{:>13}", "path", "seeds", "times")?;
        self.0.iter().try_for_each(|(path, it)| writeln!(f, "{path:<52}{:>9}{:>13}", it.seeds, it.times))
    }
}
