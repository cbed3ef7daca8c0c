//! One change of committee in a forecast: the last validators of the plan are newcomers, and replace as many before them.

use std::ops::Range;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use tidewater_chain::{
    Approval, ApprovalTally, ApprovedProposal, Chain, Change, PROTOCOL, Parameter, Proposal, ValidatorId,
};
use tidewater_scenario::plan::Plan;

pub(super) struct Replacement {
    pub(super) leavers: Range<ValidatorId>,
    pub(super) newcomers: Range<ValidatorId>,
    pub(super) approved: ApprovedProposal,
}

impl Replacement {
    /// Takes `count` newcomers out of the genesis of `chain`, which has all the plan's validators.
    pub(super) fn new(plan: &Plan, chain: &mut Chain, count: ValidatorId) -> Result<Self> {
        let (mut genesis, all) = (chain.genesis().clone(), plan.roles.len() as ValidatorId);
        ensure!(
            count < all.div_ceil(2),
            "--replace must be under half the validators, for both sides count among them"
        );
        let (leavers, newcomers) = (all - 2 * count..all - count, all - count..all);
        let admitted = genesis.validators.split_off(newcomers.start.into()).into_iter().map(Change::Admit);
        *chain = Chain::reopen(genesis)?;
        let removed = leavers.clone().map(|id| Change::SetStake { member: id.into(), stake: 0 });
        let changes = admitted.chain(removed).chain([Change::Set(Parameter::Protocol(PROTOCOL))]).collect();
        let proposal = Proposal { previous: chain.id(), expires: u32::MAX.into(), changes };
        let approve = |id| Approval::new(&chain.id(), &proposal, &plan.keys(id));
        let approvals: Vec<_> = plan.ids().into_par_iter().map(approve).collect();
        Ok(Self { leavers, newcomers, approved: ApprovalTally::new(chain, &proposal, &approvals)?.approved? })
    }
}
