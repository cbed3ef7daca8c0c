//! `SafeToNotar` and `SafeToSkip` (Definition 16).

use tidewater_chain::{BlockId, Claim, Vote, Window};
use tidewater_votor::Output;

use crate::harness::{END, Node, block, skips_from};

#[test]
fn safe_to_notar_waits_for_no_block_in_a_windows_first_slot() {
    let mut node = Node::new();
    node.timeout(1);
    node.hear(1..=3, Vote::Notar(block(1, 1)));
    assert!(!node.has_cast(Vote::NotarFallback(block(1, 1))));
    node.hear(4..=4, Vote::Notar(block(1, 1)));
    assert!(node.has_cast(Vote::NotarFallback(block(1, 1))));
}

#[test]
fn safe_to_notar_in_a_later_slot_fires_on_whichever_condition_comes_last() {
    let conditions: [fn(&mut Node); 5] = [
        |node| node.timeout(2),
        |node| node.hear(1..=2, Vote::Notar(block(2, 1))),
        |node| node.hear(3..=6, Vote::Skip(2)),
        |node| node.block(block(2, 1), block(1, 1)),
        |node| node.certify([Claim::Notar(block(1, 1))]),
    ];
    for last in 0..conditions.len() {
        let mut node = Node::new();
        for step in 1..=conditions.len() {
            assert!(!node.has_cast(Vote::NotarFallback(block(2, 1))), "it did not wait for {last}");
            conditions[(last + step) % conditions.len()](&mut node);
        }
        assert!(node.has_cast(Vote::NotarFallback(block(2, 1))), "it missed {last}");
    }
}

#[test]
fn safe_to_notar_is_dropped_once_skip_certificates_lead_to_the_next_window() {
    for (skipped, is_cast) in [(2..=END, true), (1..=END - 1, true), (1..=END, false)] {
        let mut node = Node::new();
        node.timeout(1);
        node.certify(skipped.map(Claim::Skip));
        node.hear(1..=4, Vote::Notar(block(1, 1)));
        assert_eq!(node.has_cast(Vote::NotarFallback(block(1, 1))), is_cast);
        assert_eq!(
            node.votor.supported_blocks().count(),
            usize::from(is_cast),
            "it is wanted for that vote alone"
        );
    }
}

#[test]
fn a_block_with_a_fifth_of_the_votes_is_wanted_as_soon_as_we_have_voted_to_skip_it() {
    let mut node = Node::new();
    node.hear(1..=2, Vote::Notar(block(1, 1)));
    node.hear(3..=3, Vote::Notar(block(1, 2)));
    assert_eq!(node.votor.supported_blocks().count(), 0);
    node.timeout(1);
    assert_eq!(Vec::from_iter(node.votor.supported_blocks()), [block(1, 1)]);
    node.block(block(1, 1), node.genesis);
    assert!(!node.has_cast(Vote::NotarFallback(block(1, 1))), "the vote still waits for SafeToNotar");
}

#[test]
fn a_block_that_we_lack_gets_our_fallback_vote_only_after_two_fifths_have_voted_for_it() {
    let (first, second) = (block(1, 1), block(2, 1));
    let endings: [fn(&mut Node, BlockId, BlockId); 3] = [
        |node, block, parent| node.block(block, parent),
        |node, block, _| node.hear(7..=7, Vote::Notar(block)),
        |node, block, _| node.hear(4..=4, Vote::NotarFallback(block)),
    ];
    for ending in endings {
        let mut node = Node::new();
        node.timeout(1);
        for (block, parent) in [(first, node.genesis), (second, first)] {
            node.with(|votor| votor.on_header(block, parent));
            node.hear(1..=3, Vote::Notar(block));
            node.hear(4..=6, Vote::Skip(block.slot));
            assert!(!node.has_cast(Vote::NotarFallback(block)));
            ending(&mut node, block, parent);
            assert!(node.has_cast(Vote::NotarFallback(block)));
            node.certify([Claim::NotarFallback(block)]);
        }
    }
}

#[test]
fn a_missing_header_is_asked_for_once() {
    let mut node = Node::new();
    node.timeout(2);
    node.hear(1..=5, Vote::Notar(block(2, 1)));
    let fetched = node.pick(|output| if let Output::Fetch(block) = output { Some(*block) } else { None });
    assert_eq!(fetched, [block(2, 1)]);
}

#[test]
fn safe_to_skip_counts_all_but_the_leading_block() {
    let mut node = Node::new();
    node.blocks(1..=1);
    node.hear(1..=3, Vote::Notar(block(1, 1)));
    node.hear(4..=5, Vote::Notar(block(1, 2)));
    node.hear(6..=6, Vote::Skip(1));
    assert_eq!(node.cast().len(), 1);
    node.hear(7..=7, Vote::Notar(block(1, 3)));
    assert!(node.has_cast(Vote::SkipFallback(1)));
}

#[test]
fn falling_back_skips_the_rest_of_the_window_and_rules_out_a_final_vote() {
    let mut node = Node::new();
    node.blocks(1..=1);
    node.hear(1..=4, Vote::Skip(1));
    node.certify([Claim::Notar(block(1, 1))]);
    assert_eq!(node.cast()[1..], [skips_from(2), vec![Vote::SkipFallback(1)]].concat());
}

#[test]
fn after_a_final_vote_it_skips_the_rest_of_the_window_but_does_not_fall_back() {
    let mut node = Node::new();
    node.blocks(1..=1);
    node.certify([Claim::Notar(block(1, 1))]);
    node.hear(1..=4, Vote::Notar(block(1, 2)));
    assert_eq!(node.cast()[1..], [vec![Vote::Final(1)], skips_from(2)].concat());
}

#[test]
fn falling_back_skips_no_slot_that_has_our_notar_vote() {
    let mut node = Node::new();
    node.blocks(1..=END);
    node.hear(1..=4, Vote::Skip(1));
    assert_eq!(node.cast()[END as usize..], [Vote::SkipFallback(1)]);
}

#[test]
fn a_voter_counts_once_across_a_vote_and_its_fallback() {
    let b = block(1, 1);
    for claim in [Claim::NotarFallback(b), Claim::Skip(1)] {
        let (vote, fallback) = (claim.vote(), claim.fallback_vote().unwrap());
        let mut node = Node::new();
        node.hear(1..=3, vote);
        node.hear(1..=5, fallback);
        node.hear(4..=5, vote);
        assert_eq!(node.checks(), 0);
        node.hear(6..=6, fallback);
        assert_eq!(node.certified(), [claim]);
    }
}

/// White paper, Example 44: two halves of 31% get different blocks, 18% lies low and 20% has crashed.
#[test]
fn example_44_stalls_safely_and_recovers_when_stake_returns() {
    let (ours, theirs) = (block(1, 1), block(1, 2));
    let mut node = Node::with_stakes(&[31, 31, 18, 20]);
    node.blocks(1..=1);
    node.hear(1..=1, Vote::Notar(theirs));
    node.timeout(2);
    (2..=END).for_each(|slot| node.hear(1..=1, Vote::Skip(slot)));
    assert_eq!(node.cast(), [vec![Vote::Notar(ours)], skips_from(2)].concat());
    assert!(!node.votor.is_certified(1) && node.votor.ready_window() == Window(1));
    assert_eq!(node.votor.first_round(1), [(Vote::Notar(ours), 31), (Vote::Notar(theirs), 31)]);

    node.hear(3..=3, Vote::Skip(1));
    assert!(node.has_cast(Vote::SkipFallback(1)));
    node.hear(1..=1, Vote::SkipFallback(1));
    assert_eq!(node.votor.ready_parents(Window(2)), [node.genesis]);
    assert!(node.finalized().is_empty());
}
