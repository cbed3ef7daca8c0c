//! The audit after the drain, and whether the record has all its parts.

use std::collections::{BTreeMap, BTreeSet};

use super::{Case, parse_hash};
use crate::chain::{CHAIN_FILE, check_block};
use crate::format::Hex;
use crate::record::{Answer, Entries, Line, Purpose, Request, files};
use crate::report::Rule;

/// Old blocks, as restarted validators serve them.
pub(super) fn check_restarted_blocks(case: &Case) {
    let Case { record, timeline, witness, findings, .. } = case;
    let mut served = BTreeSet::new();
    let mut read = || -> anyhow::Result<()> {
        for file in files(&record.dir, ".blocks.zst")?.iter().filter(|file| !file.ends_with(CHAIN_FILE)) {
            let mut entries = Entries::open(file)?;
            while let Some(block) = entries.next_block()? {
                let whole = check_block(&block, record, witness, findings).is_some();
                served.insert(block.validator);
                let what =
                    || format!("validator {} lost the block at height {}", block.validator, block.height);
                findings.require(Rule::Restarts, whole, what);
            }
        }
        Ok(())
    };
    if let Err(why) = read() {
        findings.violate(Rule::WholeRecord, format!("the restarted validators' blocks break off: {why}"));
    }
    findings.note(Rule::Rebuildable, format!("{} validators served old blocks after a fault", served.len()));
    served.extend(
        record
            .log
            .requests()
            .filter(|request| refused_block(request).is_some())
            .map(|request| request.validator),
    );
    let members = timeline.at(u64::MAX).members.iter().enumerate();
    let restarted = members
        .filter(|(id, member)| record.is_honest(*id) && member.restart.is_some() && member.is_running());
    let missed: Vec<usize> = restarted.map(|(id, _)| id).filter(|id| !served.contains(id)).collect();
    findings.require(Rule::WholeRecord, missed.is_empty() || served.len() >= record.audited_max, || {
        format!("restarted validators {missed:?} were not asked for their old blocks")
    });
}

/// The height of a block that the audit asked for and did not get.
fn refused_block(request: &Request) -> Option<u64> {
    let refused = request.purpose == Purpose::Audit && !matches!(request.answer, Answer::Block(_));
    request.subject("/v1/blocks/").filter(|_| refused)?.parse().ok()
}

/// The height of a transfer whose receipt the audit asked for and did not get. Without the transfer's expiry, a validator
/// may say that it needs that.
fn refused_receipt(case: &Case, request: &Request) -> Option<u64> {
    let is_excused = request.answer.is_problem("expiry_needed") && !request.path.contains("?expires=");
    let refused =
        request.purpose == Purpose::Audit && !is_excused && !matches!(request.answer, Answer::Receipt(_));
    let id = parse_hash(request.subject("/v1/transfers/").filter(|_| refused)?)?;
    case.chain.find(&id).map(|place| place.height.into())
}

pub(super) fn check(case: &Case) {
    check_refusals(case);
    check_lines(case);
    check_parts(case);
    check_coverage(case);
}

/// An honest validator that has had time to catch up serves every block, and every receipt, that has been final for a while.
/// It may be busy, but not for as long again without serving any, or at one question.
fn check_refusals(case: &Case) {
    let Case { record, timeline, findings, .. } = case;
    let seen = case.witness.seen();
    let (mut excused, mut busy_since) = (0, BTreeMap::new());
    for request in record.log.requests().filter(|request| record.is_honest(request.validator)) {
        let (at_all, at_this) = ((request.validator, None), (request.validator, Some(&request.path)));
        if request.purpose == Purpose::Audit && !request.answer.is_problem("busy") {
            busy_since.remove(&at_this);
            if matches!(request.answer, Answer::Block(_) | Answer::Receipt(_)) {
                busy_since.remove(&at_all);
            }
        }
        let Some(height) = refused_block(request).or_else(|| refused_receipt(case, request)) else {
            continue;
        };
        let since_us = request.sent_us.saturating_sub(timeline.patience_us());
        let member = |at_us| timeline.at(at_us).members[request.validator];
        let settled = member(since_us).restart == member(request.at_us).restart
            && timeline
                .throughout(since_us, request.at_us, |now| now.members[request.validator].is_running());
        let could_fetch = timeline.throughout(since_us, request.at_us, |now| now.live)
            || member(since_us).is_back() && !timeline.at(since_us).disturbed;
        let is_due = settled && could_fetch && height <= seen.height_at(since_us);
        let mut is_briefly_busy = || {
            request.answer.is_problem("busy")
                && [at_all, at_this]
                    .iter()
                    .all(|it| since_us < *busy_since.entry(*it).or_insert(request.at_us))
        };
        if is_due && !is_briefly_busy() {
            findings.violate(
                Rule::Rebuildable,
                format!("{request}, did not serve that final block, or that receipt"),
            );
        } else {
            excused += 1;
        }
    }
    if excused > 0 {
        findings.note(
            Rule::Rebuildable,
            format!("{excused} requests failed while the block was new, or the validator briefly busy or returning"),
        );
    }
}

fn check_lines(case: &Case) {
    let Case { record, findings, .. } = case;
    findings.count(Rule::StaysUp, (0..record.nodes()).filter(|id| record.is_honest(*id)).count());
    for (at_us, line) in &record.log.lines {
        match line {
            Line::Exit { validator, status } if record.is_honest(*validator) => {
                findings.violate(
                    Rule::StaysUp,
                    format!("validator {validator} ended unasked at {at_us}: {status}"),
                );
            }
            Line::Complaint { text } => {
                findings.violate(Rule::StaysUp, format!("a client complained: {text}"))
            }
            Line::Stream { validator, from_height, heights, hashes } if record.is_honest(*validator) => {
                check_stream(case, *validator, *from_height, heights, hashes);
            }
            _ => {}
        }
    }
}

fn check_stream(case: &Case, validator: usize, from_height: u64, heights: &[u64], hashes: &[Hex<32>]) {
    for (i, (height, due)) in heights.iter().zip(from_height..=u64::MAX).enumerate() {
        let audited =
            case.chain.headers.get(due as usize).map(|header| header.id(&case.record.epochs.chain).hash);
        let right = audited.map_or(!case.chain.never_reached(due), |hash| hashes.get(i) == Some(&hash));
        case.findings.require(Rule::Streams, *height == due && right, || {
            format!("where the chain's block {due} was due, validator {validator} streamed another, of height {height}")
        });
    }
}

fn check_parts(case: &Case) {
    let Case { record, timeline, findings, .. } = case;
    let log = &record.log;
    let part = |present: bool, name: &str| {
        findings.require(Rule::WholeRecord, present, || format!("it lacks {name}"))
    };
    part(!log.load_starts_us.is_empty(), "a `load` line");
    part(log.drained_us.len() >= log.load_starts_us.len() || record.lost_a_host(), "a `drained` line");
    part(
        log.lines.iter().any(|(_, line)| matches!(line, Line::Event { .. })),
        "the watched validators' events",
    );
    part(case.chain.complete, "an `audited` line with the chain's last height");
    part(!record.load_files.is_empty(), "the load's files");

    let members = timeline.at(u64::MAX).members.iter().enumerate();
    let due = members
        .filter(|(id, member)| record.is_honest(*id) && member.is_running())
        .count()
        .min(record.audited_max);
    for path in ["/v1/status", "/v1/evidence", "/v1/accounts/", "/v1/blocks/"] {
        let audits = log
            .requests()
            .filter(|request| request.purpose == Purpose::Audit && request.path.starts_with(path));
        let asked: BTreeSet<usize> = audits.map(|request| request.validator).collect();
        part(
            asked.len() >= due,
            &format!("the audit of {path} at {} of {due} validators", due.saturating_sub(asked.len())),
        );
    }
}

/// The chain and the clients' files must each account for the other.
fn check_coverage(case: &Case) {
    let Case { record, chain, findings, .. } = case;
    let stated = record.log.requests().filter(|request| record.is_honest(request.validator)).map(|request| {
        match &request.answer {
            Answer::Progress(progress) => progress.height,
            _ => 0,
        }
    });
    let proven = case.witness.seen().blocks.values().map(|block| block.header.height).max();
    let (highest, tip) = (stated.chain(proven).max().unwrap_or(0), chain.tip());
    findings.require(Rule::WholeRecord, highest <= tip, || {
        format!("{CHAIN_FILE} ends at height {tip}, and {highest} was final")
    });
    if let Some(first) = chain.strangers().min() {
        let what = format!(
            "no client's file has {} of the chain's transfers, the first at {first}",
            chain.strangers().count()
        );
        if record.lost_a_host() {
            findings.note(Rule::WholeRecord, what);
        } else {
            findings.violate(Rule::WholeRecord, what);
        }
    }
}
