//! The guardian's orders, and nonces. `UPDATE_VECTORS=1` rewrites `docs/guardian-vectors.json`, which the other clients and the checker pass.

use serde_json::{Value, json};
use tidewater_chain::testing::{TestChain, account_key};
use tidewater_chain::{
    Address, Batch, Block, Chain, Change, Genesis, GuardianOrder, Hash, Header, Height, Issuer, MAX_FROZEN,
    NONCES, Parameter, Payment, Transfer,
};
use tidewater_ledger::{Ledger, Rejection};

use GuardianOrder::{Freeze, Thaw};

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guardian-vectors.json");

/// None of them holds money at the genesis.
const GUARDIAN: u64 = 100;
const ISSUER: u64 = 101;
const THIEF: u64 = 102;
const SHOP: u64 = 103;

fn address(account: u64) -> Address {
    account_key(account).address()
}

fn genesis(protocol: u16, guardian: Address) -> Genesis {
    let settings = vec![
        Parameter::Issuer(Issuer { address: address(ISSUER), consent: None }),
        Parameter::MaxSupply(u64::MAX),
        Parameter::MaxAccounts(1000),
        Parameter::Guardian(guardian),
    ];
    let mut genesis = Genesis { protocol, settings, ..TestChain::new(&[1]).chain.genesis().clone() };
    genesis.parameters.replay_window = 256;
    genesis
}

struct World {
    test: TestChain,
    ledger: Ledger,
}

impl World {
    fn new() -> Self {
        Self::of(genesis(3, address(GUARDIAN)))
    }

    fn of(genesis: Genesis) -> Self {
        let test = TestChain { chain: Chain::reopen(genesis).unwrap().into(), ..TestChain::new(&[1]) };
        Self { ledger: Ledger::genesis(&test.chain, test.allocations.clone(), 0).unwrap(), test }
    }

    fn order(&self, sender: u64, order: GuardianOrder, account: u64, filler: u8) -> Transfer {
        let plain = self.test.transfer(sender, account, 0, 0, self.ledger.tip().height + 3).payment;
        self.sign(sender, Payment { reference: order.reference([filler; 16]), ..plain })
    }

    fn sign(&self, sender: u64, payment: Payment) -> Transfer {
        account_key(sender).sign(&self.test.chain.id(), payment)
    }

    fn block(&self, parent: &Header, slot: u64, transfers: &[Transfer]) -> Block {
        let id = self.test.chain.id();
        Block::seal(&id, slot, parent, 1, (&Batch::new(&id, transfers.to_vec())).into())
    }

    fn finalize(&mut self, transfers: &[Transfer]) -> Result<(), Rejection> {
        let tip = *self.ledger.tip();
        self.ledger.finalize(&self.block(&tip, tip.slot + 1, transfers))
    }

    fn insert(&mut self, block: &Block) -> Result<(), Rejection> {
        let (mut draft, body) = (self.ledger.begin(block.header().parent).unwrap(), block.body());
        self.ledger.apply_all(&mut draft, body.ids(), body.transfers(), [])?;
        self.ledger.insert(draft, block);
        Ok(())
    }
}

#[test]
fn each_step_of_the_vectors_has_its_outcome() {
    let mut world = World::new();
    let order = |sender, order, account, filler| world.order(sender, order, account, filler);
    let pay = |sender, receiver, amount| world.test.transfer(sender, receiver, amount, 7, 150);
    let with_nonce = |nonce| world.sign(SHOP, pay(SHOP, THIEF, 1).payment.with_nonce(nonce).unwrap());
    let blocks = [
        vec![
            (pay(ISSUER, THIEF, 500), None),
            (pay(ISSUER, SHOP, 500), None),
            (pay(SHOP, THIEF, 1), None),
            (with_nonce(0), None),
            (with_nonce(NONCES - 1), None),
            (order(THIEF, Freeze, SHOP, 0), Some("NotGuardian")),
            (pay(GUARDIAN, THIEF, 0), Some("ZeroAmount")),
            (pay(GUARDIAN, SHOP, 1), Some("InsufficientFunds")),
            (order(GUARDIAN, Freeze, THIEF, 1), None),
            (pay(THIEF, SHOP, 2), Some("SenderFrozen")),
            (pay(SHOP, THIEF, 2), Some("ReceiverFrozen")),
            (pay(ISSUER, THIEF, 2), Some("ReceiverFrozen")),
            (order(GUARDIAN, Freeze, ISSUER, 2), None),
            (pay(ISSUER, SHOP, 2), Some("SenderFrozen")),
            (pay(SHOP, ISSUER, 2), Some("ReceiverFrozen")),
        ],
        vec![
            (order(THIEF, Thaw { as_of: 1 }, THIEF, 3), Some("NotGuardian")),
            (order(GUARDIAN, Thaw { as_of: 0 }, THIEF, 4), Some("FrozenSince")),
            (order(GUARDIAN, Thaw { as_of: 2 }, THIEF, 5), Some("TooEarly")),
            (order(GUARDIAN, Thaw { as_of: 1 }, ISSUER, 6), None),
            (pay(ISSUER, SHOP, 2), None),
            // To freeze a frozen account voids the thaws that are under way.
            (order(GUARDIAN, Freeze, THIEF, 7), None),
            (order(GUARDIAN, Thaw { as_of: 1 }, THIEF, 8), Some("FrozenSince")),
        ],
        vec![
            (order(GUARDIAN, Thaw { as_of: 2 }, THIEF, 9), None),
            (order(GUARDIAN, Thaw { as_of: 2 }, SHOP, 10), None),
            (pay(THIEF, SHOP, 2), None),
            (order(GUARDIAN, Freeze, GUARDIAN, 11), None),
            (order(GUARDIAN, Freeze, SHOP, 12), None),
        ],
    ];
    let (chain_id, mut steps) = (world.test.chain.id(), Vec::new());
    for (height, tries) in (1..).zip(blocks) {
        let mut draft = world.ledger.begin(world.ledger.tip().id(&chain_id)).unwrap();
        for (transfer, refusal) in &tries {
            let (id, payment) = (transfer.id(&chain_id), transfer.payment);
            let outcome = world.ledger.apply(&mut draft, &id, &payment).err().map(|it| format!("{it:?}"));
            assert_eq!(outcome.as_deref(), *refusal, "step {}", steps.len());
            assert_eq!(serde_json::from_value::<Transfer>(json!(transfer)).unwrap(), *transfer);
            let bytes = String::from_iter(transfer.to_bytes().map(|it| format!("{it:02x}")));
            let order = payment.guardian_order().map(GuardianOrder::name);
            steps.push(json!({ "height": height, "transfer": transfer, "bytes": bytes, "id": id, "order": order, "refusal": refusal }));
        }
        world.finalize(&Vec::from_iter(tries.iter().filter(|it| it.1.is_none()).map(|it| it.0))).unwrap();
    }
    assert_eq!([THIEF, SHOP, GUARDIAN].map(|it| world.ledger.balance(&address(it))), [501, 501, 0]);

    let [guardian_key, issuer_key] = [GUARDIAN, ISSUER].map(|it| Hash(address(it).0));
    let head = json!({ "genesis": world.test.chain.genesis(), "chain_id": chain_id, "guardian_key": guardian_key, "issuer_key": issuer_key });
    let lines = Vec::from_iter(steps.iter().map(Value::to_string)).join(",\n");
    let text = format!("{},\"steps\":[\n{lines}\n]}}\n", head.to_string().strip_suffix('}').unwrap());
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(VECTORS, &text).unwrap();
    }
    let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
    assert!(parse(&std::fs::read_to_string(VECTORS).unwrap()) == parse(&text), "the format has changed");
}

#[test]
fn a_freeze_holds_only_on_its_own_fork() {
    for winner in [0, 1] {
        let mut world = World::new();
        let forks = [(1, vec![world.order(GUARDIAN, Freeze, 0, 0)]), (2, Vec::new())];
        let forks = forks.map(|(slot, transfers)| world.block(&Header::GENESIS, slot, &transfers));
        let pay = world.test.transfer(0, 1, 5, 0, 9);
        for (fork, expected) in forks.iter().zip([Err(Rejection::SenderFrozen), Ok(())]) {
            world.insert(fork).unwrap();
            assert_eq!(world.insert(&world.block(fork.header(), 3, &[pay])), expected);
        }
        assert_eq!(world.ledger.check_funds(&pay.payment, (0, 0)), Ok(()), "neither is final");
        let before = world.ledger.snapshot();
        world.ledger.finalize(&forks[winner]).unwrap();
        let expected = if winner == 0 { Err(Rejection::SenderFrozen) } else { Ok(()) };
        assert_eq!(
            (world.ledger.check_funds(&pay.payment, (0, 0)), world.finalize(&[pay])),
            (expected, expected)
        );
        assert_eq!(before.freezes().list(), []);
    }
}

#[test]
fn a_thaw_that_is_replayed_does_not_undo_a_later_freeze() {
    let mut world = World::new();
    world.finalize(&[world.order(GUARDIAN, Freeze, 0, 0)]).unwrap();
    let thaw = world.order(GUARDIAN, Thaw { as_of: 1 }, 0, 0);
    world.finalize(&[thaw, world.order(GUARDIAN, Freeze, 0, 1)]).unwrap();
    assert_eq!(world.finalize(&[thaw]), Err(Rejection::Replay));
    assert!(world.ledger.is_frozen(&address(0)));
}

#[test]
fn an_order_costs_no_fee_and_a_frozen_fee_account_is_still_credited() {
    let mut genesis = genesis(3, address(GUARDIAN));
    genesis.settings.extend([Parameter::Fee(7), Parameter::MaxFee(7), Parameter::FeeAccount(address(SHOP))]);
    let mut world = World::of(genesis);
    world.finalize(&[world.order(GUARDIAN, Freeze, SHOP, 0), world.test.transfer(0, 1, 5, 0, 9)]).unwrap();
    assert_eq!(world.ledger.balance(&address(SHOP)), 7);
}

#[test]
fn the_issuer_can_be_frozen_when_no_other_account_can() {
    let mut world = World::new();
    let others = (0..MAX_FROZEN - 1).map(|it| (Address(Hash::of(&[&it.to_le_bytes()]).0), 0));
    world.ledger = world.ledger.with_freezes(others.collect());
    let outcomes = [0, 1, 0, ISSUER].map(|it| world.finalize(&[world.order(GUARDIAN, Freeze, it, 0)]));
    assert_eq!(outcomes, [Ok(()), Err(Rejection::TooManyFrozen), Ok(()), Ok(())]);
}

#[test]
fn a_guardian_needs_protocol_3_and_a_key_that_cannot_mint() {
    let refusal = |protocol, guardian| Chain::reopen(genesis(protocol, guardian)).unwrap_err().to_string();
    assert!(refusal(2, address(GUARDIAN)).contains("protocol 3"));
    assert!(refusal(3, address(ISSUER)).contains("cannot be the issuer"));
    assert!(refusal(3, Address([0; 32])).contains("anyone could sign"));
    let old = TestChain::with_protocol(&[1], 2);
    let changes = [Parameter::Protocol(3), Parameter::Guardian(address(GUARDIAN))].map(Change::Set);
    assert!(old.propose(changes.into()).preview(&old.chain).unwrap_err().to_string().contains("protocol 3"));
}

/// Finalizes empty blocks up to the one before `height`.
fn skip_to(world: &mut World, height: Height) {
    while world.ledger.tip().height + 1 < height {
        world.finalize(&[]).unwrap();
    }
}

#[test]
fn a_new_guardian_takes_over_at_the_boundary_and_finds_the_freezes() {
    let mut world = World::new();
    let first = world.test.change(vec![Change::Set(Parameter::Guardian(address(SHOP)))]).first_height;
    skip_to(&mut world, first - 1);
    assert_eq!(world.finalize(&[world.order(SHOP, Freeze, 0, 0)]), Err(Rejection::NotGuardian));
    world.finalize(&[world.order(GUARDIAN, Freeze, 0, 0)]).unwrap();
    let thaws = [GUARDIAN, SHOP].map(|it| world.order(it, Thaw { as_of: first - 1 }, 0, 0));
    assert!(world.ledger.is_frozen(&address(0)));
    assert_eq!(thaws.map(|it| world.finalize(&[it])), [Err(Rejection::NotGuardian), Ok(())]);
    assert!(!world.ledger.is_frozen(&address(0)));
}

#[test]
fn a_nonce_is_too_early_until_protocol_3_and_then_is_paid_once_until_its_last_height() {
    let mut world = World::of(TestChain::with_protocol(&[1], 2).chain.genesis().clone());
    let first = world.test.change(vec![Change::Set(Parameter::Protocol(3))]).first_height;
    skip_to(&mut world, first - 1);
    let plain = world.test.transfer(0, 1, 5, 0, first + 1).payment;
    let [one, other, late] = [1, 2, 3].map(|nonce| world.sign(0, plain.with_nonce(nonce).unwrap()));
    assert!(world.ledger.is_too_early(&one.payment));
    assert_eq!(world.finalize(&[one]), Err(Rejection::TooEarly));
    world.finalize(&[]).unwrap();
    assert!(!world.ledger.is_too_early(&one.payment));
    assert_eq!(
        [one, one, other, late].map(|it| world.finalize(&[it])),
        [Ok(()), Err(Rejection::Replay), Ok(()), Err(Rejection::Expired)]
    );
}

#[test]
fn a_nonce_that_does_not_fit_is_refused() {
    let plain = json!(TestChain::new(&[1]).transfer(0, 1, 5, 0, 9).payment);
    assert_eq!(plain.get("nonce"), None);
    for (expires, nonce) in [(9, NONCES), (1 << 36, 0), ((1u64 << 63) + 9, 0)] {
        let mut spelt = plain.clone();
        (spelt["expires"], spelt["nonce"]) = (expires.into(), nonce.into());
        assert!(serde_json::from_value::<Payment>(spelt).unwrap_err().to_string().contains("2^27"));
    }
}
