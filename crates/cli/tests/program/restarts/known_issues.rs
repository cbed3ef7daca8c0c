//! What is still wrong. The README describes each.

use super::moves::move_and_come_back;

/// The six read and hear just what they would after a kill of all with three left dead, and must resume from that.
#[test]
#[should_panic(expected = "the chain has forked")]
fn keys_that_come_back_to_machines_which_kept_their_anchors_fork_nothing() {
    let (mut chain, noted) = move_and_come_back("mv {} kept#", "mv kept# {}");
    chain.start(0..6);
    chain.keeps(&noted);
}
