//! What the algebra of BLS lets a validator try.

use blst::min_sig as bls;
use tidewater_chain::*;

use crate::fixture::*;

const VOTE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const GROUP_ORDER: &str = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
const SIGN_FLAG: u8 = 0x20;
const VOTE: Vote = Vote::Skip(1);

pub(crate) const IDENTITY: VoteSignature = {
    let mut bytes = [0; 96];
    bytes[0] = 0x40;
    VoteSignature(bytes)
};

fn group_order() -> [u8; 32] {
    const_hex::decode_to_array(GROUP_ORDER).unwrap()
}

fn sum(a: VoteSignature, b: VoteSignature) -> VoteSignature {
    chain().sum(&[a, b]).unwrap()
}

fn negated(signature: VoteSignature) -> VoteSignature {
    let compressed = bls::Signature::deserialize(&signature.0).unwrap().compress();
    let negated = bls::Signature::uncompress(&edited(&compressed, |bytes| bytes[0] ^= SIGN_FLAG));
    VoteSignature(negated.unwrap().serialize())
}

/// A point of the curve that pairings do not see: some point times the order of the group.
pub(crate) fn torsion() -> VoteSignature {
    let with_x = |x| bls::Signature::uncompress(&edited(&[0; 48], |bytes| (bytes[0], bytes[47]) = (0x80, x)));
    let point = VoteSignature((1..=255).find_map(|x| with_x(x).ok()).unwrap().serialize());
    let bits = group_order().into_iter().flat_map(|byte| (0..8).rev().map(move |bit| byte >> bit & 1 == 1));
    bits.fold(IDENTITY, |total, bit| sum(sum(total, total), if bit { point } else { IDENTITY }))
}

fn secret_one() -> bls::SecretKey {
    bls::SecretKey::from_bytes(&edited(&[0; 32], |bytes| bytes[31] = 1)).unwrap()
}

fn sign(secret: &bls::SecretKey, chain: &Chain) -> VoteSignature {
    VoteSignature(secret.sign(&Domain::Vote.message(&chain.id(), &VOTE), VOTE_SUITE, &[]).serialize())
}

pub(crate) fn entry_message(entry: &Entry) -> Vec<u8> {
    borsh::to_vec(&(&entry.name, &entry.address, entry.vote_key, entry.slice_key, entry.link_key)).unwrap()
}

/// Publishes `key`, with a proof made by `secret`.
fn publish(entry: &mut Entry, key: bls::PublicKey, secret: &bls::SecretKey) {
    entry.vote_key = VoteKey(key.compress());
    entry.proof = VoteSignature(secret.sign(&entry_message(entry), POSSESSION_SUITE, &[]).serialize());
}

fn aggregate(signers: &[ValidatorId], signature: VoteSignature) -> Aggregate {
    Aggregate { signers: signers.iter().copied().map(ValidatorIndex).collect(), signature }
}

/// Validator 9's key is its own less those of validators with 59% of the stake.
pub(crate) fn rogue_genesis() -> Genesis {
    edited(chain().genesis(), |genesis| {
        let mut rogue = bls::AggregatePublicKey::from_public_key(&secret_one().sk_to_pk());
        for &victim in P59 {
            let key = genesis.validators[usize::from(victim)].entry.vote_key.0;
            let negated = bls::PublicKey::uncompress(&edited(&key, |bytes| bytes[0] ^= SIGN_FLAG));
            rogue.add_public_key(&negated.unwrap(), true).unwrap();
        }
        publish(&mut genesis.validators[9].entry, rogue.to_public_key(), &secret_one());
    })
}

#[test]
fn a_rogue_key_could_sign_for_all_but_cannot_prove_possession() {
    let unchecked = Chain::reopen(rogue_genesis()).unwrap();
    assert!(unchecked.check_votes(&VOTE, &aggregate(P60, sign(&secret_one(), &unchecked))));
    assert!(matches!(Chain::new(rogue_genesis()), Err(GenesisError::Possession(name)) if name == "v9"));
}

#[test]
fn a_signature_of_another_kind_does_not_prove_possession() {
    let mut entry = chain().genesis().validators[0].entry.clone();
    publish(&mut entry, secret_one().sk_to_pk(), &secret_one());
    assert!(entry.is_signed());
    entry.proof = VoteSignature(secret_one().sign(&entry_message(&entry), VOTE_SUITE, &[]).serialize());
    assert!(!entry.is_signed());
}

#[test]
fn bad_signatures_cancel_in_a_sum_but_fail_alone() {
    for noise in [signature(2, VOTE), torsion()] {
        let bad = [sum(signature(0, VOTE), noise), sum(signature(1, VOTE), negated(noise))];
        assert!(chain().check_votes(&VOTE, &aggregate(&[0, 1], sum(bad[0], bad[1]))));
        assert!(!chain().check_votes(&VOTE, &aggregate(&[0], bad[0])));
        assert!(!chain().check_votes(&VOTE, &aggregate(&[1], bad[1])));
    }
}

#[test]
fn good_keys_that_sum_to_the_identity_certify_nothing() {
    let minus_one = bls::SecretKey::from_bytes(&edited(&group_order(), |bytes| bytes[31] -= 1)).unwrap();
    let secrets = [secret_one(), minus_one];
    let mut genesis = chain().genesis().clone();
    for (member, secret) in genesis.validators.iter_mut().zip(&secrets) {
        publish(&mut member.entry, secret.sk_to_pk(), secret);
    }
    let chain = Chain::new(genesis).expect("both hold their secrets");
    let [a, b] = secrets.map(|secret| sign(&secret, &chain));
    assert!(chain.check_votes(&VOTE, &aggregate(&[0], a)) && chain.check_votes(&VOTE, &aggregate(&[1], b)));
    assert_eq!(sum(a, b), IDENTITY);
    assert!(!chain.check_votes(&VOTE, &aggregate(&[0, 1], IDENTITY)));
}

#[test]
fn there_is_no_sum_of_nothing_or_of_garbage() {
    assert_eq!(chain().sum(&[]), None);
    assert_eq!(chain().sum(&[signature(0, VOTE), VoteSignature([0; 96])]), None);
}
