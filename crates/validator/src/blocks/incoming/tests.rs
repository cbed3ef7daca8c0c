use tidewater_chain::testing::{BALANCE, TestChain, TestNumbering};
use tidewater_chain::{Claim, Finality, Hash, Signature, Transfer};
use tidewater_rotor::Packer;

use super::*;
use crate::testing::Bench;
use crate::{Command, JobQueue, Outcome};

const SLOT: Slot = 5;

/// Receives the slices of [`SLOT`], with empty blocks in the slots before it.
struct Receiver {
    bench: Bench,
    incoming: Incoming,
    blocks: Vec<Arc<Block>>,
    jobs: JobQueue,
    signatures: usize,
    /// No check of signatures ever ends.
    is_slow: bool,
}

impl Receiver {
    fn new() -> Self {
        Self::under(1)
    }

    fn under(protocol: u16) -> Self {
        let mut bench = Bench::of(TestChain::with_protocol(&[1; 4], protocol), 0);
        let blocks = bench.empty_blocks(SLOT - 1);
        bench.hold(&blocks);
        Self {
            bench,
            incoming: Incoming::default(),
            blocks,
            jobs: JobQueue::default(),
            signatures: 0,
            is_slow: false,
        }
    }

    fn on(&self, slot: usize) -> Basis {
        Basis::On(self.blocks[slot - 1].id())
    }

    fn take(&mut self, index: u8, last: bool, basis: Basis, transfers: &[Transfer]) -> Option<Arc<Block>> {
        let mut packer = Packer::new(0);
        transfers.iter().for_each(|transfer| packer.push(transfer, None::<&TestNumbering>));
        self.take_payload(index, last, &Contents::payload(basis, 0, packer))
    }

    /// A block of one slice of halves.
    fn take_halves(&mut self, transfers: &[Transfer]) -> Option<Arc<Block>> {
        let mut packer = Packer::halving(0, Some(self.bench.cx.chain.id()));
        transfers.iter().for_each(|transfer| packer.push(transfer, None::<&TestNumbering>));
        packer.close(&mut transfers.to_vec());
        self.take_payload(0, true, &Contents::payload(self.on(4), 0, packer))
    }

    fn payments(&self, count: u128) -> Vec<Transfer> {
        (0..count).map(|reference| self.bench.test.transfer(0, 1, 1, reference, 9)).collect()
    }

    /// One transfer between accounts 0 and 1 of the numbering at `height`, with blanks for its reference and signature.
    fn take_numbered(&mut self, basis: Basis, height: Height) {
        let prefix = borsh::to_vec(&(basis, height, 1u32)).unwrap();
        self.take_payload(0, true, &[&prefix[..], &[1, 2, 1, 0], &[0; 80]].concat());
    }

    fn take_payload(&mut self, index: u8, last: bool, payload: &[u8]) -> Option<Arc<Block>> {
        let header =
            SliceHeader { slot: SLOT, index, last, needed: 8, spare: 24, piece_bytes: 2, root: Hash::ZERO };
        self.incoming.on_rebuilt(&self.bench.cx, &header, Contents::parse(payload));
        self.advance().or_else(|| self.work())
    }

    /// Runs jobs until there are no more, or there is a block.
    fn work(&mut self) -> Option<Arc<Block>> {
        loop {
            for command in self.bench.commands() {
                let Command::Run(job) = command else { continue };
                self.signatures += job.work().unwrap_or(0);
                self.jobs.push(job);
            }
            match self.jobs.pop()?.run(&*self.bench.test.chain) {
                Outcome::Hashed(slot, index, batch) => {
                    self.incoming.on_hashed(&mut self.bench.cx, slot, index, batch);
                }
                Outcome::Signatures(_, are_good) if !self.is_slow => self.incoming.on_signatures(are_good),
                _ => {}
            }
            if let Some(block) = self.advance() {
                return Some(block);
            }
        }
    }

    fn advance(&mut self) -> Option<Arc<Block>> {
        let Bench { cx, blocks, .. } = &mut self.bench;
        self.incoming.advance(cx, SLOT, blocks.ledger(), blocks.held()).map(|made| made.block)
    }
}

#[test]
fn a_block_waits_for_our_checks_until_that_very_block_is_notarized() {
    let (mut quick, mut slow) = (Receiver::new(), Receiver { is_slow: true, ..Receiver::new() });
    let transfer = quick.bench.test.transfer(0, 1, 1, 0, 9);
    let block = quick.take(0, true, quick.on(4), &[transfer]).unwrap().id();
    assert!(slow.take(0, true, slow.on(4), &[transfer]).is_none());
    let claims = [
        Claim::NotarFallback(block),
        Claim::Notar(BlockId { hash: Hash::ZERO, ..block }),
        Claim::Notar(block),
    ];
    let made = claims.map(|claim| {
        slow.bench.blocks.executor.on_certified(&mut slow.bench.cx, claim);
        slow.advance().map(|it| it.id())
    });
    assert_eq!(made, [None, None, Some(block)]);
    assert!(slow.bench.commands().iter().any(|it| matches!(it, Command::Cancel(Source::Slices(SLOT)))));
}

#[test]
fn slices_of_a_notarized_slot_are_not_checked_and_make_only_the_notarized_block() {
    let mut voter = Receiver::new();
    let [good, other] = [1, 2].map(|reference| voter.bench.test.transfer(0, 1, 1, reference, 9));
    let block = voter.take(0, true, voter.on(4), &[good]).unwrap().id();
    for (transfer, made) in [(good, Some(block)), (other, None)] {
        let mut late = Receiver::new();
        late.bench.blocks.executor.on_certified(&mut late.bench.cx, Claim::Notar(block));
        late.incoming.on_notarized(&mut late.bench.cx, SLOT);
        assert_eq!(late.take(0, true, late.on(4), &[transfer]).map(|it| it.id()), made);
        assert_eq!(late.signatures, 0);
    }
}

/// Slices wait for their parent for longer than their notarization is remembered.
#[test]
fn one_who_is_far_behind_makes_the_final_block_of_its_slices_and_no_other() {
    let mut voter = Receiver::new();
    let [good, other] = [1, 2].map(|reference| voter.bench.test.transfer(0, 1, 1, reference, 9));
    let block = voter.take(0, true, voter.on(4), &[good]).unwrap().id();
    for (transfer, made) in [(good, Some(block)), (other, None)] {
        let mut late = Receiver::new();
        let certificate = late.bench.test.certificate(Claim::FastFinal(block), &[0, 1, 2, 3]);
        late.bench.blocks.executor.on_certified(&mut late.bench.cx, certificate.claim);
        late.incoming.on_notarized(&mut late.bench.cx, SLOT);
        late.bench.blocks.executor.prove(block, Finality::OneRound(certificate));
        late.bench.blocks.executor.held.forget_certified_up_to(SLOT);
        assert_eq!(late.take(0, true, late.on(4), &[transfer]).map(|it| it.id()), made);
    }
}

/// While slices pass for arrived, their slot's block is not fetched.
#[test]
fn unchecked_slices_of_a_rival_do_not_pass_for_the_notarized_block() {
    for is_notarized_first in [true, false] {
        let mut it = Receiver { is_slow: true, ..Receiver::under(3) };
        let notarize = |it: &mut Receiver| {
            let claim = Claim::Notar(BlockId { slot: SLOT, hash: Hash::ZERO });
            it.bench.blocks.executor.on_certified(&mut it.bench.cx, claim);
            it.incoming.on_notarized(&mut it.bench.cx, SLOT);
        };
        is_notarized_first.then(|| notarize(&mut it));
        assert!(it.take_halves(&it.payments(3)).is_none());
        notarize(&mut it);
        assert!(it.advance().is_none() && !it.incoming.has_arrived(&it.bench.cx, SLOT));
    }
}

#[test]
fn the_block_is_what_succeeds_on_the_parent_that_the_last_slice_names() {
    let mut it = Receiver::new();
    let pay = |amount, reference, expires| it.bench.test.transfer(0, 1, amount, reference, expires);
    let [large, overdrawn] = [1, 2].map(|reference| pay(BALANCE / 3 * 2, reference, 9));
    let (small, expires_at_4) = (pay(1, 3, 9), pay(1, 4, 4));
    assert!(it.take(0, false, Basis::Unknown, &[large, overdrawn, expires_at_4]).is_none());
    assert!(it.take(1, false, it.on(4), &[large, small]).is_none());
    let block = it.take(2, true, it.on(3), &[small]).unwrap();
    assert_eq!((block.header().parent, block.header().slices), (it.blocks[2].id(), 3));
    assert_eq!(block.body().transfers(), [large, expires_at_4, small]);
}

#[test]
fn a_slice_of_halves_makes_a_block_from_protocol_3_on() {
    for (protocol, count) in [(2, 1), (2, 3), (3, 1), (3, 3), (3, 2050)] {
        let mut it = Receiver::under(protocol);
        let sent = it.payments(count);
        let held = it.take_halves(&sent).map(|block| block.body().transfers().to_vec());
        assert_eq!(held, (protocol == 3).then(|| it.bench.test.halved(&sent)));
        assert_eq!(
            (it.incoming.is_void(), it.signatures),
            if protocol == 3 { (false, sent.len()) } else { (true, 0) }
        );
    }
}

#[test]
fn a_half_that_is_forged_or_fails_or_is_packed_as_a_whole_signature_voids_the_block() {
    let [mut forged, mut failing, mut smuggled] = [3; 3].map(Receiver::under);
    let [first, second] = forged.payments(2)[..] else { unreachable!() };
    assert!(forged.take_halves(&[first, Transfer { signature: first.signature, ..second }]).is_none());
    assert!(failing.take_halves(&[first, second, first]).is_none());
    let halves = smuggled.bench.test.halved(&[first, second]);
    assert!(smuggled.take(0, true, smuggled.on(4), &halves).is_none());
    assert!([forged, failing, smuggled].iter().all(|it| it.incoming.is_void()));
}

#[test]
fn a_last_slice_that_stands_alone_needs_no_other() {
    let mut it = Receiver::new();
    let [early, late] = [1, 2].map(|reference| it.bench.test.transfer(0, 1, 1, reference, 9));
    it.take(0, false, it.on(4), &[early]);
    let block = it.take(7, true, Basis::AloneOn(it.blocks[3].id()), &[late]).unwrap();
    assert_eq!((block.body().transfers(), block.header().slices), (&[late][..], 1));
}

#[test]
fn a_bad_signature_or_an_end_with_no_parent_voids_the_block() {
    let (mut forged, mut orphan) = (Receiver::new(), Receiver::new());
    let genuine = forged.bench.test.transfer(0, 1, 1, 0, 9);
    forged.take(0, false, Basis::Unknown, &[Transfer { signature: Signature([1; 64]), ..genuine }]);
    orphan.take(0, false, orphan.on(4), &[genuine]);
    assert!(!orphan.incoming.is_void());
    orphan.take(1, true, Basis::Unknown, &[]);
    assert!(forged.incoming.is_void() && orphan.incoming.is_void());
}

#[test]
fn a_numbering_that_is_too_old_for_the_parent_voids_the_block_though_it_came_before_that_was_named() {
    for (height, is_void) in [(MAX_NUMBERING_AGE - 1, false), (MAX_NUMBERING_AGE, true)] {
        let mut bench = Bench::new(&[1; 4]);
        let blocks = bench.empty_blocks(height);
        bench.hold(&blocks);
        let (mut incoming, slot) = (Incoming::default(), height + 1);
        let empty = || Slice { batch: Some(Arc::default()), ..Slice::default() };
        let numbered = Slice { numbering: Some(0), ..empty() };
        incoming.take(&bench.cx, (slot, 0), false, Basis::Unknown, numbered);
        incoming.take(&bench.cx, (slot, 1), true, Basis::On(blocks[blocks.len() - 1].id()), empty());
        let Bench { cx, blocks, .. } = &mut bench;
        let made = incoming.advance(cx, slot, blocks.ledger(), blocks.held());
        assert_eq!((made.is_none(), incoming.is_void()), (is_void, is_void));
    }
}

/// The first slice never comes, so none is executed.
#[test]
fn a_leader_cannot_have_more_checked_in_a_slot_than_a_block_and_one_slice_hold() {
    let mut it = Receiver::new();
    let junk = vec![it.bench.test.transfer(0, 1, 1, 0, 9); 1_000];
    (1..=30).for_each(|index| drop(it.take(index, false, Basis::Unknown, &junk)));
    it.take(31, true, Basis::AloneOn(it.blocks[3].id()), &junk);
    assert!(
        it.signatures <= tidewater_chain::DEFAULT_BLOCK_LIMIT + junk.len(),
        "{} signatures",
        it.signatures
    );
}

#[test]
fn slices_that_wait_for_a_height_to_come_have_not_arrived_once_their_parent_is_here() {
    let has_arrived = |has_parent: bool| {
        let mut it = Receiver::new();
        let missing = Basis::On(BlockId { slot: 4, hash: Hash::ZERO });
        it.take_numbered(if has_parent { it.on(4) } else { missing }, 1_000);
        it.incoming.has_arrived(&it.bench.cx, SLOT)
    };
    assert_eq!([false, true].map(has_arrived), [true, false]);
}
