//! Where an anchor is, and the checks that nobody but its validator's user and root can write there.

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown, lchown};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, StatxFlags};

use super::{BYTES, Owner};
use crate::error::{Context, Error, Result};
use crate::files::{if_present, sync_path};
use crate::folder::Folder;

const ROOT: u32 = 0;
const WRITABLE_BY_OTHERS: u32 = 0o022;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const TMPFILES: &str = "/etc/tmpfiles.d/tidewater.conf";
const MOUNTS: &str = "/proc/self/mountinfo";

pub(super) struct Place {
    /// The anchor's file.
    pub(super) path: PathBuf,
    pub(super) dir: PathBuf,
    pub(super) is_on_device: bool,
    is_sealed_to_disk: bool,
    data_dir: PathBuf,
    /// Whom this process runs as.
    user: u32,
    /// For whom root stands in.
    data_owner: u32,
}

impl Place {
    pub(super) fn new(owner: &Owner, folder: &Folder) -> Result<Self> {
        Ok(Self {
            path: owner.anchor(folder.label.chain_id),
            dir: owner.anchors.clone(),
            is_on_device: owner.is_on_device,
            is_sealed_to_disk: owner.is_sealed_to_disk,
            data_dir: folder.dir.clone(),
            user: rustix::process::geteuid().as_raw(),
            data_owner: fs::metadata(&folder.dir).context("read", &folder.dir)?.uid(),
        })
    }

    /// Whether the `file` belongs to one who could as well change the data folder.
    pub(super) fn trusts(&self, file: &Metadata) -> bool {
        [ROOT, self.user, self.data_owner].contains(&file.uid())
    }

    /// Opens the anchor's file, and makes it and its folder if need be. On a device that takes a key that `is_new`, for a
    /// folder without the file may be a bare mount point.
    pub(super) fn open(&self, is_new: bool) -> Result<File> {
        let is_elsewhere = self.check_folder()?;
        let user = fs::metadata(&self.dir).context("read", &self.dir)?.uid();
        let file = match options().open(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound && is_elsewhere && !is_new => {
                let command = format!("install -m 600 -o {user} /dev/null {}", self.path.display());
                let problem = format!(
                    "is missing; mount its device. Only if the anchor never was there, run `sudo {command}`"
                );
                return Err(Error::AnchorDevice { path: self.path.clone(), problem });
            }
            Err(error) if error.kind() == ErrorKind::NotFound => self.create(&self.path, user)?,
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                return Err(self.anothers(&self.path));
            }
            other => other.context("open the anchor", &self.path)?,
        };
        let found = file.metadata().context("read", &self.path)?;
        if !has_form_of_anchor(&found) {
            return Err(unfit(
                &self.path,
                "is some other file",
                format!("mv {0} {0}.other", self.path.display()),
            ));
        }
        self.check_access(&self.path, &found, user).map(|()| file)
    }

    /// Opens or makes another file in the anchor's folder, on the same terms.
    pub(super) fn open_beside(&self, path: &Path) -> Result<File> {
        let user = fs::metadata(&self.dir).context("read", &self.dir)?.uid();
        let file = match options().open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => self.create(path, user)?,
            Err(error) if error.kind() == ErrorKind::PermissionDenied => return Err(self.anothers(path)),
            other => other.context("open", path)?,
        };
        self.check_access(path, &file.metadata().context("read", path)?, user).map(|()| file)
    }

    fn check_access(&self, path: &Path, found: &Metadata, user: u32) -> Result<()> {
        if found.uid() != user && !self.trusts(found) {
            return Err(self.anothers(path));
        }
        self.check_mode(path, found)
    }

    /// Root makes it for the `user` who owns the folder, so that both have the same anchor.
    fn create(&self, path: &Path, user: u32) -> Result<File> {
        let file = options().create_new(true).mode(0o600).open(path).context("create", path)?;
        if user != self.user {
            fchown(&file, Some(user), None).context("give away", path)?;
        }
        sync_path(&self.dir).map(|()| file)
    }

    /// Says whether the folder is on a device of its own. A link may lead nowhere else.
    fn check_folder(&self) -> Result<bool> {
        let dir = &self.dir;
        if if_present(dir.symlink_metadata()).context("read", dir)?.is_none() {
            self.make_folder()?;
        }
        let entry = dir.symlink_metadata().context("read", dir)?;
        let is_in_public = fs::metadata(self.parent()).context("read", dir)?.mode() & WRITABLE_BY_OTHERS != 0;
        if is_in_public && !self.trusts(&entry) {
            return Err(unfit(dir, "was made by another user", format!("rm -r {}", dir.display())));
        }
        let Some(folder) = if_present(fs::metadata(dir)).context("read", dir)? else {
            return Err(self.off_device("leads nowhere; mount its device"));
        };
        if ![ROOT, folder.uid()].contains(&self.user) {
            return Err(self.anothers(dir));
        }
        self.check_mode(dir, &folder)?;
        let is_elsewhere = entry.is_symlink() || self.is_on_device;
        if is_elsewhere {
            self.check_device()?;
        }
        Ok(is_elsewhere)
    }

    fn make_folder(&self) -> Result<()> {
        if self.is_on_device {
            return Err(self.off_device("is missing; link it to a folder on that device"));
        }
        match DirBuilder::new().mode(0o700).create(&self.dir) {
            Ok(()) if self.user == ROOT && self.data_owner != ROOT => {
                lchown(&self.dir, Some(self.data_owner), None).context("give away", &self.dir)
            }
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                let command = format!("install -d -m 700 -o {} {}", self.user, self.dir.display());
                Err(unfit(&self.dir, &format!("cannot be made: {error}"), command))
            }
            _ => Ok(()),
        }
    }

    fn check_device(&self) -> Result<()> {
        let is_beside = |other: &Path| share_a_device(&self.dir, other).context("read", other);
        if self.is_sealed_to_disk {
            let [dir, data] = [&self.dir, &self.data_dir].map(|it| fs::canonicalize(it).context("read", it));
            if dir?.starts_with(data?) {
                return Err(self.off_device(
                    "is inside the data folder, and would be copied with it; link it to one outside",
                ));
            }
        } else if is_beside(&self.data_dir)? {
            return Err(self.off_device(
                "is on the file system of the data folder, so one backup could hold both; link it to a folder on a device \
                 that is never restored",
            ));
        }
        if self.is_in_memory()? || is_beside(self.parent())? {
            return Err(
                self.off_device("does not lead to one; mount its device, and link it to a folder there")
            );
        }
        self.disk_id().map(drop)
    }

    /// What the anchor's seal is to name, besides its file.
    pub(super) fn disk_id(&self) -> Result<Option<u64>> {
        let problem = "is on a disk that shows no serial number, so nothing would tell a copy of that disk from it; use \
                       another disk, or turn off `disk_is_never_rolled_back`";
        let id =
            || super::disk::id(&self.dir).context("read", &self.dir)?.ok_or_else(|| self.off_device(problem));
        self.is_sealed_to_disk.then(id).transpose()
    }

    fn check_mode(&self, path: &Path, found: &Metadata) -> Result<()> {
        if found.mode() & WRITABLE_BY_OTHERS == 0 {
            return Ok(());
        }
        Err(unfit(path, "can be written by other users", format!("chmod -R go-w {}/", self.dir.display())))
    }

    pub(super) fn is_in_memory(&self) -> Result<bool> {
        Ok(rustix::fs::statfs(&self.dir).map_err(Into::into).context("read", &self.dir)?.f_type
            == TMPFS_MAGIC)
    }

    fn parent(&self) -> &Path {
        self.dir.parent().unwrap_or(&self.dir)
    }

    fn anothers(&self, path: &Path) -> Error {
        let problem = match Path::new(TMPFILES).exists() {
            true => format!(
                "belongs to another user, and {TMPFILES} will give it back unless you change that too"
            ),
            false => "belongs to another user".into(),
        };
        // The command would end a validator that is running as that user.
        let problem =
            format!("{problem}. Run this as that user if you can. If not, stop that user's validators");
        unfit(path, &problem, format!("chown -R {} {}/", self.user, self.dir.display()))
    }

    fn off_device(&self, problem: &str) -> Error {
        Error::AnchorDevice { path: self.dir.clone(), problem: problem.into() }
    }
}

fn unfit(path: &Path, problem: &str, command: String) -> Error {
    Error::AnchorUnfit { path: path.into(), problem: problem.into(), command }
}

/// To read and write a file, which must not lead elsewhere or keep us waiting.
pub(super) fn options() -> OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
    options
}

pub(super) fn has_form_of_anchor(file: &Metadata) -> bool {
    file.is_file() && [0, BYTES as u64].contains(&file.len())
}

/// The parts of one file system may each pass for a device, as the subvolumes of btrfs do. Their mounts name the true one.
fn share_a_device(first: &Path, second: &Path) -> io::Result<bool> {
    let mounts = if_present(fs::read(MOUNTS))?.unwrap_or_default();
    let mounts = String::from_utf8_lossy(&mounts);
    let device = |path: &Path| {
        let file = rustix::fs::statx(rustix::fs::CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
        let id = (file.stx_mask & StatxFlags::MNT_ID.bits() != 0).then(|| format!("{} ", file.stx_mnt_id))?;
        mounts.lines().find(|mount| mount.starts_with(&id))?.split(' ').nth(2)
    };
    let is_one_mount = device(first).is_some_and(|it| Some(it) == device(second));
    Ok(is_one_mount || fs::metadata(first)?.dev() == fs::metadata(second)?.dev())
}
