//! What can be done to validators and their links.

use serde::{Deserialize, Serialize};
use tidewater_chain::ValidatorId;

/// Names some validators.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Who {
    /// Every validator.
    All,
    /// As a partition's last side: everyone who is on no other.
    Rest,
    /// Honest validators with as close to this share of the stake as is possible without passing it. The same
    /// share always names the same validators.
    Percent(f64),
    /// A group's.
    Group(String),
    /// A region's.
    Region(String),
    /// Several regions'.
    Regions(Vec<String>),
    /// Those on these hosts.
    Hosts(Vec<String>),
    /// Every follower, and no validator.
    Followers,
    /// The keys that changes of committee bring, as far as they have been started.
    Newcomers,
    /// The keys that any change of committee removes or replaces.
    Leavers,
    /// These, which may be followers.
    Ids(Vec<ValidatorId>),
}

/// What a restarted validator finds on its disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// What it left there.
    #[default]
    Intact,
    /// Its last backup.
    Old,
    /// Nothing.
    Empty,
    /// What it left there, with some bytes changed.
    Damaged,
}

/// Something that goes wrong, or right again. `V` names validators: a scenario by [`Who`], a record by their ids.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "docs/reference/record.md has the table of actions and their fields")]
pub enum Fault<V = Vec<ValidatorId>> {
    Kill {
        validators: V,
    },
    Pause {
        validators: V,
    },
    Resume {
        validators: V,
    },
    Backup {
        validators: V,
    },
    Restart {
        validators: V,
        #[serde(default)]
        disk: Disk,
        #[serde(default)]
        reboot: bool,
    },
    Partition {
        sides: Vec<V>,
        #[serde(default)]
        one_way: bool,
    },
    Degrade {
        validators: V,
        #[serde(default)]
        delay_ms: f64,
        #[serde(default)]
        loss_percent: f64,
    },
    Heal,
    Slow {
        validators: V,
        us_per_transfer: u32,
    },
}

impl Fault {
    /// The validators whose processes it stops or starts.
    pub fn victims(&self) -> &[ValidatorId] {
        match self {
            Self::Kill { validators }
            | Self::Pause { validators }
            | Self::Resume { validators }
            | Self::Backup { validators }
            | Self::Restart { validators, .. } => validators,
            Self::Partition { .. } | Self::Degrade { .. } | Self::Heal | Self::Slow { .. } => &[],
        }
    }

    /// Takes in the victims of `other`, if that is the same fault on another host.
    pub fn absorb(&mut self, other: &Self) -> bool {
        match (self, other) {
            (Self::Kill { validators }, Self::Kill { .. })
            | (Self::Pause { validators }, Self::Pause { .. })
            | (Self::Resume { validators }, Self::Resume { .. })
            | (Self::Backup { validators }, Self::Backup { .. }) => validators.extend(other.victims()),
            (Self::Restart { validators, disk, reboot }, Self::Restart { disk: theirs, reboot: too, .. })
                if (*disk, *reboot) == (*theirs, *too) =>
            {
                validators.extend(other.victims());
            }
            (this, _) => return this == other,
        }
        true
    }

    /// The sets of validators that it treats alike.
    pub fn parties(&self) -> Vec<&[ValidatorId]> {
        match self {
            Self::Partition { sides, .. } => sides.iter().map(Vec::as_slice).collect(),
            Self::Degrade { validators, .. } => vec![validators],
            Self::Heal => Vec::new(),
            _ => vec![self.victims()],
        }
    }

    /// Whether it changes links, not processes.
    pub fn is_about_links(&self) -> bool {
        matches!(self, Self::Partition { .. } | Self::Degrade { .. } | Self::Heal)
    }
}

impl std::fmt::Display for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let count = self.victims().len();
        match self {
            Self::Kill { .. } => write!(f, "kill {count}"),
            Self::Pause { .. } => write!(f, "pause {count}"),
            Self::Resume { .. } => write!(f, "resume {count}"),
            Self::Backup { .. } => write!(f, "back up {count}"),
            Self::Restart { disk, .. } => {
                write!(f, "restart {count} ({})", format!("{disk:?}").to_lowercase())
            }
            Self::Partition { sides, one_way } => {
                let sizes: Vec<_> = sides.iter().map(|side| side.len().to_string()).collect();
                write!(f, "partition {}", sizes.join(if *one_way { " < " } else { " | " }))
            }
            Self::Degrade { validators, delay_ms, loss_percent } => {
                write!(f, "degrade {} (+{delay_ms} ms, {loss_percent}% loss)", validators.len())
            }
            Self::Heal => write!(f, "heal"),
            Self::Slow { validators, us_per_transfer } => {
                write!(f, "slow {} (+{us_per_transfer} µs a transfer)", validators.len())
            }
        }
    }
}

/// A fault and its time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Timed<V = Vec<ValidatorId>> {
    /// Counted from the start of the load.
    pub at_s: f64,
    /// Whether it is done to the hosts by other means than the lab, which only expects it.
    #[serde(default)]
    pub outside: bool,
    /// What happens.
    #[serde(flatten)]
    pub fault: Fault<V>,
}
