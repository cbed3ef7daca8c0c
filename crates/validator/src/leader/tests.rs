use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::testing::{BALANCE, TestChain};
use tidewater_chain::{Claim, DEFAULT_BLOCK_LIMIT, Hash, Signer, Vote};

use super::*;
use crate::policy::leader::MAX_TRIES;
use crate::testing::{Bench, view};

const SHAPE: Shape =
    Shape { limit: DEFAULT_BLOCK_LIMIT, is_own_limit: false, redundancy: Redundancy::LEAST, is_tight: false };

/// Leads the first window, and by its log has claimed slots up to `led`.
struct First(Bench, Leader);

impl First {
    fn new(led: Slot) -> Self {
        let test = TestChain::new(&[1; 5]);
        let me = test.chain.leader(1);
        let bench = Bench::of(test, me);
        let ours = Leader::new(&bench.cx, &bench.committee, 1, &Recovered { led, ..Recovered::default() });
        Self(bench, ours)
    }

    fn poll(&mut self, voting_from: Option<Slot>) -> Option<OwnSlice> {
        let Self(bench, ours) = self;
        ours.expect_transfers(&bench.cx, view!(bench));
        ours.poll(&mut bench.cx, view!(bench), voting_from, SHAPE)
    }

    /// The next block to close within two seconds, on a disk that takes no time.
    fn next_block(&mut self, voting_from: Option<Slot>) -> Option<Arc<Block>> {
        (0..2_000).find_map(|_| {
            self.0.cx.effects.on_synced(u64::MAX);
            self.0.wait(Duration::from_millis(1));
            let slice = self.poll(voting_from)?;
            let Self(Bench { cx, peers, blocks, .. }, ours) = self;
            let closed = blocks.executor.on_own_slice(cx, slice)?;
            ours.go_on(cx, peers, Some(&closed), SHAPE);
            Some(closed)
        })
    }
}

#[test]
fn a_failing_leader_resigns_until_it_has_sealed_a_block_and_then_closes_the_rest_at_once() {
    let mut first = First::new(0);
    let resigns = |First(bench, ours): &mut First, is_failing: bool| {
        (bench.cx.starvation.is_starved, bench.cx.starvation.is_acute) = (true, true);
        bench.cx.unread = if is_failing { bench.cx.timing.behind } else { Duration::ZERO };
        ours.window_to_resign(&bench.cx, view!(bench), SHAPE)
    };
    assert_eq!([true, false].map(|is_failing| resigns(&mut first, is_failing)), [Some(Window(1)), None]);
    first.next_block(Some(1));
    assert_eq!(resigns(&mut first, true), None);
    let sealed_at = first.0.cx.now;
    assert_eq!([(); 3].map(|()| first.next_block(Some(1)).unwrap().header().slot), [2, 3, 4]);
    assert!(first.0.cx.now < sealed_at + first.0.cx.timing.jitter);
}

#[test]
fn a_starved_leader_resigns_the_next_window_only_while_that_costs_no_time() {
    let test = TestChain::new(&[1; 100]);
    let me = test.chain.leader(Window(2).first());
    let mut bench = Bench::of(test, me);
    let ours = Leader::new(&bench.cx, &bench.committee, 1, &Recovered::default());
    assert_eq!(ours.window_to_resign(&bench.cx, view!(bench), SHAPE), None);
    (bench.cx.starvation.is_starved, bench.cx.tuning.skip_ahead) = (true, false);
    assert_eq!(ours.window_to_resign(&bench.cx, view!(bench), SHAPE), None, "all would wait for a timeout");
    bench.cx.tuning.skip_ahead = true;
    let resigns = [1, 2, 3].map(|slot| {
        bench.certify(Claim::Notar(BlockId { slot, hash: Hash::ZERO }));
        ours.window_to_resign(&bench.cx, view!(bench), SHAPE)
    });
    assert_eq!(resigns, [Some(Window(2)), Some(Window(2)), None]);
}

#[test]
fn an_empty_block_is_one_slice_while_the_network_is_congested() {
    let slices = |queue_ms| {
        let mut first = First::new(0);
        first.0.cx.queue = Duration::from_millis(queue_ms);
        first.next_block(Some(1));
        first.next_block(Some(1)).unwrap().header().slices
    };
    assert_eq!([0, 1_000].map(slices), [4, 1]);
}

#[test]
fn nothing_is_signed_until_the_log_says_for_good_that_we_lead() {
    let mut first = First::new(0);
    assert!(first.poll(Some(1)).is_none() && first.poll(Some(1)).is_none());
    assert_eq!(first.0.written(), [Record::Leading(1)]);
    first.0.cx.effects.on_synced(1);
    assert_eq!(first.poll(Some(1)).map(|slice| slice.slot), Some(1));
}

#[test]
fn we_lead_no_window_that_we_have_claimed_before_or_may_not_vote_in_or_that_is_skipped() {
    assert!(First::new(0).next_block(Some(1)).is_some());
    assert!(First::new(1).next_block(Some(1)).is_none());
    assert!(First::new(0).next_block(None).is_none());
    assert!(First::new(0).next_block(Some(2)).is_none());
    let mut skipped = First::new(0);
    skipped.0.certify(Claim::Skip(1));
    assert!(skipped.next_block(Some(1)).is_none());
}

#[test]
fn a_window_that_was_claimed_before_the_fence_was_passed_waits_for_no_sync() {
    let mut first = First::new(0);
    let First(bench, ours) = &mut first;
    ours.claim(&mut bench.cx, view!(bench), 1);
    assert_eq!(bench.written(), [Record::Leading(1)]);
    bench.cx.effects.on_synced(1);
    assert!(first.poll(None).is_none() && first.poll(Some(1)).is_some());
}

#[test]
fn only_a_slow_disk_has_us_claim_beyond_the_next_window() {
    for (sync_ms, claims) in [(10, false), (900, true)] {
        let test = TestChain::new(&[1; 5]);
        let leads = |window| test.chain.leader(Window(window).first());
        let far = (3..).find(|&it| leads(it) != leads(it - 1) && leads(it) != leads(it - 2)).unwrap();
        let me = leads(far);
        let mut bench = Bench::of(test, me);
        let mut ours = Leader::new(&bench.cx, &bench.committee, 1, &Recovered::default());
        (1..Window(far - 2).first()).for_each(|slot| bench.certify(Claim::Skip(slot)));
        bench.cx.effects.cast(bench.cx.signer.sign_vote(Vote::Skip(1)));
        bench.cx.effects.begin(bench.cx.now + Duration::from_millis(sync_ms));
        bench.cx.effects.on_synced(1);
        ours.claim(&mut bench.cx, view!(bench), 1);
        assert_eq!(bench.written().contains(&Record::Leading(Window(far).first())), claims);
    }
}

#[test]
fn a_quick_disk_has_us_claim_the_next_window_only_when_the_present_one_is_half_over() {
    for (sync_ms, claims) in [(40, [false, false, true]), (41, [true, false, false])] {
        let test = TestChain::new(&[1; 5]);
        let leads = |window| test.chain.leader(Window(window).first());
        let next = (2..).find(|&it| leads(it) != leads(it - 1)).unwrap();
        let (me, begins) = (leads(next), Window(next - 1).first());
        let mut bench = Bench::of(test, me);
        let mut ours = Leader::new(&bench.cx, &bench.committee, 1, &Recovered::default());
        (1..begins).for_each(|slot| bench.certify(Claim::Skip(slot)));
        bench.cx.effects.cast(bench.cx.signer.sign_vote(Vote::Skip(1)));
        bench.cx.effects.begin(bench.cx.now + Duration::from_millis(sync_ms));
        bench.cx.effects.on_synced(1);
        let claimed = [0, 1, 2].map(|place| {
            ours.claim(&mut bench.cx, view!(bench), 1);
            let has_claimed = bench.written().contains(&Record::Leading(Window(next).first()));
            bench.certify(Claim::Skip(begins + place));
            has_claimed
        });
        assert_eq!(claimed, claims);
    }
}

#[test]
fn a_block_holds_only_what_can_be_paid_and_nothing_twice() {
    let mut first = First::new(0);
    let First(bench, ours) = &mut first;
    let [paid, unpaid] = [1, 2].map(|reference| bench.test.transfer(0, 1, BALANCE / 3 * 2, reference, 10));
    let small = bench.test.transfer(2, 1, 1, 3, 10);
    let own = |transfer: Transfer| Forwarded {
        forwarder: bench.cx.me,
        id: transfer.id(&bench.cx.chain.id()),
        transfer,
    };
    let transfers = [paid, unpaid, small, small].map(own).to_vec();
    ours.on_own(&mut bench.cx, Traffic::Ordinary, transfers);
    assert_eq!(first.next_block(Some(1)).unwrap().body().transfers(), [paid, small]);
}

#[test]
fn a_backlog_is_tried_a_part_at_each_tick_and_holds_up_no_other_event() {
    let mut first = First::new(0);
    first.next_block(Some(1)).unwrap();
    let First(bench, ours) = &mut first;
    let transfer = bench.test.transfer(0, 1, 2 * BALANCE, 0, 10);
    let junk = Forwarded { forwarder: bench.cx.me, id: transfer.id(&bench.cx.chain.id()), transfer };
    ours.on_own(&mut bench.cx, Traffic::Ordinary, vec![junk; 3 * MAX_TRIES]);
    for parts in 1..=3 {
        (0..3).for_each(|_| _ = first.poll(Some(1)));
        assert_eq!((first.1.intake.served(), first.1.due), (parts * MAX_TRIES, Some(first.0.cx.now)));
        first.1.on_tick();
    }
}

#[test]
fn the_next_block_closes_a_slot_after_the_last_was_due_however_late_it_began() {
    let mut first = First::new(0);
    let (parent, due) = (first.next_block(Some(1)).unwrap().id(), first.0.cx.now);
    first.0.wait(Duration::from_millis(150));
    let block = first.next_block(Some(1)).unwrap();
    assert_eq!((block.header().parent, first.0.cx.now), (parent, due + first.0.cx.timing.slot));
}

#[test]
fn before_our_turn_we_check_only_on_idle_workers_and_say_how_long_our_queue_is() {
    let First(mut bench, mut ours) = First::new(0);
    let forwarder = (bench.cx.me + 1) % 5;
    ours.expect_transfers(&bench.cx, view!(bench));
    ours.on_forward(&bench.cx, forwarder, 1, vec![bench.test.transfer(0, 1, 1, 0, 10)]);
    assert_eq!(
        [1, 2].map(|limit| ours.queue_for(&bench.cx, forwarder, Traffic::Ordinary, limit).as_millis()),
        [400, 200]
    );

    bench.wait(Duration::from_secs(1));
    bench.cx.effects.backlog().on_begun(bench.cx.now, None, 1);
    ours.check_forwarded(&mut bench.cx, 1);
    bench.cx.effects.backlog().on_done(Time::ZERO, None);
    assert!(bench.cx.effects.backlog().is_empty());
    ours.check_forwarded(&mut bench.cx, 1);
    assert!(!bench.cx.effects.backlog().is_empty());
}

#[test]
fn with_a_block_of_junk_checked_we_still_check_what_another_forwards() {
    let First(mut bench, mut ours) = First::new(0);
    let [liar, honest] = [1, 2].map(|step| (bench.cx.me + step) % 5);
    ours.expect_transfers(&bench.cx, view!(bench));
    for amount in 1..=2 {
        let transfer = bench.test.transfer(0, 1, amount, 0, 10);
        ours.intake.push(Forwarded { forwarder: liar, id: transfer.id(&Hash::ZERO), transfer });
    }
    let checked = [liar, honest].map(|from| {
        ours.on_forward(&bench.cx, from, 1, vec![bench.test.transfer(1, 2, 1, 0, 10)]);
        bench.wait(Duration::from_secs(1));
        ours.check_forwarded(&mut bench.cx, 2);
        !bench.cx.effects.backlog().is_empty()
    });
    assert_eq!(checked, [false, true]);
}

#[test]
fn a_moment_of_catching_up_does_not_cost_the_block_that_we_have_begun() {
    let mut first = First::new(0);
    first.0.cx.effects.on_synced(u64::MAX);
    let slice = first.poll(Some(1)).unwrap();
    assert!(
        first.0.blocks.executor.on_own_slice(&mut first.0.cx, slice).is_none() && first.poll(None).is_none()
    );
    assert_eq!(first.next_block(Some(1)).map(|block| block.id().slot), Some(1));
}

#[test]
fn what_is_sent_again_during_our_window_or_after_it_is_not_dropped_as_a_repeat() {
    let mut first = First::new(0);
    let unfunded = first.0.test.transfer(0, 1, BALANCE + 1, 0, 9);
    let is_checked = |First(bench, ours): &mut First| {
        ours.on_forward(&bench.cx, (bench.cx.me + 1) % 5, 1, vec![unfunded]);
        let job = ours.intake.poll_job(bench.cx.now + Duration::from_secs(1), DEFAULT_BLOCK_LIMIT);
        job.inspect(|_| ours.intake.on_job_done()).is_some()
    };
    let checked = [(); 4].map(|()| first.next_block(Some(1)).is_some() && is_checked(&mut first));
    assert_eq!(checked, [true; 4]);
}

#[test]
fn what_we_have_taken_for_a_window_is_kept_when_absent_leaders_before_it_return() {
    let test = TestChain::new(&[1; 20]);
    let leads = |window| test.chain.leader(Window(window).first());
    let far = (4..).find(|&it| (1..=3).all(|back| leads(it) != leads(it - back))).unwrap();
    let (me, absent) = (leads(far), leads(far - 1));
    let mut bench = Bench::of(test, me);
    let mut ours = Leader::new(&bench.cx, &bench.committee, 1, &Recovered::default());
    (1..Window(far - 3).first()).for_each(|slot| bench.certify(Claim::Skip(slot)));
    let mut hear_all_but = |bench: &mut Bench, silent: Option<ValidatorId>| {
        for _ in 0..100 {
            bench.wait(bench.cx.timing.tick);
            (0..20).filter(|&it| Some(it) != silent).for_each(|it| bench.peers.hear(bench.cx.now, it));
            bench.peers.survey(&mut bench.cx);
            ours.expect_transfers(&bench.cx, view!(bench));
        }
        ours.on_forward(&bench.cx, absent, 1, vec![bench.test.transfer(0, 1, 1, 0, 10)]);
        ours.intake.ahead_of(absent, Traffic::Ordinary)
    };
    assert_eq!([None, Some(absent), None].map(|silent| hear_all_but(&mut bench, silent)), [0, 1, 2]);
}

#[test]
fn nothing_is_taken_for_a_window_that_we_have_given_up() {
    let test = TestChain::new(&[1; 20]);
    let leads = |window| test.chain.leader(Window(window).first());
    let ours = (1..).find(|&it| (1..=2).all(|ahead| leads(it) != leads(it + ahead))).unwrap();
    let me = leads(ours);
    let mut bench = Bench::of(test, me);
    let mut leader = Leader::new(&bench.cx, &bench.committee, 1, &Recovered::default());
    let expected = [1..Window(ours).first(), Window(ours).last()..Window(ours).last() + 1].map(|skipped| {
        skipped.for_each(|slot| bench.certify(Claim::Skip(slot)));
        leader.expect_transfers(&bench.cx, view!(bench));
        leader.intake.window()
    });
    assert_eq!(expected, [Some(Window(ours)), None]);
}

#[test]
fn under_a_cap_the_fee_account_pays_only_in_a_block_that_was_tried_on_its_parent() {
    use tidewater_chain::{Chain, Header, Parameter};

    let mut test = TestChain::new(&[1; 5]);
    let mut genesis = test.chain.genesis().clone();
    let fee_account = tidewater_chain::testing::account_key(0).address();
    (genesis.protocol, genesis.settings) =
        (2, vec![Parameter::FeeAccount(fee_account), Parameter::MaxAccounts(1 << 20)]);
    test.chain = Chain::reopen(genesis).unwrap().into();
    let (me, chain_id) = (test.chain.leader(1), test.chain.id());
    let transfers = [0, 1].map(|sender| test.transfer(sender, 2, 5, 0, 9));
    let mut bench = Bench::of(test, me);
    let mut ours = Leader::new(&bench.cx, &bench.committee, 1, &Recovered::default());
    ours.expect_transfers(&bench.cx, view!(bench));
    let (cx, footing) = (&mut bench.cx, Footing::Above(Header::GENESIS.id(&chain_id), None));
    ours.builder = Some(Builder::new(1, footing, cx.now + cx.timing.slot, cx.timing, &cx.tuning));
    ours.on_own(
        cx,
        Traffic::Ordinary,
        transfers.map(|transfer| Forwarded { forwarder: me, id: transfer.id(&chain_id), transfer }).into(),
    );
    let mut first = First(bench, ours);
    let blocks = [(); 2].map(|()| first.next_block(Some(1)).unwrap().body().transfers().to_vec());
    assert_eq!(blocks, [[transfers[1]], [transfers[0]]]);
}

/// The first window's leader under `protocol`, with its first block open and three transfers in its queue.
fn with_three_transfers(protocol: u16, footing: fn(BlockId) -> Footing) -> (First, [Transfer; 3]) {
    let test = TestChain::with_protocol(&[1; 5], protocol);
    let (me, chain_id) = (test.chain.leader(1), test.chain.id());
    let transfers = [0, 1, 2].map(|reference| test.transfer(0, 2, 5, reference, 9));
    let mut bench = Bench::of(test, me);
    let mut ours = Leader::new(&bench.cx, &bench.committee, 1, &Recovered::default());
    ours.expect_transfers(&bench.cx, view!(bench));
    let Bench { cx, peers, .. } = &mut bench;
    let (place, close_at) = ((1, footing(cx.chain.genesis_block())), cx.now + cx.timing.slot);
    ours.builder = Some(ours.begin_block(cx, peers, place, close_at, SHAPE));
    ours.on_own(
        cx,
        Traffic::Ordinary,
        transfers.map(|transfer| Forwarded { forwarder: me, id: transfer.id(&chain_id), transfer }).into(),
    );
    (First(bench, ours), transfers)
}

#[test]
fn the_reserve_is_left_unused_by_a_strained_leader_and_in_a_block_that_lacked_its_parent() {
    let room = |footing: fn(BlockId) -> Footing, waiting_percent| {
        let mut test = TestChain::with_protocol(&[1; 5], 3);
        let mut genesis = test.chain.genesis().clone();
        genesis.parameters.block_transfers = 32_000;
        test.chain = tidewater_chain::Chain::reopen(genesis).unwrap().into();
        let (me, shape) = (test.chain.leader(1), Shape { limit: 32_000, ..SHAPE });
        let mut bench = Bench::of(test, me);
        let mut ours = Leader::new(&bench.cx, &bench.committee, 1, &Recovered::default());
        let Bench { cx, peers, .. } = &mut bench;
        let (place, close_at) = ((1, footing(cx.chain.genesis_block())), cx.now + cx.timing.slot);
        ours.builder = Some(ours.begin_block(cx, peers, place, close_at, shape));
        cx.starvation.percent = waiting_percent;
        ours.guard_reserve(&bench.cx, view!(bench));
        ours.poll(&mut bench.cx, view!(bench), Some(1), shape);
        ours.builder.unwrap().room()
    };
    let rooms =
        [room(Footing::Ready, 0.0), room(Footing::Ready, 50.0), room(|it| Footing::Above(it, None), 0.0)];
    assert_eq!(rooms, [32_000, 24_000, 24_000]);
}

#[test]
fn a_full_block_beside_a_backlog_closes_early_only_after_a_gap() {
    let open_ms = [0, 1_000].map(|gap_ms| {
        let mut first = First::new(0);
        first.0.wait(Duration::from_millis(gap_ms));
        let First(bench, ours) = &mut first;
        ours.guard_reserve(&bench.cx, view!(bench));
        first.next_block(Some(1)).unwrap();
        let (First(bench, ours), begun) = (&mut first, Time::from_millis(gap_ms + 25));
        let template = bench.test.transfer(0, 1, 1, 0, 10);
        let backlog = (0..30_000_u128).map(|number| {
            let mut transfer = template;
            transfer.payment.reference = tidewater_chain::Reference(number.to_le_bytes());
            Forwarded { forwarder: bench.cx.me, id: transfer.id(&bench.cx.chain.id()), transfer }
        });
        ours.intake.set_block_limit(DEFAULT_BLOCK_LIMIT);
        ours.intake.extend(Traffic::Ordinary, backlog.collect());
        while first.1.builder.as_ref().is_some_and(|it| it.room() > 0) {
            first.0.wait(Duration::from_millis(1));
            first.1.on_tick();
            if first.poll(Some(1)).is_some_and(|it| it.last) {
                return (first.0.cx.now - begun).as_millis();
            }
        }
        (first.1.builder.as_ref().unwrap().close_at() - begun).as_millis()
    });
    assert!(open_ms[0] >= 400 && open_ms[1] < 350, "{open_ms:?}");
}

#[test]
fn signatures_are_halved_from_protocol_3_on_in_a_block_that_has_had_its_parent_from_the_start() {
    let above: fn(_) -> _ = |block| Footing::Above(block, None);
    for (protocol, footing, is_halved) in
        [(3, above, false), (3, Footing::Ready, true), (2, Footing::Ready, false)]
    {
        let (mut first, sent) = with_three_transfers(protocol, footing);
        let expected = if is_halved { first.0.test.halved(&sent) } else { sent.to_vec() };
        assert_eq!(first.next_block(Some(1)).unwrap().body().transfers(), expected);
    }
}

#[test]
fn halves_that_were_sent_before_a_stall_are_proposed_again_with_a_true_aggregate() {
    let (mut first, sent) = with_three_transfers(3, Footing::Ready);
    let halved = first.0.test.halved(&sent);
    assert_eq!(first.poll(Some(1)).unwrap().batch.transfers(), halved);
    first.0.cx.now += first.0.cx.timing.slot + first.0.cx.timing.standstill;
    assert_eq!(first.poll(Some(1)).unwrap().batch.transfers(), halved);
}

#[test]
fn what_comes_after_our_last_block_goes_straight_to_the_next_leader() {
    let mut first = First::new(0);
    first.0.cx.tuning.skip_ahead = false;
    let (me, next) = (first.0.cx.me, first.0.cx.leader(Window(2)));
    assert_ne!(me, next);
    let passed = [1, 2, 3, 4].map(|reference| {
        first.next_block(Some(1)).unwrap();
        let First(bench, ours) = &mut first;
        let transfer = bench.test.transfer(0, 1, 1, reference, 9);
        ours.intake.set_block_limit(DEFAULT_BLOCK_LIMIT);
        ours.intake.push(Forwarded { forwarder: me, id: transfer.id(&bench.cx.chain.id()), transfer });
        ours.pass_on(&mut bench.cx, view!(bench));
        let forward = [Message::Forward { number: 0, transfers: vec![transfer] }];
        bench.commands().iter().any(|it| {
            matches!(it, crate::Command::Send { to, messages, .. } if to.as_slice() == [next] && *messages == forward)
        })
    });
    assert_eq!(passed, [false, false, false, true]);
}

#[test]
fn no_number_of_an_older_forwarder_marks_a_pile() {
    let First(bench, ours) = &mut First::new(0);
    let [old, new] = [1, 2].map(|it| (bench.cx.me + it) % 5);
    bench.cx.old_links = [old].into_iter().collect();
    ours.expect_transfers(&bench.cx, view!(bench));
    let (number, transfer) = (Traffic::Pile.number(7), bench.test.transfer(0, 1, 1, 0, 9));
    let taken_as = [old, new].map(|from| {
        ours.on_forward(&bench.cx, from, number, vec![transfer]);
        bench.wait(Duration::from_millis(10));
        let (_, checked_as) = ours.intake.poll_job(bench.cx.now, DEFAULT_BLOCK_LIMIT).unwrap();
        assert_eq!(ours.answers.poll(bench.cx.now), Some(((from, checked_as), vec![number..=number])));
        checked_as
    });
    assert_eq!(taken_as, [Traffic::Ordinary, Traffic::Pile]);
}

/// The leader of a window that is so many after the ready one, which is returned too. It leads none between.
fn leader_ahead_by(windows: u64) -> (First, Window) {
    let test = TestChain::new(&[1; 20]);
    let leads = |window| test.chain.leader(Window(window).first());
    let ready = Window(
        (1..).find(|&it| (it..it + windows).all(|other| leads(other) != leads(it + windows))).unwrap(),
    );
    let me = leads(ready.0 + windows);
    let mut bench = Bench::of(test, me);
    let ours = Leader::new(&bench.cx, &bench.committee, 1, &Recovered::default());
    (1..ready.first()).for_each(|slot| bench.certify(Claim::Skip(slot)));
    bench.consensus.vote_from(ready.first());
    bench.consensus.note_load(DEFAULT_BLOCK_LIMIT);
    bench.cx.effects.on_synced(u64::MAX);
    (First(bench, ours), ready)
}

impl First {
    /// The slot of the slice that is due once we have voted as we see fit, and whether it is the last.
    fn next_slice(&mut self, ready: Window) -> Option<(Slot, bool)> {
        let Bench { consensus, cx, peers, .. } = &mut self.0;
        consensus.watch_leaders(cx, peers, ready.first(), |_, _| Default::default());
        self.0.settle();
        let slice = (0..2).find_map(|_| {
            self.0.cx.effects.on_synced(u64::MAX);
            self.poll(Some(1))
        });
        slice.map(|it| (it.slot, it.last))
    }

    fn hear_skips(&mut self, voter: ValidatorId, window: Window) {
        let votes = window.slots().map(|slot| self.0.test.signer(voter).sign_vote(Vote::Skip(slot)));
        self.0.consensus.on_votes(voter, votes.collect());
    }

    fn hear_suspicions(&mut self, window: Window) {
        let Bench { consensus, cx, test, .. } = &mut self.0;
        let me = cx.me;
        for peer in (0..20).filter(|&it| it != me) {
            let message = Message::suspicion(&cx.chain.id(), window, &test.signer(peer));
            let Message::Suspect(slot, signature) = message else { unreachable!() };
            consensus.on_suspicion(cx, peer, slot, *signature);
        }
        self.0.settle();
    }
}

#[test]
fn a_leader_begins_while_an_absent_one_is_being_skipped_and_closes_once_it_is() {
    let (mut next, ready) = leader_ahead_by(1);
    assert_eq!(next.next_slice(ready), None);
    next.hear_suspicions(ready);
    assert_eq!(next.next_slice(ready), Some((ready.plus(1).first(), false)));
    ready.slots().for_each(|slot| next.0.certify(Claim::Skip(slot)));
    assert_eq!(next.next_slice(ready), Some((ready.plus(1).first(), true)));
}

#[test]
fn a_leader_does_not_begin_early_after_a_timeout_or_on_a_congested_line() {
    for is_absent in [false, true] {
        let (mut next, ready) = leader_ahead_by(1);
        next.0.cx.is_line_congested = is_absent;
        if is_absent {
            next.hear_suspicions(ready);
        }
        assert_eq!(next.next_slice(ready), None);
        next.0.wait(Duration::from_secs(1));
        assert_eq!(next.next_slice(ready), None);
        assert!(next.0.consensus.is_given_up(ready));
    }
}

#[test]
fn a_leader_does_not_begin_during_a_skip_once_two_windows_of_blocks_have_been_small() {
    let begins = [7, 8].map(|small_blocks| {
        let (mut next, ready) = leader_ahead_by(1);
        (0..small_blocks).for_each(|_| next.0.consensus.note_load(11_999));
        next.hear_suspicions(ready);
        next.next_slice(ready).is_some()
    });
    assert_eq!(begins, [true, false]);
}

/// The fence after a restart lies five windows beyond any that has a certificate.
#[test]
fn after_three_absent_windows_a_leader_begins_early_only_once_a_certificate_puts_that_within_the_fence() {
    let (mut far, ready) = leader_ahead_by(SKIP_AHEAD_WINDOWS + 1);
    (1..=SKIP_AHEAD_WINDOWS).map(|it| ready.plus(it)).for_each(|it| far.hear_skips(far.0.cx.leader(it), it));
    far.hear_suspicions(ready);
    assert_eq!(far.next_slice(ready), None);
    far.0.certify(Claim::Skip(ready.first()));
    assert_eq!(far.next_slice(ready), Some((ready.plus(SKIP_AHEAD_WINDOWS + 1).first(), false)));
}
