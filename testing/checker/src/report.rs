//! The promises, and what was found for each.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::Serialize;

/// One broken rule can show in millions of receipts.
const VIOLATIONS_LISTED: usize = 10;

/// What the checker decided.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Every promise, in the order of the rules below.
    pub promises: Vec<Promise>,
    /// The first few violations of each promise, as `name: what happened`. Empty when none was violated.
    pub violations: Vec<String>,
    /// The fees of all the transfers that were replayed.
    pub fees_paid: u64,
}

/// One promise's verdict.
#[derive(Debug, Serialize)]
pub struct Promise {
    /// Its name in the rules below.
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
    // Every proof, certificate and `final` event in the record is pooled, so a notarization from one validator and a
    // finalization from another count together. No slot may have two final blocks, or a final block that another's parent
    // link passes over.
    OneOutcome "one_outcome" "slots whose outcome came from two validators or more",
    // The audited chain links up from the genesis block, and nobody has another final block at any height.
    OneChain "one_chain" "heights whose block came from two validators or more",
    // Each change that an honest validator serves is proven final and has the approval of 60% of both committees. Nobody proves
    // a rival. The chain announces exactly those changes, and each block is in the epoch that they give its height. In the
    // audit, a validator lists all that have been final for 10 s.
    Epochs "epochs_are_approved" "blocks, changes and lists of changes",
    // Every block fetched in full is proven, and its transfers give its root. An honest validator may refuse a block only
    // with `busy`, if it has been so at that question for under 10 s, and has not gone as long without serving any; or if
    // the block, its own start, or the network's healing is under 10 s old. The same goes for an old receipt, but that it
    // may ask for the transfer's expiry.
    Rebuildable "rebuildable" "blocks fetched in full",
    // On each watched validator's events: from when all earlier slots were certified, to the slot's notar, notar-fallback,
    // skip or one-round certificate, or to a later slot's finality. At most 2 s. A slot that never gets one counts until the
    // run ends.
    TwoSecondsCertified "two_seconds_certified" "slots timed, at each watched validator",
    // From the same start until the validator announces a final block of that slot or a later one. Certificates are not
    // enough, for without the blocks it has no outcome to tell. They are for one that was cut off from a moving chain, if it
    // catches up in time. At most 2 s, unless a liar led one of the slots from it to the one that was open when the time ran
    // out. Those are counted in the detail.
    TwoSecondsFinal "two_seconds_final" "slots timed, at each watched validator",
    // If the honest signers of a final block's certificates, from all validators together, hold 80%, someone must have its
    // one-round certificate. Blocks within 2 s of a fault of those signers or of the network are left out. A validator that
    // announced one must still serve it in the audit, unless it has been restarted since.
    OneRound "one_round" "blocks that 80% of the stake voted for",
    // Every valid receipt, first or repeated, names the block and the place where the audited chain has that transfer.
    NeverReordered "never_reordered" "receipts compared with the chain",
    // The chain is replayed from the accounts file by the ledger's rules. Every signature is verified, and no id may appear
    // twice.
    MoneyAddsUp "money_adds_up" "transfers replayed",
    // Every receipt, proof and certificate from an honest validator verifies, and is about what was asked. Every answer can
    // be read. The client's verdict on each receipt, a liar's included, is the checker's.
    ProofsVerify "proofs_verify" "receipts, proofs and certificates",
    // A transfer called expired is not in the chain, and the chain has reached its last height.
    Expired "expired_is_definitive" "answers of \"expired\"",
    // The proof of a skipped slot passes over it, and the chain has no block there.
    Skipped "skipped_is_definitive" "answers of \"skipped\"",
    // Each balance is the replay's at the height that it states. So is each that a certified snapshot proves, whoever serves
    // it, and an honest validator's proof verifies. So is the supply in a status.
    Balances "balances_match" "balances",
    // Each block's time follows from its parent's by the rule, and never goes back. No leap, and no honest leader's clock,
    // is over 1 s later than a client first saw the block, and some honest leader's is within a minute of that. The detail
    // gives each leap, and how far liars had the time ahead.
    Dated "blocks_are_dated" "blocks' times",
    // No forged, expired, unfunded or dust probe is in the chain, and at most one of each overspending pair. No forgery is
    // taken as pending.
    BadTransfers "bad_transfers_fail" "probes",
    // No read trails a receipt that the same validator had given, before or after a restart. `unknown`, `pending`,
    // `undecided` and `not_found` each show a height that the validator has not reached.
    ReadsFollowReceipts "reads_follow_receipts" "reads after a receipt from the same validator",
    // A restarted validator says `catching_up` or that it is not `serving`, or answers from no lower than what any client
    // knew to be final 1 s before the restart. That includes `/health`. The old blocks that it serves are whole.
    Restarts "restarts_catch_up" "answers of restarted validators",
    // A block stream gives the chain's blocks one by one, from the height asked for. A follower's page of a statement has
    // exactly the account's transfers from `from` to `next`.
    Streams "streams_have_no_gaps" "streamed blocks, and pages of statements",
    // Evidence verifies, and convicts no honest validator.
    Evidence "evidence_is_sound" "pieces of evidence",
    // No honest validator is among the signers of two conflicting votes, over all certificates.
    HonestVotes "honest_votes_agree" "slots with signed votes",
    // Within 2 s of a partition's end, each watched validator learns of a final slot that none of them knew then. Lying
    // leaders excuse it as above.
    Heals "finality_after_heal" "healed partitions, at each watched validator",
    // While over 60% of the stake is honest, connected, and voting or restarted on an intact disk, the chain never stands
    // still for 10 s. So a chain that does not come back after a power cut fails. After reboots that can take the operators,
    // whom the lab plays.
    KeepsGoing "finality_resumes" "stretches with over 60% of the stake able to vote",
    // Each offered transfer has a valid receipt or an honest `expired`, or its last attempt was told `busy`. None is called
    // invalid. The detail counts each kind. If the run ends in a fault that stops the chain, no answer is owed.
    Answered "every_transfer_answered" "offered transfers",
    // No honest validator ended unasked, and no client complained.
    StaysUp "no_exit_or_complaint" "honest validators",
    // Every file and line can be read, and every part of the audit is there. The chain reaches every height that was seen,
    // and each of its transfers is in some client's or flood's file. Files may break off only if a host that offered load
    // lost power.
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

    pub(crate) fn report(&self, fees_paid: u64) -> Report {
        let whole = self.0[Rule::WholeRecord as usize].failures.load(Relaxed) == 0;
        let mut report = Report { promises: Vec::new(), violations: Vec::new(), fees_paid };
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
