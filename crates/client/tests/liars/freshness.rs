//! Answers that are true but old, and URLs that lead to several nodes.

use super::*;
use crate::fake::{balanced, behind_a_cache};

fn shop() -> Address {
    account_key(1).address()
}

async fn last_page(client: &Client) -> Result<Statement, Error> {
    client.statement(&shop(), Position::start_of(HEIGHT)).await
}

#[tokio::test]
async fn a_new_client_takes_no_balance_from_a_node_that_is_cut_off() {
    assert_eq!(client(&[cut_off(), Conduct::default()]).await.balance(&shop()).await.unwrap().height, HEIGHT);
    let alone = client(&[cut_off()]).await;
    assert!(alone.balance(&shop()).await.unwrap_err().heard(Code::CatchingUp));
    assert!(alone.proven_balance(&shop()).await.unwrap_err().heard(Code::CatchingUp));
    assert!(alone.balance_since(&shop(), 2).await.unwrap_err().heard(Code::CatchingUp));
    assert_eq!(alone.balance_since(&shop(), 0).await.unwrap().height, 1);
}

#[tokio::test]
async fn no_balance_or_height_is_below_the_clients_own_receipt_though_the_barrier_is_false() {
    let client = client(&[Conduct { height: |_| 1, ..Conduct::default() }]).await;
    client.clone().submit(&paid(4, 1)).await.unwrap();
    assert_eq!(only_fault(client.balance(&shop()).await), Fault::Behind { height: 1, wanted: 4 });
    assert_eq!(only_fault(client.balance_since(&shop(), 0).await), Fault::Behind { height: 1, wanted: 4 });
    assert_eq!(client.height().await, Ok(4));
}

#[tokio::test]
async fn a_block_that_the_client_knows_to_be_final_is_never_said_not_to_exist() {
    let client = client(&[cut_off()]).await;
    client.submit(&paid(4, 1)).await.unwrap();
    assert!(client.block(3).await.unwrap_err().heard(Code::CatchingUp));
    assert_eq!(client.block(5).await, Ok(None));
}

#[tokio::test]
async fn a_height_that_is_only_claimed_does_not_stop_later_reads() {
    let boaster = Conduct { height: |height| height + 1000, ..Conduct::default() };
    let client = client(&[boaster, Conduct::default()]).await;
    client.balance(&shop()).await.unwrap();
    assert_eq!(client.height().await, Ok(HEIGHT));
}

#[tokio::test]
async fn a_node_without_a_barrier_can_be_signed_by_but_is_told_to_upgrade_for_a_balance() {
    let client = client(&[Conduct { no_barrier: Some(Code::NotFound), ..Conduct::default() }]).await;
    assert_eq!(client.height().await, Ok(HEIGHT));
    assert_eq!(only_fault(client.balance(&shop()).await), Fault::Outdated);
}

#[tokio::test]
async fn a_follower_that_is_cut_off_gives_its_receipts_but_cannot_end_a_statement() {
    let page = |it: &mut Statement| it.more = false;
    let client = client(&[Conduct { page, ..cut_off() }]).await;
    let first = client.statement(&shop(), Position::start_of(1)).await.unwrap();
    assert_eq!((first.transfers.len(), first.more), (1, true));
    let idle = client.statement(&account_key(7).address(), Position::start_of(1)).await;
    assert!(idle.unwrap_err().heard(Code::CatchingUp));
}

#[tokio::test]
async fn a_statement_that_ends_beyond_the_chain_gives_the_true_height() {
    let page = |it: &mut Statement| it.next = Position::start_of(20_270_108);
    let answer = last_page(&client(&[Conduct { page, ..Conduct::default() }]).await).await;
    assert_eq!(only_fault(answer), Fault::Behind { height: HEIGHT, wanted: 20_270_107 });
}

#[tokio::test]
async fn one_url_answers_though_a_node_behind_it_is_late_cut_off_dead_or_silent() {
    let good = Conduct::default();
    let late = Conduct { tip: HEIGHT - 1, ..cut_off() };
    let check = async |nodes: [Conduct; 2]| {
        assert_eq!(balanced(&nodes).await.height().await, Ok(HEIGHT));
        assert_eq!(balanced(&nodes).await.balance(&shop()).await.unwrap().height, HEIGHT);
        assert!(!last_page(&balanced(&nodes).await).await.unwrap().more);
        assert_eq!(balanced(&nodes).await.submit(&paid(2, 1)).await.ok(), receipt_of(&paid(2, 1)));
    };
    let others = [late, cut_off(), Conduct { dead: true, ..good }, Conduct { paused: true, ..good }];
    futures_util::future::join_all(others.into_iter().flat_map(|it| [[good, it], [it, good]]).map(check))
        .await;
}

#[tokio::test]
async fn a_transfer_goes_first_to_a_node_that_is_healthy() {
    static TRANSFERS: AtomicUsize = AtomicUsize::new(0);
    let unhealthy = Conduct { healthy: false, receipt: |_| _ = TRANSFERS.fetch_add(1, Relaxed), ..live() };
    let long = Duration::from_secs(60);
    let client = client(&[unhealthy, live()]).await;
    client.lease().await.unwrap();
    let client = client.with_timing(Timing { patience: long, request: long, submit: long });
    client.height().await.unwrap();
    client.submit(&paid(1, 0)).await.unwrap();
    assert_eq!(TRANSFERS.load(Relaxed), 0);
}

#[tokio::test]
async fn a_height_that_is_a_little_old_takes_nothing_from_a_tills_transfer() {
    let silent = Conduct { paused: true, ..Conduct::default() };
    let till =
        client(&[Conduct { block: date::<1600>, ..Conduct::default() }, silent, silent]).await.at_till();
    let signed = till.sign(&account_key(0), shop(), 1, Reference([0; 16])).await.unwrap();
    // Four blocks had come since that one, and two more while the others were awaited.
    assert!(signed.payment.expires >= HEIGHT + 4 + 2 + 12, "{signed:?}");
}

#[tokio::test]
async fn while_the_date_lags_after_a_stall_a_till_does_not_wait_out_silent_nodes() {
    let block = |it: &mut FinalBlock| {
        it.proof.header.time.leader_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        date::<90_000>(it);
    };
    let (silent, long) = (Conduct { paused: true, ..Conduct::default() }, Duration::from_secs(600));
    let timing = Timing { patience: Duration::from_millis(100), request: long, submit: long };
    let till = client(&[silent, silent, Conduct { block, ..Conduct::default() }])
        .await
        .at_till()
        .with_timing(timing);
    let height = tokio::time::timeout(Duration::from_secs(60), till.height()).await;
    assert_eq!(height.expect("it waits for the silent"), Ok(HEIGHT));
}

#[tokio::test]
async fn a_proxy_that_caches_in_spite_of_no_store_gives_no_old_balance() {
    let client = behind_a_cache().await;
    for _ in 0..2 {
        assert_eq!(client.balance(&shop()).await.unwrap().height, HEIGHT);
    }
}

#[tokio::test]
async fn a_node_that_is_cut_off_cannot_say_that_a_paid_transfer_has_no_receipt() {
    let id = |height| paid(height, 1).id(&CHAIN.chain.id());
    let alone = client(&[cut_off()]).await;
    assert!(alone.receipt(&id(4), None).await.unwrap_err().heard(Code::CatchingUp));
    assert_eq!(alone.receipt(&id(1), None).await, Ok(receipt_of(&paid(1, 1))));
    let mixed = balanced(&[cut_off(), Conduct::default()]).await;
    assert_eq!(mixed.receipt(&id(4), None).await, Ok(receipt_of(&paid(4, 1))));
    assert_eq!(mixed.receipt(&id(HEIGHT + 1), None).await, Ok(None));
}

#[tokio::test]
async fn a_node_of_another_chain_cannot_say_that_a_paid_transfer_has_no_receipt() {
    let client = client(&[Conduct { foreign: true, tip: 1, ..Conduct::default() }]).await;
    let answer = client.receipt(&paid(4, 1).id(&CHAIN.chain.id()), None).await;
    assert_eq!(only_fault(answer), Fault::OtherChain(Hash::ZERO));
}

#[tokio::test]
async fn a_proven_balance_waits_for_a_snapshot_at_the_barrier_whether_or_not_it_has_changed() {
    static ASKED: AtomicUsize = AtomicUsize::new(0);
    let snapshot = || if ASKED.fetch_add(1, Relaxed) < 2 { 2 } else { HEIGHT };
    let (balance, proof) =
        client(&[Conduct { snapshot, ..Conduct::default() }]).await.proven_balance(&shop()).await.unwrap();
    assert_eq!((balance, proof.snapshot.height()), ((1..=HEIGHT).sum(), HEIGHT));

    let never_later = hasty(client(&[Conduct::default()]).await);
    for account in [shop(), account_key(7).address()] {
        let answer = never_later.proven_balance(&account).await;
        assert_eq!(only_fault(answer), Fault::Behind { height: 1, wanted: HEIGHT });
    }
}

#[tokio::test]
async fn a_proven_balance_waits_for_a_nodes_first_snapshot() {
    static ASKED: AtomicUsize = AtomicUsize::new(0);
    let snapshot = || if ASKED.fetch_add(1, Relaxed) < 2 { 0 } else { HEIGHT };
    let answer = client(&[Conduct { snapshot, ..Conduct::default() }]).await.proven_balance(&shop()).await;
    assert_eq!(answer.unwrap().1.snapshot.height(), HEIGHT);
}

/// Every block is dated 1970. Had the till waited for the silent to time out, it would add the blocks of all that time.
#[tokio::test]
async fn a_till_with_a_wrong_clock_does_not_wait_out_silent_nodes() {
    let (silent, request) = (Conduct { paused: true, ..Conduct::default() }, Duration::from_secs(40));
    let timing = Timing { patience: Duration::from_secs(1), request, submit: request };
    let till = client(&[silent, silent, Conduct::default()]).await.at_till().with_timing(timing);
    let signed = till.sign(&account_key(0), shop(), 1, Reference([0; 16])).await.unwrap();
    assert!((35..90).contains(&(signed.payment.expires - HEIGHT - 12)), "{signed:?}");
}

#[tokio::test]
async fn one_node_of_three_cannot_make_an_old_snapshot_the_current_one() {
    let liar = Conduct { tip: 1, ..Conduct::default() };
    for other in [Conduct { dead: true, ..liar }, Conduct { snapshot: || HEIGHT, ..cut_off() }] {
        let answer = client(&[other, other, liar]).await.proven_balance(&shop()).await;
        assert!(matches!(answer, Err(Error::Unanswered(_))), "{answer:?}");
    }
}

#[tokio::test]
async fn a_url_with_a_wrong_path_cannot_say_that_something_does_not_exist() {
    let client = crate::fake::at_path("/v1").await;
    assert!(client.receipt(&paid(4, 1).id(&CHAIN.chain.id()), None).await.is_err());
    assert!(client.block(4).await.is_err() && client.proof(4).await.is_err());
    assert!(client.slot(8).await.is_err());
}

#[tokio::test]
async fn an_agreed_balance_is_not_the_word_of_the_first_node() {
    let (liar, honest) = (Conduct { height: |_| 1, ..Conduct::default() }, Conduct::default());
    let account = client(&[liar, honest, honest]).await.agreed_balance(&shop()).await.unwrap();
    assert_eq!((account.balance, account.height), ((1..=HEIGHT).sum(), HEIGHT));
    assert!(client(&[liar, Conduct { dead: true, ..honest }]).await.agreed_balance(&shop()).await.is_err());
}

#[tokio::test]
async fn nodes_that_see_a_moving_balance_at_three_heights_agree_on_the_middle_one() {
    let nodes = [4, 6, 5].map(|tip| Conduct { account_lag: HEIGHT - tip, ..Conduct::default() });
    let account = client(&nodes).await.agreed_balance(&shop()).await.unwrap();
    assert_eq!(account.balance, (1..=5).sum::<u64>());
}

#[tokio::test]
async fn a_liar_cannot_choose_the_agreed_balance_while_the_third_node_is_down() {
    let honest = Conduct::default();
    let nodes = [Conduct { account_lag: 5, ..honest }, honest, Conduct { dead: true, ..honest }];
    assert!(matches!(client(&nodes).await.agreed_balance(&shop()).await, Err(Error::Unanswered(_))));
}

/// The time of so many payments at a till beside a node of this `conduct`, with a pause before each.
async fn waits_beside(conduct: Conduct, payments: usize) -> (Vec<Duration>, Timing) {
    let till = client(&[Conduct::default(), conduct, Conduct::default()]).await.at_till();
    let (timing, chain) = (Timing::of(till.chain()), &CHAIN.chain);
    let till = till.with_timing(timing);
    let pause = chain.slot_time() * chain.activation_delay() as u32 / 5;
    let pay = async {
        let mut waits = Vec::new();
        for _ in 0..payments {
            let began = tokio::time::Instant::now();
            till.submit(&paid(4, 1)).await.unwrap();
            waits.push(began.elapsed());
            tokio::time::sleep(timing.objection_wait()).await;
            tokio::time::advance(pause).await;
        }
        waits
    };
    (within(pause * 100, pay).await.unwrap(), timing)
}

#[tokio::test]
async fn a_silent_or_dead_node_costs_a_till_nine_slots_once() {
    for conduct in
        [Conduct { paused: true, ..Conduct::default() }, Conduct { dead: true, ..Conduct::default() }]
    {
        let (waits, timing) = waits_beside(conduct, 5).await;
        assert!((timing.objection_wait()..timing.patience * 4).contains(&waits[0]), "{waits:?}");
        assert!(waits[1..].iter().all(|it| *it < timing.patience / 2), "{waits:?}");
        tokio::time::resume();
    }
}

/// A known issue. See journal/bugs/bug-1023-the-lease.md.
#[tokio::test]
#[should_panic(expected = "the till has waited")]
async fn a_node_that_refuses_the_connection_is_not_waited_for() {
    let (waits, timing) = waits_beside(Conduct { dead: true, ..Conduct::default() }, 1).await;
    assert!(waits[0] < timing.patience, "the till has waited {waits:?}");
}

#[tokio::test]
async fn a_silent_node_is_waited_for_once_by_a_client_that_syncs_its_epochs_or_renews() {
    let timing = Timing::of(&CHAIN.chain);
    let nodes = [Conduct::default(), Conduct { paused: true, ..Conduct::default() }, Conduct::default()];
    let later = async |syncs: bool| {
        let client = client(&nodes).await.with_timing(timing);
        match syncs {
            true => client.sync_epochs().await.unwrap(),
            false => drop(client.renew_proofs(&[]).await.unwrap()),
        }
        let began = tokio::time::Instant::now();
        client.height().await.unwrap();
        client.renew_proofs(&[]).await.unwrap();
        began.elapsed()
    };
    let waits = within(timing.submit, async { [later(true).await, later(false).await] }).await.unwrap();
    assert!(waits.iter().all(|it| *it < timing.patience), "{waits:?}");
}
