//! Single requests: is each answer true, and is it recent enough?

use rayon::prelude::*;

use super::{Case, parse_hash};
use crate::format::{Account, Address, BalanceProof, Hash, Proof};
use crate::record::{Answer, Balance, Progress, Receipt, Request, SlotStatus, Statement, Totals};
use crate::report::Rule;
use crate::witness::Source;

/// The peers that a restarted validator asks may not have heard yet of what became final just before.
const NEWS_US: u64 = 1_000_000;

pub(super) fn check_answers(case: &Case) {
    let requests: Vec<&Request> = case.record.log.requests().collect();
    requests.par_iter().for_each(|request| check_answer(case, request));
}

fn check_answer(case: &Case, request: &Request) {
    let honest = case.record.is_honest(request.validator);
    match &request.answer {
        Answer::Receipt(receipt) => check_receipt(case, request, receipt, transfer_id(case, request)),
        Answer::Statement(page) if honest => check_statement(case, request, page),
        Answer::Slot(SlotStatus::Final { proof }) => {
            let about = |slot| proof.header.slot == slot;
            check_proof(
                case,
                request,
                proof,
                Rule::ProofsVerify,
                number(request, "/v1/slots/").is_some_and(about),
            );
        }
        Answer::Slot(SlotStatus::Skipped { proof }) => {
            let has_block = |slot| case.chain.deciding(slot).is_some_and(|header| header.slot == slot);
            let skipped = |slot| proof.header.passes_over(slot) && !has_block(slot);
            check_proof(
                case,
                request,
                proof,
                Rule::Skipped,
                number(request, "/v1/slots/").is_some_and(skipped),
            );
        }
        Answer::Block(proof) => {
            let about = number(request, "/v1/blocks/") == Some(proof.header.height);
            check_proof(case, request, proof, Rule::ProofsVerify, about);
        }
        Answer::Balance(balance) if honest => check_balance(case, request, balance),
        Answer::BalanceProof(address, proof) => check_balance_proof(case, request, *address, proof),
        Answer::Progress(Progress { money: Some(Totals { supply }), height, .. }) if honest => {
            let replayed = case.chain.supplies.get(*height as usize);
            case.findings.require(Rule::Balances, replayed.is_none_or(|it| *it == supply.0), || {
                format!(
                    "{request}, gave a supply of {} at height {height}; the replay has {replayed:?}",
                    supply.0
                )
            });
        }
        Answer::Malformed(why) if honest => {
            case.findings.violate(Rule::ProofsVerify, format!("{request}, gave an unreadable answer: {why}"));
        }
        answer if honest && answer.is_problem("expired") => {
            let Some(transfer) = request.transfer else { return };
            let place = case.chain.find(&transfer.id(&case.record.epochs.chain));
            case.check_expired(request.validator, transfer.expires(), place);
        }
        _ => {}
    }
}

fn number(request: &Request, prefix: &str) -> Option<u64> {
    request.subject(prefix)?.parse().ok()
}

/// The id of the transfer that was sent or asked about.
fn transfer_id(case: &Case, request: &Request) -> Option<Hash> {
    let sent = request.transfer.map(|transfer| transfer.id(&case.record.epochs.chain));
    sent.or_else(|| parse_hash(request.subject("/v1/transfers/")?))
}

fn check_proof(case: &Case, request: &Request, proof: &Proof, rule: Rule, supports_answer: bool) {
    let valid = case.witness.proof(proof, Source { validator: request.validator, at_us: request.at_us });
    if case.record.is_honest(request.validator) {
        case.findings.require(rule, valid && supports_answer, || {
            format!("{request}, answered what its proof of slot {} does not show", proof.header.slot)
        });
    }
}

fn check_receipt(case: &Case, request: &Request, receipt: &Receipt, asked: Option<Hash>) {
    let source = Source { validator: request.validator, at_us: request.at_us };
    let Receipt { transfer, index, path, block } = receipt;
    let id = transfer.id(&case.record.epochs.chain);
    let path: Vec<Hash> = path.iter().map(|hash| hash.0).collect();
    let valid = case.witness.proof(block, source) && block.header.includes(transfer.leaf(), *index, &path);
    if case.record.is_honest(source.validator) {
        let sound = valid && asked == Some(id);
        case.findings.require(Rule::ProofsVerify, sound, || {
            format!("{request}, gave no valid receipt for that transfer")
        });
    }
    if valid {
        case.witness.receipt(block.header.height, source);
        case.check_position(source.validator, &block.header, *index, case.chain.find(&id));
    }
}

/// A page holds exactly the account's transfers from where it was asked to begin up to its `next`.
fn check_statement(case: &Case, request: &Request, page: &Statement) {
    for receipt in &page.transfers {
        check_receipt(case, request, receipt, Some(receipt.transfer.id(&case.record.epochs.chain)));
    }
    let listed: Vec<_> = page.transfers.iter().map(|it| (it.block.header.height, it.index)).collect();
    let due: Vec<_> = case.chain.statement(&page.address, page.from..page.next).collect();
    let is_within = page.next == page.from || page.next > page.from && page.next <= (case.chain.tip() + 1, 0);
    case.findings.require(Rule::Streams, listed == due && is_within || !case.chain.complete, || {
        format!("{request}, listed {listed:?} up to {:?}; the chain has {due:?}", page.next)
    });
}

fn check_balance(case: &Case, request: &Request, answer: &Balance) {
    let Balance { address, balance, height } = answer;
    let replayed = case.chain.balance(*height, address.0);
    let about = request.subject("/v1/accounts/").and_then(Account::parse) == Some(*address);
    let right = replayed.map_or(!case.chain.never_reached(*height), |amount| amount == balance.0);
    case.findings.require(Rule::Balances, about && right, || {
        let truth = replayed.map_or("has no such height".into(), |amount| format!("gives {amount}"));
        format!("{request}, said that {address} held {} at height {height}; the replay {truth}", balance.0)
    });
}

/// What verifies must be true, whoever serves it: the block, the balance asked for, and all the others on its page.
fn check_balance_proof(case: &Case, request: &Request, asked: Address, proof: &BalanceProof) {
    if let Err(why) = proof.verify(asked, &case.record.epochs) {
        let is_liar = !case.record.is_honest(request.validator);
        return case
            .findings
            .require(Rule::Balances, is_liar, || format!("{request}, gave a bad proof: {why}"));
    }
    let (chain, height) = (case.chain, proof.header().height);
    let is_final =
        chain.headers.get(height as usize).map_or(!chain.never_reached(height), |it| it == proof.header());
    let is_wrong =
        |&address: &Address| chain.balance(height, address).is_some_and(|it| it != proof.balance(address));
    let wrong = proof.listed().chain([asked]).find(is_wrong).map(Account);
    case.findings.require(Rule::Balances, is_final && wrong.is_none(), || match wrong {
        Some(address) => {
            format!("{request}, proved a false balance of {address} at height {height}")
        }
        None => format!("{request}, proved a snapshot of a block that is not the chain's at height {height}"),
    });
}

/// The greatest height that the validator can have been at, if it gave this answer. `None` if it claims nothing.
fn height_shown(case: &Case, request: &Request) -> Option<u64> {
    let below = |height: u64| height.saturating_sub(1);
    match &request.answer {
        Answer::Balance(balance) => Some(balance.height),
        Answer::Progress(progress) if request.path == "/health" || progress.is_serving() => {
            Some(progress.height)
        }
        Answer::Statement(page) if !page.more => Some(below(page.next.0)),
        Answer::NotFinal => {
            case.chain.find(&transfer_id(case, request)?).map(|place| below(place.height.into()))
        }
        Answer::Slot(SlotStatus::Undecided) => {
            case.chain.deciding(number(request, "/v1/slots/")?).map(|header| below(header.height))
        }
        answer if answer.is_problem("not_found") => number(request, "/v1/blocks/").map(below),
        _ => None,
    }
}

/// No answer trails the validator's own receipts, or what was final before it was restarted.
pub(super) fn check_freshness(case: &Case) {
    let Case { record, timeline, findings, .. } = case;
    let seen = case.witness.seen();
    for request in record.log.requests().filter(|request| record.is_honest(request.validator)) {
        let Some(shown) = height_shown(case, request) else { continue };
        let restart = timeline.at(request.sent_us).members[request.validator].restart;
        let started_us = restart.map_or(0, |(at_us, _)| at_us);
        if restart.is_some() {
            let floor = seen.height_at(started_us.saturating_sub(NEWS_US));
            findings.require(Rule::Restarts, shown >= floor, || {
                format!(
                    "{request}, answered as of height {shown} or less; {floor} was final before its restart"
                )
            });
        }
        let receipts = seen.receipts.get(&request.validator).into_iter().flatten();
        let earlier = receipts.filter(|(at_us, _)| *at_us < request.sent_us).map(|(_, height)| *height);
        if let Some(floor) = earlier.max().filter(|_| !matches!(request.answer, Answer::Progress(_))) {
            findings.require(Rule::ReadsFollowReceipts, shown >= floor, || {
                format!("{request}, answered as of height {shown} or less, after its own receipt of height {floor}")
            });
        }
    }
}
