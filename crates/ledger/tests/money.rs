//! Fees, the issuer and the cap on accounts, against a plain model in numbers that cannot overflow.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewater_chain::testing::{TestChain, account_key};
use tidewater_chain::{
    Accounts, Address, Allocation, Batch, Block, Chain, Change, Header, Issuer, Money, Parameter, Payment,
    Reference, Signature, Transfer, TransferId,
};
use tidewater_ledger::{Draft, Ledger, Rejection};

const LEAST: u64 = 10;

#[derive(Clone)]
struct Model {
    balances: BTreeMap<Address, i128>,
    /// Only minting and burning touch it.
    supply: i128,
    fees: i128,
}

impl Model {
    fn count(&self) -> usize {
        self.balances.values().filter(|&&it| it > 0).count()
    }

    fn after(&self, money: &Money, payment: &Payment) -> Result<Self, Rejection> {
        let (mut next, amount, parties) =
            (self.clone(), i128::from(payment.amount), [payment.sender, payment.receiver]);
        let [mints, burns] = parties.map(|it| Some(it) == money.issuer);
        if !mints {
            *next.balances.get_mut(&payment.sender).unwrap() -= amount + i128::from(money.fee);
            next.fees += i128::from(money.fee);
        }
        let is_short = next.balances[&payment.sender] < 0;
        *next.balances.get_mut(&payment.receiver).unwrap() += if burns { 0 } else { amount };
        next.supply += amount * (i128::from(mints) - i128::from(burns));
        let is_dust = |it: &Address| {
            ![money.issuer, money.fee_account].contains(&Some(*it))
                && (1..money.least_balance.into()).contains(&next.balances[it])
        };
        let most = self.count().max(money.max_accounts.unwrap() as usize);
        let faults = [
            (parties.iter().any(|it| money.former_issuers.contains(it)), Rejection::FormerIssuer),
            (mints && burns, Rejection::IssuerToItself),
            (mints && next.supply > money.max_supply.unwrap().into(), Rejection::AboveMaxSupply),
            (is_short, Rejection::InsufficientFunds),
            (parties.iter().any(is_dust), Rejection::BelowLeastBalance),
            (next.count() > most && Some(payment.receiver) != money.fee_account, Rejection::TooManyAccounts),
        ];
        faults.into_iter().find(|it| it.0).map_or(Ok(next), |it| Err(it.1))
    }
}

/// Three epochs of twenty blocks. The first six `addresses` are funded, perhaps with nearly all that fits 64 bits.
fn draw_chain(addresses: &[Address], rng: &mut SmallRng) -> TestChain {
    let balance = *[30, u64::MAX / 6].choose(rng).unwrap();
    let allocations = Vec::from_iter(addresses[..6].iter().map(|&address| Allocation { address, balance }));
    let mut rules = |epoch: usize| {
        vec![
            Parameter::Fee(*[0, 1, 3, LEAST, balance / 2, u64::MAX].choose(rng).unwrap()),
            Parameter::FeeAccount(addresses[[7, 0, 8][epoch]]),
            Parameter::MaxSupply(*[0, 200, u64::MAX].choose(rng).unwrap()),
            Parameter::MaxAccounts(rng.random_range(6 - epoch as u32..9)),
        ]
    };
    let mut genesis = TestChain::new(&[1]).chain.genesis().clone();
    (genesis.protocol, genesis.parameters.replay_window, genesis.parameters.least_balance) = (2, 4, LEAST);
    genesis.accounts = Accounts::of(allocations.iter().copied()).unwrap();
    let issuer = Parameter::Issuer(Issuer { address: addresses[9], consent: None });
    genesis.settings = [rules(0), vec![Parameter::MaxFee(u64::MAX), issuer]].concat();
    let test = TestChain { chain: Chain::reopen(genesis).unwrap().into(), allocations };
    // The first fee account becomes the issuer, with whatever it holds.
    let issuer = Parameter::Issuer(Issuer::consenting(&test.chain.id(), &test.chain.id(), &account_key(7)));
    for (epoch, more) in [(1, issuer), (2, Parameter::LeastBalance(2))] {
        test.change(rules(epoch).into_iter().chain([more]).map(Change::Set).collect());
    }
    test
}

#[test]
fn money_is_conserved_and_nothing_overflows_across_changes_of_the_rules() {
    let (addresses, mut seen) =
        (Vec::from_iter((0..10).map(|it| account_key(it).address())), BTreeMap::new());
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let TestChain { chain, allocations } = draw_chain(&addresses, rng);
        let open = || Ledger::genesis(&chain, allocations.iter().copied(), seed).unwrap();
        let mut ledger = open();
        let balances = addresses.iter().map(|it| (*it, ledger.balance(it).into())).collect();
        let mut model = Model { balances, supply: chain.genesis().accounts.supply.into(), fees: 0 };
        let (mut parent, mut unfinal, mut follower) = (Header::GENESIS, Vec::new(), open());
        for height in 1..=60 {
            let (money, mut batch) = (chain.money_at(height), Batch::default());
            let mut draft = ledger.begin(parent.id(&chain.id())).unwrap();
            for _ in 0..rng.random_range(0..12) {
                let [sender, receiver] = [(); 2].map(|()| *addresses.choose(rng).unwrap());
                let all = (model.balances[&sender] as u64).wrapping_sub(money.fee);
                let room = money.max_supply.unwrap().wrapping_sub(model.supply as u64);
                let edge =
                    *[1, LEAST, all, all, all.wrapping_sub(LEAST), room, u64::MAX].choose(rng).unwrap();
                let amount = edge.saturating_add_signed(*[-1, 0, 0, 1].choose(rng).unwrap()).max(1);
                let payment =
                    Payment { sender, receiver, amount, reference: Reference(rng.random()), expires: height };
                let transfer = Transfer { payment, signature: Signature([0; 64]) };
                let sweeps_to_new = Some(sender) == money.fee_account && model.balances[&receiver] == 0;
                let (id, expected) =
                    (transfer.id(&chain.id()), model.after(money, &payment).map(|it| model = it));
                assert_eq!(ledger.apply(&mut draft, &id, &payment), expected, "seed {seed}, {payment:?}");
                if unfinal.is_empty() && batch.ids().is_empty() {
                    let is_over =
                        model.balances[&receiver] > 0 && model.count() > money.max_accounts.unwrap() as usize;
                    let admitted =
                        if sweeps_to_new && is_over { Err(Rejection::TooManyAccounts) } else { expected };
                    assert_eq!(ledger.check_funds(&payment, (0, 0)), admitted, "seed {seed}, {payment:?}");
                }
                *seen.entry(format!("{expected:?}")).or_insert(0) += 1;
                expected.iter().for_each(|()| batch.push(id, transfer));
            }
            *model.balances.get_mut(&money.fee_account.unwrap()).unwrap() += std::mem::take(&mut model.fees);
            assert_eq!(model.balances.values().sum::<i128>(), model.supply, "seed {seed}");
            let block = Block::seal(&chain.id(), height, &parent, 1, (&batch).into());
            ledger.insert(draft, &block);
            parent = *block.header();
            unfinal.push(block);
            if rng.random_ratio(1, 2) {
                for block in unfinal.drain(..) {
                    ledger.finalize(&block).and_then(|()| follower.finalize(&block)).unwrap();
                }
                let (opened, balances, recent) = follower.snapshot().read();
                follower = open()
                    .restore(parent, &Vec::from_iter(opened), &Vec::from_iter(balances), &recent)
                    .unwrap();
                for it in [&ledger, &follower] {
                    assert_eq!(
                        (it.supply().into(), it.account_count()),
                        (model.supply, model.count()),
                        "seed {seed}"
                    );
                    assert!(
                        addresses.iter().all(|at| model.balances[at] == it.balance(at).into()),
                        "seed {seed}"
                    );
                }
            }
        }
    }
    assert!(seen.len() == 7 && seen.values().all(|&count| count > 50), "{seen:?}");
}

#[test]
fn a_sender_must_cover_the_fees_of_all_that_it_has_pending() {
    let test = TestChain::new(&[1]);
    let mut genesis = test.chain.genesis().clone();
    genesis.protocol = 2;
    genesis.settings =
        vec![Parameter::Fee(7), Parameter::MaxFee(7), Parameter::FeeAccount(account_key(20).address())];
    let ledger = Ledger::genesis(&Chain::reopen(genesis).unwrap(), test.allocations.clone(), 0).unwrap();
    let payment = test.transfer(0, 1, test.allocations[0].balance - 100 - 3 * 7, 0, 9).payment;
    assert_eq!(ledger.check_funds(&payment, (2, 100)), Ok(()));
    assert_eq!(ledger.check_funds(&payment, (3, 100)), Err(Rejection::InsufficientFunds));
}

/// A ledger with the cap's accounts, less `room`, and the fee account; and a transfer of all that holds to a new address.
fn sweep(protocol: u16, room: u32) -> (Ledger, Draft, TransferId, Payment) {
    let test = TestChain::new(&[1]);
    let (mut genesis, fees) = (test.chain.genesis().clone(), 5000);
    genesis.protocol = protocol;
    let cap = test.allocations.len() as u32 + room;
    genesis.settings = vec![Parameter::FeeAccount(account_key(fees).address()), Parameter::MaxAccounts(cap)];
    let chain = Chain::reopen(genesis).unwrap();
    let mut ledger = Ledger::genesis(&chain, test.allocations.clone(), 0).unwrap();
    let paid = Batch::new(&chain.id(), vec![test.transfer(0, fees, 100, 0, 9)]);
    let block = Block::seal(&chain.id(), 1, &Header::GENESIS, 1, (&paid).into());
    ledger.finalize(&block).unwrap();
    let (draft, all) = (ledger.begin(block.id()).unwrap(), test.transfer(fees, fees + 1, 100, 0, 9));
    (ledger, draft, all.id(&chain.id()), all.payment)
}

#[test]
fn admission_and_leaders_do_not_let_the_fee_account_pass_its_place_beyond_the_cap_on() {
    for (room, expected) in [(0, Err(Rejection::TooManyAccounts)), (1, Ok(()))] {
        let (ledger, mut draft, id, payment) = sweep(2, room);
        assert_eq!(ledger.check_funds(&payment, (0, 0)), expected);
        assert_eq!(ledger.apply(&mut draft.clone().into_trial(), &id, &payment), expected);
        assert_eq!(
            ledger.apply(&mut draft, &id, &payment),
            Ok(()),
            "a block of protocol 2 is no longer valid"
        );
    }
}

#[test]
fn a_block_of_protocol_3_that_sweeps_the_fee_account_past_the_cap_is_invalid() {
    for (room, expected) in [(0, Err(Rejection::TooManyAccounts)), (1, Ok(()))] {
        let (ledger, mut draft, id, payment) = sweep(3, room);
        assert_eq!(ledger.apply(&mut draft, &id, &payment), expected);
    }
}

#[test]
fn a_sweep_past_the_cap_is_valid_up_to_the_boundary_of_an_upgrade_and_invalid_after_it() {
    let mut test = TestChain::new(&[1]);
    let (mut genesis, fees) = (test.chain.genesis().clone(), 5000);
    let cap = Parameter::MaxAccounts(test.allocations.len() as u32);
    (genesis.protocol, genesis.parameters.replay_window) = (2, 4);
    genesis.settings = vec![Parameter::FeeAccount(account_key(fees).address()), cap];
    test.chain = Chain::reopen(genesis).unwrap().into();
    let first_height = test.change(vec![tidewater_chain::Change::Set(Parameter::Protocol(3))]).first_height;
    let (id, mut ledger) =
        (test.chain.id(), Ledger::genesis(&test.chain, test.allocations.clone(), 0).unwrap());
    for height in 1..=first_height {
        let block =
            |transfers| Block::seal(&id, height, ledger.tip(), 1, (&Batch::new(&id, transfers)).into());
        let sweep =
            [(0, fees), (fees, fees + height)].map(|(from, to)| test.transfer(from, to, 100, 0, height));
        if height == first_height {
            assert_eq!(ledger.finalize(&block(sweep.into())), Err(Rejection::TooManyAccounts));
        } else {
            let transfers = if height + 1 == first_height { sweep.into() } else { Vec::new() };
            ledger.finalize(&block(transfers)).unwrap();
        }
    }
    assert_eq!(ledger.account_count(), test.allocations.len() + 1);
}

#[test]
fn no_ledger_opens_on_a_protocol_that_only_a_reader_can_follow() {
    let test = TestChain::new(&[1]);
    let mut genesis = test.chain.genesis().clone();
    (genesis.protocol, genesis.settings) = (u16::MAX, vec![Parameter::Proofs(3)]);
    let opened = Ledger::genesis(&Chain::reopen(genesis).unwrap(), test.allocations.clone(), 0);
    assert_eq!(opened.err(), Some(tidewater_ledger::OpeningError::NewProtocol));
}
