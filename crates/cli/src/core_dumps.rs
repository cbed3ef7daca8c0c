//! Keeps this process's memory, which may hold a secret key, out of core dumps.

use anyhow::{Context, Result};

/// It also keeps the user's other programs from reading that memory.
#[cfg(target_os = "linux")]
pub(crate) fn forbid() -> Result<()> {
    use rustix::process::{DumpableBehavior, set_dumpable_behavior};
    // A limit would not do, for the kernel ignores it where dumps go to a handler such as systemd-coredump.
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot turn core dumps off")
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn forbid() -> Result<()> {
    use rustix::process::{Resource, Rlimit, setrlimit};
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })
        .context("cannot turn core dumps off")
}
