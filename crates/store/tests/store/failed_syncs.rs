//! When Linux cannot write a page, it tells one sync, and then keeps the page in its cache as if it had. So the bytes can be
//! read, and later syncs succeed, until the cache lets them go. This file stands in for the calls that show that.

#![allow(unsafe_code, reason = "only a C function can stand in for a C function")]

use std::ffi::c_int;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::world::{World, append};

/// Files whose next `fdatasync` fails.
static FAILING: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
static ONLY_CACHED: Mutex<Vec<(PathBuf, Range<usize>)>> = Mutex::new(Vec::new());

pub(crate) fn fail_next(path: &Path) {
    FAILING.lock().unwrap().push(path.canonicalize().unwrap());
}

fn path_of(file: c_int) -> PathBuf {
    std::fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default()
}

/// The cache lets go of a file from `start` on.
fn evict(path: &PathBuf, start: usize) {
    let mut cached = ONLY_CACHED.lock().unwrap();
    for (_, lost) in cached.extract_if(.., |(it, lost)| it == path && lost.start >= start) {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&vec![0; lost.len()], lost.start as u64).unwrap();
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fdatasync(file: c_int) -> c_int {
    let fails = FAILING.lock().unwrap().extract_if(.., |it| *it == path_of(file)).count() > 0;
    // SAFETY: it takes no pointers. No descriptor is -1, so that fails.
    unsafe { libc::syscall(libc::SYS_fdatasync, if fails { -1 } else { file }) as c_int }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_fadvise(file: c_int, start: i64, length: i64, advice: c_int) -> c_int {
    if advice == libc::POSIX_FADV_DONTNEED && length == 0 {
        evict(&path_of(file), start as usize);
    }
    0
}

/// The sync of block 2 fails, after a checkpoint has been asked for if `with_checkpoint`.
fn keeps_every_block_though_a_sync_has_failed(with_checkpoint: bool) {
    let world = World::new(4, 100);
    let (mut store, log) = (world.open(), world.segment().canonicalize().unwrap());
    world.advance(&mut store, 1);
    let synced = world.log_bytes();
    append(&mut store, &world.records(2));
    store.ledger.finalize(world.block(2)).unwrap();
    let cached = std::fs::read(&log).unwrap();
    fail_next(&log);
    if with_checkpoint {
        // Its thread would open the file too late to be told.
        store.log.checkpoint(store.ledger.snapshot());
    }
    store.log.sync().unwrap_err();
    drop(store);
    assert_eq!(world.log_bytes(), synced, "ext4 could not read that tail once it had left the cache");
    // As if it had been killed before it could cut that off.
    std::fs::write(&log, cached).unwrap();
    ONLY_CACHED.lock().unwrap().push((log.clone(), synced..world.log_bytes()));

    world.advance(&mut world.open(), 4);
    evict(&log, 0);
    let store = world.open();
    assert_eq!(store.recovered.fence, Some(0));
    world.check(&store, 4);
}

#[test]
fn a_start_does_not_take_for_durable_what_a_failed_sync_left_in_the_cache() {
    keeps_every_block_though_a_sync_has_failed(false);
}

#[test]
fn nor_does_a_checkpoint() {
    keeps_every_block_though_a_sync_has_failed(true);
}

#[test]
fn a_share_that_has_rotted_on_the_disk_shows_it_once_evicted() {
    let world = World::new(1, 1);
    let mut shares = world.open().log.shares();
    shares.append(0, &[7; 64]).unwrap();
    shares.publish(0).unwrap();
    let share = world.segment().parent().unwrap().join("../shares/000000/000000000");
    ONLY_CACHED.lock().unwrap().push((share.canonicalize().unwrap(), 8..16));
    shares.evict(0).unwrap();
    assert_eq!(shares.read(0, 8, 8).unwrap(), [0; 8]);
}
