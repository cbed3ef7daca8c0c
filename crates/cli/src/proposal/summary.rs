//! Says in words what a proposal changes. Strangers choose the names, so those are quoted and escaped.

use std::fmt;

use serde::Serialize;
use tidewater_chain::{
    Chain, Change, Committee, Entry, Epoch, EpochNumber, Hash, Height, Member, MemberNumber, Parameter,
    Preview, Proposal, Stake,
};

use crate::genesis::warn_of_large_stake;
use crate::money::shown;
use crate::output::counted;

/// Under a fifth may lie. A smaller change of voting power than this is not worth a warning.
const NOTABLE_CHANGE: f64 = 0.05;

#[derive(Serialize)]
pub(super) struct Summary {
    proposal: Hash,
    chain: String,
    epoch: EpochNumber,
    expires: Height,
    changes: Vec<String>,
    outcome: String,
    voting_power_change: f64,
    warnings: Vec<String>,
}

impl Summary {
    pub(super) fn new(chain: &Chain, proposal: &Proposal, preview: &Preview) -> Self {
        let (Preview { present, coming, .. }, epoch) = (preview, chain.latest_epoch());
        let size =
            |it: &Committee| format!("{} with stake {}", counted(it.count() as u64, "validator"), it.total());
        let (voting_power_change, mut warnings) = (preview.voting_power_change(), Vec::new());
        if voting_power_change > NOTABLE_CHANGE {
            warnings.push(format!(
                "Note: {:.1}% of the voting power changes hands. Approve only if you trust those who gain it.",
                voting_power_change * 100.
            ));
        }
        warnings.extend(warn_of_large_stake(coming));
        let money = &preview.money;
        if *money != *epoch.money && money.fee >= money.least_balance {
            warnings.push("Note: the fee reaches the least balance. An account that holds no more than the fee cannot spend it.".to_owned());
        }
        Self {
            proposal: proposal.hash(&chain.id()),
            chain: chain.genesis().name.clone(),
            epoch: epoch.number + 1,
            expires: proposal.expires,
            changes: proposal.changes.iter().map(|it| describe(it, preview, epoch)).collect(),
            outcome: format!("The committee is {}, and will be {}.", size(present), size(coming)),
            voting_power_change,
            warnings,
        }
    }
}

impl Summary {
    /// The same for an intent, which is not tied to one epoch.
    pub(super) fn of_intent(&self, id: &str) -> String {
        let Self { chain, expires, .. } = self;
        format!("Intent {id}\nOn the chain {chain:?}, once, and by height {expires}:\n{}", self.effects())
    }

    fn effects(&self) -> String {
        let changes = self.changes.iter().map(|change| format!("  {change}"));
        Vec::from_iter(changes.chain([self.outcome.clone()]).chain(self.warnings.clone())).join("\n")
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { proposal, chain, epoch, expires, .. } = self;
        writeln!(f, "Proposal {proposal}")?;
        writeln!(f, "It begins epoch {epoch} of the chain {chain:?}, if it is enacted by height {expires}:")?;
        f.write_str(&self.effects())
    }
}

fn describe(change: &Change, Preview { present, coming, money, rules }: &Preview, epoch: &Epoch) -> String {
    let (now, show) = (epoch.rules, |units: u64| shown(units, money.currency));
    let member = |number: MemberNumber| {
        let id = present.validator_of(number).expect("the proposal has been checked");
        (&present.entry(id).expect("a member has an entry").name, share(present.stake(id), present))
    };
    let keys = |Entry { name, address, vote_key, .. }: &Entry| {
        format!("{name:?} at {address}, whose vote key begins {:.32}", vote_key.to_string())
    };
    match *change {
        Change::Admit(Member { stake, ref entry }) => {
            format!("Admit {}, with stake {}.", keys(entry), share(stake, coming))
        }
        Change::ReplaceKeys { member: number, ref entry } => {
            let (name, stake) = member(number);
            format!("Retire the keys of {name:?}, and give its stake of {stake} to {}.", keys(entry))
        }
        Change::SetStake { member: number, stake } => match (member(number), stake) {
            ((name, was), 0) => format!("Remove {name:?}, which has stake {was}."),
            ((name, was), _) => {
                format!("Change the stake of {name:?} from {was} to {}.", share(stake, coming))
            }
        },
        Change::Set(Parameter::Protocol(version)) if version == now.protocol && now.commits_to_history() => {
            format!("Keep protocol {version}, and commit to the history of all blocks so far.")
        }
        Change::Set(Parameter::Protocol(version)) => format!(
            "Change the protocol from version {} to {version}. A validator, follower or client that has not been upgraded stops there. Later changes wait until `tidewater status` shows that validators have the history of blocks.",
            now.protocol
        ),
        Change::Set(Parameter::BlockTransfers(limit)) => format!(
            "Change the block limit from {} to {limit} transfers. Every validator must be able to carry that many in a slot.",
            now.block_transfers
        ),
        Change::Set(Parameter::SlotMs(slot_ms)) => format!(
            "Change the slot's time from {} to {slot_ms} ms, and the replay window from {} to {} blocks. Heights then pass at another pace, so a last height that is far off comes at another time.",
            now.slot_ms, now.replay_window, rules.replay_window
        ),
        Change::Set(Parameter::Fee(fee)) => {
            format!("Change the fee on each transfer from {} to {}.", show(epoch.money.fee), show(fee))
        }
        Change::Set(Parameter::FeeAccount(address)) => format!("Pay all fees to {address}."),
        Change::Set(Parameter::MaxFee(most)) => {
            format!("Promise, for good, that the fee is never above {}.", show(most))
        }
        Change::Set(Parameter::Issuer(issuer)) => format!(
            "Let {} mint money.{}",
            issuer.address,
            epoch
                .money
                .issuer
                .map(|was| format!(" {was} can then neither pay nor be paid."))
                .unwrap_or_default()
        ),
        Change::Set(Parameter::Guardian(guardian)) => format!(
            "Let {guardian} freeze and thaw any account.{}",
            epoch.money.guardian.map(|was| format!(" {was} no longer can.")).unwrap_or_default()
        ),
        Change::Set(Parameter::MaxSupply(most)) => {
            format!("Let the issuer mint up to a supply of {}.", show(most))
        }
        Change::Set(Parameter::LeastBalance(least)) => format!(
            "Lower the least balance from {} to {}, for good.",
            show(epoch.money.least_balance),
            show(least)
        ),
        Change::Set(Parameter::MaxAccounts(most)) => {
            format!("Allow {most} accounts. Each takes about 50 bytes of every validator's memory.")
        }
        Change::Set(Parameter::Currency(currency)) => {
            format!("Show 1250 units as {}, for good.", currency.format(1250))
        }
        Change::Set(ref later @ (Parameter::Proofs(_) | Parameter::Extension(_))) => {
            format!("Set {later:?}.")
        }
    }
}

fn share(stake: Stake, of: &Committee) -> String {
    format!("{stake} ({})", crate::output::percent(stake, of.total()))
}
