//! The changes of committee that a run makes.
//!
//! Each set of keys has a process and a role of its own, and its place among the roles is its validator index.

use anyhow::{Result, bail};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tidewater_chain::{Stake, ValidatorId};

use super::{Role, cast};
use crate::fault::Timed;
use crate::scenario::Scenario;
use crate::seed;

/// One proposal. It leaves the total stake as it was.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Change {
    /// When it is enacted, unless the one before has yet to take effect.
    pub at_s: f64,
    /// The newcomer.
    pub admitted: ValidatorId,
    /// The member who leaves.
    pub removed: ValidatorId,
    /// A member's old keys, and its new ones.
    pub replaced: [ValidatorId; 2],
    /// The member who gains a quarter of the leaver's stake, and what it then holds.
    pub raised: (ValidatorId, Stake),
    /// Every validator's stake afterwards.
    pub stakes: Vec<Stake>,
    /// The faults that are timed from its boundary, in order.
    pub faults: Vec<Timed>,
}

/// Draws the changes, and adds the roles of the new keys. Founders go first. Liars are left alone, and as far as possible
/// so are the groups and those who crash, so that a change undoes no fault.
pub(super) fn draw(scenario: &Scenario, roles: &mut Vec<Role>) -> Result<Vec<Change>> {
    let (mut rng, crashed) =
        (seed::rng(scenario.seed, "changes", 0), cast::victims(roles, scenario.crash_percent, scenario.seed));
    let (mut stakes, mut changes) = (Vec::from_iter(roles.iter().map(|role| role.stake)), Vec::new());
    for number in 0..scenario.committee_changes {
        let mut members =
            Vec::from_iter((0..roles.len()).filter(|&id| stakes[id] > 1 && roles[id].lie.is_none()));
        members.shuffle(&mut rng);
        members.sort_by_key(|&id| {
            (roles[id].group.is_some() || crashed.contains(&(id as ValidatorId)), roles[id].stake == 0)
        });
        let [removed, replaced, ..] = members[..] else {
            bail!("a change of committee needs two honest validators")
        };
        let (raised, gift) = (*members.get(2).unwrap_or(&replaced), stakes[removed].div_ceil(4));
        stakes[removed] -= gift;
        stakes[raised] += gift;
        let (admitted, raised) = (roles.len() as ValidatorId, (raised as ValidatorId, stakes[raised]));
        for old in [removed, replaced] {
            roles.push(Role { region: roles[old].region, stake: 0, group: None, lie: None });
            let stake = std::mem::take(&mut stakes[old]);
            stakes.push(stake);
        }
        changes.push(Change {
            at_s: scenario.load_seconds() * f64::from(number) / f64::from(scenario.committee_changes),
            admitted,
            removed: removed as ValidatorId,
            replaced: [replaced as ValidatorId, admitted + 1],
            raised,
            stakes: stakes.clone(),
            faults: Vec::new(),
        });
    }
    Ok(changes)
}
