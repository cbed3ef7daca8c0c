//! Lazy checking: what is checked, when, and who gets the blame.

use std::sync::Arc;

use blst::min_sig as bls;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Certificate, Chain, Claim, Domain, SignedVote, ValidatorId, Verifier, Vote, VoteKey, VoteSignature,
};
use tidewater_votor::Output;

use crate::harness::{Node, block};

const SKIP: Vote = Vote::Skip(1);
const SIX: [ValidatorId; 6] = [1, 2, 3, 4, 5, 6];

/// `voter` sends `vote` under the signature of `signer`.
fn hear_forged(node: &mut Node, voter: ValidatorId, signer: ValidatorId, vote: Vote) {
    let signed = node.sign(signer, vote);
    node.receive(voter, |votor| votor.on_vote(voter, signed));
}

fn forged(node: &Node, claim: Claim) -> Certificate {
    Certificate { claim, ..node.test.certificate(Claim::Skip(999), &SIX) }
}

fn receive(node: &mut Node, from: ValidatorId, certificate: Certificate) {
    node.receive(from, |votor| votor.on_certificate(from, certificate));
}

#[test]
fn a_good_slot_costs_two_checks() {
    let mut node = Node::new();
    node.hear(1..=9, Vote::Notar(block(1, 1)));
    node.hear(1..=9, Vote::Final(1));
    assert_eq!(node.certified(), [Claim::Notar(block(1, 1)), Claim::FastFinal(block(1, 1))]);
    assert_eq!(node.checks(), 2);
}

#[test]
fn no_fallback_certificate_is_made_while_the_notarization_is_under_way() {
    let mut node = Node::new();
    node.held = Some(Vec::new());
    node.hear(1..=6, Vote::Notar(block(1, 1)));
    node.hear(7..=9, Vote::NotarFallback(block(1, 1)));
    let copy = node.test.certificate(Claim::Notar(block(1, 1)), &SIX);
    receive(&mut node, 1, copy);
    node.release_checks();
    assert_eq!((node.checks(), node.certified()), (1, vec![Claim::Notar(block(1, 1))]));
}

#[test]
fn bad_signatures_are_found_and_their_senders_ignored() {
    let mut node = Node::new();
    hear_forged(&mut node, 8, 1, SKIP);
    node.with(|votor| votor.on_vote(9, SignedVote { vote: SKIP, signature: VoteSignature([0xff; 96]) }));
    node.hear(8..=9, Vote::Skip(2));
    node.hear(1..=5, SKIP);
    assert_eq!((node.culprits(), node.certified()), (vec![8, 9], vec![]));
    node.hear(6..=6, SKIP);
    assert_eq!(node.certified(), [Claim::Skip(1)]);

    let checks = node.checks();
    node.hear(1..=5, Vote::Skip(2));
    node.hear(5..=9, Vote::Skip(3));
    assert_eq!((node.checks(), node.votor.first_round(3)), (checks, vec![(Vote::Skip(3), 30)]));
}

#[test]
fn a_culprit_that_is_let_in_again_counts_again() {
    let mut node = Node::new();
    hear_forged(&mut node, 9, 1, SKIP);
    node.hear(1..=5, SKIP);
    assert_eq!((node.culprits(), node.certified()), (vec![9], vec![]));
    let mended = node.sign(9, SKIP);
    node.with(|votor| votor.on_vote(9, mended));
    assert_eq!(node.certified(), [Claim::Skip(1)]);
}

#[test]
fn a_forgery_on_another_link_does_not_censor_the_real_vote() {
    let mut node = Node::new();
    hear_forged(&mut node, 9, 1, SKIP);
    node.hear(1..=6, SKIP);
    assert_eq!((node.culprits(), node.certified()), (vec![9], vec![Claim::Skip(1)]));
}

#[test]
fn a_signature_for_another_kind_of_vote_or_another_chain_is_bad() {
    let mut node = Node::new();
    let other_kind = SignedVote { vote: SKIP, ..node.sign(8, Vote::SkipFallback(1)) };
    let other_chain = Node::with_stakes(&[11; 10]).sign(9, SKIP);
    node.with(|votor| votor.on_vote(8, other_kind));
    node.with(|votor| votor.on_vote(9, other_chain));
    node.hear(1..=4, SKIP);
    assert_eq!(node.culprits(), [8, 9]);
}

#[test]
fn bad_signatures_that_cancel_are_never_split_up() {
    let (mut node, vote) = (Node::new(), Vote::Notar(block(1, 1)));
    hear_forged(&mut node, 8, 9, vote);
    hear_forged(&mut node, 9, 8, vote);
    node.hear(1..=4, vote);
    // Being caught elsewhere must not take one of the pair out of the sum.
    hear_forged(&mut node, 9, 1, Vote::Skip(2));
    node.hear(1..=5, Vote::Skip(2));
    node.hear(5..=6, vote);
    assert_eq!(node.culprits(), [9]);
    assert_eq!(node.votor.finality().unwrap().verify(&*node.test.chain), Ok(block(1, 1)));
}

#[test]
fn keys_that_sum_to_the_identity_neither_spoil_a_certificate_nor_get_blamed() {
    let secret = bls::SecretKey::key_gen(&[7; 32], &[]).unwrap();
    // A compressed point's third bit is its sign.
    let negated = |mut point: Vec<u8>| {
        point[0] ^= 0x20;
        point
    };
    let mut test = TestChain::new(&[10; 10]);
    let mut genesis = test.chain.genesis().clone();
    let key = secret.sk_to_pk().compress();
    genesis.validators[8].entry.vote_key = VoteKey(key);
    genesis.validators[9].entry.vote_key = VoteKey(negated(key.to_vec()).try_into().unwrap());
    test.chain = Arc::new(Chain::reopen(genesis).unwrap());

    let vote = Vote::SkipFallback(1);
    let suite = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
    let signature = secret.sign(&Domain::Vote.message(&test.chain.id(), &vote), suite, &[]);
    let opposite = bls::Signature::uncompress(&negated(signature.compress().to_vec())).unwrap();
    let mut node = Node::observer(test, None);
    for (voter, signature) in [(8, signature), (9, opposite)] {
        let signed = SignedVote { vote, signature: VoteSignature(signature.serialize()) };
        assert!(node.test.chain.check_vote(voter, &signed));
        node.with(|votor| votor.on_vote(voter, signed));
    }
    node.hear(1..=4, SKIP);
    assert_eq!(node.certified(), []);
    node.hear(5..=5, SKIP);
    assert_eq!((node.culprits(), node.certified()), (vec![], vec![Claim::Skip(1)]));
}

#[test]
fn a_received_certificate_needs_the_stake() {
    let mut node = Node::new();
    let thin = node.test.certificate(Claim::Skip(1), &SIX[1..]);
    let doubled =
        Certificate { fallback_votes: node.test.aggregate(Vote::SkipFallback(1), &SIX[1..]), ..thin.clone() };
    let not_fast = node.test.certificate(Claim::FastFinal(block(1, 1)), &SIX);
    for (from, certificate) in [(1, thin), (2, doubled), (3, not_fast)] {
        receive(&mut node, from, certificate);
    }
    assert_eq!((node.checks(), node.certified()), (3, vec![]));
}

#[test]
fn many_copies_of_a_certificate_cost_one_check() {
    let mut node = Node::new();
    let certificate = node.test.certificate(Claim::Notar(block(5000, 1)), &SIX);
    node.held = Some(Vec::new());
    (1..=5).for_each(|from| receive(&mut node, from, certificate.clone()));
    node.release_checks();
    receive(&mut node, 6, Certificate { claim: Claim::NotarFallback(block(5000, 1)), ..certificate });
    assert_eq!((node.checks(), node.certified().len()), (1, 1));
    assert_eq!(node.votor.voters(&Vote::Notar(block(5000, 1))), SIX.into_iter().collect());
}

#[test]
fn a_forged_certificate_under_check_blocks_neither_the_real_one_nor_the_votes() {
    let mut node = Node::new();
    node.held = Some(Vec::new());
    let real = node.test.certificate(Claim::Skip(1), &SIX);
    let (first, second) = (forged(&node, Claim::Skip(1)), forged(&node, Claim::Skip(2)));
    for (from, certificate) in [(8, first), (9, second), (1, real)] {
        receive(&mut node, from, certificate);
    }
    node.hear(1..=6, Vote::Skip(2));
    assert_eq!(node.checks(), 3);
    node.release_checks();
    assert_eq!(node.certified(), [Claim::Skip(1), Claim::Skip(2)]);
}

#[test]
fn a_forger_costs_one_check() {
    let mut node = Node::new();
    let forgery = forged(&node, Claim::Skip(1));
    node.held = Some(Vec::new());
    for slot in 1..=1000 {
        receive(&mut node, 9, Certificate { claim: Claim::Skip(slot), ..forgery.clone() });
    }
    node.release_checks();
    receive(&mut node, 9, forgery);
    assert_eq!(node.checks(), 1);
}

#[test]
fn conflicting_votes_are_evidence_only_if_both_signatures_are_good() {
    let mut node = Node::new();
    for slot in 1..=3 {
        node.hear(8..=9, Vote::Notar(block(slot, 1)));
        hear_forged(&mut node, 8, 1, Vote::Skip(slot));
        node.hear(9..=9, Vote::Skip(slot));
    }
    let chain = &*node.test.chain;
    let accused = node
        .pick(|output| if let Output::Evidence(proof) = output { Some(proof.verify(chain)) } else { None });
    assert_eq!((accused, node.culprits(), node.checks()), (vec![Ok(9)], vec![8], 2));
}
