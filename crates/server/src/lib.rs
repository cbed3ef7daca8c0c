//! The HTTP server that validators and followers share: the API, its metrics and the dashboard.
//!
//! A node implements [`Backend`], reports what becomes final through [`Progress`], and starts a [`Server`] on the [`Service`]
//! made of the two. `docs/reference/api.md` describes the API, and `docs/design/server.md` its threads and limits.

mod asker;
mod backend;
mod barriers;
mod desk;
mod gate;
mod halt;
mod http;
mod metrics;
mod progress;
mod registers;
mod senders;
mod service;
mod verifier;
mod vigil;

pub use backend::{Asked, Backend, Mentions, PATIENCE, explain, report_failure};
pub use barriers::Barriers;
pub use halt::{Halt, Signals};
pub use http::{Listener, Server, raise_file_limit};
pub use metrics::{Metrics, Scrape, Stages};
pub use progress::{NEAR_TIP_SLOTS, Notice, Notices, Progress};
pub use service::Service;
pub use tidewater_validator::Admission;
pub use verifier::RememberingVerifier;
pub use vigil::uptime;
