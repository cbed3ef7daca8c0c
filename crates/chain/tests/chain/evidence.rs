//! Evidence must convict a liar, and never a correct validator.

use tidewater_chain::ProofError::*;
use tidewater_chain::*;

use crate::certificates::every_kind_of_vote;
use crate::fixture::*;
use crate::receipts::tamperings;

fn votes(first: Vote, second: Vote) -> Evidence {
    Evidence::Votes { voter: 3, votes: [first, second].map(|vote| TEST.signer(3).sign_vote(vote)) }
}

pub(crate) fn slice(slot: Slot, index: u8, last: bool, root: u8) -> SignedSlice {
    let header =
        SliceHeader { slot, index, last, needed: 32, spare: 24, piece_bytes: 1024, root: Hash([root; 32]) };
    TEST.signer(chain().leader(slot)).sign_slice(header)
}

pub(crate) fn seal(slot: Slot, hash: u8) -> Seal {
    TEST.signer(chain().leader(slot)).seal(BlockId { slot, hash: Hash([hash; 32]) })
}

pub(crate) fn cases() -> Vec<Case<Evidence, ValidatorId>> {
    let block = BLOCKS[0].id();
    let (notar, sibling) = (Vote::Notar(block), BlockId { hash: Hash([1; 32]), ..block });
    let (first, leader) = (slice(1, 3, false, 1), chain().leader(1));
    let against = |second| Evidence::Slices([first, second]);
    let framed = [(3, notar), (4, Vote::Skip(1))].map(|(voter, vote)| TEST.signer(voter).sign_vote(vote));
    let usurper = TEST.signer((leader + 1) % 10).sign_slice(slice(1, 3, false, 2).header);
    let sealed = |second| Evidence::Seals([seal(1, 1), second]);
    let false_seal = TEST.signer((leader + 1) % 10).seal(seal(1, 2).block);
    vec![
        ("two notar votes", votes(notar, Vote::Notar(sibling)), Ok(3)),
        ("notar and skip", votes(notar, Vote::Skip(1)), Ok(3)),
        ("skip-fallback and final", votes(Vote::SkipFallback(1), Vote::Final(1)), Ok(3)),
        ("one vote twice", votes(notar, notar), Err(NoConflict)),
        ("notar and a sibling's fallback", votes(notar, Vote::NotarFallback(sibling)), Err(NoConflict)),
        ("votes in two slots", votes(notar, Vote::Skip(2)), Err(NoConflict)),
        ("votes of two validators", Evidence::Votes { voter: 3, votes: framed }, Err(BadSignature)),
        ("two roots for a slice", against(slice(1, 3, false, 2)), Ok(leader)),
        ("only the last flag differs", against(slice(1, 3, true, 1)), Ok(leader)),
        ("a slice beyond the last", against(slice(1, 2, true, 2)), Ok(leader)),
        ("a slice before the last", against(slice(1, 4, true, 2)), Err(NoConflict)),
        ("one slice twice", against(first), Err(NoConflict)),
        ("slices in two slots", against(slice(2, 3, false, 2)), Err(NoConflict)),
        ("a slice that the leader did not sign", against(usurper), Err(BadSignature)),
        ("two seals", sealed(seal(1, 2)), Ok(leader)),
        ("one seal twice", sealed(seal(1, 1)), Err(NoConflict)),
        ("seals in two slots", sealed(seal(2, 2)), Err(NoConflict)),
        ("a seal that the leader did not sign", sealed(false_seal), Err(BadSignature)),
    ]
}

#[test]
fn evidence_gets_its_verdict_in_either_order() {
    check(cases(), |evidence| evidence.verify(chain()));
    check(cases(), |mut evidence| {
        match &mut evidence {
            Evidence::Votes { votes, .. } => votes.reverse(),
            Evidence::Seals(seals) => seals.reverse(),
            Evidence::Slices(slices) => slices.reverse(),
        }
        evidence.verify(chain())
    });
}

#[test]
fn exactly_the_forbidden_pairs_of_votes_conflict() {
    // Notar, notar-fallback, skip, skip-fallback, final: all for one slot and one block.
    let conflicts = ["..x..", "....x", "x...x", "....x", ".xxx."];
    for (first, row) in every_kind_of_vote().iter().zip(conflicts) {
        for (second, mark) in every_kind_of_vote().iter().zip(row.chars()) {
            assert_eq!(first.conflicts_with(second), mark == 'x', "{first:?} and {second:?}");
        }
    }
}

#[test]
fn a_slice_signature_binds_every_field_and_the_chain() {
    let signed = slice(2, 3, false, 1);
    assert!(chain().check_slice(&signed));
    for changed in tamperings(&serde_json::to_value(signed).unwrap()) {
        assert!(!chain().check_slice(&serde_json::from_value(changed).unwrap()));
    }
    let other = other_chain();
    let same_leader = (1..).find(|&slot| other.leader(slot) == chain().leader(slot)).unwrap();
    assert!(!other.check_slice(&slice(same_leader, 0, true, 1)));
}
