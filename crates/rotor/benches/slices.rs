//! What a block costs its leader and each receiver, on one core, transfers' signatures aside.
//!
//! `cargo bench -p tidewater-rotor`. See `journal/slices.md`.

use divan::Bencher;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_chain::testing::{TestChain, TestNumbering};
use tidewater_chain::{Batch, DEFAULT_BLOCK_LIMIT, Transfer};
use tidewater_rotor::{
    Assembler, Basis, CodedSlice, Contents, MAX_NEEDED, Packer, Piece, Rebuild, Redundancy, Time, Via,
};

const SLOT: u64 = 1;

fn main() {
    divan::main();
}

/// A block's slices, and for each just enough of its pieces, drawn at random.
struct Sample {
    test: TestChain,
    payloads: Vec<Vec<u8>>,
    datagrams: Vec<Vec<u8>>,
}

impl Sample {
    fn new(transfers: usize, width: u8) -> Self {
        let (test, mut rng) = (TestChain::new(&[1]), ChaCha8Rng::seed_from_u64(1));
        let (mut payloads, mut packer) = (Vec::new(), Packer::new(0));
        for left in (0..transfers).rev() {
            packer.push(&Transfer::from_bytes(&rng.random()), None::<&TestNumbering>);
            if left == 0 || !Contents::has_room(&packer, width) {
                let full = std::mem::replace(&mut packer, Packer::new(0));
                payloads.push(Contents::payload(Basis::On(test.chain.genesis_block()), 0, full));
            }
        }
        let mut sample = Self { payloads, test, datagrams: Vec::new() };
        for coded in sample.encode(&sample.test.signer(0)) {
            let mut pieces: Vec<_> = (0..coded.total()).map(|index| coded.piece(index)).collect();
            pieces.shuffle(&mut rng);
            let enough = &pieces[..coded.slice().header.needed.into()];
            sample.datagrams.extend(enough.iter().map(|piece| borsh::to_vec(piece).unwrap()));
        }
        sample
    }

    fn encode(&self, signer: &dyn tidewater_chain::Signer) -> Vec<CodedSlice> {
        let slices = (0..).zip(&self.payloads);
        slices
            .map(|(index, it)| CodedSlice::encode(SLOT, index, false, it.clone(), Redundancy::MOST, signer))
            .collect()
    }

    fn check(&self) -> Vec<Rebuild> {
        let mut assembler = Assembler::new(0, DEFAULT_BLOCK_LIMIT);
        assembler.set_live(SLOT..=SLOT);
        let insert = |piece: Piece| {
            assembler.insert(Time::ZERO, &piece, Via::Relay, &*self.test.chain).unwrap().rebuild
        };
        let pieces = self.datagrams.iter().map(|bytes| borsh::from_slice(bytes).unwrap());
        let rebuilds: Vec<_> = pieces.filter_map(insert).collect();
        assert_eq!(rebuilds.len(), self.payloads.len());
        rebuilds
    }

    fn parse(&self, coded: &CodedSlice) -> Batch {
        let packed = Contents::parse(coded.payload()).unwrap().packed;
        Batch::new(&self.test.chain.id(), packed.resolve(None::<&TestNumbering>).unwrap())
    }

    fn receive(&self) -> Vec<(Batch, CodedSlice)> {
        rebuild(&self.check()).into_iter().map(|coded| (self.parse(&coded), coded)).collect()
    }
}

fn rebuild(rebuilds: &[Rebuild]) -> Vec<CodedSlice> {
    rebuilds.iter().map(|rebuild| rebuild.run().unwrap()).collect()
}

/// Pieces checked, and slices decoded and encoded again.
#[divan::bench(args = [32, 64, 128], sample_count = 40)]
fn rebuild_full_block(bencher: Bencher, width: u8) {
    let sample = Sample::new(DEFAULT_BLOCK_LIMIT, width);
    bencher.bench(|| rebuild(&sample.check()));
}

/// That, and the transfers parsed and hashed.
#[divan::bench(args = [32, 64, 128], sample_count = 40)]
fn receive_full_block(bencher: Bencher, width: u8) {
    let sample = Sample::new(DEFAULT_BLOCK_LIMIT, width);
    bencher.bench(|| sample.receive());
}

#[divan::bench(args = [1, 10, 100, 970])]
fn receive_one_slice(bencher: Bencher, transfers: usize) {
    let sample = Sample::new(transfers, MAX_NEEDED);
    bencher.bench(|| sample.receive());
}

#[divan::bench(args = [32, 64, 128], sample_count = 40)]
fn encode_full_block(bencher: Bencher, width: u8) {
    let sample = Sample::new(DEFAULT_BLOCK_LIMIT, width);
    let signer = sample.test.signer(0);
    bencher.bench(|| sample.encode(&signer));
}

#[divan::bench(sample_count = 40)]
fn stage_1_check_pieces(bencher: Bencher) {
    let sample = Sample::new(DEFAULT_BLOCK_LIMIT, MAX_NEEDED);
    bencher.bench(|| sample.check());
}

#[divan::bench(sample_count = 40)]
fn stage_2_decode_and_encode(bencher: Bencher) {
    let rebuilds = Sample::new(DEFAULT_BLOCK_LIMIT, MAX_NEEDED).check();
    bencher.bench(|| rebuild(&rebuilds));
}

#[divan::bench(sample_count = 40)]
fn stage_3_hash_transfers(bencher: Bencher) {
    let sample = Sample::new(DEFAULT_BLOCK_LIMIT, MAX_NEEDED);
    let slices = rebuild(&sample.check());
    bencher.bench(|| slices.iter().map(|coded| sample.parse(coded)).collect::<Vec<_>>());
}
