//! Does for a simulated follower what its threads do for a real one. Where they rank its sources, this draws lots.

use rand::Rng;
use tidewater_api::FinalBlock;
use tidewater_chain::{Batch, Height, Payment, Reference, Transfer};
use tidewater_client::{ProvenBlock, check_proof};
use tidewater_follower::{Proven, SourceId};

use super::disk::Mishap;
use super::follower::{Closing, Follower, Wiring};
use super::oracle::{Stop, Verdict, require};
use super::source::{Source, Truth};
use super::world::{Happening, World};
use super::{MS, Micros, SECOND, pick};

const LONGEST_GAP: Micros = 150 * MS;
const BLOCKS_AT_ONCE: Height = 8;

/// How long it gets once the validators are well, if it has an honest source.
const PATIENCE: Micros = 90 * SECOND;

impl World<'_> {
    /// One turn of the follower.
    pub(super) fn follow(&mut self) -> Verdict {
        let Some(mut follower) = self.follower.take() else { return Ok(()) };
        self.agenda.add(self.now + follower.rng.random_range(MS..LONGEST_GAP), Happening::Follower);
        let verdict = self.take_turn(&mut follower);
        self.follower = Some(follower);
        verdict
    }

    fn take_turn(&mut self, follower: &mut Follower) -> Verdict {
        let is_stormy = self.now < self.plan.heal_at;
        if follower.replica.is_none() {
            if !is_stormy || follower.rng.random_ratio(1, 10) {
                self.start_follower(follower);
            }
            return Ok(());
        }
        let source = follower.rng.random_range(0..self.plan.sources.len());
        self.watch(follower, source, is_stormy);
        let is_doomed = is_stormy && follower.rng.random_ratio(1, 40);
        let fuse = if is_doomed { follower.rng.random_range(1..6) } else { u32::MAX };
        self.fetch(follower, source, fuse)?;
        if is_doomed {
            self.trace(format_args!("the follower is down"));
            follower.lose_power();
        }
        let Some(replica) = &follower.replica else { return Ok(()) };
        self.oracle.of_follower().check_state(replica)?;
        if is_stormy
            && self.plan.transfers_per_s > 0
            && replica.is_serving()
            && follower.rng.random_ratio(1, 8)
        {
            let (height, balance) = (self.oracle.height(), |address: &_| self.oracle.balance(address));
            let transfer = self.clients.next(self.cluster, height, balance, &mut follower.rng);
            self.submit_to(follower, transfer)?;
        }
        self.pass_on(follower)
    }

    fn start_follower(&mut self, follower: &mut Follower) {
        let mishap = pick(&mut follower.rng, &[None, None, Some(Mishap::Old), Some(Mishap::Empty)]);
        mishap.inspect(|&mishap| follower.disk.suffer(mishap, &mut follower.rng));
        follower.start(self.cluster);
        follower.started_at = self.oracle.height();
        self.trace(format_args!(
            "the follower starts at height {}, after {mishap:?}",
            follower.disk.height()
        ));
        self.oracle.of_follower().on_start(follower.disk.height(), mishap, &self.plan.sources);
    }

    fn ask(&self, follower: &mut Follower, source: SourceId, height: Height) -> Option<FinalBlock> {
        self.truth().answer(self.plan.sources[source].trick, height, &mut follower.rng)
    }

    fn truth(&self) -> Truth<'_> {
        Truth {
            chain_id: self.cluster.chain.id(),
            blocks: self.oracle.blocks(),
            proofs: self.oracle.proofs(),
        }
    }

    /// The height of an honest source, if it serves.
    fn height_of(&self, Source { host, .. }: Source) -> Option<Height> {
        let host = &self.hosts[host];
        let status = host.validator().map(|validator| validator.status(host.clock(self.now)));
        status.filter(|status| status.serving).map(|status| status.tip.height)
    }

    /// Asks a source how far it has come, and for the proof of that.
    fn watch(&mut self, follower: &mut Follower, id: SourceId, is_stormy: bool) {
        let source = self.plan.sources[id];
        let claimed = match source.trick {
            Some(trick) => Some(self.truth().claim(trick, &mut follower.rng)),
            None => self.height_of(source).filter(|_| !is_stormy || follower.rng.random_ratio(3, 4)),
        };
        let is_proven = |&height: &Height| {
            let proof = self.ask(follower, id, height).map(|block| block.proof);
            proof.is_some_and(|proof| check_proof(&proof, height, &*self.cluster.verifier).is_ok())
        };
        let height =
            claimed.filter(|&height| height == 0).or(claimed.filter(|&height| height > 0).filter(is_proven));
        let was_up = std::mem::replace(&mut follower.heights[id], height).is_some();
        if let Some(replica) = &mut follower.replica {
            replica.on_contact(id, height);
            // This is the least that an honest source's barrier promises. Other seeds check that it keeps that promise.
            let barrier = claimed.filter(|&height| source.trick.is_some() || height >= follower.started_at);
            barrier.inspect(|&height| replica.on_barrier(id, height));
            if was_up != height.is_some() {
                replica.on_link(id, !was_up);
            }
        }
    }

    /// Takes the next blocks from a source, up to the first that fails its check.
    fn fetch(&mut self, follower: &mut Follower, source: SourceId, fuse: u32) -> Verdict {
        let (tip, mut blocks) = (follower.disk.height(), Vec::new());
        for height in tip + 1..=follower.heights[source].unwrap_or(0).min(tip + BLOCKS_AT_ONCE) {
            let Some(answer) = self.ask(follower, source, height) else { break };
            let Ok(block) = ProvenBlock::check(answer, height, &*self.cluster.verifier) else {
                require!(
                    self.plan.sources[source].trick.is_some(),
                    "follower",
                    "it refuses the true block {height}"
                );
                self.oracle.paths.reach("follower: a false block refused");
                break;
            };
            blocks.push(Proven::from(block));
        }
        let Some(replica) = follower.replica.as_mut().filter(|_| !blocks.is_empty()) else { return Ok(()) };
        let mut wiring = Wiring { disk: &mut follower.disk, fuse, announced: Vec::new() };
        let (outcome, mut oracle) = (replica.extend(blocks, &mut wiring), self.oracle.of_follower());
        wiring
            .announced
            .iter()
            .try_for_each(|(block, proof, durable)| oracle.on_final(block, proof, *durable))?;
        match outcome {
            Ok(unpayable) => unpayable.iter().try_for_each(|(id, _)| oracle.on_unpayable(id)),
            Err(_) if wiring.fuse == 0 => {
                self.oracle.paths.reach("follower: cut off in the middle of its blocks");
                Ok(())
            }
            Err(why) => Err(Stop::Violation("follower", format!("it stops: {why:#}"))),
        }
    }

    fn submit_to(&mut self, follower: &mut Follower, transfer: Transfer) -> Verdict {
        let batch = Batch::new(&self.cluster.chain.id(), vec![transfer]);
        self.oracle.on_issued(&batch);
        let verdicts = follower.replica.as_mut().map(|replica| replica.admit(&batch)).unwrap_or_default();
        batch
            .iter()
            .zip(verdicts)
            .try_for_each(|(it, verdict)| self.oracle.of_follower().on_admitted(it, verdict))
    }

    fn pass_on(&mut self, follower: &mut Follower) -> Verdict {
        for (source, transfers) in follower.replica.iter_mut().flat_map(|replica| replica.take_outgoing()) {
            if let Source { host, trick: None } = self.plan.sources[source] {
                self.oracle.paths.reach("follower: transfers passed on");
                self.hand_in(host, transfers)?;
            }
        }
        Ok(())
    }

    /// To be called once the validators have shown all that they must. Says whether the follower has too.
    pub(super) fn review_follower(&mut self) -> Verdict<bool> {
        let Some(mut follower) = self.follower.take() else { return Ok(true) };
        let closing = Closing { since: self.now, height: self.oracle.height(), transfer: None };
        let mut closing = follower.closing.unwrap_or(closing);
        let owed = self.owed_by(&mut follower, &mut closing)?;
        follower.closing = Some(closing);
        self.follower = Some(follower);
        let Some(owed) = owed else { return Ok(true) };
        require!(self.now < closing.since + PATIENCE, "follower", "with an honest source, {owed}");
        Ok(false)
    }

    fn owed_by(&mut self, follower: &mut Follower, closing: &mut Closing) -> Verdict<Option<&'static str>> {
        let sources = &self.plan.sources;
        let is_sound = |source: &&Source| source.trick.is_none() && self.height_of(**source).is_some();
        let sound = sources.iter().filter(is_sound).count();
        let replica =
            follower.replica.as_ref().filter(|replica| replica.ledger().tip().height >= closing.height);
        let Some(replica) = replica else { return Ok((sound > 0).then_some("it does not catch up")) };
        if !replica.is_serving() {
            return Ok((2 * sound > sources.len()).then_some("it does not serve"));
        }
        // Each source may hold a transfer up for four blocks.
        let window = self.cluster.chain.replay_window();
        if sound == 0 || window < 4 * sources.len() as Height + 16 {
            return Ok(None);
        }
        if closing.transfer.is_some_and(|id| self.oracle.of_follower().has_receipt(&id)) {
            self.oracle.paths.reach("follower: a last transfer paid");
            return Ok(None);
        }
        let (sender, receiver) = (self.cluster.address(0), self.cluster.address(1));
        let expires = closing.height + window;
        let transfer = self
            .cluster
            .sign(0, Payment { sender, receiver, amount: 1, reference: Reference([!0; 16]), expires });
        closing.transfer = Some(transfer.id(&self.cluster.chain.id()));
        self.submit_to(follower, transfer)?;
        Ok(Some("its last transfer is not paid"))
    }
}
