//! The offered load: every receipt, every "expired", and whether each transfer was answered.

use std::path::Path;

use rayon::prelude::*;

use super::Case;
use crate::chain::Place;
use crate::format::{Header, Transfer};
use crate::record::{Entries, LoadEntry, Reply};
use crate::report::Rule;
use crate::witness::Source;

/// Enough to keep every core busy on one file, and few enough to hold for each of many files at once.
const ENTRIES_PER_CHUNK: usize = 8192;

/// How far a transfer got. A later state is never left for an earlier one, except that "busy" ends on a new attempt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Waiting,
    Busy,
    Expired,
    Final,
}

/// The number of transfers that ended in each state.
#[derive(Default)]
pub(super) struct Replies([usize; 4]);

struct Offered {
    transfer: Transfer,
    place: Option<Place>,
    state: State,
}

/// One client's file, as far as it has been read.
struct Client<'a> {
    case: &'a Case<'a>,
    file: &'a Path,
    offered: Vec<Offered>,
    /// The header of each proof that verified.
    proofs: Vec<Option<Header>>,
}

/// A flood is owed no answers. Its file only accounts for those of its transfers that are in the chain.
fn find_flood(case: &Case, file: &Path) -> std::io::Result<()> {
    let mut entries = Entries::open(file)?;
    while let Some(entry) = entries.next_load()? {
        if let LoadEntry::Offered(transfer) = entry {
            case.chain.find(&transfer.id(&case.record.epochs.chain));
        }
    }
    Ok(())
}

pub(super) fn check(case: &Case) -> Replies {
    for file in &case.record.flood_files {
        find_flood(case, file).unwrap_or_else(|why| case.record.broken_tail(file, why, case.findings));
    }
    let clients = case.record.load_files.par_iter().map(|file| {
        let mut client = Client { case, file, offered: Vec::new(), proofs: Vec::new() };
        let mut chunk = Vec::new();
        let ending = client.read(&mut chunk);
        client.check_chunk(&chunk);
        ending.unwrap_or_else(|why| case.record.broken_tail(file, why, case.findings));
        let mut replies = Replies::default();
        client.offered.iter().for_each(|offered| replies.0[offered.state as usize] += 1);
        replies
    });
    clients.reduce(Replies::default, |a, b| Replies(std::array::from_fn(|state| a.0[state] + b.0[state])))
}

impl Client<'_> {
    /// Checks every full chunk, and leaves the rest in `chunk`.
    fn read(&mut self, chunk: &mut Vec<LoadEntry>) -> std::io::Result<()> {
        let mut entries = Entries::open(self.file)?;
        while let Some(entry) = entries.next_load()? {
            chunk.push(entry);
            if chunk.len() == ENTRIES_PER_CHUNK {
                self.check_chunk(chunk);
                chunk.clear();
            }
        }
        Ok(())
    }

    fn check_chunk(&mut self, chunk: &[LoadEntry]) {
        let Case { record, chain, witness, .. } = self.case;
        self.offered.par_extend(chunk.par_iter().filter_map(|entry| {
            let LoadEntry::Offered(transfer) = entry else { return None };
            let place = chain.find(&transfer.id(&record.epochs.chain));
            Some(Offered { transfer: *transfer, place, state: State::Waiting })
        }));
        self.proofs.par_extend(chunk.par_iter().filter_map(|entry| {
            let LoadEntry::Proof { at_us, validator, json } = entry else { return None };
            let source = Source { validator: *validator, at_us: *at_us };
            Some(witness.proof_json(json, source).inspect(|header| witness.receipt(header.height, source)))
        }));
        let changes: Vec<(u32, State)> = chunk.par_iter().filter_map(|entry| self.change(entry)).collect();
        for (number, new) in changes {
            let state = &mut self.offered[number as usize].state;
            *state = if *state == State::Busy { new } else { new.max(*state) };
        }
    }

    fn lookup<'t, T>(&self, table: &'t [T], number: u32) -> Option<&'t T> {
        let found = table.get(number as usize);
        if found.is_none() {
            let what = format!("{} names the number {number}, and has no such entry", self.file.display());
            self.case.findings.violate(Rule::WholeRecord, what);
        }
        found
    }

    fn change(&self, entry: &LoadEntry) -> Option<(u32, State)> {
        match entry {
            LoadEntry::Sent { number } => {
                self.lookup(&self.offered, *number).map(|_| (*number, State::Waiting))
            }
            LoadEntry::Reply { number, validator, reply } => {
                Some((*number, self.judge(self.lookup(&self.offered, *number)?, *validator, reply)?))
            }
            _ => None,
        }
    }

    fn judge(&self, offered: &Offered, validator: usize, reply: &Reply) -> Option<State> {
        let Case { record, findings, .. } = self.case;
        let honest = record.is_honest(validator);
        let code = match reply {
            Reply::Final { proof_number, index, path, verified, other_signature } => {
                let header = self.lookup(&self.proofs, *proof_number)?.as_ref();
                // The load signs each payment once, so no block can hold it under another signature.
                let held = offered.transfer.held_with(*other_signature);
                let header =
                    header.filter(|header| held.is_some_and(|it| header.includes(it.leaf(), *index, path)));
                let sound = header.is_some() == *verified && (*verified || !honest);
                findings.require(Rule::ProofsVerify, sound, || {
                    let valid = header.is_some();
                    format!("a receipt from validator {validator}: valid is {valid}, and the client said {verified}")
                });
                self.case.check_position(validator, header?, *index, offered.place);
                return Some(State::Final);
            }
            Reply::Expired => "expired",
            Reply::Rejected { code } => code.as_str(),
        };
        match code {
            "busy" => return Some(State::Busy),
            "expired" if honest => {
                self.case.check_expired(validator, offered.transfer.expires(), offered.place);
                return Some(State::Expired);
            }
            "malformed" | "too_large" | "bad_signature" | "zero_amount" | "unsafe_receiver" if honest => {
                findings.violate(
                    Rule::Answered,
                    format!("validator {validator} refused a valid transfer as {code}"),
                );
            }
            _ => {}
        }
        None
    }
}

pub(super) fn check_answered(case: &Case, replies: &Replies) {
    let Case { timeline, findings, .. } = case;
    let [waiting, busy, expired, done] = replies.0;
    let from_us = timeline.end_us.saturating_sub(timeline.limit_us);
    let owed = timeline.throughout(from_us, timeline.end_us, |period| period.live);
    findings.note(
        Rule::Answered,
        format!("{done} final, {expired} expired, {busy} told \"busy\", {waiting} unanswered"),
    );
    if waiting > 0 && !owed {
        return findings.note(Rule::Answered, "no answer was owed, for the run ended in a fault".into());
    }
    findings.count(Rule::Answered, replies.0.iter().sum());
    if waiting > 0 {
        findings
            .violate(Rule::Answered, format!("{waiting} valid transfers had no answer when the drain ended"));
    }
}
