//! What one start could not read, the checkpoints that it writes do not hide from the next.

use tidewater_chain::{Height, Record, SignedVote, Vote};

use crate::bad_sectors::{heal, spoil};
use crate::world::{Memory, World, append, flip};

/// A validator has 30 blocks, and a vote far ahead. A start cannot read the page of that vote, writes `meanwhile`, and leaps.
fn after_a_leap_in_doubt(
    memory: &Memory,
    checkpoint: Option<Height>,
    meanwhile: &[Record],
) -> (World, SignedVote) {
    let (mut world, other) = (World::new(42, 3), World::new(40, 3));
    world.owner = Some(memory.owner(0));
    append(&mut world.open(), &[Record::Trust]);
    checkpoint.into_iter().for_each(|height| world.checkpoint_at(height));
    let (mut store, vote) = (world.open(), SignedVote { vote: Vote::Skip(1_000), ..world.vote(1) });
    world.advance(&mut store, 19);
    append(&mut store, &[Record::Vote(vote)]);
    world.advance(&mut store, 30);
    drop(store);

    spoil(&world.segment(), place_of(&world, &vote));
    let (mut store, mut source) = (world.open(), other.open());
    assert_eq!((store.recovered.fence, store.recovered.votes.contains(&vote)), (None, false));
    assert!(store.recovered.may_regain_fence);
    append(&mut store, meanwhile);
    for height in [35, 40] {
        other.advance(&mut source, height);
        store.log.leap(source.ledger.snapshot(), None).unwrap();
    }
    drop(store);
    assert_eq!(world.open().recovered.fence, None);
    heal(&world.path(""));
    (world, vote)
}

fn place_of(world: &World, vote: &SignedVote) -> usize {
    crate::outages::place_of(world, vote).0
}

#[test]
fn a_leap_after_a_failed_read_does_not_cost_the_fence_or_a_vote() {
    for checkpoint in [None, Some(5)] {
        let memory = Memory::new();
        let (world, vote) = after_a_leap_in_doubt(&memory, checkpoint, &[]);
        for height in [41, 42] {
            let found = world.open().recovered;
            assert_eq!((found.fence, found.is_anchored, found.votes.contains(&vote)), (Some(0), true, true));
            world.checkpoint_at(height);
            assert!(!world.path("kept-checkpoints").exists());
        }
    }
}

#[test]
fn a_page_that_comes_back_damaged_gives_no_fence_back() {
    let memory = Memory::new();
    let (world, vote) = after_a_leap_in_doubt(&memory, Some(5), &[]);
    flip(&world.segment(), place_of(&world, &vote));
    assert_eq!(world.open().recovered.fence, None);
}

#[test]
fn a_log_that_was_revoked_before_or_after_such_a_leap_stays_revoked() {
    let revocation = &[Record::Revocation][..];
    for (before, after) in [(revocation, &[][..]), (&[], revocation)] {
        let memory = Memory::new();
        let (world, _) = after_a_leap_in_doubt(&memory, Some(5), before);
        append(&mut world.open(), after);
        assert_eq!(world.open().recovered.fence, None);
    }
}
