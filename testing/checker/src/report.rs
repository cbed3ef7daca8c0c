//! The promises, and what was found for each.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::Serialize;

/// One broken rule can show in millions of receipts.
const VIOLATIONS_LISTED: usize = 10;

/// What the checker decided.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Every promise, in the order of `docs/checker.md`.
    pub promises: Vec<Promise>,
    /// The first few violations of each promise, as `name: what happened`. Empty when none was violated.
    pub violations: Vec<String>,
}

/// One promise's verdict.
#[derive(Debug, Serialize)]
pub struct Promise {
    /// Its name in `docs/checker.md`.
    pub name: &'static str,
    /// Whether it held.
    pub verdict: Verdict,
    /// What was checked, and how much.
    pub detail: String,
}

/// Whether a promise held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The record could have shown a violation, and shows none.
    Held,
    /// The record shows a violation.
    Violated,
    /// The record could not have shown a violation.
    NotExercised,
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Verdict::Held => "held",
            Verdict::Violated => "violated",
            Verdict::NotExercised => "not exercised",
        })
    }
}

macro_rules! rules {
    ($($rule:ident $name:literal $cases:literal,)*) => {
        #[derive(Clone, Copy)]
        pub(crate) enum Rule { $($rule,)* }

        /// Each rule's name, and what its cases are.
        const RULES: &[(&str, &str)] = &[$(($name, $cases),)*];
    };
}

rules! {
    OneOutcome "one_outcome" "slots whose outcome came from two validators or more",
    OneChain "one_chain" "heights whose block came from two validators or more",
    Rebuildable "rebuildable" "blocks fetched in full",
    TwoSecondsCertified "two_seconds_certified" "slots timed, at each watched validator",
    TwoSecondsFinal "two_seconds_final" "slots timed, at each watched validator",
    OneRound "one_round" "blocks that 80% of the stake voted for",
    NeverReordered "never_reordered" "receipts compared with the chain",
    MoneyAddsUp "money_adds_up" "transfers replayed",
    ProofsVerify "proofs_verify" "receipts, proofs and certificates",
    Expired "expired_is_definitive" "answers of \"expired\"",
    Skipped "skipped_is_definitive" "answers of \"skipped\"",
    Balances "balances_match" "balances",
    Dated "blocks_are_dated" "blocks' times",
    BadTransfers "bad_transfers_fail" "probes",
    ReadsFollowReceipts "reads_follow_receipts" "reads after a receipt from the same validator",
    Restarts "restarts_catch_up" "answers of restarted validators",
    Streams "streams_have_no_gaps" "streamed blocks, and pages of statements",
    Evidence "evidence_is_sound" "pieces of evidence",
    HonestVotes "honest_votes_agree" "slots with signed votes",
    Heals "finality_after_heal" "healed partitions, at each watched validator",
    KeepsGoing "finality_resumes" "stretches with over 60% of the stake able to vote",
    Answered "every_transfer_answered" "offered transfers",
    StaysUp "no_exit_or_complaint" "honest validators",
    WholeRecord "record_is_whole" "parts of the record",
}

#[derive(Default)]
struct Tally {
    cases: AtomicU64,
    failures: AtomicU64,
    violations: Mutex<Vec<String>>,
    notes: Mutex<Vec<String>>,
}

/// Collects what the checks find, from any thread.
#[derive(Default)]
pub(crate) struct Findings([Tally; RULES.len()]);

impl Findings {
    /// Counts cases that could have broken `rule`. A rule with none is not exercised.
    pub(crate) fn count(&self, rule: Rule, cases: usize) {
        self.0[rule as usize].cases.fetch_add(cases as u64, Relaxed);
    }

    pub(crate) fn violate(&self, rule: Rule, what: impl std::fmt::Display) {
        let tally = &self.0[rule as usize];
        if tally.failures.fetch_add(1, Relaxed) < VIOLATIONS_LISTED as u64 {
            tally.violations.lock().push(what.to_string());
        }
    }

    /// One case, which is a violation unless `holds`.
    pub(crate) fn require(&self, rule: Rule, holds: bool, what: impl FnOnce() -> String) {
        self.count(rule, 1);
        if !holds {
            self.violate(rule, what());
        }
    }

    pub(crate) fn note(&self, rule: Rule, text: String) {
        self.0[rule as usize].notes.lock().push(text);
    }

    pub(crate) fn report(&self) -> Report {
        let whole = self.0[Rule::WholeRecord as usize].failures.load(Relaxed) == 0;
        let mut report = Report { promises: Vec::new(), violations: Vec::new() };
        for (tally, (name, unit)) in self.0.iter().zip(RULES) {
            let (cases, failures) = (tally.cases.load(Relaxed), tally.failures.load(Relaxed));
            let (verdict, summary) = match (failures, cases) {
                (1.., _) => (Verdict::Violated, format!("{failures} violations; {cases} {unit}")),
                (0, 0) => (Verdict::NotExercised, format!("nothing to judge: it counts {unit}")),
                _ if whole => (Verdict::Held, format!("{cases} {unit}")),
                _ => (Verdict::NotExercised, format!("{cases} {unit}, but the record is not whole")),
            };
            let detail = tally.notes.lock().iter().fold(summary, |text, note| text + "; " + note);
            report.promises.push(Promise { name, verdict, detail });
            report.violations.extend(tally.violations.lock().iter().map(|what| format!("{name}: {what}")));
        }
        report
    }
}
