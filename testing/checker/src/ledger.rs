//! The checker's own balances.

use std::fs::File;
use std::io::{BufReader, Read};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use foldhash::{HashMap, HashMapExt};
use sha2::{Digest, Sha256};

use crate::format::{Address, Epochs, Parameters, Transfer};

#[derive(Clone, Default)]
pub(crate) struct Ledger {
    /// Of the accounts that hold money.
    balances: HashMap<Address, u64>,
    pub supply: u64,
    /// What the transfers of the present block have paid so far.
    fees: u64,
    /// The height of each frozen account's latest freeze.
    frozen: HashMap<Address, u64>,
}

impl Ledger {
    /// Reads the accounts file, which must be the one that the genesis names.
    pub(crate) fn open(path: &Path, epochs: &Epochs) -> Result<Ledger> {
        let expected = &epochs.accounts;
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let wrong_file = || format!("{} is not the accounts file that the genesis names", path.display());
        ensure!(expected.count.checked_mul(40) == Some(file.metadata()?.len()), wrong_file());
        let (mut file, mut digest) = (BufReader::new(file), Sha256::new());
        let mut balances = HashMap::with_capacity(expected.count as usize);
        for _ in 0..expected.count {
            let (mut address, mut balance) = ([0; 32], [0; 8]);
            file.read_exact(&mut address)?;
            file.read_exact(&mut balance)?;
            digest = digest.chain_update(address).chain_update(balance);
            balances.insert(address, u64::from_le_bytes(balance));
        }
        let supply: u128 = balances.values().map(|balance| u128::from(*balance)).sum();
        ensure!(digest.finalize()[..] == expected.hash.0 && supply == expected.supply.0.into(), wrong_file());
        let least_balance = epochs.at(0).parameters.least_balance;
        ensure!(
            balances.values().all(|held| *held >= least_balance),
            "an opening balance is below the least"
        );
        ensure!(!balances.keys().any(is_free_for_all), "an opening account has small order");
        Ok(Ledger { balances, supply: expected.supply.0, ..Ledger::default() })
    }

    pub(crate) fn balance(&self, address: &Address) -> u64 {
        self.balances.get(address).copied().unwrap_or(0)
    }

    /// Applies a transfer of a block that may hold these `expiries`, or says which rule it breaks. Signatures and repeats are
    /// checked elsewhere, in bulk.
    pub(crate) fn apply(
        &mut self,
        transfer: &Transfer,
        expiries: &RangeInclusive<u64>,
        rules: &Parameters,
    ) -> Result<(), &'static str> {
        match transfer.expires() {
            expires if expires < *expiries.start() => Err("had expired"),
            expires if expires > *expiries.end() => Err("was not yet valid"),
            _ if transfer.has_nonce() && rules.protocol < 3 => Err("has a nonce before protocol 3"),
            _ if is_free_for_all(&transfer.receiver()) => Err("pays an address of small order"),
            _ if transfer.amount() == 0 => self.obey(transfer, *expiries.start(), rules),
            _ => self.pay(transfer, rules),
        }
    }

    fn is_frozen(&self, address: &Address) -> bool {
        self.frozen.contains_key(address)
    }

    /// Applies a transfer of nothing, in the block at `height`.
    fn obey(&mut self, transfer: &Transfer, height: u64, rules: &Parameters) -> Result<(), &'static str> {
        let (account, reference) = (transfer.receiver(), transfer.reference());
        let as_of = u64::from_le_bytes(*reference.last_chunk().expect("it has 16 bytes"));
        let is_new = !self.is_frozen(&account) && rules.issuer != Some(account);
        match [&b"freeze"[..], b"thaw"].map(|word| reference.starts_with(word)) {
            [false, false] => return Err("moves nothing"),
            _ if rules.guardian != Some(transfer.sender()) => {
                return Err("is an order, and not the guardian's");
            }
            [true, _] if is_new && self.frozen.len() >= 100_000 => {
                return Err("freezes one account too many");
            }
            [true, _] => self.frozen.insert(account, height),
            _ if as_of >= height => return Err("thaws as of a height to come"),
            _ if self.frozen.get(&account).is_some_and(|&at| at > as_of) => {
                return Err("undoes a later freeze");
            }
            _ => self.frozen.remove(&account),
        };
        Ok(())
    }

    fn pay(&mut self, transfer: &Transfer, rules: &Parameters) -> Result<(), &'static str> {
        let (amount, accounts) = (transfer.amount(), self.balances.len());
        let parties @ [sender, receiver] = [transfer.sender(), transfer.receiver()];
        let was_empty = self.balance(&receiver) == 0;
        if rules.issuer == Some(sender) {
            let supply = self.supply.checked_add(amount).filter(|supply| Some(*supply) <= rules.max_supply);
            self.supply = supply.ok_or("mints more than the supply may be")?;
        } else {
            let left = amount.checked_add(rules.fee).and_then(|cost| self.balance(&sender).checked_sub(cost));
            match left.ok_or("is not funded")? {
                0 => self.balances.remove(&sender),
                left => self.balances.insert(sender, left),
            };
            self.fees += rules.fee;
        }
        if rules.issuer == Some(receiver) {
            self.supply -= amount;
        } else {
            self.credit(receiver, amount);
        }
        let is_exempt = |party: &Address| [rules.issuer, rules.fee_account].contains(&Some(*party));
        if parties
            .iter()
            .any(|party| (1..rules.least_balance).contains(&self.balance(party)) && !is_exempt(party))
        {
            return Err("leaves an account below the least balance");
        }
        let is_over =
            rules.max_accounts.is_some_and(|most| self.balances.len() > accounts.max(most as usize));
        let is_swept_past_cap = rules.fee_account == Some(sender)
            && was_empty
            && self.balance(&receiver) > 0
            && rules.max_accounts.is_some_and(|most| self.balances.len() > most as usize);
        match () {
            _ if parties.iter().any(|party| self.is_frozen(party)) => Err("names a frozen account"),
            _ if parties.iter().any(|party| rules.former_issuers.contains(party)) => {
                Err("names a former issuer")
            }
            _ if sender == receiver && rules.issuer == Some(sender) => Err("is from the issuer to itself"),
            _ if is_over && rules.fee_account != Some(receiver) => Err("opens one account too many"),
            _ if is_swept_past_cap && rules.protocol >= 3 => Err("sweeps the fee account past the cap"),
            _ => Ok(()),
        }
    }

    /// Gives the block's fees to the fee account, and returns them.
    pub(crate) fn end_block(&mut self, rules: &Parameters) -> u64 {
        let fees = std::mem::take(&mut self.fees);
        rules.fee_account.into_iter().for_each(|account| self.credit(account, fees));
        fees
    }

    fn credit(&mut self, address: Address, amount: u64) {
        if amount > 0 {
            *self.balances.entry(address).or_default() += amount;
        }
    }
}

/// Whether this is one of the addresses of small order that docs/reference/formats.md lists.
fn is_free_for_all(address: &Address) -> bool {
    static LISTED: LazyLock<[Address; 7]> = LazyLock::new(|| {
        [
            "0000000000000000000000000000000000000000000000000000000000000000",
            "0100000000000000000000000000000000000000000000000000000000000000",
            "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
            "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
            "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
            "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
            "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        ]
        .map(|hex| const_hex::decode_to_array(hex).expect("these are constants"))
    });
    LISTED.iter().any(|listed| listed[..31] == address[..31] && listed[31] == address[31] & 0x7f)
}

#[test]
fn every_address_of_small_order_in_the_vectors_is_known() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap();
    let keys: [String; 14] = serde_json::from_value(vectors["small_order"].clone()).unwrap();
    assert!(keys.iter().all(|key| is_free_for_all(&const_hex::decode_to_array(key).unwrap())));
}

#[test]
fn the_issuer_mints_and_burns_within_the_limits() {
    let (issuer, former) = (10, 11);
    let rules = Parameters {
        fee: 1,
        issuer: Some([issuer; 32]),
        former_issuers: vec![[former; 32]],
        max_supply: Some(100),
        max_accounts: Some(2),
        ..Parameters::default()
    };
    // The supply after these transfers. Account 2 opens with all of it.
    let supply = |transfers: &[(u8, u8, u64)]| {
        let mut ledger =
            Ledger { balances: HashMap::from_iter([([2; 32], 50)]), supply: 50, ..Ledger::default() };
        for &(sender, receiver, amount) in transfers {
            let bytes = [&[sender; 32][..], &[receiver; 32], &amount.to_le_bytes(), &[0; 88]].concat();
            ledger.apply(&Transfer(bytes.try_into().unwrap()), &(0..=3), &rules)?;
        }
        Ok(ledger.supply)
    };
    assert_eq!(supply(&[(issuer, 3, 50), (2, issuer, 49), (issuer, 4, 1)]), Ok(52));
    assert_eq!(supply(&[(issuer, 3, 51)]), Err("mints more than the supply may be"));
    assert_eq!(supply(&[(2, issuer, 50)]), Err("is not funded"));
    assert_eq!(supply(&[(2, 3, 1), (2, 4, 1)]), Err("opens one account too many"));
    assert_eq!(supply(&[(2, former, 1)]), Err("names a former issuer"));
    assert_eq!(supply(&[(issuer, issuer, 1)]), Err("is from the issuer to itself"));
}

#[test]
fn from_protocol_3_the_fee_account_cannot_pass_on_its_place_beyond_the_cap() {
    let sweep = |protocol, most, receiver: u8| {
        let (fee_account, max_accounts) = (Some([3; 32]), Some(most));
        let rules = Parameters { protocol, fee_account, max_accounts, ..Parameters::default() };
        let balances = HashMap::from_iter([([2; 32], 50), ([3; 32], 1)]);
        let bytes = [&[3; 32][..], &[receiver; 32], &1u64.to_le_bytes(), &[0; 88]].concat();
        let mut ledger = Ledger { balances, supply: 51, ..Ledger::default() };
        ledger.apply(&Transfer(bytes.try_into().unwrap()), &(0..=3), &rules)
    };
    assert_eq!(sweep(3, 1, 4), Err("sweeps the fee account past the cap"));
    assert_eq!([sweep(2, 1, 4), sweep(3, 2, 4), sweep(3, 1, 2)], [Ok(()); 3]);
}

#[test]
fn orders_and_nonces_have_the_outcomes_of_the_vectors() {
    #[derive(serde::Deserialize)]
    struct Step {
        height: u64,
        transfer: Transfer,
        refusal: Option<String>,
    }
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../docs/guardian-vectors.json")).unwrap();
    let steps: Vec<Step> = serde_json::from_value(vectors["steps"].clone()).unwrap();
    let key = |name: &str| const_hex::decode_to_array(vectors[name].as_str().unwrap()).unwrap();
    let (guardian, issuer) = (Some(key("guardian_key")), Some(key("issuer_key")));
    let rules =
        Parameters { protocol: 3, guardian, issuer, max_supply: Some(u64::MAX), ..Parameters::default() };
    let mut ledger = Ledger::default();
    for (place, Step { height, transfer, refusal }) in steps.iter().enumerate() {
        let (mut trial, expiries) = (ledger.clone(), *height..=height + 255);
        assert!(transfer.is_signed(&key("chain_id")), "step {place}");
        let outcome = trial.apply(transfer, &expiries, &rules);
        assert_eq!(outcome.is_err(), refusal.is_some(), "step {place}: {outcome:?}");
        if transfer.has_nonce() {
            assert!(
                ledger
                    .clone()
                    .apply(transfer, &expiries, &Parameters { protocol: 2, ..rules.clone() })
                    .is_err()
            );
        }
        ledger = if outcome.is_ok() { trial } else { ledger };
    }
}
