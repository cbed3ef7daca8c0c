//! Leaders resign and give way at any moment of their turns, amid the faults and lies of drawn seeds.

use crate::draw::{PROTOCOL_3_SEEDS, STARVING_SEEDS};
use crate::plan::Plan;

#[test]
fn leaders_who_turn_starved_and_recover_break_no_promise() {
    let play = |seed| {
        let (verdict, summary) = crate::play(&Plan::draw(PROTOCOL_3_SEEDS.start + seed), false);
        assert_eq!(verdict, Ok(()), "seed {seed}");
        ["windows_resigned", "windows_cut_short"].map(|path| summary.paths.has(path))
    };
    let reached = Vec::from_iter(STARVING_SEEDS.take(16).map(play));
    assert!(reached.iter().any(|it| it[0]) && reached.iter().any(|it| it[1]), "{reached:?}");
}
