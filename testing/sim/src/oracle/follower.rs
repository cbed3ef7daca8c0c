//! What a follower promises, whatever its sources do: see `docs/guide/follower.md`.

use std::collections::BTreeSet;

use tidewater_chain::{Block, FinalityProof, Height, Transfer, TransferId};
use tidewater_follower::Replica;
use tidewater_validator::Admission;

use super::history::History;
use super::{Verdict, require};
use crate::cluster::Cluster;
use crate::disk::Mishap;
use crate::paths::Paths;
use crate::source::Source;

/// What one life of the follower has been told, and has told its clients.
#[derive(Default)]
pub(super) struct FollowerDesk {
    /// Of its last block.
    height: Height,
    /// The highest that an earlier life announced, if the disk is still the same.
    announced_before: Height,
    /// For each honest source, the chain's height at the start. For a liar, none.
    vouched: Vec<Height>,
    /// Taken in, and sure to be paid for.
    sure: BTreeSet<TransferId>,
}

pub(crate) struct FollowerOracle<'a> {
    pub(super) desk: &'a mut FollowerDesk,
    pub(super) history: &'a History,
    pub(super) cluster: &'a Cluster,
    pub(super) paths: &'a mut Paths,
}

impl FollowerOracle<'_> {
    pub(crate) fn on_start(&mut self, height: Height, mishap: Option<Mishap>, sources: &[Source]) {
        let announced_before =
            if mishap.is_none() { self.desk.announced_before.max(self.desk.height) } else { 0 };
        let vouched =
            sources.iter().map(|it| if it.trick.is_none() { self.history.height() } else { 0 }).collect();
        *self.desk = FollowerDesk { height, announced_before, vouched, sure: BTreeSet::new() };
    }

    /// `durable` is the height up to which its log has been synced.
    pub(crate) fn on_final(&mut self, block: &Block, proof: &FinalityProof, durable: Height) -> Verdict {
        self.desk.height += 1;
        let (id, height) = (block.id(), self.desk.height);
        let is_true = self.history.blocks().get(height as usize - 1).is_some_and(|it| **it == *block);
        require!(is_true, "follower", "it announces {id:?} at height {height}");
        require!(
            proof.verify(&*self.cluster.verifier) == Ok(id),
            "follower",
            "it proves {id:?} with {proof:?}"
        );
        require!(durable >= height, "follower", "it announces height {height}, and has synced {durable}");
        self.paths.reach(match proof.descendants.len() {
            0 => "follower: a block",
            _ => "follower: a block through a descendant",
        });
        Ok(())
    }

    pub(crate) fn on_admitted(
        &mut self,
        (id, transfer): (&TransferId, &Transfer),
        verdict: Admission,
    ) -> Verdict {
        if self.cluster.can_always_pay(&transfer.payment) {
            require!(verdict != Admission::BelowLeastBalance, "follower", "it finds dust in {transfer:?}");
            self.desk.sure.insert(*id);
        }
        self.history.check_admission(id, verdict, self.desk.height)
    }

    pub(crate) fn on_unpayable(&mut self, id: &TransferId) -> Verdict {
        require!(!self.desk.sure.contains(id), "follower", "it gives up {id}, which can be paid");
        self.paths.reach("follower: a transfer given up");
        Ok(())
    }

    pub(crate) fn has_receipt(&self, id: &TransferId) -> bool {
        self.history.is_paid_by(id, self.desk.height)
    }

    pub(crate) fn check_state(&self, replica: &Replica) -> Verdict {
        let FollowerDesk { height, announced_before, ref vouched, .. } = *self.desk;
        let tip = replica.ledger().tip().height;
        require!(tip == height, "follower", "its ledger is at height {tip}, and its receipts at {height}");
        self.history.check_balances("the follower", replica.ledger())?;
        if replica.is_serving() {
            require!(
                height >= announced_before,
                "follower",
                "it serves at {height}, but announced {announced_before}"
            );
            let behind = vouched.iter().filter(|&&vouched| vouched <= height).count();
            require!(
                2 * behind > vouched.len(),
                "follower",
                "it serves at {height}, and its sources have {vouched:?}"
            );
        }
        Ok(())
    }
}
