//! Changing the committee or a parameter: each operator tells its validator, or else one proposes, each approves, and anyone enacts.

mod approve;
mod consent;
mod enact;
mod history;
mod indexes;
mod intend;
mod propose;
mod summary;
mod upgraded;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, ensure};
use tidewater_chain::{Chain, Committee, Epoch, Preview, Proposal, ValidatorId};

pub(crate) use self::approve::Approve;
pub(crate) use self::consent::Consent;
pub(crate) use self::enact::Enact;
pub(crate) use self::intend::{Intend, ListIntents, Withdraw, describe as describe_intent};
pub(crate) use self::propose::Propose;
use crate::output::{list, percent};
use crate::{files, keys};

fn read(path: &Path) -> Result<Proposal> {
    files::read_json(path, "a proposal")
}

/// Some `members` with their shares, the largest first.
fn names(committee: &Committee, members: impl Iterator<Item = ValidatorId>) -> String {
    let mut members =
        Vec::from_iter(members.filter_map(|id| Some((committee.stake(id), committee.entry(id)?))));
    members.sort_by_key(|&(stake, _)| Reverse(stake));
    let name = |(stake, entry): (_, &tidewater_chain::Entry)| {
        format!("{:?} ({})", entry.name, percent(stake, committee.total()))
    };
    list(members.into_iter().map(name), "nobody")
}

/// What `proposal` would lead to.
fn preview(chain: &Chain, proposal: &Proposal) -> Result<Preview> {
    check_open(chain, proposal)?;
    let preview = proposal.preview(chain)?;
    check_labels(proposal, &preview).map(|()| preview)
}

fn check_open(chain: &Chain, proposal: &Proposal) -> Result<()> {
    if let Some(epoch) = enacted(chain, proposal) {
        anyhow::bail!("the proposal has been enacted already, as epoch {}", epoch.number);
    }
    ensure!(
        successor(chain, proposal).is_none(),
        "another proposal has been enacted since this one was written, so it never will be; write a new one"
    );
    Ok(())
}

/// Names and addresses are held to the rules of a genesis, for people go by them.
fn check_labels(proposal: &Proposal, preview: &Preview) -> Result<()> {
    let (mut names, mut addresses) = (HashMap::new(), HashMap::new());
    for (_, entry) in preview.coming.entries() {
        *names.entry(&entry.name).or_insert(0) += 1;
        *addresses.entry(&entry.address).or_insert(0) += 1;
    }
    // Until the boundary, and for a while after, old and new keys run side by side.
    for (_, entry) in preview.present.entries().filter(|&(id, _)| !preview.coming.contains(id)) {
        addresses.entry(&entry.address).and_modify(|count| *count += 1);
    }
    for entry @ tidewater_chain::Entry { name, address, .. } in proposal.entries() {
        keys::check_labels(entry)?;
        ensure!(names[name] == 1, "two members would be named {name:?}; each needs a name of its own");
        ensure!(
            addresses[address] == 1,
            "the entry of {name:?} has the address {address}, and so has another. Old and new keys run side by side for a \
             while, so make the entry again with another port"
        );
    }
    Ok(())
}

/// The epoch after the one that `proposal` was written for, if there is one yet.
fn successor<'a>(chain: &'a Chain, proposal: &Proposal) -> Option<&'a Epoch> {
    chain.epochs().skip_while(|epoch| epoch.hash != proposal.previous).nth(1)
}

/// The epoch that `proposal` begins, once that is final.
fn enacted<'a>(chain: &'a Chain, proposal: &Proposal) -> Option<&'a Epoch> {
    successor(chain, proposal)
        .filter(|epoch| epoch.proof.iter().any(|it| it.change.approved.proposal == *proposal))
}
