//! Plays the operators of a chain whose committee changes, and springs the faults that wait for each change.

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    BlockKind, Change, EpochChangeProof, EpochNumber, EpochRecord, Header, HistoryPeaks, Member, Parameter,
    Proposal, Record, SignedVote, ValidatorId, Vote, epoch_of,
};
use tidewater_validator::{Event, Message};

use super::HostId;
use super::faults::Fault;
use super::host::{Host, Input};
use super::oracle::{Verdict, require};
use super::succession::{Moment, Step};
use super::world::{Happening, World};

impl World<'_> {
    /// Whether the host's keys are not known to be a member's yet, or have been switched off.
    pub(super) fn is_kept_down(&self, host: HostId) -> bool {
        let Some(succession) = &self.plan.succession else { return false };
        if self.hosts[host].is_ghost {
            return !self.are_ghosts_about();
        }
        let is_founder = usize::from(self.hosts[host].id) < succession.founders.len();
        self.operators.stopped.contains(&host)
            || !(is_founder || self.operators.starts.get(&host).is_some_and(|&at| self.now >= at))
    }

    pub(super) fn awaits_an_epoch(&self) -> bool {
        self.plan.succession.is_some()
            && !self.operators.passed.contains(&(self.plan.last_epoch(), Moment::Begun))
    }

    /// Hands the next proposal to one validator, again and again until it has passed.
    pub(super) fn operate(&mut self) -> Verdict {
        let (Some(succession), chain) = (&self.plan.succession, &self.cluster.chain) else { return Ok(()) };
        let latest = chain.latest_epoch();
        for host in self.hosts.iter().filter(|_| self.now >= self.plan.heal_at) {
            let Some(known) = host.process.as_ref().map(|it| it.verifier.chain()) else { continue };
            let can_tell = |other: &Host| {
                other.id != host.id
                    && other.honest
                    && other.process.is_some()
                    && known.latest_epoch().committee.contains(other.id)
            };
            // One whose peers have all gone needs its sources.
            if succession.leavers_stop || !self.hosts.iter().any(can_tell) {
                self.cluster.tell(known);
            }
        }
        let Some(steps) = succession.changes.get(latest.number as usize) else {
            return if succession.by_intents { self.intend(None).map(drop) } else { Ok(()) };
        };
        if succession.haunting.as_ref().is_some_and(|it| self.now <= it.leak_at) {
            return Ok(());
        }
        let is_rival = succession.has_rivals && self.rng.random();
        let approved = self.operators.approved.entry((latest.number + 1, is_rival)).or_insert_with(|| {
            let mut unused = succession.stakes()[latest.number as usize].len()..;
            let mut entry = || self.cluster.entry(unused.next().expect("there is no last"));
            let member = |id| latest.committee.member(id).expect("a plan names members");
            let change = |&step: &Step| match step {
                Step::Admit(stake) => Change::Admit(Member { stake, entry: entry() }),
                Step::ReplaceKeys(id) => Change::ReplaceKeys { member: member(id), entry: entry() },
                Step::SetStake(id, stake) => Change::SetStake { member: member(id), stake },
                Step::BlockLimit(limit) => Change::Set(Parameter::BlockTransfers(limit)),
                Step::SlotMs(slot_ms) => Change::Set(Parameter::SlotMs(slot_ms)),
            };
            let test = TestChain { chain: chain.clone(), allocations: Vec::new() };
            let protocol = Parameter::Protocol(self.plan.upgrades_to.max(self.plan.protocol));
            let settings =
                self.plan.money.settings(self.plan.protocol, Some(chain)).into_iter().chain([protocol]);
            let proposal = test.propose(steps.iter().map(change).chain(settings.map(Change::Set)).collect());
            test.approve(Proposal { expires: proposal.expires + u64::from(is_rival), ..proposal })
        });
        let approved = Box::new(approved.clone());
        if succession.by_intents && self.intend(Some(&approved.proposal))? {
            return Ok(());
        }
        let event = Event::Proposal(approved);
        let members = (0..self.hosts.len()).filter(|&host| latest.committee.contains(self.hosts[host].id));
        // Seldom, so that it has to spread by itself. But rivals must both be about.
        let host =
            members.choose(&mut self.rng).filter(|_| succession.has_rivals || self.rng.random_ratio(1, 6));
        host.map_or(Ok(()), |host| self.deliver(host, Input::Event(Box::new(event))))
    }

    /// Sees what any validator logs. The oracle's chain learns of each epoch here, and checks every signature.
    pub(super) fn watch_epochs(&mut self, record: &Record) -> Verdict {
        let (Some(succession), chain) = (&self.plan.succession, &self.cluster.chain) else { return Ok(()) };
        match record {
            Record::Epoch(EpochRecord::Change(change)) => {
                if succession.by_intents {
                    self.check_intended(change)?;
                }
                self.operators.boundaries.insert(u64::from(change.epoch) - 1, change.boundary_height);
                let announced = &mut self.operators.announced;
                if announced.iter().any(|it| it.0 == change.epoch)
                    & announced.insert((change.epoch, change.hash(&chain.id())))
                {
                    self.oracle.paths.reach("epoch: rival changes are announced");
                }
                self.reach(change.epoch, Moment::Announced);
            }
            Record::Epoch(EpochRecord::Proof(proof)) => {
                let number = proof.change.epoch;
                let known = chain.epoch(number.into()).and_then(|it| it.proof.as_ref());
                if known != Some(proof) {
                    let checked = chain.check_change(EpochChangeProof::clone(proof), &*self.cluster.verifier);
                    let added = checked.and_then(|epoch| chain.add_epoch(epoch));
                    require!(added.is_ok(), "one change", "{added:?} for {proof:?}");
                }
                if matches!(proof.block, tidewater_chain::Announcement::Suffix { .. }) {
                    self.oracle.paths.reach("epoch: a change is proven by a suffix block");
                }
                self.operators.boundaries.insert(u64::from(number) - 1, proof.change.boundary_height);
                let committee = &chain.committee(chain.epoch(number.into()).map_or(0, |it| it.first_slot()));
                for host in (0..self.hosts.len()).filter(|&host| committee.contains(self.hosts[host].id)) {
                    if self.is_kept_down(host) && !self.operators.starts.contains_key(&host) {
                        self.operators.starts.insert(host, self.now + succession.lateness);
                        self.agenda.add(
                            self.now + succession.lateness,
                            Happening::Fault(Fault::Restart(host, None)),
                        );
                    }
                }
                self.reach(number, Moment::Known);
            }
            Record::Epoch(EpochRecord::End(end)) => {
                let (proven, known) =
                    (end.verify(&*self.cluster.verifier), chain.timeline().end_of(end.epoch()));
                require!(
                    proven.is_ok_and(|it| known.is_none_or(|slot| slot == it.slot)),
                    "one end",
                    "{proven:?} after {known:?}"
                );
                chain.on_final(&end.boundary);
                let mut losers = self
                    .operators
                    .candidates
                    .iter()
                    .filter(|it| epoch_of(it.slot) == end.epoch() && Ok(**it) != proven);
                if losers.any(|&it| self.oracle.is_certified(it)) {
                    self.oracle.paths.reach("epoch: a certified boundary block loses to another");
                }
                self.oracle.paths.reach(match end.suffix {
                    Some(_) => "epoch: ended by a suffix block",
                    None => "epoch: ended by its boundary block",
                });
                self.reach(end.epoch() as EpochNumber + 1, Moment::Ended);
            }
            Record::Block { header, .. } if header.kind() != BlockKind::Suffix => {
                let Some(&boundary) = self.operators.boundaries.get(&epoch_of(header.slot)) else {
                    return Ok(());
                };
                if header.height + succession.stifled > boundary {
                    self.operators.stifled.insert(header.slot);
                }
                self.operators.candidates.extend((header.height == boundary).then(|| header.id(&chain.id())));
                if header.height + 2 >= boundary {
                    self.reach(epoch_of(header.slot) as EpochNumber + 1, Moment::Near);
                }
            }
            Record::Final { block, .. } => {
                chain.on_final(block.header());
                self.check_root_of_history(block.header())?;
                self.reach(epoch_of(block.id().slot) as EpochNumber, Moment::Begun);
            }
            _ => {}
        }
        Ok(())
    }

    /// A validator may log a block before the oracle has its ancestors, so each root waits until that has them.
    fn check_root_of_history(&mut self, header: &Header) -> Verdict {
        let (chain, unchecked) = (&self.cluster.chain, &mut self.operators.unchecked_roots);
        if matches!(header.kind(), BlockKind::Reconfiguration(_)) {
            let root = chain.history_root(epoch_of(header.slot) as EpochNumber + 1);
            unchecked.extend(root.map(|root| (header.height - 1, root)));
        }
        while let Some(entry) = unchecked.first_entry().filter(|it| *it.key() <= self.oracle.height()) {
            let ((parent, root), mut history) = (entry.remove_entry(), HistoryPeaks::default());
            let earlier = self.oracle.blocks().iter().filter(|it| (1..=parent).contains(&it.header().height));
            earlier.for_each(|it| history.push(&it.id().hash));
            require!(root == history.root(), "one history", "{root:?} after height {parent}");
            self.oracle.paths.reach("epoch: a change has a root of history");
        }
        Ok(())
    }

    fn reach(&mut self, epoch: EpochNumber, moment: Moment) {
        let Some(succession) =
            self.plan.succession.as_ref().filter(|_| self.operators.passed.insert((epoch, moment)))
        else {
            return;
        };
        let due = succession.ambushes.iter().filter(|it| (it.0, it.1) == (epoch, moment));
        if due.clone().all(|it| self.now + it.2 <= self.plan.heal_at) {
            due.for_each(|(.., after, fault)| {
                self.agenda.add(self.now + after, Happening::Fault(fault.clone()))
            });
        }
        if moment == Moment::Begun && succession.leavers_stop {
            let stakes = &succession.stakes()[epoch as usize];
            for host in
                (0..self.hosts.len()).filter(|&host| stakes.get(usize::from(self.hosts[host].id)) == Some(&0))
            {
                self.operators.stopped.insert(host);
                self.agenda.add(self.now, Happening::Fault(Fault::Crash { host, after_commands: 0 }));
            }
        }
    }

    /// What is left of `message` for `to`, if it holds votes that would make a stifled block final: all final votes, and the notar
    /// votes of just over a fifth of the stake.
    pub(super) fn stifle(&self, from: ValidatorId, to: ValidatorId, message: &Message) -> Option<Message> {
        let Message::Votes(votes) = message else { return None };
        (self.now < self.plan.heal_at && !self.operators.stifled.is_empty()).then_some(())?;
        let is_muted = |slot| {
            let committee = self.cluster.chain.committee(slot);
            let ring = committee.ids().filter(|&id| id > to).chain(committee.ids().filter(|&id| id < to));
            !committee.exceeds(ring.take_while(|&id| id != from).map(|id| committee.stake(id)).sum(), 20)
        };
        let passes = |signed: &&SignedVote| match signed.vote {
            vote if !self.operators.stifled.contains(&vote.slot()) => true,
            Vote::Notar(block) => !is_muted(block.slot),
            vote => !matches!(vote, Vote::Final(_)),
        };
        Some(Message::Votes(votes.iter().filter(passes).copied().collect()))
    }
}
