use std::ops::Range;

use tidewater_chain::testing::TestChain;

use super::*;
use crate::LINKS_INTERVAL;
use crate::testing::{Bench, view};

const VALIDATORS: ValidatorId = 100;

/// The leader of the second window, among equals.
struct Coming {
    bench: Bench,
    it: Starvation,
    /// How many others it hears.
    heard: usize,
}

impl Coming {
    fn new() -> Self {
        let test = TestChain::new(&[1; VALIDATORS as usize]);
        let me = test.chain.leader(Window(2).first());
        assert_ne!(me, test.chain.leader(1));
        Self { bench: Bench::of(test, me), it: Starvation::default(), heard: 99 }
    }

    /// The others, with the present leader first.
    fn line(&self) -> Vec<ValidatorId> {
        let (me, leader) = (self.bench.cx.me, self.bench.cx.chain.leader(1));
        [leader].into_iter().chain((0..VALIDATORS).filter(|&id| id != me && id != leader)).collect()
    }

    /// For `ms`, it waits for `percent` of the time, and those at some places in the line of the others say that they wait so much.
    /// Returns whether it was ever starved, and whether that was ever acute.
    fn play(&mut self, ms: u32, percent: u32, others: &[(Range<usize>, u8)]) -> (bool, bool) {
        let (line, me) = (self.line(), self.bench.cx.me);
        let (Self { bench, it, heard }, mut ever) = (self, (false, false));
        for _ in 0..ms / LINKS_INTERVAL.as_millis() as u32 {
            bench.wait(LINKS_INTERVAL);
            line[..*heard].iter().chain([&me]).for_each(|&id| bench.peers.hear(bench.cx.now, id));
            bench.peers.survey(&mut bench.cx);
            for (places, percent) in others {
                line[places.clone()].iter().for_each(|&id| it.on_word(bench.cx.now, id, *percent));
            }
            it.on_waited(&mut bench.cx, LINKS_INTERVAL * percent / 100);
            it.tick(&mut bench.cx, view!(bench), true);
            ever = (ever.0 || bench.cx.starvation.is_starved, ever.1 || bench.cx.starvation.is_acute);
        }
        ever
    }
}

fn is_starved(percent: u32, others: &[(Range<usize>, u8)]) -> bool {
    Coming::new().play(5_000, percent, others).0
}

#[test]
fn one_is_starved_if_it_waits_much_and_half_as_much_again_as_three_fifths_do() {
    assert!(is_starved(14, &[]) && !is_starved(11, &[]));
    assert!(is_starved(32, &[(0..99, 20)]) && !is_starved(28, &[(0..99, 20)]));
    assert!(is_starved(50, &[(0..39, 50)]) && !is_starved(50, &[(0..40, 50)]));
}

#[test]
fn liars_neither_make_one_starved_among_equals_nor_keep_a_starved_fifth_from_knowing() {
    assert!(!is_starved(50, &[(0..80, 50), (80..99, 0)]));
    assert!(is_starved(50, &[(0..19, 50), (80..99, u8::MAX)]));
}

#[test]
fn a_coming_leader_judges_its_peers_by_the_same_bar() {
    let starved = |others| {
        let mut coming = Coming::new();
        coming.play(2_000, 0, others);
        let Coming { bench, it, .. } = &mut coming;
        it.tick(&mut bench.cx, view!(bench), true).len()
    };
    assert_eq!(starved(&[(0..35, 40), (35..99, 20)]), 35);
    assert_eq!(starved(&[(0..45, 40), (45..99, 20)]), 0);
}

#[test]
fn the_dead_do_not_count_as_well_fed() {
    assert!(!Coming { heard: 64, ..Coming::new() }.play(5_000, 50, &[(0..30, 50)]).0);
}

#[test]
fn peers_on_old_links_do_not_count_as_well_fed_nor_twice_nor_when_dead() {
    let is_starved = |old: Range<usize>, heard, others| {
        let mut coming = Coming { heard, ..Coming::new() };
        coming.bench.cx.old_links = coming.line()[old].iter().copied().collect();
        coming.play(5_000, 50, others).0
    };
    assert!(!is_starved(0..99, 99, &[]) && !is_starved(0..30, 99, &[(30..40, 50)]));
    assert!(is_starved(0..39, 99, &[]) && is_starved(0..30, 99, &[(0..30, 100)]));
    assert!(is_starved(64..99, 64, &[]));
}

#[test]
fn nobody_is_starved_before_it_can_have_heard_the_others() {
    let mut newcomer = Coming::new();
    assert_eq!(newcomer.play(1_000, 90, &[]), (false, false));
    assert_eq!(newcomer.play(400, 90, &[]), (true, true));
}

#[test]
fn one_pause_of_any_length_starves_nobody() {
    let mut coming = Coming::new();
    coming.play(2_000, 0, &[]);
    coming.bench.wait(Duration::from_secs(60));
    coming.it.on_waited(&mut coming.bench.cx, Duration::from_secs(60));
    assert!(!coming.play(2_000, 0, &[]).0);
}

#[test]
fn a_wait_is_not_acute_if_the_last_leader_waited_nearly_as_much() {
    let is_acute = |percent, others| Coming::new().play(5_000, percent, others).1;
    assert!(is_acute(14, &[]) && !is_acute(11, &[]));
    assert!(is_acute(50, &[(0..1, 30)]) && !is_acute(40, &[(0..1, 30)]));
}

#[test]
fn the_coming_leaders_are_told_of_a_rise_at_once_and_of_a_small_wait_never() {
    let mut coming = Coming::new();
    let mut words = |ms, percent| {
        coming.play(ms, percent, &[]);
        coming.bench.sent().iter().filter(|it| matches!(it, Message::Waiting(_))).count()
    };
    assert_eq!(words(4_000, 7), 0);
    assert!(words(520, 60) >= 3);
    words(4_000, 60);
    assert_eq!(words(4_000, 60), 5);
}
