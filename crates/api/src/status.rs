//! How a validator is doing, by its own account.

use serde::{Deserialize, Serialize};
use tidewater_chain::{Hash, Vote};
use utoipa::ToSchema;

use crate::{BusySender, MoneyStatus};

/// What a validator goes through after every start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is finding out how far the chain has come, or fetching it. It answers no question about the chain.
    CatchingUp,
    /// It has the chain, but sits out the windows that its earlier self might have reached.
    Observing,
    /// It votes and leads.
    Voting,
    /// It is a follower, and has caught up. It never votes.
    Following,
}

/// Where a validator's key stands with the committee.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    /// It is admitted, and has not reached its first epoch yet.
    Joining,
    /// It is in the committee.
    Member,
    /// It is in the committee until a boundary that is fixed.
    Leaving,
    /// It has left, but must run on, for the committee has yet to take over its shares of old blocks.
    Retired,
    /// It has left, and may be switched off.
    Released,
}

impl Membership {
    /// Whether it will never vote again.
    pub fn has_left(self) -> bool {
        matches!(self, Self::Retired | Self::Released)
    }
}

/// The answer of `GET /health` when all is well.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// The validator's phase.
    pub phase: Phase,
    /// The height of its last final block.
    pub height: u64,
}

/// The answer of `GET /v1/status`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The program's version.
    pub version: String,
    /// The chain's id.
    pub chain_id: Hash,
    /// The validator's index. A follower has none.
    pub validator: Option<u16>,
    /// The name in its entry.
    pub name: String,
    /// Where its key stands. A follower has none.
    #[serde(default)]
    pub membership: Option<Membership>,
    /// Its part in the voting.
    pub phase: Phase,
    /// Whether it gives answers that can be out of date, such as balances, and takes transfers. After a start it may vote before it does.
    pub serving: bool,
    /// Whether `/health` answers 200.
    pub healthy: bool,
    /// The height of its last final block.
    pub height: u64,
    /// The slot of that block.
    pub slot: u64,
    /// The time in that block's header, in milliseconds since 1970.
    #[serde(default)]
    pub unix_ms: u64,
    /// The epoch of that block.
    #[serde(default)]
    pub epoch: u32,
    /// That epoch's hash. From a node that you trust, it serves as a trusted hash.
    #[serde(default)]
    pub epoch_hash: Option<Hash>,
    /// The height of that epoch's last block, once a change is final.
    #[serde(default)]
    pub boundary_height: Option<u64>,
    /// The supply, the fee, and the other rules of money.
    #[serde(default)]
    pub money: Option<MoneyStatus>,
    /// Up to five accounts that have each sent a percent or more of the transfers in the last 64 blocks, the busiest first.
    #[serde(default)]
    pub busiest_senders: Vec<BusySender>,
    /// The highest slot that it knows to be final. It is ahead of `slot` while blocks are being fetched.
    pub finalized_slot: u64,
    /// The time since a block last became final here.
    pub since_final_ms: u64,
    /// The stake that it has lately heard from, its own included.
    pub heard_stake: u64,
    /// The stake that says that it would resume after a power cut with no operator. The chain then does if that is 60%.
    #[serde(default)]
    pub resuming_stake: u64,
    /// All the stake.
    pub total_stake: u64,
    /// The validators that it has not lately heard from.
    pub silent: Vec<u16>,
    /// Whether its peers have banned it, so that it takes no transfer. It believes that of 20% of the stake.
    #[serde(default)]
    pub banned: bool,
    /// The stake that says that it has banned this validator.
    #[serde(default)]
    pub banned_by_stake: u64,
    /// Whether a vote has waited 25 slots' time for its disk. It casts none meanwhile. A follower says so after 3 s.
    #[serde(default)]
    pub hung_disk: bool,
    /// Whether it takes no transfers, and perhaps no blocks, because its disk is nearly full or far behind.
    #[serde(default)]
    pub full_disk: bool,
    /// Whether the chain goes on faster than a validator can follow. It then leads nothing, relays nothing and takes no transfer.
    #[serde(default)]
    pub trailing: bool,
    /// Whether 60% of the stake speaks to it, but has answered none of its pings for 25 slots' time.
    #[serde(default)]
    pub unheard: bool,
    /// How many submitted transfers it is still forwarding.
    pub pending: u64,
    /// Where the chain is stuck, if it is.
    pub stall: Option<Stall>,
    /// Whether a validator cannot work out the root of history yet. From protocol 3 on, a change of committee waits until 20% of
    /// the stake can.
    #[serde(default)]
    pub lacks_history: bool,
    /// The changes that its operator intends, or a fifth of the stake does. An upgrade of the protocol is one.
    #[serde(default)]
    pub intents: Vec<crate::IntentStatus>,
    /// Whether it has yet to vote, and its log is missing, damaged or old. It then needs a chain that moves without it.
    #[serde(default)]
    pub lacks_log: bool,
    /// Whether no epoch that a validator knows has its `trusted_hash`. It neither votes nor serves meanwhile.
    #[serde(default)]
    pub lacks_trusted_epoch: bool,
    /// Whether a peer has told a validator of a succession, which it takes only under a `trusted_hash`. Any peer can forge one.
    #[serde(default)]
    pub told_of_succession: bool,
    /// The epoch of a validator's `trusted_hash`, while it cannot tell whether that has begun. It neither votes nor serves meanwhile.
    #[serde(default)]
    pub awaited_epoch: Option<u32>,
    /// Whose answers are lacking, if it has restarted, can vote only from its log, and cannot yet trust that.
    pub unanswered: Option<Unanswered>,
    /// How its links with the other validators stand. A follower has none.
    #[serde(default)]
    pub links: Option<Links>,
    /// What it lacks of its shares of the archive. Until this is absent it is not whole, however healthy it is.
    #[serde(default)]
    pub lacking: Option<Lacking>,
    /// After a change of committee, how much of the new stake has taken over the shares of old blocks. Absent once that is 80%.
    #[serde(default)]
    pub handed_over_percent: Option<u8>,
    /// While it needs room and cannot drop its oldest blocks, how much of the stake has shown its shares of them. That takes 80%,
    /// and its own share.
    #[serde(default)]
    pub dropping_waits_at_percent: Option<u8>,
    /// Whom a follower follows. A validator has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<SourceStatus>,
}

/// The shares of the archive that a validator has yet to make. For those old blocks it counts as gone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lacking {
    /// How many are missing, damaged, or yet to be looked for after a start. At least 1 until it has caught up.
    pub shares: u64,
    /// How many of those it has tried to make, but its peers sent too little. If they are up, it takes `tidewater restore`.
    #[serde(default)]
    pub stuck: u64,
    /// The history that it must fetch for them, if they are like those that it has remade so far. Unknown before the first.
    pub bytes: Option<u64>,
    /// How long that will take at its pace so far.
    pub seconds: Option<u64>,
}

/// How a validator's links with the others stand.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Links {
    /// The oldest version of the link protocol that it speaks.
    pub oldest_version: u16,
    /// The newest.
    pub newest_version: u16,
    /// The versions that its working links use.
    pub versions: Vec<LinkVersion>,
    /// Where its peers reach it, if a fifth of the stake agrees on that, or its config says.
    pub addresses: Vec<String>,
    /// Those that have not answered for 3 s, by cause.
    pub unreachable: Vec<Unreachable>,
    /// Those to whom its longest datagrams vanish, for the path's MTU is too small for them. They get long messages in halves.
    #[serde(default)]
    pub small_mtu: Vec<u16>,
    /// Those whom long messages do not reach at all: the halves vanish too, or the link's version has none.
    #[serde(default)]
    pub too_small_mtu: Vec<u16>,
}

/// The links that use one version of the link protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkVersion {
    /// The version.
    pub version: u16,
    /// How many peers those links lead to.
    pub validators: u16,
    /// Their stake.
    pub stake: u64,
}

/// Validators that cannot be reached, for one cause.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unreachable {
    /// The cause. It rests on what comes from their addresses, which nobody has signed.
    pub cause: Cause,
    /// The cause in words, as it holds for the first of them.
    pub detail: String,
    /// The validators, largest first.
    pub validators: Vec<u16>,
    /// Where the first was last known to be.
    pub address: Option<String>,
}

/// Why a validator cannot be reached.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its name does not resolve.
    NoAddress,
    /// This machine has no route to its address, or no address of that family.
    NoRoute,
    /// Nothing comes back.
    NoAnswer,
    /// A validator of another chain answers.
    WrongGenesis,
    /// Another validator of this chain answers.
    WrongKey,
    /// The two share no version of the link protocol.
    WrongVersion,
    /// It says that it keeps its link with another copy of this validator.
    Rival,
}

/// What a follower has seen of one of its sources since it started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceStatus {
    /// The source's API.
    pub url: String,
    /// How far it has come, or `null` while it is not heard.
    pub height: Option<u64>,
    /// Whether it is heard, but has no `since_moved_ms`.
    #[serde(default)]
    pub standing: bool,
    /// The age of its last barrier that the follower has reached. It is `null` if that is over 10 s, or if the source has since
    /// answered `catching_up`.
    pub since_moved_ms: Option<u64>,
    /// Whether no transfer can reach the chain through it now.
    #[serde(default)]
    pub takes_no_transfers: bool,
    /// How many blocks came from it.
    pub blocks: u64,
    /// How many of its answers failed their checks.
    pub lies: u64,
    /// What last went wrong, unless something has gone right since.
    pub fault: Option<String>,
}

/// A validator trusts its log once that is confirmed to be no copy, and 60% of the stake has answered it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unanswered {
    /// The validators that have not answered.
    pub validators: Vec<u16>,
    /// The stake that has, its own included.
    pub answered_stake: u64,
    /// Whether its anchor shows that its disk is no copy, or its operator has said so. If not, it waits for `tidewater confirm`.
    pub confirmed: bool,
}

/// A slot that gets no certificate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stall {
    /// The slot.
    pub slot: u64,
    /// How its first-round votes have fallen.
    pub first_round: Vec<Tally>,
}

/// The stake behind a vote.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tally {
    /// The vote.
    pub vote: Vote,
    /// The stake that cast it.
    pub stake: u64,
}
