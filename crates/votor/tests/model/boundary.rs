//! The restart rule across an epoch's end, in the model of [`crate::fence`].
//!
//! The old epoch goes on with suffix blocks for as long as too few know of its end. So one that has signed in the new epoch can lose
//! its disk, and then pass a fence in the old. It must not take that fence, or the log that begins there, for a clean slate in the new.

use std::collections::BTreeSet;

use tidewater_chain::Stake;

/// Fewer than the real code's, which keeps the search short. The margin and the reach follow from it in the same way.
const SKIP_AHEAD_WINDOWS: u64 = 1;
const MARGIN: u64 = 2 * SKIP_AHEAD_WINDOWS + 3;
const REACH: u64 = SKIP_AHEAD_WINDOWS + 1;

/// The boundary block's window. A fence can be passed on either side of it.
const BOUNDARY: u64 = MARGIN + 1;
const LAST_WINDOW: u64 = BOUNDARY + MARGIN;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    /// The window of the highest certificate on its disk, and the highest that it has voted in, in any of its lives.
    certified: u64,
    voted: u64,
    /// The window from which its log is complete. It has none between losing its disk and passing a fence.
    fence: Option<u64>,
    /// The fence that its answers have given it meanwhile.
    awaited: Option<u64>,
    /// Whether its log has the end's proof. It then signs in the new epoch, and answers no hello of the old.
    has_ended: bool,
    /// Whether any of its lives has got so far.
    has_ever_ended: bool,
}

/// Whether nobody ever begins the new epoch twice, if a fence up to `covering` lets it vote from the first slot. Stakes are in
/// percent, the liar has what the `honest` leave, and the first validator may lose its disk again and again.
fn holds(honest: &[Stake], covering: u64) -> bool {
    let has_quorum = |nodes: &[Node], counts: &dyn Fn(&Node) -> bool| {
        nodes.iter().zip(honest).filter(|(node, _)| !counts(node)).map(|(_, stake)| stake).sum::<Stake>()
            <= 40
    };
    let first = Node {
        certified: 0,
        voted: REACH,
        fence: Some(0),
        awaited: None,
        has_ended: false,
        has_ever_ended: false,
    };
    let start = vec![first; honest.len()];
    let (mut seen, mut stack) = (BTreeSet::from([start.clone()]), vec![start]);
    while let Some(nodes) = stack.pop() {
        let highest =
            (0..=LAST_WINDOW).rfind(|&window| has_quorum(&nodes, &|it| it.voted >= window)).unwrap_or(0);
        let answers =
            |window| has_quorum(&nodes, &|it| it.fence.is_some() && !it.has_ended && it.certified <= window);
        let lowest_fence = (0..=LAST_WINDOW).find(|&window| answers(window)).map(|window| window + MARGIN);
        let mut steps =
            vec![(0, Node { certified: 0, fence: None, awaited: None, has_ended: false, ..nodes[0] })];
        for (k, &node) in nodes.iter().enumerate().filter(|(_, node)| !node.has_ended) {
            let Some(fence) = node.fence.or(node.awaited) else {
                steps.push((k, Node { awaited: lowest_fence, ..node }));
                continue;
            };
            let from = if node.fence.is_some() { node.certified + 1 } else { fence - 1 };
            let vote = |certified| Node {
                certified,
                voted: node.voted.max(certified + REACH),
                fence: Some(fence),
                ..node
            };
            steps.extend((from..=highest).map(|certified| (k, vote(certified))));
            if highest >= BOUNDARY && node.fence.is_some_and(|fence| fence <= covering) {
                if node.has_ever_ended {
                    return false;
                }
                steps.push((k, Node { has_ended: true, has_ever_ended: true, ..node }));
            }
        }
        for (k, node) in steps {
            let mut next = nodes.clone();
            next[k] = node;
            stack.extend(seen.insert(next.clone()).then_some(next));
        }
    }
    true
}

#[test]
fn a_fence_at_or_below_the_boundary_covers_the_next_epoch() {
    for honest in [[1, 40, 40], [10, 40, 40], [27, 27, 27]] {
        assert!(holds(&honest, BOUNDARY), "{honest:?}");
    }
}

#[test]
fn a_fence_among_the_suffix_blocks_does_not() {
    assert!(!holds(&[1, 40, 40], u64::MAX));
}
