//! Hands the operator's intents to the log and the machine, and says how each stands.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tidewater_api::{IntentStage as Stage, IntentStatus};
use tidewater_chain::{Chain, Change, Intent, IntentError, PROTOCOL, Parameter, Restrictions};
use tidewater_net::Versions;
use tidewater_validator::{IntentStage, IntentStanding, Wishes};

use crate::Config;

const CHANGES_IN_A_GIST: usize = 4;

pub(crate) struct IntentDesk {
    takes_upgrades: bool,
    pub(crate) withholds_upgrade: bool,
    given: Mutex<Arc<[Intent]>>,
    shown: Mutex<Vec<IntentStatus>>,
}

impl IntentDesk {
    pub(crate) fn open(config: &Config, logged: &Restrictions) -> Self {
        let speaks_it = config.link_versions().newest >= Versions::first_with(PROTOCOL);
        Self {
            takes_upgrades: speaks_it && !config.withhold_upgrade,
            withholds_upgrade: config.withhold_upgrade,
            given: Mutex::new(logged.intents.iter().flatten().cloned().collect()),
            shown: Mutex::default(),
        }
    }

    /// The lock is held until they are sent, so that older wishes never follow newer ones.
    pub(crate) fn tell(
        &self,
        is_handing_over: bool,
        lacks_shares: impl FnOnce() -> bool,
        send: impl FnOnce(Wishes),
    ) {
        let intents = self.given.lock();
        let needs_leavers = !intents.is_empty() && (is_handing_over || lacks_shares());
        let Self { takes_upgrades, withholds_upgrade, .. } = *self;
        send(Wishes {
            intents: intents.clone(),
            takes_upgrades,
            withholds_upgrade,
            is_handing_over,
            needs_leavers,
        });
    }

    /// Takes how the intents stand, for the API.
    pub(crate) fn show(&self, chain: &Chain, standings: Vec<IntentStanding>) {
        let now = standings.into_iter().map(|it| describe(chain, it));
        let (now, mut shown) =
            (Vec::from_iter(now.filter(|it| it.stage != Stage::Enacted)), self.shown.lock());
        for IntentStatus { id, gist, stage, detail, .. } in now.iter().filter(|it| it.own) {
            if !shown.iter().any(|it| (&it.id, it.stage) == (id, *stage)) {
                tracing::info!(id, gist, "an intent {detail}");
            }
        }
        *shown = now;
    }

    pub(crate) fn statuses(&self) -> Vec<IntentStatus> {
        self.shown.lock().clone()
    }

    pub(crate) fn given(&self) -> Vec<Intent> {
        self.given.lock().to_vec()
    }

    /// The lock is held until the outcome is on its way to the `log`, so that older intents never follow newer ones there.
    pub(crate) fn change<T>(
        &self,
        change: impl FnOnce(&mut Vec<Intent>) -> Result<()>,
        log: impl FnOnce(Vec<Intent>) -> T,
    ) -> Result<T> {
        let mut given = self.given.lock();
        let mut intents = given.to_vec();
        change(&mut intents)?;
        *given = intents.as_slice().into();
        Ok(log(intents))
    }
}

pub(crate) fn describe(chain: &Chain, standing: IntentStanding) -> IntentStatus {
    let IntentStanding { id, intent, is_ours, stage, missing, present, coming } = standing;
    let (stage, detail) = match stage {
        IntentStage::Gathering => (Stage::Gathering, "waits for more of the stake".into()),
        IntentStage::Grace(blocks) => {
            (Stage::Waiting, format!("gives older programs {blocks} more blocks to be upgraded"))
        }
        IntentStage::History => {
            (Stage::Waiting, "waits until 40% of the stake has the history of blocks".into())
        }
        IntentStage::HandOver => (Stage::Waiting, "waits until leavers have handed over their shares".into()),
        IntentStage::EarlierChange => (Stage::Waiting, "waits for an earlier change to take effect".into()),
        IntentStage::Signing => (Stage::Signing, "is being signed".into()),
        IntentStage::Unsigned(_) if intent.changes.is_empty() => {
            (Stage::Waiting, "may take effect, and this validator would then stop; upgrade it".into())
        }
        IntentStage::Unsigned(why) => (
            Stage::Waiting,
            format!("may still take effect, though this validator signs nothing for it: {why}"),
        ),
        IntentStage::Ended(IntentError::Enacted(epoch)) => {
            (Stage::Enacted, format!("is enacted, as epoch {epoch}"))
        }
        IntentStage::Ended(why) => (Stage::Lapsed, format!("has lapsed: {why}")),
    };
    IntentStatus {
        id: Intent::short(&id),
        gist: gist(chain, &intent),
        own: is_ours,
        stage,
        detail,
        stake: present.0,
        total_stake: present.1,
        coming_stake: coming.0,
        coming_total_stake: coming.1,
        missing,
    }
}

fn gist(chain: &Chain, Intent { written_for, changes, .. }: &Intent) -> String {
    let protocol = chain.epochs().find(|it| it.hash == *written_for).map(|it| it.rules.protocol);
    let name = |member| {
        let entries = chain.epochs().filter_map(|it| it.committee.entry(it.committee.validator_of(member)?));
        entries.last().map_or(format!("member {member}"), |it| format!("{:?}", it.name))
    };
    let words = changes.iter().take(CHANGES_IN_A_GIST).map(|change| match *change {
        Change::Admit(ref it) => format!("admit {:?} with stake {}", it.entry.name, it.stake),
        Change::ReplaceKeys { member, .. } => format!("replace the keys of {}", name(member)),
        Change::SetStake { member, stake: 0 } => format!("remove {}", name(member)),
        Change::SetStake { member, stake } => format!("give {} stake {stake}", name(member)),
        Change::Set(Parameter::Protocol(it)) if Some(it) == protocol => "commit to the history".into(),
        Change::Set(ref parameter) => {
            let json = serde_json::to_string(parameter).unwrap_or_default();
            format!("set {}", json.replace(['{', '}', '"'], "").replace(':', " "))
        }
    });
    let more = changes.len().checked_sub(CHANGES_IN_A_GIST + 1).map(|it| format!("and {} more", it + 1));
    let unknown = changes.is_empty().then(|| "changes that only a later release can read".to_owned());
    Vec::from_iter(words.chain(more).chain(unknown)).join(", ")
}
