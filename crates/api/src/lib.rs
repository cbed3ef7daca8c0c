//! What the HTTP API sends and takes, shared by the node and the client. `docs/reference/api.md` describes the routes.
//!
//! Nothing here has been checked. `tidewater-client` checks it against the genesis.

mod barrier;
mod block;
mod compact;
mod epochs;
mod intents;
mod members;
mod money;
mod problem;
mod query;
mod statement;
mod status;
mod stream;
mod transfer;
mod watch;

pub use barrier::{Barrier, BarrierQuery, MAX_BARRIER_HOPS, MAX_BARRIER_WAIT, MinHeightQuery};
pub use block::{BlockQuery, BlocksQuery, FinalBlock, FrameError, MAX_FRAME_BYTES, ProofQuery, abridge};
pub use compact::{BINARY_LINE, READS_BINARY_LINES, ShortPaths, WITH_SHORT_PATHS, transfer_lines};
pub use epochs::{EpochsPage, EpochsQuery};
pub use intents::{IntentStage, IntentStatus};
pub use members::{MemberStatus, Members, ProposalTaken, Seen};
pub use money::{Amount, BusySender, MoneyStatus};
pub use problem::{Code, Problem};
pub use query::{Account, Event, EvidenceList, SlotStatus, ValidatorInfo, Validators};
pub use statement::{
    DEFAULT_PAGE_TRANSFERS, Leaps, LeapsQuery, MAX_PAGE_TRANSFERS, Position, Statement, StatementQuery,
};
pub use status::{
    Cause, Health, Lacking, LinkVersion, Links, Membership, Phase, SourceStatus, Stall, Status, Tally,
    Unanswered, Unreachable,
};
pub use stream::{HEARTBEAT_INTERVAL, Inclusion, Rejection, StreamEvent};
pub use transfer::{
    DEFAULT_WAIT_MS, ExcerptsQuery, LookUpQuery, MAX_TRANSFER_JSON_BYTES, MAX_WAIT_MS, SubmitQuery,
    TransferStatus,
};
pub use watch::{
    BadWatchlist, EVENT_STREAM, Included, MAX_WATCHED, WatchPage, WatchQuery, Watchlist, WatchlistSummary,
};

/// The media type of a stream: one JSON value a line.
pub const NDJSON: &str = "application/x-ndjson";

/// What the reader of a stream of transfers puts in `Accept`, if it knows [`StreamEvent::Undecided`].
pub const WITH_UNDECIDED: &str = "application/x-ndjson; undecided=true";

/// The media type of blocks in their binary form.
pub const BINARY: &str = "application/octet-stream";

/// The media type of a [`Problem`].
pub const PROBLEM_JSON: &str = "application/problem+json";

/// Appends `value` to `out` as a line of an [`NDJSON`] stream.
pub fn write_line(value: &impl serde::Serialize, out: &mut Vec<u8>) {
    serde_json::to_writer(&mut *out, value)
        .expect("the API's types are all JSON, and memory takes any write");
    out.push(b'\n');
}
