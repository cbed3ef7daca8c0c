//! The validators' traces, from which the report splits the wait.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewater_chain::ValidatorId;
pub use tidewater_node::trace::{Mark, tag};
use tidewater_scenario::clock::Micros;
use tidewater_scenario::files;

/// A validator's marks, over all its lives. One that never ran has none.
pub fn read(inside: &Path, id: ValidatorId) -> Result<Vec<(Micros, Mark)>> {
    let path = path(inside, id);
    if path.exists() { files::read_lines(&path) } else { Ok(Vec::new()) }
}

/// Where a validator writes its trace.
pub fn path(inside: &Path, id: ValidatorId) -> PathBuf {
    inside.join(format!("{id}.trace"))
}
