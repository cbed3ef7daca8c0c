//! Whole validators that come back: from a kill, from a pause, or on a new machine.

use tidewater_chain::{Outside, SigningState};

use super::*;
use crate::EpochMessage;

impl Cluster {
    /// Starts validator `me` again, at the genesis of `chain`.
    fn restart(&mut self, me: ValidatorId, chain: Arc<Chain>, recovered: Recovered) {
        self.validators[usize::from(me)] = Validator::new(Setup {
            ledger: Ledger::genesis(&chain, self.test.allocations.iter().copied(), 0).unwrap(),
            verifier: chain.clone(),
            chain,
            me,
            signer: Arc::new(self.test.signer(me)),
            recovered,
            seed: [9; 32],
            tuning: Tuning::default(),
        });
    }

    fn replace_machine_of_first(&mut self) {
        let outside =
            Outside { compares_histories: true, absence: Duration::from_secs(86_400), ..Outside::default() };
        self.restart(0, self.test.chain.at_genesis().into(), Recovered { outside, ..Recovered::default() });
    }
}

#[test]
fn a_signing_state_of_the_next_epoch_keeps_nobody_from_ending_this_one() {
    let mut cluster = Cluster::at_epoch(0);
    let ahead =
        SigningState { witness_from: SLOTS_PER_EPOCH + 1, seals: Vec::new(), led: SLOTS_PER_EPOCH - 3 };
    for id in 0..5 {
        let log = Recovered {
            fence: Some(0),
            is_anchored: true,
            signing: Some(ahead.clone()),
            ..Recovered::default()
        };
        cluster.restart(id, cluster.test.chain.clone(), log);
    }
    cluster.run_until(|status| status.tip.height >= 5);
}

#[test]
fn one_that_wakes_from_a_long_pause_signs_nothing_until_sixty_percent_has_answered() {
    let mut cluster = Cluster::at_epoch(0);
    cluster.first_blocks();
    let sleeper = cluster.validators.remove(0);
    cluster.run_for(15_000);
    cluster.validators.insert(0, sleeper);
    cluster.is_lost = |from, to, it| to == 0 && from > 1 && matches!(it, Message::Welcome(_));
    let head = cluster.validators[1].ledger().tip().slot;
    while cluster.validators[0].epoch.consensus.votor().highest_certified() < head {
        cluster.run_for(10);
    }
    cluster.signed = 0;
    cluster.run_for(10_000);
    assert!(cluster.validators[0].ledger().tip().slot > head, "it has not caught up");
    assert_eq!((cluster.signed, cluster.validators[0].lifecycle.phase()), (0, Phase::CatchingUp));
    assert!(cluster.validators[0].lifecycle.is_serving(), "it refuses its clients meanwhile");
    cluster.is_lost = |_, _, _| false;
    cluster.run_for(3_000);
    assert!(cluster.signed > 0 && cluster.validators[0].is_voting());
}

/// A known issue. Votes get round a broken link in certificates, and the answers that it waits for do not.
#[test]
#[should_panic(expected = "the chain stands after a pause of 15000 ms")]
fn one_that_wakes_helps_a_chain_that_needs_it_though_one_of_its_links_is_broken() {
    for pause in [400, 15_000] {
        let mut cluster = Cluster::among(&[25, 25, 25, 24, 1], 0, &[]);
        cluster.first_blocks();
        let sleeper = cluster.validators.remove(0);
        cluster.run_for(pause);
        cluster.validators.insert(0, sleeper);
        cluster.is_lost = |from, to, _| from > 2 || to > 2 || (from != 1 && to != 1);
        cluster.run_for(5_000);
        let height = cluster.validators[1].ledger().tip().height;
        cluster.run_for(20_000);
        let has_moved = cluster.validators[1].ledger().tip().height > height;
        assert!(has_moved, "the chain stands after a pause of {pause} ms");
    }
}

#[test]
fn a_member_that_names_false_epochs_keeps_no_replacement_machine_out() {
    for named in [0, 1, 7] {
        let mut cluster = Cluster::among(&[20, 20, 20, 20, 1], 0, &[]);
        cluster.replace_machine_of_first();
        cluster.is_lost = |from, _, it| from == 4 && matches!(it, Message::Epoch(_));
        for _ in 0..35 {
            let claim = EpochMessage::Status { known: named, hash: tidewater_chain::Hash::ZERO, active: 0 };
            cluster.deliver(0, Event::Message { from: 4, message: Message::Epoch(claim) });
            cluster.run_for(1_000);
        }
        let ours = &cluster.validators[0];
        assert!(!ours.lifecycle.is_halted() && ours.is_voting(), "epoch {named}");
        let is_still_asked = ours.lifecycle.dissenters(&ours.cx) == [(4, named)];
        assert_eq!(is_still_asked, named > 0, "a late proof would not be heard");
    }
}

fn is_proof(message: &Message) -> bool {
    matches!(message, Message::Epoch(EpochMessage::Part { .. } | EpochMessage::End(_)))
}

/// The small member's history parts from the others' after so many changes, and each has so many in all.
#[test]
fn a_replacement_machine_stops_if_one_small_member_proves_another_history() {
    for (shared, ours, theirs) in [(0, 1, 1), (0, 3, 1), (0, 3, 3), (1, 3, 2), (1, 2, 5)] {
        let stakes = [20, 20, 20, 20, 1];
        let (mut cluster, rival) = (Cluster::among(&stakes, ours, &[]), Cluster::among(&stakes, shared, &[]));
        let other = [Parameter::Protocol(2), Parameter::BlockTransfers(500)].map(Change::Set);
        (shared..theirs).for_each(|_| _ = rival.test.change(other.to_vec()));
        cluster.restart(4, rival.test.chain.clone(), Recovered::default());
        cluster.replace_machine_of_first();
        // The others are the first to prove theirs, and that member is never shown it.
        cluster.is_lost = |from, to, it| (from == 4 || to == 4) && is_proof(it);
        cluster.run_for(6_000);
        let first = &cluster.validators[0];
        assert_eq!((u64::from(first.cx.chain.latest_epoch().number), first.active_epoch()), (ours, 0));
        cluster.is_lost = |_, to, it| to == 4 && is_proof(it);
        cluster.run_for(5_000);
        assert!(cluster.validators[0].lifecycle.is_halted(), "{shared}, {ours}, {theirs}");
    }
}

/// A known issue. Until its proof comes, the small member cannot be told from a liar.
#[test]
#[should_panic(expected = "it serves a history that is disputed")]
fn a_replacement_machine_serves_nothing_while_a_true_objection_is_unproven() {
    let stakes = [20, 20, 20, 20, 1];
    let (mut cluster, honest) = (Cluster::among(&stakes, 0, &[]), Cluster::among(&stakes, 1, &[]));
    cluster.restart(4, honest.test.chain.clone(), Recovered::default());
    cluster.replace_machine_of_first();
    cluster.is_lost = |from, to, it| (from == 4 || to == 4) && is_proof(it);
    cluster.run_for(35_000);
    assert!(!cluster.validators[0].lifecycle.dissenters(&cluster.validators[0].cx).is_empty());
    assert!(!cluster.validators[0].lifecycle.is_serving(), "it serves a history that is disputed");
}
