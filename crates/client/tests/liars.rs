//! The client, and the deposits example, against validators that fail and lie.

#[path = "liars/batches.rs"]
mod batches;
#[path = "../examples/deposits/books.rs"]
mod books;
#[path = "liars/connections.rs"]
mod connections;
#[path = "liars/dead_ends.rs"]
mod dead_ends;
#[path = "liars/epochs.rs"]
mod epochs;
mod fake;
#[path = "liars/freshness.rs"]
mod freshness;
#[path = "liars/leases.rs"]
mod leases;
#[path = "liars/slots.rs"]
mod slots;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use tidewater_api::{Code, FinalBlock, Inclusion, Position, Statement};
use tidewater_chain::testing::{TestChain, account_key};
use tidewater_chain::{
    Address, Block, Claim, Excerpt, Finality, FinalityProof, Hash, Payment, ProofError, Receipt, Reference,
    SlotOutcome,
};
use tidewater_client::{CachingVerifier, Client, Error, Fault, Receipts, Timing, VALIDITY_BLOCKS};

use crate::books::Books;
use crate::fake::{CHAIN, Conduct, HEIGHT, client, paid, receipt_of};

fn certify(proof: &mut FinalityProof, chain: &TestChain, voters: &[u16]) {
    let claim = Claim::FastFinal(proof.header.id(&CHAIN.chain.id()));
    proof.finality = Finality::OneRound(chain.certificate(claim, voters));
}

/// Dates a block so many milliseconds ago. The fake's are otherwise dated 1970, as they seem to a client with a wrong clock.
fn date<const AGE_MS: u64>(block: &mut FinalBlock) {
    block.proof.header.time.unix_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - AGE_MS;
    certify(&mut block.proof, &CHAIN, &[0, 1, 2, 3]);
}

/// At the tip of a chain that moves.
fn live() -> Conduct {
    Conduct { block: date::<0>, ..Conduct::default() }
}

/// Honest, but it has had no block since the first, and still says that it is healthy.
fn cut_off() -> Conduct {
    Conduct { tip: 1, no_barrier: Some(Code::CatchingUp), ..Conduct::default() }
}

/// A client that gives up soon, for tests in which no outcome can come.
fn hasty(client: Client) -> Client {
    let timing = Timing { submit: Duration::from_millis(500), ..Timing::of(client.chain()) };
    client.with_timing(timing)
}

/// A client that takes no validator for slow.
fn patient(client: Client) -> Client {
    let long = Duration::from_secs(60);
    client.with_timing(Timing { patience: long, request: long, submit: long })
}

/// A timeout on the client's own clock, which from now on stands still while there is work, and in a pause of the machine.
async fn within<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    const TICK: Duration = Duration::from_millis(1);
    tokio::time::pause();
    // Otherwise the clock would leap to the next timer while the kernel still has an answer on its way.
    let tick = async {
        loop {
            tokio::time::sleep(TICK).await;
            std::thread::sleep(TICK);
        }
    };
    tokio::select! {
        done = tokio::time::timeout(limit, work) => done.ok(),
        () = tick => unreachable!(),
    }
}

fn only_fault<T: std::fmt::Debug>(answer: Result<T, Error>) -> Fault {
    match answer {
        Err(Error::Unanswered(mut faults)) if faults.len() == 1 => faults.remove(0).1,
        other => panic!("expected one fault, not {other:?}"),
    }
}

const FORGERIES: [fn(&mut Receipt); 7] = [
    |receipt| receipt.index ^= 1,
    |receipt| receipt.path[0] = Hash::ZERO,
    |receipt| receipt.block.header.height += 1,
    |receipt| certify(&mut receipt.block, &CHAIN, &[0, 1, 2]),
    |receipt| certify(&mut receipt.block, &TestChain::new(&[2; 5]), &[0, 1, 2, 3]),
    |receipt| receipt.transfer.payment.amount += 1,
    // A perfect receipt, for somebody else's transfer.
    |receipt| *receipt = receipt_of(&paid(1, 0)).unwrap(),
];

#[tokio::test]
async fn a_forged_receipt_is_passed_over_for_a_true_one() {
    let transfer = paid(2, 1);
    for receipt in FORGERIES {
        let client = client(&[Conduct { receipt, ..Conduct::default() }, Conduct::default()]).await;
        assert_eq!(client.submit(&transfer).await.ok(), receipt_of(&transfer));
    }
}

#[tokio::test]
async fn forgers_alone_give_no_outcome_even_when_the_true_block_is_cached() {
    let client = client(&FORGERIES.map(|receipt| Conduct { receipt, ..Conduct::default() })).await;
    client.block(2).await.unwrap().unwrap();
    assert!(matches!(hasty(client).submit(&paid(2, 1)).await, Err(Error::Undecided { .. })));
}

#[tokio::test]
async fn one_that_sits_on_a_transfer_loses_its_place_though_its_receipt_comes_first() {
    static RECEIPTS: AtomicUsize = AtomicUsize::new(0);
    let count = |_: &mut Receipt| _ = RECEIPTS.fetch_add(1, Relaxed);
    let liar = Conduct { receipt: count, receipt_delay: Duration::from_millis(1100), ..Conduct::default() };
    let honest = Conduct { receipt_delay: Duration::from_millis(800), ..Conduct::default() };
    let client = client(&[liar, honest]).await;
    for height in [1, 2] {
        assert_eq!(client.submit(&paid(height, 0)).await.ok(), receipt_of(&paid(height, 0)));
    }
    assert!(RECEIPTS.load(Relaxed) <= 1);
}

#[tokio::test]
async fn after_quick_receipts_a_late_one_is_raced_before_the_patience_is_over() {
    static RECEIPTS: AtomicUsize = AtomicUsize::new(0);
    let spoil_later = |receipt: &mut Receipt| receipt.index += u32::from(RECEIPTS.fetch_add(1, Relaxed) > 0);
    let (quick, paused) = (
        Conduct { receipt: spoil_later, ..Conduct::default() },
        Conduct { paused: true, ..Conduct::default() },
    );
    let client = client(&[quick, paused, Conduct::default()]).await;
    let patience = Duration::from_secs(12);
    let client = client.with_timing(Timing { patience, request: patience * 8, submit: patience * 8 });
    assert!(client.submit(&paid(1, 0)).await.is_ok());
    let began = std::time::Instant::now();
    assert_eq!(client.submit(&paid(2, 0)).await.ok(), receipt_of(&paid(2, 0)));
    assert!((patience / 4 * 3..patience).contains(&began.elapsed()), "it took {:?}", began.elapsed());
}

#[tokio::test]
async fn a_quick_height_does_not_win_back_a_place() {
    static TRANSFERS: AtomicUsize = AtomicUsize::new(0);
    let spoil = |receipt: &mut Receipt| receipt.index += 1 + TRANSFERS.fetch_add(1, Relaxed) as u32;
    let liar = Conduct { receipt: spoil, ..Conduct::default() };
    let busy = Conduct { refusal: Some(Code::Busy), ..Conduct::default() };
    let far = Conduct { delay: Duration::from_millis(500), ..Conduct::default() };
    // With less patience, a pause of the machine would cost the honest one its place.
    let client = patient(client(&[liar, busy, far]).await);
    let pay = async || {
        assert_eq!(client.height().await, Ok(HEIGHT));
        assert_eq!(client.submit(&paid(1, 0)).await.ok(), receipt_of(&paid(1, 0)));
        TRANSFERS.load(Relaxed)
    };
    let (first, _) = (pay().await, pay().await);
    assert_eq!(pay().await, first);
}

#[tokio::test]
async fn a_paused_busy_or_refusing_validator_costs_only_time() {
    let refusing = |code| Conduct { refusal: Some(code), ..Conduct::default() };
    let paused = Conduct { paused: true, ..Conduct::default() };
    let client =
        client(&[paused, refusing(Code::Busy), refusing(Code::InsufficientFunds), Conduct::default()]).await;
    assert_eq!(client.submit(&paid(3, 0)).await.ok(), receipt_of(&paid(3, 0)));

    let refused = fake::client(&[refusing(Code::InsufficientFunds); 2]).await.submit(&paid(3, 0)).await;
    let Err(error @ Error::Undecided { faults, .. }) = &refused else { panic!("{refused:?}") };
    let codes: Vec<_> = faults.iter().map(|(_, fault)| fault.code()).collect();
    assert_eq!(codes, [Some(Code::InsufficientFunds); 2]);
    assert!(error.heard(Code::InsufficientFunds) && !error.heard(Code::Busy));
}

#[tokio::test]
async fn expiry_is_believed_only_when_proven() {
    let liar = Conduct { refusal: Some(Code::Expired), ..Conduct::default() };
    let client = client(&[liar]).await;
    for height in [1, HEIGHT] {
        assert_eq!(client.submit(&paid(height, 2)).await.ok(), receipt_of(&paid(height, 2)));
    }
    assert_eq!(client.submit(&CHAIN.transfer(0, 1, 1, 0, HEIGHT)).await, Err(Error::Expired(HEIGHT)));

    let still_valid = CHAIN.transfer(0, 1, 1, 0, HEIGHT + 1);
    assert!(matches!(client.audit(&still_valid).await, Err(Error::Undecided { .. })));
    assert!(matches!(hasty(client).submit(&still_valid).await, Err(Error::Undecided { .. })));

    let hider = Conduct { block: |block| block.transfers.as_mut().unwrap().truncate(2), ..liar };
    let hidden = fake::client(&[hider]).await.audit(&paid(4, 2)).await;
    assert!(matches!(only_fault(hidden), Fault::Wrong(_)));
}

#[tokio::test]
async fn no_doctored_excerpt_makes_a_paid_transfer_expire() {
    let lies: [(fn(&mut Excerpt), _); 3] = [
        (|it| it.page.clear(), ProofError::WrongPage),
        (|it| it.header.transfers = 0, ProofError::BrokenChain),
        (|it| it.header.height = 1, ProofError::BrokenChain),
    ];
    for (excerpt, error) in lies {
        let liar = Conduct { excerpt, refusal: Some(Code::Expired), ..Conduct::default() };
        let alone = client(&[liar]).await;
        assert_eq!(only_fault(alone.audit(&paid(1, 0)).await), Fault::Forged(error));
        assert!(matches!(hasty(alone).at_till().submit(&paid(1, 0)).await, Err(Error::Undecided { .. })));
    }
    let silent = Conduct { stream_length: 0, ..Conduct::default() };
    assert_eq!(only_fault(client(&[silent]).await.audit(&paid(1, 0)).await).code(), Some(Code::Unavailable));
}

#[tokio::test]
async fn a_search_that_breaks_off_goes_on_from_where_it_was() {
    let client = client(&[Conduct { stream_length: 2, ..Conduct::default() }]).await;
    let unpaid = CHAIN.transfer(0, 1, 1, 0, HEIGHT);
    assert_eq!(client.audit(&paid(1, 0)).await.ok(), receipt_of(&paid(1, 0)));
    assert_eq!(client.audit(&unpaid).await, Err(Error::Expired(HEIGHT)));
    assert_eq!(client.submit(&unpaid).await, Err(Error::Expired(HEIGHT)));
}

#[tokio::test]
async fn a_till_proves_its_answer_though_nobody_says_expired() {
    let refusing = Conduct { refusal: Some(Code::InsufficientFunds), ..Conduct::default() };
    let paused = Conduct { paused: true, ..Conduct::default() };
    for validators in [[refusing, refusing], [paused, refusing]] {
        let till = client(&validators).await.at_till();
        assert_eq!(till.submit(&CHAIN.transfer(0, 1, 1, 0, HEIGHT)).await, Err(Error::Expired(HEIGHT)));
        assert_eq!(till.submit(&paid(3, 0)).await.ok(), receipt_of(&paid(3, 0)));
    }
    let till = client(&[refusing]).await.at_till();
    let brief = till.sign(&account_key(0), account_key(1).address(), 1, Reference([0; 16])).await.unwrap();
    assert_eq!(brief.payment.expires, HEIGHT + 12);
    assert!(matches!(hasty(till).submit(&brief).await, Err(Error::Undecided { .. })));
}

#[tokio::test]
async fn the_wait_for_a_majority_does_not_use_up_a_tills_transfer() {
    let paused = Conduct { paused: true, ..Conduct::default() };
    let till = client(&[live(), paused, paused]).await.at_till();
    let (patience, request) = (Duration::from_secs(1), Duration::from_secs(5));
    let till = till.with_timing(Timing { patience, request, submit: request });
    let signed = till.sign(&account_key(0), account_key(1).address(), 1, Reference([0; 16])).await.unwrap();
    // Two blocks pass while the others are awaited.
    assert!((HEIGHT + 13..HEIGHT + VALIDITY_BLOCKS).contains(&signed.payment.expires), "{signed:?}");
}

#[tokio::test]
async fn a_transfer_expires_by_a_proven_height() {
    let client =
        client(&[Conduct { height: |height| height + 1000, ..Conduct::default() }, Conduct::default()]).await;
    let transfer =
        patient(client).sign(&account_key(0), account_key(1).address(), 1, Reference([0; 16])).await.unwrap();
    assert_eq!(transfer.payment.expires, HEIGHT + VALIDITY_BLOCKS);
}

#[tokio::test]
async fn an_old_height_loses_to_honest_ones_however_much_sooner_it_comes() {
    let stale = Conduct { height: |_| 1, ..Conduct::default() };
    for delay in [Duration::ZERO, Duration::from_millis(1500)] {
        let honest = Conduct { delay, ..Conduct::default() };
        assert_eq!(client(&[stale, honest, honest, honest]).await.height().await, Ok(HEIGHT));
    }
    let paused = Conduct { paused: true, ..Conduct::default() };
    assert_eq!(client(&[paused, live()]).await.height().await, Ok(HEIGHT));
}

#[tokio::test]
async fn the_old_height_of_an_unhealthy_majority_loses_to_a_slow_honest_one() {
    let cut_off = Conduct { healthy: false, ..cut_off() };
    // Longer than a client waits for the rest once it has a current answer.
    let far = Conduct { delay: Duration::from_millis(2500), ..Conduct::default() };
    let validators = [far, cut_off, cut_off];
    let (plain, till) = (client(&validators).await, client(&validators).await.at_till());
    let long = Duration::from_secs(60);
    till.lease().await.unwrap();
    let till = till.with_timing(Timing { patience: long, request: long, submit: long });
    assert_eq!(tokio::join!(plain.height(), till.height()), (Ok(HEIGHT), Ok(HEIGHT)));
}

/// A validator is not healthy for some seconds after each start, though the chain moves.
#[tokio::test]
async fn a_till_does_not_wait_out_a_silent_one_for_want_of_a_healthy_one() {
    has_a_height_beside_a_silent_one(Client::at_till, Duration::from_secs(30)).await;
}

async fn has_a_height_beside_a_silent_one(place: fn(Client) -> Client, limit: Duration) {
    let unhealthy = Conduct { healthy: false, ..Conduct::default() };
    let client = place(client(&[unhealthy, unhealthy, Conduct { paused: true, ..unhealthy }]).await);
    let (patience, long) = (Duration::from_millis(100), Duration::from_secs(600));
    let client = client.with_timing(Timing { patience, request: long, submit: long });
    let height = within(limit, client.height()).await;
    assert_eq!(height.expect("it waits for the silent one"), Ok(HEIGHT));
}

#[tokio::test]
async fn in_a_stall_the_unhealthy_still_give_a_height() {
    for no_barrier in [None, Some(Code::CatchingUp)] {
        let stalled = Conduct { healthy: false, no_barrier, ..Conduct::default() };
        assert_eq!(client(&[stalled; 3]).await.height().await, Ok(HEIGHT));
    }
}

/// Whether a validator that takes `delay` over each true block still feeds the stream at the last one.
async fn a_dripper_keeps_the_stream(delay: Duration) -> bool {
    // Other signers tell its proofs from the honest ones.
    let block = |block: &mut FinalBlock| certify(&mut block.proof, &CHAIN, &[1, 2, 3, 4]);
    let (dripper, honest) = (Conduct { delay, block, ..Conduct::default() }, Conduct::default());
    let mut blocks = client(&[dripper, honest, honest, honest]).await.blocks(1);
    for height in 1..HEIGHT {
        assert_eq!(blocks.next().await.unwrap().block().header().height, height);
    }
    blocks.next().await.unwrap().receipt(0) != receipt_of(&paid(HEIGHT, 0))
}

#[tokio::test]
async fn a_validator_that_is_slow_over_a_block_loses_the_stream() {
    assert!(!a_dripper_keeps_the_stream(Duration::from_secs(3)).await);
}

#[tokio::test]
async fn a_validator_that_is_never_slow_but_stays_behind_loses_the_stream() {
    assert!(!a_dripper_keeps_the_stream(Duration::from_millis(750)).await);
}

#[tokio::test]
async fn slots_and_evidence_rest_on_their_proofs() {
    let honest = client(&[Conduct::default()]).await;
    assert_eq!(honest.slot(3).await.unwrap().unwrap().0, SlotOutcome::Skipped);
    assert!(matches!(honest.slot(4).await.unwrap().unwrap().0, SlotOutcome::Final(block) if block.slot == 4));
    assert_eq!(honest.slot(2 * HEIGHT + 1).await, Ok(None));
    assert_eq!(honest.evidence().await.unwrap()[0].0, 1);

    let liar = client(&[Conduct { height: |height| height + 1, ..Conduct::default() }]).await;
    assert_eq!(only_fault(liar.slot(4).await), Fault::Forged(ProofError::WrongSlot));
    assert_eq!(only_fault(liar.evidence().await), Fault::Forged(ProofError::BadSignature));
}

fn bad_block_servers() -> Vec<Conduct> {
    let alterations: [fn(&mut FinalBlock); 4] = [
        |block| block.transfers = None,
        |block| block.transfers.as_mut().unwrap().swap(0, 1),
        |block| block.transfers.as_mut().unwrap()[1].payment.amount += 1000,
        |block| certify(&mut block.proof, &CHAIN, &[0]),
    ];
    let heights: [fn(u64) -> u64; 2] = [|height| height + 1, |height| (height - 1).max(1)];
    let altering = alterations.map(|block| Conduct { block, ..Conduct::default() });
    altering.into_iter().chain(heights.map(|height| Conduct { height, ..Conduct::default() })).collect()
}

#[tokio::test]
async fn an_altered_or_misplaced_block_is_refused() {
    for conduct in bad_block_servers() {
        let fault = only_fault(client(&[conduct]).await.block(3).await);
        assert!(matches!(fault, Fault::Wrong(_) | Fault::Forged(_)), "{fault}");
    }
}

#[tokio::test]
async fn deposits_are_credited_once_across_restarts_broken_streams_and_lies() {
    let mut validators = bad_block_servers();
    validators.push(Conduct { stream_length: 1, ..Conduct::default() });
    let (dir, account) = (tempfile::tempdir().unwrap(), account_key(1).address());
    let open = || Books::open(&dir.path().join("books.json"), CHAIN.chain.id(), account).unwrap();
    for until in [2, 2, 3, HEIGHT] {
        // As after a crash in the middle of a save.
        std::fs::write(dir.path().join("books.json.draft"), "{ torn").unwrap();
        open().follow(&client(&validators).await, until).await.unwrap();
        assert_eq!(open().deposits(), (1..=until).map(|height| paid(height, 1).payment).collect::<Vec<_>>());
    }
}

#[tokio::test]
async fn no_follower_gets_a_false_or_repeated_deposit_into_the_books() {
    let followers = [
        Conduct { receipt: |receipt| receipt.transfer.payment.amount += 1, ..Conduct::default() },
        Conduct { receipt: |receipt| certify(&mut receipt.block, &CHAIN, &[0]), ..Conduct::default() },
        Conduct {
            receipt: |it| *it = receipt_of(&paid(it.block.header.height, 0)).unwrap(),
            ..Conduct::default()
        },
        Conduct { height: |_| 1, ..Conduct::default() },
        Conduct { height: |height| HEIGHT.min(height + 1), stream_length: 1, ..Conduct::default() },
        Conduct { stream_length: 1, ..Conduct::default() },
    ];
    let (dir, account) = (tempfile::tempdir().unwrap(), account_key(1).address());
    let open = || Books::open(&dir.path().join("books.json"), CHAIN.chain.id(), account).unwrap();
    for until in [2, 2, 3, HEIGHT] {
        open().follow_statement(&client(&followers).await, until).await.unwrap();
        assert_eq!(open().deposits(), (1..=until).map(|height| paid(height, 1).payment).collect::<Vec<_>>());
    }
}

#[tokio::test]
async fn a_statement_never_moves_past_what_its_follower_can_prove() {
    let followers = [
        // A follower of another chain, in which the account has no transfers.
        Conduct {
            page: |page| {
                *page = Statement { transfers: Vec::new(), next: Position::start_of(4), more: false }
            },
            block: |block| certify(&mut block.proof, &TestChain::new(&[2; 5]), &[0, 1, 2, 3]),
            ..Conduct::default()
        },
        Conduct { page: |page| page.next = Position::start_of(1 << 40), ..Conduct::default() },
        Conduct { page: |page| page.next = Position { height: HEIGHT + 1, index: 1 }, ..Conduct::default() },
    ];
    for follower in followers {
        let (dir, account) = (tempfile::tempdir().unwrap(), account_key(1).address());
        let books = Books::open(&dir.path().join("books.json"), CHAIN.chain.id(), account).unwrap();
        let books = books.follow_statement(&client(&[follower, Conduct::default()]).await, HEIGHT).await;
        let all: Vec<_> = (1..=HEIGHT).map(|height| paid(height, 1).payment).collect();
        assert_eq!(books.unwrap().deposits(), all);
    }
}

#[tokio::test]
async fn pages_that_promise_more_and_get_nowhere_or_crawl_are_no_answer() {
    fn empty(height: u64, index: u32) -> Statement {
        Statement { transfers: Vec::new(), next: Position { height, index }, more: true }
    }
    let idlers: [fn(&mut Statement); 3] =
        [|it| *it = empty(1, 0), |it| *it = empty(1, 1), |it| *it = empty(2, 0)];
    for page in idlers {
        let client = client(&[Conduct { page, ..Conduct::default() }, Conduct::default()]).await;
        let page = client.statement(&account_key(1).address(), Position::start_of(1)).await.unwrap();
        assert_eq!(page.transfers, [receipt_of(&paid(1, 1)).unwrap()]);
    }
}

#[tokio::test]
async fn books_have_one_keeper_and_share_no_file_with_others() {
    let (dir, account) = (tempfile::tempdir().unwrap(), account_key(1).address());
    let open = |name: &str| Books::open(&dir.path().join(name), CHAIN.chain.id(), account);
    let validators = client(&[Conduct::default()]).await;
    open("books.draft").unwrap().follow(&validators, 1).await.unwrap();
    let keeper = open("books.bob").unwrap().follow(&validators, 2).await.unwrap();
    std::os::unix::fs::symlink("books.bob", dir.path().join("link")).unwrap();
    assert!(open("books.bob").is_err() && open("link").is_err(), "both would credit each deposit");
    drop(keeper);
    assert_eq!(["books.draft", "books.bob"].map(|name| open(name).unwrap().deposits().len()), [1, 2]);
}

#[tokio::test]
async fn an_address_of_small_order_is_refused_before_anything_is_signed_or_sent() {
    let (client, key, receiver) =
        (hasty(client(&[Conduct::default()]).await), account_key(9), Address([0; 32]));
    let refusal = Some(Error::Invalid(Code::UnsafeReceiver.into()));
    assert_eq!(client.sign(&key, receiver, 1, Reference([0; 16])).await.err(), refusal);
    let signed = key.sign(&CHAIN.chain.id(), Payment { receiver, ..paid(1, 0).payment });
    assert_eq!(client.submit(&signed).await.err(), refusal);
}

#[tokio::test]
async fn a_gap_in_a_proof_hides_no_false_height() {
    let block = |it: &mut FinalBlock| {
        it.proof.descendants.push(it.proof.header);
        it.proof.descendants[0].height += 100;
    };
    let answer = client(&[Conduct { block, ..Conduct::default() }]).await.height().await;
    assert!(
        matches!(answer, Err(Error::Unanswered(it)) if it[0].1 == Fault::Forged(ProofError::BrokenChain))
    );
}

#[tokio::test]
async fn another_chains_transfer_is_not_called_expired() {
    let elsewhere = TestChain::new(&[2; 5]).transfer(9, 1, 1, 0, HEIGHT);
    let outcome = client(&[Conduct::default()]).await.audit(&elsewhere).await;
    assert_eq!(outcome, Err(Error::Invalid(Code::BadSignature.into())));
}

#[test]
fn a_streams_receipt_needs_its_block_and_the_payment_that_was_sent() {
    let (sent, mut receipts) =
        (paid(2, 1), Receipts::new(Arc::new(CachingVerifier::new(CHAIN.chain.clone()))));
    let truth = receipt_of(&sent).unwrap();
    let id = sent.id(&CHAIN.chain.id());
    let line = Inclusion { id, height: 2, index: truth.index, path: truth.path.clone(), signature: None };

    let mut forged = truth.block.clone();
    certify(&mut forged, &CHAIN, &[0]);
    assert!(receipts.add_block(forged.into()).is_err());
    assert!(receipts.check(&sent, &line).is_err());

    receipts.add_block(truth.block.clone().into()).unwrap();
    assert_eq!(receipts.receipt(&sent, line.clone()), Ok(truth.clone()));
    let resigned = Inclusion { signature: Some(sent.signature), ..line };
    assert!(receipts.check(&paid(2, 0), &resigned).is_err());
    let twin = tidewater_chain::Transfer { signature: paid(2, 0).signature, ..sent };
    assert_eq!(receipts.receipt(&twin, resigned), Ok(truth));
}

/// As after 80 minutes without finality.
fn through_a_stretch(receipt: &mut Receipt) {
    let (chain_id, mut last) = (CHAIN.chain.id(), receipt.block.header);
    for _ in 0..12_000 {
        last = *Block::seal(&chain_id, last.slot + 1, &last, 1, Default::default()).header();
        receipt.block.descendants.push(last);
    }
    let claim = Claim::FastFinal(last.id(&chain_id));
    receipt.block.finality = Finality::OneRound(CHAIN.certificate(claim, &[0, 1, 2, 3]));
    receipt.verify(&*CHAIN.chain).unwrap();
}

#[tokio::test]
async fn a_statement_lists_a_deposit_however_long_its_proof() {
    let follower = Conduct { receipt: through_a_stretch, stream_length: 1, ..Conduct::default() };
    let long = Duration::from_secs(120);
    let client =
        client(&[follower]).await.with_timing(Timing { patience: long, request: long, submit: long });
    client.statements(account_key(1).address(), Position::start_of(1)).next().await.unwrap();
}

/// A request may take far longer than this test waits, so a slow machine changes nothing.
#[tokio::test]
async fn a_till_signs_soon_though_most_of_its_nodes_are_silent() {
    let (honest, silent) = (live(), Conduct { paused: true, ..Conduct::default() });
    let (patience, long) = (Duration::from_millis(100), Duration::from_secs(600));
    let till = client(&[honest, honest, silent, silent, silent]).await.at_till();
    let (till, key) = (till.with_timing(Timing { patience, request: long, submit: long }), account_key(9));
    let signed = till.sign(&key, account_key(1).address(), 1, Reference([0; 16]));
    within(patience * 20, signed).await.expect("the till waits for the silent").unwrap();
}

#[tokio::test]
async fn one_that_has_failed_is_asked_again_while_all_others_are_silent() {
    static HAS_FAILED: std::sync::Once = std::sync::Once::new();
    let block = |it: &mut FinalBlock| {
        date::<0>(it);
        HAS_FAILED.call_once(|| it.proof.header.slot += 1);
    };
    let starting = Conduct { block, ..Conduct::default() };
    let (silent, long) = (Conduct { paused: true, ..Conduct::default() }, Duration::from_secs(600));
    let timing = Timing { patience: Duration::from_millis(100), request: long, submit: long };
    let till = client(&[starting, silent, silent]).await.at_till().with_timing(timing);
    let height = tokio::time::timeout(Duration::from_secs(30), till.height()).await;
    assert_eq!(height.expect("the till waits for the silent").unwrap(), HEIGHT);
}

#[tokio::test]
async fn a_till_does_not_go_on_signing_by_one_whose_height_has_proved_old() {
    let stale = Conduct { height: |_| 1, ..Conduct::default() };
    let honest = Conduct { delay: Duration::from_millis(500), ..Conduct::default() };
    let (patience, long) = (Duration::from_millis(20), Duration::from_secs(600));
    for validators in [&[stale, honest, honest][..], &[stale, honest]] {
        let till = client(validators).await.at_till();
        let (till, key) =
            (till.with_timing(Timing { patience, request: long, submit: long }), account_key(0));
        let five_good_in_a_row = async {
            let mut good = 0;
            while good < 5 {
                let signed = till.sign(&key, account_key(1).address(), 1, Reference([0; 16])).await.unwrap();
                good = if signed.payment.expires >= HEIGHT + 12 { good + 1 } else { 0 };
            }
        };
        let limit = Duration::from_secs(60);
        tokio::time::timeout(limit, five_good_in_a_row).await.expect("it keeps signing by the liar's height");
    }
}

/// The honest are slow, but answer well within a request's time.
#[tokio::test]
async fn an_old_height_loses_to_slow_honest_ones_at_a_till_too() {
    let stale = Conduct { height: |_| 1, ..Conduct::default() };
    let honest = Conduct { delay: Duration::from_secs(20), ..Conduct::default() };
    let till = client(&[stale, honest, honest]).await.at_till();
    let (patience, long) = (Duration::from_millis(100), Duration::from_secs(600));
    let till = till.with_timing(Timing { patience, request: long, submit: long });
    let signed = till.sign(&account_key(0), account_key(1).address(), 1, Reference([0; 16])).await.unwrap();
    assert!(signed.payment.expires >= HEIGHT + 12, "it signs by the liar's height");
}

/// Among collectors, that is what they say for a while after each old block that reaches them.
#[tokio::test]
async fn a_majority_that_is_cut_off_loses_though_it_says_that_it_is_healthy() {
    let cut_off = cut_off();
    let far = Conduct { delay: Duration::from_secs(20), ..Conduct::default() };
    let height = client(&[far, cut_off, cut_off]).await.height().await.unwrap();
    assert!(height == HEIGHT, "it takes their old height");
}

#[tokio::test]
async fn a_till_waits_for_a_slow_healthy_one_if_the_others_are_cut_off() {
    let cut_off = Conduct { healthy: false, ..cut_off() };
    let far = Conduct { delay: Duration::from_secs(20), ..Conduct::default() };
    let height = client(&[far, cut_off, cut_off]).await.at_till().height().await.unwrap();
    assert!(height == HEIGHT, "it takes their old height");
}

#[tokio::test]
async fn away_from_a_till_the_unhealthy_give_a_height_though_one_is_silent() {
    has_a_height_beside_a_silent_one(|client| client, Duration::from_secs(3)).await;
}
