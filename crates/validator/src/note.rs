//! What a validator tells metrics and traces. Nothing depends on it being heard.

use tidewater_chain::{BlockId, Certificate, Slot, TransferId, ValidatorId, Vote};

use crate::{Admission, Phase};

/// A milestone or a count.
#[derive(Debug, Clone)]
pub enum Note {
    /// The validator has entered this phase.
    Phase(Phase),
    /// Whether clients may be answered from now on.
    Serving(bool),
    /// Whether its peers have banned it, from now on.
    Banned(bool),
    /// Whether it trails, from now on. Its clients are then to take all that is pending elsewhere.
    Trailing(bool),
    /// It could not keep up, and has voted to skip what is left of its own window.
    Resigned {
        /// The window's first.
        slot: Slot,
        /// Whether it was starved, and said so before the window had begun or was in doubt.
        is_timely: bool,
    },
    /// It could not keep up, and closes the remaining blocks of the window that begins with this slot at once.
    GaveWay(Slot),
    /// It has waited for its fence, and votes and leads from this slot on.
    Fenced(Slot),
    /// It has trusted its log instead, and votes and leads from this slot on.
    Resumed(Slot),
    /// This epoch has begun here.
    Activated(tidewater_chain::EpochNumber),
    /// Its keys have left the committee, and its peers no longer listen to it.
    Retired,
    /// The chain goes on after a long silence. It takes no block until [`crate::Event::Surveyed`], so this one must be heard if
    /// the node has sources.
    OutOfTouch,
    /// Clients brought these transfers. A sample: only ids whose first byte is below 4.
    Submitted(Vec<TransferId>),
    /// These left for a leader. The same sample.
    Forwarded(Vec<TransferId>),
    /// These reached this leader's queue. The same sample.
    Queued(Vec<TransferId>),
    /// These transfers were pending here, and can now never take effect. Clients are told so from the archive.
    Expired(Vec<TransferId>),
    /// These transfers are no longer pending here, for they became unpayable or a leap has settled them. Each has its last verdict.
    Dropped(Vec<(TransferId, Admission)>),
    /// This leader closed a block.
    Closed(BlockId),
    /// The slot's last slice has enough pieces.
    Rebuilt(Slot),
    /// The block has been fetched by its hash.
    Fetched(BlockId),
    /// The block is checked and executed.
    Executed(BlockId),
    /// Our vote is synced, and on its way.
    Voted(Vote),
    /// The pool has a new certificate.
    Certified(Box<Certificate>),
    /// Add this much to a counter.
    Count(Counter, u64),
    /// This peer sent something forged, and is not listened to in such matters for ten minutes.
    Culprit(ValidatorId),
}

macro_rules! counters {
    ($($variant:ident $name:literal $help:literal,)*) => {
        /// Something worth counting.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Counter {
            $(#[doc = $help] $variant,)*
        }

        impl Counter {
            /// Every counter.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Its name in metrics.
            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            /// What it counts.
            pub fn help(self) -> &'static str {
                match self { $(Self::$variant => $help,)* }
            }
        }
    };
}

counters! {
    Timeouts "timeouts" "Windows given up on because a block was late, invalid or equivocated.",
    SkippedAhead "skipped_ahead" "Windows given up on early because their leader was silent.",
    UndecidedWitnesses "undecided_witnesses" "Blocks that we could vote for only after others, because too few witnesses were heard.",
    Asks "asks" "Requests for lost votes and certificates.",
    Standstills "standstills" "Times that our votes were sent to all again.",
    CollectorsBypassed "collectors_bypassed" "Votes sent to all because their collectors had made nothing of them in time.",
    BlocksThrottled "blocks_throttled" "Blocks that we began with a lower limit because validators reported that they were behind.",
    BlocksSelfThrottled "blocks_self_throttled" "Throttled blocks whose limit was our own, and lower than what the others reported.",
    CongestionFromSendQueue "congestion_from_send_queue" "Congestions that began with a standing send queue.",
    CongestionFromLateLoss "congestion_from_late_loss" "Congestions that began with some loss while a block was late.",
    CongestionFromHeavyLoss "congestion_from_heavy_loss" "Congestions that began with heavy loss.",
    SlotsBrakedByStall "slots_braked_by_stall" "Slots in which the ramp limited our blocks, after a stall or a restart.",
    SlotsWorkersBehind "slots_workers_behind" "Slots in which our workers had little rest and an overdue job, so that their speed became our capacity.",
    SlotsDiskBehind "slots_disk_behind" "Slots in which a vote had waited a whole slot for the disk.",
    LateBlocks "late_blocks" "Blocks that were notarized while we were far from done with them.",
    Trailed "trailed" "Times that we began to trail.",
    WindowsResigned "windows_resigned" "Windows of ours that we voted to skip, because we trailed or were far shorter of processor than most.",
    WindowsCutShort "windows_cut_short" "Windows of ours that we ended early, because we were far slower than other leaders.",
    BlockBytes "block_bytes" "Bytes of transfers in the blocks that we led.",
    LeaderBytes "leader_bytes" "Bytes of pieces that we sent to relays as leader.",
    SlicesRepeated "slices_repeated" "Slices of ours that we dealt again, because too few relays had them.",
    RelayBytes "relay_bytes" "Bytes of pieces that we sent to all as relay.",
    RepairBytes "repair_bytes" "Bytes that we served in repairs.",
    RepairsRefused "repairs_refused" "Repair requests dropped for being over budget.",
    PieceRequests "piece_requests" "Requests that we sent for pieces of a live slice.",
    BlocksUnchecked "blocks_unchecked" "Blocks that were notarized before we had checked all of their signatures.",
    ChecksAbandoned "checks_abandoned" "Blocks whose signatures we stopped checking because the chain had passed them by.",
    BlocksFetched "blocks_fetched" "Blocks that we fetched by their hash.",
    Reforwarded "reforwarded" "Transfers sent to a further leader because they went missing.",
    ForwardsLost "forwards_lost" "Transfers sent again because their datagram was not acknowledged.",
    Evidence "evidence" "Proofs of misconduct found.",
    SnapshotsCertified "snapshots_certified" "Snapshots of ours that got a certificate.",
    SnapshotsLeftOut "snapshots_left_out" "Snapshots that we did not take, because we were still hashing the last.",
    SnapshotsBegun "snapshots_begun" "Snapshots that we began to fetch.",
    SnapshotsJoined "snapshots_joined" "Snapshots that we leapt to, in place of fetching the blocks below them.",
    BarrierRounds "barrier_rounds" "Rounds that we began to answer read barriers.",
    Fenced "fenced" "Starts after which we sat out the windows that we might have voted in.",
    ResumedFromLog "resumed_from_log" "Starts after which we trusted our log: the chain needed us, or too few voters answered.",
    Confirmed "confirmed" "Times that our operator confirmed that the disk is no copy.",
    OldDisk "old_disk" "Times that a peer or the anchor showed that our log lacks what we have signed.",
}
