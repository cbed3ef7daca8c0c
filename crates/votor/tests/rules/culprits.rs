//! The search for bad signatures among many, with real keys.

use blst::min_sig as bls;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_chain::{Claim, SignedVote, ValidatorId, Verifier, Vote, VoteSignature};

use crate::harness::{Node, block};

const SKIP: Vote = Vote::Skip(1);
const VOTERS: ValidatorId = 120;

fn committee() -> Node {
    Node::with_stakes(&[1; VOTERS as usize])
}

fn signatures(node: &Node, vote: Vote) -> Vec<(ValidatorId, VoteSignature)> {
    (0..VOTERS).map(|voter| (voter, node.sign(voter, vote).signature)).collect()
}

fn negated(signature: VoteSignature) -> VoteSignature {
    let mut point = bls::Signature::deserialize(&signature.0).unwrap().compress();
    // A compressed point's third bit is its sign.
    point[0] ^= 0x20;
    VoteSignature(bls::Signature::uncompress(&point).unwrap().serialize())
}

/// A point of the curve that is outside the subgroup.
fn stray() -> VoteSignature {
    let point = (1..).find_map(|x| {
        let mut bytes = [0; 48];
        (bytes[0], bytes[47]) = (0x80, x);
        bls::Signature::uncompress(&bytes).ok()
    });
    VoteSignature(point.filter(|point| !point.subgroup_check()).unwrap().serialize())
}

#[test]
fn a_few_bad_signatures_are_found_wherever_they_are() {
    let node = committee();
    let (good, bad) = (signatures(&node, SKIP), node.sign(0, Vote::Skip(2)).signature);
    for liars in [&[][..], &[0], &[119], &[59, 60], &[3, 4, 5, 77, 118]] {
        let mut sent = good.clone();
        liars.iter().for_each(|&liar| sent[usize::from(liar)].1 = bad);
        assert_eq!(node.test.chain.find_bad_votes(&SKIP, &sent, 16), liars);
        assert_eq!(node.test.chain.find_bad_votes(&SKIP, &sent, 1), liars[..liars.len().min(1)]);
    }
}

#[test]
fn two_liars_cannot_frame_the_voter_between_them() {
    let node = committee();
    let (mut sent, offset) = (signatures(&node, SKIP), node.sign(0, Vote::Skip(2)).signature);
    for liar in [10, 30] {
        sent[liar].1 = node.test.chain.sum(&[sent[liar].1, offset]).unwrap();
    }
    assert_eq!(node.test.chain.find_bad_votes(&SKIP, &sent, 16), [10, 30]);
}

#[test]
fn whatever_a_fifth_sends_no_honest_voter_is_blamed_and_the_block_is_final_in_one_round() {
    let vote = Vote::Notar(block(1, 1));
    let good = signatures(&committee(), vote);
    for seed in 0..8 {
        let (mut node, rng) = (committee(), &mut ChaCha8Rng::seed_from_u64(seed));
        let chain = node.test.chain.clone();
        let (offset, identity) =
            (node.sign(0, SKIP).signature, bls::Signature::from(blst::blst_p1_affine::default()));
        let offsets = [offset, negated(offset), stray(), negated(stray())];
        let mut sent = good.clone();
        sent.shuffle(rng);
        let liars: Vec<_> = sent[..24].iter().map(|&(liar, _)| liar).collect();
        for (_, signature) in &mut sent[..24] {
            *signature = match rng.random_range(0..10) {
                0 => VoteSignature([0xff; 96]),
                1 => VoteSignature(identity.serialize()),
                _ => chain.sum(&[*signature, *offsets[..=seed as usize % 4].choose(rng).unwrap()]).unwrap(),
            };
        }
        sent.shuffle(rng);
        // Odd seeds have results come back late, while other checks are out.
        node.held = (seed % 2 == 1).then(Vec::new);
        for (voter, signature) in sent {
            node.with(|votor| votor.on_vote(voter, SignedVote { vote, signature }));
        }
        if node.held.is_some() {
            node.release_checks();
        }
        assert!(node.culprits().iter().all(|culprit| liars.contains(culprit)), "seed {seed}");
        assert!(node.certified().contains(&Claim::FastFinal(block(1, 1))), "seed {seed}");
    }
}

#[test]
fn many_liars_are_searched_for_side_by_side_and_a_peers_certificate_does_not_wait() {
    let mut node = committee();
    let bad = node.sign(0, Vote::Skip(2)).signature;
    node.held = Some(Vec::new());
    for (voter, good) in signatures(&node, SKIP) {
        let signature = if voter < 72 && voter % 3 == 0 { bad } else { good };
        node.with(|votor| votor.on_vote(voter, SignedVote { vote: SKIP, signature }));
    }
    let first = node.held.replace(Vec::new()).unwrap().remove(0).run(&*node.test.chain);
    node.with(|votor| votor.on_checked(first));
    let (searches, checks): (Vec<_>, Vec<_>) =
        node.held.take().unwrap().into_iter().partition(|check| check.is_search());
    assert_eq!((node.culprits().len(), searches.len()), (16, 2));
    for check in checks {
        let checked = check.run(&*node.test.chain);
        node.with(|votor| votor.on_checked(checked));
    }
    assert_eq!(node.certified(), []);
    let certificate = node.test.certificate(Claim::Skip(1), &Vec::from_iter(0..72));
    node.with(|votor| votor.on_certificate(1, certificate));
    assert_eq!(node.certified(), [Claim::Skip(1)]);
}
