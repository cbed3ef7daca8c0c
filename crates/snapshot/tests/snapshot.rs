//! A ledger whose accounts come and go, through its snapshots and over a bad network to another ledger.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_chain::testing::{ACCOUNTS, TestChain};
use tidewater_chain::{
    AccountNumbers, Accounts, Address, Allocation, Batch, Block, Body, Chain, Change, Genesis, Hash, Height,
    MAX_MESSAGE_BYTES, Page, Parameter, Payment, Reference, Signature, Signer, Transfer, ValidatorId,
};
use tidewater_ledger::Ledger;
use tidewater_rotor::Time;
use tidewater_snapshot::{
    Assembly, Attestation, Bundle, Certified, Download, Image, Lie, Message, Tally, Work, restore,
};

static TEST: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(&[1; 5]));

const TICK: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_millis(660);

/// Opens and empties accounts, many of whose addresses begin alike.
struct World {
    chain: Arc<Chain>,
    ledger: Ledger,
    known: Vec<Address>,
    rng: ChaCha8Rng,
}

impl World {
    fn new(seed: u64) -> Self {
        Self::on(TEST.chain.clone(), seed)
    }

    fn on(chain: Arc<Chain>, seed: u64) -> Self {
        let ledger = Ledger::genesis(&chain, TEST.allocations.clone(), seed).unwrap();
        let known = TEST.allocations.iter().map(|it| it.address).collect();
        Self { chain, ledger, known, rng: ChaCha8Rng::seed_from_u64(1) }
    }

    fn step(&mut self, tries: usize) -> Block {
        let (chain, Self { ledger, known, rng, .. }) = (self.chain.id(), self);
        let (tip, mut transfers) = (*ledger.tip(), Vec::new());
        let mut draft = ledger.begin(tip.id(&chain)).unwrap();
        for _ in 0..tries {
            let senders = if rng.random() { &known[..ACCOUNTS as usize] } else { &known[..] };
            let (sender, mut receiver) = (*senders.choose(rng).unwrap(), *known.choose(rng).unwrap());
            if rng.random() {
                receiver = Address(rng.random());
                receiver.0[..rng.random_range(0..8)].fill(7);
                known.push(receiver);
            }
            let is_whole = ledger.balance(&sender) < 10 || rng.random_ratio(1, 2_000);
            let amount = if is_whole { ledger.balance(&sender) } else { 5 };
            let expires = tip.height + rng.random_range(1..40);
            let payment = Payment { sender, receiver, amount, reference: Reference(rng.random()), expires };
            let transfer = Transfer { payment, signature: Signature([0; 64]) };
            transfers
                .extend(ledger.apply(&mut draft, &transfer.id(&chain), &payment).ok().map(|()| transfer));
        }
        let block = Block::seal(&chain, tip.slot + 1, &tip, 1, Body::from(&Batch::new(&chain, transfers)));
        ledger.finalize(&block).unwrap();
        block
    }

    fn image_after(&mut self, blocks: Height, tries: usize) -> Image {
        (0..blocks).for_each(|_| drop(self.step(tries)));
        Image::new(self.ledger.snapshot())
    }
}

fn pages(image: &Image) -> Vec<Vec<u8>> {
    image.pages(0).map(|page| page.encode()).collect()
}

/// In the order of their indexes. One that came twice would be there twice.
fn fetched(mut download: Download) -> Vec<Vec<u8>> {
    let mut pages = Vec::from_iter(download.take_pages());
    pages.sort();
    pages.into_iter().map(|(_, page)| page).collect()
}

fn attestation(image: &Image, signer: ValidatorId) -> Attestation {
    let digest = image.manifest().digest(&TEST.chain.id());
    Attestation {
        height: image.height(),
        digest,
        signature: TEST.signer(signer).attest(image.manifest().header.slot, &digest),
    }
}

#[test]
fn a_restored_ledger_goes_on_just_as_the_one_that_it_came_from() {
    for height in [1, 30, 64, 115, 150] {
        let mut world = World::new(1);
        // In the quiet blocks, numbers come free and nobody takes them.
        let recent =
            Vec::from_iter((0..height).map(|at| world.step(if (40..120).contains(&at) { 0 } else { 40 })));
        let image = Image::new(world.ledger.snapshot());
        let mut restored = restore(&TEST.chain, &image.manifest(), pages(&image), 2).unwrap();
        for (id, transfer) in recent.iter().flat_map(|it| it.body().ids().iter().zip(it.body().transfers())) {
            assert_eq!(restored.is_spent(id, transfer.payment.expires), transfer.payment.expires > height);
        }
        for _ in 0..80 {
            let oldest = world.ledger.tip().height.saturating_sub(64);
            let numbers = |it: &Ledger| {
                Vec::from_iter(
                    world.known.iter().map(|address| it.numbering(oldest).unwrap().number(address)),
                )
            };
            assert_eq!(numbers(&restored), numbers(&world.ledger));
            restored.finalize(&world.step(40)).unwrap();
            assert_eq!(
                Image::new(restored.snapshot()).manifest(),
                Image::new(world.ledger.snapshot()).manifest()
            );
        }
    }
}

#[test]
fn an_image_that_is_made_after_any_other_equals_one_that_is_made_afresh() {
    images_made_after_others_equal_fresh_ones(World::new(1));
}

#[test]
fn so_does_an_image_with_anchored_pages() {
    images_made_after_others_equal_fresh_ones(World::on(of_protocol(3), 1));
}

#[test]
fn so_does_an_image_across_the_change_to_anchored_pages() {
    let mut genesis = of_protocol(2).genesis().clone();
    genesis.parameters.replay_window = 64;
    let test = TestChain { chain: Chain::reopen(genesis).unwrap().into(), allocations: Vec::new() };
    test.change(vec![Change::Set(Parameter::Protocol(3))]);
    let schedule = test.chain.money_schedule();
    assert!(!schedule.rules_at(100).anchors_pages() && schedule.rules_at(500).anchors_pages());
    images_made_after_others_equal_fresh_ones(World::on(test.chain, 1));
}

fn of_protocol(protocol: u16) -> Arc<Chain> {
    Chain::reopen(Genesis { protocol, ..TEST.chain.genesis().clone() }).unwrap().into()
}

fn images_made_after_others_equal_fresh_ones(mut world: World) {
    let stranger = World::new(2).image_after(20, 40);
    // Busy stretches give old numbers to new accounts, and quiet ones leave most pages as they were.
    let stretches =
        [(30, 40), (70, 0), (1, 0), (1, 1), (1, 1), (1, 2), (5, 40), (80, 40), (1, 1), (66, 0), (2, 3)];
    let snapshots = Vec::from_iter(
        stretches
            .repeat(2)
            .into_iter()
            .map(|(blocks, tries)| (world.image_after(blocks, tries), world.ledger.snapshot())),
    );
    for (afresh, snapshot) in &snapshots {
        for other in snapshots.iter().map(|(image, _)| image).chain([&stranger]) {
            let image = Image::after(Some(other), snapshot.clone());
            assert_eq!(image.manifest(), afresh.manifest(), "after {other:?}");
            assert!(pages(&image) == pages(afresh), "{image:?} after {other:?}");
        }
    }
}

/// The roots are those from before pages had anchors.
#[test]
fn the_snapshots_of_earlier_protocols_keep_their_roots() {
    let roots =
        [1, 2].map(|it| World::on(of_protocol(it), 1).image_after(150, 40).manifest().root.to_string());
    assert_eq!(
        roots,
        [
            "56c99be811367e83bef0c23f95553e18b44a6be07046744d5cef74a36896ce69",
            "5488201889fe44e017eb9cb395f7303a714eebd3c13f97441a01c8c2c17355ab"
        ]
    );
}

#[test]
fn anchored_pages_end_where_the_format_says_and_restore_and_prove_as_others_do() {
    let test = TestChain { chain: of_protocol(3), allocations: Vec::new() };
    let mut world = World::on(test.chain.clone(), 1);
    let image = Arc::new(world.image_after(100, 40));
    let (mut anchored, manifest) = (0, image.manifest());
    for page in image.pages(0) {
        let Page::Accounts(page) = page else { continue };
        let anchor = page.accounts.iter().position(|it| it.number % 120 == 119);
        assert!(anchor.is_none_or(|place| place + 1 == page.accounts.len()) && page.accounts.len() <= 30);
        assert!(anchor.is_some() || page.accounts.len() == 30 || page.next.is_none());
        anchored += usize::from(anchor.is_some());
    }
    assert!(anchored > 5);
    let restored = restore(&test.chain, &manifest, pages(&image), 2).unwrap();
    assert_eq!(Image::new(restored.snapshot()).manifest(), manifest);

    let (mut tally, digest) = (Tally::default(), manifest.digest(&test.chain.id()));
    for signer in 0..3 {
        let signature = test.signer(signer).attest(manifest.header.slot, &digest);
        tally.add(signer, Attestation { height: image.height(), digest, signature });
    }
    let certificate = tally.poll(&test.chain, manifest).unwrap().certify(&*test.chain).unwrap();
    let certified = Certified { image, certificate };
    for address in world.known.iter().step_by(7).chain(&[Address([0; 32]), Address([255; 32])]) {
        assert_eq!(certified.prove(address).verify(address, &*test.chain), Ok(world.ledger.balance(address)));
    }
}

#[test]
fn an_image_after_a_few_payments_among_many_accounts_equals_a_fresh_one() {
    for protocol in [2, 3] {
        let mut world = World::on(of_protocol(protocol), 1);
        world.image_after(10, 1000);
        let mut earlier = world.image_after(70, 0);
        for _ in 0..60 {
            world.step(1);
            earlier = Image::after(Some(&earlier), world.ledger.snapshot());
            assert_eq!(earlier.manifest(), Image::new(world.ledger.snapshot()).manifest());
        }
    }
}

/// The hashing rests once for every sixteen pages.
#[test]
fn a_new_account_has_only_a_few_anchored_pages_hashed_again() {
    let steps = |protocol| {
        let mut world = World::on(of_protocol(protocol), 1);
        world.image_after(20, 1000);
        let (earlier, count) = (world.image_after(110, 0), world.ledger.account_count());
        while world.ledger.account_count() <= count {
            world.step(1);
        }
        let (work, mut steps) = (Work::Hash(world.ledger.snapshot().into(), Some(earlier.into()), vec![]), 0);
        work.run_paced(&*world.chain, &mut |_| steps += 1);
        steps
    };
    assert!(steps(2) > 5 && steps(3) <= 2, "{} and {}", steps(2), steps(3));
}

/// Room for so many numbers would be 200 GB.
#[test]
fn a_damaged_number_is_refused_before_room_is_made_for_it() {
    let image = World::new(1).image_after(3, 40);
    let mut pages = Vec::from_iter(image.pages(0));
    let Page::Accounts(first) = &mut pages[0] else { panic!("accounts come first") };
    first.accounts[0].number = u32::MAX - 1;
    assert!(restore(&TEST.chain, &image.manifest(), pages.iter().map(Page::encode), 2).is_err());
}

#[test]
fn a_ledger_whose_numbers_are_mostly_free_is_restored() {
    let (mut world, rich) = (World::new(1), TEST.allocations[0].address);
    let many = Vec::from_iter((0..3000u32).map(|it| Address(Hash::of(&[&it.to_le_bytes()]).0)));
    let opening = Vec::from_iter(many.iter().map(|&it| (rich, it)));
    for pairs in [opening, many.iter().skip(20).map(|&it| (it, rich)).collect()] {
        let tip = *world.ledger.tip();
        let transfers = pairs.into_iter().map(|(sender, receiver)| Transfer {
            payment: Payment { sender, receiver, amount: 1, reference: Reference([0; 16]), expires: 9 },
            signature: Signature([0; 64]),
        });
        let body = Body::from(&Batch::new(&TEST.chain.id(), transfers.collect()));
        world.ledger.finalize(&Block::seal(&TEST.chain.id(), tip.slot + 1, &tip, 1, body)).unwrap();
    }
    let image = world.image_after(70, 0);
    assert!(image.manifest().pages < 10);
    let mut restored = restore(&TEST.chain, &image.manifest(), pages(&image), 2).unwrap();
    restored.finalize(&world.step(40)).unwrap();
    assert_eq!(Image::new(restored.snapshot()).manifest(), Image::new(world.ledger.snapshot()).manifest());
}

#[test]
fn an_image_holds_still_and_proves_every_balance_while_numbers_go_to_other_accounts() {
    let mut world = World::new(1);
    let image = Arc::new(world.image_after(100, 40));
    let due = Vec::from_iter(world.known.iter().map(|it| (*it, world.ledger.balance(it))));
    let before = pages(&image);
    world.image_after(150, 40);
    assert_eq!(pages(&image), before);

    let mut tally = Tally::default();
    (0..3).for_each(|signer| tally.add(signer, attestation(&image, signer)));
    let certificate = tally.poll(&TEST.chain, image.manifest()).unwrap().certify(&*TEST.chain).unwrap();
    let certified = Certified { image, certificate };
    let edges = [(Address([0; 32]), 0), (Address([255; 32]), 0)];
    for (address, balance) in due.into_iter().step_by(7).chain(edges) {
        assert_eq!(certified.prove(&address).verify(&address, &*TEST.chain), Ok(balance));
    }
}

#[test]
fn a_forged_attestation_is_blamed_on_its_sender_and_others_take_its_place() {
    let (image, mut tally) = (World::new(1).image_after(1, 1), Tally::default());
    let poll =
        |tally: &mut Tally| tally.poll(&TEST.chain, image.manifest()).map(|it| it.certify(&*TEST.chain));
    (0..2).for_each(|signer| tally.add(signer, attestation(&image, signer)));
    tally.add(2, Attestation { digest: Hash::ZERO, ..attestation(&image, 2) });
    assert_eq!(poll(&mut tally), None);
    tally.add(3, attestation(&image, 0));
    assert_eq!((poll(&mut tally), poll(&mut tally)), (Some(Err(vec![3])), None));
    tally.remove(3);
    tally.add(4, attestation(&image, 4));
    assert!(poll(&mut tally).unwrap().is_ok());
}

#[test]
fn pages_that_are_not_the_manifests_restore_nothing() {
    let image = World::new(1).image_after(10, 40);
    let edits: [fn(&mut Vec<Vec<u8>>); 3] = [|it| drop(it.pop()), |it| it.swap(0, 1), |it| it[0][10] ^= 1];
    for edit in edits {
        let mut pages = pages(&image);
        edit(&mut pages);
        assert!(restore(&TEST.chain, &image.manifest(), pages, 2).is_err());
    }
}

/// Of twenty peers two are silent, two always busy, and two spoil one fragment in fifty. A twentieth of the datagrams is lost.
#[test]
fn a_download_survives_liars_and_loss_and_blames_only_for_forgeries() {
    for (blocks, tries, least_pages) in [(0, 0, 2), (30, 60, 33), (60, 2_000, 1_025)] {
        let (image, mut rng) = (World::new(1).image_after(blocks, tries), ChaCha8Rng::seed_from_u64(blocks));
        assert!(image.manifest().pages >= least_pages, "{:?}", image.manifest());
        let (mut now, mut peers) = (Time::ZERO, Vec::from_iter(0..20));
        let mut download = Download::new(now, image.manifest(), TIMEOUT);
        while !download.is_done() {
            now += TICK;
            assert!(now < Time::from_secs(5), "it is held up");
            for (peer, request) in
                download.poll(now, |count| peers.choose_multiple(&mut rng, count).copied().collect())
            {
                let answer = if peer < 4 { Vec::new() } else { image.answer(request) };
                (peer < 2).then(|| download.on_busy(peer, request));
                for mut fragment in answer {
                    assert!(
                        borsh::object_length(&Message::Fragment(fragment.clone())).unwrap()
                            < MAX_MESSAGE_BYTES
                    );
                    if peer < 6 && rng.random_ratio(1, 50) {
                        fragment.bytes.extend(Hash::ZERO.0);
                        assert_eq!(download.on_fragment(now, peer, fragment), Err(Lie));
                        peers.retain(|&other| other != peer);
                    } else if !rng.random_ratio(1, 20) {
                        download.on_fragment(now, peer, fragment).unwrap();
                    }
                }
            }
        }
        assert_eq!(fetched(download), pages(&image));
    }
}

/// The kernel may queue an answer as one packet, which a short queue drops whole.
#[test]
fn a_download_gets_through_queues_that_drop_every_long_answer() {
    let image = World::new(1).image_after(30, 60);
    for (room, most_secs) in [(26, 3), (8, 6), (1, 20)] {
        let (mut now, mut download) = (Time::ZERO, Download::new(Time::ZERO, image.manifest(), TIMEOUT));
        while !download.is_done() {
            now += TICK;
            assert!(now < Time::from_secs(most_secs), "it is held up by queues of {room} datagrams");
            for (peer, request) in download.poll(now, |_| vec![0, 1, 2]) {
                for fragment in Some(image.answer(request)).filter(|it| it.len() <= room).unwrap_or_default()
                {
                    download.on_fragment(now, peer, fragment).unwrap();
                }
            }
        }
        assert_eq!(fetched(download), pages(&image));
    }
}

#[test]
fn no_request_is_too_wild_to_answer() {
    let image = World::new(1).image_after(30, 60);
    for (tier, group) in [(0, u32::MAX), (0, 1 << 26), (1, 1), (3, 0), (u8::MAX, 0)] {
        let request = tidewater_snapshot::Request { height: 30, tier, group, places: u32::MAX };
        assert_eq!(image.answer(request), []);
    }
}

#[test]
fn bundles_hold_every_page_and_open_only_in_their_own_place() {
    for (blocks, tries, count) in [(0, 0, 1), (40, 2_000, 3)] {
        let image = World::new(0).image_after(blocks, tries);
        let manifest = image.manifest();
        let bundles = Vec::from_iter((0..).map_while(|index| image.bundle(index)));
        assert!(bundles.len() >= count && bundles.len() == Bundle::count(&manifest) as usize);
        let open =
            |bundle: &Bundle, index| Bundle::open(&bundle.encode(), &manifest, index).map(|it| it.pages);
        let opened = bundles.iter().zip(0..).flat_map(|(bundle, index)| open(bundle, index).unwrap());
        assert_eq!(Vec::from_iter(opened), pages(&image));
        for (bundle, index) in bundles.iter().zip(0..) {
            let (mut short, mut altered) = (bundle.clone(), bundle.clone());
            short.pages.pop();
            altered.pages[0][1] ^= 1;
            assert_eq!(
                [open(&short, index), open(&altered, index), open(bundle, index + 1)],
                [None, None, None]
            );
        }
    }
}

#[test]
fn from_a_reconfiguration_block_on_a_snapshot_opens_only_for_one_who_knows_its_change() {
    let test = TestChain::new(&[1]);
    let id = test.chain.id();
    let approved = test
        .approve(test.propose(vec![tidewater_chain::Change::Set(tidewater_chain::Parameter::Protocol(2))]));
    test.chain.extend(test.announce(approved, 129, 129)).unwrap();
    let mut ledger = Ledger::genesis(&test.chain, test.allocations.iter().copied(), 0).unwrap();
    for (height, is_announced) in [(128, false), (256, true)] {
        for slot in ledger.tip().slot + 1..=height {
            ledger.finalize(&Block::seal(&id, slot, ledger.tip(), 1, Body::default())).unwrap();
        }
        let image = Image::new(ledger.snapshot()).on(&test.chain);
        let opens =
            |chain: &tidewater_chain::Chain| restore(chain, &image.manifest(), pages(&image), 0).is_ok();
        assert_eq!(
            [opens(&test.chain), opens(&test.chain.at_genesis())],
            [true, !is_announced],
            "at {height}"
        );
    }
}

#[test]
fn frozen_accounts_come_back_from_the_pages_and_add_none_while_there_are_none() {
    let frozen = Vec::from_iter((0..70).map(|it| (Address([it; 32]), Height::from(it))));
    let (plain, ledger) = (World::new(1).ledger, World::new(1).ledger.with_freezes(frozen.clone()));
    let image = Image::new(ledger.snapshot());
    assert_eq!(image.manifest().pages, Image::new(plain.snapshot()).manifest().pages + 3);
    let pages = Vec::from_iter(image.pages(0).map(|it| it.encode()));
    assert!(pages.iter().all(|it| it.len() + 32 <= MAX_MESSAGE_BYTES));
    assert_eq!(
        restore(&TEST.chain, &image.manifest(), pages, 2).unwrap().snapshot().freezes().list(),
        frozen
    );
}

/// Its rows fill two chunks and a part of a third.
fn with_large_genesis() -> (Arc<Chain>, Vec<Allocation>) {
    let small =
        (0..9000u32).map(|it| Allocation { address: Address(Hash::of(&[&it.to_le_bytes()]).0), balance: 5 });
    let allocations = Vec::from_iter(TEST.allocations.iter().copied().chain(small));
    let accounts = Accounts::of(allocations.iter().copied()).unwrap();
    let genesis = Genesis { protocol: 3, accounts, ..TEST.chain.genesis().clone() };
    (Chain::reopen(genesis).unwrap().into(), allocations)
}

fn assembled(image: &Image, onto: &Ledger) -> Assembly {
    let (mut assembly, mut pages) =
        (Assembly::onto(onto, image.manifest()), Vec::from_iter((0..).zip(pages(image))));
    pages.shuffle(&mut ChaCha8Rng::seed_from_u64(image.height()));
    pages.iter().for_each(|(index, page)| assembly.add(*index, page));
    assembly
}

#[test]
fn a_ledger_that_leaps_goes_on_as_the_snapshots_own_however_far_it_had_come_and_its_views_hold_still() {
    let (chain, allocations) = with_large_genesis();
    let open = |seed| Ledger::genesis(&chain, allocations.clone(), seed).unwrap();
    for (before, meanwhile, is_viewed) in [(0, 0, false), (0, 0, true), (10, 120, false), (100, 30, true)] {
        let known = allocations.iter().map(|it| it.address).collect();
        let mut world =
            World { chain: chain.clone(), ledger: open(1), known, rng: ChaCha8Rng::seed_from_u64(1) };
        let (blocks, mut ledger) = (Vec::from_iter((0..200).map(|_| world.step(40))), open(2));
        let image = Image::new(world.ledger.snapshot());
        // Rows that were written under a view keep their links after it is gone.
        let early = ledger.snapshot();
        blocks[..before].iter().for_each(|it| ledger.finalize(it).unwrap());
        let assembly = assembled(&image, &ledger);
        blocks[before..][..meanwhile].iter().for_each(|it| ledger.finalize(it).unwrap());
        drop(early);
        let view = is_viewed.then(|| Image::new(ledger.snapshot())).map(|it| (pages(&it), it));
        ledger.leap(assembly.finish(&chain).unwrap()).unwrap();
        for _ in 0..8 {
            let totals = |it: &Ledger| {
                (it.supply(), it.account_count(), it.footprint(), Image::new(it.snapshot()).manifest())
            };
            assert_eq!(totals(&ledger), totals(&world.ledger));
            assert!(world.known.iter().all(|it| ledger.balance(it) == world.ledger.balance(it)));
            (0..10).for_each(|_| ledger.finalize(&world.step(40)).unwrap());
        }
        assert!(view.is_none_or(|(held, view)| pages(&view) == held));
    }
}

#[test]
fn a_ledger_with_other_addresses_for_the_genesiss_numbers_does_not_leap_and_stays_as_it_was() {
    let (chain, mut allocations) = with_large_genesis();
    let image = Image::new(Ledger::genesis(&chain, allocations.clone(), 1).unwrap().snapshot());
    allocations.swap(300, 8000);
    let accounts = Accounts::of(allocations.iter().copied()).unwrap();
    let other = Chain::reopen(Genesis { accounts, ..chain.genesis().clone() }).unwrap();
    let mut ledger = Ledger::genesis(&other, allocations, 2).unwrap();
    let before = Image::new(ledger.snapshot()).manifest();
    assert!(ledger.leap(assembled(&image, &ledger).finish(&chain).unwrap()).is_err());
    assert_eq!(Image::new(ledger.snapshot()).manifest(), before);
    assert!(assembled(&image, &ledger).finish(&chain).unwrap().into_ledger().is_err());
}

/// A draft of `block` that has its first so many transfers.
fn draft_of(ledger: &Ledger, block: &Block, transfers: usize) -> tidewater_ledger::Draft {
    let (mut draft, body) = (ledger.begin(block.header().parent).unwrap(), block.body());
    ledger.apply_all(&mut draft, &body.ids()[..transfers], &body.transfers()[..transfers], []).unwrap();
    draft
}

#[test]
fn a_leap_cannot_be_told_from_finalizing_the_blocks_between_though_a_draft_is_open() {
    for seed in 0..100 {
        let (mut rng, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::new(1));
        world.rng = ChaCha8Rng::seed_from_u64(!seed);
        let (tip, target) = (rng.random_range(0..70), rng.random_range(70..80));
        let mut blocks = Vec::from_iter((0..target).map(|_| world.step(30)));
        let image = Image::new(world.ledger.snapshot());
        blocks.extend((0..10).map(|_| world.step(30)));
        let executed = rng.random_range(target - 1..target + 5).max(tip);
        let (open, cut) = (&blocks[executed], rng.random_range(0..=blocks[executed].body().ids().len()));

        let outcomes = [false, true].map(|leaps| {
            let mut ledger = Ledger::genesis(&TEST.chain, TEST.allocations.clone(), 2).unwrap();
            blocks[..tip].iter().for_each(|it| ledger.finalize(it).unwrap());
            for block in &blocks[tip..executed] {
                ledger.insert(draft_of(&ledger, block, block.body().ids().len()), block);
            }
            let mut draft = draft_of(&ledger, open, cut);
            match leaps {
                true => ledger.leap(assembled(&image, &ledger).finish(&TEST.chain).unwrap()).unwrap(),
                false => blocks[tip..target].iter().for_each(|it| ledger.finalize(it).unwrap()),
            }
            let (kept, body) = (Vec::from_iter(ledger.blocks()), open.body());
            let rest = ledger.apply_all(&mut draft, &body.ids()[cut..], &body.transfers()[cut..], []);
            if ledger.contains(draft.parent()) {
                ledger.insert(draft, open);
            }
            blocks[target..].iter().for_each(|it| ledger.finalize(it).unwrap());
            (kept, rest, Image::new(ledger.snapshot()).manifest())
        });
        assert_eq!(outcomes[1].2, Image::new(world.ledger.snapshot()).manifest(), "seed {seed}");
        assert_eq!(outcomes[0], outcomes[1], "seed {seed}");
    }
}
