//! Starts near the end of an epoch.

use tidewater_chain::Outside;

use super::*;

/// The second epoch's first slot.
const FIRST: Slot = tidewater_chain::SLOTS_PER_EPOCH + 1;

impl Starter {
    fn cross(&mut self) -> Option<Joined> {
        self.1.cross(&mut self.0.cx, (&self.0.committee, FIRST), &Recovered::default())
    }
}

/// The first epoch ends in slot 40.
#[test]
fn only_a_log_that_is_complete_from_the_boundary_block_or_before_vouches_for_the_next_epoch() {
    for (fence, has_joined) in [(40, true), (41, true), (40, false), (41, false)] {
        let bench = Bench::of(tidewater_chain::testing::TestChain::with_boundaries(&[1; 5], &[40]), 0);
        let log = Recovered { fence: Some(fence), is_anchored: true, ..Recovered::default() };
        let ours = Lifecycle::new(&bench.cx, &bench.committee, NONCE, &log);
        let mut starter = Starter(bench, ours);
        if has_joined {
            starter.take(1..=4, &STARTING);
            assert_eq!(starter.after(0), Some(Joined::FromLog(fence)));
        }
        let Starter(bench, ours) = &mut starter;
        let joined = ours.cross(&mut bench.cx, (&bench.committee, FIRST), &Recovered::default());
        assert_eq!(joined, (has_joined && fence == 40).then_some(Joined::FromLog(FIRST)), "{fence}");
        assert_eq!((ours.lacks_log(), ours.is_serving()), (fence == 41, joined.is_some()), "{fence}");
        assert_ne!(
            ours.rejoin().map(Rejoin::nonce),
            Some(NONCE),
            "an answer of the old committee could count"
        );
    }
}

#[test]
fn a_log_outlasts_a_boundary_that_it_has_leapt_over_only_if_its_fence_cannot_lie_beyond() {
    let bench = Bench::new(&[1; 5]);
    announce_changes(&bench, 3);
    let (Bench { mut cx, committee, test, .. }, genesis) = (bench, tidewater_chain::Header::GENESIS);
    let [first, second, third] = [1, 2, 3].map(|number| test.chain.epoch(number).unwrap());
    let soonest_end = 9_000 + (first.first_height - 1) - 10;
    for fence in [8_001, soonest_end, soonest_end + 1] {
        cx.tip_slot = 9_000;
        let log = Recovered { fence: Some(fence), ..Recovered::default() };
        let mut ours = Lifecycle::new(&cx, &committee, NONCE, &log);
        ours.on_tip(&tidewater_chain::Header { slot: 9_000, height: 10, ..genesis });
        cx.tip_slot = second.first_slot();
        ours.on_tip(&tidewater_chain::Header { slot: cx.tip_slot, height: second.first_height, ..genesis });
        ours.cross(&mut cx, (&committee, third.first_slot()), &Recovered::default());
        assert_eq!(ours.lacks_log(), fence > soonest_end, "{fence}");
    }
}

/// Of the last block before its fence, it has only the certificate. The slots after the boundary block are skipped.
fn at_a_fence_near_the_boundary(log: &Recovered, windows_beyond: u64) -> (Starter, Slot) {
    let mut starter = Starter::with(&[1; 9], log);
    announce_changes(&starter.0, 1);
    let boundary = starter.0.cx.chain.latest_epoch().first_height - 1;
    let fence = Window::of(boundary).plus(windows_beyond).first();
    let answered = fence - 9 * SLOTS_PER_WINDOW;
    for block in starter.0.empty_blocks(fence - 1) {
        let slot = block.id().slot;
        if slot >= answered {
            starter.0.certify(if slot > boundary { Claim::Skip(slot) } else { Claim::FastFinal(block.id()) });
        }
        if slot < (fence - 1).min(boundary) {
            starter.0.blocks.executor.finalize(&block).unwrap();
            starter.0.cx.tip_slot = slot;
            starter.1.on_tip(block.header());
        }
        if slot == answered {
            starter.hear(1..=6, &Welcome { finalized: slot, certified: slot, ..AT_GENESIS });
            assert_eq!(starter.1.awaited_fence(), Some(fence));
        }
    }
    (starter, fence)
}

#[test]
fn one_that_rebooted_before_the_boundary_block_needs_no_operator_in_the_next_epoch() {
    come_back_before_the_boundary_block(&Recovered { fence: Some(0), ..Recovered::default() });
}

#[test]
fn one_that_lost_its_disk_before_the_boundary_block_votes_from_the_next_epochs_first_slot() {
    come_back_before_the_boundary_block(&Recovered::default());
}

#[test]
fn one_that_lost_its_machine_before_the_boundary_block_votes_from_the_next_epochs_first_slot() {
    come_back_before_the_boundary_block(&on_a_new_machine());
}

fn on_a_new_machine() -> Recovered {
    Recovered { outside: Outside { compares_histories: true, ..Outside::default() }, ..Recovered::default() }
}

/// Retired keys can replay the end of their epoch to one that has long voted in the next.
#[test]
fn answers_that_may_be_of_retired_keys_let_no_empty_disk_vote_in_the_next_epoch() {
    let doubts: [fn(&mut Starter); 2] =
        [|it| it.0.cx.chain.on_begun(1), |it| it.1.on_status(8, 2, Hash::ZERO)];
    for doubt in doubts {
        let mut starter = at_the_boundary_block(&on_a_new_machine(), 12, 6);
        doubt(&mut starter);
        assert_eq!(starter.cross(), None);
    }
}

fn come_back_before_the_boundary_block(log: &Recovered) {
    let cases = [(12, 6, true), (12, 5, false), (4, 6, true), (3, 6, false), (1, 6, false), (0, 6, false)];
    for (slots_before, voters, resumes) in cases {
        let mut starter = at_the_boundary_block(log, slots_before, voters);
        assert_eq!(starter.cross().is_some(), resumes, "{voters} have answered {slots_before} slots before");
        assert_eq!(starter.0.written().contains(&Record::Fence(FIRST)), resumes);
    }
}

fn at_the_boundary_block(log: &Recovered, slots_before: Slot, voters: ValidatorId) -> Starter {
    let mut starter = Starter::with(&[1; 9], log);
    announce_changes(&starter.0, 1);
    let boundary = starter.0.cx.chain.latest_epoch().first_height - 1;
    for block in starter.0.empty_blocks(boundary) {
        let slot = block.id().slot;
        starter.0.blocks.executor.finalize(&block).unwrap();
        starter.0.cx.tip_slot = slot;
        if slot + slots_before == boundary {
            starter.0.certify(Claim::FastFinal(block.id()));
            starter.hear(1..=voters, &Welcome { finalized: slot, certified: slot, ..AT_GENESIS });
        }
        starter.0.cx.chain.on_final(block.header());
    }
    starter
}

#[test]
fn a_rebooted_validator_votes_among_the_suffix_blocks_and_keeps_its_log_for_the_next_epoch() {
    let (rebooted, lost) = (Recovered { fence: Some(0), ..Recovered::default() }, Recovered::default());
    for (log, windows_beyond) in [(&rebooted, 1), (&rebooted, 8), (&lost, 1), (&lost, 8)] {
        let (mut starter, fence) = at_a_fence_near_the_boundary(log, windows_beyond);
        assert_eq!(starter.after(0), Some(Joined::AtFence(fence)), "it waits for its operator");
        assert!(starter.0.written().ends_with(&[Record::LastingFence(fence), Record::Fence(fence)]));
        assert_eq!(starter.cross(), Some(Joined::FromLog(FIRST)));
    }
}

#[test]
fn a_lasting_fence_covers_the_next_epoch_after_a_restart_and_a_later_fence_does_not() {
    for (fence, covers) in [(45, true), (85, false)] {
        let bench = Bench::of(tidewater_chain::testing::TestChain::with_boundaries(&[1; 5], &[40]), 0);
        let log = Recovered { fence: Some(fence), lasting_fence: Some(45), ..Recovered::default() };
        let ours = Lifecycle::new(&bench.cx, &bench.committee, NONCE, &log);
        let mut starter = Starter(bench, ours);
        assert_eq!((starter.cross(), starter.1.lacks_log()), (None, !covers), "{fence}");
    }
}

#[test]
fn an_unconfirmed_log_passes_no_fence_that_may_lie_beyond_a_boundary_block_that_has_yet_to_arrive() {
    let sound = Recovered { fence: Some(0), ..Recovered::default() };
    let (unread, lost) = (Recovered { may_regain_fence: true, ..Recovered::default() }, Recovered::default());
    // A fence nine windows beyond was set by answers from just before that block.
    let cases =
        [(&sound, 0, true), (&sound, 9, false), (&unread, 0, true), (&unread, 9, false), (&lost, 9, true)];
    for (log, windows_beyond, passes) in cases {
        let (mut starter, fence) = at_a_fence_near_the_boundary(log, windows_beyond);
        assert_eq!(starter.after(0), passes.then_some(Joined::AtFence(fence)), "{log:?}, {fence}");
        assert!(!starter.0.written().contains(&Record::LastingFence(fence)));
    }
}

/// A known issue. Nothing is final for a whole activation delay, and then blocks win in slots that it had seen skipped.
#[test]
#[should_panic(expected = "the fence has cost it its log")]
fn a_rebooted_validator_keeps_its_log_though_an_unseen_boundary_block_wins_below_its_fence() {
    let keeps_log = |slots_below_fence: Slot| {
        let mut starter = Starter::rebooted(Some(0));
        let fence = Window::of(starter.0.cx.chain.boundary_height_after(1)).plus(10).first();
        for slot in 1..fence {
            starter.0.certify(Claim::Skip(slot));
            if slot == fence - 9 * SLOTS_PER_WINDOW {
                starter.hear(1..=6, &Welcome { certified: slot, ..AT_GENESIS });
                assert_eq!(starter.1.awaited_fence(), Some(fence));
            }
        }
        starter.after(0);
        announce_changes(&starter.0, 1);
        let (slot, height) = (fence - slots_below_fence, starter.0.cx.chain.latest_epoch().first_height - 1);
        starter.0.cx.chain.on_final(&tidewater_chain::Header {
            slot,
            height,
            ..tidewater_chain::Header::GENESIS
        });
        starter.cross();
        !starter.1.lacks_log()
    };
    assert!(keeps_log(0));
    assert!(keeps_log(1), "the fence has cost it its log");
}

/// The first epoch ends in slot 8. The answers were given before the next had a final block.
#[test]
fn one_that_lacks_the_boundary_block_has_not_caught_up_however_near_the_next_final_block_is() {
    let mut bench = Bench::of(tidewater_chain::testing::TestChain::with_boundaries(&[1; 5], &[8]), 0);
    let blocks = bench.empty_blocks(8);
    let boundary = blocks[7].id();
    let votor = Votor::new(bench.committee.clone(), FIRST, 0, bench.cx.signer.clone(), boundary);
    bench.consensus = Consensus::new(&bench.cx, votor, Duration::ZERO, &Recovered::default());
    bench.certify(Claim::FastFinal(tidewater_chain::BlockId { slot: FIRST, ..boundary }));
    assert_eq!(bench.consensus.votor().finalized().slot, FIRST);
    let ours = Lifecycle::new(&bench.cx, &bench.committee, NONCE, &Recovered::default());
    let mut starter = Starter(bench, ours);
    starter.hear(1..=4, &STARTING);
    for block in blocks {
        assert_eq!(starter.1.phase(), Phase::CatchingUp, "before slot {}", block.id().slot);
        starter.0.blocks.executor.finalize(&block).unwrap();
        starter.after(0);
    }
    assert_eq!(starter.1.phase(), Phase::Observing);
}

#[test]
fn a_trusted_epoch_is_awaited_until_three_fifths_of_its_stake_answer_from_an_earlier_one() {
    let [earlier, later, stale]: [fn(u128) -> Welcome; 3] = [
        |nonce| Welcome { nonce, ..STARTING },
        |nonce| Welcome { nonce, voted: FIRST - 1, ..STARTING },
        |_| STARTING,
    ];
    let cases = [
        (true, 2, earlier, false),
        (true, 1, earlier, true),
        (false, 2, earlier, true),
        (false, 3, earlier, false),
        (true, 4, later, true),
        (true, 4, stale, true),
    ];
    for (is_anchored, peers, answer, waits) in cases {
        let bench = Bench::new(&[1; 5]);
        announce_changes(&bench, 1);
        let outside = Outside { trusted: Some(bench.cx.chain.latest_epoch().hash), ..Outside::default() };
        let log = Recovered { fence: Some(0), is_anchored, outside, ..Recovered::default() };
        let ours = Lifecycle::new(&bench.cx, &bench.committee, NONCE, &log);
        let mut starter = Starter(bench, ours);
        starter.hear(1..=4, &STARTING);
        let nonce = starter.0.sent().into_iter().find_map(|it| match it {
            Message::Hello(hello) if hello.is_for_barrier() => Some(hello.nonce),
            _ => None,
        });
        let answer = answer(nonce.unwrap());
        (1..=peers).for_each(|peer| starter.1.on_any_welcome(peer, &answer));
        starter.after(0);
        let found = (starter.1.awaited_epoch().is_some(), starter.1.phase() == Phase::CatchingUp);
        assert_eq!(found, (waits, waits), "{is_anchored}, {peers} say {answer:?}");
    }
}

/// A forged change may unseat the honest peer before its link is up, and all who are left have then answered.
#[test]
fn a_new_machine_waits_for_each_peers_epoch_even_when_a_whole_committee_has_answered_its_hello() {
    let bench = Bench::new(&[1; 5]);
    announce_changes(&bench, 1);
    let (hash, mut log) = (bench.cx.chain.latest_epoch().hash, on_a_new_machine());
    log.outside.absence = std::time::Duration::from_secs(3_600);
    let ours = Lifecycle::new(&bench.cx, &bench.committee, NONCE, &log);
    let mut starter = Starter(bench, ours);
    (1..=3).for_each(|peer| starter.1.on_status(peer, 1, hash));
    starter.hear(1..=4, &AT_GENESIS);
    starter.after(10);
    assert!(starter.1.hearing.is_some(), "it goes on without the fourth peer's epoch");
    starter.1.on_status(4, 1, hash);
    starter.after(10);
    assert!(starter.1.hearing.is_none());
}
