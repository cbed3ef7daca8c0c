//! The way in for a fuzzer.

use tidewater_chain::Currency;

use super::{Kind, Row, addresses, parse, write};

/// Reads `text` as every kind of table, and says whether any took it.
pub fn fuzz(text: &str, currency: Option<Currency>) -> bool {
    let least_rows = text.split(['\r', '\n']).filter(|line| line.starts_with("tide1")).count();
    let payments = |rows: &[Row]| Vec::from_iter(rows.iter().map(|it| (it.payee(), it.amount, it.reference)));
    let mut counts = Vec::from_iter(addresses::parse(text).map(|(addresses, _)| addresses.len()));
    for (rows, _) in [Kind::Balances, Kind::Payments].into_iter().flat_map(|it| parse(text, it, currency)) {
        let (again, _) = parse(&write(&rows), Kind::Payments, currency).expect("a copy can be read");
        assert_eq!(payments(&again), payments(&rows));
        counts.push(rows.len());
    }
    assert!(counts.iter().all(|&count| count >= least_rows), "a row is left out");
    !counts.is_empty()
}
