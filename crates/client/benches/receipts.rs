//! What a receipt from a full block costs a client, and what its register and its addresses cost anyone.

use std::sync::Arc;

use divan::{Bencher, black_box};
use tidewater_api::{Inclusion, StreamEvent};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Address, Batch, Block, Chain, Claim, DEFAULT_BLOCK_LIMIT, Finality, FinalityProof, Hash, Header, Receipt,
    Register,
};
use tidewater_client::{CachingVerifier, Receipts};

fn main() {
    divan::main();
}

fn sample() -> (Arc<Chain>, Receipt, Inclusion) {
    let test = TestChain::new(&[1; 16]);
    let (chain_id, transfer) = (test.chain.id(), test.transfer(0, 1, 1, 0, 1));
    let batch = Batch::new(&chain_id, vec![transfer; DEFAULT_BLOCK_LIMIT]);
    let block = Block::seal(&chain_id, 1, &Header::GENESIS, 1, (&batch).into());
    let certificate = test.certificate(Claim::FastFinal(block.id()), &Vec::from_iter(0..13));
    let proof = FinalityProof {
        header: *block.header(),
        descendants: Vec::new(),
        finality: Finality::OneRound(certificate),
    };
    let path = block.body().tree().path(0);
    let line =
        Inclusion { id: transfer.id(&chain_id), height: 1, index: 0, path: path.clone(), signature: None };
    (test.chain, Receipt { transfer, index: 0, path, block: proof }, line)
}

#[divan::bench]
fn parse_line(bencher: Bencher) {
    let line = serde_json::to_vec(&StreamEvent::Final(sample().2)).unwrap();
    bencher.bench(|| serde_json::from_slice::<StreamEvent>(black_box(&line)).unwrap());
}

#[divan::bench]
fn check_line(bencher: Bencher) {
    let (chain, receipt, line) = sample();
    let mut receipts = Receipts::new(chain);
    receipts.add_block(receipt.block.into()).unwrap();
    bencher.bench(|| receipts.check(black_box(&receipt.transfer), &line).map(drop).unwrap());
}

#[divan::bench]
fn check_receipt(bencher: Bencher) {
    let (chain, receipt, _) = sample();
    bencher.bench(|| black_box(&receipt).verify(&*chain).unwrap());
}

#[divan::bench]
fn check_receipt_cached(bencher: Bencher) {
    let (chain, receipt, _) = sample();
    let verifier = CachingVerifier::new(chain);
    receipt.verify(&verifier).unwrap();
    bencher.bench(|| black_box(&receipt).verify(&verifier).unwrap());
}

#[divan::bench]
fn make_register(bencher: Bencher) {
    let ids: Vec<_> = (0..DEFAULT_BLOCK_LIMIT).map(|n| Hash::of(&[&n.to_le_bytes()])).collect();
    bencher.bench(|| Register::new(black_box(&ids)));
}

#[divan::bench]
fn read_address(bencher: Bencher) {
    let text = Address(Hash::of(&[]).0).to_string();
    bencher.bench(|| black_box(&text).parse::<Address>().unwrap());
}

#[divan::bench]
fn write_address(bencher: Bencher) {
    let address = Address(Hash::of(&[]).0);
    bencher.bench(|| black_box(&address).to_string());
}
