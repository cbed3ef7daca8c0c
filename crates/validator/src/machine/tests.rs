//! Whole validators in an epoch whose slots do not follow on from their last final block's.

mod restarts;

use std::collections::VecDeque;

use tidewater_chain::testing::TestChain;
use tidewater_chain::{Body, Change, Header, Parameter, SLOTS_PER_EPOCH};

use super::*;

/// Five validators, with links, disks and workers that take no time.
struct Cluster {
    test: TestChain,
    boundary: BlockId,
    height: u64,
    /// Those that are running.
    validators: Vec<Validator>,
    now: Time,
    /// What each has announced.
    finals: [Vec<Header>; 5],
    /// Changes what validator 0 sends.
    lie: fn(&mut Message),
    /// Whether a message from one validator to another is lost.
    is_lost: fn(ValidatorId, ValidatorId, &Message) -> bool,
    /// How many messages with its own votes or words validator 0 has sent.
    signed: usize,
}

impl Cluster {
    /// Each has the boundary block before `epoch` as its last final block, and knows no more of the end than that.
    fn at_epoch(epoch: u64) -> Self {
        Self::after(epoch, &[])
    }

    /// The same, and each change has made these `settings` too.
    fn after(epoch: u64, settings: &[Change]) -> Self {
        Self::among(&[1; 5], epoch, settings)
    }

    fn among(stakes: &[Stake; 5], epoch: u64, settings: &[Change]) -> Self {
        let mut test = TestChain::new(stakes);
        let mut genesis = test.chain.genesis().clone();
        genesis.parameters.replay_window = 4;
        test.chain = Arc::new(Chain::reopen(genesis).unwrap());
        (0..epoch).for_each(|_| _ = test.change([&[Change::Set(Parameter::Protocol(2))], settings].concat()));
        let (chain, mut parent) = (&test.chain, Header::GENESIS);
        let blocks = Vec::from_iter((1..chain.latest_epoch().first_height).map(|height| {
            let slot = chain.epoch_at_height(height).first_slot() + height;
            let block = Block::seal(&chain.id(), slot, &parent, 1, Body::default());
            parent = *block.header();
            block
        }));
        let log = || Recovered { fence: Some(0), is_anchored: true, ..Recovered::default() };
        let start = |me| {
            let mut ledger = Ledger::genesis(chain, test.allocations.iter().copied(), 0).unwrap();
            blocks.iter().for_each(|block| ledger.finalize(block).unwrap());
            Validator::new(Setup {
                chain: chain.clone(),
                me,
                signer: Arc::new(test.signer(me)),
                verifier: chain.clone(),
                ledger,
                recovered: log(),
                seed: [me as u8; 32],
                tuning: Tuning::default(),
            })
        };
        let validators = (0..5).map(start).collect();
        Self {
            boundary: parent.id(&chain.id()),
            height: parent.height,
            validators,
            test,
            now: Time::ZERO,
            finals: Default::default(),
            lie: |_| {},
            is_lost: |_, _, _| false,
            signed: 0,
        }
    }

    /// Hands `event` to validator `to`, and carries out all that follows from it.
    fn deliver(&mut self, to: ValidatorId, event: Event) {
        let (mut events, mut commands) = (VecDeque::from([(to, event)]), Vec::new());
        while let Some((id, event)) = events.pop_front() {
            let Some(validator) = self.validators.iter_mut().find(|it| it.id() == id) else { continue };
            validator.handle(self.now, event, &mut commands);
            let arrival = |sent: &Message| Event::Message {
                from: id,
                message: Message::decode(sent.encode()).unwrap(),
            };
            for command in commands.drain(..) {
                match command {
                    Command::Send { to, mut messages, .. } => {
                        messages.iter_mut().filter(|_| id == 0).for_each(self.lie);
                        let is_signed =
                            |it: &&Message| matches!(it, Message::Votes(_) | Message::Witnessed(..));
                        self.signed += messages.iter().filter(|_| id == 0).filter(is_signed).count();
                        for &peer in to.as_slice() {
                            let kept = messages.iter().filter(|it| !(self.is_lost)(id, peer, it));
                            events.extend(kept.map(|it| (peer, arrival(it))));
                        }
                    }
                    Command::Run(job) => events.push_back((id, Event::Done(job.run(&*validator.cx.chain)))),
                    Command::Sync(sync) => events.push_back((id, Event::Synced(sync))),
                    Command::Final { block, proof } => {
                        assert_eq!(proof.whole().verify(&*self.test.chain), Ok(block.id()));
                        self.finals[usize::from(id)].push(*block.header());
                    }
                    _ => {}
                }
            }
        }
    }

    fn run_for(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now += Duration::from_millis(10);
            (0..5).for_each(|id| self.deliver(id, Event::Tick));
        }
    }

    fn run_until(&mut self, is_done: impl Fn(&Status) -> bool) {
        while !self.validators.iter().all(|it| is_done(&it.status(self.now))) {
            assert!(self.now < Time::from_millis(20_000), "the chain does not get there");
            self.now += Duration::from_millis(10);
            (0..5).for_each(|id| self.deliver(id, Event::Tick));
        }
    }

    /// The epoch's first five blocks, on which all agree. A client submits a transfer as soon as it can.
    fn first_blocks(&mut self) -> Vec<Header> {
        let height = self.height;
        self.run_until(|status| status.serving);
        let (id, transfer) = (self.validators[0].id(), self.test.transfer(0, 1, 5, 0, height + 4));
        let batch = Arc::new(Batch::new(&self.test.chain.id(), vec![transfer]));
        self.deliver(id, Event::Submit { ticket: 0, batch });
        self.run_until(|status| {
            assert!(status.serving, "the jump in slots looks like a lag");
            status.tip.height >= height + 5
        });
        let blocks = |id: ValidatorId| self.finals[usize::from(id)][..5].to_vec();
        assert!(self.validators.iter().all(|it| blocks(it.id()) == blocks(id)));
        blocks(id)
    }
}

/// From epoch 110 on, a piece does not carry the whole of its slot.
#[test]
fn a_later_epoch_builds_on_the_boundary_block_and_pays_in_its_first_slot() {
    for epoch in [1, 110] {
        let (mut cluster, base) = (Cluster::at_epoch(epoch), epoch * SLOTS_PER_EPOCH);
        let blocks = cluster.first_blocks();
        assert_eq!(Vec::from_iter(blocks.iter().map(|it| it.slot - base)), [1, 2, 3, 4, 5]);
        assert_eq!((blocks[0].parent, blocks[0].transfers), (cluster.boundary, 1));
    }
}

#[test]
fn a_later_epoch_whose_first_leader_is_dead_builds_on_the_boundary_block_in_the_next_leaders_window() {
    let mut cluster = Cluster::at_epoch(1);
    let (chain, first) = (cluster.test.chain.clone(), SLOTS_PER_EPOCH + 1);
    cluster.validators.retain(|it| it.id() != chain.leader(first));
    let next = (first..).find(|&slot| chain.leader(slot) != chain.leader(first)).unwrap();
    let blocks = cluster.first_blocks();
    assert_eq!((blocks[0].parent, blocks[0].skipped_slots()), (cluster.boundary, first..next));
    assert_eq!(blocks.iter().map(|it| it.transfers).sum::<u32>(), 1);
}

#[test]
fn a_liar_who_calls_an_unused_slot_final_keeps_nobody_from_voting_after_a_restart_of_all() {
    let mut cluster = Cluster::at_epoch(1);
    cluster.lie = |message| {
        if let Message::Welcome(welcome) = message {
            welcome.finalized = SLOTS_PER_EPOCH - 1;
        }
    };
    assert_eq!(cluster.first_blocks()[0].parent, cluster.boundary);
}

#[test]
fn a_peer_that_has_just_started_is_told_of_a_change_that_is_yet_to_take_effect() {
    let mut cluster = Cluster::at_epoch(1);
    let mut is_told = || {
        let hello = crate::Hello { nonce: 1, finalized: 0, certified: SLOTS_PER_EPOCH + 1, log: None };
        let (event, mut commands) =
            (Event::Message { from: 1, message: Message::Hello(hello.into()) }, Vec::new());
        cluster.validators[0].handle(Time::ZERO, event, &mut commands);
        let tells = |it: &Message| matches!(it, Message::Epoch(crate::EpochMessage::Status { known: 2, .. }));
        commands.iter().any(|it| matches!(it, Command::Send { messages, .. } if messages.iter().any(tells)))
    };
    assert!(!is_told());
    cluster.test.change(vec![Change::Set(Parameter::Protocol(2))]);
    assert!(is_told());
}

#[test]
fn a_raised_block_limit_sizes_the_receiver_that_is_built_at_the_boundary() {
    let limit = 4 * tidewater_chain::DEFAULT_BLOCK_LIMIT;
    let mut cluster = Cluster::after(1, &[Change::Set(Parameter::BlockTransfers(limit as u32))]);
    cluster.first_blocks();
    let room = cluster.validators[0].blocks.receiver.assembler().slot_bytes();
    assert!(room > limit * tidewater_chain::TRANSFER_BYTES, "a full block does not fit {room} bytes");
}

#[test]
fn a_validator_that_has_long_heard_nobody_takes_no_block_until_its_sources_have_been_asked() {
    let mut cluster = Cluster::at_epoch(1);
    cluster.validators[0].door = Door::new(true);
    cluster.first_blocks();
    cluster.now += cluster.test.chain.long_absence();
    let (silence_ends, height) = (cluster.now, cluster.validators[0].ledger().tip().height);
    let run = |cluster: &mut Cluster| {
        cluster.run_for(5_000);
        [0, 1].map(|id| cluster.validators[id].ledger().tip().height)
    };
    let [ours, theirs] = run(&mut cluster);
    assert!(ours == height && theirs > height + 4, "{ours} and {theirs} since {silence_ends:?}");
    cluster.deliver(0, Event::Surveyed);
    let [ours, theirs] = run(&mut cluster);
    assert!(ours + 1 >= theirs, "{ours} and {theirs}");
}

/// Retired keys can sign any header. This one is far above the tip by its height, and below it by its slot.
fn offer_a_forged_snapshot(cluster: &mut Cluster) {
    let (test, header) = (&cluster.test, Header { height: 1_000, ..cluster.finals[0][0] });
    let manifest = tidewater_chain::Manifest { header, pages: 1, root: tidewater_chain::Hash::ZERO };
    let (digest, mut tally) = (manifest.digest(&test.chain.id()), tidewater_snapshot::Tally::default());
    for id in 0..5 {
        let signature = test.signer(id).attest(header.slot, &digest);
        tally.add(id, tidewater_snapshot::Attestation { height: header.height, digest, signature });
    }
    let certificate = tally.poll(&test.chain, manifest).unwrap().certify(&*test.chain).unwrap();
    let message = Message::Snapshot(tidewater_snapshot::Message::Certificate(Box::new(certificate)));
    cluster.deliver(0, Event::Message { from: 1, message });
}

/// Ticks validator 0 a few times, and says whether it is then fetching a snapshot.
fn fetches_a_snapshot(cluster: &mut Cluster) -> bool {
    for _ in 0..20 {
        cluster.now += Duration::from_millis(10);
        cluster.deliver(0, Event::Tick);
    }
    cluster.validators[0].snapshots.arriving(&cluster.validators[0].cx).is_some()
}

#[test]
fn a_snapshot_with_an_early_slot_is_given_up_when_its_signers_turn_out_to_have_retired() {
    let mut cluster = Cluster::at_epoch(1);
    cluster.first_blocks();
    offer_a_forged_snapshot(&mut cluster);
    assert!(fetches_a_snapshot(&mut cluster));
    cluster.test.change(Vec::from_iter((1..5).map(|member| Change::SetStake { member, stake: 0 })));
    cluster.test.chain.on_begun(2);
    assert!(!fetches_a_snapshot(&mut cluster), "it goes on with the retired keys' snapshot");
}

#[test]
fn a_certificate_that_one_leaver_may_have_completed_makes_no_block_final() {
    for has_left in [false, true] {
        let mut cluster = Cluster::at_epoch(1);
        if has_left {
            cluster.test.change(vec![Change::SetStake { member: 4, stake: 0 }]);
            cluster.test.chain.on_begun(2);
        }
        let block = BlockId { slot: SLOTS_PER_EPOCH + 1, hash: tidewater_chain::Hash([7; 32]) };
        let certificate = cluster.test.certificate(tidewater_chain::Claim::FastFinal(block), &[1, 2, 3, 4]);
        let sleeper = &mut cluster.validators[0];
        sleeper.on_old_finality(
            tidewater_chain::Finality::OneRound(certificate),
            admission::Warrant::Signatures,
        );
        assert_eq!(sleeper.blocks.held().is_tied(block), !has_left);
    }
}

#[test]
fn a_validator_that_has_long_heard_nobody_takes_no_snapshot_until_its_sources_have_been_asked() {
    let mut cluster = Cluster::at_epoch(1);
    cluster.validators[0].door = Door::new(true);
    cluster.first_blocks();
    cluster.validators.truncate(1);
    cluster.now += cluster.test.chain.long_absence();
    offer_a_forged_snapshot(&mut cluster);
    assert!(!fetches_a_snapshot(&mut cluster) && cluster.validators[0].door.awaits_survey());
}
