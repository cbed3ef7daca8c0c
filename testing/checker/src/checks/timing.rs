//! The promises of time, measured on the watched validators' event streams.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use rayon::prelude::*;

use super::Case;
use crate::format::Claim;
use crate::record::{Answer, Event, Line, Progress};
use crate::report::Rule;
use crate::timeline::Period;
use crate::witness::Source;

/// The events of one honest validator, over all its lives. What a break in its stream hid counts as having come only
/// with the next final block, or with a status that showed it sooner.
#[derive(Default)]
pub(super) struct Session {
    validator: usize,
    from_us: u64,
    stream: Stream,
    /// When each slot got a certificate that lets the chain move on.
    certified_us: BTreeMap<u64, u64>,
    /// When certificates showed a slot to be final, which lets the chain move on.
    finals: Rising,
    /// When a final block was announced. Only then has the validator the parent links, and an outcome to tell clients.
    outcomes: Rising,
    /// When it had a final block that a break hid, by its own status. The next slot began then, and not when that was read.
    hidden: Rising,
    /// The slots that it had to catch up on after a heal, and by when it had to announce them.
    backlogs: Vec<(RangeInclusive<u64>, u64)>,
    notarized: BTreeSet<u64>,
    finalized: BTreeSet<u64>,
}

#[derive(Default, PartialEq)]
enum Stream {
    /// Only its events count, so that no status hides their being late.
    #[default]
    Open,
    Closed,
    /// No status has yet shown what the end of the break hid.
    Reopened,
}

/// Each new highest slot, with its time.
#[derive(Default)]
struct Rising(Vec<(u64, u64)>);

impl Rising {
    fn reach(&mut self, slot: u64, at_us: u64) {
        if self.0.last().is_none_or(|(highest, _)| slot > *highest) {
            self.0.push((slot, at_us));
        }
    }

    /// When `slot`, or a later one, was first reached.
    fn reached_us(&self, slot: u64) -> Option<u64> {
        self.0.get(self.0.partition_point(|(reached, _)| *reached < slot)).map(|(_, at_us)| *at_us)
    }
}

impl Session {
    fn announce(&mut self, slot: u64, at_us: u64) {
        self.finals.reach(slot, at_us);
        self.outcomes.reach(slot, at_us);
    }

    fn on_status(&mut self, case: &Case, progress: &Progress, at_us: u64) {
        let Some((slot, finalized_slot)) = progress.slot.zip(progress.finalized_slot) else { return };
        // Unlike an event, it comes with no proof.
        if case.chain.headers.get(progress.height as usize).is_none_or(|header| header.slot != slot) {
            return;
        }
        match self.stream {
            Stream::Open => return,
            Stream::Closed => {}
            Stream::Reopened => self.stream = Stream::Open,
        }
        self.announce(slot, at_us);
        self.finals.reach(finalized_slot, at_us);
        self.hidden.reach(slot, at_us.saturating_sub(progress.since_final_ms.saturating_mul(1000)));
    }

    /// The chain may have gone on without it while the network was `disturbed`. It then has as long again, and the limit,
    /// to fetch what it missed. That ends once it announces a new block within half the limit of the block's first sighting.
    fn allow_for_backlog(&mut self, case: &Case, disturbed: Range<u64>) {
        let (seen, limit_us) = (case.witness.seen(), case.timeline.limit_us);
        let own = self.outcomes.0.iter().rfind(|(_, at_us)| *at_us <= disturbed.end).map_or(0, |it| it.0);
        let later = seen.blocks.values().filter(|it| it.header.slot > own);
        let (missed, new): (Vec<_>, Vec<_>) = later.partition(|it| it.first_us <= disturbed.end);
        let Some((first, last)) = missed.first().zip(missed.last()) else { return };
        let missed_us = last.first_us.saturating_sub(first.first_us.max(disturbed.start));
        let is_prompt =
            |slot, first_us| self.outcomes.reached_us(slot).is_some_and(|at| at <= first_us + limit_us / 2);
        let caught_up = new.iter().find(|it| is_prompt(it.header.slot, it.first_us));
        let slots = own + 1..=caught_up.map_or(u64::MAX, |it| it.header.slot);
        self.backlogs.push((slots, disturbed.end + missed_us + limit_us));
    }

    /// When it had the outcome of `slot`. For a backlog that it worked off in time, the certificates count.
    fn outcome_us(&self, slot: u64) -> Option<u64> {
        let at_us = self.outcomes.reached_us(slot)?;
        let is_backlog = self.backlogs.iter().any(|(slots, by_us)| slots.contains(&slot) && at_us <= *by_us);
        if is_backlog { self.finals.reached_us(slot) } else { Some(at_us) }
    }

    fn certify(&mut self, claim: Claim, at_us: u64) {
        let slot = claim.slot();
        match claim {
            Claim::Final(_) => _ = self.finalized.insert(slot),
            _ => _ = self.certified_us.entry(slot).or_insert(at_us),
        }
        if let Claim::Notar(_) = claim {
            self.notarized.insert(slot);
        }
        if matches!(claim, Claim::FastFinal(_))
            || self.notarized.contains(&slot) && self.finalized.contains(&slot)
        {
            self.finals.reach(slot, at_us);
        }
    }

    fn is_promised(&self, now: &Period) -> bool {
        now.calm && now.members[self.validator].is_voting() && !now.excuses(self.validator)
    }

    /// The start and length of a wait, and of what was left of it each time that the promise came to apply again.
    fn waits_us(&self, case: &Case, from_us: u64, done_us: Option<u64>) -> Vec<(u64, u64)> {
        let during = case.timeline.during(from_us, done_us.unwrap_or(case.timeline.end_us));
        let resumed =
            during.windows(2).filter(|pair| !self.is_promised(&pair[0])).map(|pair| pair[1].from_us);
        let timed = |from_us| Some((from_us, self.wait_us(case, from_us, done_us)?));
        resumed.chain([from_us]).filter_map(timed).collect()
    }

    /// How long it took from `from_us` until `done_us`, if the promise applied for that long or for all of its limit.
    fn wait_us(&self, case: &Case, from_us: u64, done_us: Option<u64>) -> Option<u64> {
        let timeline = case.timeline;
        let wait_us = done_us.unwrap_or(timeline.end_us).saturating_sub(from_us);
        let until_us = from_us + wait_us.min(timeline.limit_us);
        let watched = self.from_us.max(timeline.start_us) <= from_us
            && (done_us.is_some() || wait_us > timeline.limit_us);
        let applied = timeline.throughout(from_us, until_us, |now| self.is_promised(now));
        (watched && applied).then_some(wait_us)
    }
}

/// Verifies every event, and sorts the events by validator.
pub(super) fn sessions(case: &Case) -> Vec<Session> {
    let Case { record, timeline, .. } = case;
    let valid: Vec<bool> =
        record.log.lines.par_iter().map(|(at_us, line)| verify_event(case, *at_us, line)).collect();
    let mut open = BTreeMap::<usize, Session>::new();
    let lines = record.log.lines.iter().zip(valid).take_while(|((at_us, _), _)| *at_us <= timeline.end_us);
    for (&(at_us, ref line), valid) in lines {
        match *line {
            Line::Watch { validator } if record.is_honest(validator) => {
                let first = Session { validator, from_us: at_us, ..Session::default() };
                open.entry(validator).and_modify(|it| it.stream = Stream::Reopened).or_insert(first);
            }
            Line::Unwatch { validator } => {
                _ = open.entry(validator).and_modify(|it| it.stream = Stream::Closed)
            }
            Line::Request(ref request) => {
                if let (Some(session), Answer::Progress(progress)) =
                    (open.get_mut(&request.validator), &request.answer)
                {
                    session.on_status(case, progress, at_us);
                }
            }
            Line::Event { validator, ref event } if valid => match (open.get_mut(&validator), &**event) {
                (Some(session), Event::Certificate { certificate }) => {
                    session.certify(certificate.claim, at_us)
                }
                (Some(session), Event::Final { header, .. }) => session.announce(header.slot, at_us),
                _ => {}
            },
            _ => {}
        }
    }
    let stretches: Vec<_> =
        timeline.periods.chunk_by(|a, b| a.disturbed == b.disturbed).map(|it| &it[0]).collect();
    for pair in stretches.windows(2).filter(|pair| pair[0].disturbed) {
        open.values_mut()
            .for_each(|session| session.allow_for_backlog(case, pair[0].from_us..pair[1].from_us));
    }
    open.into_values().collect()
}

fn verify_event(case: &Case, at_us: u64, line: &Line) -> bool {
    let Line::Event { validator, event } = line else { return false };
    let source = Source { validator: *validator, at_us };
    match &**event {
        Event::Certificate { certificate } => case.witness.certificate(certificate, source),
        Event::Final { header, hash } if case.record.is_honest(*validator) => {
            case.witness.block(header, source);
            let what =
                || format!("validator {validator} announced slot {} with another header's hash", header.slot);
            case.findings.require(
                Rule::ProofsVerify,
                header.id(&case.record.epochs.chain).hash == *hash,
                what,
            );
            true
        }
        _ => false,
    }
}

pub(super) fn check(case: &Case, sessions: &[Session]) {
    let mut waits = Waits::default();
    sessions.iter().for_each(|session| waits.time_slots(case, session));
    let Waits { certified_max_us, final_max_us, resumed_max_us, behind_liars } = waits;
    case.findings.note(Rule::TwoSecondsCertified, format!("the longest took {} ms", certified_max_us / 1000));
    case.findings.note(Rule::TwoSecondsFinal, format!("the longest took {} ms", final_max_us / 1000));
    if let Some(longest_ms) = resumed_max_us.map(|us| us / 1000) {
        let note = format!("the longest from when the promise applied again took {longest_ms} ms");
        case.findings.note(Rule::TwoSecondsFinal, note);
    }
    if !behind_liars.is_empty() {
        case.findings.note(
            Rule::TwoSecondsFinal,
            format!("{} slots were late behind lying leaders", behind_liars.len()),
        );
    }
    note_freezes(case);
    check_heals(case, sessions);
    check_progress(case);
}

/// Samples go on during any fault, so a silent log means that the clients' own machine stood still. That explains a
/// violation, but does not excuse it.
fn note_freezes(case: &Case) {
    let Case { record, timeline, findings, .. } = case;
    let pairs = record.log.lines.windows(2).map(|pair| (pair[1].0 - pair[0].0, pair[0].0));
    let longest = pairs.filter(|(_, from_us)| (timeline.start_us..timeline.end_us).contains(from_us)).max();
    if let Some((gap_us, from_us)) = longest.filter(|(gap_us, _)| *gap_us > timeline.limit_us) {
        let note = format!(
            "the log itself is silent for {} ms from {from_us}: did the machine stand still?",
            gap_us / 1000
        );
        findings.note(Rule::TwoSecondsCertified, note);
    }
}

#[derive(Default)]
struct Waits {
    certified_max_us: u64,
    final_max_us: u64,
    resumed_max_us: Option<u64>,
    behind_liars: BTreeSet<u64>,
}

impl Waits {
    /// A slot starts when all earlier slots are certified. Finality certifies every slot up to its own.
    fn time_slots(&mut self, case: &Case, session: &Session) {
        let Case { timeline, findings, .. } = case;
        let Some(&(first, mut start_us)) = session.finals.0.first() else { return };
        let last = case
            .chain
            .headers
            .last()
            .map_or(0, |tip| tip.slot)
            .max(session.certified_us.keys().copied().max().unwrap_or(0));
        for slot in slots_from(case, first).skip(1).take_while(|slot| *slot <= last.saturating_add(1)) {
            let final_us = session.finals.reached_us(slot);
            let certified_us = session.certified_us.get(&slot).copied().into_iter().chain(final_us).min();
            let judge = |rule, from_us: u64, wait_us: u64| {
                findings.require(rule, wait_us <= timeline.limit_us, || {
                    format!(
                        "slot {slot} took {} ms from {from_us}, at validator {}",
                        wait_us / 1000,
                        session.validator
                    )
                });
            };
            for (from_us, wait_us) in session.waits_us(case, start_us, certified_us) {
                self.certified_max_us = self.certified_max_us.max(wait_us);
                judge(Rule::TwoSecondsCertified, from_us, wait_us);
            }
            for (from_us, wait_us) in session.waits_us(case, start_us, session.outcome_us(slot)) {
                self.final_max_us = self.final_max_us.max(wait_us);
                self.resumed_max_us = self.resumed_max_us.max((from_us > start_us).then_some(wait_us));
                if wait_us > timeline.limit_us && held_up_by_liar(case, session, slot, from_us) {
                    self.behind_liars.insert(slot);
                } else {
                    judge(Rule::TwoSecondsFinal, from_us, wait_us);
                }
            }
            let Some(certified_us) = certified_us else { break };
            start_us = start_us.max(certified_us.min(session.hidden.reached_us(slot).unwrap_or(u64::MAX)));
        }
    }
}

/// The slots that the chain passes through.
fn slots_from(case: &Case, first: u64) -> impl Iterator<Item = u64> {
    std::iter::successors(Some(first), |&slot| {
        Some(case.witness.seen().slot_after(slot)).filter(|next| *next > slot)
    })
}

/// Whether a liar led any slot from `slot` up to the one that was open when the limit ran out.
fn held_up_by_liar(case: &Case, session: &Session, slot: u64, from_us: u64) -> bool {
    let in_time = |slot: &u64| {
        session.certified_us.get(slot).is_some_and(|at_us| *at_us <= from_us + case.timeline.limit_us)
    };
    let open = slots_from(case, slot).find(|slot| !in_time(slot)).unwrap_or(slot);
    slots_from(case, slot)
        .take_while(|slot| *slot <= open)
        .any(|slot| !case.record.is_honest(case.record.epochs.leader(slot)))
}

/// After a partition, each watched validator learns of a final slot that none of them knew at the heal.
fn check_heals(case: &Case, sessions: &[Session]) {
    let Case { timeline, findings, .. } = case;
    let mut longest_us = None;
    for pair in timeline.periods.windows(2).filter(|pair| pair[0].partitioned && !pair[1].partitioned) {
        let heal_us = pair[1].from_us;
        let known =
            sessions.iter().flat_map(|session| &session.finals.0).filter(|(_, at_us)| *at_us <= heal_us);
        let next = case.witness.seen().slot_after(known.map(|(slot, _)| *slot).max().unwrap_or(0));
        for session in sessions {
            let Some(wait_us) = session.wait_us(case, heal_us, session.outcome_us(next)) else {
                continue;
            };
            longest_us = longest_us.max(Some(wait_us));
            if wait_us <= timeline.limit_us || !held_up_by_liar(case, session, next, heal_us) {
                findings.require(Rule::Heals, wait_us <= timeline.limit_us, || {
                    format!(
                        "validator {} saw nothing new final for {} ms after the heal at {heal_us}",
                        session.validator,
                        wait_us / 1000
                    )
                });
            }
        }
    }
    if let Some(longest_us) = longest_us {
        findings.note(Rule::Heals, format!("the longest took {} ms", longest_us / 1000));
    }
}

/// While over 60% of the stake is able to vote, the chain never stands still for long.
fn check_progress(case: &Case) {
    let Case { timeline, findings, .. } = case;
    let signs_of_life: BTreeSet<u64> = case.witness.seen().blocks.values().map(|it| it.first_us).collect();
    let stretches: Vec<_> = timeline.periods.chunk_by(|a, b| a.live == b.live).map(|run| &run[0]).collect();
    for (i, first) in stretches.iter().enumerate().filter(|(_, first)| first.live) {
        let mut last_us = first.from_us.max(timeline.start_us);
        let to_us = stretches.get(i + 1).map_or(u64::MAX, |next| next.from_us).min(timeline.end_us);
        if last_us.saturating_add(timeline.patience_us()) > to_us {
            continue;
        }
        findings.count(Rule::KeepsGoing, 1);
        for at_us in signs_of_life.range(last_us..to_us).copied().chain([to_us]) {
            if at_us - last_us > timeline.patience_us() {
                findings.violate(
                    Rule::KeepsGoing,
                    format!("nothing became final for {} ms from {last_us}", (at_us - last_us) / 1000),
                );
            }
            last_us = at_us;
        }
    }
}
