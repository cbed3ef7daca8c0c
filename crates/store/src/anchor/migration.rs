//! Retires the anchor that the data folder last had, and takes over from those of release 0.1.0. They then vouch for nothing,
//! even to that release.
//!
//! Its usual anchor was `/dev/shm/tidewater-CHAIN-VALIDATOR`. Under that name with an ending it kept spare anchors, and links
//! that noted who had run the key and which anchors a config had named.

use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, StatxFlags};
use tidewater_chain::Hash;
use tidewater_lock::Locked;

use super::lock::{UNTAGGED, inode, locked};
use super::place::{has_form_of_anchor, options};
use super::{ANCHORS, AnchorLock, BYTES, Digest, Mark, Owner, SHARED_MEMORY, folder_id, note};
use crate::error::{Context, Error, Result};
use crate::files::if_present;
use crate::folder::Folder;
use crate::seal::{checksum, seal, unseal};

/// A reboot may have taken an anchor that the config names in one of these.
const IN_MEMORY: [&str; 3] = [SHARED_MEMORY, "/run", "/var/run"];

/// A path that may hold a former anchor.
struct Lead {
    path: PathBuf,
    /// A named one in memory vouched only while a link said so.
    is_named: bool,
    /// How to give it up, if it may be on a device. It must then be found.
    remedy: Option<String>,
}

struct Former {
    path: PathBuf,
    file: Locked,
    seed: u64,
    /// Left behind, if release 0.1.0 would not have believed it.
    mark: Mark,
    is_of_old_release: bool,
}

pub(super) struct FormerAnchors(Vec<Former>);

impl FormerAnchors {
    /// Locks them, and changes nothing.
    pub(super) fn find(owner: &Owner, folder: &Folder, lock: &AnchorLock) -> Result<Self> {
        let usual = format!("tidewater-{}-{}", folder.label.chain_id, owner.validator);
        let kin = find_kin(&usual)?;
        let own = lock.place.path.symlink_metadata().context("read", &lock.place.path)?;
        let trusts = |file: &Metadata| lock.place.trusts(file) || file.uid() == own.uid();
        let turns = Vec::from_iter(kin.iter().filter(|(path, _)| is_turn(path, owner, lock)));
        let anothers = |path: &Path| Error::AnchorUnfit {
            path: path.into(),
            problem: "shows that another user has it, from release 0.1.0".into(),
            command: format!("chown -h {} {SHARED_MEMORY}/{usual} {SHARED_MEMORY}/{usual}.*", own.uid()),
        };
        // That user's anchor could not be retired, nor told from a stranger's file.
        if let Some((turn, _)) = turns.iter().find(|(_, file)| !trusts(file)) {
            return Err(anothers(turn));
        }
        let users = Vec::from_iter(turns.iter().map(|(_, file)| file.uid()));
        let kin = Vec::from_iter(kin.into_iter().filter(|(_, file)| trusts(file)));
        let links = kin.iter().filter_map(|(path, _)| link_to_named(path));
        let standing = Vec::from_iter(links.filter(|name| !name.ends_with("-none")));

        let (mut found, mut seen, mut is_any_foreign) = (Vec::new(), BTreeSet::from([inode(&own)]), false);
        for Lead { path, is_named, remedy } in leads(owner, folder, lock, &kin)? {
            let is_private = remedy.is_some() || path.starts_with(ANCHORS);
            let is_ours = |file: &Metadata| has_form_of_anchor(file) && (is_private || trusts(file));
            if remedy.is_none() && !path.symlink_metadata().is_ok_and(|file| is_ours(&file)) {
                continue;
            }
            let out_of_reach = |cause: std::io::Error| Error::FormerAnchor {
                anchor: path.clone(),
                cause: cause.into(),
                remedy: remedy.clone().unwrap_or_else(|| "delete it".into()),
            };
            let file = options().open(&path).map_err(|cause| match cause.kind() {
                ErrorKind::PermissionDenied if !is_named => anothers(&path),
                _ => out_of_reach(cause),
            })?;
            let about = file.metadata().context("read", &path)?;
            // A device was mounted at our own anchor's path, and this file has been made in its absence.
            if remedy.is_some() && inode(&about) == inode(&own) && !owner.is_on_device && !lock.shows_vote() {
                return Err(out_of_reach(ErrorKind::NotFound.into()));
            }
            if !is_ours(&about) || !seen.insert(inode(&about)) {
                continue;
            }
            let file = locked(file, &path)?;
            let bytes =
                folder.reads.read(&file, 0, BYTES).and_then(|it| it.or_fail()).context("read", &path)?;
            let read = |seed| Some((seed, unseal::<(Mark, u16)>(seed, &bytes)?));
            let void = retired(folder, Mark::shows_vote(&bytes));
            let (seed, (mark, tag)) =
                read(lock.seeds.boot).or_else(|| read(lock.seeds.device)).unwrap_or_else(|| {
                    // A run under another boot id has written it, and may have been the last.
                    is_any_foreign |= bytes.iter().any(|&byte| byte != 0);
                    (lock.seeds.boot, (void, UNTAGGED))
                });
            let is_of_old_release = tag == UNTAGGED;
            let mut mark = if is_of_old_release { mark } else { void };
            let needs_no_link = seed == lock.seeds.device && owner.former_anchor.as_ref() == Some(&path);
            let ending = match seed == lock.seeds.device {
                true => "-device".to_owned(),
                false => format!("-{:x}-{:x}", about.dev(), about.ino()),
            };
            mark.is_left_behind |= users.iter().any(|&user| user != about.uid())
                || standing.iter().any(|name| !name.ends_with(&ending))
                || (is_named && !needs_no_link && standing.is_empty());
            // A named file that has no mark of ours may be another validator's by now.
            if !is_named || read(seed).is_some() {
                found.push(Former { path, file, seed, mark, is_of_old_release });
            }
        }
        found.iter_mut().for_each(|former| former.mark.is_left_behind |= is_any_foreign || users.len() > 1);
        Ok(Self(found))
    }

    /// One that shows a vote.
    pub(super) fn with_vote(&self) -> Option<&PathBuf> {
        self.0.iter().find(|former| former.mark.has_voted).map(|former| &former.path)
    }

    /// Whether any has followed a log since it was last retired.
    pub(super) fn has_mark(&self) -> bool {
        self.0.iter().any(|former| former.mark.end > 0)
    }

    /// Gives their mark to the new anchor, and then retires them. It may be cut off anywhere, and repeated.
    pub(super) fn hand_over(&mut self, lock: &AnchorLock, folder: &Folder) -> Result<()> {
        let has_voted = lock.shows_vote() || self.with_vote().is_some();
        // Once the key has voted, a mark that shows no vote is that of a false `init`.
        let is_live = |mark: &Mark| mark.end > 0 && mark.has_voted == has_voted;
        let marks = || self.0.iter().map(|former| former.mark).filter(is_live);
        let rank =
            |mark: &Mark| (!mark.is_left_behind, mark.folder == folder_id(folder.label.salt), mark.end);
        if let Some(best) = marks().max_by_key(rank) {
            // Two anchors that differ were each out of use for a while, as in a downgrade. Nothing says which came last.
            let mut rivals = marks().filter(|mark| !mark.is_left_behind).chain(lock.mark());
            let is_disputed = rivals.any(|mark| mark != best);
            // From here on a downgrade must find the new anchor.
            note::write(&folder.dir, &lock.place)?;
            lock.write(Mark { is_left_behind: best.is_left_behind || is_disputed, ..best })?;
        }
        for Former { path, file, seed, .. } in &self.0 {
            let bytes = seal(*seed, &retired(folder, has_voted), BYTES);
            file.write_all_at(&bytes, 0).and_then(|()| file.sync_data()).context("retire", path)?;
        }
        // An open file would keep a device that has been given up from being unmounted.
        self.0.retain(|former| former.is_of_old_release);
        Ok(())
    }
}

/// A mark that neither vouches for the `folder`'s log nor belies it.
fn retired(folder: &Folder, has_voted: bool) -> Mark {
    let salt = folder.label.salt;
    let sum = checksum(salt, &[]);
    let tail = Digest { bytes: sum as u32, heads: (sum >> 32) as u32 };
    Mark { end: 0, tail, is_left_behind: true, has_voted, folder: folder_id(salt) }
}

fn leads(
    owner: &Owner,
    folder: &Folder,
    lock: &AnchorLock,
    kin: &[(PathBuf, Metadata)],
) -> Result<Vec<Lead>> {
    let files = kin.iter().filter(|(_, file)| file.is_file());
    let mut leads =
        Vec::from_iter(files.map(|(path, _)| Lead { path: path.clone(), is_named: false, remedy: None }));
    let mut add = |path, remedy| leads.push(Lead { path, is_named: true, remedy });
    let delete = |file: &Path| format!("delete {}", file.display());
    if let Some(path) = &owner.former_anchor {
        let may_be_device = !IN_MEMORY.iter().any(|memory| path.starts_with(memory));
        add(path.clone(), may_be_device.then(|| "take `anchor` out of the config".into()));
    }
    for name in [note::ON_DEVICE, note::IN_MEMORY] {
        // If the key has already run with our anchor, the note may be damaged or restored, and stops nothing.
        let (file, is_binding) = (folder.dir.join(name), name == note::ON_DEVICE && lock.mark().is_none());
        match note::read(&file) {
            Ok(Some(path)) => add(path, is_binding.then(|| delete(&file))),
            Err(error) if is_binding => return Err(error).context("read", &file),
            _ => {}
        }
    }
    for (link, name) in kin.iter().filter_map(|(path, _)| Some((path, link_to_named(path)?))) {
        add(fs::read_link(link).context("read", link)?, name.ends_with("-device").then(|| delete(link)));
    }
    Ok(leads)
}

/// Whether `path` is a link that notes who has run the key. Only the key gives such a name.
fn is_turn(path: &Path, owner: &Owner, lock: &AnchorLock) -> bool {
    let number = || path.extension()?.to_str()?.strip_prefix("turn-")?.split('-').next()?.parse::<u64>().ok();
    let (Some(number), usual) = (number(), path.with_extension("")) else { return false };
    let memory = rustix::fs::statvfs(SHARED_MEMORY).ok().map(|it| it.f_fsid).filter(|&id| id != 0);
    let memory = memory.unwrap_or(lock.seeds.boot).to_le_bytes();
    let secret = Hash::of(&[&owner.former_secret.0, usual.as_os_str().as_encoded_bytes(), &memory]);
    path == usual.with_extension(format!("turn-{number}-{}", Hash::of(&[&secret.0, &number.to_le_bytes()])))
}

/// The ending of `path`, if it is that of a link to a named anchor.
fn link_to_named(path: &Path) -> Option<&str> {
    path.extension()?.to_str().filter(|ending| ending.starts_with("for-"))
}

/// All in shared memory that has the `usual` name, with an ending or without.
fn find_kin(usual: &str) -> Result<Vec<(PathBuf, Metadata)>> {
    let (memory, mut kin) = (Path::new(SHARED_MEMORY), Vec::new());
    let entries = match fs::read_dir(memory) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
            return Ok(kin);
        }
        other => other.context("list", memory)?,
    };
    // A stranger's FUSE mount can claim to be ours, or never answer, so it is passed over unasked.
    let device = |path: &Path| {
        let unasked = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC;
        let file = rustix::fs::statx(rustix::fs::CWD, path, unasked, StatxFlags::TYPE).ok()?;
        Some((file.stx_dev_major, file.stx_dev_minor))
    };
    for entry in entries {
        let path = entry.context("list", memory)?.path();
        if path.file_stem().is_some_and(|name| name == usual) && device(&path) == device(&memory.join(".")) {
            kin.extend(if_present(path.symlink_metadata()).context("read", &path)?.map(|file| (path, file)));
        }
    }
    Ok(kin)
}
