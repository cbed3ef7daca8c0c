//! Nobody lies. Cut off, some vote to skip three windows ahead. Then all restart, a fifth of the stake on old disks.
//! Without that fifth, the blocks of those windows cannot be notarized, and only a later one makes them final.

mod known_issues {
    use crate::plan::Plan;
    use crate::play;

    /// The seed that drew that plan.
    const PLAN: u64 = 91_002_761;

    /// These draw its leaders and delays anew. About one in 200 is late, and the first was when this was written.
    const SEEDS: std::ops::Range<u64> = 91_002_955..91_005_000;

    #[test]
    #[should_panic(expected = "for the outcome of slot")]
    fn a_slot_has_its_outcome_within_two_seconds_though_every_vote_is_needed() {
        for seed in SEEDS {
            let (verdict, _) = play(&Plan { seed, ..Plan::draw(PLAN) }, false);
            assert_eq!(verdict, Ok(()), "seed {seed}");
        }
    }
}
