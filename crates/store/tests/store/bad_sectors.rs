//! Bad sectors, for this test program alone. It defines the C library's calls to read and write, so the linker gives the
//! store these, and they fail as Linux does: a read that touches the page, and a write of only part of it.

#![allow(unsafe_code, reason = "only a C function can stand in for a C function")]

use std::ffi::{c_int, c_void};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

pub(crate) const PAGE_BYTES: usize = 4096;

/// A file by its name and its inode, for either alone may come to be another file's.
type Identity = (PathBuf, u64);

/// Each with the offset at which it begins.
static BAD_PAGES: Mutex<Vec<(Identity, usize)>> = Mutex::new(Vec::new());

fn identify(path: &Path) -> Option<Identity> {
    Some((path.canonicalize().ok()?, path.metadata().ok()?.ino()))
}

/// Makes the page that holds `offset` unreadable, until it is written whole.
pub(crate) fn spoil(path: &Path, offset: usize) {
    BAD_PAGES.lock().unwrap().push((identify(path).unwrap(), offset - offset % PAGE_BYTES));
}

fn fails(file: c_int, start: i64, length: usize, is_write: bool) -> bool {
    let Ok(start) = usize::try_from(start) else { return false };
    let mut bad = BAD_PAGES.lock().unwrap();
    let touches = |page: usize| start < page + PAGE_BYTES && page < start + length;
    if !bad.iter().any(|&(_, page)| touches(page)) {
        return false;
    }
    let Some(file) = identify(Path::new(&format!("/proc/self/fd/{file}"))) else { return false };
    let covers = |page: usize| start <= page && page + PAGE_BYTES <= start + length;
    bad.retain(|(spoiled, page)| !(is_write && *spoiled == file && covers(*page)));
    bad.iter().any(|(spoiled, page)| *spoiled == file && touches(*page))
}

fn refuse() -> isize {
    // SAFETY: every thread has an `errno` of its own.
    unsafe { *libc::__errno_location() = libc::EIO };
    -1
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(file: c_int, bytes: *mut c_void, length: usize) -> isize {
    // SAFETY: a seek by nothing changes nothing.
    if fails(file, unsafe { libc::lseek64(file, 0, libc::SEEK_CUR) }, length, false) {
        return refuse();
    }
    // SAFETY: the caller's arguments go on as they came.
    unsafe { libc::syscall(libc::SYS_read, file, bytes, length) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(file: c_int, bytes: *mut c_void, length: usize, offset: i64) -> isize {
    if fails(file, offset, length, false) {
        return refuse();
    }
    // SAFETY: the caller's arguments go on as they came.
    unsafe { libc::syscall(libc::SYS_pread64, file, bytes, length, offset) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(file: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    if fails(file, offset, length, true) {
        return refuse();
    }
    // SAFETY: the caller's arguments go on as they came.
    unsafe { libc::syscall(libc::SYS_pwrite64, file, bytes, length, offset) as isize }
}
