//! What an epoch sets besides its committee.

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{Account, Address, Hash, Hex, Money, ed25519_holds, list, message};

/// The latest protocol whose blocks can be replayed here, and the latest version of proofs.
pub(crate) const PROTOCOL: u16 = 3;

/// A value for one parameter, in a genesis or a proposal.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Setting {
    Protocol(u16),
    BlockTransfers(u32),
    Fee(Money),
    FeeAccount(Account),
    MaxFee(Money),
    Issuer { address: Account, consent: Option<Hex<64>> },
    MaxSupply(Money),
    LeastBalance(Money),
    MaxAccounts(u32),
    Currency { code: String, decimals: u8 },
    Proofs(u16),
    Extension { name: String, value: String },
    SlotMs(u32),
    Guardian(Account),
}

impl Setting {
    pub(super) fn bytes(&self) -> Vec<u8> {
        let tagged = |tag: u8, content: &[u8]| [&[tag], content].concat();
        match self {
            Setting::Protocol(version) => tagged(0, &version.to_le_bytes()),
            Setting::BlockTransfers(limit) => tagged(1, &limit.to_le_bytes()),
            Setting::Fee(fee) => tagged(2, &fee.0.to_le_bytes()),
            Setting::FeeAccount(account) => tagged(3, &account.0),
            Setting::MaxFee(fee) => tagged(4, &fee.0.to_le_bytes()),
            Setting::Issuer { address, consent } => {
                [tagged(5, &address.0), consent.map_or(vec![0], |it| tagged(1, &it.0))].concat()
            }
            Setting::MaxSupply(supply) => tagged(6, &supply.0.to_le_bytes()),
            Setting::LeastBalance(least) => tagged(7, &least.0.to_le_bytes()),
            Setting::MaxAccounts(limit) => tagged(8, &limit.to_le_bytes()),
            Setting::Currency { code, decimals } => {
                tagged(9, &Vec::from_iter(code.bytes().chain([0; 8]).take(8).chain([*decimals])))
            }
            Setting::Proofs(version) => tagged(10, &version.to_le_bytes()),
            Setting::SlotMs(slot_ms) => tagged(12, &slot_ms.to_le_bytes()),
            Setting::Guardian(account) => tagged(13, &account.0),
            Setting::Extension { name, value } => {
                tagged(11, &[name, value].map(|it| list(it.len(), it.as_bytes())).concat())
            }
        }
    }

    /// Its tag, and its name if it is an extension.
    pub(super) fn subject(&self) -> Vec<u8> {
        let name = if let Setting::Extension { name, .. } = self { name.as_bytes() } else { &[] };
        [&self.bytes()[..1], name].concat()
    }
}

#[derive(Clone, Default)]
pub(crate) struct Parameters {
    pub protocol: u16,
    pub block_transfers: u32,
    pub slot_ms: u64,
    /// The genesis's `slot_ms`, and its replay window in milliseconds.
    pub first: (u64, u64),
    pub least_balance: u64,
    pub fee: u64,
    pub fee_account: Option<Address>,
    pub max_fee: Option<u64>,
    pub issuer: Option<Address>,
    pub former_issuers: Vec<Address>,
    pub max_supply: Option<u64>,
    pub max_accounts: Option<u32>,
    pub guardian: Option<Address>,
    pub has_currency: bool,
}

impl Parameters {
    pub(crate) fn replay_window(&self) -> u64 {
        self.first.1 / self.slot_ms
    }

    /// Applies the settings of the genesis, or of a proposal. For that, `previous` is the chain id and the hash that it follows.
    pub(super) fn with<'a>(
        &self,
        settings: impl Iterator<Item = &'a Setting>,
        previous: Option<(&Hash, &Hash)>,
    ) -> Result<Parameters> {
        let (mut next, mut is_allowed, mut is_later) = (self.clone(), true, false);
        let (mut proofs, mut resets_currency) = (None, false);
        for setting in settings {
            match *setting {
                Setting::Protocol(version) => next.protocol = version,
                Setting::BlockTransfers(limit) => next.block_transfers = limit,
                Setting::SlotMs(slot_ms) => {
                    let (slot_ms, (first_ms, window_ms)) = (u64::from(slot_ms), self.first);
                    ensure!(previous.is_some() && self.protocol >= 3, "FixedSlot");
                    let is_near = 4 * slot_ms >= first_ms && slot_ms <= 4 * first_ms;
                    let has_window = (4 * slot_ms..=4_096 * slot_ms).contains(&window_ms);
                    ensure!((50..=60_000).contains(&slot_ms) && is_near && has_window, "SlotTime");
                    next.slot_ms = slot_ms;
                }
                Setting::Guardian(account) => {
                    ensure!(self.protocol >= 3, "Money");
                    next.guardian = Some(account.0);
                }
                Setting::Fee(fee) => next.fee = fee.0,
                Setting::FeeAccount(account) => next.fee_account = Some(account.0),
                Setting::MaxFee(fee) => is_allowed &= next.max_fee.replace(fee.0).is_none(),
                Setting::Issuer { address, consent } => {
                    next.former_issuers.extend(next.issuer.replace(address.0));
                    is_allowed &= previous.is_none_or(|(chain, previous)| {
                        consent.is_some_and(|it| {
                            ed25519_holds(address.0, it.0, &message("issuer", chain, previous))
                        })
                    });
                }
                Setting::MaxSupply(supply) => next.max_supply = Some(supply.0),
                Setting::LeastBalance(least) => next.least_balance = least.0,
                Setting::MaxAccounts(limit) => next.max_accounts = Some(limit),
                Setting::Currency { .. } => resets_currency = std::mem::replace(&mut next.has_currency, true),
                Setting::Proofs(version) => (proofs, is_later) = (Some(version), true),
                Setting::Extension { .. } => is_later = true,
            }
        }
        ensure!(next.protocol > PROTOCOL || !is_later, "UnknownParameter");
        let raised = Some(next.protocol).filter(|&it| previous.is_none() || it > self.protocol);
        ensure!(proofs.or(raised).is_none_or(|it| it <= PROTOCOL), "NewProtocol");
        ensure!(next.protocol >= if previous.is_some() { self.protocol.max(2) } else { 1 }, "OldProtocol");
        ensure!((250..=100_000).contains(&next.block_transfers), "BlockLimit");
        let is_former = |it: &Address| next.former_issuers.contains(it);
        let rules = [
            is_allowed,
            next.guardian.is_none_or(|it| Some(it) != next.issuer && !is_former(&it)),
            next.fee == 0 || next.fee_account.is_some() && Some(next.fee) <= next.max_fee,
            !next.fee_account.iter().chain(&next.issuer).any(is_former),
            next.issuer.is_none()
                || next.issuer != next.fee_account && next.max_supply.and(next.max_accounts).is_some(),
            next.least_balance == self.least_balance
                || (1..self.least_balance).contains(&next.least_balance) && next.max_accounts.is_some(),
        ];
        ensure!(!resets_currency && (next.protocol > PROTOCOL || !rules.contains(&false)), "Money");
        Ok(next)
    }
}
