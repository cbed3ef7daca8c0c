//! Standard output, as the place where payments are delivered. If it is a file, each must be on its disk, on a whole line.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use rustix::fs::{FileType, fstat, fsync};

pub(super) fn write(text: &str) -> Result<()> {
    io::stdout().write_all(text.as_bytes()).context("cannot write to standard output")
}

/// Begins a new line, unless the file is seen to end with a whole one. After a power cut or a full disk, the next payment would
/// be joined to a torn line, and be lost with it.
pub(super) fn begin_line() -> Result<()> {
    let (Some(length @ 1..), mut last) = (file_length()?, [0]) else { return Ok(()) };
    // Stdout itself is open only for writing, and a service may not be allowed to open its file.
    let read = File::open("/dev/stdout").and_then(|file| file.read_exact_at(&mut last, length - 1));
    if read.is_ok() && last == [b'\n'] { Ok(()) } else { write("\n") }
}

/// After a failed sync the lines may be gone though a later one succeeds, so the run must end.
pub(super) fn sync() -> Result<()> {
    if file_length()?.is_some() {
        fsync(io::stdout())
            .context("cannot sync standard output; mend its disk, and run the same command again")?;
    }
    Ok(())
}

/// `None` if it is no file, but a pipe or a terminal.
fn file_length() -> Result<Option<u64>> {
    let found = fstat(io::stdout()).context("cannot tell what standard output is")?;
    Ok(FileType::from_raw_mode(found.st_mode).is_file().then_some(found.st_size.unsigned_abs()))
}
