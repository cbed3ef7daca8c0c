//! A simulated validator's archivist, and what comes to it.

use std::sync::Arc;

use rand::Rng;
use tidewater_archive::{self as archive, Archivist, Question, Setup};
use tidewater_chain::{Block, BlockId, FinalityProof, ValidatorId};
use tidewater_liars::LyingArchivist;
use tidewater_scenario::lie::Lie;
use tidewater_scenario::seed;

use super::Micros;
use super::cluster::Cluster;
use super::history::HistoryWalk;
use super::plan::Plan;

/// One life of an archivist.
pub(super) struct Archiver {
    pub(super) archivist: Archivist,
    pub(super) liar: Option<LyingArchivist>,
    /// When its next turn is on the agenda.
    pub(super) turn_at: Micros,
    pub(super) history: Option<HistoryWalk>,
    /// By ticket.
    pub(super) questions: Vec<Question>,
}

impl Archiver {
    pub(super) fn new(plan: &Plan, cluster: &Cluster, me: ValidatorId, life: u32) -> Self {
        let seed = seed::rng(plan.seed, "archivist", u64::from(life) << 16 | u64::from(me)).random();
        let (chain, verifier) = (cluster.chain.clone(), cluster.verifier.clone());
        let lies = plan.lie.is_some() && plan.byzantine.contains(&me);
        let liar = lies.then(|| LyingArchivist::new(plan.seed, me));
        Self {
            archivist: Archivist::new(Setup { chain, verifier, me, retained: plan.retained(me), seed }),
            liar: if plan.lie == Some(Lie::Mangle) { liar.map(LyingArchivist::mangling) } else { liar },
            turn_at: Micros::MAX,
            history: None,
            questions: Vec::new(),
        }
    }
}

/// Something for an archivist.
pub(super) enum Errand {
    /// Its turn, unless it has had an earlier one since this was planned.
    Turn(Micros),
    Message(ValidatorId, archive::Message),
    Ask(Question),
    Mend(BlockId),
    /// The operator brings a block that the chain lacks, with its own certificates.
    Restore(Arc<Block>, Box<FinalityProof>),
}
