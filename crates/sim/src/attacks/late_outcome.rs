//! Nobody lies. All have restarted, 38% on old disks, so that every other vote is needed. Votes go through one collector.

mod known_issues {
    use crate::plan::Plan;
    use crate::play;

    /// It drew that plan. The seeds after it keep the stakes and faults, and have other leaders and delays.
    const FIRST: u64 = 91_002_761;

    #[test]
    #[should_panic(expected = "an outcome took over 2 s")]
    fn a_slot_has_its_outcome_within_two_seconds_though_every_vote_is_needed() {
        for seed in FIRST..FIRST + 400 {
            let (_, summary) = play(&Plan { seed, ..Plan::draw(FIRST) }, false);
            let is_late = summary.paths.has("missed: an outcome took up to 2 s too long");
            assert!(!is_late, "seed {seed}: an outcome took over 2 s");
        }
    }
}
