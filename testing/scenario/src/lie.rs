//! The lies, by name.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// One way to lie, or a mix of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lie {
    /// Signs two versions of some slice.
    Equivocate,
    /// Signs two versions of a block's last slice.
    EquivocateLast,
    /// Signs one slice both as the last and as not.
    EquivocateFlag,
    /// Signs pieces that do not re-encode.
    BadCoding,
    /// Keeps a block, or the end of it, from all or from some.
    WithholdBlocks,
    /// Sends its slices late, each a little later than the one before.
    Drip,
    /// Includes a transfer that its sender did not sign.
    ForgedTransfer,
    /// Includes a transfer that its sender cannot pay.
    UnfundedTransfer,
    /// Includes a transfer for the second time.
    ReplayedTransfer,
    /// Includes a transfer that has expired, is not yet valid, or moves nothing.
    InvalidTransfer,
    /// Builds on a block that the chain has moved past.
    StaleParent,
    /// Acknowledges forwarded transfers, and drops them.
    Censor,

    /// Follows each vote with one that conflicts.
    DoubleVotes,
    /// Tells each validator that it votes the same way.
    EchoVotes,
    /// Sends its votes, its certificates and its word as a witness to some only.
    SelectiveVotes,
    /// Says that it is ready, and neither votes nor bears witness.
    WithholdVotes,
    /// Sends votes and words with wrong or malformed signatures.
    BadSignatures,
    /// Sends bad signatures that cancel an accomplice's in a sum.
    CancellingSignatures,
    /// Sends certificates and sums of words that lack the signatures or the stake.
    ForgedCertificates,

    /// Relays to nobody, or to some only.
    DropPieces,
    /// Alters the pieces that it relays.
    CorruptPieces,

    /// Alters what it serves in repairs.
    FalseRepair,
    /// Offers blocks, and then does not serve them.
    WithholdRepair,
    /// Floods peers with requests, and with answers that they never asked for.
    Flood,
    /// Gives false answers to a validator that restarts.
    FalseWelcome,

    /// Any of the above, drawn anew for each window.
    #[default]
    Mix,
    /// Equivocates as leader and as voter, but sends one first-round vote to all in every slot.
    Equivocating,
    /// Withholds blocks, pieces and votes, but never equivocates.
    Withholding,
    /// Equivocates, and echoes votes: forks the chain if the liars hold well over a fifth of the stake.
    Fork,
    /// White paper Example 44: makes a block for each half of the honest stake, while the liars bear false witness and
    /// keep their votes from the other half. Were both blocks voted for with under 80% running, the chain would stall.
    #[serde(rename = "example-44")]
    #[value(name = "example-44")]
    Example44,
    /// Keeps its blocks from 39% of the stake, with its accomplices as the only relays. They are certified all the
    /// same, so all of those validators must fetch them at once.
    RepairStorm,
    /// Attests to false snapshots, offers forged and old certificates, and serves false fragments, few, or none.
    FalseSnapshot,
    /// Announces junk and stale changes of committee, claims later epochs and false ends, and serves endless documents.
    FalseEpoch,
    /// Changes the fields of its messages to extreme values, replays old ones, and makes blocks that no honest leader would.
    Mangle,

    /// Has tiny pieces of its coming slots relayed, each under another good signature.
    Resign,
    /// Has every relay forward all that it will, for slots that are not in play.
    Amplify,

    /// Gives a block to just too many for a skip, and keeps the rest waiting for its end until they must fetch it.
    LastMoment,
    /// The same, but the rest are sent a last slice that they can neither execute nor refuse.
    LastMomentNumbers,
    /// Does that in every window's first slot, at once, and casts no vote.
    FalseEnd,
    /// Gives such a slice to the next leader alone, and serves nobody the block.
    Waylay,
    /// Gives it to the next leader alone, and otherwise behaves.
    FutureNumbers,
    /// Gives it to one voter, another for each next leader, so that the honest disagree on which leaders fail.
    Discord,
    /// Sends its whole window at once, and the next leader a false slice for each block, on the true parent.
    Rush,
    /// Does that to just too few for a skip.
    RushMany,
    /// Drops what is forwarded to it, and shows the next leader a last block in which all of that is paid.
    Mirage,
    /// Makes valid blocks, and times their ends so that the next honest leader closes late.
    Ambush,
    /// Makes full blocks on time, but feigns loss and congestion, reports overload, and relays nothing for the honest.
    Mislead,
    /// Floods the leader and the next one with empty forwards, to have them answered.
    EmptyForwards,
    /// Has every relay queue its allowance for a whole window at once, ahead of the next leader's pieces.
    Clog,
    /// The same, but no faster than a relay forwards for one leader, and on into the next leader's time.
    Smother,
    /// Keeps all waiting for a block, and votes to skip its own window just before they would give up on it.
    Loiter,
    /// Fills its slots with transfers that all must check, and leaves the next leader to wait behind them.
    Swamp,
    /// Does that just before the honest leader ahead of it closes its last block, which is then checked behind them.
    Forestall,
    /// As `swamp`, but it keeps back the piece that makes each slice whole until it resigns, so that all the work comes at once.
    Bury,
    /// Keeps the chain from finality while over a fifth is away, and ends that between two seals of its own slot.
    Relapse,
    /// Asks and pings everyone as often as it is answered, so that the answers hold up their votes.
    Pester,
    /// Asks everyone for what is answered in many small datagrams, so that no repair for others leaves in time.
    Choke,
    /// Asks everyone for old blocks without pause, so that no budget is left for those who are catching up.
    Drain,
    /// Asks everyone for final blocks by false hashes, so that all read their disks without rest.
    Rummage,
    /// Behaves until the load is up, and then signs its words badly, so that collectors must find all the liars in one slot.
    Perjure,
    /// Suspects every leader and votes to skip it, but tells only a third, so that only some would skip the window.
    Slander,
    /// Says now and then that it trails, and relays nothing when it does not, so that the honest are taken for slow.
    Shirk,
}

/// The jobs in which a validator can lie. It tells at most one lie in each at a time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    /// Making blocks.
    Leader,
    /// Voting and bearing witness.
    Voter,
    /// Passing on a leader's pieces.
    Relay,
    /// Asking and answering others.
    Peer,
}

impl Lie {
    /// Every lie and mix.
    pub fn all() -> &'static [Self] {
        Self::value_variants()
    }

    /// Those that seeds draw. The others work by sheer volume or by exact timing, and are for forecasts and real runs.
    pub fn drawn() -> &'static [Self] {
        &Self::all()[..=Self::RepairStorm as usize]
    }

    /// Whether it signs two versions of a slice.
    pub fn equivocates(self) -> bool {
        self == Self::Example44 || self.parts().iter().any(|&part| part <= Self::EquivocateFlag)
    }

    /// Whether it equivocates as leader and yet sends all the same first-round vote in every slot, which ends any split.
    pub fn always_votes(self) -> bool {
        self == Self::Equivocating || self <= Self::EquivocateFlag
    }

    /// The single lies that it is made of.
    pub fn parts(self) -> Vec<Self> {
        match self {
            Self::Mix => Self::all().iter().copied().filter(|&lie| lie < Self::Mix).collect(),
            Self::Equivocating => {
                vec![Self::Equivocate, Self::EquivocateLast, Self::EquivocateFlag, Self::DoubleVotes]
            }
            Self::Withholding => vec![
                Self::WithholdBlocks,
                Self::WithholdVotes,
                Self::SelectiveVotes,
                Self::DropPieces,
                Self::WithholdRepair,
            ],
            Self::Fork => vec![Self::EquivocateFlag, Self::EchoVotes],
            single => vec![single],
        }
    }

    /// Whether it is told in `role`.
    pub fn is_told_as(self, role: Role) -> bool {
        match self {
            Self::Example44 => matches!(role, Role::Leader | Role::Voter),
            Self::FalseEpoch => matches!(role, Role::Leader | Role::Peer),
            Self::RepairStorm => role != Role::Voter,
            _ if self < Self::DoubleVotes => role == Role::Leader,
            _ if self < Self::DropPieces => role == Role::Voter,
            _ if self < Self::FalseRepair => role == Role::Relay,
            _ => role == Role::Peer,
        }
    }

    /// Whether its victims can tell who lied, and stop listening.
    pub fn is_forgery(self) -> bool {
        matches!(
            self,
            Self::BadSignatures
                | Self::CancellingSignatures
                | Self::ForgedCertificates
                | Self::CorruptPieces
                | Self::FalseRepair
        )
    }
}

impl fmt::Display for Lie {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl FromStr for Lie {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> anyhow::Result<Self> {
        <Self as ValueEnum>::from_str(name, false).map_err(|_| {
            let names: Vec<_> = Self::all().iter().map(Self::to_string).collect();
            anyhow::anyhow!("there is no lie called {name:?}; choose one of {}", names.join(", "))
        })
    }
}
