//! Plays operators who give their validators intents, and checks that nothing else is ever enacted.

use tidewater_chain::{Change, EpochChange, Height, Intent, Parameter, Preview, Proposal, quorum};
use tidewater_validator::{Event, Wishes};

use super::host::Input;
use super::oracle::{Verdict, require};
use super::world::World;

impl World<'_> {
    /// Gives each validator all its operator's intents, the `next` among them. Says whether that must be enough to enact it.
    pub(super) fn intend(&mut self, next: Option<&Proposal>) -> Verdict<bool> {
        let (chain, latest) = (&self.cluster.chain, self.cluster.chain.latest_epoch());
        let intent = |written_for, changes| Intent { written_for, until: Height::MAX, changes };
        let limit = |transfers| Change::Set(Parameter::BlockTransfers(transfers));
        let wanted = next.map(|it| intent(it.previous, it.changes.clone()));
        let is_unasked = self.plan.byzantine.is_empty()
            && wanted.as_ref().is_some_and(|it| Some(it) == Intent::upgrade(chain).as_ref());
        // Those that have been enacted stay, and so does one that the first change has overtaken.
        let earlier = self.operators.approved.iter().filter(|it| it.0.0 <= latest.number && !it.0.1);
        let overtaken = intent(chain.id(), vec![Change::Set(Parameter::Protocol(3)), limit(778)]);
        let of_all = Vec::from_iter(
            (earlier.map(|(_, it)| intent(it.proposal.previous, it.proposal.changes.clone())))
                .chain((latest.number > 0).then_some(overtaken))
                .chain(wanted.clone().filter(|_| !is_unasked)),
        );
        // The liars and others, with just under 60%, want something else too.
        let (mut members, mut stake) = (Vec::from_iter(latest.committee.ids()), 0);
        members.sort_by_key(|id| !self.plan.byzantine.contains(id));
        members.retain(|&id| {
            stake += latest.committee.stake(id);
            !latest.committee.reaches(stake, quorum::CERTIFICATE)
        });
        for host in 0..self.hosts.len() {
            let of_few =
                members.contains(&self.hosts[host].id).then(|| intent(latest.hash, vec![limit(777)]));
            let intents = of_all.iter().cloned().chain(of_few).collect();
            let wishes = Wishes { intents, takes_upgrades: is_unasked, ..Wishes::default() };
            self.deliver(host, Input::Event(Box::new(Event::Wishes(wishes))))?;
        }
        let Some(Ok((_, Preview { present, coming, rules, .. }))) = wanted.map(|it| it.proposal(chain, 0))
        else {
            return Ok(false);
        };
        let is_sure = |id: &_| !self.plan.byzantine.contains(id) && !self.plan.doomed.contains(id);
        let needed =
            if rules.protocol > latest.rules.protocol { quorum::ONE_ROUND } else { quorum::CERTIFICATE };
        let is_enough = [(&*present, needed), (&coming, quorum::ONE_ROUND)].iter().all(|(of, percent)| {
            of.reaches(present.ids().filter(is_sure).map(|id| of.stake(id)).sum(), *percent)
        });
        if is_enough && is_unasked {
            self.oracle.paths.reach("intent: an upgrade is left to the validators");
        }
        Ok(is_enough)
    }

    /// No block may even announce what the operators have not said.
    pub(super) fn check_intended(&mut self, change: &EpochChange) -> Verdict {
        let (said, found) = (self.operators.approved.get(&(change.epoch, false)), &change.approved.proposal);
        require!(
            said.is_some_and(|it| it.proposal.changes == found.changes),
            "intents",
            "nobody meant {found:?}"
        );
        if said.is_some_and(|it| it.proposal.expires > found.expires) {
            self.oracle.paths.reach("intent: validators have signed and announced one");
        }
        Ok(())
    }
}
