//! Stake, signers, and what a signature binds.

use tidewater_chain::ProofError::*;
use tidewater_chain::testing::{TestChain, validator_keys};
use tidewater_chain::*;

use crate::fixture::*;

fn plain(claim: Claim, voters: &[ValidatorId]) -> Certificate {
    TEST.certificate(claim, voters)
}

fn mixed(claim: Claim, voters: &[ValidatorId], fallback_voters: &[ValidatorId]) -> Certificate {
    let fallback = claim.fallback_vote().unwrap_or(Vote::NotarFallback(BLOCKS[0].id()));
    Certificate { fallback_votes: TEST.aggregate(fallback, fallback_voters), ..plain(claim, voters) }
}

fn stake_cases() -> Vec<Case<Certificate>> {
    let block = BLOCKS[0].id();
    let (fast, notar, fallback) = (Claim::FastFinal(block), Claim::Notar(block), Claim::NotarFallback(block));
    let skip = Claim::Skip(2);
    vec![
        ("fast-final at exactly 80%", plain(fast, P80), Ok(())),
        ("fast-final at 79%", plain(fast, P79), Err(TooLittleStake)),
        ("notar at exactly 60%", plain(notar, P60), Ok(())),
        ("notar at 59%", plain(notar, P59), Err(TooLittleStake)),
        ("final at exactly 60%", plain(Claim::Final(1), P60), Ok(())),
        ("final at 59%", plain(Claim::Final(1), P59), Err(TooLittleStake)),
        ("seven validators of ten, with 25%", plain(notar, &[3, 4, 5, 6, 7, 8, 9]), Err(TooLittleStake)),
        ("no votes", plain(notar, &[]), Err(TooLittleStake)),
        ("notar-fallback from 59% and another 1%", mixed(fallback, P59, &[9]), Ok(())),
        ("notar-fallback that counts a voter twice", mixed(fallback, P59, &[0]), Err(TooLittleStake)),
        ("notar-fallback from fallback votes alone", mixed(fallback, &[], P60), Ok(())),
        ("skip from 60%, with a voter in both parts", mixed(skip, P59, &[0, 9]), Ok(())),
        ("skip that counts a voter twice", mixed(skip, P59, P59), Err(TooLittleStake)),
        ("notar helped by fallback votes", mixed(notar, P59, &[9]), Err(WrongCertificate)),
        ("fast-final helped by fallback votes", mixed(fast, P79, &[9]), Err(WrongCertificate)),
    ]
}

fn signature_cases() -> Vec<Case<Certificate>> {
    let block = BLOCKS[0].id();
    let notar = plain(Claim::Notar(block), P60);
    let with = |edit: &dyn Fn(&mut Aggregate)| edited(&notar, |copy| edit(copy.votes.as_mut().unwrap()));
    let signers = |hex: &str| with(&|votes| votes.signers = serde_json::from_value(hex.into()).unwrap());
    let relabel = |claim, vote| Certificate { claim, votes: TEST.aggregate(vote, P60), fallback_votes: None };
    let elsewhere = |&voter| {
        KeySigner::new(other_chain().into(), validator_keys(voter)).sign_vote(Vote::Notar(block)).signature
    };
    let elsewhere = chain().sum(&P60.iter().map(elsewhere).collect::<Vec<_>>()).unwrap();
    let skip = mixed(Claim::Skip(2), P60, &[2]);
    let needless = edited(&skip, |copy| copy.fallback_votes = TEST.aggregate(Vote::Skip(2), &[2]));
    let empty = edited(&skip, |copy| copy.fallback_votes.as_mut().unwrap().signers = Signers::default());
    let sibling = edited(&block, |block| block.hash.0[0] ^= 1);
    vec![
        ("signers in their one spelling", signers("2302"), Ok(())),
        ("signers padded with a zero byte", signers("230200"), Err(UnknownSigner)),
        ("a signer just beyond the committee", signers("2306"), Err(UnknownSigner)),
        ("a part with no signers", empty, Err(UnknownSigner)),
        ("a signer who did not sign", signers("2702"), Err(BadSignature)),
        ("a bad part that the stake does not need", needless, Err(BadSignature)),
        ("signed for another chain", with(&|votes| votes.signature = elsewhere), Err(BadSignature)),
        ("signed for another block", relabel(notar.claim, Vote::Notar(sibling)), Err(BadSignature)),
        ("signed for another slot", relabel(Claim::Skip(2), Vote::Skip(3)), Err(BadSignature)),
        (
            "fallback votes as notar votes",
            relabel(notar.claim, Vote::NotarFallback(block)),
            Err(BadSignature),
        ),
        ("skip votes as final votes", relabel(Claim::Final(1), Vote::Skip(1)), Err(BadSignature)),
        ("the compressed flag set", with(&|votes| votes.signature.0[0] |= 0x80), Err(BadSignature)),
        ("the infinity flag set", with(&|votes| votes.signature.0[0] |= 0x40), Err(BadSignature)),
        ("the sign flag set", with(&|votes| votes.signature.0[0] |= 0x20), Err(BadSignature)),
        ("y not reduced", with(&|votes| add_modulus(&mut votes.signature.0[48..])), Err(BadSignature)),
        ("off the curve", with(&|votes| votes.signature.0[95] ^= 1), Err(BadSignature)),
        ("the identity", with(&|votes| votes.signature = crate::attacks::IDENTITY), Err(BadSignature)),
        (
            "a point outside the subgroup that still satisfies the pairing",
            with(&|votes| {
                votes.signature = chain().sum(&[votes.signature, crate::attacks::torsion()]).unwrap()
            }),
            Err(BadSignature),
        ),
    ]
}

/// Spells the same field element another way.
fn add_modulus(big_endian: &mut [u8]) {
    let modulus =
        "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
    let mut carry = 0;
    for (byte, add) in big_endian.iter_mut().zip(const_hex::decode(modulus).unwrap()).rev() {
        [carry, *byte] = (u16::from(*byte) + u16::from(add) + u16::from(carry)).to_be_bytes();
    }
}

pub(crate) fn cases() -> Vec<Case<Certificate>> {
    [stake_cases(), signature_cases()].concat()
}

#[test]
fn each_certificate_gets_its_verdict() {
    check(cases(), |certificate| certificate.verify(chain()).map(drop));
}

#[test]
fn one_unit_of_stake_decides_at_the_largest_total() {
    let fifth = ((1 << 53) - 1) / 5;
    let test = TestChain::new(&[3 * fifth - 1, 1, 2 * fifth]);
    let verdict = |voters| test.certificate(Claim::Skip(1), voters).verify(&*test.chain).map(drop);
    assert_eq!((verdict(&[0]), verdict(&[0, 1])), (Err(TooLittleStake), Ok(())));
    let committee = test.chain.committee(1);
    assert!(!committee.exceeds(3 * fifth, 60) && committee.exceeds(3 * fifth + 1, 60));
}

#[test]
fn a_threshold_is_not_rounded_down() {
    let test = TestChain::new(&[1; 7]);
    let committee = test.chain.committee(1);
    assert_eq!([4, 5].map(|stake| committee.reaches(stake, 60)), [false, true]);
    assert_eq!([5, 6].map(|stake| committee.reaches(stake, 80)), [false, true]);
}

pub(crate) fn every_kind_of_vote() -> [Vote; 5] {
    let block = BLOCKS[0].id();
    [Vote::Notar(block), Vote::NotarFallback(block), Vote::Skip(1), Vote::SkipFallback(1), Vote::Final(1)]
}

#[test]
fn a_vote_binds_its_kind_its_voter_and_its_chain() {
    for vote in every_kind_of_vote() {
        let signed = TEST.signer(0).sign_vote(vote);
        for claimed in every_kind_of_vote() {
            assert_eq!(chain().check_vote(0, &SignedVote { vote: claimed, ..signed }), claimed == vote);
        }
        assert!([1, 10, 2048, u16::MAX].iter().all(|&voter| !chain().check_vote(voter, &signed)));
        assert!(!other_chain().check_vote(0, &signed));
    }
}

#[test]
fn a_signer_beyond_any_committee_is_not_overlooked() {
    let mut votes = TEST.aggregate(Vote::Skip(1), P60).unwrap();
    votes.signers.insert(ValidatorIndex(5000));
    assert!(!chain().check_votes(&Vote::Skip(1), &votes));
}

/// A validator's committee finds the sum of a majority's keys from the rest.
#[test]
fn once_all_keys_are_loaded_a_sum_still_counts_for_its_own_signers_alone() {
    let (test, vote) = (TestChain::new(&[1; 40]), Vote::Final(1));
    test.chain.genesis_committee().load_keys();
    let sums =
        [1, 20, 21, 22, 39, 40].map(|count| test.aggregate(vote, &Vec::from_iter(40 - count..40)).unwrap());
    for (one, other) in sums.iter().flat_map(|one| sums.iter().map(move |other| (one, other))) {
        let claimed = Aggregate { signers: one.signers.clone(), signature: other.signature };
        assert_eq!(test.chain.check_votes(&vote, &claimed), one == other);
    }
}
