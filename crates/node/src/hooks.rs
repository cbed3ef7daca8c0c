//! Where a test bench plugs in.

use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{Chain, Signer, UnixMs};
use tidewater_net::Wire;
use tidewater_validator::{Job, Machine, Note, Validator};

type WrapWire = Box<dyn FnOnce(Arc<dyn Wire>) -> Arc<dyn Wire> + Send>;
type WrapMachine = Box<dyn FnOnce(Validator, Arc<dyn Signer>, Arc<Chain>) -> Box<dyn Machine> + Send>;
pub(crate) type WrapArchive = Box<dyn FnMut(&mut Vec<tidewater_archive::Message>) + Send>;
pub(crate) type WatchNotes = Box<dyn FnMut(&Note) + Send>;
pub(crate) type WatchJobs = Arc<dyn Fn(&Job) + Send + Sync>;

/// Lets a test bench shape links, slow workers, make a validator lie, and watch it. A validator in service has
/// at most a trace.
#[derive(Default)]
pub struct Hooks {
    /// Wraps the UDP socket.
    pub wire: Option<WrapWire>,
    /// Wraps the state machine.
    pub machine: Option<WrapMachine>,
    /// May change what the archivist is about to send to one peer.
    pub archive: Option<WrapArchive>,
    /// Stands in for the wall clock.
    pub wall_clock: Option<fn() -> UnixMs>,
    /// Stands in for the state machine's clock, which goes on in a suspend.
    pub uptime: Option<fn() -> Duration>,
    /// Sees every note. It runs on the core thread, so it must not block.
    pub notes: Option<WatchNotes>,
    /// Sees every job of the workers, on the thread that is about to do it.
    pub jobs: Option<WatchJobs>,
}
