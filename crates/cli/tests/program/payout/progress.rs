//! A payout gets on where whole blocks are hard to come by, and where a period has no room for all of it.

use std::collections::HashSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidewater_chain::Transfer;

use super::{Rent, Withholder, problem, proxy};
use crate::common::eventually;

/// A proxy that gives no stream of whole blocks.
fn without_blocks(rent: &Rent) -> String {
    proxy(&rent.api, |it| {
        problem(404, "not_found").filter(|_| it.contains("transfers=true") && it.contains("from="))
    })
}

#[test]
fn a_new_payout_searches_no_blocks() {
    let rent = Rent::with(4096, "");
    let (api, _) = (without_blocks(&rent), rent.command("j", &rent.api));
    let later = rent.height() + 4;
    eventually("blocks are made", || rent.height() > later);
    rent.pay_at(&api, "j", 0, "");
    assert_eq!(rent.paid(), 1);
}

#[test]
fn a_few_lines_are_paid_once_in_later_periods_with_no_search_of_blocks() {
    let rent = Rent::with(64, "");
    let (api, _) = (without_blocks(&rent), rent.command("j", &rent.api));
    for journal in ["j", "lost"] {
        rent.outlast_transfers();
        rent.pay_at(&api, journal, 0, "");
        assert_eq!(rent.paid(), 1);
    }
}

#[test]
fn a_search_waits_for_a_node_that_is_busy() {
    let (rent, searches) = (Rent::with(64, ""), AtomicUsize::new(0));
    rent.command("j", &rent.api);
    rent.outlast_transfers();
    let busy = proxy(&rent.without_excerpts(), move |request| {
        problem(429, "busy")
            .filter(|_| request.contains("transfers=true") && searches.fetch_add(1, Ordering::Relaxed) < 10)
    });
    rent.pay_at(&busy, "j", 0, "");
    assert_eq!(rent.paid(), 1);
}

#[test]
fn a_payout_goes_on_while_each_period_pays_some_line() {
    let rent = Rent::with(64, "");
    rent.write_lines(4);
    let (folder, proxy, mut periods) = (&rent.chain.folder, Withholder::before(&rent.api), HashSet::new());
    let mut run = folder.spawn(&rent.command("j", &proxy.address), "log");
    eventually("the run ends", || {
        for batch in proxy.held.try_iter() {
            let first = batch.split_inclusive('\n').next().unwrap();
            if periods.insert(serde_json::from_str::<Transfer>(first).unwrap().payment.expires) {
                rent.deliver(first);
            }
        }
        run.0.try_wait().unwrap().is_some()
    });
    assert!(run.0.wait().unwrap().success(), "{}", folder.read("log"));
    assert_eq!(rent.paid(), 4);
}

#[test]
fn a_payout_of_many_lines_is_resumed_over_a_link_that_is_slower_than_the_chain() {
    let rent = Rent::with(32, "");
    rent.write_lines(40);
    let (slow, _) = (rent.slow_proxy(&rent.api), rent.command("j", &rent.api));
    rent.outlast_transfers();
    rent.pay_at(&slow, "j", 0, "");
    assert_eq!(rent.paid(), 40);
}

#[test]
fn many_lines_are_paid_once_in_later_periods_where_no_node_gives_whole_blocks() {
    let rent = Rent::with(64, "");
    rent.write_lines(40);
    let (api, _) = (without_blocks(&rent), rent.command("j", &rent.api));
    for journal in ["j", "lost"] {
        rent.outlast_transfers();
        rent.pay_at(&api, journal, 0, "");
        assert_eq!(rent.paid(), 40);
    }
}
