//! Which rules of money a genesis and a proposal may set, and amounts as people type them.

use tidewater_chain::Parameter::*;
use tidewater_chain::testing::account_key;
use tidewater_chain::{Address, Chain, Change, Genesis, Parameter, Proposal, ProposalError, parse_amount};

use crate::fixture::chain;

pub(crate) fn genesis_with(settings: &[Parameter]) -> Genesis {
    Genesis { protocol: 2, settings: settings.to_vec(), ..chain().genesis().clone() }
}

fn address(account: u64) -> Address {
    account_key(account).address()
}

fn issuer(address: Address) -> Parameter {
    Issuer(tidewater_chain::Issuer { address, consent: None })
}

fn dollars() -> tidewater_chain::Currency {
    tidewater_chain::Currency::new("USD", 2).unwrap()
}

/// The first case sets everything.
pub(crate) fn genesis_cases() -> Vec<(&'static str, Vec<Parameter>, bool)> {
    let (bank, till, nobody) = (|| issuer(address(20)), || FeeAccount(address(21)), Address([0; 32]));
    let (supply, cap) = (|| MaxSupply(u64::MAX), || MaxAccounts(16));
    vec![
        ("everything", vec![Fee(2), till(), MaxFee(10), bank(), supply(), cap(), Currency(dollars())], true),
        ("a promise of no fee", vec![MaxFee(0)], true),
        ("a fee with no most fee", vec![Fee(1), till()], false),
        ("a fee above the most", vec![Fee(3), till(), MaxFee(2)], false),
        ("a fee with no account", vec![Fee(1), MaxFee(2)], false),
        ("a fee account of small order", vec![FeeAccount(nobody)], false),
        ("an issuer of small order", vec![issuer(nobody), supply(), cap()], false),
        ("an issuer with no most supply", vec![bank(), cap()], false),
        ("an issuer with no cap on accounts", vec![bank(), supply()], false),
        ("an issuer that gets the fees", vec![FeeAccount(address(20)), bank(), supply(), cap()], false),
        ("a cap below the opening accounts", vec![MaxAccounts(15)], false),
        ("too high a cap", vec![MaxAccounts((1 << 30) + 1)], false),
        ("one setting twice", vec![cap(), cap()], false),
        ("a second least balance", vec![cap(), LeastBalance(1)], false),
    ]
}

/// Each follows the genesis that sets everything.
pub(crate) fn proposal_cases() -> Vec<(&'static str, Proposal, bool)> {
    let id = genesis_with(&genesis_cases()[0].1).chain_id();
    let of = |settings: &[Parameter]| Proposal {
        previous: id,
        expires: 9,
        changes: settings.iter().cloned().map(Change::Set).collect(),
    };
    let consent = |account, previous| {
        Issuer(tidewater_chain::Issuer::consenting(&id, &previous, &account_key(account)))
    };
    vec![
        (
            "all that can change",
            of(&[
                Fee(10),
                FeeAccount(address(0)),
                consent(21, id),
                MaxSupply(0),
                LeastBalance(1),
                MaxAccounts(1),
            ]),
            true,
        ),
        ("a fee above the most", of(&[Fee(11)]), false),
        ("another most fee", of(&[MaxFee(11)]), false),
        ("the currency again", of(&[Currency(dollars())]), false),
        ("a higher least balance", of(&[LeastBalance(2)]), false),
        ("no least balance", of(&[LeastBalance(0)]), false),
        ("an issuer that has not consented", of(&[issuer(address(1))]), false),
        ("a consent for another epoch", of(&[consent(1, chain().id())]), false),
        ("the issuer again", of(&[consent(20, id)]), false),
        ("fees to a former issuer", of(&[consent(1, id), FeeAccount(address(20))]), false),
    ]
}

/// In dollars with two decimals.
pub(crate) const AMOUNTS: [(&str, Option<u64>); 16] = [
    ("250", Some(250)),
    ("12.50 USD", Some(1250)),
    ("0.05usd", Some(5)),
    ("12 USD", Some(1200)),
    ("184467440737095516.15 USD", Some(u64::MAX)),
    ("184467440737095516.16 USD", None),
    ("18446744073709551616", None),
    ("12.50", None),
    ("12.5 USD", None),
    ("1.000 USD", None),
    ("1,000 USD", None),
    ("12.50 EUR", None),
    ("-1 USD", None),
    (".50 USD", None),
    ("USD", None),
    ("", None),
];

#[test]
fn only_rules_of_money_that_hold_together_are_set() {
    for (name, settings, is_valid) in genesis_cases() {
        assert_eq!(Chain::reopen(genesis_with(&settings)).is_ok(), is_valid, "{name}");
        assert!(Chain::reopen(Genesis { protocol: 1, ..genesis_with(&settings) }).is_err(), "{name}");
        assert_ne!(genesis_with(&settings).chain_id(), genesis_with(&[]).chain_id());
    }
    let chain = Chain::reopen(genesis_with(&genesis_cases()[0].1)).unwrap();
    for (name, proposal, is_valid) in proposal_cases() {
        let outcome = proposal.preview(&chain);
        assert!(
            if is_valid { outcome.is_ok() } else { matches!(outcome, Err(ProposalError::Money(_))) },
            "{name}"
        );
    }
}

#[test]
fn a_cap_on_accounts_frees_the_least_balance_from_the_supply() {
    for (settings, is_valid) in [(&[][..], false), (&[MaxAccounts(1000)], true)] {
        let mut genesis = genesis_with(settings);
        genesis.accounts.supply = u64::MAX;
        assert_eq!(Chain::reopen(genesis).is_ok(), is_valid);
    }
}

#[test]
fn an_amount_has_one_meaning_or_is_refused() {
    for (text, units) in AMOUNTS {
        assert_eq!(parse_amount(text, Some(dollars())).ok(), units, "{text}");
        assert_eq!(parse_amount(text, None).ok(), text.parse().ok(), "{text}");
        let shown = units.map(|units| dollars().format(units.into()));
        assert_eq!(shown.and_then(|text| parse_amount(&text, Some(dollars())).ok()), units);
    }
}
