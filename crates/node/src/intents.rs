//! Keeps the operator's intents in the data folder, hands them to the machine, and says how each stands.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tidewater_api::{IntentStage as Stage, IntentStatus};
use tidewater_chain::{Chain, Change, Intent, IntentError, MAX_INTENTS, PROTOCOL, Parameter, Recovered};
use tidewater_net::Versions;
use tidewater_validator::{IntentStage, IntentStanding, Wishes};

use crate::{Config, files};

const FILE: &str = "intents.json";
const CHANGES_IN_A_GIST: usize = 4;

pub(crate) struct IntentDesk {
    path: PathBuf,
    takes_upgrades: bool,
    given: Mutex<Arc<[Intent]>>,
    /// Held while the file is written, which the core must not wait for.
    writing: Mutex<()>,
    shown: Mutex<Vec<IntentStatus>>,
}

impl IntentDesk {
    /// A file that cannot be read costs only its intents, which the status then shows this validator to be missing from.
    pub(crate) fn open(config: &Config, recovered: &Recovered) -> Self {
        let path = config.data_dir.join(FILE);
        let read = std::fs::read(&path).and_then(|json| Ok(serde_json::from_slice::<Vec<Intent>>(&json)?));
        if let Some(error) = read.as_ref().err().filter(|it| it.kind() != ErrorKind::NotFound) {
            tracing::warn!(%error, "{FILE} cannot be read; give each intent again with `tidewater intend`");
        }
        let speaks_it = config.link_versions().newest >= Versions::first_with(PROTOCOL);
        let desk = Self {
            path,
            takes_upgrades: speaks_it && !config.withhold_upgrade,
            given: Mutex::new(read.into_iter().flatten().take(MAX_INTENTS).collect()),
            writing: Mutex::default(),
            shown: Mutex::default(),
        };
        // Only the anchor tells a folder from its backup. Peers forget the votes that would show one to be old.
        if recovered.fence.is_none() || !recovered.is_anchored {
            desk.forget();
        }
        desk
    }

    /// For a data folder that may be an old copy, and so hold intents that have been withdrawn since.
    pub(crate) fn forget(&self) {
        if !std::mem::take(&mut *self.given.lock()).is_empty() {
            tracing::warn!(
                "{FILE} may be old, so it is set aside; give each intent again with `tidewater intend`"
            );
            let aside = self.path.with_extension("old");
            if let Err(error) = std::fs::rename(&self.path, &aside).and_then(|()| files::sync(&aside)) {
                tracing::warn!(%error, "{FILE} cannot be set aside; delete it");
            }
        }
    }

    /// The lock is held until they are sent, so that older wishes never follow newer ones.
    pub(crate) fn tell(&self, needs_leavers: impl FnOnce() -> bool, send: impl FnOnce(Wishes)) {
        let intents = self.given.lock();
        let needs_leavers = !intents.is_empty() && needs_leavers();
        send(Wishes { intents: intents.clone(), takes_upgrades: self.takes_upgrades, needs_leavers });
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

    /// The change holds once it is on the disk.
    pub(crate) fn change(&self, change: impl FnOnce(&mut Vec<Intent>) -> Result<()>) -> Result<()> {
        let _writing = self.writing.lock();
        let mut intents = self.given();
        change(&mut intents)?;
        files::replace(&self.path, &serde_json::to_vec_pretty(&intents)?).with_context(|| {
            format!("the validator cannot write {}, so nothing has changed", self.path.display())
        })?;
        *self.given.lock() = intents.into();
        Ok(())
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
