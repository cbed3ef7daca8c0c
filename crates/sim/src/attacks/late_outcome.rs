//! Nobody lies. All have restarted, 38% on old disks, so that every other vote is needed. Votes go through one collector.

mod known_issues {
    use crate::plan::Plan;
    use crate::play;

    /// The seed that drew that plan.
    const PLAN: u64 = 91_002_761;

    /// These draw its leaders and delays anew. About one in 200 is late, and the first was when this was written.
    const SEEDS: std::ops::Range<u64> = 91_002_955..91_005_000;

    #[test]
    #[should_panic(expected = "an outcome took over 2 s")]
    fn a_slot_has_its_outcome_within_two_seconds_though_every_vote_is_needed() {
        for seed in SEEDS {
            let (_, summary) = play(&Plan { seed, ..Plan::draw(PLAN) }, false);
            let is_late = summary.paths.has("missed: an outcome took up to 2 s too long");
            assert!(!is_late, "seed {seed}: an outcome took over 2 s");
        }
    }
}
